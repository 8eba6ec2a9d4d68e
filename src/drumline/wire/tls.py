"""TLS 1.3 by the standard library, with reads and writes of our own. See journal/encryption.md."""

import contextlib
import os
import socket
import ssl
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Generator, Iterable, Iterator
from functools import cache
from typing import Any, NoReturn

from drumline.errors import Error
from drumline.wire.frames import ConnectionLostError
from drumline.wire.sockets import drop_written

HANDSHAKE_RECORD = b"\x16"  # The first byte of a TLS connection.
RECORD_TYPES = range(20, 24)
RECORD_BYTES = 2**14  # The most plain text in a record.
HEADER_BYTES, OVERHEAD_BYTES = 5, 22  # The overhead is the header, the inner type and the tag.
# For one system call. A write stays under the size from which malloc maps fresh pages.
WRITE_BYTES, READ_BYTES = 7 * RECORD_BYTES, 16 * RECORD_BYTES

_making_contexts = threading.Lock()
_per_thread = threading.local()


def prepare(key: bytes) -> dict[bool, ssl.SSLContext]:
    """The contexts, by whether they serve. The first call takes 0.1 s, and forked children inherit them."""
    with _making_contexts:
        return _contexts(key)


@cache
def _contexts(key: bytes) -> dict[bool, ssl.SSLContext]:
    command = [sys.executable, "-P", "-m", "drumline.wire.certificates"]
    made = subprocess.run(command, input=key, capture_output=True)
    if made.returncode:
        raise Error(f"cannot make the cluster's certificate: {made.stderr.decode(errors='replace')}")
    contexts = {True: ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), False: ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)}
    for context in contexts.values():
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # Having the token is a member's whole identity.
        context.verify_mode = ssl.CERT_REQUIRED
        with _as_path(made.stdout) as authority, _as_path(made.stdout) as chain, _as_path(made.stdout) as own:
            context.load_verify_locations(authority)
            context.load_cert_chain(chain, own)
    contexts[True].num_tickets = 0  # A ticket would make an idle socket readable.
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


def _record_bytes(data: bytes | memoryview, at: int = 0) -> int:
    """The size of the record whose header is at that place."""
    size = HEADER_BYTES + (data[at + 3] << 8 | data[at + 4])
    if data[at] not in RECORD_TYPES or size > RECORD_BYTES + 256 + HEADER_BYTES:
        raise ConnectionLostError("the peer does not speak this version of Drumline's protocol")
    return size


class Cipher:
    """One end of a TLS connection, without its I/O.

    OpenSSL gets one whole record at a time, because its memory buffers never shrink. A record that was
    changed, replayed or reordered raises `ConnectionLostError`.
    """

    def __init__(self, key: bytes, serves: bool) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = prepare(key)[serves].wrap_bio(self._incoming, self._outgoing, server_side=serves)
        self.unfinished = b""  # The start of a record whose end has not arrived.

    def shake_hands(self, sock: socket.socket, begun: bytes = b"") -> Generator[int, bytes, None]:
        """Yields how many bytes it needs next. `begun` is the start of a header that was already read."""
        while True:
            try:
                return self._tls.do_handshake()
            except ssl.SSLWantReadError:
                pass
            finally:
                if self._outgoing.pending:
                    sock.sendall(self._outgoing.read())
            header, begun = begun + (yield HEADER_BYTES - len(begun)), b""
            self._incoming.write(header + (yield _record_bytes(header) - HEADER_BYTES))

    def encrypt(self, data: bytes | memoryview) -> list[bytes]:
        view, records = memoryview(data), []
        for at in range(0, len(view), RECORD_BYTES):
            self._tls.write(view[at : at + RECORD_BYTES])
            records.append(self._outgoing.read())
        return records

    def decrypt(self, data: bytes) -> bytes:
        """The plain text of every record that these bytes complete."""
        try:
            records = self._feed(memoryview(self.unfinished + data))
            return b"".join([self._tls.read(RECORD_BYTES) for _ in records])
        except ssl.SSLError as error:
            raise _damaged(error) from None

    def decrypt_into(self, data: memoryview, targets: deque[memoryview]) -> int:
        """`data` begins with `unfinished`. Only the last record may overflow the targets."""
        try:
            return sum([self.read_into(targets) for _ in self._feed(data)])
        except ssl.SSLError as error:
            raise _damaged(error) from None

    @property
    def holds_plain_text(self) -> bool:
        return bool(self._tls.pending())

    def read_into(self, targets: deque[memoryview]) -> int:
        """Move the current record's plain text into the targets, and drop what was filled from them."""
        total = 0
        while targets:
            target = targets.popleft()
            count: int = self._tls.read(RECORD_BYTES, target)  # type: ignore[assignment]
            total += count
            if count < len(target):
                targets.appendleft(target[count:])
                break
            if not self._tls.pending():
                break
        return total

    def _feed(self, data: memoryview) -> Iterator[None]:
        at, size = 0, len(data)
        while at + HEADER_BYTES <= size and (end := at + _record_bytes(data, at)) <= size:
            self._incoming.write(data[at:end])
            yield
            at = end
        self.unfinished = bytes(data[at:])


def _damaged(error: ssl.SSLError) -> ConnectionLostError:
    return ConnectionLostError(f"the peer's bytes were changed on the way ({error.reason})")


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
        self._cipher, self._using_cipher = cipher, threading.RLock()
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
            with self._using_cipher:
                self._unsent += self._cipher.encrypt(parts[0] if len(parts) == 1 else b"".join(parts))
            self._unsent_plain_bytes = WRITE_BYTES - room
        while self._unsent:
            drop_written(self._unsent, super().sendmsg(self._unsent, (), socket.MSG_NOSIGNAL))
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
        with self._using_cipher:
            if cipher.holds_plain_text or not targets:
                return cipher.read_into(targets), [], 0, None
        wanted = min(sum(map(len, targets)), READ_BYTES)
        surely_coming = wanted + -(-wanted // RECORD_BYTES) * OVERHEAD_BYTES
        landing, count = _landing(), 0
        while not count:
            landing[: (held := len(cipher.unfinished))] = cipher.unfinished
            end = max(surely_coming, _record_bytes(landing) if held >= HEADER_BYTES else 0)
            if not (received := super().recv_into(landing[held:end])):
                break
            with self._using_cipher:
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
