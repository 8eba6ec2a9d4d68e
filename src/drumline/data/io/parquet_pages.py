"""Checks the CRCs of Parquet pages, which Polars ignores."""

import io
import zlib
from collections.abc import Iterable

from drumline.data.io.ranges import Range

_KIND, _STORED_BYTES, _CRC = 1, 3, 4  # Fields of a page's header.
_DATA_PAGES = (0, 3)
_BOOLEANS, _INTEGERS, _BINARY, _STRUCT = (1, 2), (4, 5, 6), 8, 12  # Types of Thrift's compact protocol.


def pages_are_sound(stream: io.BufferedIOBase, chunks: Iterable[Range]) -> bool:
    """False if a page of these chunks of one row group fails its CRC, or its header cannot be parsed.

    A writer gives all data pages a CRC or none, so the first one without ends the check.
    """
    for start, stop in chunks:
        stream.seek(start)
        while stream.tell() < stop:
            try:
                header = _read_struct(stream)
                kind, size = header[_KIND], header[_STORED_BYTES]
            except (LookupError, RecursionError):
                return False
            if not 0 <= size <= stop - start:
                return False
            if _CRC in header:
                if zlib.crc32(stream.read(size)) != header[_CRC] & 0xFFFFFFFF:
                    return False
            elif kind in _DATA_PAGES:
                return True
            else:
                stream.seek(size, io.SEEK_CUR)
    return True


def _read_struct(stream: io.BufferedIOBase) -> dict[int, int]:
    """Its integer fields, by their numbers. Raises `LookupError` at what no page header holds."""
    fields, number = {}, 0
    while tag := stream.read(1)[0]:
        number = number + (tag >> 4) if tag >> 4 else _read_integer(stream)
        kind = tag & 0x0F
        if kind in _INTEGERS:
            fields[number] = _read_integer(stream)
        elif kind == _BINARY:
            stream.seek(_read_varint(stream), io.SEEK_CUR)
        elif kind == _STRUCT:
            _read_struct(stream)
        elif kind not in _BOOLEANS:
            raise LookupError(kind)
    return fields


def _read_integer(stream: io.BufferedIOBase) -> int:
    zigzag = _read_varint(stream)
    return zigzag >> 1 ^ -(zigzag & 1)


def _read_varint(stream: io.BufferedIOBase) -> int:
    value = shift = 0
    while (byte := stream.read(1)[0]) & 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift
