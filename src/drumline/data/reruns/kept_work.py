"""A program whose machine was lost keeps what its queries had done. See journal/kept-work.md."""

import contextlib
import functools
import itertools
import os
import pickle
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import TypeVar

import polars as pl
from msgspec import Struct
from msgspec.structs import replace

from drumline.data.logical.fingerprint import calls_function, settings_of
from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import walk
from drumline.data.planner import record
from drumline.data.planner.query import Query
from drumline.data.reruns.description import describe, digest_of, fixed_sources, query_form
from drumline.data.reruns.early_reads import LARGEST_ANSWER_BYTES
from drumline.data.scheduler.executors import engine_of
from drumline.data.scheduler.stores import GROUP_PREFIX
from drumline.errors import Error
from drumline.protocol.store_messages import Keep
from drumline.runtime.reruns import files, uses
from drumline.runtime.reruns.file_watch import has_users_code
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.session import Session
from drumline.runtime.variables.api import capture_settings, dumps_function
from drumline.storage.object_client import Store

T = TypeVar("T")

MOST_KEPT = 64  # Of each attempt's queries, the newest.
WORTH_A_NOTE_S = 2.0  # For the answer of a query without functions, whose blocks need none.
RECORD_COPIES = 3


class KeptNote(Struct, frozen=True, tag="kept work 1"):
    request: str  # A digest of the query, its input and the try. Empty if nothing of it may be kept.
    number: int  # Among its attempt's queries.
    prefix: str  # Of its groups in the stores, if it has functions.
    used: uses.Uses = uses.Uses()
    answer: bytes | None = None
    record_on: list[str] = []  # The nodes that were given the record of its materialized rows.


class _Notes:
    def __init__(self, log: JobLog) -> None:
        self._log = log
        self.earlier = {call.index: note for call, note in log.notes(KeptNote) if note.request}
        self.taken: set[str] = set()  # Prefixes.
        self._spared: set[str] | None = None
        self._indices: deque[int] = deque()  # Of this attempt's queries that have ended.

    def new_index(self) -> int:
        return self._indices.popleft() if len(self._indices) >= MOST_KEPT else self._log.new_index()

    def release(self, index: int | None) -> None:
        if index is not None:
            self._indices.append(index)

    def drop_passed(self) -> None:
        """Deletes the blocks of the earlier queries that this attempt has gone past."""
        session, begun = self._log.session, self._log.queries_begun
        ahead = {note.prefix for note in list(self.earlier.values()) if note.number > begun}
        before, self._spared = self._spared, (spared := (ahead | self.taken) - {""})
        if spared == before or not self._log.notes(KeptNote):
            return
        for index, note in list(self.earlier.items()):
            if note.prefix not in spared and note.answer is None:
                self.earlier.pop(index, None)

        async def drop() -> None:
            engine_of(session).stores.drop_groups(map(_prefix_of, range(session.caller.attempt)), spared)

        session.run(drop())


_notes_of = functools.cache(_Notes)


def drop_passed_work(log: JobLog) -> None:
    _notes_of(log).drop_passed()


def _prefix_of(attempt: int) -> str:
    return f"{GROUP_PREFIX}kept-{attempt}-"


class KeptWork:
    """One query's claim on the work of an equal one, and its note for the next attempt.

    Functions count as equal only if all that they used is known and unchanged, and they had no effects. An
    executor offers an output for adoption only once the note says what it has used.
    """

    def __init__(self, session: Session, pinned: Pinned, action: object, may_take: bool = True) -> None:
        self._session, self._pinned, self._action, self._log = session, pinned, action, job_log_of(session)
        self._functions = list(filter(calls_function, walk(pinned.plan))) if self._log.is_kept else []
        self._index: int | None = None
        self._lock = threading.RLock()
        self.note = KeptNote("", self._log.queries_begun, "")
        self.is_taken = self._log.is_kept and may_take and self._take()
        if self._functions and not self.is_taken and self._request:
            prefix = f"{_prefix_of(session.caller.attempt)}{secrets.randbits(60):x}-"
            self.note = replace(self.note, request=self._request, prefix=prefix)
        if self._log.is_kept:
            drop_passed_work(self._log)

    @functools.cached_property
    def _request(self) -> str:
        """Empty if it holds refs or actors, or a function of a library, which no executor watches."""
        plan, pickles = self._pinned.plan, (dumps_function(settings_of(each), "") for each in self._functions)
        described = describe(query_form(plan))
        if described.unstable != describe(None).unstable or not all(map(has_users_code, pickles)):
            return ""
        folder = files.name_of(os.path.join(os.getcwd(), "")) or os.getcwd()
        settings = {key: value for key, value in capture_settings().items() if value is not None}
        inputs = self._pinned.fingerprint, [each.versions() for each in fixed_sources(walk(plan))]
        setting = described.readings, folder, settings, record.version_of_new_queries(), last_end()
        return digest_of([self._action, described.digest, inputs, repr(setting)])

    def _take(self) -> bool:
        notes = _notes_of(self._log)
        for index, note in list(notes.earlier.items()):
            if note.request != self._request:
                continue
            if self._functions and (
                uses.change_in(self._log, note.used, str, precedes_retry=False) or note.used.changed_glances()
            ):
                continue
            if notes.earlier.pop(index, None):
                self._index, self.note = index, note
                notes.taken.add(note.prefix)
                return True
        return False

    def answer(self, run: Callable[[str], T]) -> T:
        """`run` takes the prefix for its query."""
        if self.note.answer is not None:
            kept: T = pickle.loads(self.note.answer)
            return kept
        with self.watching():
            began, result = time.monotonic(), run(self.note.prefix)
            if self._log.is_kept and not self._functions and time.monotonic() - began > WORTH_A_NOTE_S:
                self.note = replace(self.note, request=self._request)
            if self.note.request and (answer := pickled_answer(result)):
                self._write(answer=answer)
        return result

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            stack.callback(lambda: _notes_of(self._log).release(self._index))
            if self.note.prefix:
                watch = uses.Watch(self._log, self.note.used)
                stack.enter_context(uses.watching(self._log, watch, has_functions=True))
                self._lock, watch.on_change = watch.lock, functools.partial(self._note_uses, watch, [])
                watch.add((), ())
            yield

    def _note_uses(self, watch: uses.Watch, last: list[object]) -> None:
        """What one query's functions have opened, a later one's may still use."""
        cached = uses.watches_of(self._log).cached
        has_effect = cached.has_effect or bool(cached.loads)
        if self.note.request and last != (now := [watch.uses(has_ended=False), has_effect]):
            last[:], used = now, watch.uses()
            reads_place = any(name.startswith("DRUMLINE_") or not name for name in used.variables)
            is_unsure = has_effect or reads_place or used.is_partial or used.is_out_of_sight
            self._write(request="") if is_unsure else self._write(used=used)

    def _write(self, **changes: object) -> None:
        with self._lock:
            self._index = _notes_of(self._log).new_index() if self._index is None else self._index
            self.note = replace(self.note, **changes)
            self._log.note(self._index, self.note)

    # A stage is named after its inputs' digests. Those outlast the inputs only in a record.

    @property
    def _record_group(self) -> str:
        return f"{self._session.caller.job}/{self.note.prefix}record"

    def earlier_record(self) -> record.QueryRecord | None:
        for node in self.note.record_on:
            with contextlib.suppress(Error, KeyError), self._store_on(node) as store:
                return record.decode(store.read(f"{self._record_group}/whole"))
        return None

    def keep_record(self, query: Query) -> None:
        """Of a finished query. Not if its functions loaded vocabularies, of which a successor must learn."""
        session, holders = self._session, set(self.note.record_on)
        if not self.note.request or query.vocabularies.states:
            return

        async def encode() -> tuple[list[bytes], list[str]]:
            query.other_groups[self._record_group] = holders
            turns: dict[str, Iterator[int]] = {}  # One node of each zone comes first.
            others = (node for node in session.drains.staying() if node.id != os.environ.get("DRUMLINE_NODE"))
            nodes = sorted(others, key=lambda node: next(turns.setdefault(node.zone, itertools.count())))
            usable = [node.id for node in nodes if node.id not in session.health.avoided]
            return await record.RecordWriter(query.saved, query.stages).all_blobs(), usable

        blobs, nodes = session.run(encode())
        for node in nodes[:RECORD_COPIES]:
            with contextlib.suppress(Error, KeyError), self._store_on(node) as store:
                store.put_if_room(f"{self._record_group}/whole", b"".join(blobs), Keep.VALUE)
                holders.add(node)
        self._write(record_on=sorted(holders))

    def _store_on(self, node: str) -> contextlib.closing[Store]:
        return contextlib.closing(Store(self._session.nodes[node], self._session.key, self._session.caller))


def pickled_answer(result: object) -> bytes | None:
    """Only a number or a small frame is kept."""
    if isinstance(result, pl.DataFrame):
        if result.estimated_size() > LARGEST_ANSWER_BYTES or pl.Object in result.dtypes:
            return None
    elif not isinstance(result, int):
        return None
    return pickled if len(pickled := pickle.dumps(result)) <= 2 * LARGEST_ANSWER_BYTES else None
