"""Spreads a node's reads ahead evenly over time, so that its gang's messages do not queue behind bursts."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from itertools import pairwise

from drumline.protocol.store_messages import Range, UnreadableError
from drumline.rpc.background import BackgroundTasks

LONGEST_SPREAD_S = 1.5
SHARE_OF_GAP = 0.9
# A request is for this long at the node's rate, and the source's kernel spreads its answer over that time.
# Large requests cost less CPU, but gradients would queue behind their bursts. See journal/paced-reads.md.
REQUEST_S, LEAST_REQUEST_BYTES = 0.01, 128 * 2**10
SHORTEST_WAIT_S, LONGEST_WAIT_S = 0.001, 0.02

Want = tuple[Range, memoryview]
Wants = dict[str, list[Want]]  # By source.


class Spread:
    """One gather's ranges that have not been asked for, and the time by which they should be."""

    def __init__(self, seconds: float) -> None:
        self.seconds, self.ends_at = seconds, asyncio.get_running_loop().time() + seconds
        self.wants: Wants = {}
        self.bytes = 0  # Of those.
        self.requests: list[tuple[asyncio.Task[bool], str, list[Want]]] = []
        self.is_over = asyncio.Event()

    def hurry(self) -> None:
        self.is_over.set()

    def take(self, source: str, most_bytes: int) -> list[Want]:
        """The last range may go past `most_bytes`."""
        waiting, taken, least_left = self.wants[source], [], self.bytes - most_bytes
        while waiting and self.bytes > least_left:
            taken.append(waiting.pop())
            self.bytes -= len(taken[-1][1])
        if not waiting:
            del self.wants[source]
        if not self.wants:
            self.is_over.set()
        return taken


class Pace:
    """Spreads a read over the usual gap between the client's reads. The next read ends the spreading."""

    def __init__(self) -> None:
        self._begun_at: deque[float] = deque(maxlen=3)
        self._open: deque[Spread | None] = deque()

    @property
    def is_reading(self) -> bool:
        """Only a gang's members gather again and again."""
        return len(self._begun_at) > 1

    @property
    def is_stepping(self) -> bool:
        """Not while its gang stands still, as when it waits for lost rows."""
        return self.is_reading and asyncio.get_running_loop().time() - self._begun_at[-1] < LONGEST_SPREAD_S

    def begin(self, is_ahead: bool, is_spare: bool = False) -> Spread | None:
        """A spare read is so far ahead that the one before it may take its time too."""
        while len(self._open) > is_spare:
            if earlier := self._open.popleft():
                earlier.hurry()
        self._begun_at.append(asyncio.get_running_loop().time())
        gaps_s = [later - earlier for earlier, later in pairwise(self._begun_at)]
        # The shorter of two gaps, so that one long pause is ignored.
        gap_s = min(gaps_s) if is_ahead and len(gaps_s) == 2 else 0
        self._open.append(Spread(min(gap_s * SHARE_OF_GAP, LONGEST_SPREAD_S)) if gap_s else None)
        return self._open[-1]


class Pacer:
    """Asks for all of a node's spread ranges at one even rate. Gathers share their requests to a source.

    A node's members begin their gathers in the same step, so pacing each alone would keep their bursts.
    """

    def __init__(self, fill: Callable[[str, list[Want], int], Awaitable[None]]) -> None:
        """`fill` takes a source, its ranges, and the bytes a second at which it should send them."""
        self._fill, self._tasks = fill, BackgroundTasks()
        self._spreads: list[Spread] = []
        self._is_running = False

    def close(self) -> None:
        self._tasks.cancel()

    async def fetch(self, spread: Spread, wants: Wants) -> Wants:
        """Returns what is left when the spread is hurried, and what failed, perhaps for another's sake."""
        spread.wants, spread.bytes = wants, sum(len(view) for each in wants.values() for _, view in each)
        if not spread.bytes:
            return wants
        self._spreads.append(spread)
        if not self._is_running:
            self._is_running = True
            self._tasks.spawn(self._run())
        await spread.is_over.wait()
        self._spreads.remove(spread)
        if spread.requests:
            await asyncio.wait({request for request, _, _ in spread.requests})
        for request, source, asked in spread.requests:
            if not request.result():
                wants.setdefault(source, []).extend(asked)
        return wants

    async def _run(self) -> None:
        loop, credit = asyncio.get_running_loop(), 0.0
        while spreads := self._open():
            now = loop.time()
            rate = sum(each.bytes / max(each.ends_at - now, SHORTEST_WAIT_S) for each in spreads)
            await self._wait(min(max(-credit / (rate or 1), SHORTEST_WAIT_S), LONGEST_WAIT_S))
            credit += rate * (loop.time() - now)
            while credit >= 0 and (spreads := self._open()):
                credit -= self._request(spreads, max(LEAST_REQUEST_BYTES, int(rate * REQUEST_S)))
        self._is_running = False

    async def _wait(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def _open(self) -> list[Spread]:
        return [spread for spread in self._spreads if not spread.is_over.is_set()]

    def _request(self, spreads: Sequence[Spread], most_bytes: int) -> int:
        """For the gather that is due first, and any others that want the same source. Returns the bytes."""
        spreads = sorted(spreads, key=lambda spread: spread.ends_at)
        source, size, shares = next(iter(spreads[0].wants)), 0, []
        for spread in spreads:
            if source in spread.wants and size < most_bytes:
                shares.append((spread, taken := spread.take(source, most_bytes - size)))
                size += sum(len(view) for _, view in taken)
        wants = [want for _, taken in shares for want in taken]
        request = self._tasks.spawn(
            self._try(source, wants, int(max(size, most_bytes) / REQUEST_S)), is_awaited=True
        )
        for spread, taken in shares:
            spread.requests.append((request, source, taken))
        return size

    async def _try(self, source: str, wants: list[Want], bytes_per_s: int) -> bool:
        with contextlib.suppress(UnreadableError):
            await self._fill(source, wants, bytes_per_s)
            return True
        return False
