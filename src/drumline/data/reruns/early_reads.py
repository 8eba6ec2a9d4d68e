"""Reads of rows that a write has replaced, by code that runs again and has not come to that write."""

from collections import Counter, deque

from msgspec import Struct
from msgspec.structs import replace

from drumline.data.io.receipts import is_within
from drumline.data.io.written_names import MARK_DIGITS
from drumline.data.reruns.callers import Caller, Reads
from drumline.data.reruns.write_history import WriteHistory
from drumline.data.reruns.write_rules import MOST_INPUTS, Earlier, Place, WriteNote
from drumline.errors import ResumeError
from drumline.runtime.reruns.early_opens import expect_workers
from drumline.runtime.reruns.job_log import MAX_CONTENT_BYTES

MOST_ANSWERS = 1000  # The newest are kept, of those whose rows no write has replaced yet.
LARGEST_ANSWER_BYTES = 128 << 10


class Answer(Struct, frozen=True, array_like=True):
    question: str  # A digest.
    place: Place
    inputs: set[str]
    pickled: bytes | None  # None if it was too large.


class AnswersNote(Struct, frozen=True, tag="answers 1"):
    write: str  # The tag of the write that replaced the rows.
    answers: list[Answer]


class EarlyReads:
    def __init__(self, history: WriteHistory) -> None:
        self._history = history
        self.answers = {note.write: note.answers for _, note in history.log.notes(AnswersNote)}
        self._new: deque[tuple[set[str], Answer]] = deque(maxlen=MOST_ANSWERS)  # With their folders.
        self._given = Counter[tuple[object, ...]]()
        self._read_early: set[str] = set()  # Writes whose rows were read before the program came to them.
        self.read_additions: set[str] = set()  # With those that replaced none, such as a new partition's.
        self._must_come_to: set[str] = set()  # Writes above which the program seemed to be.

    def recorded(self, caller: Caller, question: str, reads: Reads, has_functions: bool) -> bytes | None:
        """What the query gave before a write that is ahead replaced its rows. None if it is to be run."""
        history, place = self._history, caller.place
        for each in self._writes_ahead(reads, caller):
            tag, where = each.note.tag, _where(question, place)
            found = [kept for kept in self.answers.get(tag, ()) if _where(kept.question, kept.place) == where]
            if len(found) <= self._given[key := (caller.lineage, tag, where)]:
                continue
            answer = found[self._given[key]]
            self._given[key] += 1
            has_other_input = not history.forms_not_ahead(reads, caller) <= answer.inputs
            is_stale = has_other_input or (has_functions and history.log.has_begun_run)
            if answer.pickled is None or (is_stale and not history.is_on_course(each, caller)):
                raise _gone(each.note.folder)
            if has_other_input and self._has_new_input(answer, reads, caller):
                raise grown_input_error(each.note.folder)
            for writer in history.writers_ahead(reads, caller) if caller.lineage else ():
                expect_workers(writer.number)
            if not caller.lineage and (answer.place != place or not place.round.is_named):
                self._must_come_to.add(tag)
            return answer.pickled
        self.check(caller, reads)
        return None

    def _has_new_input(self, answer: Answer, reads: Reads, caller: Caller) -> bool:
        """Beside the tables that are ahead. The program may go on to mark it as done."""
        history = self._history
        ahead = {each.note.tag for each in history.writers_ahead(reads, caller)}
        tables = {each.source for each in reads.inputs if each.tag in ahead}
        others = [each for each in reads.inputs if each.source not in tables]
        if any(not (e.tag or e.is_fetched or answer.inputs & {e.digest, e.shape}) for e in others):
            return True
        old = {form[:MARK_DIGITS] for form in answer.inputs} & history.notes.keys()
        return history.has_new_origin((each.tag for each in others), old, caller)

    def record(self, caller: Caller, question: str, reads: Reads, pickled: bytes | None) -> None:
        inputs = set(self._history.forms_of(reads.inputs[:MOST_INPUTS]))
        inputs |= {each.shape for each in reads.inputs[:MOST_INPUTS] if not each.tag}
        self._new.append((reads.folders, Answer(question, caller.place, inputs, pickled)))

    def take_answers(self, folder: str) -> list[Answer]:
        """Those that were read from the folder, as many as a note has room for."""
        taken, room = [], MAX_CONTENT_BYTES - MOST_ANSWERS * 300
        for entry in [each for each in self._new if any(is_within(read, folder) for read in each[0])]:
            self._new.remove(entry)
            room -= len((answer := entry[1]).pickled or b"") + 40 * len(answer.inputs)
            taken.append(answer if room >= 0 else replace(answer, inputs=set(), pickled=None))
        return taken

    def check(self, caller: Caller, reads: Reads) -> None:
        """Rows that are ahead are the right ones only if the program has skipped their write."""
        self._read_early |= reads.held_early
        self.check_not_misread(None)
        ahead, place = [] if caller.step else self._history.writers_ahead(reads, caller), caller.place
        for each in ahead:
            writes = self._history.writes_to(each.note.folder, caller)
            has_passed = any(other.is_in_this_attempt and other.number < each.number for other in writes)
            is_here = (each.note.place.keys, each.note.place.round) == (place.keys, place.round)
            if has_passed and is_here and each.note.kind != "compaction":
                raise _gone(each.note.folder)
        if not caller.step:
            self.note_read(caller, reads)

    def note_read(self, caller: Caller, reads: Reads) -> None:
        self._read_early |= self.writes_below(caller, reads) | reads.held_early

    def writes_below(self, caller: Caller, reads: Reads) -> set[str]:
        """For rows that will be read: the tags of the writes ahead that have replaced rows there."""
        writers = self._writers(reads, caller)
        for each in writers:
            expect_workers(each.number)
        notes = [each.note for each in writers if each.note.kind != "compaction"]
        self.read_additions.update(note.tag for note in notes)
        return {note.tag for note in notes if note.replaces_rows}

    def _writers(self, reads: Reads, caller: Caller) -> list[Earlier]:
        """Those ahead whose rows are read. Another job's later append has given them its own tag."""
        history = self._history
        found = history.writers_ahead(reads, caller)
        if not caller.step and any(tag and tag not in history.notes for tag in reads.tags):
            folders = reads.folders & history.tags.keys()
            writes = (each for folder in folders for each in history.writes_to(folder, caller))
            found += [e for e in writes if e.is_ahead and e.note.finished and e.note.kind == "rewrite"]
        return found

    def check_not_misread(self, new: WriteNote | None) -> None:
        """The program has come to such a write after all if it passes over it, or makes it again."""
        history = self._history
        for index, old in map(history.notes.__getitem__, self._read_early):
            is_remade = new and (new.folder, new.query, new.keys) == (old.folder, old.query, old.keys)
            # Only the program's own loops show that it has skipped a round.
            is_remade = is_remade and new and (new.place.round == old.place.round or not new.is_programs)
            is_passed = not history.log.is_unclaimed(index) or history.is_of_a_kept_run(old)
            if is_remade or (old.tag not in history.makers and is_passed):
                raise _gone(old.folder)

    def check_end(self) -> None:
        history = self._history
        self.check_not_misread(None)
        for index, note in map(history.notes.__getitem__, self._must_come_to):
            if history.log.is_unclaimed(index) and history.tags[note.folder][-1] not in history.callers:
                raise ResumeError(
                    f"the program was started again, and a query got the rows that {note.folder} had before "
                    "a write which the program then skipped. Put each round of that loop in a call of dl.once"
                )

    def _writes_ahead(self, reads: Reads, caller: Caller) -> list[Earlier]:
        """To the folders that are read, oldest first, after the last that the caller has come to."""
        history, found = self._history, []
        folders = {each.note.folder for each in self._writers(reads, caller)}
        for folder in folders and folders | (reads.folders & history.tags.keys()):
            writes = history.writes_to(folder, caller)
            passed = (e for e in writes if not e.is_ahead and (e.note.starts_over or not caller.lineage))
            start = max((each.number for each in passed), default=-1)
            found += [each for each in writes if each.is_ahead and each.number > start]
        return sorted(found, key=lambda each: each.number)


def _where(question: str, place: Place) -> tuple[object, ...]:
    return question, place.keys, place.step, place.round


def _gone(folder: str) -> ResumeError:
    return ResumeError(
        f"this code is running again, and reads {folder} above a write that had replaced its rows. The rows "
        "from before that write, or from between two writes, are gone, and no answer to this read was kept. "
        "Below the write, read the table again in place of rows that were materialized above it. For later "
        "jobs, put the query or the call to train in dl.once, or write each step to a folder of its own"
    )


def grown_input_error(folder: str) -> ResumeError:
    return ResumeError(
        f"this code is running again, and has other input than when it wrote {folder}. The rows from before "
        "that write are gone, so the new input would be left out. List the input as in files = "
        'dl.once("input", lambda: sorted(glob.glob(...))), and read only those. To go on now, move the new '
        "files away and retry. If they have been staged, take the finished writes out of the script too"
    )
