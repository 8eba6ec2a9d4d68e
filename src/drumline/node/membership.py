"""The node's session with the leading controller: registration, heartbeats, and fencing of orders."""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import Callable
from typing import Any, Protocol

from drumline.errors import ClusterUnavailableError, Error
from drumline.node.config import NodeConfig
from drumline.node.folder import NodeFolder
from drumline.node.pulse import Pulse
from drumline.protocol.control_messages import Heard, Heartbeat, Leader, NotLeaderError, Register
from drumline.protocol.drain_messages import Drain
from drumline.protocol.health_messages import StillAlive
from drumline.protocol.leader_link import LeaderLink
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection, Routes
from drumline.rpc.frames import ConnectionLostError, FencedError, R, Request
from drumline.rpc.retry import attempts_async
from drumline.system import linux

log = logging.getLogger(__name__)

REFUSED_RETRY_S = 1.0
PUSH_S, PUSHES_PER_SIGN = 0.01, 20
FIRST_ANSWER_S, ELECTION_S, DRAIN_POLL_S = 1.0, 5.0, 0.1
# A node that loses its leader soon after it has rejoined lets the next connection prove itself first.
# Otherwise a link that keeps resetting would cost its jobs a restart each time.
BRIEF_SESSION_S, PROBATION_S = 5.0, 2.0


class Registrant(Protocol):
    def registration(self) -> Register: ...
    def on_registered(self, request: Register, incarnation: int) -> None: ...
    def heartbeat(self) -> Heartbeat: ...
    def on_heartbeat_answered(self, heard: Heard) -> None: ...
    def on_pulse(self, alive_at: float) -> None: ...


class Joins:
    """Remembers when the node last joined."""

    def __init__(self) -> None:
        self._term, self._rejoined_at, self._is_flapping = 0, -math.inf, False

    def probation_s(self, term: int, now: float) -> float:
        """Call it for each new connection. A new leader is told at once, since it does not wait long."""
        self._is_flapping |= now - self._rejoined_at < BRIEF_SESSION_S
        return PROBATION_S if self._is_flapping and term == self._term else 0.0

    def note(self, term: int, now: float, is_continuing: bool = False) -> None:
        self._rejoined_at = now if term == self._term and not is_continuing else -math.inf
        self._term, self._is_flapping = term, False


class LeaderSession:
    """Owns the link to the leader, and obeys only orders of the highest term that the node has seen."""

    def __init__(self, node: Registrant, folder: NodeFolder, config: NodeConfig, key: bytes) -> None:
        self._node, self._folder, self._config, self._key = node, folder, config, key
        self._orders = Routes()
        self._leader: Connection | None = None
        self._link: LeaderLink | None = None
        self._has_joined = False
        self._last_refusal = ""
        self._joins, self._tasks = Joins(), BackgroundTasks()
        self._pulse = Pulse(key, node.on_pulse)
        self._probation_until = 0.0
        self._sign: StillAlive | None = None

    @property
    def is_on_probation(self) -> bool:
        """It has found a leader, and puts off asking whether it has been declared dead."""
        return time.monotonic() < self._probation_until

    def reaches_most_controllers(self) -> bool:
        return bool(self._link and self._link.reaches_most_controllers)

    def obey(self, order_type: type[Request[Any]], handler: Callable[[Any], object]) -> None:
        """Handle an order if it comes from the leader that the node follows, in its highest term."""

        def fenced(connection: Connection, order: Any) -> object:
            if connection is not self._leader or order.term < self._folder.allegiance.highest_term:
                raise FencedError(f"the node does not follow the controller of term {order.term}")
            return handler(order)

        self._orders.add(order_type, fenced)

    def notify(self, request: Request[None]) -> None:
        """For news that the next registration would carry anyway."""
        if self._leader:
            self._leader.notify(request)

    async def call(self, request: Request[R]) -> R:
        """Repeat the request until a leader answers it, however long that takes."""
        async for _ in attempts_async(math.inf, REFUSED_RETRY_S):
            with contextlib.suppress(ClusterUnavailableError):
                if self._link:
                    return await self._link.call(request, timeout_s=None)
        raise AssertionError("the attempts have no end")

    async def drain(self, node: str) -> None:
        """Returns once nothing more can be moved off the node, or at once if no controller leads."""
        patience_s = FIRST_ANSWER_S
        with contextlib.suppress(Error, TimeoutError):
            while self._link and self._leader and not (patience_s == FIRST_ANSWER_S and self._leader.closed):
                remainders = await asyncio.wait_for(self._link.call(Drain(node, "stopping")), patience_s)
                if all(each.is_stuck for each in remainders):
                    for each in remainders:
                        log.warning("stopping despite %s", each.text)
                    return
                patience_s = ELECTION_S
                await asyncio.sleep(DRAIN_POLL_S)

    async def keep(self) -> None:
        """Runs until cancelled, unless the token or the build is wrong from the start."""
        with contextlib.closing(self._pulse):
            await self._keep_linked()

    async def _keep_linked(self) -> None:
        while True:
            self._link = link = LeaderLink(
                self._config.controllers,
                self._key,
                self._orders,
                self._register,
                self._beat,
                node=self._config.id,
            )
            try:
                while True:
                    closed = asyncio.Event()
                    (await link.wait(timeout_s=None)).on_close(closed.set)
                    await closed.wait()
            except ClusterUnavailableError as error:
                if not self._has_joined:
                    raise
                await self._wait_out(str(error))
            finally:
                link.close()

    async def _register(self, connection: Connection, leader: Leader) -> None:
        probation_s = self._joins.probation_s(leader.term, now := time.monotonic())
        self._probation_until = now + probation_s
        await asyncio.sleep(probation_s)
        known = self._folder.allegiance
        objection = None
        if known.cluster not in (None, leader.cluster):
            objection = f"{self._folder.path} belongs to cluster {known.cluster}, not {leader.cluster}"
        elif leader.term < known.highest_term:
            objection = f"the controller is in term {leader.term}, but term {known.highest_term} has begun"
        else:
            self._leader = None
            await self._folder.join(leader.cluster)
            self._leader = connection
        # Sent despite an objection: it is how a controller with an old or empty disk finds that out.
        request = self._node.registration()
        try:
            incarnation = await connection.call(request)
        except (ConnectionLostError, NotLeaderError):
            raise
        except Error as error:
            objection = objection or str(error)
        if objection:
            connection.abort()
            await self._wait_out(objection)
            raise NotLeaderError(objection)
        # Only now: a leader on old records takes a new term at each start, and must leave no trace of it.
        if self._folder.follow(leader):
            self._tasks.spawn(self._folder.write_allegiance())
        log.info("joined as incarnation %d, in term %d", incarnation, leader.term)
        self._has_joined, self._last_refusal = True, ""
        self._joins.note(leader.term, time.monotonic(), incarnation == request.node.incarnation)
        self._node.on_registered(request, incarnation)
        self._sign = StillAlive(request.node.id, incarnation)
        self._pulse.follow(connection.peer_address, request.node.id, incarnation)
        await self._beat(connection)  # No work starts before the first answer.

    async def _beat(self, connection: Connection) -> float:
        """The heartbeat doubles as the link's ping, which halves the idle load on the leader."""
        self._pulse.note_heartbeat()
        asked_at = linux.boot_s()
        nudging = self._tasks.spawn(self._nudge(connection))
        try:
            heard = await connection.call(self._node.heartbeat())
        except (ConnectionLostError, NotLeaderError):
            raise
        except Error as error:
            log.warning("registering again: %s", error)
            raise ConnectionLostError(str(error)) from None
        finally:
            nudging.cancel()
        self._node.on_heartbeat_answered(heard)
        self._node.on_pulse(asked_at)
        self._pulse.rest(heard.rest_s)
        return heard.rest_s

    async def _nudge(self, connection: Connection) -> None:
        """A full link drops packets, and TCP waits seconds to repeat one unless others follow it."""
        for pushes in itertools.count(1):
            await asyncio.sleep(PUSH_S)
            if not connection.push() or connection.unsent_bytes:  # It is the leader that is slow, or gone.
                return
            if self._sign and pushes % PUSHES_PER_SIGN == 0:
                connection.notify(self._sign)

    async def _wait_out(self, refusal: str) -> None:
        if refusal != self._last_refusal:
            log.error("cannot join: %s", refusal)
        self._last_refusal = refusal
        await asyncio.sleep(REFUSED_RETRY_S)
