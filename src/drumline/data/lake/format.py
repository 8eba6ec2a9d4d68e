"""In an executor: from a table's Parquet files to its rows."""

import io
import zlib
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, NamedTuple, Self

import numpy as np
import polars as pl
import polars.selectors as cs
from numpy.typing import NDArray

from drumline.data.files.listing import Portion
from drumline.data.formats.drift import ColumnRules, in_microseconds
from drumline.data.formats.interface import ReadRequest
from drumline.data.formats.parquet.footer import Columns, Footer, stored_schema
from drumline.data.formats.parquet.groups import row_groups
from drumline.data.formats.parquet.reader import SMALL_FILE_BYTES, ParquetFormat, blamed, footer_of
from drumline.data.lake.columns import Column, conformed, id_of, positions
from drumline.data.lake.snapshot import Entry
from drumline.data.logical.expressions import tests_of_keys
from drumline.data.sources.source import FRAME_BYTES
from drumline.errors import DataLostError, InputError
from drumline.places.storage import File, Storage

_PARQUET = ParquetFormat(ColumnRules("raise", "ignore"))


class TableFile(File):
    """It takes its entry along to whichever executor gets a portion of it."""

    entry: Entry


class _Layout(NamedTuple):
    """Where the files of one schema have the columns that a request needs."""

    types: dict[str, Any]  # Of the stored columns.
    needed: list[str]
    values: dict[str, pl.Expr]  # By the table's names.
    unchanged: set[str]


@dataclass(frozen=True, eq=False)
class TableFormat:
    operator: str
    columns: tuple[Column, ...]
    snapshot: str  # For people.

    is_columnar = True
    unknown_type = pl.Null()
    rules = _PARQUET.rules

    def suited_to(self, storage: Storage, files: Sequence[File], declared: Collection[str]) -> Self:
        return self

    def sample(self, storage: Storage, file: File, declared: Mapping[str, Any] | None) -> dict[str, Any]:
        return dict(declared or {})

    def keys_of(self, storage: Storage, files: Sequence[File]) -> tuple[set[str], set[str]]:
        return set(), set()

    def read(self, portions: Sequence[Portion], request: ReadRequest) -> Iterator[pl.DataFrame]:
        try:
            yield from self._read(portions, request)
        except DataLostError as error:
            raise DataLostError(
                f"{self.snapshot} cannot be read whole. Has the table been vacuumed, or the snapshot "
                f"expired? {error}"
            ) from None

    def _read(self, portions: Sequence[Portion], request: ReadRequest) -> Iterator[pl.DataFrame]:
        """Small files of one schema and partition are read together."""
        opened, run, run_bytes = _Opened(request.storage), list[Portion](), 0
        stored, alike = request, None
        for portion in portions:
            assert isinstance(portion.file, TableFile)
            entry, portion = portion.file.entry, portion._replace(file=(file := File(*portion.file)))
            is_small, has_deletes = file.size <= SMALL_FILE_BYTES, entry.deleted or entry.delete_files
            with request.storage.open(file) as stream:
                with blamed(file):
                    held: Any = io.BufferedReader(io.BytesIO(stream.read())) if is_small else stream
                    footer = footer_of(file, held)
                joins = is_small and not has_deletes
                if not joins or alike != (footer.columns, entry.partition) or run_bytes > FRAME_BYTES:
                    yield from _PARQUET.read(run, stored)
                    opened.streams, run, run_bytes, alike = {}, [], 0, (footer.columns, entry.partition)
                    stored = _stored_request(request, opened, self._layout(footer, request), entry)
                opened.streams[file] = held
                if joins:
                    run.append(portion)
                    run_bytes += file.size
                elif has_deletes:
                    yield from _without_deleted(portion, footer, _deleted_rows(entry, request), stored)
                else:
                    yield from _PARQUET.read([portion], stored)
        yield from _PARQUET.read(run, stored)

    def _layout(self, footer: Footer, request: ReadRequest) -> _Layout:
        known = _layouts(self, tuple(request.needed), footer.columns)
        if not known:
            try:
                known.append(self._new_layout(footer, request))
            except ValueError as error:
                raise InputError(f"{footer.file.path}: {error}.") from None
        return known[0]

    def _new_layout(self, footer: Footer, request: ReadRequest) -> _Layout:
        fields = list(stored_schema(footer.metadata).to_arrow_schema())
        has_names = any(column.stored_names or column.id is None for column in self.columns)
        if not has_names and all(id_of(field) is None for field in fields):
            raise ValueError("it has no field ids, and the table has no name mapping")
        types = footer.schema | {name: in_microseconds(footer.schema[name]) for name in footer.columns.int96}
        layout, wanted = _Layout(types, [], {}, set()), set(request.needed)
        columns = [column for column in self.columns if column.name in wanted]
        for column, at in zip(columns, positions(columns, fields), strict=True):
            if at is not None:
                layout.needed.append(name := fields[at].name)
                stored = cs.by_name(name).as_expr() if name.startswith(("^", "*")) else pl.col(name)
                value = conformed(stored, fields[at], types[name], column, request.schema[column.name])
                layout.values[column.name] = value.alias(column.name)
                if value is stored and name == column.name:
                    layout.unchanged.add(name)
        return layout


@lru_cache(maxsize=8)
def _layouts(format: TableFormat, needed: tuple[str, ...], columns: Columns) -> list[_Layout]:
    """A place for the layout, which outlasts a split."""
    return []


@dataclass(frozen=True, kw_only=True)
class _StoredRequest(ReadRequest):
    """Asks for a file's own columns. Its predicate only skips row groups, since `then` has the whole."""

    changes: Sequence[pl.Expr]  # They give the table's columns.
    then: ReadRequest

    def finish(self, rows: pl.LazyFrame) -> pl.LazyFrame:
        return self.then.finish(rows.with_columns(self.changes) if self.changes else rows)


def _stored_request(request: ReadRequest, storage: Storage, layout: _Layout, entry: Entry) -> ReadRequest:
    def constant(name: str) -> pl.Expr:
        value, dtype = entry.partition.get(name), request.schema[name]
        return pl.lit(None, dtype) if value is None else pl.lit(pl.Series([value]).cast(dtype)).first()

    tests, options = tests_of_keys(request.predicate, layout.unchanged), request.options
    changed = (name for name in request.needed if name not in layout.unchanged)
    needed = layout.needed or list(layout.types)[:1]
    return _StoredRequest(
        storage=storage,
        schema=layout.types,
        needed=needed,
        constants=(),
        predicate=pl.all_horizontal(tests) if tests else None,
        columns=needed,
        tally=request.tally,
        options=options._replace(key_ranges=[e for e in options.key_ranges if e.column in layout.unchanged]),
        changes=[layout.values[n] if n in layout.values else constant(n).alias(n) for n in changed],
        then=request,
    )


def _without_deleted(
    portion: Portion, footer: Footer, deleted: NDArray[np.int64], stored: ReadRequest
) -> Iterator[pl.DataFrame]:
    """Rows are deleted by their position, so none may be skipped before that."""
    whole = ReadRequest(stored.storage, stored.schema, stored.needed, (), None, stored.needed, stored.tally)
    start = next((group.first_row for group in row_groups(footer, portion, ())), 0)
    for frame in _PARQUET.read([portion], whole):
        first, last = np.searchsorted(deleted, [start, start + frame.height])
        is_kept = np.ones(frame.height, bool)
        is_kept[deleted[first:last] - start] = False
        start += frame.height
        yield stored.finish(frame.filter(is_kept).lazy()).collect(engine="streaming")


def _deleted_rows(entry: Entry, request: ReadRequest) -> NDArray[np.int64]:
    """Their positions, in order."""
    if entry.deleted:
        return np.flatnonzero(np.unpackbits(np.frombuffer(zlib.decompress(entry.deleted), np.uint8)))
    schema, is_own = {"file_path": pl.String(), "pos": pl.Int64()}, pl.col("file_path") == entry.url
    own = ReadRequest(request.storage, schema, list(schema), (), is_own, ["pos"], request.tally)
    frames = _PARQUET.read([Portion(file, 0, file.size) for file in entry.delete_files], own)
    return np.sort(np.concatenate([np.empty(0, np.int64), *(frame["pos"].to_numpy() for frame in frames)]))


class _Opened:
    """A storage of the files whose footers have just been read, so that no bytes are fetched twice."""

    def __init__(self, storage: Storage) -> None:
        self.is_local, self.find, self.list = storage.is_local, storage.find, storage.list
        self.streams: dict[File, io.BufferedReader] = {}

    def open(self, file: File) -> AbstractContextManager[io.BufferedReader]:
        self.streams[file].seek(0)
        return nullcontext(self.streams[file])
