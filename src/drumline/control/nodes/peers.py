"""Whom each node asks, when it has lost the leader, whether it is cut off."""

from collections.abc import Iterable

from drumline.protocol.types import NodeInfo

PEERS_ASKED, NODES_OF_EACH = 5, 3


class Peers:
    """They are spread evenly round the hosts, so that they stand for all, and no node is asked by many."""

    def __init__(self, nodes: Iterable[NodeInfo]) -> None:
        nodes = sorted(nodes, key=lambda node: (node.zone, node.id))
        self._is_one_host = len({node.host for node in nodes}) == 1
        ring: dict[str, list[str]] = {}
        for node in nodes:
            if len(addresses := ring.setdefault(self._place_of(node), [])) < NODES_OF_EACH:
                addresses.append(node.address)
        self._addresses, self._positions = list(ring.values()), {place: at for at, place in enumerate(ring)}

    def of(self, node: NodeInfo) -> list[list[str]]:
        """A few addresses for each host, so that one dead node does not silence it."""
        own, size = self._positions[self._place_of(node)], len(self._addresses)
        parts = min(size, PEERS_ASKED + 1)
        return [self._addresses[(own + size * part // parts) % size] for part in range(1, parts)]

    def _place_of(self, node: NodeInfo) -> str:
        """The nodes of a host would be cut off together."""
        return node.id if self._is_one_host else node.host
