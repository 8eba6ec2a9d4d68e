"""The range shuffle behind `sort`. A row's number breaks ties, so even one key is cut evenly."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.engine import codec
from drumline.data.engine.operators.blocks import Broadcast
from drumline.data.engine.operators.context import Context, Frames
from drumline.data.engine.operators.exchange import BucketRange, Shuffled
from drumline.data.engine.operators.keys import scramble
from drumline.data.engine.operators.steps import collect

ROW_NUMBER = "__drumline_row"
SAMPLES_PER_BUCKET = 64


@dataclass(frozen=True)
class SortOrder:
    by: tuple[str, ...]
    descending: tuple[bool, ...]
    nulls_last: tuple[bool, ...]

    def keys(self, frame: pl.DataFrame) -> pl.DataFrame:
        return frame[list(dict.fromkeys([*self.by, ROW_NUMBER]))]

    def sort(self, keys: pl.LazyFrame) -> pl.LazyFrame:
        return keys.sort(
            [*self.by, ROW_NUMBER],
            descending=[*self.descending, False],
            nulls_last=[*self.nulls_last, False],
            maintain_order=True,
        )


@dataclass(frozen=True)
class Sample:
    order: SortOrder
    one_in: int

    def __call__(self, context: Context, frames: Frames) -> Frames:
        for frame in frames:
            draws = scramble(frame[ROW_NUMBER].to_numpy().astype(np.uint64))
            yield self.order.keys(frame).filter(draws % np.uint64(self.one_in) == 0)


@dataclass(frozen=True)
class ChooseBounds:
    order: SortOrder
    buckets: int

    def __call__(self, context: Context, frames: Frames) -> Frames:
        samples = collect(self.order.sort(codec.merge(list(frames)).lazy()))
        yield (
            samples[np.arange(1, self.buckets) * samples.height // self.buckets] if len(samples) else samples
        )


@dataclass(frozen=True)
class ByRange:
    order: SortOrder
    bounds: Broadcast

    def __call__(
        self, context: Context, frame: pl.DataFrame, count: int
    ) -> tuple[pl.DataFrame, NDArray[Any]]:
        bounds, keys = self.bounds.frame(context), self.order.keys(frame)
        targets = np.empty(frame.height, np.int64)
        unsure = np.arange(frame.height)
        first = keys[self.order.by[0]]
        if first.dtype.is_numeric() or first.dtype.is_temporal():
            targets, unsure = self._by_first_key(bounds[first.name], first)
        if len(unsure):
            both = pl.concat([bounds, keys[unsure]]).lazy().with_row_index("__drumline_place")
            places = collect(self.order.sort(both).select("__drumline_place")).to_series().to_numpy()
            is_bound = places < bounds.height
            targets[unsure[places[~is_bound] - bounds.height]] = np.cumsum(is_bound)[~is_bound]
        return frame.drop(ROW_NUMBER), targets

    def _by_first_key(self, bounds: pl.Series, keys: pl.Series) -> tuple[NDArray[Any], NDArray[Any]]:
        """A binary search places most rows. It is unsure of nulls, NaNs and rows that equal a bound."""
        values = keys.to_physical()
        edges = bounds.to_physical().drop_nulls()
        if values.dtype == pl.Int128 or values.dtype == pl.UInt128 or edges.is_empty():
            return np.empty(len(keys), np.int64), np.arange(len(keys))
        numbers, ascending = values.fill_null(0).to_numpy(), np.sort(edges.to_numpy())
        below = np.searchsorted(ascending, numbers)
        unsure = (ascending.take(below, mode="clip") == numbers) | (numbers != numbers)
        targets = len(ascending) - below if self.order.descending[0] else below
        if not self.order.nulls_last[0]:
            targets += bounds.null_count()
        return targets, np.flatnonzero(unsure | keys.is_null().to_numpy())


@dataclass(frozen=True)
class ReadRange:
    shuffled: Shuffled

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        yield self.shuffled.share(context, wanted).whole()


def merge_all(context: Context, frames: Frames) -> Frames:
    if held := list(frames):
        yield codec.merge(held)
