"""Calls each Python function in a window once for a row. A window computes its keys and operands often."""

import json
from contextlib import suppress
from dataclasses import replace

import polars as pl

from drumline.data.logical import plan as nodes
from drumline.data.logical.determinism import RefusedError
from drumline.data.logical.expressions import check_row_wise_tree, is_constant
from drumline.data.logical.selectors import has_several, with_all_children
from drumline.data.logical.trees import Tree, deep_recursion, from_deep_tree, tagged, to_tree
from drumline.data.logical.window_nodes import Window, name_of


def with_calls_first(window: Window) -> nodes.Reshape | None:
    """The same rows, from columns that hold the functions' values. None if it has no such call."""
    names: dict[str, str] = {}  # By the call's JSON.
    own = set(map(name_of, window.expressions))

    def lifted(node: Tree) -> Tree:
        if tagged(node)[0] == "AnonymousFunction" and not is_constant(node) and not has_several(node):
            with suppress(RefusedError):
                check_row_wise_tree(node)
                if own.isdisjoint(from_deep_tree(node).meta.root_names()):
                    return {"Column": names.setdefault(json.dumps(node), f"__drumline_call_{len(names)}")}
        return with_all_children(node, lifted)

    def changed(expressions: tuple[pl.Expr, ...]) -> tuple[pl.Expr, ...]:
        return tuple(from_deep_tree(lifted(to_tree(each))) for each in expressions)

    with deep_recursion():
        keys, order_by, expressions = map(changed, (window.keys, window.order_by, window.expressions))
        calls = tuple(from_deep_tree(json.loads(call)).alias(name) for call, name in names.items())
    if not calls:
        return None
    rows = nodes.WithColumns(window.inputs, calls)
    window = replace(window, inputs=(rows,), keys=keys, order_by=order_by, expressions=expressions)
    return nodes.Reshape((window,), "drop", tuple(names.values()), {})
