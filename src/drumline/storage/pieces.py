"""Packs pieces into an indexed object, and back. Nodes only serve them, so only clients compress."""

from collections.abc import Callable, Mapping
from functools import partial

from drumline.storage import _bit_packing, buckets, compression

LEAST_COMPRESSED_BYTES = 1024
FEWEST_PACKED, SAMPLED_ONE_IN = 16, 128
_PACKED = 0xFF  # As the first byte, where Blosc has its version.
_PADDING = memoryview(bytes(8))

Piece = memoryview | list[memoryview]
Compressor = Callable[[memoryview], bytes]


def pack(pieces: Mapping[int, Piece], compresses: bool = True, item_bytes: int = 8) -> list[memoryview]:
    """The buffers of an object that has these pieces, which are given by bucket and in order.

    A piece may be a list of its parts, which are joined only to be compressed.
    """
    views, entries = [], []
    compress = _compressor(list(pieces.values()), item_bytes) if compresses else None
    for bucket, piece in pieces.items():
        if compress or not isinstance(piece, list):
            whole = _joined(piece)
            views.append(_smaller(whole, compress) if compress else whole)
            size, length = len(whole), len(views[-1])
        else:
            views += piece
            size = length = sum(map(len, piece))
        entries.append((bucket, size, length))
        if length % 8:
            views.append(_PADDING[: -length % 8])
    return [*buckets.build_index(len(entries), entries), *views]


def _joined(piece: Piece) -> memoryview:
    return memoryview(b"".join(piece)) if isinstance(piece, list) else piece


def _compressor(pieces: list[Piece], item_bytes: int) -> Compressor:
    """Packing bits is far faster for small pieces, so it is used if it does about as well on some."""
    general = partial(compression.compress, item_bytes=item_bytes)
    sample = list(map(_joined, pieces[FEWEST_PACKED - 1 :: SAMPLED_ONE_IN]))
    packed, compressed = (
        sum(len(_smaller(piece, each)) for piece in sample) for each in (_bit_packing.pack, general)
    )
    return _bit_packing.pack if packed < compressed * 1.1 else general


def _smaller(piece: memoryview, compress: Compressor) -> memoryview:
    """A piece that hardly shrinks stays as it is, so that it can be read in place."""
    if not LEAST_COMPRESSED_BYTES <= len(piece) <= compression.MAX_BYTES:
        return piece
    compressed = compress(piece)
    return memoryview(compressed) if 8 * len(compressed) < 7 * len(piece) else piece


def unpack(entries: bytes, data: memoryview) -> list[memoryview]:
    """The pieces as they were given. `data` is the entries' `data_range`."""
    at, pieces = 0, []
    for _, size, _, length in buckets.ENTRY.iter_unpack(entries):
        stored = data[at : at + length]
        if length == size:
            pieces.append(stored)
        elif stored[0] == _PACKED:
            pieces.append(memoryview(_bit_packing.unpack(stored, size)))
        else:
            pieces.append(compression.decompress(stored))
        at += buckets.aligned(length)
    return pieces
