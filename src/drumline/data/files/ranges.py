"""Reads a remote file with few requests."""

import io
from bisect import bisect_right
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from drumline.places.storage import BUFFER_BYTES

Range = tuple[int, int]  # A start and a stop.

WHOLE_BYTES = 256 << 10  # A request takes longer than the transfer of this much.
_MOST_AHEAD_BYTES = 8 << 20
_GAP_BYTES = 1 << 20  # Reading this much takes about as long as another request.
_SPAN_BYTES = 8 << 20
_LOOK_BYTES = 4 * BUFFER_BYTES


class RangeReader(io.RawIOBase):
    """Makes one request for a read of any size, and reads ever further ahead of small reads in order.

    It holds one reply at a time. First it asks `fetched` for the bytes from a position on, and tells it
    whether the reader has got that far, or is only looking ahead.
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

    def expect(self, ranges: Iterable[Range]) -> None:
        """Says that these will be read in rising order, so that near ones are fetched together."""
        self._expected = _coalesce(ranges)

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
            span = self._next_span(count)
            self._held, self._span = memoryview(b""), range(0)  # Or two replies would be held for a while.
            self._held, self._span = memoryview(self._fetch(span)), span
        return self._held[self._position - self._span.start :]

    def _next_span(self, count: int) -> range:
        if self._size <= WHOLE_BYTES:
            return range(self._size)
        before = bisect_right(self._expected, self._position, key=lambda span: span[0])
        if before and self._position < (stop := self._expected[before - 1][1]):
            return range(self._position, min(stop, self._size))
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
