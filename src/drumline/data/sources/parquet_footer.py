"""What a Parquet file's footer says. The types of its columns are decided here, for both decoders."""

import io
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property
from itertools import accumulate
from typing import Any

import polars as pl
import pyarrow as pa

from drumline.data.sources.parquet_types import MAX_DIGITS, hint_without_dictionaries, importable_hint, to_polars
from drumline.data.sources.storage import File
from drumline.errors import InputError

POLARS_ERRORS = (pl.exceptions.PolarsError, pl.exceptions.PanicException)

_MAGIC = b"PAR1"
_TAIL_BYTES = 64 << 10  # Holds most footers whole, which saves a request.
_HINT = b"ARROW:schema"  # The key under which writers note the types that Parquet itself lacks.


class Footer:
    """One file's columns and row groups.

    `schema` is what Polars makes of the footer, or what Arrow does where Polars cannot.
    `metadata` is Arrow's, changed so far that Arrow can decode every column.
    """

    def __init__(self, file: File, stream: io.BufferedIOBase) -> None:
        self.file = file
        stored = footer = _read_footer(file, stream)
        try:
            self.metadata = _parse(footer)
        except (pa.ArrowException, OSError):
            # Arrow refuses the whole file if the hint names Polars' 128-bit integers.
            self.metadata = _parse(_replace_last(footer, _HINT, _HINT.lower()))
        hint = (self.metadata.metadata or {}).get(_HINT)
        if hint and (better := importable_hint(hint)) != hint:
            footer = _replace_last(footer, hint, better)
            self.metadata = _parse(footer)
        self._footer = footer
        self._leaves = [self.metadata.schema.column(at) for at in range(self.metadata.num_columns)]
        rows = (self.metadata.row_group(at).num_rows for at in range(self.metadata.num_row_groups))
        self.first_rows = list(accumulate(rows, initial=0))
        self.rows = self.first_rows[-1]
        by_polars = self._polars_schema(footer)
        self.schema = by_polars or dict(
            to_polars(self.metadata.schema.to_arrow_schema().empty_table()).schema
        )
        # Polars trusts the footer's total, which some writers leave at 0.
        self.suits_polars = bool(by_polars) and footer is stored and self.rows == self.metadata.num_rows

    def _polars_schema(self, footer: bytes) -> dict[str, Any] | None:
        # Polars prints a panic for an interval, and names a type that it lacks for a very wide decimal.
        if all(leaf.converted_type != "INTERVAL" and leaf.precision <= MAX_DIGITS for leaf in self._leaves):
            with suppress(*POLARS_ERRORS):
                return dict(pl.read_parquet_schema(_as_file(footer)))
        return None

    def leaves(self, columns: Iterable[str]) -> list[int]:
        """The positions, within a row group, of the chunks that hold these columns."""
        prefixes = tuple(f"{name}." for name in columns)
        return [at for at, leaf in enumerate(self._leaves) if f"{leaf.path}.".startswith(prefixes)]

    def chunks(self, group: int, leaves: Iterable[int]) -> list[Any]:
        return list(map(self.metadata.row_group(group).column, leaves))

    def metadata_for(self, group: int, columns: Iterable[str]) -> Any:
        """Arrow cannot decode delta-encoded texts as categories, so it then has to give them as texts."""
        encodings = {each for chunk in self.chunks(group, self.leaves(columns)) for each in chunk.encodings}
        has_deltas = encodings & {"DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"}
        return self._metadata_without_dictionaries if has_deltas else self.metadata

    @cached_property
    def _metadata_without_dictionaries(self) -> Any:
        if (hint := (self.metadata.metadata or {}).get(_HINT)) is None:
            return self.metadata
        return _parse(_replace_last(self._footer, hint, hint_without_dictionaries(hint)))

    @cached_property
    def int96_columns(self) -> set[str]:
        """Those that hold INT96 times, at any depth."""
        paths = [f"{leaf.path}." for leaf in self._leaves if leaf.physical_type == "INT96"]
        return {name for path in paths for name in self.schema if path.startswith(f"{name}.")}

    def all_null_columns(self) -> set[str]:
        """Those that the statistics show to have no value."""
        if not self.rows:
            return set(self.schema)
        groups = [self.metadata.row_group(at) for at in range(self.metadata.num_row_groups)]
        return {
            leaf.path
            for at, leaf in enumerate(self._leaves)
            if leaf.path in self.schema
            and not self.schema[leaf.path].is_nested()
            and all(_null_count(group.column(at)) == group.num_rows for group in groups if group.num_rows)
        }


def byte_range(chunk: Any) -> tuple[int, int]:
    """Writers put 0 for the offset of a kind of page that the chunk lacks."""
    start = min(filter(None, (chunk.dictionary_page_offset, chunk.data_page_offset)), default=0)
    return start, start + chunk.total_compressed_size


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
    from pyarrow import parquet  # Tens of megabytes that a job on text files never needs.

    return parquet.read_metadata(pa.BufferReader(_as_file(footer)))


def _replace_last(footer: bytes, old: bytes, new: bytes) -> bytes:
    """Replaces a key or value. Those follow the names and statistics, which may hold any text."""
    before, found, after = footer.rpartition(_thrift_text(old))
    return before + _thrift_text(new) + after if found else footer


def _thrift_text(text: bytes) -> bytes:
    """With its length in front, at seven bits a byte."""
    prefix, length = bytearray(), len(text)
    while length > 0x7F:
        prefix.append(length & 0x7F | 0x80)
        length >>= 7
    return bytes([*prefix, length]) + text
