"""A stored artifact of format 2, a stored log and a stored record still open, under an old token."""

import shutil
from pathlib import Path

from drumline.control.records.sealed import open_all
from drumline.node.programs import program_log
from drumline.storage import artifact_files
from drumline.storage.artifact_client import digest_of

TOKEN = b"made-up-token-of-sealed-disks"
PARTS = b"root", bytes(range(256)) * 1025


def test_they_open(tmp_path, monkeypatch):
    shutil.unpack_archive(Path(__file__).with_name("sealed-disks-2.tar.gz"), tmp_path, filter="data")
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", TOKEN.decode())
    tokens = b"a newer one", TOKEN
    [(layout, revision)] = artifact_files.scan(tmp_path / "vault", tokens).intact
    assert (layout.artifact.owner, revision) == ("r1", 7)
    assert [artifact_files.read(layout.parts[digest_of(each)], 0, 2**20) for each in PARTS] == list(PARTS)
    assert program_log.read(log := tmp_path / "j1.0.out", 0).data == b"a line\n"
    assert not program_log.cut_line(log, 7).data
    stored = {"job/j1": (tmp_path / "record").read_bytes(), "job/j0": b"plain"}
    open_all(stored, tokens)
    assert stored == {"job/j1": b"an error", "job/j0": b"plain"}
