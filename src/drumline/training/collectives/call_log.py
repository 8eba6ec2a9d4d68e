"""The results of the calls that a new replica makes again, alone, on its way to the running step."""

import os
import sys
from collections import deque
from collections.abc import Iterator
from types import FrameType
from typing import Any, Literal

import numpy as np

from drumline.errors import GangFailedError
from drumline.training.collectives.exchange import Array
from drumline.training.collectives.stamp import describe

MOST_BYTES, MOST_CALLS = 256 * 2**20, 10_000  # Of each section.
_OURS = os.path.dirname(os.path.dirname(__file__))

Section = Literal["set-up", "epoch"]  # The second is the code above this epoch's batch loop.
Site = tuple[tuple[str, int], ...]  # The functions and lines that led to a call.
Entry = tuple[Site, bytes]


class CallLog:
    """A call is found again by the lines that made it, since set-up may pass over some after step 0."""

    def __init__(self) -> None:
        self.sections: dict[Section, list[Entry] | None] = {}  # None if it grew too large.
        self.is_open = False
        self.begun: deque[Site] = deque()  # Calls end in the order in which they began.
        self._section: Section = "set-up"
        self._bytes = 0
        self._unread: Iterator[Entry] = iter(())

    def record(self, section: Section) -> None:
        self.is_open, self._section, self._bytes, self.sections[section] = True, section, 0, []

    def replay(self, section: Section) -> None:
        self.is_open, self._unread = True, iter(self.sections.get(section) or ())

    def begin(self, call: bytes) -> None:
        site: list[tuple[str, int]] = []
        frame: FrameType | None = sys._getframe()
        while frame:
            if not frame.f_code.co_filename.startswith(_OURS):
                site.append((frame.f_code.co_qualname, frame.f_lineno))
            frame = frame.f_back
        self.begun.append((*site, ("", call[0])))

    def add(self, result: Array) -> None:
        site, entries = self.begun.popleft(), self.sections[self._section]
        self._bytes += result.nbytes
        if entries is None or self._bytes > MOST_BYTES or len(entries) >= MOST_CALLS:
            self.is_open, self.sections[self._section] = False, None
        else:
            entries.append((site, result.tobytes()))

    def fill(self, stamp: bytes, target: Array) -> None:
        site = self.begun.popleft()
        for logged, result in self._unread:
            if logged == site and len(result) == target.nbytes:
                target[:] = np.frombuffer(result, target.dtype)
                return
        raise GangFailedError(f"before its first step it {describe(stamp)}, and the first member had not")


class Replay:
    """An exchange that answers from a log."""

    def __init__(self, log: CallLog, pieces_fd: int) -> None:
        self._log, self.pieces_fd = log, pieces_fd

    def reduce(self, stamp: bytes, flags: int, how: Any, source: Array, target: Array, *_: Any) -> int:
        self._log.fill(stamp, target)
        return 0

    def gather(self, stamp: bytes, flags: int, starts: Any, words: Array, *_: Any) -> int:
        self._log.fill(stamp, words)
        return 0

    def close(self) -> None:
        pass
