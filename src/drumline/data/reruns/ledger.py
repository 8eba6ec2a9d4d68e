"""The program's record of the job's writes, and of the answers that were read from the rows they replaced.

Workers call its methods through `ask`, so tasks, gangs and the program have the same rules.
"""

import functools
import threading
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable
from typing import Any, Concatenate, NamedTuple, ParamSpec, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from drumline.data.io.receipts import Receipt, is_within
from drumline.data.reruns import write_inputs
from drumline.data.reruns.callers import Caller, InputFiles, Reads
from drumline.data.reruns.description import digest_of, is_same_version
from drumline.data.reruns.write_rules import (
    Earlier,
    Place,
    Situation,
    WriteNote,
    content_of,
    is_same_run,
    same_write,
)
from drumline.errors import ResumeError
from drumline.runtime.context import in_worker
from drumline.runtime.reruns.job_log import MAX_CONTENT_BYTES, JobLog, job_log_of
from drumline.runtime.reruns.once import recorded_results
from drumline.runtime.reruns.retries import checks_at_end, last_end
from drumline.runtime.session import Session
from drumline.runtime.session_calls import answering_session, call_in_session
from drumline.runtime.tasks.notes import keys_of_scope, run_digest

P = ParamSpec("P")
T = TypeVar("T")

MOST_ANSWERS = 1000  # The newest are kept, of those whose rows no write has replaced yet.
MOST_ANSWER_INPUTS = 1000
MOST_SOURCES = 10_000  # So that a note has room.
LARGEST_ANSWER_BYTES = 128 << 10


class Answer(Struct, frozen=True, array_like=True):
    question: str  # A digest.
    place: Place
    inputs: set[str]
    pickled: bytes | None  # None if it was too large.


class AnswersNote(Struct, frozen=True, tag="answers 1"):
    write: str  # The tag of the write that replaced the rows.
    answers: list[Answer]


class FolderState(NamedTuple):
    receipts: list[Receipt]
    whole: set[str]  # The tags of those whose files are all there.
    has_rows: bool
    is_input_old: bool  # The write reads files there that are older than its process.


class Verdict(NamedTuple):
    is_made: bool
    lost_tags: list[str] = []
    own_tags: list[str] = []


class Ledger:
    def __init__(self, log: JobLog) -> None:
        self._log, self._lock = log, threading.RLock()
        self._notes: dict[str, tuple[int, WriteNote]] = {}  # By tag.
        self._tags: dict[str, list[str]] = defaultdict(list)  # By folder, oldest first.
        self._callers: dict[str, Caller] = {}  # By tag, who in this attempt has made it, or come to it.
        self._makers: dict[str, object] = {}  # By tag, the lineage that has made it.
        self._verdicts: dict[str, Verdict] = {}  # A worker may ask twice.
        self._answers = {note.write: note.answers for _, note in log.notes(AnswersNote)}
        self._new_answers: deque[tuple[set[str], Answer]] = deque(maxlen=MOST_ANSWERS)  # With their folders.
        self._given = Counter[tuple[object, ...]]()
        self._read_early: set[str] = set()  # Writes whose rows were read before the program came to them.
        self._must_come_to: set[str] = set()  # Writes above which the program seemed to be.
        for call, note in log.notes(WriteNote):
            self._add(call.index, note)

    # Writes.

    def begin(
        self,
        caller: Caller,
        note: WriteNote,
        state: FolderState,
        reads: Reads,
        others: list[InputFiles],
        may_be_fed_back: bool,
    ) -> Verdict:
        """Raises `ResumeError` if it cannot be known whether the write has been made."""
        place = _place_of(caller)
        with self._lock:
            if note.tag in self._verdicts:
                return self._verdicts[note.tag]
            other_files = digest_of(self._forms_of(others)) if others else ""
            note = replace(note, place=place, keys=place.keys, other_files=other_files)
            now = self._situation(caller, note, state, reads, may_be_fed_back and not caller.had_raised)
            if found := same_write(_as_copy(note, now, self._is_needed), now):
                self._come_to(found.note.tag, caller)
                self._take_answers(note.folder)
            self._check_not_misread(note)
            verdict = Verdict(True)
            if not found and not self._is_only_for_its_result(caller, note, now):
                self._check_receipt_not_lost(caller, note, state)
                self._note_early_reads(caller, [] if note.kind == "compaction" else now.inputs_ahead)
                has_lost_steps = any(e.is_ahead and is_same_run(e.note.place, place) for e in now.history)
                starts_over = note.kind == "plain" or (note.kind == "rewrite" and has_lost_steps)
                sources = sorted(self.own_tags(reads.tags))[:MOST_SOURCES]
                content = content_of(note, now)
                lost = [each.note.tag for each in self._in(note.folder, caller) if each.is_ahead]
                verdict = Verdict(False, lost, [each.note.tag for each in now.history])
                note = replace(note, starts_over=starts_over, sources=sources, content=content)
                self._add(self._log.new_index(), note)
                self._callers[note.tag], self._makers[note.tag] = caller, caller.lineage
                self._answers[note.tag] = self._take_answers(note.folder)
            self._verdicts[note.tag] = verdict
        if not verdict.is_made and self._log.is_kept:
            if answers := self._answers[note.tag]:
                self._log.note(self._log.new_index(), AnswersNote(note.tag, answers))
            self._log.note(*self._notes[note.tag])
        return verdict

    def end(self, tag: str, uses: bytes) -> None:
        with self._lock:
            index, note = self._notes[tag]
            self._notes[tag] = index, replace(note, finished=True, uses=uses)
            self._log.add_written(note.folder)
        if self._log.is_kept:
            self._log.note(*self._notes[tag])

    def index_of(self, tag: str) -> int:
        return self._notes[tag][0]

    def own_tags(self, tags: Iterable[str]) -> set[str]:
        return self._notes.keys() & tags

    def _forms_of(self, inputs: Iterable[InputFiles]) -> list[str]:
        """The same for a folder that has been made again with the same rows."""
        return [self._notes[e.tag][1].content + e.shape if e.tag in self._notes else e.digest for e in inputs]

    def _is_on_course(self, earlier: Earlier, caller: Caller) -> bool:
        if earlier.note.tag in self._callers:
            return not caller.had_raised
        has_new_run = self._log.has_begun_run and not earlier.note.place.step
        return earlier.note.interval.end > last_end() and not has_new_run

    def _situation(
        self, caller: Caller, note: WriteNote, state: FolderState, reads: Reads, may_be_fed_back: bool
    ) -> Situation:
        tags = [each.write.tag for each in state.receipts]
        history = [
            self._earlier(t, caller)._replace(is_whole=t in state.whole) for t in tags if t in self._notes
        ]
        newest_foreign = max((at for at, tag in enumerate(tags) if tag not in self._notes), default=0)

        is_on_course = functools.partial(self._is_on_course, caller=caller)

        def are_functions_same(earlier: Earlier) -> bool:
            if not earlier.note.has_functions or not earlier.note.uses:
                return not earlier.note.has_functions or is_on_course(earlier)
            is_needed = self._is_needed(earlier)
            return not write_inputs.have_changed(self._log, earlier.note.uses, is_needed)

        return Situation(
            history,
            sum(tag in self._notes for tag in tags[:newest_foreign]),
            bool(tags) and tags[-1] in state.whole,
            state.has_rows,
            self._ahead(reads, caller),
            may_be_fed_back and state.has_rows,
            is_on_course,
            are_functions_same,
            self._stems_from,
        )

    def _stems_from(self, write: Earlier, source: Earlier) -> bool:
        pending, seen = [write.note.tag], set()
        while pending:
            if (tag := pending.pop()) not in seen:
                seen.add(tag)
                pending += self._notes[tag][1].sources
        return source.note.tag in seen

    def _is_needed(self, earlier: Earlier) -> bool:
        """Whether the program is on its way back to a run that began after that write, and has not ended."""
        return any(run > earlier.number for run in self._log.runs_ahead())

    def _is_only_for_its_result(self, caller: Caller, note: WriteNote, now: Situation) -> bool:
        """A task that had finished leaves the folder to later writes, unless that has been emptied."""
        if not caller.is_rebuild or not now.has_rows:
            return False
        own = (each.note.tag for each in now.history)
        has_written = any(self._makers.get(tag) == caller.lineage for tag in own)
        return not has_written and any(each.is_ahead for each in self._in(note.folder, caller))

    def _check_receipt_not_lost(self, caller: Caller, new: WriteNote, state: FolderState) -> None:
        if new.kind != "rewrite" or not state.is_input_old:
            return
        present = {each.write.tag for each in state.receipts}
        for each in self._in(new.folder, caller):
            old = each.note
            is_same = (old.query, old.keys, old.place.step) == (new.query, new.keys, new.place.step)
            if is_same and each.is_ahead and old.finished and old.tag not in present:
                raise ResumeError(
                    f"write_parquet: this job has already changed the rows of {new.folder} in place, and "
                    "others have replaced those files since, with their receipts. They may hold its result, "
                    "or new input. Nothing was written. Check the rows, and submit what is left as a new job"
                )

    # Reads.

    def recorded_answer(
        self, caller: Caller, question: str, reads: Reads, has_functions: bool
    ) -> bytes | None:
        """What the query gave before a write that is ahead replaced its rows. None if it is to be run."""
        place = _place_of(caller)
        with self._lock:
            if not (ahead := self._ahead(reads, caller)):
                return None
            gone = {each.note.tag for each in ahead}
            kept_inputs = set(self._forms_of(each for each in reads.inputs if each.tag not in gone))
            for each in self._writes_ahead(reads, ahead, caller):
                tag, where = each.note.tag, (question, place.keys, place.step, place.round)
                found = [
                    kept
                    for kept in self._answers.get(tag, ())
                    if (kept.question, kept.place.keys, kept.place.step, kept.place.round) == where
                ]
                if len(found) > self._given[key := (caller.lineage, tag, where)]:
                    answer = found[self._given[key]]
                    self._given[key] += 1
                    is_stale = not kept_inputs <= answer.inputs or (has_functions and self._log.has_begun_run)
                    if answer.pickled is None or (is_stale and not self._is_on_course(each, caller)):
                        raise _read_between(each.note.folder)
                    if not caller.lineage and (answer.place != place or not place.round.is_named):
                        self._must_come_to.add(tag)
                        checks_at_end.add(self._check_end)
                    return answer.pickled
            self.check_read(caller, reads)
            return None

    def record_answer(self, caller: Caller, question: str, reads: Reads, pickled: bytes | None) -> None:
        with self._lock:
            inputs = set(self._forms_of(reads.inputs[:MOST_ANSWER_INPUTS]))
            self._new_answers.append((reads.folders, Answer(question, _place_of(caller), inputs, pickled)))

    def check_read(self, caller: Caller, reads: Reads) -> None:
        """Rows that are ahead are the right ones only if the program has skipped their write."""
        place = _place_of(caller)
        with self._lock:
            self._check_not_misread(None)
            for each in (ahead := self._ahead(reads, caller)) if not place.step else ():
                others = [other for other in self._in(each.note.folder, caller) if other.number < each.number]
                has_passed = any(other.is_in_this_attempt for other in others)
                is_here = (each.note.place.keys, each.note.place.round) == (place.keys, place.round)
                if has_passed and is_here and each.note.kind != "compaction":
                    raise _read_between(each.note.folder)
            if not place.step:
                self._note_early_reads(caller, ahead)

    def _note_early_reads(self, caller: Caller, ahead: list[Earlier]) -> None:
        for each in ahead if not caller.step else ():
            if each.note.replaces_rows and each.note.kind != "compaction":
                self._read_early.add(each.note.tag)
                checks_at_end.add(self._check_end)

    def _check_not_misread(self, new: WriteNote | None) -> None:
        """The program has come to such a write after all if it passes over it, or makes it again."""
        for tag in self._read_early:
            index, old = self._notes[tag]
            is_remade = new and (new.folder, new.query, new.keys) == (old.folder, old.query, old.keys)
            # Only the program's own loops show that it has skipped a round.
            is_remade = is_remade and new and (new.place.round == old.place.round or not new.is_programs)
            is_passed = self._log.is_kept and tag not in self._verdicts and not self._log.is_unclaimed(index)
            if is_remade or is_passed:
                raise _read_between(old.folder)

    def _check_end(self) -> None:
        self._check_not_misread(None)
        for index, note in map(self._notes.__getitem__, self._must_come_to):
            if self._log.is_unclaimed(index) and self._tags[note.folder][-1] not in self._callers:
                raise ResumeError(
                    f"the program was started again, and a query got the rows that {note.folder} had before "
                    "a write which the program then skipped. Put each round of that loop in a call of dl.once"
                )

    def _take_answers(self, folder: str) -> list[Answer]:
        """Those that were read from the folder, as many as a note has room for."""
        taken, room = [], MAX_CONTENT_BYTES - MOST_ANSWERS * 300
        for entry in [each for each in self._new_answers if any(is_within(f, folder) for f in each[0])]:
            self._new_answers.remove(entry)
            room -= len((answer := entry[1]).pickled or b"") + 40 * len(answer.inputs)
            taken.append(answer if room >= 0 else replace(answer, inputs=set(), pickled=None))
        return taken

    def _writes_ahead(self, reads: Reads, writers: list[Earlier], caller: Caller) -> list[Earlier]:
        """To the folders that are read, oldest first, without those that a new start has cancelled."""
        folders = {each.note.folder for each in writers} | (reads.folders & self._tags.keys())
        found = []
        for writes in (self._in(folder, caller) for folder in folders):
            passed = (e for e in writes if not e.is_ahead and (e.note.starts_over or not caller.lineage))
            start = max((each.number for each in passed), default=-1)
            found += [each for each in writes if each.is_ahead and each.number > start]
        return sorted(found, key=lambda each: each.number)

    # Who has come to which write.

    def _add(self, index: int, note: WriteNote) -> None:
        self._notes[note.tag] = index, note
        self._tags[note.folder].append(note.tag)

    def _come_to(self, tag: str, caller: Caller) -> None:
        self._callers[tag] = caller
        self._log.claim(self.index_of(tag))

    def _in(self, folder: str, caller: Caller) -> list[Earlier]:
        return [self._earlier(tag, caller) for tag in self._tags.get(folder, ())]

    def _ahead(self, reads: Reads, caller: Caller) -> list[Earlier]:
        writers = (self._earlier(tag, caller) for tag in reads.tags if tag in self._notes)
        return [each for each in writers if each.is_ahead]

    def _earlier(self, tag: str, caller: Caller) -> Earlier:
        (index, note), other, log = self._notes[tag], self._callers.get(tag), self._log
        theirs, ours = note.place.step, caller.step
        is_ahead = caller.replaces(other) if other else log.is_unclaimed(index)
        if theirs and ours and theirs.run == ours.run:  # It goes on from its checkpoint.
            is_ahead = is_ahead and theirs.step >= ours.step
        elif theirs and not other and (run := self._runs.get(theirs.run)) is not None:
            is_ahead = is_ahead and log.is_unclaimed(run)
        is_by_another_call = bool(other and log.is_kept and not (other.root and other.root == caller.root))
        is_kept = not other and not recorded_results(log).keys().isdisjoint(note.keys)
        return Earlier(index, note, is_ahead, is_by_another_call and not is_ahead, False, is_kept, bool(other) and is_ahead)

    @functools.cached_property
    def _runs(self) -> dict[int, int]:
        return {run_digest(call.run): call.index for call in self._log.earlier if call.run}


def _as_copy(new: WriteNote, now: Situation, is_needed: Callable[[Earlier], bool]) -> WriteNote:
    """Another host may have its own copy of the input, which will do on the way to an unfinished run."""
    for each in now.history:
        listed, versions = each.note.inputs
        if (
            each.is_ahead
            and listed == new.inputs[0]
            and is_same_version(versions, new.inputs[1], is_needed(each))
        ):
            return replace(new, inputs=each.note.inputs)
    return new


def _place_of(caller: Caller) -> Place:
    keys = keys_of_scope.get(caller.scope, ()) if caller.lineage else caller.keys
    return Place(keys, caller.step, caller.round, caller.lines)


def _read_between(folder: str) -> ResumeError:
    return ResumeError(
        f"this code is running again, and reads {folder} above a write that had replaced its rows. The rows "
        "from before that write, or from between two writes, are gone, and no answer to this query was kept. "
        "Put the query in a call of dl.once, or write each step to a folder of its own"
    )


@functools.cache
def ledger_of(log: JobLog) -> Ledger:
    return Ledger(log)


def ask(session: Session, method: Callable[Concatenate[Ledger, P], T], *given: P.args, **_: P.kwargs) -> T:
    """Calls a method of the program's ledger, from any process of the job."""
    if in_worker():
        answer: T = call_in_session(None, _answer, method.__name__, given)
        return answer
    return method(ledger_of(job_log_of(session)), *given, **_)


def _answer(method: str, given: tuple[Any, ...]) -> Any:
    return getattr(ledger_of(job_log_of(answering_session.get())), method)(*given)
