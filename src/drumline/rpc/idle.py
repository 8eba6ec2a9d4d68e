"""A bounded cache of sockets that are between requests."""

import os
import resource
import select
import socket
from collections import deque

from drumline.rpc.channel import Channel
from drumline.rpc.frames import R, Request
from drumline.rpc.sockets import is_ready_now

MAX_IDLE_SOCKETS = 128
# Readers ask every store in turn, so a cache with less than a socket for each would miss every time.
SOCKETS_FOR_ALL_STORES = 2048


class IdleSockets:
    """Safe to share between threads: each change is one operation on a deque."""

    def __init__(self, limit: int = MAX_IDLE_SOCKETS) -> None:
        self._limit = min(limit, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)
        self._idle: deque[tuple[str, socket.socket]] = deque()
        self._pid = os.getpid()

    def take(self, address: str) -> socket.socket | None:
        """The newest first, so that a thread's next request follows its last notice on one socket."""
        if self._pid != os.getpid():  # A forked child must leave its parent's connections alone.
            self._pid = os.getpid()
            self.close()
        for entry in reversed(self._idle.copy()):
            if entry[0] == address and self._withdraw(entry):
                if not is_readable(entry[1]):
                    return entry[1]
                entry[1].close()  # With no request out, only a hang-up makes it readable.
        self._close_hung_up()
        return None

    def channel(self, address: str, key: bytes, timeout_s: float | None) -> Channel:
        """Dial if no socket is idle. Give the socket back after a whole exchange, or else close it."""
        return Channel(sock) if (sock := self.take(address)) else Channel.open(address, key, timeout_s)

    def call(self, address: str, key: bytes, request: Request[R]) -> R:
        """One whole exchange, for as long as it takes."""
        channel = self.channel(address, key, timeout_s=None)
        try:
            reply = channel.call(request)
        except BaseException:
            channel.close()  # It may have been interrupted in the middle of a frame.
            raise
        self.give(address, channel.sock)
        return reply

    def give(self, address: str, sock: socket.socket) -> None:
        self._idle.append((address, sock))
        if len(self._idle) > self._limit:
            self._idle.popleft()[1].close()

    def close(self) -> None:
        while self._idle:
            self._idle.popleft()[1].close()

    def _withdraw(self, entry: tuple[str, socket.socket]) -> bool:
        """Whether the socket is now this thread's alone."""
        try:
            self._idle.remove(entry)
        except (ValueError, IndexError):
            return False
        return True

    def _close_hung_up(self) -> None:
        """A node that restarts has a new address, so nobody would ask for its old sockets again."""
        by_fd = {fd: entry for entry in self._idle.copy() if (fd := entry[1].fileno()) >= 0}
        poller = select.poll()
        for fd in by_fd:
            poller.register(fd, select.POLLIN)
        for fd, _ in poller.poll(0):
            if self._withdraw(by_fd[fd]):
                by_fd[fd][1].close()


def is_readable(sock: socket.socket) -> bool:
    return is_ready_now(sock, is_sending=False)
