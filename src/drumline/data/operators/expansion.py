"""Row-wise operations that may give many times what they are given, and so take a frame in parts."""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.operators import codec
from drumline.data.operators.batching import flat_map, handed_over, transform
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.keys import hash_keys, scramble
from drumline.data.operators.steps import Fused, Operation, collect
from drumline.data.planner import sizes

WHOLE_BYTES = 2 * sizes.FRAME_BYTES  # A result that is expected to be no larger is made at once.
SAMPLE_ROWS = 64
FEW_ROWS = 1024
SUMMED_ROWS = 2**16  # At once. Totals for all rows might take more memory than the frame.


@dataclass(frozen=True)
class Expand:
    operation: Operation
    expected_bytes: Callable[[Operation, pl.DataFrame], NDArray[Any]]  # Of each row's result.
    whole_keys: tuple[str, ...]  # Rows that are equal in these stay in one part.

    def __call__(self, context: Context, frames: Frames) -> Frames:
        parts = flat_map(lambda frame: handed_over(self._parts(frame)), frames)
        results = Fused((self.operation,))(context, parts)
        return transform(_with_true_size, results)

    def _parts(self, frame: pl.DataFrame) -> list[pl.DataFrame]:
        with contextlib.suppress(pl.exceptions.PolarsError):  # The operation itself will raise it.
            expected = self.expected_bytes(self.operation, frame) if frame.height > 1 else np.zeros(0)
            if expected.sum() > WHOLE_BYTES:
                return self._cut(frame, expected)
        return [frame]

    def _cut(self, frame: pl.DataFrame, expected: NDArray[Any]) -> list[pl.DataFrame]:
        if self.whole_keys:
            hashes = hash_keys(frame, self.whole_keys)
            order = np.argsort(hashes, kind="stable")
            frame, hashes = frame[order], hashes[order]
            totals = np.cumsum(expected[order])[np.searchsorted(hashes, hashes, "right") - 1]
            cuts = _crossings(totals, 0)
        else:
            cuts, total = [], 0.0
            for start in range(0, len(expected), SUMMED_ROWS):
                totals = np.cumsum(np.append(total, expected[start : start + SUMMED_ROWS]))[1:]
                cuts += [start + row for row in _crossings(totals, total)]
                total = totals[-1]
        return [frame[start:stop] for start, stop in pairwise(sorted({0, *cuts, frame.height}))]


def _with_true_size(frame: pl.DataFrame) -> pl.DataFrame:
    """Polars counts a constant column as one value, so later steps would store all its copies at once."""
    columns = (at for at, dtype in enumerate(frame.dtypes) if isinstance(dtype, pl.String | pl.Binary))
    counted, texts = frame.estimated_size(), list(map(frame.to_series, columns))
    if sum(each.estimated_size() for each in texts) <= counted + sizes.FRAME_BYTES:
        return frame
    return pl.DataFrame({each.name: each for each in frame})


def _crossings(totals: NDArray[Any], before: float) -> list[int]:
    """The first row that reaches each further multiple of a block. Totals never fall."""
    blocks = np.arange(before // sizes.BLOCK_BYTES, totals[-1] // sizes.BLOCK_BYTES) + 1
    return list(map(int, totals.searchsorted(blocks * sizes.BLOCK_BYTES)))


def adds_lists(before: pl.Schema, after: pl.Schema) -> bool:
    return any(isinstance(dtype, pl.List) and before.get(name) != dtype for name, dtype in after.items())


def by_list_lengths(explode: Operation, frame: pl.DataFrame) -> NDArray[Any]:
    """The other columns are repeated for each element."""
    after = explode.apply(frame.lazy()).collect_schema()
    if not (exploded := [name for name, dtype in frame.schema.items() if after[name] != dtype]):
        return np.zeros(frame.height)
    first = frame[exploded[0]]
    lengths = (first.arr if isinstance(first.dtype, pl.Array) else first.list).len().fill_null(1).to_numpy()
    element_bytes = codec.size_of(frame[exploded]) / max(lengths.sum(), 1)
    return np.asarray(lengths * (element_bytes + codec.size_of(frame.drop(exploded)) / frame.height))


def by_sample(operation: Operation, frame: pl.DataFrame) -> NDArray[Any]:
    if not adds_lists(frame.schema, operation.apply(frame.lazy()).collect_schema()):
        return np.zeros(frame.height)
    return _sampled(operation, frame)


def by_any_sample(operation: Operation, frame: pl.DataFrame) -> NDArray[Any]:
    """For text and further columns too. A few rows are not worth a trial."""
    return _sampled(operation, frame) if frame.height > FEW_ROWS else by_sample(operation, frame)


def _sampled(operation: Operation, frame: pl.DataFrame) -> NDArray[Any]:
    rows = np.unique(scramble(np.arange(SAMPLE_ROWS, dtype=np.uint64)) % np.uint64(frame.height))
    row_bytes = codec.size_of(collect(operation.apply(frame[rows].lazy()))) / len(rows)
    return np.broadcast_to(row_bytes, frame.height)
