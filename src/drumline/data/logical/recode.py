"""The plan node of `Vocabulary.transform`."""

from collections.abc import Callable
from functools import partial

import polars as pl

from drumline.data.logical.plan import ByRow

Coder = Callable[[pl.Expr], pl.Expr]


def codes(labels: pl.Expr, table: pl.DataFrame) -> pl.Expr:
    """The `code` of each label's `value` in the table, or 0."""
    values = labels.cast(table["value"].dtype)
    return values.replace_strict(table["value"], table["code"], default=0, return_dtype=pl.Int64)


def recoded(column: str, coder: Coder, rows: pl.LazyFrame) -> pl.LazyFrame:
    labels, dtype = pl.col(column), rows.collect_schema()[column]
    if isinstance(dtype, pl.List | pl.Array):
        return rows.with_columns((labels.list if dtype == pl.List else labels.arr).eval(coder(pl.element())))
    return rows.with_columns(coder(labels))


class Recode(ByRow):
    """Replaces a column with its codes. As an expression, a large table would take seconds to check."""

    column: str
    table: pl.DataFrame
    coder: Coder  # Gives the table's codes. Executors get only this.

    @property
    def for_executors(self) -> Callable[..., pl.LazyFrame]:
        return partial(recoded, self.column, self.coder)

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return self.for_executors(*frames)
