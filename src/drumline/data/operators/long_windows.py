"""Rolling sums, means, extremes and variances over times that span many partitions, in linear time.

Only a partition's first and last key have rows elsewhere. Each partition sums those up as a few *pieces*. A
window then is some whole pieces, the end of one more, and the start of the partition's own rows. So a
partition reads only the pieces that its windows begin in, one at a time. See journal/long-windows.md.
"""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self

import msgspec
import polars as pl

from drumline.data.logical.trees import to_tree
from drumline.data.logical.window_nodes import call_of, is_rolling, name_of
from drumline.data.operators import codec, totals
from drumline.data.operators.blocks import BlockRef, Broadcast
from drumline.data.operators.context import Context, Frames, Reader
from drumline.data.operators.windows import Names, evaluate, has_key_of, whole

_FIRST, _LAST = pl.col("first"), pl.col("last")  # A piece's times.
_TIMES = pl.Date, pl.Datetime, pl.Int32, pl.Int64, pl.UInt32, pl.UInt64


@dataclass(frozen=True)
class LongCall:
    call: pl.Expr
    total: totals.Sum
    each: dict[str, pl.Expr]  # A row's own state.
    time: pl.Expr  # As an integer.
    start: pl.Expr  # The earliest time in the row's window.
    has_own_time: bool
    min_samples: int

    @classmethod
    def of(cls, call: pl.Expr, rows: pl.LazyFrame) -> Self | None:
        """None if the call needs the rows of its window themselves, as a median does."""
        if is_rolling(call):
            return None
        function = to_tree(call)["Alias"][0]["Function"]["function"]["RollingExprBy"]
        (values, time), options = call_of(call)[1], function["options"]
        dtype, time_type, result = rows.select(a=values, b=time, c=call).collect_schema().dtypes()
        match function["function_by"]:
            case "SumBy" | "MeanBy" as name:
                total = (totals.Sum if name == "SumBy" else totals.Mean)(result)
            case "MinBy" | "MaxBy" as name:
                total = totals.Extreme(result, name[:3].lower())
            case "VarBy" | "StdBy" as name:
                total = totals.Spread(result, options["fn_params"]["Var"]["ddof"], name == "StdBy")
            case _:
                return None
        if time_type.base_type() not in _TIMES:
            return None
        time = time.cast(pl.Datetime("us")) if time_type == pl.Date else time
        size, closed = options["window_size"], options["closed_window"]
        if time_type.is_integer():
            start = time.cast(pl.Int64) - size["nsecs"]
        else:
            start = time.dt.offset_by("-{months}mo{weeks}w{days}d{nsecs}ns".format(**size)).cast(pl.Int64)
        each = {"count": values.is_not_null().cast(pl.Int64), **total.of_each(values, dtype)}
        start, has_own_time = start + int(closed in ("Right", "None")), closed in ("Right", "Both")
        return cls(call, total, each, time.cast(pl.Int64), start, has_own_time, options["min_samples"])

    @property
    def name(self) -> str:
        return name_of(self.call)

    def states(self, rows: pl.DataFrame) -> pl.DataFrame:
        return rows.select(**self.each)

    def summary(self, rows: pl.DataFrame) -> pl.DataFrame:
        starts = rows.select(self.start).to_series()
        state = self.total.running(self.states(rows)).tail(1).to_struct()
        return pl.DataFrame({"state": state, "low": starts.min(), "high": starts.max()})

    def running(self, states: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
        """Its row `n` is the state of the first `n`."""
        return self.total.running(pl.concat([self.states(rows.clear(1)), states], rechunk=True))

    def result(self, states: pl.DataFrame) -> pl.Series:
        return states.select(pl.when(self.min_samples <= totals.COUNT).then(self.total.result())).to_series()


@dataclass(frozen=True)
class LongWindows:
    """The calls share their time, by which the rows are sorted after their keys."""

    keys: Names
    calls: Sequence[LongCall]

    def pieces(self, context: Context, frames: Frames) -> Frames:
        """Rows with the partition's first or last time are pieces of their own, so no window ends in one."""
        frame = whole(frames)
        times, height = frame.select(self.calls[0].time).to_series(), frame.height
        is_first, is_last = (
            frame.select(has_key_of(frame[at], self.keys) & times.is_not_null()).to_series() for at in (0, -1)
        )
        head = int(is_first.sum()) if times[0] is not None else 0
        tail = height - int(is_last.sum())
        ties = int((times[:head] == times[0]).sum()) if head else 0
        last_ties = int((times[tail:] == times[-1]).sum()) if tail < height else 0
        for start, stop in itertools.pairwise(sorted({0, ties, head, tail, height - last_ties, height})):
            if start < head or start >= tail:
                rows = frame[start:stop]
                place = {"partition": context.position, "offset": start, "rows": stop - start}
                piece = pl.DataFrame(place | {"first": times[start], "last": times[stop - 1]})
                piece = piece.with_columns(call.summary(rows).to_struct(call.name) for call in self.calls)
                key = rows.head(1).select(*self.keys, __drumline_any=True).to_struct("key")
                yield codec.detached(piece.with_columns(key))

    def index(self, context: Context, frames: Frames) -> Frames:
        """Notes the pieces that each partition must read, as their numbers and places."""
        table = whole(frames).with_columns(pl.col("key").rle_id()).with_row_index("number")
        # Polars never moves a window's start back, though a calendar's months and clock changes would.
        highs = (pl.col(call.name).struct["high"].cum_max().over("key") for call in self.calls)
        table = table.with_columns(
            pl.col(call.name).struct.with_fields(high) for call, high in zip(self.calls, highs, strict=True)
        )
        edges: dict[int, list[tuple[int, ...]]] = {}
        is_spread = pl.col("partition").min() < pl.col("partition").max()
        for pieces in table.filter(is_spread.over("key")).partition_by("key"):
            found, places = [], pieces.select("number", "partition", "offset", "rows", _FIRST < _LAST).rows()
            for call in self.calls:
                low, high = (pl.col(call.name).struct[name] for name in ("low", "high"))
                own = pieces.group_by("partition", maintain_order=True).agg(low.min(), high.max())
                starts = pieces["last"].search_sorted(own["low"], "left")
                found.append(map(range, starts, pieces["first"].search_sorted(own["high"], "left")))
            for partition, *runs in zip(own["partition"], *found, strict=True):
                wanted = (places[at] for at in sorted({*itertools.chain(*runs)}))
                edges.setdefault(partition, []).extend(p[:4] for p in wanted if p[1] < partition and p[4])
        context.note(layout=msgspec.msgpack.encode(edges))
        yield table

    def read(
        self,
        reader: Reader,
        blocks: Reader,
        index: Broadcast,
        context: Context,
        wanted: tuple[Any, Mapping[int, Sequence[BlockRef]]],
    ) -> Frames:
        """Adds the results to the partition that `reader` gives."""
        frame, table = whole(reader(context, wanted[0])), index.frame(context)
        keys = table.filter(partition=context.position)["key"].unique(maintain_order=True)
        ends = [
            _End(call, frame, table.filter(key=key), context.position) for call in self.calls for key in keys
        ]
        for number, refs in wanted[1].items():
            rows = whole(blocks(context, refs))
            for end in ends:
                if end.key == table["key"][number]:
                    end.add_edge(rows)
        for call in self.calls:
            results = [each for end in ends if end.call is call for each in end.results()]
            frame = frame.with_columns(self._column(call, frame, results))
        yield frame

    def _column(self, call: LongCall, frame: pl.DataFrame, known: list[tuple[int, pl.Series]]) -> pl.Series:
        """Polars computes the windows that lie within the partition."""
        parts, done = [], 0
        if sum(len(values) for _, values in known) < frame.height:
            own = evaluate(frame, self.keys, [call.call])[call.name]
        for offset, values in [*known, (frame.height, pl.Series(dtype=call.total.dtype))]:
            parts += [own[done:offset], values] if done < offset else [values]
            done = offset + len(values)
        return pl.concat(parts, rechunk=True).alias(call.name)


class _End:
    """One call on the partition's first or last key. *Open* rows have windows that reach back out of it."""

    def __init__(self, call: LongCall, frame: pl.DataFrame, pieces: pl.DataFrame, position: int) -> None:
        pieces = pieces.select("key", "partition", "offset", "rows", _FIRST, _LAST, call.name).unnest(
            call.name
        )
        own, earlier = pieces.filter(partition=position), pieces.filter(pl.col("partition") < position)
        self.call, self.key, self._offset = call, pieces["key"][0], own["offset"][0]
        self._rows = frame.slice(self._offset, int(own["rows"].sum()))
        start = call.start.clip(earlier["high"][-1]) if earlier.height else call.start
        self._times, self._starts = self._rows.select(a=call.time, b=start.cum_max())
        self._open = self._starts.search_sorted(self._times[0], "right") if earlier.height else 0
        self._earlier_ties = earlier.filter(first=self._times[0])
        self._later_ties = pieces.filter(pl.col("partition") > position, first=self._times[-1])
        before = earlier.filter(self._times[0] > _FIRST)
        self._before = self._from_starts(before["first"], before["state"].struct.unnest(), 0, self._open)
        self._edges: list[tuple[int, pl.DataFrame]] = []

    def add_edge(self, rows: pl.DataFrame) -> None:
        """Takes a piece that windows may begin in. They come in order."""
        times = rows.select(self.call.time).to_series()
        start, stop = self._starts.search_sorted(times[[0, -1]], "right")
        if start < stop:
            self._edges.append((start, self._from_starts(times, self.call.states(rows), start, stop)))

    def _from_starts(self, times: pl.Series, states: pl.DataFrame, start: int, stop: int) -> pl.DataFrame:
        """For these of the rows, the total of the states that are not before their window."""
        counts = len(times) - times.search_sorted(self._starts[start:stop], "left")
        return self.call.running(states.reverse(), self._rows)[counts]

    def results(self) -> Iterator[tuple[int, pl.Series]]:
        """Runs of them by their offsets, for the rows whose windows leave the partition."""
        call, times = self.call, self._times
        first_ties, last_ties = (
            each["state"].struct.unnest() for each in (self._earlier_ties, self._later_ties)
        )
        if self._open:
            all_times = pl.concat(
                [self._earlier_ties["first"], times, self._later_ties["first"]], rechunk=True
            )
            counts = all_times.search_sorted(times[: self._open], "right" if call.has_own_time else "left")
            states = call.running(pl.concat([first_ties, call.states(self._rows), last_ties]), self._rows)
            states = call.total.merged(self._before, states[counts])
            parts, done = [], 0
            for start, edge in self._edges:
                parts += [states[done:start], call.total.merged(edge, states.slice(start, edge.height))]
                done = start + edge.height
            yield self._offset, call.result(pl.concat([*parts, states[done:]]))
        tail = times.search_sorted(times[-1], "left")
        if last_ties.height and call.has_own_time and tail >= self._open:
            window = self._rows.slice(times.search_sorted(self._starts[-1], "left"))
            total = call.total.running(pl.concat([call.states(window), last_ties])).tail(1)
            yield self._offset + tail, call.result(total).new_from_index(0, len(times) - tail)
