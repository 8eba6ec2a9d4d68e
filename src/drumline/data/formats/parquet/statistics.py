"""Leaves out the row groups whose least and greatest values show that no row passes a filter."""

import json
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import polars as pl

from drumline.data.formats.parquet.footer import Footer
from drumline.data.formats.parquet.groups import RowGroup
from drumline.data.logical.predicates import all_of
from drumline.data.logical.trees import Tree, from_tree, to_tree
from drumline.data.sources.source import KeyRange

_MIRRORED = {"Lt": "Gt", "LtEq": "GtEq", "Gt": "Lt", "GtEq": "LtEq", "Eq": "Eq"}
_TIME_UNITS = {"ms": "milliseconds", "us": "microseconds", "ns": "nanoseconds"}


class Bound(NamedTuple):
    """An inequality that holds for every row which passes a filter."""

    column: str
    is_upper: bool
    test: pl.Expr


def bounds_of(predicate: pl.Expr | None, schema: Mapping[str, Any]) -> list[Bound]:
    if predicate is None:
        return []
    types = pl.Schema(schema) if set(predicate.meta.root_names()) <= schema.keys() else None
    return [
        Bound(name, op.startswith("Lt"), _comparison(name, op, bound))
        for test in all_of(predicate, types)
        for name, op, bound in comparisons(test)
    ]


def groups_that_may_pass(
    footer: Footer, groups: list[RowGroup], bounds: Sequence[Bound], schema: Mapping[str, Any]
) -> list[RowGroup]:
    """`schema` has the dataset's types. A column that the file stores as another type decides nothing."""
    for bound in bounds:
        if groups and _is_stored_alike(footer, bound.column, schema):
            groups = _within_bound(footer, groups, bound)
    return groups


def groups_that_may_match(
    footer: Footer, groups: list[RowGroup], ranges: Sequence[KeyRange], schema: Mapping[str, Any]
) -> list[RowGroup]:
    """Polars would skip by a range too, but would then test every row of the other groups against it."""

    def may_match(group: RowGroup, keys: KeyRange) -> bool:
        [chunk] = footer.chunks(group.number, [footer.columns.paths.index(keys.column)])
        found = chunk.statistics
        return not _is_usable(found, schema[keys.column]) or keys.overlaps(found.min_raw, found.max_raw)

    usable = [keys for keys in ranges if _is_stored_alike(footer, keys.column, schema)]
    return [group for group in groups if all(may_match(group, keys) for keys in usable)]


def _is_stored_alike(footer: Footer, name: str, schema: Mapping[str, Any]) -> bool:
    # A column `a.b` has the same path as the field `b` of a struct `a`.
    return footer.columns.paths.count(name) == 1 and footer.schema.get(name) == schema.get(name, ())


def _comparison(name: str, operator: str, bound: Tree) -> pl.Expr:
    return from_tree({"BinaryExpr": {"left": {"Column": name}, "op": operator, "right": bound}})


def _within_bound(footer: Footer, groups: list[RowGroup], bound: Bound) -> list[RowGroup]:
    """A group has a value below a bound only if its least is, and above one only if its greatest is."""
    name, is_upper, passes = bound
    dtype, leaf = footer.schema[name], footer.columns.paths.index(name)
    found = [footer.chunks(group.number, [leaf])[0].statistics for group in groups]
    end = "min_raw" if is_upper else "max_raw"
    ends = [getattr(each, end) if _is_usable(each, dtype) else None for each in found]
    if all(each is None for each in ends):
        return groups
    # Not strictly, because a writer may cut a long text short within a character.
    verdicts = pl.Series(name, ends).cast(dtype, strict=False).to_frame().select(passes).to_series()
    return [group for group, verdict in zip(groups, verdicts, strict=True) if verdict is not False]


def comparisons(test: pl.Expr) -> Iterator[tuple[str, str, Tree]]:
    """Inequalities between a column and a literal that hold for every row which passes."""
    match to_tree(test):
        case {"BinaryExpr": {"left": {"Column": name}, "op": op, "right": bound}} if op in _MIRRORED:
            found = [(op, bound)]
        case {"BinaryExpr": {"left": bound, "op": op, "right": {"Column": name}}} if op in _MIRRORED:
            found = [(_MIRRORED[op], bound)]
        case {
            "Function": {"input": [{"Column": name}, low, high], "function": {"Boolean": {"IsBetween": _}}}
        }:
            found = [("GtEq", low), ("LtEq", high)]
        case _:
            return
    for operator, bound in found:
        if _is_literal(bound):
            yield from (
                (name, each, bound) for each in (("LtEq", "GtEq") if operator == "Eq" else [operator])
            )


def _is_literal(node: Tree) -> bool:
    match node:
        case _ if '{"Enum":' in json.dumps(node):  # Its order is not that of a text's bounds.
            return False
        case {"Cast": {"expr": inner}}:
            return _is_literal(inner)
        case {"Literal": {"Dyn": value} | {"Scalar": value}}:
            return None not in value.values()  # JSON has no NaN or infinity.
    return False


def _is_usable(statistics: Any, dtype: pl.DataType) -> bool:
    """Whether the stored value is the one that Polars holds. Floats are not, since writers leave NaN out."""
    if statistics is None or not statistics.has_min_max:
        return False
    logical = statistics.logical_type
    if isinstance(dtype, pl.Datetime):
        return logical.type == "TIMESTAMP" and _TIME_UNITS[dtype.time_unit] in logical.to_json()
    if dtype.is_signed_integer():
        return statistics.physical_type in ("INT32", "INT64")
    return bool(logical.type == {pl.Date: "DATE", pl.String: "STRING"}.get(type(dtype)))
