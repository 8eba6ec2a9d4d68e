"""Keeps a task or actor that runs again from taking its own result for its `init_from`.

Each run that a worker starts from another is noted with the call that began it. So the notes say whether
the run that a name now gives stems from an earlier try of this very call.
"""

import asyncio
import functools
import os
import pickle
import sys
import threading
from collections.abc import Callable
from dataclasses import replace
from types import FrameType
from typing import NamedTuple

from msgspec import Struct, structs

from drumline.data.reruns.description import describe, digest_of, input_digests, request_form
from drumline.data.reruns.queries import with_fixed_files
from drumline.data.reruns.rounds import Round, round_at
from drumline.errors import Error, ResumeError
from drumline.runtime.context import current_worker
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.session_calls import answering_session, call_in_session
from drumline.runtime.tasks.messages import TaskSpec
from drumline.runtime.tasks.notes import scope_of
from drumline.training.driver.coordinator import Coordinator
from drumline.training.driver.run_state import TrainSpec
from drumline.training.messages import InitialState
from drumline.training.reruns.loads import calling_place
from drumline.training.reruns.notes import TrainNote
from drumline.training.reruns.task_runs import ask

ReadStart = Callable[[str], InitialState | Error]


class Place(Struct, frozen=True):
    lines: str
    in_round: Round


class WarmRunNote(Struct, frozen=True, tag="warm run 1"):
    """A worker's call of `train` with `init_from`."""

    run: str
    start: str
    state: str  # A digest of what it started from, since ids repeat between private clusters.
    call: str  # A digest of its function, rows and options.
    rows: str  # Of its rows alone, or "" if it has none.
    scope: str  # See `scope_of`. It is empty outside `once`.
    task: int
    process: str
    in_task: Place
    in_program: Place | None = None  # Where the program was waiting.


class _Began(NamedTuple):
    run: str


class _Forebear(NamedTuple):
    note: WarmRunNote
    is_of_earlier_attempt: bool


class WarmRun:
    """In a worker. Its `spec` has the start to train from."""

    def __init__(self, task: TaskSpec, fn: object, spec: TrainSpec, read_start: ReadStart) -> None:
        assert isinstance(spec.initial, InitialState)
        self._task, self.spec = task, spec
        plans = {name: with_fixed_files(plan) for name, plan in spec.plans.items()}
        rows = [{name: request_form(plan) for name, plan in plans.items()}, input_digests(plans.values())[0]]
        note = WarmRunNote(
            "",
            spec.initial.run,
            _digest_of_state(spec.initial),
            digest_of(list(describe([fn, rows, spec.name, spec.workers, str(spec.seed), spec.shuffle])[:3])),
            digest_of([rows, spec.name]) if plans else "",
            task.scope,
            task.id,
            f"{current_worker().node.id} {os.getpid()}",
            _place_at(sys._getframe()),
        )
        self._note, forebears = call_in_session(None, _look_up, note)
        if first := self._earlier_try(forebears):
            start = read_start(first.start)
            if isinstance(start, Error) or _digest_of_state(start) != first.state:
                raise ResumeError(
                    f"a task would train on top of run {first.run}, which is its own result, and its first "
                    f"start, {first.start}, cannot be read. Leave that call of train out"
                )
            self.spec = replace(spec, initial=start)
            self._note = structs.replace(self._note, start=first.start, state=first.state)

    def watch(self, coordinator: Coordinator) -> None:
        """The run is noted before it takes a step."""

        async def confirm(_: object) -> None:
            await asyncio.to_thread(self._tell, coordinator.run_id)

        coordinator.confirm = confirm

    def _tell(self, run: str) -> None:
        call_in_session(None, _keep, structs.replace(self._note, run=run))
        ask(self._task, pickle.dumps(_Began(run)))

    def _earlier_try(self, forebears: list[_Forebear]) -> WarmRunNote | None:
        """The run that this very call began before. Refuses if there may be one."""
        now, task = self._note, self._task
        lost = {each.run for each in map(pickle.loads, ask(task, b"").earlier) if type(each) is _Began}
        sure, doubtful = list[WarmRunNote](), list[WarmRunNote]()
        is_built_on = False  # By work that will not be done again.
        for old, is_of_earlier_attempt in forebears:
            is_same_task = not is_of_earlier_attempt and old.task == now.task
            is_built_again = is_same_task and task.role == "constructor" and old.process != now.process
            if not (is_of_earlier_attempt or is_built_again or old.run in lost):
                is_built_on = True
                continue
            places = [(old.in_task, now.in_task)]
            if is_of_earlier_attempt and old.in_program and now.in_program:
                places.append((old.in_program, now.in_program))
                # Across attempts only a key says so, and no loop of a task's calling task is seen.
                is_same_task = bool(old.scope) and not task.depth
            if old.scope not in ("", now.scope) or any(was.in_round != at.in_round for was, at in places):
                continue
            is_in_place = all(was == at and at.in_round.is_named for was, at in places)
            if old.call == now.call and is_in_place and is_same_task and not is_built_on:
                sure.append(old)
            elif old.call == now.call or (is_in_place and now.rows and old.rows == now.rows):
                doubtful.append(old)
        if len(sure) == 1:
            return sure[0]
        if suspects := sure or doubtful:
            runs = [each.note.run for each in forebears]
            raise ResumeError(
                f"a task or actor has run again, and would train on top of run {suspects[-1].run}, which may "
                "be its own result. Nothing was trained. If it is, run `drumline checkpoints delete "
                f"{' '.join(runs[: runs.index(suspects[-1].run) + 1])}` and retry. From the next job on, "
                'call train in the program, or give the task a key, as in dl.once(f"tune {day}", lambda: '
                "dl.get(tune.remote(day))), and each of its rounds a `for` variable"
            )
        return None


def _digest_of_state(state: InitialState) -> str:
    return digest_of({name: list(packed.digests()) for name, packed in state.tracked.items()})


def _place_at(frame: FrameType | None) -> Place:
    return Place(calling_place(frame), round_at(frame, stops_at_keys=True))


# In the program.


@functools.cache
def _present_runs(log: JobLog) -> dict[str, WarmRunNote]:
    return {}


def _look_up(note: WarmRunNote) -> tuple[WarmRunNote, list[_Forebear]]:
    """Completes it. With the runs that its start stems from, newest first."""
    log = job_log_of(answering_session.get())
    if log.is_kept:
        place = _place_at(sys._current_frames().get(threading.main_thread().ident or 0))
        note = structs.replace(note, in_program=place, scope="" if note.scope == scope_of(()) else note.scope)
    runs = {old.run: _Forebear(old, True) for _, old in log.notes(WarmRunNote)}
    runs |= {run: _Forebear(each, False) for run, each in dict(_present_runs(log)).items()}
    starts = {call.run: old.start for call, old in log.notes(TrainNote) if call.run}
    starts |= {run: each.start for run, (each, _) in runs.items()}
    found, run = [], note.start
    while run in starts:
        found += [runs[run]] if run in runs else []
        run = starts.pop(run)
    return note, found


def _keep(note: WarmRunNote) -> None:
    log = job_log_of(answering_session.get())
    if log.is_kept:
        log.note(log.new_index(), note)
    _present_runs(log)[note.run] = note
