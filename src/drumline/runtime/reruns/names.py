"""The runs that names give in one job. The program decides, also for its workers, and notes it in its log."""

import functools
import linecache
import math
import os
import threading
from collections import Counter
from importlib.util import decode_source
from typing import NamedTuple

from msgspec import structs

from drumline.errors import DataLostError
from drumline.protocol.call_messages import ReturnRun
from drumline.protocol.control_messages import FindCheckpoint
from drumline.protocol.types import FIRST_ID_VARIABLE
from drumline.runtime.reruns import clock, old_names
from drumline.runtime.reruns.files import script
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.places import Place, Round, current_place, expressions_in, waiting_place
from drumline.runtime.reruns.retries import checks_at_end, last_end
from drumline.runtime.reruns.timeline import Entry, Timeline
from drumline.runtime.reruns.uses import watches_of

MOST_LOADS = 1000  # Of one name, and answers to one load. Any more follow another job's run.
NOWHERE = Place((), (), Round())  # Of a rank or a query's function, whose loads go by the program's place.


class Asker(NamedTuple):
    """A worker that loads or trains a name."""

    place: Place = NOWHERE
    task: str = ""  # This run of its task.
    lost: tuple[str, ...] = ()  # The earlier runs of that task, and of those that called it.
    run: int | None = None  # The index of the call that it works for.
    is_for_query: bool = False
    is_first: bool = True  # Its process has not asked for that name before.
    given_up: tuple[str, ...] = ()  # The runs of equal calls that had failed with their workers.


class Names:
    """Hold `lock` to use a timeline."""

    def __init__(self, log: JobLog) -> None:
        self.lock = threading.RLock()
        self._log, self._timelines = log, dict[str, Timeline]()
        self._indices = {entry: call.index for call, entry in log.notes(Entry)} | old_names.entries_of(log)
        self._earlier = set(self._indices)
        places = (each.place for each in reversed(self._indices) if each.place)
        self._rounds = {(place.exact, place.calls, place.round.counts): place.round for place in places}
        self._present: dict[tuple[object, ...], Entry] = {}  # The loads since each name's last run.
        self._heirs: dict[tuple[str, str], str] = {}  # By name and a call that was given up, its repeat.
        self._asked: Counter[Entry] = Counter()
        self._given_to_queries: dict[tuple[str, int], str] = {}
        for entry in self._earlier:
            entry.task = ""
            if call := log.runs.get(entry.run):
                entry.state = call.state or "failed"
        if log.is_kept:
            checks_at_end.add(self._check_end)

    def timeline(self, name: str | None) -> Timeline:
        if (name := name or "") not in self._timelines:
            known = (each for each in self._earlier if each.state == "load" or each.run in self._log.runs)
            earlier = [each for each in known if each.name == name]
            self._timelines[name] = Timeline(name, earlier, last_end(), self.is_gone)
        return self._timelines[name]

    def entry_for(self, name: str | None, asker: Asker | None = None) -> Entry:
        """A new one for a load here, at the end of its name's line."""
        place = NOWHERE if not self._log.is_kept else waiting_place() if asker else current_place()
        # The job's start time looks like a reading of the clock only to its first attempt.
        if place.exact and (first := self._rounds.get((place.exact, place.calls, place.round.counts))):
            place = structs.replace(place, round=first)
        entry = Entry(name or "", index := self._log.new_index(), "load", place.keys, place, at=clock.now())
        if asker:
            entry.worker, entry.task = asker.place, asker.task
            self._go_back(self.timeline(name), asker)
        self._indices[entry] = index
        return entry

    def note(self, entry: Entry) -> None:
        entry.at = clock.now()
        if self._log.is_kept and entry.place:  # An earlier release's note must stay as it is.
            self._log.note(self._indices[entry], entry)

    def end(self, entry: Entry) -> None:
        with self.lock:
            (line := self.timeline(entry.name)).end(entry)
            self._settle(line)

    def pass_over(self, key: str) -> None:
        with self.lock:
            for name in {each.name for each in self._earlier if key in each.keys}:
                (line := self.timeline(name)).pass_over(key)
                self._settle(line)

    def question_for(self, name: str, asker: Asker | None) -> FindCheckpoint:
        """In a program that is never started again. Its tasks may be."""
        with self.lock:
            line = self._load(name, asker)[0] if asker and asker.task else self.timeline(name)
            own = line.own if asker and asker.task else line.own_at(math.inf)
            if own and self._exists(own.run):
                return FindCheckpoint(own.run, is_id=True)
            return FindCheckpoint(name, self._unmet(line, ("finished",)), prefers_finished=True)

    def run_for_program(self, name: str) -> str:
        """The id of a run, or an empty string."""
        with self.lock:
            line, entry = self._load(name, None)
            if line.own:
                return self._own_run(line.own)
            self._asked[entry] += 1
            if (run := self._answer_before(line, entry, self._asked[entry])) is None:
                run = self._newest(line, ("finished", "open", "failed"))
                if entry.answers and entry.answers[-1][0] == run:
                    entry.answers[-1] = run, entry.answers[-1][1] + 1
                elif len(entry.answers) < MOST_LOADS:
                    entry.answers.append((run, 1))
                self._note_load(line, entry)
            return run

    def run_for_worker(self, name: str, asker: Asker) -> str:
        """A run keeps what it first got, so that a restart mixes no two models. So does one query."""
        watches, query = watches_of(self._log), (name, self._log.queries_begun)
        watch = watches.of_runs.get(asker.run) if asker.run is not None else None
        users = [watch] if watch else list(watches.of_queries) * asker.is_for_query
        with self.lock:
            line, entry = self._load(name, asker)
            run = next((each.loads[name] for each in users if name in each.loads), None)
            if run is None and asker.is_for_query:
                run = self._given_to_queries.get(query)
            if run is None or not (self._exists(run) if run else asker.is_first):
                run = self._own_run(line.own) if line.own else self._answer_worker(line, entry)
            if asker.is_for_query:
                self._given_to_queries[query] = watches.cached.loads[name] = run
        for each in users:
            if name not in each.loads:
                each.loads[name] = run
                each.add((), ())
        return run

    def present_answer(self, name: str, before: str, own: Entry | None = None) -> str:
        """What a name would give the workers of a call here, which had got `before`. `own` is its run."""
        with self.lock:
            line, slot = self.timeline(name), own.slot if own and own.name == name else None
            if slot is None:
                now = structs.replace(self.entry_for(name), worker=NOWHERE)
                slot = found.slot if (found := line.counterpart(now)) else math.inf
            if entry := line.own_at(slot):
                return self._own_run(entry) or before
            is_kept = not last_end() or line.ahead(states=("finished", "open"))
            if is_kept and before not in self._log.runs:
                return before
            return self._newest(line, ("finished", "open", "failed")) or before

    def _load(self, name: str, asker: Asker | None) -> tuple[Timeline, Entry]:
        now, line = self.entry_for(name, asker), self.timeline(name)
        key = name, now.place, now.worker, line.own, frozenset(line.going)
        if (entry := self._present.get(key)) and entry in line.met:
            line.read()
        else:
            entry = self._present[key] = line.load(now)
            self._settle(line)
            self._present[name, now.place, now.worker, line.own, frozenset(line.going)] = entry
        if entry is not now:
            del self._indices[now]
        elif line.own:
            self._note_load(line, entry)
        entry.task = now.task
        return line, entry

    def _note_load(self, line: Timeline, entry: Entry) -> None:
        if len(line.entries) < MOST_LOADS or entry.answers[1:]:
            self.note(entry)

    def _answer_before(self, line: Timeline, entry: Entry, count: int) -> str | None:
        """What the load got when it was made that often. None if it may ask again."""
        for at, (run, times) in enumerate(entry.answers):
            if (count := count - times) > 0:
                continue
            if self._exists(run):
                return run
            if run and not self._may_ask_again(line):
                raise DataLostError(
                    f"{line.name!r} gave this job run {run}, whose checkpoint is deleted. To use another, "
                    "take out what must not be done again, and give the job a new key"
                )
            later = (call for call in self._log.runs.values() if call.index > entry.slot)
            if not run and (entry.at > last_end() or any(call.state == "finished" for call in later)):
                return run
            del entry.answers[at:]
            break
        return None

    def _may_ask_again(self, line: Timeline) -> bool:
        """Only a retry after a deletion may: on a new cluster, the backup has merely dropped the run.

        Another job's run that has followed this job's own may stem from it.
        """
        if not last_end() or FIRST_ID_VARIABLE in os.environ:
            return False
        has_own = any(self._exists(each.run) for each in line.entries if each.state == "finished")
        return not has_own or self._find(FindCheckpoint(line.name, prefers_finished=True)) in self._log.runs

    def _answer_worker(self, line: Timeline, entry: Entry) -> str:
        """A retry's workers get the newest, unless that may stem from this job's own run."""
        first = entry.answers[0][0] if entry.answers else ""
        is_trained = any(each.state == "finished" and each in self._earlier for each in line.entries)
        is_bound = is_trained or line.ahead(states=("finished", "open")) or self._log.runs_ahead()
        if entry.answers and is_bound and (self._exists(first) or (is_trained and not first)):
            return first
        run = self._newest(line, ("finished",))
        if not entry.answers or (entry in self._earlier and run != first):
            entry.answers = [(run, 1)]
            self._note_load(line, entry)
        return run

    def _go_back(self, line: Timeline, asker: Asker) -> None:
        call, _, _ = asker.task.partition("/")
        earlier = {each.task for each in line.met if call and each.task.startswith(f"{call}/")}
        for each in asker.given_up:  # Only the first equal call repeats it. The next is another round.
            if self._heirs.setdefault((line.name, each), asker.task) == asker.task:
                earlier.add(each)
        line.go_back((earlier | set(asker.lost)) - {asker.task, ""}, asker.task)

    def _settle(self, line: Timeline) -> None:
        """Others go by the newest run of a name, and an earlier stage may have been trained after a later."""
        log, own = self._log, line.own
        if not (own and line.name) or log.own_runs.get(line.name) == own.run:
            return
        log.own_runs[line.name] = own.run
        is_last = not line.ahead(states=("finished", "open", "failed"))
        if own in self._earlier and is_last and self._exists(own.run):
            log.session.run(log.session.leader.call(ReturnRun(log.session.caller, own.run)))

    def _check_end(self) -> None:
        for line in self._timelines.values():
            if line.name:
                line.check_end()
                if line.own not in (
                    None,
                    *self._earlier,
                ):  # It has taken the name from any that were skipped.
                    line.check_skipped(line.ahead(), since=math.inf)

    def _own_run(self, own: Entry) -> str:
        """A newer run of the program's child takes its place."""
        return self._find(FindCheckpoint(own.run, is_id=True, parent=self._log.session.caller.job))

    def _newest(self, line: Timeline, without: tuple[str, ...]) -> str:
        """Of other jobs, or of a run of this one that has not finished."""
        log = self._log
        earlier = {run for run, call in log.runs.items() if call.name == line.name and call.state in without}
        going = {each.run for each in line.going}
        passed = sorted((earlier | set(self._unmet(line, without))) - going)
        return self._find(FindCheckpoint(line.name, passed, prefers_finished=True))

    def _unmet(self, line: Timeline, states: tuple[str, ...]) -> list[str]:
        return [each.run for each in line.entries if each.state in states and each not in line.met]

    def _exists(self, run: str) -> bool:
        return bool(run and self._find(FindCheckpoint(run, is_id=True)))

    def _find(self, question: FindCheckpoint) -> str:
        saved = self._log.session.run(self._log.session.leader.call(question))
        return saved.artifact.owner if saved else ""

    def is_gone(self, place: Place) -> bool:
        """Whether the program no longer has one of those expressions as it was written."""
        return self._log.is_kept and any(each not in self._expressions(name) for name, each in place.calls)

    @functools.cache  # noqa: B019
    def _expressions(self, module: str) -> set[str]:
        if module == "__main__":
            return expressions_in("".join(linecache.getlines(script())))
        found = self._log.session.modules and self._log.session.modules.find(module)
        return expressions_in(decode_source(found.source)) if found else set()


@functools.cache
def names_of(log: JobLog) -> Names:
    return Names(log)
