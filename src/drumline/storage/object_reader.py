"""Reads ranges of bytes or of buckets from many stores, straight into this process's memory."""

import contextlib
import random
import socket
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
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
from drumline.rpc.channel import Channel
from drumline.rpc.frames import R, Request
from drumline.rpc.idle import IdleSockets
from drumline.rpc.sockets import receive_into
from drumline.storage import buckets
from drumline.storage.pieces import unpack

K = TypeVar("K")
T = TypeVar("T")
Keys = Mapping[str, Sequence[str]]
REQUESTS_AHEAD = 8
# Takes an object's name, and gives a way to read it and its size.
PinObject = Callable[[str], contextlib.AbstractContextManager[tuple[buckets.Read, int]]]
Asked = tuple[Channel, Callable[[], R]]  # With what waits for the reply.


class Found(Struct, gc=False):
    """What one object holds in a range of buckets."""

    entries: bytes
    pieces: list[memoryview]


@contextlib.contextmanager
def _blaming(source: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnreadableError(f"{source} cannot be read: {error}") from None


class ObjectReader:
    """Each read sends one request to each source, and raises `UnreadableError` if one of them fails."""

    def __init__(self, key: bytes) -> None:
        self._key, self._sources, self._random = key, IdleSockets(), random.Random()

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
        receive: Callable[[Channel, R], list[T]],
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
        asked: deque[tuple[str, Future[Asked[R]]]] = deque()
        dialers = ThreadPoolExecutor(REQUESTS_AHEAD)  # It starts threads only if there is a store to dial.
        try:
            while sources or asked:
                while sources and len(asked) < REQUESTS_AHEAD:
                    source = sources.pop()
                    asked.append((source, self._ask(source, request_for(list(wanted[source])), dialers)))
                source, asking = asked[0]
                with _blaming(source):
                    channel, reply = asking.result()
                    values = receive(channel, reply())
                found.update(zip(wanted[source], values, strict=True))
                asked.popleft()
                self._sources.give(source, channel.sock)
        finally:
            dialers.shutdown(wait=False)
            for _, asking in asked:
                asking.add_done_callback(_hang_up)
        return found

    def _ask(self, source: str, request: Request[R], dialers: ThreadPoolExecutor) -> Future[Asked[R]]:
        """A dial takes three round trips, so dials overlap as requests do."""
        if (sock := self._sources.take(source)) is None:
            return dialers.submit(lambda: _begin(dial(source, self._key, SILENT_SOURCE_S), request))
        asking: Future[Asked[R]] = Future()
        with _blaming(source):
            asking.set_result(_begin(sock, request))
        return asking


def _begin(sock: socket.socket, request: Request[R]) -> Asked[R]:
    sock.settimeout(SILENT_SOURCE_S)
    channel = Channel(sock)
    return channel, partial(channel.finish, type(request), channel.begin(request))


def _hang_up(asking: Future[Asked[R]]) -> None:
    if not asking.exception():
        asking.result()[0].close()


def _receive(channel: Channel, lengths: list[int]) -> list[memoryview]:
    receive_into(channel.sock, data := np.empty(sum(lengths), np.uint8).data)
    return [data[end - length : end] for end, length in zip(accumulate(lengths), lengths, strict=True)]


def _receive_pieces(channel: Channel, indexes: list[bytes]) -> list[Found]:
    data = _receive(channel, [buckets.data_range(entries)[1] for entries in indexes])
    return list(map(Found, indexes, map(unpack, indexes, data)))
