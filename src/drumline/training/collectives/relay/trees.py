"""The additions of `sum_tree`, shared between a team's relay and the hubs. Pure."""

from collections.abc import Sequence
from typing import NamedTuple

from drumline.protocol.sum_tree import Tree, ranks_in, sum_tree

Name = tuple[int, int]  # A subtree's first and last rank.


class Join(NamedTuple):
    """What a subtree's sum is added to."""

    sibling: Name
    parent: Name
    is_lower: bool


class Trees:
    """A team whose ranks are not one subtree sends a partial sum for each of its subtrees."""

    def __init__(self, teams: Sequence[Sequence[int]]) -> None:
        self._team_of = {rank: team for team, ranks in enumerate(teams) for rank in ranks}
        self.subtrees: list[list[Tree]] = [[] for _ in teams]
        self.names: list[list[Name]] = [[] for _ in teams]
        self.joins: dict[Name, Join] = {}
        self.root = self._cut(sum_tree(len(self._team_of)))

    def _cut(self, tree: Tree) -> Name:
        ranks = ranks_in(tree)
        name, teams = (ranks[0], ranks[-1]), {self._team_of[rank] for rank in ranks}
        if isinstance(tree, int) or len(teams) == 1:
            self.subtrees[team := teams.pop()].append(tree)
            self.names[team].append(name)
        else:
            lower, upper = map(self._cut, tree)
            self.joins |= {lower: Join(upper, name, True), upper: Join(lower, name, False)}
        return name
