"""The log by which a submitted program's later attempts recognise the calls of earlier ones."""

import contextlib
import itertools
import os
import secrets
import threading
from collections.abc import Iterator
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from drumline.errors import Error
from drumline.protocol.call_messages import ListCalls, LoggedCall, NoteCall, ReadClock
from drumline.protocol.control_messages import ConfirmAttempt
from drumline.protocol.types import NONCE_VARIABLE, Caller
from drumline.runtime.context import in_worker, is_submitted
from drumline.runtime.reruns import clock
from drumline.runtime.session import Session

T = TypeVar("T")

MAX_CONTENT_BYTES = 768 << 10  # Of what a note carries. It must fit in one record of the controller.
_FIRST_WORKER_INDEX = 2**32
_logs: dict[tuple[bytes, Caller], "JobLog"] = {}  # One attempt may open several sessions.
_lock = threading.Lock()


class AnyNote(Struct, frozen=True):
    """The fields that notes of several kinds have, or that matter without knowing their kind."""

    keys: tuple[str, ...] = ()
    folder: str = ""  # That it wrote.
    attempt: int = 0  # That began its run.


class JobLog:
    """Numbers a job's calls, and gives each call of an earlier attempt to at most one call of this one.

    Only a submitted driver is started again, so only its notes are kept. Use it from the user's threads.
    """

    def __init__(self, session: Session) -> None:
        self.session = session
        self.is_kept = is_submitted() and os.environ["DRUMLINE_JOB"] == session.caller.job
        # Tells this job from any other, also of another cluster. It is empty if release 0.4.0 began the job.
        self.nonce = os.environ.get(NONCE_VARIABLE, "") if self.is_kept else secrets.token_hex(16)
        self.queries_begun = 0  # By this attempt, those of `train` included.
        self.has_begun_run = False  # This attempt has made a `train` call that no earlier one had.
        self.trials: set[int] = set()  # Digests of the runs that only try a label, and may write no rows.
        self.successors: dict[int, int] = {}  # By a run's digest, that of the one which now has its place.
        self.own_runs: dict[str, str] = {}  # By name, the last finished run that this attempt has come to.
        self.last_write: dict[str, int] = {}  # By folder, the index of the last that this attempt came to.
        self._written: set[str] = set()  # The folders that this attempt or its workers have written.
        self._above_written: set[str] = set()
        self.earlier: list[LoggedCall] = []
        logged: list[LoggedCall] = []
        if self.is_kept:
            clock.follow(lambda: session.run(session.leader.call(ReadClock())))
        if self.is_kept and session.caller.attempt:
            logged = calls_of(session, session.caller)
            self.earlier = [call for call in logged if call.index < _FIRST_WORKER_INDEX]
        self.runs = {call.run: call for call in logged if call.run}  # Of earlier attempts, and their workers.
        self.unfinished = {call.index for call in self.earlier if call.state == "open"}  # Of any attempt.
        self._decoded: dict[type, list[tuple[LoggedCall, Any]]] = {}
        self._unclaimed = {call.index: call for call in self.earlier}
        # A worker cannot count the job's calls, so it takes numbers that no other process has.
        first = unlogged_index() if in_worker() else 0
        self.first_index = self._next_index = max((index + 1 for index in self._unclaimed), default=first)

    @property
    def unclaimed(self) -> list[LoggedCall]:
        """The earlier attempts' calls that this one has not come to, oldest first."""
        with _lock:
            return list(self._unclaimed.values())

    def is_unclaimed(self, index: int) -> bool:
        return index in self._unclaimed

    def add_written(self, folder: str) -> None:
        self._written.add(folder)
        self._above_written.update(_with_parents(folder))

    def has_written_in(self, folder: str) -> bool:
        """A write replaces all that is below its folder, so one to a partition or to its table counts too."""
        return folder in self._above_written or not self._written.isdisjoint(_with_parents(folder))

    def runs_ahead(self) -> list[int]:
        """The unfinished runs to which the program is on its way back.

        An attempt that begins a run has left that way, and so has each attempt after it.
        """
        attempts = {call.index: note.attempt for call, note in self.notes(AnyNote) if call.run}
        newest = max(attempts.values(), default=0)
        unfinished = (call.index for call in self.unclaimed if call.state == "open")
        return [] if self.has_begun_run else [at for at in unfinished if attempts.get(at) == newest]

    def notes(self, kind: type[T]) -> list[tuple[LoggedCall, T]]:
        """The earlier attempts' notes of one kind, claimed or not."""
        if kind not in self._decoded:
            self._decoded[kind] = notes_among(self.earlier, kind)
        return self._decoded[kind]

    def claim(self, index: int) -> bool:
        """Take an earlier call, unless another thread has."""
        with _lock:
            return self._unclaimed.pop(index, None) is not None

    def release(self, call: LoggedCall) -> None:
        """Give back a run that proved to be another call's."""
        with _lock:
            self._unclaimed = dict(sorted((self._unclaimed | {call.index: call}).items()))

    def new_index(self) -> int:
        with _lock:
            self._next_index += 1
            return self._next_index - 1

    def confirm_complete(self) -> None:
        """Raises `FencedError` if this attempt is over, since a later one may have added to the log."""
        self.session.run(self.session.leader.call(ConfirmAttempt(self.session.caller)))

    def note(self, index: int, note: Struct) -> None:
        """Returns once the note is durable. It replaces any at that index."""
        self.session.run(self.session.leader.call(self._request(index, note)))

    def note_soon(self, index: int, note: Struct) -> None:
        """For the session's loop, which must not wait."""

        async def send(request: NoteCall) -> None:
            with contextlib.suppress(Error):  # The attempt is over.
                await self.session.leader.call(request, timeout_s=None)

        self.session.spawn(send(self._request(index, note)))

    def _request(self, index: int, note: Struct) -> NoteCall:
        return NoteCall(self.session.caller, index, msgspec.msgpack.encode(note))


def calls_of(session: Session, caller: Caller) -> list[LoggedCall]:
    calls: list[LoggedCall] = []
    while page := session.run(session.leader.call(ListCalls(caller, calls[-1].index + 1 if calls else 0))):
        calls += page
    return calls


def notes_among(calls: list[LoggedCall], kind: type[T]) -> list[tuple[LoggedCall, T]]:
    found = []
    for call in (call for call in calls if call.note):
        with contextlib.suppress(msgspec.ValidationError):  # It is of another kind.
            found.append((call, msgspec.msgpack.decode(call.note or b"", type=kind)))
    return found


def _with_parents(folder: str) -> Iterator[str]:
    return itertools.accumulate(folder.split("/"), "{}/{}".format)


def is_main_thread() -> bool:
    """Only its calls come in the same order in every attempt."""
    return threading.current_thread() is threading.main_thread()


def unlogged_index() -> int:
    """A number that no other process of the job has, and that no later attempt looks for."""
    return _FIRST_WORKER_INDEX + secrets.randbits(60)


def job_log_of(session: Session) -> JobLog:
    with _lock:
        if (key := (session.key, session.caller)) not in _logs:
            for other in [other for other, log in _logs.items() if log.session.closed and not log.is_kept]:
                del _logs[other]
            _logs[key] = JobLog(session)
        _logs[key].session = session
        return _logs[key]
