"""Ends a generation whose ranks share slots, once more slots have stayed free for a while."""

import asyncio
import contextlib
from collections.abc import Callable

from drumline.errors import Error
from drumline.protocol.move_messages import CouldSpread
from drumline.runtime.groups import admission
from drumline.runtime.session import Session

LOOK_S = 0.5
FIRST_LOOKS, MOST_LOOKS = 4, 1200  # In a row that find room.


class Spreading:
    """Each try costs a restart. So the next waits twice as long, in case those slots come and go."""

    def __init__(self, session: Session) -> None:
        self._session, self._looks = session, FIRST_LOOKS

    async def watch(self, run: str, generation: int, want_end: Callable[[], None]) -> None:
        """Calls back again and again while the gang should start anew."""
        in_a_row = 0
        while True:
            await asyncio.sleep(LOOK_S)
            request, has_room = CouldSpread(admission(self._session, run, generation, None, False)), False
            with contextlib.suppress(Error):  # Training goes on while no controller leads.
                has_room = await self._session.leader.call(request)
            if (in_a_row := (in_a_row + 1) * has_room) >= self._looks:
                want_end()

    def on_tried(self) -> None:
        self._looks = min(2 * self._looks, MOST_LOOKS)
