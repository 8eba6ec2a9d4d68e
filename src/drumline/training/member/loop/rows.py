"""A member's rows: its loaders, its share, and its passes over the validation rows."""

import pickle
from collections.abc import Iterator
from time import monotonic

import numpy as np

from drumline.errors import Error, ResumeError
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.loader.arrays import join
from drumline.training.loader.batches import Loader
from drumline.training.loader.column_types import empty_batch
from drumline.training.loader.resizing import Resize, Resizes
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.loop.epoch import Batch, Reading
from drumline.training.member.loop.gradient_weights import Share
from drumline.training.member.loop.state import LoopState
from drumline.training.member.reporter import Reporter
from drumline.training.messages import Launch

SHARE_BATCH_ROWS = 2**16
SAMPLE_ROWS = 1000


class Rows:
    """A loader's error halts the member."""

    def __init__(
        self, launch: Launch, link: DriverLink, group: CollectiveGroup, state: LoopState, reporter: Reporter
    ) -> None:
        self._link, self._group, self._state, self._reporter = link, group, state, reporter
        self._schemas, self._resumption = launch.spec.schemas, launch.resumption
        self._changed = launch.spec.changed
        self._start = state.start
        on_node = sum(peer.node == launch.peers[group.rank].node for peer in launch.peers)
        self.loaders = {
            name: Loader(ticket, group.rank, on_node) for name, ticket in launch.spec.tickets.items()
        }
        self.is_shuffled = "data" in self.loaders and bool(launch.spec.tickets["data"].rules.shuffle)
        self.reading = Reading()  # Of this epoch's batches.
        # Some rows of the training share, with their indices. Boosting compares its features with them.
        self.sample_of_share: tuple[np.ndarray, Batch] = np.arange(0), {}

    def begin(self, reading: Reading) -> None:
        state, self.reading = self._state, reading
        place = state.batch_size, self._group.batch, state.resizes
        reading.batches = self.read("data", state.epoch, state.bounds.epochs, *place)

    def next_batch(self) -> Batch | None:
        """The one after the batch in hand, unless the epoch or a limit ends first. It may wait for rows."""
        reading, state = self.reading, self._state
        is_last = self._group.batch + 1 == reading.limit or state.step + 1 == state.bounds.max_steps
        return ahead[0] if not is_last and (ahead := reading.peek()) else None

    def is_last_step(self) -> bool:
        """As far as the limits tell."""
        state, batch = self._state, self._group.batch
        return state.step + 1 == state.bounds.max_steps or (
            state.epoch + 1 == state.bounds.epochs
            and (batch + 1 == self.reading.limit or self.loaders["data"].is_last(batch, state.resizes))
        )

    def batch_share(self) -> Share | None:
        """This rank's, of the training batch in hand."""
        state = self._state
        if state.validating or state.training_rows is None or not state.is_in_epoch:
            return None
        place = state.epoch, state.batch_size, self._group.batch, state.resizes
        return Share(state.training_rows, self._link.guarded(self.loaders["data"].count_batch_rows, *place))

    def count_batches(self, epoch: int, size: int) -> int:
        asked = self._state.epoch if self._state.is_in_epoch else epoch
        return self._link.guarded(
            self.loaders["data"].count_batches, asked, size, self.resizes_for(epoch, size)
        )

    def read(
        self, dataset: str, epoch: int, epochs: int | None, size: int, first: int, resizes: Resizes
    ) -> Iterator[tuple[Batch, int]]:
        reporter, loader = self._reporter, self.loaders[dataset]
        try:
            began = monotonic()
            batches = loader.batches(epoch, epochs, size, first, resizes)
            for index, batch in enumerate(batches):
                if not index:
                    self._group.expect_batches(sum(column.nbytes for column in batch.values()))
                self._group.meanwhile = loader.prepare
                reporter.data_s += monotonic() - began
                yield batch, batches.rows
                began = monotonic()
        except Error as error:
            self._link.halt_for(error)

    def share(self, dataset: str) -> Batch:
        resizes: Resizes = ()
        if dataset == "data" and not self._start.epoch and self._start.resizes:  # It is dealt as it began.
            resizes = (Resize(self._start.resizes[0].workers, 0, 0),)
        self.loaders[dataset].is_flat = False
        batches = [batch for batch, _ in self.read(dataset, 0, None, SHARE_BATCH_ROWS, 0, resizes)]
        share = join(batches or [empty_batch(pickle.loads(self._schemas)[dataset])])
        if dataset == "data":
            count = min(map(len, share.values()), default=0)
            indices = np.sort(np.random.default_rng(0).choice(count, min(count, SAMPLE_ROWS), replace=False))
            self.sample_of_share = indices, {name: each[indices] for name, each in share.items()}
        return share

    def validation(self, size: int, is_flat: bool) -> Iterator[Batch]:
        key, self.loaders["validation"].is_flat = object(), is_flat
        try:
            for batch, rows in self.read("validation", 0, None, size, 0, ()):
                self._state.validating.pop(key, None)
                self._state.validating[key] = rows
                yield batch
        finally:
            self._state.validating.pop(key, None)

    def resizes_for(self, epoch: int, size: int) -> Resizes:
        """The epoch's changes of size. Only the one in which this generation began can have any."""
        start, resumption = self._start, self._resumption
        if not resumption or epoch != start.epoch:
            return ()
        if size == start.batch_size or not start.batch:
            return start.resizes
        change = f"the batch size is {size}, but the checkpoint's epoch had {start.batch_size}"
        if resumption.saved.artifact.owner == self._link.sender.run:
            self._link.halt_for(ResumeError(f"{change} before the restart"))
        if not (resumption.is_resized or "batch_size" in self._changed):
            self._link.halt_for(
                ResumeError(
                    f"{change}. To read its remaining rows in the new size, resume with "
                    f"changed={[*self._changed, 'batch_size']}. The checkpoint is kept"
                )
            )
        return start.resized(self._group.size, resumption.gang_rows).resizes
