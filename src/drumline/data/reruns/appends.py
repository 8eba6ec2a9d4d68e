"""Writes that bring rows from memory to the table that they read. An append keeps the old rows."""

import os
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import polars as pl

from drumline.data.counting import row_count
from drumline.data.io.destination import Entry
from drumline.data.io.files import FileSource
from drumline.data.io.listing import decode_pins
from drumline.data.io.memory import FrameSource
from drumline.data.logical.fingerprint import plan_form, settings_of, source_form
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.pinning import Pinned, pin
from drumline.data.logical.plan import Concat, Filter, Plan, Repartition, Scan, Select, Sort, walk
from drumline.data.output_folder import Folder
from drumline.data.planner.query import run_query
from drumline.data.reruns.description import digest_of, have_functions, nodes_of, request_form
from drumline.errors import PlanError
from drumline.runtime.connecting import current_session


class Appended(NamedTuple):
    """Digests, which other processes can compare."""

    rows: tuple[str, ...]
    filters: frozenset[str]
    reads_table: bool


class Append(NamedTuple):
    added: list[Plan]
    filters: list[Filter]
    reads_table: bool  # A table's first rows have nothing to join.

    def digests(self) -> Appended:
        filters = frozenset(digest_of(each.predicate) for each in self.filters)
        return Appended(tuple(map(_digest_of_rows, self.added)), filters, self.reads_table)

    def keeps_its_own_rows(self) -> bool:
        """Otherwise a second such write replaces the rows of the first. It runs queries."""
        try:
            return all(
                _count(each.with_inputs(rows)) == _count(rows) for each in self.filters for rows in self.added
            )
        except PlanError:  # The filter is for columns that only the table has.
            return False


def as_append(pinned: Pinned, folder: Folder) -> Append | None:
    if have_functions(nodes_of([pinned.plan])):
        return None
    parts = list(_parts(pinned.plan))
    added = [each for each in parts if not _reads_files(each)]
    filters = [each for each in parts if isinstance(each, Filter) and each not in added]
    tables = [each for each in parts if each not in added and each not in filters]
    if len(tables) > 1 or not all(is_whole_table(each, pinned, folder) for each in tables):
        return None
    return Append(added, filters, bool(tables))


def digest_of_rewrite(pinned: Pinned, folder: Folder) -> str:
    """Of what it does to the whole table, with which other rows. It is empty if that cannot be known."""
    nodes = list(walk(pinned.plan))
    tables = [each for each in nodes if is_whole_table(each, pinned, folder)]
    if not tables or have_functions([pinned.plan]) or any(isinstance(each, Materialized) for each in nodes):
        return ""

    def settings(node: Plan) -> object:
        if not isinstance(node, Scan):
            return list(settings_of(node).values())
        if isinstance(source := node.source, FileSource):
            return source_form(source), None if node in tables else pinned.pins[source]
        return _digest_of_rows(node)

    return digest_of([plan_form(pinned.plan, settings), folder.partition_by])


def stamps(folder: Folder, entries: Iterable[Entry]) -> str:
    """It changes if a file is changed under its name."""
    found = (each for each in entries if each.path.endswith(".parquet"))
    return digest_of(sorted((each.path.removeprefix(folder.path), str(each.version)) for each in found))


def is_whole_table(node: Plan, pinned: Pinned, folder: Folder) -> bool:
    """Whether it scans each file that a write to the folder replaces, once, and no other."""
    if not isinstance(node, Scan) or not isinstance(node.source, FileSource):
        return False
    paths = [file.path for file in decode_pins(pinned.pins[node.source])]
    old = (path for path in folder.files() if path.endswith(".parquet"))
    return all(map(folder.replaces, paths)) and _names(paths) == _names(old)


def _parts(plan: Plan) -> Iterator[Plan]:
    """What is put together, and the filters that the table passes through."""
    pending = [plan]
    while pending:
        node = pending.pop()
        if is_filter := isinstance(node, Filter) and _reads_files(node):
            yield node
        if is_filter or isinstance(node, Concat | Sort | Repartition) or _only_widens(node):
            pending += reversed(node.inputs)
        else:
            yield node


def _only_widens(node: Plan) -> bool:
    """As `concat` does to datasets whose columns differ."""
    if not isinstance(node, Select) or not (new := node.schema) or not (old := node.inputs[0].schema):
        return False
    widened = [(pl.col(name) if name in old else pl.lit(None)).cast(new[name]).alias(name) for name in new]
    pairs = zip(widened, node.expressions, strict=False)
    return old.keys() <= new.keys() and all(ours.meta.eq(theirs) for ours, theirs in pairs)


def _reads_files(plan: Plan) -> bool:
    return any(isinstance(each, Scan) and isinstance(each.source, FileSource) for each in nodes_of([plan]))


def _digest_of_rows(plan: Plan) -> str:
    if isinstance(plan, Scan) and isinstance(plan.source, FrameSource):  # Polars groups rows in any order.
        return digest_of([plan.source.schema, plan.source.unordered_digest()])
    return digest_of(request_form(plan))


def _count(plan: Plan) -> int:
    return run_query(current_session(), pin(plan), row_count)


def _names(paths: Iterable[str]) -> Counter[str]:
    return Counter(map(os.path.basename, paths))
