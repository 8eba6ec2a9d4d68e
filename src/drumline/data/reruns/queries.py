"""An unfinished run keeps the queries that led to it: each is made again with its first files.

So whatever the program fitted on them, with an encoder or by hand, comes out as it did then.
"""

import filecmp
import functools
import os
import threading
from collections import Counter, deque
from collections.abc import Iterator, Mapping

from msgspec import Struct
from msgspec.structs import replace

from drumline.data.io.files import FileSource
from drumline.data.io.source import Source
from drumline.data.io.storage import File
from drumline.data.logical.optimizer import rebuild
from drumline.data.logical.plan import Plan, Scan, walk
from drumline.data.reruns import arrivals
from drumline.data.reruns.clock_readings import FRESH, Interval, Reading, are_same
from drumline.data.reruns.description import (
    Description,
    describe,
    fixed_sources,
    paths_form,
    query_form,
)
from drumline.data.reruns.listings import FixedFiles
from drumline.protocol.control_messages import GetRun
from drumline.runtime.reruns.draws import inherit, without_scratch_names
from drumline.runtime.reruns.glances import note_source
from drumline.runtime.reruns.job_log import MAX_CONTENT_BYTES, JobLog, job_log_of
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.session import Session

MOST_QUERIES = 256  # The newest are kept.
_MOST_FOLDERS, _FOLDERS_OF_A_SOURCE = 256, 32  # The newest, and the last by name.
COMPARED_BYTES = 4 << 30  # Of rows that were staged under a scratch name. The program reads them alone.


class KeptQuery(Struct, frozen=True):
    request: str  # A digest of its plan, apart from any times.
    readings: list[Reading]
    interval: Interval
    settings: dict[int, bytes]  # Only releases up to 0.6.0 filled it.
    listings: list[tuple[str, list[str] | None]]  # For each source a digest, and its paths if they hold one.
    count: int = 1  # How often it was made.


class QueriesNote(Struct, frozen=True, tag="queries 1"):
    """Stored by the controller until the run has ended."""

    run: int  # The index of its call.
    queries: list[KeptQuery] = []
    marks: dict[str, bytes] = {}  # By the digest of a listing.
    writes: list[str] = []  # The tags of the job's writes whose files the run reads.
    folders: list[str] = []  # Some of the local ones that the queries read. Release 0.6.0 had none.


class Queries:
    """The queries that this attempt has made, and those that earlier ones keep for their unfinished runs."""

    def __init__(self, log: JobLog) -> None:
        self._log, self._lock = log, threading.Lock()
        self._kept = [note for _, note in log.notes(QueriesNote) if note.run in log.unfinished]
        readings = (each for note in self._kept for query in note.queries for each in query.readings)
        inherit(each.text for each in readings if each.seconds == FRESH)
        self._repeats: Counter[tuple[object, ...]] = Counter()
        self._made: dict[tuple[object, ...], KeptQuery] = {}  # Oldest first.
        self._folders = deque[str](maxlen=_MOST_FOLDERS)
        self._marks = {digest: marks for note in self._kept for digest, marks in note.marks.items()}

    def settle(self, plan: Plan) -> Plan:
        """The plan to run, with its files fixed. One that is made more often than before sees the present."""
        now = _described(plan)
        self._log.queries_begun += 1
        for kept, earlier in self._earlier(plan, now):
            self._repeats[_key(kept)] += 1
            if self._repeats[_key(kept)] <= kept.count and self._may_use(kept, earlier):
                self.remember(earlier)
                return earlier
        self.remember(fixed := with_fixed_files(plan))
        return fixed

    def earlier_forms(self, plan: Plan) -> list[Plan]:
        """The plan with the files that each unfinished run had for it."""
        found = self._earlier(plan, _described(plan))
        return [earlier for kept, earlier in found if self._may_use(kept, earlier)]

    def _may_use(self, kept: KeptQuery, earlier: Plan) -> bool:
        """Not if the program has seen a file that it leaves out. A retry then reads the present ones."""
        for source in fixed_sources(walk(earlier)):
            if path := arrivals.seen_by_program(source.left_out, (each.path for each in source.files())):
                if kept.interval.end < last_end():
                    return False
                raise arrivals.listed_error(path)
        return True

    def remember(self, plan: Plan) -> None:
        now, sources = _described(plan), fixed_sources(walk(plan))
        if not sources:
            return
        folders = set[str]()
        for source in (each for each in sources if each.storage.is_local and each.files()):
            note_source(source.files()[0].path)
            folders.update(sorted({os.path.dirname(e.path) for e in source.files()})[-_FOLDERS_OF_A_SOURCE:])
        listings = [(each.digest, _timed_paths(each)) for each in sources]
        query = KeptQuery(now.digest + now.unstable, now.readings, now.interval, {}, listings)
        with self._lock:
            self._folders += folders.difference(self._folders)
            self._marks |= {each.digest: each.marks() for each in sources if each.digest not in self._marks}
            before = self._made.pop(_key(query), None)
            self._made[_key(query)] = replace(query, count=before.count + 1 if before else 1)
            if len(self._made) > MOST_QUERIES:
                del self._made[next(iter(self._made))]
            used = [*self._made.values(), *(each for note in self._kept for each in note.queries)]
            digests = {digest for each in used for digest, _ in each.listings}
            self._marks = {digest: marks for digest, marks in self._marks.items() if digest in digests}

    def is_needed_by_a_run(self, tag: str) -> bool:
        """Whether a run that has saved a step, and has yet to go on, reads the files of that write."""
        log, session = self._log, self._log.session
        readers = {note.run for note in self._kept if tag in note.writes}
        runs = [call.run or "" for call in log.unclaimed if call.index in readers] if readers else []
        return any(session.run(session.leader.call(GetRun(run))).saved for run in runs)

    def note_for(self, run: int, writes: list[str]) -> QueriesNote:
        """The newest queries that fit. Without its marks, a listing is found again only if no file came."""
        with self._lock:
            note = QueriesNote(run, writes=writes, folders=[e for e in self._folders if e.isprintable()])
            room = MAX_CONTENT_BYTES - len(repr(note.folders))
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
        for kept in {repr(e.listings): e for e in alike if are_same(e.readings, now.readings)}.values():
            if earlier := self._rebuilt(plan, kept):
                yield kept, earlier

    def _rebuilt(self, plan: Plan, kept: KeptQuery) -> Plan | None:
        sources, fixed = _file_sources(plan), dict[Source, Source]()
        if len(sources) != len(kept.listings):
            return None
        for source, (digest, paths) in zip(sources, kept.listings, strict=True):
            if not (before := FixedFiles.as_before(source, paths, digest, self._marks.get(digest, b""))):
                return None
            if any(each.seconds == FRESH for each in kept.readings) and not _is_staged_again(before, source):
                return None
            fixed[source] = before
        return _with_sources(plan, fixed)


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


def _described(plan: Plan) -> Description:
    """The same in a retry, since rows that were staged again are compared."""
    return describe(query_form(plan, is_of_this_try=False))


def _with_sources(plan: Plan, sources: Mapping[Source, Source]) -> Plan:
    def change(old: Plan, node: Plan) -> Plan:
        return Scan((), sources[node.source]) if isinstance(node, Scan) and node.source in sources else node

    return rebuild(plan, change)


def _file_sources(plan: Plan) -> list[FileSource]:
    sources = dict.fromkeys(node.source for node in walk(plan) if isinstance(node, Scan))
    return [source for source in sources if isinstance(source, FileSource)]


def _is_staged_again(before: FixedFiles, source: FileSource) -> bool:
    """A scratch name says nothing of the rows, so the old folder stands in only for equal bytes."""
    if list(before.named_paths) == list(source.named_paths):
        return True
    old, new = before.files(), FixedFiles(source).files()
    if not source.storage.is_local or len(old) != len(new) or sum(file.size for file in new) > COMPARED_BYTES:
        return False

    def folder(file: File) -> str:
        return without_scratch_names(os.path.dirname(file.path))

    return all(
        folder(one) == folder(other) and filecmp.cmp(one.path, other.path, shallow=False)
        for one, other in zip(old, new, strict=True)
    )


def _timed_paths(source: FileSource) -> list[str] | None:
    return list(source.named_paths) if describe(paths_form(source)).readings else None


def _key(query: KeptQuery) -> tuple[object, ...]:
    return query.request, *query.readings
