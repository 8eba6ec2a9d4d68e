"""The queries of a merge, which rewrites just the files that hold one of its keys."""

from collections.abc import Sequence
from dataclasses import replace
from functools import reduce
from itertools import compress
from operator import and_

import polars as pl
import polars.selectors as cs

from drumline.data.dataset import Dataset, concat
from drumline.data.lake.delta_log import Version
from drumline.data.lake.delta_rows import Shape, is_among
from drumline.data.lake.listing import TableListing, source_over
from drumline.data.lake.pruning import may_pass
from drumline.data.lake.snapshot import Entry
from drumline.data.logical.plan import Plan, Scan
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


class Merge:
    """Its rows are made once, so that each query has the same keys."""

    def __init__(self, plan: Plan, shape: Shape, on: Sequence[str]) -> None:
        self._on = list(on)
        self._rows = Dataset(plan).map_batches(shape.conformed, schema=shape.schema).materialize()
        self._keys = self._rows.select(on)
        counted = self._keys.group_by(on).len(_COUNT)
        odd = counted.filter((pl.col(_COUNT) > 1) | pl.any_horizontal(cs.by_name(on).is_null())).head(1)
        for found in odd.drop(_COUNT).to_dicts():
            if None in found.values():
                raise PlanError(
                    f"write_delta: a row has the key {found}, and a null matches nothing. Drop it."
                )
            raise PlanError(
                f"write_delta: {odd[_COUNT].item()} rows have the key {found}, so the merge cannot tell "
                f"which is right. Choose first, as with sort(...).unique({self._on}, keep='last')."
            )
        inner = [key for key in shape.keys if key in on]
        self._inner = {key: set(self._keys.select(key).unique().collect()[key]) for key in inner}
        self._within: list[pl.Expr] = []
        for key in (key for key in on if shape.schema[key] in (pl.String, pl.Date, pl.Int32, pl.Int64)):
            column = pl.col(key)
            low, high = self._keys.select(low=column.min(), high=column.max()).collect().row(0)
            self._within += [] if low is None else [column >= low, column <= high]
        self._holds: dict[tuple[str, bytes], bool] = {}  # A file never changes, so it is searched once.

    def holders(self, version: Version) -> list[Entry]:
        """The files that have any of the keys."""
        snapshot = version.snapshot
        passes = may_pass(snapshot, reduce(and_, self._within, pl.lit(True)))
        near = [each for each in compress(snapshot.entries, passes) if is_among(each.partition, self._inner)]
        if unknown := [each for each in near if (each.path, each.deleted) not in self._holds]:
            matches = _scan(version, unknown, _PATH).join(self._keys, on=self._on, how="semi")
            paths = set(matches.select(_PATH).unique().collect()[_PATH])
            self._holds |= {(each.path, each.deleted): each.path in paths for each in unknown}
        return [each for each in near if self._holds[each.path, each.deleted]]

    def rewritten(self, version: Version, holders: Sequence[Entry]) -> Plan:
        """The rows that take those files' place."""
        if not holders:
            return self._rows.plan
        return concat([_scan(version, holders).join(self._keys, on=self._on, how="anti"), self._rows]).plan


def _scan(version: Version, entries: Sequence[Entry], path_column: str | None = None) -> Dataset:
    return Dataset(Scan((), source_over(_SomeFiles(version, entries), path_column)))
