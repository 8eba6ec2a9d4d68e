"""`once`: a result that is recorded for the job."""

import functools
import threading
from collections.abc import Callable
from typing import TypeVar

from msgspec import Struct

from drumline.errors import Error, PicklingError, ResumeError
from drumline.linux import ticks_since_boot
from drumline.protocol.backup_messages import BeginOnce
from drumline.runtime.connecting import current_session
from drumline.runtime.context import in_worker, is_submitted
from drumline.runtime.reruns import clock, fresh, generators
from drumline.runtime.reruns.early_opens import check_unread
from drumline.runtime.reruns.job_log import MAX_CONTENT_BYTES, AnyNote, JobLog, job_log_of
from drumline.runtime.reruns.names import names_of
from drumline.runtime.reruns.places import current_place
from drumline.runtime.reruns.shelf import shelf_of
from drumline.runtime.serialization import unpack
from drumline.runtime.tasks.notes import current_keys
from drumline.runtime.tasks.refs import pack_with_refs

T = TypeVar("T")

MAX_KEY_CHARACTERS = 1000

_results: dict[str, bytes] = {}  # Those that this attempt has come to.
_locks: dict[str, threading.RLock] = {}
_newest_skipped = -1  # The index of its note.


class OnceNote(Struct, frozen=True, tag="once 1"):
    key: str
    result: bytes
    files: dict[str, str] = {}  # A digest of each file of the job's runs that it changed.
    moves: dict[str, generators.Move] = {}  # Of the global generators.
    above: str = ""  # As in its place.
    span: tuple[int, int, int] = 0, 0, 0  # Its attempt, and its first and last tick on that host.


def once(key: str, fn: Callable[[], T]) -> T:
    """Return `fn()`, and record it for the job, so that a later call with this key gets it without `fn`.

    The record outlasts a submitted program's machine. If `fn` raises or is cut off, nothing is recorded, and
    the `train` and `write_parquet` calls that it had made are recognised under this key when it runs again.
    Raises `PicklingError` if the result cannot be pickled, holds a ref or an actor, or takes over 768 KiB.
    """
    if not isinstance(key, str) or not callable(fn):
        raise TypeError('once takes a string and a function with no arguments, as in once("id", uuid.uuid4)')
    if len(key) > MAX_KEY_CHARACTERS:
        raise ValueError(f"the key of once may have {MAX_KEY_CHARACTERS:,} characters, not {len(key):,}")
    if in_worker():
        raise Error("once records results of the program itself, so a task, actor or rank cannot call it")
    log = job_log_of(current_session()) if is_submitted() else None
    with _locks.setdefault(key, threading.RLock()):
        if key not in _results:
            if log and key in recorded_results(log):
                index, note = _notes_by_key(log)[key]
                names_of(log).pass_over(key)
                shelf_of(log).put_back(note.files)
                _pass_over_calls(log, key)
                _move_generators(index, note)
                _results[key] = note.result
            elif log and log.is_kept:
                _results[key] = _record(log, key, fn)
            else:
                _results[key] = _pickled(key, _call_under(key, fn))
    copy: T = unpack(memoryview(bytearray(_results[key])))  # Its arrays are then writable.
    return copy


def present_results() -> list[object]:
    return [unpack(memoryview(each)) for each in list(_results.values())]


def _record(log: JobLog, key: str, fn: Callable[[], object]) -> bytes:
    _begin(log)
    log.confirm_complete()
    began_at, states, first_tick = clock.now(), generators.states(), ticks_since_boot()
    result = _pickled(key, value := _call_under(key, fn))
    files, moves = shelf_of(log).changed_since(began_at), generators.moves_since(states)
    span = log.session.caller.attempt, first_tick, ticks_since_boot()
    log.note(log.new_index(), OnceNote(key, result, files, moves, current_place().above, span))
    fresh.keep(value)
    return result


def _move_generators(index: int, note: OnceNote) -> None:
    """Never back, since threads may come to their keys in another order."""
    global _newest_skipped
    if index > _newest_skipped:
        _newest_skipped = index
        generators.repeat(note.moves, is_edited=note.above != current_place().above)


@functools.cache
def _begin(log: JobLog) -> None:
    """A rebuilt cluster lacks the job's log, and must know that there was one."""
    session = log.session
    with session.waiting_for("the backup to note that this job calls once"):
        is_first = session.run(session.leader.call(BeginOnce(session.caller)))
    if not is_first:
        raise ResumeError(
            "a job with this key has called dl.once on an earlier cluster, whose records are lost, so its "
            "functions may have run. Take out those that must not run again, and submit it with a new key"
        )


@functools.cache
def recorded_results(log: JobLog) -> dict[str, bytes]:
    return {key: note.result for key, (_, note) in _notes_by_key(log).items()}


def recorded_after(log: JobLog, index: int) -> list[str]:
    """The keys that earlier attempts recorded after that call had begun."""
    return [key for key, (at, _) in _notes_by_key(log).items() if at > index]


@functools.cache
def _notes_by_key(log: JobLog) -> dict[str, tuple[int, OnceNote]]:
    return {note.key: (call.index, note) for call, note in log.notes(OnceNote)}


@functools.cache
def _calls_by_key(log: JobLog) -> dict[str, list[tuple[int, str]]]:
    found: dict[str, list[tuple[int, str]]] = {}
    for call, note in log.notes(AnyNote):
        for key in note.keys:
            found.setdefault(key, []).append((call.index, note.folder))
    return found


def _pass_over_calls(log: JobLog, key: str) -> None:
    for index, folder in _calls_by_key(log).get(key, ()):
        if folder and log.has_written_in(folder):
            raise ResumeError(
                f"the program was started again, and has written {folder} anew, which undid what "
                f"once({key!r}) had written there. Put all the writes to that folder in calls of once"
            )
        if log.is_unclaimed(index):
            check_unread(index, folder)
        log.claim(index)


def _call_under(key: str, fn: Callable[[], T]) -> T:
    outer = current_keys.set((*current_keys.get(), key))
    try:
        return fn()
    finally:
        current_keys.reset(outer)


def _pickled(key: str, result: object) -> bytes:
    chunks, refs = pack_with_refs(result, what := f"the result of once({key!r})")
    if refs:
        raise PicklingError(f"{what} holds a ref or an actor, which end with the program's machine")
    if (size := sum(map(len, chunks))) > MAX_CONTENT_BYTES:
        raise PicklingError(
            f"{what} takes {size:,} bytes, and a job records at most {MAX_CONTENT_BYTES:,}. "
            "Write it to a file, and return the path"
        )
    return b"".join(chunks)
