"""`group_by_dynamic` and `rolling`, written with a dataset's other methods."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import timedelta
from typing import TYPE_CHECKING, Any

import polars as pl

from drumline.data.logical.expressions import parse_expressions
from drumline.data.logical.selectors import columns_of
from drumline.data.logical.trees import Tree, to_tree
from drumline.data.logical.window_functions import ticks_in
from drumline.data.logical.windows import ignores_order
from drumline.errors import PlanError

if TYPE_CHECKING:
    from drumline.data.dataset import Dataset

Length = str | timedelta

_TIMES = pl.Date, pl.Datetime
_FOUR_DAYS = {"months": 0, "weeks": 0, "days": 4, "nsecs": 0}  # Months stray no further from their mean.
_FIRST, _STEP, _START, _END = (f"__drumline_{name}" for name in ("first", "step", "start", "end"))


@dataclass(frozen=True)
class TimeGroups:
    """The result of `Dataset.group_by_dynamic` and `Dataset.rolling`."""

    rows: "Dataset"
    time: str
    keys: list[str]
    _aggregate: Callable[["TimeGroups", Sequence[pl.Expr]], "Dataset"]

    @classmethod
    def of(cls, operator: str, rows: "Dataset", time: Any, keys: Any, aggregate: Any) -> "TimeGroups":
        if rows.plan.schema is None:
            raise PlanError(f"{operator}: the columns' types must be known. Pass schema= to map_batches.")
        named = parse_expressions(*parse_expressions([] if keys is None else keys), time)
        *keys, time = rows.select(named).columns
        if not ((dtype := (rows := rows.with_columns(named)).schema[time]).is_integer() or dtype in _TIMES):
            raise PlanError(f"{operator}: {time!r} is {dtype}, and must be an integer, a Date or a Datetime.")
        return cls(rows, time, keys, aggregate)

    def agg(self, *aggs: Any, **named_aggs: Any) -> "Dataset":
        """One row for each window: its keys and time, then any Polars aggregates of its rows."""
        schema, taken = self.rows.schema, [*self.keys, self.time]
        given = parse_expressions(*aggs, **named_aggs)
        return self._aggregate(self, [one for each in given for one in columns_of(each, schema, taken)])

    def len(self, name: str | None = None) -> "Dataset":
        """The number of rows in each window."""
        return self.agg(pl.len().alias(name or "len"))


def rolling(groups: TimeGroups, aggregates: Sequence[pl.Expr], **window: Any) -> "Dataset":
    windows = (each.rolling(groups.time, **window) for each in aggregates)
    return groups.rows.select(
        *groups.keys, groups.time, *(e.over(groups.keys) if groups.keys else e for e in windows)
    )


def dynamic(
    groups: TimeGroups,
    aggregates: Sequence[pl.Expr],
    lengths: tuple[Length, Length | None, Length | None],
    closed: Any,
    label: str,
    include_boundaries: bool,
    starts_at_first: bool,
) -> "Dataset":
    """Repeats each row for each of its windows. As in Polars, a key's first time says where those begin."""
    dtype, keys = groups.rows.schema[groups.time], groups.keys
    exact = pl.Int64() if dtype.is_integer() else pl.Datetime("us") if dtype == pl.Date else dtype
    every = _parsed(lengths[0], dtype)
    period, offset = _parsed(lengths[1] or lengths[0], dtype), lengths[2] and _parsed(lengths[2], dtype)
    if any(each["negative"] or not ticks_in(each, exact) for each in (every, period)):
        raise PlanError("group_by_dynamic: every and period must be positive.")
    time, first, step = pl.col(groups.time).cast(exact), pl.col(_FIRST), pl.col(_STEP)
    width, origin = ticks_in(every, exact), first
    if not starts_at_first:
        origin = first // width * width if dtype.is_integer() else first.dt.truncate(lengths[0])
        origin = _later(origin, offset, pl.lit(-1 if offset["negative"] else 1), exact) if offset else origin
    # Months and local days differ in length, so the windows beside the likely ones are tried too.
    slack, gone = (
        int(_varies(every, exact) or _varies(period, exact)),
        time.cast(pl.Int64) - origin.cast(pl.Int64),
    )
    spare = slack * (1 + min(ticks_in(period, exact), ticks_in(_FOUR_DAYS, exact)) // width)
    lowest = (gone - ticks_in(period, exact) - int(closed in ("right", "both"))) // width + 1 - spare
    start, after = (_later(origin, every, each, exact) for each in (step, step + 1))
    is_made = (step >= 0) | (after > first if closed in ("left", "both") else after >= first) & (
        not starts_at_first
    )
    rows = groups.rows if all(map(ignores_order, aggregates)) else groups.rows.sort(groups.time)
    rows = rows.with_columns((time.min().over(keys) if keys else time.min()).alias(_FIRST))
    rows = rows.with_columns(pl.int_ranges(lowest, gone // width + 1 + slack).alias(_STEP)).explode(_STEP)
    rows = rows.with_columns(start.alias(_START))
    rows = rows.with_columns(_later(pl.col(_START), period, pl.lit(1), exact).alias(_END))
    rows = rows.filter(time.is_null() | is_made & time.is_between(_START, _END, closed))
    found = rows.group_by(*keys, _START, _END).agg(time.min().alias(_FIRST), *aggregates)
    bounds = {"_lower_boundary": _START, "_upper_boundary": _END} if include_boundaries else {}
    named = [
        pl.col(each).cast(exact if dtype == pl.Date else dtype).alias(name) for name, each in bounds.items()
    ]
    named.append(pl.col({"left": _START, "right": _END}.get(label, _FIRST)).cast(dtype).alias(groups.time))
    return found.select(*keys, *named, *found.columns[len(keys) + 3 :])


def _parsed(length: Length, dtype: pl.DataType) -> Tree:
    duration: Tree = to_tree(pl.len().rolling("", period=length))["Rolling"]["period"]
    if duration["parsed_int"] != dtype.is_integer():
        raise PlanError(
            f"group_by_dynamic: {length!r} is no length of {dtype} times. Integers take such as '5i'."
        )
    return duration


def _varies(duration: Tree, dtype: pl.DataType) -> bool:
    is_local = isinstance(dtype, pl.Datetime) and dtype.time_zone not in (None, "UTC")
    return bool(duration["months"] or (is_local and (duration["weeks"] or duration["days"])))


def _later(time: pl.Expr, duration: Tree, times: pl.Expr, dtype: pl.DataType) -> pl.Expr:
    if not _varies(duration, dtype):
        return (time.cast(pl.Int64) + times.cast(pl.Int64) * ticks_in(duration, dtype)).cast(dtype)
    parts = (times.abs().cast(pl.Int64) * duration[each] for each in ("months", "weeks", "days", "nsecs"))
    return time.dt.offset_by(
        pl.format("{}{}mo{}w{}d{}ns", pl.when(times < 0).then(pl.lit("-")).otherwise(pl.lit("")), *parts)
    )
