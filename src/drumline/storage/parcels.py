"""Packs parcels into an indexed object, and back. Nodes only serve them, so only clients compress."""

from collections.abc import Callable, Mapping
from functools import partial

from drumline.storage import _bit_packing, buckets, compression

LEAST_COMPRESSED_BYTES = 1024
FEWEST_PACKED, SAMPLED_ONE_IN = 16, 128
_PACKED = 0xFF  # As the first byte, where Blosc has its version.
_PADDING = memoryview(bytes(8))

Parcel = memoryview | list[memoryview]
Compressor = Callable[[memoryview], bytes]


def pack(parcels: Mapping[int, Parcel], compresses: bool = True, item_bytes: int = 8) -> list[memoryview]:
    """The buffers of an object that has these parcels, which are given by bucket and in order.

    A parcel may be a list of its parts, which are joined only to be compressed.
    """
    views, entries = [], []
    compress = _compressor(list(parcels.values()), item_bytes) if compresses else None
    for bucket, parcel in parcels.items():
        if compress or not isinstance(parcel, list):
            whole = _joined(parcel)
            views.append(_smaller(whole, compress) if compress else whole)
            size, length = len(whole), len(views[-1])
        else:
            views += parcel
            size = length = sum(map(len, parcel))
        entries.append((bucket, size, length))
        if length % 8:
            views.append(_PADDING[: -length % 8])
    return [*buckets.build_index(len(entries), entries), *views]


def _joined(parcel: Parcel) -> memoryview:
    return memoryview(b"".join(parcel)) if isinstance(parcel, list) else parcel


def _compressor(parcels: list[Parcel], item_bytes: int) -> Compressor:
    """Packing bits is far faster for small parcels, so it is used if it does about as well on some."""
    general = partial(compression.compress, item_bytes=item_bytes)
    sample = list(map(_joined, parcels[FEWEST_PACKED - 1 :: SAMPLED_ONE_IN]))
    packed, compressed = (
        sum(len(_smaller(parcel, each)) for parcel in sample) for each in (_bit_packing.pack, general)
    )
    return _bit_packing.pack if packed < compressed * 1.1 else general


def _smaller(parcel: memoryview, compress: Compressor) -> memoryview:
    """A parcel that hardly shrinks stays as it is, so that it can be read in place."""
    if not LEAST_COMPRESSED_BYTES <= len(parcel) <= compression.MAX_BYTES:
        return parcel
    compressed = compress(parcel)
    return memoryview(compressed) if 8 * len(compressed) < 7 * len(parcel) else parcel


def unpack(entries: bytes, data: memoryview) -> list[memoryview]:
    """The parcels as they were given. `data` is the entries' `data_range`."""
    at, parcels = 0, []
    for _, size, _, length in buckets.ENTRY.iter_unpack(entries):
        stored = data[at : at + length]
        if length == size:
            parcels.append(stored)
        elif stored[0] == _PACKED:
            parcels.append(memoryview(_bit_packing.unpack(stored, size)))
        else:
            parcels.append(compression.decompress(stored))
        at += buckets.aligned(length)
    return parcels
