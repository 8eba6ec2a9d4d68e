"""The checkpoints that workers load, which are input of the run or write for which they do."""

import contextlib
import functools
import threading
from collections.abc import Iterable, Iterator

from msgspec import Struct

from drumline.data.reruns.later_rounds import later_rounds
from drumline.protocol.control_messages import FindCheckpoint
from drumline.protocol.types import Artifact
from drumline.runtime.reruns.job_log import AnyNote, JobLog

MOST_LOADS = 1000  # Of one call, so that its note has room.

_Question = tuple[str, bool]


class Load(Struct, frozen=True):
    """What a name first gave."""

    name: str
    is_warm_start: bool
    own: str  # The job's own run of that name at the time, or "".
    run: str | None = None  # "" if there was none. None if only `own` counts.
    step: int | None = None  # If that run had not finished.

    @property
    def question(self) -> _Question:
        return self.name, self.is_warm_start


class CallLoads:
    """Those of one run or write."""

    def __init__(self, made: Iterable[Load], cached: Iterable[Load]) -> None:
        self.made = {load.question: load for load in made}
        self._cached = {load.question: load for load in cached}

    @property
    def all(self) -> list[Load]:
        return list((self._cached | self.made).values())[-MOST_LOADS:]


class LoadedModels:
    """A member says which run it loads for. What a task or a query loads counts for each call under way."""

    def __init__(self, log: JobLog) -> None:
        self._log, self._lock = log, threading.Lock()
        self._calls: dict[int, CallLoads] = {}
        self._last: dict[_Question, Load] = {}

    @contextlib.contextmanager
    def watching(self, index: int, has_functions: bool, earlier: Iterable[Load] = ()) -> Iterator[CallLoads]:
        """A query's function may have cached what it loaded before this call."""
        with self._lock:
            cached = map(self._as_of_now, self._last.values() if has_functions else ())
            self._calls[index] = CallLoads(earlier, cached)
        try:
            yield self._calls[index]
        finally:
            with self._lock:
                del self._calls[index]

    def _as_of_now(self, load: Load) -> Load:
        return Load(*load.question, own) if (own := self._log.own_run(load.name)) else load

    def add(self, question: FindCheckpoint, given: Artifact | None, member_of: int | None) -> None:
        own = self._log.own_run(question.name) or ""
        if own and given and given.owner in (each.run for each in later_rounds(self._log, question.name)):
            own = given.owner
        load = Load(question.name, question.prefers_finished, own, *_identity(given))
        with self._lock:
            if member_of is None:
                self._last[load.question] = load
            for index, call in self._calls.items():
                if member_of in (None, index):
                    call.made.setdefault(load.question, load)

    def first_answer(self, index: int, question: FindCheckpoint) -> str | None:
        """What the name first gave that run, unless it was a checkpoint that moves on."""
        call = self._calls.get(index)
        load = call and call.made.get((question.name, question.prefers_finished))
        return load.run if load and load.step is None else None

    def change(self, loads: Iterable[Load], index: int, attempt: int, is_retry: bool) -> str:
        """Names a model that an earlier attempt's call would no longer get. Only a retry heeds other jobs."""
        itself = {call.run for call in self._log.earlier if call.index == index and call.run}
        for load in (load for load in loads if load.run not in itself):
            if self._has_changed(load, index, attempt, is_retry):
                return f"the checkpoint {load.name!r}"
        return ""

    def are_present(self, loads: Iterable[Load]) -> bool:
        """Whether the job's own runs among them are those that this attempt has last come to."""
        return all(self._log.own_run(load.name) in (None, load.own) for load in loads)

    def _has_changed(self, load: Load, index: int, attempt: int, is_retry: bool) -> bool:
        log, own = self._log, self._log.own_run(load.name)
        if own and own != load.own:  # The program may have skipped that round.
            return all(each.run != load.own for each in later_rounds(log, load.name))
        if not is_retry or (own and load.run is None):
            return False
        given = (load.own, None) if load.run is None else (load.run, load.step)
        if own:
            return _identity(find(log, own_question(log, own))) not in (given, _identity(None))
        runs = {call.run: (call.index, note.attempt) for call, note in log.notes(AnyNote) if call.run}
        named = [call.run for call in log.earlier if call.run in runs and call.name == load.name]
        # The call cannot have seen these. But another attempt's run may replace one of the job's own.
        later = [run for run in named if run and runs[run][0] >= index]
        later = [run for run in later if given[0] not in runs or runs[run][1] == attempt]
        now = find(log, FindCheckpoint(load.name, later, load.is_warm_start))
        if now and later and now.owner not in runs and load.name not in log.trained_by_workers:
            return False  # A later night may stem from this job's run, so the first answer stands.
        return now is not None and _identity(now) != given


def _identity(artifact: Artifact | None) -> tuple[str, int | None]:
    return (artifact.owner, None if artifact.final else artifact.step) if artifact else ("", None)


def own_question(log: JobLog, run: str) -> FindCheckpoint:
    """For a run of this job, whose place a newer one of the program's child takes."""
    return FindCheckpoint(run, is_id=True, parent=log.session.caller.job)


def find(log: JobLog, question: FindCheckpoint) -> Artifact | None:
    saved = log.session.run(log.session.leader.call(question))
    return saved.artifact if saved else None


@functools.cache
def loaded_models_of(log: JobLog) -> LoadedModels:
    return LoadedModels(log)
