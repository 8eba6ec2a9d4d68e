"""A job's link to its cluster: the leading controller, and the live nodes."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol.control_messages import Attach, JobEnded, Leader, NodesChanged, NotLeaderError, OpenJob
from drumline.protocol.health_messages import NodesQuiet
from drumline.protocol.leader_link import LEADER_TIMEOUT_S, LeaderLink
from drumline.protocol.types import Caller, NodeInfo
from drumline.rpc.background import BackgroundTasks, log_failure
from drumline.rpc.connection import Connection, Routes
from drumline.rpc.frames import ConnectionLostError, Request
from drumline.rpc.pool import ConnectionPool
from drumline.rpc.retry import every
from drumline.rpc.sockets import LOOPBACK, own_host_towards, refuses, split_address
from drumline.runtime.session.loop_thread import LoopThread

CONNECT_TIMEOUT_S = 15.0  # Long enough for an election. Refused connections fail sooner.
REFUSED_TIMEOUT_S = 1.0
NODE_NEWS_TIMEOUT_S = 0.1
WATCH_INTERVAL_S = 0.25

NodesCallback = Callable[[list[NodeInfo], list[NodeInfo]], None]


class ClusterLink:
    """Owns the event loop's thread, the connection to each new leader, and the list of live nodes.

    Everything async belongs to that loop. Once the job is ended from outside, every wait on the thread
    raises. So it does after minutes without a leader, unless a node runs the program and answers for it.
    """

    caller: Caller
    leader: LeaderLink

    def __init__(self, key: bytes, job: Caller | OpenJob, is_driver: bool, versions: dict[str, str]) -> None:
        self.key, self.routes, self.pool = key, Routes(), ConnectionPool(key)
        self.nodes: dict[str, NodeInfo] = {}
        self.on_new_leader: list[Callable[[], None]] = []  # To repeat notices, which no leader stores.
        self.quiet: frozenset[str] = frozenset()  # Live nodes that the leader has not heard on time.
        self.on_quiet: list[Callable[[], None]] = []  # Called when that changes.
        self.closed = False
        self._job, self._is_driver, self._versions = job, is_driver, versions
        self._leader_connection: Connection | None = None
        self._node_callbacks: dict[NodesCallback, None] = {}
        # Notices that arrive with the answer to `Attach` are handled before it, so they are held back here.
        self._early_notices: list[NodesChanged] | None = None
        self.routes.add(NodesChanged, lambda _, change: self._change_nodes(change))
        self.routes.add(NodesQuiet, lambda _, notice: self._set_quiet(notice.nodes))
        self.routes.add(JobEnded, lambda _, ended: self._on_job_ended(ended.reason))
        self.thread = LoopThread()
        self.spawn = self.thread.tasks.spawn  # For work that may last as long as the job.
        unchecked = BackgroundTasks(lambda error: None if isinstance(error, Error) else log_failure(error))
        self.spawn_unchecked = unchecked.spawn  # For a request whose loss or refusal does no harm.

    def on_nodes(self, callback: NodesCallback) -> Callable[[], object]:
        """Call back with the nodes that joined and died, until the returned function is called.

        A node that rejoined unseen is in both lists.
        """
        self._node_callbacks[callback] = None
        return lambda: self._node_callbacks.pop(callback, None)

    async def live_node(self, node_id: str) -> NodeInfo | None:
        if node_id not in self.nodes:  # A grant may overtake the news of its node.
            await asyncio.sleep(NODE_NEWS_TIMEOUT_S)
        return self.nodes.get(node_id)

    def tell_leader(self, notice: Request[None], unless_busy: bool = False) -> None:
        """Does nothing while no controller leads. See `on_new_leader`."""
        if (connection := self._leader_connection) and not (unless_busy and connection.unsent_bytes):
            connection.notify(notice)

    async def _attach(self, addresses: Sequence[str]) -> str:
        """Open or join the job, and return this machine's address as the nodes can reach it."""
        is_new = isinstance(self._job, OpenJob)
        self.leader = LeaderLink(
            addresses, self.key, self.routes, self._greet, never_hangs_up=True, keeps_to_cluster=True
        )
        if is_new:
            try:
                await self.leader.wait(REFUSED_TIMEOUT_S)
            except ClusterUnavailableError:
                if all(await asyncio.gather(*(refuses(each, REFUSED_TIMEOUT_S) for each in addresses))):
                    raise
        connection = await self.leader.wait(CONNECT_TIMEOUT_S if is_new else None)
        self.spawn(self._watch_cluster(LEADER_TIMEOUT_S if is_new else None))
        # The leader may be on this machine's loopback while the nodes are elsewhere.
        for node in self.nodes.values():
            if split_address(node.address)[0] != LOOPBACK:
                with contextlib.suppress(OSError):
                    return own_host_towards(node.address)
        return connection.local_host

    async def _greet(self, connection: Connection, leader: Leader) -> None:
        if isinstance(self._job, OpenJob):
            self._job = await connection.call(self._job)
        self.caller = self._job
        early = self._early_notices = []
        try:
            nodes = await connection.call(Attach(self.caller, self._is_driver, self._versions))
        except (ConnectionLostError, NotLeaderError):
            raise
        except Error as error:
            raise ClusterUnavailableError(f"job {self.caller.job} cannot go on: {error}") from None
        finally:
            self._early_notices = None
        live = {node.id for node in nodes}
        for change in NodesChanged(nodes, [node for node in self.nodes if node not in live]), *early:
            self._change_nodes(change)
        self._leader_connection = connection
        self._set_quiet(())
        for callback in self.on_new_leader:
            callback()

    def _change_nodes(self, change: NodesChanged) -> None:
        if self._early_notices is not None:
            return self._early_notices.append(change)
        died = [self.nodes.pop(node_id) for node_id in change.died if node_id in self.nodes]
        joined = [node for node in change.joined if self.nodes.get(node.id) != node]
        died += [self.nodes[node.id] for node in joined if node.id in self.nodes]
        self.nodes.update((node.id, node) for node in joined)
        for node in died:
            self.pool.drop(node.address)
        if joined or died:
            for callback in list(self._node_callbacks):
                callback(joined, died)

    def _set_quiet(self, nodes: Sequence[str]) -> None:
        if (quiet := frozenset(self.nodes.keys() & nodes)) != self.quiet:
            self.quiet = quiet
            for callback in self.on_quiet:
                callback()

    def _on_job_ended(self, reason: str) -> None:
        self.thread.fail(ClusterUnavailableError(f"job {self.caller.job} was ended: {reason}"))

    async def _watch_cluster(self, patience_s: float | None) -> None:
        try:
            async for _ in every(WATCH_INTERVAL_S):
                await self.leader.wait(patience_s)
        except Error as error:
            self.thread.fail(error)
