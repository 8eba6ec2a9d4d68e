"""Which NumPy array a Polars column becomes. The Polars type alone decides, and every value is exact."""

from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray
from polars.datatypes import DataTypeClass

from drumline.errors import PlanError


def to_array(series: pl.Series) -> NDArray[Any]:
    """Raises `PlanError` for a value that the column's NumPy type cannot hold."""
    return _convert(series, series)


def empty_batch(schema: pl.Schema | None) -> dict[str, NDArray[Any]]:
    return {name: to_array(pl.Series(name, dtype=dtype)) for name, dtype in (schema or {}).items()}


def list_items(series: pl.Series) -> NDArray[Any] | None:
    """All items, row after row, if these are lists of plain numbers."""
    if not (
        isinstance(dtype := series.dtype, pl.List) and dtype.inner.is_numeric() and _is_plain(dtype.inner)
    ):
        return None
    return _convert(series.drop_nulls().list.explode(empty_as_null=False), series)


def _convert(series: pl.Series, column: pl.Series) -> NDArray[Any]:
    """`series` is the whole `column`, or the items or a field inside it."""
    dtype = series.dtype
    if isinstance(dtype, pl.Array):
        items = _convert(_items(series, dtype), column)
        return items.reshape(len(series), dtype.size, *items.shape[1:])
    if isinstance(dtype, pl.Struct) and _is_vector(dtype):
        return np.stack([_convert(field, column) for field in series.struct.unnest()], axis=1)
    if isinstance(dtype, pl.Struct | pl.List):
        present, values = series.drop_nulls(), np.full(len(series), None)
        nested = _dicts(present, column) if isinstance(dtype, pl.Struct) else _lists(present, column)
        values[series.is_not_null().to_numpy()] = _objects(nested)
        return values
    if dtype == pl.Time and (series.to_physical() % 1000).sum():
        raise PlanError(
            f"column {column.name!r} has times of day with nanoseconds, which Python's cannot hold. "
            "Before training, cast them to pl.Int64"
        )
    if not _is_plain(dtype):
        return _objects(series.to_list())
    if series.null_count() and (dtype.is_integer() or dtype == pl.Boolean):
        raise PlanError(_null_refusal(dtype, column))
    return np.ascontiguousarray(series.to_numpy())


def _is_plain(dtype: pl.DataType | DataTypeClass) -> bool:
    """Whether NumPy has a type with the same values."""
    if dtype.is_integer():
        return dtype not in (pl.Int128, pl.UInt128)
    return dtype.is_float() or dtype in (pl.Boolean, pl.Date, pl.Datetime, pl.Duration)


def _is_vector(dtype: pl.Struct) -> bool:
    types = {field.dtype for field in dtype.fields}
    return len(types) == 1 and _is_plain(types.pop())


def _items(series: pl.Series, dtype: pl.Array) -> pl.Series:
    """All items, row after row. A null row counts as a row of nulls."""
    if not dtype.size or series.is_empty():
        return pl.Series(dtype=dtype.inner)
    if series.null_count():
        series = series.fill_null(pl.Series([[None] * dtype.size]).cast(dtype))
    return series.arr.explode()


def _lists(series: pl.Series, column: pl.Series) -> list[NDArray[Any]]:
    lengths = series.list.len().to_numpy()
    items = _convert(series.list.explode(empty_as_null=False), column)
    ends = lengths.cumsum().tolist()
    return [items[end - length : end] for end, length in zip(ends, lengths.tolist(), strict=True)]


def _dicts(series: pl.Series, column: pl.Series) -> list[dict[str, Any]]:
    rows: list[dict[str, Any]] = [{} for _ in range(len(series))]
    for name in series.struct.fields:
        values = _convert(series.struct.field(name), column)
        # `tolist` would turn times in nanoseconds into integers, and arrays into lists.
        kept = values if values.ndim > 1 or values.dtype.kind in "mM" else values.tolist()
        for row, value in zip(rows, kept, strict=True):
            row[name] = value
    return rows


def _objects(values: list[Any]) -> NDArray[np.object_]:
    return np.fromiter(values, object, len(values))


def _null_refusal(dtype: pl.DataType, column: pl.Series) -> str:
    name, filler = column.name, "False" if dtype == pl.Boolean else "0"
    start = f"column {name!r} has a null, which a NumPy array of {dtype} cannot hold. Before training, write"
    col, fill = f"pl.col({name!r})", f"fill_null({filler})"
    if isinstance(column.dtype, pl.Struct):
        return f"{start} .with_columns({col}.struct.unnest()).drop({name!r}), and {fill} on those columns"
    if isinstance(column.dtype, pl.List | pl.Array):
        each = f"{col}.{'list' if column.dtype == pl.List else 'arr'}.eval(pl.element().{fill})"
        return f"{start} .with_columns({each}) for null items, or .filter({col}.is_not_null()) for null rows"
    return (
        f"{start} .with_columns({col}.{fill}), .filter({col}.is_not_null()) or .drop({name!r}). "
        f"With {col}.cast(pl.Float64), a null comes as NaN"
    )
