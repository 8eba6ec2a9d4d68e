"""Ends a generation after a checkpoint, to give way to a higher job or a drain, or to spread out.

It first lets a later step be recorded, or the check of repeated steps would have nothing to compare.
"""

import asyncio
import math
from collections.abc import Callable
from time import monotonic

from drumline.protocol.control_messages import YIELD_REPEAT_S, YieldWanted
from drumline.training.failures import GenerationLostError, YieldedError

STANDS_S = 4 * YIELD_REPEAT_S  # A request that has not been repeated for this long is withdrawn.
ORDER_AGAIN_S = 30.0  # The checkpoint may have failed, or the state may be one that cannot be saved.
RECORD_WAIT_S = 10.0


class Yielding:
    def __init__(
        self,
        end: Callable[[GenerationLostError], None],
        is_checkable: Callable[[], bool],
        step: Callable[[], int],
    ) -> None:
        self._end, self._is_checkable, self._step = end, is_checkable, step
        self._saved_at: float | None = None  # Of the first checkpoint that was taken since it was asked.
        self._asked_at_step = 0
        self._cause = GenerationLostError("")
        self._heard_at = self._ordered_at = -math.inf
        self._order, self._is_awaited = asyncio.Event(), False

    async def await_order(self) -> None:
        self._is_awaited = True
        await self._order.wait()

    def on_wanted(self, notice: YieldWanted) -> None:
        gave = f"it gave its slots to job {notice.for_job}, which has a higher priority"
        self.want_end(YieldedError(gave if notice.for_job else "one of its nodes is draining"))

    def want_end(self, cause: GenerationLostError) -> None:
        if monotonic() - self._heard_at > STANDS_S:
            self._ordered_at, self._saved_at, self._asked_at_step = -math.inf, None, self._step()
        self._cause, self._heard_at = cause, monotonic()
        self.order_checkpoint()
        self.end_if_ready()

    def order_checkpoint(self) -> None:
        """Call it again and again, since rank 0 may not be listening yet."""
        if self._is_awaited and monotonic() - self._ordered_at > ORDER_AGAIN_S:
            self._order.set()
            self._order, self._is_awaited, self._ordered_at = asyncio.Event(), False, monotonic()

    def on_saved(self, step: int) -> None:
        if step >= self._asked_at_step and monotonic() - self._heard_at < STANDS_S:
            self._saved_at = self._saved_at or monotonic()
            self.end_if_ready()

    def end_if_ready(self) -> None:
        if not self._saved_at or monotonic() - self._heard_at >= STANDS_S:
            return
        if self._is_checkable() or monotonic() - self._saved_at > RECORD_WAIT_S:
            self._end(self._cause)
