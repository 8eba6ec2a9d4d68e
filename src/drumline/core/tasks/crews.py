"""Carries out the dispatch decisions: leases, worker processes and the messages to them."""

import asyncio
import signal
from collections.abc import Hashable
from typing import TYPE_CHECKING

from msgspec.structs import replace

from drumline.core.tasks import dispatch
from drumline.core.tasks.actor_calls import ActorCalls
from drumline.core.tasks.dispatch import Dispatcher, Fault
from drumline.core.tasks.ledger import Task
from drumline.core.tasks.messages import CreateActor, Define, Definition, Report, RunCalls, Value, failed
from drumline.core.worker_links import WorkerLink
from drumline.errors import ActorDiedError, TaskError, WorkerCrashedError
from drumline.wire.nouns import Lease
from drumline.wire.rpc import spawn

if TYPE_CHECKING:
    from drumline.core.tasks.keeper import Keeper


class _StartedWorker:
    """A started worker, and the functions that it has been sent."""

    def __init__(self, keeper: "Keeper", link: WorkerLink) -> None:
        self._keeper, self.link = keeper, link
        self._knows: set[str] = set()

    def send(self, tasks: list[Task]) -> None:
        assert self.link.connection
        for task in tasks:
            if task.definition and task.definition.key not in self._knows:
                unused = self._knows.difference(self._keeper.definitions)
                self._knows ^= {*unused, task.definition.key}
                self.link.connection.notify(Define(task.definition, list(unused)))
            if task.call.inputs:
                self._keeper.janitor.note_reader(self.link.node.id, task.call.inputs)
        self.link.connection.notify(RunCalls([task.call for task in tasks]))


class TaskCrew:
    """The workers for tasks that need one number of slots."""

    def __init__(self, keeper: "Keeper", slots: int) -> None:
        self._keeper, self._slots = keeper, slots
        self.dispatcher = Dispatcher()
        self._pool = keeper.session.lease_pool(self._on_grant, self._on_revoke, slots)
        self._leases: dict[str, Lease] = {}
        self._workers: dict[str, _StartedWorker] = {}
        self._loop = asyncio.get_running_loop()
        self._idle_check: asyncio.TimerHandle | None = None

    def on_report(self, report: Report) -> None:
        ledger, done = self._keeper.ledger, [outcome.call for outcome in report.outcomes]
        tasks = self.dispatcher.reported(
            report.lease, done, report.seconds, report.unstarted, self._loop.time()
        )
        if not tasks:
            return self._keeper.discard(report)
        for task, outcome in zip(tasks, report.outcomes, strict=True):
            if task.call.retry_exceptions and self._retries(task, outcome.values[0]):
                self.dispatcher.add(task)
            else:
                ledger.settle(task, outcome.values)

    def act(self) -> None:
        keeper = self._keeper
        capacity = keeper.cluster_slots // max(self._slots, 1) + keeper.waiting_workers
        for instruction in self.dispatcher.decide(self._loop.time(), max(capacity, 1)):
            match instruction:
                case dispatch.Send(lease, tasks):
                    self._workers[lease].send(tasks)
                case dispatch.Want(count):
                    self._pool.want(count)
                case dispatch.Release(lease) if lease in self._leases:
                    self._pool.release(self._leases[lease])
                case dispatch.Interrupt(lease):
                    keeper.session.workers.signal(self._leases[lease], signal.SIGINT)
                case dispatch.GiveUp(task, why):
                    keeper.ledger.settle(task, [failed(WorkerCrashedError, f"{task.name} failed: {why}")])
        if self._idle_check is None and self.dispatcher.has_idle_workers:
            self._idle_check = self._loop.call_later(dispatch.IDLE_S / 4, self._check_idle)

    def _retries(self, task: Task, value: Value) -> bool:
        if value.failure is None or value.failure.kind != TaskError.__name__:
            return False
        task.crashes += 1
        return not 0 <= task.call.retries < task.crashes

    def _check_idle(self) -> None:
        self._idle_check = None
        self._keeper.act(self)

    def _on_grant(self, lease: Lease) -> None:
        self._leases[lease.id] = lease
        self.dispatcher.granted(lease.id)
        spawn(self._employ(lease))

    def _on_revoke(self, lease: Lease) -> None:
        self.dispatcher.revoked(lease.id)
        self._keeper.act(self)

    async def _employ(self, lease: Lease) -> None:
        try:
            link = await self._keeper.session.workers.start(lease, "")
        except ActorDiedError as error:
            self.dispatcher.failed_to_start(lease.id, str(error))
        else:
            self._workers[lease.id], self._keeper.crews[lease.id] = _StartedWorker(self._keeper, link), self
            self.dispatcher.started(lease.id, self._loop.time())
            self._keeper.act(self)
            end = await link.wait_for_end()
            fault = Fault.CRASH if end.is_crash else Fault.MACHINE
            self.dispatcher.ended(lease.id, fault, link.death())
            del self._workers[lease.id], self._keeper.crews[lease.id]
        del self._leases[lease.id]
        self._keeper.act(self)


class ActorCrew:
    """One actor's process, and its successors."""

    def __init__(self, keeper: "Keeper", order: CreateActor, definition: Definition) -> None:
        self._keeper, self.order, self.name = keeper, order, definition.name
        self._definition = definition
        self.calls = ActorCalls(order.max_restarts)
        self.death: Value | None = None
        self._lease: Lease | None = None
        self._worker: _StartedWorker | None = None
        self._pool = keeper.session.lease_pool(
            self._on_grant, lambda _: None, order.constructor.slots, "actor"
        )
        self._arguments = order.constructor.refs + order.constructor.needs
        keeper.ledger.hold(self._arguments)  # For restarts.
        self._constructor = self._submit_constructor()

    def add(self, caller: Hashable, task: Task) -> None:
        if self.death:
            self._keeper.ledger.settle(task, [self.death])
        else:
            self.calls.add(caller, task)

    def on_report(self, report: Report) -> None:
        if self._lease is None or self._lease.id != report.lease:
            return self._keeper.discard(report)
        tasks = self.calls.reported([outcome.call for outcome in report.outcomes])
        for task, outcome in zip(tasks, report.outcomes, strict=True):
            self._keeper.ledger.settle(task, outcome.values)
            if task is self._constructor:
                task.failure = outcome.values[0] if outcome.values[0].failure else None
                if not task.failure:
                    self.calls.built()

    def act(self) -> None:
        constructor = self._constructor
        if self.death:
            return
        if constructor.failure and constructor.failure.failure:
            self.end(f"{self.name} could not be built: {constructor.failure.failure.message}", for_good=True)
        elif self._worker:
            if tasks := self.calls.take_constructor(constructor) or self.calls.take_batch():
                self._worker.send(tasks)
        elif self._lease is None and not constructor.missing:  # Its inputs may need the slots first.
            self._pool.want(1)

    def end(self, why: str, for_good: bool) -> None:
        if self.death or (self._lease is None and not for_good):
            return
        if self._lease:
            self._pool.release(self._lease)
        self._lease = self._worker = None
        ledger, death = self._keeper.ledger, failed(ActorDiedError, why)
        again, failing = self.calls.ended(for_good)
        for task in (self._constructor, *failing):
            ledger.settle(task, [death])
        if again:
            self._constructor = self._submit_constructor()
        else:
            self.death = death
            self._pool.close()
            ledger.drop(self._arguments)
            self._keeper.free_name(self)

    def _submit_constructor(self) -> Task:
        task = Task(replace(self.order.constructor), self.name, self._definition)
        self._keeper.ledger.submit(task)
        return task

    def _on_grant(self, lease: Lease) -> None:
        self._pool.want(0)
        if self._lease:
            return self._pool.release(lease)
        self._lease = lease
        spawn(self._employ(lease))

    async def _employ(self, lease: Lease) -> None:
        try:
            link = await self._keeper.session.workers.start(lease, self.name)
        except ActorDiedError as error:
            why = str(error)
        else:
            if self._lease is lease:
                self._worker = _StartedWorker(self._keeper, link)
            self._keeper.crews[lease.id] = self
            self._keeper.act(self)
            await link.wait_for_end()
            del self._keeper.crews[lease.id]
            why = link.death()
        if self._lease is lease:
            self.end(why, for_good=False)
        self._keeper.act(self)


Crew = TaskCrew | ActorCrew
