"""Lets `random_split` run only where it is known to give the sides that it gave before.

Stored models were trained on those sides, and may lie in files that Drumline never sees.
See journal/split-by-values.md.
"""

import datetime as dt
from collections.abc import Iterator

import polars as pl

from drumline.data.files.files import FileSource
from drumline.data.logical.columns import name_before
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan, Scan, walk
from drumline.data.logical.subsets import KeySplit
from drumline.data.operators.codec import leaves_of
from drumline.errors import PlanError

_NEW_MODEL = 'For a new model, write split(fractions, by=columns, name="held out").'
ADVICE = f"{_NEW_MODEL} For the sides of an old one, store them as a column with Drumline 0.7.0."
# What `Series.hash(1)` gives in Polars 2.2.0, which promises it for no other version.
_POLARS_HASHES = [
    ("a", 640987200097245489),
    ("a longer text than sixteen bytes", 335314489084971127),
    (1.5, 5762654411979160221),
    (True, 16564386387562501746),
    (dt.date(2020, 1, 2), 8108384135050457835),
    (dt.datetime(2020, 1, 2), 16950532308200554510),
]


def check_keys(split: KeySplit, schema: pl.Schema) -> None:
    """`schema` is of the split's input."""
    leaves = [leaf for name in split.by for leaf in leaves_of(schema.get(name, pl.Null()))]
    if not all(leaf.is_integer() or leaf == pl.Null for leaf in leaves):
        _check_polars_hash()
    if any(
        each.is_float() or each.is_decimal() or getattr(each, "time_unit", "us") != "us" for each in leaves
    ):
        raise PlanError(
            "random_split: keys that are floats, decimals, or times in another unit than microseconds "
            f"had other sides in 0.4.0 than in 0.5.0. {ADVICE}"
        )


def check_short_years(plan: Plan) -> None:
    for split in (node for node in walk(plan) if isinstance(node, KeySplit)):
        if any(_has_short_years(split, name) for name in split.by):
            raise PlanError(
                "random_split: releases before 0.5.0 misread dates with a year of two digits, and these "
                f"keys may come from some. {ADVICE}"
            )


def _has_short_years(node: Plan, name: str) -> bool:
    """A column that is computed may come from any column of the files before it."""
    while not isinstance(node, Scan):
        if isinstance(node, Materialized):
            node = node.result.query.pinned.plan
            continue
        before = ((child, name_before(node, side, name)) for side, child in enumerate(node.inputs))
        if (found := next(((child, own) for child, own in before if own), None)) is None:
            return any(source.short_years for source in _files_before(node))
        node, name = found
    return isinstance(node.source, FileSource) and name in node.source.short_years


def _files_before(plan: Plan) -> Iterator[FileSource]:
    plans = [plan]
    for node in (node for each in plans for node in walk(each)):
        if isinstance(node, Materialized) and node.result.query.pinned.plan not in plans:
            plans.append(node.result.query.pinned.plan)
        elif isinstance(node, Scan) and isinstance(node.source, FileSource):
            yield node.source


def _check_polars_hash() -> None:
    if any(pl.Series([value]).hash(1).item() != then for value, then in _POLARS_HASHES):
        raise PlanError(
            f"random_split: these sides go by Polars' hash, which is another in Polars {pl.__version__} than "
            f"in 2.2.0. For the sides of an existing model, install 2.2.0. {_NEW_MODEL}"
        )
