"""The forks of a member that compute its pieces on its further slots. See journal/helpers.md."""

import contextlib
import gc
import math
import mmap
import os
import select
import signal
import warnings
from collections.abc import Callable, Collection
from time import monotonic
from typing import Any, NamedTuple, NoReturn

from drumline.system import linux
from drumline.training.collectives import _atomics
from drumline.training.collectives.waiting import Waiting
from drumline.training.member.map_reduce.memory import UnmirroredError
from drumline.training.member.map_reduce.mirror import Mirror

FREE_STARTS, SHARE_FOR_STARTS = 4, 0.02  # After these, starts and failures take this share of the time.
# A fork can inherit a lock that another thread held. It gets this long, and a multiple of the member's time.
PATIENCE_S, PATIENCE = 5.0, 10
_LINE = 128
_ANSWER = slice(8, 24)  # In the line of the member, and then of each helper.
# Given the function and an order, it computes pieces. It gives the answer and their number.
Work = Callable[[Any, bytes], tuple[bytes, int]]


class _Process(NamedTuple):
    pid: int
    answers: int  # A pipe.
    lifeline: int  # Likewise. It dies when this is closed.


class Helpers:
    """Those of one function. Nothing is lost with them, since the member can compute any piece itself."""

    def __init__(self, count: int, work: Work, waiting: Waiting, fds: Collection[int] = ()) -> None:
        """`fds` stay open in them."""
        self.obstacle = ""  # Why they last had to end.
        self._count, self._work, self._waiting, self._fds = count, work, waiting, fds
        self._line = 0  # This process's own.
        self._processes: list[_Process] = []
        self._owing: set[int] = set()  # The pipes on which this call's answers are still to come.
        self._mirror: Mirror | None = None
        self._bell = mmap.mmap(-1, mmap.PAGESIZE)
        lines = (memoryview(self._bell)[_LINE * line :] for line in range(1 + count))
        self._answers = [line[_ANSWER] for line in lines]
        self._calls = self._starts = 0
        self._began = self._next_start = 0.0

    def begin(self, fn: Any, order: bytes, most_bytes: int) -> bool:
        """Returns False if the member is on its own in this call."""
        try:
            if not self._mirror:
                return self._start(fn, order, most_bytes)
            self._mirror.send(fn, order)
        except UnmirroredError as error:
            had_started = bool(self._mirror)
            self.end(f"it reaches {error}")
            return had_started and self.begin(fn, order, most_bytes)
        except OSError as error:
            self.end(f"no helper could be started: {error}")
            return False
        self._ring()
        return True

    def show(self, answer: bytes) -> None:
        """In the member or a helper, before it takes a piece. The answer has 16 bytes."""
        self._answers[self._line][:] = answer

    def show_one_answer(self) -> bool:
        """Whether the member has shown its answer, and no helper another."""
        members, *others = map(bytes, self._answers)
        return any(members) and all(each == members or not any(each) for each in others)

    def all_answer(self, expected: bytes, pieces: float = math.inf) -> bool:
        """Waits for those that took part, or until so many pieces are answered for.

        With False, they have ended and their results are void. Call it without `pieces` before the next call.
        """
        now, ready = monotonic(), select.poll()
        for seat, process in enumerate(self._processes):
            # One that has not even woken sits this call out, unless it has died.
            if process.answers in self._owing and self._claim(seat) and not _is_closed(process.answers):
                self._owing.remove(process.answers)
            elif process.answers in self._owing:
                ready.register(process.answers, select.POLLIN)
        while self._owing and pieces > 0:
            while not (events := ready.poll(0)) and monotonic() < now + self._waiting.helpers_spin_s:
                os.sched_yield()
            events = events or ready.poll(1e3 * (PATIENCE_S + PATIENCE * (now - self._began)))
            answer = os.read(pipe := events[0][0], len(expected) + 1) if events else b""
            if not answer or answer[:-1] != expected:
                self.end("it depends on a library's own state" if answer else "it fails in a forked process")
                self._rest_after(self._began)
                return False
            pieces -= answer[-1]
            self._owing.remove(pipe)
            ready.unregister(pipe)
        return True

    def end(self, obstacle: str = "") -> None:
        self._mirror, self._owing, self.obstacle = None, set(), obstacle
        while self._processes:
            process = self._processes.pop()
            with contextlib.suppress(OSError):  # The user's code may have reaped it.
                os.kill(process.pid, signal.SIGKILL)
                os.waitpid(process.pid, 0)
            os.close(process.answers)
            os.close(process.lifeline)

    def _ring(self) -> None:
        self._calls, self._began = self._calls + 1, monotonic()
        self._owing = {each.answers for each in self._processes}
        for line in self._answers:
            line[:] = bytes(len(line))
        for seat in range(self._count):
            _atomics.store(self._bell, _LINE * (1 + seat), 0)
        _atomics.store(self._bell, 0, self._calls, True)

    def _claim(self, seat: int) -> bool:
        """True once in a call: for that helper as it begins, or else for the member as it ends."""
        return _atomics.add(self._bell, _LINE * (1 + seat), 1) == 1

    def _rest_after(self, began: float) -> None:
        self._next_start = max(self._next_start, began) + (monotonic() - began) / SHARE_FOR_STARTS

    def _start(self, fn: Any, order: bytes, most_bytes: int) -> bool:
        if (began := monotonic()) < self._next_start and self._starts >= FREE_STARTS:
            return False
        self._starts, self._next_start = self._starts + 1, began
        try:
            (mirror := Mirror(fn, most_bytes)).send(fn, order)
            for _ in range(self._count):
                self._processes.append(self._fork(mirror))
        finally:
            self._rest_after(began)
        self._mirror = mirror
        self._ring()
        return True

    def _fork(self, mirror: Mirror) -> _Process:
        (answers, their_answers), (their_lifeline, lifeline) = os.pipe(), os.pipe()
        try:
            with warnings.catch_warnings(action="ignore"):  # Python warns of other threads.
                pid = os.fork()
            if not pid:
                self._serve(mirror, their_answers, their_lifeline)
            return _Process(pid, answers, lifeline)
        except OSError:
            os.close(answers)
            os.close(lifeline)
            raise
        finally:
            os.close(their_answers)
            os.close(their_lifeline)

    def _serve(self, mirror: Mirror, answers: int, lifeline: int) -> NoReturn:
        """Any exception ends it. If that was the function's own, the member meets it too."""
        try:
            seat = len(self._processes)  # It was forked before it joined that list.
            self._line = 1 + seat
            gc.freeze()
            linux.kill_when_closed(lifeline, os.getpid())
            _disable_descriptors(but={1, 2, answers, lifeline, *self._fds})
            while True:
                self._waiting.bind_to_own_core(1 + seat)  # Or it often wakes on the member's.
                _atomics.wait_until(self._bell, 0, self._calls + 1, self._waiting.helpers_spin_s)
                self._waiting.unbind()
                self._calls = _atomics.add(self._bell, 0, 0)
                if self._claim(seat):
                    answer, pieces = self._work(*mirror.receive())
                    os.write(answers, answer + bytes([pieces]))
                    mirror.rewind()
        finally:
            os._exit(1)


def _is_closed(empty_pipe: int) -> bool:
    (ready := select.poll()).register(empty_pipe, select.POLLIN)
    return bool(ready.poll(0))


def _disable_descriptors(but: set[int]) -> None:
    """It must not use the member's sockets, or move its place in a file. The numbers stay taken."""
    useless = os.open("/", os.O_PATH)
    for fd in set(map(int, os.listdir("/proc/self/fd"))) - but - {useless}:
        os.dup2(useless, fd, inheritable=False)
