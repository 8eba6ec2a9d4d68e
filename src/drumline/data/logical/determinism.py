"""Keeps an expression's result from depending on the process that computes it, or on its block's other rows.

This holds at every depth and in `agg` too. Each process numbers categories as it meets them, so only
functions that are known to go by a category's text may see one. What Polars leaves to chance, or guesses
from a block's first value is rewritten, or else refused.
"""

import json
import re
from typing import Any

import polars as pl

from drumline.data.logical.trees import (
    NOT_FINITE,
    Scope,
    Tree,
    deep_recursion,
    finite_tree,
    from_deep_tree,
    from_tree,
    function_name,
    in_words,
    rewrite,
    to_tree,
)

_BY_TEXT_IN_NAMESPACE = {
    "": """Append ArgMax ArgMin ArgSort ArgUnique AsList AsStruct Coalesce CumCount DropNulls ExtendConstant
        FillNull FillNullWithStrategy GatherEvery IndexOf MaxBy MinBy Mode NullCount RLE RLEID Random Rank
        Repeat RepeatBy Replace ReplaceStrict Reverse Shift ShiftAndFill TopK TopKBy Unique UniqueCounts
        ValueCounts""",
    "ArrayExpr.": """ArgMax ArgMin Concat Contains CountMatches Explode Get Length Shift Slice Sort ToList
        ToStruct""",
    "Boolean.": """HasNulls IsBetween IsDuplicated IsEmpty IsFirstDistinct IsIn IsLastDistinct IsNotNull
        IsNull IsUnique""",
    "Categorical.": "EndsWith LenBytes LenChars Slice StartsWith",
    "ListExpr.": """ArgMax ArgMin Concat Contains CountMatches DropNulls Gather GatherEvery Get Join Length
        Sample SetOperation Shift Slice Sort ToArray ToStruct""",
    "StringExpr.": "ConcatHorizontal ConcatVertical Format",
    "StructExpr.": """FieldByName JsonEncode MapFieldNames PrefixFields RenameFields SelectFields
        SuffixFields""",
}
BY_TEXT = {space + name for space, names in _BY_TEXT_IN_NAMESPACE.items() for name in names.split()}

_MAY_MAKE_CATEGORIES = re.compile('"(?:Categorical|AnonymousFunction|Q?Cut)"')
_MAY_BE_LEFT_TO_CHANCE = re.compile('"(?:Strptime|Mode|ValueCounts)"')
_UNORDERED, _ORDERED = '"function":{"Unique":false}', '"function":{"Unique":true}'
_CAST_FIRST = "each process numbers categories in its own way. Cast to pl.String or a pl.Enum first."
# The message of the parser's error shows the value, so it carries the advice.
_NOT_YEAR_FIRST = r"^(\d{0,3}(?:\D.*)?)$", "$1 (pass format= for dates that do not begin with the year)"


class RefusedError(Exception):
    """Its message says why, and what to write instead."""


def check_deterministic(tree: Tree, text: str, schema: pl.Schema | None, may_draw: bool) -> None:
    """Raises `RefusedError`. With `may_draw`, rows come in whole groups, so seeded draws repeat."""
    has_categories = schema is not None and (
        _MAY_MAKE_CATEGORIES.search(text) or any(map(_holds_categories, schema.values()))
    )
    _check(tree, Scope(schema) if schema is not None and has_categories else None, may_draw)


def needs_types(node: Tree) -> bool:
    """Whether `check_deterministic` may have more to say once it has a schema."""
    match node:
        case {"Function": {"function": function}} if function_name(function) not in BY_TEXT:
            return True
    return isinstance(node, dict | list) and any(
        map(needs_types, node.values() if isinstance(node, dict) else node)
    )


def made_deterministic(expression: pl.Expr) -> pl.Expr:
    """The expression, with the choices that Polars leaves open made in one way."""
    if not _MAY_BE_LEFT_TO_CHANCE.search(text := expression.meta.serialize(format="json")):
        return expression
    with deep_recursion():
        tree = finite_tree(text)
        if (fixed := rewrite(tree, _fix)) == tree:
            return expression
    check_rewritable(text)
    return from_deep_tree(fixed)


def with_ordered_uniques(expression: pl.Expr) -> pl.Expr:
    """Outside `group_by`, Polars gives distinct texts in another order each time."""
    text = expression.meta.serialize(format="json")
    if _UNORDERED not in text or NOT_FINITE.search(text):
        return expression
    return pl.Expr.deserialize(text.replace(_UNORDERED, _ORDERED).encode(), format="json")


def check_rewritable(serialized: str) -> None:
    if NOT_FINITE.search(serialized):
        raise RefusedError("Polars cannot rewrite it with a NaN or infinity in it. Compute it in two steps.")


def _fix(node: Tree) -> Tree:
    match node:
        case {"function": {"Mode": _}, "input": _}:
            return node | {"function": {"Mode": {"maintain_order": True}}}
        case {"Function": {"function": {"ValueCounts": {"sort": by_count}}}}:
            by_value = from_tree(node).sort()
            counts = by_value.struct.field(node["Function"]["function"]["ValueCounts"]["name"])
            return to_tree(
                by_value.sort_by(-counts.cast(pl.Float64), maintain_order=True) if by_count else by_value
            )
        case {"function": {"StringExpr": {"Strptime": [dtype, {"format": None}]}}, "input": [text, *rest]}:
            # Polars reads a block as day-first or year-first by its first value.
            if dtype != {"Literal": "Time"}:
                return node | {"input": [to_tree(from_tree(text).str.replace(*_NOT_YEAR_FIRST)), *rest]}
    return node


def _check(node: Tree, scope: Scope | None, may_draw: bool) -> None:
    match node:
        case {"Literal": _} | str() | int() | float() | None:
            return
        case {"Eval": body} | {"StructEval": body}:
            _check(body["expr"], scope, may_draw)
            return _check(body["evaluation"], scope and scope.inside(node), may_draw)
        case {"AnonymousFunction": {"input": inputs}}:
            return _check(inputs, scope, may_draw)
        case {"Function": {"input": inputs, "function": function}}:
            _check_options(function, may_draw)
            if scope and (name := function_name(function)) not in BY_TEXT:
                _check_categories(name, [dtype for each in inputs for dtype in scope.types(each)], function)
            return _check(inputs, scope, may_draw)
    for child in node.values() if isinstance(node, dict) else node:
        _check(child, scope, may_draw)


def _check_options(function: Tree, may_draw: bool) -> None:
    match function:
        case {"Random": {"seed": seed}} | {"ListExpr": {"Sample": {"seed": seed}}}:
            _refuse_draws(may_draw and seed is not None and "Random" in function, may_draw)
        case {"Rank": {"options": {"method": "Random"}, "seed": seed}}:
            _refuse_draws(may_draw and seed is not None, may_draw)
        case {"StringExpr": {"Strptime": [_, {"format": None, "strict": strict, "exact": exact}]}}:
            if not (strict and exact):
                raise RefusedError("each block would guess its own format. Pass format=.")


def _refuse_draws(is_repeatable: bool, may_draw: bool) -> None:
    if not is_repeatable:
        raise RefusedError(
            "its random draws would differ each time that a block is made. "
            + ("Sample the group's rows with seed=, or " if may_draw else "Use split(), or ")
            + "hash a key: pl.col('id').hash(seed)."
        )


def _check_categories(name: str, operands: list[Any], function: Tree) -> None:
    if name == "Categorical.To" and '"Categorical"' in json.dumps(function["Categorical"]):
        raise RefusedError("each process numbers categories in its own way. Look the codes up in a pl.Enum.")
    # Polars hashes categories by their text, except in lists.
    if any(_holds_categories(dtype, only_in_lists=name == "Hash") for dtype in operands):
        raise RefusedError(f"{in_words(name)} may go by the codes of a Categorical, and {_CAST_FIRST}")


def _holds_categories(dtype: Any, only_in_lists: bool = False) -> bool:
    if isinstance(dtype, pl.List | pl.Array):
        return _holds_categories(dtype.inner)
    if isinstance(dtype, pl.Struct):
        return any(_holds_categories(field.dtype, only_in_lists) for field in dtype.fields)
    return dtype.base_type() == pl.Categorical and not only_in_lists
