"""What a submitted job has begun and ended. Each entry is durable before its deed."""

import asyncio
import itertools
import os
import pickle
import secrets
import threading
import zlib
from concurrent.futures import Future
from functools import cache
from typing import TYPE_CHECKING, Any, NamedTuple

from drumline.errors import Error, ResumeError
from drumline.protocol.call_messages import ExitMeaning, GetCleanEnds, ListCalls, LoggedCall, NoteCall
from drumline.protocol.control_messages import GetRun
from drumline.protocol.leader_link import LeaderLink
from drumline.protocol.types import Caller
from drumline.rpc.frames import R, Request
from drumline.runtime.context import is_submitted
from drumline.system import encryption
from drumline.system.encryption import OLD_TOKEN_VARIABLE, old_tokens

if TYPE_CHECKING:
    from drumline.runtime.session.session import Session

_RUNS_CODE = {"program": True, "begun": True, "steps": False, "call": False, "returned": False}
_MARK = b"entry 8\n"  # The notes of earlier releases lack it, and are not read.
_LABEL = "body of an entry"
_PART_BYTES = 768 << 10
_FIRST_PART, _FIRST_UNLOGGED = 2**31, 2**32  # Entries have the indices below the parts of their bodies.
_MOST_PARTS = 1024
_FIRST_FACT = 2**62
_PLACE = 1 << 20  # The indices among which facts that are added at the same time draw.


class Entry(NamedTuple):
    index: int  # type: ignore[assignment]
    kind: str
    fields: dict[str, Any]
    attempt: int = 0


class JobLog:
    """Any thread may use it. Without a session, it connects to the controller for each request.

    An entry's body is sealed with the cluster's token, and is fetched only when it is asked for.
    """

    def __init__(self) -> None:
        self.caller = Caller(os.environ["DRUMLINE_JOB"], int(os.environ["DRUMLINE_ATTEMPT"]))
        self._addresses = os.environ["DRUMLINE_ADDRESS"].split(",")
        self._key = os.environ["DRUMLINE_TOKEN"].strip().encode()
        self._old_keys = old_tokens()
        self.session: Session | None = None  # The job's, once the process has opened it.
        calls = self._list(0, _FIRST_PART)
        self._indices = itertools.count(calls[-1].index + 1 if calls else 0)
        self.has_unread_notes = any(each.note and not each.note.startswith(_MARK) for each in calls)
        self.runs = [each for each in calls if each.run]
        self.entries = [
            Entry(each.index, *pickle.loads(each.note.removeprefix(_MARK)))
            for each in calls
            if each.note and each.note.startswith(_MARK)
        ]
        for at, entry in enumerate(self.entries):
            if apart := self.find("fields", of=entry.fields["apart"]) if "apart" in entry.fields else None:
                self.entries[at] = entry._replace(fields=pickle.loads(self.body(apart[0])))
        self.clean_ends = set(self._ask(GetCleanEnds(self.caller)))  # Of attempts that had sequels.
        self._facts: dict[int, dict[str, Any]] = {}
        self._first_own_fact, self._first_unread_fact = _FIRST_FACT + (self.caller.attempt << 40), _FIRST_FACT

    def add(
        self,
        kind: str,
        body: bytes = b"",
        *,
        pins: bool | None = None,
        exit_means: ExitMeaning | None = None,
        **fields: Any,
    ) -> Entry:
        """Raises `FencedError` if another process has taken the job over. The options are `NoteCall`'s."""
        sealed = encryption.seal(_compressed(body), self._key, _LABEL) if body else b""
        starts = range(0, len(sealed), _PART_BYTES)
        if len(starts) > _MOST_PARTS:
            raise Error(
                f"a job stores at most {_MOST_PARTS * _PART_BYTES:,} bytes of one thing, not {len(sealed):,}"
            )
        entry = Entry(next(self._indices), kind, fields | {"parts": len(starts)}, self.caller.attempt)
        for index, start in zip(_parts_of(entry), starts, strict=True):
            self._ask(NoteCall(self.caller, index, sealed[start : start + _PART_BYTES]))
        if len(note := _MARK + pickle.dumps(entry[1:])) > _PART_BYTES:
            self.add("fields", pickle.dumps(entry.fields), of=entry.index)
            note = _MARK + pickle.dumps((kind, {"apart": entry.index}, entry.attempt))
        about = fields.get("step") or "", _RUNS_CODE.get(kind)
        self._ask(NoteCall(self.caller, entry.index, note, pins, exit_means, *about))
        self.entries.append(entry)
        return entry

    def body(self, entry: Entry) -> bytes:
        if not (parts := _parts_of(entry)):
            return b""
        sealed = b"".join(each.note or b"" for each in self._list(parts.start, parts.stop))
        if (opened := encryption.unseal(sealed, [self._key, *self._old_keys], _LABEL)) is None:
            raise ResumeError(
                "what this job has stored is damaged, or is sealed with another token. Give that token "
                f"with --env {OLD_TOKEN_VARIABLE}"
            )
        return zlib.decompress(opened)

    def free(self, entry: Entry) -> None:
        """Drop the body of an entry. Call it only after adding the entry that makes the body needless."""
        for index in _parts_of(entry):
            self._ask(NoteCall(self.caller, index, b""))

    def find(self, kind: str, after: int = -1, /, **fields: Any) -> list[Entry]:
        found = (each for each in self.entries if each.kind == kind and each.index > after)
        return [each for each in found if fields.items() <= each.fields.items()]

    def add_fact(self, fields: dict[str, Any], pins: bool | None) -> None:
        """Child processes add them too. So an index is the attempt, a place after all known, and chance."""
        index = self._last_place() + _PLACE + secrets.randbelow(_PLACE)
        self._ask(
            NoteCall(self.caller, index, _MARK + pickle.dumps(("fact", fields, self.caller.attempt)), pins)
        )
        self._facts[index] = fields

    def facts(self, is_quick: bool = False) -> list[dict[str, Any]]:
        """Those of all the job's processes, oldest first.

        A quick look may miss one that another process was adding while this one added several.
        """
        is_quick = is_quick and self._first_unread_fact == self._first_own_fact
        for each in self._list(self._last_place() if is_quick else self._first_unread_fact, 2**63):
            if each.note and each.index not in self._facts:
                self._facts[each.index] = pickle.loads(each.note.removeprefix(_MARK))[1]
        self._first_unread_fact = self._first_own_fact
        return [self._facts[index] for index in sorted(self._facts)]

    def _last_place(self) -> int:
        return max([self._first_own_fact, *self._facts]) // _PLACE * _PLACE

    def saved_step(self, run: str) -> int | None:
        """It opens no session, which must wait until stored code is loaded."""
        return saved.artifact.step if (saved := self._ask(GetRun(run)).saved) else None

    def _list(self, start: int, stop: int) -> list[LoggedCall]:
        calls: list[LoggedCall] = []
        while page := self._ask(ListCalls(self.caller, calls[-1].index + 1 if calls else start, stop)):
            calls += page
        return calls

    def _ask(self, request: Request[R]) -> R:
        session = self.session if is_submitted() else None  # A fork has no loop thread.
        if session and not (session.closed or session.thread.failure or session.thread.is_current):
            return session.run(session.leader.call(request))
        return self._ask_alone(request)

    def _ask_alone(self, request: Request[R]) -> R:
        """On a thread of its own, since the caller's may have an event loop."""
        answer: Future[R] = Future()

        async def call() -> None:
            link = LeaderLink(self._addresses, self._key)
            try:
                answer.set_result(await link.call(request))
            except Exception as error:
                answer.set_exception(error)
            finally:
                link.close()

        (thread := threading.Thread(target=asyncio.run, args=[call()], daemon=True)).start()
        thread.join()
        return answer.result()


def _compressed(body: bytes) -> bytes:
    """Compressing takes 40 ms for each MB, so bytes such as a model's are only framed."""
    sample = memoryview(body)[len(body) // 2 :][: 1 << 16] if len(body) > _PART_BYTES else b""
    return zlib.compress(body, 0 if len(zlib.compress(sample, 1)) > 0.8 * len(sample) > 0 else 1)


def _parts_of(entry: Entry) -> range:
    first = _FIRST_PART + entry.index * _MOST_PARTS
    return range(first, first + entry.fields["parts"])


job_log = cache(JobLog)


def unlogged_index() -> int:
    """A number that no other process of the job has."""
    return _FIRST_UNLOGGED + secrets.randbits(60)
