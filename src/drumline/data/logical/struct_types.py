"""For arithmetic on structs, Polars declares the left one's type and computes each field's supertype."""

import json
from contextlib import suppress

import polars as pl

from drumline.data.logical.expressions import narrowed
from drumline.data.logical.trees import (
    Tree,
    deep_recursion,
    from_deep_tree,
    readable_tree,
    rewrite,
    to_tree,
)


def computed_type(node: Tree, schema: pl.Schema) -> pl.DataType | None:
    """The type that it gives on a row of nulls, if that can be tried."""
    if '"AnonymousFunction"' not in json.dumps(node):  # The user's function must not see made-up rows.
        # Polars cannot tell within a list, and a selector gives several types.
        with suppress(pl.exceptions.PolarsError, pl.exceptions.PanicException, ValueError):
            rows = pl.DataFrame(schema=narrowed(schema, expression := from_deep_tree(node)) or {})
            [computed] = rows.clear(1).select(expression).dtypes
            return computed
    return None


def with_true_types(expression: pl.Expr, schema: pl.Schema) -> pl.Expr:
    """With a cast that declares the computed type, wherever they differ. Checks go by declared types."""
    if '"BinaryExpr"' not in (text := expression.meta.serialize(format="json")):
        return expression
    schema = narrowed(schema, expression) or pl.Schema()
    if '"AsStruct"' not in text and pl.Struct not in schema.dtypes():
        return expression
    rows, plain = pl.LazyFrame(schema=schema), set[int]()

    def types(node: Tree) -> list[pl.DataType]:
        return rows.select(from_deep_tree(node)).collect_schema().dtypes()

    def declared(node: Tree) -> Tree:
        if node.keys() != {"BinaryExpr"}:
            return node
        operands = node["BinaryExpr"]["left"], node["BinaryExpr"]["right"]
        # Polars cannot tell within a list, and a selector gives several types.
        with suppress(pl.exceptions.PolarsError, pl.exceptions.PanicException, ValueError):
            if all(id(each) in plain or pl.Struct not in types(each) for each in operands):
                plain.add(id(node))  # So a long sum is not looked at again at each level.
                return node
            [said], computed = types(node), computed_type(node, schema)
            return (
                node if computed is None or said == computed else to_tree(from_deep_tree(node).cast(computed))
            )
        return node

    with deep_recursion():
        given = readable_tree(expression)
        return (
            expression
            if given is None or (tree := rewrite(given, declared)) == given
            else from_deep_tree(tree)
        )
