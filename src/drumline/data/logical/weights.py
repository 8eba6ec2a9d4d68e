"""Polars' schema gives a weighted rolling sum its operand's type, though the values are floats."""

from contextlib import suppress

import polars as pl

from drumline.data.logical.determinism import check_rewritable
from drumline.data.logical.expressions import refusals
from drumline.data.logical.plan import without_rows
from drumline.data.logical.trees import Tree, deep_recursion, finite_tree, from_deep_tree, rewrite, to_tree


def with_true_type(operator: str, expression: pl.Expr, schema: pl.Schema | None) -> pl.Expr:
    """Or a cast to the type in the schema would cut their fractions off."""

    def in_floats(node: Tree) -> Tree:
        match node:
            case {"input": [operand], "function": {"RollingExpr": {"options": {"weights": [*_]}}}}:
                with suppress(pl.exceptions.PolarsError):
                    own = without_rows(schema or pl.Schema()).select(from_deep_tree({"Function": node}))
                    if schema and all(each.is_float() for each in own.collect_schema().values()):
                        return node
                return node | {"input": [to_tree(from_deep_tree(operand) * 1.0)]}
        return node

    with refusals(operator, expression), deep_recursion():
        if '"weights":[' not in (text := expression.meta.serialize(format="json")):
            return expression
        if (changed := rewrite(tree := finite_tree(text), in_floats)) == tree:
            return expression
        check_rewritable(text)
        return from_deep_tree(changed)
