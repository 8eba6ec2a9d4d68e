"""Reads scattered ranges of a remote file with few requests."""

import io
from bisect import bisect_right
from collections.abc import Iterable

Range = tuple[int, int]  # A start and a stop.

_GAP_BYTES = 1 << 20  # Reading this much takes about as long as another request.
_SPAN_BYTES = 8 << 20


class Coalesced(io.RawIOBase):
    """A file of which the given ranges will be read in rising order. Near ones are fetched as one span.

    It holds one span at a time. Any other read, in any order, is right too, and costs a request.
    """

    def __init__(self, stream: io.BufferedIOBase, ranges: Iterable[Range]) -> None:
        self._stream, self._spans, self._position = stream, _coalesce(ranges), 0
        self._held_span, self._held = (0, 0), b""

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        if whence == io.SEEK_END:
            offset = self._stream.seek(offset, whence)
        self._position = offset + (self._position if whence == io.SEEK_CUR else 0)
        return self._position

    def read(self, size: int = -1) -> bytes:
        before = bisect_right(self._spans, self._position, key=lambda span: span[0])
        start, stop = span = self._spans[before - 1] if before else (0, 0)
        if size < 0 or self._position + size > stop:
            data = self._read_at(self._position, size)
        else:
            if span != self._held_span:
                self._held_span, self._held = (0, 0), b""  # Or two spans would be held for a moment.
                self._held_span, self._held = span, self._read_at(start, stop - start)
            data = self._held[self._position - start : self._position - start + size]
        self._position += len(data)
        return data

    def _read_at(self, start: int, size: int) -> bytes:
        self._stream.seek(start)
        return self._stream.read(size)


def _coalesce(ranges: Iterable[Range]) -> list[Range]:
    spans: list[Range] = []
    for start, stop in sorted(ranges):
        if spans and start - spans[-1][1] < _GAP_BYTES and stop - spans[-1][0] <= _SPAN_BYTES:
            spans[-1] = spans[-1][0], max(stop, spans[-1][1])
        else:
            spans.append((start, stop))
    return spans
