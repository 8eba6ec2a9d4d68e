"""`Gang` and `Epoch`: what the training function sees."""

import weakref
from collections.abc import Callable, Iterator
from time import monotonic
from typing import Any, Literal, SupportsFloat, TypeVar, cast

import numpy as np

from drumline.errors import Error, ResumeError
from drumline.runtime.arguments import whole_number
from drumline.training.checkpoints.format import Position
from drumline.training.checkpoints.snapshots import Snapshots
from drumline.training.collectives.group import Group
from drumline.training.loader.batches import Loader
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.reporter import Reporter
from drumline.training.member.torch_seeds import end_set_up
from drumline.training.member.tracking import Tracker
from drumline.training.messages import Launch, NoEpochsLeft
from drumline.training.replays import Summariser

T = TypeVar("T")
Batch = dict[str, np.ndarray]

SNAPSHOT_FLAG = 1


class Epoch:
    """One pass over the rows. `index` counts from 0."""

    def __init__(self, gang: "Gang", index: int) -> None:
        self.index = index
        self._gang = gang
        self._batches: Iterator[Batch] | None = None

    def batches(self, size: int) -> Iterator[Batch]:
        """Yield this rank's remaining batches, as dicts of arrays by column that are the caller's to keep.

        Every rank gets the same number of batches. Each has at most `size` rows, and may have none.
        """
        if "data" not in self._gang._loaders:
            raise RuntimeError("there are no batches, because dl.train was given no data")
        if self._batches is not None:
            raise RuntimeError("batches() may be called once in each epoch: a second pass is another epoch")
        self._batches = self._gang._steps(self, whole_number(size, "the batch size", 1))
        return self._batches


class Gang:
    """One member's view of the gang.

    `rank` runs from 0 to `size` - 1. `generation` counts restarts. `step` counts the batches finished, over
    all epochs. `batch_rows` is the length of this rank's current batch, or None outside a batch.
    """

    def __init__(
        self, launch: Launch, link: DriverLink, group: Group, tracker: Tracker, snapshots: Snapshots
    ) -> None:
        start = launch.resumption.position if launch.resumption else Position()
        self.rank, self.size = launch.sender.rank, len(launch.peers)
        self.generation = launch.sender.generation
        self.step = start.step
        self.batch_rows: int | None = None
        data = launch.recipe.tickets.get("data")
        self._weighs_last_batch = data is not None and data.rules.version == 1  # As that run began.
        self._validating = False
        self._link, self._group, self._tracker, self._snapshots = link, group, tracker, snapshots
        self._reporter = Reporter(link, group)
        self._loaders = {name: Loader(ticket, self.rank) for name, ticket in launch.recipe.tickets.items()}
        self._start, self._batch_size = start, start.batch_size
        self._next_epoch, self._next_batch = start.epoch, start.batch
        self._epoch: Epoch | None = None
        self._epochs_called = self._batches_begun = False
        self._had_finished = bool(launch.resumption and launch.resumption.saved.artifact.final)
        self._summariser = Summariser(link, tracker, launch.recipe.deterministic)
        if launch.resumption:
            self._summariser.begin_at(start.step)
        tracker.carrier.epoch_index = lambda obj: obj.index if isinstance(obj, Epoch) else None
        tracker.carrier.epoch_at = self._epoch_at
        group.epoch = start.epoch

    def track(self, **objects: object) -> None:
        """Name the state that `load_checkpoint` returns.

        After a restart, each object gets its saved contents back in place, here. Whatever the loop carries
        comes back at the point where it was saved, whether or not it is tracked.
        """
        self._guarded(self._tracker.track, objects)

    def epochs(self, count: int) -> Iterator[Epoch]:
        """Yield the epochs that remain, of `count` in all."""
        if self._epochs_called:
            raise RuntimeError("epochs() may be called once: a checkpoint could not say which loop it is in")
        self._reporter.epochs = whole_number(count, "the number of epochs", 0)
        self._epochs_called = True
        if self._had_finished and self._reporter.epochs <= (self._start.epochs or self._start.epoch):
            self._link.halt(NoEpochsLeft(self._link.sender))
        epochs = self._epochs(self._reporter.epochs)
        self._epochs_iterator = weakref.ref(epochs)  # Weakly, so that `break` closes it.
        return epochs

    def validation(self, size: int) -> Iterator[Batch]:
        """Yield this rank's share of the validation rows. Every rank gets the same number of batches."""
        if "validation" not in self._loaders:
            raise RuntimeError("there are no validation rows, because dl.train was given no `validation`")
        return self._validation(whole_number(size, "the batch size", 1))

    def all_reduce(
        self,
        array: np.ndarray,
        op: Literal["sum", "mean", "min", "max"] = "sum",
        out: np.ndarray | None = None,
    ) -> np.ndarray:
        """Combine float32, float64 or int64 arrays into a new one, or `out`: the same bits on every rank."""
        result = self._together(self._group.all_reduce, array, op, out)
        if self.step < self._summariser.until and self.batch_rows is not None and not self._validating:
            self._summariser.on_reduced(result)
        return result

    def broadcast(self, obj: T, root: int = 0) -> T:
        """Return rank `root`'s object."""
        return cast(T, self._together(self._group.broadcast, obj, root))

    def all_gather(self, obj: T) -> list[T]:
        """Return every rank's object, by rank."""
        return self._together(self._group.all_gather, obj)

    def barrier(self) -> None:
        """Wait until every rank is here."""
        self._together(self._group.barrier)

    def report(self, **numbers: SupportsFloat) -> None:
        """Show these numbers in the progress display and the dashboard. Cheap enough for every step."""
        reporter = self._reporter
        for name, number in numbers.items():
            # PyTorch warns about float() of a tensor that has a gradient.
            reporter.metrics[name] = float(number.item() if hasattr(number, "item") else number)
        if self.batch_rows is None and monotonic() >= reporter.send_at:
            reporter.send(self.step)

    def _gradient_weight(self, module: object) -> tuple[int, bool]:
        """Return this rank's weight in an averaging of gradients, and whether no earlier step had one."""
        weights, rows = self._tracker.gradient_weights, self.batch_rows
        if self._validating or self._weighs_last_batch:
            return 1 if rows is None else rows, False
        return weights.take(id(module), in_batch=rows is not None), weights.is_first(self.step)

    def _together(self, collective: Callable[..., T], *arguments: Any) -> T:
        if monotonic() >= self._snapshots.ask_at and self._snapshots.is_due():
            self._group.flags = SNAPSHOT_FLAG
        try:
            return collective(*arguments)
        except Error as error:
            self._link.halt_for(error)

    def _guarded(self, work: Callable[..., T], *arguments: Any) -> T:
        try:
            return work(*arguments)
        except Error as error:
            self._link.halt_for(error)

    def _epoch_at(self, index: int) -> Epoch:
        return self._epoch if self._epoch and self._epoch.index == index else Epoch(self, index)

    def _epochs(self, count: int) -> Iterator[Epoch]:
        end_set_up()
        tracker, was_saved_here = self._tracker, self._start.batch is None or self._start.epoch >= count
        self._guarded(tracker.enter, "epochs", was_saved_here, self._epochs_iterator())
        for index in range(self._start.epoch, count):
            self._group.epoch, self._group.batch = index, 0
            self._epoch = Epoch(self, index)
            tracker.carrier.begin_epoch()
            try:
                yield self._epoch
            except GeneratorExit:
                tracker.leave_epochs()
                raise
            self._check_restored()
            self._epoch = self.batch_rows = None
            self._together(self._group.mark, "epoch end")
            self._next_epoch, self._next_batch = index + 1, None
            if self._snapshots.is_put_off:
                self._take_snapshot()
        tracker.leave_epochs()

    def _take_snapshot(self) -> None:
        self._snapshots.take(self._position())
        self._summariser.begin_at(self.step)

    def _check_restored(self) -> None:
        if self._tracker.awaits_its_loop and not self._had_finished:
            self._link.halt_for(
                ResumeError(
                    f"the checkpoint is from the middle of epoch {self._start.epoch}, but the function "
                    "passed over that epoch's batches. Above the batch loop, gang.step and tracked objects "
                    "already have the checkpoint's values: test them below that loop instead"
                )
            )

    def _steps(self, epoch: Epoch, size: int) -> Iterator[Batch]:
        group, reporter, snapshots = self._group, self._reporter, self._snapshots
        self._check_current(epoch)
        if not self._batches_begun and self._batch_size not in (None, size):
            self._link.halt_for(
                ResumeError(f"the batch size is {size}, but the saved run's was {self._batch_size}")
            )
        self._batches_begun, self._batch_size = True, size
        self._guarded(self._tracker.enter, "batches", True, epoch._batches)
        group.batch = self._next_batch = self._next_batch or 0
        for batch, rows in self._read("data", epoch.index, reporter.epochs, size, group.batch):
            calls = group.calls
            if self.step < self._summariser.until:
                self._summariser.before_step()
            self.batch_rows = rows
            self._tracker.gradient_weights.add_batch(rows)
            yield batch
            if self._epoch is not epoch:
                self._check_current(epoch)
            if group.calls == calls:
                self._together(group.mark, "step")
            self.step += 1
            group.batch = self._next_batch = group.batch + 1
            if self.step <= self._summariser.until:
                self._summariser.on_step(self._position())
            reporter.rows += rows
            if monotonic() >= reporter.send_at:
                reporter.send(self.step)
            if group.agreed_flags or (snapshots.every_steps and self.step % snapshots.every_steps == 0):
                group.flags = 0
                self._take_snapshot()
        self.batch_rows = None
        # Should the function return now, a longer run would go on with the next epoch.
        self._next_epoch, self._next_batch = epoch.index + 1, None

    def _validation(self, size: int) -> Iterator[Batch]:
        outer = self.batch_rows, self._validating
        self._validating = True
        try:
            for batch, self.batch_rows in self._read("validation", 0, None, size, 0):  # noqa: B020
                yield batch
        finally:
            self.batch_rows, self._validating = outer

    def _read(
        self, dataset: str, epoch: int, epochs: int | None, size: int, first: int
    ) -> Iterator[tuple[Batch, int]]:
        reporter, loader = self._reporter, self._loaders[dataset]
        try:
            began = monotonic()
            batches = loader.batches(epoch, epochs, size, first)
            for index, batch in enumerate(batches):
                if not index:
                    self._group.expect_batches(sum(column.nbytes for column in batch.values()))
                self._group.meanwhile = loader.prepare
                reporter.data_s += monotonic() - began
                yield batch, batches.rows
                began = monotonic()
        except Error as error:
            self._link.halt_for(error)

    def _check_current(self, epoch: Epoch) -> None:
        if self._epoch is not epoch:
            raise RuntimeError(f"epoch {epoch.index} is over: read its batches inside the loop over epochs()")

    def _position(self) -> Position:
        epochs = self._reporter.epochs if self._epochs_called else None
        return Position(self._next_epoch, self._next_batch, self.step, self._batch_size, epochs)

    def _finish(self) -> Position:
        """Wait until the function has returned on every rank."""
        self._check_restored()
        self._together(self._group.mark, "return")
        self._reporter.send(self.step)
        return self._position()
