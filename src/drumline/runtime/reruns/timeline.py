"""Which run a name gives at each point of a program that may have been here before. No I/O.

The loads and runs of one name lie in the order in which the job first came to them. An attempt moves along
that line. What it passes without coming to it, the program has skipped, by a mark or a key of its own.
"""

import math
from collections.abc import Callable, Collection
from typing import Literal

from msgspec import Struct

from drumline.errors import ResumeError
from drumline.runtime.reruns.places import Place, Round

State = Literal["load", "open", "finished", "failed"]
ANY_ROWS = "*"  # Of a run whose call is not known.
_ROUNDS = 'Put each round in a call of dl.once, as in dl.once(f"day {day}", lambda: train_on(day))'


class Entry(Struct, tag="name 1", eq=False):
    """A load or a run. Runs that have replaced each other share a slot, and the one last come to holds it."""

    name: str
    slot: float
    state: State
    keys: tuple[str, ...]
    place: Place | None  # None if an earlier release noted it.
    worker: Place | None = None  # For a worker's call, where that was. `place` is where the program waited.
    at: float = 0  # When an attempt last came to it.
    run: str = ""
    rows: str = ""  # A digest of a run's code and input.
    values: str = ""  # Of all of its call.
    answers: list[tuple[str, int]] = []  # For a load, each other job's run, and how often in a row it came.
    task: str = ""  # The one run of a task that made it, in this attempt.

    @property
    def round(self) -> Round:
        return self.place.round if self.place else Round(is_named=False)

    @property
    def is_sure(self) -> bool:
        """Whether another round cannot have its place."""
        return self.round.is_named and (not self.worker or self.worker.round.is_named)


class Timeline:
    def __init__(
        self, name: str, earlier: list[Entry], retried_at: float, is_gone: Callable[[Place], bool]
    ) -> None:
        self.name, self.entries = name, earlier
        self.own: Entry | None = None  # The finished run that the name now gives.
        self.met: set[Entry] = set()  # Those that this attempt has come to, or passed.
        self.going: set[Entry] = set()
        self.is_read = False  # The name has been loaded since the program last came to a run.
        self._retried_at, self._is_gone = retried_at, is_gone
        self._slot = -math.inf
        self._has_come = False  # To any run.
        self._is_early = False  # A load may have been given an earlier round's answer.
        self._passed: list[Entry] = []  # The finished runs that `own` stems from, and that were skipped.
        self._given: set[Entry] = set()  # Those of them that a load has gone by.
        self._cut_off: set[Entry] = set()  # Those of these that the name no longer stems from.
        self._before: dict[Entry, tuple[Entry | None, float]] = {}
        self._redone_by: dict[Entry, set[str]] = {}  # For a lost task's run, the tasks in its place.

    def ahead(self, before: float = math.inf, states: Collection[str] = ("finished",)) -> list[Entry]:
        """The runs that the program has yet to come to. Not those whose calls were taken out of it."""
        return [
            each
            for each in self._holders()
            if self._slot < each.slot < before and each.state in states and each not in self.met
            if not (self._has_come and each.place and self._is_gone(each.place) and not each.round.values)
        ]

    def counterpart(self, now: Entry) -> Entry | None:
        """The earlier attempt's load or run whose place this one has."""
        loads = now.state == "load"
        entries = sorted(self.entries, key=lambda each: each.slot) if loads else self._holders()
        free = [
            each
            for each in entries
            if (each.state == "load") == loads and each not in self.met and each.slot > self._slot
            if each.keys == now.keys and (not each.place or self._has_round_of(each, now))
        ]
        free.sort(key=lambda each: each.values != now.values)
        here = (each for each in free if _calls_of(each) == _calls_of(now))
        moved = (each for each in free if not each.place or now.keys or self._is_moved(each, now))
        return next(here, None) or next(moved, None)

    def own_at(self, slot: float) -> Entry | None:
        """What `own` would be there."""
        return skipped[-1] if (skipped := self.ahead(slot)) else self.own

    def load(self, now: Entry) -> Entry:
        """Move to a load. Returns the entry that stands for it, which is `now` if it is new."""
        found = self.counterpart(now)
        if not found and self.going:  # A run's own workers ask, or another thread does.
            now.slot = min(each.slot for each in self.going) - 0.5
        entry = found or now
        if self._has_come and not entry.round.values:
            self.check_skipped([each for each in self.ahead(entry.slot) if not _is_plain_round(each)])
        self._pass_until(entry.slot)
        self._add(entry)
        self._is_early |= not entry.is_sure or bool(entry.worker and _calls_of(entry) != _calls_of(now))
        self.read()
        return entry

    def read(self) -> None:
        self.is_read = True
        self._given.update(self._passed)
        self._cut_off -= set(self._passed)
        for each in self.going:
            self._check_own_result(each)

    def begin(self, entry: Entry, replaces: Entry | None = None) -> None:
        """Come to an earlier attempt's run, or begin a new one."""
        if {entry, replaces} & self._given:
            raise self._refusal(f"a load of {self.name!r} was given this call's own result", entry, replaces)
        self._pass_until(entry.slot - 0.75)
        if entry not in self.entries and self.is_read:
            self._check_own_result(entry)
        self._before[entry] = self.own, self._slot
        self._slot, self._is_early = min(self._slot, entry.slot - 0.75), False
        self._add(entry)
        self.going.add(entry)

    def end(self, entry: Entry) -> None:
        self.going.discard(entry)
        if entry.state == "finished" and not self.is_read:
            self._cut_off |= self._given
        self._slot, self.is_read = entry.slot, False
        if entry.state == "finished":
            self.own, self._has_come, self._passed = entry, True, []

    def give_up(self, entry: Entry) -> None:
        """Go back to just before a run that has to be trained again."""
        self.own, self._slot = self._before[entry]

    def holds_slot(self, entry: Entry) -> bool:
        return entry in self._holders()

    def pass_over(self, key: str) -> None:
        """For a call of `once` that has its record."""
        for entry in self._holders():
            if key in entry.keys and entry not in self.met:
                self._is_early = False
                self.begin(entry)
                self.end(entry)

    def go_back(self, tasks: Collection[str], heir: str) -> None:
        """A task runs again, so its lost runs lie ahead once more, unless others have been built on them."""
        for each in self.entries if tasks else ():
            if each.task in tasks:
                self._redone_by.setdefault(each, set()).add(heir)
        lost = sorted((each for each in self.met if each.task in tasks), key=lambda each: each.slot)
        runs = [each for each in lost if each in self._before]
        self.going -= set(runs)
        if not runs:
            return
        others = (each for each in self._before if each not in runs and each.slot > runs[0].slot)
        if any(each.state == "finished" for each in others):
            self._passed += (each for each in runs if each.state == "finished")
            return
        self.own, self._slot = self._before[runs[0]][0], min(lost[0].slot, runs[0].slot) - 0.8
        self.met -= set(lost)
        self.is_read = self._is_early = False
        for each in runs:
            del self._before[each]

    def keep_lost(self) -> None:
        """A task that ran again has been refused, so its lost runs stand, and others go on from them."""
        self._is_early = False
        self._pass_until(max((each.slot + 0.1 for each in self.entries if each.task), default=-math.inf))
        self._passed, self._given = [], set()

    def check_end(self) -> None:
        """Raises `ResumeError` if the program must not end well, since the name may be with the wrong run."""
        skipped = self.ahead()
        if skipped and self._is_early:
            raise self._refusal(f"{self.name!r} gave a run that later rounds, now skipped, have passed")
        if self._has_come:
            self.check_skipped([each for each in skipped if each.place and each.place.is_edited])

    def check_skipped(self, skipped: list[Entry], since: float | None = None) -> None:
        """In a retry, a later run that is left out may be marked as done, or may have been switched off."""
        if any(each.at < (since or self._retried_at) for each in skipped):
            raise ResumeError(
                f"an earlier attempt of this job went on to train {self.name!r} once more, and this one has "
                "not. The name may mean that run, if it was skipped, or this one's. If it was dropped, run "
                f"`drumline checkpoints delete {' '.join(each.run for each in skipped)}` and retry. To skip "
                "a run that is done, put it in a call of dl.once"
            )

    def _holders(self) -> list[Entry]:
        runs = sorted((each for each in self.entries if each.state != "load"), key=lambda each: each.at)
        return sorted({each.slot: each for each in runs}.values(), key=lambda each: each.slot)

    def _add(self, entry: Entry) -> None:
        if entry not in self.met and entry not in self.entries:
            self.entries.append(entry)
        self.met.add(entry)

    def _pass_until(self, slot: float) -> None:
        if skipped := self.ahead(slot):
            if self._is_early:
                raise self._refusal(f"{self.name!r} gave a run that later rounds, now skipped, have passed")
            self.met.update(skipped)
            self.own = skipped[-1]
            self._passed += skipped
        self._slot = max(self._slot, slot)

    def _has_round_of(self, old: Entry, now: Entry) -> bool:
        if (old.worker and old.worker.round) != (now.worker and now.worker.round):
            return False
        return bool(old.task) or old.round == now.round

    def _is_moved(self, old: Entry, now: Entry) -> bool:
        """Whether its call has been edited. The program may also wait for a worker at any line."""
        assert old.place
        if old.worker and now.worker and old.worker.calls == now.worker.calls:
            return old.state == "load" or bool(old.task) or self._is_gone(old.place)
        return self._is_gone(old.place) or bool(old.worker and self._is_gone(old.worker))

    def _check_own_result(self, now: Entry) -> None:
        """A round that had finished, but was not yet marked as done, would be trained on top of itself."""
        for old in self._given - self._cut_off:
            if now.task not in self._redone_by.get(old, [now.task]):
                continue  # Only a task that runs again can repeat the lost one's call.
            is_other_round = old.is_sure and now.is_sure and _calls_of(old) == _calls_of(now)
            rounds = zip(_rounds_of(old), _rounds_of(now), strict=True)
            is_other_round &= any(one.is_surely_not(other) for one, other in rounds)
            if old.rows == ANY_ROWS or ((old.rows, old.keys) == (now.rows, now.keys) and not is_other_round):
                raise self._refusal(f"{self.name!r} gave a run that had this call's code and rows", old)

    def _refusal(self, what: str, *suspects: Entry | None) -> ResumeError:
        runs = " ".join(each.run for each in suspects if each and each.run)
        advice = f". If it may be its own result, run `drumline checkpoints delete {runs}` and retry" * bool(
            runs
        )
        return ResumeError(f"the program or a task was started again, and {what}. {_ROUNDS}{advice}")


def _calls_of(entry: Entry) -> object:
    return entry.worker.calls if entry.worker else (), entry.place.calls if entry.place else None


def _rounds_of(entry: Entry) -> tuple[Round, Round]:
    return entry.round, entry.worker.round if entry.worker else Round()


def _is_plain_round(entry: Entry) -> bool:
    """Of a loop that no edit can have shortened."""
    return bool(entry.round.values) and not (entry.place and entry.place.is_edited)
