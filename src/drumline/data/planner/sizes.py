"""How work is cut up. Nothing here may depend on the cluster, because blocks must not."""

import math
from collections.abc import Iterator, Sequence

MIB = 2**20

BLOCK_BYTES = 8 * MIB
# The most that an operator holds at once. It makes a few copies, within an executor's 150 MB.
FRAME_BYTES = 16 * MIB
BROADCAST_BYTES = 32 * MIB
# The largest key that `repartition(by=)` hands to a function as one frame.
KEY_BYTES = 128 * MIB
MAX_SPLIT_BYTES = 48 * MIB
# What one task makes of the pairs of a join's hot key, up to so many tasks.
PAIR_BYTES, MAX_PAIR_TASKS = 64 * MIB, 4096
# Below this, what one map sends to one bucket costs more in overhead than in bytes.
PARCEL_BYTES = 16 * 2**10

# Data is cut into about this many parts, as long as they stay between their least and largest sizes.
PARTS = 256
# Built-in operators pass a megabyte in a millisecond or two, which is less than a task costs.
COARSE_PARTS = 30  # A little under 32, so that buckets of nearly one size still go together.
MAX_BUCKETS = 8192
# The most buckets in the first of a shuffle's two passes, or when a reducer splits its range.
MAX_FAN_OUT = 256
# A node that splits and reduces a bucket should hold it in memory, and hundreds of nodes each need a few.
# So buckets past this size make the first pass wider, as far as parcels of `PARCEL_BYTES` allow.
NODE_BUCKET_BYTES, WIDEST_FAN_OUT = 2048 * MIB, 1000
# Up to this many pairs of map and bucket, a second pass would cost more than it saves.
FEW_PAIRS = 2**13
MAX_PARTITIONS = 100_000
MAX_TASKS = 10_000
# Partitions smaller than a megabyte share tasks once there are more than this many.
TINY_TASKS = 1024
# And others once there are more than this many, up to so many bytes for a task.
MANY_TASKS, TASK_BYTES = 2048, 128 * MIB
# The most input for a task whose rows are stored, even past `MAX_TASKS`. After a loss, one core redoes it.
REDONE_BYTES = 256 * MIB
# Tasks of so much text are that large anyway, so each gets one split. Even cuts make most of them shorter.
HUGE_INPUT_BYTES, LONG_SPLIT_BYTES = MAX_TASKS * REDONE_BYTES, REDONE_BYTES * 5 // 4
MOST_LONG_SPLITS = 60_000


def ceil_div(a: int, b: int) -> int:
    return -(-a // b)


def split_bytes(input_bytes: int) -> int:
    """Raw input for each partition. A source reads it as several frames."""
    return min(max(2 * input_bytes // PARTS, 4 * MIB), MAX_SPLIT_BYTES)


def long_split_bytes(input_bytes: int) -> int:
    """Twice as long where the slots would finish tasks faster than one driver can record them."""
    return LONG_SPLIT_BYTES * (2 if input_bytes > MOST_LONG_SPLITS * LONG_SPLIT_BYTES else 1)


def remote_split_bytes(input_bytes: int) -> int:
    """The least for text in a coarse plan. A request takes as long as parsing ten megabytes."""
    return min(input_bytes // COARSE_PARTS, MAX_SPLIT_BYTES)


def columnar_split_bytes(input_bytes: int, columns_read: int, columns: int) -> int:
    """For a coarse plan. A split pays for its file's footer, however few of the columns it reads."""
    wanted = BLOCK_BYTES if columns_read == columns else 4 * BLOCK_BYTES * columns // columns_read
    # A little over a sixteenth, or sixteen files of nearly one size would be halved.
    most = input_bytes // 15
    if most > MAX_SPLIT_BYTES:
        most = min(input_bytes // COARSE_PARTS, 2 * MAX_SPLIT_BYTES)
    return max(min(max(wanted, split_bytes(input_bytes)), most), 2 * MIB)


def partition_bytes(total_bytes: int, is_coarse: bool = False) -> int:
    parts, least = PARTS, MIB
    if is_coarse:  # A task costs as much as passing a few megabytes, so middling data has half as many.
        parts, least = COARSE_PARTS, min(max(2 * total_bytes // COARSE_PARTS, 2 * MIB), 4 * MIB)
    return max(min(max(total_bytes // parts, least), BLOCK_BYTES), total_bytes // MAX_PARTITIONS)


def bucket_count(estimated_bytes: int, maps: int, may_grow: bool, is_coarse: bool = False) -> int:
    """A guess that only affects speed: small buckets are merged, and large ones are split again."""
    wanted = ceil_div(estimated_bytes, partition_bytes(estimated_bytes, is_coarse))
    affordable = max(estimated_bytes // (maps * PARCEL_BYTES), ceil_div(estimated_bytes, BLOCK_BYTES))
    count = max(min(wanted, affordable), 32 if may_grow else 1)
    # Cores come in powers of two, and a few tasks more would take a round of their own.
    return min(1 << (count - 1).bit_length() if is_coarse and count < PARTS else count, MAX_BUCKETS)


def first_pass_buckets(count: int, maps: int, estimated_bytes: int) -> int:
    """Fewer than `count` if parcels would be so small that a second pass over the rows costs less."""
    maps = min(maps, MAX_TASKS)
    object_bytes = min(estimated_bytes // max(maps, 1), FRAME_BYTES)
    if count <= 64 or maps * count <= FEW_PAIRS or object_bytes >= count * PARCEL_BYTES // 2:
        return count
    return min(max(object_bytes // (4 * PARCEL_BYTES), math.isqrt(count), 32), MAX_FAN_OUT)


def node_buckets(estimated_bytes: int) -> int:
    """The fewest for a first pass whose buckets are each split and reduced by one node."""
    return min(estimated_bytes // NODE_BUCKET_BYTES, WIDEST_FAN_OUT)


def merged_maps(buckets: int) -> int:
    """How many maps one task merges. With fewer buckets, a store can serve the parcels as they are."""
    return 16 if buckets > 2 * MAX_FAN_OUT else 1


def split_factor(bucket_bytes: int, total_bytes: int) -> int:
    """How many buckets a second pass makes of each. 1 if a reducer can hold a bucket as it is."""
    return ceil_div(bucket_bytes, partition_bytes(total_bytes)) if bucket_bytes > FRAME_BYTES * 7 // 8 else 1


def second_pass_bytes(total_bytes: int) -> int:
    """The input of one task. The larger it is, the fewer nodes a reducer asks."""
    return min(max(total_bytes // (8 * PARTS), 2 * FRAME_BYTES), 8 * FRAME_BYTES)


def lazy_pass_bytes(total_bytes: int) -> int:
    """The same where the driver starts these tasks and the reducers at once."""
    return REDONE_BYTES if total_bytes > MAX_TASKS * REDONE_BYTES else second_pass_bytes(total_bytes)


def partitions_per_task(partitions: int, total_bytes: int) -> int:
    tiny = min(partitions // TINY_TASKS, MIB * partitions // max(total_bytes, 1))
    return max(ceil_div(partitions, MAX_TASKS), tiny, 1)


def partitions_per_large_task(partitions: int, total_bytes: int) -> int:
    """More once a stage has thousands, since one driver starts every task, and larger tasks combine more."""
    return min(partitions // MANY_TASKS, TASK_BYTES * partitions // max(total_bytes, 1))


def rereading_bytes(tasks: int, total_bytes: int) -> int:
    """The most of one task's output that a later task reads. 0 if they are too few or small to go by."""
    return 2 * REDONE_BYTES if tasks >= TINY_TASKS and total_bytes >= tasks * BLOCK_BYTES else 0


def most_partitions_redone(partitions: int, total_bytes: int) -> int:
    """For one task, so that a lost machine's work is many short tasks, which the whole cluster shares."""
    return max(REDONE_BYTES * partitions // max(total_bytes, 1), 1) if total_bytes else max(partitions, 1)


def even_runs(items: range, longest: int) -> Iterator[range]:
    """As few as can be, with lengths that differ by one at most."""
    count = ceil_div(len(items), longest)
    return (items[len(items) * at // count : len(items) * (at + 1) // count] for at in range(count))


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
