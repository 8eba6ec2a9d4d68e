"""`join_asof` with a broadcast right side, or on both sides sorted together and cut anywhere.

A row's match is the first or last right row of its own time, or of the nearest time before or after. So a
partition needs only a few right rows of the others, and Polars makes the same choice among those.
"""

from dataclasses import dataclass
from functools import partial

import polars as pl

from drumline.data.logical.window_nodes import PLACE, over
from drumline.data.operators import codec
from drumline.data.operators.batching import flat_map, rebatched, transform
from drumline.data.operators.blocks import Broadcast
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.steps import Operation, collect
from drumline.data.operators.windows import Names, inverse, stable_order, whole
from drumline.data.planner import sizes

_PARTITION = "__drumline_partition"
_EARLIER, _LATER = "__drumline_earlier", "__drumline_later"  # The nearest other times of a right row's key.
_NEAREST_ROWS = 4  # The first and last row of two times.


@dataclass(frozen=True)
class AsofJoin:
    """Left rows have a place and the `keys`, which are the right side's and end with its time."""

    join: Operation
    keys: Names
    left_keys: dict[str, pl.Expr]  # By their own names, in the types of the right side's.
    outputs: dict[str, pl.DataType]  # The added columns, as they are named beside all of the left side's.

    def outer_rows(self, context: Context, frames: Frames) -> Frames:
        """The right rows of a partition that another may need."""
        right = whole(frames).filter(pl.col(PLACE).is_null()).drop(PLACE)
        run = pl.struct(self.keys).rle_id().cast(pl.Int64)
        rows = self._ends_of_runs(right.filter((run < 2) | (run > run.max() - 2)))
        yield codec.detached(rows.with_columns(pl.lit(context.position, pl.Int64).alias(_PARTITION)))

    def merge_outer_rows(self, context: Context, frames: Frames) -> Frames:
        yield self._ends_of_runs(whole(frames))

    def match(self, outer_rows: Broadcast, context: Context, frames: Frames) -> Frames:
        frame, outer = whole(frames), outer_rows.frame(context)
        start, stop = outer[_PARTITION].search_sorted(pl.Series([context.position, context.position + 1]))
        outer, is_right = outer.drop(_PARTITION), frame[PLACE].is_null()
        before, after = outer.head(start).tail(_NEAREST_ROWS), outer.slice(stop, _NEAREST_ROWS)
        right = pl.concat([before, frame.drop(PLACE).filter(is_right), after], rechunk=True)
        left = frame.select(
            PLACE, *(pl.col(key).alias(name) for name, key in zip(self.left_keys, self.keys, strict=True))
        )
        left = left.filter(~is_right)
        yield left[[PLACE]].hstack(self._added(left, right))

    def sort_whole_side(self, context: Context, frames: Frames) -> Frames:
        *by, on = self.keys
        time = pl.nth(0)
        right = whole(frames).drop_nulls(pl.selectors.by_name(self.keys))
        right = right if (order := stable_order(right[on])) is None else right[order]
        keys = right[[on, *by]].rename(dict(zip([on, *by], map(str, range(len(self.keys))), strict=True)))
        earlier, later = (pl.when(time.shift(step) != time).then(time.shift(step)) for step in (1, -1))
        nearest = {_EARLIER: earlier.forward_fill(), _LATER: later.backward_fill()}
        yield right.hstack(keys.select(over(e, keys.columns[1:]).alias(name) for name, e in nearest.items()))

    def match_whole_side(self, side: Broadcast, context: Context, frames: Frames) -> Frames:
        right = side.frame(context)
        most_rows = sizes.ceil_div(sizes.FRAME_BYTES * max(right.height, 1), max(codec.size_of(right), 1))
        if len(self.keys) > 1 and codec.size_of(right) > sizes.MIB:  # Each frame may pay for all of it.
            frames = rebatched(frames, sizes.FRAME_BYTES)
        parts = flat_map(lambda frame: frame.iter_slices(most_rows) if frame.height else [frame], frames)
        return transform(partial(self._with_matches, right), parts)

    def _with_matches(self, right: pl.DataFrame, frame: pl.DataFrame) -> pl.DataFrame:
        left = frame.select(**self.left_keys)
        order = stable_order(left[:, -1])
        left = left if order is None else left[order]
        if len(self.keys) > 1 and (times := left[:, -1].drop_nulls()).len():
            # Polars groups the right side anew for each frame, so it gets only the rows that can match.
            first, last = times.head(1), times.tail(1)
            right = right.filter(
                (right[_LATER] >= first).fill_null(True) & (right[_EARLIER] <= last).fill_null(True)
            )
        added = self._added(left, right.drop(_EARLIER, _LATER))
        return frame.hstack(added if order is None else added[inverse(order.to_numpy())])

    def _added(self, left: pl.DataFrame, right: pl.DataFrame) -> pl.DataFrame:
        added = collect(self.join.apply(left.lazy(), right.lazy())).get_columns()[left.width :]
        typed = zip(added, self.outputs.items(), strict=True)
        return pl.DataFrame({name: column.cast(dtype) for column, (name, dtype) in typed})

    def _ends_of_runs(self, rows: pl.DataFrame) -> pl.DataFrame:
        run = pl.struct(self.keys).rle_id()
        return rows.filter(run.ne_missing(run.shift(1)) | run.ne_missing(run.shift(-1)))
