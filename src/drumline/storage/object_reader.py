"""Reads ranges of bytes or of buckets from many stores, straight into this process's memory."""

import contextlib
import random
import socket
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import accumulate
from typing import TypeVar

import numpy as np
from msgspec import Struct

from drumline.protocol.store_messages import (
    SILENT_SOURCE_S,
    Range,
    ReadBuckets,
    ReadRanges,
    UnreadableError,
    by_source,
)
from drumline.rpc.auth import dial
from drumline.rpc.frames import R, Request, request_frame
from drumline.rpc.idle import SOCKETS_FOR_ALL_STORES, IdleSockets
from drumline.storage import buckets
from drumline.storage.answers import receive_bytes, receive_reply
from drumline.storage.pieces import unpack

K = TypeVar("K")
T = TypeVar("T")
Keys = Mapping[str, Sequence[str]]
REQUESTS_AHEAD = 8
# Takes an object's name, and gives a way to read it and its size.
PinObject = Callable[[str], contextlib.AbstractContextManager[tuple[buckets.Read, int]]]
Asked = Future[socket.socket]  # Done once the request has been sent.


class Found(Struct, gc=False):
    """What one object holds in a range of buckets."""

    entries: bytes
    pieces: list[memoryview]


class ObjectReader:
    """Each read sends one request to each source, and waits for as long as that has it in its queue.

    It raises `UnreadableError` if a source refuses, or if it is lost and `should_retry` says no.
    """

    def __init__(self, key: bytes) -> None:
        self._key, self._sources, self._random = key, IdleSockets(SOCKETS_FOR_ALL_STORES), random.Random()
        # Given a source, and how often in a row this read has lost it. What the others have sent is kept.
        self.should_retry: Callable[[str, int], bool] = lambda source, failures: False

    def close(self) -> None:
        self._sources.close()

    def read_buckets(self, group: str, keys_by_source: Keys, start: int, stop: int) -> dict[str, Found]:
        """Buckets `start` to `stop - 1` of each object."""

        def in_place(pin: PinObject, key: str) -> Found:
            with pin(f"{group}/{key}") as (read, size):
                entries = buckets.find(read(0, min(size, buckets.HEAD_BYTES)), read, start, stop)
                return Found(entries, unpack(entries, read(*buckets.data_range(entries))))

        request_for = partial(ReadBuckets, group, start=start, stop=stop)
        return self._read(keys_by_source, request_for, _receive_pieces, in_place)

    def find_buckets(self, group: str, keys_by_source: Keys, start: int, stop: int) -> dict[str, bytes]:
        """Each object's index entries for those buckets."""
        request_for = partial(ReadBuckets, group, start=start, stop=stop, index_only=True)
        return self._read(keys_by_source, request_for, lambda _, indexes: indexes)

    def read_ranges(self, ranges: Sequence[Range]) -> list[memoryview]:
        def in_place(pin: PinObject, wanted: Range) -> memoryview:
            with pin(wanted.name) as (read, _):
                return read(wanted.offset, wanted.length)

        found = self._read(by_source((each.source, each) for each in ranges), ReadRanges, _receive, in_place)
        return [found[wanted] for wanted in ranges]

    def _pin_at(self, source: str, count: int) -> PinObject | None:
        """How to read this many objects of the source in place, if that is possible and cheaper."""
        return None

    def _read(
        self,
        wanted: Mapping[str, Sequence[K]],
        request_for: Callable[[list[K]], Request[R]],
        receive: Callable[[socket.socket, R], list[T]],
        in_place: Callable[[PinObject, K], T] | None = None,
    ) -> dict[K, T]:
        found: dict[K, T] = {}
        sources = []
        for source, keys in wanted.items():
            if in_place and (pin := self._pin_at(source, len(keys))):
                found |= {key: in_place(pin, key) for key in keys}
            elif keys:
                sources.append(source)
        self._random.shuffle(sources)  # Otherwise all reducers would ask the same node at the same time.
        asked: deque[tuple[str, Request[R], Asked]] = deque()
        dialers = ThreadPoolExecutor(REQUESTS_AHEAD)  # It starts threads only if there is a store to dial.
        failures = 0
        try:
            while sources or asked:
                while sources and len(asked) < REQUESTS_AHEAD:
                    request = request_for(list(wanted[source := sources.pop()]))
                    asked.append((source, request, self._ask(source, request, dialers)))
                source, request, asking = asked[0]
                try:
                    values = receive(sock := asking.result(), receive_reply(sock, request))
                except OSError as error:
                    _hang_up(asking)  # So the store drops the request.
                    if not self.should_retry(source, failures := failures + 1):
                        raise UnreadableError(f"{source} cannot be read: {error}") from None
                    asked[0] = source, request, self._ask(source, request, dialers)
                    continue
                found.update(zip(wanted[source], values, strict=True))
                asked.popleft()
                self._sources.give(source, sock)
                failures = 0
        finally:
            dialers.shutdown(wait=False)
            for _, _, asking in asked:
                asking.add_done_callback(_hang_up)
        return found

    def _ask(self, source: str, request: Request[R], dialers: ThreadPoolExecutor) -> Asked:
        """A dial takes three round trips, so dials overlap as requests do."""
        if (sock := self._sources.take(source)) is None:
            return dialers.submit(lambda: _begin(dial(source, self._key, SILENT_SOURCE_S), request))
        asking: Asked = Future()
        try:
            asking.set_result(_begin(sock, request))
        except OSError as error:
            asking.set_exception(error)
        return asking


def _begin(sock: socket.socket, request: Request[R]) -> socket.socket:
    try:
        sock.settimeout(SILENT_SOURCE_S)
        sock.sendall(request_frame(request, 1))
    except OSError:
        sock.close()
        raise
    return sock


def _hang_up(asking: Asked) -> None:
    if not asking.exception():
        asking.result().close()


def _receive(sock: socket.socket, lengths: list[int]) -> list[memoryview]:
    receive_bytes(sock, data := np.empty(sum(lengths), np.uint8).data)
    return [data[end - length : end] for end, length in zip(accumulate(lengths), lengths, strict=True)]


def _receive_pieces(sock: socket.socket, indexes: list[bytes]) -> list[Found]:
    data = _receive(sock, [buckets.data_range(entries)[1] for entries in indexes])
    return list(map(Found, indexes, map(unpack, indexes, data)))
