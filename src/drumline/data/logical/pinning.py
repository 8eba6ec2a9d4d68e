"""Fixes a plan's inputs as they are when its query begins."""

import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache, partial

import polars as pl

from drumline.data.files.files import FileSource
from drumline.data.files.partition_choice import Window
from drumline.data.files.seen_files import as_one_read
from drumline.data.logical.fingerprint import fingerprint
from drumline.data.logical.lowered import Read
from drumline.data.logical.optimizer import optimize, planning
from drumline.data.logical.plan import Filter, MapBatches, Plan, sources_of, walk
from drumline.data.sources.source import Source
from drumline.errors import ResumeError
from drumline.runtime.variables.api import dumps_function

# By a copy whose files are fixed, the plan that the user gave.
originals: weakref.WeakKeyDictionary[Plan, weakref.ref[Plan]] = weakref.WeakKeyDictionary()


@dataclass(frozen=True)
class Pinned:
    """A plan, with its inputs as they were when the query began."""

    plan: Plan
    pins: dict[Source, bytes]
    fingerprint: str
    given: Callable[[], Plan | None] = lambda: None  # The user's plan, which it does not keep alive.


def pin(plan: Plan, saved: Sequence[bytes] | None = None) -> Pinned:
    """Blocks, since it lists files."""
    sources = sources_of(plan)
    if saved is not None and len(saved) != len(sources):
        raise ResumeError(f"the saved dataset had {len(saved)} sources, and this one has {len(sources)}")
    for node in walk(plan):
        if isinstance(node, MapBatches):
            dumps_function(node.fn, "the function given to map_batches")
    if (pins := saved) is None:
        windows = windows_of(plan)
        with as_one_read():
            pins = [e.pin(windows.get(e)) if isinstance(e, FileSource) else e.pin() for e in sources]
        reads = cache(partial(reads_of, plan))
        for each in sources:
            if note := getattr(each.listing if isinstance(each, FileSource) else each, "note_query", None):
                note(partial(_filters_of, each, reads))  # A folder's `pin` has noted what the job saw.
    by_source = dict(zip(sources, pins, strict=True))
    return Pinned(plan, by_source, fingerprint(plan, list(pins)), originals.get(plan, weakref.ref(plan)))


def _filters_of(source: Source, reads: Callable[[], list[Read]]) -> list[pl.Expr | None]:
    return [each.predicate for each in reads() if each.source is source] or [None]


def reads_of(plan: Plan) -> list[Read]:
    """Its scans, each with the filter that reaches it."""
    with planning:
        return [node for node in walk(optimize(plan)) if isinstance(node, Read)]


def windows_of(plan: Plan) -> dict[Source, Window]:
    """For each source of which the plan's filters may rule out partitions, those that are left."""
    tables = [each for each in sources_of(plan) if isinstance(each, FileSource) and each.window_keys]
    if not tables or not any(isinstance(node, Filter) for node in walk(plan)):
        return {}
    reads = reads_of(plan)
    found = (
        Window.of(each.window_keys, each.schema, (r.predicate for r in reads if r.source is each))
        for each in tables
    )
    return {source: window for source, window in zip(tables, found, strict=True) if window}
