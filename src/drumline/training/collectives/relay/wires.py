"""A relay's links. Nothing here blocks, so a slow or paused peer holds up no other."""

import errno
import os
import select
import socket
import time
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from statistics import median_low

import numpy as np

from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.sockets import drop_written, new_socket, unacknowledged_bytes
from drumline.rpc.tls import TlsSocket
from drumline.training.collectives.connect import DIALS_AT_ONCE, Listener, dial_peer
from drumline.training.collectives.link import Link, PeerLostError, lost
from drumline.training.collectives.relay.frames import (
    HEADER,
    NO_BYTES,
    READ_BYTES,
    Frame,
    Header,
    Kind,
    Outlet,
    Write,
)
from drumline.training.collectives.relay.reports import LinkLost, Report

MOST_UNSENT_BYTES = 512 * 2**20
NUDGE_GAP_S = 0.002  # On one link. It doubles until the next part or sum, since a late machine is busy.
_NUDGE = int(Kind.NUDGE)  # An enum's members are slow to look up.

Take = Callable[[int, memoryview], int]  # May deal with a relay's next frame, and then returns its size.


class Poller:
    """Calls back when a descriptor is ready. An asyncio loop would add a turn to every frame."""

    def __init__(self) -> None:
        self.epoll = select.epoll()
        self._callbacks: dict[int, Callable[[], None]] = {}

    def add(self, fd: int, callback: Callable[[], None]) -> None:
        self._callbacks[fd] = callback
        self.epoll.register(fd, select.EPOLLIN)

    def remove(self, fd: int) -> None:
        del self._callbacks[fd]
        self.epoll.unregister(fd)

    def call_back(self, events: list[tuple[int, int]]) -> None:
        for fd, _ in events:
            if callback := self._callbacks.get(fd):
                callback()


class _Wire:
    """Frames to and from one relay. They queue until the link is up."""

    def __init__(self) -> None:
        self.link: Link | None = None
        self.is_dialled = self.is_lost = self.awaits_room = False
        self.unsent: deque[deque[bytes | memoryview]] = deque()
        self.unsent_bytes = 0
        self._begun = b""  # The start of a header.
        self._header: Header | None = None  # Of a frame whose payload has not all come.
        self._payload = self._unread = NO_BYTES

    def flush(self, sock: socket.socket) -> None:
        """One frame in each write, so that no TLS record spans two, and polling sees each."""
        while self.unsent:
            self.unsent_bytes -= (count := sock.sendmsg(frame := self.unsent[0]))
            drop_written(frame, count)
            if not frame:
                self.unsent.popleft()

    def read(self, sock: socket.socket, relay: int, take: Take) -> list[tuple[Header, memoryview]]:
        """The frames that are now whole. A short one takes one system call. A long one is read in place."""
        if header := self._header:
            while self._unread:
                if not (count := sock.recv_into(self._unread)):
                    raise ConnectionResetError
                self._unread = self._unread[count:]
            frames, self._header = [(header, self._payload)], None
            self._payload = self._unread = NO_BYTES
            return frames
        if not (arrived := os.read(sock.fileno(), READ_BYTES)):
            raise ConnectionResetError
        text = sock.cipher.decrypt(arrived) if isinstance(sock, TlsSocket) else bytearray(arrived)
        if self._begun:
            text[:0] = self._begun
        rest, frames = memoryview(text), []
        while len(rest) >= HEADER.size:
            if taken := take(relay, rest):
                rest = rest[taken:]
                continue
            header = Header._make(HEADER.unpack_from(rest))
            payload, rest = rest[HEADER.size : (end := HEADER.size + header.length)], rest[end:]
            if len(payload) == header.length:
                frames.append((header, payload))
            else:
                self._header, self._payload = header, np.empty(header.length, np.uint8).data
                self._payload[: len(payload)], self._unread = payload, self._payload[len(payload) :]
        self._begun = bytes(rest)
        return frames


class Wires:
    """Of two relays, the newer dials. A relay that a layout has dropped is never heard again."""

    def __init__(
        self,
        id: int,
        listener: Listener,
        generation: int,
        poller: Poller,
        on_frame: Callable[[int, Header, memoryview], None],
        on_member: Callable[[socket.socket], None],
        tell: Callable[[Report], None],
    ) -> None:
        self.take_part: Take = lambda *_: 0
        self.take_answer: Take = lambda *_: 0
        self._id, self._listener, self._generation, self._poller = id, listener, generation, poller
        self._on_frame, self._on_member, self._tell = on_frame, on_member, tell
        self._wires: dict[int, _Wire] = {}
        self._clear: dict[int, Write] = {}  # By relay, for the links that are up and have nothing queued.
        self._nudged: dict[int, tuple[float, float]] = {}  # By relay: the next time, and the gap after it.
        self._to_itself: deque[Frame] = deque()
        self.outlet: Outlet = self._clear, self._nudged, self._send_rest
        self._known: set[int] = set()
        self._partners: set[int] = set()
        self._dropped: set[int] = set()  # Ids enter layouts in no order, so an unknown one may be on its way.
        self._dialler = ThreadPoolExecutor(DIALS_AT_ONCE)
        self._dialled: deque[tuple[Link, Future[None]]] = deque()
        self._dial_bell = os.eventfd(0, os.EFD_CLOEXEC)
        poller.add(self._dial_bell, self._on_dialled)
        poller.add(listener.gate.fileno(), self._admit)

    @property
    def are_up(self) -> bool:
        return all(self._wires[id].link for id in self._partners)

    @property
    def round_trip_s(self) -> float:
        return median_low([wire.link.round_trip_s for wire in self._wires.values() if wire.link] or [0])

    def use(self, addresses: Mapping[int, str], partners: set[int]) -> None:
        self._dropped |= self._known - addresses.keys()
        self._known, self._partners = set(addresses), partners
        for id in self._dropped.intersection(self._wires):
            self._close(self._wires.pop(id))
        for id in sorted(partners):
            wire = self._wires.setdefault(id, _Wire())
            if id < self._id and not wire.is_dialled:
                wire.is_dialled, link = True, Link(new_socket(), self._id, id)
                dial = self._dialler.submit(dial_peer, link, addresses[id], self._listener, self._generation)
                dial.add_done_callback(partial(self._ring, link))

    def send(self, relay: int, header: Header, payload: memoryview) -> None:
        frame = HEADER.pack(*header), payload
        if header.kind < _NUDGE:
            self._nudged.pop(relay, None)
        if (sent := write(frame) if (write := self._clear.get(relay)) else 0) < HEADER.size + header.length:
            self._send_rest(relay, frame, sent)

    def pass_own_frames(self) -> bool:
        """Those that this relay has sent to itself so far. Returns whether they led to more."""
        for _ in range(len(self._to_itself)):
            packed, payload = self._to_itself.popleft()
            if len(payload) > READ_BYTES or not self._take(self._id, memoryview(bytearray(packed) + payload)):
                header = Header._make(HEADER.unpack(packed))
                # A hub adds into a part, which its team may have to send again.
                own = bytearray(payload) if header.kind == Kind.PART else payload
                self._on_frame(self._id, header, memoryview(own))
        return bool(self._to_itself)

    def nudge(self, relays: set[int], kind: Kind) -> None:
        """TCP waits 200 ms to resend a lost packet, unless the peer acknowledges a later one."""
        now = time.monotonic()
        for relay in relays & self._clear.keys():
            next_at, gap_s = self._nudged.get(relay, (0, NUDGE_GAP_S))
            if now >= next_at:
                self._nudged[relay] = now + gap_s, 2 * gap_s
                self.send(relay, Header(kind, 0, 0), NO_BYTES)

    def echo(self, relay: int) -> None:
        """Its nudge has acknowledged all that it had, so anything else may be lost."""
        wire = self._wires.get(relay)
        if wire and wire.link and not wire.unsent and unacknowledged_bytes(wire.link.sock):
            self.send(relay, Header(Kind.ECHO, 0, 0), NO_BYTES)

    def check_health(self) -> None:
        for wire in self._wires.values():
            try:
                if wire.link:
                    wire.link.check_health()
            except PeerLostError as error:
                self._lose(wire, error)

    def close(self) -> None:
        self._dialler.shutdown(wait=False, cancel_futures=True)
        self._listener.gate.close()
        for wire in self._wires.values():
            self._close(wire)

    def _take(self, relay: int, text: memoryview) -> int:
        return self.take_part(relay, text) or self.take_answer(relay, text)

    def _send_rest(self, relay: int, frame: Frame, sent: int) -> None:
        if relay == self._id:
            return self._to_itself.append(frame)
        if (wire := self._wires.get(relay)) is None or wire.is_lost:
            return
        if sent < 0 and sent != -errno.EAGAIN:
            return self._lose(wire, lost(self._id, relay, OSError(-sent, os.strerror(-sent))))
        wire.unsent.append(deque(frame))
        drop_written(wire.unsent[-1], max(sent, 0))
        wire.unsent_bytes += sum(map(len, wire.unsent[-1]))
        if wire.link and not wire.awaits_room:
            self._flush(wire, wire.link)
        elif wire.unsent_bytes > MOST_UNSENT_BYTES:
            self._lose(wire, lost(self._id, relay, TimeoutError()))

    def _ring(self, link: Link, dial: Future[None]) -> None:
        self._dialled.append((link, dial))
        os.eventfd_write(self._dial_bell, 1)

    def _on_dialled(self) -> None:
        os.eventfd_read(self._dial_bell)
        while self._dialled:
            link, dial = self._dialled.popleft()
            if not (error := dial.exception()):
                self._adopt(link)
                continue
            link.close()
            if wire := self._wires.get(link.peer):
                self._lose(wire, error if isinstance(error, PeerLostError) else _reset(link))

    def _admit(self) -> None:
        for sock in self._listener.gate.admit():
            self._poller.add(sock.fileno(), partial(self._greet, sock))

    def _greet(self, sock: socket.socket) -> None:
        self._poller.remove(sock.fileno())
        if (id := self._listener.read_hello(sock, self._generation)) is None:
            sock.close()
        elif sock.family == socket.AF_UNIX:
            self._on_member(sock)
        else:
            self._adopt(Link(sock, self._id, id))

    def _adopt(self, link: Link) -> None:
        wire = None if link.peer in self._dropped else self._wires.setdefault(link.peer, _Wire())
        if wire is None or wire.link or wire.is_lost:
            link.close()
            return
        wire.link = link
        self._poller.add(link.fd, partial(self._on_ready, wire, link))
        self._flush(wire, link)

    def _on_ready(self, wire: _Wire, link: Link) -> None:
        if wire.awaits_room:
            self._flush(wire, link)
        try:
            frames = wire.read(link.sock, link.peer, self._take)
        except BlockingIOError:
            return
        except (OSError, ConnectionLostError) as error:
            if isinstance(error, OSError) and error.errno != errno.EBADMSG:
                return self._lose(wire, lost(link.rank, link.peer, error))
            return self._lose(wire, _reset(link))
        for header, payload in frames:
            self._on_frame(link.peer, header, payload)

    def _flush(self, wire: _Wire, link: Link) -> None:
        try:
            wire.flush(link.sock)
        except BlockingIOError:
            pass
        except OSError as error:
            self._lose(wire, lost(link.rank, link.peer, error))
            return
        if wire.unsent:
            self._clear.pop(link.peer, None)
        else:
            self._clear[link.peer] = (
                partial(link.move, link.fd, True) if link.move else partial(_write, link.sock)
            )
        if wire.awaits_room != bool(wire.unsent):
            wire.awaits_room = bool(wire.unsent)
            self._poller.epoll.modify(link.fd, select.EPOLLIN | (select.EPOLLOUT if wire.unsent else 0))

    def _lose(self, wire: _Wire, error: PeerLostError) -> None:
        if not wire.is_lost:
            self._close(wire)
            self._tell(LinkLost(error.peer, error.silent))

    def _close(self, wire: _Wire) -> None:
        if wire.link:
            self._clear.pop(wire.link.peer, None)
            self._poller.remove(wire.link.fd)
            wire.link.close()
        wire.link, wire.is_lost, wire.awaits_room = None, True, False
        wire.unsent.clear()


def _write(sock: socket.socket, frame: Frame) -> int:
    try:
        return sock.sendmsg(frame)
    except OSError as error:
        return -(error.errno or errno.EIO)


def _reset(link: Link) -> PeerLostError:
    return lost(link.rank, link.peer, ConnectionResetError())
