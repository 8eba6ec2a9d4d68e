"""A process's client of the task manager. Orders leave in batches, in the order given."""

import asyncio
import contextlib
import itertools
import os
import threading
import weakref
from collections import deque
from collections.abc import Callable

from drumline.errors import Error
from drumline.runtime.context import WorkerContext, current_worker
from drumline.runtime.session.local_store import LocalStore
from drumline.runtime.session.loop_thread import FORKED, WAKE_INTERVAL_S, LoopThread
from drumline.runtime.tasks import messages as m
from drumline.runtime.tasks.references import ReferenceTable
from drumline.runtime.tasks.uplink import Uplink

clients_by_driver: "weakref.WeakValueDictionary[str, Client]" = weakref.WeakValueDictionary()
_joining = threading.Lock()
_worker_client: "Client | None" = None

Question = m.Wait | m.ReadValue | m.CreateActor | m.FindActor | m.BeginEffect
Values = list[m.Value | None]


class Client:
    """Safe on any thread. `post` is safe in a finaliser too."""

    def __init__(
        self,
        driver: str,
        job: str,
        thread: LoopThread,
        first_id: int,
        deliver: Callable[[list[m.Order]], None],
        local_store: LocalStore | None = None,
        references: ReferenceTable | None = None,
    ) -> None:
        self.driver, self.job = driver, job
        self.local_store, self.references = local_store, references  # Only the driver has these.
        self._thread, self._deliver = thread, deliver
        self._orders: deque[m.Order] = deque()
        self._flushing_soon = False
        self._next_id, self._id_lock = first_id, threading.Lock()
        self._tickets = itertools.count(1)
        self._pending: dict[int, Callable[[Values | None], None]] = {}  # None means that the job ended.
        thread.on_failure.append(self._wake_all)
        clients_by_driver[driver] = self

    def new_ids(self, count: int) -> int:
        """Return the first of `count` consecutive ids."""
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

    def ask(self, question: Question) -> Values:
        answers: list[Values | None] = []
        answered = threading.Lock()  # Wakes its waiter sooner than an event or a future would.
        answered.acquire()

        def on_answer(values: Values | None) -> None:
            answers.append(values)
            answered.release()

        try:
            self._post_question(question, on_answer)
            while not answered.acquire(True, WAKE_INTERVAL_S):
                pass
        finally:
            self._pending.pop(question.ticket, None)
        return self._unless_failed(answers[0])

    def catch_up(self) -> None:
        """Wait until the task manager has taken every order so far."""
        if not (self._thread.is_current or self._thread.failure):
            self.ask(m.Wait(0, [], 0, None, False))

    async def ask_async(self, question: Question) -> Values:
        loop = asyncio.get_running_loop()
        answer: asyncio.Future[Values | None] = loop.create_future()

        def settle(values: Values | None) -> None:
            if not answer.done():
                answer.set_result(values)

        def on_answer(values: Values | None) -> None:
            with contextlib.suppress(RuntimeError):  # The asker's loop has closed.
                loop.call_soon_threadsafe(settle, values)

        try:
            self._post_question(question, settle if loop is self._thread.loop else on_answer)
            return self._unless_failed(await answer)
        finally:
            self._pending.pop(question.ticket, None)

    def on_answer(self, answer: m.Answer) -> None:
        if on_answer := self._pending.pop(answer.ticket, None):
            on_answer(answer.values)

    def _post_question(self, question: Question, on_answer: Callable[[Values | None], None]) -> None:
        question.ticket = next(self._tickets)
        self._pending[question.ticket] = on_answer
        if self._thread.failure:
            raise self._thread.fresh_failure()
        self.post(question)

    def _unless_failed(self, values: Values | None) -> Values:
        if values is None:
            raise self._thread.fresh_failure()
        return values

    def _wake_all(self) -> None:
        with contextlib.suppress(KeyError):
            while True:
                self._pending.popitem()[1](None)

    def _flush(self) -> None:
        self._flushing_soon = False
        take = self._orders.popleft
        self._deliver([take() for _ in range(len(self._orders))])


def worker_client() -> Client:
    """This worker's client. The first call joins the driver, and starts the thread that this needs."""
    global _worker_client
    if _worker_client is None:
        with _joining:
            _worker_client = _worker_client or _join_driver(current_worker())
    return _worker_client


def joined_client() -> Client | None:
    """This worker's client, if its code has needed one."""
    return _worker_client


def _join_driver(worker: WorkerContext) -> Client:
    if os.getpid() != worker.pid:  # Its end would be taken for the worker's.
        raise Error(FORKED)
    thread, uplink = LoopThread(), Uplink(worker)
    client = Client(
        worker.environment.driver, worker.caller.job, thread, thread.run(uplink.join()), uplink.send
    )
    uplink.on_answer = client.on_answer
    return client
