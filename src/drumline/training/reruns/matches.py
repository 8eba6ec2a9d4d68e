"""The runs of a submitted program's earlier attempts that a `train` call may be."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, replace

from drumline.data.reruns.description import is_same_version
from drumline.data.reruns.queries import queries_of, with_fixed_files
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.reruns.job_log import JobLog
from drumline.training.driver.run_state import TrainSpec
from drumline.training.reruns import upgrades
from drumline.training.reruns.evidence import Evidence
from drumline.training.reruns.notes import TrainNote, note_of

MOST_TRIED = 4  # Of the runs of equal calls, since each try starts a gang.

_Runs = list[tuple[LoggedCall, TrainNote]]


@dataclass(frozen=True)
class Form:
    """The call on one listing of its files, and with one reading of its times."""

    spec: TrainSpec
    note: TrainNote


@dataclass(frozen=True)
class Match:
    call: LoggedCall
    old: TrainNote | None  # Releases 0.1.0 and 0.2.0 kept no notes.
    spec: TrainSpec
    differs: str = ""  # What is not as it was, and must be shown not to matter.


class Matcher:
    """Lists the call's files when it is made."""

    def __init__(self, log: JobLog, fn: object, spec: TrainSpec) -> None:
        self._log, self._name = log, spec.name
        self._forms: list[Form] = []
        choices = [
            [*queries_of(log).earlier_forms(each), with_fixed_files(each)] for each in spec.plans.values()
        ]
        for chosen in itertools.product(*choices):
            plans = dict(zip(spec.plans, chosen, strict=True))
            note, texts = note_of(log, fn, spec, plans)
            self._forms.append(Form(replace(spec, plans=plans), note))
        self.present = self._forms[-1]
        self.evidence = Evidence(log, fn, self.present.note, texts)

    def matches(self) -> Iterator[Match]:
        """The earlier runs that this call may be, surest first."""
        log, now = self._log, self.present.note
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
        equal = [each for each in equal if self.evidence.has_files_of(*each[:2])]
        # Equal calls may differ in what no note shows, such as a table that the function reads.
        unseen = "something that its function reads" if len(equal) > 1 else ""
        equal = [each for each in equal if log.is_unclaimed(each[0].index)]
        for call, old, form in sorted(equal, key=lambda each: each[0].state != "open")[:MOST_TRIED]:
            yield Match(call, old, form.spec, self.evidence.changed_input(call, old) or unseen)
        for call, old, form in others[::-1][:MOST_TRIED]:
            has_moved = call.state == "open" and form.note.may_have_moved_from(old)
            if (has_moved or self._is_owner(call, runs)) and self.evidence.has_files_of(call, old):
                is_asked_for = form.spec.resume and call.state == "open"
                yield Match(call, old, form.spec, "" if is_asked_for else form.note.changes_since(old))
        yield from self._unchecked_matches(named, runs)

    def _is_owner(self, call: LoggedCall, runs: _Runs) -> bool:
        """Whether it is the one run for which the job has used this name, apart from any that it gave up."""
        if self._name is None or self._log.last_run.get(self._name, -1) >= self._log.first_index:
            return False
        newest = max(old.attempt for _, old in runs)
        kept = {each.index for each, old in runs if each.state != "open" or old.attempt == newest}
        owners = kept - {old.replaces for _, old in runs}
        return owners == {call.index} and call.state != "failed"

    def _unchecked_matches(self, named: list[LoggedCall], runs: _Runs) -> Iterator[Match]:
        """The controller compares the data of these, and the check of repeated steps their function."""
        spec = self.present.spec
        for call, old in upgrades.runs_like(self.present.note, named, runs):
            if call.state == "open":
                yield Match(call, old, upgrades.with_first_times(spec, old))
            elif old:  # It is trained again, unless a file may hold its result.
                self.evidence.has_files_of(call, old)
        for call, old in runs if spec.resume else ():  # It asks for that name's run, whatever its function.
            if call.state == "open":
                yield Match(call, old, (self._form_for(call, old) or self.present).spec)

    def _form_for(self, call: LoggedCall, old: TrainNote) -> Form | None:
        forms = (form for form in self._forms if form.note.has_data_of(old))
        is_open = call.state == "open"
        return next(
            (each for each in forms if is_same_version(old.versions, each.note.versions, is_open)), None
        )
