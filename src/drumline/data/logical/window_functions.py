"""The functions that go along a key's rows in order, and which other rows each one needs.

This list is all that windows compute. A function that is not on it is left to the row-wise check to refuse.
"""

from dataclasses import dataclass

import polars as pl

from drumline.data.logical.trees import Tree, from_tree

_HOUR_NS = 3600 * 10**9
_RUNNING = {"CumSum": "cum_sum", "CumProd": "cum_prod", "CumMin": "cum_min", "CumMax": "cum_max"}


@dataclass(frozen=True)
class Rows:
    """Needs so many neighbouring rows."""

    before: int
    after: int


@dataclass(frozen=True)
class Span:
    """Needs the rows whose time, its last operand, is at most so much earlier or later."""

    length: int  # In nanoseconds, or for an integer time in its own unit.
    ahead: int = 0


@dataclass(frozen=True)
class Decay:
    """Needs a weighted mean of all earlier rows. With a time, that is its last operand."""

    has_time: bool


@dataclass(frozen=True)
class Running:
    """Needs only its own last result. `method` is the `Expr` method that computes it from the front."""

    method: str
    reverse: bool

    def of(self, values: pl.Expr) -> pl.Expr:
        result: pl.Expr = getattr(values, self.method)()
        return result


Reach = Rows | Span | Running | Decay


def reach_of(node: Tree) -> tuple[Reach, list[Tree]] | None:
    """What the call needs, and its operands. Those come first among its inputs, and constants follow."""
    match node:
        case {"Function": {"input": inputs, "function": function}}:
            pass
        case {"Rolling": {"index_column": time, "period": period, "offset": offset}}:
            if offset == period | {"negative": True}:
                return Span(_longest(period)), [time]
            least, most = sorted(
                each * (-1) ** offset["negative"] for each in (_shortest(offset), _longest(offset))
            )
            # Polars never moves a bound back, so an earlier row's counts where the calendar does that.
            steps = (4 * 24 if e["months"] else 2 * bool(e["weeks"] or e["days"]) for e in (period, offset))
            return Span(max(-least, max(steps) * _HOUR_NS), max(most + _longest(period), 0)), [time]
        case _:
            return None
    match function:
        case {"EwmMean": _} | {"EwmMeanBy": _}:
            return Decay("EwmMeanBy" in function), inputs
        case "Shift" | "ShiftAndFill" | "PctChange" | {"Diff": "Ignore"}:
            constants = list(map(from_tree, inputs[1:]))
            if all(each.meta.is_literal(allow_aliasing=True) for each in constants):
                rows = pl.select(constants[0]).item()
                return (Rows(max(rows, 0), max(-rows, 0)), inputs[:1]) if isinstance(rows, int) else None
        case {"RollingExpr": {"options": {"fn_params": {"Rank": {"method": "Random"}}}}}:
            pass
        case {"RollingExprBy": {"options": {"fn_params": {"Rank": {"method": "Random" | "Ordinal"}}}}}:
            pass
        case {"RollingExpr": {"options": {"window_size": size, "center": center}}}:
            return Rows(max(size - 1, 0), size // 2 if center else 0), inputs
        case {"RollingExprBy": {"options": {"window_size": size}}}:
            return Span(_longest(size)), inputs
        case {"FillNullWithStrategy": {"Forward": limit}}:
            return Running("forward_fill", False) if limit is None else Rows(limit, 0), inputs
        case {"FillNullWithStrategy": {"Backward": limit}}:
            return Running("forward_fill", True) if limit is None else Rows(0, limit), inputs
        case dict() if (name := next(iter(function))) in _RUNNING:
            return Running(_RUNNING[name], function[name]["reverse"]), inputs
    return None


def _longest(duration: Tree) -> int:
    """Months differ in length, and days do where clocks change. Too long a span only reads more rows."""
    days = 31 * duration["months"] + 7 * duration["weeks"] + duration["days"]
    return int(duration["nsecs"] + (days + bool(days)) * 24 * _HOUR_NS)


def _shortest(duration: Tree) -> int:
    days = 28 * duration["months"] + 7 * duration["weeks"] + duration["days"]
    return int(duration["nsecs"] + (days - bool(days)) * 24 * _HOUR_NS)


def ticks_in(duration: Tree, dtype: pl.DataType) -> int:
    """With days of 24 hours, and months of their mean length."""
    hours = 730.485 * duration["months"] + 24 * (7 * duration["weeks"] + duration["days"])
    return int(duration["nsecs"] + int(hours * 3600) * 10**9) // tick_ns(dtype)


def tick_ns(dtype: pl.DataType) -> int:
    if isinstance(dtype, pl.Datetime | pl.Duration):
        return {"ns": 1, "us": 10**3, "ms": 10**6}[dtype.time_unit]
    return 24 * _HOUR_NS if dtype == pl.Date else 1
