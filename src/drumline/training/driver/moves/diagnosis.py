"""Finds from the members' probes which nodes hold a gang back. Pure."""

from collections import Counter
from collections.abc import Sequence
from statistics import median, median_high

from drumline.protocol.move_messages import Diagnosis
from drumline.training.driver.moves.slowdowns import Slowdown
from drumline.training.move_messages import Probed

SLOW_NODE = 1.7  # Two threads of one core differ from a whole core by nearly this much.
# A link is slow if its round trip is this many times the usual one, and this much more.
SLOW_LINK, SLOW_LINK_MARGIN_S = 2.0, 0.001
EXPLAINED_SHARE = 0.1  # Of the time that a step has lost. A step may cross a link several times.


def diagnose(nodes: Sequence[str], probes: Sequence[Probed], slowdown: Slowdown) -> Diagnosis:
    """`nodes` are by rank. The probes ran the same work everywhere, so a rank's own code blames no node."""
    far_nodes = _far_nodes(nodes, probes, slowdown.step_s - slowdown.sound_step_s)
    return Diagnosis(slowdown.compute_s, _worst(_slow_nodes(nodes, probes)), _worst(far_nodes))


def _worst(by_node: dict[str, float]) -> dict[str, float]:
    """Keep those at least half as bad as the worst. Each blamed node leaves the gang less room."""
    half = max(by_node.values(), default=0) / 2
    return {node: value for node, value in by_node.items() if value >= half}


def _slow_nodes(nodes: Sequence[str], probes: Sequence[Probed]) -> dict[str, float]:
    speeds: dict[str, list[float]] = {}
    for probe in probes:
        if probe.speed:
            speeds.setdefault(nodes[probe.sender.rank], []).append(probe.speed)
    if not speeds:
        return {}
    typical = {node: median_high(each) for node, each in speeds.items()}
    sound = median_high(typical.values())
    if len(typical) == 1:  # There is no other node to compare with, only a core that it has to itself.
        sound /= median_high(probe.core_share or 1 for probe in probes)
    return {node: sound / speed for node, speed in typical.items() if sound / speed >= SLOW_NODE}


def _far_nodes(nodes: Sequence[str], probes: Sequence[Probed], lost_per_step_s: float) -> dict[str, float]:
    links = [
        ((nodes[probe.sender.rank], other), round_trip_s)
        for probe in probes
        for other, round_trip_s in probe.round_trips_s.items()
    ]
    if not links:
        return {}
    # The lower quartile, since most of the links lead to the hubs, and a hub may be the far one.
    usual_s = sorted(round_trip_s for _, round_trip_s in links)[len(links) // 4]
    limit_s = max(SLOW_LINK * usual_s + SLOW_LINK_MARGIN_S, usual_s + EXPLAINED_SHARE * lost_per_step_s)
    measured = Counter(node for ends, _ in links for node in ends)
    slow = [(ends, trip_s) for ends, trip_s in links if trip_s > limit_s and ends[1] in nodes]
    to_others = Counter(ends[0] for ends, trip_s in links if trip_s > limit_s and ends[1] not in nodes)
    delays_s = {}
    while slow:  # Leave out the node with the largest share of slow links, until none is left.
        counts = Counter(node for ends, _ in slow for node in ends)
        worst = max(counts, key=lambda node: (counts[node] + to_others[node]) / measured[node])
        delays_s[worst] = median(trip_s for ends, trip_s in slow if worst in ends) - usual_s
        slow = [(ends, trip_s) for ends, trip_s in slow if worst not in ends]
    # A new delay adds at least half its round trip to a step. If far less was lost, it was always there.
    return {node: delay_s for node, delay_s in delays_s.items() if lost_per_step_s >= delay_s / 3}
