"""The node's side of its warden: which processes it guards, and until when."""

import asyncio
import contextlib
import os
import socket
import sys
import threading
from collections.abc import Callable, Sequence

from drumline.node.processes import Process, Processes
from drumline.node.warden import MAX_MESSAGE_BYTES
from drumline.protocol.control_messages import MIN_WARD_LEASE_S, WARD_RENEWAL_S
from drumline.system import linux

IDLE_WARDEN_S = 10.0
DOUBT_S = 2.5  # With less of its lease left, a node may have been silent for long enough to be declared dead.
REJOIN_S = 0.5  # A node that runs promptly for this long learns of its death, if it can reach a leader.
_WARDEN = "drumline.node.warden"


class Wards:
    """On several hosts the lease is renewed only on evidence that no leader has replaced the node.

    On one, the leader ends what it replaces, so only a node that stands still loses its lease. One that has
    nearly lost it first gives a leader time to say whether it has been replaced.
    """

    def __init__(self, processes: Processes, is_on_probation: Callable[[], bool]) -> None:
        self._is_on_probation = is_on_probation
        self.lease_s = MIN_WARD_LEASE_S  # The leader makes it longer on a busy host.
        self._processes, self._loop = processes, asyncio.get_running_loop()
        self._warden: tuple[Process, socket.socket] | None = None
        self.guards_all = False  # Tasks and actors too.
        self.is_told = asyncio.Event()  # Whether to guard all.
        self._wards: set[Process] = set()
        self._needed_at, self._turn = 0.0, asyncio.Lock()
        self._alive_at = 0.0  # From when the lease counts.
        self._kept_at = self._prompt_since = 0.0
        self._closing = threading.Lock()  # So that `renew` never sends on a descriptor that has been reused.

    async def prepare(self) -> None:
        """Returns once a warden's timer runs, so that `guard` takes effect at once. Raises `OSError`."""
        await self.is_told.wait()
        self._needed_at = self._loop.time()
        async with self._turn:
            if self._warden and not self._warden[0].ended.done():
                return
            ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            ours.setblocking(False)
            with theirs:
                command = [sys.executable, "-P", "-m", _WARDEN, str(theirs.fileno()), str(self.lease_s)]
                warden = self._processes.start(command, pass_fds=[theirs.fileno()])
            if not await self._loop.sock_recv(ours, MAX_MESSAGE_BYTES):
                raise OSError("its warden did not start; see the node's log")
            self._warden, self._needed_at = (warden, ours), self._loop.time()
            self._vouch(linux.boot_s())
            self._keep(warden, ours)

    def open_link(self, cleanup: contextlib.ExitStack) -> list[socket.socket]:
        """Its ends for `guard` and for `seccomp.hold_escapes`, or none while the leader can end all here."""
        ends = socket.socketpair(type=socket.SOCK_SEQPACKET) if self.guards_all else ()
        return [cleanup.enter_context(end) for end in ends]

    def guard(self, process: Process, *link: socket.socket) -> None:
        """Call it right after `prepare`. Raises `OSError` if the warden has just ended."""
        assert self._warden
        ours, theirs = os.pipe()
        process.ended.add_done_callback(lambda _: self._release(process, ours))
        self._wards.add(process)
        try:
            with contextlib.suppress(ProcessLookupError):
                linux.kill_when_closed(ours, process.pid)
            self._renew(self._warden[1], [theirs, *(end.fileno() for end in link)], process.pid)
        finally:
            os.close(theirs)  # If it was not sent, this kills the process.

    def renew(self, as_of: float) -> None:
        """From any thread. Takes a moment of `boot_s` at which no leader had replaced the node."""
        self._alive_at = max(self._alive_at, as_of)
        with self._closing, contextlib.suppress(OSError):
            if warden := self._warden:
                self._renew(warden[1])

    def _release(self, process: Process, lifeline: int) -> None:
        os.close(lifeline)
        self._wards.discard(process)
        self._needed_at = self._loop.time()

    def _keep(self, warden: Process, link: socket.socket) -> None:
        if warden.ended.done() or (not self._wards and self._loop.time() > self._needed_at + IDLE_WARDEN_S):
            if self._warden == (warden, link):
                self._warden = None
            with self._closing:
                return link.close()
        if (now := linux.boot_s()) - self._kept_at > 2 * WARD_RENEWAL_S or self._is_on_probation():
            self._prompt_since = now
        elif now - self._prompt_since >= REJOIN_S:
            self._vouch(now)
        self._kept_at = now
        with contextlib.suppress(OSError):  # It has just ended.
            self._renew(link)
        self._loop.call_later(WARD_RENEWAL_S, self._keep, warden, link)

    def _vouch(self, now: float) -> None:
        if not self.guards_all:
            self._alive_at = now

    def _renew(self, link: socket.socket, lifelines: Sequence[int] = (), pid: int = 0) -> None:
        if self._alive_at + self.lease_s - (now := linux.boot_s()) > DOUBT_S:
            self._vouch(now)
        socket.send_fds(link, [f"{self._alive_at + self.lease_s} {pid}".encode()], lifelines)
