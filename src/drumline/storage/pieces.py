"""Packs pieces into an indexed object, and back. Nodes only serve them, so only clients compress."""

from collections.abc import Mapping

from drumline.storage import buckets, compression

LEAST_COMPRESSED_BYTES = 1024
_PADDING = memoryview(bytes(8))


def pack(
    pieces: Mapping[int, memoryview | list[memoryview]], compresses: bool = True, item_bytes: int = 8
) -> list[memoryview]:
    """The buffers of an object that has these pieces, which are given by bucket and in order.

    A piece may be a list of its parts, which are joined only to be compressed.
    """
    views, entries = [], []
    for bucket, piece in pieces.items():
        parts = stored = piece if isinstance(piece, list) else [piece]
        if compresses:
            stored = [_smaller(parts[0] if len(parts) == 1 else memoryview(b"".join(parts)), item_bytes)]
        entries.append((bucket, sum(map(len, parts)), length := sum(map(len, stored))))
        views += stored
        if length % 8:
            views.append(_PADDING[: -length % 8])
    return [*buckets.build_index(len(entries), entries), *views]


def _smaller(piece: memoryview, item_bytes: int) -> memoryview:
    """A piece that hardly shrinks stays as it is, so that it can be read in place."""
    if not LEAST_COMPRESSED_BYTES <= len(piece) <= compression.MAX_BYTES:
        return piece
    compressed = compression.compress(piece, item_bytes)
    return memoryview(compressed) if 8 * len(compressed) < 7 * len(piece) else piece


def unpack(entries: bytes, data: memoryview) -> list[memoryview]:
    """The pieces as they were given. `data` is the entries' `data_range`."""
    at, pieces = 0, []
    for _, size, _, length in buckets.ENTRY.iter_unpack(entries):
        stored = data[at : at + length]
        pieces.append(stored if length == size else compression.decompress(stored))
        at += buckets.aligned(length)
    return pieces
