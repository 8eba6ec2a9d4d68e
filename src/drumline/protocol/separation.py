"""How far apart copies lie. Writers choose holders by this, and the controller checks them by it."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

from drumline.protocol.types import NodeInfo


class Separation(NamedTuple):
    """Each is counted up to two, which is enough to outlast the loss of one."""

    zones: int
    hosts: int
    nodes: int


def separation(nodes: Collection[NodeInfo]) -> Separation:
    zones, hosts = {node.zone for node in nodes}, {node.host for node in nodes}
    return Separation(min(2, len(zones)), min(2, len(hosts)), min(2, len(nodes)))


def to_separate(holders: Iterable[NodeInfo], candidates: Collection[NodeInfo]) -> list[NodeInfo]:
    """The candidates to add to `holders`, to set them as far apart as can be. Earlier ones go first."""
    chosen = list(holders)
    given, goal = len(chosen), separation([*chosen, *candidates])
    while separation(chosen) != goal:
        others = (node for node in candidates if node not in chosen)
        chosen.append(max(others, key=lambda node: sum(separation([*chosen, node]))))
    return chosen[given:]
