"""Keeps giant Parquet dictionaries on the node's disk. Arrow would hold each whole, and twice.

Arrow is shown a file in which such a column has plain pages, made as it reads them. So it still decides
the types, the nesting and the frames. See journal/executor-memory.md.
"""

import contextlib
import io
import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from drumline.data.files.ranges import RangeReader
from drumline.data.formats.parquet import pages as page
from drumline.data.formats.parquet.footer import Footer, byte_range, dictionary_bytes, stored_schema
from drumline.data.formats.parquet.thrift import Struct, encode_struct
from drumline.data.formats.spill_file import SpillFile, spill_file

HELD_BYTES = 16 << 20  # What the dictionaries that Arrow holds for a row group may take together.
SMALL_BYTES = 5 << 18  # Most writers end a dictionary just past 1 MiB. Those always stay with Arrow.
WINDOW_BYTES = 4 << 20  # Of a dictionary on disk, this much is in memory at a time.
PAGE_VALUES = 1 << 17

_SPAN = 1 << 48  # The made chunks lie this far apart, beyond the end of any real file.
_PLAIN, _RLE, _INDEXED = 0, 3, (2, 8)  # Encodings.
_WIDTHS = {"INT32": 4, "INT64": 8, "INT96": 12, "FLOAT": 4, "DOUBLE": 8}
_GROUPS, _CHUNKS, _DESCRIPTION = 4, 1, 3  # The fields that lead from a footer to a chunk's description.
_CODEC, _CHUNK_BYTES, _DATA_START, _DICTIONARY_START = 4, 7, 9, 11  # The fields of that.
_LENGTH = struct.Struct("<I")


def with_dictionaries_on_disk(
    footer: Footer, stream: Any, group: int, columns: Sequence[str], step: int
) -> tuple[io.IOBase, Any]:
    """The file and metadata from which Arrow is to read these columns, `step` rows at a time."""
    if not (giants := _giants(footer, stream, group, footer.columns.leaves(columns))):
        return stream, footer.metadata_for(group, columns)
    fields, made = footer.fields(), list[io.BufferedReader]()
    for leaf, chunk in zip(giants, footer.chunks(group, giants), strict=True):
        described = fields[_GROUPS][group][_CHUNKS][leaf][_DESCRIPTION]
        if described[_CODEC] in page.CODECS:
            column, codec = stored_schema(footer.metadata).column(leaf), page.CODECS[described[_CODEC]]
            plain = _plain_pages(stream, chunk, column, codec, min(step, PAGE_VALUES))
            made.append(io.BufferedReader(page.Concatenated(plain)))
            described.update({_CODEC: 0, _CHUNK_BYTES: _SPAN, _DATA_START: len(made) * _SPAN})
            described.pop(_DICTIONARY_START, None)
    return _ExtendedFile(stream, made), footer.metadata_from(fields)


def _giants(footer: Footer, stream: Any, group: int, leaves: list[int]) -> list[int]:
    """The leaves with the largest dictionaries, until the others fit."""
    is_remote = isinstance(getattr(stream, "raw", None), RangeReader)
    chunks = dict(zip(leaves, footer.chunks(group, leaves), strict=True))
    if sum(chunk.total_uncompressed_size for chunk in chunks.values()) <= HELD_BYTES:
        return []
    sizes = {}
    for leaf, chunk in chunks.items():
        if chunk.total_uncompressed_size <= SMALL_BYTES or "DICTIONARY" not in "".join(chunk.encodings):
            continue
        # Only the page's header has its size, and that would cost most remote files a request.
        if is_remote and 0 < dictionary_bytes(chunk) <= SMALL_BYTES:
            continue
        with contextlib.suppress(ValueError, LookupError, StopIteration):  # Arrow reports the damage.
            header, _ = next(page.pages(stream, byte_range(chunk)))
            if header[page.KIND] == page.DICTIONARY and header[page.PLAIN_BYTES] > SMALL_BYTES:
                sizes[leaf] = header[page.PLAIN_BYTES]
    giants = []
    while sum(sizes.values()) > HELD_BYTES:
        giants.append(max(sizes, key=sizes.__getitem__))
        del sizes[giants[-1]]
    return giants


class _ExtendedFile(io.RawIOBase):
    """A file, and after it chunks that can be read only once and in order."""

    def __init__(self, file: io.BufferedIOBase, chunks: Sequence[io.BufferedIOBase]) -> None:
        self._parts, self._position = [file, *chunks], 0

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = offset + (0, self._position, len(self._parts) * _SPAN)[whence]
        return self._position

    def read(self, size: int = -1) -> bytes:
        if not (number := self._position // _SPAN):
            self._parts[0].seek(self._position)
        data = self._parts[number].read(size)
        self._position += len(data)
        return data


def _plain_pages(
    stream: io.BufferedIOBase, chunk: Any, column: Any, codec: str | None, page_values: int
) -> Iterator[bytes]:
    """The chunk's data pages, uncompressed, and with values in place of indices."""
    width = column.length if column.physical_type == "FIXED_LEN_BYTE_ARRAY" else None
    pages, left = page.pages(stream, byte_range(chunk)), chunk.num_values
    with page.parsing(), spill_file() as file:
        header, start = next(pages)
        blocks = page.plain_blocks(stream, header, start, codec)
        windows = _windows(blocks, _WIDTHS.get(column.physical_type, width))
        dictionary = _Dictionary(file, windows, header[page.OF_DICTIONARY][1])
        while left > 0 and (found := next(pages, None)):
            header, start = found
            if header[page.KIND] in (page.DATA, page.DATA_V2):
                contents = b"".join(page.stored_blocks(stream, header, start))
                count, encoding, levels, values = _parts(header, contents, column, codec)
                if encoding in _INDEXED:
                    yield from _looked_up(dictionary, column, count, levels, values, page_values)
                else:  # The writer gave up on the dictionary.
                    yield from _data_page(count, encoding, levels.values(), values)
                left -= count


def _level_widths(column: Any) -> dict[str, int]:
    """In bits, for the kinds of level that its pages have, in their order."""
    greatest = {"repetition": column.max_repetition_level, "definition": column.max_definition_level}
    return {kind: level.bit_length() for kind, level in greatest.items() if level}


def _parts(
    header: Struct, contents: bytes, column: Any, codec: str | None
) -> tuple[int, int, dict[str, bytes], bytes]:
    """A data page's number of values with its nulls, their encoding, its levels, and the values."""
    if header[page.KIND] == page.DATA_V2:
        own, rest = header[page.OF_DATA_V2], io.BytesIO(contents)
        count, encoding, is_compressed = own[1], own[4], own.get(7, True)
        both = {"repetition": rest.read(own[6]), "definition": rest.read(own[5])}
        size = header[page.PLAIN_BYTES] - rest.tell()
        values = page.decompressed(rest.read(), codec if is_compressed else None, size)
        return count, encoding, {kind: both[kind] for kind in _level_widths(column)}, values
    own, rest = header[page.OF_DATA], io.BytesIO(page.decompressed(contents, codec, header[page.PLAIN_BYTES]))
    count, encoding, level_encodings = own[1], own[2], {"definition": own[3], "repetition": own[4]}
    if any(level_encodings[kind] != _RLE for kind in _level_widths(column)):
        raise ValueError("a column with a giant dictionary has levels in the obsolete BIT_PACKED encoding")
    levels = {kind: rest.read(int.from_bytes(rest.read(4), "little")) for kind in _level_widths(column)}
    return count, encoding, levels, rest.read()


def _looked_up(
    dictionary: "_Dictionary",
    column: Any,
    count: int,
    levels: dict[str, bytes],
    data: bytes,
    page_values: int,
) -> Iterator[bytes]:
    widths = _level_widths(column)
    runs = {kind: page.PackedRuns(levels[kind], width) for kind, width in widths.items()}
    indices = page.PackedRuns(data[1:], data[0] if data else 0)
    for done in range(0, count, page_values):
        present = part = min(page_values, count - done)
        taken = {kind: each.take(part) for kind, each in runs.items()}
        if "definition" in taken:
            present = int(np.count_nonzero(taken["definition"] == column.max_definition_level))
        packed = [page.packed_run(taken[kind], width) for kind, width in widths.items()]
        yield from _data_page(part, _PLAIN, packed, dictionary.plain_values(indices.take(present)))


def _data_page(count: int, encoding: int, levels: Iterable[bytes], values: bytes) -> list[bytes]:
    contents = [*(_LENGTH.pack(len(each)) + each for each in levels), values]
    size, own = sum(map(len, contents)), Struct({1: count, 2: encoding, 3: _RLE, 4: _RLE})
    header = {page.KIND: page.DATA, page.PLAIN_BYTES: size, page.STORED_BYTES: size, page.OF_DATA: own}
    return [encode_struct(Struct(header)), *contents]


def _windows(blocks: Iterator[bytes], width: int | None) -> Iterator[Any]:
    """Arrays of the entries as they are stored. Those without a `width` begin with their length."""
    source, data = io.BufferedReader(page.Concatenated(blocks)), b""
    while more := source.read(WINDOW_BYTES):
        data += more
        if width:
            count = len(data) // width
            stop, kind, buffers = count * width, pa.binary(width), [pa.py_buffer(data)]
        else:
            offsets = np.fromiter(_offsets(data), np.int32)
            count, stop, kind = len(offsets) - 1, offsets[-1], pa.binary()
            buffers = [pa.py_buffer(offsets), pa.py_buffer(data)]
        if count:
            yield pa.Array.from_buffers(kind, count, [None, *buffers])
        data = data[stop:]


def _offsets(data: bytes) -> Iterator[int]:
    at, size, unpack = 0, len(data), _LENGTH.unpack_from
    with contextlib.suppress(struct.error):
        while at <= size:
            yield at
            at += 4 + unpack(data, at)[0]


class _Dictionary:
    def __init__(self, file: SpillFile, windows: Iterator[Any], count: int) -> None:
        self._file, self._count = file, count
        self._firsts = [0]  # Each window's first index.
        for window in windows:
            file.append(pa.record_batch([window], ["entry"]))
            self._firsts.append(self._firsts[-1] + len(window))
        if self._firsts[-1] < count:
            raise ValueError("a dictionary has fewer entries than its header says")

    def plain_values(self, indices: NDArray[np.uint32]) -> bytes:
        if not len(indices):
            return b""
        if indices.max() >= self._count:
            raise ValueError("an index lies beyond its dictionary")
        windows = np.searchsorted(self._firsts, indices, "right").astype(np.uint16) - 1
        order = np.argsort(windows, kind="stable")
        by_window = np.split(indices[order], np.cumsum(np.bincount(windows))[:-1])
        found = [
            self._file.read(number).take(_as_arrow(own - self._firsts[number]))[0]
            for number, own in enumerate(by_window)
            if len(own)
        ]
        places = np.empty_like(indices)
        places[order] = np.arange(len(order))
        return bytes(pa.concat_arrays(found).take(_as_arrow(places)).buffers()[-1])


def _as_arrow(numbers: NDArray[np.uint32]) -> Any:
    """`pa.array` would import pandas, if it is installed, which takes 25 MB."""
    return pa.Array.from_buffers(pa.uint32(), len(numbers), [None, pa.py_buffer(numbers)])
