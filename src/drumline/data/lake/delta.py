"""Asks `deltalake` for a table's live files."""

import re
import zlib
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, TypeVar
from urllib.parse import unquote

import numpy as np
import polars as pl
import pyarrow as pa

from drumline.data.files.listing import absolute
from drumline.data.lake.columns import Column, column_of, types_of
from drumline.data.lake.delta_store import with_store
from drumline.data.lake.snapshot import Entry, Snapshot, require, unsupported
from drumline.errors import InputError

T = TypeVar("T")

_READER_VERSION = 3
_FEATURES = {
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",  # Writers turn it on unasked. A column of that type is refused.
    "variantType-preview",
}
_STATED_CHARACTERS = 16  # Writers cut texts short in their statistics, by default to twice this.
_ABSOLUTE = re.compile(r"/|file:/|[a-z][a-z0-9+.-]*://")  # A key's name may have a colon.
_ESCAPES = re.compile(rb"(?:\\u00[0-9A-Fa-f]{2})+")
_EXPORT = "Export it to Parquet with the engine that wrote it."


class DeltaTable:
    operator, option = "read_delta", "version"
    newest: int | None = None  # When a stated version was read.

    def __init__(self, path: str, version: int | None, storage_options: Mapping[str, Any]) -> None:
        self.location = location_of(path)
        self.storage_options = storage_options
        self.opened: Any = self.use(version, lambda table: table)
        self.id, self.state = str(self.opened.metadata().id), str(self.opened.version())

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "opened": None}

    def use(self, version: int | None, work: Callable[[Any], T], opened: Any = None) -> T:
        """The library has its own client for S3, so each further try opens the table anew."""
        library, unused = require(self.operator, "deltalake", "delta"), [opened] if opened else []

        def attempt(url: str, options: dict[str, str] | None) -> T:
            return work(unused.pop() if unused else library.DeltaTable(url, version, options))

        return with_store(self.location, self.storage_options, attempt)

    def load(self, state: str) -> Snapshot:
        opened, self.opened = self.opened if state == self.state else None, None
        return self.use(int(state), self._snapshot, opened)

    def _snapshot(self, table: Any) -> Snapshot:
        self.check_features(table)
        mode = table.metadata().configuration.get("delta.columnMapping.mode", "none")
        fields, keys = pa.schema(table.schema().to_arrow()), table.metadata().partition_columns
        # Only the log has a partition's values, even where its files have such a column.
        columns = (Column(f.name, None, (), ()) if f.name in keys else _column_of(mode, f) for f in fields)
        actions = pl.DataFrame(pa.table(table.get_add_actions())).sort("path")
        statistics = actions.select(pl.selectors.by_name("min", "max", require_all=False))
        bounds = partial(_bounds, statistics, {field.name: _locate(mode, field)[1][0] for field in fields})
        return Snapshot(types_of(fields), tuple(columns), self._entries(table, actions, keys), bounds)

    def check_features(self, table: Any) -> None:
        if (protocol := table.protocol()).min_reader_version > _READER_VERSION:
            raise unsupported(self, f"reader version {protocol.min_reader_version}", _EXPORT)
        if unknown := sorted(set(protocol.reader_features or ()) - _FEATURES):
            raise unsupported(self, f"the feature {unknown[0]}", _EXPORT)
        if 'ype":"variant"' in table.schema().to_json():  # Also as `elementType` or `valueType`.
            raise unsupported(self, "a column of the type variant", _EXPORT)

    def _entries(self, table: Any, actions: pl.DataFrame, keys: list[str]) -> list[Entry]:
        if actions.is_empty():
            return []
        marks = _deleted(table) if "deletionVectors" in (table.protocol().reader_features or ()) else {}
        partitions = actions["partition"].to_list() if keys else [{}] * actions.height
        root, entries = absolute(unquote(table.table_uri)), []  # The library's has no links.
        for url, size, partition in zip(actions["path"], actions["size_bytes"], partitions, strict=True):
            name, is_absolute = unquote(url), bool(_ABSOLUTE.match(url))
            path, theirs = (absolute(name) if is_absolute else f"{at}/{name}" for at in (self.location, root))
            values = {key: _unescaped(partition[key]) for key in keys}
            entries.append(Entry(path, size, values, marks.pop(theirs, b""), url=url))
        if marks:
            raise InputError(f"{min(marks)}: it has a deletion vector, but is not among the table's files.")
        return entries


def location_of(path: str) -> str:
    return absolute(unquote(path) if path.startswith("file:") else path)


def _unescaped(key: Any) -> Any:
    """`deltalake` escapes each byte of a binary key twice in its log."""
    if isinstance(key, bytes) and _ESCAPES.fullmatch(key):
        return bytes.fromhex(key.replace(rb"\u00", b"").decode())
    return key


def _column_of(mode: str, field: pa.Field) -> Column:
    """In the `id` mode, names mean nothing."""

    def locate(field: pa.Field) -> tuple[int | None, list[str]]:
        id, names = _locate(mode, field)
        return id, names if id is None else []

    return column_of(field, locate)


def _locate(mode: str, field: pa.Field) -> tuple[int | None, list[str]]:
    notes = (field.metadata if mode.lower() != "none" else None) or {}
    id = notes.get(b"delta.columnMapping.id") if mode.lower() == "id" else None
    return id and int(id), [notes.get(b"delta.columnMapping.physicalName", b"").decode() or field.name]


def _deleted(table: Any) -> dict[str, bytes]:
    found = {}
    for batch in map(pa.record_batch, table.deletion_vectors()):
        for url, vector in zip(batch["filepath"].to_pylist(), batch["selection_vector"], strict=True):
            deleted = np.packbits(~vector.values.to_numpy(zero_copy_only=False))
            found[absolute(unquote(url))] = zlib.compress(deleted.tobytes(), 1)
    return found


def _bounds(
    statistics: pl.DataFrame, stored_names: Mapping[str, str], name: str, dtype: Any
) -> tuple[pl.Series, pl.Series] | None:
    ends = [end.struct.unnest().get_column(stored_names[name], default=None) for end in statistics]
    if len(ends) < 2 or (low := ends[0]) is None or (high := ends[1]) is None or low.dtype != dtype:
        return None
    if dtype == pl.String:
        above = high.str.head(_STATED_CHARACTERS) + "\U0010ffff" * 2
        return low, above.set(above <= high, None)
    if dtype == pl.Datetime:  # The log drops microseconds.
        return low, high.dt.offset_by("1ms")
    return low, high
