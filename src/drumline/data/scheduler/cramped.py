"""Finds the nodes that are nearly full while a recovery runs, since its tasks may go anywhere."""

import asyncio
import contextlib
from collections.abc import Callable

from drumline.data.scheduler.scheduler import Scheduler
from drumline.errors import Error
from drumline.protocol.health_messages import HasRoom
from drumline.runtime.session.session import Session

LOOK_S = 1.0


class CrampedNodes:
    """Owns the scheduler's set of them, which is empty when nothing is being made again."""

    def __init__(self, session: Session, scheduler: Scheduler, changed: Callable[[], None]) -> None:
        self._session, self._scheduler, self._changed = session, scheduler, changed
        self._sizes: dict[str, int] = {}  # By node: the largest output that it has begun to make again.
        self._is_looking = False

    def note_remaking(self, node: str, size: int) -> None:
        self._sizes[node] = max(self._sizes.get(node, 0), size)
        if not self._is_looking:
            self._is_looking = True
            self._session.spawn(self._keep_looking())

    async def _keep_looking(self) -> None:
        while self._scheduler.is_remaking:
            nodes = list(self._sizes)
            lacks = await asyncio.gather(*map(self._lacks_room, nodes))
            self._scheduler.cramped = {node for node, is_so in zip(nodes, lacks, strict=True) if is_so}
            self._changed()
            await asyncio.sleep(LOOK_S)
        self._scheduler.cramped, self._sizes, self._is_looking = set(), {}, False
        self._changed()

    async def _lacks_room(self, id: str) -> bool:
        if node := self._session.nodes.get(id):
            with contextlib.suppress(Error):
                size = self._sizes[id] * max(node.slots // 2, 1)
                return not await self._session.pool.ask(node.address, HasRoom(size), LOOK_S)
        return False
