"""A whole block or a function's result may be larger than a slot's memory, so it takes room in the store."""

import contextlib
from collections.abc import Callable

import polars as pl

from drumline.data.formats.spill_file import SpillFile
from drumline.data.operators import codec
from drumline.data.operators.context import Context
from drumline.data.operators.work import SMALL_STORE
from drumline.data.planner import sizes
from drumline.errors import OutOfSpaceError, PlanError
from drumline.runtime.context import current_worker
from drumline.runtime.failures import MachineError
from drumline.storage.object_client import Store

SLOTS_SHARE = 4 * sizes.FRAME_BYTES  # Of its 150 MB, what a block and its copy may have.


def room_for(block_bytes: int) -> int:
    """Putting a block together takes a copy."""
    return max(2 * block_bytes - SLOTS_SHARE, 0)


class ResultRoom:
    """For a function that makes far more than it gets. Its later calls take the room beforehand."""

    def __init__(self, context: Context, label: str) -> None:
        self._context, self._key = context, f"growth of {label}"
        self._give_back: list[Callable[[], None]] = []
        self._taken = 0

    def expect(self) -> None:
        """Call it only once the function's block has its room, which comes first."""
        self.note(self._context.cache.get(self._key, 0))

    def note(self, grown_bytes: int) -> None:
        """That much is in memory already, so this waits for no other task, and takes what there is."""
        if grown_bytes > 2 * sizes.FRAME_BYTES:
            cache, node = self._context.cache, current_worker().node
            cache[self._key] = max(cache.get(self._key, 0), grown_bytes)
            wanted = min(room_for(grown_bytes), node.store_capacity * 2 // 3 // max(node.slots, 1))
            if wanted > self._taken:
                self._give_back.append(
                    self._context.store.take_room(0, wanted - self._taken, may_wait=False)[1]
                )
                self._taken = wanted

    def close(self) -> None:
        self._taken = 0
        while self._give_back:
            self._give_back.pop()()


class BlockRoom:
    """Close it once the block is gone."""

    def __init__(self, store: Store, label: str) -> None:
        self._store, self._label = store, label
        self._taken, self._has_asked = 0, False
        self._give_back: Callable[[], None] = lambda: None

    def covers(self, block_bytes: int, likely_bytes: int) -> bool:
        """Asks only once, for what the block is likely to need, and takes less if there is no more."""
        if (needed := room_for(block_bytes)) and not self._has_asked:
            self._has_asked = True
            self._taken, self._give_back = self._store.take_room(0, max(needed, room_for(likely_bytes)))
        return needed <= self._taken

    def hold(self, block_bytes: int) -> None:
        """Waits while other blocks have the room, so the block must not be in memory."""
        if (needed := room_for(block_bytes)) <= self._taken:
            return
        self.close()
        try:
            self._taken, self._give_back = self._store.take_room(needed, needed)
        except OutOfSpaceError as error:
            raise MachineError(
                f"{SMALL_STORE}\n{OutOfSpaceError.__name__}\n"
                f"{self._label}: it must get a block whole, one has {block_bytes // sizes.MIB:,} MiB, "
                f"and {error}. Just before it, put repartition(n) with more blocks, repartition(by=) "
                "with finer keys, or repartition() if it needs neither. Or give the nodes more --memory."
            ) from None

    def close(self) -> None:
        self._give_back()
        self._taken, self._give_back = 0, lambda: None


def parked(file: SpillFile, frame: pl.DataFrame) -> Callable[[], pl.DataFrame]:
    """Puts it on the node's disk, and returns what reads it. One with Python objects cannot go there."""
    with contextlib.suppress(PlanError):
        if frame.height and frame.width:
            coder = codec.codec_for(frame)
            number = file.append(coder.batch(coder.portable(frame)))
            return lambda: coder.frame_of(file.read(number))
    return frame.clone
