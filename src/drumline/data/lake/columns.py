"""Finds a table's columns in a file that was written when they had other names or narrower types."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import polars as pl
import pyarrow as pa

from drumline.data.formats.drift import widen


class Column(NamedTuple):
    """Or a part of one. Its parts are a struct's fields, a list's item, or a map's key and value."""

    name: str
    id: int | None
    stored_names: tuple[str, ...]  # In lower case. They decide where the table or the file has no id.
    parts: tuple["Column", ...]


Locator = Callable[[pa.Field], tuple[int | None, Sequence[str]]]


def column_of(field: pa.Field, locate: Locator) -> Column:
    id, names = locate(field)
    parts = tuple(column_of(part, locate) for part in _parts(field))
    return Column(field.name, id, tuple(name.lower() for name in names), parts)


def id_of(field: pa.Field) -> int | None:
    id = int((field.metadata or {}).get(b"PARQUET:field_id", -1))
    return id if id >= 0 else None


def types_of(schema: pa.Schema) -> pl.Schema:
    types = pl.DataFrame(pa.Table.from_batches([], schema)).dtypes  # It renames a column that has no name.
    return pl.Schema(zip(schema.names, map(_plain, types), strict=True))


def positions(columns: Sequence[Column], stored: Sequence[pa.Field]) -> Iterator[int | None]:
    """Where each column is among a file's, if it is."""
    ids = {id: at for at, field in enumerate(stored) if (id := id_of(field)) is not None}
    names = {field.name.lower(): at for at, field in enumerate(stored)}
    for column in columns:
        if ids and column.id is not None:
            yield ids.get(column.id)
        elif column.id is not None and not column.stored_names:
            raise ValueError("its columns have no field ids, and the table knows its own only by those")
        elif len(names) < len(stored):
            raise ValueError("it has columns whose names differ only in letter case")
        else:
            yield next((names[name] for name in column.stored_names if name in names), None)


def conformed(value: pl.Expr, stored: pa.Field, old: Any, column: Column, new: Any) -> pl.Expr:
    """A file's column, of the type `old`, as the table's."""
    if isinstance(old, pl.BaseExtension):
        value, old = value.ext.storage(), old.ext_storage()
    parts = _parts(stored)
    if isinstance(old, pl.Struct) and isinstance(new, pl.Struct):
        fields = [
            pl.lit(None, wanted.dtype)
            if at is None
            else conformed(value.struct[at], parts[at], old.fields[at].dtype, part, wanted.dtype)
            for at, part, wanted in zip(positions(column.parts, parts), column.parts, new.fields, strict=True)
        ]
        named = (field.alias(part.name) for field, part in zip(fields, column.parts, strict=True))
        return pl.when(value.is_not_null()).then(pl.struct(named))
    if old == new and not _has_struct(new):
        return value
    if isinstance(old, pl.List | pl.Array) and isinstance(new, pl.List):
        items = conformed(pl.element(), parts[0], old.inner, column.parts[0], new.inner)
        return value.cast(pl.List(old.inner)).list.eval(items)
    if isinstance(old, pl.Map) and isinstance(new, pl.Map):
        key = conformed(pl.element().struct[0], parts[0], old.key, column.parts[0], new.key)
        item = conformed(pl.element().struct[1], parts[1], old.value, column.parts[1], new.value)
        return value.map.entries().list.eval(pl.struct(key=key, value=item)).list.to_map()
    are_times = isinstance(old, pl.Datetime) and isinstance(new, pl.Datetime)  # INT96 has no zone.
    if not are_times and (widen(old, new) is None or (old.is_float() and not new.is_float())):
        raise ValueError(f"its column {stored.name!r} is {old}, where the table has {new}")
    return value.cast(new)


def _parts(field: pa.Field) -> list[pa.Field]:
    if pa.types.is_map(kind := field.type):
        return [kind.key_field, kind.item_field]
    return [kind.field(at) for at in range(kind.num_fields)]


def _has_struct(dtype: Any) -> bool:
    if isinstance(dtype, pl.Map):
        return _has_struct(dtype.key) or _has_struct(dtype.value)
    return _has_struct(dtype.inner) if isinstance(dtype, pl.List) else isinstance(dtype, pl.Struct)


def _plain(dtype: Any) -> Any:
    """A UUID is its sixteen bytes."""
    if isinstance(dtype, pl.Map):
        return pl.Map(_plain(dtype.key), _plain(dtype.value))
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: _plain(field.dtype) for field in dtype.fields})
    if isinstance(dtype, pl.List):
        return pl.List(_plain(dtype.inner))
    return dtype.ext_storage() if isinstance(dtype, pl.BaseExtension) else dtype
