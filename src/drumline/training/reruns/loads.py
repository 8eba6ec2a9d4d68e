"""A checkpoint's name gives a program that starts again the run that it gave the first time."""

import functools
import itertools
import linecache
import sys
import threading
import time
import traceback
from collections import Counter
from types import FrameType
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from drumline.data.reruns.description import digest_of
from drumline.data.reruns.later_rounds import doubt_about, later_rounds
from drumline.data.reruns.loaded_models import find, loaded_models_of, own_question
from drumline.data.reruns.queries import QueriesNote
from drumline.data.reruns.rounds import current_round, round_at
from drumline.errors import DataLostError, Error, ResumeError
from drumline.protocol.control_messages import FindCheckpoint, SavedCheckpoint
from drumline.runtime.ownership import is_users
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.reruns.stages import stages_of
from drumline.runtime.tasks import runner
from drumline.runtime.tasks.notes import current_keys
from drumline.training.checkpoints.format import Packed
from drumline.training.checkpoints.reader import CheckpointReader, read_with_retries
from drumline.training.reruns import upgrades
from drumline.training.reruns.notes import TrainNote
from drumline.training.reruns.uses import UsesNote

MOST_ANSWERS = 1000  # To one question. A program that gets more is following a run of another job.

# The frames that start a submitted script are part of each stored place, as release 0.4.0 had them.
_STARTER = [
    (
        "run_as_main",
        " " * 8 + 'exec(compile(loader.get_data(script), script, "exec", dont_inherit=True), vars(main))\n',
    ),
    ("<module>", "    run_as_main(sys.argv[0])\n"),
]

_Question = tuple[str, int, bool, tuple[str, ...]]


class LoadNote(Struct, frozen=True, tag="load 1"):
    """The answers to one question. Release 0.3.0 kept only the name, and its place among the calls."""

    name: str
    after: int = -1  # The index of the last run of that name that the program had come to.
    is_warm_start: bool = False
    keys: tuple[str, ...] = ()
    answers: list[tuple[str, int]] = []  # A run's id, or none, and how often in a row it was given.
    places: set[str] = set()  # From which the program asked it.
    given_at: float = 0  # For a worker's question.
    answered_at: float = 0  # When the program's question last got a new answer.

    @property
    def question(self) -> _Question:
        return self.name, self.after, self.is_warm_start, self.keys


class Asker(NamedTuple):
    """A worker that loads a checkpoint."""

    is_for_query: bool
    member_of: int | None  # The index of its run's call.
    is_first: bool  # Its process has not asked for that name before.


class Loads:
    def __init__(self, log: JobLog) -> None:
        self._log, self._lock = log, threading.Lock()
        self._noted = {
            note.question: (call.index, note) for call, note in log.notes(LoadNote) if note.answers
        }
        self.edited_calls: set[int] = set()  # New runs, in place of finished ones that loaded their own name.
        self._asked: Counter[_Question] = Counter()
        self._given_to_queries: dict[tuple[str, bool, str], dict[int, str]] = {}  # By each one's number.
        self._renewed: set[_Question] = set()
        self._answered_again: dict[str, int] = {}  # By name, the index of an earlier attempt's note.
        self._given_anew: set[str] = set()  # Runs that no earlier attempt got for the same question.

    def run_of(self, name: str, is_warm_start: bool) -> str:
        """The id of a run, or an empty string."""
        log = self._log
        fresh = LoadNote(name, log.last_run.get(name, -1), is_warm_start, current_keys.get())
        lines = calling_place(sys._getframe())  # Release 0.4.0 kept only these.
        place = f"{lines} {current_round().values[:12]}"
        with self._lock:
            index, note = self._noted.get(fresh.question) or (log.new_index(), fresh)
            self._asked[fresh.question] += 1
            left = self._asked[fresh.question]
            if self._may_ask_again(index, note):
                note.answers.clear()
            passed_over: list[str] = []
            if deleted := self._deleted_answer(note):
                if not last_end():
                    raise DataLostError(f"{name!r} gave this job run {deleted}, whose checkpoint is deleted")
                note.answers.clear()
                passed_over = [call.run for call in log.unclaimed if call.run and call.index > index]
            for at, (run, times) in enumerate(note.answers):
                if (left := left - times) <= 0:
                    if note.answered_at < last_end() and self._is_trained_anew(name, run):
                        note.answers[at:] = [(run, given)] if (given := times + left - 1) else []
                        break
                    is_elsewhere = note.places and note.places.isdisjoint((place, lines))
                    if is_elsewhere and self._has_finished_since(name, index):
                        doubt = "This load is at another place or in another round, so it may mean either"
                        raise _passed_over(name, doubt)
                    self._answered_again[name] = index
                    return run
            ahead = self._runs_ahead(name, index)
            later = later_rounds(log, name) if (own := log.own_run(name)) else []
            if doubt := doubt_about(name, later):
                raise ResumeError(doubt)
            if own and not later:
                question = own_question(log, own)
            else:
                question = FindCheckpoint(name, [*ahead, *passed_over], is_warm_start)
            run = self._find(question)
            self._given_anew.add(run)
            note.places.add(place)
            if note.answers and note.answers[-1][0] == run:
                note.answers[-1] = run, note.answers[-1][1] + 1
            elif len(note.answers) < MOST_ANSWERS:
                note.answers.append((run, 1))
            self._noted[fresh.question] = index, (note := replace(note, answered_at=time.time()))
            log.note(index, note)
            return run

    def run_for_worker(self, question: FindCheckpoint, asker: Asker) -> str:
        """Each process of a run first gets what the run first got, so that a restart mixes no two models."""
        models, run = loaded_models_of(self._log), None
        if asker.member_of is not None and asker.is_first:
            run = models.first_answer(asker.member_of, question)
        if run is None or self._is_gone(run):
            run = self._answer_worker(question, asker)
        models.add(
            question, find(self._log, FindCheckpoint(run, is_id=True)) if run else None, asker.member_of
        )
        return run

    def _answer_worker(self, question: FindCheckpoint, asker: Asker) -> str:
        """Workers ask in any order and number, so a question goes by the place at which the program waits.

        All of one query's functions get one answer.
        """
        log, name, is_for_query = self._log, question.name, asker.is_for_query
        if name in log.trained_by_workers:
            return self._find(question)
        frame = sys._current_frames().get(threading.main_thread().ident or 0)
        now = round_at(frame, stops_at_keys=False)
        place = f"a worker at {calling_place(frame)} {now.values[:12]}"
        with self._lock:
            if log.own_run(name) and log.last_run[name] not in log.unfinished:
                return self._own_round(name, place, is_for_query)
            answers = self._given_to_queries.setdefault((name, question.prefers_finished, place), {})
            if is_for_query and log.queries_begun in answers:
                return answers[log.queries_begun]
            keys = place, str(len(answers) if is_for_query else "")
            fresh = LoadNote(name, log.last_ended(name), question.prefers_finished, keys)
            index, note = self._noted.get(fresh.question, (None, fresh))
            earlier = note if index is not None and index < log.first_index else None
            run = self._choose_for_worker(question, earlier, asker)
            if now.is_named and (index is None or (earlier and earlier.given_at < last_end())):
                note = replace(fresh, answers=[(run, 1)], given_at=time.time())
                self._noted[fresh.question] = log.new_index() if index is None else index, note
                log.note(*self._noted[fresh.question])
            if is_for_query:
                answers[log.queries_begun] = run
            return run

    def _own_round(self, name: str, place: str, is_for_query: bool) -> str:
        """The job's last run of the name, unless an earlier attempt had asked here only after later ones."""
        log, later = self._log, later_rounds(self._log, name)
        rounds = {log.last_ended(name): log.own_run(name) or ""} | {each.index: each.run for each in later}
        own, last = min(rounds), max(rounds)
        asked = [note for _, note in log.notes(LoadNote) if note.name == name and note.given_at]
        here = {note.after for note in asked if note.keys[0] == place}
        doubt = doubt_about(name, later)
        if found := [index for index in rounds if index in here]:
            index = found[0]
        elif not log.nonce or ((doubt or not is_for_query) and any(note.after == own for note in asked)):
            index = own  # The line may have been edited, and the program need not wait for a task.
        else:
            index = last
        if doubt and index != own:
            raise Error(doubt)
        run = self._find(own_question(log, rounds[index]))
        note = LoadNote(name, index, keys=(place, ""), answers=[(run, 1)], given_at=time.time())
        if note.question not in self._noted:
            self._noted[note.question] = log.new_index(), note
            log.note(*self._noted[note.question])
        return run

    def _choose_for_worker(self, question: FindCheckpoint, earlier: LoadNote | None, asker: Asker) -> str:
        """An earlier attempt's answer stands while its runs lie ahead. A run that is going is followed."""
        log, name = self._log, question.name
        last, ahead = log.last_run.get(name, -1), [call for call in log.unclaimed if call.name == name]
        is_going, is_gone = last in log.unfinished, earlier and self._is_gone(earlier.answers[0][0])
        first = earlier.answers[0][0] if earlier and not is_gone else None
        if earlier and first is not None and asker.is_for_query:
            is_same_try = earlier.given_at >= last_end()
            if any(at < log.first_index and (is_same_try or at == last) for at in set(log.unfinished)):
                return first
        newest = is_going and find(log, replace(question, without=[call.run or "" for call in ahead]))
        if newest and not newest.final:
            return newest.owner
        if own := log.own_run(name):
            return self._find(own_question(log, own))
        is_its_input = is_going and (asker.is_for_query or asker.member_of == last)
        is_new = last in self.edited_calls or (first is not None and last >= log.first_index)
        if is_its_input and is_new and any(call.state == "finished" for call in ahead):
            raise Error(  # A function may take a `ResumeError` to mean that there is no checkpoint yet.
                f"the program was started again, and a run of {name!r} that loaded that name has finished. "
                "This call to train is another, so it may follow that run or replace it. To replace it, "
                "delete its checkpoint. To follow it, put each round in a call of dl.once"
            )
        if first is None or not ahead:
            without = [call.run or "" for call in ahead if call.state == "open" or is_gone]
            return self._find(replace(question, without=without))
        return first

    def _is_trained_anew(self, name: str, run: str) -> bool:
        """Whether a task or actor has just given the name another model. One with the same bits is none."""
        newest = stages_of(self._log).last_by_workers(0).get(name, run)
        return newest != run and self._model_of(newest) not in (None, self._model_of(run))

    def _model_of(self, run: str) -> tuple[int, dict[str, Packed]] | None:
        session = self._log.session

        async def saved() -> SavedCheckpoint:
            if not (found := await session.leader.call(FindCheckpoint(run, is_id=True))):
                raise DataLostError(f"the checkpoint of run {run} has been deleted")
            return found

        async def read(reader: CheckpointReader) -> tuple[int, dict[str, Packed]]:
            return reader.manifest.position.step, reader.manifest.ranks[0].tracked

        return (
            session.run(read_with_retries(session, saved, read)) if run and not self._is_gone(run) else None
        )

    def _find(self, question: FindCheckpoint) -> str:
        return artifact.owner if (artifact := find(self._log, question)) else ""

    def _is_gone(self, run: str) -> bool:
        return bool(run) and not self._find(FindCheckpoint(run, is_id=True))

    def _deleted_answer(self, note: LoadNote) -> str | None:
        """An earlier attempt's. A run that has started from it can do without it."""
        log = self._log
        if self._asked[note.question] > 1 or not (run := next((run for run, _ in note.answers if run), None)):
            return None
        if note.is_warm_start and any(old.start == run for _, old in log.notes(TrainNote)):
            return None
        return run if self._is_gone(run) else None

    def _may_ask_again(self, index: int, note: LoadNote) -> bool:
        """In a retry, whether there was no run, and nothing that the job keeps was done with that answer."""
        if not last_end() or note.question in self._renewed or any(run for run, _ in note.answers):
            return False
        self._renewed.add(note.question)
        log = self._log
        idle = {
            call.index for call, _ in [*log.notes(LoadNote), *log.notes(QueriesNote), *log.notes(UsesNote)]
        }
        # A run whose warm start is missing never takes a step.
        idle |= {call.index for call, old in log.notes(TrainNote) if note.is_warm_start and not old.start}
        later = [call for call in log.earlier if call.index > index]
        return all(call.index in idle and call.state != "finished" for call in later)

    def _runs_ahead(self, name: str, index: int) -> list[str]:
        """Those to pass over. A program that asks more often than before has skipped any that have ended."""
        # Release 0.3.0 noted only the place of a question among the calls.
        places = [
            call.index for call, old in self._log.notes(LoadNote) if old.name == name and not old.answers
        ]
        since = min(places, default=self._log.first_index)
        upgrades.check_load(self._log, name, since)
        return [
            call.run
            for call in self._log.unclaimed
            if call.run
            and (not call.note or call.index > since or (call.index > index and call.state == "open"))
        ]

    def check_new_run(self, name: str | None, now: TrainNote) -> None:
        """Refuse a run that may have been meant to start from one that the name has just passed over."""
        self._check_own_result(now)
        since = self._answered_again.get(name or "")
        if name and since is not None and self._has_finished_since(name, since):
            raise _passed_over(name, "This call to train is another, so it may follow that run or replace it")

    def _has_finished_since(self, name: str, index: int) -> bool:
        """Whether the program has yet to come to a finished run of that name, or has skipped one."""
        later = (call for call in self._log.unclaimed if call.index > index)
        return any((call.name, call.state) == (name, "finished") for call in later)

    def _check_own_result(self, now: TrainNote) -> None:
        """A round that had ended, but was not yet marked as done, would be trained on top of itself."""
        log = self._log
        for call, old in log.notes(TrainNote):
            is_alike = (old.code, old.data, old.keys) == (now.code, now.data, now.keys)
            had_loaded = any(at < call.index and each.name == call.name for at, each in self._noted.values())
            if is_alike and had_loaded and call.run in self._given_anew and log.is_unclaimed(call.index):
                raise ResumeError(
                    f"the program was started again, and {call.name!r} gave it a run that had this call's "
                    "code and data. It may be this call's own result, or the last round's. Put each round in "
                    "a call of dl.once"
                )


def _passed_over(name: str, doubt: str) -> ResumeError:
    return ResumeError(
        f"the program was started again, and a run of {name!r} has finished since it first loaded that name. "
        f"{doubt}. Put each round in a call of dl.once"
    )


def calling_place(innermost: FrameType | None) -> str:
    """A digest of the user's lines that are running. Their numbers would change with any edit above them."""
    stack = itertools.takewhile(
        lambda at: at[0].f_globals is not vars(runner), traceback.walk_stack(innermost)
    )
    own = [(frame.f_code, line) for frame, line in stack if is_users(frame.f_globals.get("__name__"))]
    lines = [(code.co_qualname, linecache.getline(code.co_filename, line)) for code, line in own]
    if [name for name, _ in lines[-2:]] == [name for name, _ in _STARTER]:
        lines[-2:] = _STARTER
    return digest_of(lines)[:12]


@functools.cache
def loads_of(log: JobLog) -> Loads:
    return Loads(log)
