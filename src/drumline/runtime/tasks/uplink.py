"""A worker's connection to its job's task manager, for the orders of its own code."""

import asyncio
import contextlib
import sys
from collections.abc import Callable

from drumline.errors import Error
from drumline.rpc.connection import Connection, Routes, connect
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.retry import attempts_async, outlasting_resets_async
from drumline.runtime.context import WorkerContext, end_worker
from drumline.runtime.tasks import messages as m
from drumline.runtime.tasks.numbered import Numbered

REJOIN_FOR_S, REJOIN_PAUSE_S = 10.0, 0.2


class Uplink:
    """Runs on its client's loop. After a reset it joins again, unless its worker is a gang's member."""

    connection: Connection
    on_answer: Callable[[m.Answer], None]

    def __init__(self, worker: WorkerContext) -> None:
        self._worker, self._routes = worker, Routes()
        self._numbered = Numbered[m.OrderBatch]()
        self._rejoining: asyncio.Task[None] | None = None
        self._routes.add(m.Answer, self._on_answer)

    async def join(self) -> int:
        """Return the first id that the worker may give out."""

        async def register() -> int:
            await self._connect()
            if not self._worker.outlasts_resets:
                self.connection.on_close(self._on_close)
            return await self.connection.call(m.RegisterWorker(self._worker.lease))

        first_id = await outlasting_resets_async(register)
        if self._worker.outlasts_resets:
            self.connection.on_close(self._on_close)
        return first_id

    def send(self, orders: list[m.Order]) -> None:
        batch = m.OrderBatch(orders, self._numbered.received)
        if not self._rejoining:
            try:
                self.connection.notify(batch)
            except Error:  # Together they are more than a frame holds. No single order is.
                self.send(orders[: len(orders) // 2])
                return self.send(orders[len(orders) // 2 :])
        if self._worker.outlasts_resets:
            self._numbered.sending(batch)

    async def _connect(self) -> None:
        worker = self._worker
        self.connection = await connect(worker.environment.driver, worker.key, self._routes, None)

    def _on_answer(self, _: Connection, answer: m.Answer) -> None:
        if self._worker.outlasts_resets:
            self._numbered.confirm(answer.batches)
        if answer.ticket:
            self._numbered.received += 1
            self.on_answer(answer)

    def _on_close(self) -> None:
        if not self._worker.outlasts_resets:
            end_worker("its connection to the program")
        self._rejoining = asyncio.create_task(self._rejoin())

    async def _rejoin(self) -> None:
        """Only refusals end it. A busy program answers late, and a lost one's workers are ended."""

        async def ask() -> int:
            await self._connect()
            return await self.connection.call(m.RejoinWorker(self._worker.lease.id, self._numbered.received))

        with contextlib.suppress(Error):  # The program has given this worker up.
            async for _ in attempts_async(REJOIN_FOR_S, REJOIN_PAUSE_S):
                with contextlib.suppress(ConnectionLostError):
                    for batch in self._numbered.missed(await outlasting_resets_async(ask, sys.maxsize)):
                        self.connection.notify(batch)
                    self._rejoining = None
                    return self.connection.on_close(self._on_close)
        end_worker("its connection to the program")
