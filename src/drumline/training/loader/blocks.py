"""The stored form of a block of rows, and the way back to arrays.

A block is one fixed-width record for each row, then a heap. Columns that NumPy holds as plain numbers
are fields of the record. The values of the others lie in the heap, row after row, and the record has
their place and lengths. So any range of rows is one byte range of records, and at most one of the heap.
"""

import math
import pickle
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import lru_cache
from itertools import chain
from typing import Any, Literal

import msgspec
import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.errors import PlanError
from drumline.training.loader.column_types import to_array
from drumline.training.loader.labels import Label, label_of, sampled_rows

Arrays = dict[str, NDArray[Any]]
Stored = NDArray[Any] | list[bytes | None]  # One column of a block: a field of the records, or heap values.
Labels = tuple[Label, ...]  # Of the columns that look sorted by one.

_NULL_LENGTH = -1


class Column(msgspec.Struct, array_like=True, frozen=True):
    name: str
    dtype: str  # NumPy's.
    shape: tuple[int, ...]  # Of one row's value.
    stored: Literal["record", "text", "list", "pickle"]
    item_dtype: str = ""  # Of a list.

    def loader(self) -> Callable[[bytes], object]:
        """For a value in the heap."""
        if self.stored == "list":
            dtype = np.dtype(self.item_dtype)
            return lambda data: np.frombuffer(data, dtype).copy()
        return bytes.decode if self.stored == "text" else pickle.loads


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

    def heap_range(self, records: NDArray[np.void]) -> tuple[int, int]:
        """The offset in its block, and the length, of the heap of some consecutive records."""
        start, last = int(records[0]["heap_start"]), records[-1]
        return start, int(last["heap_start"] + last["lengths"].clip(0).sum()) - start

    def decode(self, records: NDArray[np.void], heap: memoryview) -> tuple[Arrays, memoryview]:
        """Return the columns, which may be views of the records, and the rest of the heap."""
        arrays = {c.name: records[f"f{at}"] for at, c in enumerate(self.columns) if c.stored == "record"}
        if not self.heap_columns:
            return arrays, heap
        lengths = records["lengths"]
        ends = lengths.clip(0).cumsum().reshape(lengths.shape)
        used = int(ends[-1, -1])
        data = bytes(heap[:used])
        for at, column in enumerate(self.heap_columns):
            if column.dtype != "O":  # It has only nulls here: see `retype`.
                arrays[column.name] = np.full((len(records), *column.shape), None, column.dtype)
                continue
            places = zip(ends[:, at].tolist(), lengths[:, at].tolist(), strict=True)
            load = column.loader()
            values = [None if n == _NULL_LENGTH else load(data[end - n : end]) for end, n in places]
            flat = chain.from_iterable(values) if column.shape else values  # type: ignore[arg-type]
            arrays[column.name] = np.fromiter(flat, object).reshape(len(records), *column.shape)
        return arrays, heap[used:]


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
        has_nulls = np.dtype(other.dtype).kind in "fmM"
        return Column(column.name, other.dtype, other.shape, column.stored) if has_nulls else column

    read = msgspec.msgpack.decode(note, type=_Note)
    columns = tuple(typed(each) if each.name in shown else each for each in read.columns)
    return msgspec.msgpack.encode(_Note(columns, read.labels))


def encode(frame: pl.DataFrame) -> tuple[list[Any], bytes]:
    """Return a block's buffers, and the note that `read_note` reads."""
    stored, rows = [store_column(series, to_array) for series in frame], sampled_rows(frame.height)
    labels = [
        label
        for series, (column, values) in zip(frame, stored, strict=True)
        # Rows in order of time change gradually, and narrow windows mix them well.
        if not series.dtype.is_temporal() and (label := label_of(column.name, _sample(values, rows)))
    ]
    note = _Note(tuple(column for column, _ in stored), tuple(labels))
    return pack(stored, frame.height), msgspec.msgpack.encode(note)


def store_column(series: pl.Series, convert: Callable[[pl.Series], NDArray[Any]]) -> tuple[Column, Stored]:
    if isinstance(series.dtype, pl.String | pl.Categorical | pl.Enum):
        return Column(series.name, "O", (), "text"), series.cast(pl.String).cast(pl.Binary).to_list()
    if (values := convert(series)).dtype != object:
        return Column(series.name, values.dtype.str, values.shape[1:], "record"), values
    if item_dtype := _list_item_dtype(series, values):
        lists = [None if items is None else items.tobytes() for items in values]
        return Column(series.name, "O", (), "list", item_dtype), lists
    return Column(series.name, "O", values.shape[1:], "pickle"), list(_pickled(values))


def pack(stored: Sequence[tuple[Column, Stored]], rows: int) -> list[Any]:
    """Return the records, and the heap if there is one."""
    records = np.zeros(rows, layout_of(msgspec.msgpack.encode([column for column, _ in stored])).record)
    heaps = []
    for at, (_, values) in enumerate(stored):
        if isinstance(values, list):
            heaps.append(values)
        else:
            whole_rows(records[f"f{at}"])[:] = whole_rows(values)
    if not heaps:
        return [records.view(np.uint8).data]
    for at, heap in enumerate(heaps):
        records["lengths"][:, at] = [_NULL_LENGTH if value is None else len(value) for value in heap]
    row_lengths = records["lengths"].clip(0).sum(axis=1)
    records["heap_start"] = records.nbytes + row_lengths.cumsum() - row_lengths
    by_row = chain.from_iterable(zip(*heaps, strict=True))
    return [records.view(np.uint8).data, b"".join(filter(None, by_row))]


def _sample(values: Stored, rows: NDArray[np.intp]) -> list[bytes | None]:
    if isinstance(values, list):
        return [values[row] for row in rows.tolist()]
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
    for ours, theirs in paired(known, more):
        lists = {ours.item_dtype, theirs.item_dtype} - {""}
        if ours.dtype != theirs.dtype or len(lists) > 1:
            raise PlanError(
                f"column {ours.name!r} is {_type_name(ours)} in one block of rows and {_type_name(theirs)} "
                "in another. Give it one type: cast it in the map_batches that makes it, or pass `schema`"
            )
    return known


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
