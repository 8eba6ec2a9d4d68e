"""Exponentially weighted means of sorted rows that are cut anywhere.

Polars computes a partition's means as if its key began there. The rows before it then count as one value,
whose share fades as that of the partition's first value does. See journal/long-windows.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

import polars as pl

from drumline.data.logical.trees import Tree, from_tree, to_tree
from drumline.data.logical.window_functions import ticks_in
from drumline.data.logical.window_nodes import call_of, name_of
from drumline.data.operators import codec
from drumline.data.operators.blocks import Broadcast
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.windows import Names, evaluate, has_key_of, whole

_VALUE, _CLOCK = pl.col("value"), pl.col("clock")
_PAST = {"mean": pl.Float64, "weight": pl.Float64, "clock": pl.Int64, "count": pl.Int64}


@dataclass(frozen=True)
class DecayingMean:
    keys: Names
    call: pl.Expr
    function: Tree  # With `min_samples` left at 1.
    options: dict[str, Any]
    clock: pl.Expr | None  # Otherwise it counts rows.
    starts: Sequence[int]  # Each partition's first row number.

    @classmethod
    def of(cls, keys: Names, call: pl.Expr, rows: pl.LazyFrame, starts: Sequence[int]) -> Self:
        function = to_tree(call)["Alias"][0]["Function"]["function"]
        if "EwmMean" in function:
            options = function["EwmMean"]["options"]
            return cls(
                keys, call, {"EwmMean": {"options": options | {"min_samples": 1}}}, options, None, starts
            )
        time = call_of(call)[1][1]
        [dtype] = rows.select(time).collect_schema().dtypes()
        dtype = pl.Datetime("us") if dtype == pl.Date else dtype
        ticks = ticks_in(half_life := function["EwmMeanBy"]["half_life"], dtype)
        half_life |= {"weeks": 0, "days": 0, "nsecs": ticks, "parsed_int": True}
        return cls(keys, call, function, {"half_life": ticks}, time.cast(dtype).cast(pl.Int64), starts)

    def _own(self, frame: pl.DataFrame, is_wanted: pl.Expr, position: int) -> pl.DataFrame:
        """For these rows of one key: their own means, and the shares of their first and last value."""
        clock = pl.int_range(pl.len()) + self.starts[position] if self.clock is None else self.clock
        value = pl.when(clock.is_not_null()).then(call_of(self.call)[1][0].cast(pl.Float64))
        rows = frame.select(value=value, clock=clock, is_wanted=is_wanted).filter("is_wanted")
        count = _VALUE.is_not_null().cum_sum().cast(pl.Int64)

        def mean(values: pl.Expr) -> pl.Expr:
            inputs = [
                pl.when(_VALUE.is_not_null()).then(values.cast(pl.Float64)),
                *[_CLOCK] * (self.clock is not None),
            ]
            return from_tree({"Function": {"input": list(map(to_tree, inputs)), "function": self.function}})

        shares = {"first": mean(count == 1), "last": mean(count == count.last())}
        return rows.select(_VALUE, _CLOCK, count=count, mean=mean(_VALUE), **shares)

    def _blend(
        self, past: dict[str, Any], value: float, clock: int, mean: Any, share: Any
    ) -> tuple[Any, Any]:
        """The means with the past in them, and its weight over that of their own values."""
        steps = 1 if self.options.get("ignore_nulls") else clock - past["clock"]
        if self.clock is not None:
            return mean + share * 0.5 ** (steps / self.options["half_life"]) * (past["mean"] - value), 0
        left = (1 - (alpha := self.options["alpha"])) ** steps
        if not self.options["adjust"]:
            return mean + share * left / (left + alpha) * (past["mean"] - value), 0
        weight = share * (left * past["weight"])
        return (mean + weight * past["mean"]) / (1 + weight), weight

    def ends(self, context: Context, frames: Frames) -> Frames:
        """A partition's last key, and the first and last of its rows that have values."""
        frame = whole(frames)
        rows = self._own(frame, has_key_of(frame.tail(1), self.keys), context.position).drop_nulls("value")
        ends = rows.select(head=pl.struct(pl.all()).first(), tail=pl.struct(pl.all()).last())
        yield codec.detached(
            ends.with_columns(frame.tail(1).select(*self.keys, __drumline_any=True).to_struct("key"))
        )

    def accumulate(self, context: Context, frames: Frames) -> Frames:
        """From the `ends` of all partitions, the past after each."""
        ends, found, past, before = whole(frames), [], None, None
        for head, tail, key in ends.with_columns(pl.col("key").rle_id()).rows():
            past, before = past if key == before else None, key
            if head is not None:
                mean, weight, count = tail["mean"], 0, tail["count"] + (past["count"] if past else 0)
                if past:
                    mean, weight = self._blend(past, head["value"], head["clock"], mean, tail["first"])
                total = (1 + weight) / tail["last"] if self.options.get("adjust") else 1.0
                past = {"mean": mean, "weight": total, "clock": tail["clock"], "count": count}
            found.append(past)
        yield ends.select("key", past=pl.Series(found, dtype=pl.Struct(_PAST)))

    def resume(self, pasts: Broadcast, context: Context, frames: Frames) -> Frames:
        frame, at = whole(frames), context.position
        means = evaluate(frame, self.keys, [self.call])[name_of(self.call)]
        if at and (past := (before := pasts.frame(context)[at - 1])["past"][0]):
            rows = self._own(frame, has_key_of(before["key"].struct.unnest(), self.keys), at)
            if (known := rows.drop_nulls("value")).height:
                mean, _ = self._blend(
                    past, known["value"][0], known["clock"][0], pl.col("mean"), pl.col("first")
                )
                has_enough = pl.col("count") + past["count"] >= self.options.get("min_samples", 1)
                first = rows.select(pl.when(has_enough).then(mean).cast(means.dtype)).to_series()
                means = pl.concat([first, means[len(first) :]], rechunk=True).alias(means.name)
        yield frame.with_columns(means)
