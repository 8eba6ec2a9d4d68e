"""Where a plan's frames may be cut, given that functions after `repartition(by=)` rely on whole keys."""

from collections import defaultdict
from enum import Flag, auto

from drumline.data.logical import plan as nodes
from drumline.data.logical.lowered import Draw, Materialized, Project
from drumline.data.logical.optimizer import consumers, leaves_alone
from drumline.data.logical.plan import Plan, walk

# The columns whose equal values must stay in one frame. None if they are lost, so that no cut is safe.
WholeKeys = tuple[str, ...] | None


class _Later(Flag):
    """What a node's frames reach before any step cuts them anew."""

    NOTHING = 0
    FUNCTION = auto()
    INDEX = auto()
    DRAW = auto()


def whole_keys(plan: Plan, is_kept: bool) -> dict[Plan, WholeKeys]:
    """For each node's frames. If the result `is_kept`, a later query may give it to a function."""
    order, uses = list(walk(plan)), consumers(plan)
    later = defaultdict(lambda: _Later.NOTHING, {plan: _Later.FUNCTION} if is_kept else {})
    for node in reversed(order):
        # Stored frames become partitions, and all sides of a split must draw by the same ones.
        if _Later.DRAW in later[node] and (uses[node] > 1 or isinstance(node, nodes.WithRowIndex)):
            later[node] |= _Later.FUNCTION
        for child in node.inputs:
            later[child] |= _seen_through(node, later[node])
    keys: dict[Plan, WholeKeys] = {}
    for node in order:
        keys[node] = _keys_after(node, [keys[child] for child in node.inputs])
    # Cutting by keys moves rows, so a row's index or draw would otherwise depend on what follows it.
    return {
        node: keys[node] if _Later.FUNCTION in later[node] or (keys[node] and later[node]) else ()
        for node in order
    }


def _seen_through(node: Plan, later: _Later) -> _Later:
    match node:
        case nodes.MapBatches():
            return _Later.FUNCTION
        case nodes.WithRowIndex():
            return later | _Later.INDEX
        case Draw():
            return later | _Later.DRAW
    return later if isinstance(node, nodes.ByRow | nodes.Concat) else _Later.NOTHING


def _keys_after(node: Plan, before: list[WholeKeys]) -> WholeKeys:
    match node:
        case nodes.Repartition():
            return node.by
        case Materialized():  # Its rows have an order that the user has seen.
            return () if node.result.whole_keys == () else None
        case nodes.Sort() | nodes.Join() | nodes.Aggregate() | nodes.Unique():
            return ()
    if all(keys == () for keys in before):
        return ()
    return before[0] if before[0] and _passes_on(node, before[0]) else None


def _passes_on(node: Plan, keys: tuple[str, ...]) -> bool:
    before, after = node.inputs[0].schema, node.schema
    if not (before and after and all(after.get(key) == before[key] for key in keys)):
        return False
    if isinstance(node, nodes.Select | nodes.WithColumns):
        return leaves_alone(node, keys)
    if isinstance(node, nodes.Reshape):
        return node.method in ("explode", "drop_nulls")
    return isinstance(node, nodes.Filter | Project)
