"""Which columns `fill_null` fills."""

import datetime as dt
from typing import Any

import polars as pl
import polars.selectors as cs

# Subclasses come before their bases.
_COLUMNS_BY_KIND = {
    bool: cs.boolean(),
    int: cs.by_dtype(pl.Int64),
    float: cs.by_dtype(pl.Float64),
    str: cs.string(include_categorical=True),
    dt.datetime: cs.datetime(),
    dt.date: cs.date(),
    dt.time: cs.time(),
    dt.timedelta: cs.duration(),
}
_LEFT_OUT = pl.Float16, pl.UInt128  # Polars leaves these out of "all numeric columns".


def columns_to_fill(value: Any, matches_supertype: bool, schema: pl.Schema | None) -> pl.Expr:
    """As in Polars, a plain value fills the columns of its own kind, and anything else fills all."""
    kind = next((kind for kind in _COLUMNS_BY_KIND if isinstance(value, kind)), None)
    if kind is None:
        return pl.all()
    columns = cs.numeric() if matches_supertype and kind in (int, float) else _COLUMNS_BY_KIND[kind]
    if schema is not None and any(dtype in _LEFT_OUT for dtype in schema.values()):
        columns -= cs.by_dtype(_LEFT_OUT)  # Only then, since the selector is in saved fingerprints.
    return (columns | cs.by_dtype(pl.Null)).as_expr()
