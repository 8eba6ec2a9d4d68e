"""The stored form of a block of rows, and the way back to arrays.

A block is one fixed-width record for each row, then a heap. Columns that NumPy holds as plain numbers
are fields of the record. The values of the others lie in the heap, row after row, and the record has
their place and lengths. So any range of rows is one byte range of records, and at most one of the heap.
"""

import math
import pickle
import struct
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import lru_cache
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.errors import PlanError
from drumline.training.loader import _pick
from drumline.training.loader.column_types import list_items, to_array
from drumline.training.loader.labels import Label, label_of, sampled_rows
from drumline.training.loader.lists import Lists, flattened, offsets_of

Arrays = dict[str, Any]  # Each is an array, or `Lists`.
Stored = NDArray[Any] | Lists  # One column of a block: a field of the records, or heap values.
Labels = tuple[Label, ...]  # Only the blocks of a run that 0.7.0 began have any.

_NULL_LENGTH = -1
_TEXT = "U"


class Column(msgspec.Struct, array_like=True, frozen=True):
    name: str
    dtype: str  # NumPy's.
    shape: tuple[int, ...]  # Of one row's value.
    stored: Literal["record", "text", "list", "pickle"]
    item_dtype: str = ""  # Of a list. A column that has only nulls here may have another block's, or `_TEXT`.

    @property
    def is_text(self) -> bool:
        return self.stored == "text" or self.item_dtype == _TEXT

    @property
    def flat_type(self) -> np.dtype[Any] | None:
        """Of the values, if it can be given as `Lists`."""
        if self.is_text:
            return np.dtype(np.uint8)
        return np.dtype(self.item_dtype) if self.item_dtype else None


Columns = tuple[Column, ...]


class BlockLayout:
    """The columns of a block, and where each lies in a record."""

    def __init__(self, columns: Columns) -> None:
        self.columns = columns
        self.heap_columns = [column for column in columns if column.stored != "record"]
        # Fields go by position, since NumPy treats some names specially.
        fields = [(f"f{at}", c.dtype, c.shape) for at, c in enumerate(columns) if c.stored == "record"]
        if self.heap_columns:
            fields += [("heap_start", "<i8", ()), ("lengths", "<i4", (len(self.heap_columns),))]
        self.record = np.dtype(fields)
        if not self.record.itemsize:
            self.record = np.dtype([*fields, ("padding", "u1", ())])
        self._heap_fields = struct.Struct(f"<q{len(self.heap_columns)}i")

    def heap_range(self, records: memoryview) -> tuple[int, int]:
        """The offset in its block, and the length, of the heap of some consecutive records."""
        fields = self._heap_fields
        start = fields.unpack_from(records, self.record.itemsize - fields.size)[0]
        last, *lengths = fields.unpack_from(records, -fields.size)
        return start, last + sum([max(length, 0) for length in lengths]) - start

    def move_heap(self, records: memoryview, distance: int) -> None:
        starts = np.frombuffer(records, self.record)["heap_start"]
        starts += distance


class Records(NamedTuple):
    layout: BlockLayout
    rows: NDArray[np.void]
    heap: memoryview  # Their `heap_start` is an offset in this.


@lru_cache(maxsize=256)
def layout_of(columns: bytes) -> BlockLayout:
    return BlockLayout(msgspec.msgpack.decode(columns, type=Columns))


class _Note(msgspec.Struct, array_like=True):
    columns: Columns
    labels: Labels


@lru_cache(maxsize=8192)  # Blocks that are sorted by label may each have their own.
def read_note(note: bytes) -> tuple[bytes, Labels]:
    """Return what `layout_of` reads, and the block's labels."""
    read = msgspec.msgpack.decode(note, type=_Note)
    return msgspec.msgpack.encode(read.columns), read.labels


def retype(note: bytes, shown: Mapping[str, bytes]) -> bytes:
    """Give columns of nulls the type that they have in other blocks' notes, if that has a NaN or NaT."""

    def typed(column: Column) -> Column:
        others = msgspec.msgpack.decode(shown[column.name], type=_Note).columns
        other = next(each for each in others if each.name == column.name)
        if np.dtype(other.dtype).kind in "fmM":
            return Column(column.name, other.dtype, other.shape, column.stored)
        return msgspec.structs.replace(
            column, item_dtype=_TEXT if other.stored == "text" else other.item_dtype
        )

    read = msgspec.msgpack.decode(note, type=_Note)
    columns = tuple(typed(each) if each.name in shown else each for each in read.columns)
    return msgspec.msgpack.encode(_Note(columns, read.labels))


def encode(frame: pl.DataFrame) -> tuple[list[Any], bytes]:
    """Return a block's buffers, and the note that `read_note` reads."""
    return _encoded([_store(series) for series in frame], frame.height)


def encode_with_labels(frame: pl.DataFrame) -> tuple[list[Any], bytes]:
    """The same for a run that 0.7.0 began."""
    stored, rows = [_store(series) for series in frame], sampled_rows(frame.height)
    labels = [
        label
        for series, (column, values) in zip(frame, stored, strict=True)
        # Rows in order of time change gradually, and narrow windows mix them well.
        if not series.dtype.is_temporal() and (label := label_of(column.name, _sample(values, rows)))
    ]
    return _encoded(stored, frame.height, tuple(labels))


def _encoded(stored: list[tuple[Column, Stored]], rows: int, labels: Labels = ()) -> tuple[list[Any], bytes]:
    note = _Note(tuple(column for column, _ in stored), labels)
    return pack(stored, rows), msgspec.msgpack.encode(note)


def _store(series: pl.Series) -> tuple[Column, Stored]:
    if (items := list_items(series)) is None:
        return store_column(series, to_array)
    return Column(series.name, "O", (), "list", items.dtype.str), _lists_of(items, series.list.len())


def store_column(series: pl.Series, convert: Callable[[pl.Series], NDArray[Any]]) -> tuple[Column, Stored]:
    if isinstance(series.dtype, pl.String | pl.Categorical | pl.Enum):
        text = series.cast(pl.String)
        joined = np.frombuffer(text.str.join("").cast(pl.Binary).item(), np.uint8)
        return Column(series.name, "O", (), "text"), _lists_of(joined, text.str.len_bytes())
    if (values := convert(series)).dtype != object:
        return Column(series.name, values.dtype.str, values.shape[1:], "record"), values
    if item_dtype := _list_item_dtype(series, values):
        return Column(series.name, "O", (), "list", item_dtype), flattened(values, np.dtype(item_dtype))
    pickles = list(_pickled(values))
    joined, lengths = np.frombuffer(b"".join(pickles), np.uint8), pl.Series(map(len, pickles), dtype=pl.Int64)
    return Column(series.name, "O", values.shape[1:], "pickle"), _lists_of(joined, lengths)


def _lists_of(values: NDArray[Any], lengths: pl.Series) -> Lists:
    return Lists(values, offsets_of(lengths.fill_null(0).to_numpy()), lengths.is_null().to_numpy())


def pack(stored: Sequence[tuple[Column, Stored]], rows: int) -> list[Any]:
    """Return the records, and the heap if there is one."""
    records = np.zeros(rows, layout_of(msgspec.msgpack.encode([column for column, _ in stored])).record)
    heaps = []
    for at, (_, values) in enumerate(stored):
        if isinstance(values, Lists):
            heaps.append(values)
        else:
            whole_rows(records[f"f{at}"])[:] = whole_rows(values)
    if not heaps:
        return [records.view(np.uint8).data]
    bounds = np.stack([each.offsets * each.values.itemsize for each in heaps], axis=1)
    lengths, nulls = np.diff(bounds, axis=0), np.stack([each.nulls for each in heaps], axis=1)
    offsets = offsets_of(lengths.ravel())
    records["lengths"] = np.where(nulls, _NULL_LENGTH, lengths)
    records["heap_start"] = records.nbytes + offsets[: -1 : len(heaps)]
    by_column = np.concatenate([each.values.view(np.uint8) for each in heaps])
    starts = bounds[:-1] + offsets_of(bounds[-1])[:-1]
    _pick.join(by_column.data, starts.ravel(), offsets, by_row := np.empty_like(by_column))
    return [records.view(np.uint8).data, by_row.data]


def _sample(values: Stored, rows: NDArray[np.intp]) -> list[bytes | None]:
    if isinstance(values, Lists):
        return [None if values.nulls[row] else values[row].tobytes() for row in rows.tolist()]
    sample = values[rows]
    return sample.reshape(-1).view(f"V{sample[0].nbytes}").tolist() if sample.size else []


def _list_item_dtype(series: pl.Series, values: NDArray[np.object_]) -> str | None:
    """If these are lists of plain numbers, which need no pickling, their type."""
    if not isinstance(series.dtype, pl.List) or not series.dtype.inner.is_numeric():
        return None
    dtypes = {getattr(items, "dtype", np.dtype(object)) for items in values if items is not None}
    return dtypes.pop().str if len(dtypes) == 1 and np.dtype(object) not in dtypes else None


def _pickled(values: NDArray[np.object_]) -> Iterator[bytes]:
    rows = values if values.ndim == 1 else values.reshape(len(values), math.prod(values.shape[1:])).tolist()
    # Protocol 5 would bring Polars' read-only arrays back read-only.
    return (pickle.dumps(row, protocol=4) for row in rows)


def whole_rows(array: NDArray[Any]) -> NDArray[Any]:
    """View each row's value as one item, which NumPy copies several times faster than its parts."""
    if array.ndim == 1 or array.dtype == object or not array.size:
        return array
    flat = array.reshape(len(array), -1)
    return flat.view(f"V{flat[0].nbytes}")[:, 0]


def same_types(known: Columns | None, more: Columns) -> Columns:
    """Return the columns of a run, or raise `PlanError` if a further block has others."""
    if known is None:
        return more
    merged = []
    for ours, theirs in paired(known, more):
        lists = {ours.item_dtype, theirs.item_dtype} - {""}
        if ours.dtype != theirs.dtype or len(lists) > 1:
            raise PlanError(
                f"column {ours.name!r} is {_type_name(ours)} in one block of rows and {_type_name(theirs)} "
                "in another. Give it one type: cast it in the map_batches that makes it, or pass `schema`"
            )
        merged.append(theirs if ours.flat_type is None and theirs.flat_type is not None else ours)
    return tuple(merged)


def paired(known: Columns, more: Columns) -> list[tuple[Column, Column]]:
    """Match two blocks' columns by name. Raises `PlanError` if their names or shapes differ."""
    if {c.name: c.shape for c in known} != {c.name: c.shape for c in more}:
        raise PlanError(f"the rows' columns differ from block to block: {_names(known)}, then {_names(more)}")
    others = {column.name: column for column in more}
    return [(column, others[column.name]) for column in known]


def _type_name(column: Column) -> str:
    if column.item_dtype:
        return f"lists of {np.dtype(column.item_dtype)}"
    return "objects or all null" if column.dtype == "O" else str(np.dtype(column.dtype))


def _names(columns: Columns) -> str:
    return ", ".join(f"{column.name}{list(column.shape) or ''}" for column in columns)
