"""A link to whichever controller leads."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence

from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol.build import BUILD, build_mismatch
from drumline.protocol.control_messages import FindLeader, Leader, NotLeaderError, OtherLeaderError
from drumline.rpc.auth import WrongKeyError
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection, Routes, connect, may_go_unread
from drumline.rpc.frames import ConnectionLostError, R, Request

PING_INTERVAL_S = 0.5
PING_TIMEOUT_S = 1.5
RETRY_INTERVAL_S = 0.1
LEADER_TIMEOUT_S = 120.0
LONE_REBOOT_S = 900.0  # In place of that, for a node that misses nothing but a lone controller's host.

Ping = asyncio.Future[Leader] | None  # On a connection that may be broken.


class ReplacedClusterError(ClusterUnavailableError):
    pass


async def _find_leader(connection: Connection) -> float:
    await connection.call(FindLeader(BUILD))
    return 0


class LeaderLink:
    """Finds the leader, and finds the next one when it goes.

    `greet` runs on each new connection before any call uses it. A silent leader is kept until another
    answers with a higher term. If it answers a new connection and still not the old one, the old one is
    broken and is replaced, unless the link `never_hangs_up`: that would end a program's job or its leases.
    `ping` returns the seconds to add to the usual wait before the next one.
    One that `keeps_to_cluster` refuses a cluster that replaces its first, and so gives out ids again.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        key: bytes,
        routes: Routes | None = None,
        greet: Callable[[Connection, Leader], Awaitable[None]] | None = None,
        ping: Callable[[Connection], Coroutine[None, None, float]] = _find_leader,
        never_hangs_up: bool = False,
        keeps_to_cluster: bool = False,
        node: str = "",
    ) -> None:
        self._question = FindLeader(BUILD, node)
        self._never_hangs_up, self._keeps_to_cluster = never_hangs_up, keeps_to_cluster
        self._cluster: str | None = None
        self._addresses, self._key, self._routes, self._greet = addresses, key, routes, greet
        self.connection: Connection | None = None
        self._ready = asyncio.Event()
        self._problem = "no controller answered"
        self._refusal: Error | None = None
        # Kept while there is no leader, or every node would shake hands with each ten times a second.
        self._standbys: dict[str, Connection] = {}
        self._answered_at: dict[str, float] = {}
        self._ping, self._tasks = ping, BackgroundTasks()
        self._tasks.spawn(self._keep_connected())

    @property
    def reaches_most_controllers(self) -> bool:
        """While it has no leader: whether enough have just answered to elect one, and have none either."""
        since = time.monotonic() - PING_TIMEOUT_S - PING_INTERVAL_S
        return 2 * sum(at > since for at in self._answered_at.values()) > len(set(self._addresses))

    async def wait(self, timeout_s: float | None = LEADER_TIMEOUT_S) -> Connection:
        """Return the leader's connection. Raises `ClusterUnavailableError` if none leads for that long."""
        try:
            async with asyncio.timeout(timeout_s):
                while self.connection is None or self.connection.closed:
                    if self._refusal:
                        raise self._refusal
                    self._ready.clear()
                    await self._ready.wait()
        except TimeoutError:
            where = ", ".join(self._addresses)
            raise ClusterUnavailableError(f"the cluster at {where} is down: {self._problem}") from None
        return self.connection

    async def call(self, request: Request[R], timeout_s: float | None = None) -> R:
        """Repeat the request until a leader answers it."""
        while True:
            connection = await self.wait(timeout_s)
            try:
                return await connection.call(request)
            except NotLeaderError:
                connection.abort()
            except ConnectionLostError:
                await asyncio.sleep(RETRY_INTERVAL_S)

    def notify(self, request: Request[None]) -> None:
        """Tell the leader if there is one. What the next one must know belongs in `greet`."""
        if self.connection:
            self.connection.notify(request)

    def close(self) -> None:
        self._tasks.cancel()
        self._leave_standbys()
        self._refuse(ClusterUnavailableError("the connection to the cluster was closed"))
        if self.connection:
            self.connection.close()

    def _leave_standbys(self) -> None:
        while self._standbys:
            self._standbys.popitem()[1].abort()

    def _refuse(self, error: Error) -> None:
        self._refusal = error
        self._ready.set()

    async def _keep_connected(self) -> None:
        found = None
        while True:
            try:
                while found is None:
                    if (found := await self._search(above_term=-1)) is None:
                        await asyncio.sleep(RETRY_INTERVAL_S)
                (connection, leader), found = found, None
                try:
                    found = await self._follow(connection, leader)
                finally:
                    if not self._refusal:
                        connection.abort()
            except WrongKeyError as error:
                return self._refuse(error)
            except (ConnectionLostError, NotLeaderError) as error:
                self._problem = str(error)
                await asyncio.sleep(RETRY_INTERVAL_S)
            except Error as error:
                return self._refuse(error)

    async def _follow(self, connection: Connection, leader: Leader) -> tuple[Connection, Leader] | None:
        """Use the connection until it closes, or until a better one is found, which is returned."""
        closed = asyncio.Event()
        connection.on_close(closed.set)
        with BackgroundTasks() as tasks:
            exchange: asyncio.Future[float | None]
            exchange = tasks.spawn(self._introduce(connection, leader), is_awaited=True)
            while not closed.is_set():
                due = time.monotonic() + PING_TIMEOUT_S
                while not (await asyncio.wait([exchange], timeout=due - time.monotonic()))[0]:
                    due = time.monotonic() + PING_TIMEOUT_S
                    # The exchange may wait for a write, but this is answered at once if it gets through.
                    echo = None if self._never_hangs_up else may_go_unread(connection.call(FindLeader(BUILD)))
                    if better := await self._search(leader.term, echo):
                        return better
                self._leave_standbys()
                rest_s = exchange.result() or 0
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(closed.wait(), PING_INTERVAL_S + rest_s)
                exchange = tasks.spawn(self._ping(connection), is_awaited=True)
        return None

    async def _introduce(self, connection: Connection, leader: Leader) -> None:
        if self._keeps_to_cluster and self._cluster not in (None, leader.cluster):
            where = ", ".join(self._addresses)
            raise ReplacedClusterError(
                f"another cluster is now at {where}, and has none of the first one's jobs"
            )
        if self._greet:
            await self._greet(connection, leader)
        self.connection, self._cluster = connection, leader.cluster
        self._ready.set()

    async def _search(self, above_term: int, echo: Ping = None) -> tuple[Connection, Leader] | None:
        """Ask all controllers at once, so that a paused one costs no time. It may be replaced meanwhile."""
        unanswered = set(self._addresses)

        async def ask(address: str) -> tuple[Connection, Leader] | None:
            while not (found := await self._probe(address, above_term, echo)):
                unanswered.discard(address)
                if unanswered and address in self._standbys:
                    await asyncio.sleep(RETRY_INTERVAL_S)
                if not (unanswered and address in self._standbys):
                    break
            return found

        probes = [asyncio.create_task(ask(address)) for address in self._addresses]
        found = None
        try:
            for probe in asyncio.as_completed(probes):
                if found := await probe:
                    break
        finally:
            for task in probes:
                if task.cancel() or task.cancelled() or task.exception():
                    continue
                if (other := task.result()) and other is not found:
                    other[0].abort()
        return found

    async def _probe(self, address: str, above_term: int, echo: Ping) -> tuple[Connection, Leader] | None:
        connection, found = self._standbys.pop(address, None), None
        try:
            async with asyncio.timeout(PING_TIMEOUT_S):
                if connection is None or connection.closed:
                    connection = await connect(address, self._key, self._routes)
                leader = await connection.call(self._question)
            self._answered_at[address] = time.monotonic()
            if leader.build != BUILD:
                raise ClusterUnavailableError(build_mismatch(leader.build, BUILD))
            if leader.is_lone and len(set(self._addresses)) > 2:
                raise ConnectionLostError(f"the controller at {address} was started without --peers")
            is_better = leader.term > above_term
            if echo and leader.term == above_term:
                is_better = not (await asyncio.wait([echo], timeout=PING_TIMEOUT_S))[0]
            found = (connection, leader) if is_better else None
        except WrongKeyError:
            raise
        except (ConnectionLostError, NotLeaderError) as error:
            self._problem = str(error)
            if connection and isinstance(error, NotLeaderError) and not self._refusal:
                self._standbys[address], connection = connection, None
                if not isinstance(error, OtherLeaderError):
                    self._answered_at[address] = time.monotonic()
        except TimeoutError:
            self._problem = f"{address} did not answer"
        finally:
            if connection and not found:
                connection.abort()
        return found
