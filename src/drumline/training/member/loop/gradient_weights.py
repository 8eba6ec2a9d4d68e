"""How much one rank's gradients count when the gang averages them."""

import math
from collections.abc import Callable, Iterable
from typing import Any, ClassVar, NamedTuple

Gather = Callable[[tuple[Any, ...]], list[tuple[Any, ...]]]


class Weight(NamedTuple):
    """The mean is the sum of the ranks' gradients times `factor`, divided by the sum of their `rows`."""

    factor: float
    rows: int
    is_by_batch: bool = False  # The gradients then get their debts first. See `drumline.torch.accumulation`.


EQUAL = Weight(1, 1)
DEBT = "_gradient_lacks"  # As a parameter's attribute, it is carried across a restart.


class Share(NamedTuple):
    """Of one batch's rows."""

    own: int
    total: int


class Scales(NamedTuple):
    """How the loop has scaled gradients that have a part from an uneven batch."""

    divisor: float | None = None  # Since their last backward pass.
    carried: float | None = None  # The weight that a pass gave to an earlier batch's loss.


class GradientWeights:
    """Counts a rank's rows between averagings. The count is saved, so a restart gives the same weights."""

    of_this_member: ClassVar["GradientWeights | None"] = None  # Unless backward passes are not followed.
    on_batch: ClassVar[list[Callable[["GradientWeights"], None]]] = []

    def __init__(self) -> None:
        self._pending_rows: int | None = None  # None if no batch has begun since the last averaging.
        self._rows_before: int | None = None  # The same, before the newest batch.
        self._first_step: int | None = None
        self._weight = Weight(0, 0)  # In the last averaging.
        self._flushed: set[int] | None = None  # The modules that had that weight, if it was outside a batch.
        self._share: Callable[[], Share | None] = lambda: None
        self._is_in_piece: Callable[[], bool] = lambda: False
        self._ranks = 1
        self._had_pass = False  # On some rows, since the last averaging.
        self._handed_out: dict[int, Callable[[], bool]] = {}  # By parameter: whether its result was added.
        self._is_past_first = False  # A batch has begun since such a pass.
        self.windows = 0  # Counts the runs of batches that an averaging has ended.

    def follow(self, share: Callable[[], Share | None], ranks: int, is_in_piece: Callable[[], bool]) -> None:
        """`share` gives that of the training batch in hand."""
        self._share, self._ranks, GradientWeights.of_this_member = share, ranks, self
        self._is_in_piece = is_in_piece

    def add_batch(self, rows: int) -> None:
        self._count_added()
        self._rows_before, self._pending_rows = self._pending_rows, (self._pending_rows or 0) + rows
        self._is_past_first = self._had_pass
        for call in self.on_batch if self.of_this_member else ():
            call(self)

    def take_back_batch(self) -> None:
        self._pending_rows = self._rows_before

    def factor(self) -> float | None:
        """This rank's rows in the training batch in hand, over the ranks' mean."""
        share = self._share()
        return share.own * self._ranks / share.total if share and share.total else None

    def begin_backward(self, handed_out: Iterable[tuple[int, Callable[[], bool]]] | None = None) -> bool:
        """Say whether batches' rows may weigh this pass. Results that it hands out count once added."""
        if self._is_in_piece():
            return False
        factor, is_pending = self.factor(), self._pending_rows is not None
        if factor and is_pending and not self._had_pass:
            self._had_pass, self._handed_out = handed_out is None, dict(handed_out or ()) | self._handed_out
        return factor is not None or is_pending

    def _has_passed(self) -> bool:
        return self._had_pass or any(is_added() for is_added in self._handed_out.values())

    def _count_added(self) -> None:
        self._had_pass, self._handed_out = self._has_passed(), {}

    def take(self, module_id: int, in_batch: bool, gather: Gather, scales: Scales) -> Weight:
        """Several modules that are averaged with no batch between them get the same weight."""
        if (rows := self._pending_rows) is not None:
            self._count_added()
            self._weight = Weight(rows, rows)
            if self._rows_before is not None and self.of_this_member:
                self._weight = self._weigh(rows, gather, scales)
            self._pending_rows, self._flushed = None, None if in_batch else set()
            self._had_pass, self._is_past_first, self.windows = False, False, self.windows + 1
        if in_batch:
            return self._weight
        if self._flushed is None or module_id in self._flushed:  # These gradients come from no batch.
            self._flushed = None
            return EQUAL
        self._flushed.add(module_id)
        return self._weight

    def _weigh(self, rows: int, gather: Gather, scales: Scales) -> Weight:
        """A rank that has skipped passes cannot tell by itself whether the loop makes one for each batch."""
        counts, have_accumulated, divisors, carried = zip(
            *gather((rows, self._is_past_first, *scales)), strict=True
        )
        is_by_batch = any(have_accumulated) or len(set(carried) - {None}) == 1
        if is_by_batch and (len(set(counts)) > 1 or any(divisors)) and not _are_means(divisors, counts):
            has_counted = self._had_pass or (rows and not any(have_accumulated))
            return Weight(sum(counts) / self._ranks if has_counted else 0, rows, True)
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
        before = None if counts[0] is None else self._rows_before
        return *counts, before, self._has_passed(), self._is_past_first, self.windows

    def restore(self, state: tuple[Any, ...] | None) -> None:
        """Checkpoints of 0.1.0 and 0.2.0 have no state, and are past their first step."""
        self._pending_rows, self._first_step, *accumulation = state or (None, -1)
        if accumulation:
            self._rows_before, had_pass, self._is_past_first, windows, *_ = accumulation
            self._had_pass, self.windows = bool(had_pass), int(windows)


def weigh_slower(weight: Weight, gather: Gather, scales: Scales) -> Weight:
    """For a module that was left out of some averagings, and may hold more batches than `weight` counts."""
    counts, divisors, carried = zip(*gather((weight.rows, *scales)), strict=True)
    known = [each for each in divisors if each]
    are_whole = all(math.isclose(each, round(each), rel_tol=1e-5) for each in known)
    are_counts = are_whole and len(set(map(round, known))) > 1
    if not known or (are_counts and _are_means(divisors, counts)):
        return weight
    if are_counts or len(set(carried) - {None}) > 1:
        raise ValueError(
            "this module is averaged less often than another, and the ranks have divided its gradients by "
            "different numbers, such as their rows. Let each loss be the mean over its batch, and divide by "
            "the number of batches"
        )
    return Weight(1, 1, True)


def _are_means(divisors: tuple[float | None, ...], counts: tuple[int, ...]) -> bool:
    """A loop that has divided its gradients by the rank's rows has made their mean itself."""
    return {abs(each - rows) < 0.5 for each, rows in zip(divisors, counts, strict=True) if each} == {True}
