"""A blocking connection, for processes that keep no event loop or thread: workers and gang members."""

import itertools
import socket
from typing import Any, Self

from drumline.errors import Error
from drumline.rpc import frames
from drumline.rpc.auth import DIAL_TIMEOUT_S, dial
from drumline.rpc.frames import Header, R, Request
from drumline.rpc.sockets import receive_frame


class Channel:
    """One thread's end of a connection. It reads no further than a frame, so it can be polled."""

    def __init__(self, sock: socket.socket) -> None:
        self.sock = sock
        self._call_ids = itertools.count(1)
        self._early_replies: dict[int, tuple[Header, bytearray]] = {}

    @classmethod
    def open(cls, address: str, key: bytes, timeout_s: float | None = DIAL_TIMEOUT_S) -> Self:
        return cls(dial(address, key, timeout_s))

    def fileno(self) -> int:
        return self.sock.fileno()

    def close(self) -> None:
        self.sock.close()

    def notify(self, request: Request[Any]) -> None:
        self._send_frame(frames.request_frame(request))

    def call(self, request: Request[R]) -> R:
        return self.finish(type(request), self.begin(request))

    def begin(self, request: Request[Any]) -> int:
        """Send a call without waiting. Pass the id to `finish`; calls may finish in any order."""
        call_id = next(self._call_ids)
        self._send_frame(frames.request_frame(request, call_id))
        return call_id

    def finish(self, request_type: type[Request[R]], call_id: int) -> R:
        while call_id not in self._early_replies:
            header, body = self._read_frame()
            self._early_replies[header.call_id] = header, body
        reply = frames.decode_reply(*self._early_replies.pop(call_id), request_type)
        if isinstance(reply, Error):
            raise reply
        return reply

    def receive(self, *served: type[Request[None]]) -> Any:
        """Wait for the next notice, which must be of one of these types."""
        return frames.decode_request(*self._read_frame(), served)

    def _send_frame(self, frame: bytes) -> None:
        try:
            self.sock.sendall(frame)
        except OSError as error:
            raise frames.lost(error, str(error)) from None

    def _read_frame(self) -> tuple[Header, bytearray]:
        try:
            return receive_frame(self.sock)
        except OSError as error:
            raise frames.lost(error, str(error)) from None
