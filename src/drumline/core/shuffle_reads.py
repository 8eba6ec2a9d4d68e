"""Reads ranges of buckets from many stores, straight into this process's memory."""

import contextlib
import random
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TypeVar

import numpy as np

from drumline.wire import buckets
from drumline.wire.auth import dial
from drumline.wire.channel import Channel
from drumline.wire.idle import IdleSockets
from drumline.wire.sockets import receive_into
from drumline.wire.store_messages import SILENT_SOURCE_S, ReadBuckets, UnreadableError

T = TypeVar("T")
Keys = Mapping[str, Sequence[str]]
REQUESTS_AHEAD = 8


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

    def read(self, group: str, keys_by_source: Keys, start: int, stop: int) -> dict[str, list[memoryview]]:
        return self._ask_all(
            keys_by_source, lambda keys: ReadBuckets(group, keys, start, stop), _receive_data
        )

    def measure(self, group: str, keys_by_source: Keys, start: int, stop: int) -> dict[str, int]:
        return self._ask_all(
            keys_by_source,
            lambda keys: ReadBuckets(group, keys, start, stop, index_only=True),
            lambda _, indexes: [sum(buckets.bucket_sizes(entries)) for entries in indexes],
        )

    def _ask_all(
        self,
        keys_by_source: Keys,
        request_for: Callable[[list[str]], ReadBuckets],
        receive: Callable[[Channel, list[bytes]], list[T]],
    ) -> dict[str, T]:
        # In one order, all reducers would ask the same node at the same time.
        sources = [source for source, keys in keys_by_source.items() if keys]
        self._random.shuffle(sources)
        asked: deque[tuple[str, Channel, int]] = deque()
        found: dict[str, T] = {}
        try:
            while sources or asked:
                while sources and len(asked) < REQUESTS_AHEAD:
                    source = sources.pop()
                    asked.append(self._ask(source, request_for(list(keys_by_source[source]))))
                source, channel, call_id = asked[0]
                with _blaming(source):
                    values = receive(channel, channel.finish(ReadBuckets, call_id))
                found.update(zip(keys_by_source[source], values, strict=True))
                self._idle.give(source, asked.popleft()[1].sock)
        finally:
            for _, channel, _ in asked:
                channel.close()
        return found

    def _ask(self, source: str, request: ReadBuckets) -> tuple[str, Channel, int]:
        with _blaming(source):
            channel = Channel(self._idle.take(source) or dial(source, self._key, SILENT_SOURCE_S))
            channel.sock.settimeout(SILENT_SOURCE_S)
            return source, channel, channel.begin(request)


def _receive_data(channel: Channel, indexes: list[bytes]) -> list[list[memoryview]]:
    lengths = [buckets.data_range(entries)[1] for entries in indexes]
    receive_into(channel.sock, data := np.empty(sum(lengths), np.uint8).data)
    pieces, at = [], 0
    for entries, length in zip(indexes, lengths, strict=True):
        pieces.append(buckets.split(entries, data[at : (at := at + length)]))
    return pieces


def buckets_of(read: Callable[[int, int], memoryview], start: int, stop: int) -> list[memoryview]:
    """`read` takes an offset and a length in the object."""
    entries = bytes(read(*buckets.index_range(start, stop)))
    return buckets.split(entries, read(*buckets.data_range(entries)))
