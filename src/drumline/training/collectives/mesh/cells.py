"""Groups of ranks that merge what they send. Pure.

A cell lies on one node and is a subtree of `sum_tree`, so adding inside it first changes no bit.
"""

from collections.abc import Sequence
from math import isqrt

from drumline.protocol.sum_tree import Tree, additions_in, ranks_in, sum_tree


class Cells:
    def __init__(self, nodes: Sequence[str]) -> None:
        """`nodes` has each rank's."""

        def split(tree: Tree) -> list[range]:
            ranks = ranks_in(tree)
            # With fewer cells than members in one, some members would have nothing to carry.
            fits = len(ranks) <= isqrt(len(nodes)) and len({nodes[rank] for rank in ranks}) == 1
            if isinstance(tree, int) or fits:
                return [range(ranks[0], ranks[-1] + 1)]
            return split(tree[0]) + split(tree[1])

        self.ranks = split(tree := sum_tree(len(nodes)))
        self.of_rank = [cell for cell, ranks in enumerate(self.ranks) for _ in ranks]
        self._additions = additions_in(tree)

    def carrier(self, cell: int, other: int) -> int:
        """The rank of `cell` that carries its traffic with `other`."""
        return self.ranks[cell][other * len(self.ranks[cell]) // len(self.ranks)]

    def additions_inside(self, cell: int) -> list[tuple[int, int]]:
        """As `additions_in` has them, by the members' places in the cell."""
        ranks = self.ranks[cell]
        return [(a - ranks[0], b - ranks[0]) for a, b in self._additions if a in ranks and b in ranks]

    def additions_between(self) -> list[tuple[int, int]]:
        pairs = ((self.of_rank[a], self.of_rank[b]) for a, b in self._additions)
        return [(a, b) for a, b in pairs if a != b]
