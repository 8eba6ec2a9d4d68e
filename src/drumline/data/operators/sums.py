"""Aggregates that are made of sums and counts, without Polars' list of rows for each group.

Making those lists takes most of the time of an ordered `group_by`. See journal/operator-speed.md.
"""

import json
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Self

import numpy as np
import polars as pl

from drumline.data.logical.trees import Tree, from_tree, rewrite, to_tree
from drumline.data.operators import _sums
from drumline.data.operators.lookup import KeyIndex, Rows
from drumline.data.operators.steps import ALL_ROWS, collect

LEAST_ROWS = 8192  # Below this, the further calls into Polars cost more than they save.
_TOTAL = "__drumline_total_"
_LENGTH = f"{_TOTAL}length"


@dataclass(frozen=True)
class Sums:
    """Aggregates taken apart into totals, and the arithmetic that is done on those."""

    keys: tuple[str, ...]
    summed: dict[str, pl.Expr]  # Operands, by the name of their total.
    counted: tuple[pl.Expr, ...]  # Operands whose count is the group's length, unless they have nulls.
    results: tuple[pl.Expr, ...]

    @classmethod
    def of(cls, keys: Sequence[str], aggregates: Sequence[pl.Expr]) -> Self | None:
        """For a split's aggregates. None unless they are only sums, counts and arithmetic."""
        summed: dict[str, pl.Expr] = {}
        names: dict[str, str] = {}
        counted: list[pl.Expr] = []

        def to_total(node: Tree) -> Tree:
            match node:
                case {"Agg": {"Sum": operand}} if _is_arithmetic(operand, of_totals=False):
                    name = names.setdefault(json.dumps(operand), f"{_TOTAL}{len(summed)}")
                    summed[name] = from_tree(operand)
                    return {"Column": name}
                case {"Agg": {"Count": {"input": operand}}} if _is_arithmetic(operand, of_totals=False):
                    counted.append(from_tree(operand))
                    return {"Column": _LENGTH}
            if "Column" in node:
                return node
            return {key: {"Column": _LENGTH} if value == "Len" else value for key, value in node.items()}

        results = []
        for aggregate in aggregates:
            tree = rewrite({"top": to_tree(aggregate.meta.undo_aliases())}, to_total)["top"]
            if not _is_arithmetic(tree, of_totals=True):
                return None
            results.append(from_tree(tree).alias(aggregate.meta.output_name()))
        return None if ALL_ROWS in keys else cls(tuple(keys), summed, tuple(counted), tuple(results))

    def __call__(self, frame: pl.DataFrame) -> pl.DataFrame | None:
        """A row for each key, in the order of their first rows. None if the frame is one for Polars."""
        with suppress(pl.exceptions.PolarsError):  # Polars' own way will raise it, in the user's terms.
            return self._aggregate(frame) if frame.height >= LEAST_ROWS else None
        return None

    def _aggregate(self, frame: pl.DataFrame) -> pl.DataFrame | None:
        counted = (each.alias(str(at)) for at, each in enumerate(self.counted))
        operands = collect(frame.lazy().select(*counted, **self.summed))
        if any(column.has_nulls() for column in operands):
            return None
        if any(operands[name].dtype not in (pl.Int64, pl.UInt64, pl.Float64) for name in self.summed):
            return None
        keys = frame[list(self.keys)].rechunk()
        if (index := KeyIndex.of(keys.get_columns(), nulls_equal=True)) is None:
            return None
        groups, leaders, lengths = np.empty((3, frame.height), np.uint32)
        count = _sums.number(index.firsts, groups, leaders, lengths)
        totals = [_total(operands[name], groups, count) for name in self.summed]
        totals.append(pl.Series(_LENGTH, lengths[:count].copy(), pl.get_index_type()))
        results = collect(pl.DataFrame(totals).lazy().select(self.results))
        return keys[pl.Series(leaders[:count])].hstack(results)


def _total(operand: pl.Series, groups: Rows, count: int) -> pl.Series:
    values = operand.to_numpy()
    if operand.dtype == pl.Float64:
        _sums.add_floats(values, groups, with_errors := np.zeros((count, 2)))
        return pl.Series(operand.name, with_errors[:, 0].copy())
    _sums.add_integers(values, groups, totals := np.zeros(count, values.dtype))
    return pl.Series(operand.name, totals)


def _is_arithmetic(tree: Tree, of_totals: bool) -> bool:
    """Whether it goes value by value, through columns that are all totals or all the input's."""

    def is_plain(node: Tree) -> bool:
        match node:
            case {"Column": name}:
                return bool(name.startswith(_TOTAL) == of_totals)
            case {"Cast": {"expr": operand, "dtype": {"Literal": _}}}:
                return is_plain(operand)
            case {
                "BinaryExpr": {
                    "left": {"Function": {"function": "Abs", "input": [operand]}},
                    "right": {"Literal": {"Dyn": {"Float": bound}}},
                }
            } if bound == 2.0**63:  # The overflow check. Saved runs need Polars' bits from any other `abs`.
                return is_plain(operand)
            case {"BinaryExpr": {"left": left, "right": right}}:
                return is_plain(left) and is_plain(right)
            case {"Ternary": operands}:
                return all(map(is_plain, operands.values()))
            case {"Literal": {"Dyn": {"Int": _} | {"Float": _}} | {"Scalar": "Null" | {"Null": _}}}:
                return True
        return False

    return is_plain(tree) and bool(from_tree(tree).meta.root_names())
