"""Which earlier run a `train` call gets, which it may replace, and when it is refused."""

import os
from dataclasses import dataclass
from pathlib import PurePath

from msgspec.structs import replace

from drumline.data.reruns.description import digest_of
from drumline.data.reruns.ledger import ledger_of
from drumline.data.reruns.write_inputs import can_be_repeated
from drumline.errors import ResumeError
from drumline.runtime.reruns import advice, clock, files, fresh, glances, other_disks, sealing
from drumline.runtime.reruns.job_log import JobLog, is_main_thread
from drumline.runtime.reruns.names import names_of
from drumline.runtime.reruns.once import recorded_after
from drumline.runtime.reruns.places import constants
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.reruns.shelf import shelf_of
from drumline.runtime.reruns.timeline import Entry
from drumline.runtime.reruns.tries import end_after
from drumline.runtime.reruns.uses import change_in, is_sent
from drumline.runtime.tasks.notes import run_digest
from drumline.training.old.notes import OldNote
from drumline.training.reruns.gone import check_is_no_next_round, gone_forerunners
from drumline.training.reruns.moved import moved_runs, result_in_input
from drumline.training.reruns.notes import Call, CallNote, Form
from drumline.training.reruns.stored import Stored, stored_runs_of
from drumline.training.reruns.values import Difference, Held, renamed
from drumline.training.reruns.values import difference as difference_of

KEYS = 'as in dl.once(f"round {i}", lambda: dl.train(...))'
WITHOUT_THE_RUN = "To go on now, retry with dl.load_checkpoint in place of that call, or use a new key"
_PUT_BACK = (
    "To go on now, put the earlier file back and retry, or take the finished run out of the script and use a "
    "new key. For later jobs, load, train and save in one dl.once, or save each model to a file of its own"
)


@dataclass(frozen=True)
class Match:
    stored: Stored
    form: Form
    difference: Difference


class Matcher:
    """`here` is the call's own entry, which has yet to join its name's line."""

    def __init__(self, log: JobLog, call: Call, here: Entry) -> None:
        self._log, self._call, self._here = log, call, here
        self._names, self._runs = names_of(log), stored_runs_of(log)
        self.line = self._names.timeline(call.name)
        self.reason = ""  # Why the run that it is most like will not do.
        self.gone = gone_forerunners(log, call, here)
        self.changed: list[str] = []  # The variables in which it differs from that run.
        self._passed: list[Stored] = []  # Unfinished ones from which it differs only in a value.
        self._relabelled: list[Stored] = []  # Those from which it differs only in a time or an id.
        named = [each for each in self._runs.earlier if self._is_named_alike(each)]
        compared = (self._compare(each) for each in named if log.is_unclaimed(each.call.index))
        self._alike = [each for each in compared if each]

    def check_twins(self) -> None:
        """After a restart, either of two equal calls could be given the other's run."""
        if not self._call.present.spec.resume and any(map(self._is_twin, self._runs.present[:])):
            raise ResumeError(
                "this job has already made an equal call to train, and nothing tells the two apart, so after "
                "a restart one could get the other's run. Give each its own name, or a `for` variable, or a "
                f"key, {KEYS}"
            )

    def _is_twin(self, other: Stored) -> bool:
        call, old, now = self._call, other.note, self._here.round
        return (
            isinstance(old, CallNote)
            and self._is_named_alike(other)
            and (old.round.values, old.round.counts, old.code, old.rows.exact)
            == (now.values, now.counts, call.parts.code, call.present.exact)
            and call.difference_from(old) <= Difference.FRESH
            and not files.changed(other.uses.inputs)
        )

    def matches(self) -> list[Match]:
        """Surest first."""
        now = self._here.round

        def rank(match: Match) -> tuple[object, ...]:
            note = match.stored.note
            return isinstance(note, CallNote) and note.round.counts != now.counts, match.difference

        return [
            each for each in sorted(self._alike, key=rank) if self._allows(each) and self._is_unchanged(each)
        ]

    def entry_of(self, stored: Stored) -> Entry | None:
        return next((each for each in self.line.entries if each.run == stored.call.run), None)

    def forerunner(self) -> tuple[Entry | None, Stored | None]:
        """The run whose place a new one takes. Refuses if it may be meant to follow that run."""
        entry = self.line.counterpart(self._here)
        old = next((each for each in self._runs.earlier if entry and each.call.run == entry.run), None)
        if not entry or entry.state != "finished":
            return entry, None
        if old and self._is_same_round(entry, old):
            return entry, old
        if self._builds_on_itself(old) if old else self.line.is_read:
            raise may_follow_error(entry)
        if (
            old
            and self._is_sealed_off(old)
            and (old.uses.created or old.uses.changed_glances() or files.changed(old.uses.inputs))
        ):
            raise ResumeError(
                "the cluster's token has changed, so this call cannot be compared with that of run "
                f"{entry.run}, and might start from a file with that run's result. Retry the job with its "
                "key, which trains that run again in its place, or remove those files and submit it anew"
            )
        if old and isinstance(old.note, OldNote) and old.precedes_retry and not old.note.steady:
            raise ResumeError(
                "release 0.4.0 or earlier began this job, and noted too little to show that a new run "
                f"would not start from what run {entry.run} has saved. Put back any files that it replaced, "
                "and use a new key"
            )
        return None, None

    def _is_sealed_off(self, stored: Stored) -> bool:
        note = stored.note
        return (
            isinstance(note, CallNote)
            and bool(note.seal)
            and sealing.unseal(self._log, note.seal, "") is None
        )

    def _is_named_alike(self, stored: Stored) -> bool:
        return (stored.call.name, stored.note.keys) == (self._call.name, self._here.keys)

    def _compare(self, stored: Stored) -> Match | None:
        call, old, now = self._call, stored.note, self._here.round
        if isinstance(old, OldNote):
            found = old.compare(call, stored.is_open)
            return found and Match(stored, *found)
        # A program that counts what is left comes back to its unfinished run with another count.
        is_in_round = old.round.values == now.values and (stored.is_open or old.round.counts == now.counts)
        has_start = call.start in (old.start, "") and (
            stored.is_open or old.resume == call.present.spec.resume
        )
        form = (
            is_in_round
            and has_start
            and old.code == call.parts.code
            and call.form_for(old.rows, stored.is_open)
        )
        return Match(stored, form, call.difference_from(old)) if form else None

    def _allows(self, match: Match) -> bool:
        """What may be meant can differ only for an unfinished run, and only if the call can be no other."""
        stored, difference = match.stored, match.difference
        rivals = [each for each in self._alike if each is not match and each.stored.is_open]
        # An earlier release's rounds are not known.
        equal = [each for each in self._alike if each.difference <= difference]
        if sum(isinstance(each.stored.note, OldNote) for each in equal) > 1 and (
            stored.is_open or not difference
        ):
            raise ResumeError(
                "an earlier release began this job, and left several runs that this call to train may be. "
                "Their checkpoints are kept. Submit the rounds that are left as a new job"
            )
        if difference <= Difference.FRESH:
            return not self._may_be_next_round(stored)
        here = self.line.counterpart(self._here)
        is_only = not (here and here.state == "finished") and all(
            each.difference > difference for each in rivals
        )
        is_held = difference is Difference.HELD and not (stored.precedes_retry and stored.note.taken_at)
        if stored.is_open and is_only and is_held and (is_main_thread() or len(self._alike) == 1):
            return True
        self.note_difference(match, is_only)
        return False

    def note_difference(self, match: Match, is_only: bool = True) -> None:
        stored = match.stored
        if not self.reason:
            self.changed = self._call.changes_since(stored.note) if isinstance(stored.note, CallNote) else []
            self.reason = f"{', '.join(self.changed) or 'a value that its function uses'} is not the same"
        self._relabelled += [stored] * (match.difference is Difference.FRESH)
        if stored.is_open and is_only and is_main_thread():
            self._passed.append(stored)

    def unfinished(self) -> list[Stored]:
        """The runs that this very call began before a restart, whatever its name, data or values are now."""
        here = self.line.counterpart(self._here)
        if here and here.state == "finished":
            return []
        ahead = (e for e in self._runs.earlier if e.is_open and self._log.is_unclaimed(e.call.index))
        return [e for e in ahead if not e.precedes_retry and (e in self._passed or self._was_made_here(e))]

    def _was_made_here(self, stored: Stored) -> bool:
        old, here, name = stored.note, self._here, self._call.name
        if not isinstance(old, CallNote) or old.keys != here.keys:
            return False
        # A round that no attempt has had may be that one, with a longer listing or another time.
        if old.round.is_surely_not(here.round) and (name != stored.call.name or self.line.counterpart(here)):
            return False
        # Threads come in any order, so only a name tells their calls apart.
        if not (is_main_thread() or here.keys or fresh.is_new(name) or (name and name == stored.call.name)):
            return False
        entries = self._names.timeline(stored.call.name).entries
        place = next((each.place for each in entries if each.run == stored.call.run), None)
        return place.calls == here.place.calls if place and here.place else old.code == self._call.parts.code

    def _may_be_next_round(self, stored: Stored) -> bool:
        """A loop with no variable may have marked its last run as done, and now reads another round's input.

        Training it again is right either way, unless it builds on itself.
        """
        is_last = stored.call.state == "finished" and stored is self._runs.earlier[-1]
        now = self._here.round
        is_known = now.is_named and not (now.values and isinstance(stored.note, OldNote))
        if is_last and not (is_known or self._builds_on_itself(stored)) and is_main_thread():
            self.reason = "no variable tells the rounds of its loop apart"
            return True
        return False

    def _is_unchanged(self, match: Match) -> bool:
        """Whether all that its functions used beside their values is as it was."""
        stored, entry = match.stored, self.entry_of(match.stored)
        uses, has_ended = stored.uses, not stored.is_open

        def load(name: str) -> str:
            return self._names.present_answer(name, uses.loads[name], entry)

        pairs = self._call.pairs_with(stored.note) if isinstance(stored.note, CallNote) else []
        if has_ended or stored.precedes_retry:  # The present call would read its own files.
            inputs = {renamed(name, pairs): digest for name, digest in uses.inputs.items()}
            uses = replace(uses, inputs=inputs if has_ended else uses.inputs | inputs)
        if (
            change := change_in(self._log, uses, load, stored.precedes_retry, stored.is_open)
            or ledger_of(self._log).rewritten_input(run_digest(stored.call.run or ""), stored.call.index)
            or self._changed_start(stored)
            or self._changed_glance(stored)
        ):
            self.reason = f"{change} has changed"
            return False
        is_unsure = uses.is_partial or uses.is_out_of_sight or not uses.included
        is_unsure |= uses.may_be_stale() and can_be_repeated(self._log, stored.call.index)
        if has_ended and stored.precedes_retry and is_unsure:
            self.reason = "it may have read something that has changed"
            return False
        if has_ended and self._here.place and self._here.place.is_counted:
            self._check_marks(stored)
        return True

    def _is_sweep(self) -> bool:
        """Whether the loop has its old bounds, and its rounds are known to have a name each."""
        code, runs, now = self._call.parts.code, self._runs.earlier, self._here.round
        names = [
            each.call.name for each in runs if isinstance(each.note, CallNote) and each.note.code == code
        ]
        return now.is_named and bool(now.counts) and len(set(names)) == len(names) > 1

    def _check_marks(self, stored: Stored) -> None:
        """A function may find its round by the names that the program has since added or removed."""
        index, runs, own = stored.call.index, self._runs.earlier, {*stored.uses.outputs, *stored.uses.logs}
        for name in stored.uses.changed_glances():
            path = files.path_of(name)
            # A name that is made from the counter begins again with it, if the program goes by those marks.
            if self._is_sweep() and not glances.has_listed(
                path if name[-1] == "/" else os.path.dirname(path)
            ):
                continue
            later = _paths_left_by(runs) - _paths_left_by([e for e in runs if e.call.index <= index])
            old, now = stored.uses.glances[name], files.glance(name, own | later)
            if old != now and name not in later and (name.endswith("/") or files.MISSING in (old, now)):
                raise ResumeError(
                    f"the program was started again, and {name} has changed since the finished run "
                    f"{stored.call.run} looked at it. This call may be another round, with the same count. "
                    f"Loop over the rounds' names, or give each round a key, {KEYS}. To go on now, submit "
                    "the rounds that are left as a new job"
                )

    def _changed_glance(self, stored: Stored) -> str:
        """Not by its own try, which may have saved the result there. To an unfinished run it is a signal."""
        if stored.is_open or not stored.precedes_retry:
            return ""
        uses, end, run = stored.uses, end_after(self._log, stored.note.taken_at), stored.call.run
        edited = uses.glance_changed_after(end.at) or other_disks.changed_after(
            self._log.session, uses, end.at
        )
        if not (edited or end.is_exact) and (changed := uses.changed_glances()):
            raise ResumeError(
                f"finished run {run} looked at {changed[0]}, which has changed since. Its cluster was lost, "
                "so nothing shows whether the job did that. To keep the run, put that path as it was and "
                f"retry. To train again, first run `drumline checkpoints delete {run}`"
            )
        return edited

    def _changed_start(self, stored: Stored) -> str:
        """A file that the run read and then wrote, which a newer run or a retry has since written."""
        if not stored.uses.updated:
            return ""
        above = [each for each in self._runs.present[:] if _attempt_of(each) > _attempt_of(stored)]
        newer = {name for each in above if each.call.index > stored.call.index for name in each.uses.outputs}
        contents, repeated = stored.contents(self._log), shelf_of(self._log).repeated
        for name in sorted(stored.uses.updated):
            if name in newer:
                return name
            if stored.precedes_retry and files.changed_at(name) >= self._call.interval.start:
                known = [each.uses.outputs.get(name) for each in self._runs.earlier]
                known += repeated.get(name), files.digest_of(contents[name]) if name in contents else None
                if not any(files.has(name, each) for each in set(known)):
                    return name
        return ""

    def check_inputs(self) -> None:
        """The program may have saved a run's result over that run's input."""
        began_at = self._call.interval.start
        check_is_no_next_round(self.gone, self._call, self._here)
        alike = [each.stored for each in self._alike if each.difference < Difference.OTHER]
        here = self.line.counterpart(self._here)
        placed = (each for each in self._runs.earlier if here and each.call.run == here.run)
        # The oldest releases noted too little for a finished run to be alike.
        edited = [each for each in placed if each.precedes_retry or isinstance(each.note, OldNote)]
        moved = self._moved()
        for stored in moved:
            if name := result_in_input(stored, min(began_at, last_end())):
                raise _own_result_error(stored, f"it had read {name} and then written it")
        for stored in (each for each in [*alike, *edited, *self.gone, *moved] if not each.is_open):
            ended_at = stored.note.ended_at or clock.now()
            until = min(began_at, last_end()) if stored.precedes_retry else began_at
            for name in files.changed({name: each for name, each in stored.uses.inputs.items() if each}):
                if ended_at - files.CLOCK_LAG_S <= files.changed_at(name) < until and "*" not in name:
                    raise ResumeError(
                        f"the program was started again, and {name} has changed since a run that read it "
                        "ended. It may hold that run's result, or the input of a new run. To go on now, "
                        "put the earlier file back and retry, or submit what is left with a new key. For "
                        "later jobs, put the call to train and the code that changes the file in one dl.once"
                    )

    def _moved(self) -> list[Stored]:
        if not last_end() or self.gone or self.line.counterpart(self._here):
            return []
        return moved_runs(self._log, self._call, self._here)

    def check_values(self) -> None:
        """The program may have saved a finished run's result, and now hand that to the run's function."""
        call, here = self._call, self.line.counterpart(self._here)
        placed = [each for each in self._runs.earlier if here and each.call.run == here.run]
        is_sure, suspects = self._here.is_sure, self._moved()
        if is_sure:
            suspects += [*placed, *self.gone]
        elif not is_main_thread():  # The call may be any of a sweep's, so it takes other weights and a file.
            suspects += (each.stored for each in self._alike if self._has_other_objects(each.stored))
        read = {name: files.changed_at(name) for name in glances.read_files() if suspects}
        for stored in suspects:
            if stored.call.state != "finished" or not stored.note.ended_at:
                continue
            until = min(call.interval.start, last_end()) if stored.precedes_retry else call.interval.start
            saved = [name for name, at in read.items() if stored.note.ended_at - files.TICK_S <= at < until]
            # Native code reads unseen, so an array that differs for no known reason is enough.
            is_edited = any(
                until <= at < call.interval.start for name, at in read.items() if not is_sent(name)
            )
            is_edited |= self._log.has_begun_run or not (here and here.place) or here.place.is_edited
            saved = [] if self._has_same_values(stored) else saved
            if saved or (is_sure and not is_edited and self._has_other_objects(stored)):
                cause = f"it has read {saved[0]}, which changed after that" if saved else self.reason
                raise _own_result_error(stored, cause)

    def _has_same_values(self, stored: Stored) -> bool:
        """Apart from an edit of its code or its constants."""
        call, old = self._call, stored.note
        if not isinstance(old, CallNote) or (old.rows.request, old.start) != (call.rows.request, call.start):
            return False
        changed = set(call.changes_since(old))
        is_edited = bool(changed) or old.code != call.parts.code
        return (is_edited and changed <= constants()) or call.difference_from(old) <= Difference.FRESH

    def _has_other_objects(self, stored: Stored) -> bool:
        """Whether the call is the same but for an array, a model or the like in its function."""
        is_other = any(e.stored is stored and e.difference is Difference.OTHER for e in self._alike)
        if not (is_other and isinstance(stored.note, CallNote)) or self._is_sealed_off(stored):
            return False
        pairs = self._call.pairs_with(stored.note)
        has_other_weights = any(isinstance(old.value, Held) and old != new for old, new in pairs)
        changed = self._call.changes_since(stored.note)
        if kinds := [
            self._call.parts.compound[name] for name in changed if name in self._call.parts.compound
        ]:
            has_other_weights |= any(kinds)
            numbers = (pair for pair in pairs if isinstance(pair[0].value, int | float))
            has_other_weights |= any(difference_of(*pair) is Difference.OTHER for pair in numbers)
        return has_other_weights or (not pairs and bool(changed))

    def check_is_not_built_on(self, old: Stored | None = None) -> None:
        """A later `once` keeps what it made of a finished run, and a second run might delete its files."""
        if not old:
            here = self.line.counterpart(self._here)
            is_redone = here and here.state == "finished" and here.is_sure
            old = next((e for e in self._runs.earlier if here and is_redone and e.call.run == here.run), None)
            if not old or (old.precedes_retry and old not in self._relabelled):
                return
        if keys := recorded_after(self._log, old.call.index):
            raise ResumeError(
                f"the program was started again, and would train the finished run {old.call.run} anew, since "
                f"{self.reason or 'its data or options are not the same'}. But once({keys[0]!r}) came after "
                f"that run, and may hold its results. {advice.keep_values(*self.changed)}. {WITHOUT_THE_RUN}"
            )

    def _is_same_round(self, entry: Entry, old: Stored) -> bool:
        """A program may do one round for each start, so its place alone does not show that."""
        call, note = self._call, old.note
        if isinstance(note, OldNote):
            is_only = sum(map(self._is_named_alike, self._runs.earlier)) == 1
            is_alike = old.precedes_retry or any(each.stored is old for each in self._alike)
            return is_only and is_alike and bool(note.steady) and not self._here.round.values
        if not entry.is_sure:
            return False
        if entry.keys or entry.round.values:
            return True
        if old.precedes_retry:
            return note.rows.paths == call.rows.paths and not self._may_follow(entry, old, note)
        is_alike = call.rows.is_alike(note.rows) and call.rows.has_files_of(note.rows)
        return is_alike and call.difference_from(note) <= Difference.HELD

    def _may_follow(self, entry: Entry, old: Stored, note: CallNote) -> bool:
        """Any value but a constant may stem from a mark of the first try's, which can lie anywhere."""
        call = self._call
        if not self._builds_on_itself(old) or not entry.place:
            return False
        if self._has_lost_input(old, note):
            return True
        if note.rows.paths != digest_of([]) and not call.rows.has_files_of(note.rows):
            return True
        changed = {
            name for name, now in call.parts.values.items() if note.names.get(name, now[:4]) != now[:4]
        }
        if note.code != call.parts.code or (changed and changed <= constants()):
            has_values = changed <= constants()
        else:
            has_values = call.difference_from(note) <= Difference.HELD
        return not (has_values and call.rows.is_alike(note.rows))

    def _has_lost_input(self, old: Stored, note: CallNote) -> bool:
        """A file that the run or a query above it read is gone, other than by this attempt's write."""
        pairs = self._call.pairs_with(note)
        read = [name for name, digest in old.uses.inputs.items() if digest not in (files.MISSING, "")]
        paths = (files.path_of(name) for name in [*read, *note.sources] if renamed(name, pairs) == name)
        return any(not (os.path.exists(path) or self._log.has_written_in(path)) for path in paths)

    def _builds_on_itself(self, stored: Stored) -> bool:
        return bool(self.line.is_read or stored.uses.updated or self.line.name in stored.uses.loads)


def _paths_left_by(runs: list[Stored]) -> set[str]:
    """With their folders."""
    paths = (PurePath(files.path_of(name)) for e in runs for name in (*e.uses.outputs, *e.uses.logs))
    return {files.name_of(str(each)) for path in paths for each in (path, *path.parents)}


def _attempt_of(stored: Stored) -> int:
    return stored.note.attempt if isinstance(stored.note, CallNote) else -1


def _own_result_error(stored: Stored, cause: str) -> ResumeError:
    return ResumeError(
        f"the program was started again, and its run {stored.call.run} had finished, but {cause}. A new run "
        f"might start from that one's result. {_PUT_BACK}"
    )


def may_follow_error(entry: Entry) -> ResumeError:
    return ResumeError(
        f"the program or a task was started again, and its run {entry.run} has finished. This call is "
        "another, so it may follow that run or replace it. To replace it, run "
        f"`drumline checkpoints delete {entry.run}` and retry. To follow it, give each round a key, {KEYS}"
    )
