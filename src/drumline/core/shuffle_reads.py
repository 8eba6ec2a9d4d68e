"""Reads ranges of buckets from many stores, straight into this process's memory."""

import contextlib
import random
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from itertools import accumulate
from typing import TypeVar

import numpy as np
from msgspec import Struct

from drumline.wire import buckets
from drumline.wire.auth import dial
from drumline.wire.channel import Channel
from drumline.wire.frames import R, Request
from drumline.wire.idle import IdleSockets
from drumline.wire.sockets import receive_into
from drumline.wire.store_messages import SILENT_SOURCE_S, Range, ReadBuckets, ReadRanges, UnreadableError

K = TypeVar("K")
T = TypeVar("T")
Keys = Mapping[str, Sequence[str]]
REQUESTS_AHEAD = 8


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


class BucketReader:
    def __init__(self, key: bytes) -> None:
        self._key = key
        self._idle = IdleSockets()
        self._random = random.Random()

    def close(self) -> None:
        self._idle.close()

    def read(self, group: str, keys_by_source: Keys, start: int, stop: int) -> dict[str, Found]:
        return self._ask_all(
            keys_by_source, lambda keys: ReadBuckets(group, keys, start, stop), _receive_pieces
        )

    def find(self, group: str, keys_by_source: Keys, start: int, stop: int) -> dict[str, bytes]:
        return self._ask_all(
            keys_by_source,
            lambda keys: ReadBuckets(group, keys, start, stop, index_only=True),
            lambda _, indexes: indexes,
        )

    def read_ranges(self, ranges: Sequence[Range]) -> dict[Range, memoryview]:
        by_source: dict[str, list[Range]] = {}
        for wanted in ranges:
            by_source.setdefault(wanted.source, []).append(wanted)
        return self._ask_all(by_source, ReadRanges, _receive)

    def _ask_all(
        self,
        wanted: Mapping[str, Sequence[K]],
        request_for: Callable[[list[K]], Request[R]],
        receive: Callable[[Channel, R], list[T]],
    ) -> dict[K, T]:
        # In one order, all reducers would ask the same node at the same time.
        sources = [source for source, keys in wanted.items() if keys]
        self._random.shuffle(sources)
        asked: deque[tuple[str, Channel, Callable[[], R]]] = deque()
        found: dict[K, T] = {}
        try:
            while sources or asked:
                while sources and len(asked) < REQUESTS_AHEAD:
                    source = sources.pop()
                    asked.append(self._ask(source, request_for(list(wanted[source]))))
                source, channel, reply = asked[0]
                with _blaming(source):
                    values = receive(channel, reply())
                found.update(zip(wanted[source], values, strict=True))
                self._idle.give(source, asked.popleft()[1].sock)
        finally:
            for _, channel, _ in asked:
                channel.close()
        return found

    def _ask(self, source: str, request: Request[R]) -> tuple[str, Channel, Callable[[], R]]:
        with _blaming(source):
            channel = Channel(self._idle.take(source) or dial(source, self._key, SILENT_SOURCE_S))
            channel.sock.settimeout(SILENT_SOURCE_S)
            return source, channel, partial(channel.finish, type(request), channel.begin(request))


def _receive(channel: Channel, lengths: list[int]) -> list[memoryview]:
    receive_into(channel.sock, data := np.empty(sum(lengths), np.uint8).data)
    return [data[end - length : end] for end, length in zip(accumulate(lengths), lengths, strict=True)]


def _receive_pieces(channel: Channel, indexes: list[bytes]) -> list[Found]:
    data = _receive(channel, [buckets.data_range(entries)[1] for entries in indexes])
    return list(map(Found, indexes, map(buckets.split, indexes, data)))


def buckets_of(read: buckets.Read, size: int, start: int, stop: int) -> Found:
    entries = buckets.find(read(0, min(size, buckets.HEAD_BYTES)), read, start, stop)
    return Found(entries, buckets.split(entries, read(*buckets.data_range(entries))))
