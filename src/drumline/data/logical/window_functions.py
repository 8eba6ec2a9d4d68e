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
    """Needs the rows whose time, its last operand, is the same or at most this much earlier."""

    length: int  # In nanoseconds, or for an integer time in its own unit.


@dataclass(frozen=True)
class Running:
    """Needs only its own last result. `method` is the `Expr` method that computes it from the front."""

    method: str
    reverse: bool

    def of(self, values: pl.Expr) -> pl.Expr:
        result: pl.Expr = getattr(values, self.method)()
        return result


def reach_of(node: Tree) -> tuple[Rows | Span | Running, list[Tree]] | None:
    """What the call needs, and its operands. Those come first among its inputs, and constants follow."""
    match node:
        case {"Function": {"input": inputs, "function": function}}:
            pass
        case _:
            return None
    match function:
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
