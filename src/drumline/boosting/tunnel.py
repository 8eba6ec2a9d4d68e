"""Keeps a library's own TCP connections on loopback, and carries those between hosts over Drumline's TLS."""

import contextlib
import ctypes
import hmac
import os
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from ipaddress import IPv4Address

from drumline.boosting.callbacks import halting
from drumline.boosting.interpose import interpose, libc
from drumline.rpc.auth import Gate, introduce
from drumline.rpc.sockets import new_socket, receive_exactly, split_address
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
Poll = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_ulong, ctypes.c_int, use_errno=True)


def address_of(rank: int) -> str:
    return str(FIRST_ADDRESS + rank)


class Tunnel:
    """Gives each rank a loopback address, at which the library on any host of the generation reaches it.

    From its creation until the process ends, the library can listen on no other address. Only members of
    this generation can enter from another host. A broken or silent connection halts the member, as one of the
    gang's own does. Creating it is a collective call.
    """

    def __init__(self, gang: Gang, library: str) -> None:
        worker = current_worker()
        self._gang, self._token = gang, worker.key
        self._gate = Gate(worker.key, worker.host, advertise=worker.advertise)
        self._password = gang.broadcast(os.urandom(32))
        self._gates = gang.all_gather(self._gate.address)
        own_host = split_address(self._gate.address)[0]
        self._remote_ranks = {
            address_of(rank): rank
            for rank, gate in enumerate(self._gates)
            if split_address(gate)[0] != own_host
        }
        self._links: set[Link] = set()
        self._closing = threading.Lock()
        interpose(library, "bind", SocketCall(halting(gang, self._bind)))
        interpose(library, "connect", SocketCall(halting(gang, self._connect)))
        interpose(library, "poll", Poll(halting(gang, self._poll)))
        self._start(self._serve)

    def _bind(self, fd: int, address: int, _: int) -> int:
        return _call(libc.bind, fd, address_of(self._gang.rank), _read_address(address)[1])

    def _connect(self, fd: int, address: int, _: int) -> int:
        host, port = _read_address(address)
        own = address_of(self._gang.rank)
        _call(libc.bind, fd, own, 0)  # XGBoost's tracker knows a rank by where its call comes from.
        if (peer := self._remote_ranks.get(host)) is None:
            return _call(libc.connect, fd, host, port)
        link = self._dial(peer, port)
        with socket.create_server((own, 0)) as entrance:
            _call(libc.connect, fd, *entrance.getsockname())
            self._relay(entrance.accept()[0], link)
        return 0

    def _poll(self, descriptors: int, count: int, timeout_ms: int) -> int:
        """Waiting for peers must not count as arithmetic, or every rank would look as slow as the slowest."""
        began = time.perf_counter()
        ready: int = libc.poll(ctypes.c_void_p(descriptors), ctypes.c_ulong(count), timeout_ms)
        self._gang._group.library_waited_s += time.perf_counter() - began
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
        rank = self._gang.rank
        local = socket.create_connection((address_of(rank), port), source_address=(address_of(peer), 0))
        self._relay(local, Link(sock, rank, peer))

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


def _call(function: Callable[..., int], fd: int, host: str, port: int) -> int:
    address = SOCKADDR_IN.pack(socket.AF_INET, port.to_bytes(2, "big"), socket.inet_aton(host))
    return function(fd, address, len(address))
