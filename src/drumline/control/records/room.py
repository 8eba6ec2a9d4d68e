"""Keeps disk blocks for a database's growth, so that it goes on when other files have filled the disk."""

import contextlib
import os
from pathlib import Path

from drumline.system import linux

SPARE_BYTES = 2 * 2**20
_FULL_LOG_BYTES = 5 * 2**20  # SQLite begins its log anew at about 4 MiB.


class Room:
    """Close it only after the database, since closing any descriptor of a file drops SQLite's locks."""

    def __init__(self, database: Path) -> None:
        self._database, self._log = (os.open(path, os.O_WRONLY) for path in (database, f"{database}-wal"))
        self._size = -1

    def top_up(self) -> None:
        if (size := os.fstat(self._database).st_size) != self._size:
            with contextlib.suppress(OSError):  # The disk is full already, or cannot do this.
                linux.reserve_blocks(self._log, 0, _FULL_LOG_BYTES)
                linux.reserve_blocks(self._database, size, SPARE_BYTES)
                self._size = size

    def close(self) -> None:
        os.close(self._database)
        os.close(self._log)
