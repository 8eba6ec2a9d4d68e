"""Reads ranges of buckets from many stores, straight into this process's memory."""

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

from drumline.protocol.store_messages import SILENT_SOURCE_S, Range, ReadBuckets, ReadRanges, UnreadableError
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
        asked: deque[tuple[str, Future[Asked[R]]]] = deque()
        found: dict[K, T] = {}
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
                self._idle.give(source, channel.sock)
        finally:
            dialers.shutdown(wait=False)
            for _, asking in asked:
                asking.add_done_callback(_hang_up)
        return found

    def _ask(self, source: str, request: Request[R], dialers: ThreadPoolExecutor) -> Future[Asked[R]]:
        """A dial takes three round trips, so dials overlap as requests do."""
        if (sock := self._idle.take(source)) is None:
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


def buckets_of(read: buckets.Read, size: int, start: int, stop: int) -> Found:
    entries = buckets.find(read(0, min(size, buckets.HEAD_BYTES)), read, start, stop)
    return Found(entries, unpack(entries, read(*buckets.data_range(entries))))
