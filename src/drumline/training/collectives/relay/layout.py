"""Which relays there are, which of them are hubs, and where a vector's slices go. Pure."""

from collections import Counter
from collections.abc import Sequence
from functools import lru_cache
from typing import Literal, NamedTuple

from msgspec import Struct

from drumline.rpc.sockets import split_address
from drumline.training.collectives.connect import Peer
from drumline.training.collectives.relay.districts import districts_of

# Every relay has a link to every hub, so this keeps the links from growing with the square of the nodes.
# With more, long vectors also lost packets, and took longer.
MOST_HUBS = 24
HUBS_ON_FEW_HOSTS = 4
# Each further hub is one more machine that all must wait for, which outweighs the bytes of a small slice.
LEAST_SLICE_BYTES = 12 * 2**10
# Up to these, each team sends its whole sum to every other, which saves the way back.
MOST_TEAMS_ALL_TO_ALL, MOST_BYTES_ALL_TO_ALL = 8, 512 * 2**10
# From here on the links are the limit, and the slices are finer, so that adding overlaps sending.
LONG_BYTES, LONG_POSTS_PER_HUB = 2**20, 2

# The replica that leads speaks for its team. One that counts contributes too. One that follows only compares.
Standing = Literal["leads", "counts", "follows"]


class RelayPeer(Struct, frozen=True):
    address: str
    team: int
    standing: Standing = "leads"


class Layout(Struct, frozen=True):
    """A relay's id is never reused. Within a generation, the teams and the number of posts stay the same."""

    teams: tuple[tuple[int, ...], ...]  # Each one's ranks, in order.
    relays: dict[int, RelayPeer]
    hubs: list[list[int]]  # For each post, the relays that hold it.
    version: int = 0
    districts: tuple[int, ...] = ()  # Each team's.

    @property
    def district_count(self) -> int:
        return max(self.districts, default=0) + 1

    def partners(self, relay: int) -> set[int]:
        hubs = {hub for holders in self.hubs for hub in holders}
        own = self.relays if relay in hubs else self.replicas_of(self.relays[relay].team)
        return hubs.union(own) - {relay}

    def holders(self, post: int) -> list[int]:
        """The districts take the first posts in turn. After those come the posts of long vectors."""
        return self.hubs[post % len(self.hubs)]

    def replicas_of(self, team: int) -> list[int]:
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
    """One replica of each team. `addresses` are their relays', in the order of `teams_of`."""
    teams, hosts = teams_of(peers), len({peer.host for peer in peers})
    posts = min(len(teams), MOST_HUBS, max(hosts, HUBS_ON_FEW_HOSTS))
    relays = {team: RelayPeer(address, team) for team, address in enumerate(addresses)}
    return Layout(teams, relays, [[team] for team in range(posts)], 0, districts_of(teams, posts))


class Route(NamedTuple):
    """Every route has its district's first post, so hubs see unmatched calls. No route changes a bit."""

    slices: dict[int, tuple[int, int]]  # Their starts and ends, by post, in one team's order of sending.
    answers: int  # How many make a result.
    is_all_to_all: bool = False  # Then post `p` gets the whole vector, and answers only team `p`.


@lru_cache(256)
def route_for(
    size: int, width: int, team: int, teams: int, hubs: int, district: int = 0, districts: int = 1
) -> Route:
    def cut(first: int, count: int, in_round: int) -> dict[int, tuple[int, int]]:
        """Each team begins a round with another slice, so that they do not all send to one hub at once."""
        bounds = [size // width * index // count * width for index in range(count + 1)]
        order = (index - index % in_round + (index + team + 1) % in_round for index in range(count))
        return {first + index: (bounds[index], bounds[index + 1]) for index in order}

    is_small = teams <= min(hubs, MOST_TEAMS_ALL_TO_ALL) and districts == 1
    if is_small and (teams - 2) * size <= MOST_BYTES_ALL_TO_ALL:
        return Route({post % teams: (0, size) for post in range(team + 1, team + 1 + teams)}, 1, True)
    if size >= LONG_BYTES:
        slices = {district: (0, 0)} | cut(hubs, LONG_POSTS_PER_HUB * hubs, hubs)
    else:
        count = min(hubs // districts, max(size // LEAST_SLICE_BYTES, 1))
        slices = {index * districts + district: bounds for index, bounds in cut(0, count, count).items()}
    return Route(slices, len(slices))
