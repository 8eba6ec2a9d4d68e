"""The connection between two members: exchanges frames, and notices aborts and silence."""

import os
import select
import socket
import struct
from time import perf_counter
from typing import Any

from drumline.errors import Error
from drumline.gang.collectives.stamp import HEADER_BYTES, STAMP_BYTES, mismatch

SILENT_LINK_S = 2.5
HEALTH_CHECK_MS = 250
INSIDE_BUFFER_BYTES = 2**20
# From `struct tcp_info`: retransmissions, unanswered probes, and milliseconds since the last ACK.
TCP_HEALTH = struct.Struct("2xBB52xI")
TCP_LEAST_ROUND_TRIP_US = struct.Struct("148xI")


class AbortedError(Error):
    """This generation is over."""


class PeerLostError(Error):
    def __init__(self, message: str, peer: int = -1, silent: bool = False) -> None:
        super().__init__(message)
        self.peer, self.silent = peer, silent


def lost(rank: int, peer: int, error: OSError | None) -> PeerLostError:
    silent = error is not None and not isinstance(error, ConnectionError)
    return PeerLostError(f"rank {rank} {'cannot reach' if silent else 'lost'} rank {peer}", peer, silent)


def _unsent(buffers: list[Any], count: int) -> list[Any]:
    """What is left of a header and a payload after `count` bytes."""
    rest = []
    for buffer in buffers:
        view = memoryview(buffer)
        if count < view.nbytes:
            rest.append(view.cast("B")[count:])
        count = max(0, count - view.nbytes)
    return rest


class Link:
    def __init__(
        self, sock: socket.socket, rank: int, peer: int, watch: socket.socket | None, spin_s: float
    ) -> None:
        self.sock, self.rank, self.peer, self._spin_s = sock, rank, peer, spin_s
        self.inside_node = sock.family == socket.AF_UNIX
        if self.inside_node:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, INSIDE_BUFFER_BYTES)
        else:
            # The peer's kernel answers probes, so a member that is only slow never looks silent.
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 30)
        sock.setblocking(False)
        self._header = bytearray(HEADER_BYTES)
        self._watch_fd = watch.fileno() if watch else -1
        self._pollers = {}
        for events in (select.POLLIN, select.POLLOUT, select.POLLIN | select.POLLOUT):
            self._pollers[events] = poller = select.poll()
            poller.register(sock, events)
            if watch:
                poller.register(watch, select.POLLIN)

    def exchange(self, stamp: bytes, flags: int, outgoing: Any, incoming: Any) -> int:
        """Send one buffer while filling another; either may be None. Returns both sides' flags."""
        sock, header = self.sock, self._header
        to_send, to_receive = [stamp + flags.to_bytes(), outgoing], [header, incoming]
        unsent = 0 if outgoing is None else HEADER_BYTES + outgoing.nbytes
        missing = 0 if incoming is None else HEADER_BYTES + incoming.nbytes
        unchecked = missing - HEADER_BYTES
        try:
            while True:
                if unsent:
                    try:
                        count = sock.sendmsg(to_send)
                        if unsent := unsent - count:
                            to_send = _unsent(to_send, count)
                    except BlockingIOError:
                        pass
                if not (missing or unsent):
                    break
                events = self.wait((select.POLLIN if missing else 0) | (select.POLLOUT if unsent else 0))
                if missing and events != select.POLLOUT:
                    if not (count := sock.recvmsg_into(to_receive)[0]):
                        raise lost(self.rank, self.peer, None)
                    if missing := missing - count:
                        to_receive = _unsent(to_receive, count)
                    # As soon as the header is in: a mismatched payload may never be complete.
                    if missing <= unchecked:
                        unchecked = -1
                        if not header.startswith(stamp):
                            raise mismatch(self.rank, stamp, self.peer, bytes(header))
                        flags |= header[STAMP_BYTES]
        except OSError as error:
            raise lost(self.rank, self.peer, error) from None
        return flags

    def wait(self, events: int) -> int:
        """Poll briefly, since waking from sleep costs more than a whole exchange, and then block."""
        poll = self._pollers[events].poll
        if not (ready := poll(0)):
            deadline = perf_counter() + self._spin_s
            while not (ready := poll(0)) and perf_counter() < deadline:
                os.sched_yield()
            while not (ready or (ready := poll(HEALTH_CHECK_MS))):
                if not self.inside_node:
                    self._check_health()
        if len(ready) > 1 or ready[0][0] == self._watch_fd:
            raise AbortedError("the generation was aborted")
        return ready[0][1]

    def round_trip_s(self) -> float:
        """The shortest that the kernel has seen, so busy processes do not lengthen it."""
        info = self.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_LEAST_ROUND_TRIP_US.size)
        return float(TCP_LEAST_ROUND_TRIP_US.unpack(info)[0] / 1e6)

    def _check_health(self) -> None:
        info = self.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_HEALTH.size)
        retransmissions, probes, quiet_ms = TCP_HEALTH.unpack(info)
        if max(retransmissions, probes) >= 2 and quiet_ms > SILENT_LINK_S * 1000:
            raise lost(self.rank, self.peer, TimeoutError())
