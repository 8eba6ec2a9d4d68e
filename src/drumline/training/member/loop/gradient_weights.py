"""How much one rank's gradients count when the gang averages them."""

from collections.abc import Callable
from typing import Any, ClassVar, NamedTuple

Gather = Callable[[tuple[Any, ...]], list[tuple[Any, ...]]]


class Weight(NamedTuple):
    """The mean is the sum of the ranks' gradients times `factor`, divided by the sum of their `rows`."""

    factor: float
    rows: int


EQUAL = Weight(1, 1)


class Share(NamedTuple):
    """Of one batch's rows."""

    own: int
    total: int


class GradientWeights:
    """Counts a rank's rows between averagings. The count is saved, so a restart gives the same weights."""

    of_this_member: ClassVar["GradientWeights | None"] = None  # Unless backward passes are not followed.

    def __init__(self) -> None:
        self._pending_rows: int | None = None  # None if no batch has begun since the last averaging.
        self._rows_before: int | None = None  # The same, before the newest batch.
        self._first_step: int | None = None
        self._weight = Weight(0, 0)  # In the last averaging.
        self._flushed: set[int] | None = None  # The modules that had that weight, if it was outside a batch.
        self._share: Callable[[], Share | None] = lambda: None
        self.first: Share | None = None  # The first batch with a backward pass since the last averaging.
        self._is_past_first = False
        self.has_debts = False  # See `drumline.torch.accumulation`.
        self.serial = 0  # Of the newest accumulation.
        self.is_by_batch = False  # Whether the last averaging weighed each batch by itself.

    def follow(self, share: Callable[[], Share | None]) -> None:
        """`share` gives that of the training batch in hand."""
        self._share, GradientWeights.of_this_member = share, self

    def leave_shares_to_loop(self) -> None:
        GradientWeights.of_this_member = None

    def add_batch(self, rows: int) -> None:
        self._rows_before, self._pending_rows = self._pending_rows, (self._pending_rows or 0) + rows
        self._is_past_first = self.first is not None

    def take_back_batch(self) -> None:
        self._pending_rows = self._rows_before

    def begin_backward(self) -> float:
        """The factor for this pass's gradients."""
        if self._pending_rows is None or not (share := self._share()) or not share.total:
            return 1
        if not self.first and share.own:
            self.first, self.serial = share, self.serial + 1
        return share.own * self.first.total / (share.total * self.first.own) if self.first else 1

    def end_accumulation(self) -> None:
        self.first, self._is_past_first, self.has_debts = None, False, False

    def take(self, module_id: int, in_batch: bool, gather: Gather, divisor: float | None) -> Weight:
        """Several modules that are averaged with no batch between them get the same weight."""
        if self._pending_rows is not None:
            self._weight = self._weigh(self._pending_rows, gather, divisor)
            self._pending_rows, self._flushed = None, None if in_batch else set()
            self.end_accumulation()
        if in_batch:
            return self._weight
        if self._flushed is None or module_id in self._flushed:  # These gradients come from no batch.
            self._flushed = None
            return EQUAL
        self._flushed.add(module_id)
        return self._weight

    def _weigh(self, rows: int, gather: Gather, divisor: float | None) -> Weight:
        """A rank that has skipped passes cannot tell by itself whether the loop makes one for each batch.

        A loop that has divided its gradients by the rank's rows has made their mean itself.
        """
        self.is_by_batch = False
        if self._rows_before is not None and self.of_this_member:
            is_mean = divisor and abs(divisor - rows) < 0.5
            counts, have_accumulated, are_means = zip(
                *gather((rows, self._is_past_first, is_mean)), strict=True
            )
            if any(have_accumulated) and len(set(counts)) > 1 and set(are_means) - {None} != {True}:
                self.is_by_batch = True
                return Weight(sum(counts) * self.first.own / self.first.total if self.first else 0, rows)
        return Weight(rows, rows)

    def is_first(self, step: int) -> bool:
        """Note an averaging in this step, and say whether no earlier step had one."""
        if self._first_step is None:
            self._first_step = step
        return self._first_step == step

    def state(self) -> tuple[Any, ...]:
        counts = self._pending_rows, self._first_step
        if not self.of_this_member:
            return counts
        first, before = self.first and tuple(self.first), None if counts[0] is None else self._rows_before
        return *counts, before, first, self._is_past_first, self.has_debts, self.serial

    def restore(self, state: tuple[Any, ...] | None) -> None:
        """Checkpoints of 0.1.0 and 0.2.0 have no state, and are past their first step."""
        self._pending_rows, self._first_step, *accumulation = state or (None, -1)
        if accumulation:
            self._rows_before, first, self._is_past_first, self.has_debts, self.serial = accumulation
            self.first = first and Share(*first)
