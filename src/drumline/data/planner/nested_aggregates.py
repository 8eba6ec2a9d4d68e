"""Takes apart aggregates of aggregates, such as `(x - x.mean()).abs().mean()`, for the rows of one key.

Once the inner ones are known and stand in the tree as constants, the outer ones can be split.
"""

import json
import re
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar

import polars as pl
import polars._plr as plr

from drumline.data.logical.expressions import check_row_wise, has_sql, narrowed
from drumline.data.logical.trees import NOT_FINITE, Scope, Tree, from_tree, rewrite, to_tree
from drumline.errors import PlanError

T = TypeVar("T")

# An aggregate inside these may be of other values than the group's.
_OTHER_SCOPE = re.compile(r'\{"(?:Eval|StructEval|Over|Rolling|AnonymousFunction|Selector)":')


class Rank(NamedTuple):
    values: pl.Expr
    method: str
    descending: bool


def with_inner_values(
    expressions: Sequence[pl.Expr],
    schema: pl.Schema,
    can_split: Callable[[pl.Expr], bool],
    evaluate: Callable[[list[pl.Expr]], pl.DataFrame],
) -> list[pl.Expr]:
    """Equal expressions that can be split, or else those that were given.

    `evaluate` is called once for each depth of nesting, with the aggregates of all the expressions.
    """
    results, pending = list(expressions), {}
    for at, each in enumerate(expressions):
        if not can_split(each) and _can_rewrite(each):
            pending[at] = rewrite(to_tree(each), lambda node: _from_moments(node, schema))
    while pending:
        inner = {json.dumps(node): from_tree(node) for tree in pending.values() for node in _innermost(tree)}
        inner = {
            text: each
            for text, each in inner.items()
            if can_split(each) and not _types_of(json.loads(text), schema)[0].is_nested()
        }
        if not inner:
            break
        names = {text: f"__drumline_inner_{number}" for number, text in enumerate(inner)}
        values = evaluate([each.alias(names[text]) for text, each in inner.items()])
        constants = {text: to_tree(_constant(values[name])) for text, name in names.items()}
        for at, tree in list(pending.items()):
            pending[at] = tree = _substituted(tree, constants)
            if can_split(simpler := from_tree(tree).alias(expressions[at].meta.output_name())):
                results[at] = simpler
                del pending[at]
    return results


def without_ranks(expressions: Sequence[pl.Expr], schema: pl.Schema) -> tuple[list[pl.Expr], dict[str, Rank]]:
    """Equal expressions that read the ranks of row-wise values from further columns, and those columns."""
    names: dict[str, str] = {}
    ranks: dict[str, Rank] = {}

    def as_column(node: Tree) -> Tree:
        match node:
            case {"Function": {"function": {"Rank": {"options": options}}, "input": [values]}} if (
                options["method"] != "Random"
                and _is_row_wise(values, schema)
                and not _types_of(values, schema)[0].is_nested()
            ):
                name = names.setdefault(json.dumps(node), f"__drumline_rank_{len(schema) + len(names)}")
                ranks[name] = Rank(from_tree(values), options["method"].lower(), options["descending"])
                return to_tree(pl.col(name).alias(ranks[name].values.meta.output_name()))
        return node

    def simpler(expression: pl.Expr) -> pl.Expr:
        if not _can_rewrite(expression):
            return expression
        tree = rewrite(to_tree(expression), lambda node: _from_ranks(node, schema))
        simple = rewrite(tree, as_column)
        return expression if simple == tree else from_tree(simple).alias(expression.meta.output_name())

    return list(map(simpler, expressions)), ranks


def mode_operand(expression: pl.Expr) -> str | None:
    """The column, if the expression sees its group only through that column's `mode`."""

    def column(node: Tree) -> str | None:
        match node:
            case {"Function": {"function": {"Mode": _}, "input": [{"Column": str(name)}]}}:
                return name
        return None

    names = set(_seen_only_through(expression, column))
    return names.pop() if len(names) == 1 else None


def filtered_rows(expression: pl.Expr, schema: pl.Schema) -> pl.Expr:
    """A test for the rows that can matter, which is all unless it sees its group only through `filter`."""

    def predicate(node: Tree) -> pl.Expr | None:
        match node:
            case {"Filter": {"input": values, "by": by}} if all(
                _is_row_wise(e, schema) for e in (values, by)
            ):
                return from_tree(by)
        return None

    found = _seen_only_through(expression, predicate) if _can_rewrite(expression) else []
    return pl.any_horizontal(found or [True])


def _seen_only_through(expression: pl.Expr, describe: Callable[[Tree], T | None]) -> list[T]:
    """The descriptions of some nodes, or none if the expression also reads its group outside them."""
    found = []

    def without(node: Tree) -> Tree:
        if (description := describe(node)) is None:
            return node
        found.append(description)
        return None

    if _OTHER_SCOPE.search(expression.meta.serialize(format="json")):
        return []
    return [] if re.search('"Column"|"Len"', json.dumps(rewrite(to_tree(expression), without))) else found


def _can_rewrite(expression: pl.Expr) -> bool:
    text = expression.meta.serialize(format="json")
    return not (_OTHER_SCOPE.search(text) or NOT_FINITE.search(text))


def _is_row_wise(node: Tree, schema: pl.Schema) -> bool:
    if has_sql(node):
        return False
    try:
        values = from_tree(node)
        return set(values.meta.root_names()) <= set(schema) and bool(check_row_wise("agg", [values], schema))
    except (PlanError, pl.exceptions.PolarsError):
        return False


def _from_ranks(node: Tree, schema: pl.Schema) -> Tree:
    """Spearman's correlation is Pearson's, of the ranks of the complete pairs."""
    match node:
        case {
            "Function": {"function": {"Correlation": {"method": {"SpearmanRank": False}}}, "input": both}
        } if all(_is_row_wise(each, schema) for each in both):
            x, y = map(from_tree, both)
            is_pair = pl.when(x.is_not_null() & y.is_not_null())
            result = pl.corr(is_pair.then(x).rank(), is_pair.then(y).rank())
            return to_tree(result.cast(_types_of(node, schema)[0]))
    return node


def _constant(value: pl.Series) -> pl.Expr:
    """As a scalar, with no loss through a Python type. JSON has no NaN or infinity, so floats go as text."""
    if value.dtype.is_float():
        return pl.lit(value.cast(pl.String).item(), pl.String).cast(value.dtype)
    return pl.Expr._from_pyexpr(plr.lit(value._s, allow_object=False, is_scalar=True))


def _innermost(node: Tree) -> list[Tree]:
    """The aggregates that have no other inside. A count comes with its cast, since it may need 64 bits."""
    match node:
        case {"Cast": {"expr": {"Agg": {"Count": _} | {"NUnique": _}} as count}} if _innermost(count) == [
            count
        ]:
            return [node]
    children = node.values() if isinstance(node, dict) else node if isinstance(node, list) else ()
    found = [each for child in children for each in _innermost(child)]
    return [node] if not found and isinstance(node, dict) and "Agg" in node else found


def _substituted(tree: Tree, constants: dict[str, Tree]) -> Tree:
    return rewrite(
        tree, lambda node: constants.get(json.dumps(node), node) if node.keys() & {"Agg", "Cast"} else node
    )


def _types_of(node: Tree, schema: pl.Schema) -> list[pl.DataType]:
    return Scope(narrowed(schema, from_tree(node)) or schema).types(node)


def _from_moments(node: Tree, schema: pl.Schema) -> Tree:
    """Skew, kurtosis, covariance and correlation, written with means of deviations."""
    match node:
        case {
            "Function": {"function": {"Skew": _} | {"Kurtosis": _} | {"Correlation": _} as function} as call
        }:
            dtypes = [dtype for each in call["input"] for dtype in _types_of(each, schema)]
        case _:
            return node
    if not all(dtype.is_integer() or dtype.is_float() for dtype in dtypes):
        return node
    operands = [from_tree(each).cast(pl.Float64) for each in call["input"]]
    if len(operands) > 1:
        is_pair = operands[0].is_not_null() & operands[1].is_not_null()
        operands = [pl.when(is_pair).then(each) for each in operands]
    # The mean of equal values may be rounded, and they must still deviate by exactly 0.
    x, *others = (v - pl.when(v.min() == v.max()).then(v.min()).otherwise(v.mean()) for v in operands)
    n, variance = operands[0].count().cast(pl.Float64), (x * x).mean()
    match function, others:
        case {"Skew": is_biased}, []:
            result = (x * x * x).mean() / variance**1.5
            if not is_biased:
                result = pl.when(n > 2).then(result * (n * (n - 1)).sqrt() / (n - 2))
        case {"Kurtosis": [is_excess, is_biased]}, []:
            result = (x * x * x * x).mean() / variance**2
            if not is_biased:
                result = pl.when(n > 3).then(
                    ((n + 1) * result - 3 * (n - 1)) * (n - 1) / (n - 2) / (n - 3) + 3
                )
            result -= 3 * is_excess
        case {"Correlation": {"method": {"Covariance": ddof}}}, [y]:
            result = pl.when(n > ddof).then((x * y).sum() / (n - ddof))
        case {"Correlation": {"method": "Pearson"}}, [y]:
            result = (x * y).mean() / (variance.sqrt() * (y * y).mean().sqrt())
        case _:
            return node
    return to_tree(result.cast(_types_of(node, schema)[0]))
