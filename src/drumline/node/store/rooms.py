"""Gives a worker room out of the arena, for memory that it holds beside the store. Objects spill for it."""

import asyncio
import time
from collections.abc import Callable

from drumline.errors import OutOfSpaceError
from drumline.node.store.budget import Extent
from drumline.node.store.space import Space
from drumline.protocol.store_messages import FULL_DISK_TIMEOUT_S, Keep, TakeRoom

PIECE_BYTES = 4 * 2**20  # So that it needs no long stretch of the arena.
LOOK_S = 0.05


class Rooms:
    def __init__(self, space: Space) -> None:
        self._space, self._turn = space, asyncio.Lock()
        self._passing: dict[Extent, int] = {}  # A piece of each room that will be given back, and its client.
        self._waiting: set[int] = set()

    async def take(self, request: TakeRoom, is_given_up: Callable[[], bool]) -> list[Extent]:
        """Pinned extents without pages. Nobody waits for a client that is waiting itself."""
        budget, since = self._space.budget, time.monotonic()
        while not is_given_up():
            async with self._turn:
                has_rivals = request.may_wait and self._has_rivals(request.client)
                least = request.wanted if has_rivals else request.least
                extents = await self._reserve(least, request.wanted)
            if extents is not None:
                if extents and not request.is_lasting:
                    self._passing[extents[0]] = request.client
                return extents
            if has_rivals:
                since = time.monotonic()
            elif least > budget.most_room or time.monotonic() - since > FULL_DISK_TIMEOUT_S:
                raise OutOfSpaceError(f"the node's store cannot give {least >> 20:,} MiB of room")
            self._waiting.add(request.client)
            await asyncio.sleep(LOOK_S)
            self._waiting.discard(request.client)
        return []

    def _has_rivals(self, client: int) -> bool:
        self._passing = {extent: owner for extent, owner in self._passing.items() if extent.pins}
        return not (self._waiting | {client}).issuperset(self._passing.values())

    async def _reserve(self, least: int, wanted: int) -> list[Extent] | None:
        if least > self._space.budget.most_room:
            return None
        extents, taken = [], 0
        while size := min(PIECE_BYTES, wanted - taken, self._space.budget.most_room):
            if not (extent := await self._space.reserve(size, Keep.ROOM, memory_only=True)):
                break
            self._space.memory.empty(extent)
            extents.append(extent)
            taken += size
        if taken >= least:
            return extents
        for extent in extents:
            self._space.unpin(extent)
        return None
