"""The driver's dealings with the nodes' stores: what they hold, whether they answer, and what to delete."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection, Coroutine, Iterable, Mapping
from typing import Any

import msgspec

from drumline.data.operators.work import Output, Receipt
from drumline.data.scheduler.absences import Absences
from drumline.data.scheduler.scheduler import Scheduler
from drumline.data.scheduler.stage import Stage
from drumline.errors import Error
from drumline.protocol.node_messages import Echo
from drumline.protocol.store_messages import (
    SILENT_SOURCE_S,
    BadDiskError,
    CopyObjects,
    DeleteObjects,
    ListObjects,
    LostSource,
    MeasureRoom,
    MissingObjectError,
    NodeRoom,
    ObjectInfo,
    PassOver,
    UnreadableError,
)
from drumline.protocol.types import NodeInfo
from drumline.rpc.frames import ConnectionLostError, R, Request
from drumline.runtime.context import is_submitted
from drumline.runtime.nodes.health import RETURN_S, Trouble
from drumline.runtime.replay.deeds import kept_prefixes
from drumline.runtime.session.session import Session

GROUP_PREFIX = "data-"
PROMPT_ANSWER_S = 0.5  # After this, a node is asked whether it is still there.
QUIET_LOOK_S = 0.1
FIRST_RETRY_S, LONGEST_RETRY_S = 0.05, 2.0


class Stores:
    """Turns failed reads and returning nodes into the scheduler's events.

    A store that answers is waited for, however slow it is. It is asked what it holds before an output of it
    is declared lost.
    """

    def __init__(
        self, session: Session, scheduler: Scheduler, stages: Mapping[str, Stage], changed: Callable[[], None]
    ) -> None:
        self._session, self._scheduler, self._stages, self._changed = session, scheduler, stages, changed
        self._health = session.health
        self._addresses = {node.id: node.store_address for node in session.nodes.values()}
        self._audits: dict[str, asyncio.Task[bool]] = {}
        self._quiet: frozenset[str] = frozenset()
        self._passed_over_until: dict[str, float] = {}  # By address. Its readers were told to fail.
        self._untold: dict[str, list[str]] = {}
        self._absences = Absences(session, scheduler, self._list_objects, self._offer, changed)
        session.routes.add(LostSource, lambda _, request: self._should_retry(request))
        self._prefix = f"{session.caller.job}/{GROUP_PREFIX}"
        if session.caller.attempt and is_submitted():
            self._health.note_absence("", time.monotonic() - RETURN_S)  # The last attempt's node.
            self.drop_groups(map(prefix_of_attempt, range(session.caller.attempt)), kept_prefixes())

    def address(self, node: str) -> str:
        return self._addresses[node]

    def is_in_use(self, node: str) -> bool:
        return node in self._session.nodes and not self._health.is_unreadable(node)

    def is_prompt(self, node: str) -> bool:
        return self.is_in_use(node) and node not in self._quiet

    async def ask(self, node: str, request: Request[R]) -> R:
        """Raises `ConnectionLostError` if the node is gone or silent."""
        if node not in self._session.nodes:
            raise ConnectionLostError(f"node {node} is gone")
        pool, address = self._session.pool, self._session.nodes[node].address
        answer = self._session.spawn_unchecked(pool.call(address, request))
        try:
            while not (await asyncio.wait([answer], timeout=PROMPT_ANSWER_S))[0]:
                await pool.ask(address, Echo(), SILENT_SOURCE_S)
            return answer.result()
        finally:
            answer.cancel()

    async def unless_quiet(self, node: str, work: Coroutine[Any, Any, R], is_patient: bool = False) -> R:
        """Raises `ConnectionLostError` once the node is quiet, or if it `is_patient`, given up as well."""
        answer = self._session.spawn_unchecked(work)
        while not (await asyncio.wait([answer], timeout=QUIET_LOOK_S))[0]:
            if node in self._quiet and not (is_patient and self.is_in_use(node)):
                raise ConnectionLostError(f"node {node} is quiet")
        return answer.result()

    async def spare_bytes(self) -> int:
        """Of all stores and disks that answer, for rows that the job can do without."""
        nodes, arenas, disks = self._session.drains.staying(), 0, dict[str, int]()
        asked = (self.unless_quiet(node.id, self.ask(node.id, MeasureRoom())) for node in nodes)
        for node, room in zip(nodes, await asyncio.gather(*asked, return_exceptions=True), strict=True):
            if isinstance(room, NodeRoom):
                arenas += room.spare_arena
                disks[node.host] = max(disks.get(node.host, 0), room.spare_disk)  # Its nodes may share one.
        return arenas + sum(disks.values())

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

    async def move(self, stage: Stage, task: int, holder: str, node: str) -> None:
        await self.copy(stage, task, holder, node)
        self._scheduler.hand_over(holder, stage, task)
        self._changed()

    def takers(self) -> list[str]:
        """The nodes to which outputs may move."""
        return [node.id for node in self._session.drains.staying() if node.id not in self._health.shunned]

    def drop_seconds(self, node: str) -> None:
        """Not those of another draining node, which may have been told that it can stop."""
        self._scheduler.seconds_lost(node, unless_held_by=self._session.drains.nodes)
        self._changed()

    def on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        for node in died:
            self._absences.on_death(node)
            self._pass_over(node.id)
        self._addresses |= {node.id: node.store_address for node in joined}
        for node in joined:
            self._session.spawn_unchecked(self._absences.on_return(node.id))
            self._turn_back_to(node.id)
        self._changed()

    def on_quiet(self) -> list[str]:
        """Returns the nodes that have just fallen quiet."""
        before, self._quiet = self._quiet, self._session.quiet
        for node in before - self._quiet:
            self._scheduler.node_heard(node)
            if node in self._session.nodes:
                self._turn_back_to(node)
        for node in (fallen := sorted(self._quiet - before)):
            self._absences.on_quiet(node)
            self._pass_over(node)
        self._changed()
        return fallen

    def _pass_over(self, node: str) -> None:
        """Releases its readers, for each stage of which nothing more is to be read there."""
        stages = (stage for stage in self._stages.values() if node in stage.visited)
        if groups := [stage.group for stage in stages if not stage.bytes_on[node]]:
            self._passed_over_until[self.address(node)] = time.monotonic() + SILENT_SOURCE_S
            self._tell_readers(self.address(node), groups)

    def _turn_back_to(self, node: str) -> None:
        if self.address(node) in self._passed_over_until:
            self._tell_readers(self.address(node), [])

    def _tell_readers(self, source: str, groups: list[str]) -> None:
        """The nodes of a zone go together, and share a message."""

        def send() -> None:
            news, self._untold = PassOver(self._untold), {}
            self.tell(self._session.nodes.keys() - self._quiet, news)

        if not self._untold:
            asyncio.get_running_loop().call_later(FIRST_RETRY_S, send)
        self._untold[source] = groups

    async def adopt(self, group: str) -> None:
        """Take over the outputs that an earlier attempt of this job left on the nodes."""
        draining = self._session.drains.nodes  # These come last, since the first copy that is found counts.
        for nodes in self._session.nodes.keys() - draining, draining:
            await asyncio.gather(*(self._adopt_from(node, group) for node in nodes))

    async def read_failed(self, error: UnreadableError, reader: str | None = None) -> None:
        """What a store has said itself is never its reader's fault, and a missing object is nobody's."""
        if isinstance(error, BadDiskError):
            return await self.unreadable(error.source, may_be_crowded=False)
        await self.unreadable(error.source, reader, may_blame=not isinstance(error, MissingObjectError))

    async def unreadable(
        self, source: str, reader: str | None = None, may_blame: bool = True, may_be_crowded: bool = True
    ) -> None:
        """Find out what a failed read means. Returns once the scheduler knows."""
        if (node := self._node_at(source)) is None:
            return
        if time.monotonic() < self._passed_over_until.get(source, 0):
            return await asyncio.sleep(FIRST_RETRY_S)
        if node.id not in self._audits:
            self._audits[node.id] = audit = self._session.spawn(self._audit(node), is_awaited=True)
            audit.add_done_callback(lambda _: self._audits.pop(node.id))
        if await asyncio.shield(self._audits[node.id]) and may_blame:
            self._absences.blame(reader, node.id, may_be_crowded)
        if self.is_in_use(node.id):
            await asyncio.sleep(FIRST_RETRY_S)

    async def _should_retry(self, lost: LostSource) -> bool:
        """The store has given no answer, so nothing suggests that it lacks an object."""
        if (node := self._node_at(lost.source)) is None:
            return False
        if await self._absences.check(node) and lost.failures > 1:
            self._absences.blame(lost.reader, node.id)
        if not self._node_at(lost.source):
            return False
        await asyncio.sleep(min(FIRST_RETRY_S * 2 ** min(lost.failures, 16), LONGEST_RETRY_S))
        return True

    def _node_at(self, source: str) -> NodeInfo | None:
        """Unless its outputs count as lost already."""
        nodes = self._session.nodes.values()
        return next(
            (each for each in nodes if each.store_address == source and self.is_in_use(each.id)), None
        )

    async def _audit(self, node: NodeInfo) -> bool:
        """Whether the node answers, and holds all that it should."""
        if not await self._absences.check(node):
            return False
        expected = self._scheduler.held_by(node.id)
        try:
            names = {info.name for info in await self._list_objects(node.id)}
        except Error as error:
            if self._session.nodes.get(node.id) == node:
                is_silent = isinstance(error, ConnectionLostError)
                self._absences.shun(Trouble(node.id, f"it cannot list its objects: {error}", True, is_silent))
            return False
        lost = [
            (stage, task)
            for stage, task in expected
            if (output := stage.outputs[task]) and not _is_all_there(stage.group, task, output, names)
        ]
        self._scheduler.outputs_spoilt(node.id, lost, time.monotonic())
        self._changed()
        return not lost

    def drop_groups(self, prefixes: Iterable[str], spared: Iterable[str] = ()) -> None:
        """Of earlier attempts, on every node."""
        whole = [tuple(f"{self._session.caller.job}/{each}" for each in some) for some in (prefixes, spared)]
        for node in self._session.nodes:
            self._session.spawn_unchecked(self._drop_on(node, *whole))

    async def _drop_on(self, node: str, prefixes: tuple[str, ...], spared: tuple[str, ...]) -> None:
        caller, listed = self._session.caller, await self.ask(node, ListObjects(self._prefix))
        names = (info.name for info in listed if not info.name.startswith(spared))
        if groups := {name.rpartition("/")[0] for name in names if name.startswith(prefixes)}:
            await self.ask(node, DeleteObjects(caller, groups=list(groups)))

    async def _adopt_from(self, node: str, prefix: str) -> None:
        with contextlib.suppress(Error):
            listed = await self.unless_quiet(node, self.ask(node, ListObjects(prefix)), is_patient=True)
            self._offer(node, listed, is_returning=False)

    async def _list_objects(self, node: str) -> list[ObjectInfo]:
        return await self.ask(node, ListObjects(self._prefix)) if self._stages else []

    def _offer(self, node: str, listed: list[ObjectInfo], is_returning: bool = True) -> None:
        """Each output is adopted or noted as a second copy. A returning node's others are deleted."""
        if not self.is_in_use(node):
            return
        names = {info.name for info in listed}
        for info in listed:
            if info.note and (stage := self._stages.get(info.name.rpartition("/")[0])) is not None:
                stage.visited.add(node)
                receipt = msgspec.msgpack.decode(info.note, type=Receipt)
                if _is_all_there(stage.group, receipt.task, receipt.output, names):
                    self._scheduler.found(node, stage, task := receipt.task, receipt.output)
                    if is_returning or (task not in stage.seconds and stage.outputs[task] == receipt.output):
                        self._scheduler.copied(node, stage, task, receipt.output)
        self._changed()


def prefix_of_attempt(attempt: int) -> str:
    """Of the groups that a later attempt deletes, unless a stored call needs them."""
    return f"{GROUP_PREFIX}of-{attempt}-"


def _is_all_there(group: str, task: int, output: Output, names: Collection[str]) -> bool:
    return all(name in names for name in object_names(group, task, output))


def object_names(group: str, task: int, output: Output) -> list[str]:
    return [f"{group}/{key}" for key, _ in output.objects(task)]
