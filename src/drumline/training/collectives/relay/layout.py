"""Which relays there are, which of them are hubs, and where a vector's slices go. Pure."""

import heapq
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
# From here on the links are the limit, and the slices are finer, so that spare hubs can take their share.
LONG_BYTES, LONG_POSTS_PER_HUB = 2**20, 2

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
    spares: tuple[int, ...] = ()  # Of the relays without a team, those that are ready to hold posts.

    def partners(self, relay: int) -> set[int]:
        copies, team = (
            {id for id, peer in self.relays.items() if peer.team is not None},
            self.relays[relay].team,
        )
        hubs = {hub for holders in self.hubs for hub in holders} | (self.relays.keys() - copies)
        own = set() if team is None else hubs | set(self.copies_of(team))
        return (own | copies if relay in hubs else own) - {relay}

    def holders(self) -> list[list[int]]:
        """`hubs`, and after them the posts of long vectors. Each goes to the least busy machine."""
        teams, posts, dealt = len(self.teams), LONG_POSTS_PER_HUB * len(self.hubs), []
        # In posts. A team's machine also carries its own vector, less the slices that it adds itself.
        own, step = posts / teams, (teams - 2) / teams
        loads = [(1.0, 1.0, [spare]) for spare in self.spares]
        loads += [(own + step, step, holders) for holders in self.hubs]
        heapq.heapify(
            heap := [(load, place, step, holders) for place, (load, step, holders) in enumerate(loads)]
        )
        for _ in range(posts):
            load, place, step, holders = heap[0]
            heapq.heapreplace(heap, (load + step, place, step, holders))
            dealt.append(holders)
        return self.hubs + dealt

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
    """Every route has post 0, so its hub sees it if ranks make unmatched calls. No route changes a bit."""

    slices: dict[int, tuple[int, int]]  # Their starts and ends, by post, in one team's order of sending.
    answers: int  # How many make a result.
    is_all_to_all: bool = False  # Then post `p` gets the whole vector, and answers only team `p`.


@lru_cache(256)
def route_for(size: int, width: int, team: int, teams: int, hubs: int) -> Route:
    def cut(first: int, count: int, in_round: int) -> dict[int, tuple[int, int]]:
        """Each team begins a round with another slice, so that they do not all send to one hub at once."""
        bounds = [size // width * index // count * width for index in range(count + 1)]
        order = (index - index % in_round + (index + team + 1) % in_round for index in range(count))
        return {first + index: (bounds[index], bounds[index + 1]) for index in order}

    if teams <= min(hubs, MOST_TEAMS_ALL_TO_ALL) and (teams - 2) * size <= MOST_BYTES_ALL_TO_ALL:
        return Route({post % teams: (0, size) for post in range(team + 1, team + 1 + teams)}, 1, True)
    if size >= LONG_BYTES:  # Post 0 never moves to a spare hub, so its slice is empty.
        slices = {0: (0, 0)} | cut(hubs, LONG_POSTS_PER_HUB * hubs, hubs)
    else:
        slices = cut(0, count := min(hubs, max(size // LEAST_SLICE_BYTES, 1)), count)
    return Route(slices, len(slices))
