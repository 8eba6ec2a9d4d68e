"""The runs of a submitted program's earlier attempts that a `train` call may be."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, replace
from enum import Enum, auto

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


_Found = list[tuple[LoggedCall, TrainNote, Form]]


class Doubt(Enum):
    """Why a match needs a trial."""

    ROUND = auto()  # It may be of another round. It stands unless its first steps differ.
    FRESH_NAMES = auto()  # Likewise, but the code below a finished run's loop must also repeat.
    INPUT = auto()
    VALUE = auto()


@dataclass(frozen=True)
class Match:
    call: LoggedCall
    old: TrainNote | None  # Releases 0.1.0 and 0.2.0 kept no notes.
    spec: TrainSpec
    differs: str = ""  # What is not as it was, and must be shown not to matter.
    doubt: Doubt | None = None
    is_only_run: bool = False  # Of its name. The call is then that run's, whatever its values are.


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
        # One call has made several runs if its input has changed. Those of another input are no rivals.
        outdated = [
            (call, old, form)
            for call, old, form in equal
            if (call.index in replaced or old.replaces is not None) and self.evidence.changed_input(call, old)
        ]
        equal = [each for each in equal if each not in outdated]
        # Equal calls may differ in what no note shows, such as a table that the function reads.
        unseen = "something that its function reads" if len(equal) > 1 else ""
        for call, old, form in self._candidates([*equal, *outdated])[:MOST_TRIED]:
            has_no_name = call.state != "open" and now.in_round and not now.in_round.is_named
            if differs := self.evidence.changed_input(call, old) or unseen:
                yield Match(call, old, form.spec, differs, Doubt.INPUT)
            elif has_no_name or not now.is_in_round_of(old):
                yield Match(call, old, form.spec, "the round of a loop around it", Doubt.ROUND)
            else:
                yield Match(call, old, form.spec)
        alike = [each for each in self._candidates(others) if self._is_alike(*each)][:MOST_TRIED]
        only = [each for each in others if self._is_owner(each[0], runs)]
        for call, old, form in [*alike, *(each for each in only if each not in alike)]:
            if self.evidence.has_files_of(call, old):
                yield self._match_with_other_values(call, old, form, (call, old, form) in only)
        yield from self._unchecked_matches(named, runs)

    def _candidates(self, found: _Found) -> _Found:
        """In their first order, this round's first. An ended run of another round is that round's."""
        now = self.present.note
        free = (each for each in found if self._log.is_unclaimed(each[0].index))
        possible = (each for each in free if each[0].state == "open" or now.is_in_round_of(each[1]))
        return sorted(possible, key=lambda each: not now.is_in_round_of(each[1]))

    def _is_alike(self, call: LoggedCall, old: TrainNote, form: Form) -> bool:
        """Whether the calls differ only in what is new in every attempt."""
        if call.state == "open" and (form.note.may_have_moved_from(old) or form.note.may_be_restart_of(old)):
            return True
        return call.state != "failed" and self.evidence.differs_by_fresh_names(old)

    def _match_with_other_values(self, call: LoggedCall, old: TrainNote, form: Form, is_only: bool) -> Match:
        if form.spec.resume and call.state == "open":
            return Match(call, old, form.spec)
        is_fresh = self.evidence.differs_by_fresh_names(old) or (
            is_only
            and call.state == "open"
            and self._is_alike(call, old, form)
            and not old.has_fresh_name_in(old.named_files)
            and form.note.has_barely_moved_from(old)
        )
        is_fresh = is_fresh and not self.evidence.changed_input(call, old)
        doubt = Doubt.FRESH_NAMES if is_fresh and (is_only or call.state == "open") else Doubt.VALUE
        return Match(call, old, form.spec, form.note.changes_since(old), doubt, is_only)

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
        forms, now = self._forms, self.present.note
        if call.state == "finished" and now.has_staged_rows_of(old):  # An unfinished one needs its own files.
            forms = [*forms, replace(self.present, note=now.on_files_of(old))]
        forms = [form for form in forms if form.note.has_data_of(old)]
        is_open = call.state == "open"
        return next(
            (each for each in forms if is_same_version(old.versions, each.note.versions, is_open)), None
        )
