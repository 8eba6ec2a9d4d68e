"""Notices when the network holds up the store's answers, and times the node's link when a program asks.

All times are the kernel's, so a busy or paused process at either end does not lengthen them.
"""

import asyncio
import contextlib
import socket
from collections.abc import Callable

from drumline.protocol.health_messages import LINK_TEST_S, LinkTime, Swallow
from drumline.protocol.store_messages import SILENT_SOURCE_S, UnreadableError
from drumline.rpc import frames
from drumline.rpc.auth import dial_async
from drumline.rpc.sockets import network_s, scatter_async, send_async
from drumline.storage.answers import Answer

SAMPLE_S, SAMPLES_AT_ONCE = 1.0, 4
BUSY_SHARE = 0.7
FIRST_BYTES, MOST_BYTES, TEST_BYTES = 2**15, 2**21, 2**24
SLOWEST_ANSWER_S = 10.0


class Link:
    def __init__(self, key: bytes) -> None:
        self.sent_bytes = 0  # In the store's answers.
        self.on_busy: Callable[[float], None] = lambda bytes_per_s: None
        self._key = key
        self._sampled: set[socket.socket] = set()

    def sample(self, sock: socket.socket) -> None:
        """Call it before each answer. It follows a few readers at a time."""
        if len(self._sampled) < SAMPLES_AT_ONCE and sock not in self._sampled:
            before = sock, network_s(sock), self.sent_bytes
            self._sampled.add(sock)
            asyncio.get_running_loop().call_later(SAMPLE_S, self._end_sample, *before)

    def _end_sample(self, sock: socket.socket, busy_s: float, sent_bytes: int) -> None:
        self._sampled.remove(sock)
        with contextlib.suppress(OSError):  # The reader has gone.
            if network_s(sock) - busy_s > BUSY_SHARE * SAMPLE_S:
                self.on_busy((self.sent_bytes - sent_bytes) / SAMPLE_S)
                self.sample(sock)

    async def time_to(self, store: str) -> LinkTime:
        """The store's answers share the link meanwhile, so their bytes count too."""
        size, sent, others_before = FIRST_BYTES, 0, self.sent_bytes
        try:
            with await dial_async(store, self._key, SILENT_SOURCE_S) as sock:
                began_s = network_s(sock)
                while (taken_s := network_s(sock) - began_s) < LINK_TEST_S and sent < TEST_BYTES:
                    request = Swallow(size)
                    await send_async(sock, [frames.request_frame(request, 1), bytes(size)], SLOWEST_ANSWER_S)
                    await Answer(sock, SLOWEST_ANSWER_S).reply(request)
                    sent, size = sent + size, min(2 * size, MOST_BYTES)
        except OSError as error:
            raise UnreadableError(f"{store} cannot be reached: {error}") from None
        return LinkTime(sent + self.sent_bytes - others_before, taken_s)


async def swallow(sock: socket.socket, call_id: int, request: Swallow) -> None:
    await scatter_async(sock, [memoryview(bytearray(min(request.size, MOST_BYTES)))], SLOWEST_ANSWER_S)
    await send_async(sock, [frames.reply_frame(call_id, True)], SLOWEST_ANSWER_S)
