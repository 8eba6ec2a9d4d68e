"""The member's side: when to ask for a snapshot, and handing over its share of one."""

import math
import time

from msgspec.structs import replace

from drumline.protocol.node_messages import ArtifactPart
from drumline.protocol.store_messages import Keep
from drumline.rpc.idle import is_readable
from drumline.storage.object_client import Store
from drumline.training.checkpoints.format import MAX_INLINE_BYTES, Position
from drumline.training.checkpoints.sharing import Upload, uploads_of
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.tracking import NO_VALUE, Tracker
from drumline.training.messages import Launch, SnapshotTaken

POLL_INTERVAL_S = 0.02


class Snapshots:
    """Owns a member's snapshots until the driver has them. Only rank 0 keeps the time between them."""

    def __init__(
        self, launch: Launch, link: DriverLink, group: CollectiveGroup, store: Store, tracker: Tracker
    ) -> None:
        self._link, self._group, self._store, self._tracker = link, group, store, tracker
        self._store_group, self._threads = launch.snapshot_group, launch.spec.threads
        self._paces = launch.sender.rank == 0
        self._serial = 0
        self._unanswered: int | None = None
        self._taken_at, self._interval_s = time.monotonic(), launch.spec.first_checkpoint_s
        self.is_put_off = False  # Whether a rank could not be saved in mid-epoch, so that all try at its end.
        self.every_steps = launch.spec.checkpoint_steps
        self.ask_at = math.inf  # Until then there is no need to call `is_due`.
        self._schedule()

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

    def copy(self, position: Position, rows: int, value: object = NO_VALUE) -> SnapshotTaken:
        began, tracker = time.monotonic(), self._tracker
        self._serial += 1
        state, pieces = tracker.capture(value, in_epoch=position.batch is not None)
        state = replace(state, threads=self._threads, rows=rows)
        has_obstacle = bool(value is NO_VALUE and state.carried and state.carried.obstacle)
        waited_s = self._group.waited_s
        uploads = self._link.guarded(self._share_out, pieces, has_obstacle)
        parts = [self._link.guarded(self._place, upload, pieces[upload.digest]) for upload in uploads or ()]
        waited_s = self._group.waited_s - waited_s
        times = time.monotonic() - began - waited_s, waited_s
        self.is_put_off = uploads is None and position.batch is not None
        return SnapshotTaken(self._link.sender, self._serial, position, state, parts, *times)

    def _share_out(self, pieces: dict[str, memoryview], has_obstacle: bool) -> list[Upload] | None:
        """Agree on who hands over each large piece. Returns None if any rank cannot be saved."""
        large = [digest for digest, piece in pieces.items() if len(piece) > MAX_INLINE_BYTES]
        small = [Upload(digest, 1) for digest, piece in pieces.items() if len(piece) <= MAX_INLINE_BYTES]
        offers = self._group.all_gather(None if has_obstacle else large, "snapshot")
        return None if None in offers else small + uploads_of(self._group.rank, offers)

    def _place(self, upload: Upload, piece: memoryview) -> ArtifactPart:
        if upload.travels_inline(len(piece), self._group.size):
            return ArtifactPart(upload.digest, len(piece), inline=bytes(piece))
        name = f"{self._store_group}/{self._serial}-{upload.digest}"
        self._store.put(name, [piece], Keep.VALUE)
        return ArtifactPart(upload.digest, len(piece), objects=[(self._store.address, name)])
