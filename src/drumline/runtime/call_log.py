"""The log by which a submitted program's later attempts recognise the calls of earlier ones."""

import contextlib
import os
import secrets
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple, TypeVar

import msgspec

from drumline.protocol.call_messages import ListCalls, LoggedCall, NoteCall
from drumline.protocol.types import Caller
from drumline.runtime.context import in_worker
from drumline.runtime.session import Session

T = TypeVar("T")

_FIRST_WORKER_INDEX = 2**32
_logs: dict[tuple[bytes, Caller], "CallLog"] = {}  # One attempt may open several sessions.
_lock = threading.Lock()


class FolderVersion(NamedTuple):
    """Names the rows that a write left in a folder. It changes whenever they are written again."""

    call: int
    attempt: int


class CallLog:
    """Numbers a job's calls, and gives each call of an earlier attempt to at most one call of this one.

    Only a submitted driver is started again, so only its notes are kept. Use it from the user's threads.
    """

    def __init__(self, session: Session) -> None:
        self.session = session
        self.is_kept = not in_worker() and os.environ.get("DRUMLINE_JOB") == session.caller.job
        self.has_trained_anew = False  # If so, it may hold another model than its predecessors did.
        self.folder_versions: dict[str, FolderVersion] = {}  # By the last write that this attempt came to.
        self.loads_noted: set[object] = set()
        logged: list[LoggedCall] = []
        if self.is_kept and session.caller.attempt:
            logged = session.run(session.leader.call(ListCalls(session.caller)))
        self._unclaimed = [call for call in logged if call.index < _FIRST_WORKER_INDEX]
        # A worker cannot count the job's calls, so it takes numbers that no other process has.
        first = unlogged_index() if in_worker() else 0
        self._next_index = max((call.index + 1 for call in self._unclaimed), default=first)

    @property
    def unclaimed(self) -> list[LoggedCall]:
        """The earlier attempts' calls that this one has not come to, oldest first."""
        return list(self._unclaimed)

    def notes(self, kind: type[T]) -> Iterator[tuple[LoggedCall, T]]:
        """Those of one kind among the unclaimed calls that opened no run."""
        for call in self.unclaimed:
            if call.note and not call.run:
                with contextlib.suppress(msgspec.ValidationError):  # It is of another kind.
                    yield call, msgspec.msgpack.decode(call.note, type=kind)

    def claim(self, candidates: Iterable[tuple[LoggedCall, T]]) -> tuple[LoggedCall, T] | None:
        """Take the first candidate whose call no other thread has taken."""
        for candidate in candidates:
            with _lock:
                if candidate[0] in self._unclaimed:
                    self._unclaimed.remove(candidate[0])
                    return candidate
        return None

    def new_index(self) -> int:
        with _lock:
            self._next_index += 1
            return self._next_index - 1

    def note(self, index: int, encode: Callable[[], bytes]) -> None:
        """Returns once the note is durable."""
        if self.is_kept:
            self.session.run(self.session.leader.call(NoteCall(self.session.caller, index, encode())))


def unlogged_index() -> int:
    """A number that no other process of the job has, and that no later attempt looks for."""
    return _FIRST_WORKER_INDEX + secrets.randbits(60)


def call_log_of(session: Session) -> CallLog:
    with _lock:
        if (key := (session.key, session.caller)) not in _logs:
            for other in [other for other, log in _logs.items() if log.session.closed and not log.is_kept]:
                del _logs[other]
            _logs[key] = CallLog(session)
        _logs[key].session = session
        return _logs[key]
