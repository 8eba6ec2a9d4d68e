"""Many teams are split into districts, each with hubs of its own. Pure. See journal/districts.md.

A hub takes and answers its messages one after another. A district's hub has few teams to serve, and
exchanges their sum with one hub of each other district.
"""

from collections.abc import Sequence

from drumline.protocol.sum_tree import Tree, ranks_in, sum_tree

COUNTS = 4, 8
HOP_MESSAGES = 24  # A hub deals with so many in the time that the way to another district takes.
FEWEST_HUBS = 2  # For each district.


def districts_of(teams: Sequence[Sequence[int]], hubs: int) -> tuple[int, ...]:
    """Each team's district. They follow `sum_tree`, so that a district has few partial sums to send."""

    def messages(count: int) -> float:
        return len(teams) / count + (count - 1 + HOP_MESSAGES) * (count > 1)

    def first_ranks_in(tree: Tree) -> set[int]:
        return first_ranks.intersection(ranks_in(tree))

    count = min((1, *(each for each in COUNTS if each * FEWEST_HUBS <= hubs)), key=messages)
    first_ranks, trees = {ranks[0] for ranks in teams}, [sum_tree(sum(map(len, teams)))]
    while len(trees) < count:
        index = trees.index(largest := max(trees, key=lambda tree: len(first_ranks_in(tree))))
        assert not isinstance(largest, int)
        trees[index : index + 1] = filter(first_ranks_in, largest)
    by_rank = {rank: district for district, tree in enumerate(trees) for rank in first_ranks_in(tree)}
    return tuple(by_rank[ranks[0]] for ranks in teams)
