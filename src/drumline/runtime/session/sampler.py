"""Gives each moment of a program's wall time to a line of its source. See journal/job-timeline.md."""

import contextlib
import linecache
import os
import secrets
import sysconfig
import threading
import time
import traceback
import zlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from types import CodeType, FrameType
from typing import NamedTuple

from drumline.protocol.timeline import Activity, Kind, SessionTimeline, Timeline
from drumline.runtime.failures import PACKAGE, sendable
from drumline.system.garbage import current_frames

STANDSTILL_S = 2.0
_LIBRARIES = ("<frozen ", *(sysconfig.get_path(each) + os.sep for each in ("stdlib", "purelib", "platlib")))
_KINDS: dict[str, Kind] = {"data": "query", "training": "set-up"}  # By the package that was called.


class Share(NamedTuple):
    kind: Kind
    part: str
    seconds: float
    fault: str = ""


class Line(NamedTuple):
    """Where a thread stands in the user's code, and what of Drumline's it has called there."""

    kind: Kind = "calls"
    where: str = ""
    what: str = ""
    mark: str = ""


@dataclass(eq=False)
class BlockedCall:
    """A user's thread that waits for the session's loop."""

    thread: int = field(default_factory=threading.get_ident)
    waits: list[tuple[Kind, str]] = field(default_factory=list)
    # A run has its own say. It may hold seconds back until it knows what they went to.
    revise: Callable[[list[Share]], list[Share]] = lambda shares: shares


blocked_call: ContextVar[BlockedCall | None] = ContextVar("blocked_call", default=None)


class Sampler:
    """Owns a session's timeline. Threads that are blocked in Drumline share a moment, or else the main one
    has it.
    """

    def __init__(self, script: str) -> None:
        self.measured = SessionTimeline(secrets.token_hex(4), Timeline())
        # The engine's: what the seconds of a line's query went to.
        self.share_query: Callable[[str, float], list[Share]] = lambda _, s: [
            Share("query", "no task running", s)
        ]
        self._calls: dict[BlockedCall, None] = {}
        self._began_at, self._cpu_s = time.monotonic(), time.process_time()
        self._script = os.path.basename(script)  # It is read now, since the loop must not wait for a disk.
        lines = linecache.getlines(script) if script and os.path.isfile(script) else []
        self._source = [line.strip() for line in lines]

    @contextlib.contextmanager
    def blocking(self) -> Iterator[None]:
        self._calls[call := BlockedCall()] = None
        token = blocked_call.set(call)
        try:
            yield
        finally:
            blocked_call.reset(token)
            del self._calls[call]

    def calling_line(self) -> str:
        """Of the call for which the loop is at work."""
        call = blocked_call.get()
        return self._line(current_frames().get(call.thread)).where if call in self._calls and call else ""

    def sample(self) -> None:
        """On the loop. The time since the last sample goes to what is under way now."""
        timeline, cpu_s = self.measured.timeline, self._cpu_s
        seconds, self._cpu_s = time.monotonic() - self._began_at - timeline.seconds, time.process_time()
        timeline.seconds += seconds
        if seconds > STANDSTILL_S and self._cpu_s - cpu_s < seconds / 100:
            return self._add(Line(), [Share("fault", "", seconds, "its program stood still")], seconds)
        calls = list(self._calls) or [BlockedCall(threading.main_thread().ident or 0)]
        # In a variable, the frames would form a cycle with this one, and keep the program's refs alive.
        lines = list(map(self._line, map(current_frames().get, [call.thread for call in calls])))
        for call, line in zip(calls, lines, strict=True):
            each_s = seconds / len(calls)
            kind, part = call.waits[-1] if call.waits else (line.kind, "")
            shares = self.share_query(line.where, each_s) if kind == "query" else [Share(kind, part, each_s)]
            shares = call.revise(shares)
            self._add(line, shares, len(calls) * sum(share.seconds for share in shares))

    def _add(self, line: Line, shares: list[Share], length_s: float) -> None:
        timeline = self.measured.timeline
        stretches = [(max(timeline.seconds - length_s, 0), timeline.seconds)]
        for kind, part, seconds, fault in shares:
            if seconds > 0:
                what = sendable(fault or line.what)
                timeline.add(Activity(kind, line.where, what, line.mark, {part: seconds}, stretches))

    def _line(self, innermost: FrameType | None) -> Line:
        kind: Kind = "calls"
        called = ""
        for frame, number in traceback.walk_stack(innermost) if innermost else ():
            code = frame.f_code
            path, name = code.co_filename, sendable(os.path.basename(code.co_filename))
            if path.startswith(PACKAGE):
                kind, called = _KINDS.get(path[len(PACKAGE) :].partition(os.sep)[0], kind), code.co_name
            elif not path.startswith(_LIBRARIES) and "site-packages" not in path and number:
                mark = f"{name} {code.co_qualname} {number - code.co_firstlineno}"
                if name == self._script and number <= len(self._source):
                    mark = self._mark(code, number)
                if not called[:1].isalpha():  # Drumline may only be importing a part of itself.
                    kind, called = "code", ""
                return Line(kind, f"{name}:{number}", called, mark)
        return Line(kind if called else "code")

    def _mark(self, code: CodeType, number: int) -> str:
        """Its text. Equal lines are told apart by their function, and by their order in it."""
        text = self._source[number - 1]
        mark = f"{zlib.crc32(text.encode()):x}"
        if self._source.count(text) == 1:
            return mark
        return f"{mark} {self._source[code.co_firstlineno - 1 : number].count(text)} {code.co_qualname}"
