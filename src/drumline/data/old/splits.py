"""Lets `random_split` run only where it is known to give the sides that it gave before.

Stored models were trained on those sides, and may lie in files that Drumline never sees. So a split whose
sides differ between releases must say whose it means. See journal/split-by-values.md.
"""

import datetime as dt
from collections.abc import Iterator

import polars as pl

from drumline.data.io.files import FileSource
from drumline.data.logical.columns import name_before
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan, RandomSplit, Scan, walk
from drumline.data.logical.subsets import KeySplit
from drumline.data.operators.codec import leaves_of
from drumline.data.operators.keys import has_other_forms
from drumline.data.planner.query import Query
from drumline.data.versions import Version
from drumline.errors import PlanError, ResumeError
from drumline.protocol.control_messages import DATASET_VERSION_VARIABLE

_NEW_MODEL = 'For a new model, write split(fractions, by=columns, name="held out").'
_OLD_MODEL = (
    f"For the sides of a model or a half-finished run of release 0.5.0, set {DATASET_VERSION_VARIABLE} to 5; "
    "for 0.4.0, to 4, and so on."
)
# What `Series.hash(1)` gives in Polars 2.2.0, which promises it for no other version.
_POLARS_HASHES = [
    ("a", 640987200097245489),
    ("a longer text than sixteen bytes", 335314489084971127),
    (1.5, 5762654411979160221),
    (True, 16564386387562501746),
    (dt.date(2020, 1, 2), 8108384135050457835),
    (dt.datetime(2020, 1, 2), 16950532308200554510),
]


def check_splits_by_place(query: Query) -> None:
    for split in (node for node in walk(query.pinned.plan) if isinstance(node, RandomSplit)):
        if not query.version.splits_by_place:
            raise PlanError(
                "random_split: without by=, a row's side goes by its place, so a file that arrives later "
                f"moves rows from training to the held-out side. {_NEW_MODEL} {_OLD_MODEL}"
            )
        stored = [node.result.query.version for node in walk(split) if isinstance(node, Materialized)]
        for version in (split.inputs_seen.version, *stored):
            _check_same_release(query, version)
        _check_polars_hash()  # It orders the rows out of a shuffle.


def check_key_split(query: Query, split: KeySplit, schema: pl.Schema | None) -> None:
    """`schema` is of the split's input, if that is known."""
    types = [pl.Float64 if schema is None else schema.get(name, pl.Null) for name in split.by]
    if not all(leaf.is_integer() or leaf == pl.Null for each in types for leaf in leaves_of(each)):
        _check_polars_hash()
    if any(map(has_other_forms, types)):
        if not query.version.splits_by_place:
            raise PlanError(
                "random_split: keys that are floats, decimals, or times in another unit than microseconds "
                f"had other sides in 0.4.0 than in 0.5.0. {_NEW_MODEL} {_OLD_MODEL}"
            )
        _check_same_release(query, split.stated)


def check_short_years(query: Query) -> None:
    """No version restores the sides that 0.4.0 gave such dates, since that would take misreading them."""
    for split in (node for node in walk(query.pinned.plan) if isinstance(node, KeySplit)):
        if query.version != Version.V0_5 and any(_has_short_years(split, name) for name in split.by):
            raise PlanError(
                "random_split: releases before 0.5.0 misread dates with a year of two digits, and these "
                f"keys may come from some. The sides of then cannot be restored. {_NEW_MODEL} For the "
                f"sides of release 0.5.0, set {DATASET_VERSION_VARIABLE} to 5."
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


def _check_same_release(query: Query, version: int | None) -> None:
    if version not in (None, query.version) and not query.is_check:
        raise ResumeError(
            f"random_split: one side, or its input, is made by version {version} and another by version "
            f"{query.version.value}, so they could overlap. Set {DATASET_VERSION_VARIABLE} for the whole "
            "program, to 5 if release 0.5.0 began the run, to 4 for 0.4.0, and so on."
        )


def _check_polars_hash() -> None:
    if any(pl.Series([value]).hash(1).item() != then for value, then in _POLARS_HASHES):
        raise PlanError(
            f"random_split: these sides go by Polars' hash, which is another in Polars {pl.__version__} than "
            f"in 2.2.0. For the sides of an existing model, install 2.2.0. {_NEW_MODEL}"
        )
