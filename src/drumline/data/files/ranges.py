"""Reads a remote file with few requests."""

import io
from bisect import bisect_right
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any

from drumline.places.storage import BUFFER_BYTES

Range = tuple[int, int]  # A start and a stop.

WHOLE_BYTES = 256 << 10  # A request takes longer than the transfer of this much.
_MOST_AHEAD_BYTES = 8 << 20
_GAP_BYTES = 1 << 20  # Reading this much takes about as long as another request.
_SPAN_BYTES = 8 << 20
_SPANS_AT_ONCE, _BEGUN_BYTES = 8, 3 * _SPAN_BYTES
_LOOK_BYTES = 4 * BUFFER_BYTES


class RangeReader(io.RawIOBase):
    """Makes one request for a read of any size, and reads ever further ahead of small reads in order.

    It holds one reply at a time, unless told to fetch ahead. First it asks `fetched` for the bytes from a
    position on, and tells it whether the reader has got that far, or is only looking ahead.
    """

    def __init__(
        self,
        fetch: Callable[[range], bytes],
        size: int,
        fetched: Callable[[int, bool], memoryview | None] = lambda position, is_progress: None,
    ) -> None:
        self._fetch, self._size, self._position, self._fetched = fetch, size, 0, fetched
        self._run = range(0)  # The latest reads that followed each other.
        self._held, self._span, self._ahead = memoryview(b""), range(0), BUFFER_BYTES
        self._expected: list[Range] = []
        self._threads: ThreadPoolExecutor | None = None
        self._begun: dict[int, Future[bytes]] = {}  # By their places among the expected spans.

    def expect(self, ranges: Iterable[Range], fetches_ahead: bool = False) -> None:
        """Says that these will be read in rising order, so that near ones are fetched together."""
        self._expected, self._begun = _coalesce(ranges), {}
        if fetches_ahead and len(self._expected) > 1:
            self._threads = self._threads or ThreadPoolExecutor(_SPANS_AT_ONCE)

    def close(self) -> None:
        if self._threads:
            self._threads.shutdown(wait=False, cancel_futures=True)
        super().close()

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._size)[whence]
        return self._position

    def readall(self) -> bytes:
        return b"".join(iter(partial(self._take, self._size), b""))

    def readinto(self, buffer: Any) -> int:
        data = self._take(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def _take(self, count: int) -> memoryview:
        if self._position >= self._size:
            return memoryview(b"")
        start = self._run.start if self._position == self._run.stop else self._position
        data = self._fetched(self._position, self._position + count - start > _LOOK_BYTES)
        data = (data or self._from_reply(count))[:count]
        self._position += len(data)
        self._run = range(start, self._position)
        return data

    def _from_reply(self, count: int) -> memoryview:
        if self._position not in self._span:
            span, at = self._next_span(count), self._expected_at()
            self._held, self._span = memoryview(b""), range(0)  # Or two replies would be held for a while.
            if at is not None and self._threads:
                span, data = range(*self._expected[at]), self._with_next(self._threads, at)
            else:
                data = self._fetch(span)
            self._held, self._span = memoryview(data), span
        return self._held[self._position - self._span.start :]

    def _expected_at(self) -> int | None:
        at = bisect_right(self._expected, self._position, key=lambda span: span[0]) - 1
        return at if at >= 0 and self._position < self._expected[at][1] else None

    def _with_next(self, threads: ThreadPoolExecutor, at: int) -> bytes:
        """That expected span. Those after it are begun too, as far as there is room."""
        earlier, self._begun, room_bytes = self._begun, {}, _BEGUN_BYTES
        for place, (start, stop) in enumerate(self._expected[at : at + _SPANS_AT_ONCE], at):
            if (room_bytes := room_bytes - (stop - start)) < 0 and place > at:
                break
            self._begun[place] = earlier.get(place) or threads.submit(self._fetch, range(start, stop))
        return self._begun.pop(at).result()

    def _next_span(self, count: int) -> range:
        if self._size <= WHOLE_BYTES:
            return range(self._size)
        if (at := self._expected_at()) is not None:
            return range(self._position, min(self._expected[at][1], self._size))
        is_streaming = self._position == self._span.stop and count <= _MOST_AHEAD_BYTES // 8
        # Never less than a buffer ahead, since `BufferedReader` ends a large read by filling its own.
        self._ahead = min(2 * self._ahead, _MOST_AHEAD_BYTES) if is_streaming else BUFFER_BYTES
        start = min(self._position, self._size - BUFFER_BYTES)  # A footer is read backwards from the end.
        return range(start, min(self._position + count + self._ahead, self._size))


def _coalesce(ranges: Iterable[Range]) -> list[Range]:
    spans: list[Range] = []
    for start, stop in sorted(ranges):
        if spans and start - spans[-1][1] < _GAP_BYTES and stop - spans[-1][0] <= _SPAN_BYTES:
            spans[-1] = spans[-1][0], max(stop, spans[-1][1])
        else:
            spans.append((start, stop))
    return spans
