"""`group_by` and `unique` on each side of their shuffle."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl

from drumline.data.logical.expressions import check_aggregates
from drumline.data.operators import codec
from drumline.data.operators.batching import batched, flat_map, handed_over, transform
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.exchange import BucketRange, Keys, Shuffled
from drumline.data.operators.hot_keys import HotKey
from drumline.data.operators.keys import hash_keys
from drumline.data.operators.steps import Fused, aggregate, collect
from drumline.data.operators.sums import Sums
from drumline.data.planner import sizes

SAMPLED_RUNS, RUN_ROWS = 32, 64  # Runs, because equal keys are often neighbours.
HELD_GROUP_BYTES = 24 * sizes.MIB  # With a frame and its copies, that fills an executor.


@dataclass(frozen=True)
class Grouping:
    """Aggregates a frame as `Sums` where it can. Polars takes the other frames, and reports any error."""

    sums: Sums | None
    general: Fused

    def results(self, frame: pl.DataFrame) -> Frames:
        summed = self.sums(frame) if self.sums else None
        return self.general.results(frame) if summed is None else handed_over([summed])


@dataclass(frozen=True)
class Combine:
    """Shrinks each frame before the shuffle, unless its keys hardly repeat."""

    keys: Keys
    shrink: Fused | Grouping
    otherwise: Fused

    def __call__(self, context: Context, frames: Frames) -> Frames:
        return flat_map(self.results, frames)

    def results(self, frame: pl.DataFrame) -> Frames:
        return (self.otherwise if self._is_futile(frame) else self.shrink).results(frame)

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
        return flat_map(self._results, batched(frames, sizes.FRAME_BYTES))

    def _results(self, batch: list[pl.DataFrame]) -> Frames:
        return handed_over(batch) if len(batch) == 1 else self.combine.results(_merged(batch))


@dataclass(frozen=True)
class Accumulate:
    """Merges what `Combine` made of any number of frames into one, as long as the groups stay few."""

    shrink: Grouping

    def __call__(self, context: Context, frames: Frames) -> Frames:
        held: list[pl.DataFrame] = []
        for batch in batched(frames, sizes.FRAME_BYTES):
            if sum(map(codec.size_of, held)) > HELD_GROUP_BYTES or (
                held and held[0].schema != batch[0].schema
            ):
                yield from handed_over(held)
            held += handed_over(batch)
            if len(held) > 1:
                held += self.shrink.results(_merged(held))
        yield from handed_over(held)


def _merged(batch: list[pl.DataFrame]) -> pl.DataFrame:
    """Empties the list by columns, so that each takes the memory that the last one's parts have left."""
    columns = list(zip(*(frame.get_columns() for frame in handed_over(batch)), strict=True))
    return codec.side_by_side(pl.concat(parts, rechunk=True) for parts in handed_over(columns))


def note_shrinking(merge: Accumulate, context: Context, frames: Frames) -> None:
    """Notes how many rows there are before merging, and then after."""
    heights = []

    def counted(frame: pl.DataFrame) -> pl.DataFrame:
        heights.append(frame.height)
        return frame

    after = sum(map(len, merge(context, transform(counted, frames))))
    context.note(sum(heights))
    context.note(after)


def check_types(aggregates: tuple[pl.Expr, ...], context: Context, frames: Frames) -> Frames:
    """Checks the aggregates against the first rows, whose types were not known when the plan was built."""
    checked = None
    for frame in frames:
        if frame.height and frame.schema != checked:
            check_aggregates("group_by", aggregates, checked := frame.schema)
        yield frame


def aggregate_each_row(
    keys: Sequence[str], expressions: Sequence[pl.Expr], rows: pl.LazyFrame
) -> pl.LazyFrame:
    """What `aggregate` gives if no key repeats, without hashing any."""
    groups = rows.with_row_index("__drumline_group").group_by("__drumline_group", maintain_order=True)
    return groups.agg(pl.selectors.by_name(keys).first(), *expressions).drop("__drumline_group")


def _is_end(keys: Keys, schema: pl.Schema) -> pl.Expr:
    key = pl.all() if keys is None else pl.selectors.by_name(keys).as_expr()
    dtype = schema.get(keys[0]) if keys and len(keys) == 1 else None
    if not (dtype and (dtype.is_integer() or dtype == pl.String)):  # A struct takes three times as long.
        key = pl.struct(key)
    return key.is_first_distinct() | key.is_last_distinct()


def first_and_last(keys: Keys, rows: pl.LazyFrame) -> pl.LazyFrame:
    """Of each key. Two rows are enough to show that it repeats."""
    return rows.filter(_is_end(keys, rows.collect_schema()))


@dataclass(frozen=True)
class ReadCandidates:
    """All rows of each key, or for a large key the first and last of each frame, which decide `unique`."""

    shuffled: Shuffled

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        keys = self.shuffled.keys
        for share in self.shuffled.share(context, wanted).by_keys(keys):
            if share.fits:
                yield share.whole()
                continue
            yield codec.merge(
                [codec.detached(frame.filter(_is_end(keys, frame.schema))) for frame in share.frames()]
            )


@dataclass(frozen=True)
class ReadAggregates:
    """One row for each key."""

    shuffled: Shuffled
    expressions: tuple[pl.Expr, ...]
    sums: Sums | None = None

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        keys = self.shuffled.keys or ()
        whole = self.shuffled.share(context, wanted)
        is_large = not whole.fits
        if is_large and (lone := HotKey.aggregate_if_alone(whole, keys, self.expressions)) is not None:
            yield lone
            return
        for share in whole.by_keys(keys):
            if share.fits:
                yield self._aggregate(keys, share.whole())
            else:
                yield HotKey.of(share, keys).aggregate(self.expressions)

    def _aggregate(self, keys: Sequence[str], frame: pl.DataFrame) -> pl.DataFrame:
        if self.sums and (summed := self.sums(frame)) is not None:
            return summed
        return collect(aggregate(keys, self.expressions, frame.rechunk().lazy()))
