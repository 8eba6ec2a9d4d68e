"""TCP sockets with Drumline's options, and whole-buffer reads and writes on them."""

import asyncio
import contextlib
import fcntl
import select
import socket
import struct
import termios
from collections import deque
from collections.abc import Callable, Sequence
from itertools import islice
from typing import Any
from weakref import WeakKeyDictionary

from drumline.rpc.frames import HEADER, Header, ResetError, parse_header

MAX_WRITE_BUFFERS = 1024  # In one system call.
TURN_BYTES = 4 * 2**20  # After this much, a transfer that never has to wait lets the event loop run.
WAKES_AT_ONCE = 128
LOOPBACK = "127.0.0.1"
TCP_RTO_MAX_MS = 44  # Linux 6.15 has it, and Python has no name for it.
SO_MAX_PACING_RATE = 47
TCP_LEAST_ROUND_TRIP_US = struct.Struct("148xI")
TCP_BUSY_AND_UNREAD_US = struct.Struct("168xQQ")
on_new_socket: list[Callable[[socket.socket], None]] = []  # So that a guard can tell ours from the user's.


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def is_loopback(ip: str) -> bool:
    return ip.startswith("127.") or ip == "::1"


def own_host_towards(address: str) -> str:
    """This machine's address on the route to another. Sends nothing. Raises `OSError` without a route."""
    with new_socket(socket.SOCK_DGRAM) as probe:
        probe.connect(split_address(address))
        return str(probe.getsockname()[0])


def tune(sock: socket.socket) -> socket.socket:
    if sock.family == socket.AF_UNIX:
        return sock
    # A host's default may be BBR, which spreads out the short bursts that Drumline's traffic is made of.
    for algorithm in (b"cubic", b"reno"):  # Linux lets anyone choose the second.
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
            break
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # A machine that lost power never closes its connections. A paused process still answers probes.
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 15)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 3)
    # By default TCP tries ever more seldom, and may notice a repair two minutes late. With this bound, a
    # connection with unacknowledged data also ends about when an idle one does.
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, 2000)
    return sock


def least_round_trip_s(sock: socket.socket) -> float:
    """The shortest that the kernel has seen, so busy processes do not lengthen it."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_LEAST_ROUND_TRIP_US.size)
    return float(TCP_LEAST_ROUND_TRIP_US.unpack(info)[0] / 1e6)


def network_s(sock: socket.socket) -> float:
    """For how long in all it has had bytes on their way, not counting waits for its peer to read."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_BUSY_AND_UNREAD_US.size)
    busy_us, unread_us = TCP_BUSY_AND_UNREAD_US.unpack(info.ljust(TCP_BUSY_AND_UNREAD_US.size, b"\0"))
    return float((busy_us - unread_us) / 1e6)


def push(sock: socket.socket) -> bool:
    """Try again now what this machine's full queue has refused. Returns whether bytes are on their way."""
    with contextlib.suppress(OSError, ValueError):  # It has just closed.
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return any(fcntl.ioctl(sock.fileno(), termios.TIOCOUTQ, bytes(4)))
    return False


def unacknowledged_bytes(sock: socket.socket) -> int:
    return int(struct.unpack("i", fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(4)))[0])


def limit_rate(sock: socket.socket, bytes_per_s: int) -> None:
    """Have the kernel send evenly, at no more than this rate. 0 lifts the limit."""
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, min(bytes_per_s, 2**31 - 1) or -1)


def new_socket(kind: socket.SocketKind = socket.SOCK_STREAM) -> socket.socket:
    sock = socket.socket(type=kind)
    for watcher in on_new_socket:
        watcher(sock)
    return tune(sock) if kind == socket.SOCK_STREAM else sock


def listen(host: str, port: int) -> socket.socket:
    listener = socket.create_server((host, port), backlog=socket.SOMAXCONN)
    listener.setblocking(False)
    return tune(listener)


async def refuses(address: str, timeout_s: float) -> bool:
    """Whether it is certain that nothing listens there. A paused process still takes connections."""
    try:
        async with asyncio.timeout(timeout_s):
            _, writer = await asyncio.open_connection(*split_address(address))
    except (OSError, ValueError) as error:
        return not isinstance(error, TimeoutError | ConnectionResetError | ConnectionAbortedError)
    writer.close()
    return False


def receive_into(sock: socket.socket, target: memoryview) -> None:
    while target:
        if not (count := sock.recv_into(target)):
            raise ResetError("the peer closed the connection")
        target = target[count:]


def receive_exactly(sock: socket.socket, count: int) -> bytearray:
    data = bytearray(count)
    receive_into(sock, memoryview(data))
    return data


def receive_frame(sock: socket.socket) -> tuple[Header, bytearray]:
    header = parse_header(receive_exactly(sock, HEADER.size))
    return header, receive_exactly(sock, header.body_bytes)


async def scatter_async(
    sock: socket.socket, targets: Sequence[memoryview], silence_s: float | None = None
) -> None:
    """Fill each from a non-blocking socket. Raises `TimeoutError` after `silence_s` without a byte."""
    await _transfer(sock, targets, silence_s, is_sending=False)


async def send_async(
    sock: socket.socket, buffers: Sequence[bytes | memoryview], silence_s: float | None = None
) -> None:
    """Copy the buffers into a non-blocking socket, so that their memory may be reused on return."""
    await _transfer(sock, buffers, silence_s, is_sending=True)


async def _transfer(
    sock: socket.socket, buffers: Sequence[Any], silence_s: float | None, is_sending: bool
) -> None:
    rest, turn = deque(filter(None, buffers)), 0
    while rest:
        first = islice(rest, MAX_WRITE_BUFFERS)
        try:
            count = sock.sendmsg(first) if is_sending else sock.recvmsg_into(first)[0]
        except BlockingIOError:
            await _until_ready(sock, silence_s, is_sending)
            continue
        if not count and not is_sending:
            raise ResetError("the peer closed the connection")
        drop_written(rest, count)
        if (turn := turn + count) > TURN_BYTES:
            await asyncio.sleep(0)
            turn = 0


class _Waits:
    """The sockets for which one event loop's transfers wait, one transfer to a socket.

    The loop's own `add_reader` and `remove_reader` take six system calls for each wait, and this takes two.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._poller = select.epoll()
        self._waiting: dict[int, asyncio.Future[bool]] = {}
        loop.add_reader(self._poller.fileno(), self._wake)

    def add(self, fd: int, is_sending: bool, is_ready: asyncio.Future[bool]) -> None:
        events = select.EPOLLONESHOT | (select.EPOLLOUT if is_sending else select.EPOLLIN)
        try:
            self._poller.modify(fd, events)
        except FileNotFoundError:
            self._poller.register(fd, events)
        self._waiting[fd] = is_ready

    def discard(self, fd: int, is_ready: asyncio.Future[bool]) -> None:
        if self._waiting.get(fd) is is_ready:
            del self._waiting[fd]

    def _wake(self) -> None:
        for fd, _ in self._poller.poll(0, WAKES_AT_ONCE):
            if is_ready := self._waiting.get(fd):
                _settle(is_ready, True)


_waits: WeakKeyDictionary[asyncio.AbstractEventLoop, _Waits] = WeakKeyDictionary()


def _settle(is_ready: asyncio.Future[bool], outcome: bool) -> None:
    if not is_ready.done():
        is_ready.set_result(outcome)


def is_ready_now(sock: socket.socket, is_sending: bool) -> bool:
    (poller := select.poll()).register(sock, select.POLLOUT if is_sending else select.POLLIN)
    return bool(poller.poll(0))


async def _until_ready(sock: socket.socket, silence_s: float | None, is_sending: bool) -> None:
    loop, fd = asyncio.get_running_loop(), sock.fileno()
    waits = _waits.get(loop) or _waits.setdefault(loop, _Waits(loop))
    waits.add(fd, is_sending, is_ready := loop.create_future())
    timer = None if silence_s is None else loop.call_later(silence_s, _settle, is_ready, False)
    try:
        # A loop that is behind runs its timers first, and must not take its own delay for the peer's silence.
        if not await is_ready and not is_ready_now(sock, is_sending):
            raise TimeoutError
    finally:
        waits.discard(fd, is_ready)
        if timer:
            timer.cancel()


async def await_bytes(sock: socket.socket, count: int, timeout_s: float) -> None:
    """Sleep until so many bytes can be read, or the time is up. Each packet would wake a reader."""
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, count)
    try:
        await _until_ready(sock, timeout_s, is_sending=False)
    except TimeoutError:
        pass
    finally:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)


def drop_written(buffers: deque[bytes | memoryview], count: int) -> None:
    while buffers and count >= len(buffers[0]):
        count -= len(buffers.popleft())
    if count:
        buffers[0] = memoryview(buffers[0])[count:]


async def receive_frame_async(
    sock: socket.socket, silence_s: float | None = None
) -> tuple[Header, bytearray]:
    await scatter_async(sock, [start := memoryview(bytearray(HEADER.size))], silence_s)
    header = parse_header(start)
    await scatter_async(sock, [memoryview(body := bytearray(header.body_bytes))], silence_s)
    return header, body
