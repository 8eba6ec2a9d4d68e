"""Polars expressions as the JSON trees that Polars writes, for taking them apart."""

import json
import math
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any

import msgspec
import polars as pl

Tree = Any

# Polars writes NaN and both infinities as JSON's null, and cannot read that back.
NOT_FINITE = re.compile(r'(\{"Float\d*":)null')
_NAMESPACES = ("ArrayExpr", "Boolean", "Categorical", "ListExpr", "Range", "StringExpr", "StructExpr")
_TIMES_INFINITY = {"nan": 0.0, "inf": 1.0, "-inf": -1.0}
_NESTING = "Alias", "BinaryExpr", "Cast", "Function", "Ternary"
_PART_DEPTH = 64
_GAP = "__drumline_gap:"
_PROBE = "__drumline_probe"


def to_tree(expression: pl.Expr) -> Tree:
    return json.loads(expression.meta.serialize(format="json"))


def finite_tree(serialized: str) -> Tree:
    """For checks only: it has 0 for each NaN and infinity, so that Polars can read its parts back."""
    return json.loads(NOT_FINITE.sub(r"\g<1>0.0", serialized))


def readable_tree(expression: pl.Expr) -> Tree | None:
    """With a product for each NaN and infinity. None if one is no plain literal."""
    text = expression.meta.serialize(format="json")
    if not NOT_FINITE.search(text):
        return json.loads(text)
    values = list(_not_finite(msgspec.msgpack.decode(expression.meta.serialize())))  # This form keeps them.
    if len(values) != len(NOT_FINITE.findall(text)):
        return None

    def product() -> pl.Expr:
        """Unlike a quotient, a product of literals takes the type of its context, as the literal would."""
        return pl.lit(sys.float_info.max) * pl.lit(2.0) * pl.lit(_TIMES_INFINITY[str(values.pop(0))])

    def computed(node: Tree) -> Tree:
        match node:
            case {"Literal": {"Dyn": {"Float": None}}}:
                return to_tree(product())
            case {"Literal": {"Scalar": {"Float64": None}}}:
                return to_tree(product().cast(pl.Float64))
            case {"Literal": {"Scalar": {"Float32": None}}}:
                return to_tree(product().cast(pl.Float32))
        return node

    tree = rewrite(json.loads(text), computed)
    return None if values else tree


def _not_finite(node: Tree) -> Iterator[float]:
    if isinstance(node, float) and not math.isfinite(node):
        yield node
    elif isinstance(node, dict | list):
        for child in node.values() if isinstance(node, dict) else node:
            yield from _not_finite(child)


def from_tree(tree: Tree) -> pl.Expr:
    return pl.Expr.deserialize(json.dumps(tree).encode(), format="json")


def from_deep_tree(tree: Tree) -> pl.Expr:
    """Of any depth. Planners that fall back where `from_tree` fails must go on doing so, for saved runs."""
    with suppress(pl.exceptions.ComputeError):
        return from_tree(tree)
    with deep_recursion():
        return pl.Expr.deserialize(_binary(tree))


def is_deep(tree: Tree) -> bool:
    """Whether `from_tree` fails on it."""
    try:
        from_tree(tree)
    except pl.exceptions.ComputeError:
        return True
    return False


def _binary(top: Tree) -> bytes:
    """Polars reads JSON only to a depth of 128, so parts are read apart and joined in its binary form."""
    parts: dict[bytes, Tree] = {}

    def shallow(node: Tree, depth: int) -> Tree:
        if isinstance(node, list):
            return [shallow(each, depth + 1) for each in node]
        if not isinstance(node, dict):
            return node
        if depth >= _PART_DEPTH and len(node) == 1 and tagged(node)[0] in _NESTING:
            gap = pl.col(f"{_GAP}{id(parts)}:{len(parts)}")
            parts[gap.meta.serialize()] = node
            return to_tree(gap)
        return {key: shallow(value, depth + 1) for key, value in node.items()}

    data = from_tree(shallow(top, 0)).meta.serialize()
    for gap, part in parts.items():
        data = data.replace(gap, _binary(part))
    return data


def tagged(tree: Tree) -> tuple[str, Any]:
    """The kind of the top node, and its content."""
    return (tree, None) if isinstance(tree, str) else next(iter(tree.items()))


def function_name(function: Tree) -> str:
    """Such as `Hash` or `ListExpr.Sort`."""
    name, options = tagged(function)
    return f"{name}.{tagged(options)[0]}" if name in _NAMESPACES else name


def in_words(name: str) -> str:
    """`ListExpr.ArgMax` as `list.arg_max`."""
    return re.sub("(?<=[a-z])(?=[A-Z])", "_", name.replace("Expr.", ".")).lower()


def rewrite(node: Tree, change: Callable[[Tree], Tree]) -> Tree:
    """Apply `change` to every object in the tree, from the leaves up."""
    if isinstance(node, list):
        return [rewrite(item, change) for item in node]
    if isinstance(node, dict):
        return change({key: rewrite(value, change) for key, value in node.items()})
    return node


@contextmanager
def deep_recursion() -> Iterator[None]:
    """`sum(columns)` nests as deep as there are columns."""
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(max(limit, 15_000))
    try:
        yield
    finally:
        sys.setrecursionlimit(limit)


@dataclass(frozen=True)
class Scope:
    """Where a node stands: at the top of an expression, or in a `list.eval` or `struct.with_fields`."""

    schema: pl.Schema
    outer: "tuple[Scope, Tree] | None" = None  # The enclosing scope, and its `Eval` or `StructEval` node.

    def inside(self, node: Tree) -> "Scope":
        return Scope(self.schema, (self, node))

    def types(self, node: Tree) -> list[Any]:
        """The type of each of the node's outputs."""
        if self.outer is None:
            return pl.LazyFrame(schema=self.schema).select(from_deep_tree(node)).collect_schema().dtypes()
        scope, (kind, body) = self.outer[0], tagged(self.outer[1])
        if kind == "StructEval":
            probe = to_tree(pl.struct(from_deep_tree(node)).alias(_PROBE))
            records = scope.types({kind: body | {"evaluation": [probe]}})
            return [field.dtype for record in records for field in record.to_schema()[_PROBE].fields]
        variant = tagged(body["variant"])[0]
        if variant == "Cumulative":
            return scope.types({kind: body | {"evaluation": node}})
        as_lists = {"Array": {"as_list": True}} if variant.startswith("Array") else "List"
        return [each.inner for each in scope.types({kind: body | {"evaluation": node, "variant": as_lists}})]
