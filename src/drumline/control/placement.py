"""Chooses a node for each rank of a gang. Pure: the gang queue says what there is, and acts on the answer."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple


class Candidate(NamedTuple):
    id: str
    host: str
    room: int  # How many of the gang's members fit.


def place(
    workers: int,
    candidates: Sequence[Candidate],
    avoid: Iterable[str],
    avoid_pairs: Iterable[tuple[str, str]],
) -> list[str]:
    """A node for each rank, dealt evenly, or none at all. Nodes to avoid are a last resort."""
    shunned = _shunned({node.id for node in candidates}, avoid, avoid_pairs)
    for usable in [node for node in candidates if node.id not in shunned], candidates:
        chosen: list[Candidate] = []
        rounds = 0
        while usable and len(chosen) < workers:
            rounds += 1
            chosen += usable[: workers - len(chosen)]
            usable = [node for node in usable if node.room > rounds]
        if len(chosen) == workers:
            return [node.id for node in sorted(chosen, key=lambda node: (node.host, node.id))]
    return []


def _shunned(
    usable: Collection[str], avoid: Iterable[str], avoid_pairs: Iterable[tuple[str, str]]
) -> set[str]:
    # Members may find a machine silent before the controller does. That says nothing against their own.
    pairs = [pair for pair in avoid_pairs if pair[0] in usable and pair[1] in usable]
    # A node with a broken link tends to appear in many pairs, so it is the one to leave out.
    blame = Counter(node for pair in pairs for node in pair)
    shunned = set(avoid)
    for pair in pairs:
        if pair[0] != pair[1] and shunned.isdisjoint(pair):
            shunned.add(max(pair, key=lambda node: blame[node]))
    return shunned
