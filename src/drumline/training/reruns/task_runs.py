"""A task that trains under a name, and runs again, must not take its own result for its start.

The program keeps its tasks' notes while it lives. Across its attempts, the job's log has their starts.
"""

import functools
import pickle
import sys
import threading
from collections.abc import Callable
from typing import NamedTuple

from msgspec import Struct

from drumline.data.reruns.loaded_models import find
from drumline.data.reruns.rounds import round_at
from drumline.errors import ResumeError
from drumline.protocol.control_messages import FindCheckpoint
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.session_calls import answering_session, call_in_session
from drumline.runtime.tasks import runner
from drumline.runtime.tasks.client import worker_client
from drumline.runtime.tasks.messages import NoteForReruns, TaskSpec
from drumline.runtime.tasks.notes import Recalled, scope_of
from drumline.training.driver.coordinator import FinishedRun


class _Loaded(NamedTuple):
    name: str
    after: int  # How often the task had called `train` with that name.
    is_warm_start: bool
    run: str | None  # Empty if there was none, and None if it had not finished.


class _Began(NamedTuple):
    name: str


class _Finished(NamedTuple):
    name: str
    after: int
    run: str


class TaskStartNote(Struct, frozen=True, tag="task start 1"):
    """What a name had given a task that went on to train under it."""

    name: str
    scope: str
    round: str
    starts: dict[bool, str]  # By whether it was for a warm start.


def running_task() -> TaskSpec | None:
    """Not a method: members and executors are actors, and no actor is run again from its start."""
    return call if (call := runner.running) and call.role == "task" else None


class TaskRuns:
    """In a worker, for one load or `train`."""

    def __init__(self, call: TaskSpec, name: str) -> None:
        self._call, self._name = call, name
        recalled = self._ask(b"")
        self._is_rebuild = recalled.had_finished
        self._earlier, self._present = (
            [note for note in map(pickle.loads, notes) if getattr(note, "name", None) == name]
            for notes in (recalled.earlier, recalled.present)
        )
        self._after = self._present.count(_Began(name))

    def first_answer(self, is_warm_start: bool) -> str | None:
        """The run that the name gave at this point before, if the task may have trained it since."""
        answers = self._answers(self._earlier)
        if is_warm_start in answers and (self._is_rebuild or _Began(self._name) in self._earlier):
            return answers[is_warm_start]
        return call_in_session(None, _first_start, self._name, self._call.scope, is_warm_start)

    def note_answer(self, is_warm_start: bool, run: str | None) -> None:
        if self._answers(self._present).get(is_warm_start) != run:
            self._ask(pickle.dumps(_Loaded(self._name, self._after, is_warm_start, run)))

    def train(self, train: Callable[[str | None], FinishedRun], resumes: bool) -> FinishedRun:
        """`train` gets the run to return, if the task runs only for its lost result."""
        starts = {} if resumes else self._answers(self._present)  # A resume adds nothing to its own result.
        call_in_session(None, _note_start, self._name, self._call.scope, starts)
        self._ask(pickle.dumps(_Began(self._name)))
        ended = [each.run for each in self._earlier if type(each) is _Finished and each.after == self._after]
        finished = train(ended[-1] if ended and self._is_rebuild else None)
        self._ask(pickle.dumps(_Finished(self._name, self._after, finished.artifact.owner)))
        return finished

    def _answers(self, notes: list[object]) -> dict[bool, str]:
        loads = (each for each in notes if type(each) is _Loaded and each.after == self._after)
        last = {each.is_warm_start: each.run for each in loads}
        return {kind: run for kind, run in last.items() if run is not None}

    def _ask(self, note: bytes) -> Recalled:
        [answer] = worker_client().ask(NoteForReruns(0, self._call.id, note, ""))
        assert answer
        recalled: Recalled = pickle.loads(answer.data)
        return recalled


# In the program.


@functools.cache
def _come_to(log: JobLog) -> set[tuple[str, str, str]]:
    return set()


def _look_up(log: JobLog, name: str, scope: str) -> tuple[tuple[str, str, str] | None, dict[bool, str]]:
    """The place of a task that is the first there to train that name, and an earlier attempt's starts."""
    if not log.is_kept or log.own_run(name):
        return None, {}
    now = round_at(sys._current_frames().get(threading.main_thread().ident or 0), stops_at_keys=False)
    if not now.is_named or (place := (name, scope, now.values)) in _come_to(log):
        return None, {}
    notes = (note for _, note in log.notes(TaskStartNote) if (note.name, note.scope, note.round) == place)
    starts = {kind: run for note in notes for kind, run in note.starts.items()}
    kept = {
        kind: run for kind, run in starts.items() if not run or find(log, FindCheckpoint(run, is_id=True))
    }
    return place, kept


def _first_start(name: str, scope: str, is_warm_start: bool) -> str | None:
    """Only a key says that this is the same task."""
    if scope == scope_of(()):
        return None
    return _look_up(job_log_of(answering_session.get()), name, scope)[1].get(is_warm_start)


def _note_start(name: str, scope: str, starts: dict[bool, str]) -> None:
    place, before = _look_up(log := job_log_of(answering_session.get()), name, scope)
    if other := next((run for kind, run in starts.items() if before.get(kind, run) != run), None):
        raise ResumeError(
            f"the program was started again, and a task would train {name!r} on top of run {other}, which "
            f"may be its own result. If it is, run `drumline checkpoints delete {other}` and retry. From the "
            'next job on, give the task a key, as in dl.once(f"tune {day}", lambda: dl.get(tune.remote(day)))'
        )
    if place:
        _come_to(log).add(place)
        if starts and starts != before:
            log.note(log.new_index(), TaskStartNote(*place, starts))
