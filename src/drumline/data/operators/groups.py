"""`group_by` and `unique` on each side of their shuffle. A key too large to hold is read in passes."""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any, cast

import numpy as np
import polars as pl

from drumline.data.logical.expressions import check_aggregates, column_names
from drumline.data.operators import codec
from drumline.data.operators.batching import batched
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.exchange import BucketRange, Keys, Share, Shuffled, subdivide
from drumline.data.operators.keys import hash_keys
from drumline.data.operators.steps import Fused, aggregate, collect
from drumline.data.planner import aggregates, sizes
from drumline.data.planner.features import Feature

PIVOTS = 1024
SAMPLED_RUNS, RUN_ROWS = 32, 64  # Runs, because equal keys are often neighbours.


@dataclass(frozen=True)
class Combine:
    """Shrinks each frame before the shuffle, unless its keys hardly repeat."""

    keys: Keys
    shrink: Fused
    otherwise: Fused

    def __call__(self, context: Context, frames: Frames) -> Frames:
        for frame in frames:
            yield from (self.otherwise if self._is_futile(frame) else self.shrink)(context, iter([frame]))

    def _is_futile(self, frame: pl.DataFrame) -> bool:
        sampled = SAMPLED_RUNS * RUN_ROWS
        if frame.height < 8 * sampled or not set(self.keys or ()) <= set(frame.columns):
            return False
        starts = np.arange(SAMPLED_RUNS) * (frame.height // SAMPLED_RUNS)
        sample = frame[list(self.keys or frame.columns)][(starts[:, None] + np.arange(RUN_ROWS)).ravel()]
        repeats = sampled - pl.Series(hash_keys(sample, self.keys)).n_unique()
        # Each repeat among the sample's pairs of rows stands for this many in the frame's.
        return repeats * (frame.height / sampled) ** 2 < frame.height / 8


@dataclass(frozen=True)
class Recombine:
    """Shrinks what `Combine` made of several frames again, a frame's worth at a time.

    It sees all partitions of a task, or in a shuffle's second pass one bucket of many maps. The plan fixes
    both, so no placement changes a sum.
    """

    combine: Combine

    def __call__(self, context: Context, frames: Frames) -> Frames:
        for batch in batched(frames, sizes.FRAME_BYTES):
            yield from self.combine(context, iter([codec.merge(batch)])) if len(batch) > 1 else batch


@dataclass(frozen=True)
class CheckTypes:
    """Checks the aggregates against the first rows, whose types were not known when the plan was built."""

    aggregates: tuple[pl.Expr, ...]

    def __call__(self, context: Context, frames: Frames) -> Frames:
        checked = None
        for frame in frames:
            if frame.height and frame.schema != checked:
                check_aggregates("group_by", self.aggregates, checked := frame.schema)
            yield frame


def aggregate_each_row(
    keys: Sequence[str], expressions: Sequence[pl.Expr], rows: pl.LazyFrame
) -> pl.LazyFrame:
    """What `aggregate` gives if no key repeats, without hashing any."""
    groups = rows.with_row_index("__drumline_group").group_by("__drumline_group", maintain_order=True)
    return groups.agg(pl.selectors.by_name(keys).first(), *expressions).drop("__drumline_group")


def _parts(share: Share, keys: Keys) -> Iterator[Share]:
    """Each fits in a frame, or has a single hash of the keys."""
    return (part for [part] in subdivide([share], [keys], lambda sides: sides[0].fits))


@dataclass(frozen=True)
class ReadCandidates:
    """All rows of each key, or for a large key the first and last of each frame, which decide `unique`."""

    shuffled: Shuffled

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        keys = self.shuffled.keys
        for share in _parts(self.shuffled.share(context, wanted), keys):
            if share.fits:
                yield share.whole()
                continue
            key = pl.struct(pl.all() if keys is None else pl.selectors.by_name(keys))
            is_end = key.is_first_distinct() | key.is_last_distinct()
            yield codec.merge([codec.detached(frame.filter(is_end)) for frame in share.frames()])


@dataclass(frozen=True)
class ReadAggregates:
    """One row for each key."""

    shuffled: Shuffled
    expressions: tuple[pl.Expr, ...]

    @property
    def _keys(self) -> tuple[str, ...]:
        assert self.shuffled.keys is not None
        return self.shuffled.keys

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        for share in _parts(self.shuffled.share(context, wanted), self._keys):
            if share.fits:
                yield self._aggregate(share.whole(), self.expressions)
                continue
            keys = self._aggregate(self._by_frame(share, ()), ())
            columns = [self._of_large_key(share, each, keys.height == 1) for each in self.expressions]
            yield keys.hstack([column for each in columns for column in each.get_columns()[keys.width :]])

    def _aggregate(self, rows: pl.DataFrame, expressions: tuple[pl.Expr, ...]) -> pl.DataFrame:
        return collect(aggregate(self._keys, expressions, rows.rechunk().lazy()))

    def _by_frame(self, share: Share, expressions: tuple[pl.Expr, ...]) -> pl.DataFrame:
        return codec.merge([codec.detached(self._aggregate(frame, expressions)) for frame in share.frames()])

    def _of_large_key(self, share: Share, expression: pl.Expr, is_alone: bool) -> pl.DataFrame:
        """Unless the key `is_alone`, another one has the same hash."""
        may_select = Feature.BOUNDED_FRAMES in share.context.features
        halves = aggregates.split(self._keys, [expression], share.schema, is_alone, may_select)
        if halves is None:
            # Polars needs all of its values at once, but not the other columns.
            used = column_names([expression])
            names = [name for name in share.schema if used is None or name in used or name in self._keys]
            frames = [codec.detached(frame[names]) for frame in share.frames()]
            return self._aggregate(codec.merge(frames), (expression,))
        statistics = {
            name: pl.lit(_statistic(share, each)).first() for name, each in halves.by_passes.items()
        }
        return self._aggregate(self._by_frame(share, halves.partial).with_columns(**statistics), halves.merge)


def _statistic(share: Share, wanted: aggregates.DistinctCount | aggregates.Quantile) -> pl.Series:
    if isinstance(wanted, aggregates.Quantile):
        return _quantile(share, wanted)
    count = 0
    for part in _parts(replace(share, one_key=False), (wanted.column,)):
        distinct = (frame[[wanted.column]].unique() for frame in part.frames())
        count += codec.merge(list(distinct if part.fits else map(codec.detached, distinct))).n_unique()
    return pl.Series([count], dtype=pl.get_index_type())


def _quantile(share: Share, wanted: aggregates.Quantile) -> pl.Series:
    """Finds the two values around it. Polars then interpolates them, so that types and rules are its own."""

    def values() -> Iterator[pl.Series]:
        return (frame.select(wanted.values).to_series().drop_nulls() for frame in share.frames())

    around, place = pl.DataFrame(schema=share.schema).select(wanted.values).to_series(), 0.0
    if count := sum(map(len, values())):
        place = (count - 1) * wanted.fraction
        ranks = sorted({math.floor(place), math.ceil(place)})
        around = pl.concat(_at_rank(values, count, rank) for rank in ranks)
    value = pl.col("value")
    result = value.median() if wanted.method is None else value.quantile(place % 1, cast(Any, wanted.method))
    # In a group, as the other keys are. The null makes sure that there is one.
    rows = around.extend_constant(None, 1).to_frame("value").with_columns(key=0)
    return collect(aggregate(["key"], [result], rows.lazy()))["value"]


def _at_rank(values: Callable[[], Iterator[pl.Series]], count: int, rank: int) -> pl.Series:
    """Quickselect with many pivots: each round keeps only the values between two of them."""
    low = high = None

    def remaining() -> Iterator[pl.Series]:
        for each in values():
            each = each if low is None else each.filter(each > low)
            yield each if high is None else each.filter(each < high)

    while True:
        step = 1 if count * 16 <= sizes.FRAME_BYTES else max(count // PIVOTS, 2)
        samples = [codec.detached(each.gather_every(step).to_frame()) for each in remaining()]
        pivots = codec.merge(samples).to_series().sort()
        if step == 1:
            return pivots[rank : rank + 1]
        # An odd cell counts the values that equal a pivot, and an even one those between two pivots.
        pivots = pivots.unique().sort()
        cells = np.zeros(2 * len(pivots) + 1, np.int64)
        for each in remaining():
            places = pivots.search_sorted(each, "left") + pivots.search_sorted(each, "right")
            cells += np.bincount(places.to_numpy(), minlength=len(cells))
        cell = int(np.searchsorted(np.cumsum(cells), rank, "right"))
        at, is_pivot = divmod(cell, 2)
        if is_pivot:
            return pivots[at : at + 1]
        low = pivots[at - 1 : at] if at else low
        high = pivots[at : at + 1] if at < len(pivots) else high
        count, rank = int(cells[cell]), rank - int(cells[:cell].sum())
