"""Which columns `fill_null` fills."""

import datetime as dt
from typing import Any

import polars as pl
import polars.selectors as cs

from drumline.data.logical.plan import WithColumns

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
_NUMBERS = cs.numeric() - cs.by_dtype(pl.Float16, pl.UInt128)  # Polars' own list lacks these.


class FillNumbers(WithColumns):
    """`fill_null` with a number. Earlier releases filled every numeric column, and their runs still do."""

    former: tuple[pl.Expr, ...]

    def as_before(self) -> WithColumns:
        """It also stands for this node in digests, so that those runs are recognised."""
        return WithColumns(self.inputs, self.former)


def columns_to_fill(value: Any, matches_supertype: bool, numbers: cs.Selector = _NUMBERS) -> pl.Expr:
    """As in Polars, a plain value fills the columns of its own kind, and anything else fills all."""
    kind = next((kind for kind in _COLUMNS_BY_KIND if isinstance(value, kind)), None)
    if kind is None:
        return pl.all()
    columns = numbers if matches_supertype and kind in (int, float) else _COLUMNS_BY_KIND[kind]
    return (columns | cs.by_dtype(pl.Null)).as_expr()
