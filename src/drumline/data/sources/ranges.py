"""Reads scattered ranges of a remote file with few requests."""

import io
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence

Range = tuple[int, int]  # A start and a stop.

_GAP_BYTES = 1 << 20  # Reading this much takes about as long as another request.


def batches(items: Sequence[Sequence[Range]], limit_bytes: int) -> Iterator[tuple[slice, list[Range]]]:
    """Runs of items, each with the spans that cover their ranges in no more than the limit.

    An item that passes the limit by itself stands alone, with no spans.
    """
    first, spans = 0, list[Range]()
    for at, ranges in enumerate(items):
        if at > first and _size(_coalesce([*spans, *ranges])) > limit_bytes:
            yield slice(first, at), spans
            first, spans = at, []
        spans = _coalesce([*spans, *ranges])
        if _size(spans) > limit_bytes:
            yield slice(at, at + 1), []
            first, spans = at + 1, []
    if first < len(items):
        yield slice(first, len(items)), spans


def _coalesce(ranges: Iterable[Range]) -> list[Range]:
    spans: list[Range] = []
    for start, stop in sorted(ranges):
        if spans and start - spans[-1][1] < _GAP_BYTES:
            spans[-1] = spans[-1][0], max(stop, spans[-1][1])
        else:
            spans.append((start, stop))
    return spans


def _size(spans: Iterable[Range]) -> int:
    return sum(stop - start for start, stop in spans)


class Prefetched(io.RawIOBase):
    """A file of which some spans, in rising order, are read at once and held until it closes."""

    def __init__(self, stream: io.BufferedIOBase, spans: Sequence[Range]) -> None:
        self._stream, self._position = stream, 0
        self._starts = [start for start, _ in spans]
        self._held = [self._read_at(start, stop - start) for start, stop in spans]

    def close(self) -> None:
        self._starts, self._held = [], []
        super().close()

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = (
            self._position + offset if whence == io.SEEK_CUR else self._stream.seek(offset, whence)
        )
        return self._position

    def read(self, size: int = -1) -> bytes:
        data = b""
        if index := bisect_right(self._starts, self._position):
            offset = self._position - self._starts[index - 1]
            data = self._held[index - 1][offset : offset + size]
        if len(data) != size:  # It is not held.
            data = self._read_at(self._position, size)
        self._position += len(data)
        return data

    def _read_at(self, start: int, size: int) -> bytes:
        self._stream.seek(start)
        return self._stream.read(size)
