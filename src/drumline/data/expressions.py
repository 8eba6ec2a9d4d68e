"""Checks that an expression gives the same answer block by block as on the whole dataset.

The check walks Polars' serialised form of the expression and accepts only what it can show to be
row-wise, so an operation that it has never met is refused. It needs no schema for all but a few
operations, and so also works after a `map_batches`.
"""

import json
import re
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache
from typing import Any

import polars as pl
from polars._utils.parse import parse_into_list_of_expressions

from drumline.data.trees import Tree, from_tree, tagged
from drumline.errors import PlanError

_COLUMNS = {"Column", "Selector", "Field"}
# Operations that are row-wise if their operands are, and where each keeps those.
_OPERANDS: dict[str, tuple[str | int, ...]] = {
    "Alias": (0,),
    "BinaryExpr": ("left", "right"),
    "Cast": ("expr",),
    "Display": ("expr",),
    "RenameAlias": ("expr",),
    "Ternary": ("predicate", "truthy", "falsy"),
}
# These take collections after their first input. A flat column there stands for all of its values.
_TAKE_COLLECTIONS = {
    "IsIn": 1,
    "ContainsAny": 1,
    "ExtractMany": 1,
    "FindMany": 1,
    "Replace": 2,
    "ReplaceMany": 2,
    "ReplaceStrict": 2,
}
_READS_ROWS = re.compile(r'\{"(?:Column|Selector|Field)":|"Len"')
_NEEDS_TYPES = re.compile(f'"(?:Selector|Hash|(?:To)?Physical|{"|".join(_TAKE_COLLECTIONS)})"')
_IS_RANDOM = re.compile(r'\{"(?:Random|Sample)":|"method":"Random"')
# Polars writes NaN and both infinities as JSON's null, and cannot read that back.
NOT_FINITE = re.compile(r'(\{"Float\d*":)null')

_BY_KEY = (
    "For values by key, use group_by(keys).agg(...) and join the result back, or "
    "repartition(by=keys).map_batches(fn). For one value over all rows, use "
    "group_by(pl.lit(0)).agg(...).collect() and put the result in with pl.lit."
)
_IN_ORDER = (
    "Use repartition(by=keys).map_batches(fn), and sort and compute it in fn, which sees all rows of a key. "
    "For row numbers, use with_row_index()."
)
_OPAQUE = (
    "If the function treats each row alone, use expr.map_batches(fn, is_elementwise=True), "
    "expr.map_elements(fn) or Dataset.map_batches(fn)."
)
_REMEDIES = {
    "Agg": _BY_KEY,
    "Over": _BY_KEY,
    "Len": f"Use count() or with_row_index(). {_BY_KEY}",
    "Explode": "Use the dataset's explode().",
    "Filter": "Use the dataset's filter().",
    "DropNulls": "Use the dataset's drop_nulls().",
    "DropNans": "Use the dataset's filter(expr.is_not_nan()).",
    "Unique": "Use the dataset's unique().",
    "Sort": "Use the dataset's sort().",
    "SortBy": "Use the dataset's sort().",
    "Slice": "Use the dataset's head(), or with_row_index() and filter().",
    "AnonymousFunction": _OPAQUE,
    "FoldHorizontal": f"Combine the columns with operators or pl.sum_horizontal. {_OPAQUE}",
    "ReduceHorizontal": f"Combine the columns with operators or pl.sum_horizontal. {_OPAQUE}",
}


class _RefusedError(Exception):
    """Its message says why, and what to write instead."""


@contextmanager
def plan_errors(operator: str) -> Iterator[None]:
    """Reports Polars' complaints about a query as `PlanError`, without its dump of the plan."""
    try:
        yield
    except pl.exceptions.PolarsError as error:
        cause = str(error).split("\n\nResolved plan until failure")[0].strip()
        raise PlanError(f"{operator}: {cause}") from None


def parse_expressions(*positional: Any, **named: Any) -> tuple[pl.Expr, ...]:
    """Names, literals, expressions and lists of them, read exactly as `LazyFrame.select` reads them."""
    return tuple(map(pl.Expr._from_pyexpr, parse_into_list_of_expressions(*positional, **named)))


def check_row_wise(operator: str, expressions: Iterable[pl.Expr], schema: pl.Schema | None) -> list[pl.Expr]:
    """Raises `PlanError` unless each expression is a constant or maps each row to one value.

    Returns those that are not constants. Without a schema, the few checks that need one are left out.
    """
    varying = []
    for expression in expressions:
        try:
            with plan_errors(operator), _deep_recursion():
                text = expression.meta.serialize(format="json")
                if _IS_RANDOM.search(text):
                    raise _RefusedError(
                        "its random draws would depend on how the rows are cut into blocks. "
                        "Use random_split(), or hash a key: pl.col('id').hash(seed)."
                    )
                if _varies(json.loads(NOT_FINITE.sub(r"\g<1>0.0", text)), schema):
                    varying.append(expression)
        except _RefusedError as refusal:
            raise PlanError(f"{operator}: cannot compute {_shorten(expression)}: {refusal}") from None
    return varying


def depends_on_types(expression: pl.Expr) -> bool:
    """Whether `check_row_wise` may have more to say once it has a schema."""
    return _NEEDS_TYPES.search(expression.meta.serialize(format="json")) is not None


def column_names(expressions: Iterable[pl.Expr]) -> frozenset[str] | None:
    """The columns that they read, or None if a selector chooses some."""
    names: set[str] = set()
    for expression in expressions:
        meta = expression.meta
        if meta.has_multiple_outputs() or '{"Selector":' in meta.serialize(format="json"):
            return None
        names.update(meta.root_names())
    return frozenset(names)


def conjuncts(predicate: pl.Expr) -> list[pl.Expr]:
    """The parts of `a & b & ...`."""
    match predicate.meta.pop() if not predicate.meta.has_multiple_outputs() else []:
        case [one, other] if any(predicate.meta.eq(both) for both in (one & other, other & one)):
            return [*conjuncts(one), *conjuncts(other)]
    return [predicate]


@contextmanager
def _deep_recursion() -> Iterator[None]:
    """`sum(columns)` nests as deep as there are columns."""
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(max(limit, 15_000))
    try:
        yield
    finally:
        sys.setrecursionlimit(limit)


def _varies(node: Tree, schema: pl.Schema | None) -> bool:
    """Whether the node has a value for each row, rather than one for all."""
    kind, body = tagged(node)
    if kind in _COLUMNS:
        return True
    if kind == "Literal" and tagged(body)[0] in ("Dyn", "Scalar"):
        return False
    if kind in _OPERANDS:
        return _any_varies([body[operand] for operand in _OPERANDS[kind]], schema)
    if kind == "KeepName":
        return _varies(body, schema)
    if kind == "Eval" and tagged(body["variant"])[0] != "Cumulative":
        return _varies(body["expr"], schema)  # The evaluation sees one row's list at a time.
    if kind == "StructEval":
        return _any_varies([body["expr"], *body["evaluation"]], schema)
    if kind == "AnonymousFunction" and "ROW_SEPARABLE | LENGTH_PRESERVING" in body["options"]["flags"]:
        return _any_varies(body["input"], schema)
    if kind == "Function" and _is_row_wise_function(body):
        return _function_varies(body, schema)
    if _is_constant(node):
        if pl.select(from_tree(node)).height != 1:
            raise _RefusedError(
                "a series or range is matched to the rows by position, which a block does not know. "
                "Give it a key column and join it with dl.from_polars(...)."
            )
        return False
    name = _function_name(body["function"]) if kind == "Function" else kind
    shown = tagged(body)[0] if kind == "Agg" else "A Python function" if kind == "AnonymousFunction" else name
    raise _RefusedError(
        f"{re.sub('(?<=[a-z])(?=[A-Z])', '_', shown).lower()} needs rows beyond its own block. "
        + _REMEDIES.get(name, f"{_IN_ORDER} {_BY_KEY}")
    )


def _any_varies(nodes: Sequence[Tree], schema: pl.Schema | None) -> bool:
    return sum(_varies(node, schema) for node in nodes) > 0  # Not `any`: every node must be checked.


def _is_row_wise_function(call: Tree) -> bool:
    name = _function_name(call["function"])
    if name in _TAKE_COLLECTIONS or name == "SelectFields":
        return True
    if name == "Strptime":
        # Each block guesses a missing format for itself. If no value may fail, all guess alike.
        options = call["function"]["StringExpr"]["Strptime"][1]
        if options["format"] is None and not options["strict"]:
            raise _RefusedError("each block would guess its own format. Pass format=, or strict=True.")
        return True
    inputs = [
        node if position and tagged(node)[0] == "Literal" else {"Column": str(position)}
        for position, node in enumerate(call["input"])
    ]
    return _polars_finds_row_wise(json.dumps({"Function": {"input": inputs, "function": call["function"]}}))


@lru_cache(maxsize=1024)
def _polars_finds_row_wise(call: str) -> bool:
    try:
        meta = pl.Expr.deserialize(call.encode(), format="json").meta
        return meta.is_row_separable() and meta.is_length_preserving()
    except pl.exceptions.PolarsError:
        return False


def _function_varies(call: Tree, schema: pl.Schema | None) -> bool:
    name, inputs = _function_name(call["function"]), list(call["input"])
    for position in range(_TAKE_COLLECTIONS.get(name, 0), 0, -1):
        if _is_constant(inputs[position]):
            del inputs[position]
        elif not all(dtype.base_type() in (pl.List, pl.Array) for dtype in _types(inputs[position], schema)):
            raise _RefusedError(
                "it looks values up in the whole of another column. Use join(), with how='semi' for is_in."
            )
    if name in ("ToPhysical", "Physical", "Hash") and any(
        _shows_category_codes(dtype, is_by_text=name == "Hash") for dtype in _types(inputs[0], schema)
    ):
        raise _RefusedError("each process numbers categories in its own way. Cast to a pl.Enum first.")
    return _any_varies(inputs, schema)


def _shows_category_codes(dtype: Any, is_by_text: bool) -> bool:
    """Polars hashes categories by their text, except in lists."""
    if isinstance(dtype, pl.List | pl.Array):
        return _shows_category_codes(dtype.inner, is_by_text=False)
    if isinstance(dtype, pl.Struct):
        return any(_shows_category_codes(field.dtype, is_by_text) for field in dtype.fields)
    return dtype == pl.Categorical and not is_by_text


def _types(node: Tree, schema: pl.Schema | None) -> list[pl.DataType]:
    if schema is None or '{"Field":' in json.dumps(node):
        return []
    return pl.LazyFrame(schema=schema).select(from_tree(node)).collect_schema().dtypes()


def _is_constant(node: Tree) -> bool:
    return tagged(node)[0] == "Literal" or not _READS_ROWS.search(json.dumps(node))


def _function_name(function: Tree) -> str:
    name, options = tagged(function)
    return (
        tagged(options)[0]
        if name in ("Boolean", "StringExpr", "StructExpr", "Range", "Categorical")
        else name
    )


def _shorten(expression: pl.Expr) -> str:
    text = str(expression)
    return text if len(text) <= 200 else f"{text[:197]}..."
