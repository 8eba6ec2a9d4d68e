"""From the types that Arrow decodes to those that Polars gives the same Parquet columns."""

import base64
from collections.abc import Callable, Iterator
from functools import lru_cache
from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa

MAX_DIGITS = 38  # Of Polars' decimals.


@lru_cache(maxsize=8)
def importable_hint(hint: bytes) -> bytes:
    """A footer's Arrow schema, without the zones and list views that Polars lacks."""
    return _map_hint(hint, _with_known_zone)


def hint_without_dictionaries(hint: bytes) -> bytes:
    return _map_hint(hint, lambda kind: kind.value_type if pa.types.is_dictionary(kind) else kind)


def to_polars(table: pa.Table) -> pl.DataFrame:
    for column in table.columns:
        if _has_text(column.type) and not all(map(_is_ascii, column.chunks)):
            column.validate(full=True)  # Arrow decodes any bytes as text, and Polars would trust them.
    schema = _map_schema(table.schema, _without_decimal256)
    frame = pl.DataFrame(table if schema == table.schema else table.cast(schema))
    frame.columns = table.column_names  # Polars renames a column whose name is empty.
    return frame


def as_type(column: pl.Series, dtype: Any) -> pl.Series:
    """A column that Arrow decoded, as Polars would have decoded it."""
    if column.dtype == dtype and not dtype.is_nested():
        return column
    return column.to_frame().select(_retyped(pl.first(), column.dtype, dtype).alias(column.name)).to_series()


def times(column: pl.Series) -> Iterator[pl.Series]:
    """The Datetime values in a column, at any depth."""
    if isinstance(column.dtype, pl.Datetime):
        yield column
    elif isinstance(column.dtype, pl.List | pl.Array):
        yield from times(column.explode(empty_as_null=False))
    elif isinstance(column.dtype, pl.Map):
        yield from times(column.map.entries())
    elif isinstance(column.dtype, pl.Struct):
        for field in column.struct.unnest():
            yield from times(field)


def _retyped(value: pl.Expr, old: Any, new: Any) -> pl.Expr:
    if isinstance(old, pl.Map):  # Also drops all but the last value of a key, as the format asks.
        entry, wanted = (pl.Struct({"key": each.key, "value": each.value}) for each in (old, new))
        return _retyped(value.map.entries(), pl.List(entry), pl.List(wanted)).list.to_map()
    if old == new and not _has_map(old):
        return value
    if isinstance(old, pl.BaseExtension):
        return _retyped(value.ext.storage(), old.ext_storage(), new)
    if isinstance(new, pl.BaseExtension):
        return _retyped(value, old, new.ext_storage()).ext.to(new)
    if isinstance(old, pl.List | pl.Array):
        items = _retyped(pl.element(), old.inner, new.inner)
        return value.cast(pl.List(old.inner)).list.eval(items).cast(new)
    if isinstance(old, pl.Struct):
        fields = [
            _retyped(value.struct[at], had.dtype, wanted.dtype).alias(wanted.name)
            for at, (had, wanted) in enumerate(zip(old.fields, new.fields, strict=True))
        ]
        return pl.when(value.is_not_null()).then(pl.struct(fields))
    if old == pl.Binary and new in (pl.Int128, pl.UInt128):
        return value.bin.reinterpret(dtype=new)
    return value.cast(new)


def _has_map(dtype: Any) -> bool:
    if isinstance(dtype, pl.List | pl.Array):
        return _has_map(dtype.inner)
    if isinstance(dtype, pl.Struct):
        return any(_has_map(field.dtype) for field in dtype.fields)
    return isinstance(dtype, pl.Map)


def _is_ascii(array: pa.Array) -> bool:
    """For plain texts, a check that is several times quicker than Arrow's."""
    if array.type not in (pa.string(), pa.large_string()):
        return False
    return bool(np.frombuffer(array.buffers()[2] or b"", np.uint8).max(initial=0) < 0x80)


def _has_text(kind: pa.DataType) -> bool:
    if isinstance(kind, pa.BaseExtensionType):
        return _has_text(kind.storage_type)
    if pa.types.is_dictionary(kind):
        return _has_text(kind.value_type)
    return kind in (pa.string(), pa.large_string(), pa.string_view()) or any(
        _has_text(kind.field(at).type) for at in range(kind.num_fields)
    )


def _with_known_zone(kind: pa.DataType) -> pa.DataType:
    """Polars has no zone for an offset such as +05:30. In UTC, the instants stay the same."""
    if pa.types.is_timestamp(kind) and kind.tz:
        try:
            pl.Series(pa.nulls(0, kind))
        except pl.exceptions.PolarsError:
            return pa.timestamp(kind.unit, "UTC")
    return kind


def _without_decimal256(kind: pa.DataType) -> pa.DataType:
    if not pa.types.is_decimal256(kind):
        return kind
    return pa.decimal128(kind.precision, kind.scale) if kind.precision <= MAX_DIGITS else pa.string()


def _map_hint(hint: bytes, change: Callable[[pa.DataType], pa.DataType]) -> bytes:
    schema = pa.ipc.read_schema(pa.py_buffer(base64.b64decode(hint)))
    changed = _map_schema(schema, change)
    return hint if changed == schema else base64.b64encode(changed.serialize())


def _map_schema(schema: pa.Schema, change: Callable[[pa.DataType], pa.DataType]) -> pa.Schema:
    """Changes the types at the leaves, and turns list views into lists."""

    def mapped(field: pa.Field) -> pa.Field:
        kind = field.type
        if pa.types.is_struct(kind):
            return field.with_type(pa.struct(map(mapped, kind)))
        if pa.types.is_map(kind):
            return field.with_type(pa.map_(mapped(kind.key_field), mapped(kind.item_field), kind.keys_sorted))
        if pa.types.is_fixed_size_list(kind):
            return field.with_type(pa.list_(mapped(kind.value_field), kind.list_size))
        if pa.types.is_list(kind):
            return field.with_type(pa.list_(mapped(kind.value_field)))
        if isinstance(kind, pa.LargeListType | pa.ListViewType | pa.LargeListViewType):
            return field.with_type(pa.large_list(mapped(kind.value_field)))
        return field.with_type(change(kind))

    return pa.schema(map(mapped, schema), schema.metadata)
