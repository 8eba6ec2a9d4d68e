"""The order in which a gang's vectors are added. It depends only on the number of ranks.

The surplus over a power of two is added to neighbours, and the rest is a balanced tree over rank order.
"""

from typing import TypeAlias

Tree: TypeAlias = "int | tuple[Tree, Tree]"


def sum_tree(size: int) -> Tree:
    surplus = size - 2 ** (size.bit_length() - 1)
    trees: list[Tree] = [*((2 * i, 2 * i + 1) for i in range(surplus)), *range(2 * surplus, size)]
    while len(trees) > 1:
        trees = list(zip(trees[::2], trees[1::2], strict=True))
    return trees[0]


def ranks_in(tree: Tree) -> list[int]:
    return [tree] if isinstance(tree, int) else ranks_in(tree[0]) + ranks_in(tree[1])


def additions_in(tree: Tree) -> list[tuple[int, int]]:
    """Pairs of ranks, in order. Each adds the second's vector to the first's."""
    if isinstance(tree, int):
        return []
    lower, upper = tree
    return [*additions_in(lower), *additions_in(upper), (ranks_in(lower)[0], ranks_in(upper)[0])]
