"""What happens in a member's loop, and how its parts hear of it. See journal/step-listeners.md."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from drumline.training.member.loop.epoch import Batch


class Listener:
    """A part overrides the events that it needs. Any of them may make collective calls, unless it says no."""

    @property
    def follows_steps(self) -> bool:
        """Whether it needs the events that come in every step. Equal on all ranks, if those make calls."""
        return True

    def epoch_begins(self) -> None: ...

    def batches_begin(self) -> None:
        """Before a checkpoint's step is restored."""

    def batch_taken(self, batch: Batch, rows: int) -> None: ...

    def code_begins(self, part: int) -> None:
        """The user's code runs next. `part` says where it stands, as `mapped_files` numbers that."""

    def code_ends(self) -> None: ...

    def batch_ends(self) -> None:
        """Before the step is counted."""

    def batch_left(self) -> None:
        """By `break`. No collective call, since an exception may be leaving."""

    def step_ended(self, rows: int) -> None:
        """Between two steps. If the ranks have agreed on a flag, even those that follow no steps hear it."""

    def epoch_ends(self) -> None:
        """Before the ranks meet."""

    def epoch_ended(self) -> None:
        """Between two epochs, unless a limit has ended the loop."""

    def loop_ends(self, is_late: bool) -> None:
        """No collective call. If `is_late`, it was not noticed until the function had returned."""

    def loop_goes_on(self) -> None:
        """Another `for` has taken up the epochs."""

    def function_returns(self) -> None: ...


class Listeners:
    """For each event, the methods that are to hear it, in the listeners' order."""

    def __init__(self, listeners: Sequence[Listener]) -> None:
        self._all = listeners
        hearing = partial(_methods, listeners)
        self.epoch_begins, self.batches_begin = hearing("epoch_begins"), hearing("batches_begin")
        self.batch_left, self.flags_agreed = hearing("batch_left"), hearing("step_ended")
        self.epoch_ends, self.epoch_ended = hearing("epoch_ends"), hearing("epoch_ended")
        self.loop_ends, self.loop_goes_on = hearing("loop_ends"), hearing("loop_goes_on")
        self.function_returns = hearing("function_returns")
        self.choose()

    def clear(self) -> None:
        """From now on nobody hears anything."""
        vars(self).update(vars(Listeners([])))

    def choose(self) -> None:
        """Call when a listener may have begun to follow steps."""
        hearing = partial(_methods, [each for each in self._all if each.follows_steps])
        self.batch_taken, self.batch_ends = hearing("batch_taken"), hearing("batch_ends")
        self.code_begins, self.code_ends = hearing("code_begins"), hearing("code_ends")
        self.step_ended = hearing("step_ended")


def tell(hearers: Sequence[Callable[..., Any]], *arguments: Any) -> None:
    for hear in hearers:
        hear(*arguments)


def _methods(listeners: Sequence[Listener], event: str) -> tuple[Callable[..., Any], ...]:
    unheard = getattr(Listener, event)
    return tuple(getattr(each, event) for each in listeners if getattr(type(each), event) is not unheard)
