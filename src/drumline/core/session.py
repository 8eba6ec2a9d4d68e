"""A program's membership of a cluster: its job, its view of the nodes, and its leases."""

import asyncio
import contextlib
import os
import secrets
import sys
import threading
from collections.abc import Callable, Coroutine, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

from drumline.core.context import WorkerContext
from drumline.core.display import ProgressDisplay
from drumline.core.failures import in_one_line
from drumline.core.home import Home
from drumline.core.leased_actor import LeasedActor
from drumline.core.leases import LeasePool
from drumline.core.loans import Loans
from drumline.core.loop_thread import LoopThread
from drumline.core.messages import FindModule
from drumline.core.modules import ModuleLibrary
from drumline.core.session_calls import CallInSession, answer_call
from drumline.core.store import Store
from drumline.core.tasks.client import Client
from drumline.core.tasks.keeper import Keeper, Requester
from drumline.core.tasks.messages import ModulesReloaded, Waiting
from drumline.core.worker_links import WorkerLinks
from drumline.errors import ClusterUnavailableError, Error
from drumline.wire.auth import Gate
from drumline.wire.control_messages import (
    Attach,
    CloseJob,
    JobEnded,
    Leader,
    LeasesChanged,
    Lend,
    NodesChanged,
    NotLeaderError,
    OpenJob,
)
from drumline.wire.frames import ConnectionLostError
from drumline.wire.leader import PATIENCE_S, LeaderLink
from drumline.wire.nouns import Caller, Lease, NodeInfo
from drumline.wire.pool import ConnectionPool
from drumline.wire.rpc import Connection, Routes, Server, serve, spawn
from drumline.wire.sockets import LOOPBACK, own_host_towards, split_address
from drumline.wire.status_messages import Progress, ReportProgress
from drumline.wire.versions import installed_versions

T = TypeVar("T")

CONNECT_PATIENCE_S = 15.0  # Long enough for an election. Refused connections fail sooner.
REFUSED_PATIENCE_S = 1.0
CLOSE_PATIENCE_S = 3.0
NODE_NEWS_TIMEOUT_S = 0.1
REPORT_INTERVAL_S = 0.25


def current_session() -> "Session":
    """Return the open session, connecting as `connect()` would if there is none."""
    from drumline.core.connecting import connect, sessions

    return sessions[-1] if sessions else connect()


def _farewell(caller: Caller, error: BaseException | None) -> CloseJob:
    if error is None or (isinstance(error, SystemExit) and not error.code):
        return CloseJob(caller, "finished")
    return CloseJob(
        caller, "cancelled" if isinstance(error, KeyboardInterrupt) else "failed", in_one_line(error)
    )


class Session:
    """Its event loop runs on one background thread, and everything async belongs to that loop."""

    caller: Caller
    address: str
    leader: LeaderLink
    client: Client  # Only a driver's session has one.

    def __init__(
        self,
        addresses: Sequence[str],
        key: bytes,
        caller: Caller | None = None,
        worker: WorkerContext | None = None,
    ) -> None:
        """Open a job, or with `caller` join one: as its submitted driver, or as one of its workers."""
        self.key, self.routes, self.progress = key, Routes(), Progress()
        self.nodes: dict[str, NodeInfo] = {}
        self.lease_pools: dict[str, LeasePool] = {}
        self.leader_connection: Connection | None = None
        self.pool = ConnectionPool(key)
        self.dir: Path | None = None  # A private cluster's folder.
        self.keeps_runs = False  # That folder outlasts the program, if it has named runs.
        self.closed = False
        self.is_shared = worker is not None  # If so, a `with` block did not open it, and leaves it open.
        self._blocks_that_close: list[bool] = []
        self.at_close = contextlib.ExitStack()
        self._worker, self._owns_job = worker, caller is None
        self._versions = {} if worker else installed_versions(sys.modules)
        self._opening = OpenJob(secrets.token_hex(16), _program_name(), self._versions)
        self._known_caller = caller
        self._node_callbacks: list[Callable[[list[NodeInfo], list[NodeInfo]], None]] = []
        # Notices that are read together with the answer to `Attach` come up before that answer does.
        self._overtaking: list[tuple[list[NodeInfo], list[str]]] | None = None
        self._waits: list[str] = []
        self.loans = Loans(self._tell_of_loans)
        self.home = Home(self)
        self._server: Server | None = None
        self._display = None if worker else ProgressDisplay(self.progress)
        self.workers = WorkerLinks(self)
        self.thread = LoopThread()
        try:
            self.thread.run(self._open(addresses))
        except BaseException as error:
            self.close(error)
            raise

    def __enter__(self) -> Self:
        self._blocks_that_close.append(not self.is_shared)
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if self._blocks_that_close.pop():
            self.close(error)

    def __repr__(self) -> str:
        return f"<drumline session of job {self.caller.job}, {len(self.nodes)} nodes>"

    def close(self, error: BaseException | None = None) -> None:
        """End the job, with its workers and objects, and a private cluster too. An error is why it ends."""
        if self.closed:
            return
        self.closed = True
        with self.at_close:
            self.thread.run(self._close(error), despite_failure=True)
            self.thread.stop()

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        """Wait for a coroutine, from a user's thread. Raises if the job is ended from outside."""
        if not self._worker:
            return self.thread.run(work)
        # The work may need the very slots that this worker holds.
        leases, wait = [self._worker.lease.id], f"thread {threading.get_ident()}"
        self.lend(leases, wait, True)
        try:
            return self.thread.run(work)
        finally:
            self.lend(leases, wait, False)

    def on_nodes(self, callback: Callable[[list[NodeInfo], list[NodeInfo]], None]) -> Callable[[], None]:
        """Call back with the nodes that joined and died. One that rejoined unseen is in both."""
        return _subscribe(self._node_callbacks, callback)

    async def live_node(self, node_id: str) -> NodeInfo | None:
        if node_id not in self.nodes:  # A grant may overtake the news of its node.
            await asyncio.sleep(NODE_NEWS_TIMEOUT_S)
        return self.nodes.get(node_id)

    @property
    def store(self) -> Store:
        """The store of a node near this program; another, if that one dies."""
        if self._worker:
            return self._worker.store
        return self.home.open()[1]

    def lease_pool(
        self,
        on_grant: Callable[[Lease], None],
        on_revoke: Callable[[Lease], None],
        slots: int = 1,
        kind: Literal["batch", "actor"] = "batch",
    ) -> LeasePool:
        pool = LeasePool(self, on_grant, on_revoke, slots, kind)
        self.lease_pools[pool.id] = pool
        return pool

    async def start_actor(
        self, lease: Lease, cls: type, *args: Any, label: str = "", libraries: tuple[str, ...] = ()
    ) -> LeasedActor:
        """Run `cls(*args)` on the lease. If that fails or is cancelled, the lease is ended."""
        return await LeasedActor.start(self.workers, lease, cls, args, label, libraries)

    def lend(self, leases: list[str], wait: str, is_waiting: bool) -> None:
        """Begin or end a wait of these leases' workers, during which batch work may use their slots."""
        if self._worker:
            from drumline.core.tasks.refs import current_client

            current_client().post(Waiting(leases, wait, is_waiting))
        else:
            self.loans.mark(leases, wait, is_waiting)

    def _tell_of_loans(self, leases: list[str], lent: bool) -> None:
        if self.leader_connection:
            self.leader_connection.notify(Lend(self.caller, leases, lent))

    @contextlib.contextmanager
    def waiting_for(self, what: str) -> Iterator[None]:
        """Meanwhile, `status` and the progress display say so."""
        self._waits.append(what)
        self.progress.waiting_for = what
        try:
            yield
        finally:
            self._waits.remove(what)
            self.progress.waiting_for = self._waits[-1] if self._waits else None

    def print(self, stream: Literal["stdout", "stderr"], text: str) -> None:
        if self._display:
            self._display.print(stream, text)
        else:
            print(text, file=getattr(sys, stream), flush=True)

    async def _open(self, addresses: Sequence[str]) -> None:
        self.routes.add(NodesChanged, lambda _, change: self._change_nodes(change.joined, change.died))
        self.routes.add(CallInSession, answer_call)
        self.routes.add(LeasesChanged, self._on_leases)
        self.routes.add(JobEnded, lambda _, ended: self._on_job_ended(ended.reason))
        keeper = None if self._worker else Keeper(self)
        self.leader = LeaderLink(addresses, self.key, self.routes, self._greet)
        if self._owns_job:
            try:
                await self.leader.wait(REFUSED_PATIENCE_S)
            except ClusterUnavailableError:
                if all(await asyncio.gather(*map(_refuses, addresses))):
                    raise
        connection = await self.leader.wait(CONNECT_PATIENCE_S if self._owns_job else PATIENCE_S)
        if self._worker:
            gate = Gate(self.key, self._worker.host, advertise=self._worker.advertise)
            self.environment = self._worker.environment
        else:
            gate = Gate(self.key, self._host_that_nodes_reach(connection))
            library = ModuleLibrary(lambda: self.client.post(ModulesReloaded()))
            self.environment = library.environment(gate.address)
            self.routes.add(FindModule, lambda _, request: library.find(request.name))
            spawn(self._report_progress())
        self._server, self.address = serve(gate, self.routes), gate.address
        spawn(self._watch_cluster())
        if keeper:
            requester = Requester(lambda answer: self.client.on_answer(answer))
            deliver = partial(keeper.take_orders, requester)
            self.client = Client(
                self.address, self.caller.job, self.thread, 1, deliver, self.home, keeper.ledger
            )
            self.at_close.enter_context(library.watching_reloads())

    async def _greet(self, connection: Connection, leader: Leader) -> None:
        if self._known_caller is None:
            self._known_caller = await connection.call(self._opening)
        self.caller = self._known_caller
        overtaking = self._overtaking = []
        try:
            nodes = await connection.call(Attach(self.caller, self._worker is None, self._versions))
        except (ConnectionLostError, NotLeaderError):
            raise
        except Error as error:
            raise ClusterUnavailableError(f"job {self.caller.job} cannot go on: {error}") from None
        finally:
            self._overtaking = None
        live = {node.id: node for node in nodes}
        self._change_nodes(nodes, [node_id for node_id in self.nodes if node_id not in live])
        for joined, died in overtaking:
            self._change_nodes(joined, died)
        self.leader_connection = connection
        for pool in self.lease_pools.values():
            pool.tell(connection)
        self.loans.tell_again()

    def _change_nodes(self, joined: list[NodeInfo], died_ids: list[str]) -> None:
        if self._overtaking is not None:
            return self._overtaking.append((joined, died_ids))
        died = [self.nodes.pop(node_id) for node_id in died_ids if node_id in self.nodes]
        joined = [node for node in joined if self.nodes.get(node.id) != node]
        died += [self.nodes[node.id] for node in joined if node.id in self.nodes]
        self.nodes.update((node.id, node) for node in joined)
        for node in died:
            self.pool.drop(node.address)
        if joined or died:
            for callback in list(self._node_callbacks):
                callback(joined, died)

    def _on_leases(self, _: Connection, change: LeasesChanged) -> None:
        if change.pool in self.lease_pools:
            return self.lease_pools[change.pool].on_changed(change)
        for lease in change.leases:  # Granted while its pool was closing.
            self.workers.stop(lease)

    def _on_job_ended(self, reason: str) -> None:
        self.thread.fail(ClusterUnavailableError(f"job {self.caller.job} was ended: {reason}"))

    async def _watch_cluster(self) -> None:
        """Fail the program's calls once the cluster has refused it, or has had no leader for minutes."""
        try:
            while True:
                await self.leader.wait()
                await asyncio.sleep(REPORT_INTERVAL_S)
        except Error as error:
            self.thread.fail(error)

    async def _report_progress(self) -> None:
        assert self._display
        while True:
            await asyncio.sleep(REPORT_INTERVAL_S)
            if self.leader_connection and not self.leader_connection.unsent_bytes:
                self.leader_connection.notify(ReportProgress(self.caller, self.progress))
            self._display.refresh()

    async def _close(self, error: BaseException | None) -> None:
        ended_outside = self.thread.failure is not None
        self.thread.fail(ClusterUnavailableError("the connection to the cluster was closed"))
        for pool in list(self.lease_pools.values()):
            pool.close()
        await self.workers.close()
        if self._known_caller and not self._worker and not ended_outside:
            self.leader.notify(ReportProgress(self.caller, self.progress))
            # A submitted job ends by its driver's exit code.
            if self._owns_job:
                with contextlib.suppress(Error, TimeoutError):
                    await asyncio.wait_for(self.leader.call(_farewell(self.caller, error)), CLOSE_PATIENCE_S)
        self.leader.close()
        self.pool.close()
        self.home.close()
        if self._server:
            self._server.close()
        if self._display:
            self._display.close()

    def _host_that_nodes_reach(self, leader: Connection) -> str:
        """The leader may be on this machine's loopback while nodes are elsewhere."""
        for node in self.nodes.values():
            if split_address(node.address)[0] != LOOPBACK:
                with contextlib.suppress(OSError):
                    return own_host_towards(node.address)
        return leader.local_host


def _subscribe(callbacks: list[T], callback: T) -> Callable[[], None]:
    def unsubscribe() -> None:
        if callback in callbacks:
            callbacks.remove(callback)

    callbacks.append(callback)
    return unsubscribe


def _program_name() -> str:
    return os.path.basename(sys.argv[0]) if sys.argv and sys.argv[0] else "python"


async def _refuses(address: str) -> bool:
    try:
        async with asyncio.timeout(REFUSED_PATIENCE_S):
            _, writer = await asyncio.open_connection(*split_address(address))
    except (OSError, ValueError) as error:
        return not isinstance(error, TimeoutError)
    writer.close()
    return False
