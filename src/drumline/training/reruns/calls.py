"""Finds the run that an earlier attempt of a submitted program began for the same `train` call."""

import itertools
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial

from msgspec import structs

from drumline.data.reruns import side_files
from drumline.data.reruns.description import times_follow
from drumline.data.reruns.queries import QueriesNote, queries_of, with_fixed_files, with_settings
from drumline.data.reruns.write_history import write_history_of
from drumline.errors import Error, ResumeError
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.reruns.call_log import CallLog, call_log_of, is_main_thread
from drumline.runtime.session import Session
from drumline.training.driver.coordinator import Coordinator, FinishedRun, OtherRunError
from drumline.training.driver.inputs import Inputs
from drumline.training.driver.old_runs import naming_misread_file
from drumline.training.driver.run_state import TrainCall, TrainSpec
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
from drumline.training.reruns.notes import TrainNote, note_of
from drumline.training.reruns.trials import FirstStepsNote, repeat_end, repeat_first_steps

MOST_TRIED = 4  # Of the runs of equal calls, since each try starts a gang.


def run_call(session: Session, fn: Callable[..., object], spec: TrainSpec) -> FinishedRun:
    """Go on with this call's run if an earlier attempt began it, and otherwise begin one."""
    log = call_log_of(session)
    if log.is_kept:
        return _Call(log, fn, spec).run()
    return session.run(_coordinate(session, TrainCall(log.new_index()), spec))


@dataclass(frozen=True)
class _Form:
    """The call on one listing of its files, and with one reading of its times."""

    spec: TrainSpec
    note: TrainNote


@dataclass(frozen=True)
class _Match:
    call: LoggedCall
    old: TrainNote | None  # Releases 0.1.0 and 0.2.0 kept no notes.
    spec: TrainSpec
    differs: str = ""  # What is not as it was, and must be shown not to matter.


class _NotShownError(OtherRunError):
    def __init__(self, verdict: Differs | NotCompared) -> None:
        self.verdict = verdict


class _OtherStepsError(Error):
    """Fails a run that had already gone on."""

    def __init__(self, verdict: Differs) -> None:
        super().__init__("its program was started again, with another value that changes its steps")
        self.verdict = verdict


class _Call:
    def __init__(self, log: CallLog, fn: Callable[..., object], spec: TrainSpec) -> None:
        self._log, self._name, self._queries = log, spec.name, queries_of(log)
        self._forms: list[_Form] = []
        choices = [
            [*self._queries.earlier_forms(each), with_fixed_files(each)] for each in spec.plans.values()
        ]
        for chosen in itertools.product(*choices):
            plans = dict(zip(spec.plans, chosen, strict=True))
            note, self._texts = note_of(log, fn, spec, plans)
            self._forms.append(_Form(replace(spec, plans=plans), note))
        self._present = self._forms[-1]
        write_history_of(log).check_read(self._present.spec.plans.values())
        self._reason = ""  # Why it does not go on with the run that has its name.
        self._replaces: int | None = None
        self._doubtful_file = ""  # An earlier attempt changed it after a run that read it had ended.

    def run(self) -> FinishedRun:
        log, last_run = self._log, self._log.last_run.get(self._name or "", -1)
        for match in self._matches():
            if log.claim(match.call.index):
                try:
                    return self._go_on(match)
                except _NotShownError as error:
                    log.release(match.call, last_run)
                    self._reject(match, error.verdict)
                except _OtherStepsError as error:
                    self._reject(match, error.verdict)
        return self._begin()

    def _matches(self) -> Iterator[_Match]:
        """The earlier runs that this call may be, surest first."""
        log, now = self._log, self._present.note
        notes = {call.index: note for call, note in log.notes(TrainNote) if note.keys == now.keys}
        named = [call for call in log.earlier if call.run and call.name == self._name]
        runs = [(call, notes[call.index]) for call in named if call.index in notes]
        replaced = {old.replaces for _, old in runs}
        on_data = [
            (call, old, form)
            for call, old in runs
            if old.code == now.code and not (call.state == "failed" and call.index in replaced)
            if (form := self._form_for(call, old))
        ]
        equal = [each for each in on_data if each[2].note.has_values_of(each[1])]
        others = [each for each in on_data if each not in equal and log.is_unclaimed(each[0].index)]
        equal = [each for each in equal if self._has_files_of(*each[:2])]
        # Equal calls may differ in what no note shows, such as a table that the function reads.
        unseen = "something that its function reads" if len(equal) > 1 else ""
        equal = [each for each in equal if log.is_unclaimed(each[0].index)]
        for call, old, form in sorted(equal, key=lambda each: each[0].state != "open")[:MOST_TRIED]:
            yield _Match(call, old, form.spec, unseen)
        for call, old, form in others[::-1][:MOST_TRIED]:
            is_owner = self._is_owner(call, runs) and self._has_files_of(call, old)
            if is_owner or (call.state == "open" and _may_have_moved(old, form.note)):
                yield _Match(call, old, form.spec, "" if form.spec.resume else form.note.changes_since(old))
        yield from self._unchecked_matches(runs)
        yield from (_Match(call, None, self._present.spec) for call in named if call.note is None)

    def _is_owner(self, call: LoggedCall, runs: list[tuple[LoggedCall, TrainNote]]) -> bool:
        """Whether it is the one run for which the job has used this name, apart from any that it replaced."""
        if self._name is None or self._log.last_run.get(self._name, -1) >= self._log.first_index:
            return False
        owners = {each.index for each, _ in runs} - {old.replaces for _, old in runs}
        return owners == {call.index} and call.state != "failed"

    def _unchecked_matches(self, runs: list[tuple[LoggedCall, TrainNote]]) -> Iterator[_Match]:
        """The controller compares the data of these, and the check of repeated steps their function."""
        spec, now = self._present.spec, self._present.note
        for call, old in runs:
            if call.state != "open":
                continue
            is_alike = _may_have_moved(old, now) and (self._name or old.unstable == now.unstable)
            if not old.data and is_alike:  # Release 0.3.0 began it.
                plans = with_settings(list(spec.plans.values()), old.kept.settings)
                yield _Match(call, old, replace(spec, plans=dict(zip(spec.plans, plans, strict=True))))
            elif spec.resume:  # It asks for the run of that name, whatever its function.
                yield _Match(call, old, (self._form_for(call, old) or self._present).spec)

    def _form_for(self, call: LoggedCall, old: TrainNote) -> _Form | None:
        """An unfinished run may go on from another machine's copy of its files."""
        forms = (form for form in self._forms if form.note.has_data_of(old))
        return next(
            (form for form in forms if call.state == "open" or form.note.versions == old.versions), None
        )

    def _has_files_of(self, call: LoggedCall, old: TrainNote) -> bool:
        """Whether the files that an ended run's function read are as they were."""
        if call.state == "open":
            return True
        started_at = self._present.note.interval.start
        for path, changed_at in side_files.changes(old.files | old.named_files).items():
            if not old.ended_at <= changed_at < started_at:
                self._reason = f"{path} has changed"
                return False
            if path in old.files:
                self._doubtful_file = path
                return False
        return True

    async def _confirm(self, match: _Match, inputs: Inputs | None = None) -> None:
        """Repeat what can be repeated without touching the run."""
        log, call, spec = self._log, match.call, match.spec
        first = {note.run: note for _, note in log.notes(FirstStepsNote)}.get(call.index)
        verdict = await repeat_first_steps(log.session, spec, first, inputs)
        if isinstance(verdict, Same) and call.run and call.state == "finished":
            verdict = await repeat_end(log.session, spec, call.run)
        if not isinstance(verdict, Same):
            raise _NotShownError(verdict)

    def _reject(self, match: _Match, verdict: Differs | NotCompared) -> None:
        if isinstance(verdict, Differs):
            outcome = f"that changes {some_of(verdict.names)}"
        else:
            outcome = f"that cannot be shown not to matter: {verdict.reason}"
        self._reason = f"{match.differs} is not the same, and {outcome}. dl.once keeps a value for the job"
        self._replaces = match.call.index

    def _go_on(self, match: _Match) -> FinishedRun:
        call, old, session = match.call, match.old, self._log.session
        if old is None:
            return session.run(_coordinate(session, TrainCall(call.index), match.spec))
        if call.state == "open":
            return self._train(call.index, old, match.spec, match if match.differs else None)
        if match.differs:
            session.run(self._confirm(match))
        if not old.ended_at:
            self._note_end(call.index, old, set(), time.time())
        return session.run(_coordinate(session, TrainCall(call.index, ended_run=call.run), match.spec))

    def _begin(self) -> FinishedRun:
        log, name, spec = self._log, self._name, self._present.spec
        if self._doubtful_file:
            raise ResumeError(
                f"the program was started again, and {self._doubtful_file} has changed since a run that read "
                "it ended. It may hold that run's result, or the input of a new run. Put the call to train "
                "and the code that changes the file in a call of dl.once"
            )
        if folder := write_history_of(log).misread_folder:
            raise ResumeError(
                f"the program was started again, and has read {folder} above the write that had replaced it. "
                "Its call to train now differs. Put that query in a call of dl.once"
            )
        if is_main_thread():
            loads_of(log).check_new_run(name)
        if name and (
            self._reason or any(call.state == "open" and call.name == name for call in log.unclaimed)
        ):
            reason = self._reason or "its code, data or options are not the same, or it shares its name"
            log.session.print(
                "stderr", f"drumline: run {name} starts anew after the restart, because {reason}"
            )
        log.has_begun_run = True
        for plan in spec.plans.values():
            self._queries.remember(plan)
        kept_at, index = log.new_index(), log.new_index()
        if name:
            log.last_run[name] = index
        note = structs.replace(self._present.note, replaces=self._replaces)
        if (kept := self._queries.note_for(index)).queries:
            log.note(kept_at, kept)
        log.note(index, note)
        finished = self._train(index, note, spec)
        if kept.queries:
            log.note(kept_at, QueriesNote(index))  # Or a long sweep would fill the controller.
        return finished

    def _train(
        self, index: int, note: TrainNote, spec: TrainSpec, doubted: _Match | None = None
    ) -> FinishedRun:
        """Its end is noted on the way out, before the program can act on it."""
        session, opened, began = self._log.session, set[str](), time.time()
        steps_at, steps = self._log.new_index(), list[StepRecord]()

        def note_first_step(record: StepRecord, workers: int) -> None:
            """It is sent at once, and so reaches the controller ahead of any checkpoint of that step."""
            if record.position.step <= min(SUMMARISED_STEPS, len(steps) + 1):
                steps[record.position.step - 1 :] = [record]
                self._log.note_soon(steps_at, FirstStepsNote(index, workers, steps))

        def watch(coordinator: Coordinator) -> None:
            coordinator.check.on_record = note_first_step
            if doubted:
                coordinator.confirm = partial(self._confirm, doubted)
                coordinator.check.on_verdict = _stop_if_it_differs

        try:
            return session.run(_coordinate(session, TrainCall(index, files_read=opened), spec, watch))
        finally:
            self._note_end(index, note, opened, began)

    def _note_end(self, index: int, note: TrainNote, opened: set[str], began: float) -> None:
        files = side_files.digests_of(opened, began)
        named = side_files.digests_of(side_files.named_by(self._texts) - opened, began)
        self._log.note(index, structs.replace(note, files=files, named_files=named, ended_at=time.time()))


def _may_have_moved(old: TrainNote, new: TrainNote) -> bool:
    """Whether two calls differ only in readings of the clock, actors, refs and trainable parameters."""
    return old.digest == new.digest and times_follow(old, new, old.on_main_thread and new.on_main_thread)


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
    async with naming_misread_file(spec.plans.get("data")):
        return await coordinator.run()
