"""An aggregate's `rolling()` for which Polars would hold a copy of every window at once."""

from collections.abc import Sequence

import numpy as np
import polars as pl

from drumline.data.logical.expressions import with_operands
from drumline.data.logical.selectors import with_all_children
from drumline.data.logical.trees import Tree, from_tree, tagged, to_tree
from drumline.data.logical.window_nodes import is_rolling, name_of, over
from drumline.data.operators.steps import collect
from drumline.data.planner import sizes

_ROW, _LENGTH, _WINDOW = "__drumline_row", "__drumline_length", "__drumline_window"
_WORKING_BYTES = 64  # For each copied row, beside its columns.


def copies_windows(expression: pl.Expr) -> bool:
    """False for arithmetic on plain aggregates of row-wise values, which Polars computes in place."""

    def is_made_of(node: Tree, leaves: tuple[str, ...]) -> bool:
        kind, operands = tagged(node)[0], list[Tree]()
        if kind == "Agg" and kind in leaves and "Implode" not in node[kind]:
            with_all_children(node, operands.append)
            return all(is_made_of(each, ("Column",)) for each in operands)
        with_operands(node, operands.append)
        return kind in (*leaves, "Literal") or (
            bool(operands) and all(is_made_of(e, leaves) for e in operands)
        )

    return is_rolling(expression) and not is_made_of(_window_of(expression)["function"], ("Agg", "Len"))


def in_slices(rows: pl.DataFrame, keys: Sequence[str], expression: pl.Expr) -> pl.Series:
    """Of rows that are sorted by key and time. Polars finds the windows, and a few are copied at once."""
    window, name = _window_of(expression), name_of(expression)

    def rolled(function: pl.Expr) -> pl.Expr:
        return over(from_tree({"Rolling": window | {"function": to_tree(function)}}), keys)

    bounds = rolled(pl.col(_ROW).first()).fill_null(0).alias(_ROW), rolled(pl.len()).alias(_LENGTH)
    starts, lengths = (
        e.to_numpy().astype(np.int64) for e in collect(rows.lazy().with_row_index(_ROW).select(bounds))
    )
    function = from_tree(window["function"]).alias(name)
    operands = rows[list(dict.fromkeys(function.meta.root_names())) or rows.columns[:1]]
    most = sizes.BLOCK_BYTES // (int(operands.estimated_size()) // rows.height + _WORKING_BYTES) + 1
    if (ends := np.cumsum(lengths))[-1] <= most:
        return collect(rows.lazy().select(over(expression, keys))).to_series()
    parts, is_filled = [], lengths > 0
    if has_empty := not is_filled.all():  # A function such as `get(0)` fails on an empty window.
        of_no_rows = function.rolling(_WINDOW, period="1i", closed="none")
        parts.append(collect(operands.head(1).lazy().with_row_index(_WINDOW).select(of_no_rows)).to_series())
    for some in np.split(
        filled := np.flatnonzero(lengths), np.flatnonzero(np.diff(ends[filled] // most)) + 1
    ):
        places = np.repeat(starts[some] - np.cumsum(own := lengths[some]) + own, own) + np.arange(own.sum())
        copies = operands[places].with_columns(pl.Series(_WINDOW, np.repeat(some, own)).set_sorted())
        parts.append(collect(copies.lazy().group_by(_WINDOW, maintain_order=True).agg(function))[name])
    values = pl.concat(parts, rechunk=True)
    return values.gather(np.cumsum(is_filled) * is_filled) if has_empty else values


def _window_of(expression: pl.Expr) -> Tree:
    window: Tree = to_tree(expression)["Alias"][0]["Rolling"]
    return window
