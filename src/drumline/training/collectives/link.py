"""The connection between two members: notices its loss and its silence."""

import contextlib
import os
import select
import socket
import struct
from collections.abc import Iterator
from typing import NoReturn

from drumline.errors import Error
from drumline.rpc.tls import TlsSocket
from drumline.training.collectives.stamp import mismatch

SILENT_LINK_S = 2.5
HEALTH_CHECK_MS = 250
INSIDE_BUFFER_BYTES = 2**20
# From `struct tcp_info`: retransmissions, unanswered probes, ms since the last ACK, and the least round trip.
TCP_HEALTH = struct.Struct("2xBB52xI88xI")


class PeerLostError(Error):
    def __init__(self, message: str, peer: int = -1, silent: bool = False) -> None:
        super().__init__(message)
        self.peer, self.silent = peer, silent


def lost(rank: int, peer: int, error: OSError) -> PeerLostError:
    silent = not isinstance(error, ConnectionError)
    return PeerLostError(f"rank {rank} {'cannot reach' if silent else 'lost'} rank {peer}", peer, silent)


class Link:
    """`_loop` moves the frames. It calls back to encrypt, to check on a quiet peer, and to raise."""

    def __init__(self, sock: socket.socket, rank: int, peer: int) -> None:
        self.fd, self.rank, self.peer = sock.fileno(), rank, peer
        self.round_trip_s = 0.0  # As `check_health` last found it.
        self.inside_node = sock.family == socket.AF_UNIX
        if self.inside_node:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, INSIDE_BUFFER_BYTES)
        else:
            # The peer's kernel answers probes, so a member that is only slow never looks silent.
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 30)
        self.use(sock)

    def use(self, sock: socket.socket) -> None:
        """Go on with the socket that a handshake has made of this link's."""
        self.sock, self.move = sock, sock.cipher.move if isinstance(sock, TlsSocket) else None
        sock.setblocking(False)

    def close(self) -> None:
        self.fd = -1
        self.sock.close()

    @contextlib.contextmanager
    def blaming_peer(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise lost(self.rank, self.peer, error) from None

    def fail(self, code: int) -> NoReturn:
        raise lost(self.rank, self.peer, OSError(code, os.strerror(code)))

    def refuse(self, ours: bytes, theirs: bytes) -> NoReturn:
        raise mismatch(self.rank, ours, self.peer, theirs)

    def await_bytes(self) -> None:
        (poller := select.poll()).register(self.fd, select.POLLIN)
        while not poller.poll(HEALTH_CHECK_MS):
            self.check_health()

    def check_health(self) -> None:
        if self.inside_node:
            return
        info = self.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_HEALTH.size)
        retransmissions, probes, quiet_ms, least_us = TCP_HEALTH.unpack(info.ljust(TCP_HEALTH.size, b"\0"))
        self.round_trip_s = least_us / 1e6
        if max(retransmissions, probes) >= 2 and quiet_ms > SILENT_LINK_S * 1000:
            raise lost(self.rank, self.peer, TimeoutError())
