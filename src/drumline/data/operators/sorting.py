"""The range shuffle behind `sort`. A row's number breaks ties, so even one key is cut evenly."""

from contextlib import ExitStack
from dataclasses import dataclass
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.operators import codec
from drumline.data.operators.blocks import Broadcast
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.exchange import BucketRange, ReducerInput, Routed, Shuffled, rewrite
from drumline.data.operators.keys import scramble
from drumline.data.operators.steps import collect
from drumline.data.planner import sizes

ROW_NUMBER = "__drumline_row"
SAMPLES_PER_BUCKET = 64


@dataclass(frozen=True)
class SortOrder:
    """A total order of rows: by the keys, and then by row number."""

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

    def bounds(self, samples: pl.DataFrame, buckets: int) -> pl.DataFrame:
        samples = collect(self.sort(samples.lazy()))
        return samples[np.arange(1, buckets) * samples.height // buckets] if len(samples) else samples

    def buckets(self, frame: pl.DataFrame, bounds: pl.DataFrame) -> NDArray[Any]:
        """For each row, how many bounds are not after it.

        Binary searches go key by key, on the rows that have tied with a bound so far. A sort places the rest.
        """
        targets, unsure = np.zeros(frame.height, np.int64), np.arange(frame.height)
        first_ties = np.zeros(bounds.height, np.int64)  # For each bound, the first that has tied with it.
        for at, (name, *direction) in enumerate(zip(self.by, self.descending, self.nulls_last, strict=True)):
            if bounds.is_empty() or not len(unsure) or not _is_searchable(frame[name].dtype):
                break
            edges, is_all = _searchable(bounds[name]), len(unsure) == frame.height
            values = frame[name] if is_all else frame[name].gather(unsure)
            codes, width = _codes(edges, _searchable(values), *direction), 2 * bounds.height + 3
            of_bounds = first_ties * width + _codes(edges, edges, *direction)
            first_ties = _search(of_bounds, of_bounds)
            # The first key has so few codes that each is searched once.
            wanted = targets[unsure] * width + codes if at else np.arange(width)
            found = _search(of_bounds, wanted)
            is_tied = of_bounds.take(found, mode="clip") == wanted
            found, is_tied = (found, is_tied) if at else (found.take(codes), is_tied.take(codes))
            targets[slice(None) if is_all else unsure] = found
            unsure = unsure.compress(is_tied)
        if len(unsure):
            both = pl.concat([bounds, self.keys(frame)[unsure]]).lazy().with_row_index("__drumline_place")
            places = collect(self.sort(both).select("__drumline_place")).to_series().to_numpy()
            is_bound = places < bounds.height
            targets[unsure[places[~is_bound] - bounds.height]] = np.cumsum(is_bound)[~is_bound]
        return targets


def _searchable(column: pl.Series) -> pl.Series:
    """The same order, in a type that Polars can search."""
    return column.cast(pl.String) if isinstance(column.dtype, pl.Categorical) else column.to_physical()


def _is_searchable(dtype: pl.DataType) -> bool:
    return (
        dtype.is_numeric() or dtype.is_temporal() or dtype.base_type() in (pl.String, pl.Categorical, pl.Enum)
    )


def _codes(bounds: pl.Series, values: pl.Series, descending: bool, nulls_last: bool) -> NDArray[np.int64]:
    """Numbers in the values' order, where values that lie between the same two bounds are alike."""
    edges = bounds.drop_nulls().unique().sort()
    below, up_to = (edges.search_sorted(values, side).to_numpy() for side in ("left", "right"))
    codes = below.astype(np.int64) + up_to + 1
    null = 2 * len(edges) + 2
    codes = null - codes if descending else codes
    return np.where(values.is_null().to_numpy(), null * nulls_last, codes) if values.has_nulls() else codes


def _search(ascending: NDArray[np.int64], values: NDArray[np.int64]) -> NDArray[np.int64]:
    """As `np.searchsorted`, which takes four times as long."""
    return pl.Series(ascending).search_sorted(pl.Series(values), "left").to_numpy().astype(np.int64)


def sample_keys(order: SortOrder, one_in: int, context: Context, frames: Frames) -> Frames:
    for frame in frames:
        draws = scramble(frame[ROW_NUMBER].to_numpy().astype(np.uint64))
        yield order.keys(frame).filter(draws % np.uint64(one_in) == 0)


def choose_bounds(order: SortOrder, buckets: int, context: Context, frames: Frames) -> Frames:
    yield order.bounds(codec.merge(list(frames)), buckets)


def by_range(
    order: SortOrder, bounds: Broadcast, context: Context, frame: pl.DataFrame, count: int
) -> Routed:
    return frame.drop(ROW_NUMBER), order.buckets(frame, bounds.frame(context))


@dataclass(frozen=True)
class ReadRange:
    """Yields frames that need only be sorted one by one. A range too large for one is split by samples."""

    shuffled: Shuffled
    order: SortOrder

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        return in_ranges(self.shuffled.share(context, wanted), self.order)


def in_ranges(share: ReducerInput, order: SortOrder) -> Frames:
    """Splits a large share again, through the node's store. Rows keep their order within a frame."""
    if share.fits or (samples := _samples(share, order)).height < 2:
        yield share.whole()
        return
    count = min(sizes.ceil_div(share.size, sizes.BLOCK_BYTES // 2), sizes.MAX_FAN_OUT)
    bounds, numbered = order.bounds(samples, count), _Numbering()
    with ExitStack() as cleanup:
        split, by_bucket = rewrite(
            share, None, lambda frame, _: order.buckets(numbered(frame), bounds), count, cleanup
        )
        for run in sizes.runs(by_bucket.tolist(), sizes.BLOCK_BYTES):
            yield from in_ranges(split.narrowed(run, by_bucket), order)


def _samples(share: ReducerInput, order: SortOrder) -> pl.DataFrame:
    """About equally many of each frame, so that they go by bytes."""
    keys = map(order.keys, map(_Numbering(), share.frames()))
    steps = (each.gather_every(max(each.height // SAMPLES_PER_BUCKET, SAMPLES_PER_BUCKET)) for each in keys)
    return codec.merge(list(map(codec.detached, steps)))


class _Numbering:
    def __init__(self) -> None:
        self._rows = 0

    def __call__(self, frame: pl.DataFrame) -> pl.DataFrame:
        start, self._rows = self._rows, self._rows + frame.height
        return frame.hstack([pl.Series(ROW_NUMBER, np.arange(start, self._rows))])


def merge_all(context: Context, frames: Frames) -> Frames:
    if held := list(frames):
        yield codec.merge(held)
