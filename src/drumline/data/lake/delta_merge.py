"""The queries of a merge, which rewrites just the files that hold one of its keys."""

from collections.abc import Sequence
from dataclasses import replace
from functools import reduce
from itertools import compress
from operator import and_
from typing import Any

import polars as pl

from drumline.data import actions
from drumline.data.files.listing import Filters
from drumline.data.lake.delta_log import Version
from drumline.data.lake.delta_rows import Shape, is_among
from drumline.data.lake.listing import TableListing, source_over
from drumline.data.lake.pruning import may_pass
from drumline.data.lake.snapshot import Entry
from drumline.data.logical.plan import Aggregate, Concat, Filter, Join, MapBatches, Plan, Scan, Select
from drumline.data.logical.window_nodes import Totals
from drumline.errors import PlanError

_PATH, _COUNT = "__drumline_path", "__drumline_count"


class _SomeFiles(TableListing):
    def __init__(self, version: Version, entries: Sequence[Entry]) -> None:
        assert version.table
        chosen = replace(version.snapshot, entries=list(entries), bounds=lambda name, dtype: None)
        super().__init__(version.table, version.table.state, True, chosen)

    def scanned_for(self, predicate: pl.Expr | None) -> TableListing:
        """The program has not seen these rows, so they do not count among those that it has queried."""
        return self

    def note_query(self, filters: Filters) -> None:
        """Nor among those that the job has seen."""


class Merge:
    """Its rows are made once, so that each query has the same keys."""

    def __init__(self, plan: Plan, shape: Shape, on: Sequence[str]) -> None:
        self._on = tuple(on)
        self._rows = actions.materialize(MapBatches((plan,), shape.conformed, shape.schema))
        self._keys = Select((self._rows,), tuple(map(pl.col, on)))
        is_odd = (pl.col(_COUNT) > 1) | pl.any_horizontal(pl.col(key).is_null() for key in on)
        odd = actions.head(Filter((_counted(self._keys, *on),), is_odd), 1)
        for found in odd.drop(_COUNT).to_dicts():
            if None in found.values():
                raise PlanError(
                    f"write_delta: a row has the key {found}, and a null matches nothing. Drop it."
                )
            raise PlanError(
                f"write_delta: {odd[_COUNT].item()} rows have the key {found}, so the merge cannot tell "
                f"which is right. Choose first, as with sort(...).unique({list(on)}, keep='last')."
            )
        inner = [key for key in shape.keys if key in on]
        self.inner = {key: _values(self._keys, key) for key in inner}
        self._within: list[pl.Expr] = []
        for key in (key for key in on if shape.schema[key] in (pl.String, pl.Date, pl.Int32, pl.Int64)):
            column = pl.col(key)
            low, high = actions.collect(
                Totals((self._keys,), (column.min().alias("low"), column.max().alias("high")))
            ).row(0)
            self._within += [] if low is None else [column >= low, column <= high]
        self._holds: dict[tuple[str, bytes], bool] = {}  # A file never changes, so it is searched once.

    def holders(self, version: Version) -> list[Entry]:
        """The files that have any of the keys."""
        snapshot = version.snapshot
        passes = may_pass(snapshot, reduce(and_, self._within, pl.lit(True)))
        near = [each for each in compress(snapshot.entries, passes) if is_among(each.partition, self.inner)]
        if unknown := [each for each in near if (each.path, each.deleted) not in self._holds]:
            paths = _values(
                Join((_scan(version, unknown, _PATH), self._keys), self._on, self._on, "semi"), _PATH
            )
            self._holds |= {(each.path, each.deleted): each.path in paths for each in unknown}
        return [each for each in near if self._holds[each.path, each.deleted]]

    def rewritten(self, version: Version, holders: Sequence[Entry]) -> tuple[Plan, Plan]:
        """The rows that take those files' place, and the rows from which they have their values."""
        if not holders:
            return self._rows, self._rows
        kept = Join((old := _scan(version, holders), self._keys), self._on, self._on, "anti")
        return Concat((kept, self._rows)), Concat((old, self._rows))


def _scan(version: Version, entries: Sequence[Entry], path_column: str | None = None) -> Plan:
    return Scan((), source_over(_SomeFiles(version, entries), path_column))


def _counted(plan: Plan, *keys: str) -> Plan:
    return Aggregate((plan,), keys, (pl.len().alias(_COUNT),))


def _values(plan: Plan, name: str) -> set[Any]:
    return set(actions.collect(_counted(plan, name))[name])
