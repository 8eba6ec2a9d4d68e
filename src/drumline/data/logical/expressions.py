"""Checks that an expression gives the same answer block by block as on the whole dataset.

The check walks Polars' serialised form of the expression and accepts only what it can show to be
row-wise, so an operation that it has never met is refused. It needs no schema for all but a few
operations, and so also works after a `map_batches`.
"""

import json
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache
from typing import Any

import polars as pl
from polars._utils.parse import parse_into_list_of_expressions

from drumline.data.logical.determinism import (
    RefusedError,
    check_deterministic,
    made_deterministic,
    needs_types,
)
from drumline.data.logical.trees import (
    Scope,
    Tree,
    deep_recursion,
    finite_tree,
    from_deep_tree,
    function_name,
    in_words,
    tagged,
)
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
    "Boolean.IsIn": 1,
    "StringExpr.ContainsAny": 1,
    "StringExpr.ExtractMany": 1,
    "StringExpr.FindMany": 1,
    "Replace": 2,
    "StringExpr.ReplaceMany": 2,
    "ReplaceStrict": 2,
}
_READS_ROWS = re.compile(r'\{"(?:Column|Selector|Field)":|"Len"')
_NEEDS_TYPES = re.compile(f'"(?:Selector|{"|".join(name.rpartition(".")[2] for name in _TAKE_COLLECTIONS)})"')

_BY_KEY = (
    "For values by key, use group_by(keys).agg(...) and join the result back. "
    "To group or sort by a window or aggregate, make it a column with with_columns first."
)
_IN_ORDER = (
    "Use repartition(by=keys).map_batches(fn). In fn, which sees all rows of several keys, sort them and "
    "compute it with over(keys). For row numbers, use with_row_index()."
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
    "DropNans": "Use the dataset's filter(expr.is_not_nan().fill_null(True)).",
    "Unique": "Use the dataset's unique().",
    "Sort": "Use the dataset's sort().",
    "SortBy": "Use the dataset's sort().",
    "Slice": "Use the dataset's head(), or with_row_index() and filter().",
    "QCut": "Collect the breaks with quantile(share, 'linear'), and pass them to cut().",
    "AnonymousFunction": _OPAQUE,
    "FoldHorizontal": f"Combine the columns with operators or pl.sum_horizontal. {_OPAQUE}",
    "ReduceHorizontal": f"Combine the columns with operators or pl.sum_horizontal. {_OPAQUE}",
}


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
        used = narrowed(schema, expression)
        with _checking(operator, expression, used, may_draw=False) as tree:
            if _varies(tree, None if used is None else Scope(used)):
                varying.append(expression)
    return varying


def check_row_wise_tree(tree: Tree) -> None:
    """The checks that need no schema, for use within `refusals`."""
    check_deterministic(tree, "", None, may_draw=False)
    _varies(tree, None)


def check_aggregates(operator: str, expressions: Iterable[pl.Expr], schema: pl.Schema | None) -> None:
    """An aggregate sees whole groups, so it need only give the same answer in every process."""
    for expression in expressions:
        with _checking(operator, expression, narrowed(schema, expression), may_draw=True):
            pass


@contextmanager
def _checking(operator: str, expression: pl.Expr, schema: pl.Schema | None, may_draw: bool) -> Iterator[Tree]:
    with refusals(operator, expression):
        text = expression.meta.serialize(format="json")
        tree = finite_tree(text)
        check_deterministic(tree, text, schema, may_draw)
        made_deterministic(expression)
        yield tree


@contextmanager
def refusals(operator: str, expression: pl.Expr) -> Iterator[None]:
    """Reports what goes wrong while an expression is taken apart as `PlanError`."""
    try:
        with plan_errors(operator), deep_recursion():
            yield
    except RefusedError as refusal:
        raise PlanError(f"{operator}: cannot compute {_shorten(expression)}: {refusal}") from None


def depends_on_types(expression: pl.Expr) -> bool:
    """Whether the checks may have more to say once they have a schema."""
    with deep_recursion():
        text = expression.meta.serialize(format="json")
        return bool(_NEEDS_TYPES.search(text)) or needs_types(json.loads(text))


def column_names(expressions: Iterable[pl.Expr]) -> frozenset[str] | None:
    """The columns that they read, or None if a selector chooses some."""
    names: set[str] = set()
    for expression in expressions:
        meta = expression.meta
        if meta.has_multiple_outputs() or '{"Selector":' in meta.serialize(format="json"):
            return None
        names.update(meta.root_names())
    return frozenset(names)


def narrowed(schema: pl.Schema | None, expression: pl.Expr, keys: Sequence[str] = ()) -> pl.Schema | None:
    """The keys and the columns that it reads. Giving Polars them all for each expression is quadratic."""
    if schema is None or (names := column_names([expression])) is None:
        return schema
    return pl.Schema({name: schema[name] for name in (*keys, *sorted(names)) if name in schema})


def conjuncts(predicate: pl.Expr) -> list[pl.Expr]:
    """The parts of `a & b & ...`."""
    match predicate.meta.pop() if not predicate.meta.has_multiple_outputs() else []:
        case [one, other] if any(predicate.meta.eq(both) for both in (one & other, other & one)):
            return [*conjuncts(one), *conjuncts(other)]
    return [predicate]


def tests_of_keys(predicate: pl.Expr | None, keys: Collection[str]) -> list[pl.Expr]:
    """The parts that give one answer for all rows with equal keys. A Python function may not."""
    tests = conjuncts(predicate) if keys and predicate is not None else []
    return [test for test in tests if set(test.meta.root_names()).issubset(keys) and not has_function(test)]


def has_function(expression: pl.Expr) -> bool:
    return '"AnonymousFunction"' in expression.meta.serialize(format="json")


def spelled_out(rows: pl.LazyFrame) -> pl.LazyFrame:
    """Polars keeps a constant column as one value, and would call a function on that once for each frame."""
    return rows.map_batches(lambda frame: pl.DataFrame(frame.to_dict()), predicate_pushdown=False)


def with_operands(node: Tree, change: Callable[[Tree], Tree]) -> Tree:
    """A row-wise operation with `change` applied to its operands. Any other node is returned as it is."""
    kind, body = tagged(node)
    if kind == "KeepName":
        return {kind: change(body)}
    if kind in _OPERANDS or kind == "StructEval" or _is_list_eval(kind, body):
        changed = body.copy()
        for operand in _OPERANDS.get(kind, ("expr",)):
            changed[operand] = change(body[operand])
        return {kind: changed}
    if _is_elementwise_python(kind, body) or (kind == "Function" and _is_row_wise_function(body)):
        return {kind: body | {"input": list(map(change, body["input"]))}}
    return node


def _is_list_eval(kind: str, body: Tree) -> bool:
    return kind == "Eval" and tagged(body["variant"])[0] != "Cumulative"


def _is_elementwise_python(kind: str, body: Tree) -> bool:
    return kind == "AnonymousFunction" and "ROW_SEPARABLE | LENGTH_PRESERVING" in body["options"]["flags"]


def _varies(node: Tree, scope: Scope | None) -> bool:
    """Whether the node has a value for each row, rather than one for all."""
    kind, body = tagged(node)
    if kind in _COLUMNS:
        return True
    if kind == "Literal" and tagged(body)[0] in ("Dyn", "Scalar"):
        return False
    if kind in _OPERANDS:
        return _any_varies([body[operand] for operand in _OPERANDS[kind]], scope)
    if kind == "KeepName":
        return _varies(body, scope)
    if _is_list_eval(kind, body):
        return _varies(body["expr"], scope)  # The evaluation sees one row's list at a time.
    if kind == "StructEval":
        return _varies(body["expr"], scope) | _any_varies(body["evaluation"], scope and scope.inside(node))
    if _is_elementwise_python(kind, body):
        return _any_varies(body["input"], scope)
    if kind == "Function" and _is_row_wise_function(body):
        return _function_varies(body, scope)
    if is_constant(node):
        if pl.select(from_deep_tree(node)).height != 1:
            raise RefusedError(
                "a series or range is matched to the rows by position, which a block does not know. "
                "Give it a key column and join it with dl.from_polars(...)."
            )
        return False
    name = function_name(body["function"]) if kind == "Function" else kind
    shown = tagged(body)[0] if kind == "Agg" else "A Python function" if kind == "AnonymousFunction" else name
    raise RefusedError(
        f"{in_words(shown.rpartition('.')[2])} needs rows beyond its own block. "
        + _REMEDIES.get(name, f"{_IN_ORDER} {_BY_KEY}")
    )


def _any_varies(nodes: Sequence[Tree], scope: Scope | None) -> bool:
    return sum(_varies(node, scope) for node in nodes) > 0  # Not `any`: every node must be checked.


def _is_row_wise_function(call: Tree) -> bool:
    name = function_name(call["function"])
    if name in _TAKE_COLLECTIONS or name in ("StructExpr.SelectFields", "StringExpr.Strptime"):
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


def _function_varies(call: Tree, scope: Scope | None) -> bool:
    name, inputs = function_name(call["function"]), list(call["input"])
    for position in range(_TAKE_COLLECTIONS.get(name, 0), 0, -1):
        if is_constant(inputs[position]):
            del inputs[position]
        elif "Replace" in name:
            raise RefusedError("it takes its mapping from the whole of other columns. Use join().")
        elif scope and not all(
            dtype.base_type() in (pl.List, pl.Array) for dtype in scope.types(inputs[position])
        ):
            raise RefusedError(
                "it looks values up in the whole of another column. Use join(), with how='semi' for is_in."
            )
    return _any_varies(inputs, scope)


def is_constant(node: Tree) -> bool:
    return tagged(node)[0] == "Literal" or not _READS_ROWS.search(json.dumps(node))


def _shorten(expression: pl.Expr) -> str:
    text = str(expression)
    return text if len(text) <= 200 else f"{text[:197]}..."
