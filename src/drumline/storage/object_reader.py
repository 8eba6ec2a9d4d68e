"""Reads ranges of bytes or of buckets from many stores, straight into this process's memory."""

import contextlib
import random
import select
import socket
from collections import deque
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import partial
from itertools import accumulate
from operator import attrgetter
from typing import TypeVar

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
from drumline.storage.parcels import unpack

K = TypeVar("K")
T = TypeVar("T")
Keys = Mapping[str, Sequence[str]]
REQUESTS_AHEAD = 8
INDEX_REQUESTS_AHEAD = 32  # Their answers are too small to crowd a link, and a task waits for the last.
LOOK_S = 0.2  # Of silence, after each of which a reader asks its own node whether to go on waiting.
# A position among the objects that were asked for, that object's first bytes, and a way to read it.
InPlace = tuple[int, memoryview, buckets.Read]
Asked = Future[socket.socket]  # Done once the request has been sent.


class Found(Struct, gc=False):
    """What one object holds in a range of buckets."""

    entries: bytes
    parcels: list[memoryview]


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

        def in_place(_: str, head: memoryview, read: buckets.Read) -> Found:
            entries = buckets.find(head, read, start, stop)
            return Found(entries, unpack(entries, read(*buckets.data_range(entries))))

        request_for = partial(ReadBuckets, group, start=start, stop=stop)
        return self._read(
            keys_by_source, request_for, _receive_parcels, f"{group}/".__add__, in_place, may_map=True
        )

    def find_buckets(self, group: str, keys_by_source: Keys, start: int, stop: int) -> dict[str, bytes]:
        """Each object's index entries for those buckets."""

        def in_place(_: str, head: memoryview, read: buckets.Read) -> bytes:
            return buckets.find(head, read, start, stop)

        request_for = partial(ReadBuckets, group, start=start, stop=stop, index_only=True)
        name_of, ahead = f"{group}/".__add__, INDEX_REQUESTS_AHEAD
        return self._read(keys_by_source, request_for, lambda _, found: found, name_of, in_place, ahead=ahead)

    def read_ranges(self, ranges: Sequence[Range]) -> list[memoryview]:
        def in_place(wanted: Range, whole: memoryview, read: buckets.Read) -> memoryview:
            return read(wanted.offset, len(whole) if wanted.length < 0 else wanted.length)

        by_store = by_source((each.source, each) for each in ranges)
        found = self._read(by_store, ReadRanges, _receive, attrgetter("name"), in_place)
        return [found[wanted] for wanted in ranges]

    def _in_place(self, source: str, names: Iterable[str], may_map: bool) -> Generator[InPlace, None, None]:
        """Those of the objects that need not be sent. Each can be read until the next is asked for.

        Unless it `may_map`, a read gives a copy, and the first bytes are the whole object.
        """
        yield from ()

    def _is_passed_over(self, source: str, group: str) -> bool:
        return False

    def _await_answer(self, asking: Asked, source: str, name: str) -> socket.socket:
        """Until its first bytes, unless the program has meanwhile turned from that store."""

        def look() -> None:
            if self._is_passed_over(source, name.rpartition("/")[0]):
                raise UnreadableError(f"{source} is quiet")

        while not asking.done() and not wait([asking], LOOK_S).done:
            look()
        (poller := select.poll()).register(sock := asking.result(), select.POLLIN)
        for _ in range(round(SILENT_SOURCE_S / LOOK_S)):
            if poller.poll(1000 * LOOK_S):
                return sock
            look()
        raise TimeoutError("timed out")

    def _read(
        self,
        wanted: Mapping[str, Sequence[K]],
        request_for: Callable[[list[K]], Request[R]],
        receive: Callable[[socket.socket, R], list[T]],
        name_of: Callable[[K], str],
        in_place: Callable[[K, memoryview, buckets.Read], T],
        may_map: bool = False,
        ahead: int = REQUESTS_AHEAD,
    ) -> dict[K, T]:
        found: dict[K, T] = {}
        wanted = dict(wanted)
        for source, keys in wanted.items():
            with contextlib.closing(self._in_place(source, map(name_of, keys), may_map)) as objects:
                own = {keys[at]: in_place(keys[at], head, read) for at, head, read in objects}
            if own:
                found |= own
                wanted[source] = [key for key in keys if key not in own]
        sources = [source for source, keys in wanted.items() if keys]
        self._random.shuffle(sources)  # Otherwise all reducers would ask the same node at the same time.
        asked: deque[tuple[str, Request[R], Asked]] = deque()
        dialers = ThreadPoolExecutor(ahead)  # It starts threads only if there is a store to dial.
        failures = 0
        try:
            while sources or asked:
                while sources and len(asked) < ahead:
                    request = request_for(list(wanted[source := sources.pop()]))
                    asked.append((source, request, self._ask(source, request, dialers)))
                source, request, asking = asked[0]
                try:
                    sock = self._await_answer(asking, source, name_of(wanted[source][0]))
                    values = receive(sock, receive_reply(sock, request))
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
    import numpy as np  # As in `object_client`.

    receive_bytes(sock, data := np.empty(sum(lengths), np.uint8).data)
    return [data[end - length : end] for end, length in zip(accumulate(lengths), lengths, strict=True)]


def _receive_parcels(sock: socket.socket, indexes: list[bytes]) -> list[Found]:
    data = _receive(sock, [buckets.data_range(entries)[1] for entries in indexes])
    return list(map(Found, indexes, map(unpack, indexes, data)))
