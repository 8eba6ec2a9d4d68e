"""The layout of an indexed object: where the index and each bucket end, then the buckets.

Each bucket starts at the first multiple of 8 after the end before it. The index is inside the object,
so that nothing is kept elsewhere for each pair of map task and reducer.
"""

from array import array
from collections.abc import Sequence
from itertools import pairwise

from drumline.errors import Error

ENTRY_BYTES = 4
MAX_OBJECT_BYTES = 2**32 - 8


def aligned(offset: int) -> int:
    return (offset + 7) & ~7


def build_index(bucket_bytes: Sequence[int]) -> bytes:
    ends = [ENTRY_BYTES * (len(bucket_bytes) + 1)]
    for size in bucket_bytes:
        ends.append(aligned(ends[-1]) + size)
    if ends[-1] > MAX_OBJECT_BYTES:
        raise Error(f"one task's shuffle output is {ends[-1]:,} bytes; the limit is {MAX_OBJECT_BYTES:,}")
    return array("I", ends).tobytes()


def index_range(start: int, stop: int) -> tuple[int, int]:
    """The offset and length of the entries that describe these buckets."""
    return ENTRY_BYTES * start, ENTRY_BYTES * (stop - start + 1)


def index_bytes(first_entry: bytes) -> int:
    return array("I", first_entry)[0]


def data_range(entries: bytes) -> tuple[int, int]:
    """The offset and length of the buckets that these entries describe."""
    ends = array("I", entries)
    return (start := (ends[0] + 7) & ~7), ((ends[-1] + 7) & ~7) - start


def bucket_sizes(entries: bytes) -> list[int]:
    return [end - ((before + 7) & ~7) for before, end in pairwise(array("I", entries))]


def split(entries: bytes, data: memoryview) -> list[memoryview]:
    ends = array("I", entries)
    base = (ends[0] + 7) & ~7
    if len(ends) == 2:  # The usual case, and it comes once for each map and reducer.
        return [data[: ends[1] - base]]
    return [data[((before + 7) & ~7) - base : end - base] for before, end in pairwise(ends)]
