"""Splits aggregates into a partial step before the shuffle and a merge after it, where that is exact."""

import contextlib
import json
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import polars as pl

from drumline.data.logical import overflow, selectors
from drumline.data.logical.determinism import RefusedError
from drumline.data.logical.expressions import check_row_wise, has_sql, narrowed
from drumline.data.logical.trees import Tree, from_tree, rewrite, tagged, to_tree
from drumline.errors import PlanError

# Their results are merged by the same aggregate.
_SELF_MERGING = ("Sum", "Min", "Max", "First", "Last", "FirstNonNull", "LastNonNull")
_PARTIAL = "__drumline_"
_DAY_US = 86_400 * 10**6
_SUMMABLE_DIGITS = 20  # So that a sum of 10**18 such decimals fits in 38 digits.


class _IndivisibleError(Exception):
    """The aggregate needs all rows of its group at once."""


class DistinctCount(NamedTuple):
    column: str
    in_lists: bool = False  # The column holds lists of the values.


class Quantile(NamedTuple):
    values: pl.Expr
    fraction: float
    method: str | None  # None for a median.


def values_of(wanted: DistinctCount | Quantile) -> pl.Expr:
    if isinstance(wanted, Quantile):
        return wanted.values
    return _flattened(pl.col(wanted.column)) if wanted.in_lists else pl.col(wanted.column)


@dataclass(frozen=True)
class Halves:
    partial: tuple[pl.Expr, ...]
    merge: tuple[pl.Expr, ...]
    # Further columns that `merge` reads. Each takes several passes over one group's rows.
    by_passes: dict[str, DistinctCount | Quantile]


def split(
    keys: Sequence[str],
    aggregates: Sequence[pl.Expr],
    schema: pl.Schema | None,
    may_reread: bool = False,
    may_select: bool = False,
    combines_more: bool = False,
) -> Halves | None:
    """None if any aggregate cannot be split. Some, such as means, can be only if the schema is known.

    With `combines_more`, means of decimals and times are split too, and a quantile or distinct count passes
    on lists of its values, so that the aggregates beside it can still be split.
    """
    splitter = _Splitter(schema, may_reread, may_select, combines_more)
    try:
        merge = tuple(splitter.merge_of(one) for each in aggregates for one in _expand(each, keys, schema))
    except (_IndivisibleError, RecursionError, pl.exceptions.PolarsError, ValueError):
        return None
    if splitter.only_gathers:
        return None
    return Halves(tuple(splitter.partials.values()), merge, splitter.by_passes)


def recombining(partials: Sequence[pl.Expr]) -> tuple[tuple[pl.Expr, ...], tuple[pl.Expr, ...]] | None:
    """The partials with wide counts, and aggregates that make one row of several. None if one cannot."""
    widened, again = [], []
    for partial in partials:
        tree, column = to_tree(partial)["Alias"][0], pl.col(partial.meta.output_name())
        match tree:
            case "Len" | {"Agg": {"Count": _}} | {"Function": {"function": "NullCount"}}:
                partial, merged = partial.cast(pl.UInt64), column.sum()
            case {"Agg": {"First": {"SortBy": _}} | {"Last": {"SortBy": _}}}:
                return None
            case {"Agg": aggregate} if tagged(aggregate)[0] in _SELF_MERGING:
                merged = _applied_to(aggregate, column)
            case _:
                return None
        widened.append(partial)
        again.append(merged)
    return tuple(widened), tuple(again)


def _applied_to(aggregate: Tree, values: pl.Expr) -> pl.Expr:
    (name, body), operand = tagged(aggregate), to_tree(values)
    return from_tree({"Agg": {name: body | {"input": operand} if "input" in body else operand}})


def by_output(aggregate: pl.Expr, keys: Sequence[str], schema: pl.Schema) -> list[pl.Expr]:
    """An expression for each column that its selector stands for, where that can be worked out."""
    with contextlib.suppress(_IndivisibleError, RecursionError, pl.exceptions.PolarsError, ValueError):
        return _expand(aggregate, keys, schema)
    return [aggregate]


def checked(
    aggregates: Sequence[pl.Expr], keys: Sequence[str], schema: pl.Schema | None
) -> tuple[pl.Expr, ...]:
    """The same columns, but no count or sum wraps round. Without a schema, none may need one."""
    results: list[pl.Expr] = []
    for aggregate in aggregates:
        outputs = (
            by_output(aggregate, keys, schema) if schema and overflow.has_totals(aggregate) else [aggregate]
        )
        results += (overflow.checked(each, schema or pl.Schema()) for each in outputs)
    return tuple(results)


def _expand(aggregate: pl.Expr, keys: Sequence[str], schema: pl.Schema | None) -> list[pl.Expr]:
    """One named expression for each output column."""
    tree, chosen = to_tree(aggregate), list[Tree]()
    if not from_tree(tree).meta.eq(aggregate):  # JSON has no NaN or infinity.
        raise _IndivisibleError
    rewrite(tree, lambda node: chosen.append(node) if node.keys() == {"Selector"} else node)
    if schema is None:
        if selectors.has_several(tree):
            raise _IndivisibleError
        return [aggregate.alias(aggregate.meta.output_name())]
    names = selectors.output_names(tree, narrowed(schema, aggregate, keys) or schema, keys)
    # New queries have these written out already. Earlier releases did not split them, nor may their runs.
    if any(selector != chosen[0] for selector in chosen) or '{"SelectFields":' in json.dumps(tree):
        raise _IndivisibleError
    try:
        trees = selectors.expanded(tree, schema, keys)
    except RefusedError:
        raise _IndivisibleError from None
    return [from_tree(one).alias(name) for one, name in zip(trees, names, strict=True)]


def _flattened(lists: pl.Expr) -> pl.Expr:
    return lists.explode(empty_as_null=False, keep_nulls=False)


class _Splitter:
    """Rewrites aggregates into merges, and gathers the `partials` and `by_passes` columns that those read.

    A partial that several aggregates need is computed once. What it cannot split raises `_IndivisibleError`.
    """

    def __init__(
        self, schema: pl.Schema | None, may_reread: bool, may_select: bool, combines_more: bool
    ) -> None:
        self.partials: dict[str, pl.Expr] = {}
        self.by_passes: dict[str, DistinctCount | Quantile] = {}
        self._schema, self._may_reread, self._may_select = schema, may_reread, may_select
        self._combines_more = combines_more
        self._gathered: set[str] = set()  # The partials that are lists of all values.

    @property
    def only_gathers(self) -> bool:
        """Then the rows themselves are as cheap to shuffle."""
        names = {each.meta.output_name() for each in self.partials.values() if each.meta.root_names()}
        return bool(self._gathered) and names <= self._gathered

    def merge_of(self, aggregate: pl.Expr) -> pl.Expr:
        tree = to_tree(aggregate)
        while (kind := tagged(tree)[0]) in ("Alias", "RenameAlias"):
            tree = tree[kind][0 if kind == "Alias" else "expr"]
        return from_tree(self._rewrite(tree)).alias(aggregate.meta.output_name())

    def _rewrite(self, node: Tree) -> Tree:
        """Above the aggregates, a tree works on one value for each group, so it stays as it is."""
        kind, body = tagged(node)
        if self._may_select:
            with contextlib.suppress(_IndivisibleError):
                return self._of_selections(node)
        if (count := self._count(node)) is not None:
            return to_tree(count.cast(pl.get_index_type()))
        if self._may_reread and (statistic := self._statistic(node)) is not None:
            self.by_passes[name := f"__drumline_passes_{len(self.by_passes)}"] = statistic
            return to_tree(pl.col(name).first())
        if self._combines_more and (statistic := self._statistic(node)) is not None:
            return self._of_gathered(node, values_of(statistic))
        if (choice := self._choice(node)) is not None:
            return choice
        if kind == "Agg":
            return to_tree(self._aggregate(node))
        if kind == "Literal":
            return node
        if kind == "Cast":
            count = self._count(body["expr"])  # A wide type keeps a count of over 2**32.
            return {kind: body | {"expr": self._rewrite(body["expr"]) if count is None else to_tree(count)}}
        if kind == "BinaryExpr":
            return {kind: body | {side: self._rewrite(body[side]) for side in ("left", "right")}}
        if kind == "Ternary":
            return {kind: {role: self._rewrite(operand) for role, operand in body.items()}}
        if kind == "Function" and body["function"] != "AsStruct":  # Its fields take the operands' names.
            if body["function"] in ({"Boolean": {name: {"ignore_nulls": True}}} for name in ("Any", "All")):
                self._values(body["input"][0])
                return {kind: body | {"input": [to_tree(self._partial(from_tree(node)))]}}
            return {kind: body | {"input": [self._rewrite(operand) for operand in body["input"]]}}
        raise _IndivisibleError

    def _of_gathered(self, node: Tree, values: pl.Expr) -> Tree:
        """A quantile or distinct count needs every value, so each block passes on a list of them."""
        lists = self._partial(values.implode())
        self._gathered.add(lists.meta.output_name())
        kind, body = tagged(node)
        gathered = to_tree(_flattened(lists))
        if kind == "Agg":
            return {kind: dict.fromkeys(body, gathered)}
        return {kind: body | {"input": [gathered, *body["input"][1:]]}}

    def _of_selections(self, node: Tree) -> Tree:
        """For a tree that sees its group only through `top_k` and the like."""
        if node == "Len" or (isinstance(node, dict) and node.keys() & {"Column", "Selector"}):
            raise _IndivisibleError
        if isinstance(node, list):
            return [self._of_selections(item) for item in node]
        if not isinstance(node, dict):
            return node
        return self._selection(node) or {key: self._of_selections(value) for key, value in node.items()}

    def _selection(self, node: Tree) -> Tree | None:
        """The rows that these select from a group are among those that they select from its blocks."""
        match node:
            case {"Function": {"input": [values, *others], "function": {"TopK": _} | {"TopKBy": _}} as call}:
                count, *by = others
                if "Literal" not in count:
                    return None
                return self._reselect(
                    lambda v, *by: {"Function": call | {"input": [v, count, *by]}}, values, *by
                )
            case {"Function": {"input": [values], "function": {"Unique": _}} as call}:
                return self._reselect(lambda v: {"Function": call | {"input": [v]}}, values)
            case {
                "Slice": {
                    "input": rows,
                    "offset": {"Literal": {"Dyn": {"Int": offset}}},
                    "length": {"Literal": {"Dyn": {"Int": length}}},
                } as ends
            } if offset in (0, -length):
                pass
            case _:
                return None
        kind, sort = tagged(rows)
        if kind not in ("Sort", "SortBy"):
            return self._reselect(lambda v: {"Slice": ends | {"input": v}}, rows)
        return self._reselect(
            lambda v, *by: {
                "Slice": ends | {"input": {kind: sort | {"expr": v} | ({"by": by} if by else {})}}
            },
            sort["expr"],
            *sort.get("by", ()),
        )

    def _reselect(self, select: Callable[..., Tree], values: Tree, *by: Tree) -> Tree:
        if by:
            self._check_order(values, *by)
        else:
            self._values(values)
        lists = (self._partial(from_tree(select(each, *by))) for each in (values, *by))
        return select(*(to_tree(_flattened(each)) for each in lists))

    def _check_order(self, values: Tree, *by: Tree) -> None:
        self._check_row_wise([values, *by])
        if any(self._type_of(from_tree(key)).is_nested() for key in by):
            raise _IndivisibleError  # Within groups, Polars' order of these is not a stable one.

    def _count(self, node: Tree) -> pl.Expr | None:
        kind, body = tagged(node)
        if kind == "Agg" and "Count" in body:
            self._values(body["Count"]["input"])
        elif kind == "Function" and body["function"] == "NullCount":
            self._values(body["input"][0])
        elif kind != "Len":
            return None
        return self._partial(from_tree(node)).cast(pl.UInt64).sum()

    def _statistic(self, node: Tree) -> DistinctCount | Quantile | None:
        match node:
            case {"Agg": {"NUnique": {"Column": name}}}:
                return DistinctCount(name)
            case {"Agg": {"NUnique": {"Explode": {"input": {"Column": name}}}}} if name.startswith(_PARTIAL):
                return DistinctCount(name, in_lists=True)
            case {"Agg": {"Median": values}}:
                return Quantile(self._ranked(values), 0.5, None)
            case {
                "Function": {
                    "input": [values, {"Literal": {"Scalar": {"Float64": fraction}}}],
                    "function": {"Quantile": {"method": method}},
                }
            } if method != "Equiprobable" and 0 <= fraction <= 1:
                return Quantile(self._ranked(values), fraction, method.lower())
        return None

    def _ranked(self, values: Tree) -> pl.Expr:
        """A quantile's operand. For a hot key, that may be the lists which `_of_gathered` made."""
        match values:
            case {"Explode": {"input": {"Column": name}}} if name.startswith(_PARTIAL):
                return from_tree(values)
        return self._values(values)

    def _choice(self, node: Tree) -> Tree | None:
        """The first or last row in some order is also the first or last of those that the blocks chose."""
        match node:
            case {"Agg": {"First": {"SortBy": sort}} | {"Last": {"SortBy": sort}} as body}:
                operands, [end] = [sort["expr"], *sort["by"]], body

                def choose(value: Tree, *by: Tree) -> Tree:
                    return {"Agg": {end: {"SortBy": sort | {"expr": value, "by": by}}}}

            case {"Function": {"input": operands, "function": "MinBy" | "MaxBy" as function}}:

                def choose(value: Tree, *by: Tree) -> Tree:
                    return {"Function": {"input": [value, *by], "function": function}}

            case _:
                return None
        self._check_order(*operands)
        return choose(*(to_tree(self._partial(from_tree(choose(each, *operands[1:])))) for each in operands))

    def _aggregate(self, node: Tree) -> pl.Expr:
        name, body = tagged(node["Agg"])
        operand = (
            body[0] if isinstance(body, list) else body.get("input", body) if isinstance(body, dict) else body
        )
        values = self._values(operand)
        # A filter may leave a block with no rows of the group, which looks like a first value of null.
        if name in _SELF_MERGING and not (name in ("First", "Last") and "Filter" in operand):
            return _applied_to(node["Agg"], self._partial(from_tree(node)))
        if name not in ("Mean", "Var", "Std"):
            raise _IndivisibleError
        given, result = self._type_of(values), self._type_of(from_tree(node))
        if self._combines_more and name == "Mean" and given.is_temporal():
            ticks = self._mean(values.to_physical().cast(pl.Float64))
            return (ticks * _DAY_US if given == pl.Date else ticks).cast(pl.Int64).cast(result)
        if self._combines_more and isinstance(given, pl.Decimal):
            if name == "Mean" and (given.precision or 38) <= _SUMMABLE_DIGITS:
                return self._mean(values).cast(result)
        elif not (given.is_integer() or given.is_float() or given == pl.Boolean):
            raise _IndivisibleError
        values = values.cast(pl.Float64)
        if name == "Mean":
            return self._mean(values).cast(result)
        counts, sums = self._counts_and_sums(values)
        total = counts.sum()
        # Chan's rule: the squares within each block, plus those of the blocks' means about the group's.
        between = (counts * (sums / counts - sums.sum() / total) ** 2).filter(counts > 0)
        squares = (self._partial(values.var(ddof=0)) * counts).sum() + between.sum()
        variance = pl.when(total > body[1]).then(squares / (total - body[1]))
        return (variance.sqrt() if name == "Std" else variance).cast(result)

    def _counts_and_sums(self, values: pl.Expr) -> tuple[pl.Expr, pl.Expr]:
        return self._partial(values.count()).cast(pl.Float64), self._partial(values.sum())

    def _mean(self, values: pl.Expr) -> pl.Expr:
        counts, sums = self._counts_and_sums(values)
        return pl.when(counts.sum() > 0).then(sums.sum().cast(pl.Float64) / counts.sum())

    def _type_of(self, expression: pl.Expr) -> pl.DataType:
        if self._schema is None:
            raise _IndivisibleError
        rows = pl.LazyFrame(schema=narrowed(self._schema, expression))
        return rows.select(expression).collect_schema().dtypes()[0]

    def _values(self, node: Tree) -> pl.Expr:
        """An aggregate's operand. Each of its values must come from one row."""
        kind, body = tagged(node)
        self._check_row_wise(list(body.values()) if kind == "Filter" else [node])
        return from_tree(node)

    def _check_row_wise(self, nodes: Sequence[Tree]) -> None:
        if has_sql(nodes):
            raise _IndivisibleError
        operands = [from_tree(node) for node in nodes]
        try:
            if len(check_row_wise("group_by", operands, self._schema)) < len(operands):
                raise _IndivisibleError
        except PlanError:
            raise _IndivisibleError from None

    def _partial(self, aggregate: pl.Expr) -> pl.Expr:
        key = aggregate.meta.serialize(format="json")
        named = self.partials.setdefault(key, aggregate.alias(f"{_PARTIAL}{len(self.partials)}"))
        return pl.col(named.meta.output_name())
