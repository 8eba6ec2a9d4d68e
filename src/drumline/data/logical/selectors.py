"""Writes an expression out for each column that it makes, so that added columns cannot change it."""

import json
from collections.abc import Callable

import polars as pl

from drumline.data.logical.determinism import RefusedError, check_rewritable
from drumline.data.logical.expressions import with_operands
from drumline.data.logical.plan import without_rows
from drumline.data.logical.trees import Tree, from_tree, rewrite, tagged


def by_output(expression: pl.Expr, schema: pl.Schema | None) -> list[Tree]:
    """Trees with no selector and no `name.keep()`. Raises `RefusedError`."""
    check_rewritable(text := expression.meta.serialize(format="json"))
    trees = [tree := json.loads(text)]
    try:
        from_tree(tree)
    except pl.exceptions.ComputeError:
        raise RefusedError(
            "it is nested too deeply for Polars to rewrite. Compute it in two steps."
        ) from None
    if _has_selector(tree):
        if schema is None:
            raise RefusedError(
                "beside a window or aggregate, the columns that it stands for must be known before "
                "map_batches has run. Name each one, or pass schema= to map_batches."
            )
        named = zip(_expanded(tree, schema), _names(tree, schema), strict=True)
        trees = [{"Alias": [each, name]} for each, name in named]
    return [rewrite(each, _with_kept_name) for each in trees]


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


def _expanded(node: Tree, schema: pl.Schema) -> list[Tree]:
    if not _has_selector(node):
        return [node]
    (kind, body), names = tagged(node), _names(node, schema)
    if kind == "Selector":
        return [{"Column": name} for name in names]
    inputs: list[Tree] = []
    with_inputs(node, inputs.append)
    choices = [_expanded(each, schema) for each in inputs]

    def output(at: int) -> Tree:
        chosen = (each[at % len(each)] for each in choices)
        return with_inputs(node, lambda _: next(chosen))

    if len(names) == 1 and kind in ("Function", "AnonymousFunction") and inputs:  # Such as `sum_horizontal`.
        trees = [{kind: body | {"input": [tree for each in choices for tree in each]}}]
    else:
        is_paired = all(len(each) in (1, len(names)) for each in choices)
        trees = list(map(output, range(len(names)))) if is_paired else [node]
    if _has_selector(trees):
        raise RefusedError("it is not clear which columns go together. Write one expression for each.")
    return trees


def _has_selector(node: Tree) -> bool:
    return '{"Selector":' in json.dumps(node)


def _names(node: Tree, schema: pl.Schema) -> list[str]:
    return without_rows(schema).select(from_tree(node)).collect_schema().names()


def _with_kept_name(node: Tree) -> Tree:
    if node.keys() == {"KeepName"} and (roots := from_tree(node["KeepName"]).meta.root_names()):
        return {"Alias": [node["KeepName"], roots[0]]}
    return node
