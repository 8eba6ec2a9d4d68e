"""The job's writes of all attempts, and which of them a caller has yet to come to."""

from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from drumline.data.io.receipts import is_within
from drumline.data.reruns.callers import Caller, InputFiles, Reads
from drumline.data.reruns.write_rules import Earlier, WriteNote
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.once import recorded_results
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.tasks.notes import run_digest


class WriteHistory:
    def __init__(self, log: JobLog) -> None:
        self.log = log
        self.notes: dict[str, tuple[int, WriteNote]] = {}  # By tag, each with its index in the log.
        self.tags: dict[str, list[str]] = defaultdict(list)  # By folder, oldest first.
        self.callers: dict[str, Caller] = {}  # By tag, who in this attempt last made it, or came to it.
        self.makers: dict[str, Caller] = {}  # Of those that this attempt has made.
        self._by_call: dict[object, list[str]] = defaultdict(list)  # Tags, by `_call_keys`.
        self._runs = {run_digest(call.run): call.index for call in log.earlier if call.run}
        for call, note in log.notes(WriteNote):
            self._add(call.index, note)

    def begin(self, note: WriteNote, caller: Caller) -> None:
        self._add(self.log.new_index(), note)
        self.callers[note.tag] = self.makers[note.tag] = caller

    def come_to(self, write: Earlier, caller: Caller) -> None:
        self.callers[write.note.tag] = caller
        self.log.claim(write.number)
        if write.note.completes:
            self.come_to(self.seen_by(caller, write.note.completes), caller)

    def writes_to(self, folder: str, caller: Caller) -> list[Earlier]:
        """With those that never committed."""
        return [self.seen_by(caller, tag) for tag in self.tags.get(folder, ())]

    def same_calls(self, note: WriteNote, caller: Caller) -> list[Earlier]:
        """Those that are ahead of its expression, to any folder, in its round or with its request."""
        tags = dict.fromkeys(tag for key in _call_keys(note) for tag in self._by_call.get(key, ()))
        return self._ahead(tags, caller)

    def calls_on_same_input(self, note: WriteNote, caller: Caller) -> list[Earlier]:
        """Those that are ahead, of any expression and round. Their input may have grown."""

        def has_input(old: WriteNote) -> bool:
            has_grown = bool(old.outside) and old.outside <= note.outside
            return old.rows == note.rows and (old.other_files == note.other_files or has_grown)

        tags = self._by_call.get(_moment(note), ()) if self.log.earlier or self.log.successors else ()
        return self._ahead((tag for tag in tags if has_input(self.notes[tag][1])), caller)

    def _ahead(self, tags: Iterable[str], caller: Caller) -> list[Earlier]:
        """For a gang, only those of its own run and of the runs that it replaces."""
        own = caller.step and caller.step.run
        runs = {own, *(old for old, new in self.log.successors.items() if new == own)}
        found = (self.seen_by(caller, tag) for tag in tags)
        return [e for e in found if e.is_ahead and (e.note.place.step and e.note.place.step.run) in runs]

    def rows_as_noted(self, new: WriteNote) -> str:
        """Release 0.6.0 left columns of new times and ids out of `rows`, but not out of `order`."""
        notes = (self.notes[tag][1] for tag in self.tags.get(new.folder, ()))
        return new.rows and next((e.rows for e in notes if not e.exact and e.order == new.order), new.rows)

    def writers_ahead(self, reads: Reads, caller: Caller) -> list[Earlier]:
        writers = (self.seen_by(caller, tag) for tag in reads.tags if tag in self.notes)
        return [each for each in writers if each.is_ahead]

    def seen_by(self, caller: Caller, tag: str) -> Earlier:
        (index, note), other, log = self.notes[tag], self.callers.get(tag), self.log
        theirs, ours = note.place.step, caller.step
        is_ahead = caller.replaces(other) if other else log.is_unclaimed(index)
        is_of_lost_step = False
        if theirs and ours and theirs.run == ours.run:  # It goes on from its checkpoint.
            is_of_lost_step = is_ahead and theirs.step + theirs.is_in_batch > caller.saved_step
            is_ahead = is_ahead and theirs.step >= ours.step
        elif theirs and ours and log.successors.get(theirs.run) == ours.run:
            has_come = other and other.step and other.step.run == ours.run
            first_step = ours.step if has_come else min(ours.step, caller.saved_step)
            is_ahead = (is_ahead or not has_come) and theirs.step >= first_step
        elif theirs and not other and (run := self._runs.get(theirs.run)) is not None:
            is_ahead = is_ahead and log.is_unclaimed(run)
        is_by_another_call = bool(other and log.is_kept and not (other.root and other.root == caller.root))
        return Earlier(
            index,
            note,
            is_ahead,
            is_in_this_attempt=is_by_another_call and not is_ahead,
            is_kept_by_once=not other and not recorded_results(log).keys().isdisjoint(note.keys),
            is_of_caller=bool(other) and is_ahead,
            is_passed=bool(other and other.lineage == caller.lineage),
            is_of_lost_step=is_of_lost_step,
        )

    def is_on_course(self, write: Earlier, caller: Caller) -> bool:
        """Whether there has been no retry since that write, and no new run."""
        if write.note.tag in self.callers:
            return not caller.had_raised
        has_new_run = self.log.has_begun_run and not write.note.place.step
        return write.note.interval.end > last_end() and not has_new_run

    def is_of_a_kept_run(self, note: WriteNote) -> bool:
        """The program passes over a finished run's writes with that run."""
        step = note.place.step
        run = self._runs.get(step.run) if step and step.run not in self.log.successors else None
        return run is not None and run not in self.log.unfinished and not self.log.is_unclaimed(run)

    def is_needed(self, write: Earlier) -> bool:
        """Whether the program is on its way back to a run that began after that write, and has not ended."""
        return any(run > write.number for run in self.log.runs_ahead())

    def undone(self, run: int, program: Caller) -> list[WriteNote]:
        """The run's writes whose folder has since been begun anew, by a write above the run."""
        undone: list[WriteNote] = []
        anew: set[str] = set()  # Each of these three is about later writes.
        own_anew: set[str] = set()
        repeated = set()
        for _, note in sorted(self.notes.values(), key=lambda each: -each[0]):
            if note.place.step and note.place.step.run == run and note.finished:
                is_moot = (note.folder, note.place) in repeated or note.folder in own_anew
                if not is_moot and any(is_within(note.folder, e) or is_within(e, note.folder) for e in anew):
                    undone.append(note)
                repeated.add((note.folder, note.place))
                if note.kind == "plain":
                    own_anew.add(note.folder)
            elif note.kind == "plain" and self._is_passed(note, run, program):
                anew.add(note.folder)
        return undone

    def _is_passed(self, note: WriteNote, run: int, program: Caller) -> bool:
        """One that the program has found by its receipt is whole, even if its end was never noted."""
        is_whole = note.finished or (note.tag in self.callers and note.tag not in self.makers)
        is_own = note.place.step and note.place.step.run == run
        return is_whole and not is_own and not self.seen_by(program, note.tag).is_ahead

    def origins(self, note: WriteNote) -> list[WriteNote]:
        pending, found = list(note.sources), {note.tag: note}
        while pending:
            if (tag := pending.pop()) not in found:
                found[tag] = self.notes[tag][1]
                pending += found[tag].sources
        return list(found.values())

    def has_new_origin(self, tags: Iterable[str], old: Iterable[str], caller: Caller) -> bool:
        """Whether this attempt has brought a file to those writes that the `old` ones' rows did not have."""
        known = {form for tag in old for each in self.origins(self.notes[tag][1]) for form in each.outside}
        pending, seen = [tag for tag in tags if tag in self.notes], set()
        while pending:
            if (tag := pending.pop()) not in seen and not self.seen_by(caller, tag).is_ahead:
                seen.add(tag)
                if tag in self.makers and not self.notes[tag][1].outside <= known:
                    return True
                pending += self.notes[tag][1].sources
        return False

    def forms_of(self, inputs: Iterable[InputFiles]) -> list[str]:
        """The same for a folder that has been made again with the same rows."""
        return [self.notes[e.tag][1].content + e.shape if e.tag in self.notes else e.digest for e in inputs]

    def forms_not_ahead(self, reads: Reads, caller: Caller) -> set[str]:
        ahead = {each.note.tag for each in self.writers_ahead(reads, caller)}
        return set(self.forms_of(each for each in reads.inputs if each.tag not in ahead))

    def _add(self, index: int, note: WriteNote) -> None:
        self.notes[note.tag] = index, note
        self.tags[note.folder].append(note.tag)
        for key in *_call_keys(note), _moment(note):
            self._by_call[key].append(note.tag)


def _moment(note: WriteNote) -> object:
    """The same in a run that takes another's place."""
    return note.place.step and replace(note.place.step, run=0)


def _call_keys(note: WriteNote) -> list[object]:
    place = note.place
    return [(place.keys, _moment(note), place.lines, each) for each in (place.round, note.request)]
