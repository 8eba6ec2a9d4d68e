"""The runs of a submitted program's earlier attempts that a `train` call may be."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, replace

from drumline.data.reruns import side_files
from drumline.data.reruns.description import is_same_version, nodes_of, times_follow
from drumline.data.reruns.fresh_names import digest_without
from drumline.data.reruns.queries import queries_of, with_fixed_files, with_settings
from drumline.errors import ResumeError
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.reruns.call_log import CallLog
from drumline.runtime.reruns.retries import changed_variables, last_end
from drumline.training.driver.run_state import TrainSpec
from drumline.training.reruns.notes import TrainNote, note_of

MOST_TRIED = 4  # Of the runs of equal calls, since each try starts a gang.
LAST_WRITES_S = 2.0  # The members of a cancelled job may write for this long.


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
            yield Match(call, old, form.spec, self._changed_input(call, old) or unseen)
        for call, old, form in others[::-1][:MOST_TRIED]:
            has_moved = call.state == "open" and _may_have_moved(old, form.note)
            if (has_moved or self._is_owner(call, runs)) and self._has_files_of(call, old):
                is_asked_for = form.spec.resume and call.state == "open"
                yield Match(call, old, form.spec, "" if is_asked_for else form.note.changes_since(old))
        yield from self._unchecked_matches(runs)
        yield from (Match(call, None, self.present.spec) for call in unnoted if call.state == "open")

    def reason_to_doubt(self, call: LoggedCall, old: TrainNote) -> str:
        """Why repeated steps, which are few, cannot show that this is that run's call."""
        now = self.present.note
        is_alike = now.has_values_of(old) or self._differs_by_fresh_names(old)
        if self.texts.intersection(changed_variables(old.variables, now.variables)):
            return "its function names that variable"
        if call.state != "open":
            return "" if is_alike else "the run has ended, and it may matter in any step"
        is_edit = old.precedes_retry and not is_alike and not _may_have_moved(old, now)
        return "it may be an edit for this retry" if is_edit else ""

    def _differs_by_fresh_names(self, old: TrainNote) -> bool:
        """And by nothing else. A file that is read by such a name may hold another round's input."""
        now = self.present.note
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

    def _changed_input(self, call: LoggedCall, old: TrainNote) -> str:
        """A variable, or a file that an unfinished run names. Earlier changes may be that run's own."""
        now = self.present.note
        changes = side_files.changes(old.named_files) if call.state == "open" else {}
        files = [path for path, at in changes.items() if at >= now.interval.start]
        return ", ".join([*files, *(f"${name}" for name in changed_variables(old.variables, now.variables))])

    def _has_files_of(self, call: LoggedCall, old: TrainNote) -> bool:
        """Whether the files that a run's function read are as they were, or as it may have left them."""
        started_at, edits_from = self.present.note.interval.start, self._edits_from(call, old)
        for path, changed_at in side_files.changes(old.files | old.named_files).items():
            is_since_run = old.ended_at - side_files.CLOCK_LAG_S <= changed_at < started_at
            if edits_from < changed_at < started_at or (call.state != "open" and not is_since_run):
                self.changed_file = path
                return False
            if call.state != "open" and path in old.files:
                self.doubtful_file = path
                return False
        return True

    def _edits_from(self, call: LoggedCall, old: TrainNote) -> float:
        """The time after which a change to the run's files is the user's, for a retry."""
        if not old.precedes_retry:
            return math.inf
        later = (note for each, note in self._log.notes(TrainNote) if each.name == call.name)
        if any(note.attempt > old.attempt and note.code == old.code for note in later):
            return old.interval.end  # An earlier retry has begun anew, perhaps for this change.
        return last_end() + (0 if old.ended_at else LAST_WRITES_S)


def _may_have_moved(old: TrainNote, new: TrainNote) -> bool:
    """Whether two calls differ only in readings of the clock, actors, refs and trainable parameters."""
    return old.digest == new.digest and times_follow(old, new, old.on_main_thread and new.on_main_thread)
