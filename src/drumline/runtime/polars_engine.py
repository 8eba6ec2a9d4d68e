"""Makes a worker's lazy Polars queries repeat their bits. See journal/bugs/lazy-sums-in-tasks.md."""

import contextlib
import copy
import os
import re
from typing import Any

import polars as pl

MOST_SCANNED_ROWS = 2_000_000  # Larger files may not fit in memory.


class _Repeatable(pl.StreamingEngine):
    """Streaming adds up a group's floats in a random order. All else still streams, to spare memory."""

    def collect(self, lf: pl.LazyFrame, *, optimizations: pl.QueryOptFlags, **options: Any) -> Any:
        return _engine_for([lf]).collect(lf, optimizations=_in_order(optimizations), **options)

    def collect_all(self, lfs: Any, *, optimizations: pl.QueryOptFlags) -> list[pl.DataFrame]:
        return _engine_for(lfs := list(lfs)).collect_all(lfs, optimizations=_in_order(optimizations))


def _engine_for(queries: list[pl.LazyFrame]) -> pl.Engine:
    chosen = os.environ.get("POLARS_ENGINE_AFFINITY")  # The program's `pl.Config` comes this way too.
    is_in_memory = chosen == "in-memory" if chosen else any(map(_is_small_sum_by_group, queries))
    return pl.InMemoryEngine() if is_in_memory else pl.StreamingEngine()


def _is_small_sum_by_group(query: pl.LazyFrame) -> bool:
    with contextlib.suppress(pl.exceptions.PolarsError):  # The query raises it again, in its own words.
        if "Float" in str(query.collect_schema()) and "AGGREGATE" in (plan := query.explain(optimized=False)):
            rows = [int(each) for each in re.findall(r"ESTIMATED ROWS: (\d+)", plan)]
            return len(rows) >= plan.count(" SCAN") and sum(rows) <= MOST_SCANNED_ROWS
    return False


def _in_order(optimizations: pl.QueryOptFlags) -> pl.QueryOptFlags:
    """Polars takes a sum to be the same in any order, and would read row groups as they come."""
    return copy.copy(optimizations).update(check_order_observe=False)


def make_polars_repeatable() -> None:
    pl.Config.set_engine_affinity(_Repeatable())
