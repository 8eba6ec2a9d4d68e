"""Tells a node without a leader whether it is the one that is cut off."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable

from drumline import linux
from drumline.errors import Error
from drumline.protocol.control_messages import Heard
from drumline.protocol.health_messages import GetTimeWithLeader
from drumline.protocol.leader_link import PING_TIMEOUT_S
from drumline.protocol.types import NodeInfo
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import connect
from drumline.rpc.retry import every

PEERS_ASKED = 5
LISTING_S = 10.0
LOOK_S, SILENT_LOOKS = 0.25, 8  # They are counted, not timed: while the whole node is paused there are none.
REPORTED_BY_S = 3.0  # A leader of this age has given up on the nodes that it has not heard from.

ListsNodes = Callable[[], Awaitable[list[NodeInfo]]]


class CutOffWatch:
    """A node is cut off if its peers are silent too, or have a leader. With no peers, it cannot know."""

    def __init__(self, key: bytes) -> None:
        self._key = key
        self.heard = Heard(0, 0)
        self._answered_at = self._answered_since = -math.inf
        self._peers: list[str] = []

    @property
    def time_with_leader_s(self) -> float:
        return 0.0 if self._has_lost_leader() else self._answered_at - self._answered_since

    def note_answer(self, asked_at: float) -> None:
        """From any thread."""
        if asked_at - self._answered_at > PING_TIMEOUT_S + self.heard.rest_s:
            self._answered_since = asked_at
        self._answered_at = max(self._answered_at, asked_at)

    async def wait(self, own: NodeInfo, list_nodes: ListsNodes) -> None:
        """Returns once it is cut off and its lease has run out. The leader starts no successor sooner."""
        with BackgroundTasks() as tasks:
            tasks.spawn(self._keep_peers(own, list_nodes))
            async for _ in every(LOOK_S):
                if self._has_lost_leader() and self._peers and await self._is_cut_off():
                    return

    async def _keep_peers(self, own: NodeInfo, list_nodes: ListsNodes) -> None:
        """Those of its own host would be cut off with it."""
        while True:
            with contextlib.suppress(Error):
                others = [node for node in await list_nodes() if node.id != own.id]
                afar = {node.host: node for node in others if node.host != own.host}
                self._peers = [node.address for node in afar.values() or others][:PEERS_ASKED]
            await asyncio.sleep(LISTING_S)

    def _has_lost_leader(self) -> bool:
        return linux.boot_s() - self._answered_at > PING_TIMEOUT_S + self.heard.rest_s

    async def _is_cut_off(self) -> bool:
        """False once a leader answers."""
        answers: list[float] = []
        looks = silent_looks = 0
        with BackgroundTasks() as tasks:
            for peer in self._peers:
                tasks.spawn(self._keep_asking(peer, answers.append))
            while self._has_lost_leader():
                looks, silent_looks = looks + 1, 0 if answers else silent_looks + 1
                is_alone = silent_looks > SILENT_LOOKS or max(answers, default=0) >= REPORTED_BY_S
                is_late = linux.boot_s() > self._answered_at + self.heard.ward_lease_s
                if is_alone and is_late and looks > SILENT_LOOKS:
                    return True
                answers.clear()
                await asyncio.sleep(LOOK_S)
        return False

    async def _keep_asking(self, peer: str, on_answer: Callable[[float], None]) -> None:
        async for _ in every(LOOK_S / 2):
            try:
                with contextlib.closing(await connect(peer, self._key)) as connection:
                    async for _ in every(LOOK_S / 2):
                        on_answer(await connection.call(GetTimeWithLeader()))
            except Error as error:
                if isinstance(error.__context__, ConnectionRefusedError):  # Its host has answered.
                    on_answer(0)
