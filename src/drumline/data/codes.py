"""The codes that vocabularies gave a run's rows, which a warm start compares, tracked or not."""

import json
from collections.abc import Callable, Collection, Iterator, Sequence
from functools import partial
from graphlib import TopologicalSorter
from typing import Any, NamedTuple

import msgspec
import numpy as np
import polars as pl

from drumline.data.files.files import FileSource
from drumline.data.formats.parquet.reader import footer_entries
from drumline.data.kept.source import KeptSource
from drumline.data.logical.digests import Digester, set_variables_in
from drumline.data.logical.fingerprint import calls_function, settings_of
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.optimizer import Wanted, needs_of
from drumline.data.logical.pinning import reads_of
from drumline.data.logical.plan import Concat, Plan, Scan, walk
from drumline.data.logical.recode import Recode
from drumline.data.sources.memory import FrameSource
from drumline.data.used_vocabularies import Uses as Uses
from drumline.data.vocabulary_state import values_in
from drumline.errors import PlanError
from drumline.runtime.context import in_worker
from drumline.storage.artifact_client import digest_of

Code = tuple[int, str]  # The last code, and a digest of the values up to it.
Codes = dict[str, Code]  # By column.
Line = tuple[Code, ...]  # Of a vocabulary, and then of those that it is known to extend.

NOTE = "drumline.codes.1"
AGAIN = "'"  # Is added to a column's name for other columns that were coded under that name, as in a join.
KIND = "vocabulary"  # Begins the JSON that a `Vocabulary` and its `state_dict` hold.

_extended: dict[Code, Code] = {}  # What this process has fitted with `extends`.
# The tables with which this program has coded frames, by the column's name and a digest of its codes.
_of_frames: dict[str, dict[str, pl.DataFrame]] = {}


class _Note(msgspec.Struct, frozen=True):
    """What a footer says of one column."""

    lines: frozenset[Line]
    is_alone: bool  # No other column of the file is made from these codes.


class _Origin(NamedTuple):
    node: Plan
    lines: frozenset[Line]


_Origins = dict[str, frozenset[_Origin]]  # By column.


def codes_of(plan: Plan | None, loaded: Collection[str] = ()) -> Codes:
    """Blocks, since it reads footers. `loaded` has the vocabularies that its functions loaded themselves."""
    found = _Search(plan, loaded).origins() if plan else {}
    return {key: max(line[0] for line in _lines(origins)) for key, origins in found.items()}


def is_in_plan(plan: Plan, state: str) -> bool:
    return any(state in _states_in(node) for node in walk(plan))


def refuse_new(saved: Codes, state: str) -> None:
    """For a vocabulary that turns up after a run has begun. `saved` are the codes that it resumes with."""
    for column, table in _tables_of([state]):
        if table.height and _code(table, table.height) not in saved.values():
            raise PlanError(
                f"A function loaded a Vocabulary for {column!r} only after training had begun, so the run's "
                "checkpoints lack its codes. Load it in the program, and let the function refer to it."
            )


def footer_notes(plan: Plan, loaded: Collection[str] = ()) -> dict[str, str]:
    """For the files that the plan's rows are written to, since their integers do not say what they mean."""
    search, notes = _Search(plan, loaded), {}
    for key, origins in search.origins().items():
        others = None if plan.schema is None else frozenset(plan.schema) - {column_of(key)}
        is_alone = column_of(key) not in map(column_of, search.origins(others))
        notes[key] = _Note(_lines(origins), is_alone)
    return {NOTE: msgspec.json.encode(notes, order="deterministic").decode()} if notes else {}


def doubtful(plan: Plan | None, earlier: Codes, loaded: Collection[str] = ()) -> dict[str, list[Code]]:
    """By column: the earlier code, and those of the rows that are not known to keep it. Blocks."""
    if not (plan and earlier):
        return {}
    search, found = _Search(plan, loaded), {}
    if earlier.keys() - search.origins().keys():
        search = _Search(plan, loaded, reads_all=True)
    for key, origins in search.origins().items():
        if (then := earlier.get(key)) is None:
            continue
        lines = _lines(origins)
        kept = {code for line in lines if then in line for code in line}
        doubts = {line[0] for line in lines} - kept
        for table in (table for each in origins for table in search.tables_of(each.node, column_of(key))):
            if doubts and _has(table, then):
                doubts = {code for code in doubts if not _has(table, code)}
        if doubts:
            found[key] = [then, *sorted(doubts)]
    return found


def column_of(key: str) -> str:
    return key.rstrip(AGAIN)


def begins_with(values: Sequence[Any], codes: Sequence[Code]) -> bool:
    """Whether a vocabulary's values for a column keep all of these."""
    table = _table_of(pl.Series(map(str, values), dtype=pl.String))
    return all(_has(table, code) for code in codes)


def note_extension(values: pl.Series, kept: int) -> None:
    """A digest cannot show that the first values are an earlier vocabulary's, so a footer must say so."""
    if 0 < kept < len(values):
        table = _table_of(values)
        _extended[_code(table, len(values))] = _code(table, kept)


def note_coded(column: pl.Series, table: pl.DataFrame) -> None:
    """A frame can hold no note, so `from_polars` knows such a column by its name and its numbers."""
    if not in_worker():
        _of_frames.setdefault(column.name, {})[_digest_of_codes(column)] = table


def _digest_of_codes(column: pl.Series) -> str:
    return FrameSource(column.to_frame(), "").pin().hex()


class _Search:
    """Follows codes through a plan, and through those that made its stored rows."""

    def __init__(self, plan: Plan, loaded: Collection[str], reads_all: bool = False) -> None:
        graph, pending = dict[Plan, Sequence[Plan]](), [plan]
        while pending:
            if (node := pending.pop()) not in graph:
                graph[node] = (
                    [node.result.query.pinned.plan] if isinstance(node, Materialized) else node.inputs
                )
                pending += graph[node]
        self._plan, self._inputs = plan, graph
        self._order = list(TopologicalSorter(graph).static_order())
        self._tables = {node: _tables_in(node) for node in graph}
        self._tables[plan] += _tables_of(loaded)  # Which function loaded them is not known.
        self._notes = {node: _notes_of(node, self._tables[node], reads_all, self._filters) for node in graph}

    def _filters(self, source: FileSource) -> list[pl.Expr | None]:
        stored = (self._inputs[node][0] for node in self._inputs if isinstance(node, Materialized))
        reads = (each for plan in (self._plan, *stored) for each in reads_of(plan))
        return [each.predicate for each in reads if each.source is source] or [None]

    def tables_of(self, node: Plan, column: str) -> list[pl.DataFrame]:
        return [table for name, table in self._tables[node] if name == column]

    def origins(self, wanted: Wanted = None) -> _Origins:
        """Of the codes on which the wanted columns may depend."""
        if not any(self._notes.values()):
            return {}
        wants, found = self._wants(wanted), dict[Plan, _Origins]()
        for node in self._order:
            parts, used = [found[child] for child in self._inputs[node]], wants[node]
            own = {
                key: frozenset([_Origin(node, note.lines)])
                for key, note in self._notes[node].items()
                if used is None or column_of(key) in used or not note.is_alone
            }
            found[node] = _stacked(parts) if isinstance(node, Concat) else _side_by_side([*parts, own])
        return found[self._plan]

    def _wants(self, wanted: Wanted) -> dict[Plan, Wanted]:
        wants = {self._plan: wanted}
        for node in reversed(self._order):
            needs = [wants[node]] if isinstance(node, Materialized) else needs_of(node, wants[node])
            for child, need in zip(self._inputs[node], needs, strict=True):
                known = wants.get(child, frozenset())
                wants[child] = None if known is None or need is None else known | need
        return wants


def _stacked(parts: Sequence[_Origins]) -> _Origins:
    found: _Origins = {}
    for key, origins in (item for part in parts for item in part.items()):
        found[key] = found.get(key, frozenset()) | origins
    return found


def _side_by_side(parts: Sequence[_Origins]) -> _Origins:
    """The last keeps the column's plain name, as in the checkpoints of 0.5.0."""
    found: _Origins = {}
    for key, origins in (item for part in reversed(parts) for item in part.items()):
        while found.setdefault(key, origins) != origins:
            key += AGAIN
    return found


class _VocabularyFinder(Digester):
    """Visits all that a function's fingerprint covers."""

    def __init__(self, value: object) -> None:
        super().__init__()
        self.states: set[str] = set()
        self._start = json.dumps({"kind": KIND}).rstrip("}") + ', "version": '
        self.digest([value, set_variables_in(value)])

    def form(self, value: Any) -> str:
        if isinstance(value, str) and value.startswith(self._start):
            self.states.add(value)
        return "" if isinstance(value, str | np.ndarray | pl.DataFrame | pl.Series) else super().form(value)


def _tables_in(node: Plan) -> list[tuple[str, pl.DataFrame]]:
    """The columns that the node may code, each with the codes. A function counts by what it refers to."""
    if isinstance(node, Recode):
        return [(node.column, node.table)]
    if isinstance(node, Scan) and isinstance(node.source, FrameSource):
        coded = (each for each in node.source.columns() if each.name in _of_frames)
        tables = ((each.name, _of_frames[each.name].get(_digest_of_codes(each))) for each in coded)
        return [(name, table) for name, table in tables if table is not None]
    return _tables_of(_states_in(node))


def _states_in(node: Plan) -> Collection[str]:
    if isinstance(node, Materialized):
        return frozenset(node.result.query.vocabularies.states)
    return _VocabularyFinder(settings_of(node)).states if calls_function(node) else ()


def _tables_of(states: Collection[str]) -> list[tuple[str, pl.DataFrame]]:
    columns = (item for state in sorted(states) for item in values_in(state).items())
    return [(name, _table_of(values)) for name, values in columns]


def _notes_of(
    node: Plan,
    tables: list[tuple[str, pl.DataFrame]],
    reads_all: bool,
    filters: Callable[[FileSource], list[pl.Expr | None]],
) -> dict[str, _Note]:
    """For the codes that begin in this node. A function may put them in any column."""
    notes = [
        (name, _Note(frozenset([tuple(_line_from(_code(table, last)))]), isinstance(node, Recode | Scan)))
        for name, table in tables
        if type(last := table["code"].max()) is int
    ]
    if isinstance(node, Scan) and isinstance(source := node.source, FileSource) and source.is_columnar:
        some, others = source.latest_files(partial(filters, source))
        entries = list(footer_entries(source.storage, some, NOTE))
        if entries or reads_all:  # A huge table of raw rows is spared a request for each file.
            entries += footer_entries(source.storage, others, NOTE)
        for text in dict.fromkeys(text for _, text in entries):
            notes += msgspec.json.decode(text, type=dict[str, _Note]).items()
    elif isinstance(node, Scan) and isinstance(node.source, KeptSource):
        notes += msgspec.json.decode(node.source.notes.get(NOTE, "{}"), type=dict[str, _Note]).items()
    found: dict[str, _Note] = {}
    for key, note in notes:
        other = found.get(key, note)
        found[key] = _Note(note.lines | other.lines, note.is_alone and other.is_alone)
    return found


def _line_from(code: Code | None) -> Iterator[Code]:
    while code:
        yield code
        code = _extended.get(code)


def _lines(origins: frozenset[_Origin]) -> frozenset[Line]:
    """A line that another extends becomes a part of that one."""
    joined: list[set[Code]] = []
    for line in sorted({line for origin in origins for line in origin.lines}, reverse=True):
        if not (longer := [each for each in joined if line[0] in each]):
            joined.append(set(line))
        for each in longer:
            each.update(line)
    return frozenset(tuple(sorted(each, reverse=True)) for each in joined)


def _table_of(values: pl.Series) -> pl.DataFrame:
    return values.cast(pl.String).to_frame("value").with_row_index("code", 1)


def _has(table: pl.DataFrame, code: Code) -> bool:
    return _code(table, code[0]) == code


def _code(table: pl.DataFrame, last: int) -> Code:
    pairs = pl.concat_str("code", "value", separator=" ").str.join("\0")
    return last, digest_of(table.filter(pl.col("code") <= last).select(pairs).item().encode())
