"""Finds schedules that count steps, which would end elsewhere with another number of steps in an epoch."""

import sys
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from functools import cached_property
from types import FunctionType

from drumline.errors import ResumeError
from drumline.runtime.ownership import is_users
from drumline.training.member.carried.marks import Leaf, Marks, marks_of
from drumline.training.member.carried.sums import divisors_of_steps
from drumline.training.member.tracking import Tracker
from drumline.training.messages import Resumption
from drumline.training.repeats import some_of

LEAST_LENGTH = 100  # A smaller constant is as likely to equal a run's length by chance.


def stepped_schedulers(leaves: Mapping[str, Leaf], epoch: int) -> list[str]:
    """PyTorch's that have been stepped more than once in an epoch."""
    if not (torch := sys.modules.get("torch")):
        return []
    base, found = torch.optim.lr_scheduler.LRScheduler, []
    for name, (value, _) in leaves.items():
        if isinstance(value, base) and getattr(value, "last_epoch", 0) > epoch + 1:
            found.append(name)
    return found


@dataclass(frozen=True)
class StepChange:
    """A resize, as the schedules see it."""

    resumption: Resumption
    rows: int  # In a step, over all ranks.
    epochs: int
    count: Callable[[], list[int]]  # The steps in this epoch and in a later one. It waits for all rows.
    count_rows: Callable[[], int]  # Of an epoch. So does this.

    @property
    def rows_before(self) -> int:
        return self.resumption.workers * (self.resumption.position.batch_size or 0)

    def check(self, tracker: Tracker, made: Mapping[str, Leaf], marks: Marks, saved: Collection[int]) -> None:
        """`made` and its `marks` are from before the first batch. `saved` has the checkpoint's marks."""
        if self.rows_before in (0, self.rows):
            return
        position, asked = self.resumption.position, self.resumption.state.batch_count
        names = stepped_schedulers(tracker.leaves(), position.epoch)
        divisors = _divisors(tracker, made)
        is_constant = tracker.carrier.baseline.is_constant  # Set-up cannot ask for the number of batches.
        for name, leaf in made.items():
            if type(leaf.value) is not int or leaf.value <= position.step:
                continue
            if marks[name] in saved:
                is_length = (
                    asked and leaf.value == self.epochs * asked and not is_constant(name, *leaf)
                ) or (
                    leaf.value >= LEAST_LENGTH
                    and _is_setting(name, leaf)
                    and (leaf.value in self._lengths_before or self._is_outrun(name, leaf.value, divisors))
                )
            else:
                is_length = bool(saved) and self._follows_length(name, leaf.value, saved)
            names += [name] if is_length else []
        if names:
            raise ResumeError(
                f"a step had {self.rows_before} rows and would now have {self.rows}, so the schedule in "
                f"{some_of(names)} would not end with the run. Keep the rows of a step, as with "
                "epoch.batches(total // gang.size), or compute the rate from epoch.index and the share of "
                "len(batches) that is done. The checkpoint is kept"
            )

    def _is_outrun(self, name: str, number: int, divisors: Collection[str]) -> bool:
        """Say whether steps are divided by it, and the run would pass it only at the new size."""
        if name.removesuffix(".cell_contents").rpartition(".")[2] not in divisors:
            return False
        position, (this_epoch, later) = self.resumption.position, self._counts
        left = this_epoch - (position.batch or 0) + later * (self.epochs - position.epoch - 1)
        return min(self._lengths_before) <= number < position.step + left

    def _follows_length(self, name: str, number: int, saved: Collection[int]) -> bool:
        """Say whether it is the run's length in steps, rounded either way, and was so at the old size."""
        steps, rest = divmod(number, self.epochs)
        if rest or self.epochs == 1 or not {steps, steps + 1}.intersection(self._counts):
            return False
        most = self._counts[1]
        before = range((most - 1) * self.rows // self.rows_before, most * self.rows // self.rows_before + 2)
        return any(marks_of({name: Leaf(self.epochs * each, None)})[name] in saved for each in before)

    @cached_property
    def _lengths_before(self) -> set[int]:
        """As a program works it out beforehand, rounded either way for each epoch or for all."""
        rows, step = self.count_rows(), self.rows_before
        in_all = self.epochs * rows
        return {
            self.epochs * (rows // step),
            self.epochs * -(-rows // step),
            in_all // step,
            -(-in_all // step),
        }

    @cached_property
    def _counts(self) -> list[int]:
        return self.count()


def _divisors(tracker: Tracker, leaves: Mapping[str, Leaf]) -> set[str]:
    codes = [call.frame.f_code for call in (*tracker.carrier.epoch_calls, *tracker.carrier.batch_calls)]
    functions = (leaf.value for leaf in leaves.values() if type(leaf.value) is FunctionType)
    codes += [each.__code__ for each in functions if is_users(each.__module__)]
    return {name for code in codes for name in divisors_of_steps(code)}


def _is_setting(name: str, leaf: Leaf) -> bool:
    """An entry of a list or of a long table is an id or a code."""
    holder, key = leaf.slot or (None, name)
    is_table = isinstance(holder, dict) and key != name and len(holder) >= LEAST_LENGTH
    return not (is_table or isinstance(holder, list))
