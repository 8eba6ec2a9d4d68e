"""The pages behind the arena. Fresh ones are slow, so freed ones are kept until the node asks for them."""

import asyncio
import mmap
import os

from drumline.node.store.budget import Budget

STEP_BYTES = 16 * 2**20  # A few milliseconds of the node's loop.


class ArenaMemory:
    def __init__(self, fd: int, mapped: mmap.mmap, budget: Budget) -> None:
        self._fd, self._mapped, self._budget = fd, mapped, budget

    @property
    def is_empty(self) -> bool:
        return not self._budget.stored_bytes

    def touched_bytes(self) -> int:
        return os.fstat(self._fd).st_blocks * 512

    async def give_back(self) -> None:
        """Returns the free pages to the kernel. Each step looks afresh, since writers come in between."""
        at = 0
        while self.touched_bytes() > self._budget.stored_bytes and (free := self._budget.free_from(at)):
            start = free.start + -free.start % mmap.PAGESIZE
            at = min(free.stop, start + STEP_BYTES)
            if (length := at - at % mmap.PAGESIZE - start) > 0:
                self._mapped.madvise(mmap.MADV_REMOVE, start, length)
                await asyncio.sleep(0)
