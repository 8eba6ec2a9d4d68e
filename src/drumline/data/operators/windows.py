"""Windows over rows that are sorted by key and order, and cut anywhere, even within a key.

A partition is one frame. It gets its neighbours' nearest rows, or one row of state from all earlier ones.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.logical.plan import Sort
from drumline.data.logical.window_functions import Running
from drumline.data.logical.window_nodes import PLACE, over
from drumline.data.operators import codec
from drumline.data.operators.blocks import BlockRef, Broadcast
from drumline.data.operators.context import Context, Frames, Reader
from drumline.data.operators.exchange import BucketRange, Routed, Shuffled
from drumline.data.operators.hot_keys import HotKey
from drumline.data.operators.keys import hash_keys
from drumline.data.operators.rolling import copies_windows, in_slices
from drumline.data.operators.sorting import merge_all
from drumline.data.operators.steps import collect

Names = tuple[str, ...]

_RUN = "__drumline_run"


def whole(frames: Frames) -> pl.DataFrame:
    return codec.merge(list(frames))


class SortKeyByKey(Sort):
    """A stable pass for each key, from the last. Logs that come in the order of time skip one."""

    operator = "sort"

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return frames[0].map_batches(self._sort)  # Its optimiser would make one sort of a lazy chain.

    def _sort(self, frame: pl.DataFrame) -> pl.DataFrame:
        order = None
        for name, descending, nulls_last in reversed(
            [*zip(self.by, self.descending, self.nulls_last, strict=True)]
        ):
            key = frame[name].alias("") if order is None else frame[name].alias("").gather(order)
            if (moves := stable_order(key, descending, nulls_last)) is not None:
                order = moves if order is None else order.gather(moves)
        return frame if order is None else frame[order]


def is_plain(dtype: pl.DataType) -> bool:
    return dtype.is_numeric() or dtype.is_temporal() or dtype == pl.String


def ends_in_order(by: Names, context: Context, frames: Frames) -> Frames:
    """The first and last row of these columns, if they have no null and ascend. Otherwise no rows."""
    rows, ascends = whole(frames)[list(by)], pl.lit(True)
    for name in reversed(by):
        later, earlier = pl.col(name).slice(1), pl.col(name).slice(0, rows.height - 1)
        ascends = (later > earlier) | (later == earlier) & ascends
    is_sorted = not any(each.has_nulls() for each in rows) and rows.select(ascends.all()).item()
    yield codec.detached(rows[[0, -1]] if is_sorted else rows.clear())


def stable_order(key: pl.Series, descending: bool = False, nulls_last: bool = False) -> pl.Series | None:
    """None if the values are seen to be in order. Polars' `arg_sort` may swap equal ones."""
    if is_plain(key.dtype) and not key.has_nulls() and key.is_sorted(descending=descending):
        return None
    rows = key.to_frame("key").with_row_index("row").lazy()
    rows = rows.sort("key", descending=descending, nulls_last=nulls_last, maintain_order=True)
    return collect(rows.select("row")).to_series()


def evaluate(frame: pl.DataFrame, keys: Names, expressions: Sequence[pl.Expr]) -> pl.DataFrame:
    """Each expression may read the earlier ones."""
    is_one_key = not keys or frame[list(keys)][[0, -1]].n_unique() == 1
    rows, runs = frame.rechunk().lazy(), [] if is_one_key else [_RUN]
    if not is_one_key:  # Polars then takes each group as a slice.
        key = pl.struct(keys) if len(keys) > 1 else pl.col(keys)
        rows = rows.with_columns(key.rle_id().set_sorted().alias(_RUN))
    for expression in expressions:
        if copies_windows(expression):
            frame = collect(rows)
            rows = frame.with_columns(in_slices(frame, runs, expression)).lazy()
        else:
            rows = rows.with_columns(over(expression, runs))
    return collect(rows.drop(_RUN, strict=False))


def has_key_of(row: pl.DataFrame, keys: Names) -> pl.Expr:
    return pl.all_horizontal(True, *(pl.col(key).eq_missing(pl.lit(row[key]).first()) for key in keys))


@dataclass(frozen=True)
class TimeSpan:
    ticks: pl.Expr  # Each row's time, as an integer.
    length: int
    ahead: int

    def note_neighbours(self, keys: Names, context: Context, ends: Frames) -> None:
        """A sink for each partition's first and last row. Notes the run of partitions that each one needs."""
        key = pl.struct(keys).rle_id() if keys else pl.lit(0)
        rows = whole(ends).select(key.alias("key"), self.ticks.alias("time")).rows()
        firsts, lasts, runs = rows[::2], rows[1::2], []
        start = stop = 0  # Neither moves back.
        for at, (first, last) in enumerate(zip(firsts, lasts, strict=True)):
            while start < at and not self._reaches(first, lasts[start], self.length):
                start += 1
            stop = max(stop, at + 1)
            while stop < len(firsts) and self._reaches(firsts[stop], last, self.ahead):
                stop += 1
            runs.append((start, stop))
        context.note(layout=msgspec.msgpack.encode(runs))

    @staticmethod
    def _reaches(later: tuple[Any, ...], earlier: tuple[Any, ...], length: int) -> bool:
        return later[0] == earlier[0] and None not in (*later, *earlier) and later[1] - earlier[1] <= length


def first_and_last(context: Context, frames: Frames) -> Frames:
    yield codec.detached(whole(frames)[[0, -1]])


def read_with_overlap(
    blocks: Reader,
    keys: Names,
    expressions: tuple[pl.Expr, ...],
    span: TimeSpan | None,
    context: Context,
    refs: Sequence[Sequence[BlockRef]],
) -> Frames:
    """Evaluates the expressions on a partition and the rows around it, and keeps the partition's rows."""
    before, rows, after = (whole(blocks(context, each)) for each in refs)
    before = before.filter(has_key_of(rows.head(1), keys))
    after = after.filter(has_key_of(rows.tail(1), keys))
    if span is not None:
        first, last = rows[[0, -1]].select(span.ticks).to_series()
        before = before.filter(span.ticks >= pl.lit(None if first is None else first - span.length))
        after = after.filter(span.ticks <= pl.lit(None if last is None else last + span.ahead))
    frame = evaluate(pl.concat([before, rows, after]), keys, expressions)
    yield frame.slice(before.height, rows.height)


@dataclass(frozen=True)
class RunningCalls:
    """Running results that go the same way. The state of each is its last value that is not null."""

    keys: Names
    reverse: bool
    calls: dict[str, tuple[Running, pl.Expr]]  # By name, with the operand in the type of the result.

    def last_states(self, context: Context, frames: Frames) -> Frames:
        """A partition's last key, and the states that its own rows leave."""
        rows = self._operands(whole(frames))
        rows = rows.filter(has_key_of(rows.tail(1), self.keys))

        def state(call: Running, name: str) -> pl.Expr:
            values, dtype = pl.col(name), rows.schema[name]
            if call.method == "cum_sum" and dtype in (pl.Int64, pl.UInt64):  # The same, and 25 times as fast.
                return pl.when(values.count() > 0).then(values.sum())
            return call.of(values).last(ignore_nulls=True)

        states = (state(call, name) for name, (call, _) in self.calls.items())
        yield codec.detached(
            collect(rows.rechunk().lazy().select(*(pl.col(key).last() for key in self.keys), *states))
        )

    def accumulate(self, context: Context, frames: Frames) -> Frames:
        """From the `last_states` of all partitions, the states after each."""
        states = self._run(self._directed(whole(frames)))
        yield self._directed(evaluate(states, self.keys, [pl.col(list(self.calls)).forward_fill()]))

    def resume(self, states: Broadcast, context: Context, frames: Frames) -> Frames:
        frame, previous = whole(frames), context.position + (1 if self.reverse else -1)
        state = states.frame(context).slice(max(previous, 0), int(previous >= 0))
        results = self._run(pl.concat([state, self._operands(frame)])).slice(state.height)
        yield frame.hstack(self._directed(results[list(self.calls)]))

    def _directed(self, frame: pl.DataFrame) -> pl.DataFrame:
        return frame.reverse() if self.reverse else frame

    def _operands(self, frame: pl.DataFrame) -> pl.DataFrame:
        operands = {name: operand for name, (_, operand) in self.calls.items()}
        return self._directed(collect(frame.lazy().select(*self.keys, **operands)))

    def _run(self, rows: pl.DataFrame) -> pl.DataFrame:
        return evaluate(rows, self.keys, [call.of(pl.col(name)) for name, (call, _) in self.calls.items()])


def count_repeats(context: Context, keys: Frames) -> None:
    """A sink. Notes how many rows equal an earlier one."""
    for hashes in (hash_keys(frame, None) for frame in merge_all(context, keys)):
        context.note(len(hashes) - pl.Series(hashes).n_unique())


@dataclass(frozen=True)
class ReadOverKeys:
    """For each row of a shuffle by key, its place and the aggregates of its key."""

    shuffled: Shuffled
    expressions: tuple[pl.Expr, ...]
    outputs: Names

    def __call__(self, context: Context, wanted: BucketRange) -> Frames:
        keys = self.shuffled.keys or ()
        for share in self.shuffled.share(context, wanted).by_keys(keys):
            if share.fits:
                rows = share.whole().rechunk().lazy()
                rows = rows.with_columns(over(each, keys) for each in self.expressions)
                yield collect(rows.select(PLACE, *self.outputs))
                continue
            groups = HotKey.of(share, keys).aggregate(self.expressions).lazy()
            for frame in share.frames():
                rows = frame.lazy().select(PLACE, *keys)
                rows = rows.join(groups, on=keys, nulls_equal=True, maintain_order="left")
                yield collect(rows.select(PLACE, *self.outputs))


def add_constants(values: Broadcast, names: Names, context: Context, frames: Frames) -> Frames:
    """Gives every row the values of a broadcast row."""
    row = values.frame(context)
    for frame in frames:
        yield frame.hstack([row[name].new_from_index(0, frame.height) for name in names])


def by_place(starts: NDArray[np.int64], context: Context, frame: pl.DataFrame, count: int) -> Routed:
    """Routes results to the partitions of the input that their rows came from."""
    return frame, pl.Series(starts).search_sorted(frame[PLACE], "right").to_numpy() - 1


def read_with_results(
    blocks: Reader, shuffled: Shuffled, context: Context, wanted: tuple[Sequence[BlockRef], BucketRange]
) -> Frames:
    """A partition of the input, beside the results that `by_place` sent it."""
    rows, results = whole(blocks(context, wanted[0])), shuffled.share(context, wanted[1]).whole()
    assert results.height == rows.height
    places = results[PLACE].to_numpy()
    yield rows.hstack(results.drop(PLACE)[inverse(places - places.min())])


def inverse(order: NDArray[np.integer]) -> pl.Series:
    """The order that undoes this one."""
    undoing = np.empty(len(order), np.uint32)
    undoing[order] = np.arange(len(order), dtype=np.uint32)
    return pl.Series(undoing)
