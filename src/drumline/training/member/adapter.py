"""`gang.adapter`: what a library's adapter needs of a member, beyond what a training function does."""

from collections.abc import Callable, Iterator
from types import FrameType

import numpy as np

from drumline.errors import ResumeError
from drumline.training.member.loop.epoch import Batch, Epoch
from drumline.training.member.loop.parts import Parts
from drumline.training.member.loop.steps import StepController
from drumline.training.member.set_up.edits import Terms


class Adapter:
    """The adapters of PyTorch, Lightning and the boosters reach a member only through this and `Gang`."""

    def __init__(self, parts: Parts, steps: StepController) -> None:
        self._parts, self._state, self._steps = parts, parts.state, steps
        # Whether the checkpoint is an earlier run's, and whether a gang of another size saved it.
        self.is_resumed, self.is_resized = parts.way_back.is_resumed, parts.way_back.is_resized
        self.run, self.datasets = parts.link.sender.run, parts.rows.loaders.keys()
        self.is_shuffled = parts.rows.is_shuffled
        # Drumline's errors go to these, and end the member. The user's code could catch them and train on.
        self.guarded, self.halt_for = parts.link.guarded, parts.link.halt_for
        self.calls = parts.calls  # Every collective call passes through its `collective`.
        self.tracker = parts.tracker  # The saved state, with the gradients' weights and the tables' uses.
        self.share_parameters = parts.snapshots.one_model.share
        self.end_if_unchanged = parts.way_back.end_if_unchanged

    @property
    def batch_rows(self) -> int | None:
        """As `Gang` has it, but also inside a piece."""
        return self._state.batch_rows

    @property
    def has_training_batch(self) -> bool:
        """Also after `break`, which leaves the batch bound."""
        return self._state.weighed_rows is not None

    @property
    def is_validating(self) -> bool:
        return bool(self._state.validating)

    @property
    def has_two_batches(self) -> bool:
        """One of validation, in the middle of a training step."""
        return self.is_validating and self._state.training_rows is not None

    @property
    def has_tables(self) -> bool:
        return bool(self._parts.tables.all)

    @property
    def sample_of_share(self) -> tuple[np.ndarray, Batch]:
        """Some rows of `gang.share()`, with their indices."""
        return self._parts.rows.sample_of_share

    def open_epochs(self, count: int, terms: Terms) -> Iterator[Epoch]:
        """A trainer's loop, whose end depends on its state. It always yields a first epoch.

        The trainer then calls `expect_epochs` and, below the loop, `end_if_unchanged`. It ends the loop only
        in a state from which it can go on.
        """
        return self._steps.epochs(max(count, self._state.start.epoch + 1), None, terms, is_open=True)

    def expect_epochs(self, count: int) -> None:
        self._state.bounds.epochs = count

    def count_batches(self, size: int) -> int:
        """Of the current epoch or, above the epoch loop, of the first that will run."""
        return len(Epoch(self._steps, self._parts.group.epoch).batches(size))

    def track_at_once(self, objects: dict[str, object]) -> None:
        """`track`, but it restores here: a booster is built from its saved trees before its loop."""
        self.guarded(self.tracker.track, objects, True)

    def rounds(
        self, count: int, rows: int, watch: Callable[[], Batch], top: FrameType, terms: Terms
    ) -> Iterator[int]:
        """The steps that remain of a library's loop, each of which uses this rank's `rows` rows again.

        The frames up to `top` rest meanwhile, so their variables, such as the rows, are not looked at.
        `watch` stands for the model in the check of repeated steps.
        """
        rounds, self.tracker.watch = self._steps.rounds(count, rows, top, terms), watch
        return rounds

    def add_words(self, words: np.ndarray) -> None:
        """An `all_reduce` in place, which the check of repeated steps does not take for the gradient."""
        self.calls.collective(self._parts.group.all_reduce, words, "sum", words)

    def expect_buckets(self) -> None:
        """Gradients are laid out anew after a restart, so an all-reduce cannot stand for a repeated step."""
        self._parts.summariser.digests_sums = False

    def note_wait(self, seconds: float) -> None:
        """For other ranks, on a connection that the library has of its own."""
        self._parts.group.library_waited_s += seconds

    def check_may_accumulate(self) -> None:
        """Earlier releases weighed several batches in another way, and may have left half a sum."""
        if self.tracker.began_in < 7 and self._parts.group.size > 1:
            self.halt_for(
                ResumeError(
                    "this run averages gradients that may come from several batches, and the release that "
                    "began it weighed those in another way. Start a new run from its checkpoint, which is "
                    "kept, with init_from. In a loop of your own, multiply each loss by gang.batch_weight. "
                    "Or, if they are one batch's alone, give average_gradients weight=gang.batch_rows, and "
                    "resume"
                )
            )
