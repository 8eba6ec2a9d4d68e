"""A block that is held whole may be larger than a slot's memory, so it takes room out of the store."""

from collections.abc import Callable

from drumline.data.planner import sizes
from drumline.errors import OutOfSpaceError
from drumline.storage.object_client import Store

SLOTS_SHARE = 4 * sizes.FRAME_BYTES  # Of its 150 MB, what a block and its copy may have.


def room_for(block_bytes: int) -> int:
    """Putting a block together takes a copy."""
    return max(2 * block_bytes - SLOTS_SHARE, 0)


class BlockRoom:
    """Close it once the block is gone."""

    def __init__(self, store: Store, label: str) -> None:
        self._store, self._label = store, label
        self._taken = self._asked = 0
        self._give_back: Callable[[], None] = lambda: None

    def hold(self, block_bytes: int, likely_bytes: int = 0, may_lack: bool = False) -> None:
        """Waits while other blocks have the room. `likely_bytes` is what the block may grow to."""
        if (needed := room_for(block_bytes)) <= (self._asked if may_lack else self._taken):
            return
        self.close()
        self._asked = room_for(max(block_bytes, likely_bytes))
        try:
            self._taken, self._give_back = self._store.take_room(0 if may_lack else needed, self._asked)
        except OutOfSpaceError as error:
            raise OutOfSpaceError(
                f"{self._label}: it must get a block whole, one has {block_bytes // sizes.MIB:,} MiB or "
                f"more, and {error}. Just before it, put repartition(n) with more blocks, repartition(by=) "
                "with finer keys, or repartition() if it needs neither. Or give the nodes more --memory."
            ) from None

    def close(self) -> None:
        self._give_back()
        self._taken, self._give_back = 0, lambda: None
