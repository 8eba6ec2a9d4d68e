"""The layout of an indexed object: a count, the fences, an entry for each parcel, and then the parcels.

A parcel is what one map wrote for one bucket. Parcels are ordered by bucket, and an empty bucket takes no
room. A parcel is compressed if its length is less than its size. A fence is the bucket of every `STRIDE`th
entry, so a large index need not be read whole.
"""

import struct
from array import array
from bisect import bisect_left
from collections.abc import Callable, Iterable

from drumline.errors import Error

ENTRY = struct.Struct("4I")  # Bucket, size before compression, offset and length.
STRIDE = 512
HEAD_BYTES = 16 * 2**10  # The least that a read from disk takes. It holds all of most indexes.
MAX_OBJECT_BYTES = 2**32 - 8
ALL = 0, 2**32  # The start and stop of every bucket.

Read = Callable[[int, int], memoryview]  # Takes an offset and a length in the object.


def aligned(offset: int) -> int:
    """Round up to the multiple of 8 bytes to which each parcel is padded."""
    return (offset + 7) & ~7


def _entries_at(count: int) -> int:
    return aligned(4 + 4 * -(-count // STRIDE))


def index_bytes(head: memoryview) -> int:
    """Of the count, the fences and the entries."""
    count = head[:4].cast("I")[0]
    return _entries_at(count) + count * ENTRY.size


def build_index(count: int, parcels: Iterable[tuple[int, int, int]]) -> list[memoryview]:
    """From each parcel's bucket, size and length, in order."""
    entries, offset = array("I"), _entries_at(count) + count * ENTRY.size
    for bucket, size, length in parcels:
        if (end := offset + aligned(length)) > MAX_OBJECT_BYTES:
            raise Error(f"one task's shuffle output is over the limit of {MAX_OBJECT_BYTES:,} bytes")
        entries.extend((bucket, size, offset, length))
        offset = end
    head = (array("I", [count]) + entries[:: 4 * STRIDE]).tobytes()
    return [memoryview(head.ljust(_entries_at(count), b"\0")), memoryview(entries).cast("B")]


def find(head: memoryview, read: Read, start: int, stop: int) -> bytes:
    """The entries of these buckets. `read` is called only for what lies beyond `head`, the first bytes."""
    words = head.cast("I")
    first, last = 0, words[0]
    base = _entries_at(last) // 4
    if last > STRIDE:
        fences = _words(words, read, 1, 1 + -(-last // STRIDE))
        first = max(bisect_left(fences, start) - 1, 0) * STRIDE
        last = min(bisect_left(fences, stop) * STRIDE, last)
    entries = _words(words, read, base + 4 * first, base + 4 * last)
    buckets = entries[::4]
    return entries[4 * bisect_left(buckets, start) : 4 * bisect_left(buckets, stop)].tobytes()


def _words(head: memoryview, read: Read, start: int, stop: int) -> memoryview:
    return head[start:stop] if stop <= len(head) else read(4 * start, 4 * (stop - start)).cast("I")


def data_range(entries: bytes) -> tuple[int, int]:
    """The offset and length of the parcels that these entries describe."""
    if not entries:
        return 0, 0
    start = ENTRY.unpack_from(entries)[2]
    _, _, offset, length = ENTRY.unpack_from(entries, -ENTRY.size)
    return start, ((offset + length + 7) & ~7) - start


def total_size(entries: bytes) -> int:
    """Of the parcels that these entries describe, before compression."""
    return sum(memoryview(entries).cast("I")[1::4])
