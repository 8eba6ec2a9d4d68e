"""The handshake on every socket: both ends prove that they know the key before anything is decoded."""

import asyncio
import hmac
import os
import select
import socket
import time
from typing import NamedTuple

from drumline.errors import ClusterUnavailableError
from drumline.wire.frames import ConnectionLostError
from drumline.wire.sockets import listen, new_socket, receive_exactly, receive_into_async, split_address, tune

MAGIC = b"DRUMLN\x00\x01"  # Ends with the protocol's version.
NONCE_BYTES, PROOF_BYTES = 16, 32
GREETING_BYTES = len(MAGIC) + NONCE_BYTES
ANSWER_BYTES = NONCE_BYTES + PROOF_BYTES
HANDSHAKE_TIMEOUT_S = 30.0
DIAL_TIMEOUT_S = 5.0
MAX_PENDING_HANDSHAKES = 4096


class WrongKeyError(ConnectionLostError, ClusterUnavailableError):
    """The peer does not share this cluster's token."""


def _proof(key: bytes, role: bytes, greeting: bytes, nonce: bytes) -> bytes:
    return hmac.digest(key, role + greeting + nonce, "sha256")


def _answer(key: bytes, greeting: bytes, address: str) -> tuple[bytes, bytes]:
    """Return the caller's answer to a greeting, and the proof that it expects back."""
    if not greeting.startswith(MAGIC):
        raise ConnectionLostError(f"{address} does not speak this version of Drumline's protocol")
    nonce = os.urandom(NONCE_BYTES)
    return nonce + _proof(key, b"caller", greeting, nonce), _proof(key, b"server", greeting, nonce)


def _check(proof: bytes | bytearray, expected: bytes, address: str) -> None:
    if not hmac.compare_digest(proof, expected):
        raise WrongKeyError(f"{address} refused the token: it belongs to another cluster")


def _unreachable(address: str, error: BaseException) -> BaseException:
    if isinstance(error, OSError) and not isinstance(error, WrongKeyError):
        return ConnectionLostError(f"cannot reach {address}: {str(error) or 'timed out'}")
    return error


def introduce(sock: socket.socket, address: str, key: bytes) -> None:
    """Do the caller's half of the handshake on a connected blocking socket."""
    answer, expected = _answer(key, bytes(receive_exactly(sock, GREETING_BYTES)), address)
    sock.sendall(answer)
    _check(receive_exactly(sock, PROOF_BYTES), expected, address)


def dial(address: str, key: bytes, timeout_s: float | None = DIAL_TIMEOUT_S) -> socket.socket:
    """Return an authenticated blocking socket."""
    sock = new_socket()
    try:
        sock.settimeout(timeout_s)
        sock.connect(split_address(address))
        introduce(sock, address, key)
    except BaseException as error:
        sock.close()
        raise _unreachable(address, error) from None
    sock.settimeout(None)
    return sock


async def dial_async(address: str, key: bytes, timeout_s: float | None = DIAL_TIMEOUT_S) -> socket.socket:
    """Return an authenticated non-blocking socket."""
    loop, sock = asyncio.get_running_loop(), new_socket()
    sock.setblocking(False)
    greeting, proof = bytearray(GREETING_BYTES), bytearray(PROOF_BYTES)
    try:
        async with asyncio.timeout(timeout_s):
            await loop.sock_connect(sock, split_address(address))
            await receive_into_async(sock, memoryview(greeting))
            answer, expected = _answer(key, bytes(greeting), address)
            sock.send(answer)
            await receive_into_async(sock, memoryview(proof))
        _check(proof, expected, address)
    except BaseException as error:
        sock.close()
        raise _unreachable(address, error) from None
    return sock


class _Pending(NamedTuple):
    sock: socket.socket
    greeting: bytes
    answer: bytearray
    deadline: float


class Gate:
    """A listening port that never blocks, so a silent stranger cannot hold up its owner.

    Call `admit` whenever `fileno()` is readable. It returns the callers that have proved the key.
    """

    def __init__(self, key: bytes, host: str, port: int = 0, advertise: str | None = None) -> None:
        self._key = key
        self._listeners: dict[int, socket.socket] = {}
        self._pending: dict[int, _Pending] = {}
        self._poller = select.epoll()
        self.add_listener(listener := listen(host, port))
        self.address = f"{advertise or host}:{listener.getsockname()[1]}"

    def add_listener(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        self._listeners[listener.fileno()] = listener
        self._poller.register(listener, select.EPOLLIN)

    def fileno(self) -> int:
        return self._poller.fileno()

    def admit(self, timeout_s: float = 0) -> list[socket.socket]:
        """Advance the handshakes, and return the blocking sockets that have finished theirs."""
        ready = [fd for fd, _ in self._poller.poll(timeout_s)]
        admitted = [sock for fd in ready if fd in self._pending and (sock := self._advance(fd))]
        for fd in self._listeners.keys() & ready:
            self._drop_overdue()
            self._greet_callers(self._listeners[fd])
        return admitted

    def close(self) -> None:
        for fd in list(self._pending):
            self._forget(fd).close()
        for listener in self._listeners.values():
            listener.close()
        self._poller.close()

    def _greet_callers(self, listener: socket.socket) -> None:
        while True:
            try:
                sock, _ = listener.accept()
            except OSError:
                return
            greeting = MAGIC + os.urandom(NONCE_BYTES)
            try:
                tune(sock).setblocking(False)
                sock.send(greeting)
            except OSError:
                sock.close()
                continue
            deadline = time.monotonic() + HANDSHAKE_TIMEOUT_S
            self._pending[sock.fileno()] = _Pending(sock, greeting, bytearray(), deadline)
            self._poller.register(sock, select.EPOLLIN)

    def _advance(self, fd: int) -> socket.socket | None:
        sock, greeting, answer, _ = self._pending[fd]
        try:
            answer += (received := sock.recv(ANSWER_BYTES - len(answer)))
            if received and len(answer) < ANSWER_BYTES:
                return None
            nonce = bytes(answer[:NONCE_BYTES])
            if hmac.compare_digest(answer[NONCE_BYTES:], _proof(self._key, b"caller", greeting, nonce)):
                sock.send(_proof(self._key, b"server", greeting, nonce))
                sock.setblocking(True)
                return self._forget(fd)
            sock.send(bytes(PROOF_BYTES))  # Lets the caller tell a wrong token from a crash.
        except BlockingIOError:
            return None
        except OSError:
            pass
        self._forget(fd).close()
        return None

    def _drop_overdue(self) -> None:
        while self._pending:
            fd, oldest = next(iter(self._pending.items()))
            if oldest.deadline > time.monotonic() and len(self._pending) < MAX_PENDING_HANDSHAKES:
                return
            self._forget(fd).close()

    def _forget(self, fd: int) -> socket.socket:
        self._poller.unregister(fd)
        return self._pending.pop(fd).sock
