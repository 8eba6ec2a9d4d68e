"""What a worker asks of its node. Each slot has an equal share of the memory for that node's workers."""

import re
from collections.abc import Collection
from typing import NamedTuple

from drumline.protocol.types import NodeInfo

_UNITS = {"": 1, "k": 2**10, "m": 2**20, "g": 2**30, "t": 2**40}


class Need(NamedTuple):
    slots: int
    memory: int = 0  # In bytes.

    def slots_on(self, node: NodeInfo) -> int:
        """More than the node has, if it can never fit there."""
        if self.memory > node.worker_bytes:
            return max(self.slots, node.slots + 1)
        return (
            max(self.slots, 1, -(-self.memory * node.slots // node.worker_bytes))
            if self.memory
            else self.slots
        )

    def fits(self, node: NodeInfo) -> bool:
        return self.slots_on(node) <= node.slots

    def is_met_on(self, node: NodeInfo) -> bool:
        """By just its `slots`."""
        return self.slots_on(node) == self.slots

    def slots_everywhere(self, nodes: Collection[NodeInfo]) -> int:
        """A gang's members all take as many. With this number, the most of them fit."""

        def fitting(slots: int) -> int:
            return sum(node.slots // slots for node in nodes if self.slots_on(node) <= slots)

        choices = sorted({self.slots_on(node) for node in nodes if self.fits(node)})
        return max(choices, key=fitting, default=self.slots)

    def misfit(self, nodes: Collection[NodeInfo]) -> str:
        """Given that it fits none."""
        if not (large := [node.worker_bytes for node in nodes if node.slots >= max(self.slots, 1)]):
            largest = max((node.slots for node in nodes), default=0)
            return f"it needs {max(self.slots, 1)} slots on one node, and the largest has {largest}"
        return (
            f"it needs {megabytes(self.memory)} of memory on one node, "
            f"and the largest has {megabytes(max(large))} for workers"
        )


def bytes_in(size: str | float) -> int:
    """Such as "256MB". Units are powers of 1,024. Raises `ValueError`."""
    if not (match := re.fullmatch(r"\s*(\d+(?:\.\d+)?)\s*(?:([kmgt])i?)?b?\s*", str(size).lower())):
        raise ValueError(f"cannot read the memory size {size!r}: write it like 256MB or 2GB")
    return int(float(match[1]) * _UNITS[match[2] or ""])


def megabytes(count: int) -> str:
    return f"{count / 2**20:,.0f} MiB"
