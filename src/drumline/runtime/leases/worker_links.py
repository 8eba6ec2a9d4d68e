"""Starts and stops workers on leases, and learns of each one's end, whichever way that comes."""

import asyncio
import contextlib
import math
import sys
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, Literal

from drumline.errors import ActorDiedError, Error
from drumline.protocol.control_messages import GiveUpLease
from drumline.protocol.libraries import UseLibraries
from drumline.protocol.node_messages import (
    EndCause,
    SignalWorker,
    StartWorker,
    StopWorker,
    WarmUp,
    WorkerEnded,
    WorkerOutput,
    as_shown,
)
from drumline.protocol.status_messages import RunningTask
from drumline.protocol.types import PLAIN, Lease, NodeInfo, Preload
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection, connect
from drumline.rpc.frames import ConnectionLostError, FencedError, ResetError
from drumline.rpc.retry import attempts_async, outlasting_resets_async
from drumline.runtime.leases.loans import Loans
from drumline.runtime.messages import Environment, Setup
from drumline.runtime.nodes.links import RETRY_INTERVAL_S, NodeLinks
from drumline.runtime.session.cluster_link import ClusterLink
from drumline.runtime.tasks.messages import Define, Resume, RunCalls
from drumline.runtime.tasks.numbered import Numbered
from drumline.system.daemons import allow_many_files

# The node knows best why a worker ended, so other signs of the end wait this long for its notice.
NOTICE_GRACE_S = 2.0
LAST_OUTPUT_TIMEOUT_S = 1.0
REDIAL_PAUSE_S = 0.2
LINES_KEPT, KEPT_LINE_LENGTH = 5, 200


class WorkerLink:
    """One leased worker, seen from the program that holds its lease."""

    def __init__(
        self, lease: Lease, node: NodeInfo, label: str, request: StartWorker, outlasts_resets: bool
    ) -> None:
        self.lease, self.node, self.label, self.outlasts_resets = lease, node, label, outlasts_resets
        self.numbered, self.is_resuming = Numbered[Define | RunCalls](), False
        self.connection: Connection | None = None
        self.end: asyncio.Future[WorkerEnded] = asyncio.get_running_loop().create_future()
        self.is_end_confirmed = False  # By its node.
        self.request, self.pid, self.lines_seen = request, 0, 0
        self.last_lines: list[tuple[float, str]] = []  # Of its output, each with the time when it came.
        self.unfinished: dict[str, tuple[float, str]] = {}  # Likewise, by stream.

    def describe(self, tasks: list[int], began_at: float, now: float) -> RunningTask:
        lines = (*self.last_lines, *self.unfinished.values())
        output = "\n".join(line for at, line in lines if at >= began_at)
        return RunningTask(tasks, self.node.id, self.pid, self.lease.id, now - began_at, output)

    def send(self, message: Define | RunCalls) -> None:
        assert self.connection
        if self.outlasts_resets:
            self.numbered.sending(message)
        if not self.is_resuming:
            self.connection.notify(message)

    def take_output(self, output: WorkerOutput) -> tuple[int, list[str]]:
        """How many lines are missing before it, and those of its own that are new."""
        ahead = output.lines_before - self.lines_seen
        self.lines_seen = max(self.lines_seen, output.lines_before + len(output.lines))
        return max(ahead, 0), output.lines[max(-ahead, 0) :]

    def note_end(self, end: WorkerEnded, is_confirmed: bool) -> None:
        self.is_end_confirmed = is_confirmed
        self.end.set_result(end)
        if self.connection:
            self.connection.abort()

    def death(self) -> str:
        if (end := self.end.result()).cause == "aborted":
            return end.detail
        return f"{self.label or 'a worker'} on node {self.node.id} died: {end.detail or end.cause}"


class WorkerLinks:
    """Every worker that is started here gets exactly one end, also if its node never reports one."""

    environment: Environment
    libraries: UseLibraries | None = None

    def __init__(
        self,
        cluster: ClusterLink,
        nodes: NodeLinks,
        loans: Loans,
        print_output: Callable[[Literal["stdout", "stderr"], str], None],
    ) -> None:
        self._cluster, self._nodes, self._loans, self._print = cluster, nodes, loans, print_output
        self._links: dict[str, WorkerLink] = {}
        self._stopping: set[str] = set()
        self.on_end: list[Callable[[Lease, EndCause], None]] = []
        self.muted: set[str] = set()  # Leases whose workers' output is not printed.
        cluster.routes.add(WorkerOutput, self._on_output)
        cluster.routes.add(WorkerEnded, lambda _, end: self._finish(end, is_confirmed=True))
        cluster.routes.add(Resume, self._on_resumed)
        nodes.on_lost.append(self._on_node_lost)
        nodes.on_reset.append(self._on_node_reset)

    def link_of(self, lease: str) -> WorkerLink | None:
        return self._links.get(lease)

    async def start(
        self, lease: Lease, label: str, preload: Preload = PLAIN, outlasts_resets: bool = False
    ) -> WorkerLink:
        """Raises `ActorDiedError` if the worker or its lease ends first."""
        allow_many_files()  # Again, since a library may have set a limit of its own since `connect`.
        node = await self._cluster.live_node(lease.node)
        if node is None:
            self.stop(lease)
            raise ActorDiedError(f"{label or 'a worker'} could not start: node {lease.node} is dead")
        request = StartWorker(self._cluster.caller, lease.id, preload, self.libraries)
        self._links[lease.id] = link = WorkerLink(lease, node, label, request, outlasts_resets)
        try:
            with BackgroundTasks() as tasks:
                either: list[asyncio.Future[Any]] = [tasks.spawn(self._start(link)), link.end]
                await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            if link.connection is None or link.end.done():
                await asyncio.shield(link.end)
                raise ActorDiedError(link.death())
        except BaseException:
            self.stop(lease)
            raise
        return link

    def stop(self, lease: Lease) -> None:
        self._loans.forget(lease.id)
        if lease.id not in self._stopping:
            self._stopping.add(lease.id)
            self._cluster.spawn(self._stop(lease))

    def retire(self, lease: Lease) -> None:
        """End a member and free its slots, but not its generation."""
        request = StopWorker(self._cluster.caller, lease.id, retires=True)
        self._cluster.spawn_unchecked(self._nodes.call(lease.node, request))

    async def give_up(self, lease: Lease) -> None:
        """Returns once its worker can neither train nor commit a write, nor wake from a pause."""
        async for _ in attempts_async(math.inf, RETRY_INTERVAL_S):
            with contextlib.suppress(Error):  # The job is over.
                if not await self._cluster.leader.call(GiveUpLease(self._cluster.caller, lease)):
                    continue
            return

    def signal(self, lease: Lease, number: int) -> None:
        request = SignalWorker(self._cluster.caller, lease.id, number)
        self._cluster.spawn_unchecked(self._nodes.call(lease.node, request))

    def keep_warm(self, libraries: tuple[str, ...], threads: int) -> Callable[[], object]:
        """Have every node start a warm parent, also one that joins before the returned function is called."""
        cluster, preload = self._cluster, Preload(libraries, threads)

        def warm_up(nodes: Iterable[NodeInfo], _: object = None) -> None:
            request = WarmUp(cluster.caller, preload, self.libraries)
            for node in nodes if preload != PLAIN else ():
                cluster.spawn_unchecked(cluster.pool.call(node.address, request))

        warm_up(cluster.nodes.values())
        return cluster.on_nodes(warm_up)

    def on_hang_up(self, lease: Lease) -> None:
        if link := self._links.get(lease.id):  # One that outlasts resets has also refused a new connection.
            self._end_unless_told(
                lease, "exited" if link.outlasts_resets else "reset", "its connection was lost"
            )

    def on_lease_gone(self, lease: Lease) -> None:
        self._end_unless_told(lease, "lease ended", "its lease ended")

    async def close(self) -> None:
        """Stop every worker, and wait a moment for what they printed last."""
        links = list(self._links.values())
        for link in links:
            self.stop(link.lease)
        if links:
            await asyncio.wait([link.end for link in links], timeout=LAST_OUTPUT_TIMEOUT_S)

    async def _start(self, link: WorkerLink) -> None:
        lease, ask = link.lease, partial(self._nodes.call, link.lease.node, link.request)
        try:
            started = await outlasting_resets_async(ask, most=sys.maxsize if link.outlasts_resets else 0)
        except Error as error:
            cause: EndCause = "reset" if isinstance(error, ResetError) else "lease ended"
            return self._finish(WorkerEnded(lease.id, cause, f"it could not start: {error}"))
        try:
            connection = await self._dial(started.address)
        except ConnectionLostError:
            return self.on_hang_up(lease)
        link.pid = started.pid
        connection.notify(Setup(self.environment, link.outlasts_resets))
        self._use(link, connection, started.address)

    def _use(self, link: WorkerLink, connection: Connection, address: str) -> None:
        def on_close() -> None:
            if link.outlasts_resets and not (link.end.done() or self._cluster.closed):
                link.is_resuming = True
                self._cluster.spawn(self._dial_again(link, address))
            else:
                self.on_hang_up(link.lease)

        link.connection = connection
        connection.on_close(on_close)

    async def _dial(self, address: str) -> Connection:
        """Only refusals end it. The caller also watches for the node's notice of the worker's end."""
        dial = partial(connect, address, self._cluster.key, self._cluster.routes, None)
        async for _ in attempts_async(NOTICE_GRACE_S, REDIAL_PAUSE_S):
            with contextlib.suppress(ConnectionLostError):
                return await outlasting_resets_async(dial, most=sys.maxsize)
        raise ConnectionLostError(f"{address} takes no connections")

    async def _dial_again(self, link: WorkerLink, address: str) -> None:
        """The worker answers once its present call has ended. If it has died, nothing listens."""

        with BackgroundTasks() as tasks:
            dialing = tasks.spawn(self._dial(address), is_awaited=True)
            either: list[asyncio.Future[Any]] = [dialing, link.end]
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            if not dialing.done() or dialing.exception():
                return self.on_hang_up(link.lease)
        if link.end.done():
            return dialing.result().abort()
        dialing.result().notify(Setup(self.environment, link.outlasts_resets))  # The first may be lost.
        dialing.result().notify(Resume(link.lease.id, link.numbered.received))
        self._use(link, dialing.result(), address)

    def _on_resumed(self, connection: Connection, resume: Resume) -> None:
        if link := self._links.get(resume.lease):
            link.is_resuming = False
            for message in link.numbered.missed(resume.received):
                connection.notify(message)

    def _on_node_reset(self, node_id: str) -> None:
        """Other workers' connections may have gone too, for which their work must not be blamed."""
        for link in [link for link in self._links.values() if link.node.id == node_id]:
            if link.outlasts_resets:
                self._cluster.spawn(self._listen_again(link))
            else:
                self._lose(link.lease, "the link to its machine was reset", "reset")

    async def _listen_again(self, link: WorkerLink) -> None:
        """A node sends a worker's output and end to whoever last asked to start it."""
        try:
            await self._nodes.call(link.lease.node, link.request)
        except ConnectionLostError:
            pass  # The next reset or the node's loss follows.
        except Error:
            self._lose(link.lease, "it ended while its machine was out of reach")

    async def _stop(self, lease: Lease) -> None:
        request = StopWorker(self._cluster.caller, lease.id)
        async for _ in attempts_async(math.inf, RETRY_INTERVAL_S):
            with contextlib.suppress(ConnectionLostError):
                if lease.node in self._cluster.nodes:
                    with contextlib.suppress(FencedError):  # The job is over, and its workers with it.
                        await self._nodes.call(lease.node, request)
                break
        self._stopping.discard(lease.id)
        self.on_lease_gone(lease)

    def _end_unless_told(self, lease: Lease, cause: EndCause, detail: str) -> None:
        def give_up() -> None:
            if lease.id in self._links:
                self._finish(WorkerEnded(lease.id, cause, detail))
                self.stop(lease)

        if lease.id in self._links:
            asyncio.get_running_loop().call_later(NOTICE_GRACE_S, give_up)

    def _finish(self, end: WorkerEnded, is_confirmed: bool = False) -> None:
        if link := self._links.pop(end.lease, None):
            link.note_end(end, is_confirmed)
            for callback in self.on_end:
                callback(link.lease, end.cause)

    def _on_output(self, _: Connection, output: WorkerOutput) -> None:
        link = self._links.get(output.lease)
        if link and output.unfinished:
            link.unfinished[output.stream] = time.monotonic(), as_shown(output.unfinished)[:KEPT_LINE_LENGTH]
        lost, lines = link.take_output(output) if link else (0, output.lines)
        if output.lease in self.muted or not lines:
            return
        if lost:
            self._print(
                "stderr", f"drumline: a reset connection lost {lost:,} of the lines that a worker printed"
            )
        if link:
            new = [(time.monotonic(), as_shown(line)[:KEPT_LINE_LENGTH]) for line in lines[-LINES_KEPT:]]
            link.last_lines = (link.last_lines + new)[-LINES_KEPT:]
            link.unfinished.pop(output.stream, None)
        mark = f"[{link.label}] " if link and link.label else ""
        self._print(output.stream, "\n".join(mark + line for line in lines))

    def _on_node_lost(self, node_id: str, why: str) -> None:
        for link in [link for link in self._links.values() if link.node.id == node_id]:
            self._lose(link.lease, why)

    def _lose(self, lease: Lease, why: str, cause: EndCause = "machine lost") -> None:
        self._finish(WorkerEnded(lease.id, cause, why))
        self.stop(lease)
