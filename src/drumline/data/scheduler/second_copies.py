"""Keeps a stage's outputs on a second machine, so that losing one machine makes nothing again."""

import asyncio
from collections import OrderedDict
from collections.abc import Collection, Iterable

from drumline.data.scheduler.capacity import spared_for_gangs
from drumline.data.scheduler.executors import Engine
from drumline.data.scheduler.stage import Stage
from drumline.errors import Error, OutOfSpaceError
from drumline.protocol.types import NodeInfo
from drumline.rpc.sockets import split_address

RETRY_S = 1.0
NO_ROOM_RETRY_S = 60.0
COPY_BYTES_PER_S = 64 * 2**20  # The pace of a machine without members.
SHARE_OF_CALM_RUN = 0.01


def machine_of(node: NodeInfo) -> str:
    return split_address(node.store_address)[0]


def copies_pay(machines: int, row_bytes: float, has_lost_node: bool, training_s: float) -> bool:
    """For rows that will be read again. After a loss, the next may come before its rows have been made again.

    A run without losses waits until copying would take a small share of the time that it has trained.
    """
    if machines < 2:
        return False
    return has_lost_node or row_bytes / machines / COPY_BYTES_PER_S <= SHARE_OF_CALM_RUN * training_s


class SecondCopies:
    """Each node copies one output at a time: the oldest that has no second copy and is on another machine.

    The scheduler records the copies. They are only a shortcut, since lineage can make any output again.
    """

    def __init__(self, engine: Engine, stage: Stage, only: Collection[int] | None = None) -> None:
        self.only = only  # The tasks whose outputs it copies, if not all.
        self._engine, self._stage, self._session = engine, stage, engine.session
        self._waiting: dict[str, OrderedDict[int, int]] = {}  # By holder: tasks, and their places in line.
        self._queued = 0
        self._busy: set[str] = set()
        self._closed = self._has_warned = False
        self._near: dict[str, set[str]] = {}  # By node, those whose outputs it does not copy.
        self._stop_watching_nodes = self._session.on_nodes(self._on_nodes)
        self.on_change(range(len(stage.needs)) if only is None else only)

    def close(self) -> None:
        """Copies that are under way go on, so that the scheduler hears of them and has them deleted."""
        self._stop_watching_nodes()
        self._closed, self._waiting = True, {}

    def on_change(self, tasks: Iterable[int]) -> None:
        for task in () if self._closed else tasks:
            if (holder := self._stage.holders[task]) and self._lacks_copy(task):
                self._waiting.setdefault(holder, OrderedDict()).setdefault(task, self._queued)
                self._queued += 1
        for node in self._session.nodes.keys() - self._busy if self._waiting else ():
            self._busy.add(node)
            self._session.spawn(self._keep_copying(node))

    def _lacks_copy(self, task: int) -> bool:
        return task not in self._stage.seconds and (self.only is None or task in self.only)

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        self._near.clear()
        self.on_change(())

    async def _keep_copying(self, node: str) -> None:
        while self._waiting and node in self._session.nodes:
            is_usable = node not in self._session.health.shunned and node not in self._session.drains.nodes
            if not is_usable or self._is_spared(node) or not (taken := self._take_for(node)):
                await asyncio.sleep(RETRY_S)
                continue
            holder, task = taken
            if self._stage.holders[task] == holder and self._lacks_copy(task):
                pause_s = await self._copy(task, holder, node)
                self.on_change([task])
                await asyncio.sleep(pause_s)
        self._busy.discard(node)

    def _is_spared(self, node: str) -> bool:
        """A gang's own node is, while the others can take every copy, each far enough from its first."""
        nodes, gangs, stage = self._session.nodes, self._session.health.gang_nodes.values(), self._stage
        if self._has_warned or not any(node in gang for gang in gangs):
            return False
        count = 2 * len(stage.needs) if self.only is None else len(self.only)
        spared = spared_for_gangs(nodes, gangs, stage.usual_bytes * count)
        others = nodes.keys() - spared - self._session.health.avoided - set(self._session.drains.nodes)
        has_zones = len({each.zone for each in nodes.values()}) > 1
        return (
            bool(spared)
            and len({nodes[id].zone if has_zones else machine_of(nodes[id]) for id in others}) > 1
        )

    def _take_for(self, node: str) -> tuple[str, int] | None:
        nodes = self._session.nodes
        self._waiting = {holder: line for holder, line in self._waiting.items() if holder in nodes}
        if node not in self._near:
            zone = {id for id, other in nodes.items() if other.zone == nodes[node].zone}
            machine = {id for id, other in nodes.items() if machine_of(other) == machine_of(nodes[node])}
            self._near[node] = next((near for near in (zone, machine) if len(near) < len(nodes)), {node})
        far = self._waiting.keys() - self._near[node]
        if not far:
            return None
        holder = min(far, key=lambda holder: next(iter(self._waiting[holder].values())))
        task, _ = self._waiting[holder].popitem(last=False)
        if not self._waiting[holder]:
            del self._waiting[holder]
        return holder, task

    async def _copy(self, task: int, holder: str, node: str) -> float:
        """Returns how long the node should rest."""
        try:
            await self._engine.stores.copy(self._stage, task, holder, node, is_paced=True)
        except OutOfSpaceError as error:
            if not self._has_warned:
                self._has_warned = True
                self._session.print("stderr", f"node {node} keeps no more second copies of rows: {error}")
            return NO_ROOM_RETRY_S
        except Error:
            return RETRY_S
        return 0
