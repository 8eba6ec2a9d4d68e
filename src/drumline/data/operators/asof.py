"""`join_asof` on the rows of both sides, sorted together by key and time and cut anywhere.

A row's match is the first or last right row of its own time, or of the nearest time before or after. So a
partition needs only a few right rows of the others, and Polars makes the same choice among those.
"""

from dataclasses import dataclass

import polars as pl

from drumline.data.logical.window_nodes import PLACE
from drumline.data.operators import codec
from drumline.data.operators.blocks import Broadcast
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.steps import Operation, collect
from drumline.data.operators.windows import Names, whole

_PARTITION = "__drumline_partition"
_NEAREST_ROWS = 4  # The first and last row of two times.


@dataclass(frozen=True)
class AsofJoin:
    """Left rows have a place and the `keys`, which are the right side's and end with its time."""

    join: Operation
    keys: Names
    left_names: dict[str, str]  # For each of the left side's keys, the column that holds it.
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
        left = frame.select(PLACE, *(pl.col(key).alias(name) for name, key in self.left_names.items()))
        joined = collect(self.join.apply(left.filter(~is_right).lazy(), right.lazy()))
        added = joined.get_columns()[left.width :]
        typed = zip(added, self.outputs.items(), strict=True)
        yield pl.DataFrame(
            [joined[PLACE], *(column.cast(dtype).alias(name) for column, (name, dtype) in typed)]
        )

    def _ends_of_runs(self, rows: pl.DataFrame) -> pl.DataFrame:
        run = pl.struct(self.keys).rle_id()
        return rows.filter(run.ne_missing(run.shift(1)) | run.ne_missing(run.shift(-1)))
