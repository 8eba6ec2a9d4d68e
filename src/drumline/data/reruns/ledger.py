"""The program's record of the job's writes. Workers reach it through `ask`, so all have the same rules."""

import functools
import itertools
import os
import threading
from collections.abc import Callable, Iterable
from typing import Any, Concatenate, NamedTuple, ParamSpec, TypeVar

from msgspec.structs import replace

from drumline.data.io.receipts import GangMark, Receipt, is_within
from drumline.data.io.storage import File, Storage
from drumline.data.io.written_names import is_part, tag_in
from drumline.data.reruns import write_inputs
from drumline.data.reruns.callers import Caller, InputFiles, Reads, current_caller
from drumline.data.reruns.description import digest_of, is_same_version
from drumline.data.reruns.early_reads import AnswersNote, EarlyReads, grown_input_error
from drumline.data.reruns.harm import Harm
from drumline.data.reruns.later_changes import check_has_its_tables, check_nothing_came_after
from drumline.data.reruns.read_files import ReadFiles
from drumline.data.reruns.remote_reads import RemoteReads
from drumline.data.reruns.resumed_writes import lost_steps_write
from drumline.data.reruns.write_history import WriteHistory
from drumline.data.reruns.write_rules import (
    MOST_INPUTS,
    Earlier,
    Situation,
    WriteNote,
    check_leaves_nothing_out,
    content_of,
    is_same_run,
    same_write,
    write_to_complete,
)
from drumline.errors import ResumeError
from drumline.runtime.context import in_worker
from drumline.runtime.reruns import clock, own_marks
from drumline.runtime.reruns.early_opens import check_unread
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.retries import checks_at_end
from drumline.runtime.session import Session
from drumline.runtime.session_calls import answering_session, call_in_session

P = ParamSpec("P")
T = TypeVar("T")


class WriteCall(NamedTuple):
    caller: Caller
    note: WriteNote  # The ledger fills in what only the program knows.
    reads: Reads
    other_files: list[InputFiles]  # Those that it does not replace.
    receipts: list[Receipt]
    whole: set[str]  # The tags of those whose files are all there.
    overwrite: bool  # Without it the folder had no rows to read.
    is_unopened: bool
    file_forms: dict[str, set[str]]  # Of `other_files`.
    brought: str  # In a gang, a digest of its rows from memory and of the files that the job made by hand.
    files: list[File]  # All that it reads.
    scratch: list[str]  # The scratch names in its folder's path, which only its own process knows.
    s3: Storage | None  # Of a source on S3, if it has one.


class Verdict(NamedTuple):
    is_made: bool
    lost_tags: list[str] = []
    own_tags: list[str] = []
    mark: GangMark = GangMark()
    may_differ: bool = False  # From the write that was made in its place.


class Ledger:
    def __init__(self, log: JobLog) -> None:
        self._log, self._lock = log, threading.RLock()
        self._history = WriteHistory(log)
        self._reads = EarlyReads(self._history)
        self._remote = RemoteReads(self._history)
        self._verdicts: dict[str, Verdict] = {}  # By tag, since a worker may ask twice.
        self._taken_over: dict[str, object] = {}  # By the tag of another job's write, who last came to it.
        self._step_reads: dict[tuple[int, int], tuple[object, set[str]]] = {}  # By run and rank.
        self.programs_tags: set[str] = (
            set()
        )  # Of a program that is not submitted, whose writes have no notes.
        if log.is_kept:
            checks_at_end.add(self._reads.check_end)

    def begin(self, call: WriteCall) -> Verdict:
        """Raises `ResumeError` if it cannot be known whether the write has been made."""
        if (step := call.caller.step) and step.run in self._log.trials:
            raise ResumeError("write_parquet: a new time or id in the training function may reach these rows")
        self._remote.add(call.caller, call.reads)
        with self._lock:
            if (tag := call.note.tag) not in self._verdicts:
                self._verdicts[tag] = self._decide(call)
        if not (verdict := self._verdicts[tag]).is_made and self._log.is_kept:
            if answers := self._reads.answers[tag]:
                self._log.note(self._log.new_index(), AnswersNote(tag, answers))
            self._log.note(*self._history.notes[tag])
        return verdict

    def to_complete(self, call: WriteCall) -> WriteNote | None:
        if self.own_tags(call.file_forms):  # A folder that is staged again has old rows in new files.
            return None
        with self._lock:
            found = write_to_complete(replace(call.note, place=call.caller.place), self._situation(call))
        return found.note if found else None

    def builds_on(self, caller: Caller, folder: str, reads: Reads) -> bool:
        """A step may take the folder's rows through memory or a second folder."""
        with self._lock:
            (read := self._read_in_step(caller)).update(reads.folders)
            return any(is_within(each, folder) for each in read)

    def end(self, tag: str, uses: bytes) -> None:
        with self._lock:
            index, note = self._history.notes[tag]
            self._history.notes[tag] = index, replace(note, finished=True, uses=uses)
            self._log.add_written(note.folder)
        if self._log.is_kept:
            self._log.note(*self._history.notes[tag])

    def leave_out(
        self, table: str, names: list[str], written: set[str], are_gone: Callable[[], bool] | None
    ) -> None:
        if self._log.is_kept:
            with self._lock:
                own_marks.note_left_out(self._log, table, names, written, are_gone)

    def has_writes_of(self, run: int) -> bool:
        with self._lock:
            return any((step := e.place.step) and step.run == run for _, e in self._history.notes.values())

    def rewritten_input(self, run: int, index: int) -> str:
        with self._lock:
            return self._remote.rewritten(run, index)

    def undone_writes_of(self, run: int) -> list[WriteNote]:
        with self._lock:
            return self._history.undone(run, current_caller())

    def has_appended_to(self, path: str) -> bool:
        """Whether that file of a write has given way to a later write's, which are made from its rows."""
        if not self.has_written(path) or os.path.exists(path):
            return False
        with self._lock:
            notes, old = self._history.notes, self._history.notes[tag_in(path)][1]
            tags = self.own_tags(
                tag_in(name) for _, _, names in os.walk(old.folder) for name in names if is_part(f"/{name}")
            )
            heirs = (notes[tag][1] for tag in tags - {old.tag})
            return any(
                is_within(os.path.realpath(path), e.folder) and old in self._history.origins(e) for e in heirs
            )

    def has_written(self, path: str) -> bool:
        return is_part(path) and tag_in(path) in self._history.notes

    def own_tags(self, tags: Iterable[str]) -> set[str]:
        return {tag for tag in tags if tag in self._history.notes}

    def recorded_answer(self, caller: Caller, question: str, reads: Reads, has_code: bool) -> bytes | None:
        self._remote.add(caller, reads)
        with self._lock:
            self._read_in_step(caller).update(reads.folders)
            return self._reads.recorded(caller, question, reads, has_code)

    def record_answer(self, caller: Caller, question: str, reads: Reads, pickled: bytes | None) -> None:
        with self._lock:
            self._reads.record(caller, question, reads, pickled)

    def check_read(self, caller: Caller, reads: Reads) -> None:
        with self._lock:
            self._reads.check(caller, reads)

    def writes_below(self, caller: Caller, reads: Reads) -> set[str]:
        with self._lock:
            return self._reads.writes_below(caller, reads)

    def _decide(self, call: WriteCall) -> Verdict:
        history, caller, place = self._history, call.caller, call.caller.place
        forms = history.forms_of(call.other_files)
        outside = (each for tag, own in call.file_forms.items() if tag not in history.notes for each in own)
        note = replace(
            call.note,
            place=place,
            keys=place.keys,
            interval=replace(call.note.interval, end=clock.now()),
            rows=history.rows_as_noted(call.note),
            other_files=digest_of(forms) if forms else "",
            input_forms=set(forms[:MOST_INPUTS]),
            sources=sorted(self.own_tags(call.reads.tags))[:MOST_INPUTS],
            outside=_few(set(outside)),
        )
        now, mark = self._situation(call), self._mark_of(call)
        if mark.call and self._takes_over(call, mark, now):
            return Verdict(True, may_differ=True)
        found = None
        if note.completes:
            history.come_to(history.seen_by(caller, note.completes), caller)
        elif found := same_write(self._as_copy(note, now), now):
            check_leaves_nothing_out(found.note, note, now)
            brought = set(note.sources) - now.replaced_tags if self._log.is_unclaimed(found.number) else ()
            if history.has_new_origin(brought, [found.note.tag], caller):
                raise grown_input_error(note.folder)
            if note.kind == "rewrite":
                check_has_its_tables(found.note, history)
            if self._log.is_unclaimed(found.number) and not note.rows:  # Rows from memory have been compared.
                check_unread(found.number, note.folder)
            history.come_to(found, caller)
            self._reads.take_answers(note.folder)
        self._reads.check_not_misread(note)
        lost = [each for each in history.writes_to(note.folder, caller) if each.is_ahead]
        if found or (lost and self._is_only_for_its_result(caller, now)):
            return Verdict(True)
        if call.reads.held_early and not note.completes:
            self._reads.note_read(caller, Reads(set(), [], held_early=call.reads.held_early))
            self._reads.check_not_misread(note)
        if note.kind == "rewrite":
            _check_receipts_not_lost(note, lost, call.receipts)
        Harm(history, caller, note, call.files, call.overwrite, call.scratch, call.s3).check(now.history)
        if note.kind == "plain" and now.has_rows and not caller.step:
            tags = [each.write.tag for each in call.receipts]
            check_nothing_came_after(note, now, self._log, self._reads.read_additions, tags)
        foreign = [e for e in call.files if not self.has_written(e.path)]
        listed = ReadFiles.beside(note.folder) if note.rows and not caller.step else None
        note = replace(note, read=ReadFiles.of(foreign), listed=listed)
        if note.kind != "compaction" and not caller.step and not note.completes:
            self._reads.note_read(caller, call.reads)
        has_lost_steps = any(each.is_ahead and is_same_run(each.note.place, place) for each in now.history)
        starts_over = note.kind == "plain" or (note.kind == "rewrite" and has_lost_steps)
        history.begin(replace(note, starts_over=starts_over, content=content_of(note, now)), caller)
        self._reads.answers[note.tag] = self._reads.take_answers(note.folder)
        own = [*(each.note.tag for each in now.history), *self._taken_over]
        return Verdict(False, [each.note.tag for each in lost], own, mark)

    def _read_in_step(self, caller: Caller) -> set[str]:
        """The folders that a gang's loop has read at this point of its run."""
        if not (step := caller.step):
            return set()
        if self._step_reads.get(rank := (step.run, step.rank), (None,))[0] != step:
            self._step_reads[rank] = step, set()
        return self._step_reads[rank][1]

    def _mark_of(self, call: WriteCall) -> GangMark:
        if not (caller := call.caller).step or not caller.mark:
            return GangMark()
        if self.builds_on(caller, call.note.folder, call.reads):
            return GangMark(f"{caller.mark}_{call.note.table_before}", caller.step.step + 1)
        return GangMark(f"{caller.mark}_{call.brought}")

    def _takes_over(self, call: WriteCall, mark: GangMark, now: Situation) -> bool:
        lineage = call.caller.lineage
        taken = {tag for tag, taker in self._taken_over.items() if taker == lineage}
        if found := lost_steps_write(call.note, mark, call.receipts, taken, now):
            self._taken_over[found.write.tag] = lineage
        return bool(found)

    def _situation(self, call: WriteCall) -> Situation:
        history, caller, tags = self._history, call.caller, [each.write.tag for each in call.receipts]
        own = [history.seen_by(caller, tag) for tag in tags if tag in history.notes]
        last_ones = list(
            itertools.takewhile(lambda e: e in history.notes or e in self.programs_tags, tags[::-1])
        )
        newest_foreign = max((at for at, tag in enumerate(tags) if tag not in history.notes), default=0)

        def are_functions_same(write: Earlier) -> bool:
            if not write.note.has_functions or not write.note.uses:
                return not write.note.has_functions or history.is_on_course(write, caller)
            is_free = call.note.kind != "rewrite" and write_inputs.can_be_repeated(self._log, write.number)
            return not write_inputs.have_changed(
                self._log, write.note.uses, history.is_needed(write), is_free
            )

        return Situation(
            history=[each._replace(is_whole=each.note.tag in call.whole) for each in own],
            last_foreign=sum(tag in history.notes for tag in tags[:newest_foreign]),
            is_intact=bool(tags) and tags[-1] in call.whole,
            has_rows=call.note.replaces_rows,
            inputs_ahead=history.writers_ahead(call.reads, caller),
            other_inputs=history.forms_not_ahead(call.reads, caller),
            may_be_fed_back=call.overwrite and call.note.replaces_rows,
            is_unopened=call.is_unopened,
            is_on_course=functools.partial(history.is_on_course, caller=caller),
            is_needed=history.is_needed,
            are_functions_same=are_functions_same,
            origins=history.origins,
            replaced_tags={each.tag for each in set(call.reads.inputs) - set(call.other_files)},
            before_programs=set(itertools.dropwhile(lambda tag: tag not in self.programs_tags, last_ones)),
        )

    def _is_only_for_its_result(self, caller: Caller, now: Situation) -> bool:
        """A task that had finished leaves the folder to later writes, unless that has been emptied."""
        makers = filter(None, (self._history.makers.get(each.note.tag) for each in now.history))
        return caller.is_rebuild and now.has_rows and all(each.lineage != caller.lineage for each in makers)

    def _as_copy(self, new: WriteNote, now: Situation) -> WriteNote:
        """Equal sizes and times will do on the way to an unfinished run, unless swapped for a retry."""
        for each in now.history:
            listed, versions = each.note.inputs
            is_alike = each.is_ahead and listed == new.inputs[0] and now.is_needed(each)
            if is_alike and (now.is_on_course(each) or is_same_version(versions, new.inputs[1], True)):
                return replace(new, inputs=each.note.inputs)
        return new


def _few(forms: set[str]) -> set[str]:
    return forms if len(forms) <= MOST_INPUTS else {digest_of(sorted(forms))}


def _check_receipts_not_lost(new: WriteNote, lost: list[Earlier], receipts: list[Receipt]) -> None:
    """A program may fill the folder in every attempt, but only the first rows are surely no result."""
    present = {each.write.tag for each in receipts}
    # Release 0.6.0 took no digest.
    has_first_rows = any(e.note.table_before == new.table_before != "" or not e.note.exact for e in lost)
    is_refilled = not new.is_input_old and (bool(receipts) or has_first_rows)
    for old in (each.note for each in lost):
        is_same = (old.query, old.keys, old.place.step) == (new.query, new.keys, new.place.step)
        if is_same and old.finished and old.tag not in present and (old.is_input_old or not is_refilled):
            raise ResumeError(
                f"write_parquet: this job has already changed the rows of {new.folder} in place, and others "
                "have replaced those files since, with their receipts. They may hold its result, or new "
                "input. Nothing was written. Check the rows, and submit what is left as a new job"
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
