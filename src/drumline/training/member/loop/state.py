"""Where a member's loop stands. No I/O. See journal/step-listeners.md."""

from dataclasses import dataclass, field
from typing import Literal

from drumline.training.checkpoints.format import Position
from drumline.training.loader.resizing import Resizes

# Where the function is. A loop that was "left" by `break` may be taken up by another `for`.
Stage = Literal["set-up", "in the loop", "left", "exhausted"]


@dataclass(slots=True)
class Bounds:
    """How far the loop is to go."""

    epochs: int = 0
    max_steps: int | None = None
    batches: int | None = None  # Of this epoch.
    is_given: bool = False
    is_open: bool = False  # Whether the loop is a trainer's, whose end depends on its state.


@dataclass(slots=True)
class LoopState:
    """`StepController` alone moves it. Everything else in a member reads it."""

    start: Position  # Where this generation began.
    epoch_rows: int = 0  # Finished since this epoch's last change of size.
    # Whether epochs keep their first state. Without it, a snapshot waits for the epoch's end.
    keeps_start: bool = True

    # Where a restart would go on, if a snapshot were taken now.
    step: int = 0  # The batches finished, over all epochs.
    next_epoch: int = 0
    next_batch: int | None = None  # None between two epochs.
    batch_size: int = 0
    resizes: Resizes = ()  # This epoch's changes of the gang's size or the batch size.

    # Where the training function is.
    bounds: Bounds = field(default_factory=Bounds)
    stage: Stage = "set-up"
    is_in_set_up: bool = True
    epoch: int = 0
    is_in_epoch: bool = False
    training_rows: int | None = None  # Of the training batch in hand, even during validation.
    weighed_rows: int | None = None  # The same, but also after `break`, which leaves the batch bound.
    validating: dict[object, int] = field(default_factory=dict)  # Each pass's rows in hand, innermost last.
    # While the code above the batch loop runs again, `gang.step` is this: the epoch's first step.
    shown_step: int | None = None

    def __post_init__(self) -> None:
        start = self.start
        self.step, self.next_epoch, self.next_batch = start.step, start.epoch, start.batch
        self.batch_size, self.resizes, self.epoch = start.batch_size or 0, start.resizes, start.epoch

    @property
    def position(self) -> Position:
        epochs = self.bounds.epochs if self.bounds.is_given else None
        resizes = self.resizes if self.next_batch else ()
        return Position(self.next_epoch, self.next_batch, self.step, self.batch_size or None, epochs, resizes)

    @property
    def users_step(self) -> int:
        return self.step if self.shown_step is None else self.shown_step

    @property
    def place_in_code(self) -> tuple[int, int, bool]:
        """The step, the epoch, and whether it is in a batch. The same when that code runs again."""
        step = self.users_step if self.bounds.is_given else -1
        return (step, self.epoch, self.training_rows is not None) if self.is_in_epoch else (step, -1, False)

    @property
    def batch_rows(self) -> int | None:
        """Of the batch in hand, for training or validation."""
        return next(reversed(self.validating.values())) if self.validating else self.training_rows

    @property
    def is_at_limit(self) -> bool:
        return self.bounds.max_steps is not None and self.step >= self.bounds.max_steps

    def bound(self, epochs: int, max_steps: int | None = None, is_open: bool = False) -> None:
        if self.bounds.is_given:
            raise RuntimeError(
                "epochs() may be called once, or a booster trained once in its place: a checkpoint could not "
                "say which loop it is in"
            )
        self.bounds = Bounds(epochs, max_steps, None, True, is_open)

    def size_batches(self, size: int, resizes: Resizes) -> None:
        if self.next_batch is None or resizes != self.resizes:
            self.epoch_rows = 0
        self.resizes, self.batch_size = resizes, size

    def hold(self, rows: int | None) -> None:
        """Training goes on or ends, so a pass over the validation rows that was left half read is over."""
        self.training_rows = self.weighed_rows = rows
        self.validating.clear()

    def end_batches(self) -> None:
        self.hold(None)
        self.next_epoch, self.next_batch = self.epoch + 1, None

    def leave_epoch(self) -> None:
        self.hold(None)
        self.is_in_epoch = False

    def end_epoch(self) -> None:
        """Every rank has left it."""
        self.epoch += 1
        self.next_epoch, self.next_batch = self.epoch, None

    def drop_batch(self) -> None:
        self.training_rows = None
        self.validating.clear()
