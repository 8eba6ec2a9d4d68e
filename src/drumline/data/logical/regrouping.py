"""Follows the keys of a `repartition(by=)` to the next `map_batches`, which must see each key whole."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial

from drumline.data.logical import plan as nodes
from drumline.data.logical.columns import name_after
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan
from drumline.data.logical.window_nodes import AcrossRows, Totals
from drumline.errors import PlanError


@dataclass(frozen=True)
class Grouping:
    """A `repartition(by=)` that no function has used yet."""

    partitions: int | None
    by: tuple[str, ...] | None  # Under their present names. None once one is no longer a column.
    is_recut: bool = False  # A step has moved the rows since.
    # Release 0.4.0 repeated such a repartition in the plan itself, where saved runs' fingerprints have it.
    is_in_plan: bool = True
    is_stored: bool = False  # Its rows were materialized, and may serve functions that need no whole keys.
    is_sorted: bool = False


def map_batches(plan: Plan, node: Callable[..., nodes.MapBatches]) -> Plan:
    """Builds the function's node. If a step since `repartition(by=)` cut the frames anew, it is repeated."""
    if not (moved := [each for each in pending_groupings(plan) if each.is_recut]):
        return node((plan,))
    first, node = moved[0], partial(node, follows_sort=_has_sorted_rows(plan))
    if first.is_in_plan:
        if first.by is None:
            raise PlanError(
                "map_batches: a sort, join, window, unique or concat has moved the rows since "
                "repartition(by=), and its keys are no longer columns. Put repartition(by=) just before "
                "map_batches."
            )
        plan = nodes.Repartition((plan,), first.partitions, first.by, is_repeat=True)
    has_rivals = any(other.by is not None and not set(other.by) >= set(first.by or ()) for other in moved)
    if first.by is None or has_rivals or (first.is_stored and first.is_sorted):
        return node((plan,), regroups=(1, ()))  # Only one block keeps all keys whole, and the order too.
    return node((plan,), regroups=None if first.is_in_plan else (first.partitions, first.by))


def _has_sorted_rows(plan: Plan) -> bool:
    pending, seen = [plan], set[Plan]()
    while pending:
        node = pending.pop()
        was_sorted = isinstance(node, Materialized) and node.result.properties.sorted_by
        if was_sorted or isinstance(node, nodes.Sort):
            return True
        if node not in seen and not isinstance(node, nodes.Join):
            seen.add(node)
            pending += _carriers(node)
    return False


def pending_groupings(plan: Plan) -> tuple[Grouping, ...]:
    found: dict[Plan, tuple[Grouping, ...]] = {}
    pending = [plan]
    while pending:
        if missing := [child for child in _carriers(pending[-1]) if child not in found]:
            pending += missing
        else:
            node = pending.pop()
            found[node] = tuple(dict.fromkeys(_after(node, [found[child] for child in _carriers(node)])))
    return found[plan]


def _carriers(node: Plan) -> tuple[Plan, ...]:
    """The inputs whose rows the node passes on."""
    match node:
        case nodes.Repartition() | nodes.MapBatches() | nodes.Aggregate() | Totals():
            return ()
        case nodes.Join(how="semi" | "anti") | AcrossRows():
            return node.inputs[:1]
    return node.inputs


def _after(node: Plan, before: Sequence[tuple[Grouping, ...]]) -> list[Grouping]:
    if isinstance(node, nodes.Repartition) and node.by:
        return [Grouping(node.partitions, node.by)]
    if isinstance(node, Materialized):
        return [replace(each, is_in_plan=False, is_stored=True) for each in node.result.groupings]
    recuts = isinstance(node, nodes.Sort | nodes.Join | nodes.Unique | nodes.Concat | AcrossRows)
    after, sorts = [], isinstance(node, nodes.Sort)
    for side, groupings in enumerate(before):
        for each in groupings:
            names = list(map(partial(name_after, node, side), each.by or ()))
            by = tuple(name for name in names if name is not None) if all(names) else ()
            is_in_plan = each.is_in_plan and not (side and isinstance(node, nodes.Join))
            # A function cannot go by a column that was dropped, but it may compute a key again.
            is_computed = each.by is None or any(name.startswith("__key_") for name in each.by)
            if by or is_in_plan or is_computed:
                moves = {"is_recut": each.is_recut or recuts, "is_sorted": each.is_sorted or sorts}
                after.append(replace(each, by=by or None, is_in_plan=is_in_plan, **moves))
    return after
