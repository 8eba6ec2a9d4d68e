"""What a submitted program's child processes train and write, so that one which runs again does no harm.

A child has a job of its own, so it leaves its notes in its parent's log.
"""

import contextlib
import os
from collections.abc import Sequence
from typing import TypeVar

import msgspec
from msgspec import Struct

from drumline.errors import Error
from drumline.linux import stat_of, ticks_since_boot
from drumline.protocol.call_messages import LoggedCall, NoteCall
from drumline.protocol.control_messages import GetRun
from drumline.protocol.types import Caller
from drumline.rpc.frames import FencedError
from drumline.runtime.context import command_digest, parent_job
from drumline.runtime.reruns.job_log import calls_of, notes_among, unlogged_index
from drumline.runtime.session import Session

T = TypeVar("T")


class ChildNote(Struct, frozen=True, tag="child 1"):
    target: str  # The name of a run, or the folder of a write.
    id: str  # That run's, or that write's tag.
    request: str  # A digest of the child's command, or of the write's rows from memory.
    attempt: int
    ticks: tuple[int, int]  # When the child began, and when it made this note.
    read: bytes = b""  # The `ReadFiles` of a write.


class _Once(Struct, frozen=True, tag="once 1"):
    span: tuple[int, int, int] = 0, 0, 0


class Parent:
    """Its log is empty if it is over, or on another cluster."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._caller = Caller(parent_job() or "", int(os.environ.get("DRUMLINE_ATTEMPT", 0)))
        self._calls: list[LoggedCall] = []
        with contextlib.suppress(FencedError):
            self._calls = calls_of(session, self._caller) if self._caller.attempt else []

    def notes(self, kind: type[T]) -> list[T]:
        return [note for _, note in notes_among(self._calls, kind)]

    def note(self, target: str, id: str, request: str, read: bytes = b"") -> None:
        ticks = stat_of(os.getpid()).started_ticks, ticks_since_boot()
        note = msgspec.msgpack.encode(ChildNote(target, id, request, self._caller.attempt, ticks, read))
        with contextlib.suppress(FencedError):
            self._session.run(self._session.leader.call(NoteCall(self._caller, unlogged_index(), note)))

    def repeatable(self, made: Sequence[ChildNote]) -> list[ChildNote]:
        """Of the last attempt that has any, unless it is this one, those that no recorded `once` began."""
        last = max((each.attempt for each in made), default=0)
        spans = [each.span[1:] for each in self.notes(_Once) if each.span[0] == last]
        earlier = (each for each in made if each.attempt == last != self._caller.attempt)
        return [
            e for e in earlier if not any(began <= e.ticks[0] and e.ticks[1] <= end for began, end in spans)
        ]

    def command_for(self, name: str) -> str:
        """Arguments may differ in each attempt, so a child counts as the one that it may be repeating."""
        finished = [each for each in self.notes(ChildNote) if each.target == name and self._is_finished(each)]
        return next((each.request for each in self.repeatable(finished)), command_digest())

    def _is_finished(self, note: ChildNote) -> bool:
        with contextlib.suppress(Error):  # The run is gone.
            return self._session.run(self._session.leader.call(GetRun(note.id))).state == "finished"
        return False
