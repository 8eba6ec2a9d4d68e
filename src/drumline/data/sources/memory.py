"""Sources that read no files: a frame in the driver, and a range of numbers."""

import copy
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Any, Self

import msgspec
import polars as pl
import xxhash

from drumline.data.sources.source import FRAME_BYTES, PLAIN_SCAN, ScanOptions, Split, Tally, narrow
from drumline.errors import ResumeError


class FrameSource:
    """The frame stays in the driver. Each split holds a slice, which is copied only when it is sent."""

    fixed_blocks = False
    is_columnar = False  # Each read sends whole slices from the driver.

    def __init__(self, frame: pl.DataFrame, label: str) -> None:
        self.schema = frame.schema
        self.label = label
        self.identity = f"frame({self.schema})"
        self._frame = frame.clone()
        self._pinned: bytes | None = None

    def for_executors(self) -> Self:
        reader = copy.copy(self)
        del reader._frame
        return reader

    def columns(self) -> list[pl.Series]:
        return self._frame.get_columns()

    def pin(self) -> bytes:
        if self._pinned is None:
            digest = xxhash.xxh3_128()
            for hashes in self._row_hashes():
                digest.update(hashes.to_numpy().data)
            self._pinned = msgspec.msgpack.encode(("frame", 1, self._frame.height, digest.digest()))
        return self._pinned

    def _row_hashes(self) -> Iterator[pl.Series]:
        for part in self._frame.iter_slices(1 << 22):
            yield part.select(map(_by_value, self.schema.items())).hash_rows()

    def splits(self, pinned: bytes, target_bytes: int) -> list[Split]:
        if pinned != self.pin():
            raise ResumeError(f"{self.label} has other rows than it had when the run began.")
        size, height = int(self._frame.estimated_size()), self._frame.height
        count = max(1, min(height, -(-size // min(target_bytes, FRAME_BYTES))))
        frame = _cast(self._frame, {name: pl.List(each.inner) for name, each in self._no_width().items()})
        return [Split(size // count, frame[start:stop]) for start, stop in _even_ranges(height, count)]

    def read(
        self,
        splits: Sequence[Split],
        columns: Sequence[str] | None,
        predicate: pl.Expr | None,
        tally: Tally,
        options: ScanOptions = PLAIN_SCAN,
    ) -> Iterator[pl.DataFrame]:
        for split in splits:
            yield narrow(_cast(split.place, self._no_width()), columns, predicate)

    def _no_width(self) -> dict[str, Any]:
        """Polars cannot unpickle arrays of no width, so they travel as lists."""
        return {
            name: each for name, each in self.schema.items() if isinstance(each, pl.Array) and not each.size
        }


class RangeSource:
    schema = pl.Schema({"id": pl.Int64})
    is_columnar = True

    def __init__(self, rows: int, blocks: int | None) -> None:
        self.label = f"range({rows})"
        self.identity = f"range({rows}, {blocks})"
        self.fixed_blocks = blocks is not None
        self._rows = rows
        self._blocks = blocks

    def for_executors(self) -> Self:
        return self

    def pin(self) -> bytes:
        return b""

    def splits(self, pinned: bytes, target_bytes: int) -> list[Split]:
        count = self._blocks or max(1, min(self._rows, -(-self._rows * 8 // target_bytes)))
        return [Split((stop - start) * 8, (start, stop)) for start, stop in _even_ranges(self._rows, count)]

    def read(
        self,
        splits: Sequence[Split],
        columns: Sequence[str] | None,
        predicate: pl.Expr | None,
        tally: Tally,
        options: ScanOptions = PLAIN_SCAN,
    ) -> Iterator[pl.DataFrame]:
        step = FRAME_BYTES // 8
        for split in splits:
            start, stop = split.place
            for first in range(start, max(stop, start + 1), step):
                end = min(first + step, stop)  # The numbers have no name, which would keep them in memory.
                yield narrow(pl.int_range(first, end, eager=True).to_frame("id"), columns, predicate)


def _cast(frame: pl.DataFrame, types: dict[str, Any]) -> pl.DataFrame:
    return frame.cast(pl.Schema(types)) if types else frame


def _even_ranges(rows: int, count: int) -> Iterator[tuple[int, int]]:
    return pairwise(rows * index // count for index in range(count + 1))


def _by_value(column: tuple[str, pl.DataType]) -> pl.Expr:
    """Categories as text, since their codes depend on the process."""
    return pl.selectors.by_name(column[0]).cast(_without_categories(column[1]))


def _without_categories(dtype: Any) -> Any:
    if isinstance(dtype, pl.List | pl.Array):
        return pl.List(_without_categories(dtype.inner))
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: _without_categories(field.dtype) for field in dtype.fields})
    return pl.String if dtype.base_type() == pl.Categorical else dtype
