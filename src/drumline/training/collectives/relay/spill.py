"""Keeps on disk the sums that a replica is far behind with."""

import os
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

FILE_BYTES = 2**25


class _File:
    """It has no name, so its room is free once its last sum has been taken."""

    fd, length = -1, 0

    def __init__(self, folder: Path) -> None:
        self.fd, path = tempfile.mkstemp(dir=folder)
        os.unlink(path)

    def __del__(self) -> None:
        if self.fd >= 0:
            os.close(self.fd)


@dataclass(slots=True)
class Spilled:
    file: _File
    start: int
    length: int

    def __len__(self) -> int:
        return self.length

    @property
    def data(self) -> bytes:
        return os.pread(self.file.fd, self.length, self.start)


class Spill:
    def __init__(self, folder: Callable[[], Path]) -> None:
        self._folder = folder
        self._file: _File | None = None

    def keep(self, payload: memoryview) -> memoryview | Spilled:
        """It stays in memory if the disk refuses it."""
        try:
            if not self._file or self._file.length >= FILE_BYTES:
                self._file = _File(self._folder())
            if os.pwrite(self._file.fd, payload, start := self._file.length) < len(payload):
                return payload
        except OSError:
            return payload
        self._file.length += len(payload)
        return Spilled(self._file, start, len(payload))
