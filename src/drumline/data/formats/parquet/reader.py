"""Reads Parquet files, by row group.

Polars decodes what it can, since it is the faster. Arrow decodes the rest, to the same types and values.
"""

import copy
import io
import re
from bisect import bisect_right
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import cached_property, lru_cache
from itertools import groupby, islice, product
from typing import Any, NamedTuple, Self

import polars as pl
import polars.selectors as cs
import pyarrow as pa

from drumline.data.files.hive import as_text, contradiction, folder_of, partition_of, partition_values
from drumline.data.files.listing import Portion
from drumline.data.files.ranges import RangeReader
from drumline.data.files.watched import WatchedReads
from drumline.data.formats.drift import (
    ColumnRules,
    FarTimes,
    OnlyNulls,
    convert,
    folded,
    in_microseconds,
    spelled_as,
    without_further_fields,
)
from drumline.data.formats.interface import ReadRequest
from drumline.data.formats.parquet import arrow as parquet_arrow
from drumline.data.formats.parquet.footer import POLARS_ERRORS, Columns, Footer, byte_range
from drumline.data.formats.parquet.groups import RowGroup, row_groups, runs
from drumline.data.formats.parquet.pages import pages_are_sound
from drumline.data.formats.parquet.statistics import (
    Bound,
    bounds_of,
    groups_that_may_match,
    groups_that_may_pass,
)
from drumline.data.formats.parquet.types import times
from drumline.data.logical.expressions import tests_of_keys
from drumline.data.operators import codec
from drumline.data.sources.source import FRAME_BYTES, Split
from drumline.errors import DataLostError, InputError
from drumline.places.storage import File, Storage
from drumline.s3.client import REQUESTS_AT_ONCE

# These two decide where frames are cut, and so the blocks of saved runs. They must stay as they are.
SMALL_FILE_BYTES = 256 << 10  # Read whole, and together with its neighbours.
GROUP_BYTES = 4 * FRAME_BYTES  # Polars decodes a row group at once, so Arrow streams the larger ones.

_PARQUET_NAME = re.compile(r"(?i)\.(parquet|parq|pq|pqt)(\.\w+)?$")
_FOOTER_BYTES = 2 << 20  # A larger one takes about as long to parse as a frame to decode.
_BUFFER_BYTES = 1 << 20  # For the stored bytes of each column that Arrow decodes.
_REMOTE_BUFFER_BYTES, _REMOTE_BUFFERS_BYTES = 4 << 20, 8 << 20  # The most for one column, and for few.


@dataclass(frozen=True)
class ParquetFormat:
    rules: ColumnRules

    operator = "read_parquet"
    is_columnar = True
    unknown_type = pl.Null()

    def suited_to(self, storage: Storage, files: Sequence[File], declared: Collection[str]) -> Self:
        return self

    def sample(self, storage: Storage, file: File, declared: Mapping[str, Any] | None) -> dict[str, Any]:
        columns, evidence = _sampled(storage, file, bool(declared))
        return {**columns.with_keys, **evidence}

    def keys_of(self, storage: Storage, files: Sequence[File]) -> tuple[set[str], set[str]]:
        noted, held = set[str](), set[str]()
        for file in files:
            with suppress(InputError):  # It is reported if it is read.
                columns = _sampled(storage, file, False)[0]
                noted, held = noted | columns.keys.keys(), held.union(map(folded, columns.schema))
        return noted, held

    def read(self, portions: Sequence[Portion], request: ReadRequest) -> Iterator[pl.DataFrame]:
        reader = _Reader(self.rules, request)
        for is_small, run in groupby(
            (portion for portion in portions if _has_bytes(portion.file, request)), _is_small
        ):
            if is_small:
                yield from reader.read_small(portion.file for portion in run)
            else:
                for portion in run:
                    yield from reader.read_portion(portion)


@lru_cache(maxsize=32)  # A file's version is a part of it.
def _sampled(storage: Storage, file: File, is_declared: bool) -> tuple[Columns, dict[str, Any]]:
    """The file's columns, and what its values say of their types."""
    with blamed(file), storage.open(file) as stream:
        footer = Footer(file, stream)
        if is_declared:
            return footer.columns, {}
        empty = {name: OnlyNulls(footer.schema[name]) for name in footer.all_null_columns()}
        far = parquet_arrow.far_columns(footer, stream, list(footer.schema))
        return footer.columns, empty | {name: FarTimes(footer.schema[name]) for name in far}


def _has_bytes(file: File, request: ReadRequest) -> bool:
    """Hive leaves empty files without an extension, and some tools mark an S3 folder with an empty object."""
    if file.size or not _PARQUET_NAME.search(file.path):
        return file.size > 0
    if request.storage.is_local or not any(request.storage.list(file.path, False)[file.path]):
        raise InputError(f"{file.path}: it has no bytes, so it is truncated. Write it again, or delete it.")
    return False


def footer_entries(storage: Storage, files: Iterable[File], key: str) -> Iterator[tuple[str, bytes]]:
    """The path and value of each file whose footer has the key. A bad file is left to its reader."""

    def entry(file: File) -> tuple[str, bytes | None]:
        value = None
        with suppress(InputError, DataLostError), blamed(file), storage.open(file) as stream:
            value = (Footer(file, stream).metadata.metadata or {}).get(key.encode())
        return file.path, value

    with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
        entries = map(entry, files) if storage.is_local else pool.map(entry, files)
        yield from ((path, value) for path, value in entries if value is not None)


def one_group_of(split: Split, storage: Storage) -> Split:
    """A split of one row group, from where this one begins. Its `bytes` are that group's part of the file."""
    if (found := _largest_portion(split, storage)) is None or _is_small(found[0]):
        return split
    (portion, footer), size = found, found[0].file.size
    at = bisect_right(footer.first_rows, portion.start * footer.rows // size)
    start, stop = (row * size // footer.rows for row in footer.first_rows[at - 1 : at + 1])
    return Split(stop - start, [Portion(portion.file, start, start + 1)])


def decoded_share(split: Split, storage: Storage, columns: Sequence[str]) -> float | None:
    """The bytes that these columns take in memory, for each of the split's `bytes`. None if unknown."""
    if (found := _largest_portion(split, storage)) is None:
        return None
    portion, footer = found
    group = next(row_groups(footer, Portion(portion.file, 0, portion.file.size), columns))
    stored_bytes = sum(each.stop - each.start for each in split.place)
    return (
        group.decoded_bytes / group.rows * footer.rows / portion.file.size * stored_bytes / split.bytes
        or None
    )


def _largest_portion(split: Split, storage: Storage) -> tuple[Portion, Footer] | None:
    """With its footer, if the file has rows. A bad file is left to its reader, which may skip it."""
    portion = max(split.place, key=lambda each: each.stop - each.start, default=None)
    if portion is not None and portion.file.size:
        with suppress(InputError, DataLostError), blamed(portion.file), storage.open(portion.file) as stream:
            if (footer := footer_of(portion.file, stream)).rows:
                return portion, footer
    return None


class _SmallFile(NamedTuple):
    """Its footer is not kept, since Arrow's takes ten times the memory of a tiny file."""

    file: File
    data: bytes
    columns: Columns
    rows: int
    suits_polars: bool


class _Reader:
    """Serves one request. Every frame that it yields has the dataset's types, whoever decoded it.

    Polars' result is used only if the pages pass their checksums and no INT96 time is out of its range.
    Otherwise, or if Polars fails, Arrow decodes the same rows, and its error is the one reported.
    """

    def __init__(self, rules: ColumnRules, request: ReadRequest) -> None:
        self._rules, self._request = rules, request
        self._keyed: dict[tuple[Columns, str], Columns] = {}

    def _with_folder_keys(self, footer: Footer) -> Footer:
        """A folder gives the keys that the file lacks, and overrules a note from before it was renamed."""
        request, columns, folder = self._request, footer.columns, folder_of(footer.file.path)
        if unwanted := columns.keys.keys() - request.schema.keys():
            footer = copy.copy(footer)
            unwanted &= partition_of(folder).keys() if request.reads_folders else unwanted
            footer.columns = columns = columns.without_keys(unwanted)
        named = request.keys_in_folder(footer.file, spelled_as(columns.schema, request.schema))
        if columns.keys and request.reads_folders:
            noted_keys = columns.keys.keys() & request.schema.keys()
            named |= {key: text for key, text in partition_of(folder).items() if key in noted_keys}
        if not named:
            return footer
        if (columns, folder) not in self._keyed:
            # A note is more exact than the name that was made from it.
            # Before release 0.5.0, a time of day's name had whole seconds.
            kept = {
                name
                for name, key in columns.keys.items()
                if named.get(name) in (as_text(key).item() or None, key.cast(pl.String).item() or None)
            }
            news = {name: request.schema[name] for name in named if name not in kept}
            values = partition_values(folder, news)
            self._keyed = {(columns, folder): columns.with_values(values)}
        footer = copy.copy(footer)
        footer.columns = self._keyed[columns, folder]
        return footer

    def _check_held_keys(self, footer: Footer, stream: io.BufferedIOBase, groups: Iterable[int]) -> None:
        """No sample holds them, so filters go by the folders, and would miss a row that belongs elsewhere."""
        request, folder = self._request, folder_of(footer.file.path)
        own = self._own_names(footer.columns) if request.window_keys else {}
        held = [key for key in request.window_keys if own.get(key) in footer.schema]
        types = {key: request.schema[key] for key in held if key in partition_of(folder)}
        for value, group in product(partition_values(folder, types), groups if types else ()):
            for frame in parquet_arrow.decode(footer, stream, group, [own[value.name]], 2**20, _BUFFER_BYTES):
                if frame.to_series().cast(value.dtype, strict=False).ne_missing(value).any():
                    raise contradiction(footer.file.path, value.name)

    def read_small(self, files: Iterable[File]) -> Iterator[pl.DataFrame]:
        """Those of one schema together, since each call into Polars costs as much as twenty tiny files."""
        run: list[_SmallFile] = []
        run_bytes = 0
        for small in self._load(files):
            if run and (run_bytes > FRAME_BYTES // 8 or not _are_alike(small.columns, run[0].columns)):
                yield from self._read_together(run)
                run, run_bytes = [], 0
            run.append(small)
            run_bytes += len(small.data)
        if run:
            yield from self._read_together(run)

    def _load(self, files: Iterable[File]) -> Iterator[_SmallFile]:
        columns, leaves, is_wanted = None, [], True
        for file in files:
            with blamed(file), self._request.storage.open(file) as stream:
                footer = self._with_folder_keys(Footer(file, held := io.BytesIO(data := stream.read())))
                if footer.columns is not columns:
                    columns, leaves = (
                        footer.columns,
                        footer.columns.leaves(self._present(file, footer.columns)),
                    )
                    is_wanted = self._keys_pass(columns)
                self._check_held_keys(footer, held, range(footer.metadata.num_row_groups))
                if not is_wanted:
                    continue
                footer.check_times_of_day(held, range(footer.metadata.num_row_groups), leaves)
                suits_polars = footer.suits_polars and all(
                    pages_are_sound(held, map(byte_range, footer.chunks(group, leaves)))
                    for group in range(footer.metadata.num_row_groups)
                )
            yield _SmallFile(file, data, footer.columns, footer.rows, suits_polars)

    def _read_together(self, files: list[_SmallFile]) -> Iterator[pl.DataFrame]:
        first = files[0]
        names = self._present(first.file, first.columns)
        total, done = sum(small.rows for small in files), 0
        if all(small.suits_polars for small in files):
            scan = _scan([small.data for small in files]).select(cs.by_name(names))
            int96 = {name for small in files for name in small.columns.int96}.intersection(names)
            step = max(1, FRAME_BYTES // (16 * len(names)))
            while done < total:
                frame = self._by_polars(scan.slice(done, step), first.file, first.columns, int96)
                if frame is None:
                    break
                yield frame
                done = min(total, done + step)
        for small in files:  # What Polars has not done.
            if done < small.rows:
                footer = self._with_folder_keys(Footer(small.file, stream := io.BytesIO(small.data)))
                groups = row_groups(footer, Portion(small.file, 0, small.file.size), names)
                yield from self._by_arrow(footer, stream, groups, names, skipped_rows=done)
            done = max(0, done - small.rows)

    def read_portion(self, portion: Portion) -> Iterator[pl.DataFrame]:
        request = self._request
        with request.storage.open(portion.file) as stream:
            with blamed(portion.file):
                footer = self._with_folder_keys(footer_of(portion.file, stream))
                columns = self._present(portion.file, footer.columns)
                groups = list(row_groups(footer, portion, columns)) if self._keys_pass(footer.columns) else []
                numbers = [group.number for group in groups]
                self._check_held_keys(footer, stream, numbers)
                footer.check_times_of_day(stream, numbers, footer.columns.leaves(columns))
                groups = groups_that_may_match(footer, groups, request.options.key_ranges, request.schema)
            if request.storage.is_local:
                yield from self._read_groups(footer, stream, groups, columns)
            else:
                yield from self._read_remote(footer, stream, self._may_pass(footer, groups), columns)

    def _read_groups(
        self, footer: Footer, stream: io.BufferedReader, groups: list[RowGroup], columns: list[str]
    ) -> Iterator[pl.DataFrame]:
        int96 = footer.columns.int96.intersection(columns)
        request = self._request
        is_filtered = request.predicate is not None or request.options.key_test is not None
        # A call into Polars costs as much as decoding a megabyte, so a filter that keeps little gets more.
        is_joined = request.options.joins_groups and is_filtered
        limit_bytes, done = 2 * FRAME_BYTES if is_joined else FRAME_BYTES, 0
        while run := next(runs(islice(groups, done, None), limit_bytes), None):
            frame, done = None, done + len(run)
            with self._sound_scan(footer, stream, run) as (scan, held):
                if scan is not None:
                    rows = scan.select(cs.by_name(columns)).slice(run[0].first_row, sum(e.rows for e in run))
                    frame = self._by_polars(rows, footer.file, footer.columns, int96)
                if frame is None:
                    yield from self._by_arrow(footer, held, self._may_pass(footer, run), columns)
                    continue
            if is_joined:
                keeps_little = 2 * codec.size_of(frame) < sum(group.decoded_bytes for group in run)
                limit_bytes = GROUP_BYTES if keeps_little else FRAME_BYTES
            yield from codec.slices(frame, 2 * FRAME_BYTES) if is_joined else [frame]

    @contextmanager
    def _sound_scan(
        self, footer: Footer, stream: io.BufferedReader, groups: list[RowGroup]
    ) -> Iterator[tuple[pl.LazyFrame | None, io.BufferedReader]]:
        """For Polars to read these groups by a path, or None if it must not. And a stream that has them."""
        with ExitStack() as stack:
            with blamed(footer.file):
                if not footer.suits_polars or groups[0].decoded_bytes > GROUP_BYTES:
                    scan = None
                elif self._request.storage.is_local:
                    if isinstance(stream.raw, WatchedReads):
                        used = self._may_pass(footer, groups)
                        stream.raw.cover(each for group in used for each in group.ranges)
                    scan = _local_scan(footer)
                else:
                    ranges = [each for group in groups for each in group.ranges]
                    path = stack.enter_context(footer.sparse_copy(stream, ranges))
                    scan, stream = _scan(path), stack.enter_context(open(path, "rb"))
                is_sound = scan is not None and all(pages_are_sound(stream, each.ranges) for each in groups)
            yield scan if is_sound else None, stream

    def _read_remote(
        self, footer: Footer, stream: io.BufferedReader, groups: list[RowGroup], columns: list[str]
    ) -> Iterator[pl.DataFrame]:
        """Polars gets a copy in memory of a few groups at a time, and parses the footer for each."""
        is_small = all(group.decoded_bytes <= GROUP_BYTES for group in groups)
        suits_polars = footer.suits_polars and is_small and footer.metadata.serialized_size <= _FOOTER_BYTES
        if suits_polars and self._request.options.decodes_remote:
            if isinstance(stream.raw, RangeReader):
                stream.raw.expect((each for group in groups for each in group.ranges), fetches_ahead=True)
            return self._read_groups(footer, stream, groups, columns)
        share = _REMOTE_BUFFERS_BYTES // len(footer.columns.leaves(columns))
        buffer_bytes = max(_BUFFER_BYTES, min(_REMOTE_BUFFER_BYTES, share))
        if isinstance(stream.raw, RangeReader):
            # Arrow reads each chunk that fits its buffer at once, and in order. It takes turns at the others.
            ranges = (each for group in groups for each in group.ranges)
            stream.raw.expect((start, stop) for start, stop in ranges if stop - start <= buffer_bytes)
        return self._by_arrow(footer, stream, groups, columns, buffer_bytes)

    def _may_pass(self, footer: Footer, groups: list[RowGroup]) -> list[RowGroup]:
        """Polars skips by statistics itself. Arrow gives frames for each group, so skipping moves no cut."""
        return groups_that_may_pass(footer, groups, self._bounds, self._request.schema)

    @cached_property
    def _bounds(self) -> list[Bound]:
        return bounds_of(self._request.predicate, self._request.schema)

    def _present(self, file: File, columns: Columns) -> list[str]:
        """The needed columns that the file has, or any one that tells how many rows there are."""
        own = self._own_names(columns)
        if complaint := self._rules.complaint(own, self._request.schema, self._request.used):
            raise InputError(f"{file.path}: {complaint}")
        stored = [own[name] for name in self._request.needed if own.get(name) in columns.schema]
        return stored or list(columns.schema)[:1]

    def _keys_pass(self, columns: Columns) -> bool:
        """Whether the filter may keep rows of a partition that has these keys."""
        request = self._request
        keys = {name: key for name, key in columns.keys.items() if key.dtype == request.schema.get(name)}
        tests = tests_of_keys(request.predicate, keys)
        with suppress(*POLARS_ERRORS):  # The read raises it again, if a row gets as far as this test.
            return not tests or not pl.DataFrame(keys).filter(tests).is_empty()
        return True

    def _own_names(self, columns: Columns) -> dict[str, str]:
        """The file's spelling of its columns, by the dataset's."""
        return dict(zip(spelled_as(columns.with_keys, self._request.schema), columns.with_keys, strict=True))

    def _by_polars(
        self, rows: pl.LazyFrame, file: File, columns: Columns, int96: set[str]
    ) -> pl.DataFrame | None:
        """The result, or None. An error in the predicate comes again when Arrow has decoded the rows."""
        request = self._request
        try:
            if not int96 and all(columns.with_keys.get(n) == request.schema[n] for n in request.needed):
                keys = [pl.lit(key).first() for name, key in columns.keys.items() if name in request.needed]
                return request.finish(rows.with_columns(keys) if keys else rows).collect(engine="streaming")
            frame = rows.collect(engine="streaming")
            if any(_is_saturated(frame[name]) for name in int96):
                return None
            return self._finish(frame, file, columns)
        except (*POLARS_ERRORS, OSError, InputError):
            return None

    def _by_arrow(
        self,
        footer: Footer,
        stream: io.BufferedIOBase,
        groups: Iterable[RowGroup],
        columns: list[str],
        buffer_bytes: int = _BUFFER_BYTES,
        skipped_rows: int = 0,
    ) -> Iterator[pl.DataFrame]:
        def decode() -> Iterator[pl.DataFrame]:  # Apart, so that the file is not blamed for the predicate.
            with blamed(footer.file):
                for group in groups:
                    step = max(1, group.rows * FRAME_BYTES // max(group.decoded_bytes, FRAME_BYTES))
                    done, frames = (
                        0,
                        parquet_arrow.decode(footer, stream, group.number, columns, step, buffer_bytes),
                    )
                    try:
                        for frame in frames:
                            done += frame.height
                            yield frame
                    except (pa.ArrowException, OSError):
                        if not _may_be_beyond_arrow(footer, stream, group, columns):
                            raise
                        yield from _whole_group(footer, stream, group, columns).slice(done).iter_slices(step)

        for frame in decode():
            yield self._finish(frame.slice(skipped_rows), footer.file, footer.columns)
            skipped_rows = max(0, skipped_rows - frame.height)

    def _finish(self, frame: pl.DataFrame, file: File, columns: Columns) -> pl.DataFrame:
        if columns.keys:
            frame = frame.hstack([key.new_from_index(0, frame.height) for key in columns.keys.values()])
        found = frame.schema
        if any(found.get(name) != self._request.schema[name] for name in self._request.needed):
            own, nulls = self._own_names(columns), pl.Series(dtype=pl.Null).clear(frame.height)
            names = self._request.needed
            needed = ((frame[own[name]] if name in own else nulls).alias(name) for name in names)
            frame = pl.DataFrame({column.name: self._conform(column, file, columns) for column in needed})
        return self._request.finish(frame.lazy()).collect(engine="streaming")

    def _conform(self, column: pl.Series, file: File, columns: Columns) -> pl.Series:
        name, dtype = column.name, self._request.schema[column.name]
        if column.dtype == dtype:
            return column
        column = without_further_fields(column, dtype) if self._rules.extra == "ignore" else column
        is_stated, is_disputed = name not in self._request.guessed, name in self._request.conflicts
        if (converted := convert(column, dtype, is_stated, is_disputed)) is not None:
            return converted
        if is_disputed:
            raise InputError(f"{file.path} cannot be read with the others. {self._request.conflicts[name]}")
        if self._own_names(columns)[name] in columns.int96 and column.dtype == in_microseconds(dtype):
            raise InputError(
                f"{file.path}: the column {name!r} has times outside the years 1677 to 2262, which "
                f"nanoseconds cannot hold. Give it the type {column.dtype} with schema_overrides=."
            )
        raise InputError(
            f"{file.path}: the column {name!r} is {column.dtype}, and its values do not fit the "
            f"dataset's {dtype}. Choose a type for all files with schema_overrides=, "
            "or read them apart and use dl.concat."
        )


def _may_be_beyond_arrow(
    footer: Footer, stream: io.BufferedIOBase, group: RowGroup, columns: list[str]
) -> bool:
    """DuckDB gives the differences of 32-bit integers up to 33 bits, which Arrow refuses."""
    chunks = footer.chunks(group.number, footer.columns.leaves(columns))
    has_deltas = any(
        each.physical_type == "INT32" and "DELTA_BINARY_PACKED" in each.encodings for each in chunks
    )
    suits_polars = footer.suits_polars and footer.columns.int96.isdisjoint(columns)
    return has_deltas and suits_polars and pages_are_sound(stream, group.ranges)


def _whole_group(
    footer: Footer, stream: io.BufferedIOBase, group: RowGroup, columns: list[str]
) -> pl.DataFrame:
    with footer.sparse_copy(stream, group.ranges) as file:
        rows = _scan(file).select(cs.by_name(columns)).slice(group.first_row, group.rows)
        return rows.collect(engine="streaming")


def _is_small(portion: Portion) -> bool:
    return portion.stop - portion.start == portion.file.size <= SMALL_FILE_BYTES


def _are_alike(one: Columns, other: Columns) -> bool:
    if one is other or one.keys or other.keys:
        return one is other
    return list(one.schema.items()) == list(other.schema.items())


def _is_saturated(column: pl.Series) -> bool:
    """Polars gives the largest integer for an INT96 time that is too early or too late."""
    return any(each.to_physical().max() == 2**63 - 1 for each in times(column))


def _scan(source: str | list[bytes]) -> pl.LazyFrame:
    return pl.scan_parquet(source, glob=False, hive_partitioning=False)


@lru_cache(maxsize=1)
def _local_scan(footer: Footer) -> pl.LazyFrame:
    return _scan(footer.file.path)  # It keeps the footer once it has read it.


_last_read: dict[File, Footer] = {}


def footer_of(file: File, stream: io.BufferedReader) -> Footer:
    """The last file's is kept, or each split of a huge file would parse it again."""
    if (footer := _last_read.get(file)) is None:
        _last_read.clear()
        footer = _last_read[file] = Footer(file, stream)
    return footer


@contextmanager
def blamed(file: File) -> Iterator[None]:
    try:
        yield
    except (*POLARS_ERRORS, pa.ArrowException, OSError, ValueError) as error:
        raise InputError(f"{file.path}: it is damaged, or not Parquet that can be read: {error}") from None
