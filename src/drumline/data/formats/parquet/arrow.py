"""Decodes Parquet with Arrow: what is too large to decode at once, or beyond Polars."""

import io
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from itertools import accumulate
from typing import Any

import polars as pl
import pyarrow as pa

from drumline.data.formats.drift import in_microseconds
from drumline.data.formats.parquet.dictionaries import with_dictionaries_on_disk
from drumline.data.formats.parquet.footer import Footer, dictionary_bytes
from drumline.data.formats.parquet.types import as_type, times, to_polars
from drumline.data.formats.spill_file import spill_file
from drumline.errors import InputError

DECODER_BYTES = 32 << 20  # What Arrow may hold for the columns that it decodes together.
_PAGE_BYTES = 1 << 20  # Where most writers end a page or a dictionary.
_SAMPLED_GROUPS, _SAMPLED_ROWS = 4, 1 << 16
_MAX_MICROSECONDS = (2**63 - 1) // 1000 - 1  # Of a time that nanoseconds can hold.


def decode(
    footer: Footer, stream: io.IOBase, group: int, columns: Sequence[str], step: int, buffer_bytes: int
) -> Iterator[pl.DataFrame]:
    """A row group in frames of `step` rows, for which it reads up to `buffer_bytes` of a column at a time.

    The types are the footer's, but for INT96 times that only microseconds can hold.
    """
    # INT96 spans more years than nanoseconds do, and has more digits than microseconds.
    # Arrow checks neither, so these columns are decoded in both units.
    twice = _nanosecond_int96(footer, columns)
    fine_frames = _frames(footer, stream, group, twice, step, buffer_bytes, "ns")
    fine, rows = pl.DataFrame(), 0
    for frame in _frames(footer, stream, group, columns, step, buffer_bytes, "us"):
        while twice and fine.height < frame.height:  # Arrow cuts a batch short if its text passes 2 GB.
            fine = pl.concat([fine, next(fine_frames)]) if fine.height else next(fine_frames)
        yield pl.DataFrame(
            {
                name: _int96(footer, frame[name], fine[name].head(frame.height))
                if name in twice
                else as_type(frame[name], footer.schema[name])
                for name in columns
            }
        )
        fine, rows = fine.slice(frame.height), rows + frame.height
    if rows != (expected := footer.metadata.row_group(group).num_rows):
        raise ValueError(f"a row group has {rows:,} rows, where the footer says {expected:,}")


def _nanosecond_int96(footer: Footer, columns: Sequence[str]) -> list[str]:
    """The columns whose INT96 times may lie beyond the years of their type."""
    types = {name: footer.schema[name] for name in columns if name in footer.columns.int96}
    return [name for name, dtype in types.items() if in_microseconds(dtype) != dtype]


def far_columns(footer: Footer, stream: io.IOBase, columns: Sequence[str]) -> set[str]:
    """Those INT96 columns in which a sample of rows has a time that nanoseconds cannot hold."""
    columns = _nanosecond_int96(footer, columns)
    last = footer.metadata.num_row_groups - 1
    if not columns or last < 0:
        return set()
    far = set()
    for group in sorted({last * at // (_SAMPLED_GROUPS - 1) for at in range(_SAMPLED_GROUPS)}):
        frame = next(_frames(footer, stream, group, columns, _SAMPLED_ROWS, 1 << 20, "us"), ())
        far |= {column.name for column in frame if _has_far_times(column)}
    return far


def _frames(
    footer: Footer,
    stream: io.IOBase,
    group: int,
    columns: Sequence[str],
    step: int,
    buffer_bytes: int,
    int96_unit: str,
) -> Iterator[pl.DataFrame]:
    """If the columns are too many to decode together, most go to the node's disk first, a set at a time."""

    def batches(names: list[str]) -> Iterator[Any]:
        from pyarrow import parquet

        file, metadata = with_dictionaries_on_disk(footer, stream, group, names, step)
        reader = parquet.ParquetFile(
            file,
            metadata=metadata,
            buffer_size=buffer_bytes,
            pre_buffer=False,
            coerce_int96_timestamp_unit=int96_unit,
            page_checksum_verification=True,
        )
        for batch in reader.iter_batches(step, [group], names, use_threads=False):
            yield batch.select(names)

    *earlier, last = _column_sets(footer, group, columns, buffer_bytes)
    with ExitStack() as cleanup:
        sources: list[Iterator[Any]] = []
        if earlier:
            file = cleanup.enter_context(spill_file())
            sources += [map(file.read, list(map(file.append, batches(names)))) for names in earlier]
        for table in _side_by_side([*sources, batches(last)]):
            yield to_polars(table.select(columns))


def _column_sets(footer: Footer, group: int, columns: Sequence[str], buffer_bytes: int) -> list[list[str]]:
    """Columns that Arrow can decode together, in the file's order. The last set is as large as can be."""
    wanted, leaves, held = set(columns), footer.columns.leaves(columns), Counter[str]()
    in_order = [name for name in footer.schema if name in wanted]
    for leaf, chunk in zip(leaves, footer.chunks(group, leaves), strict=True):
        for name in wanted.intersection(accumulate(footer.columns.paths[leaf].split("."), "{}.{}".format)):
            held[name] += _held_bytes(chunk, buffer_bytes)
    sets, total = list[list[str]](), 0
    for name in reversed(in_order):
        total += held[name]
        if not sets or total > DECODER_BYTES:
            sets.insert(0, [])
            total = held[name]
        sets[0].insert(0, name)
    return sets


def _held_bytes(chunk: Any, buffer_bytes: int) -> int:
    """Arrow holds some stored bytes, a page, and a copy of the dictionary."""
    stored, plain = chunk.total_compressed_size, chunk.total_uncompressed_size
    dictionary = dictionary_bytes(chunk) * plain // max(stored, 1)
    return int(min(stored, buffer_bytes) + min(plain, _PAGE_BYTES) + 2 * min(dictionary, _PAGE_BYTES))


def _side_by_side(sources: list[Iterator[Any]]) -> Iterator[Any]:
    """Tables of all their columns, which end wherever a batch of any source does."""
    held: list[Any] = [None] * len(sources)
    while True:
        held = [batch or next(source, None) for batch, source in zip(held, sources, strict=True)]
        if any(batch is None for batch in held):
            return
        rows = min(map(len, held))
        fields = [field for batch in held for field in batch.schema]
        arrays = [array for batch in held for array in batch.slice(0, rows).columns]
        yield pa.Table.from_arrays(arrays, schema=pa.schema(fields))
        held = [batch.slice(rows) if rows < len(batch) else None for batch in held]


def _int96(footer: Footer, coarse: pl.Series, fine: pl.Series) -> pl.Series:
    """The one of a column's readings in microseconds and nanoseconds that has the stored values."""
    dtype = footer.schema[coarse.name]
    if not _has_far_times(coarse):
        return as_type(fine, dtype)
    for micros, nanos in zip(times(coarse), times(fine), strict=True):
        if ((nanos.dt.nanosecond() % 1000 > 0) & ~_is_far(micros)).any():
            raise InputError(
                f"{footer.file.path}: the column {coarse.name!r} has both nanoseconds and times outside the "
                "years 1677 to 2262, and no type holds both. Leave it out with columns=."
            )
    return as_type(coarse, in_microseconds(dtype))


def _has_far_times(column: pl.Series) -> bool:
    return any(_is_far(each).any() for each in times(column))


def _is_far(values: pl.Series) -> Any:
    return ~values.dt.epoch("us").is_between(-_MAX_MICROSECONDS, _MAX_MICROSECONDS)
