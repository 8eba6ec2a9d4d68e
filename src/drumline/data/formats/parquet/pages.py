"""The pages of a Parquet column chunk: their headers, CRCs, compression and runs of small integers."""

import contextlib
import io
import zlib
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from drumline.data.files.ranges import Range
from drumline.data.formats.parquet.thrift import Struct, read_struct, read_varint, varint

# Fields of a page's header. The last three describe a page of that kind.
KIND, PLAIN_BYTES, STORED_BYTES, CRC, OF_DATA, OF_DICTIONARY, OF_DATA_V2 = 1, 2, 3, 4, 5, 7, 8
DATA, DICTIONARY, DATA_V2 = 0, 2, 3  # Kinds of page.
CODECS = {0: None, 1: "snappy", 2: "gzip", 4: "brotli", 6: "zstd", 7: "lz4_raw"}  # Arrow's names.
BLOCK_BYTES = 1 << 20

# For each tag of Snappy: the bytes that its element takes and makes. 0 if the length follows the tag.
_SNAPPY_MAKES = [
    (tag >> 2 & 7) + 4 if tag & 3 == 1 else 0 if tag & 3 == 0 and tag >= 240 else (tag >> 2) + 1
    for tag in range(256)
]
_SNAPPY_TAKES = [(0, 2, 3, 5)[tag & 3] or (made and made + 1) for tag, made in enumerate(_SNAPPY_MAKES)]


def pages_are_sound(stream: io.BufferedIOBase, chunks: Iterable[Range]) -> bool:
    """False if a page of these chunks of one row group fails its CRC, which Polars ignores, or is unreadable.

    A writer gives all data pages a CRC or none, so the first one without ends the check.
    """
    try:
        for chunk in chunks:
            for header, start in pages(stream, chunk):
                if CRC in header:
                    for _ in stored_blocks(stream, header, start):
                        pass
                elif header[KIND] in (DATA, DATA_V2):
                    return True
    except ValueError:
        return False
    return True


@contextlib.contextmanager
def parsing() -> Iterator[None]:
    try:
        yield
    except (LookupError, RecursionError, TypeError):
        raise ValueError("a page is malformed") from None


def pages(stream: io.BufferedIOBase, chunk: Range) -> Iterator[tuple[Struct, int]]:
    """Each page's header, and where its contents begin. Others may move the stream meanwhile."""
    at, stop = chunk
    with parsing():
        while at < stop:
            stream.seek(at)
            header, start = read_struct(stream), stream.tell()
            if KIND not in header or not 0 <= header[STORED_BYTES] <= stop - at:
                raise LookupError(at)
            yield header, start
            at = start + header[STORED_BYTES]


def stored_blocks(stream: io.BufferedIOBase, header: Struct, start: int) -> Iterator[bytes]:
    """A page's contents. Its CRC is checked after the last block."""
    crc, stop = 0, start + header[STORED_BYTES]
    for at in range(start, stop, BLOCK_BYTES):
        stream.seek(at)
        block = stream.read(min(BLOCK_BYTES, stop - at))
        crc = zlib.crc32(block, crc) if CRC in header else 0
        yield block
    if crc != header.get(CRC, 0) & 0xFFFFFFFF:
        raise ValueError("a page fails its CRC checksum")


class Concatenated(io.RawIOBase):
    def __init__(self, blocks: Iterator[bytes]) -> None:
        self._blocks, self._held = filter(None, blocks), memoryview(b"")

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        self._held = self._held or memoryview(next(self._blocks, b""))
        part, self._held = self._held[: len(buffer)], self._held[len(buffer) :]
        buffer[: len(part)] = part
        return len(part)


def decompressed(data: bytes, codec: str | None, size: int) -> bytes:
    return pa.decompress(data, size, codec, asbytes=True) if codec and size else data


def plain_blocks(stream: io.BufferedIOBase, header: Struct, start: int, codec: str | None) -> Iterator[bytes]:
    """A page's contents, decompressed a block at a time where the codec allows that."""
    stored, done = stored_blocks(stream, header, start), 0
    if codec in ("gzip", "brotli", "zstd"):
        plain = pa.CompressedInputStream(Concatenated(stored), codec)
        yield from iter(lambda: plain.read(BLOCK_BYTES), b"")
    elif codec is None:
        yield from stored
    else:
        for block in _snappy_blocks(stored) if codec == "snappy" else ():
            done += len(block)
            yield block
        if done < header[PLAIN_BYTES]:
            whole = b"".join(stored_blocks(stream, header, start))
            rest = io.BytesIO(decompressed(whole, codec, header[PLAIN_BYTES]))
            del whole
            rest.seek(done)
            yield from iter(lambda: rest.read(BLOCK_BYTES), b"")
    for _ in stored:  # For its CRC.
        pass


def _snappy_blocks(stored: Iterator[bytes]) -> Iterator[bytes]:
    """Most compressors start afresh after every 64 KiB, but mark no boundary. Ends early for any other."""
    source = io.BufferedReader(Concatenated(stored))
    left, data = read_varint(source), b""
    makes, takes = _SNAPPY_MAKES, _SNAPPY_TAKES
    while size := min(left, BLOCK_BYTES):
        data += source.read(2 * BLOCK_BYTES - len(data))
        at = made = 0
        try:
            while made < size:
                tag = data[at]
                if step := takes[tag]:
                    at += step
                    made += makes[tag]
                else:
                    literal = at + (tag >> 2) - 58
                    length = int.from_bytes(data[at + 1 : literal], "little") + 1
                    at, made = literal + length, made + length
            block = decompressed(varint(size) + data[:at], "snappy", size)
        except (IndexError, OSError):
            return
        yield block
        left, data = left - size, data[at:]


class PackedRuns:
    """Integers of `width` bits, as levels and dictionary indices are stored: repeated or bit-packed."""

    def __init__(self, data: bytes, width: int) -> None:
        if width > 32:
            raise LookupError(width)
        self._stream, self._width = io.BytesIO(data), width
        self._left, self._repeated = 0, b""  # Of the run in hand.
        self._spare = np.zeros(0, np.uint32)

    def take(self, count: int) -> NDArray[np.uint32]:
        stream, width = self._stream, self._width
        packed, repeated, lengths, is_packed = [], [], [], []
        wanted = count - len(self._spare)
        while wanted > 0:
            if not self._left:
                header = read_varint(stream)
                self._left = (header >> 1) * (8 if header & 1 else 1)
                self._repeated = b"" if header & 1 else stream.read((width + 7) // 8).ljust(4, b"\0")
            length = min(self._left, wanted + -wanted % 8)
            if not self._repeated:
                packed.append(part := stream.read(length * width // 8))
                if len(part) * 8 < min(length, wanted) * width:  # Some writers leave out the padding.
                    raise LookupError("the run ends early")
            repeated.append(self._repeated or bytes(4))
            is_packed.append(not self._repeated)
            lengths.append(length)
            self._left, wanted = self._left - length, wanted - length
        values = np.repeat(np.frombuffer(b"".join(repeated), "<u4"), lengths)
        places = np.repeat(np.array(is_packed, bool), lengths)
        values[places] = _unpacked(b"".join(packed), width, int(np.count_nonzero(places)))
        values = np.concatenate([self._spare, values])
        self._spare = values[count:].copy()
        return values[:count]


def _unpacked(data: bytes, width: int, count: int) -> NDArray[np.uint32]:
    data = data.ljust(count * width // 8 + 16, b"\0")
    values = np.empty((count // 8, 8), np.uint32)
    for at in range(8):  # Every eighth value starts at the same bit of a byte.
        words = np.ndarray(count // 8, "<u8", data, at * width // 8, [width])
        values[:, at] = words >> np.uint64(at * width % 8) & np.uint64(2**width - 1)
    return values.ravel()


def packed_run(values: NDArray[np.uint32], width: int) -> bytes:
    """What `PackedRuns` reads."""
    groups = -(-len(values) // 8)
    bits = values.astype(np.uint16)[:, None] >> np.arange(width, dtype=np.uint16) & 1
    packed = np.packbits(bits.astype(bool), bitorder="little").tobytes()
    return varint(groups << 1 | 1) + packed.ljust(groups * width, b"\0")
