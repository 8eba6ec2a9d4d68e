"""The one account of the bytes that each node can still store. No I/O. See journal/account-of-room.md."""

import math
import statistics
from collections import defaultdict
from collections.abc import Collection

from drumline.protocol.store_messages import NodeRoom


class Room:
    """The nodes' own measures, kept current between two of them. Bytes are as stored, so compressed.

    A node that has not been measured has room for anything.
    """

    def __init__(self) -> None:
        self._free: dict[str, float] = {}
        self._reserves: dict[str, int] = {}
        self._promised: dict[str, float] = defaultdict(float)  # To running attempts.
        self._margin = 0.0
        self.is_fresh = False  # Measured since the scheduler last asked whether the cluster is full.

    def note_measure(self, node: str, room: NodeRoom) -> None:
        self._free[node], self._reserves[node] = room.free, room.free - room.spare_arena - room.spare_disk

    @property
    def is_measured(self) -> bool:
        return bool(self._free)

    def forget(self) -> None:
        self._free.clear()

    def note_stored(self, node: str | None, size: float) -> None:
        """A negative size has been deleted."""
        if node in self._free:
            self._free[node] -= size

    def promise(self, node: str, size: float) -> None:
        self._promised[node] += size

    def left(self, node: str) -> float:
        return self._free.get(node, math.inf) - self._promised.get(node, 0)

    def free_on(self, nodes: Collection[str]) -> float:
        return sum(max(self._free.get(node, math.inf), 0) for node in nodes)

    def holds(self, node: str, size: float) -> bool:
        """Once its running tasks have stored as much as they will, or have been stopped."""
        return self._free.get(node, math.inf) > size

    def compare(self, nodes: Collection[str], size: float) -> None:
        """Sets how much of its reserve a node keeps: no more than leaves half of these nodes at work."""
        lefts = [self.left(node) for node in nodes] if self._free else []
        self._margin = max(statistics.median_low(lefts or [0]) - size, 0) / 2

    def fits(self, node: str, size: float) -> bool:
        return self.left(node) - size >= min(self._reserves.get(node, 0), self._margin)
