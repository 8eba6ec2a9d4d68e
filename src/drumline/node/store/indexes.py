"""Looks into the indexes of pinned objects that are ordered by bucket."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from drumline.node.store.budget import Extent
from drumline.node.store.lanes import Read
from drumline.node.store.space import Space
from drumline.protocol.store_messages import UnreadableError
from drumline.storage import buckets

T = TypeVar("T")


def _read(space: Space, extent: Extent, offset: int, length: int) -> memoryview:
    if offset + length > extent.size:
        raise UnreadableError(f"{space.address} holds {extent.name}, but it has no index")
    return space.view(extent, offset, length)


async def _look_up(
    space: Space, extents: Sequence[Extent], start: int, stop: int, use: Callable[[bytes], T], read: Read
) -> list[T]:
    """Has `use` take each object's entries for these buckets. A small index is read from disk only once."""
    fetched: dict[Extent, bytes] = {}

    def look_up(extent: Extent) -> T:
        read_more = partial(_read, space, extent)
        if extent.offset is not None:
            head = space.in_arena(extent, 0, extent.size)
        elif index := space.indexes.get(extent):
            head = memoryview(index)
        else:
            head = read_more(0, min(extent.size, buckets.HEAD_BYTES))
            if (size := buckets.index_bytes(head)) <= min(len(head), space.index_room):
                fetched[extent] = bytes(head[:size])
        return use(buckets.find(head, read_more, start, stop))

    needs_disk = [extent.offset is None and extent not in space.indexes for extent in extents]
    found = await space.map(look_up, extents, needs_disk, read)
    for extent, index in fetched.items():
        space.keep_index(extent, index)
    return found


async def entries_in(
    space: Space, extents: Sequence[Extent], start: int, stop: int, read: Read
) -> list[bytes]:
    return await _look_up(space, extents, start, stop, bytes, read)


async def sum_buckets(space: Space, extents: Sequence[Extent], count: int) -> list[int]:
    totals = [0] * count

    def add(entries: bytes) -> None:
        for bucket, size, _, _ in buckets.ENTRY.iter_unpack(entries):
            totals[bucket] += size

    await _look_up(space, extents, *buckets.ALL, add, Read())
    return totals
