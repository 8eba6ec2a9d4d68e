"""TLS 1.3 connections: the standard library's handshake, and a socket for the records that follow."""

import contextlib
import os
import socket
import ssl
import threading
from collections import deque
from collections.abc import Generator, Iterable, Iterator
from functools import cache
from typing import Any, NoReturn

from drumline.wire.sockets import drop_written
from drumline.wire.tls_records import HEADER_BYTES, OVERHEAD_BYTES, RECORD_BYTES, Cipher, record_bytes

# For one system call. A write stays under the size from which malloc gives freed pages back.
WRITE_BYTES, READ_BYTES = 7 * RECORD_BYTES, 16 * RECORD_BYTES

_logging_secrets = threading.Lock()
os.register_at_fork(  # A child must inherit neither the held lock nor the log.
    before=_logging_secrets.acquire,
    after_in_parent=_logging_secrets.release,
    after_in_child=_logging_secrets.release,
)
_per_thread = threading.local()


@cache
def prepare(key: bytes) -> dict[bool, ssl.SSLContext]:
    """The contexts, by whether they serve. The first call is slow, and forked children inherit its work."""
    from drumline.wire.certificates import cluster_identity

    identity = cluster_identity(key)
    contexts = {True: ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), False: ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)}
    for context in contexts.values():
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # Having the token is a member's whole identity.
        context.verify_mode = ssl.CERT_REQUIRED
        with _as_path(identity) as authority, _as_path(identity) as chain, _as_path(identity) as own:
            context.load_verify_locations(authority)
            context.load_cert_chain(chain, own)
    contexts[True].num_tickets = 0  # OpenSSL must seal no record after the handshake: `Cipher` counts from 0.
    return contexts


@contextlib.contextmanager
def _as_path(data: bytes) -> Iterator[str]:
    """`ssl` reads keys only from paths. A pipe keeps them off the disk."""
    reader, writer = os.pipe()
    try:
        with open(writer, "wb") as pipe:
            pipe.write(data)
        yield f"/proc/self/fd/{reader}"
    finally:
        os.close(reader)


@contextlib.contextmanager
def _collecting_secrets(context: ssl.SSLContext, secrets: dict[str, bytes]) -> Iterator[None]:
    """`ssl` tells secrets only to a context's log file. So that is a pipe, for one connection at a time."""
    with _logging_secrets:
        reader, writer = os.pipe()
        try:
            context.keylog_filename = f"/proc/self/fd/{writer}"
            yield
        finally:
            context.keylog_filename = None  # type: ignore[assignment]
            os.close(writer)
            with open(reader, "rb") as log:
                lines = [line.split() for line in log if not line.startswith(b"#")]
            secrets |= {label.decode(): bytes.fromhex(secret.decode()) for label, _, secret in lines}


def receive_record(begun: bytes = b"") -> Generator[int, bytes, bytes]:
    """Yields how many bytes it needs next. `begun` is the start of a header that was already read."""
    header = begun + (yield HEADER_BYTES - len(begun))
    return header + (yield record_bytes(header) - HEADER_BYTES)


def shake_hands(
    sock: socket.socket, key: bytes, serves: bool, begun: bytes = b""
) -> Generator[int, bytes, "TlsSocket"]:
    """Reads as `receive_record` does. Raises `ssl.SSLError` unless the peer has the same key."""
    context, incoming, outgoing = prepare(key)[serves], ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing, server_side=serves)
    secrets: dict[str, bytes] = {}
    while True:
        try:
            with _collecting_secrets(context, secrets):
                tls.do_handshake()
            break
        except ssl.SSLWantReadError:
            pass
        finally:
            if outgoing.pending:
                sock.sendall(outgoing.read())
        incoming.write((yield from receive_record(begun)))
        begun = b""
    suite, client, server = (
        tls.cipher(),
        secrets["CLIENT_TRAFFIC_SECRET_0"],
        secrets["SERVER_TRAFFIC_SECRET_0"],
    )
    assert suite is not None
    return TlsSocket(sock, Cipher(suite[0], server, client) if serves else Cipher(suite[0], client, server))


class TlsSocket(socket.socket):
    """A connected socket that encrypts, blocking or not.

    Unlike `ssl.SSLSocket`, it moves many records in a system call, and it can be polled between messages:
    a record never spans two writes, and a read takes no record from the kernel beyond those that it needs.
    One thread may read while others call `sendall`.
    """

    def __init__(self, sock: socket.socket, cipher: Cipher) -> None:
        timeout_s = sock.gettimeout()
        super().__init__(sock.family, sock.type, sock.proto, sock.detach())
        self.settimeout(timeout_s)
        self._cipher = cipher
        self._unsent: deque[bytes | memoryview] = deque()
        self._unsent_plain_bytes = 0
        self._queued: deque[memoryview] = deque()
        self._sending = threading.Lock()

    def split(self) -> tuple[socket.socket, Cipher]:
        """Give up the descriptor and the cipher, for an event loop that does its own reads and writes."""
        return socket.socket(self.family, self.type, self.proto, self.detach()), self._cipher

    def sendmsg(self, buffers: Iterable[Any]) -> int:  # type: ignore[override]
        """After `BlockingIOError`, call again with the same bytes: they are already encrypted."""
        if not self._unsent:
            parts, room = [], WRITE_BYTES
            for buffer in buffers:
                parts.append(buffer if len(buffer) <= room else memoryview(buffer)[:room])
                if not (room := room - len(parts[-1])):
                    break
            self._unsent += self._cipher.encrypt(parts)
            self._unsent_plain_bytes = WRITE_BYTES - room
        while self._unsent:
            count = super().sendmsg(self._unsent, (), socket.MSG_NOSIGNAL)
            if count == sum(map(len, self._unsent)):
                self._unsent.clear()
            else:
                drop_written(self._unsent, count)
        return self._unsent_plain_bytes

    def sendall(self, data: Any) -> None:  # type: ignore[override]
        # A finalizer may send in the middle of a send. So whoever is sending also sends for the latecomer.
        self._queued.append(memoryview(data))
        while self._queued and self._sending.acquire(blocking=False):
            try:
                while self._queued:
                    rest = self._queued.popleft()
                    while rest:
                        rest = rest[self.sendmsg([rest]) :]
            except BaseException:
                with contextlib.suppress(OSError):  # Nothing can follow half a message.
                    self.shutdown(socket.SHUT_WR)
                raise
            finally:
                self._sending.release()

    def recvmsg_into(self, buffers: Iterable[Any]) -> tuple[int, list[Any], int, None]:  # type: ignore[override]
        """Ask for no more than the peer has to send without being asked again."""
        targets, cipher = deque(filter(None, buffers)), self._cipher
        if cipher.unread or not targets:
            return cipher.read_into(targets), [], 0, None
        wanted = min(sum(map(len, targets)), READ_BYTES)
        surely_coming = wanted + -(-wanted // RECORD_BYTES) * OVERHEAD_BYTES
        landing, count = _landing(), 0
        while not count:
            landing[: (held := len(cipher.unfinished))] = cipher.unfinished
            end = max(surely_coming, record_bytes(landing) if held >= HEADER_BYTES else 0)
            if not (received := super().recv_into(landing[held:end])):
                break
            count = cipher.decrypt_into(landing[: held + received], targets)
        return count, [], 0, None

    def recv_into(self, buffer: Any) -> int:  # type: ignore[override]
        return self.recvmsg_into([memoryview(buffer)])[0]

    def recv(self, size: int) -> bytes:  # type: ignore[override]
        data = bytearray(size)
        return bytes(data[: self.recv_into(data)])

    def _refuse(self, *_: Any, **__: Any) -> NoReturn:
        raise NotImplementedError("this call would bypass the encryption")

    send = sendto = sendfile = recvfrom = recvfrom_into = recvmsg = dup = _refuse


def _landing() -> memoryview:
    """Where encrypted bytes arrive. It belongs to the thread, so that an idle socket holds no buffer."""
    if not hasattr(_per_thread, "landing"):
        _per_thread.landing = memoryview(
            bytearray(READ_BYTES // RECORD_BYTES * (RECORD_BYTES + OVERHEAD_BYTES))
        )
    landing: memoryview = _per_thread.landing
    return landing
