"""Gives a split or sample other draws than the one that chose its input. See journal/random-split.md."""

from dataclasses import replace
from math import isclose

from drumline.data.logical import plan as nodes
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan, walk
from drumline.data.logical.subsets import CheckedKeySplit, KeySplit, Sample

Drawn = nodes.RandomSplit | KeySplit | Sample

_SEED_STEP = 0xD1B54A32D192ED03  # Far from any seed that a program would choose.


def with_own_draws(given: Plan, node: Plan) -> Plan:
    """`node` stands for `given`, which is of the plan as the program built it."""
    if not (isinstance(given, Drawn) and isinstance(node, Drawn)):
        return node
    depth, is_rejoined = _nesting(given)
    seed = node.seed + depth * _SEED_STEP
    if isinstance(node, KeySplit) and not is_rejoined:
        return CheckedKeySplit(node.inputs, node.by, node.low, node.high, seed)
    return replace(node, seed=seed) if depth else node


def _nesting(split: Drawn) -> tuple[int, bool]:
    """How many splits like it its rows came through, and whether all sides of one were put together again."""
    by = split.by if isinstance(split, KeySplit) else ()
    depths: dict[Plan, int] = {}
    is_rejoined, pending = False, [split.inputs[0]]
    while pending:
        sources = _choosers(node := pending[-1], by)
        if missing := [each for each in sources if each not in depths]:
            pending += missing
            continue
        depths[node] = max((depths[each] for each in sources), default=0) + _is_like(node, split)
        if by and isinstance(node, nodes.Concat) and depths[node]:
            sides = {
                (each.low, each.high)
                for each in walk(node)
                if isinstance(each, KeySplit) and depths.get(each) == depths[node] and _is_like(each, split)
            }
            if isclose(sum(high - low for low, high in sides), 1):
                depths[node], is_rejoined = depths[node] - 1, True
        pending.pop()
    return depths[split.inputs[0]], is_rejoined


def _is_like(node: Plan, split: Drawn) -> bool:
    if not isinstance(node, Drawn) or (type(node), node.seed) != (type(split), split.seed):
        return False
    return getattr(node, "by", None) == getattr(split, "by", None)


def _choosers(node: Plan, by: tuple[str, ...]) -> tuple[Plan, ...]:
    """The inputs that decide which rows the node has, or with `by` which of those keys."""
    match node:
        case Materialized():
            return (node.result.query.pinned.plan,)
        case nodes.Join(how="right"):
            return node.inputs[1:]
        case nodes.Join(how="inner" | "semi" | "anti") if by and set(by) <= set(node.right_on):
            return node.inputs
        case nodes.Join(inputs=(left, _), how="inner") if by and left.schema is not None:
            return (
                node.inputs
                if any(name not in left.schema and name in (node.schema or ()) for name in by)
                else (left,)
            )
        case nodes.Concat():
            return node.inputs
    return node.inputs[:1]
