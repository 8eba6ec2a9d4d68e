"""Looks into the indexes of pinned objects that are ordered by bucket."""

from collections.abc import Sequence

from drumline.node.store.budget import Extent
from drumline.node.store.lanes import Read
from drumline.node.store.space import Space
from drumline.protocol.store_messages import UnreadableError
from drumline.storage import buckets


def _find(space: Space, extent: Extent, start: int, stop: int) -> bytes:
    def read(offset: int, length: int) -> memoryview:
        if offset + length > extent.size:
            raise UnreadableError(f"{space.address} holds {extent.name}, but it has no index")
        return space.view(extent, offset, length)

    if extent.offset is None:
        return buckets.find(read(0, min(extent.size, buckets.HEAD_BYTES)), read, start, stop)
    return buckets.find(space.in_arena(extent, 0, extent.size), read, start, stop)


async def entries_in(
    space: Space, extents: Sequence[Extent], start: int, stop: int, read: Read
) -> list[bytes]:
    return await space.map(lambda extent: _find(space, extent, start, stop), extents, extents, read)


async def sum_buckets(space: Space, extents: Sequence[Extent], count: int) -> list[int]:
    totals = [0] * count

    def add(extent: Extent) -> None:
        for bucket, size, _, _ in buckets.ENTRY.iter_unpack(_find(space, extent, *buckets.ALL)):
            totals[bucket] += size

    await space.map(add, extents, extents, Read())
    return totals
