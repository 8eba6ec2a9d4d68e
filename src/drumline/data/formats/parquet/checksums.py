"""Gives the pages of a Parquet file their CRCs, which Polars does not write."""

import io
import zlib

from drumline.data.formats.parquet.pages import CRC, STORED_BYTES, pages
from drumline.data.formats.parquet.thrift import Struct, encode_struct, read_struct

# Fields of the footer, a row group, a column chunk and that chunk's metadata.
_GROUPS = 4
_CHUNKS, _GROUP_START, _GROUP_SIZES = 1, 5, (2, 6)
_CHUNK_OFFSET, _METADATA, _PAGE_INDEXES = 2, 3, (4, 5, 6, 7)
_PLAIN_SIZE, _STORED_SIZE, _PAGE_OFFSETS = 6, 7, (9, 11)
_MAGIC = b"PAR1"


def with_checksums(data: bytes) -> bytes:
    """The same pages. Their indexes are optional and hold offsets, so they are left out."""
    footer = read_struct(io.BytesIO(data[-8 - int.from_bytes(data[-8:-4], "little") : -8]))
    result = bytearray(_MAGIC)
    for group in footer.get(_GROUPS, ()):
        if _GROUP_START in group:
            group[_GROUP_START] = len(result)
        growth = sum(_copy_chunk(data, chunk, result) for chunk in group[_CHUNKS])
        group.update({field: group[field] + growth for field in _GROUP_SIZES if field in group})
    encoded = encode_struct(footer)
    return b"".join([result, encoded, len(encoded).to_bytes(4, "little"), _MAGIC])


def _copy_chunk(data: bytes, chunk: Struct, result: bytearray) -> int:
    """Appends its pages and corrects its description. Returns by how much it has grown."""
    metadata, begun = chunk[_METADATA], len(result)
    offsets = {field: metadata[field] for field in _PAGE_OFFSETS if metadata.get(field)}
    at = min(offsets.values())
    moved = {at: begun}
    for header, start in pages(io.BytesIO(data), (at, at + metadata[_STORED_SIZE])):
        page = data[start : (at := start + header[STORED_BYTES])]
        header[CRC] = int.from_bytes(zlib.crc32(page).to_bytes(4), signed=True)
        result += encode_struct(header) + page
        moved[at] = len(result)
    growth: int = len(result) - begun - metadata[_STORED_SIZE]
    metadata.update({field: moved[offset] for field, offset in offsets.items()})
    metadata.update({field: metadata[field] + growth for field in (_PLAIN_SIZE, _STORED_SIZE)})
    chunk[_CHUNK_OFFSET] = 0  # As the format asks, where a chunk's metadata is only in the footer.
    for field in _PAGE_INDEXES:
        chunk.pop(field, None)
    return growth
