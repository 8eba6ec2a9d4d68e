"""Reads Parquet files, by row group."""

import io
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import accumulate, groupby, pairwise
from typing import Any, BinaryIO

import polars as pl
import polars.selectors as cs

from drumline.data.sources.drift import ColumnRules, convert
from drumline.data.sources.files import ReadRequest
from drumline.data.sources.listing import Piece
from drumline.data.sources.source import FRAME_BYTES
from drumline.data.sources.storage import File, Storage
from drumline.errors import InputError

Schema = Mapping[str, Any]

_SMALL_FILE_BYTES = 256 << 10  # Read whole, without a look at its row groups.
_GROUP_BYTES = 4 * FRAME_BYTES  # Polars decodes a row group at once, so Arrow streams the larger ones.


@dataclass(frozen=True)
class ParquetFormat:
    rules: ColumnRules

    operator = "read_parquet"
    is_columnar = True
    unknown_type = pl.Null()

    def sample(self, storage: Storage, file: File, declared: Mapping[str, Any] | None) -> dict[str, Any]:
        with _blamed(file), storage.open(file) as stream:
            return _schema(stream, file)

    def read(self, pieces: Sequence[Piece], request: ReadRequest) -> Iterator[pl.DataFrame]:
        for is_small, run in groupby((piece for piece in pieces if piece.file.size), _is_small):
            if is_small:
                for own, files in _alike((piece.file for piece in run), request.storage):
                    yield from self._read_small(own, files, request)
                continue
            for piece in run:
                with _blamed(piece.file), request.storage.open(piece.file) as stream:
                    groups = _row_groups(piece.file, stream)
                    present = self._present(groups.schema, piece.file, request)
                    for rows in groups.read(stream, piece, present, request.storage.is_local):
                        yield _finish(rows, groups.schema, piece.file, request)

    def _read_small(
        self, own: Schema, files: list[tuple[File, bytes]], request: ReadRequest
    ) -> Iterator[pl.DataFrame]:
        """Together, since each call into Polars costs as much as twenty tiny files."""
        first = files[0][0]
        present = self._present(own, first, request)
        try:
            with _blamed(first):
                scan = _scan([data for _, data in files]).select(cs.by_name(present))
                step = max(1, FRAME_BYTES // (16 * len(present)))
                for start in range(0, scan.select(pl.len()).collect().item(), step):
                    yield _finish(scan.slice(start, step), own, first, request)
        except InputError:
            for file in files if len(files) > 1 else ():  # To name the right one.
                deque(self._read_small(own, [file], request), maxlen=0)
            raise

    def _present(self, own: Schema, file: File, request: ReadRequest) -> list[str]:
        if complaint := self.rules.complaint(own, request.schema):
            raise InputError(f"{file.path}: {complaint}")
        return [name for name in request.needed if name in own] or list(own)[:1]


def _is_small(piece: Piece) -> bool:
    return piece.stop - piece.start == piece.file.size <= _SMALL_FILE_BYTES


def _alike(files: Iterable[File], storage: Storage) -> Iterator[tuple[Schema, list[tuple[File, bytes]]]]:
    """Runs of files that have one schema, with their bytes."""
    run: list[tuple[File, bytes]] = []
    run_bytes, schema = 0, dict[str, Any]()
    for file in files:
        with _blamed(file), storage.open(file) as stream:
            data = stream.read()
            own = _schema(io.BytesIO(data), file)
        if run and (list(own.items()) != list(schema.items()) or run_bytes > FRAME_BYTES // 8):
            yield schema, run
            run, run_bytes = [], 0
        run.append((file, data))
        run_bytes, schema = run_bytes + len(data), own
    yield schema, run


def _scan(source: str | list[bytes]) -> pl.LazyFrame:
    return pl.scan_parquet(source, glob=False, hive_partitioning=False)


def _finish(rows: pl.LazyFrame, own: Schema, file: File, request: ReadRequest) -> pl.DataFrame:
    if any(own.get(name) != request.schema[name] for name in request.needed):
        rows = _conform(rows.collect(), file, request).lazy()
    return _collect(request.finish(rows), rows)


def _collect(query: pl.LazyFrame, rows: pl.LazyFrame) -> pl.DataFrame:
    """Tells a damaged file from a predicate that fails."""
    try:
        return query.collect()
    except pl.exceptions.PolarsError as error:
        rows.collect()
        raise _PredicateError from error


class _PredicateError(Exception):
    pass


class _RowGroups:
    """What a large file's footer says."""

    def __init__(self, file: File, stream: io.BufferedReader) -> None:
        from pyarrow import parquet  # Tens of megabytes that a job on text files never needs.

        self.schema = _schema(stream, file)
        self._metadata = parquet.read_metadata(stream)
        self._open_reader = partial(
            parquet.ParquetFile, metadata=self._metadata, buffer_size=1 << 20, pre_buffer=False
        )
        rows = (self._metadata.row_group(at).num_rows for at in range(self._metadata.num_row_groups))
        self._first_rows = list(accumulate(rows, initial=0))
        self._path = file.path

    @cached_property
    def _scan(self) -> pl.LazyFrame:
        return _scan(self._path)  # It keeps the footer once it has read it.

    def read(
        self, stream: io.BufferedReader, piece: Piece, columns: list[str], is_local: bool
    ) -> Iterator[pl.LazyFrame]:
        """Rows are taken to lie evenly along the file. A group belongs to the piece that has its first."""

        def run() -> pl.LazyFrame:
            return self._scan.select(cs.by_name(columns)).slice(run_start, run_rows)

        run_start = run_rows = run_bytes = 0
        for index, (start, stop) in enumerate(pairwise(self._first_rows)):
            if (
                start == stop
                or not piece.start <= start * piece.file.size // self._first_rows[-1] < piece.stop
            ):
                continue
            size = _decoded_bytes(self._metadata.row_group(index), columns)
            is_streamed = size > _GROUP_BYTES or not is_local
            if run_rows and (is_streamed or run_bytes + size > FRAME_BYTES):
                yield run()
                run_rows = run_bytes = 0
            if is_streamed:
                step = max(1, (stop - start) * FRAME_BYTES // max(size, FRAME_BYTES))
                for batch in self._open_reader(stream).iter_batches(
                    step, [index], columns, use_threads=False
                ):
                    yield pl.DataFrame(batch).lazy()
            else:
                run_start = run_start if run_rows else start
                run_rows, run_bytes = run_rows + stop - start, run_bytes + size
        if run_rows:
            yield run()


_last_read: dict[File, _RowGroups] = {}


def _row_groups(file: File, stream: io.BufferedReader) -> _RowGroups:
    """The last file's are kept, or each split of a huge file would parse its whole footer again."""
    if (groups := _last_read.get(file)) is None:
        _last_read.clear()
        groups = _last_read[file] = _RowGroups(file, stream)
    return groups


def _decoded_bytes(group: Any, columns: list[str]) -> int:
    prefixes = tuple(f"{name}." for name in columns)
    leaves = (group.column(index) for index in range(group.num_columns))
    return sum(
        max(leaf.total_uncompressed_size, leaf.num_values * (16 if leaf.physical_type == "BYTE_ARRAY" else 8))
        for leaf in leaves
        if f"{leaf.path_in_schema}.".startswith(prefixes)
    )


def _conform(frame: pl.DataFrame, file: File, request: ReadRequest) -> pl.DataFrame:
    columns = []
    for name in request.needed:
        dtype = request.schema[name]
        column = (
            frame[name] if name in frame.columns else pl.repeat(None, frame.height, eager=True).alias(name)
        )
        if (converted := column if column.dtype == dtype else convert(column, dtype)) is None:
            raise InputError(
                f"{file.path}: the column {name!r} is {column.dtype}, "
                "and its values do not fit the dataset's "
                f"{dtype}. Choose a type for all files with schema_overrides=, "
                "or read them apart and use dl.concat."
            )
        columns.append(converted)
    return pl.DataFrame(columns)


def _schema(stream: BinaryIO, file: File) -> dict[str, Any]:
    """From the footer alone."""
    stream.seek(max(0, file.size - 8))
    tail = stream.read()
    length = int.from_bytes(tail[:4], "little")
    if tail[4:] != b"PAR1" or length + 12 > file.size:
        raise InputError(f"{file.path}: it is not a Parquet file, or it is truncated.")
    stream.seek(file.size - 8 - length)
    return dict(pl.read_parquet_schema(b"PAR1" + stream.read(length + 8)))


@contextmanager
def _blamed(file: File) -> Iterator[None]:
    try:
        yield
    except _PredicateError as error:
        assert error.__cause__ is not None
        raise error.__cause__ from None
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException, OSError, ValueError) as error:
        raise InputError(f"{file.path}: it is damaged, or not Parquet that can be read: {error}") from None
