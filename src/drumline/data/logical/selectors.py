"""Writes an expression out for each column that it makes, so that added columns cannot change it."""

import itertools
import json
import re
from collections.abc import Callable, Sequence
from contextlib import suppress

import polars as pl

from drumline.data.logical.determinism import RefusedError
from drumline.data.logical.expressions import with_operands
from drumline.data.logical.plan import without_rows
from drumline.data.logical.trees import (
    Tree,
    deep_recursion,
    from_deep_tree,
    readable_tree,
    rewrite,
    tagged,
    to_tree,
)

_SEVERAL = re.compile(r'\{"(?:Selector|SelectFields)":')
_PREFIX = "__drumline_output_"
_FURTHER_ROLES = {"Gather": ["expr", "idx"], "Slice": ["input", "offset", "length"], "Rolling": ["function"]}

Visit = Callable[[Tree, Callable[[Tree], Tree]], Tree]


def with_inputs(node: Tree, change: Callable[[Tree], Tree]) -> Tree:
    """As `with_operands`, but also for aggregates, windows and functions that are not row-wise."""
    match node:
        case {"Agg": aggregate}:
            name, body = tagged(aggregate)
            if isinstance(body, list):
                return {"Agg": {name: [change(body[0]), *body[1:]]}}
            changed = body | {"input": change(body["input"])} if "input" in body else change(body)
            return {"Agg": {name: changed}}
        case {"Filter": body}:
            return {"Filter": {role: change(each) for role, each in body.items()}}
        case {"Function": call}:
            return {"Function": call | {"input": list(map(change, call["input"]))}}
        case {"SortBy": sort}:
            return {"SortBy": sort | {"expr": change(sort["expr"]), "by": list(map(change, sort["by"]))}}
        case {"Over": {"function": function, "partition_by": keys, "order_by": order} as window}:
            changed = {"function": change(function), "partition_by": list(map(change, keys))}
            return {"Over": window | changed | {"order_by": order and [change(order[0]), order[1]]}}
    return with_operands(node, change)


def with_children(node: Tree, change: Callable[[Tree], Tree]) -> Tree:
    """Leaves out what is evaluated within one row's list or struct."""
    kind, body = tagged(node)
    if kind in ("Sort", "Gather", "Slice", "Explode"):
        role = "expr" if "expr" in body else "input"
        return {kind: body | {role: change(body[role])}}
    return with_inputs(node, change)


def with_all_children(node: Tree, change: Callable[[Tree], Tree]) -> Tree:
    """Also the places and bounds that choose rows, and the inputs of a function or a rolling window."""
    kind, body = tagged(node)
    if kind == "AnonymousFunction":
        return {kind: body | {"input": list(map(change, body["input"]))}}
    if kind == "Eval" or kind in _FURTHER_ROLES:
        return {kind: body | {role: change(body[role]) for role in _FURTHER_ROLES.get(kind, ["expr"])}}
    return with_children(node, change)


def by_output(
    expression: pl.Expr, schema: pl.Schema | None, keys: Sequence[str] = (), visit: Visit = with_inputs
) -> list[Tree]:
    """Trees with no selector and no `name.keep()`, also for a `group_by(keys)`. Raises `RefusedError`."""
    text = expression.meta.serialize(format="json")
    if (tree := readable_tree(expression)) is None:
        raise RefusedError("Polars cannot rewrite it with a NaN or infinity in it. Compute it in two steps.")
    trees = [tree]
    if '{"Selector":' in text or (schema is not None and has_several(tree)):
        if schema is None:
            raise RefusedError(
                "beside a window or aggregate, the columns that it stands for must be known before "
                "map_batches has run. Name each one, or pass schema= to map_batches."
            )
        named = zip(expanded(tree, schema, keys, visit), output_names(tree, schema, keys), strict=True)
        trees = [{"Alias": [each, name]} for each, name in named]
    return [rewrite(each, with_kept_name) for each in trees]


def columns_of(expression: pl.Expr, schema: pl.Schema, keys: Sequence[str] = ()) -> list[pl.Expr]:
    """An expression for each column that it makes, where that can be worked out, and otherwise itself."""
    if _SEVERAL.search(expression.meta.serialize(format="json")):
        with suppress(RefusedError, RecursionError, pl.exceptions.PolarsError, ValueError), deep_recursion():
            return list(map(from_deep_tree, by_output(expression, schema, keys, with_all_children)))
    return [expression]


def expanded(
    node: Tree, schema: pl.Schema, keys: Sequence[str] = (), visit: Visit = with_inputs
) -> list[Tree]:
    """A tree for each of the node's outputs. Raises `RefusedError`."""
    if not has_several(node):
        return [node]
    kind, body = tagged(node)
    try:
        names = output_names(node, schema, keys)
    except pl.exceptions.DuplicateError:  # An operand's outputs may share a name, as those of `1 + all()` do.
        if visit is not with_all_children:  # Saved runs were planned without expanding those.
            raise
        numbers = map(str, itertools.count())
        names = _names_of(from_deep_tree(node).name.map(lambda _: next(numbers)), schema, keys)
    match node:
        case {"Selector": _}:
            return [{"Column": name} for name in names]
        case {"Function": {"input": [records], "function": {"StructExpr": {"SelectFields": _}}}}:
            return [
                to_tree(from_deep_tree(each).struct.field(name))
                for each in expanded(records, schema, keys, visit)
                for name in output_names({kind: body | {"input": [each]}}, schema, keys)
            ]
    inputs: list[Tree] = []
    visit(node, inputs.append)
    choices = [expanded(each, schema, keys, visit) for each in inputs]

    def output(at: int) -> Tree:
        chosen = (each[at % len(each)] for each in choices)
        return visit(node, lambda _: next(chosen))

    if len(names) == 1 and kind in ("Function", "AnonymousFunction") and inputs:  # Such as `sum_horizontal`.
        trees = [{kind: body | {"input": [tree for each in choices for tree in each]}}]
    else:
        is_paired = all(len(each) in (1, len(names)) for each in choices)
        trees = list(map(output, range(len(names)))) if is_paired else [node]
    if has_several(trees):
        raise RefusedError("it is not clear which columns go together. Write one expression for each.")
    return trees


def has_several(node: Tree) -> bool:
    """Whether a selector, or a choice of a struct's fields, may have it stand for several columns."""
    return bool(_SEVERAL.search(json.dumps(node)))


def output_names(node: Tree, schema: pl.Schema, keys: Sequence[str] = ()) -> list[str]:
    return _names_of(from_deep_tree(node), schema, keys)


def _names_of(expression: pl.Expr, schema: pl.Schema, keys: Sequence[str]) -> list[str]:
    rows = without_rows(schema)
    if not keys:
        return rows.select(expression).collect_schema().names()
    # Within `agg`, most selectors leave the keys out. The prefix lets one name a key.
    names = rows.group_by(keys).agg(expression.name.prefix(_PREFIX)).collect_schema().names()
    return [name.removeprefix(_PREFIX) for name in names[len(keys) :]]


def with_kept_name(node: Tree) -> Tree:
    if node.keys() == {"KeepName"} and (roots := from_deep_tree(node["KeepName"]).meta.root_names()):
        return {"Alias": [node["KeepName"], roots[0]]}
    return node
