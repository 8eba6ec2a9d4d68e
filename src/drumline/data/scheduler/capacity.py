"""How many executors are worth running at once, and how many bytes are worth leaving uncompressed."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping

from drumline.protocol.types import NodeInfo

EXECUTORS_PER_CORE = 2
EXECUTORS_ON_ANY_HOST = 32


def useful_slots(nodes: Iterable[NodeInfo]) -> int:
    """Every slot, but for those that hundreds of logical nodes add to one host beyond what its cores can run.

    Executors on those would cost memory, start-up and connections, and finish nothing sooner.
    """
    by_host: dict[str, list[NodeInfo]] = defaultdict(list)
    for node in nodes:
        by_host[node.host].append(node)
    return max(sum(map(_useful_on_host, by_host.values())), 1)


def ample_room(nodes: Iterable[NodeInfo]) -> int:
    """So many bytes come nowhere near to spilling."""
    return sum(node.store_capacity for node in nodes) // 2


def spared_for_gangs(nodes: Mapping[str, NodeInfo], gangs: Iterable[set[str]], row_bytes: float) -> set[str]:
    """The nodes on the gangs' hosts, if the other nodes have ample room for their rows, and else none.

    A member is delayed by whatever makes or serves rows on its machine, and the whole gang with it.
    """
    hosts = {nodes[id].host for gang in gangs for id in gang if id in nodes}
    others = {id: node for id, node in nodes.items() if node.host not in hosts} if hosts else {}
    return nodes.keys() - others.keys() if ample_room(others.values()) > row_bytes else set()


def room_for_plain_rows(nodes: Collection[NodeInfo]) -> int:
    """Compression costs more than it saves while rows neither cross a network nor come near to spilling."""
    is_one_host = len({node.host for node in nodes}) == 1
    return ample_room(nodes) if is_one_host else 0


def _useful_on_host(nodes: list[NodeInfo]) -> int:
    limit = max(max(EXECUTORS_ON_ANY_HOST, EXECUTORS_PER_CORE * node.cores, node.slots) for node in nodes)
    return min(sum(node.slots for node in nodes), limit)
