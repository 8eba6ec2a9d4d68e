"""`describe`: Polars' table of statistics, from whole-dataset aggregates."""

from collections.abc import Sequence
from itertools import compress
from typing import Any

import polars as pl
from polars._typing import QuantileMethod

from drumline.data import actions
from drumline.data.logical.expressions import plan_errors
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.pinning import pin
from drumline.data.logical.plan import Plan, Reshape, Scan, Select, walk
from drumline.data.logical.window_nodes import Totals
from drumline.data.quantiles import quantiles

ROWS = "count", "null_count", "mean", "std", "min", "max"  # The percentiles come before the last.


def describe(
    plan: Plan, schema: pl.Schema, percentiles: Sequence[float] | float | None, interpolation: QuantileMethod
) -> pl.DataFrame:
    with plan_errors("describe"):  # Polars checks the arguments, and names the rows and types the columns.
        table = pl.DataFrame(schema=schema).describe(percentiles, interpolation=interpolation)
    shares = sorted([percentiles] if isinstance(percentiles, int | float) else percentiles or ())
    amounts = [name for name, dtype in schema.items() if dtype.is_numeric() or dtype.is_temporal()]
    # Quantiles take several passes, which must see the same rows.
    if shares and amounts and not all(map(_is_cheap_to_repeat, walk(plan))):
        plan = actions.materialize(plan)
    pinned = pin(plan)
    cells = (
        statistic.alias(f"{row} {name}")
        for name, dtype in schema.items()
        for row, statistic in _statistics(pl.col(name), dtype, name in amounts).items()
    )
    totals = Totals((pinned.plan,), tuple(cells))
    found = actions.collect(totals, list(pinned.pins.values())).row(0, named=True)
    ranked = quantiles(pinned, {name: found[f"count {name}"] for name in amounts}, shares, interpolation)

    def column(name: str) -> pl.Series:
        *first, last = (found.get(f"{row} {name}") for row in ROWS)
        middle = pl.Series([ranked.get((name, share)) for share in shares], dtype=pl.Float64)
        values = *first, *(middle.cast(schema[name]) if schema[name].is_temporal() else middle), last
        shown: Any = str if table.schema[name] == pl.String else float
        return pl.Series(name, [None if each is None else shown(each) for each in values], table.schema[name])

    return table.with_columns(map(column, schema))


def _is_cheap_to_repeat(node: Plan) -> bool:
    if isinstance(node, Scan):
        return node.source.is_columnar
    return isinstance(node, Materialized | Reshape) or (
        isinstance(node, Select) and all(each.meta.is_column_selection() for each in node.expressions)
    )


def _statistics(values: pl.Expr, dtype: pl.DataType, is_amount: bool) -> dict[str, pl.Expr]:
    """Those of `ROWS` that the type has."""
    is_ordered = is_amount or dtype in (pl.Boolean, pl.String, pl.Binary)
    applies = True, True, is_amount or dtype == pl.Boolean, dtype.is_numeric(), is_ordered, is_ordered
    found = {row: getattr(values, row)() for row in compress(ROWS, applies)}
    return found | {row: found[row].cast(pl.Int64) for row in ROWS[:2]}  # There may be over 2**32 rows.
