"""Makes a `train` call, which in a submitted program may go on with an earlier attempt's run."""

import math
import os
import time
from collections.abc import Callable, Sequence
from dataclasses import replace

from msgspec import structs

from drumline.data.reruns import side_files
from drumline.data.reruns.answers import check_read
from drumline.data.reruns.description import have_functions
from drumline.data.reruns.later_rounds import doubt_about, later_rounds
from drumline.data.reruns.queries import QueriesNote, queries_of
from drumline.errors import Error, GangFailedError, ResumeError, TaskError
from drumline.protocol.backup_messages import AwaitBackup
from drumline.protocol.call_messages import RUN_ID
from drumline.protocol.control_messages import GetRun
from drumline.runtime.context import in_worker
from drumline.runtime.reruns.job_log import JobLog, is_main_thread, job_log_of
from drumline.runtime.reruns.retries import doubts_at_end
from drumline.runtime.reruns.stages import note_worker_run, stages_of
from drumline.runtime.session import Session
from drumline.runtime.session_calls import call_in_session
from drumline.runtime.tasks import runner
from drumline.runtime.tasks.notes import place_of
from drumline.training.driver.coordinator import Coordinator, FinishedRun, OtherRunError
from drumline.training.driver.inputs import Inputs
from drumline.training.driver.old_runs import naming_misread_file
from drumline.training.driver.run_state import TrainCall, TrainSpec
from drumline.training.member.own_results import own_result_error
from drumline.training.messages import InitialState
from drumline.training.repeats import (
    SUMMARISED_STEPS,
    Differs,
    NotCompared,
    Same,
    StepRecord,
    Verdict,
    some_of,
)
from drumline.training.reruns.loads import loads_of
from drumline.training.reruns.matches import Doubt, Match, Matcher
from drumline.training.reruns.notes import TrainNote
from drumline.training.reruns.task_runs import train_in_task
from drumline.training.reruns.trials import FirstStepsNote, repeat_end, repeat_first_steps
from drumline.training.reruns.uses import UsesWatch, uses_of
from drumline.training.reruns.warm_tasks import ReadStart, WarmRun


def run_call(
    session: Session, fn: Callable[..., object], spec: TrainSpec, read_start: ReadStart
) -> FinishedRun:
    """Go on with this call's run if an earlier attempt began it, and otherwise begin one."""
    log = job_log_of(session)
    if log.is_kept:
        return _Call(log, fn, spec).run()
    _check_name(spec)

    def train(ended_run: str | None) -> FinishedRun:
        call, task = TrainCall(log.new_index(), ended_run), runner.running
        # A gang repeats its steps by rules of its own.
        if task and isinstance(spec.initial, InitialState) and not (ended_run or place_of(task)):
            warm = WarmRun(task, fn, spec, read_start)
            finished = session.run(_coordinate(session, call, warm.spec, warm.watch))
        else:
            finished = session.run(_coordinate(session, call, spec))
        if spec.name and in_worker() and not ended_run:
            call_in_session(None, note_worker_run, spec.name, finished.artifact.owner)
        elif spec.name:
            log.returned[spec.name] = finished.artifact.owner
        return finished

    if spec.name and (call := runner.running) and call.role == "task":
        return train_in_task(call, spec.name, train)
    return train(None)


def _check_name(spec: TrainSpec) -> None:
    """Of a new run. Earlier releases allowed any name."""
    if spec.name and RUN_ID.fullmatch(spec.name) and not spec.resume:
        raise ValueError(
            f"the name {spec.name!r} looks like a run's id. Use another, such as 'run-{spec.name}'"
        )


class _NotShownError(OtherRunError):
    def __init__(self, verdict: Differs | NotCompared, what: str = "") -> None:
        self.verdict, self.what = verdict, what


class _OtherStepsError(Error):
    """Fails a run that had already gone on."""

    def __init__(self, verdict: Differs) -> None:
        super().__init__("its program was started again, with another value that changes its steps")
        self.verdict = verdict


class _Call:
    def __init__(self, log: JobLog, fn: Callable[..., object], spec: TrainSpec) -> None:
        self._log, self._name, self._queries = log, spec.name, queries_of(log)
        self._matcher = Matcher(log, fn, spec)
        self._evidence = self._matcher.evidence
        self._reason = ""  # Why it does not go on with the run that has its name.
        self._replaces: int | None = None

    def run(self) -> FinishedRun:
        log = self._log
        log.queries_begun += 1
        finished = self._run()
        if name := self._name:
            log.trained_by_workers.discard(name)
            doubts_at_end[name] = lambda: self._doubt_at_end(name)
        return finished

    def _doubt_at_end(self, name: str) -> str:
        """An equal run that was replaced for a doubt may have had later rounds, which the program skips."""
        log, now = self._log, self._matcher.present.note
        equal = {call.index for call, old in log.notes(TrainNote) if now.has_values_of(old)}
        replaced = later_rounds(log, name, self._replaces) if self._replaces in equal else []
        return doubt_about(name, later_rounds(log, name) or replaced)

    def _run(self) -> FinishedRun:
        log = self._log
        for match in self._matcher.matches():
            if log.claim(match.call.index):
                try:
                    return self._go_on(match)
                except _NotShownError as error:
                    log.release(match.call)
                    if error.what:  # The run has finished, but lacks a file.
                        match = replace(match, differs=error.what, is_only_run=False)
                    self._reject(match, error.verdict)
                except _OtherStepsError as error:
                    self._reject(match, error.verdict)
        return self._begin()

    async def _confirm(self, match: Match, inputs: Inputs | None = None) -> None:
        """Repeat what can be repeated without touching the run."""
        log, call, spec = self._log, match.call, match.spec
        if match.old and (reason := self._evidence.reason_to_doubt(call, match.old)):
            raise _NotShownError(NotCompared(reason))
        first = {note.run: note for _, note in log.notes(FirstStepsNote)}.get(call.index)
        verdict = await repeat_first_steps(log.session, spec, first, inputs)
        if not (isinstance(verdict, NotCompared) and match.doubt in (Doubt.ROUND, Doubt.FRESH_NAMES)):
            _require_same(verdict)

    def _confirm_end(self, match: Match, old: TrainNote) -> None:
        """The code below a finished run's loop also writes again any files of its own that are gone."""
        session, began = self._log.session, time.time() - side_files.CLOCK_LAG_S
        if match.call.run and (match.doubt not in (None, Doubt.ROUND) or side_files.changes(old.outputs)):
            for path, index in self._evidence.written_later(match.call, old).items():
                stages_of(self._log).set_aside(path, index)
            verdict = session.run(repeat_end(session, match.spec, match.call.run))
            if lost := side_files.missing_outputs(old.outputs, began):
                raise _NotShownError(NotCompared("the code below the loop does not write it again"), lost[0])
            _require_same(verdict)

    def _reject(self, match: Match, verdict: Differs | NotCompared) -> None:
        if isinstance(verdict, Differs):
            outcome = f"that changes {some_of(verdict.names)}"
        else:
            outcome = f"that cannot be shown not to matter: {verdict.reason}"
        what = match.differs or "a file that it wrote"
        is_unedited = match.is_only_run and match.old and not match.old.precedes_retry
        if is_unedited and match.call.state == "open" and self._has_checkpoint(match.call.run or ""):
            raise ResumeError(
                f"the program was started again, and cannot go on with run {self._name!r}: {what} is not the "
                f"same, and {outcome}. The checkpoint is kept. Keep the value for the job, as in "
                'dl.once("key", make_value), or pass resume=True to go on with the new one'
            ) from None
        self._reason = f"{what} is not the same, and {outcome}. dl.once keeps a value for the job"
        self._replaces = match.call.index

    def _has_checkpoint(self, run: str) -> bool:
        session = self._log.session
        return session.run(session.leader.call(GetRun(run))).saved is not None

    def _go_on(self, match: Match) -> FinishedRun:
        call, old, session = match.call, match.old, self._log.session
        if old is None:
            return session.run(_coordinate(session, TrainCall(call.index), match.spec))
        if call.state == "open":
            return self._train(call.index, old, match.spec, match)
        if match.differs:
            session.run(self._confirm(match))
        (stages := stages_of(self._log)).put_back(call.index)
        if call.state == "finished":
            self._confirm_end(match, old)
        self._replaces = old.replaces
        if self._name and call.run and call.state == "finished":
            stages.come_to(self._name, call.index, self._matcher.present.note.after or 0)
            is_gone_back_to = old.precedes_retry and not self._has_later_stage(self._name, call.index)
            if is_gone_back_to or self._name in stages.overtaken:
                stages.give_name(self._name, call.run)
        if not old.ended_at:
            self._note_end(call.index, old, None, time.time())
        elif old.precedes_retry:
            self._log.note(call.index, self._taken_over(old))
        return session.run(_coordinate(session, TrainCall(call.index, ended_run=call.run), match.spec))

    def _has_later_stage(self, name: str, index: int) -> bool:
        """An unfinished one stays the newest too, since `resume=True` and the backup go by that."""
        log = self._log
        unfinished = (
            note.after in (index, None) and call.index > index and log.is_unclaimed(call.index)
            for call, note in log.notes(TrainNote)
            if call.name == name and call.state != "finished"
        )
        return any(unfinished) or bool(later_rounds(log, name))

    def _taken_over(self, old: TrainNote) -> TrainNote:
        """From here on, a change is this retry's own and no edit."""
        return structs.replace(old, retried_at=time.time(), variables=self._matcher.present.note.variables)

    def _check_new_run(self) -> None:
        """Refuse one that may start from what an earlier attempt has changed, and say why it is needed."""
        log, name, evidence, present = self._log, self._name, self._evidence, self._matcher.present
        if evidence.doubtful_file:
            raise ResumeError(
                f"the program was started again, and {evidence.doubtful_file} has changed since a run that "
                "read it ended. It may hold that run's result, or the input of a new run. Put the call to "
                "train and the code that changes the file in a call of dl.once"
            )
        if path := evidence.result_in_input(name):
            raise own_result_error(path)
        check_read(log.session, present.spec.plans.values())
        if is_main_thread():
            loads_of(log).check_new_run(name, present.note)
        reason = self._reason or (evidence.changed_file and f"{evidence.changed_file} has changed")
        rounds = {
            call.index for call, old in log.notes(TrainNote) if name and present.note.is_in_round_of(old)
        }
        left = (call for call in log.unclaimed if call.name == name)
        if not reason and any(call.state == "open" or call.index in rounds for call in left):
            reason = "its code, data or options are not the same, or several runs have its name"
        if reason and not present.spec.resume:
            run = f"run {name}" if name else "a run with no name"
            log.session.print("stderr", f"drumline: {run} starts anew after the restart, because {reason}")

    def _begin(self) -> FinishedRun:
        if self._log.nonce:  # A job of release 0.4.0 may be half way through such names.
            _check_name(self._matcher.present.spec)
        self._check_new_run()
        log, name, spec = self._log, self._name, self._matcher.present.spec
        log.has_begun_run = True
        for plan in spec.plans.values():
            self._queries.remember(plan)
        kept_at, index = log.new_index(), log.new_index()
        log.unfinished.add(index)
        if name:
            log.come_to(name, index)
        named = side_files.digests_of(side_files.named_by(self._evidence.texts), time.time())
        note = structs.replace(self._matcher.present.note, named_files=named, replaces=self._replaces)
        if (kept := self._queries.note_for(index)).queries:
            log.note(kept_at, kept)
        log.note(index, note)
        finished = self._train(index, note, spec)
        if kept.queries:
            log.note(kept_at, QueriesNote(index))  # Or a long sweep would fill the controller.
        return finished

    def _train(self, index: int, note: TrainNote, spec: TrainSpec, match: Match | None = None) -> FinishedRun:
        """Its end is noted on the way out, before the program can act on it."""
        session, began = self._log.session, time.time()
        if self._name and self._evidence.edited_call_loaded(self._name):
            loads_of(self._log).edited_calls.add(index)
        used = UsesWatch(self._log, index, have_functions(spec.plans.values()))
        steps_at, steps = self._log.new_index(), list[StepRecord]()

        def note_first_step(record: StepRecord, workers: int) -> None:
            """It is sent at once, and so reaches the controller ahead of any checkpoint of that step."""
            if record.position.step <= min(SUMMARISED_STEPS, len(steps) + 1):
                steps[record.position.step - 1 :] = [record]
                self._log.note_soon(steps_at, FirstStepsNote(index, workers, steps))

        async def confirm(inputs: Inputs) -> None:
            nonlocal note
            if match and match.differs:
                await self._confirm(match, inputs)
            stages_of(self._log).put_back(index)
            used.start()
            if note.precedes_retry:
                self._log.note_soon(index, note := structs.replace(self._taken_over(note), ended_at=0))

        def watch(coordinator: Coordinator) -> None:
            coordinator.check.on_record = note_first_step
            coordinator.confirm = confirm
            if match and match.differs:
                coordinator.check.on_verdict = _stop_if_it_differs

        try:
            with used:
                call = TrainCall(
                    index, files_used=used.reports, forerunner=self._evidence.forerunner(self._name)
                )
                finished = session.run(_coordinate(session, call, spec, watch))
        except Error:
            self._note_end(index, note, used, began)
            raise
        self._log.finished[index] = finished.artifact.owner
        outputs = side_files.at_named_places(self._evidence.texts, used.cleared)
        lost = [path for path in outputs if not (os.path.exists(path) or note.has_fresh_name_in([path]))]
        if used.read & used.written:  # A new run would start from this one's result.
            lost = []
        self._note_end(index, note, used, began, lost)
        if lost:
            raise _NotShownError(NotCompared("the steps that were left did not write it again"), lost[0])
        return finished

    def _note_end(
        self, index: int, note: TrainNote, used: UsesWatch | None, began: float, lost: Sequence[str] = ()
    ) -> None:
        self._log.unfinished.discard(index)
        texts, now = self._evidence.texts, self._matcher.present.note
        if used:
            read, written, also_read = used.read, used.written - used.read, used.read_for_it
        else:  # The attempt that saw the run's end was lost before it had noted that.
            uses = uses_of(self._log, index)[1]
            read, written, also_read = set(), set(), set(uses.files if uses else ())
        replaced, results = (read & used.written, used.results) if used else (set(), set())
        if side_files.UNSEEN in read:  # A child or a native library may have written them.
            changed = {path for path in read if side_files.have_changed([path], began)}
            replaced, results = replaced | changed, results | (changed - used.written if used else set())
        results = (results & read).union(side_files.at_named_places(texts, results))
        named = side_files.named_by(texts) - read
        outputs = side_files.outputs_of(texts, written, named, began)
        outputs |= dict.fromkeys(lost, side_files.ANY_CONTENT)
        ended = structs.replace(
            note,
            files=side_files.digests_of(read, began),
            named_files=side_files.digests_of(named | (also_read - read), began),
            outputs={path: each for path, each in outputs.items() if not now.has_fresh_name_in([path])},
            ended_at=time.time(),
            replaced=side_files.digests_of(filter(os.path.isfile, replaced), math.inf),
            results=side_files.digests_of(filter(os.path.isfile, results), math.inf),
            spares_input=bool(used and not used.written and not outputs),
        )
        self._log.note(index, ended)


def _require_same(verdict: Verdict) -> None:
    if not isinstance(verdict, Same):
        raise _NotShownError(verdict)


def _stop_if_it_differs(verdict: Verdict) -> None:
    """Hears of the steps after the checkpoint. The first steps have been shown to be the same."""
    if isinstance(verdict, Differs):
        raise _OtherStepsError(verdict)


async def _coordinate(
    session: Session, call: TrainCall, spec: TrainSpec, watch: Callable[[Coordinator], None] | None = None
) -> FinishedRun:
    coordinator = Coordinator(session, call, spec)
    if watch:
        watch(coordinator)

    async def wait_for_backup() -> None:
        if spec.name:
            with session.waiting_for("the backup to hold the last checkpoint"):
                await session.leader.call(AwaitBackup(session.caller.job, call.index))

    try:
        async with naming_misread_file(spec.plans.get("data")):
            finished = await coordinator.run()
    except (TaskError, GangFailedError):  # The program may catch it, and finish.
        await wait_for_backup()
        raise
    await wait_for_backup()
    return finished
