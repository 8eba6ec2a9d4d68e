"""A worker's run joins its name's line in the program, so that a task that runs again starts as it did."""

import asyncio
import os
import pickle
import secrets
from collections.abc import Callable, Iterable
from typing import NamedTuple

from drumline.data.reruns.answers import check_read
from drumline.data.reruns.description import digest_of, parts_of
from drumline.data.reruns.queries import with_fixed_files
from drumline.errors import Error, ResumeError
from drumline.runtime.reruns import file_watch
from drumline.runtime.reruns.job_log import job_log_of
from drumline.runtime.reruns.names import Asker, names_of
from drumline.runtime.reruns.places import current_place
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.reruns.timeline import Entry, State, Timeline
from drumline.runtime.session import Session
from drumline.runtime.session_calls import answering_session, call_in_session
from drumline.runtime.tasks import notes, runner
from drumline.runtime.tasks.client import worker_client
from drumline.runtime.tasks.messages import NoteForReruns, TaskSpec
from drumline.runtime.tasks.notes import Recalled
from drumline.training.driver.coordinator import Coordinator, FinishedRun
from drumline.training.driver.run_state import TrainCall, TrainSpec
from drumline.training.reruns.matching import may_follow_error
from drumline.training.reruns.notes import form_of
from drumline.training.reruns.running import coordinate


class _Began(NamedTuple):
    task: str


class _Finished(NamedTuple):
    name: str
    after: int  # How many runs of that name the task had finished.
    run: str


_returned: dict[str, tuple[TaskSpec, str]] = {}  # By name, the first run that a call here was last given.
_running: tuple[TaskSpec, Asker] | None = None
_entries: dict[str, Entry] = {}  # In the program, by the token of a call that is under way.


def present_asker() -> Asker:
    """In a worker. A gang repeats its steps by rules of its own, and so do the tasks that it calls."""
    global _running
    call, watch = runner.running, file_watch.current
    run = watch.call if watch else None
    if not call or notes.place_of(call) or file_watch.is_executor:
        return Asker(run=run, is_for_query=file_watch.is_executor)
    if not _running or _running[0] is not call:
        # An actor's constructor has the same id each time that it runs.
        token = f"{call.id if call.role == 'constructor' else secrets.token_hex(8)}/{secrets.token_hex(8)}"
        recalled = _ask(call, pickle.dumps(_Began(token)))
        _running = call, Asker(task=token, lost=_tasks(recalled.earlier), given_up=_tasks(recalled.given_up))
    return _running[1]._replace(place=current_place(), run=run)


def _tasks(found: Iterable[bytes]) -> tuple[str, ...]:
    return tuple(note.task for note in map(pickle.loads, found) if type(note) is _Began)


def train_in_worker(session: Session, fn: Callable[..., object], spec: TrainSpec) -> FinishedRun:
    """A task that runs only for its lost result gets its first runs, since new ones would take the name."""
    index, call, name = job_log_of(session).new_index(), runner.running, spec.name
    if not name:
        check_read(session, list(map(with_fixed_files, spec.plans.values())))
        return session.run(coordinate(session, TrainCall(index), spec))
    if not call or call.role != "task":
        return _train(session, fn, spec, index)
    recalled = _ask(call, b"")
    after = len(_finished(recalled.present, name))
    ended = [each.run for each in _finished(recalled.earlier, name) if each.after == after]
    _returned.pop(name, None)
    if ended and recalled.had_finished:
        _returned[name] = call, ended[-1]
        finished = session.run(coordinate(session, TrainCall(index, ended[-1]), spec))
    else:
        finished = _train(session, fn, spec, index)
    _ask(call, pickle.dumps(_Finished(name, after, finished.artifact.owner)))
    return finished


def returned_run(name: str) -> str | None:
    """What the name means in the running task, if its `train` has returned such a run."""
    call, run = _returned.get(name, (None, None))
    return run if call is runner.running else None


def _train(session: Session, fn: Callable[..., object], spec: TrainSpec, index: int) -> FinishedRun:
    assert spec.name
    plans = {name: with_fixed_files(plan) for name, plan in spec.plans.items()}
    check_read(session, plans.values())
    form = form_of(spec, plans)
    token, rows = f"{os.getpid()} {index}", f"{parts_of(fn).code} {form.exact}"
    call_in_session(None, _begin, token, spec.name, present_asker(), rows, digest_of([fn, rows]))

    def watch(coordinator: Coordinator) -> None:
        async def confirm(_: object) -> None:
            """The run is noted before it takes a step."""
            await asyncio.to_thread(call_in_session, None, _note, token, coordinator.run_id, "open")

        coordinator.confirm = confirm

    try:
        finished = session.run(coordinate(session, TrainCall(index), spec, watch))
    except Error:
        call_in_session(None, _note, token, "", "failed")
        raise
    call_in_session(None, _note, token, finished.artifact.owner, "finished")
    return finished


def _finished(found: list[bytes], name: str) -> list[_Finished]:
    return [note for note in map(pickle.loads, found) if type(note) is _Finished and note.name == name]


def _ask(call: TaskSpec, note: bytes) -> Recalled:
    [answer] = worker_client().ask(NoteForReruns(0, call.id, note))
    assert answer
    recalled: Recalled = pickle.loads(answer.data)
    return recalled


# In the program.


def _begin(token: str, name: str, asker: Asker, rows: str, values: str) -> None:
    """A task's run is trained again in its place, since nothing watches what a task has read."""
    names = names_of(job_log_of(answering_session.get()))
    with names.lock:
        if token in _entries:
            return
        entry, line = names.entry_for(name, asker), names.timeline(name)
        entry.state, entry.rows, entry.values = "open", rows, values
        try:
            _join(line, entry)
        except ResumeError:
            if not job_log_of(answering_session.get()).is_kept:
                line.keep_lost()
            raise
        _entries[token] = entry


def _join(line: Timeline, entry: Entry) -> None:
    rows, values = entry.rows, entry.values
    old = line.counterpart(entry)
    if old and old.state == "finished":
        is_round = old.keys or old.round.values or (old.worker and old.worker.round.values)
        may_be_edit = old.at < last_end() and old.rows.split()[-1:] == rows.split()[-1:]
        is_same = old.values == values or may_be_edit or (old.task and old.rows == rows)
        if not (old.is_sure and (is_round or is_same)):
            if line.is_read:
                raise may_follow_error(old)
            old = None
    entry.slot = old.slot if old else entry.slot
    line.begin(entry, old)


def _note(token: str, run: str, state: State) -> None:
    log = job_log_of(answering_session.get())
    if entry := _entries.get(token):
        entry.run, entry.state = run or entry.run, state
        if state == "open":
            names_of(log).note(entry)
        else:
            log.has_begun_run = True
            names_of(log).end(_entries.pop(token))
