"""What has changed between an earlier run and a `train` call that may be its own, and what that allows."""

import contextlib
import math
import os
from collections.abc import Iterator

from drumline.data.reruns import side_files
from drumline.data.reruns.fresh_names import digest_without
from drumline.data.reruns.loaded_models import loaded_models_of
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.retries import changed_variables, last_end
from drumline.training.messages import Forerunner
from drumline.training.reruns.loads import LoadNote
from drumline.training.reruns.notes import TrainNote
from drumline.training.reruns.uses import uses_of

LAST_WRITES_S = 2.0  # The members of a cancelled job may write for this long.


class Evidence:
    def __init__(self, log: JobLog, fn: object, now: TrainNote, texts: set[str]) -> None:
        self._log, self._fn, self._now = log, fn, now
        self.texts = texts  # The strings in the function.
        self.changed_file = ""  # An earlier run read it.
        self.doubtful_file = ""  # An earlier attempt changed it after a run that read it had ended.
        self._unnoted_times: list[tuple[float, float]] = []  # Of 0.4.0's runs that are trained again.

    def reason_to_doubt(self, call: LoggedCall, old: TrainNote) -> str:
        """Why repeated steps, which are few, cannot show that this is that run's call."""
        now = self._now
        if self.texts.intersection(changed_variables(old.variables, now.variables)):
            return "its function names that variable"
        if now.has_values_of(old) or self.differs_by_fresh_names(old):
            return ""
        if call.state != "open":
            return "the run has ended, and it may matter in any step"
        if now.may_have_moved_from(old) or now.may_be_restart_of(old):
            return ""
        if old.precedes_retry:
            return "it may be an edit for this retry"
        return (
            "it may matter in any later step" if old.steady else ""
        )  # Release 0.4.0 noted too little to say.

    def differs_by_fresh_names(self, old: TrainNote) -> bool:
        """And by nothing else. A file that is read by such a name may hold another round's input."""
        now = self._now
        if old.has_fresh_name_in(old.files | old.named_files):
            return False
        if now.has_fresh_name_in(side_files.named_by(self.texts)):
            return False
        # A name that was fresh then may have been kept, as `once` does.
        return old.rest == digest_without([*old.fresh, *now.fresh], self._fn)

    def changed_input(self, call: LoggedCall, old: TrainNote) -> str:
        """A variable, or a file that an unfinished run names. Earlier changes may be that run's own."""
        now, uses = self._now, uses_of(self._log, call.index)[1]
        files = old.named_files | (uses.files if uses else {})
        changes = side_files.changes(files) if call.state == "open" else {}
        paths = [path for path, at in changes.items() if at >= now.interval.start]
        names = changed_variables(old.variables, now.variables)
        # A trial would start from its result. Those that it was seen to read count as its files do.
        if old.replaced and not any(map(side_files.is_unseen, files)):
            names = sorted(self.texts.intersection(names))
        return ", ".join([*paths, *(f"${name}" for name in names)])

    def has_files_of(self, call: LoggedCall, old: TrainNote) -> bool:
        """Whether the files that a run's function read are as they were, or as it may have left them."""
        if edit := self._edit(call, old):
            self.changed_file = edit
            return False
        started_at, edits_from = self._now.interval.start, self._edits_from(call, old)
        for path, changed_at in side_files.changes(old.files | old.named_files).items():
            is_since_run = old.ended_at - side_files.CLOCK_LAG_S <= changed_at < started_at
            if edits_from < changed_at < started_at or (call.state != "open" and not is_since_run):
                self.changed_file = path
                return False
            if call.state != "open" and path in old.files:
                self.doubtful_file = path
                return False
        if old.precedes_retry and call.state != "open" and self._is_better_repeated(call, old):
            self.changed_file = "perhaps something that it read from elsewhere"
            return False
        if old.precedes_retry and call.state != "open" and self._lacks_notes(call, old):
            self.changed_file = "the release of Drumline"
            self._unnoted_times += [_times_of(old)] if call.state == "finished" else []
            return False
        return True

    def result_in_input(self, name: str | None) -> str:
        """A file that a forerunner with no loop read and replaced. It has no start to compare with."""
        for call, old in self._forerunners(name):
            uses = uses_of(self._log, call.index)[1]
            if not (uses and uses.starts) and (kept := self._as_left(name, old, old.replaced)):
                return min(kept)
        return ""

    def forerunner(self, name: str | None) -> Forerunner:
        """What the members need to tell whether they start from such a run's result."""
        found = Forerunner([], [], {}, self._unnoted_times)
        for call, old in self._forerunners(name):
            if uses := uses_of(self._log, call.index)[1]:
                found.files.extend(files := [*map(os.path.abspath, self._as_left(name, old, old.results))])
                found.starts.extend(uses.starts)
                # Those elsewhere may be libraries' caches. After a lost machine nobody is there to mend one.
                for path in side_files.at_named_places(self.texts, files if old.precedes_retry else ()):
                    with contextlib.suppress(OSError):
                        found.barred[path] = os.stat(path).st_mtime
        return found

    def edited_call_loaded(self, name: str) -> bool:
        """Whether a forerunner's workers may have loaded its own name, at a place that is not known now."""
        edited = (call for call, old in self._forerunners(name) if old.site and old.site.is_gone)
        uses = filter(None, (uses_of(self._log, call.index)[1] for call in edited))
        return bool(self._unnoted_times) or any(load.name == name for each in uses for load in each.loads)

    def written_later(self, call: LoggedCall, old: TrainNote) -> dict[str, int]:
        """Those of a run's files that later runs have written over, each with the last one's index."""
        changes = side_files.changes(old.outputs)
        paths = {
            path for path, at in changes.items() if 0 < at < self._now.interval.start and os.path.isfile(path)
        }
        found: dict[str, int] = {}
        for later, note in self._log.notes(TrainNote):
            if later.index > call.index and self._log.is_unclaimed(later.index):
                uses = uses_of(self._log, later.index)[1]
                written = {*note.outputs, *note.results, *(uses.outputs if uses else ())}
                found |= dict.fromkeys(paths & written, later.index)
        return found

    def _as_left(self, name: str | None, old: TrainNote, files: dict[str, str]) -> set[str]:
        kept = files.keys() - side_files.changes(files).keys()
        if not name and old.code != self._now.code:  # Then only the file ties the two calls together.
            kept &= side_files.names_of(side_files.named_by(self.texts))
        return kept

    def _forerunners(self, name: str | None) -> Iterator[tuple[LoggedCall, TrainNote]]:
        """The finished runs whose place a new one would take."""
        now = self._now
        for call, old in self._log.notes(TrainNote):
            is_left = (call.name, call.state) == (name, "finished") and self._log.is_unclaimed(call.index)
            # A later stage has yet to be come to. After a lost machine, any other call may be the next round.
            is_in_place = (old.after, old.keys) == (now.after, now.keys) and now.is_in_round_of(old)
            is_same = now.has_values_of(old) or now.may_have_moved_from(old) or now.may_be_restart_of(old)
            has_rows = old.data == now.data or now.has_staged_rows_of(old)
            if is_left and is_in_place and (old.precedes_retry or (has_rows and is_same)):
                yield call, old

    def _is_better_repeated(self, call: LoggedCall, old: TrainNote) -> bool:
        """Whether it may have read something unseen, and a new run would not start from its result."""
        uses = uses_of(self._log, call.index)[1]
        if not (uses and any(map(side_files.is_unseen, uses.files)) and old.spares_input):
            return False
        return call.name not in (*self._loaded_above(call), *(load.name for load in uses.loads))

    def _lacks_notes(self, call: LoggedCall, old: TrainNote) -> bool:
        """Release 0.4.0 noted too little to show an edit. But its run is kept if it may be its own input."""
        log = self._log
        is_needed = any(run > call.index for run in log.runs_ahead())  # By an unfinished run, as it is.
        if log.nonce or is_needed or uses_of(log, call.index)[1]:
            return False
        is_own_input = call.name in (*self._loaded_above(call), *self.texts) or any(
            side_files.was_written(path, [_times_of(old)]) for path in side_files.named_by(self.texts)
        )
        return not (is_own_input and call.state == "finished")

    def _loaded_above(self, call: LoggedCall) -> list[str]:
        return [note.name for each, note in self._log.notes(LoadNote) if each.index < call.index]

    def _edit(self, call: LoggedCall, old: TrainNote) -> str:
        """Of code or a model that the run used or, for a retry, of a file after the run had opened it."""
        if not (uses := uses_of(self._log, call.index)[1]):
            return ""
        if model := loaded_models_of(self._log).change(
            uses.loads, call.index, old.attempt, old.precedes_retry
        ):
            return model
        if (edit := uses.code.edit(self._log.session)) or not old.precedes_retry:
            return edit
        judged = old.files.keys() | old.named_files.keys() if call.state != "open" else ()
        changes = side_files.changes({path: each for path, each in uses.files.items() if path not in judged})
        return next((path for path, at in changes.items() if at < self._now.interval.start), "")

    def _edits_from(self, call: LoggedCall, old: TrainNote) -> float:
        """The time after which a change to the run's files is the user's, for a retry."""
        if not old.precedes_retry:
            return math.inf
        later = (note for each, note in self._log.notes(TrainNote) if each.name == call.name)
        if any(note.attempt > old.attempt and note.code == old.code for note in later):
            return old.interval.end  # An earlier retry has begun anew, perhaps for this change.
        return last_end() + (0 if old.ended_at else LAST_WRITES_S)


def _times_of(run: TrainNote) -> tuple[float, float]:
    return run.interval.end, run.ended_at or last_end()
