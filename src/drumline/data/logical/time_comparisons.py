"""Gives a filter's comparisons of times their true value, also where their arithmetic wraps round.

A check that can fail would keep the filter from moving towards its source. This cannot fail, and is added
once the filter has moved.
"""

import json
import re
from collections.abc import Callable

import polars as pl

from drumline.data.logical.expressions import is_constant, narrowed, with_operands
from drumline.data.logical.lowered import Read
from drumline.data.logical.plan import Filter, Plan, without_rows
from drumline.data.logical.selectors import columns_of, has_several
from drumline.data.logical.trees import Tree, deep_recursion, from_deep_tree, readable_tree, to_tree
from drumline.data.operators.codec import DataType

NANOSECONDS = {"ns": 1, "us": 10**3, "ms": 10**6}
_HAS_ARITHMETIC = re.compile('"op":"(?:Plus|Minus|Multiply)"')
_HAS_TIMES = re.compile("Date|Duration")
_COMPARISONS = "Eq", "EqValidity", "NotEq", "NotEqValidity", "Lt", "LtEq", "Gt", "GtEq"

TypeOf = Callable[[Tree], pl.DataType]


def unit_of(dtype: DataType) -> str | None:
    return dtype.time_unit if isinstance(dtype, pl.Datetime | pl.Duration) else None


def nanoseconds_in(dtype: pl.DataType) -> int:
    """Of one step of a date, time or duration."""
    return 86_400 * 10**9 if dtype == pl.Date else NANOSECONDS[unit_of(dtype) or "ns"]


def may_wrap_as_time(node: Tree, dtype: pl.DataType) -> bool:
    """Microseconds reach 292,000 years, which only a product passes."""
    match node:
        case {"BinaryExpr": {"op": "Plus" | "Minus" | "Multiply" as op}} if unit := unit_of(dtype):
            return unit == "ns" or op == "Multiply"
    return False


def is_run(node: Tree, type_of: TypeOf) -> bool:
    """Whether it is arithmetic on times whose true value can be computed in 128 bits."""
    match node:
        case {"BinaryExpr": {"op": "Plus" | "Minus" | "Multiply", "left": left, "right": right}}:
            types = map(type_of, (left, right))
            return bool(unit_of(type_of(node))) and all(e.is_temporal() or e.is_integer() for e in types)
    return False


def compared_times(node: Tree, type_of: TypeOf) -> list[Tree]:
    """The operands, if it is a comparison that `mend_times` makes true."""
    match node:
        case {"BinaryExpr": {"op": op, "left": left, "right": right}} if op in _COMPARISONS:
            operands = [left, right]
        case {"Function": {"function": {"Boolean": {"IsBetween": _}}, "input": operands}}:
            pass
        case _:
            return []
    # A user's function must not be called more often than it is written.
    is_mended = '"AnonymousFunction"' not in json.dumps(node) and all(
        type_of(each).is_temporal() for each in operands
    )
    return operands if is_mended else []


def mend_times(node: Plan, schema: pl.Schema | None) -> None:
    """Changes a filter, or a scan with one, in place. `schema` is of the rows that it tests."""
    if isinstance(node, Filter | Read) and node.predicate is not None and schema is not None:
        object.__setattr__(node, "predicate", _with_true_comparisons(node.predicate, schema))


def _with_true_comparisons(predicate: pl.Expr, schema: pl.Schema) -> pl.Expr:
    """Rows in which nothing wraps keep Polars' own answer."""
    text, schema = predicate.meta.serialize(format="json"), narrowed(schema, predicate) or pl.Schema()
    if not (_HAS_ARITHMETIC.search(text) and _HAS_TIMES.search(f"{text} {schema}")):
        return predicate
    rows = without_rows(schema)

    def type_of(node: Tree) -> pl.DataType:
        return rows.select(from_deep_tree(node)).collect_schema().dtypes()[0]

    def ticks(node: Tree) -> pl.Expr:
        value, dtype = from_deep_tree(node).to_physical().cast(pl.Int128, strict=False), type_of(node)
        return value * nanoseconds_in(dtype) if dtype.is_temporal() else value

    def exact(node: Tree) -> Tree:
        return with_operands(node, exact) if is_run(node, type_of) else to_tree(ticks(node))

    def may_wrap(node: Tree) -> bool:
        return is_run(node, type_of) and (
            (may_wrap_as_time(node, type_of(node)) and not is_constant(node))
            or any(may_wrap(node["BinaryExpr"][side]) for side in ("left", "right"))
        )

    def mended(node: Tree) -> Tree:
        node = with_operands(node, mended)
        if not (runs := list(filter(may_wrap, compared_times(node, type_of)))):
            return node
        errors = ((from_deep_tree(exact(each)) - ticks(each)).cast(pl.Float64).abs() for each in runs)
        wraps = pl.any_horizontal(error > 2.0**63 for error in errors)
        return to_tree(
            pl.when(wraps).then(from_deep_tree(with_operands(node, exact))).otherwise(from_deep_tree(node))
        )

    with deep_recursion():
        given = readable_tree(columns_of(predicate, schema)[0])
        if given is None or has_several(given) or (tree := mended(given)) == given:
            return predicate
        return from_deep_tree(tree)
