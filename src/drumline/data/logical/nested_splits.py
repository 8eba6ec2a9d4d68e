"""Gives a split or sample other draws than the one that chose its input. See journal/random-split.md."""

import json
from dataclasses import replace
from math import isclose

from drumline.data.files.files import FileSource
from drumline.data.formats.parquet.reader import footer_entries
from drumline.data.kept.source import KeptSource
from drumline.data.logical import plan as nodes
from drumline.data.logical.columns import name_before
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan, walk
from drumline.data.logical.subsets import CheckedKeySplit, KeySplit, Sample
from drumline.errors import PlanError

Drawn = KeySplit | Sample

NOTE = "drumline.splits.1"  # JSON: the seed, keys and bounds of each split that chose a file's rows.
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


def refuse_if_renamed(split: KeySplit) -> None:
    """New draws would move keys that 0.4.0 put on a side, and the same ones give the wrong fractions."""
    node, names = split.inputs[0], split.by
    while not (isinstance(node, KeySplit) and (node.seed, node.by) == (split.seed, names) and _is_part(node)):
        if isinstance(node, Materialized):
            node = node.result.query.pinned.plan
            continue
        side = int(isinstance(node, nodes.Join) and node.how == "right")
        before = [name_before(node, side, name) for name in names] if node.inputs else [None]
        if None in before:
            return
        node, names = node.inputs[side], tuple(filter(None, before))
    if names != split.by and not _nesting(split)[0]:
        raise PlanError(
            f"random_split: these keys are one side of an earlier split by {list(names)} with the same seed, "
            "so the parts would not have the fractions that were asked for. Pass another seed=."
        )


def _is_part(side: KeySplit) -> bool:
    return side.high - side.low < 1


def footer_notes(plan: Plan) -> dict[str, str]:
    """For the files that the plan's rows are written to, since a plan that reads them shows no split."""
    splits: dict[tuple[int, tuple[str, ...]], set[tuple[float, float]]] = {}
    for node in _upstream(plan, None):
        if isinstance(node, KeySplit):
            splits.setdefault((node.seed, node.by), set()).add((node.low, node.high))
    sides = [
        (seed, by, sorted(bounds))
        for (seed, by), bounds in splits.items()
        if plan.schema is None or plan.schema.keys() >= set(by)
        if _nesting(KeySplit((plan,), by, 0, 1, seed))[0]
    ]
    return {NOTE: json.dumps(sides)} if sides else {}


def refuse_if_read_back(split: KeySplit) -> None:
    """Only if all sampled files are of one side: several sides, or new rows beside one, split as before."""
    paths, sides = list[str](), set[str]()
    for node in _upstream(split.inputs[0], split.by):
        if node.inputs or isinstance(node, Materialized):
            continue
        if (notes := _notes_read_by(node)) is None:
            return
        for path, note in notes.items():
            noted = json.loads(note)
            if not (bounds := [each for *key, each in noted if key == [split.seed, list(split.by)]]):
                return
            paths.append(path)
            sides.add(str(bounds))
    if len(sides) == 1:
        raise PlanError(
            f"random_split: the keys of {paths[0]} are one side of an earlier split with the same seed, so "
            "the parts would not have the fractions that were asked for. Pass another seed=."
        )


def _notes_read_by(node: Plan) -> dict[str, str | bytes] | None:
    """By sampled file or kept name. None for other rows."""
    source = node.source if isinstance(node, nodes.Scan) else None
    if isinstance(source, KeptSource):
        return {source.label: source.notes.get(NOTE, "[]")}
    if not (isinstance(source, FileSource) and source.is_columnar):
        return None
    notes = dict(footer_entries(source.storage, source.sampled_files, NOTE))
    return {file.path: notes.get(file.path, b"[]") for file in source.sampled_files}


def _upstream(plan: Plan, by: tuple[str, ...] | None) -> list[Plan]:
    """The nodes that chose the plan's keys, or with None all that lead to it, also through `materialize`."""
    found, pending = {plan: None}, [plan]
    while pending:
        node = pending.pop()
        inputs = node.inputs if by is None and node.inputs else _choosers(node, by or ())
        pending += [each for each in inputs if each not in found]
        found |= dict.fromkeys(inputs)
    return list(found)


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
