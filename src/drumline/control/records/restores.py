"""Notices that a lone controller's records were put back from a backup, however their files were copied."""

import contextlib
import os
import sqlite3
from pathlib import Path

from drumline.control.records.interface import RESTORED_KEY
from drumline.control.records.marker import marker_identity, place_marker

CLOCK_GRAIN_S = 1.0
REVISION_DIGITS = 20


def flag_if_restored(database: sqlite3.Connection, folder: Path) -> None:
    """Add the record `RESTORED_KEY` if these are not the files that a controller last wrote here."""
    database.execute("CREATE TABLE IF NOT EXISTS seal (marker BLOB NOT NULL)")
    seal = database.execute("SELECT marker FROM seal").fetchone()  # New records, and 0.2.0's, have none.
    (revision,) = database.execute("SELECT revision FROM counters").fetchone()
    is_restored = _went_back(folder, revision) or (seal and seal[0] != marker_identity(folder))
    if is_restored or not seal:
        marker = place_marker(folder)
        with database:
            if is_restored:
                database.execute("REPLACE INTO records VALUES (?, ?)", (RESTORED_KEY, b""))
            database.execute("DELETE FROM seal")
            database.execute("INSERT INTO seal VALUES (?)", (marker,))
        note_revision(folder, revision)


def note_revision(folder: Path, revision: int) -> None:
    """Call it after each commit. It needs no fsync: a stale note is never taken for a restore."""
    with contextlib.suppress(OSError):
        fd = os.open(folder / "revision", os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.write(fd, b"%0*d\n" % (REVISION_DIGITS, revision))
        finally:
            os.close(fd)


def _went_back(folder: Path, revision: int) -> bool:
    """Catches a restore that leaves the marker alone: of the database alone, or of the files that differ."""
    try:
        noted, stat = (folder / "revision").read_bytes().strip(), (folder / "revision").stat()
    except FileNotFoundError:
        return False
    was_backdated = stat.st_ctime - stat.st_mtime > CLOCK_GRAIN_S  # Our own writes set both times.
    return was_backdated or (noted.isdigit() and int(noted) > revision)
