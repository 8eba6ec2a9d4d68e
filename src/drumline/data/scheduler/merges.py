"""Has nodes merge their map outputs where pieces are small. That changes what reads cost, never a row."""

import asyncio
from collections.abc import Iterator, Sequence

import xxhash
from msgspec import Struct

from drumline.data.operators.work import Part
from drumline.data.planner.sizes import ceil_div
from drumline.data.scheduler.stage import Merged, Stage
from drumline.data.scheduler.stores import Stores
from drumline.protocol.store_messages import MERGE_BUFFER_BYTES, MergeBuckets
from drumline.rpc.frames import ConnectionLostError

# A read from a spill file costs a node about as much as merging this many bytes.
SMALL_READ_BYTES = 32 * 2**10
# Pieces this small cost so much on disk that they are merged if they only might spill.
TINY_READ_BYTES = 4 * 2**10
MIN_READS_SAVED = 2000
# These bound what a merge takes of its node's memory.
MAX_MEMBER_BYTES = 32 * 2**20
MAX_MEMBERS = 4096
MAX_PIECES = 2**19
MAX_MERGED_BYTES = 2**30


class Member(Struct, frozen=True, gc=False):
    task: int
    key: str
    part: Part


def plan_merges(held: Sequence[Member], readers: int) -> list[list[Member]]:
    """Which of one node's objects to merge with which. They come in map order."""
    limit = min(readers * SMALL_READ_BYTES, MAX_MEMBER_BYTES)
    runs = _runs([member for member in held if member.part.size <= limit], readers)
    return [run for run in runs if (len(run) - 1) * readers >= MIN_READS_SAVED]


def min_spilled(run: Sequence[Member], readers: int, is_store_tight: bool) -> int:
    """How many members must be on disk for a merge to pay. In memory it pays only if most reads are empty."""
    reads, size = len(run) * readers, sum(member.part.size for member in run)
    is_sparse = 2 * sum(member.part.most_pieces for member in run) <= reads
    if is_sparse or (is_store_tight and size <= reads * TINY_READ_BYTES):
        return 0
    return ceil_div(size, readers * SMALL_READ_BYTES)


def _runs(members: Sequence[Member], readers: int) -> Iterator[list[Member]]:
    run: list[Member] = []
    size = pieces = 0
    for member in members:
        size, pieces = size + member.part.size, pieces + member.part.most_pieces
        # The members share one buffer. Past this, the merge would make more reads than the readers do.
        most_bytes = min(readers * MERGE_BUFFER_BYTES // (len(run) + 1), MAX_MERGED_BYTES)
        if run and (size > most_bytes or pieces > MAX_PIECES or len(run) == MAX_MEMBERS):
            yield run
            run, size, pieces = [], member.part.size, member.part.most_pieces
        run.append(member)
    yield run


async def merge(stores: Stores, stage: Stage, readers: int) -> None:
    """Adds to `stage.merged`. What a node refuses or loses is not tried again, and is read as it is."""
    held: dict[str, list[Member]] = {}
    for task, (output, holder) in enumerate(zip(stage.outputs, stage.holders, strict=True)):
        if output and holder and task not in stage.settled:
            held.setdefault(holder, []).extend(Member(task, *each) for each in output.objects(task))
            stage.settled.add(task)
    plans = {node: plan_merges(members, readers) for node, members in held.items()}
    await asyncio.gather(*(_merge_on(stores, stage, *plan, readers) for plan in plans.items()))


async def _merge_on(stores: Stores, stage: Stage, node: str, runs: list[list[Member]], readers: int) -> None:
    for run in runs:
        keys, tasks = [member.key for member in run], frozenset(member.task for member in run)
        # Named after its members, so that a successor of the driver finds it made.
        key = f"merged.{xxhash.xxh3_128_hexdigest(' '.join(keys).encode())}"
        is_made = None
        while is_made is None and stores.is_in_use(node):
            is_tight = 2 * stage.bytes_on[node] > stores.capacity(node)  # The readers' rows are yet to come.
            request = MergeBuckets(stage.group, key, keys, min_spilled(run, readers, is_tight))
            try:
                is_made = await stores.ask(node, request)
            except ConnectionLostError:
                await stores.unreadable(stores.address(node))
        if is_made and tasks <= stage.settled:
            stage.merged.setdefault(node, []).append(Merged(key, keys, tasks))
