"""The runs of a submitted program's earlier attempts that a `train` call may be."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, replace

from drumline.data.reruns import side_files
from drumline.data.reruns.description import is_same_version, nodes_of, times_follow
from drumline.data.reruns.fresh_names import digest_without
from drumline.data.reruns.queries import queries_of, with_fixed_files, with_settings
from drumline.errors import ResumeError
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.reruns.call_log import CallLog
from drumline.training.driver.run_state import TrainSpec
from drumline.training.reruns.notes import TrainNote, note_of

MOST_TRIED = 4  # Of the runs of equal calls, since each try starts a gang.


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

    def __init__(self, log: CallLog, fn: object, spec: TrainSpec) -> None:
        self._log, self._fn, self._name = log, fn, spec.name
        self._forms: list[Form] = []
        choices = [
            [*queries_of(log).earlier_forms(each), with_fixed_files(each)] for each in spec.plans.values()
        ]
        for chosen in itertools.product(*choices):
            plans = dict(zip(spec.plans, chosen, strict=True))
            note, self.texts = note_of(log, fn, spec, plans)
            self._forms.append(Form(replace(spec, plans=plans), note))
        self.present = self._forms[-1]
        self.changed_file = ""  # An ended run read it.
        self.doubtful_file = ""  # An earlier attempt changed it after a run that read it had ended.

    def matches(self) -> Iterator[Match]:
        """The earlier runs that this call may be, surest first."""
        log, now = self._log, self.present.note
        notes = {call.index: note for call, note in log.notes(TrainNote) if note.keys == now.keys}
        named = [call for call in log.earlier if call.run and call.name == self._name]
        runs = [(call, notes[call.index]) for call in named if call.index in notes]
        self._check_old_runs(runs, unnoted := [call for call in named if call.note is None])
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
            yield Match(call, old, form.spec, unseen or self._rewritten_file(call, old))
        for call, old, form in others[::-1][:MOST_TRIED]:
            is_owner = self._is_owner(call, runs) and self._has_files_of(call, old)
            if is_owner or (call.state == "open" and _may_have_moved(old, form.note)):
                is_asked_for = form.spec.resume and call.state == "open"
                yield Match(call, old, form.spec, "" if is_asked_for else form.note.changes_since(old))
        yield from self._unchecked_matches(runs)
        yield from (Match(call, None, self.present.spec) for call in unnoted if call.state == "open")

    def is_call_of(self, old: TrainNote) -> bool:
        """Whether only fresh names differ from an ended run's call, and no file is read by those."""
        now = self.present.note
        if now.has_values_of(old):
            return True
        if old.has_fresh_name_in(old.files | old.named_files):
            return False
        if now.has_fresh_name_in(side_files.named_by(self.texts)):
            return False
        # A name that was fresh then may have been kept, as `once` does.
        return old.rest == digest_without([*old.fresh, *now.fresh], self._fn)

    def _check_old_runs(self, runs: list[tuple[LoggedCall, TrainNote]], unnoted: list[LoggedCall]) -> None:
        """Earlier releases told calls apart by their loops or order. Their ended runs are trained again."""
        alike = [(call, old) for call, old in runs if self._is_like_old(old)]
        if len(alike) + len(unnoted) > 1:
            raise ResumeError(
                "an earlier release began this job, and made several equal calls to train, so this one's "
                "round is unknown. Their checkpoints are kept, under the ids that drumline runs lists. "
                "Submit the rounds that are left as a new job"
            )
        for call, old in alike:
            self._has_files_of(call, old)  # For its doubt about a file.

    def _is_like_old(self, old: TrainNote) -> bool:
        """Whether release 0.3.0 noted it, and it may be this call."""
        now = self.present.note
        return (
            old.is_of_0_3 and _may_have_moved(old, now) and bool(self._name or old.unstable == now.unstable)
        )

    def _is_owner(self, call: LoggedCall, runs: list[tuple[LoggedCall, TrainNote]]) -> bool:
        """Whether it is the one run for which the job has used this name, apart from any that it replaced."""
        if self._name is None or self._log.last_run.get(self._name, -1) >= self._log.first_index:
            return False
        owners = {each.index for each, _ in runs} - {old.replaces for _, old in runs}
        return owners == {call.index} and call.state != "failed"

    def _unchecked_matches(self, runs: list[tuple[LoggedCall, TrainNote]]) -> Iterator[Match]:
        """The controller compares the data of these, and the check of repeated steps their function."""
        spec = self.present.spec
        for call, old in runs:
            if call.state != "open":
                continue
            if self._is_like_old(old):
                nodes, kept = nodes_of(spec.plans.values()), old.kept.settings
                plans = {name: with_settings(plan, nodes, kept) for name, plan in spec.plans.items()}
                yield Match(call, old, replace(spec, plans=plans))
            elif spec.resume:  # It asks for the run of that name, whatever its function.
                yield Match(call, old, (self._form_for(call, old) or self.present).spec)

    def _form_for(self, call: LoggedCall, old: TrainNote) -> Form | None:
        forms = (form for form in self._forms if form.note.has_data_of(old))
        is_open = call.state == "open"
        return next(
            (each for each in forms if is_same_version(old.versions, each.note.versions, is_open)), None
        )

    def _rewritten_file(self, call: LoggedCall, old: TrainNote) -> str:
        """One that an unfinished run's function names. Changes before this attempt may be that run's own."""
        changes = side_files.changes(old.named_files) if call.state == "open" else {}
        return next((path for path, at in changes.items() if at >= self.present.note.interval.start), "")

    def _has_files_of(self, call: LoggedCall, old: TrainNote) -> bool:
        """Whether the files that an ended run's function read are as they were."""
        if call.state == "open":
            return True
        started_at = self.present.note.interval.start
        for path, changed_at in side_files.changes(old.files | old.named_files).items():
            if not old.ended_at - side_files.CLOCK_LAG_S <= changed_at < started_at:
                self.changed_file = path
                return False
            if path in old.files:
                self.doubtful_file = path
                return False
        return True


def _may_have_moved(old: TrainNote, new: TrainNote) -> bool:
    """Whether two calls differ only in readings of the clock, actors, refs and trainable parameters."""
    return old.digest == new.digest and times_follow(old, new, old.on_main_thread and new.on_main_thread)
