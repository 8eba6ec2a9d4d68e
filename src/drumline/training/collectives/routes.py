"""Chooses between pairs and hubs, and the number of hubs, from a model of what each costs. Pure.

The choice never changes a bit of the result. The constants are fitted in journal/exchange.md.
"""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from drumline.training.collectives import hubs
from drumline.training.collectives.connect import Peer
from drumline.training.collectives.hubs import Hubs
from drumline.training.collectives.pairs import Pairs, partners
from drumline.training.collectives.schedule import Schedule

MESSAGE_S = 15e-6  # To send a frame to another node, or to receive one.
NETWORK_BYTES_PER_S = 1e9  # For a node, each way.
# A round ends with its slowest message, so it takes more than half of the least round trip.
ROUND_TRIPS_PER_ROUND = 0.75
# Each further hub is one more machine that all must wait for, which outweighs the bytes of a small slice.
LEAST_SLICE_BYTES = 12 * 2**10
MOST_NODES_WITHOUT_HUBS = 8  # Their messages grow with the square, and a call waits for the slowest.
LOOPBACK_ROUND_TRIP_S = 100e-6
CACHED_SEGMENT_BYTES = 2**20  # Where rounds are cheap, a long vector goes in pieces that stay in the cache.


class Route(NamedTuple):
    kind: Literal["pairs", "hubs"]
    hubs: int = 0  # With none, each node sends its sum straight to every other.


PAIRS = Route("pairs")


class SumRoutes:
    """The ways in which one gang can add up a vector. Until `round_trip_s` is set, it counts as nothing."""

    def __init__(self, peers: Sequence[Peer]) -> None:
        self.round_trip_s = 0.0  # Between nodes. It must be the same on all ranks.
        self.hubs, self.pairs = Hubs(peers), Pairs([peer.node for peer in peers])
        self._peers, self._nodes = peers, len(self.hubs.members)
        self._is_one_host = len({peer.host for peer in peers}) == 1

    def partners(self, rank: int) -> list[int]:
        return sorted({*partners(rank, len(self._peers)).all, *self.hubs.partners(rank)})

    def choose(self, size: int) -> Route:
        """The quickest for a vector of this many bytes."""
        if self._nodes == 1:  # With no network to spare, a leader that adds for all is slower than pairs.
            return Route("hubs") if size >= hubs.SHARE_ADDITIONS_BYTES else PAIRS
        if self._is_one_host and self.round_trip_s < LOOPBACK_ROUND_TRIP_S:
            return PAIRS  # Cores are the limit, and not a link. Pairs keep every member's core at work.
        fewest = 0 if self._nodes <= min(len(self.hubs.hubs), MOST_NODES_WITHOUT_HUBS) else 1
        most = min(len(self.hubs.hubs), max(size // LEAST_SLICE_BYTES, 1))
        routes = [PAIRS, *(Route("hubs", count) for count in range(fewest, most + 1))]
        return min(routes, key=lambda route: self._cost_s(route, size))

    def segment_bytes(self, route: Route) -> int:
        return hubs.SEGMENT_BYTES if route != PAIRS and self._nodes > 1 else CACHED_SEGMENT_BYTES

    def schedule(self, route: Route, rank: int, size: int, width: int) -> Schedule:
        if route == PAIRS:
            return self.pairs.schedule(rank, size, width)
        return self.hubs.schedule(rank, size, width, route.hubs)

    def _cost_s(self, route: Route, size: int) -> float:
        segment = min(size, self.segment_bytes(route))
        rounds = self._pair_rounds(segment) if route == PAIRS else self._hub_rounds(segment, route.hubs)
        latency_s = self.round_trip_s * ROUND_TRIPS_PER_ROUND
        each_s = sum(latency_s + frames * MESSAGE_S + moved / NETWORK_BYTES_PER_S for frames, moved in rounds)
        return each_s * (size / segment if size else 1)

    def _pair_rounds(self, size: int) -> list[tuple[int, float]]:
        """For each round between nodes: the busiest node's frames, and its bytes in one direction."""
        members, own = max(map(len, self.hubs.members.values())), partners(0, len(self._peers))
        inside = own.levels[: self.pairs.levels_inside_nodes]
        if own.folds_in and self.hubs.leader_of[own.folds_in] == 0:
            inside.append(own.folds_in)
        return [
            (2 * members, members * max(span.size for span in (each.send, each.receive) if span))
            for each in self.pairs.exchanges(0, size, 1)
            if each.peer not in inside
        ]

    def _hub_rounds(self, size: int, count: int) -> list[tuple[int, float]]:
        sums, others = [len(trees) for trees in self.hubs.subtrees.values()], self._nodes - 1
        if not count:
            return [(2 * others, others * max(sums) * size)]
        frames, inward = others + count - 1, max((sum(sums) - min(sums)) / count, max(sums) * (1 - 1 / count))
        return [(frames, inward * size), (frames, others * size / count)]
