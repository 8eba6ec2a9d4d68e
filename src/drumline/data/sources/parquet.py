"""Reads Parquet files, by row group."""

import io
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import polars as pl
import polars.selectors as cs

from drumline.data.sources.drift import ColumnRules, convert
from drumline.data.sources.files import Request
from drumline.data.sources.listing import Piece
from drumline.data.sources.source import FRAME_BYTES
from drumline.data.sources.storage import File, Storage
from drumline.errors import InputError

_SMALL_FILE_BYTES = 256 << 10  # Read whole, without a look at its row groups.
_GROUP_BYTES = 4 * FRAME_BYTES  # Polars decodes a row group at once, so Arrow streams the larger ones.


@dataclass(frozen=True)
class ParquetFormat:
    rules: ColumnRules

    operator = "read_parquet"
    unknown_type = pl.Null()

    def sample(self, storage: Storage, file: File, declared: Mapping[str, Any] | None) -> dict[str, Any]:
        with _open(storage, file) as stream:
            return dict(pl.read_parquet_schema(_footer(stream, file)))

    def read(self, pieces: Sequence[Piece], request: Request) -> Iterator[pl.DataFrame]:
        for piece in pieces:
            if piece.file.size:
                with _open(request.storage, piece.file) as stream:
                    yield from self._read(stream, piece, request)

    def _read(self, stream: io.BufferedReader, piece: Piece, request: Request) -> Iterator[pl.DataFrame]:
        file = piece.file
        source: bytes | str = file.path
        if is_small := piece.stop - piece.start == file.size <= _SMALL_FILE_BYTES:
            source = stream.read()
            stream = io.BufferedReader(io.BytesIO(source))
        own = pl.read_parquet_schema(_footer(stream, file))
        if complaint := self.rules.complaint(own, request.schema):
            raise InputError(f"{file.path}: {complaint}")
        present = [name for name in request.needed if name in own] or list(own)[:1]
        scan = pl.scan_parquet(source, glob=False, hive_partitioning=False).select(cs.by_name(present))
        parts = _whole(scan, present) if is_small else _by_row_group(scan, stream, piece, request, present)
        is_alike = all(own.get(name) == request.schema[name] for name in request.needed)
        for rows in parts:
            if not is_alike:
                rows = _conform(rows.collect(), file, request).lazy()
            yield _collect(request.finish(rows), rows)


def _collect(query: pl.LazyFrame, rows: pl.LazyFrame) -> pl.DataFrame:
    """Tells a damaged file from a predicate that fails."""
    try:
        return query.collect()
    except pl.exceptions.PolarsError as error:
        rows.collect()
        raise _PredicateError from error


class _PredicateError(Exception):
    pass


def _whole(scan: pl.LazyFrame, columns: list[str]) -> Iterator[pl.LazyFrame]:
    step = max(1, FRAME_BYTES // (16 * len(columns)))
    for start in range(0, scan.select(pl.len()).collect().item(), step):
        yield scan.slice(start, step)


def _by_row_group(
    scan: pl.LazyFrame, stream: io.BufferedReader, piece: Piece, request: Request, columns: list[str]
) -> Iterator[pl.LazyFrame]:
    """Rows are taken to lie evenly along the file, and a group belongs to the piece that has its first."""
    from pyarrow import parquet  # Tens of megabytes that a job on text files never needs.

    reader = parquet.ParquetFile(stream, buffer_size=1 << 20, pre_buffer=False)
    groups = [reader.metadata.row_group(index) for index in range(reader.num_row_groups)]
    total_rows, first_row = reader.metadata.num_rows, 0
    run_start = run_rows = run_bytes = 0
    for index, group in enumerate(groups):
        start, first_row = first_row, first_row + group.num_rows
        if not group.num_rows or not piece.start <= start * piece.file.size // total_rows < piece.stop:
            continue
        size = _decoded_bytes(group, columns)
        is_streamed = size > _GROUP_BYTES or not request.storage.is_local
        if run_rows and (is_streamed or run_bytes + size > FRAME_BYTES):
            yield scan.slice(run_start, run_rows)
            run_rows = run_bytes = 0
        if is_streamed:
            step = max(1, group.num_rows * FRAME_BYTES // max(size, FRAME_BYTES))
            for batch in reader.iter_batches(step, [index], columns, use_threads=False):
                yield pl.DataFrame(batch).lazy()
        else:
            run_start = run_start if run_rows else start
            run_rows, run_bytes = run_rows + group.num_rows, run_bytes + size
    if run_rows:
        yield scan.slice(run_start, run_rows)


def _decoded_bytes(group: Any, columns: list[str]) -> int:
    prefixes = tuple(f"{name}." for name in columns)
    leaves = (group.column(index) for index in range(group.num_columns))
    return sum(
        max(leaf.total_uncompressed_size, leaf.num_values * (16 if leaf.physical_type == "BYTE_ARRAY" else 8))
        for leaf in leaves
        if f"{leaf.path_in_schema}.".startswith(prefixes)
    )


def _conform(frame: pl.DataFrame, file: File, request: Request) -> pl.DataFrame:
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


def _footer(stream: io.BufferedReader, file: File) -> bytes:
    """The file without its rows, which is enough for its schema."""
    stream.seek(max(0, file.size - 8))
    tail = stream.read()
    length = int.from_bytes(tail[:4], "little")
    if tail[4:] != b"PAR1" or length + 12 > file.size:
        raise InputError(f"{file.path}: it is not a Parquet file, or it is truncated.")
    stream.seek(file.size - 8 - length)
    return b"PAR1" + stream.read(length + 8)


@contextmanager
def _open(storage: Storage, file: File) -> Iterator[io.BufferedReader]:
    try:
        with storage.open(file) as stream:
            yield stream
    except _PredicateError as error:
        assert error.__cause__ is not None
        raise error.__cause__ from None
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException, OSError, ValueError) as error:
        raise InputError(f"{file.path}: it is damaged, or not Parquet that can be read: {error}") from None
