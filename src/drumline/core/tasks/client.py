"""A process's line to the keeper: orders leave in the order given, in batches, and answers come back."""

import contextlib
import itertools
import threading
import weakref
from collections import deque
from collections.abc import Callable
from functools import partial

from drumline.core.context import WorkerContext
from drumline.core.home import Home
from drumline.core.loop_thread import NAP_S, LoopThread
from drumline.core.tasks import messages as m
from drumline.core.tasks.ledger import Ledger
from drumline.errors import ClusterUnavailableError, Error
from drumline.wire.rpc import Connection, Routes, connect

clients_by_driver: "weakref.WeakValueDictionary[str, Client]" = weakref.WeakValueDictionary()


class _Pending:
    __slots__ = ("answered", "values")

    def __init__(self) -> None:
        self.values: list[m.Value | None] | None = None
        self.answered = threading.Lock()  # Wakes its waiter sooner than an event or a future would.
        self.answered.acquire()


class Client:
    """Safe on any thread. `post` is safe in a finaliser too."""

    def __init__(
        self,
        driver: str,
        job: str,
        thread: LoopThread,
        first_id: int,
        deliver: Callable[[list[m.Order]], None],
        home: Home | None = None,
        ledger: Ledger | None = None,
    ) -> None:
        self.driver, self.job = driver, job
        self.home, self.ledger = home, ledger  # Only the driver has these.
        self._thread, self._deliver = thread, deliver
        self._orders: deque[m.Order] = deque()
        self._flushing_soon = False
        self._next_id, self._id_lock = first_id, threading.Lock()
        self._tickets = itertools.count(1)
        self._pending: dict[int, _Pending] = {}
        thread.on_failure.append(self._wake_all)
        clients_by_driver[driver] = self

    def new_ids(self, count: int) -> int:
        """Return the first of a run."""
        if self._thread.failure:
            raise self._thread.fresh_failure()
        with self._id_lock:
            first = self._next_id
            self._next_id = first + count
        return first

    def post(self, order: m.Order) -> None:
        if self._thread.failure:
            return
        self._orders.append(order)
        if not self._flushing_soon:
            try:
                self._flushing_soon = True
                self._thread.loop.call_soon_threadsafe(self._flush)
            except RuntimeError:  # The loop closed a moment ago.
                pass
            except BaseException:  # Ctrl-C, which the program may survive.
                self._flushing_soon = False
                raise

    def ask(self, question: m.Wait | m.CreateActor | m.FindActor) -> list[m.Value | None]:
        question.ticket = ticket = next(self._tickets)
        self._pending[ticket] = pending = _Pending()
        try:
            if not self._thread.failure:
                self.post(question)
                while not pending.answered.acquire(True, NAP_S):
                    pass
        finally:
            self._pending.pop(ticket, None)
        if pending.values is None:
            raise self._thread.fresh_failure()
        return pending.values

    def on_answer(self, answer: m.Answer) -> None:
        if pending := self._pending.pop(answer.ticket, None):
            pending.values = answer.values
            pending.answered.release()

    def _wake_all(self) -> None:
        with contextlib.suppress(KeyError):
            while True:
                self._pending.popitem()[1].answered.release()

    def _flush(self) -> None:
        self._flushing_soon = False
        take = self._orders.popleft
        self._deliver([take() for _ in range(len(self._orders))])


def join_driver(worker: WorkerContext) -> Client:
    """Make a worker's client, with the thread that it needs."""
    thread, driver = LoopThread(), worker.environment.driver

    async def join() -> Client:
        routes = Routes()
        connection = await connect(driver, worker.key, routes, timeout_s=None)
        connection.on_close(lambda: thread.fail(ClusterUnavailableError("the job's program has gone")))
        first_id = await connection.call(m.Join(worker.lease))
        client = Client(driver, worker.caller.job, thread, first_id, partial(_send, connection))
        routes.add(m.Answer, lambda _, answer: client.on_answer(answer))
        return client

    return thread.run(join())


def _send(connection: Connection, orders: list[m.Order]) -> None:
    try:
        connection.notify(m.Orders(orders))
    except Error:  # Together they are more than a frame holds. No single order is.
        _send(connection, orders[: len(orders) // 2])
        _send(connection, orders[len(orders) // 2 :])
