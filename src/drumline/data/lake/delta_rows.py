"""From a dataset's rows to a Delta table's files: their types and their partitions."""

import os
import uuid
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

import msgspec
import polars as pl

from drumline.data.files.hive import NULL_FOLDER, folder_name
from drumline.data.lake.delta_statistics import STATED_COLUMNS, Stated, statistics
from drumline.data.operators.batching import rebatched
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.parquet import Notes, encode
from drumline.data.planner import sizes
from drumline.data.write.destination import Destination
from drumline.errors import Error, PlanError

_WIDER = {pl.UInt8: pl.Int16, pl.UInt16: pl.Int32, pl.UInt32: pl.Int64, pl.UInt64: pl.Int64}
_TEXTS = pl.String, pl.Categorical, pl.Enum
_KEY_TYPES = pl.String, pl.Boolean, pl.Date, pl.Datetime, pl.Int8, pl.Int16, pl.Int32, pl.Int64
_TYPES = *_KEY_TYPES, pl.Float32, pl.Float64, pl.Decimal, pl.Binary


class NewFile(msgspec.Struct, array_like=True):
    path: str  # Relative to the table.
    size: int
    partition: dict[str, str | None]
    statistics: str


def table_type(name: str, dtype: Any) -> Any:
    """The type that a new table gives to such a column."""
    if isinstance(dtype, pl.List | pl.Array):
        return pl.List(table_type(name, dtype.inner))
    if isinstance(dtype, pl.Struct) and dtype.fields:
        _check_names([each.name for each in dtype.fields])
        return pl.Struct({each.name: table_type(name, each.dtype) for each in dtype.fields})
    if isinstance(dtype, pl.Map):
        return pl.Map(table_type(name, dtype.key), table_type(name, dtype.value))
    if isinstance(dtype, pl.Datetime):
        return pl.Datetime("us", dtype.time_zone and "UTC")
    if dtype in _TEXTS:
        return pl.String()
    if (own := _WIDER.get(dtype.base_type(), dtype)) not in _TYPES:
        raise PlanError(f"write_delta: {name!r} has the type {dtype}, which Delta Lake lacks. Cast it.")
    return own


def _check_names(names: Sequence[str]) -> None:
    if len(set(map(str.lower, names))) < len(names):
        raise PlanError("write_delta: Delta Lake takes no names that differ only in letter case.")


def _is_akin(own: Any, theirs: Any) -> bool:
    """Whether a cast keeps the meaning of those values that survive it."""
    if isinstance(own, pl.List | pl.Array) and isinstance(theirs, pl.List):
        return _is_akin(own.inner, theirs.inner)
    if isinstance(own, pl.Struct) and isinstance(theirs, pl.Struct):
        pairs = zip(own.fields, theirs.fields, strict=False)
        are_akin = all(one.name == other.name and _is_akin(one.dtype, other.dtype) for one, other in pairs)
        return are_akin and len(own.fields) == len(theirs.fields)
    if isinstance(own, pl.Map) and isinstance(theirs, pl.Map):
        return _is_akin(own.key, theirs.key) and _is_akin(own.value, theirs.value)
    if isinstance(own, pl.Datetime) and isinstance(theirs, pl.Datetime):
        return bool(own.time_zone) == bool(theirs.time_zone)
    are_numbers = own.is_numeric() and theirs.is_numeric()
    return bool(own in (theirs, pl.Null) or are_numbers or (own in _TEXTS and theirs == pl.String))


@dataclass(frozen=True)
class Shape:
    """A table's columns."""

    schema: pl.Schema
    keys: tuple[str, ...]  # Of its partitions.
    required: tuple[str, ...] = ()  # They take no nulls.
    stated: Stated = field(default=STATED_COLUMNS, compare=False)

    def __post_init__(self) -> None:
        _check_names(self.schema.names())
        for key in self.keys:
            if key not in self.schema:
                raise PlanError(f"write_delta: partition_by names {key!r}, which is not a column.")
            if self.schema[key] not in _KEY_TYPES:
                raise PlanError(f"write_delta: {key!r} is a {self.schema[key]}, which cannot be a partition.")
        if len(self.keys) == len(self.schema):
            raise PlanError("write_delta: a table needs a column that is not in partition_by.")

    def check(self, own: Mapping[str, Any]) -> None:
        if extra := [name for name in own if name not in self.schema]:
            raise PlanError(
                f"write_delta: the table has no column {extra[0]!r}. Drop it, or add it to the table with "
                "deltalake's alter.add_columns."
            )
        for name, dtype in self.schema.items():
            if name not in own:
                raise PlanError(
                    f"write_delta: the rows lack the table's column {name!r}. Add it, even as null."
                )
            if not _is_akin(own[name], dtype):
                raise PlanError(f"write_delta: {name!r} is {own[name]}, and {dtype} in the table. Cast it.")

    def conformed(self, frame: pl.DataFrame) -> pl.DataFrame:
        """In the table's types, if that changes no value."""
        self.check(frame.schema)
        if nulls := [name for name in self.required if frame[name].has_nulls()]:
            raise PlanError(f"write_delta: {nulls[0]!r} has a null, which the table forbids.")
        return pl.DataFrame({name: _cast(frame[name], dtype) for name, dtype in self.schema.items()})


def _cast(column: pl.Series, dtype: Any) -> pl.Series:
    if column.dtype in (dtype, pl.Null, *_TEXTS):
        return column.cast(dtype)
    with suppress(pl.exceptions.PolarsError):
        if (cast := column.cast(dtype)).cast(column.dtype).equals(column):
            return cast
    raise PlanError(
        f"write_delta: {column.name!r} is {column.dtype}, and has a value that the table's {dtype} cannot "
        "hold exactly. Round or cast it."
    )


def key_text(value: Any) -> str | None:
    """A partition's value as the log has it."""
    if isinstance(value, datetime):
        text = value.replace(tzinfo=None).isoformat("T" if value.tzinfo else " ", "microseconds")
        return f"{text}Z" if value.tzinfo else text
    return None if value is None else str(value).lower() if isinstance(value, bool) else str(value)


def is_among(partition: Mapping[str, Any], wanted: Mapping[str, Iterable[Any]]) -> bool:
    return all(partition[key] in values for key, values in wanted.items())


@dataclass(frozen=True)
class WriteDelta:
    """Each attempt's files have names of their own, and only the log makes one a part of the table.

    The names sort as the rows do, since a reader takes the files in that order.
    """

    files: Destination
    table: str
    folder: str  # Relative to the table.
    shape: Shape
    named: Mapping[str, set[Any]]  # No row may lie outside them.
    notes: Notes

    def __call__(self, context: Context, frames: Frames) -> None:
        keys = pl.selectors.by_name(self.shape.keys)
        for whole in map(self.shape.conformed, rebatched(frames, 2 * sizes.FRAME_BYTES)):
            for frame in whole.partition_by(keys) if self.shape.keys else [whole]:
                texts = self._partition_of(frame)
                name = f"{context.task.index:07}-{len(context.parts):06}-{uuid.uuid4().hex[:16]}.parquet"
                path = "/".join([self.folder, *map(folder_name, texts, texts.values()), name])
                data = encode(frame := frame.drop(keys), notes=self.notes.entries())
                try:
                    self.files.make_folder(os.path.dirname(f"{self.table}/{path}"))
                    self.files.write(f"{self.table}/{path}", data)
                except OSError as error:
                    raise Error(
                        f"write_delta: every node must be able to write {self.table}: {error}"
                    ) from None
                file = NewFile(path, len(data), texts, statistics(frame, self.shape.stated))
                context.note(frame.height, msgspec.msgpack.encode(file))

    def _partition_of(self, frame: pl.DataFrame) -> dict[str, str | None]:
        values = {key: frame[key][0] for key in self.shape.keys}
        if not is_among(values, self.named):
            raise PlanError(
                f"write_delta: a row belongs in {values}, which partitions= does not name. Filter such rows "
                "out, or name that partition too, and bring all its rows."
            )
        if odd := [key for key in values if values[key] in ("", NULL_FOLDER)]:
            raise PlanError(
                f"write_delta: {odd[0]!r} has the text {values[odd[0]]!r}, which readers take for null in a "
                "partition. Replace it with null or another text."
            )
        return {key: key_text(value) for key, value in values.items()}
