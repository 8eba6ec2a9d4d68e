"""Turns a worker's stdout or stderr into lines, in bounded memory."""

import asyncio
import codecs
import os
from collections.abc import Callable

READ_BYTES = 2**16
MAX_LINE_CHARACTERS = 2**16
MAX_PIPE_BYTES = 2**20
RETRY_INTERVAL_S = 0.05
UNFINISHED_WAIT_S, UNFINISHED_CHARACTERS = 0.5, 1000


class OutputPipe:
    """While `congested()`, nothing is read, so the worker waits in its `print` and no line is lost.

    `glimpse` gets the end of a line that stays unfinished, as a progress bar's does.
    """

    def __init__(
        self,
        fd: int,
        emit: Callable[[list[str]], None],
        congested: Callable[[], bool],
        glimpse: Callable[[str], None] = lambda text: None,
    ) -> None:
        self._fd, self._emit, self._congested, self._glimpse = fd, emit, congested, glimpse
        self._is_glimpse_due = False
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
        self._unfinished = ""

    def _give_glimpse(self) -> None:
        self._is_glimpse_due = False
        if self._unfinished:
            self._glimpse(self._unfinished[-UNFINISHED_CHARACTERS:])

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
        if self._unfinished and not self._is_glimpse_due:
            self._is_glimpse_due = True
            self._loop.call_later(UNFINISHED_WAIT_S, self._give_glimpse)
