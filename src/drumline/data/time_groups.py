"""`group_by_dynamic` and `rolling`, written with a dataset's other methods."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import timedelta
from typing import TYPE_CHECKING, Any

import polars as pl

from drumline.data import advice
from drumline.data.logical.expressions import parse_expressions, plan_errors
from drumline.data.logical.plan import Aggregate, without_rows
from drumline.data.logical.selectors import columns_of
from drumline.data.logical.time_windows import WindowEnds, WindowsInOrder
from drumline.data.logical.trees import Tree, to_tree
from drumline.data.logical.window_functions import ticks_in
from drumline.data.logical.windows import ignores_order
from drumline.errors import PlanError

if TYPE_CHECKING:
    from drumline.data.dataset import Dataset

Length = str | timedelta

_TIMES = pl.Date, pl.Datetime
_FOUR_DAYS = {"months": 0, "weeks": 0, "days": 4, "nsecs": 0}  # Months stray no further from their mean.
_KEY, _FIRST, _STEP, _START, _END = (f"__drumline_{e}" for e in ("key_", "first", "step", "start", "end"))


@dataclass(frozen=True)
class TimeGroups:
    """The result of `Dataset.group_by_dynamic` and `Dataset.rolling`."""

    operator: str
    rows: "Dataset"  # With a column for each key.
    time: str
    keys: dict[str, str]  # By its name in the result, each key's column.
    _own: pl.Schema  # What the aggregates' selectors choose from.
    _aggregate: Callable[["TimeGroups", Sequence[pl.Expr]], "Dataset"]

    if not TYPE_CHECKING:
        __getattr__ = advice.missing_from_groups

    @classmethod
    def of(cls, operator: str, rows: "Dataset", time: Any, keys: Any, aggregate: Any) -> "TimeGroups":
        """As in Polars, a computed time replaces the column of its name, and a computed key does not."""
        if (schema := rows.plan.schema) is None:
            raise PlanError(f"{operator}: the columns' types must be known. Pass schema= to map_batches.")
        *given, times = parse_expressions(*parse_expressions([] if keys is None else keys), time)
        *names, time = rows.select(*given, times).columns
        columns, named = {name: name for name in names}, []
        for key in given:
            if not key.meta.is_column_selection() and (
                taken := schema.keys() & set(rows.select(key).columns)
            ):
                columns |= {name: f"{_KEY}{name}" for name in taken}
                key = key.name.map(columns.__getitem__)
            named.append(key)
        keyed = rows.with_columns(*named, times)
        if not ((dtype := keyed.schema[time]).is_integer() or dtype in _TIMES):
            raise PlanError(f"{operator}: {time!r} is {dtype}, and must be an integer, a Date or a Datetime.")
        return cls(operator, keyed, time, columns, rows.with_columns(times).schema, aggregate)

    def named_keys(self) -> list[pl.Expr]:
        return [pl.col(own) if own == name else pl.col(own).alias(name) for name, own in self.keys.items()]

    def agg(self, *aggs: Any, **named_aggs: Any) -> "Dataset":
        """One row for each window: its keys and time, then any Polars aggregates of its rows."""
        taken = [name for name in (*self.keys, self.time) if name in self._own]
        given = parse_expressions(*aggs, **named_aggs)
        aggregates = [one for each in given for one in columns_of(each, self._own, taken)]
        with plan_errors(self.operator):  # So that Polars' own complaints name no added column.
            without_rows(self.rows.schema).group_by(self.time).agg(aggregates).collect_schema()
        return self._aggregate(self, aggregates)

    def len(self, name: str | None = None) -> "Dataset":
        """The number of rows in each window."""
        return self.agg(pl.len().alias(name or "len"))


def rolling(groups: TimeGroups, aggregates: Sequence[pl.Expr], **window: Any) -> "Dataset":
    if _parsed("rolling", window["period"], groups.rows.schema[groups.time])["negative"]:
        raise PlanError("rolling: period must be positive. To look ahead, pass offset=.")
    windows = (each.rolling(groups.time, **window) for each in aggregates)
    keys = list(groups.keys.values())
    return groups.rows.select(
        *groups.named_keys(), groups.time, *(e.over(keys) if keys else e for e in windows)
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
    dtype, keys = groups.rows.schema[groups.time], list(groups.keys.values())
    exact = pl.Int64() if dtype.is_integer() else pl.Datetime("us") if dtype == pl.Date else dtype
    every, period = (_parsed(groups.operator, each or lengths[0], dtype) for each in lengths[:2])
    offset = lengths[2] and _parsed(groups.operator, lengths[2], dtype)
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
    # A start that the calendar has moved would leave a gap before the next window, or overlap it.
    end = _later(pl.col(_START), period, pl.lit(1), exact).alias(_END)
    mended = after.alias(_END) if period == every and _varies(every, exact) else end
    rows = type(rows)(WindowEnds((rows.plan,), (mended,), (end,)))
    rows = rows.filter(time.is_null() | is_made & time.is_between(_START, _END, closed))
    found = rows.group_by(*keys, _START, _END).agg(time.min().alias(_FIRST), *aggregates)
    plain = found.plan
    assert isinstance(plain, Aggregate)
    found = type(found)(WindowsInOrder(plain.inputs, plain.keys, plain.aggregates))
    bounds = {"_lower_boundary": _START, "_upper_boundary": _END} if include_boundaries else {}
    named = [
        pl.col(each).cast(exact if dtype == pl.Date else dtype).alias(name) for name, each in bounds.items()
    ]
    named.append(pl.col({"left": _START, "right": _END}.get(label, _FIRST)).cast(dtype).alias(groups.time))
    return found.select(*groups.named_keys(), *named, *found.columns[len(keys) + 3 :])


def _parsed(operator: str, length: Length, dtype: pl.DataType) -> Tree:
    duration: Tree = to_tree(pl.len().rolling("", period=length))["Rolling"]["period"]
    if duration["parsed_int"] != dtype.is_integer():
        raise PlanError(f"{operator}: {length!r} is no length of {dtype} times. Integers take such as '5i'.")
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
