"""The functions of Polars that wrap round inside, though no `+`, `-` or `*` is written."""

import json

import polars as pl

from drumline.data.logical.time_comparisons import NANOSECONDS, unit_of
from drumline.data.logical.trees import Tree, from_deep_tree, to_tree

# Finds them in an expression's JSON.
PATTERN = (
    r'"(?:Mean|CumSum)Horizontal"|"TemporalExpr": ?(?:\{"Duration"|"OffsetBy")|"Strptime":[^\]]*"Nanoseconds"'
)

_MICROSECONDS_IN_NS = 2**63 // 1000
# The nanoseconds in each argument of `pl.duration`, from weeks down.
_PARTS = [seconds * 10**9 for seconds in (604_800, 86_400, 3600, 60, 1)] + [10**6, 10**3, 1]


def where_it_wraps(call: Tree, dtype: pl.DataType) -> pl.Expr | None:
    """The rows in which a function's result of this type is wrong. None if there can be none."""
    inputs, unit = list(map(from_deep_tree, call["input"])), unit_of(dtype)
    match call["function"]:
        case {"TemporalExpr": {"Duration": _}} if unit:
            parts = (each.cast(pl.Float64) * float(size) for each, size in zip(inputs, _PARTS, strict=True))
            total = pl.sum_horizontal(parts).abs() / NANOSECONDS[unit]
            return total.is_finite() & (total >= 2.0**63)  # A NaN or an infinity gives a null.
        case {"ListExpr": {"Diff": _}} if dtype == pl.List(pl.Duration("ns")):
            gaps = call | {"input": [to_tree(inputs[0].to_physical().cast(pl.List(pl.Float64)))]}
            return from_deep_tree({"Function": gaps}).list.eval(pl.element().abs()).list.max() >= 2.0**63
        case {"TemporalExpr": "OffsetBy"} if unit == "ns":
            coarse = call | {"input": [to_tree(inputs[0].dt.cast_time_unit("us")), *call["input"][1:]]}
        case {"StringExpr": {"Strptime": [wanted, options]}} if unit == "ns":
            wanted = json.loads(json.dumps(wanted).replace("Nanoseconds", "Microseconds"))
            coarse = call | {"function": {"StringExpr": {"Strptime": [wanted, options]}}}
        case _:
            return None
    return from_deep_tree({"Function": coarse}).to_physical().abs() > _MICROSECONDS_IN_NS
