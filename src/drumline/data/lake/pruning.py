"""Leaves out the files of which a table's log shows that no row passes a filter."""

from contextlib import suppress

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.formats.parquet.footer import POLARS_ERRORS
from drumline.data.formats.parquet.statistics import comparisons
from drumline.data.lake.snapshot import Snapshot
from drumline.data.logical.expressions import tests_of_keys
from drumline.data.logical.predicates import all_of
from drumline.data.logical.trees import from_tree


def may_pass(snapshot: Snapshot, predicate: pl.Expr) -> NDArray[np.bool_]:
    """For each entry."""
    schema, entries = snapshot.schema, snapshot.entries
    wanted = np.ones(len(entries), bool)
    for test in tests_of_keys(predicate, {key for entry in entries for key in entry.partition}):
        names = set(test.meta.root_names())
        # Files from before a change of partitions have other keys.
        known = [at for at, entry in enumerate(entries) if names <= entry.partition.keys()]
        values = {n: pl.Series([entries[at].partition[n] for at in known]).cast(schema[n]) for n in names}
        wanted[known] &= _verdicts(pl.DataFrame(values), test.fill_null(False))
    for test in all_of(predicate, schema):
        for name, operator, bound in comparisons(test):
            # Writers leave NaN out of their statistics, and round decimals.
            is_exact = (dtype := schema[name]).is_integer() or dtype in (pl.String, pl.Date, pl.Datetime)
            if is_exact and (ends := snapshot.bounds(name, dtype)):
                passes = from_tree({"BinaryExpr": {"left": {"Column": name}, "op": operator, "right": bound}})
                wanted &= _verdicts(ends[operator.startswith("Gt")].to_frame(name), passes.fill_null(True))
    return wanted


def _verdicts(values: pl.DataFrame, test: pl.Expr) -> NDArray[np.bool_]:
    with suppress(*POLARS_ERRORS):  # The read raises it again, if a row gets as far as this test.
        return values.select(test).to_series().to_numpy()
    return np.ones(1, bool)
