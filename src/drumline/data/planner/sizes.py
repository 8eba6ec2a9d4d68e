"""How work is cut up. Nothing here may depend on the cluster, because blocks must not."""

from collections.abc import Iterator, Sequence

MIB = 2**20

BLOCK_BYTES = 8 * MIB
# The most that an operator holds at once. It makes a few copies, within an executor's 150 MB.
FRAME_BYTES = 16 * MIB
BROADCAST_BYTES = 32 * MIB
# The largest key that `repartition(by=)` hands to a function as one frame.
KEY_BYTES = 128 * MIB
MAX_SPLIT_BYTES = 48 * MIB
# Below this, what one map sends to one bucket costs more in overhead than in bytes.
PIECE_BYTES = 16 * 2**10

# Data is cut into about this many parts, as long as they stay between their least and largest sizes.
PARTS = 256
MAX_BUCKETS = 8192
MAX_PARTITIONS = 100_000
MAX_TASKS = 10_000
# Partitions smaller than a megabyte share tasks once there are more than this many.
TINY_TASKS = 1024


def ceil_div(a: int, b: int) -> int:
    return -(-a // b)


def split_bytes(input_bytes: int) -> int:
    """Raw input for each partition. A source reads it as several frames."""
    return min(max(2 * input_bytes // PARTS, 4 * MIB), MAX_SPLIT_BYTES)


def partition_bytes(total_bytes: int) -> int:
    return max(min(max(total_bytes // PARTS, MIB), BLOCK_BYTES), total_bytes // MAX_PARTITIONS)


def bucket_count(estimated_bytes: int, maps: int, may_grow: bool) -> int:
    """A guess that only affects speed: small buckets are merged, and large ones are split again."""
    wanted = ceil_div(estimated_bytes, partition_bytes(estimated_bytes))
    affordable = max(estimated_bytes // (maps * PIECE_BYTES), ceil_div(estimated_bytes, BLOCK_BYTES))
    return min(max(min(wanted, affordable), 32 if may_grow else 1), MAX_BUCKETS)


def partitions_per_task(partitions: int, total_bytes: int) -> int:
    tiny = min(partitions // TINY_TASKS, MIB * partitions // max(total_bytes, 1))
    return max(ceil_div(partitions, MAX_TASKS), tiny, 1)


def runs(sizes: Sequence[int], limit: int) -> Iterator[range]:
    """Neighbours that fit in `limit` together. An item over the limit is alone."""
    start = total = 0
    for at, size in enumerate(sizes):
        if total and total + size > limit:
            yield range(start, at)
            start, total = at, 0
        total += size
    if start < len(sizes):
        yield range(start, len(sizes))
