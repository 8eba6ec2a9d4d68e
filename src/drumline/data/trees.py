"""Polars expressions as the JSON trees that Polars writes, for taking them apart."""

import json
from typing import Any

import polars as pl

Tree = Any


def to_tree(expression: pl.Expr) -> Tree:
    return json.loads(expression.meta.serialize(format="json"))


def from_tree(tree: Tree) -> pl.Expr:
    return pl.Expr.deserialize(json.dumps(tree).encode(), format="json")


def tagged(tree: Tree) -> tuple[str, Any]:
    """The kind of the top node, and its content."""
    return (tree, None) if isinstance(tree, str) else next(iter(tree.items()))
