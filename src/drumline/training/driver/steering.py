"""Fits a running gang to the cluster's free slots: its ranks' widths, and restarts onto other nodes."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Sequence
from typing import TypeVar

from drumline.errors import Error
from drumline.protocol.control_messages import AdmitGang
from drumline.protocol.move_messages import CouldSpread, FitsWithout, IdleSlots
from drumline.protocol.types import Lease
from drumline.rpc.frames import Request
from drumline.runtime.leases.groups import admission
from drumline.training.driver.replicas.messages import RoomWithout
from drumline.training.driver.replicas.performer import LEADER_TIMEOUT_S, Replicas
from drumline.training.driver.run_state import RunState
from drumline.training.driver.yielding import Yielding
from drumline.training.failures import SpreadError

T = TypeVar("T")

LOOK_S = 0.5
FIRST_LOOKS, MOST_LOOKS = 4, 1200  # In a row that find room. They double, in case those slots come and go.
SHORTEST_REST_S = 150.0  # Of a run that restarts by choice. That takes some 3 s, or 2% of this.


class Steering:
    """One generation's. Slots above a rank's own are not leased, so any job gets them without a wait."""

    def __init__(self, run: RunState, leases: Sequence[Lease], replicas: Replicas) -> None:
        self._run, self._session, self._replicas = run, run.session, replicas
        self._name, self._generation = leases[0].pool, leases[0].generation
        self._least = max(lease.slots for lease in leases)
        self._is_cramped = not all(lease.slots for lease in leases)
        self._widths: dict[str, int] = {}  # By node.
        self._widths_changed = asyncio.Event()

    async def await_width(self, node: str, now: int) -> int:
        while self._widths.get(node, now) == now:
            await self._widths_changed.wait()
        return self._widths[node]

    async def steer(self, yielding: Yielding) -> None:
        in_a_row, looks = 0, min(FIRST_LOOKS * 2**self._run.spreads, MOST_LOOKS)
        while True:
            if self._run.spec.member.most_slots > self._least:
                await self._set_widths(self._replicas.ranks_by_node())
            await asyncio.sleep(LOOK_S)
            asked = admission(self._session, self._name, self._generation, None, False)
            if self._is_cramped:
                in_a_row = (in_a_row + 1) * bool(await self._ask(CouldSpread(asked)))
            if in_a_row >= looks:
                self._run.spreads += in_a_row == looks
                yielding.want_end(SpreadError("its ranks spread out over more slots"))
            elif restart := self._replicas.state.restart:
                yielding.want_end(restart)
            elif self._run.restarts.limit and not self._ends_soon():
                await self._look_for_room(asked)

    def _ends_soon(self) -> bool:
        return (left_s := self._run.progress.left_s) is not None and left_s < SHORTEST_REST_S

    async def _look_for_room(self, asked: AdmitGang) -> None:
        if nodes := self._replicas.state.nodes_to_restart_without():
            fits = await self._ask(FitsWithout(asked, nodes))
            if fits:
                self._replicas.handle(RoomWithout(nodes))

    async def _set_widths(self, ranks: Counter[str]) -> None:
        idle = await self._ask(IdleSlots(self._session.caller, self._name, list(ranks))) or {}
        most = self._run.spec.member.most_slots
        widths = {node: min(most, self._least + slots // ranks[node]) for node, slots in idle.items()}
        if widths and widths != self._widths:
            self._widths = widths
            self._widths_changed.set()
            self._widths_changed = asyncio.Event()

    async def _ask(self, request: Request[T]) -> T | None:
        with contextlib.suppress(Error, TimeoutError):  # Training goes on while no controller leads.
            return await self._session.leader.call(request, LEADER_TIMEOUT_S)
        return None
