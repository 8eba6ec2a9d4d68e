"""Ends a generation that would be faster in another place, and that replicas cannot take there."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from drumline.errors import Error
from drumline.protocol.move_messages import CouldSpread
from drumline.runtime.leases.groups import admission
from drumline.runtime.nodes.health import Trouble
from drumline.runtime.session.session import Session
from drumline.training.driver.replicas.messages import SpreadOut

LOOK_S = 0.5
FIRST_LOOKS, MOST_LOOKS = 4, 1200  # In a row that find room.
# The slowness may be of the ranks' own work, and go with them. Then they are not moved again so soon.
FIRST_REST_S, RESTS_GROW = 600.0, 4


class Spreading:
    """Each try costs a restart. So the next waits twice as long, in case those slots come and go."""

    def __init__(self, session: Session) -> None:
        self._session, self._looks = session, FIRST_LOOKS
        self._rests: dict[int, tuple[float, float]] = {}  # By rank: since when, and for how long.
        self._slow: dict[str, tuple[float, float]] = {}  # By node: until when that counts, and its turn.
        self._leaving: tuple[int, list[str]] = -1, []  # A generation, and what the next one keeps off.

    def slow_nodes(self) -> list[tuple[str, float, float]]:
        """Those that a restart has left or passed over, each with how long that still counts and its turn."""
        now = time.monotonic()
        return [(node, until - now, turn_s) for node, (until, turn_s) in self._slow.items() if until > now]

    def avoided_after(self, generation: int) -> list[str]:
        return self._leaving[1] if self._leaving[0] == generation else []

    async def watch(self, run: str, generation: int, want_end: Callable[[], None]) -> None:
        """Calls back again and again once ranks that share slots could have more."""
        in_a_row = 0
        while True:
            await asyncio.sleep(LOOK_S)
            has_room = await self._would_gain(run, generation, {})
            if (in_a_row := (in_a_row + 1) * has_room) >= self._looks:
                want_end()

    async def leave(self, run: str, generation: int, slow: SpreadOut, want_end: Callable[[], None]) -> None:
        """Likewise, if the gang would fit without the slow node and those that are no better."""
        rests = [self._rests[rank] for rank in slow.ranks if rank in self._rests]
        if any(time.monotonic() - since < for_s for since, for_s in rests):
            return
        for_s = max((RESTS_GROW * for_s for _, for_s in rests), default=FIRST_REST_S)
        while await self._would_gain(run, generation, dict.fromkeys(slow.turns_s, slow.slowness)):
            self._session.shunning.rest(Trouble(slow.node, slow.cause, False))
            if slow.node not in self._session.health.shunned:
                return
            self._rests |= dict.fromkeys(slow.ranks, (time.monotonic(), for_s))
            self._slow |= {node: (time.monotonic() + FIRST_REST_S, s) for node, s in slow.turns_s.items()}
            self._leaving = generation, list(slow.turns_s)
            want_end()
            await asyncio.sleep(LOOK_S)

    async def _would_gain(self, run: str, generation: int, slowness: dict[str, float]) -> bool:
        request = CouldSpread(admission(self._session, run, generation, None, False), slowness)
        with contextlib.suppress(Error):  # Training goes on while no controller leads.
            return await self._session.leader.call(request)
        return False

    def on_tried(self) -> None:
        self._looks = min(2 * self._looks, MOST_LOOKS)
