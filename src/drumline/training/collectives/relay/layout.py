"""Which relays there are, which of them are hubs, and where a vector's slices go. Pure."""

from collections import Counter
from collections.abc import Sequence
from functools import lru_cache
from typing import Literal, NamedTuple

from msgspec import Struct

from drumline.rpc.sockets import split_address
from drumline.training.collectives.connect import Peer

# Every relay has a link to every hub, so this keeps the links from growing with the square of the nodes.
# With more, long vectors also lost packets, and took longer.
MOST_HUBS = 24
HUBS_ON_FEW_HOSTS = 4
# Each further hub is one more machine that all must wait for, which outweighs the bytes of a small slice.
LEAST_SLICE_BYTES = 12 * 2**10
# Up to these, each team sends its whole sum to every other, which saves the way back.
MOST_TEAMS_ALL_TO_ALL, MOST_BYTES_ALL_TO_ALL = 8, 512 * 2**10

# The copy that leads speaks for its team. One that counts contributes too. One that follows only compares.
Standing = Literal["leads", "counts", "follows"]


class RelayPeer(Struct, frozen=True):
    address: str
    team: int | None  # None if it is only a hub.
    standing: Standing = "leads"


class Layout(Struct, frozen=True):
    """A relay's id is never reused. Within a generation, the teams and the number of posts stay the same."""

    teams: tuple[tuple[int, ...], ...]  # Each one's ranks, in order.
    relays: dict[int, RelayPeer]
    hubs: list[list[int]]  # For each post, the relays that hold it.
    version: int = 0

    def partners(self, relay: int) -> set[int]:
        hubs, team = {hub for holders in self.hubs for hub in holders}, self.relays[relay].team
        copies = {id for id, peer in self.relays.items() if peer.team is not None}
        own = set() if team is None else hubs | set(self.copies_of(team))
        return (own | copies if relay in hubs else own) - {relay}

    def copies_of(self, team: int) -> list[int]:
        return [id for id, peer in self.relays.items() if peer.team == team]


def spans_machines(peers: Sequence[Peer]) -> bool:
    """A container or a network namespace counts as a machine."""
    return len({(peer.host, split_address(peer.address)[0]) for peer in peers}) > 1


def teams_of(peers: Sequence[Peer]) -> tuple[tuple[int, ...], ...]:
    """The first teams get the posts. Placement gives the lowest ranks to the most central machines, and hubs
    on one host would share its link."""
    by_node: dict[str, list[int]] = {}
    for rank, peer in enumerate(peers):
        by_node.setdefault(peer.node, []).append(rank)
    seen: Counter[str] = Counter()
    turns = {}
    for ranks in by_node.values():
        seen[peers[ranks[0]].host] += 1
        turns[tuple(ranks)] = seen[peers[ranks[0]].host]
    return tuple(sorted(turns, key=turns.__getitem__))


def first_layout(peers: Sequence[Peer], addresses: Sequence[str]) -> Layout:
    """One copy of each team. `addresses` are their relays', in the order of `teams_of`."""
    teams, hosts = teams_of(peers), len({peer.host for peer in peers})
    posts = min(len(teams), MOST_HUBS, max(hosts, HUBS_ON_FEW_HOSTS))
    relays = {team: RelayPeer(address, team) for team, address in enumerate(addresses)}
    return Layout(teams, relays, [[team] for team in range(posts)])


class Route(NamedTuple):
    """Post `p` adds slice `p % slices`, and answers the teams whose number modulo `groups` is `p // slices`.

    Every route has post 0, so its hub sees it if ranks make unmatched calls. A route never changes a bit.
    """

    slices: int
    groups: int

    def bounds(self, size: int, width: int) -> list[int]:
        return [size // width * index // self.slices * width for index in range(self.slices + 1)]


@lru_cache(256)
def route_for(size: int, teams: int, posts: int) -> Route:
    if teams <= min(posts, MOST_TEAMS_ALL_TO_ALL) and (teams - 2) * size <= MOST_BYTES_ALL_TO_ALL:
        return Route(1, teams)
    return Route(min(posts, max(size // LEAST_SLICE_BYTES, 1)), 1)
