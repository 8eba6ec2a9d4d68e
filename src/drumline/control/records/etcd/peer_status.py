"""What the controllers tell each other directly, since it matters most when etcd has no quorum."""

import asyncio
import math
import socket
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from msgspec import Struct

from drumline.control.records.etcd.rejoin import Standing
from drumline.control.records.interface import ControllerPeer, RecordsError
from drumline.errors import Error
from drumline.protocol.node_messages import Echo
from drumline.rpc.auth import Gate
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection, Routes, Server, adopt, connect
from drumline.rpc.frames import ConnectionLostError, Request
from drumline.rpc.pool import ConnectionPool
from drumline.rpc.retry import attempts_async, every
from drumline.rpc.sockets import split_address

INTERVAL_S = 0.1
ANSWER_TIMEOUT_S = 0.5
SILENCE_LIMIT_S = 2.5
LARGE_BYTES, LARGE_INTERVAL_S = 2**14, 1.0  # More than a jumbo frame.


class PeerReport(Struct, frozen=True):
    standing: Standing | None  # None until its disk has been read.
    term: int | None  # The one that it leads.
    leads_raft: bool
    announcements: dict[str, bytes]
    restarts: frozenset[str]
    is_sound: bool  # Its member votes, and its disk answers promptly.
    unwanted: str | None = None  # The controller whose member must stand aside.
    seekers: int = 0  # Nodes that ask it who leads.


class GetReport(Request[PeerReport], id=2929193878):  # As every release has it.
    pass


@dataclass
class Contact:
    report: PeerReport | None = None  # The last one, until its sender is gone.
    silent_s: float = 0  # Counted in rounds, so that a pause of this process is not taken for the peer's.
    problem: str = ""
    large_losses: int = 0  # Large messages in a row that were lost while small ones passed.


class PeerStatus:
    """Answers the others, and keeps their latest answers in `contacts`."""

    def __init__(
        self,
        me: ControllerPeer,
        peers: Sequence[ControllerPeer],
        host: str,
        key: bytes,
        report: Callable[[], PeerReport],
    ) -> None:
        self._key, self._pool = key, ConnectionPool(key)
        self._routes = Routes()
        self._routes.add(GetReport, lambda _connection, _request: report())
        self._routes.add(Echo, lambda _, echo: echo.padding)
        self._callers: set[Connection] = set()
        port = split_address(me.status_address)[1]
        try:
            self._server = Server(Gate(key, host, port), self._serve)
        except OSError as error:
            raise RecordsError(f"cannot listen on {host}:{port}: {error}") from None
        others = [peer for peer in peers if peer != me]
        self.contacts = {peer.id: Contact() for peer in others}
        self._tasks = BackgroundTasks()
        for peer in others:
            self._tasks.spawn(self._keep_asking(peer))
            self._tasks.spawn(self._keep_trying_large(peer))

    def close(self) -> None:
        self._server.close()
        self._tasks.cancel()
        self._pool.close()
        for connection in self._callers:
            connection.abort()

    async def _serve(self, sock: socket.socket) -> None:
        self._callers.add(connection := await adopt(sock, self._routes))
        connection.on_close(lambda: self._callers.discard(connection))

    async def _keep_asking(self, peer: ControllerPeer) -> None:
        contact = self.contacts[peer.id]
        while True:
            with BackgroundTasks() as tasks:
                asking = tasks.spawn(self._ask_until_failure(peer, contact))
                silence_at_start = contact.silent_s
                while not asking.done() and contact.silent_s < silence_at_start + SILENCE_LIMIT_S:
                    await asyncio.sleep(INTERVAL_S)
                    silence_at_start = min(silence_at_start, contact.silent_s)
                    contact.silent_s += INTERVAL_S
            contact.report = None

    async def _keep_trying_large(self, peer: ControllerPeer) -> None:
        """On a connection of its own, which a lost packet would hold up."""
        contact = self.contacts[peer.id]
        async for _ in every(LARGE_INTERVAL_S):
            try:
                await self._pool.ask(peer.status_address, Echo(bytes(LARGE_BYTES)), SILENCE_LIMIT_S)
                contact.large_losses = 0
            except Error as error:
                is_lost = isinstance(error, ConnectionLostError) and contact.silent_s < ANSWER_TIMEOUT_S
                contact.large_losses = contact.large_losses + 1 if is_lost else 0

    async def _ask_until_failure(self, peer: ControllerPeer, contact: Contact) -> None:
        connection = None
        try:
            connection = await connect(peer.status_address, self._key, timeout_s=None)
            async for _ in attempts_async(math.inf, INTERVAL_S):
                contact.report = await connection.call(GetReport())
                contact.silent_s, contact.problem = 0, ""
        except ConnectionLostError as error:
            contact.problem = str(error)
        finally:
            if connection:
                connection.abort()
