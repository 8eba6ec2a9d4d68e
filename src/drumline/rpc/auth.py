"""Makes authenticated sockets, by dialling or by listening. `handshake.py` has what the two ends say."""

import asyncio
import select
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from drumline.errors import Error
from drumline.rpc import tls
from drumline.rpc.frames import lost
from drumline.rpc.handshake import Handshake, WrongKeyError, as_caller, as_server, encrypts
from drumline.rpc.sockets import listen, new_socket, receive_exactly, scatter_async, split_address, tune

__all__ = ["DIAL_TIMEOUT_S", "Gate", "WrongKeyError", "dial", "dial_async", "introduce"]

HANDSHAKE_TIMEOUT_S = 30.0
DIAL_TIMEOUT_S = 5.0
MAX_PENDING_HANDSHAKES = 4096
HANDSHAKES_AT_ONCE = 16  # So that a crowd of callers does not keep an event loop from its heartbeats.


def _unreachable(address: str, error: BaseException) -> BaseException:
    if isinstance(error, OSError) and not isinstance(error, WrongKeyError):
        return lost(error, f"cannot reach {address}: {str(error) or 'timed out'}")
    return error


def introduce(
    sock: socket.socket, address: str, key: bytes, await_server: Callable[[], None] = lambda: None
) -> socket.socket:
    """Do the caller's half of the handshake on a connected blocking socket. Use the result in its place."""
    handshake = as_caller(sock, key, address)
    try:
        needed = next(handshake)
        await_server()
        while True:
            needed = handshake.send(bytes(receive_exactly(sock, needed)))
    except StopIteration as done:
        introduced: socket.socket = done.value
        return introduced


def dial(address: str, key: bytes, timeout_s: float | None = DIAL_TIMEOUT_S) -> socket.socket:
    """Return an authenticated blocking socket."""
    sock = new_socket()
    try:
        sock.settimeout(timeout_s)
        sock.connect(split_address(address))
        sock = introduce(sock, address, key)
    except BaseException as error:
        sock.close()
        raise _unreachable(address, error) from None
    sock.settimeout(None)
    return sock


async def dial_async(address: str, key: bytes, timeout_s: float | None = DIAL_TIMEOUT_S) -> socket.socket:
    """Return an authenticated non-blocking socket."""
    loop, sock = asyncio.get_running_loop(), new_socket()
    sock.setblocking(False)
    try:
        async with asyncio.timeout(timeout_s):
            await loop.sock_connect(sock, split_address(address))
            handshake = as_caller(sock, key, address)
            needed = next(handshake)
            while True:
                await scatter_async(sock, [received := memoryview(bytearray(needed))])
                needed = handshake.send(bytes(received))
    except StopIteration as done:
        introduced: socket.socket = done.value
        return introduced
    except BaseException as error:
        sock.close()
        raise _unreachable(address, error) from None


@dataclass
class _Pending:
    sock: socket.socket
    handshake: Handshake
    needed: int
    deadline: float
    received: bytearray = field(default_factory=bytearray)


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
        if encrypts(key, listener.getsockname()[0]):
            tls.prepare(key)  # Now, and not in the middle of an event loop's work or in each forked worker.

    def add_listener(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        self._listeners[listener.fileno()] = listener
        self._poller.register(listener, select.EPOLLIN)

    def fileno(self) -> int:
        return self._poller.fileno()

    def admit(self, timeout_s: float = 0) -> list[socket.socket]:
        """Advance the handshakes, and return the blocking sockets that have finished theirs."""
        ready = [fd for fd, _ in self._poller.poll(timeout_s, HANDSHAKES_AT_ONCE)]
        admitted = [sock for fd in ready if fd in self._pending and (sock := self._advance(fd))]
        for fd in self._listeners.keys() & ready:
            self._drop_overdue()
            self._accept_callers(self._listeners[fd])
        return admitted

    def close(self) -> None:
        for fd in list(self._pending):
            self._forget(fd).close()
        for listener in self._listeners.values():
            listener.close()
        self._poller.close()

    def _accept_callers(self, listener: socket.socket) -> None:
        while True:
            try:
                sock, _ = listener.accept()
            except OSError:
                return
            try:
                tune(sock).setblocking(False)
            except OSError:
                sock.close()
                continue
            handshake, deadline = as_server(sock, self._key), time.monotonic() + HANDSHAKE_TIMEOUT_S
            self._pending[sock.fileno()] = _Pending(sock, handshake, next(handshake), deadline)
            self._poller.register(sock, select.EPOLLIN)

    def _advance(self, fd: int) -> socket.socket | None:
        caller = self._pending[fd]
        try:
            while received := caller.sock.recv(caller.needed - len(caller.received)):
                caller.received += received
                if len(caller.received) == caller.needed:
                    caller.needed = caller.handshake.send(bytes(caller.received))
                    caller.received.clear()
        except StopIteration as done:
            self._forget(fd)
            admitted: socket.socket = done.value
            admitted.setblocking(True)
            return admitted
        except BlockingIOError:
            return None
        except (OSError, Error):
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
