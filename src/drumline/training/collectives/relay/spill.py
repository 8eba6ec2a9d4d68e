"""Keeps on disk the sums that a replica is far behind with."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from drumline.system.encryption import ScratchFile

FILE_BYTES = 2**25


@dataclass(slots=True)
class Spilled:
    file: ScratchFile  # Its room is free once its last sum has been taken.
    start: int
    length: int

    def __len__(self) -> int:
        return self.length

    @property
    def data(self) -> bytearray:
        return self.file.read(self.start, self.start + self.length)


class Spill:
    def __init__(self, folder: Callable[[], Path]) -> None:
        self._folder = folder
        self._file: ScratchFile | None = None

    def keep(self, payload: memoryview) -> memoryview | Spilled:
        """It stays in memory if the disk refuses it."""
        try:
            if not self._file or self._file.size >= FILE_BYTES:
                self._file = ScratchFile(self._folder())
            self._file.append(payload)
        except OSError:
            return payload
        return Spilled(self._file, self._file.size - len(payload), len(payload))
