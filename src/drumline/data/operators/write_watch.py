"""Whether a stage's steps write anything, by the kernel's counts. Those include native code and children."""

import contextlib
import os

from drumline.data.operators.context import Frames


class WriteWatch:
    def __init__(self) -> None:
        self.has_written = False
        self._file: int | None = None
        with contextlib.suppress(OSError):
            self._file = os.open("/proc/self/io", os.O_RDONLY)

    def watching(self, frames: Frames) -> Frames:
        """What the frames' consumer writes does not count."""
        before = self._counts()
        for frame in frames:
            self._compare(before)
            held = [frame]
            del frame
            yield held.pop()
            before = self._counts()
        self._compare(before)

    def _compare(self, before: list[bytes]) -> None:
        self.has_written |= not before or self._counts() != before

    def _counts(self) -> list[bytes]:
        """Empty where the kernel keeps none."""
        lines = [] if self._file is None else os.pread(self._file, 512, 0).splitlines()
        return [line for line in lines if line.startswith((b"wchar", b"write_bytes"))]
