"""The pages behind the arena. Fresh ones are slow, so freed ones are kept until the node asks for them."""

import asyncio
import mmap
import os

from drumline.node.store.budget import Budget, Extent

STEP_BYTES = 16 * 2**20  # A few milliseconds of the node's loop.


class ArenaMemory:
    def __init__(self, fd: int, mapped: mmap.mmap, budget: Budget) -> None:
        self._fd, self._mapped, self._budget = fd, mapped, budget
        self._shown_bytes = 0

    @property
    def is_empty(self) -> bool:
        return not self._budget.stored_bytes

    def touched_bytes(self) -> int:
        return os.fstat(self._fd).st_blocks * 512

    async def give_back(self) -> None:
        """Returns the free pages to the kernel. Each step looks afresh, since writers come in between."""
        at = 0
        while self.touched_bytes() > self._used_bytes and (free := self._budget.free_from(at)):
            start = free.start + -free.start % mmap.PAGESIZE
            if self._remove(start, at := min(free.stop, start + STEP_BYTES)):
                await asyncio.sleep(0)

    def empty(self, extent: Extent) -> None:
        assert extent.offset is not None
        self._remove(extent.offset + -extent.offset % mmap.PAGESIZE, extent.offset + extent.size)

    def show_taken_room(self) -> None:
        """The file is that much longer than the arena, so executors can see what they may not borrow."""
        if self._shown_bytes != self._budget.taken_bytes:
            self._shown_bytes = self._budget.taken_bytes
            os.ftruncate(self._fd, len(self._mapped) + self._shown_bytes)

    @property
    def _used_bytes(self) -> int:
        return self._budget.stored_bytes - self._budget.taken_bytes

    def _remove(self, start: int, stop: int) -> bool:
        if (length := stop - stop % mmap.PAGESIZE - start) > 0:
            self._mapped.madvise(mmap.MADV_REMOVE, start, length)
        return length > 0
