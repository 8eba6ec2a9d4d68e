"""What checkpoints hold of a member's tables, and what a restart takes from them."""

import pickle
from collections.abc import Sequence
from dataclasses import replace as with_fields
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from drumline.errors import ResumeError
from drumline.storage.artifact_client import digest_of
from drumline.training.checkpoints.format import Moment, TablesByMoment, TableState
from drumline.training.member.carried.digests import digest_of_parts
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.set_up.edits import is_among
from drumline.training.member.state import warm_start
from drumline.training.member.state.kept_blobs import Blob
from drumline.training.member.state.saved_blobs import SavedBlobs
from drumline.training.member.state.snapshots import Snapshots
from drumline.training.member.state.tracking import Tracker
from drumline.training.member.tables.table import Table
from drumline.training.messages import Launch
from drumline.training.repeats import some_of
from drumline.training.tables.shard import Read


class TableStates:
    """Code that runs again must find a table as it first did: in set-up, and above the batch loop.

    Those earlier rows are kept only if that code uses the table. Likewise, the rows at the loop's end are
    kept only if the code below it changes them. So a checkpoint usually has each row once.
    """

    def __init__(self, launch: Launch, link: DriverLink, tracker: Tracker, snapshots: Snapshots) -> None:
        self.tables: dict[str, Table] = {}
        self._link, self._tracker, self._snapshots = link, tracker, snapshots
        self._resumption, self._initial = launch.resumption, launch.spec.initial
        self._saved = launch.resumption.tables if launch.resumption else {}
        self._blobs, self._changed = tracker.saved_blobs, launch.spec.changed
        self._first_rates: dict[str, float] = {}  # As set-up left them.
        self._earlier: TablesByMoment = {"origin": {}}
        self._moment: Moment | None = "origin"  # The one that the function is at.
        self._end: dict[str, TableState] = {}
        self._end_blobs: dict[str, Blob] = {}
        tracker.restore_tables, tracker.tables, snapshots.tables = self._restore, self.tables, self

    def add(self, table: Table) -> None:
        self.tables[name := table.name] = table
        if self._resumption:
            if not (saved := self._saved.get("now", {}).get(name)):
                self._refuse(f"the checkpoint has no table {name!r}. Start a new run with init_from")
            was, now = (saved.rows, saved.width, saved.kind), (table.rows, table.width, table._shard.kind)
            if was != now:
                self._refuse(
                    f"the table {name!r} was {was}, and is now {now}. Start a new run with init_from"
                )
            if self._resumption.state.fills_at_track:
                self._start_from(table, saved, self._read_saved)
            elif origin := self._saved.get("origin", {}).get(name):
                self._start_from_origin(table, origin, self._read_saved)
        elif initial := self._initial:
            if not (origin := initial.tables.get(name)):
                table._is_afresh = True
                return self._snapshots.tell(f"starts the table {name!r} afresh: run {initial.run} lacks it")
            if origin.width != table.width or origin.rows > table.rows:
                self._refuse_misfit(table, origin)
            self._start_from_origin(table, origin, partial(pickle.loads(initial.read_table), name))

    def end_set_up(self) -> None:
        self._moment, self._first_rates = None, {name: table.rate for name, table in self.tables.items()}
        for table in self.tables.values():
            table._is_afresh = False
        if lacking := self._saved.get("now", {}).keys() - self.tables.keys():
            self._refuse(f"the checkpoint has the table {some_of(lacking)}, which set-up did not make")
        for name, saved in self._saved.get("now", {}).items():
            if saved.optimiser != (now := self._optimiser_of(name)) and not is_among(name, self._changed):
                self._refuse(
                    f"the table {name!r} had {saved.optimiser}, and now has {now}. To go on with that, pass "
                    f"changed={[*self._changed, name]} to train. For a schedule, set table.rate in the loop"
                )
            if saved.optimiser != now and saved.rate is not None:
                self._snapshots.tell(
                    f"keeps the saved rate of the table {name!r}, which its loop has changed"
                )
        if (initial := self._initial) and self._earlier["origin"]:
            growth = self._link.guarded(warm_start.growth_of, self._tracker.objects, initial)
            for name in self._earlier["origin"]:
                table, origin = self.tables[name], initial.tables[name]
                if origin.rows != table.rows and (origin.rows, table.rows) not in growth:
                    self._refuse_misfit(table, origin)

    def begin_epoch(self) -> None:
        """Call once the epoch's first state has been kept, if it is to be."""
        self._moment, self._earlier["start"] = "start", self._described() if self._snapshots.start else {}

    def pass_start(self) -> None:
        self._moment = None

    def mark_end(self, is_over: bool) -> None:
        self._moment, self._end, self._end_blobs = None, self._described() if is_over else {}, {}

    def needs_rows(self, table: Table, is_change: bool) -> bool:
        """Whether `keep_rows` must come before this use."""
        states = self._earlier[self._moment] if self._moment else self._end if is_change else {}
        return table.name in states and states[table.name].blobs is None

    def keep_rows(self, table: Table) -> None:
        states, blobs = self._earlier[self._moment] if self._moment else self._end, dict[str, memoryview]()
        states[table.name] = replace(states[table.name], blobs=self._link.guarded(table._shard.pack, blobs))
        if self._moment:
            self._snapshots.keep_earlier(blobs, is_of_epoch=self._moment == "start")
        else:
            self._end_blobs |= self._snapshots.aside.keep("end", blobs)

    def digests(self) -> dict[str, str]:
        """Of the last step's updates. They stand for the tables in the check of repeated steps."""
        return {
            f"the table {name!r}": digest_of_parts(
                f"{digest_of(keys.tobytes() + sums.tobytes())} {weight} {rate} {table._shard.optimiser}"
                for (keys, sums, weight), rate in table._of_step
            )
            for name, table in self.tables.items()
            if table._of_step
        }

    def earlier(self, has_start: bool) -> TablesByMoment:
        moments = self._earlier.items()
        return {
            moment: dict(states) for moment, states in moments if states and (has_start or moment != "start")
        }

    def now(self, blobs: dict[str, memoryview]) -> TablesByMoment:
        """Call when no update is unsent."""
        states = {
            name: replace(state, blobs=self._link.guarded(self.tables[name]._shard.pack, blobs))
            for name, state in self._described().items()
        }
        return {"now": states} if states else {}

    def at_end(self, final: TablesByMoment) -> tuple[TablesByMoment, dict[str, Blob]]:
        """As `now` would have been where the loop ended, with the blobs that the final state lacks."""
        states = {
            name: replace(state, blobs=final["now"][name].blobs) if state.blobs is None else state
            for name, state in self._end.items()
        }
        return {"now": states} if states else {}, self._end_blobs

    def _restore(self, moment: Moment) -> None:
        for name, table in self.tables.items():
            self._start_from(table, self._saved[moment][name], self._read_saved)

    def _start_from_origin(self, table: Table, origin: TableState, read: Read) -> None:
        steps = origin.optimiser_steps if origin.kind == table._shard.kind else 0
        self._start_from(table, replace(origin, rate=None, optimiser_steps=steps), read)
        self._earlier["origin"][table.name] = self._described()[table.name]

    def _start_from(self, table: Table, saved: TableState, read: Read) -> None:
        table._shard.start_from(saved, partial(self._refuse_new_use, table) if saved.blobs is None else read)
        table._updates, table._optimiser_steps = saved.updates, saved.optimiser_steps
        table._ahead = table._next = None
        table.rate = self._first_rates.get(table.name, table.rate) if saved.rate is None else saved.rate

    def _read_saved(self, digests: Sequence[str]) -> "map[bytes]":
        assert isinstance(self._blobs, SavedBlobs)
        return map(self._blobs.read_once, digests)

    def _described(self) -> dict[str, TableState]:
        return {
            name: TableState(
                *(each.rows, each.width, each._shard.kind, self._optimiser_of(name)),
                *(each._updates, each._optimiser_steps),
                None if each.rate == self._first_rates.get(name, each.rate) else each.rate,
            )
            for name, each in self.tables.items()
        }

    def _optimiser_of(self, name: str) -> str:
        optimiser = (table := self.tables[name])._shard.optimiser
        return repr(optimiser and with_fields(optimiser, rate=self._first_rates.get(name, table.rate)))

    def _refuse_misfit(self, table: Table, origin: TableState) -> NoReturn:
        self._refuse(
            f"init_from has {origin.rows:,} rows of {origin.width} for {table}. A table must keep its "
            "width, and may grow only with a tracked Vocabulary. Give it another name to start it afresh"
        )

    def _refuse_new_use(self, table: Table, _: Sequence[str]) -> NoReturn:
        self._refuse(
            f"the code above the batch loop uses the table {table.name!r}, which it did not do before the "
            "checkpoint, so its rows of that time were not kept. That code must decide alike each time"
        )

    def _refuse(self, why: str) -> NoReturn:
        self._link.halt_for(ResumeError(why))
