"""Spreads one client's reads ahead over time, so that its gang's messages do not queue behind bursts."""

import asyncio
from collections import deque
from itertools import pairwise

LONGEST_SPREAD_S = 0.5
SHARE_OF_GAP = 0.9
TIMER_TICK_S = 0.001


class Spread:
    """When each part of one read may begin."""

    def __init__(self, seconds: float) -> None:
        self._loop = asyncio.get_running_loop()
        self._start, self._seconds = self._loop.time(), seconds
        self._turns: list[asyncio.Event] = []

    async def turn(self, share_before: float) -> None:
        if (wait_s := self._start + share_before * self._seconds - self._loop.time()) >= TIMER_TICK_S:
            self._turns.append(turn := asyncio.Event())
            self._loop.call_later(wait_s, turn.set)
            await turn.wait()

    def hurry(self) -> None:
        self._seconds = 0
        while self._turns:
            self._turns.pop().set()


class Pace:
    """Spreads a read over the usual gap between the client's reads. The next read ends the spreading."""

    def __init__(self) -> None:
        self._begun_at: deque[float] = deque(maxlen=3)
        self._latest = Spread(0)

    def begin(self, is_ahead: bool) -> Spread:
        self._latest.hurry()
        self._begun_at.append(asyncio.get_running_loop().time())
        gaps_s = [later - earlier for earlier, later in pairwise(self._begun_at)]
        # The shorter of two gaps, so that one long pause is ignored.
        gap_s = min(gaps_s) if is_ahead and len(gaps_s) == 2 else 0
        self._latest = Spread(min(gap_s * SHARE_OF_GAP, LONGEST_SPREAD_S))
        return self._latest
