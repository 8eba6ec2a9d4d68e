"""Aggregates of a key whose rows do not fit in an executor.

The rows are copied apart by column, once, so that each aggregate reads only what it needs.
"""

import math
import uuid
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from itertools import chain
from typing import Any, Self, cast

import numpy as np
import polars as pl

from drumline.data.logical.expressions import narrowed
from drumline.data.operators import codec
from drumline.data.operators.batching import batched, handed_over, rebatched, transform
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.exchange import ReducerInput, subdivide
from drumline.data.operators.parcels import Locations, MapOutput
from drumline.data.operators.ranks import with_ranks
from drumline.data.operators.steps import aggregate, collect
from drumline.data.planner import aggregates, sizes
from drumline.data.planner.nested_aggregates import (
    Rank,
    filtered_rows,
    mode_operand,
    with_inner_values,
    without_ranks,
)
from drumline.protocol.store_messages import Keep
from drumline.storage.object_client import Buffer

PIVOTS = 1024
# Each frame is copied as a parcel for each set of columns. With so many sets, frames are joined first.
MANY_SETS = 32
_COUNT, _PLACE = "__drumline_count", "__drumline_place"

Names = tuple[str, ...]


class _SeveralKeysError(Exception):
    pass


@dataclass(frozen=True)
class _OneKeyInput(ReducerInput):
    """Rows that are taken to have one key. The first whole pass checks that."""

    keys: Names = ()
    unchecked: list[pl.DataFrame] = field(default_factory=list)  # The key, until that pass has ended.

    def frames(self) -> Frames:
        yield from transform(self._checked, super().frames())
        self.unchecked.clear()

    def _checked(self, frame: pl.DataFrame) -> pl.DataFrame:
        for key in self.unchecked:
            if collect(aggregate(self.keys, (), codec.merge([key, frame[key.columns]]).lazy())).height > 1:
                raise _SeveralKeysError
        return frame


@dataclass(frozen=True)
class HotKey:
    """The rows of one hash of the keys, which is nearly always one key."""

    share: ReducerInput
    keys: Names
    found: pl.DataFrame  # The distinct keys.

    @classmethod
    def of(cls, share: ReducerInput, keys: Names) -> Self:
        distinct = [_distinct(frame, keys) for frame in share.frames()]
        return cls(share, keys, _distinct(codec.merge(distinct), keys))

    @classmethod
    def aggregate_if_alone(
        cls, share: ReducerInput, keys: Names, expressions: Sequence[pl.Expr]
    ) -> pl.DataFrame | None:
        """None if the rows have several keys, which their first frame nearly always shows."""
        if (found := _distinct(next(share.frames()), keys)).height != 1:
            return None
        rows = _OneKeyInput(**vars(share), keys=keys, unchecked=[found])
        try:
            result = cls(rows, keys, found).aggregate(expressions)
            deque(rows.frames() if rows.unchecked else (), 0)  # No aggregate read the rows.
        except _SeveralKeysError:
            return None
        return result

    def aggregate(self, expressions: Sequence[pl.Expr]) -> pl.DataFrame:
        """The keys and their aggregates. Nothing stays in the store afterwards."""
        share, keys, found = self.share, self.keys, self.found
        is_alone = found.height == 1
        expressions = [one for each in expressions for one in aggregates.by_output(each, keys, share.schema)]

        def split(expression: pl.Expr) -> aggregates.Halves | None:
            return aggregates.split(keys, [expression], share.schema, is_alone, may_select=True)

        if is_alone:
            expressions, ranks = without_ranks(expressions, share.schema)
            if ranks:
                return self._with_ranks(expressions, ranks)
            expressions = with_inner_values(
                expressions, share.schema, lambda e: bool(split(e)), self.aggregate
            )
        splits = list(map(split, expressions))
        whole = {at: self._read_by(each, keys) for at, each in enumerate(expressions) if splits[at] is None}
        passes = [each for halves in splits if halves for each in halves.by_passes.values()]
        with ExitStack() as cleanup:
            wanted = [*whole.values(), *(self._read_by(aggregates.values_of(each)) for each in passes)]
            frames = share.frames()
            if len(wanted) >= MANY_SETS:
                frames = transform(pl.concat, batched(frames, sizes.FRAME_BYTES))
            copies = _copy_apart(share.context, frames, wanted, cleanup)
            partials = self._partials(splits, cleanup)
            columns = found.get_columns()
            for at, halves in enumerate(splits):
                column = mode_operand(expressions[at]) if halves is None and is_alone else None
                if column is not None and column not in keys:
                    modes = _modes(copies[whole[at]], column)
                    result = self._of(
                        found.join(modes, how="cross", maintain_order="right"), [expressions[at]]
                    )
                elif halves is None:  # Polars needs all of its values at once.
                    # The first rows keep the group in being.
                    test = filtered_rows(expressions[at], share.schema) if is_alone else pl.lit(True)
                    test |= pl.int_range(pl.len()) == 0
                    rows = codec.merge([codec.detached(f.filter(test)) for f in copies[whole[at]].frames()])
                    result = self._of(rows, [expressions[at]])
                else:
                    statistics = {
                        name: pl.lit(
                            _statistic(copies[self._read_by(aggregates.values_of(each))], each)
                        ).first()
                        for name, each in halves.by_passes.items()
                    }
                    result = self._of(partials(at).with_columns(**statistics), halves.merge)
                columns += codec.detached(result).get_columns()[len(keys) :]
        return codec.side_by_side(columns)

    def _with_ranks(self, expressions: Sequence[pl.Expr], ranks: dict[str, Rank]) -> pl.DataFrame:
        share = self.share
        with ExitStack() as cleanup:
            for name, rank in ranks.items():
                share = with_ranks(
                    share, name, rank, lambda frames: _kept(self.share.context, frames, cleanup)
                )
            return HotKey(share, self.keys, self.found).aggregate(expressions)

    def _of(self, rows: pl.DataFrame, expressions: Sequence[pl.Expr]) -> pl.DataFrame:
        return collect(aggregate(self.keys, expressions, rows.rechunk().lazy()))

    def _read_by(self, expression: pl.Expr, keys: Names = ()) -> Names:
        return tuple(narrowed(self.share.schema, expression, keys) or ())

    def _partials(
        self, splits: Sequence[aggregates.Halves | None], cleanup: ExitStack
    ) -> Callable[[int], pl.DataFrame]:
        """Makes all aggregates' partials in one pass, and gives them for one aggregate at a time."""
        named = {
            at: {f"__drumline_{at}.{number}": each for number, each in enumerate(halves.partial)}
            for at, halves in enumerate(splits)
            if halves
        }
        expressions = [each.alias(name) for own in named.values() for name, each in own.items()]
        if not expressions:
            return lambda at: self.found
        frames = (self._of(frame, expressions) for frame in self.share.frames())
        wanted = [(*self.keys, *own) for own in named.values()]
        copies = _copy_apart(self.share.context, frames, wanted, cleanup)

        def partials_of(at: int) -> pl.DataFrame:
            rows = codec.merge(list(map(codec.detached, copies[*self.keys, *named[at]].frames())))
            return rows.rename({name: each.meta.output_name() for name, each in named[at].items()})

        return partials_of


def _distinct(rows: pl.DataFrame, keys: Names) -> pl.DataFrame:
    return codec.detached(collect(aggregate(keys, (), rows[list(keys)].rechunk().lazy())))


def _copy_apart(
    context: Context, frames: Frames, wanted: Iterable[Names], cleanup: ExitStack
) -> dict[Names, ReducerInput]:
    """Stores the frames on this node, with a bucket for each set of columns."""
    store, group = context.store, context.task.group
    outputs: dict[Names, list[MapOutput]] = {names: [] for names in wanted}
    coders: dict[Names, codec.Codec] = {}
    read, stored = list(dict.fromkeys(chain.from_iterable(outputs))), list[str]()
    total_bytes = dict.fromkeys(outputs, 0)
    cleanup.callback(store.delete, stored)
    for frame in frames if outputs else ():
        if frame.is_empty():
            continue
        buckets: dict[int, Buffer] = {}
        key, held_bytes = "", 0
        coders = coders or {names: codec.codec_for(frame[list(names)]) for names in outputs}
        # One conversion for all sets, since the calls for each would grow with the square of the width.
        whole = codec.codec_for(frame := frame[read])
        table = whole.portable(frame).to_arrow()
        for bucket, (names, coder) in enumerate(coders.items()):
            [batch] = table.select(names).combine_chunks().to_batches()
            buckets[bucket] = parcel = batch.serialize()
            key, held_bytes = key or f"scratch.{uuid.uuid4().hex}", held_bytes + parcel.size
            outputs[names].append(MapOutput(key, store.address, coder.id))
            total_bytes[names] += parcel.size
            if held_bytes > sizes.BLOCK_BYTES or bucket == len(outputs) - 1:  # Sets may overlap many times.
                stored.append(f"{group}/{key}")
                store.put_buckets(stored[-1], buckets, Keep.INTERMEDIATE, context.compresses)
                buckets, key, held_bytes = {}, "", 0
        del frame, table, batch
    return {
        names: ReducerInput(
            context, coders[names].schema, Locations(group, own), at, at + 1, total_bytes[names]
        )
        for at, (names, own) in enumerate(outputs.items())
    }


def _kept(context: Context, frames: Frames, cleanup: ExitStack) -> ReducerInput:
    """Stores all columns of some frames on this node."""
    names = tuple((first := [next(frames)])[0].columns)
    return _copy_apart(context, chain(handed_over(first), frames), [names], cleanup)[names]


def _modes(share: ReducerInput, column: str) -> pl.DataFrame:
    """The commonest values, once each and in the order of their first rows, which has the same `mode`."""
    count, place = pl.col(_COUNT), pl.col(_PLACE)

    def tallied(rows: pl.DataFrame) -> pl.DataFrame:
        return collect(aggregate([column], [count.sum(), place.min()], rows.lazy()))

    def tallies() -> Frames:
        start = 0
        for frame in rebatched(share.frames(), sizes.BLOCK_BYTES // 2):  # Groups take many times their rows.
            places = pl.int_range(start, start := start + frame.height, eager=True).alias(_PLACE)
            yield tallied(frame[[column]].with_columns(pl.lit(1, pl.Int64).alias(_COUNT), places))

    def leaders(copy: ReducerInput) -> Frames:
        for [part] in subdivide([copy], [(column,)], lambda sides: sides[0].size <= sizes.BLOCK_BYTES):
            yield tallied(part.whole()).filter(count == count.max())

    with ExitStack() as cleanup:
        # Stored, because all values of a part may tie and still lose to one in a later part.
        kept = _kept(share.context, leaders(_kept(share.context, tallies(), cleanup)), cleanup)
        most = max(frame.select(count.max().fill_null(0)).item() for frame in kept.frames())
        best = pl.concat(codec.detached(frame.filter(count == most)) for frame in kept.frames())
    return best.sort(place)[[column]]


def _statistic(share: ReducerInput, wanted: aggregates.DistinctCount | aggregates.Quantile) -> pl.Series:
    if isinstance(wanted, aggregates.Quantile):
        return _quantile(share, wanted)
    if wanted.in_lists:
        with ExitStack() as cleanup:
            values = (frame.select(aggregates.values_of(wanted)) for frame in share.frames())
            flat = _kept(share.context, values, cleanup)
            return _statistic(flat, aggregates.DistinctCount(wanted.column))
    count = 0
    for [part] in subdivide([share], [(wanted.column,)], lambda sides: sides[0].fits):
        distinct = (frame[[wanted.column]].unique() for frame in part.frames())
        count += codec.merge(list(distinct if part.fits else map(codec.detached, distinct))).n_unique()
    return pl.Series([count], dtype=pl.get_index_type() if count < 2**32 else pl.Int64)  # Checked by a cast.


def _quantile(share: ReducerInput, wanted: aggregates.Quantile) -> pl.Series:
    """Finds the two values around it. Polars then interpolates them, so that types and rules are its own."""

    held = [share.whole()] if share.fits else None

    def values() -> Iterator[pl.Series]:
        return (frame.select(wanted.values).to_series().drop_nulls() for frame in held or share.frames())

    around, place = pl.DataFrame(schema=share.schema).select(wanted.values).to_series(), 0.0
    if count := sum(map(len, values())):
        place = (count - 1) * wanted.fraction
        ranks = sorted({math.floor(place), math.ceil(place)})
        if count * 16 <= sizes.FRAME_BYTES:  # One sort gives both.
            around = (
                codec.merge([codec.detached(each.to_frame()) for each in values()]).to_series().sort()[ranks]
            )
        else:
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
