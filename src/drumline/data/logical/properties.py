"""How each node's rows are partitioned and ordered. It follows from the plan alone, before anything runs."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace
from enum import Flag, auto
from itertools import takewhile

import polars as pl

from drumline.data.logical import plan as nodes
from drumline.data.logical.expressions import column_names
from drumline.data.logical.lowered import Fence, Materialized, Project, Read
from drumline.data.logical.plan import Plan, walk
from drumline.data.logical.window_nodes import AcrossRows


@dataclass(frozen=True)
class Properties:
    keep_frames: bool = False  # The user chose the frames, so sinks and functions neither merge nor cut them.
    # The columns whose equal values must stay in one frame. None if they are lost, so that no cut is safe.
    whole_keys: tuple[str, ...] | None = ()
    # The order of all rows, across partitions: each column, whether it descends, and whether nulls are last.
    sorted_by: tuple[tuple[str, bool, bool], ...] = ()


class _Later(Flag):
    """What a node's frames reach before any step cuts them anew."""

    NOTHING = 0
    FUNCTION = auto()
    INDEX = auto()


def properties(plan: Plan, is_kept: bool = False) -> dict[Plan, Properties]:
    """For each node of an optimised plan. A result that `is_kept` may reach a function in a later query."""
    order = list(walk(plan))
    later = defaultdict(lambda: _Later.NOTHING, {plan: _Later.FUNCTION} if is_kept else {})
    for node in reversed(order):
        for child in node.inputs:
            later[child] |= _seen_through(node, later[node])
    found: dict[Plan, Properties] = {}
    for node in order:
        found[node] = _after(node, [found[child] for child in node.inputs])
    # Cutting by keys moves rows, so a row's index would otherwise depend on what follows it.
    return {
        node: each
        if _Later.FUNCTION in later[node] or (each.whole_keys and later[node])
        else replace(each, whole_keys=())
        for node, each in found.items()
    }


def _seen_through(node: Plan, later: _Later) -> _Later:
    match node:
        case nodes.MapBatches():
            return _Later.FUNCTION
        case nodes.WithRowIndex():
            return later | _Later.INDEX
    return later if isinstance(node, nodes.ByRow | nodes.Concat | Fence) else _Later.NOTHING


def _after(node: Plan, before: list[Properties]) -> Properties:
    match node:
        case Read():
            return Properties(keep_frames=node.source.fixed_blocks)
        case Materialized():  # Its rows have an order that the user has seen, so no cut may move them.
            kept: Properties = node.result.properties
            return replace(kept, whole_keys=() if kept.whole_keys == () else None)
        case Fence():
            return before[0]
        case nodes.Repartition():
            return Properties(True, node.by, () if node.by else before[0].sorted_by)
        case nodes.Sort():
            return Properties(sorted_by=tuple(zip(node.by, node.descending, node.nulls_last, strict=True)))
        case nodes.Join() | nodes.Aggregate() | nodes.Unique() | AcrossRows():
            return Properties()
    keys = before[0].whole_keys
    if any(each.whole_keys != () for each in before):
        keys = keys if keys and _passes_on(node, keys) else None
    sorted_by = takewhile(lambda key: _passes_on(node, key[:1]), before[0].sorted_by)
    return Properties(any(each.keep_frames for each in before), keys, tuple(sorted_by))


def _passes_on(node: Plan, names: tuple[str, ...]) -> bool:
    """Whether the node's rows keep their order, their frames, and their values in these columns."""
    before, after = node.inputs[0].schema, node.schema
    if not (before and after and all(after.get(name) == before[name] for name in names)):
        return False
    if isinstance(node, nodes.ComputedColumns):
        return leaves_alone(node, names)
    if isinstance(node, nodes.Reshape):
        return node.method in ("explode", "drop_nulls")
    return isinstance(node, nodes.Filter | Project)


def order_depends_on_sizes(plan: Plan) -> bool:
    """Rows come out of a hash shuffle by bucket, and the buckets depend on the columns and rows read."""
    return any(map(shuffles_by_hash, walk(plan)))


def shuffles_by_hash(node: Plan) -> bool:
    is_keyed = isinstance(node, nodes.Repartition) and bool(node.by)
    return is_keyed or isinstance(node, nodes.Aggregate | nodes.Join | nodes.Unique)


def leaves_alone(node: nodes.ComputedColumns, names: Iterable[str]) -> bool:
    """Whether it is known to put no other values under these names."""
    made = expressions_by_output(node)
    return bool(made) and all(
        name not in made or made[name].meta.undo_aliases().meta.eq(pl.col(name)) for name in names
    )


def expressions_by_output(node: nodes.ComputedColumns | nodes.Aggregate) -> dict[str, pl.Expr]:
    """Empty unless each expression is known to make one column, from columns that it names."""
    expressions = node.aggregates if isinstance(node, nodes.Aggregate) else node.expressions
    if node.schema is None or column_names(expressions) is None:
        return {}
    if isinstance(node, nodes.WithColumns):
        rows = nodes.without_rows(node.inputs[0].schema or pl.Schema())
        names = rows.select(expressions).collect_schema().names()
    else:
        names = node.schema.names()[len(node.keys) if isinstance(node, nodes.Aggregate) else 0 :]
    return dict(zip(names, expressions, strict=True)) if len(names) == len(expressions) else {}


def may_widen(node: Plan) -> bool:
    """Whether it computes values of any length, or takes the number of columns past a power of two.

    A long chain of steps that each add a column is thus measured each time that its width doubles.
    """
    if not isinstance(node, nodes.ComputedColumns):
        return False
    before, after = node.inputs[0].schema, node.schema
    if not (before and after) or len(after).bit_length() > len(before).bit_length():
        return True
    made = expressions_by_output(node)
    computed = [name for name, each in made.items() if not each.meta.undo_aliases().meta.is_column()]
    dtypes = (after[name] for name in (computed if made else after))
    return any(dtype in (pl.String, pl.Binary) or dtype.is_nested() for dtype in dtypes)
