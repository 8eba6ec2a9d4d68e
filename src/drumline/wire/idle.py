"""A bounded cache of sockets that are between requests."""

import select
import socket
from collections import deque

MAX_IDLE_SOCKETS = 128


class IdleSockets:
    """Safe to share between threads: each change is one operation on a deque."""

    def __init__(self) -> None:
        self._idle: deque[tuple[str, socket.socket]] = deque()

    def take(self, address: str) -> socket.socket | None:
        for entry in [entry for entry in self._idle.copy() if entry[0] == address]:
            try:
                self._idle.remove(entry)
            except (ValueError, IndexError):
                continue
            if not is_readable(entry[1]):
                return entry[1]
            entry[1].close()  # With no request out, only a hang-up makes it readable.
        return None

    def give(self, address: str, sock: socket.socket) -> None:
        self._idle.append((address, sock))
        if len(self._idle) > MAX_IDLE_SOCKETS:
            self._idle.popleft()[1].close()

    def close(self) -> None:
        while self._idle:
            self._idle.popleft()[1].close()


def is_readable(sock: socket.socket) -> bool:
    poller = select.poll()
    poller.register(sock, select.POLLIN)
    return bool(poller.poll(0))
