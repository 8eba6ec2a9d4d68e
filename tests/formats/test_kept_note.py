"""The note by which a later attempt finds what a query had done."""

from pathlib import Path

import msgspec
from drumline.data.reruns.kept_work import KeptNote
from drumline.runtime.reruns.uses import Uses

NOTE = KeptNote("request", 3, "data-kept-0-abc-", Uses({"model": "digest"}), b"pickled", ["n1", "n2"])


def test_the_kept_note_is_read_as_it_was_written():
    kept = Path(__file__).with_name("kept-note-1.msgpack").read_bytes()
    assert msgspec.msgpack.decode(kept, type=KeptNote) == NOTE
