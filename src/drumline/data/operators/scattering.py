"""Puts rows in a random order that follows from a seed and their places, and never from their values."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.operators.codec import gathered
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.exchange import HASHED_ROWS, BucketRange, Routed, Shuffled, in_bucket_order
from drumline.data.operators.keys import spread
from drumline.data.planner.sizes import ceil_div

MOST_ROWS = 2**18  # That are ordered at once. It takes 20 bytes for each, however narrow they are.
MOST_PILES = 2**16  # That a reducer deals its rows into. Their counts stay in a core's cache.
_MAP, _SPLIT, _PILE, _PART = range(4)  # Separate random streams.


def _draw(rows: int, count: int, *place: int) -> NDArray[Any]:
    """A number below `count` for each row. NumPy promises the same raw bits in every version."""
    bits, drawn = np.random.PCG64(place), np.empty(rows, np.min_scalar_type(count))
    for start in range(0, rows, HASHED_ROWS):
        run = drawn[start : start + HASHED_ROWS]
        run[:] = spread(bits.random_raw(len(run)), count)
    return drawn


def to_any_bucket(seed: int, context: Context, frame: pl.DataFrame, count: int) -> Routed:
    return frame, _draw(frame.height, count, seed, _MAP, context.task.index, len(context.parts))


def within_bucket(seed: int, factor: int, context: Context, frame: pl.DataFrame, count: int) -> Routed:
    """For a second pass, whose task splits one bucket into `factor`."""
    [partition] = context.task.partitions
    parts = _draw(frame.height, factor, seed, _SPLIT, context.task.index, len(context.parts))
    return frame, partition.input.start * factor + parts.astype(np.uint32)


@dataclass(frozen=True)
class ReadMixed:
    """A bucket's rows arrive in the input's order, so its reader mixes them."""

    seed: int
    shuffled: Shuffled

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        for run in self.shuffled.share(context, wanted).by_buckets():
            yield from self._mixed(run.whole(), run.start)

    def _mixed(self, frame: pl.DataFrame, bucket: int) -> Frames:
        count = max(ceil_div(frame.height, MOST_ROWS), 1)
        parts = _draw(frame.height, count, self.seed, _PART, bucket)
        for part in range(count):
            rows = pl.Series(np.flatnonzero(parts == part).astype(np.uint32))
            if len(rows) > 1:
                piles = _draw(len(rows), MOST_PILES, self.seed, _PILE, bucket, part).astype(np.uint32)
                rows = rows.gather(in_bucket_order(piles, np.bincount(piles)))
            yield gathered(frame, rows)
