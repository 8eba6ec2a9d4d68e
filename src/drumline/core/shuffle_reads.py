"""Reads ranges of buckets from many stores, straight into this process's memory."""

import contextlib
import random
from collections import deque
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from drumline.wire import buckets
from drumline.wire.auth import dial
from drumline.wire.channel import Channel
from drumline.wire.idle import IdleSockets
from drumline.wire.sockets import receive_into
from drumline.wire.store_messages import SILENT_SOURCE_S, ReadBuckets, UnreadableError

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

    def read(
        self, group: str, keys_by_source: Mapping[str, Sequence[str]], start: int, stop: int
    ) -> dict[str, list[memoryview]]:
        # In one order, all reducers would ask the same node at the same time.
        sources = self._random.sample(list(keys_by_source), len(keys_by_source))
        asked: deque[tuple[str, Channel, int]] = deque()
        found: dict[str, list[memoryview]] = {}
        try:
            while sources or asked:
                while sources and len(asked) < REQUESTS_AHEAD:
                    source = sources.pop()
                    asked.append(
                        self._ask(source, ReadBuckets(group, list(keys_by_source[source]), start, stop))
                    )
                source, channel, call_id = asked[0]
                with _blaming(source):
                    found.update(zip(keys_by_source[source], self._receive(channel, call_id), strict=True))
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

    def _receive(self, channel: Channel, call_id: int) -> list[list[memoryview]]:
        indexes = channel.finish(ReadBuckets, call_id)
        lengths = [buckets.data_range(entries)[1] for entries in indexes]
        receive_into(channel.sock, data := np.empty(sum(lengths), np.uint8).data)
        pieces, at = [], 0
        for entries, length in zip(indexes, lengths, strict=True):
            pieces.append(buckets.split(entries, data[at : (at := at + length)]))
        return pieces
