"""How many ranks may share a worker's slots, and the memory that each takes for that."""

from collections.abc import Iterable

from drumline.protocol.types import NodeInfo

MOST_SHARING = 8  # Ranks in one worker's slots. Each is a process with its own copy of the model.
RANK_BYTES = 75 * 2**20  # Half of what a slot may hold. A rank without one takes this out of the store.
STORES_SHARE = 3 / 4  # The rest is for reads.


def most_workers(node: NodeInfo) -> float:
    """The ranks, and the batch workers on their lent slots, that its slots and its store can hold."""
    return 2 * node.slots + node.store_capacity * STORES_SHARE / RANK_BYTES


def most_sharing(nodes: Iterable[NodeInfo], slots_per_worker: int) -> int:
    """As many as the slots and their share of the store can hold, on any of the nodes."""
    in_a_slot = min((most_workers(node) / node.slots for node in nodes if node.slots), default=MOST_SHARING)
    return min(int(in_a_slot * slots_per_worker), MOST_SHARING)
