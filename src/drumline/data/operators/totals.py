"""Aggregates whose value for two runs of rows follows from a small state for each.

A frame of states has a row for each run. Nothing is ever subtracted, so a huge value or a NaN spoils only the
windows that hold it.
"""

from dataclasses import dataclass

import polars as pl

COUNT, VALUE, EXTRA = pl.col("count"), pl.col("value"), pl.col("extra")


def _other(column: pl.Expr) -> pl.Expr:
    return pl.col(f"other {column.meta.output_name()}")


@dataclass(frozen=True)
class Sum:
    dtype: pl.DataType  # Of the result.

    def of_each(self, values: pl.Expr, dtype: pl.DataType) -> dict[str, pl.Expr]:
        """The state of each row alone, apart from its count. A null's changes nothing."""
        return {"value": values.cast(self.dtype if self.dtype.is_integer() else pl.Float64).fill_null(0)}

    def running(self, states: pl.DataFrame) -> pl.DataFrame:
        """For each state, that of its rows and all before them."""
        return states.select(pl.all().cum_sum())

    def merged(self, states: pl.DataFrame, others: pl.DataFrame) -> pl.DataFrame:
        both = states.hstack(others.rename("other {}".format))
        return both.select(COUNT + _other(COUNT), **self._merged())

    def _merged(self) -> dict[str, pl.Expr]:
        return {"value": VALUE + _other(VALUE)}

    def result(self) -> pl.Expr:
        return VALUE.cast(self.dtype)


class Mean(Sum):
    def of_each(self, values: pl.Expr, dtype: pl.DataType) -> dict[str, pl.Expr]:
        values = values.cast(self.dtype) if self.dtype.is_temporal() else values
        return {"value": values.cast(pl.Float64).fill_null(0)}

    def result(self) -> pl.Expr:
        mean = pl.when(COUNT > 0).then(VALUE / COUNT)
        return (mean.cast(pl.Int64) if self.dtype.is_temporal() else mean).cast(self.dtype)


@dataclass(frozen=True)
class Extreme(Sum):
    """`extra` counts the NaNs, since one of them decides the result."""

    name: str  # "min" or "max".

    def of_each(self, values: pl.Expr, dtype: pl.DataType) -> dict[str, pl.Expr]:
        if not dtype.is_float():
            return {"value": values}
        return {"value": values.fill_nan(None), "extra": values.is_nan().fill_null(False).cast(pl.Int64)}

    def running(self, states: pl.DataFrame) -> pl.DataFrame:
        extremes = getattr(VALUE, f"cum_{self.name}")().forward_fill()
        return states.with_columns(pl.exclude("value").cum_sum(), extremes)

    def _merged(self) -> dict[str, pl.Expr]:
        value = getattr(pl, f"{self.name}_horizontal")(VALUE, _other(VALUE))
        return {"value": value} | ({"extra": EXTRA + _other(EXTRA)} if self.dtype.is_float() else {})

    def result(self) -> pl.Expr:
        if not self.dtype.is_float():
            return VALUE
        return pl.when(EXTRA == 0).then(VALUE).otherwise(float("nan")).cast(self.dtype)


@dataclass(frozen=True)
class Spread(Sum):
    """`value` is the mean, and `extra` the sum of the squared distances from it."""

    ddof: int
    is_root: bool

    def of_each(self, values: pl.Expr, dtype: pl.DataType) -> dict[str, pl.Expr]:
        value = values.cast(pl.Float64).fill_null(0)
        return {"value": value, "extra": value * 0}

    def running(self, states: pl.DataFrame) -> pl.DataFrame:
        # Distances from the first value, which is in every run that has any, keep the squares small.
        origin = VALUE.filter(COUNT > 0).first().fill_null(0)
        distance = pl.when(COUNT > 0).then(VALUE - origin).otherwise(0)
        count, total = COUNT.cum_sum(), (COUNT * distance).cum_sum()
        shift = total / count.clip(1)
        squares = (EXTRA + COUNT * distance**2).cum_sum() - total * shift
        return states.lazy().select(count, value=origin + shift, extra=squares).collect(engine="in-memory")

    def _merged(self) -> dict[str, pl.Expr]:
        share = _other(COUNT) / (COUNT + _other(COUNT)).clip(1)
        gap = pl.when(COUNT > 0, _other(COUNT) > 0).then(_other(VALUE) - VALUE).otherwise(0)
        value = pl.when(COUNT > 0).then(VALUE + gap * share).otherwise(_other(VALUE))
        return {"value": value, "extra": EXTRA + _other(EXTRA) + gap**2 * COUNT * share}

    def result(self) -> pl.Expr:
        variance = pl.when(self.ddof < COUNT).then(EXTRA.abs() / (COUNT - self.ddof))
        return (variance.sqrt() if self.is_root else variance).cast(self.dtype)
