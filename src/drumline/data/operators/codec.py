"""Frames as bytes: Arrow record batches, with the schema kept apart so that small parcels stay small."""

import io
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextvars import ContextVar
from functools import cached_property, lru_cache
from itertools import accumulate
from typing import Any

import polars as pl
import pyarrow as pa
import xxhash
from numpy.typing import NDArray

from drumline.data.operators.flat_parcels import FlatParcels
from drumline.data.operators.stacking import Stacking
from drumline.errors import PlanError
from drumline.storage.alignment import ALIGNMENT
from drumline.storage.compression import MAX_ITEM_BYTES

DataType = pl.DataType | pl.datatypes.DataTypeClass

_STACKED = b"stacked"  # Ends the id of a codec that stacks columns.
_NO_WIDTH = "__drumline_array_of_no_width"
TEXT_BYTES = 16  # That locate each text, which for short ones are nearly all.
_WIDENING = pl.String, pl.Binary, pl.Boolean, pl.Categorical, pl.Enum
plan_version = ContextVar("plan_version", default=9)  # Of the query whose task is running.
_NEWEST = pl.CompatLevel.newest()  # Texts stay as they are.
_FEW_PARCELS = 16  # Arrow reads up to this many as fast as `FlatParcels` does.


def map_leaves(dtype: DataType, change: Callable[[DataType], DataType]) -> DataType:
    if isinstance(dtype, pl.List):
        return pl.List(map_leaves(dtype.inner, change))
    if isinstance(dtype, pl.Array):
        return pl.Array(map_leaves(dtype.inner, change), dtype.size)
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: map_leaves(field.dtype, change) for field in dtype.fields})
    if isinstance(dtype, pl.Map):
        return pl.Map(map_leaves(dtype.key, change), map_leaves(dtype.value, change))
    return change(dtype)


def _with_empty_arrays(dtype: Any, is_stored: bool) -> Any:
    """Polars cannot read an array of no width from a stream, so a codec's id has a marked struct for it."""
    match dtype:
        case pl.Array(size=0) if is_stored:
            return pl.Struct({_NO_WIDTH: _with_empty_arrays(dtype.inner, is_stored)})
        case pl.Struct(fields=[only]) if only.name == _NO_WIDTH:
            return pl.Array(_with_empty_arrays(only.dtype, is_stored), 0)
        case pl.Struct():
            return pl.Struct({each.name: _with_empty_arrays(each.dtype, is_stored) for each in dtype.fields})
        case pl.Array():
            return pl.Array(_with_empty_arrays(dtype.inner, is_stored), dtype.size)
        case pl.List():
            return pl.List(_with_empty_arrays(dtype.inner, is_stored))
    return dtype


def _portable(dtype: DataType) -> DataType:
    if dtype == pl.Object:
        raise PlanError("a column of type Object cannot leave its task. Store it as Binary or String.")
    # Category codes depend on the process, and Arrow has no 128-bit integers.
    return pl.String if dtype.base_type() in (pl.Categorical, pl.Enum, pl.Int128, pl.UInt128) else dtype


def _cast(frame: pl.DataFrame, dtypes: dict[str, DataType]) -> pl.DataFrame:
    return (
        frame.with_columns([frame[name].cast(dtype) for name, dtype in dtypes.items()]) if dtypes else frame
    )


class _Written(list[Any]):
    """A file that keeps what it is given."""

    closed = False
    write = list.append


def in_parts(batch: pa.RecordBatch) -> list[Any]:
    """The bytes of `batch.serialize()`, in parts that share its memory."""
    with pa.ipc.new_stream(written := _Written(), batch.schema) as stream:
        stream.write_batch(batch)
        ends = list(accumulate(map(len, written)))
        return written[ends.index(batch.schema.serialize().size) + 1 :]


def _width(dtype: pa.DataType) -> int:
    if pa.types.is_fixed_size_list(dtype):
        return int(dtype.list_size * _width(dtype.value_type))
    return int(dtype.bit_width // 8) if pa.types.is_primitive(dtype) else 8


class Codec:
    """Writes and reads frames of one schema."""

    def __init__(self, schema: pl.Schema, is_stacked: bool) -> None:
        self.schema = schema
        portable = {name: map_leaves(dtype, _portable) for name, dtype in schema.items()}
        self._to_portable = {name: dtype for name, dtype in portable.items() if dtype != schema[name]}
        self._from_portable: dict[str, DataType] = {name: schema[name] for name in self._to_portable}
        self.empty = pl.DataFrame(schema=schema)
        self._arrow_schema = self.portable(self.empty).to_arrow().schema
        self._stacking = Stacking(self._arrow_schema) if is_stacked else None
        named = {name: _with_empty_arrays(dtype, is_stored=True) for name, dtype in schema.items()}
        (self.empty if named == schema else pl.DataFrame(schema=named)).write_ipc_stream(
            stream := io.BytesIO()
        )
        self.id = stream.getvalue() + _STACKED * is_stacked

    @cached_property
    def flat(self) -> FlatParcels | None:
        return None if self._stacking else FlatParcels.of(self._arrow_schema)

    @cached_property
    def item_bytes(self) -> int:
        """The width of the values that have most of a block's bytes. Arrays compress well only at theirs."""
        widths = [_width(dtype) for dtype in self._arrow_schema.types]
        widest = max(widths, default=0)
        return widest if sum(widths) < 2 * widest and 8 < widest <= MAX_ITEM_BYTES else 8

    def portable(self, frame: pl.DataFrame) -> pl.DataFrame:
        return _cast(frame, self._to_portable)

    def batch(self, portable: pl.DataFrame) -> pa.RecordBatch:
        """The frame must have rows."""
        [batch] = portable.rechunk().to_arrow().to_batches()
        return self._stacking.stack(batch) if self._stacking else batch

    def buffers(self, portable: pl.DataFrame) -> list[Any]:
        return in_parts(self.batch(portable))

    def decode(self, parcels: Iterable[memoryview], is_aligned: bool = False) -> pl.DataFrame:
        """One contiguous frame. A single parcel is read in place, unless it must be `aligned`."""
        if not (filled := list(filter(None, parcels))):
            return self.empty
        flat = self.flat.read(filled) if len(filled) > _FEW_PARCELS and self.flat else None
        batch = self._read(filled) if flat is None else flat
        is_in_place = len(filled) == 1 or flat is not None or self._stacking is not None
        return self.frame_of(pa.concat_batches([batch]) if is_aligned and is_in_place else batch)

    def frame_of(self, batch: pa.RecordBatch) -> pl.DataFrame:
        return _cast(pl.DataFrame(batch), self._from_portable)

    def _read(self, parcels: list[memoryview]) -> pa.RecordBatch:
        schema = self._stacking.stacked_schema if self._stacking else self._arrow_schema
        batches = [pa.ipc.read_record_batch(pa.py_buffer(parcel), schema) for parcel in parcels]
        batch = batches[0] if len(batches) == 1 else pa.concat_batches(batches)
        return self._stacking.unstack(batch) if self._stacking else batch


@lru_cache(maxsize=64)
def _codec_for(columns: tuple[tuple[str, pl.DataType], ...], is_stacked: bool) -> Codec:
    return Codec(pl.Schema(columns), is_stacked)


def codec_for(frame: pl.DataFrame, is_stacked: bool = False) -> Codec:
    return _codec_for(tuple(zip(frame.columns, frame.dtypes, strict=True)), is_stacked)


@lru_cache(maxsize=64)
def codec_of(schema_id: bytes) -> Codec:
    stored = pl.read_ipc_stream(schema_id.removesuffix(_STACKED)).schema
    columns = tuple((name, _with_empty_arrays(dtype, is_stored=False)) for name, dtype in stored.items())
    return _codec_for(columns, schema_id.endswith(_STACKED))


def digest(portable: Iterable[pl.DataFrame]) -> str:
    """Of the values and their order, whatever lies in padding or under nulls."""
    state = xxhash.xxh3_64()
    for frame in portable:
        state.update(frame.height.to_bytes(8, "little"))
        for column in frame if frame.height else ():
            state.update(_values_or_hashes(column.alias("")).data)  # Its name could pass for a pattern.
    return state.hexdigest()


def _values_or_hashes(column: pl.Series) -> NDArray[Any]:
    """Plain numbers need no hashing one by one, which is slow for arrays."""
    values = column
    while isinstance(values.dtype, pl.Array) and values.dtype.size and not values.has_nulls():
        values = values.arr.explode()
    if (values.dtype.is_integer() or values.dtype.is_float()) and not values.has_nulls():
        return values.to_numpy()
    return column.hash(1).to_numpy()


def size_of(frame: pl.DataFrame) -> int:
    """In the widest form that it takes on its way. Frames are cut by it, so it is part of the plan."""
    size, dtypes = int(frame.estimated_size()), frame.dtypes
    if plan_version.get() < 9:
        size += TEXT_BYTES * frame.height * sum(isinstance(dtype, pl.String | pl.Binary) for dtype in dtypes)
    else:
        size += sum(_widening(frame.to_series(at)) for at, dtype in enumerate(dtypes) if _widens(dtype))
    return max(size, frame.height)


def _widens(dtype: DataType) -> bool:
    return isinstance(dtype, _WIDENING) or (dtype.is_nested() and any(map(_widens, leaves_of(dtype))))


def _widening(values: pl.Series) -> int:
    """What Polars leaves out. A Boolean takes a byte in NumPy, and a category is stored as its text."""
    values = values.alias("")  # Its name could pass for a pattern.
    match values.dtype:
        case pl.String() | pl.Binary():
            return TEXT_BYTES * len(values)
        case pl.Boolean():
            return len(values)
        case pl.Categorical() | pl.Enum():
            return TEXT_BYTES * len(values) + int(values.cat.len_bytes().cast(pl.Int64).sum())
        case pl.Struct():
            return sum(_widening(field) for field in values.struct.unnest() if _widens(field.dtype))
        case pl.Array(inner=pl.String() | pl.Binary() | pl.Boolean() as inner, size=size):
            return len(values) * size * (1 if inner == pl.Boolean else TEXT_BYTES)
        case pl.Array(size=0):
            return 0
        case pl.List() | pl.Array():
            return _widening(values.explode())
    return _widening(values.to_physical())  # A map is a list of structs.


def side_by_side(columns: Iterable[pl.Series]) -> pl.DataFrame:
    """A frame that is made from a list renames a column that has no name."""
    return pl.DataFrame({each.name: each for each in columns})


def gathered(columns: Iterable[pl.Series], rows: pl.Series) -> pl.DataFrame:
    """`gather` would plan a query for each column."""
    return side_by_side(each[rows] for each in columns)


def slices(frame: pl.DataFrame, limit_bytes: int) -> Iterator[pl.DataFrame]:
    """Equal runs of rows, of about the limit at most."""
    count = -(-size_of(frame) // limit_bytes)
    if count <= 1:
        yield frame
    else:
        yield from frame.iter_slices(-(-frame.height // count))


def merge(frames: Sequence[pl.DataFrame]) -> pl.DataFrame:
    return frames[0] if len(frames) == 1 else pl.concat(frames, rechunk=True)


def detached(frame: pl.DataFrame) -> pl.DataFrame:
    """A copy. Even one row of a frame can keep all the bytes that the frame was read from."""
    if frame.is_empty():
        return pl.DataFrame(schema=frame.schema)
    coder = codec_for(frame)
    return coder.decode([memoryview(coder.batch(coder.portable(frame)).serialize())])


def aligned(frame: pl.DataFrame) -> pl.DataFrame:
    """For a user's code: each column's numbers start on a multiple of `ALIGNMENT`, copied if need be."""
    if frame.is_empty() or not (astray := [each for each in frame.iter_columns() if not _is_aligned(each)]):
        return frame
    coder = codec_for(moved := side_by_side(astray))
    moved = coder.frame_of(pa.concat_batches([coder.batch(coder.portable(moved))]))
    by_name = {each.name: copy for each, copy in zip(astray, moved.iter_columns(), strict=True)}
    return pl.DataFrame({each.name: by_name.get(each.name, each) for each in frame.iter_columns()})


def _is_aligned(column: pl.Series) -> bool:
    if (dtype := column.dtype).is_nested():
        column = column.cast(map_leaves(dtype, _portable))
    elif not (dtype.is_numeric() or dtype.is_temporal()) or isinstance(dtype, pl.Int128 | pl.UInt128):
        return True
    return column.n_chunks() == 1 and _starts_aligned(column.to_arrow(compat_level=_NEWEST))


def _starts_aligned(array: pa.Array) -> bool:
    if not len(array) or isinstance(array, pa.StringViewArray | pa.BinaryViewArray):
        return True
    if array.offset or (pa.types.is_large_list(array.type) and array.offsets[0].as_py()):
        return False
    if pa.types.is_struct(array.type):
        return all(_starts_aligned(array.field(at)) for at in range(array.type.num_fields))
    if pa.types.is_nested(array.type):
        return _starts_aligned(array.values)
    return all(values.address % ALIGNMENT == 0 for values in array.buffers()[1:2] if values)


def common_schema(schemas: Iterable[pl.Schema], operator: str) -> pl.Schema:
    """The blocks of a dataset may differ only in the order of columns, and where one is all null."""
    first, *others = schemas
    common = dict(first)
    for other in others:
        if other.keys() != common.keys():
            raise PlanError(f"{operator}: one block has the columns {list(common)}, another {list(other)}")
        for name, dtype in other.items():
            if can_stand_for(common[name], dtype):
                common[name] = dtype
            elif not can_stand_for(dtype, common[name]):
                raise PlanError(
                    f"{operator}: the column {name!r} is {common[name]} in one block and {dtype} in "
                    "another. Cast it to one type."
                )
    return pl.Schema(common)


def first_types(schemas: Iterable[pl.Schema]) -> pl.Schema:
    """The first type that each column shows. Other differences are left to whatever stores the frames."""
    first: dict[str, DataType] = {}
    for name, dtype in (each for schema in schemas for each in schema.items()):
        if name not in first or can_stand_for(first[name], dtype):
            first[name] = dtype
    return pl.Schema(first)


def leaves_of(dtype: DataType) -> list[DataType]:
    leaves: list[DataType] = []

    def note(leaf: DataType) -> DataType:
        leaves.append(leaf)
        return leaf

    map_leaves(dtype, note)
    return leaves


def is_exact(schema: pl.Schema) -> bool:
    """Whether no later block can refine it, since no column is of the type Null, at any depth."""
    return all(pl.Null not in leaves_of(dtype) for dtype in schema.values())


def can_stand_for(vague: DataType, exact: DataType) -> bool:
    if isinstance(vague, pl.List) and isinstance(exact, pl.List):
        return can_stand_for(vague.inner, exact.inner)
    if isinstance(vague, pl.Struct) and isinstance(exact, pl.Struct):
        return len(vague.fields) == len(exact.fields) and all(
            a.name == b.name and can_stand_for(a.dtype, b.dtype)
            for a, b in zip(vague.fields, exact.fields, strict=True)
        )
    return vague in (pl.Null, exact)


def refined(frame: pl.DataFrame, schema: pl.Schema) -> pl.DataFrame:
    """With the schema's types for the columns whose own say nothing, since they have no value."""
    own = frame.schema
    vague = (name for name in own if name in schema and can_stand_for(own[name], schema[name]))
    return conform(frame, pl.Schema({**own, **{name: schema[name] for name in vague}}))


def conform(frame: pl.DataFrame, schema: pl.Schema) -> pl.DataFrame:
    if frame.columns == schema.names() and frame.dtypes == schema.dtypes():
        return frame
    return side_by_side(frame[name].cast(dtype) for name, dtype in schema.items())
