"""The driver's dealings with the nodes' stores: what they hold, whether they answer, and what to delete."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any

import msgspec

from drumline.data.operators.work import Output, Receipt
from drumline.data.scheduler.scheduler import Scheduler
from drumline.data.scheduler.stage import Stage
from drumline.errors import Error
from drumline.protocol.store_messages import (
    SILENT_SOURCE_S,
    CopyObjects,
    DeleteObjects,
    ListObjects,
    ObjectInfo,
)
from drumline.protocol.types import NodeInfo
from drumline.rpc.frames import ConnectionLostError, R, Request
from drumline.rpc.retry import attempts_async
from drumline.runtime.context import is_submitted
from drumline.runtime.session import Session

GROUP_PREFIX = "data-"
SHUN_S = 30.0
# How soon a node that did not answer the driver is asked again.
RETRY_S = 1.0
AUDIT_GAP_S = 0.05


class Stores:
    """Turns failed reads and returning nodes into the scheduler's events, and decides which nodes to avoid.

    It asks a node what it holds before it declares an output lost, and never avoids the last node.
    """

    def __init__(
        self, session: Session, scheduler: Scheduler, stages: Mapping[str, Stage], changed: Callable[[], None]
    ) -> None:
        self._session, self._scheduler, self._stages, self._changed = session, scheduler, stages, changed
        self._health = session.health
        self._addresses = {node.id: node.store_address for node in session.nodes.values()}
        self._audits: dict[str, asyncio.Task[bool | None]] = {}
        self._prefix = f"{session.caller.job}/{GROUP_PREFIX}"
        if session.caller.attempt and is_submitted():
            for node in session.nodes:
                session.spawn_unchecked(self._drop_leftovers(node))

    def address(self, node: str) -> str:
        return self._addresses[node]

    def is_in_use(self, node: str) -> bool:
        return node in self._session.nodes and node not in self._health.shunned

    async def ask(self, node: str, request: Request[R]) -> R:
        """Raises `ConnectionLostError` if the node is gone or silent."""
        if node not in self._session.nodes:
            raise ConnectionLostError(f"node {node} is gone")
        return await self._session.pool.ask(self._session.nodes[node].address, request, SILENT_SOURCE_S)

    def tell(self, nodes: Iterable[str], request: Request[Any]) -> None:
        """Sends without waiting or retrying. Objects that a node fails to delete go when the job ends."""
        for node in nodes:
            self._session.spawn_unchecked(self.ask(node, request))

    async def copy(self, stage: Stage, task: int, holder: str, node: str, is_paced: bool = False) -> int:
        """Give an output a second copy on `node`, if it lacks one that stays. Returns the bytes sent."""
        output, second = stage.outputs[task], stage.seconds.get(task)
        if not output or stage.holders[task] != holder or second not in (None, *self._session.drains.nodes):
            return 0
        names, note = object_names(stage.group, task, output), msgspec.msgpack.encode(Receipt(task, output))
        stage.visited.add(node)
        request = CopyObjects(self._session.caller, self.address(holder), names, note, is_paced)
        size = await self._session.pool.call(self._session.nodes[node].address, request)
        if self.is_in_use(node):
            self._scheduler.copied(node, stage, task, output, second)
            self._changed()
        return size

    def drop_seconds(self, node: str) -> None:
        """Not those of another draining node, which may have been told that it can stop."""
        self._scheduler.seconds_lost(node, unless_held_by=self._session.drains.nodes)
        self._changed()

    def on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        for node in died:
            self._scheduler.node_lost(node.id)
        self._addresses |= {node.id: node.store_address for node in joined}
        if self._stages:
            for node in joined:
                self._session.spawn(self._adopt_from(node.id, self._prefix))
        self._changed()

    async def adopt(self, group: str) -> None:
        """Take over the outputs that an earlier attempt of this job left on the nodes."""
        draining = self._session.drains.nodes  # These come last, since the first copy that is found counts.
        for nodes in self._session.nodes.keys() - draining, draining:
            await asyncio.gather(*(self._adopt_from(node, group) for node in nodes))

    async def unreadable(self, source: str, reader: str | None = None) -> None:
        """Find out what a failed read means. Returns once the scheduler knows."""
        node = next((n.id for n in self._session.nodes.values() if n.store_address == source), None)
        if node is None:
            return
        if node not in self._audits:
            self._audits[node] = self._session.spawn(self._audit(node), is_awaited=True)
        is_whole = await asyncio.shield(self._audits[node])
        if is_whole is None:
            self._shun(node, RETRY_S)
        elif is_whole and (
            culprit := self._health.blame(reader, node, self._health.shunned, time.monotonic())
        ):
            self._shun(culprit, SHUN_S)
        else:
            await asyncio.sleep(AUDIT_GAP_S if is_whole else 0)

    async def _audit(self, node: str) -> bool | None:
        """Whether the node holds all that it should, or None if it does not answer."""
        expected = self._scheduler.held_by(node)
        try:
            names = {info.name for info in await self.ask(node, ListObjects(self._prefix))}
        except Error:
            return None
        finally:
            del self._audits[node]
        lost = [
            (stage, task)
            for stage, task in expected
            if (output := stage.outputs[task]) and not _is_all_there(stage.group, task, output, names)
        ]
        self._scheduler.outputs_lost(node, lost)
        self._changed()
        return not lost

    def _shun(self, node: str, duration_s: float) -> None:
        others = self._session.nodes.keys() - self._health.shunned - {node}
        if self.is_in_use(node) and others:
            self._health.set_shunned(node, True)
            self._scheduler.node_lost(node)
            self._changed()
            self._session.spawn(self._readmit(self._session.nodes[node], duration_s))

    async def _readmit(self, node: NodeInfo, after_s: float) -> None:
        await asyncio.sleep(after_s)
        async for _ in attempts_async(math.inf, RETRY_S):
            if self._session.nodes.get(node.id) != node:
                return
            with contextlib.suppress(Error):
                listed = await self.ask(node.id, ListObjects(self._prefix))
                self._health.set_shunned(node.id, False)
                return self._offer(node.id, listed)

    async def _drop_leftovers(self, node: str) -> None:
        """Those that only an earlier attempt could use."""
        caller = self._session.caller
        prefixes = tuple(f"{caller.job}/{prefix_of_attempt(each)}" for each in range(caller.attempt))
        names = (info.name for info in await self.ask(node, ListObjects(self._prefix)))
        if groups := {name.rpartition("/")[0] for name in names if name.startswith(prefixes)}:
            await self.ask(node, DeleteObjects(caller, groups=list(groups)))

    async def _adopt_from(self, node: str, prefix: str) -> None:
        with contextlib.suppress(Error):
            self._offer(node, await self.ask(node, ListObjects(prefix)))

    def _offer(self, node: str, listed: list[ObjectInfo]) -> None:
        if not self.is_in_use(node):
            return
        names = {info.name for info in listed}
        for info in listed:
            if info.note and (stage := self._stages.get(info.name.rpartition("/")[0])) is not None:
                stage.visited.add(node)
                receipt = msgspec.msgpack.decode(info.note, type=Receipt)
                if _is_all_there(stage.group, receipt.task, receipt.output, names):
                    self._scheduler.found(node, stage, receipt.task, receipt.output)
        self._changed()


def prefix_of_attempt(attempt: int) -> str:
    """Of the groups that no later attempt may adopt."""
    return f"{GROUP_PREFIX}of-{attempt}-"


def _is_all_there(group: str, task: int, output: Output, names: Collection[str]) -> bool:
    return all(name in names for name in object_names(group, task, output))


def object_names(group: str, task: int, output: Output) -> list[str]:
    return [f"{group}/{key}" for key, _ in output.objects(task)]
