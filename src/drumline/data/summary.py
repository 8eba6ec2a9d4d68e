"""`describe`: Polars' table of statistics, from whole-dataset aggregates."""

from collections.abc import Sequence
from typing import Any

import polars as pl
from polars._typing import QuantileMethod

from drumline.data import actions
from drumline.data.logical.expressions import plan_errors
from drumline.data.logical.plan import Plan
from drumline.data.logical.window_nodes import Totals


def describe(
    plan: Plan, schema: pl.Schema, percentiles: Sequence[float] | float | None, interpolation: QuantileMethod
) -> pl.DataFrame:
    with plan_errors("describe"):  # Polars checks the arguments, and names the rows and types the columns.
        table = pl.DataFrame(schema=schema).describe(percentiles, interpolation=interpolation)
    shares = sorted([percentiles] if isinstance(percentiles, int | float) else percentiles or ())
    cells = {
        f"{row} {at}": statistic
        for at, (name, dtype) in enumerate(schema.items())
        for row, statistic in enumerate(_statistics(pl.col(name), dtype, shares, interpolation))
        if statistic is not None
    }
    totals = Totals((plan,), tuple(statistic.alias(name) for name, statistic in cells.items()))
    found = actions.collect(totals).row(0, named=True)

    def column(at: int, name: str) -> pl.Series:
        dtype = table.schema[name]
        shown: Any = str if dtype == pl.String else float
        values = (found.get(f"{row} {at}") for row in range(table.height))
        return pl.Series(name, [None if value is None else shown(value) for value in values], dtype)

    return table.with_columns(column(at, name) for at, name in enumerate(schema))


def _statistics(
    values: pl.Expr, dtype: pl.DataType, shares: Sequence[float], interpolation: QuantileMethod
) -> list[pl.Expr | None]:
    """In the order of the table's rows, with None for those that the type lacks."""
    is_amount = dtype.is_numeric() or dtype.is_temporal()
    is_ordered = is_amount or dtype in (pl.Boolean, pl.String, pl.Binary)

    def quantile(share: float) -> pl.Expr:
        if dtype.is_temporal():
            return values.to_physical().quantile(share, interpolation).cast(dtype)
        return values.quantile(share, interpolation)

    return [
        values.count(),
        values.null_count(),
        values.mean() if is_amount or dtype == pl.Boolean else None,
        values.std() if dtype.is_numeric() else None,
        values.min() if is_ordered else None,
        *(quantile(share) if is_amount else None for share in shares),
        values.max() if is_ordered else None,
    ]
