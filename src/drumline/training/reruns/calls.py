"""Finds the run that an earlier attempt of a submitted program began for the same `train` call."""

import itertools
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from msgspec import structs

from drumline.data.reruns import side_files
from drumline.data.reruns.description import times_follow
from drumline.data.reruns.queries import QueriesNote, queries_of, with_fixed_files, with_settings
from drumline.data.reruns.write_history import write_history_of
from drumline.errors import ResumeError
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.reruns.call_log import CallLog, call_log_of, is_main_thread
from drumline.runtime.session import Session
from drumline.training.driver.coordinator import Coordinator, FinishedRun
from drumline.training.driver.old_runs import naming_misread_file
from drumline.training.driver.run_state import TrainCall, TrainSpec
from drumline.training.reruns.loads import loads_of
from drumline.training.reruns.notes import TrainNote, note_of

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
        for match in self._matches():
            if match.differs and (reason := self._why_it_matters(match)):
                self._reason, self._replaces = reason, match.call.index
            elif self._log.claim(match.call.index):
                return self._go_on(match)
        return self._begin()

    def _matches(self) -> Iterator[_Match]:
        """The earlier runs that this call may be, surest first."""
        log, now = self._log, self._present.note
        notes = {call.index: note for call, note in log.notes(TrainNote) if note.keys == now.keys}
        named = [call for call in log.earlier if call.run and call.name == self._name]
        runs = [(call, notes[call.index]) for call in named if call.index in notes]
        on_data = [(call, old, form) for call, old in runs if (form := self._form_for(call, old))]
        on_data = [(call, old, form) for call, old, form in on_data if form.note.code == old.code]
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

    def _why_it_matters(self, match: _Match) -> str:
        return f"{match.differs} is not the same"

    def _go_on(self, match: _Match) -> FinishedRun:
        call, old, session = match.call, match.old, self._log.session
        if old is None:
            return session.run(_coordinate(session, TrainCall(call.index), match.spec))
        if call.state == "open":
            return self._train(call.index, old, match.spec)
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

    def _train(self, index: int, note: TrainNote, spec: TrainSpec) -> FinishedRun:
        """Its end is noted on the way out, before the program can act on it."""
        session, opened, began = self._log.session, set[str](), time.time()
        try:
            return session.run(_coordinate(session, TrainCall(index, files_read=opened), spec))
        finally:
            self._note_end(index, note, opened, began)

    def _note_end(self, index: int, note: TrainNote, opened: set[str], began: float) -> None:
        files = side_files.digests_of(opened, began)
        named = side_files.digests_of(side_files.named_by(self._texts) - opened, began)
        self._log.note(index, structs.replace(note, files=files, named_files=named, ended_at=time.time()))


def _may_have_moved(old: TrainNote, new: TrainNote) -> bool:
    """Whether two calls differ only in readings of the clock, actors, refs and trainable parameters."""
    return old.digest == new.digest and times_follow(old, new, old.on_main_thread and new.on_main_thread)


async def _coordinate(session: Session, call: TrainCall, spec: TrainSpec) -> FinishedRun:
    async with naming_misread_file(spec.plans.get("data")):
        return await Coordinator(session, call, spec).run()
