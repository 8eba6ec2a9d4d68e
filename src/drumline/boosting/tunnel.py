"""Makes a library's own TCP connections through Drumline's handshake, and over its TLS between hosts."""

import contextlib
import ctypes
import errno
import hmac
import os
import socket
import struct
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from ipaddress import IPv4Address

from drumline.boosting.callbacks import halting
from drumline.boosting.interpose import interpose, libc
from drumline.rpc.auth import Gate, introduce
from drumline.rpc.sockets import new_socket, receive_exactly, split_address
from drumline.rpc.tls import TlsSocket
from drumline.runtime.context import current_worker
from drumline.training.api import Gang
from drumline.training.collectives.connect import CONNECT_TIMEOUT_S
from drumline.training.collectives.link import HEALTH_CHECK_MS, Link

FIRST_ADDRESS = IPv4Address("127.77.0.1")
CHUNK_BYTES = 2**18
HELLO = struct.Struct("<32sIH")  # The generation's password, the caller's rank, and the port that it wants.
LENGTH = struct.Struct("<I")  # Before each chunk. 0 means that the library closed its end.
SOCKADDR_IN = struct.Struct("=H2s4s8x")
SocketCall = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_uint, use_errno=True)
Listen = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_int)
Accept = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, use_errno=True)
Poll = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_ulong, ctypes.c_int, use_errno=True)


def address_of(rank: int) -> str:
    return str(FIRST_ADDRESS + rank)


class _Listener:
    """Replaces the library's listening socket with one that receives a byte for each admitted connection."""

    def __init__(self, fd: int) -> None:
        self._bound = socket.socket(fileno=os.dup(fd))  # Keeps the port taken, and never listens.
        host, self.port = self._bound.getsockname()
        self._backlog = deque[tuple[socket.socket, int]]()
        self._wakeup, theirs = _connected_pair(host)
        _replace(fd, theirs)

    def offer(self, sock: socket.socket, peer: int) -> None:
        self._backlog.append((sock, peer))
        try:
            self._wakeup.sendall(b"\0")
        except ConnectionError:  # The library has stopped listening.
            sock.close()

    def accept(self, fd: int, address: int | None) -> int:
        if (count := libc.read(fd, ctypes.create_string_buffer(1), 1)) < 1:
            ctypes.set_errno(ctypes.get_errno() if count else errno.EINVAL)  # As after `shutdown`.
            return -1
        sock, peer = self._backlog.popleft()
        if address:  # XGBoost's tracker knows a rank by where its call comes from.
            ctypes.memmove(address, _address(address_of(peer), 0), SOCKADDR_IN.size)
        sock.setblocking(True)
        return sock.detach()


class Tunnel:
    """Gives each rank a loopback address, at which the library on any host of the generation reaches it.

    From its creation until the process ends, no port of the library is open. Each connection that it accepts
    has entered by this member's gate, and comes from a member of this generation. A broken or silent
    connection between hosts halts the member, as one of the gang's own does. Creating it is a collective
    call.
    """

    def __init__(self, gang: Gang, library: str) -> None:
        worker = current_worker()
        self._gang, self._token = gang, worker.key
        self._gate = Gate(worker.key, worker.host, advertise=worker.advertise)
        self._password = gang.broadcast(os.urandom(32))
        self._gates = gang.all_gather(self._gate.address)
        self._ranks = {address_of(rank): rank for rank in range(gang.size)}
        self._ranks["127.0.0.1"] = gang.rank  # XGBoost calls itself there when it disconnects.
        self._listeners_by_port: dict[int, _Listener] = {}
        self._listeners_by_fd: dict[int, _Listener] = {}
        self._links: set[Link] = set()
        self._closing = threading.Lock()
        interpose(library, "bind", SocketCall(halting(gang, self._bind)))
        interpose(library, "listen", Listen(halting(gang, self._listen)))
        interpose(library, "accept", Accept(halting(gang, self._accept)))
        interpose(library, "connect", SocketCall(halting(gang, self._connect)))
        interpose(library, "poll", Poll(halting(gang, self._poll)))
        self._start(self._serve)

    def _bind(self, fd: int, address: int, _: int) -> int:
        own = _address(address_of(self._gang.rank), _read_address(address)[1])
        return int(libc.bind(fd, own, len(own)))

    def _listen(self, fd: int, _: int) -> int:
        listener = _Listener(fd)
        self._listeners_by_port[listener.port] = self._listeners_by_fd[fd] = listener
        return 0

    def _accept(self, fd: int, address: int | None, _: int | None) -> int:
        return self._listeners_by_fd[fd].accept(fd, address)

    def _connect(self, fd: int, address: int, _: int) -> int:
        host, port = _read_address(address)
        _replace(fd, self._end_of(self._dial(self._ranks[host], port)))
        return 0

    def _poll(self, descriptors: int, count: int, timeout_ms: int) -> int:
        """Waiting for peers must not count as arithmetic, or every rank would look as slow as the slowest."""
        began = time.perf_counter()
        ready: int = libc.poll(ctypes.c_void_p(descriptors), ctypes.c_ulong(count), timeout_ms)
        self._gang.adapter.note_wait(time.perf_counter() - began)
        return ready

    def _dial(self, peer: int, port: int) -> Link:
        link, gate = Link(new_socket(), self._gang.rank, peer), self._gates[peer]
        with link.blaming_peer():
            link.sock.settimeout(CONNECT_TIMEOUT_S)
            link.sock.connect(split_address(gate))
            sock = introduce(link.sock, gate, self._token, link.await_bytes)
            sock.sendall(HELLO.pack(self._password, self._gang.rank, port))
            link.use(sock)
        return link

    def _serve(self) -> None:
        while True:
            for sock in self._gate.admit(timeout_s=HEALTH_CHECK_MS / 1000):
                self._start(self._admit, sock)
            with self._closing:
                for link in list(self._links):
                    link.check_health()

    def _admit(self, sock: socket.socket) -> None:
        password = b""
        with contextlib.suppress(OSError):  # The caller notices too, and reports the pair.
            password, peer, port = HELLO.unpack(receive_exactly(sock, HELLO.size))
        if not hmac.compare_digest(password, self._password):
            return sock.close()
        self._listeners_by_port[port].offer(self._end_of(Link(sock, self._gang.rank, peer)), peer)

    def _end_of(self, link: Link) -> socket.socket:
        """The socket for the library. Inside a host that is the link's own, so nothing is copied."""
        here, there = (split_address(self._gates[rank])[0] for rank in (link.rank, link.peer))
        if here == there and not isinstance(link.sock, TlsSocket):
            return link.sock
        ours, theirs = _connected_pair(address_of(link.rank))
        self._relay(ours, link)
        return theirs

    def _relay(self, local: socket.socket, link: Link) -> None:
        def both_ways() -> None:
            outward = self._start(_send, local, link)
            _receive(link, local)
            outward.join()
            with self._closing:
                self._links.remove(link)
                link.close()
            local.close()

        local.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.sock.setblocking(True)
        self._links.add(link)
        self._start(both_ways)

    def _start(self, work: Callable[..., None], *arguments: object) -> threading.Thread:
        thread = threading.Thread(None, halting(self._gang, work), "drumline-tunnel", arguments, daemon=True)
        thread.start()
        return thread


def _replace(fd: int, sock: socket.socket) -> None:
    """Moves the socket to the library's descriptor, which keeps its mode."""
    with sock:
        sock.setblocking(os.get_blocking(fd))
        os.dup2(sock.fileno(), fd, inheritable=False)


def _connected_pair(host: str) -> tuple[socket.socket, socket.socket]:
    """As `socketpair`, for a library that insists on TCP. Any other caller is turned away."""
    with socket.create_server((host, 0)) as entrance:
        theirs = socket.create_connection(entrance.getsockname())
        while True:
            ours, caller = entrance.accept()
            if caller == theirs.getsockname():
                return ours, theirs
            ours.close()


def _send(local: socket.socket, link: Link) -> None:
    with link.blaming_peer():
        for chunk in _chunks(local):
            link.sock.sendall(LENGTH.pack(len(chunk)) + chunk)
        link.sock.sendall(LENGTH.pack(0))


def _chunks(local: socket.socket) -> Iterator[memoryview]:
    buffer = memoryview(bytearray(CHUNK_BYTES))
    with contextlib.suppress(ConnectionError):
        while count := local.recv_into(buffer):
            yield buffer[:count]


def _receive(link: Link, local: socket.socket) -> None:
    with link.blaming_peer():
        while count := LENGTH.unpack(receive_exactly(link.sock, LENGTH.size))[0]:
            chunk = receive_exactly(link.sock, count)
            with contextlib.suppress(ConnectionError):  # The library has closed its end.
                local.sendall(chunk)
    with contextlib.suppress(OSError):
        local.shutdown(socket.SHUT_WR)


def _read_address(pointer: int) -> tuple[str, int]:
    _, port, host = SOCKADDR_IN.unpack(ctypes.string_at(pointer, SOCKADDR_IN.size))
    return socket.inet_ntoa(host), int.from_bytes(port, "big")


def _address(host: str, port: int) -> bytes:
    return SOCKADDR_IN.pack(socket.AF_INET, port.to_bytes(2, "big"), socket.inet_aton(host))
