"""Receives a store's answer to a read, whose form `protocol/store_messages.py` describes.

Each function raises `TimeoutError` only if the store is silent. One that says "queued" is waited for.
"""

import socket
from collections import deque
from collections.abc import Sequence

from drumline.errors import Error
from drumline.protocol.store_messages import RUN
from drumline.rpc import frames
from drumline.rpc.frames import FrameKind, R, Request
from drumline.rpc.sockets import (
    receive_exactly,
    receive_frame,
    receive_frame_async,
    receive_into,
    scatter_async,
)


def _reply(header: frames.Header, body: bytearray, request: Request[R]) -> R:
    if isinstance(reply := frames.decode_reply(header, body, type(request)), Error):
        raise reply
    return reply


def receive_reply(sock: socket.socket, request: Request[R]) -> R:
    while (frame := receive_frame(sock))[0].kind == FrameKind.NOTICE:
        pass
    return _reply(*frame, request)


def receive_bytes(sock: socket.socket, target: memoryview) -> None:
    """All that follow the reply."""
    while target:
        [size] = RUN.unpack(receive_exactly(sock, RUN.size))
        receive_into(sock, target[:size])
        target = target[size:]


class Answer:
    """The same on an event loop, where the bytes can be taken a part at a time."""

    def __init__(self, sock: socket.socket, silence_s: float) -> None:
        self._sock, self._silence_s = sock, silence_s
        self._left = 0  # Of the run that is arriving.

    async def reply(self, request: Request[R]) -> R:
        while (frame := await receive_frame_async(self._sock, self._silence_s))[0].kind == FrameKind.NOTICE:
            pass
        return _reply(*frame, request)

    async def fill(self, targets: Sequence[memoryview]) -> None:
        rest = deque(filter(None, targets))
        while rest:
            while not self._left:
                await scatter_async(self._sock, [size := memoryview(bytearray(RUN.size))], self._silence_s)
                [self._left] = RUN.unpack(size)
            parts = []
            while rest and self._left:
                if len(part := rest.popleft()) > self._left:
                    rest.appendleft(part[self._left :])
                    part = part[: self._left]
                parts.append(part)
                self._left -= len(part)
            await scatter_async(self._sock, parts, self._silence_s)
