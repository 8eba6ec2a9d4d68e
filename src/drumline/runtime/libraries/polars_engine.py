"""Makes a worker's lazy Polars queries repeat their bits. See journal/bugs/lazy-sums-in-tasks.md."""

import contextlib
import copy
import os
import re
from collections.abc import Callable
from typing import Any

import polars as pl

from drumline.errors import Error

# In a plan: groups, windows, and the reductions that add up a whole column.
_AGGREGATION = re.compile(r"AGGREGATE|\.(over|sum|mean|std|var|product|skew|kurtosis|entropy)\(|corr|covar")
_SINK = re.compile(r"^\s*SINK \((?!memory)", re.MULTILINE)


class _Repeatable(pl.StreamingEngine):
    """Streaming adds up floats in a random order. All else still streams, to spare memory."""

    def collect(self, lf: pl.LazyFrame, *, optimizations: pl.QueryOptFlags, **options: Any) -> Any:
        return _engine_for([lf]).collect(lf, optimizations=_in_order(optimizations), **options)

    def collect_async(self, lf: pl.LazyFrame, *, optimizations: pl.QueryOptFlags, **options: Any) -> Any:
        return _engine_for([lf]).collect_async(lf, optimizations=_in_order(optimizations), **options)

    def collect_all(self, lfs: Any, *, optimizations: pl.QueryOptFlags) -> list[pl.DataFrame]:
        return _engine_for(lfs := list(lfs)).collect_all(lfs, optimizations=_in_order(optimizations))

    def collect_all_async(self, lfs: Any, *, optimizations: pl.QueryOptFlags, **options: Any) -> Any:
        engine = _engine_for(lfs := list(lfs))
        return engine.collect_all_async(lfs, optimizations=_in_order(optimizations), **options)


class InMemory(pl.InMemoryEngine):
    """For a dataset's functions, whose queries are over one batch."""

    def collect(self, lf: pl.LazyFrame, *, optimizations: pl.QueryOptFlags, **options: Any) -> Any:
        _refuse_lazy_sinks([lf])
        return super().collect(lf, optimizations=_in_order(optimizations), **options)

    def collect_all(self, lfs: Any, *, optimizations: pl.QueryOptFlags) -> list[pl.DataFrame]:
        _refuse_lazy_sinks(lfs := list(lfs))
        return super().collect_all(lfs, optimizations=_in_order(optimizations))


def _collecting_first(method: str) -> Callable[..., Any]:
    """A sink streams under any engine, so it gets the aggregation's result."""

    def run(self: pl.Engine, lf: pl.LazyFrame, *arguments: Any, **options: Any) -> Any:
        if _engine_for([lf]).name == "in-memory" and _aggregates(lf):
            lf = self.collect(lf, optimizations=options["optimizations"]).lazy()
        return getattr(pl.StreamingEngine(), method)(lf, *arguments, **options)

    return run


for _method in "sink_parquet", "sink_ipc", "sink_csv", "sink_ndjson", "sink_batches", "collect_batches":
    for _engine in _Repeatable, InMemory:
        setattr(_engine, _method, _collecting_first(_method))


def _engine_for(queries: list[pl.LazyFrame]) -> pl.Engine:
    chosen = os.environ.get("POLARS_ENGINE_AFFINITY")  # The program's `pl.Config` comes this way too.
    if chosen in (None, "", "in-memory"):
        _refuse_lazy_sinks(queries)
    is_in_memory = chosen == "in-memory" if chosen else any(map(_aggregates, queries))
    return pl.InMemoryEngine() if is_in_memory else pl.StreamingEngine()


def _refuse_lazy_sinks(queries: list[pl.LazyFrame]) -> None:
    """Such a plan hides the sink's input, which then cannot be collected first."""
    if any(_SINK.search(plan) and _AGGREGATION.search(plan) for plan in map(_plan_of, queries)):
        raise Error(
            "a sink with lazy=True would add up this query's floats in a random order. "
            "Leave out lazy=True, or put .collect().lazy() before the sink"
        )


def _aggregates(query: pl.LazyFrame) -> bool:
    return bool(_AGGREGATION.search(_plan_of(query)))


def _plan_of(query: pl.LazyFrame) -> str:
    with contextlib.suppress(pl.exceptions.PolarsError):  # The query raises it again, in its own words.
        return query.explain(optimized=False)
    return ""


def _in_order(optimizations: pl.QueryOptFlags) -> pl.QueryOptFlags:
    """Polars takes a sum to be the same in any order, and would read row groups as they come."""
    return copy.copy(optimizations).update(check_order_observe=False)


def make_polars_repeatable() -> None:
    pl.Config.set_engine_affinity(_Repeatable())
