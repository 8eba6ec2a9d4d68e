"""The plan node of `Vocabulary.transform`."""

import polars as pl

from drumline.data.logical.plan import ByRow


def codes(labels: pl.Expr, table: pl.DataFrame) -> pl.Expr:
    """The `code` of each label's `value` in the table, or 0."""
    values = labels.cast(table["value"].dtype)
    return values.replace_strict(table["value"], table["code"], default=0, return_dtype=pl.Int64)


class Recode(ByRow):
    """Replaces a column with its `codes`. As an expression, a large table would take seconds to check."""

    column: str
    table: pl.DataFrame

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return frames[0].with_columns(codes(pl.col(self.column), self.table))
