"""A small all-reduce in one round trip, for networks on which a round costs more than many messages. Pure.

The ranks of a node form teams. Each team's leader adds up its members' vectors and sends one slice to
each hub, which adds up all teams' and answers. The sums follow the tree of schedule.py, so no bit changes.
"""

from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

from drumline.training.collectives.connect import Peer

HUBS = 4
# Hubs send to each other before they read, so a slice must fit in a socket's buffers.
SLICE_BYTES = 32 * 2**10
SHARED_BYTES = 64 * 2**10  # The most of all ranks' objects that a hub passes on to every team.
# What a hub spends on one team, for a slice in and a slice out.
TEAM_COST_S = 25e-6
FEWEST_HOSTS = 8

Tree: TypeAlias = "int | tuple[Tree, Tree]"


class Hubs(NamedTuple):
    teams: dict[int, Tree]  # By leader, which is the lowest rank.
    leaders: Tree
    hubs: list[int]
    hosts: int

    def leader_of(self, rank: int) -> int:
        return max(leader for leader in self.teams if leader <= rank)

    def partners(self, rank: int) -> set[int]:
        if rank not in self.teams:
            return {self.leader_of(rank)}
        return {*ranks_in(self.teams[rank]), *(self.teams if rank in self.hubs else self.hubs)} - {rank}

    def pay_off(self, round_trip_s: float) -> bool:
        """Pairwise exchanges take half a round trip for each doubling of the hosts."""
        saved_s = round_trip_s * ((self.hosts - 1).bit_length() / 2 - 1)
        return saved_s > TEAM_COST_S * len(self.teams)

    def slices(self, count: int, size: int) -> dict[int, slice]:
        """By hub. The first takes part in every call, and so sees any that do not match."""
        hubs = self.hubs[: max(1, -(-size * 3 // (2 * SLICE_BYTES)))]
        return {
            hub: slice(count * i // len(hubs), count * (i + 1) // len(hubs)) for i, hub in enumerate(hubs)
        }


def ranks_in(tree: Tree) -> list[int]:
    return [tree] if isinstance(tree, int) else ranks_in(tree[0]) + ranks_in(tree[1])


def _order_of_sums(size: int) -> Tree:
    surplus = size - 2 ** (size.bit_length() - 1)
    trees: list[Tree] = [*((2 * i, 2 * i + 1) for i in range(surplus)), *range(2 * surplus, size)]
    while len(trees) > 1:
        trees = list(zip(trees[::2], trees[1::2], strict=True))
    return trees[0]


def arrange(peers: Sequence[Peer]) -> Hubs | None:
    """None if the gang is on too few hosts to save a round."""
    if (hosts := len({peer.host for peer in peers})) < FEWEST_HOSTS:
        return None
    teams: dict[int, Tree] = {}

    def replace_teams(tree: Tree) -> Tree:
        ranks = ranks_in(tree)
        if isinstance(tree, int) or len({peers[rank].node for rank in ranks}) == 1:
            teams[ranks[0]] = tree
            return ranks[0]
        return replace_teams(tree[0]), replace_teams(tree[1])

    leaders = replace_teams(_order_of_sums(len(peers)))
    one_on_each_host = {peers[leader].host: leader for leader in reversed(teams)}
    return Hubs(teams, leaders, sorted(one_on_each_host.values())[:HUBS], hosts)
