"""Turns a worker's stdout or stderr into lines, in bounded memory."""

import asyncio
import codecs
import os
from collections.abc import Callable

READ_BYTES = 2**16
MAX_LINE_CHARACTERS = 2**16
MAX_PIPE_BYTES = 2**20
RETRY_INTERVAL_S = 0.05


class OutputPipe:
    """While `congested()`, nothing is read, so the worker waits in its `print` and no line is lost."""

    def __init__(self, fd: int, emit: Callable[[list[str]], None], congested: Callable[[], bool]) -> None:
        self._fd, self._emit, self._congested = fd, emit, congested
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")
        self._unfinished = ""
        self._loop = asyncio.get_running_loop()
        self._retry: asyncio.TimerHandle | None = None
        os.set_blocking(fd, False)
        self._listen()

    def close(self) -> None:
        """Emit what is left, a last line without an ending included."""
        self._loop.remove_reader(self._fd)
        if self._retry:
            self._retry.cancel()
        self._read(MAX_PIPE_BYTES)
        os.close(self._fd)
        if rest := self._unfinished + self._decoder.decode(b"", final=True):
            self._emit([rest])

    def _listen(self) -> None:
        self._loop.add_reader(self._fd, self._on_readable)

    def _on_readable(self) -> None:
        if self._congested():
            self._loop.remove_reader(self._fd)
            self._retry = self._loop.call_later(RETRY_INTERVAL_S, self._listen)
        else:
            self._read(READ_BYTES)

    def _read(self, limit: int) -> None:
        try:
            data = os.read(self._fd, limit)
        except BlockingIOError:
            return
        if not data:
            self._loop.remove_reader(self._fd)
        *lines, self._unfinished = (self._unfinished + self._decoder.decode(data)).split("\n")
        if len(self._unfinished) >= MAX_LINE_CHARACTERS:
            lines.append(self._unfinished)
            self._unfinished = ""
        if lines:
            self._emit(lines)
