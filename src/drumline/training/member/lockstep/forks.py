"""A member's forks, from their start to their end. Nothing is lost with them."""

import contextlib
import gc
import os
import select
import signal
import warnings
from time import monotonic
from typing import NamedTuple

from drumline.system import libc_shim, linux
from drumline.system.confinement import Confinement
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.collectives.pieces import PieceTable
from drumline.training.member.lockstep.desk import Desk
from drumline.training.member.map_reduce.helpers import PATIENCE, PATIENCE_S

MOST_OWN_BYTES = 256 * 2**20  # Of one fork, beyond what it shares with the member.


class _Process(NamedTuple):
    pid: int
    bell: int  # A pipe, on which it says that it has ended a batch's last piece.
    lifeline: int  # Another. It dies when this is closed.


class Seat(NamedTuple):
    """What a fork has of its own."""

    number: int
    bell: int
    desk: Desk
    table: PieceTable
    confinement: Confinement


class Forks:
    """In a fork, `table` and `desk` can only be read."""

    def __init__(self, group: CollectiveGroup, count: int) -> None:
        self._group, self._count = group, count
        self._processes: list[_Process] = []
        self._bells = select.poll()
        self._fds = linux.memfd_create("drumline-turns"), linux.memfd_create("drumline-pieces")
        self.desk, self.table = self._mapped()

    def start(self) -> Seat | None:
        """It returns in each fork too, and there with a seat. Call `end` if it raises."""
        libc_shim.loaded()
        collects = gc.isenabled()
        # Until a fork is confined, neither a handler nor a finalizer may run in it.
        blocked = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        gc.disable()
        seat = None
        try:
            for number in range(self._count):
                if seat := self._fork(number):
                    break
            return seat
        finally:
            if not seat:
                signal.pthread_sigmask(signal.SIG_SETMASK, blocked)
            if collects:
                gc.enable()

    def are_alive(self) -> bool:
        """Between two calls."""
        return not self._bells.poll(0)

    def await_last_piece(self, began: float) -> bool:
        """False if one has died, or has hung."""
        now, spin_s = monotonic(), self._group.waiting.helpers_spin_s
        while spin_s and not self._bells.poll(0) and monotonic() < now + spin_s:
            os.sched_yield()
        events = self._bells.poll(1e3 * (PATIENCE_S + PATIENCE * (now - began)))
        return len(events) == 1 and os.read(events[0][0], 2) == b"."

    def end(self) -> None:
        for process in self._processes:
            with contextlib.suppress(OSError):  # The user's code may have reaped it.
                os.kill(process.pid, signal.SIGKILL)
        for pid, *pipes in self._processes:
            with contextlib.suppress(OSError):
                os.waitpid(pid, 0)
            for each in pipes:
                os.close(each)
        for each in self._fds:
            os.close(each)

    def _mapped(self) -> tuple[Desk, PieceTable]:
        team = self._group.team
        return Desk(self._fds[0], self._count), PieceTable(
            self._fds[1], len(team), team.index(self._group.rank)
        )

    def _fork(self, number: int) -> Seat | None:
        with contextlib.ExitStack() as undo:
            (bell, their_bell), (their_lifeline, lifeline) = (_pipe(undo) for _ in range(2))
            with warnings.catch_warnings(action="ignore"):  # Python warns of other threads.
                pid = os.fork()
            undo.pop_all()
        if not pid:
            return self._take_seat(number, their_bell, their_lifeline)
        os.close(their_bell)
        os.close(their_lifeline)
        self._processes.append(_Process(pid, bell, lifeline))
        self._bells.register(bell, select.POLLIN)
        return None

    def _take_seat(self, number: int, bell: int, lifeline: int) -> Seat:
        try:
            gc.freeze()
            linux.kill_when_closed(lifeline, os.getpid())
            confinement = Confinement(but={bell, lifeline, *self._fds})
            desk, table = self._mapped()
            confinement.seal(MOST_OWN_BYTES, hang_up=bell)
            return Seat(number, bell, desk, table, confinement)
        except BaseException:
            os._exit(1)


def _pipe(undo: contextlib.ExitStack) -> tuple[int, int]:
    for end in (ends := os.pipe()):
        undo.callback(os.close, end)
    return ends
