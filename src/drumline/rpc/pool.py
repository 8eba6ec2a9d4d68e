"""A bounded set of connections, opened on demand."""

import asyncio

from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection, connect
from drumline.rpc.frames import ConnectionLostError, R, Request

MAX_IDLE_CONNECTIONS = 256
RETIRED_S = 60.0  # For the other calls on a connection that has been silent.


class ConnectionPool:
    def __init__(self, key: bytes) -> None:
        self._key, self._tasks = key, BackgroundTasks()
        self._open: dict[str, Connection] = {}
        self._opening: dict[str, asyncio.Task[Connection | ConnectionLostError]] = {}

    async def call(self, address: str, request: Request[R]) -> R:
        """Raises `ConnectionLostError`. A silent peer is waited for until `drop`."""
        if (connection := self._open.get(address)) and not connection.closed:
            return await connection.call(request)
        if address not in self._opening:
            self._opening[address] = self._tasks.spawn(self._connect(address), is_awaited=True)
        opened = await asyncio.shield(self._opening[address])
        if isinstance(opened, ConnectionLostError):
            raise type(opened)(*opened.args)
        return await opened.call(request)

    async def ask(self, address: str, request: Request[R], timeout_s: float) -> R:
        """Like `call`, but a peer that is silent for this long counts as lost."""
        loop = asyncio.get_running_loop()

        def received() -> int:
            return link.received_bytes if (link := self._open.get(address)) else 0

        def check(before: int) -> None:
            link = self._open.get(address)
            if link and link.is_within_frame and received() != before:  # A long answer is arriving.
                timers[0] = loop.call_later(timeout_s, check, received())
            else:
                deadline.reschedule(0)

        try:
            async with asyncio.timeout(None) as deadline:
                timers = [loop.call_later(timeout_s, check, received())]
                try:
                    return await self.call(address, request)
                finally:
                    timers[0].cancel()
        except TimeoutError:
            # TCP may wait minutes to try it again, so later calls get a new connection.
            if silent := self._open.pop(address, None):
                loop.call_later(0 if silent.idle else RETIRED_S, silent.abort)
            raise ConnectionLostError(f"{address} did not answer") from None

    def unsent_bytes(self, address: str) -> int:
        return link.unsent_bytes if (link := self._open.get(address)) and not link.closed else 0

    def drop(self, address: str) -> None:
        """Fail the calls in flight to a peer that is known to be dead."""
        if connection := self._open.pop(address, None):
            connection.abort()

    def close(self) -> None:
        self._tasks.cancel()
        while self._open:
            self._open.popitem()[1].close()

    async def _connect(self, address: str) -> Connection | ConnectionLostError:
        try:
            self._open[address] = connection = await connect(address, self._key)
        except ConnectionLostError as error:
            return error
        finally:
            del self._opening[address]
        connection.on_close(lambda: self._forget(address, connection))
        if len(self._open) > MAX_IDLE_CONNECTIONS:
            # Later, because a connection looks idle until its first caller has woken.
            asyncio.get_running_loop().call_later(1, self._trim, connection)
        return connection

    def _trim(self, opened: Connection) -> None:
        if len(self._open) > MAX_IDLE_CONNECTIONS and opened.idle:
            opened.close()

    def _forget(self, address: str, closed: Connection) -> None:
        if self._open.get(address) is closed:
            del self._open[address]
