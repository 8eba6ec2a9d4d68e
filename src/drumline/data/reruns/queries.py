"""An unfinished run keeps the queries that led to it: each is made again with its first files and times.

So whatever the program fitted on them, with an encoder or by hand, comes out as it did then.
"""

import dataclasses
import filecmp
import functools
import os
import pickle
import threading
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from drumline.data.io.files import FileSource
from drumline.data.io.source import Source
from drumline.data.io.storage import File
from drumline.data.logical.fingerprint import settings_of
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.optimizer import rebuild
from drumline.data.logical.plan import Plan, Scan, walk
from drumline.data.reruns.clock_readings import FRESH, Interval, Reading
from drumline.data.reruns.description import (
    Description,
    describe,
    fixed_sources,
    paths_form,
    query_form,
    times_follow,
)
from drumline.data.reruns.listings import FixedFiles
from drumline.runtime.reruns.draws import drawn_in, inherit
from drumline.runtime.reruns.glances import note_source
from drumline.runtime.reruns.job_log import MAX_CONTENT_BYTES, JobLog, is_main_thread, job_log_of
from drumline.runtime.serialization import dumps
from drumline.runtime.session import Session

MOST_QUERIES = 256  # The newest are kept.
COMPARED_BYTES = 4 << 30  # Of rows that were staged under a fresh name. The program reads them alone.


class KeptQuery(Struct, frozen=True):
    request: str  # A digest of its plan, apart from any times.
    readings: list[Reading]
    interval: Interval
    settings: dict[int, bytes]  # Pickled where they hold a time, by the node's position in `walk`.
    listings: list[tuple[str, list[str] | None]]  # For each source a digest, and its paths if they hold one.
    count: int = 1  # How often it was made.


class QueriesNote(Struct, frozen=True, tag="queries 1"):
    """Stored by the controller until the run has ended."""

    run: int  # The index of its call.
    queries: list[KeptQuery] = []
    marks: dict[str, bytes] = {}  # By the digest of a listing.


class Queries:
    """The queries that this attempt has made, and those that earlier ones keep for their unfinished runs."""

    def __init__(self, log: JobLog) -> None:
        self._log, self._lock = log, threading.Lock()
        self._kept = [note for _, note in log.notes(QueriesNote) if note.run in log.unfinished]
        readings = (each for note in self._kept for query in note.queries for each in query.readings)
        inherit(each.text for each in readings if each.seconds == FRESH)
        self._repeats: Counter[tuple[object, ...]] = Counter()
        self._made: dict[tuple[object, ...], KeptQuery] = {}  # Oldest first.
        self._marks = {digest: marks for note in self._kept for digest, marks in note.marks.items()}

    def settle(self, plan: Plan) -> Plan:
        """The plan to run, with its files fixed. One that is made more often than before sees the present."""
        now = describe(query_form(plan))
        self._log.queries_begun += 1
        for kept, earlier in self._earlier(plan, now):
            self._repeats[_key(kept)] += 1
            if self._repeats[_key(kept)] <= kept.count:
                self.remember(earlier)
                return earlier
        self.remember(fixed := with_fixed_files(plan))
        return fixed

    def earlier_forms(self, plan: Plan) -> list[Plan]:
        """The plan with the files and times that each unfinished run had for it."""
        return [earlier for _, earlier in self._earlier(plan, describe(query_form(plan)))]

    def remember(self, plan: Plan) -> None:
        now, sources = describe(query_form(plan)), fixed_sources(walk(plan))
        if not sources and not now.readings:
            return
        for source in (each for each in sources if each.storage.is_local and each.files()):
            note_source(source.files()[0].path)
        listings = [(each.digest, _timed_paths(each)) for each in sources]
        query = KeptQuery(now.digest + now.unstable, now.readings, now.interval, {}, listings)
        if now.readings:
            query = replace(query, settings=_timed_settings(plan))
        # The times were read during the attempt that first made it.
        first = (each for note in self._kept for each in note.queries if _key(each) == _key(query))
        query = replace(query, interval=next(first, query).interval)
        with self._lock:
            self._marks |= {each.digest: each.marks() for each in sources if each.digest not in self._marks}
            before = self._made.pop(_key(query), None)
            self._made[_key(query)] = replace(query, count=before.count + 1 if before else 1)
            if len(self._made) > MOST_QUERIES:
                del self._made[next(iter(self._made))]
            used = [*self._made.values(), *(each for note in self._kept for each in note.queries)]
            digests = {digest for each in used for digest, _ in each.listings}
            self._marks = {digest: marks for digest, marks in self._marks.items() if digest in digests}

    def note_for(self, run: int) -> QueriesNote:
        """The newest queries that fit. Without its marks, a listing is found again only if no file came."""
        note, room = QueriesNote(run), MAX_CONTENT_BYTES
        with self._lock:
            for query in reversed(self._made.values()):
                if (size := len(repr(query))) <= room:
                    note.queries.append(query)
                    room -= size
                    for digest, _ in query.listings:
                        if digest not in note.marks and len(marks := self._marks.get(digest, b"")) <= room:
                            note.marks[digest] = marks
                            room -= len(marks)
        return note

    def _earlier(self, plan: Plan, now: Description) -> Iterator[tuple[KeptQuery, Plan]]:
        ahead = (note for note in self._kept if self._log.is_unclaimed(note.run))
        alike = [each for note in ahead for each in note.queries if each.request == now.digest + now.unstable]
        if not (found := [each for each in alike if each.readings == now.readings]):
            # After midnight, the next date of a series looks like a new reading of the last one.
            is_alone = len(set(map(_key, alike))) == 1 and is_main_thread()
            found = [each for each in alike if times_follow(each, now, may_be_rounded=is_alone)]
        if len(set(map(_key, found))) == 1:
            for kept in {repr(each.listings): each for each in found}.values():
                if earlier := self._rebuilt(plan, kept, has_moved=kept.readings != now.readings):
                    yield kept, earlier

    def _rebuilt(self, plan: Plan, kept: KeptQuery, has_moved: bool) -> Plan | None:
        if has_moved:
            plan = with_settings(plan, list(walk(plan)), kept.settings)
        sources, fixed = _file_sources(plan), dict[Source, Source]()
        if len(sources) != len(kept.listings):
            return None
        for source, (digest, paths) in zip(sources, kept.listings, strict=True):
            if not (before := FixedFiles.as_before(source, paths, digest, self._marks.get(digest, b""))):
                return None
            if any(each.seconds == FRESH for each in kept.readings) and not _is_staged_again(before, source):
                return None
            fixed[source] = before
        plan = _with_sources(plan, fixed)
        return plan if not has_moved or describe(query_form(plan)).readings == kept.readings else None


@functools.cache
def queries_of(log: JobLog) -> Queries:
    return Queries(log)


def settled(session: Session, plan: Plan) -> Plan:
    """The plan that a query runs. Blocks in a submitted program, since it lists the files."""
    if not (log := job_log_of(session)).is_kept:
        return plan
    return queries_of(log).settle(plan)


def with_fixed_files(plan: Plan) -> Plan:
    unfixed = (source for source in _file_sources(plan) if not isinstance(source, FixedFiles))
    return _with_sources(plan, {source: FixedFiles(source) for source in unfixed})


def with_settings(plan: Plan, nodes: Sequence[Plan], settings: Mapping[int, bytes]) -> Plan:
    """`settings` are pickled, by a position in `nodes`."""
    pickled = {node: settings.get(position) for position, node in enumerate(nodes)}

    def change(old: Plan, node: Plan) -> Plan:
        return dataclasses.replace(node, **pickle.loads(kept)) if (kept := pickled[old]) else node

    return rebuild(plan, change)


def _with_sources(plan: Plan, sources: Mapping[Source, Source]) -> Plan:
    def change(old: Plan, node: Plan) -> Plan:
        return Scan((), sources[node.source]) if isinstance(node, Scan) and node.source in sources else node

    return rebuild(plan, change)


def _file_sources(plan: Plan) -> list[FileSource]:
    sources = dict.fromkeys(node.source for node in walk(plan) if isinstance(node, Scan))
    return [source for source in sources if isinstance(source, FileSource)]


def _timed_settings(plan: Plan) -> dict[int, bytes]:
    found = {}
    for position, node in enumerate(walk(plan)):
        if not isinstance(node, Materialized | Scan):
            described = describe(settings := settings_of(node))
            if described.readings and described.unstable == describe(None).unstable:  # No ref outlasts us.
                found[position] = dumps(settings, node.operator)
    return found


def _is_staged_again(before: FixedFiles, source: FileSource) -> bool:
    """A fresh name says nothing of whose rows these are, so the old folder stands in only for equal bytes."""
    if list(before.named_paths) == list(source.named_paths):
        return True
    old, new = before.files(), FixedFiles(source).files()
    if not source.storage.is_local or len(old) != len(new) or sum(file.size for file in new) > COMPARED_BYTES:
        return False

    def folder(file: File) -> str:
        path = os.path.dirname(file.path)
        return functools.reduce(lambda text, name: text.replace(name, ""), list(drawn_in(path)), path)

    return all(
        folder(one) == folder(other) and filecmp.cmp(one.path, other.path, shallow=False)
        for one, other in zip(old, new, strict=True)
    )


def _timed_paths(source: FileSource) -> list[str] | None:
    return list(source.named_paths) if describe(paths_form(source)).readings else None


def _key(query: KeptQuery) -> tuple[object, ...]:
    return query.request, *query.readings
