"""Reads Parquet files, by row group.

Polars decodes what it can, since it is the faster. Arrow decodes the rest, to the same types and values.
Where frames are cut decides the blocks of saved runs, so the sizes in this file must stay as they are.
"""

import io
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import lru_cache
from itertools import groupby, pairwise
from typing import Any, NamedTuple

import polars as pl
import polars.selectors as cs
import pyarrow as pa

from drumline.data.sources import parquet_arrow
from drumline.data.sources.drift import ColumnRules, FarTimes, OnlyNulls, convert, in_microseconds, spelled_as
from drumline.data.sources.files import ReadRequest
from drumline.data.sources.listing import Piece
from drumline.data.sources.parquet_footer import POLARS_ERRORS, Footer, byte_range
from drumline.data.sources.parquet_pages import pages_are_sound
from drumline.data.sources.parquet_types import times
from drumline.data.sources.ranges import Prefetched, batches
from drumline.data.sources.source import FRAME_BYTES
from drumline.data.sources.storage import File, Storage
from drumline.errors import InputError

_SMALL_FILE_BYTES = 256 << 10  # Read whole, and together with its neighbours.
_GROUP_BYTES = 4 * FRAME_BYTES  # Polars decodes a row group at once, so Arrow streams the larger ones.
_PREFETCH_BYTES = 4 * FRAME_BYTES  # The most that is held of a remote file.
_LOCAL_READ_BYTES, _REMOTE_READ_BYTES = 1 << 20, 8 << 20  # Of one column of a streamed row group.


@dataclass(frozen=True)
class ParquetFormat:
    rules: ColumnRules

    operator = "read_parquet"
    is_columnar = True
    unknown_type = pl.Null()

    def sample(self, storage: Storage, file: File, declared: Mapping[str, Any] | None) -> dict[str, Any]:
        with _blamed(file), storage.open(file) as stream:
            footer = Footer(file, stream)
            if declared:
                return footer.schema
            empty = {name: OnlyNulls(footer.schema[name]) for name in footer.all_null_columns()}
            far = {name: FarTimes(footer.schema[name]) for name in parquet_arrow.far_columns(footer, stream)}
            return footer.schema | empty | far

    def read(self, pieces: Sequence[Piece], request: ReadRequest) -> Iterator[pl.DataFrame]:
        reader = _Reader(self.rules, request)
        for is_small, run in groupby((piece for piece in pieces if piece.file.size), _is_small):
            if is_small:
                for files in _alike((piece.file for piece in run), request.storage):
                    yield from reader.read_small(files)
            else:
                for piece in run:
                    yield from reader.read_piece(piece)


class _SmallFile(NamedTuple):
    footer: Footer
    data: bytes


class _Group(NamedTuple):
    """The wanted columns of a row group."""

    number: int
    first_row: int
    rows: int
    chunks: list[Any]
    decoded_bytes: int


class _Reader:
    """Serves one request. Every frame that it yields has the dataset's types, whoever decoded it.

    Polars' result is used only if the pages pass their checksums and no INT96 time is out of its range.
    Otherwise, or if Polars fails, Arrow decodes the same rows, and its error is the one reported.
    """

    def __init__(self, rules: ColumnRules, request: ReadRequest) -> None:
        self._rules, self._request = rules, request

    def read_small(self, files: list[_SmallFile]) -> Iterator[pl.DataFrame]:
        """Together, since each call into Polars costs as much as twenty tiny files."""
        footers = [file.footer for file in files]
        columns = self._present(footers[0])
        total, done = sum(footer.rows for footer in footers), 0
        if all(footer.suits_polars and _is_sound(footer, data, columns) for footer, data in files):
            scan = _scan([file.data for file in files]).select(cs.by_name(columns))
            step = max(1, FRAME_BYTES // (16 * len(columns)))
            while (
                done < total
                and (frame := self._by_polars(scan.slice(done, step), footers, columns)) is not None
            ):
                yield frame
                done = min(total, done + step)
        for footer, data in files:
            if done < footer.rows:
                groups = _groups(footer, Piece(footer.file, 0, len(data)), columns)
                for frame in self._by_arrow(footer, io.BytesIO(data), groups, columns):
                    yield self._finish(frame.slice(done), footer)
                    done = max(0, done - frame.height)
            else:
                done -= footer.rows

    def read_piece(self, piece: Piece) -> Iterator[pl.DataFrame]:
        read = self._read_local if self._request.storage.is_local else self._read_remote
        with self._request.storage.open(piece.file) as stream:
            with _blamed(piece.file):
                footer = _footer(piece.file, stream)
                columns = self._present(footer)
                groups = list(_groups(footer, piece, columns))
            yield from read(footer, stream, groups, columns)

    def _read_local(
        self,
        footer: Footer,
        stream: io.BufferedReader,
        groups: list[_Group],
        columns: list[str],
    ) -> Iterator[pl.DataFrame]:
        for run in _runs(groups):
            frame = None
            if footer.suits_polars and sum(group.decoded_bytes for group in run) <= _GROUP_BYTES:
                with _blamed(footer.file):
                    _show_to_storage(stream, run)
                    is_sound = all(pages_are_sound(stream, group.chunks) for group in run)
                rows = (
                    _local_scan(footer)
                    .select(cs.by_name(columns))
                    .slice(run[0].first_row, sum(g.rows for g in run))
                )
                frame = self._by_polars(rows, [footer], columns) if is_sound else None
            if frame is not None:
                yield frame
            else:
                yield from (
                    self._finish(rows, footer) for rows in self._by_arrow(footer, stream, run, columns)
                )

    def _read_remote(
        self, footer: Footer, stream: io.BufferedReader, groups: list[_Group], columns: list[str]
    ) -> Iterator[pl.DataFrame]:
        wanted = [list(map(byte_range, group.chunks)) for group in groups]
        for run, spans in batches(wanted, _PREFETCH_BYTES):
            with _blamed(footer.file):
                held = Prefetched(stream, spans)
            with held:
                for rows in self._by_arrow(footer, held, groups[run], columns):
                    yield self._finish(rows, footer)

    def _present(self, footer: Footer) -> list[str]:
        """The needed columns that the file has, or any one that tells how many rows there are."""
        own = self._own_names(footer)
        if complaint := self._rules.complaint(own, self._request.schema):
            raise InputError(f"{footer.file.path}: {complaint}")
        return [own[name] for name in self._request.needed if name in own] or list(footer.schema)[:1]

    def _own_names(self, footer: Footer) -> dict[str, str]:
        """The file's spelling of its columns, by the dataset's."""
        return dict(zip(spelled_as(footer.schema, self._request.schema), footer.schema, strict=True))

    def _by_polars(
        self, rows: pl.LazyFrame, footers: list[Footer], columns: list[str]
    ) -> pl.DataFrame | None:
        """The result, or None. An error in the predicate comes again when Arrow has decoded the rows."""
        request, own = self._request, footers[0].schema
        int96 = {name for footer in footers for name in footer.int96_columns.intersection(columns)}
        try:
            if not int96 and all(own.get(name) == request.schema[name] for name in request.needed):
                return request.finish(rows).collect()
            frame = rows.collect()
            return (
                None if any(_is_saturated(frame[name]) for name in int96) else self._finish(frame, footers[0])
            )
        except (*POLARS_ERRORS, OSError, InputError):
            return None

    def _by_arrow(
        self, footer: Footer, stream: io.IOBase, groups: Iterable[_Group], columns: list[str]
    ) -> Iterator[pl.DataFrame]:
        read_bytes = _LOCAL_READ_BYTES if self._request.storage.is_local else _REMOTE_READ_BYTES
        with _blamed(footer.file):
            for group in groups:
                step = max(1, group.rows * FRAME_BYTES // max(group.decoded_bytes, FRAME_BYTES))
                yield from parquet_arrow.decode(footer, stream, group.number, columns, step, read_bytes)

    def _finish(self, frame: pl.DataFrame, footer: Footer) -> pl.DataFrame:
        own, nulls = self._own_names(footer), pl.Series(dtype=pl.Null).clear(frame.height)
        columns = [
            self._conform((frame[own[name]] if name in own else nulls).alias(name), footer)
            for name in self._request.needed
        ]
        return self._request.finish(pl.LazyFrame(columns)).collect()

    def _conform(self, column: pl.Series, footer: Footer) -> pl.Series:
        name, dtype = column.name, self._request.schema[column.name]
        if column.dtype == dtype:
            return column
        if (converted := convert(column, dtype, is_stated=False)) is not None:
            return converted
        if name in footer.int96_columns and column.dtype == in_microseconds(dtype):
            raise InputError(
                f"{footer.file.path}: the column {name!r} has times outside the years 1677 to 2262, which "
                f"nanoseconds cannot hold. Give it the type {column.dtype} with schema_overrides=."
            )
        raise InputError(
            f"{footer.file.path}: the column {name!r} is {column.dtype}, and its values do not fit the "
            f"dataset's {dtype}. Choose a type for all files with schema_overrides=, "
            "or read them apart and use dl.concat."
        )


def _is_small(piece: Piece) -> bool:
    return piece.stop - piece.start == piece.file.size <= _SMALL_FILE_BYTES


def _alike(files: Iterable[File], storage: Storage) -> Iterator[list[_SmallFile]]:
    """Runs of files that have one schema."""
    run: list[_SmallFile] = []
    run_bytes = 0
    for file in files:
        with _blamed(file), storage.open(file) as stream:
            data = stream.read()
            footer = Footer(file, io.BytesIO(data))
        if run and (
            list(footer.schema.items()) != list(run[0].footer.schema.items()) or run_bytes > FRAME_BYTES // 8
        ):
            yield run
            run, run_bytes = [], 0
        run.append(_SmallFile(footer, data))
        run_bytes += len(data)
    yield run


def _is_sound(footer: Footer, data: bytes, columns: list[str]) -> bool:
    stream, leaves = io.BytesIO(data), footer.leaves(columns)
    with _blamed(footer.file):
        groups = range(footer.metadata.num_row_groups)
        return all(pages_are_sound(stream, footer.chunks(group, leaves)) for group in groups)


def _show_to_storage(stream: io.BufferedReader, groups: list[_Group]) -> None:
    """Polars opens the path itself. A stream that compares hosts' copies must see those bytes too."""
    if not isinstance(stream.raw, io.FileIO):
        for start, stop in (byte_range(chunk) for group in groups for chunk in group.chunks):
            stream.seek(start)
            stream.read(stop - start)


def _is_saturated(column: pl.Series) -> bool:
    """Polars gives the largest integer for an INT96 time that is too early or too late."""
    return any(each.to_physical().max() == 2**63 - 1 for each in times(column))


def _groups(footer: Footer, piece: Piece, columns: list[str]) -> Iterator[_Group]:
    """Rows are taken to lie evenly along the file. A group belongs to the piece that has its first."""
    leaves = footer.leaves(columns)
    for number, (start, stop) in enumerate(pairwise(footer.first_rows)):
        if start < stop and piece.start <= start * piece.file.size // footer.rows < piece.stop:
            chunks = footer.chunks(number, leaves)
            yield _Group(number, start, stop - start, chunks, sum(map(_decoded_bytes, chunks)))


def _decoded_bytes(chunk: Any) -> int:
    width = 16 if chunk.physical_type == "BYTE_ARRAY" else 8
    return int(max(chunk.total_uncompressed_size, chunk.num_values * width))


def _runs(groups: Iterable[_Group]) -> Iterator[list[_Group]]:
    """Neighbours that fit in one frame together. A larger group stands alone."""
    run: list[_Group] = []
    run_bytes = 0
    for group in groups:
        if run and run_bytes + group.decoded_bytes > FRAME_BYTES:
            yield run
            run, run_bytes = [], 0
        run.append(group)
        run_bytes += group.decoded_bytes
    if run:
        yield run


def _scan(source: str | list[bytes]) -> pl.LazyFrame:
    return pl.scan_parquet(source, glob=False, hive_partitioning=False)


@lru_cache(maxsize=1)
def _local_scan(footer: Footer) -> pl.LazyFrame:
    return _scan(footer.file.path)  # It keeps the footer once it has read it.


_last_read: dict[File, Footer] = {}


def _footer(file: File, stream: io.BufferedReader) -> Footer:
    """The last file's is kept, or each split of a huge file would parse it again."""
    if (footer := _last_read.get(file)) is None:
        _last_read.clear()
        footer = _last_read[file] = Footer(file, stream)
    return footer


@contextmanager
def _blamed(file: File) -> Iterator[None]:
    try:
        yield
    except (*POLARS_ERRORS, pa.ArrowException, OSError, ValueError) as error:
        raise InputError(f"{file.path}: it is damaged, or not Parquet that can be read: {error}") from None
