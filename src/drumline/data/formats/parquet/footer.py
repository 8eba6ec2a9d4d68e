"""What a Parquet file's footer says. The types of its columns are decided here, for both decoders."""

import copy
import io
import json
import mmap
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property, lru_cache
from itertools import accumulate
from typing import Any

import polars as pl
import pyarrow as pa

from drumline.data.formats.parquet import keys as parquet_keys
from drumline.data.formats.parquet import thrift as thrift
from drumline.data.formats.parquet.types import (
    MAX_DIGITS,
    hint_without_dictionaries,
    importable_hint,
    to_polars,
)
from drumline.errors import InputError
from drumline.places.storage import File
from drumline.system import linux

POLARS_ERRORS = (pl.exceptions.PolarsError, pl.exceptions.PanicException)

_MAGIC = b"PAR1"
_TAIL_BYTES = 64 << 10  # Holds most footers whole, which saves a request.
_SCHEMAS_KEPT = 8  # A query's tables take turns.
_HINT = b"ARROW:schema"  # The key under which writers note the types that Parquet itself lacks.
_TICKS_PER_S = {"milliseconds": 10**3, "microseconds": 10**6, "nanoseconds": 10**9}


class Columns:
    """A file's columns. `schema` is what Polars makes of them, or what Arrow does where Polars cannot."""

    def __init__(self, metadata: Any, footer: bytes) -> None:
        leaves = list(map(stored_schema(metadata).column, range(metadata.num_columns)))
        by_polars = None
        # Polars prints a panic for an interval, and names a type that it lacks for a very wide decimal.
        if all(leaf.converted_type != "INTERVAL" and leaf.precision <= MAX_DIGITS for leaf in leaves):
            with suppress(*POLARS_ERRORS):
                by_polars = dict(pl.read_parquet_schema(_as_file(footer)))
        self.suit_polars = bool(by_polars)
        self.schema = by_polars or arrow_types(metadata)
        self.keys: dict[str, pl.Series] = {}  # The constant columns that only the footer holds.
        self.with_keys = self.schema
        self.paths: list[str] = [leaf.path for leaf in leaves]
        int96 = [f"{leaf.path}." for leaf in leaves if leaf.physical_type == "INT96"]
        self.int96 = {name for path in int96 for name in self.schema if path.startswith(f"{name}.")}
        self.midnights = {  # The stored form of 24:00:00, by the position of each time of day.
            at: 86_400 * _TICKS_PER_S[json.loads(leaf.logical_type.to_json())["timeUnit"]]
            for at, leaf in enumerate(leaves)
            if leaf.logical_type.type == "TIME"
        }

    def with_values(self, keys: Sequence[pl.Series]) -> "Columns":
        """With these constant columns too, or in place of the noted ones."""
        if not keys:
            return self
        other = copy.copy(self)
        other.keys = self.keys | {key.name: key for key in keys}
        other.with_keys = {**self.with_keys, **{key.name: key.dtype for key in keys}}
        return other

    def without_keys(self, names: set[str]) -> "Columns":
        other = copy.copy(self)
        other.keys = {name: key for name, key in self.keys.items() if name not in names}
        other.with_keys = {name: dtype for name, dtype in self.with_keys.items() if name not in names}
        return other

    def leaves(self, names: Iterable[str]) -> list[int]:
        """The positions, within a row group, of the chunks that hold these columns."""
        prefixes = tuple(f"{name}." for name in names)
        return [at for at, path in enumerate(self.paths) if f"{path}.".startswith(prefixes)]


@lru_cache(maxsize=_SCHEMAS_KEPT)
def _with_keys(stored: Columns, note: bytes) -> Columns:
    columns, types = copy.copy(stored), list(stored.schema.items())
    columns.keys = {}
    for at, value in parquet_keys.noted(note).items():
        if value.name not in stored.schema:
            columns.keys[value.name] = value
            types.insert(at, (value.name, value.dtype))
    columns.with_keys = dict(types)
    return columns


_last_columns: dict[tuple[str, bytes | None], Columns] = {}


class Footer:
    """One file's columns and row groups. `metadata` is Arrow's, changed so that it can decode any column."""

    def __init__(self, file: File, stream: io.BufferedIOBase) -> None:
        self.file = file
        stored = footer = _read_footer(file, stream)
        try:
            self.metadata = _parse(footer)
        except (pa.ArrowException, OSError):
            # Arrow refuses the whole file if the hint names Polars' 128-bit integers.
            self.metadata = _parse(_replace_last(footer, _HINT, _HINT.lower()))
        keys = self.metadata.metadata or {}
        # Neighbours nearly always have the same columns, and to describe them costs more than a tiny file.
        tree = str(stored_schema(self.metadata)).partition("\n")[2]  # The first line has an address.
        described = tree, keys.get(_HINT) or keys.get(_HINT.lower())
        if (hint := keys.get(_HINT)) and (better := importable_hint(hint)) != hint:
            footer = _replace_last(footer, hint, better)
            self.metadata = _parse(footer)
        if (columns := _last_columns.get(described)) is None:
            if len(_last_columns) >= _SCHEMAS_KEPT:
                _last_columns.clear()
            columns = _last_columns[described] = Columns(self.metadata, footer)
        if note := keys.get(parquet_keys.NOTE.encode()):
            columns = _with_keys(columns, note)
        self.columns, self.schema, self._footer = columns, columns.schema, footer
        rows = (self.metadata.row_group(at).num_rows for at in range(self.metadata.num_row_groups))
        self.first_rows = list(accumulate(rows, initial=0))
        self.rows = self.first_rows[-1]
        # Polars trusts the footer's total, which some writers leave at 0.
        self.suits_polars = columns.suit_polars and footer is stored and self.rows == self.metadata.num_rows

    def chunks(self, group: int, leaves: Iterable[int]) -> list[Any]:
        return list(map(self.metadata.row_group(group).column, leaves))

    @contextmanager
    def sparse_copy(self, stream: io.BufferedIOBase, ranges: Iterable[tuple[int, int]]) -> Iterator[str]:
        """The path of a file that has only the footer and these ranges, each in its place.

        Polars must read it plain, so it is in memory. A `write` would be taken for one of a user's function.
        """
        with open(linux.memfd_create("row-groups"), "r+b") as file:
            file.truncate(self.file.size)
            with mmap.mmap(file.fileno(), 0) as memory:
                ending = _as_file(self._footer)[len(_MAGIC) :]
                memory[-len(ending) :] = ending
                for start, stop in sorted(ranges):
                    stream.seek(start)
                    with memoryview(memory) as whole, whole[start:stop] as part:
                        stream.readinto(part)
            yield f"/proc/self/fd/{file.fileno()}"

    def metadata_for(self, group: int, columns: Iterable[str]) -> Any:
        """Arrow cannot decode delta-encoded texts as categories, so it then has to give them as texts."""
        encodings = {
            each for chunk in self.chunks(group, self.columns.leaves(columns)) for each in chunk.encodings
        }
        has_deltas = encodings & {"DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"}
        return self._metadata_without_dictionaries if has_deltas else self.metadata

    @cached_property
    def _metadata_without_dictionaries(self) -> Any:
        return _parse(self._without_dictionaries(self._footer))

    def fields(self) -> thrift.Struct:
        """The stored footer, for `metadata_from` once it has been changed."""
        return thrift.read_struct(io.BytesIO(self._footer))

    def metadata_from(self, fields: thrift.Struct) -> Any:
        """Categories come as texts, or Arrow would gather their dictionary."""
        return _parse(self._without_dictionaries(thrift.encode_struct(fields)))

    def _without_dictionaries(self, footer: bytes) -> bytes:
        if (hint := (self.metadata.metadata or {}).get(_HINT)) is None:
            is_refused = _HINT.lower() in (self.metadata.metadata or {})
            return _replace_last(footer, _HINT, _HINT.lower()) if is_refused else footer
        return _replace_last(footer, hint, hint_without_dictionaries(hint))

    def check_times_of_day(self, stream: io.IOBase, groups: Sequence[int], leaves: Iterable[int]) -> None:
        """Polars would give a null for 24:00:00, whichever decoder found it."""
        for at in self.columns.midnights.keys() & leaves:
            found = (time for group in groups for time in self._latest_times(stream, group, at))
            if max(found, default=0) >= self.columns.midnights[at]:
                raise InputError(
                    f"{self.file.path}: the column {self.columns.paths[at]!r} has the time 24:00:00, "
                    "which Polars cannot hold. Leave it out with columns=, or store it as a duration."
                )

    def _latest_times(self, stream: io.IOBase, group: int, leaf: int) -> Iterator[int]:
        """As stored. Without statistics, the chunk has to be decoded for this."""
        from pyarrow import parquet

        found = self.metadata.row_group(group).column(leaf).statistics
        if found is not None and found.has_min_max:
            yield found.max_raw
            return
        file = parquet.ParquetFile(stream, metadata=self.metadata, buffer_size=1 << 20, pre_buffer=False)
        for batch in file.reader.iter_batches(1 << 16, [group], [leaf], use_threads=False):
            values = batch.column(0)
            while values.type.num_fields:
                values = values.field(0) if pa.types.is_struct(values.type) else values.values
            yield values.drop_null().view(f"int{values.type.bit_width}").to_numpy().max(initial=0)

    def all_null_columns(self) -> set[str]:
        """Those that the statistics show to have no value."""
        if not self.rows:
            return set(self.schema)
        groups = [self.metadata.row_group(at) for at in range(self.metadata.num_row_groups)]
        return {
            path
            for at, path in enumerate(self.columns.paths)
            if path in self.schema
            and not self.schema[path].is_nested()
            and all(_null_count(group.column(at)) == group.num_rows for group in groups if group.num_rows)
        }


def arrow_types(metadata: Any) -> dict[str, Any]:
    """The columns as Arrow would decode them."""
    return dict(to_polars(pa.Table.from_batches([], stored_schema(metadata).to_arrow_schema())).schema)


def byte_range(chunk: Any) -> tuple[int, int]:
    """Writers put 0 for the offset of a kind of page that the chunk lacks."""
    start = min(filter(None, (chunk.dictionary_page_offset, chunk.data_page_offset)), default=0)
    return start, start + chunk.total_compressed_size


def dictionary_bytes(chunk: Any) -> int:
    """As stored. It is 0 too if the writer did not note where the dictionary ends."""
    return max(int(chunk.data_page_offset) - byte_range(chunk)[0], 0)


def _null_count(chunk: Any) -> int | None:
    return None if (statistics := chunk.statistics) is None else statistics.null_count


def _read_footer(file: File, stream: io.BufferedIOBase) -> bytes:
    stream.seek(max(0, file.size - _TAIL_BYTES))
    tail = stream.read(min(file.size, _TAIL_BYTES))
    if tail[-4:] == b"PARE":
        raise InputError(f"{file.path}: it is encrypted Parquet, which cannot be read. Decrypt it first.")
    length = int.from_bytes(tail[-8:-4], "little")
    if tail[-4:] != _MAGIC or length + 12 > file.size:
        raise InputError(f"{file.path}: it is not a Parquet file, or it is truncated.")
    if (missing := length + 8 - len(tail)) > 0:
        stream.seek(file.size - 8 - length)
        tail = stream.read(missing) + tail
    return tail[-8 - length : -8]


def _as_file(footer: bytes) -> bytes:
    return b"".join([_MAGIC, footer, len(footer).to_bytes(4, "little"), _MAGIC])


def _parse(footer: bytes) -> Any:
    from pyarrow import parquet  # Megabytes that a job on text files never needs.

    reader = parquet.ParquetReader()
    reader.open(pa.BufferReader(_as_file(footer)))
    return reader.metadata


def stored_schema(metadata: Any) -> Any:
    """`metadata.schema` makes a reference cycle, which keeps footers in memory until the next collection."""
    from pyarrow import parquet

    return parquet.ParquetSchema(metadata)


def _replace_last(footer: bytes, old: bytes, new: bytes) -> bytes:
    """Replaces a key or value. Those follow the names and statistics, which may hold any text."""
    before, found, after = footer.rpartition(thrift.text(old))
    return before + thrift.text(new) + after if found else footer
