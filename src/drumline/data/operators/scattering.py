"""Puts rows in a random order that follows from a seed and their places, and never from their values."""

from dataclasses import dataclass

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.operators.context import Context, Frames
from drumline.data.operators.exchange import BucketRange, Routed, Shuffled, in_bucket_order
from drumline.data.operators.keys import spread

MOST_PILES = 2**16  # That a reducer deals its rows into. Their counts stay in a core's cache.
_MAP, _SPLIT, _REDUCE = range(3)  # Separate random streams.


def _draw(rows: int, count: int, *place: int) -> NDArray[np.uint32]:
    """A number below `count` for each row. NumPy promises the same raw bits in every version."""
    return spread(np.random.PCG64(place).random_raw(rows), count).astype(np.uint32)


def to_any_bucket(seed: int, context: Context, frame: pl.DataFrame, count: int) -> Routed:
    return frame, _draw(frame.height, count, seed, _MAP, context.task.index, len(context.parts))


def within_bucket(seed: int, factor: int, context: Context, frame: pl.DataFrame, count: int) -> Routed:
    """For a second pass, whose task splits one bucket into `factor`."""
    [partition] = context.task.partitions
    parts = _draw(frame.height, factor, seed, _SPLIT, context.task.index, len(context.parts))
    return frame, partition.input.start * factor + parts


@dataclass(frozen=True)
class ReadMixed:
    """A bucket's rows arrive in the input's order, so its reader mixes them."""

    seed: int
    shuffled: Shuffled

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        for run in self.shuffled.share(context, wanted).by_buckets():
            yield self._mixed(run.whole(), run.start)

    def _mixed(self, frame: pl.DataFrame, bucket: int) -> pl.DataFrame:
        if frame.height < 2:
            return frame
        piles = _draw(frame.height, MOST_PILES, self.seed, _REDUCE, bucket)
        order = in_bucket_order(piles, np.bincount(piles))
        # Without its name, which `gather` could take for a pattern.
        return pl.DataFrame([each.alias("").gather(order).alias(each.name) for each in frame])
