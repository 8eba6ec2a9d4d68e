"""The record of set-up as it is stored. Any text may be a secret, so not even its digest can be read."""

from collections import deque
from collections.abc import Hashable, Iterable
from typing import Any

from xxhash import xxh3_128_hexdigest

from drumline.training.member.carried.marks import may_hold_text
from drumline.training.member.set_up.late_imports import module_in
from drumline.training.member.set_up.record import Node, Pair, Record

LABEL = "the record of set-up"
_KEY = "<sealed key>"  # With its place, it is the step to such an entry.


def masked(record: Record) -> Record | None:
    """What a cluster with another token may know of it. None if that is all."""
    nodes, of_code = list(record.nodes), set[int]()
    for index, node in enumerate(nodes):
        if node.kind == "mapping":
            steps = [(_KEY, at) if _is_text(key) else key for at, key in enumerate(node.edges)]
            nodes[index] = _with_steps(node, steps)
            continue
        of_code.update(at for step, at in node.edges.items() if module_in(step) or str(step).endswith("()"))
        if index and node.kind != "exempt" and index not in of_code and may_hold_text(record.objects[index]):
            nodes[index] = node._replace(summary="sealed", kept=False, values="", inner="")
    return None if nodes == record.nodes else Record(nodes)


def fill_from(first: Record, now: Record) -> list[Pair]:
    """Give a masked record the texts that now lie in the same places. Returns those places."""
    taken: list[Pair] = []
    queue, seen = deque([Pair((), 0, 0, None)]), set()
    while queue:
        pair = queue.popleft()
        if pair.first is None or pair.now is None or pair.first in seen:
            continue
        seen.add(pair.first)
        one, other = first.nodes[pair.first], now.nodes[pair.now]
        if one[:2] != other[:2]:
            continue
        if one.kept is False:
            one = one._replace(summary=other.summary, kept=other.kept, inner=other.inner)
            taken.append(pair)
        keys = {(_KEY, at): key for at, key in enumerate(other.edges) if _is_text(key)}
        steps: list[Any] = list(one.edges)
        first.nodes[pair.first] = one = _with_steps(one, (keys.get(step, step) for step in steps))
        for step, at in one.edges.items():
            is_key = one.kind == "mapping" and _is_text(step)
            queue.append(below := Pair((*pair.path, step), at, other.edges.get(step), pair, is_key))
            taken += [below] * is_key
    return taken


def is_masked(first: Record, index: int | None, partners: dict[int, int]) -> bool:
    """Say whether putting that node back needs a value that could not be opened."""
    needed = [] if index is None else [index]
    for each in needed:
        if each not in partners:
            needed += set(first.nodes[each].edges.values()).difference(needed)
    return any(first.nodes[each].kept is False for each in needed)


def digest(text: str | bytes) -> str:
    return xxh3_128_hexdigest(ascii(text).encode())


def _is_text(key: object) -> bool:
    return type(key) in (str, bytes)


def _with_steps(node: Node, steps: Iterable[Hashable]) -> Node:
    return node._replace(edges=dict(zip(steps, node.edges.values(), strict=True)))
