"""Ends a generation that must give way to a higher job or a drain, once it has saved a checkpoint."""

import asyncio
import math
from collections.abc import Callable
from time import monotonic

from drumline.protocol.control_messages import YIELD_REPEAT_S, YieldWanted

STANDS_S = 4 * YIELD_REPEAT_S  # A request that has not been repeated for this long is withdrawn.
ORDER_AGAIN_S = 30.0  # The checkpoint may have failed, or the state may be one that cannot be saved.


class Yielding:
    def __init__(self, end: Callable[[str], None]) -> None:
        self._end = end
        self._for_job, self._heard_at, self._ordered_at = "", -math.inf, -math.inf
        self._order, self._is_awaited = asyncio.Event(), False

    async def await_order(self) -> None:
        self._is_awaited = True
        await self._order.wait()

    def on_wanted(self, notice: YieldWanted) -> None:
        if monotonic() - self._heard_at > STANDS_S:
            self._ordered_at = -math.inf
        self._for_job, self._heard_at = notice.for_job, monotonic()
        self.order_checkpoint()

    def order_checkpoint(self) -> None:
        """Call it again and again, since rank 0 may not be listening yet."""
        if self._is_awaited and monotonic() - self._ordered_at > ORDER_AGAIN_S:
            self._order.set()
            self._order, self._is_awaited, self._ordered_at = asyncio.Event(), False, monotonic()

    def on_saved(self) -> None:
        if monotonic() - self._heard_at < STANDS_S:
            gave = f"it gave its slots to job {self._for_job}, which has a higher priority"
            self._end(gave if self._for_job else "one of its nodes is draining")
