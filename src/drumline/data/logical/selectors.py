"""Writes an expression out for each column that it makes, so that added columns cannot change it."""

import json
import re
from collections.abc import Callable, Sequence
from contextlib import suppress

import polars as pl

from drumline.data.logical.determinism import RefusedError, check_rewritable
from drumline.data.logical.expressions import with_operands
from drumline.data.logical.plan import without_rows
from drumline.data.logical.trees import Tree, from_deep_tree, from_tree, rewrite, tagged, to_tree

_SEVERAL = re.compile(r'\{"(?:Selector|SelectFields)":')
_PREFIX = "__drumline_output_"


def by_output(expression: pl.Expr, schema: pl.Schema | None, keys: Sequence[str] = ()) -> list[Tree]:
    """Trees with no selector and no `name.keep()`, also for a `group_by(keys)`. Raises `RefusedError`."""
    check_rewritable(text := expression.meta.serialize(format="json"))
    trees = [tree := json.loads(text)]
    try:
        from_tree(tree)
    except pl.exceptions.ComputeError:
        raise RefusedError(
            "it is nested too deeply for Polars to rewrite. Compute it in two steps."
        ) from None
    if '{"Selector":' in text or (schema is not None and has_several(tree)):
        if schema is None:
            raise RefusedError(
                "beside a window or aggregate, the columns that it stands for must be known before "
                "map_batches has run. Name each one, or pass schema= to map_batches."
            )
        named = zip(expanded(tree, schema, keys), output_names(tree, schema, keys), strict=True)
        trees = [{"Alias": [each, name]} for each, name in named]
    return [rewrite(each, with_kept_name) for each in trees]


def columns_of(expression: pl.Expr, schema: pl.Schema, keys: Sequence[str] = ()) -> list[pl.Expr]:
    """An expression for each column that it makes, where that can be worked out, and otherwise itself."""
    if _SEVERAL.search(expression.meta.serialize(format="json")):
        with suppress(RefusedError, RecursionError, pl.exceptions.PolarsError, ValueError):
            return list(map(from_tree, by_output(expression, schema, keys)))
    return [expression]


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


def expanded(node: Tree, schema: pl.Schema, keys: Sequence[str] = ()) -> list[Tree]:
    """A tree for each of the node's outputs. Raises `RefusedError`."""
    if not has_several(node):
        return [node]
    (kind, body), names = tagged(node), output_names(node, schema, keys)
    match node:
        case {"Selector": _}:
            return [{"Column": name} for name in names]
        case {"Function": {"input": [records], "function": {"StructExpr": {"SelectFields": _}}}}:
            return [
                to_tree(from_tree(each).struct.field(name))
                for each in expanded(records, schema, keys)
                for name in output_names({kind: body | {"input": [each]}}, schema, keys)
            ]
    inputs: list[Tree] = []
    with_inputs(node, inputs.append)
    choices = [expanded(each, schema, keys) for each in inputs]

    def output(at: int) -> Tree:
        chosen = (each[at % len(each)] for each in choices)
        return with_inputs(node, lambda _: next(chosen))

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
    rows, expression = without_rows(schema), from_tree(node)
    if not keys:
        return rows.select(expression).collect_schema().names()
    # Within `agg`, most selectors leave the keys out. The prefix lets one name a key.
    names = rows.group_by(keys).agg(expression.name.prefix(_PREFIX)).collect_schema().names()
    return [name.removeprefix(_PREFIX) for name in names[len(keys) :]]


def with_kept_name(node: Tree) -> Tree:
    if node.keys() == {"KeepName"} and (roots := from_deep_tree(node["KeepName"]).meta.root_names()):
        return {"Alias": [node["KeepName"], roots[0]]}
    return node
