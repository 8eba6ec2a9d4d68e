"""A blocking connection, for processes that keep no event loop or thread: workers and gang members."""

import itertools
import socket
from collections.abc import Mapping
from typing import Any, Self

from drumline.rpc import frames
from drumline.rpc.auth import DIAL_TIMEOUT_S, dial
from drumline.rpc.frames import ConnectionLostError, FrameKind, Header, R, Request
from drumline.rpc.sockets import receive_exactly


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
        self.send_frame(frames.request_frame(request))

    def call(self, request: Request[R]) -> R:
        return self.finish(type(request), self.begin(request))

    def begin(self, request: Request[Any]) -> int:
        """Send a call without waiting. Pass the id to `finish`; calls may finish in any order."""
        call_id = next(self._call_ids)
        self.send_frame(frames.request_frame(request, call_id))
        return call_id

    def finish(self, request_type: type[Request[R]], call_id: int) -> R:
        while call_id not in self._early_replies:
            header, body = self._read_frame()
            self._early_replies[header.call_id] = header, body
        header, body = self._early_replies.pop(call_id)
        if header.kind == FrameKind.FAILURE:
            raise frames.decode_failure(body)
        reply: R = frames.decode(frames.reply_type(request_type), body)
        return reply

    def receive(self, types_by_code: Mapping[int, type]) -> tuple[int, Any]:
        """Serve: return the next request and its call id, which is 0 for a notice."""
        header, body = self._read_frame()
        if header.code not in types_by_code:
            raise ConnectionLostError("the peer sent an unknown request")
        return header.call_id, frames.decode(types_by_code[header.code], body)

    def reply(self, call_id: int, value: object) -> None:
        self.send_frame(frames.reply_frame(call_id, value))

    def send_frame(self, frame: bytes) -> None:
        try:
            self.sock.sendall(frame)
        except OSError as error:
            raise ConnectionLostError(str(error)) from None

    def _read_frame(self) -> tuple[Header, bytearray]:
        try:
            header = frames.parse_header(receive_exactly(self.sock, frames.HEADER.size))
            return header, receive_exactly(self.sock, header.body_bytes)
        except OSError as error:
            raise ConnectionLostError(str(error)) from None
