"""The member's side: when to ask for a snapshot, and handing over its share of one."""

import math
import time
from collections import deque
from collections.abc import Callable, Iterable
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from drumline.protocol.node_messages import ArtifactPart
from drumline.protocol.store_messages import Keep
from drumline.rpc.idle import is_readable
from drumline.storage.object_client import Store
from drumline.training.checkpoints.format import (
    MAX_INLINE_BYTES,
    EpochStart,
    Packed,
    Position,
    RankState,
    TablesByMoment,
)
from drumline.training.checkpoints.packing import pack
from drumline.training.checkpoints.sharing import Upload, uploads_of
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.determinism.one_model import OneModel
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.state import sealing
from drumline.training.member.state.kept_blobs import Blob, Blobs, Overflow, SetAside, StoredBlob
from drumline.training.member.state.tracking import NO_VALUE, Tracker
from drumline.training.messages import Launch, SnapshotTaken

POLL_INTERVAL_S = 0.02
START_SHARE = 0.005  # An epoch is short if copying its first state would take more of its time than this.


class TableStates(Protocol):
    def earlier(self, has_start: bool) -> TablesByMoment: ...
    def now(self, blobs: dict[str, memoryview]) -> TablesByMoment: ...
    def mark_end(self, is_over: bool) -> None: ...
    def at_end(self, final: TablesByMoment) -> tuple[TablesByMoment, dict[str, Blob]]: ...


class Snapshots:
    """Owns a member's snapshots until the driver has them. Only rank 0 keeps the time between them.

    A snapshot in mid-epoch also holds the epoch's first state, and any holds what `init_from` filled in
    and the record of set-up. These lasting blobs are handed over once, and later snapshots refer to them.
    """

    tables: TableStates  # They set this.

    def __init__(
        self,
        launch: Launch,
        link: DriverLink,
        group: CollectiveGroup,
        store: Store,
        tracker: Tracker,
        one_model: OneModel,
    ) -> None:
        self._link, self._group, self._store, self._tracker = link, group, store, tracker
        self._threads, self._codes = launch.spec.threads, launch.spec.codes
        self._paces = launch.sender.rank == 0  # Whether this rank decides when snapshots are taken.
        self.one_model = one_model
        self.summaries_s = 0.0  # Spent since the last snapshot. It counts towards the next one's cost.
        handed = launch.hand_over
        self.serial = handed.serial if handed else 0
        # Replicas of a rank must make equal calls, and a blob may hold timings. So from its first hand-over
        # on, a rank offers the others no blobs, and hands over each that they do not offer.
        self.is_twinned = handed is not None
        self._prefix = f"{launch.snapshot_group}/{launch.sender.replica}-"
        self.aside, self._overflow = SetAside(link, store, self._prefix), Overflow()
        self._unanswered: int | None = None  # Rank 0's call that the driver answers once it has saved.
        self._taken_at, self._interval_s = time.monotonic(), launch.spec.first_checkpoint_s
        # Whether a rank could not be saved in mid-epoch, so that all try at its end.
        self.is_put_off = bool(handed and handed.is_put_off)
        self.every_steps = launch.spec.checkpoint_steps
        self.ask_at = math.inf  # Until then there is no need to call `is_due`.
        self.marks: Iterable[int] | None = None  # From before the first batch of the last epoch kept.
        self.marks_texts = False  # Whether one of those may be of a text.
        self._made: tuple[Packed | None, Blobs] = None, {}  # The record of set-up.
        self._notices: list[str] = []
        self.start: EpochStart | None = None  # Of this epoch, if it is kept.
        self._start_blobs: Blobs = {}
        self.start_cost_s = 0.0
        self._epochs: deque[tuple[int, float]] = deque(maxlen=2)  # The last ones' steps and seconds.
        # Lasting blobs, by what they are of: those not yet handed over, and then those that were.
        self._waiting: dict[str, Blobs] = {"origin": tracker.initial.blobs} if tracker.initial else {}
        self._lasting: dict[str, tuple[set[str], list[ArtifactPart]]] = {}  # Digests, and this rank's parts.
        self._schedule()

    def tell(self, notice: str) -> None:
        """Have the program print it with the next snapshot."""
        if self._paces:
            self._notices.append(notice)

    def keep_made(self, made: Packed, blobs: Blobs) -> None:
        """Call before any epoch's first state is kept."""
        self._made, self._waiting["made"] = (made, blobs), blobs

    def wants_start(self, step: int, epoch_steps: int, epoch_s: float, is_whole: bool) -> bool:
        """Say after an epoch whether to keep the next one's first state.

        Without it, a snapshot waits for the epoch's end. Short epochs would otherwise pay for a copy each.
        """
        self._epochs.append((epoch_steps, epoch_s))
        if len(self._epochs) < 2 and not is_whole:  # It may have been a warm-up.
            return True
        steps, seconds = max(each[0] for each in self._epochs), max(each[1] for each in self._epochs)
        if self.every_steps:
            return seconds * START_SHARE > self.start_cost_s or -(step + 1) % self.every_steps < 2 * steps
        return bool(steps and seconds > min(2 * self._interval_s, self.start_cost_s / START_SHARE))

    def keep_start(self, step: int) -> None:
        began = time.monotonic()
        state, blobs = self._tracker.capture(in_epoch=False)
        self.start = EpochStart(step, replace(state, origin=None))
        self._waiting["start"] = self._start_blobs = self.aside.keep(self._start_label, blobs)
        self.start_cost_s = time.monotonic() - began

    def keep_earlier(self, blobs: Blobs, is_of_epoch: bool) -> None:
        """Add a table's rows to the epoch's first state, or to the run's. Call before a snapshot has that."""
        key, label = ("start", self._start_label) if is_of_epoch else ("first rows", "first")
        self._waiting[key] = {**self._waiting.get(key, {}), **self.aside.keep(label, blobs)}
        if is_of_epoch:
            self._start_blobs = self._waiting[key]

    def inherit_start(self, start: EpochStart) -> None:
        """Other ranks may count on this one for a blob of it, and a new capture might not have that."""
        self.start, blobs = start, self._tracker.saved_blobs
        inherited = {each: blobs[each] for each in start.state.digests()}
        self._waiting["start"] = self._start_blobs = self.aside.keep(self._start_label, inherited)

    def drop_start(self) -> None:
        self.start, self._start_blobs = None, {}
        self._waiting.pop("start", None)
        self._lasting.pop("start", None)

    def release_start(self) -> None:
        """Call once all ranks have dropped it."""
        self.aside.release(self._start_label)

    @property
    def _start_label(self) -> str:
        return f"epoch{self._group.epoch}"

    def is_due(self) -> bool:
        """Never blocks. Once it says yes, it need not be asked again until the snapshot is taken."""
        now = time.monotonic()
        if self._unanswered is not None:
            if not is_readable(self._link.channel.sock):
                self.ask_at = now + POLL_INTERVAL_S
                return False
            self.await_answer()
        if now < self.ask_at:
            return False
        self.ask_at = math.inf
        return True

    def take(self, position: Position, rows: int) -> None:
        self.await_answer()
        send = self._link.channel.begin if self._paces else self._link.channel.notify
        self._unanswered = self._link.guarded(send, self.copy(position, rows))
        self._taken_at = time.monotonic()
        self._schedule()

    def _schedule(self) -> None:
        if self._paces and not self.every_steps:
            # The answer may shorten the interval, so look for it early.
            self.ask_at = self._taken_at + (self._interval_s if self._unanswered is None else POLL_INTERVAL_S)

    def await_answer(self) -> None:
        """Blocks rank 0 until its last snapshot has been saved or given up."""
        if self._unanswered is not None:
            self._interval_s = self._link.guarded(self._link.channel.finish, SnapshotTaken, self._unanswered)
            self._unanswered = None
            self._schedule()

    def capture_whole(self, position: Position) -> tuple[RankState, Blobs]:
        """With the lasting blobs, for a new replica of this rank."""
        state, blobs = self._capture(position, 0, NO_VALUE)
        initial = self._tracker.initial
        return state, {**(initial.blobs if initial else {}), **self._made[1], **self._start_blobs, **blobs}

    def capture_end(self, position: Position, rows: int, is_in_batches: bool) -> tuple[RankState, Blobs]:
        """Where the loop ends, with the blobs of the epoch's first state if that is needed."""
        state, blobs = self._capture(position, rows, NO_VALUE, is_last=not is_in_batches)
        return state, {**(self._start_blobs if state.epoch_start else {}), **blobs}

    def _capture(
        self, position: Position, rows: int, value: object, is_last: bool = False
    ) -> tuple[RankState, Blobs]:
        state, blobs = self._tracker.capture(value, position.batch is not None and not is_last, is_last)
        start = self.start if value is NO_VALUE and not is_last else None
        marks = None
        if self.marks is not None:
            data = np.fromiter(self.marks, "<u8").tobytes()
            marks = pack(sealing.seal_object(data, "marks") if self.marks_texts else data, "marks", blobs)
        state = replace(
            state,
            threads=self._threads,
            rows=rows,
            codes=self._codes,
            epoch_start=start,
            marks=marks,
            made=self._made[0],
            is_one_model=self.one_model.is_checked,
            per_rank=sorted(self.one_model.per_rank),
            tables=self.tables.earlier(has_start=start is not None),
        )
        if start and (before := start.state.carried) and before.obstacle and state.carried:
            state = replace(state, carried=replace(state.carried, obstacle=before.obstacle))
        return state, blobs

    def copy(
        self,
        position: Position,
        rows: int,
        value: object = NO_VALUE,
        complete: Callable[[RankState, Blobs], tuple[RankState, Blobs]] | None = None,
    ) -> SnapshotTaken:
        """The last two are for the final one."""
        began = time.monotonic()
        self.serial += 1
        state, blobs = self._capture(position, rows, value)
        self._tracker.files.sync(self._tracker.mapped.written)
        now = self.tables.now(of_tables := dict[str, memoryview]())
        state, blobs = replace(state, tables=state.tables | now), {**blobs, **of_tables}
        if complete:
            state, blobs = complete(state, blobs)
        if not state.epoch_start:
            self.drop_start()
        if not state.origin:
            self._waiting.pop("origin", None)
        has_obstacle = bool(value is NO_VALUE and state.carried and state.carried.obstacle)
        waited_s = self._group.waited_s
        parts = self._link.guarded(self._hand_over, blobs, has_obstacle)
        waited_s = self._group.waited_s - waited_s
        state = replace(state, is_one_model=self.one_model.is_checked)
        times, self.summaries_s = (time.monotonic() - began - waited_s + self.summaries_s, waited_s), 0
        self.is_put_off = parts is None and position.batch is not None
        lasting = [part for _, own in self._lasting.values() for part in own]
        notices, self._notices = self._notices, []
        return SnapshotTaken(
            self._link.sender, self.serial, position, state, parts or [], *times, lasting, notices
        )

    def _hand_over(self, blobs: Blobs, has_obstacle: bool) -> list[ArtifactPart] | None:
        """Returns None if any rank cannot be saved."""
        groups = self._waiting | {"step": blobs}
        # The origin outlasts the epoch's start, so a blob of both belongs to it.
        seen = {digest for digests, _ in self._lasting.values() for digest in digests}
        still_used = set(seen)
        for key, group in groups.items():
            groups[key] = {digest: blob for digest, blob in group.items() if digest not in seen}
            seen.update(group)
        large = {
            key: [digest for digest, blob in group.items() if len(blob) > MAX_INLINE_BYTES]
            for key, group in groups.items()
        }
        own = None if has_obstacle else {} if self.is_twinned else large, self.one_model.offer()
        offers, models = zip(*self._group.all_gather(own, "snapshot"), strict=True)
        self.one_model.check(models)
        if None in offers:
            return None
        self._overflow.keep_only(still_used)
        for key, group in groups.items():
            uploads = [Upload(digest, 1) for digest, blob in group.items() if len(blob) <= MAX_INLINE_BYTES]
            offered = [offer.get(key, ()) for offer in offers]
            uploads += uploads_of(self._group.rank, offered)
            if self.is_twinned:
                uploads += [Upload(digest, 1) for digest in sorted(set(large[key]).difference(*offered))]
            self._lasting[key] = set(group), [self._place(each, group[each.digest], key) for each in uploads]
        self._waiting = {}
        return self._lasting.pop("step")[1]

    def _place(self, upload: Upload, blob: Blob, key: str) -> ArtifactPart:
        if upload.travels_inline(len(blob), self._group.size):
            return ArtifactPart(upload.digest, len(blob), inline=bytes(blob))
        name = f"{self._prefix}{self.serial}-{key}-{upload.digest}"
        data = bytes(blob) if isinstance(blob, StoredBlob) else blob
        if not self._store.put_if_room(name, data, Keep.VALUE):
            return self._overflow.add(upload.digest, data)
        return ArtifactPart(upload.digest, len(blob), objects=[(self._store.address, name)])
