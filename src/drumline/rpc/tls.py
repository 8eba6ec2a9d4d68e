"""TLS 1.3 connections: OpenSSL's handshake, and a socket for the records that follow."""

import contextlib
import errno
import os
import select
import socket
import threading
from collections import deque
from collections.abc import Generator, Iterable
from functools import cache
from typing import TYPE_CHECKING, Any, NoReturn

from drumline.rpc.frames import ConnectionLostError

if TYPE_CHECKING:
    from OpenSSL.SSL import Connection, Context

    from drumline.rpc._tls_records import Cipher

HANDSHAKE_RECORD = b"\x16"  # The first byte of a TLS connection.
RECORD_TYPES = range(20, 24)
HEADER_BYTES = 5
FLIGHT_BYTES = 2**14  # Several times the most that one end of a handshake says at once.
RECORDS_PER_KEY = 2**24  # AES-GCM keeps its safety margin for 2**24.5.

_in_openssl = threading.RLock()
os.register_at_fork(  # A child must not inherit one of OpenSSL's locks from the middle of a handshake.
    before=_in_openssl.acquire, after_in_parent=_in_openssl.release, after_in_child=_in_openssl.release
)


class HandshakeError(ConnectionLostError):
    """Its text is OpenSSL's reasons."""


@cache
def prepare(key: bytes) -> "Context":
    """The context for both ends. The first call is slow, and forked children inherit its work."""
    # Not at the top: a cluster on one host is spared the memory of `cryptography`.
    from OpenSSL import SSL, crypto

    from drumline.rpc.certificates import cluster_identity

    certificate, private_key = cluster_identity(key)
    context = SSL.Context(SSL.TLS_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    context.use_certificate(certificate)
    context.use_privatekey(private_key)
    # No name is checked: having the token is a member's whole identity.
    context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
    trusted = context.get_cert_store()
    assert trusted is not None
    trusted.add_cert(crypto.X509.from_cryptography(certificate))
    context.set_options(SSL.OP_NO_TICKET)
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    context.set_keylog_callback(_keep_secret)
    return context


def _keep_secret(tls: "Connection", line: bytes) -> None:
    label, _, secret = line.decode().split()
    tls.get_app_data()[label] = bytes.fromhex(secret)


def _advance(tls: "Connection", sock: socket.socket, serves: bool) -> bool:
    """Go as far as the records that have come allow, and return whether the handshake is over."""
    from OpenSSL import SSL

    is_over = False
    try:
        with _in_openssl, contextlib.suppress(SSL.WantReadError):
            tls.do_handshake()
            is_over = True
    except SSL.Error as error:
        raise HandshakeError(f"the TLS handshake failed: {error}") from None
    finally:
        # A server's last output could only be tickets. They must not leave, since `Cipher` counts from 0.
        if not (serves and is_over):
            with contextlib.suppress(SSL.WantReadError):
                sock.sendall(tls.bio_read(FLIGHT_BYTES))
    return is_over


def receive_record(begun: bytes = b"") -> Generator[int, bytes, bytes]:
    """Yields how many bytes it needs next. `begun` is the start of a header that was already read."""
    header = begun + (yield HEADER_BYTES - len(begun))
    if header[0] not in RECORD_TYPES:
        raise ConnectionLostError("the peer does not speak this version of Drumline's protocol")
    return header + (yield int.from_bytes(header[3:]))


def shake_hands(
    sock: socket.socket, key: bytes, serves: bool, begun: bytes = b""
) -> Generator[int, bytes, "TlsSocket"]:
    """Reads as `receive_record` does. Raises `HandshakeError` unless the peer has the same key."""
    from OpenSSL import SSL

    from drumline.rpc._tls_records import Cipher
    from drumline.rpc.tls_keys import TrafficKeys

    secrets: dict[str, bytes] = {}
    tls = SSL.Connection(prepare(key))
    tls.set_app_data(secrets)
    (tls.set_accept_state if serves else tls.set_connect_state)()
    while not _advance(tls, sock, serves):
        tls.bio_write((yield from receive_record(begun)))
        begun = b""
    suite = tls.get_cipher_name()
    assert suite is not None
    sides = ("SERVER", "CLIENT") if serves else ("CLIENT", "SERVER")
    own, peer = (TrafficKeys(suite, secrets[f"{side}_TRAFFIC_SECRET_0"]) for side in sides)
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
        # A finalizer may send in the middle of a send, so data is queued, and the lock's holder sends it all.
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
        """The buffers must hold no more than the peer will send before it waits for an answer."""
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
