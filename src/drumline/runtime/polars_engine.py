"""Makes a worker's lazy Polars queries repeat their bits. See journal/bugs/lazy-sums-in-tasks.md."""

import contextlib
import copy
import math
import os
import re
from typing import Any

import polars as pl

MOST_SCANNED_ROWS = 2_000_000  # Larger files may not fit in memory.
_JSON_ROW_BYTES = 100
_PACKED, _EXPANSION = (".gz", ".gzip", ".zst", ".zstd", ".zz"), 10
_SCAN = re.compile(r"(\w*) SCAN(.*)(?:\n(?!.* SCAN).*)*")  # With the lines up to the next one.
_ESTIMATE = re.compile(r"ESTIMATED ROWS: (\d+)")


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
            return _scanned_rows(query, plan) <= MOST_SCANNED_ROWS
    return False


def _scanned_rows(query: pl.LazyFrame, plan: str) -> float:
    """Files that the query uses twice count once. A source of unknown size counts as endless."""
    scans = {
        (each[1], each[2], estimate[1] if (estimate := _ESTIMATE.search(each[0])) else math.inf)
        for each in _SCAN.finditer(plan)
    }
    rows = [float(count) for kind, _, count in scans if kind != "NDJson"]
    return sum(rows) + (_json_bytes(query) / _JSON_ROW_BYTES if len(rows) < len(scans) else 0)


def _json_bytes(query: pl.LazyFrame) -> float:
    """Polars estimates no rows for these files, and only its unstable view of a plan names them all."""
    try:
        plan, paths = query._ldf.visit(), set()
        pending = [plan.get_node()]
        while pending:
            plan.set_node(pending.pop())
            pending += (inputs := plan.get_inputs())
            if not inputs and getattr(node := plan.view_current_node(), "scan_type", [""])[0] == "ndjson":
                paths.update(node.paths)
        sizes = [os.path.getsize(path) * (_EXPANSION if path.endswith(_PACKED) else 1) for path in paths]
        return sum(sizes) if sizes else math.inf
    except Exception:  # They are not on a disk, or the view lacks some step.
        return math.inf


def _in_order(optimizations: pl.QueryOptFlags) -> pl.QueryOptFlags:
    """Polars takes a sum to be the same in any order, and would read row groups as they come."""
    return copy.copy(optimizations).update(check_order_observe=False)


def make_polars_repeatable() -> None:
    pl.Config.set_engine_affinity(_Repeatable())
