"""The notes in which a job's log holds its stored calls. Never write the file again."""

from pathlib import Path

import msgspec
from drumline.data.reruns.clock_readings import Interval, Reading
from drumline.runtime.reruns.once import OnceNote
from drumline.runtime.reruns.places import Place, Round
from drumline.runtime.reruns.timeline import Entry
from drumline.runtime.reruns.tries import EndNote
from drumline.runtime.reruns.uses import Uses
from drumline.training.reruns.notes import CallNote, Rows, UsesNote

from drumline.data.lake.states import SnapshotNote

FIXTURE = Path(__file__).with_name("stored-calls-1.bin")
ROUND, KEYS, FILES = Round("values", "counts/bounds", False), ("day 1",), {"rates.csv": "digest"}
PLACE = Place(KEYS, (("__main__", "call"),), ROUND, 12, "above")
ROWS = Rows(
    "exact", "inodes", "request", [Reading("now", 1.5)], Interval(1, 2), "paths", "bytes", True, b"mark"
)
USES = Uses(
    FILES, {"w": "digest"}, {"w"}, {"w"}, {"m": "digest"}, "included", {"A": "b"}, {"A"}, {"m": "r1"}, True
)
NOTES = [
    CallNote(KEYS, 1, ROUND, "code", "function", b"sealed", {"rate": "abcd"}, ROWS, "start", True, 3.0, 4.0),
    UsesNote(5, USES, b"sealed"),
    Entry("m", 4.5, "open", KEYS, PLACE, PLACE, 3.0, "r2", "rows", "values", [("r1", 2)], "task"),
    OnceNote("day 1", b"pickle", FILES),
]


def test_they_open_whole():
    found = msgspec.msgpack.decode(FIXTURE.read_bytes(), type=list[CallNote | UsesNote | Entry | OnceNote])
    assert list(map(msgspec.structs.astuple, found)) == list(map(msgspec.structs.astuple, NOTES))


LOOKS = {"is_out_of_sight": True, "unseen": {"w"}, "logs": {"log"}, "glances": {"/in/": "digest"}}
MORE_NOTES = [
    msgspec.structs.replace(NOTES[0], sources=["in/1.parquet"], seal=b"sealed"),
    UsesNote(5, msgspec.structs.replace(USES, **LOOKS)),
    EndNote(6.0),
]


def test_so_do_those_of_what_was_only_looked_at():
    stored = FIXTURE.with_name("stored-calls-1-marks.bin").read_bytes()
    assert msgspec.msgpack.decode(stored, type=list[CallNote | UsesNote | EndNote]) == MORE_NOTES


LARGE_INPUTS = {
    "digested": "0123456789abcdef" * 2,
    "stamped": "20000000 1799366400000000000 1799366401000000000 77",
}
BUILDS = {"numpy": {"one host's", "another's"}}
NOTES_FOR_A_RETRY = [
    UsesNote(
        5, Uses(LARGE_INPUTS, foreign={"stamped"}, has_child=True, lock="lock", builds=BUILDS, began_at=2.0)
    ),
    SnapshotNote("0123456789abcdef", 1, "42:3", last_end=6.0),
]


def test_so_do_those_of_libraries_large_files_and_earlier_tries():
    stored = FIXTURE.with_name("stored-calls-1-builds.bin").read_bytes()
    assert msgspec.msgpack.decode(stored, type=list[UsesNote | SnapshotNote]) == NOTES_FOR_A_RETRY
