"""Starts and stops workers on leases, and learns of each one's end, whichever way that comes."""

import asyncio
import contextlib
from typing import TYPE_CHECKING, Literal

from drumline.core.messages import Setup
from drumline.daemons import allow_many_files
from drumline.errors import ActorDiedError, Error
from drumline.wire.frames import ConnectionLostError, FencedError, R, Request
from drumline.wire.node_messages import (
    SignalWorker,
    StartWorker,
    StopWorker,
    WarmUp,
    WorkerEnded,
    WorkerOutput,
)
from drumline.wire.nouns import Lease, NodeInfo
from drumline.wire.rpc import Connection, connect, may_go_unread, spawn
from drumline.wire.store_messages import ListObjects

if TYPE_CHECKING:
    from drumline.core.session import Session

# The node knows best why a worker ended, so other signs of the end wait this long for its notice.
NOTICE_GRACE_S = 2.0
PROBE_INTERVAL_S = 2.0
SILENT_PROBES = 4
RETRY_INTERVAL_S = 1.0
LAST_OUTPUT_TIMEOUT_S = 1.0


class WorkerLink:
    """One leased worker, seen from the program that holds its lease."""

    def __init__(self, lease: Lease, node: NodeInfo, label: str) -> None:
        self.lease, self.node, self.label = lease, node, label
        self.pid = 0
        self.connection: Connection | None = None
        self.ended: asyncio.Future[WorkerEnded] = asyncio.get_running_loop().create_future()
        self.end: WorkerEnded | None = None
        self._end_known = asyncio.Event()  # Unlike `ended`, no waiter can cancel it.

    async def wait_for_end(self) -> WorkerEnded:
        await self._end_known.wait()
        assert self.end
        return self.end

    def note_end(self, end: WorkerEnded) -> None:
        self.end = end
        self._end_known.set()
        if not self.ended.done():
            self.ended.set_result(end)
        if self.connection:
            self.connection.abort()

    def death(self) -> str:
        assert self.end
        if self.end.cause == "aborted":
            return self.end.detail
        return f"{self.label or 'a worker'} on node {self.node.id} died: {self.end.detail or self.end.cause}"


class WorkerLinks:
    def __init__(self, session: "Session") -> None:
        self._session = session
        self.unreachable: set[str] = set()  # Nodes that the controller hears, but this program does not.
        self._links: dict[str, WorkerLink] = {}
        self._stopping: set[str] = set()
        self._nodes: dict[str, asyncio.Task[Connection | None]] = {}
        session.routes.add(WorkerOutput, self._on_output)
        session.routes.add(WorkerEnded, lambda _, end: self._finish(end))
        session.on_nodes(self._on_nodes)

    async def start(self, lease: Lease, label: str, libraries: tuple[str, ...] = ()) -> WorkerLink:
        """Raises `ActorDiedError` if the worker or its lease ends first."""
        allow_many_files()  # Again, since a library may have set a limit of its own since `connect`.
        node = await self._session.live_node(lease.node)
        if node is None:
            self.stop(lease)
            raise ActorDiedError(f"{label or 'a worker'} could not start: node {lease.node} is dead")
        self._links[lease.id] = link = WorkerLink(lease, node, label)
        starting, ending = spawn(self._start(link, libraries)), spawn(link.wait_for_end())
        try:
            await asyncio.wait([starting, ending], return_when=asyncio.FIRST_COMPLETED)
            if link.connection is None or link.end:
                await ending
                raise ActorDiedError(link.death())
        except BaseException:
            self.stop(lease)
            raise
        finally:
            starting.cancel()
            ending.cancel()
        return link

    def stop(self, lease: Lease) -> None:
        self._session.loans.forget(lease.id)
        if lease.id not in self._stopping:
            self._stopping.add(lease.id)
            spawn(self._stop(lease))

    def signal(self, lease: Lease, number: int) -> None:
        async def send() -> None:
            with contextlib.suppress(Error):
                await self._call(lease.node, SignalWorker(self._session.caller, lease.id, number))

        spawn(send())

    def warm_up(self, libraries: tuple[str, ...]) -> None:
        """Have every node import these now, since a later worker may be placed on any."""

        async def send(node: NodeInfo) -> None:
            with contextlib.suppress(Error):
                await self._session.pool.call(node.address, WarmUp(self._session.caller, libraries))

        for node in self._session.nodes.values() if libraries else ():
            spawn(send(node))

    def watch(self, node_id: str) -> None:
        """Keep a connection to the node, and so learn if this program is cut off from it."""
        if node_id not in self._nodes and (node := self._session.nodes.get(node_id)):
            self._nodes[node_id] = spawn(self._open(node))

    def on_hang_up(self, lease: Lease) -> None:
        self._end_unless_told(lease, "exited", "its connection was lost")

    def on_lease_gone(self, lease: Lease) -> None:
        self._end_unless_told(lease, "lease ended", "its lease ended")

    async def close(self) -> None:
        """Stop every worker, and wait a moment for what they printed last."""
        links = list(self._links.values())
        for link in links:
            self.stop(link.lease)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LAST_OUTPUT_TIMEOUT_S):
                for link in links:
                    await link.wait_for_end()
        for node_id in list(self._nodes):
            self._drop_node(node_id, "the program ended")

    async def _start(self, link: WorkerLink, libraries: tuple[str, ...]) -> None:
        session, lease = self._session, link.lease
        try:
            started = await self._call(lease.node, StartWorker(session.caller, lease.id, libraries))
        except Error as error:
            return self._finish(WorkerEnded(lease.id, "lease ended", f"it could not start: {error}"))
        link.pid = started.pid
        try:
            connection = await connect(started.address, session.key, session.routes, timeout_s=None)
        except ConnectionLostError:
            return self.on_hang_up(lease)
        connection.on_close(lambda: self.on_hang_up(lease))
        connection.notify(Setup(session.environment))
        link.connection = connection

    async def _stop(self, lease: Lease) -> None:
        try:
            while lease.node in self._session.nodes:
                try:
                    await self._call(lease.node, StopWorker(self._session.caller, lease.id))
                    break
                except ConnectionLostError:
                    await asyncio.sleep(RETRY_INTERVAL_S)
                except FencedError:
                    break
        finally:
            self._stopping.discard(lease.id)
        self.on_lease_gone(lease)

    def _end_unless_told(self, lease: Lease, cause: Literal["exited", "lease ended"], detail: str) -> None:
        def give_up() -> None:
            if lease.id in self._links:
                self._finish(WorkerEnded(lease.id, cause, detail))
                self.stop(lease)

        if lease.id in self._links:
            asyncio.get_running_loop().call_later(NOTICE_GRACE_S, give_up)

    def _finish(self, end: WorkerEnded) -> None:
        if link := self._links.pop(end.lease, None):
            link.note_end(end)

    def _on_output(self, _: Connection, output: WorkerOutput) -> None:
        link = self._links.get(output.lease)
        mark = f"[{link.label}] " if link and link.label else ""
        self._session.print(output.stream, "\n".join(mark + line for line in output.lines))

    async def _call(self, node_id: str, request: Request[R]) -> R:
        self.watch(node_id)
        opening = self._nodes.get(node_id)
        if opening and not opening.done():
            await asyncio.wait([opening])
        if opening is None or opening.cancelled() or (connection := opening.result()) is None:
            raise ConnectionLostError(f"node {node_id} is out of reach")
        return await connection.call(request)

    async def _open(self, node: NodeInfo) -> Connection | None:
        opening = asyncio.current_task()

        def on_lost() -> None:
            if self._nodes.get(node.id) is opening:
                self._drop_node(node.id, "its machine is out of reach")
                self._set_reachable(node.id, False)
                spawn(self._reconnect(node))

        try:
            connection = await connect(node.address, self._session.key, self._session.routes)
        except ConnectionLostError:
            asyncio.get_running_loop().call_soon(on_lost)
            return None
        connection.on_close(on_lost)
        spawn(self._probe(connection))
        self._set_reachable(node.id, True)
        return connection

    async def _reconnect(self, node: NodeInfo) -> None:
        await asyncio.sleep(RETRY_INTERVAL_S)
        self.watch(node.id)

    async def _probe(self, connection: Connection) -> None:
        """Hang up on a silent node. Silence is counted in naps, so this process's own pause is one nap."""
        while not connection.closed:
            answer = may_go_unread(connection.call(ListObjects(f"{self._session.caller.job}/probe")))
            for _ in range(SILENT_PROBES):
                await asyncio.sleep(PROBE_INTERVAL_S)
                if answer.done():
                    break
            else:
                connection.abort()

    def _set_reachable(self, node_id: str, reachable: bool) -> None:
        if reachable == (node_id in self.unreachable):
            self.unreachable ^= {node_id}
            for pool in self._session.lease_pools.values():
                pool.tell()
            self._session.home.leave_if_lost()

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        for node in died:
            self._drop_node(node.id, "its machine was lost")
            self._set_reachable(node.id, True)

    def _drop_node(self, node_id: str, detail: str) -> None:
        opening = self._nodes.pop(node_id, None)
        if opening and not opening.cancel() and not opening.cancelled() and (connection := opening.result()):
            connection.abort()
        for link in [link for link in self._links.values() if link.node.id == node_id]:
            self._finish(WorkerEnded(link.lease.id, "machine lost", detail))
            self.stop(link.lease)
