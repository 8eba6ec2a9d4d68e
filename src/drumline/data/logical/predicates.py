"""Takes filters apart, so that each part can be tested as early as its columns allow."""

import operator
from collections.abc import Callable
from functools import reduce

import polars as pl

from drumline.data.logical.expressions import column_names, narrowed
from drumline.data.logical.trees import Tree, function_name, tagged, to_tree

_ARITHMETIC = "Plus", "Minus", "Multiply", "TrueDivide", "FloorDivide", "RustDivide", "Modulus"
_SAFE_FUNCTIONS = ("StringExpr.StartsWith", "StringExpr.EndsWith")
_SAFE_PARTS_OF_DATES = [{"TemporalExpr": part} for part in ("Year", "Quarter", "Month", "Day", "WeekDay")]


def cannot_fail(predicate: pl.Expr, schema: pl.Schema | None) -> bool:
    """Only such a filter may see rows that an earlier step would have removed."""

    def is_safe(node: Tree) -> bool:
        kind, body = tagged(node)
        if kind == "BinaryExpr":
            may_fail = body["op"] in _ARITHMETIC and not has_plain_types
            return not may_fail and is_safe(body["left"]) and is_safe(body["right"])
        if kind == "Cast" and has_plain_types:
            is_widening = (body["dtype"], body["options"]) == ({"Literal": "Int128"}, "NonStrict")
            return is_widening and is_safe(body["expr"])
        if kind == "Function":
            is_known = "Boolean" in body["function"] or _is_safe_call(body)
            return is_known and all(map(is_safe, body["input"]))
        return kind in ("Column", "Literal")

    # Arithmetic on decimals or lists can fail, and so can that on integers whose checks are yet to be added.
    types = narrowed(schema, predicate)
    has_plain_types = types is not None and not any(e.is_decimal() or e.is_nested() for e in types.values())
    try:
        return is_safe(to_tree(predicate))
    except RecursionError:
        return False


def _is_safe_call(call: Tree) -> bool:
    name = function_name(call["function"])
    if name == "StringExpr.Contains":  # A pattern from a column may be malformed in some rows.
        return "Literal" in call["input"][1]
    return name in _SAFE_FUNCTIONS or call["function"] in _SAFE_PARTS_OF_DATES


def all_of(predicate: pl.Expr, schema: pl.Schema | None) -> list[pl.Expr]:
    """The parts of `a & b`, and of `filter(a, b)`."""
    return _parts(predicate, schema, operator.and_, pl.all_horizontal)


def implied(
    predicate: pl.Expr, schema: pl.Schema | None, can_test: Callable[[frozenset[str]], bool]
) -> pl.Expr | None:
    """A weaker filter on columns that `can_test` accepts: `(a & x) | (b & y)` implies `a | b`."""
    cases = []
    for case in _parts(predicate, schema, operator.or_, pl.any_horizontal):
        tests = [test for test in all_of(case, schema) if (names := column_names([test])) and can_test(names)]
        if not tests:
            return None
        cases.append(reduce(operator.and_, tests))
    return reduce(operator.or_, cases)


def _parts(
    predicate: pl.Expr,
    schema: pl.Schema | None,
    binary: Callable[[pl.Expr, pl.Expr], pl.Expr],
    horizontal: Callable[[list[pl.Expr]], pl.Expr],
) -> list[pl.Expr]:
    parts, pending = [], [predicate]
    while pending:
        whole = pending.pop()
        operands = [] if whole.meta.has_multiple_outputs() else whole.meta.pop()
        for each in (operands, operands[::-1]):
            if (len(each) == 2 and whole.meta.eq(binary(*each))) or (
                each and whole.meta.eq(horizontal(each)) and _are_flags(each, schema)
            ):
                pending += reversed(each)
                break
        else:
            parts.append(whole)
    return parts


def _are_flags(expressions: list[pl.Expr], schema: pl.Schema | None) -> bool:
    """`all_horizontal` also takes numbers and selectors, which a filter does not."""
    if schema is None or (names := column_names(expressions)) is None:
        return False
    rows = pl.LazyFrame(schema={name: schema[name] for name in names})
    named = [each.alias(str(at)) for at, each in enumerate(expressions)]
    return set(rows.select(named).collect_schema().dtypes()) == {pl.Boolean}
