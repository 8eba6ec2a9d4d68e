"""TLS 1.3 connections: the standard library's handshake, and a socket for the records that follow."""

import contextlib
import errno
import os
import select
import socket
import ssl
import threading
from collections import deque
from collections.abc import Generator, Iterable, Iterator
from functools import cache
from typing import TYPE_CHECKING, Any, NoReturn

from drumline.rpc.frames import ConnectionLostError

if TYPE_CHECKING:
    from drumline.rpc._tls_records import Cipher

HANDSHAKE_RECORD = b"\x16"  # The first byte of a TLS connection.
RECORD_TYPES = range(20, 24)
HEADER_BYTES = 5
RECORDS_PER_KEY = 2**24  # AES-GCM keeps its safety margin for 2**24.5.

_logging_secrets = threading.Lock()
os.register_at_fork(  # A child must inherit neither the held lock nor the log.
    before=_logging_secrets.acquire,
    after_in_parent=_logging_secrets.release,
    after_in_child=_logging_secrets.release,
)


@cache
def prepare(key: bytes) -> dict[bool, ssl.SSLContext]:
    """The contexts, by whether they serve. The first call is slow, and forked children inherit its work."""
    # Not at the top: a cluster on one host is spared the memory of `cryptography`.
    from drumline.rpc.certificates import cluster_identity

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
    if header[0] not in RECORD_TYPES:
        raise ConnectionLostError("the peer does not speak this version of Drumline's protocol")
    return header + (yield int.from_bytes(header[3:]))


def shake_hands(
    sock: socket.socket, key: bytes, serves: bool, begun: bytes = b""
) -> Generator[int, bytes, "TlsSocket"]:
    """Reads as `receive_record` does. Raises `ssl.SSLError` unless the peer has the same key."""
    from drumline.rpc._tls_records import Cipher
    from drumline.rpc.tls_keys import Keys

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
    suite = tls.cipher()
    assert suite is not None
    sides = ("SERVER", "CLIENT") if serves else ("CLIENT", "SERVER")
    own, peer = (Keys(suite[0], secrets[f"{side}_TRAFFIC_SECRET_0"]) for side in sides)
    return TlsSocket(sock, Cipher(own, peer, RECORDS_PER_KEY))


class TlsSocket(socket.socket):
    """A connected socket that encrypts, blocking or not.

    Unlike `ssl.SSLSocket`, it moves many records in a system call, and it can be polled between messages:
    a record never spans two writes, and a read takes no record from the kernel beyond those that it needs.
    One thread may read while others call `sendall`.
    """

    def __init__(self, sock: socket.socket, cipher: "Cipher") -> None:
        timeout_s = sock.gettimeout()
        super().__init__(sock.family, sock.type, sock.proto, sock.detach())
        self.settimeout(timeout_s)
        self.cipher = cipher
        self._queued: deque[memoryview] = deque()
        self._sending = threading.Lock()

    def split(self) -> tuple[socket.socket, "Cipher"]:
        """Give up the descriptor and the cipher, for an event loop that does its own reads and writes."""
        return socket.socket(self.family, self.type, self.proto, self.detach()), self.cipher

    def sendmsg(self, buffers: Iterable[Any]) -> int:  # type: ignore[override]
        """After `BlockingIOError`, call again with the same bytes: they are already encrypted."""
        return self._move(True, buffers)

    def sendall(self, data: Any) -> None:  # type: ignore[override]
        # A finalizer may send in the middle of a send. So whoever is sending also sends for the latecomer.
        self._queued.append(memoryview(data))
        while self._queued and self._sending.acquire(blocking=False):
            try:
                while self._queued:
                    rest = self._queued.popleft()
                    while rest:
                        rest = rest[self.sendmsg([rest]) :]
            except BaseException as error:
                if getattr(error, "errno", None) != errno.ENOTCONN:  # From a child, which has sent nothing.
                    with contextlib.suppress(OSError):  # Nothing can follow half a message.
                        self.shutdown(socket.SHUT_WR)
                raise
            finally:
                self._sending.release()

    def recvmsg_into(self, buffers: Iterable[Any]) -> tuple[int, list[Any], int, None]:  # type: ignore[override]
        """Ask for no more than the peer has to send without being asked again."""
        return self._move(False, buffers), [], 0, None

    def recv_into(self, buffer: Any) -> int:  # type: ignore[override]
        return self._move(False, [buffer])

    def recv(self, size: int) -> bytes:  # type: ignore[override]
        data = bytearray(size)
        return bytes(data[: self.recv_into(data)])

    def _move(self, sending: bool, buffers: Iterable[Any]) -> int:
        if timeout_s := self.gettimeout():
            buffers = list(buffers)
        while (count := self.cipher.move(self.fileno(), sending, buffers)) == -errno.EAGAIN and timeout_s:
            (poller := select.poll()).register(self, select.POLLOUT if sending else select.POLLIN)
            if not poller.poll(timeout_s * 1000):
                raise TimeoutError("timed out")
        if count == -errno.EBADMSG:
            raise ConnectionLostError("the peer's bytes were changed on the way")
        if count < 0:
            raise OSError(-count, os.strerror(-count))
        return count

    def _refuse(self, *_: Any, **__: Any) -> NoReturn:
        raise NotImplementedError("this call would bypass the encryption")

    send = sendto = sendfile = recvfrom = recvfrom_into = recvmsg = dup = _refuse
