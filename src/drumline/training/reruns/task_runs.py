"""A task that runs only for its lost result gets its first runs again, since new ones would take the name."""

import pickle
from collections.abc import Callable
from typing import NamedTuple

from drumline.runtime.tasks import runner
from drumline.runtime.tasks.client import worker_client
from drumline.runtime.tasks.messages import NoteForReruns, TaskSpec
from drumline.runtime.tasks.notes import Recalled
from drumline.training.driver.coordinator import FinishedRun


class _Finished(NamedTuple):
    name: str
    after: int  # How many runs of that name the task had finished.
    run: str


_returned: dict[str, tuple[TaskSpec, str]] = {}  # By name, the first run that a call here was last given.


def train_in_task(call: TaskSpec, name: str, train: Callable[[str | None], FinishedRun]) -> FinishedRun:
    """`train` gets the ended run to return, if there is one."""
    recalled = ask(call, b"")
    after = len(_finished(recalled.present, name))
    ended = [each.run for each in _finished(recalled.earlier, name) if each.after == after]
    _returned.pop(name, None)
    if is_given := bool(ended) and recalled.had_finished:
        _returned[name] = call, ended[-1]
    finished = train(ended[-1] if is_given else None)
    ask(call, pickle.dumps(_Finished(name, after, finished.artifact.owner)))
    return finished


def returned_run(name: str) -> str | None:
    """What the name means in the running task, if its `train` has returned such a run."""
    call, run = _returned.get(name, (None, None))
    return run if call is runner.running else None


def _finished(notes: list[bytes], name: str) -> list[_Finished]:
    return [note for note in map(pickle.loads, notes) if type(note) is _Finished and note.name == name]


def ask(call: TaskSpec, note: bytes) -> Recalled:
    [answer] = worker_client().ask(NoteForReruns(0, call.id, note, ""))
    assert answer
    recalled: Recalled = pickle.loads(answer.data)
    return recalled
