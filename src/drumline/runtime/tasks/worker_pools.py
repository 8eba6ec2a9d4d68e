"""Carries out the dispatch decisions: leases, worker processes and the messages to them."""

import asyncio
import pickle
import signal
import weakref
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable

from msgspec.structs import replace

from drumline.errors import ActorDiedError, OutOfSpaceError, TaskError, WorkerCrashedError
from drumline.protocol.needs import Need
from drumline.protocol.node_messages import FITS_NOWHERE, Overuse
from drumline.protocol.types import PLAIN, Lease, Preload
from drumline.rpc.failure import Failure
from drumline.runtime.leases.leases import LeasePool, LeasePools
from drumline.runtime.leases.worker_links import WorkerLink
from drumline.runtime.nodes.health import Trouble
from drumline.runtime.tasks import dispatch
from drumline.runtime.tasks.actor_calls import ActorCalls
from drumline.runtime.tasks.dispatch import Dispatcher, Fault
from drumline.runtime.tasks.exits import ActorExit
from drumline.runtime.tasks.messages import (
    CreateActor,
    Define,
    Definition,
    Report,
    RunCalls,
    TaskSpec,
    Value,
    failed,
)
from drumline.runtime.tasks.references import ReferenceTable, TaskRecord

ACTOR_STARTS_TRIED = 4  # The leader passes over each node on which one has failed.


class JobState:
    """What the task manager shares with its worker pools and actors."""

    def __init__(self, pools: LeasePools, act: Callable[["WorkerOwner"], None]) -> None:
        self.pools, self.workers, self.act, self.references = pools, pools.workers, act, ReferenceTable()
        # Each lasts while a process may call it, or a task or an actor may run again.
        self.definitions = weakref.WeakValueDictionary[str, Definition]()
        self.owners: dict[str, WorkerOwner] = {}  # By lease.
        # Of those leases, the ones whose workers give orders, each with what to tell if its end is confirmed.
        self.joined: dict[str, Callable[[bool], None]] = {}
        self.readers: defaultdict[str, set[str]] = defaultdict(set)  # The nodes with a copy of each object.
        self.cluster_slots = self.waiting_workers = 0

    def setting_of(self, call: TaskSpec) -> Definition | None:
        return self.definitions[call.setting[0]] if call.setting else None

    def code_of(self, key: str) -> bytes:
        return definition.code if (definition := self.definitions.get(key)) else b""

    def note_reader(self, node_id: str, values: Iterable[Value | None]) -> None:
        for value in values:
            if value and value.stored:
                self.readers[value.stored.name].add(node_id)

    def discard(self, report: Report) -> None:
        for outcome in report.outcomes:
            self.references.discard(outcome.values)


class _StartedWorker:
    """A started worker, and the functions that it has been sent."""

    def __init__(self, job: JobState, link: WorkerLink) -> None:
        self._job, self.link = job, link
        self._knows: set[str] = set()

    def send(self, tasks: list[TaskRecord]) -> None:
        for task in tasks:
            for definition in task.definition, task.setting:
                if definition and definition.key not in self._knows:
                    unused = self._knows.difference(self._job.definitions)
                    self._knows ^= {*unused, definition.key}
                    self.link.send(Define(replace(definition, parts=(), held=()), list(unused)))
            if task.call.inputs:
                self._job.note_reader(self.link.node.id, task.call.inputs)
        self.link.send(RunCalls([task.call for task in tasks], self.link.numbered.received))


async def _run_worker(
    job: JobState,
    owner: "WorkerOwner",
    lease: Lease,
    on_started: Callable[[_StartedWorker], None],
    label: str = "",
    preload: Preload = PLAIN,
) -> ActorExit:
    """Start a worker on its lease, pass its reports to its owner, and return how it ended."""
    is_users = isinstance(owner, WorkerPool) or owner.order.is_users  # So it may write the user's files.
    outlasts_resets = is_users or lease.kind != "gang"  # A training gang restarts instead.
    try:
        link = await job.workers.start(lease, label, preload, outlasts_resets)
    except ActorDiedError as error:
        return ActorExit("not started", str(error))
    job.owners[lease.id] = owner
    on_started(_StartedWorker(job, link))
    job.act(owner)
    end = await asyncio.shield(link.end)
    del job.owners[lease.id]
    if on_end := job.joined.pop(lease.id, None):
        on_end(link.is_end_confirmed)
    may_commit = on_end and lease.node in job.pools.cluster.nodes
    if not link.is_end_confirmed and lease.kind != "gang" and (is_users or may_commit):
        await job.workers.give_up(lease)  # Before its calls run again.
    return ActorExit(end.cause, link.death(), end.detail, link.is_end_confirmed, end.overuse)


class WorkerPool:
    """The workers for tasks that need the same slots and memory."""

    def __init__(self, job: JobState, need: Need) -> None:
        self._job, self._need = job, need
        self.dispatcher = Dispatcher(job.pools.health)
        job.pools.shunning.on_shun.append(self._on_shun)
        self._pool = job.pools.add(self._on_grant, self._on_revoke, need.slots, memory=need.memory)
        self._leases: dict[str, Lease] = {}
        self._workers: dict[str, _StartedWorker] = {}
        self._loop = asyncio.get_running_loop()
        self._idle_check: asyncio.TimerHandle | None = None

    @property
    def lacks_slots(self) -> bool:
        return self._pool.lacks_slots

    def on_report(self, report: Report) -> None:
        if worker := self._workers.get(report.lease):  # It is sent one batch at a time.
            worker.link.numbered.confirm_all()
        references, done = self._job.references, [outcome.call for outcome in report.outcomes]
        tasks = self.dispatcher.reported(
            report.lease, done, report.seconds, report.unstarted, self._loop.time()
        )
        if not tasks:
            return self._job.discard(report)
        for task, outcome in zip(tasks, report.outcomes, strict=True):
            if (
                outcome.values
                and outcome.values[0].failure
                and self._retries(task, outcome.values[0].failure, report.lease)
            ):
                task.life += 1
                self.dispatcher.add(task)
            else:
                references.settle(task, outcome.values)

    def act(self) -> None:
        job = self._job
        capacity = job.cluster_slots // max(self._need.slots, 1) + job.waiting_workers
        live = job.pools.cluster.nodes.values() if self.dispatcher.retries else ()
        nodes = [node.id for node in live if self._need.fits(node)]
        for instruction in self.dispatcher.decide(self._loop.time(), max(capacity, 1), nodes):
            match instruction:
                case dispatch.Send(lease, tasks):
                    self._workers[lease].send(tasks)
                case dispatch.Want(count):
                    self._pool.want(count)
                case dispatch.ReleaseLease(lease) if lease in self._leases:
                    self._pool.release(self._leases[lease])
                case dispatch.Interrupt(lease):
                    job.workers.signal(self._leases[lease], signal.SIGINT)
                case dispatch.GiveUp(task, why):
                    job.references.settle(task, [failed(WorkerCrashedError, f"{task.name} failed: {why}")])
                case Trouble():
                    job.pools.shunning.rest(instruction)
        if self._idle_check is None and self.dispatcher.has_idle_workers:
            self._idle_check = self._loop.call_later(dispatch.IDLE_S / 4, self._check_idle)

    def _retries(self, task: TaskRecord, failure: Failure, lease: str) -> bool:
        if (
            failure.kind == OutOfSpaceError.__name__
            and self._leases[lease].node in self._job.pools.health.full
        ):
            task.losses += 1
            return task.call.retries != 0 and task.losses <= dispatch.MAX_MACHINE_LOSSES
        if not task.call.retry_exceptions or failure.kind != TaskError.__name__:
            return False
        task.crashes += 1
        return not task.is_out_of_retries

    def _on_overuse(self, lease: Lease, overuse: Overuse, why: str) -> None:
        if overuse.fits_nowhere(self._job.pools.cluster.nodes.values()):
            self.dispatcher.give_up(lease.id, f"{why}. {FITS_NOWHERE}")
        elif task := self.dispatcher.take_back(lease.id, overuse.calls_for_slots):
            if overuse.memory:
                task.call.memory = max(task.call.memory, overuse.memory)
            else:  # That node's slots have no memory to their name.
                task.call.slots = overuse.slots
            self._job.references.ready.append(task)

    def _on_shun(self, trouble: Trouble) -> None:
        for lease in self._leases.values():
            if lease.node == trouble.node:
                self._loop.call_soon(self._on_revoke, lease)

    def _check_idle(self) -> None:
        self._idle_check = None
        self._job.act(self)

    def _on_grant(self, lease: Lease) -> None:
        self._leases[lease.id] = lease
        self.dispatcher.granted(lease.id, lease.node)
        self._job.pools.cluster.spawn(self._employ(lease))

    def _on_revoke(self, lease: Lease) -> None:
        self.dispatcher.revoked(lease.id)
        self._job.act(self)

    async def _employ(self, lease: Lease) -> None:
        def on_started(worker: _StartedWorker) -> None:
            self._workers[lease.id] = worker
            self.dispatcher.started(lease.id, self._loop.time())

        end = await _run_worker(self._job, self, lease, on_started)
        if self._workers.pop(lease.id, None):
            if end.overuse:
                self._on_overuse(lease, end.overuse, end.message)
            fault = Fault.CRASH if end.is_crash else Fault.MACHINE
            self.dispatcher.ended(lease.id, fault, end.message, self._loop.time())
        else:
            self.dispatcher.failed_to_start(lease.id, end.message)
        del self._leases[lease.id]
        self._job.act(self)


class ActorSupervisor:
    """One actor's process, and its successors. Every call that it is given gets a result or an error."""

    def __init__(
        self,
        job: JobState,
        order: CreateActor,
        maker: tuple[TaskRecord, int] | None,
        on_exit: Callable[["ActorSupervisor"], None],
    ) -> None:
        self._job, self.order, self._maker, self._on_exit = job, order, maker, on_exit
        self._definition = job.definitions[order.constructor.function]
        self._setting = job.setting_of(order.constructor)
        self.name = order.constructor.name or self._definition.name
        self._processes = 0  # Those that were given up on count until they are gone.
        self._failed_starts = 0
        self.calls = ActorCalls(order.max_restarts)
        self.exit: ActorExit | None = None  # Set once it has ended for good.
        self._exit_calls: list[TaskRecord] = []
        self._lease: Lease | None = None
        self._worker: _StartedWorker | None = None
        self._pool: LeasePool | None = None
        self._arguments = order.constructor.refs + order.constructor.needs
        job.references.hold(self._arguments)  # For restarts.
        self._constructor = self._submit_constructor()
        if order.lease:
            self._start_on(order.lease)
        else:
            slots, memory = order.constructor.need
            self._pool = job.pools.add(self._on_grant, lambda _: None, slots, "actor", memory)

    @property
    def lease(self) -> Lease | None:
        return self._lease

    @property
    def lacks_slots(self) -> bool:
        return bool(self._pool and self._pool.lacks_slots)

    def add(self, caller: Hashable, task: TaskRecord) -> None:
        if task.call.role == "exit":
            self._exit_calls.append(task)
            self._announce_exit()
        elif self.exit:
            self._job.references.settle(task, [failed(ActorDiedError, self.exit.message)])
        else:
            self.calls.add(caller, task)

    def on_report(self, report: Report) -> None:
        if self._lease is None or self._lease.id != report.lease:
            return self._job.discard(report)
        if self._worker:  # It is sent one batch at a time.
            self._worker.link.numbered.confirm_all()
        tasks = self.calls.reported([outcome.call for outcome in report.outcomes])
        for task, outcome in zip(tasks, report.outcomes, strict=True):
            self._job.references.settle(task, outcome.values)
            if task is self._constructor:
                task.failure = outcome.values[0] if outcome.values[0].failure else None
                if not task.failure:
                    self.calls.built()

    def act(self) -> None:
        constructor = self._constructor
        if self.exit:
            return
        if constructor.failure and constructor.failure.failure:
            self.kill(f"{self.name} could not be built: {constructor.failure.failure.message}")
        elif self._worker:
            if tasks := self.calls.take_constructor(constructor) or self.calls.take_batch():
                self._worker.send(tasks)
        elif self._pool and not (self._lease or constructor.missing):  # Not before its inputs exist.
            self._pool.want(1)

    def kill(self, why: str, for_good: bool = True) -> None:
        if self._lease or for_good:
            self._end(ActorExit("killed", why), for_good)

    def _end(self, end: ActorExit, for_good: bool) -> None:
        if self.exit:
            return
        if self._lease:
            (self._pool.release if self._pool else self._job.workers.stop)(self._lease)
        self._lease = self._worker = None
        again, failing = self.calls.ended(for_good or not self._pool)
        for task in (self._constructor, *failing):
            self._job.references.settle(task, [failed(ActorDiedError, end.message)])
        if again:
            self._constructor.life += 1
            self._constructor = self._submit_constructor()
            return
        self.exit = end
        if self._pool:
            self._pool.close()
        self._job.references.drop(self._arguments)
        self._on_exit(self)
        self._announce_exit()

    def _announce_exit(self) -> None:
        while self.exit and not self._processes and self._exit_calls:
            self._job.references.settle(self._exit_calls.pop(), [Value(pickle.dumps(self.exit))])

    def _submit_constructor(self) -> TaskRecord:
        task = TaskRecord(replace(self.order.constructor), self.name, self._definition, self._setting)
        task.maker = self._maker
        self._job.references.submit(task)
        return task

    def _on_grant(self, lease: Lease) -> None:
        assert self._pool
        self._pool.want(0)
        if self._lease:
            return self._pool.release(lease)
        self._start_on(lease)

    def _start_on(self, lease: Lease) -> None:
        self._lease = lease
        self._processes += 1
        self._job.pools.cluster.spawn(self._employ(lease))

    async def _employ(self, lease: Lease) -> None:
        def on_started(worker: _StartedWorker) -> None:
            if self._lease is lease:
                self._worker = worker

        end = await _run_worker(self._job, self, lease, on_started, self.name, self.order.preload)
        self._processes -= 1
        self._failed_starts = self._failed_starts + 1 if end.cause == "not started" else 0
        if self._lease is lease and self._pool and 0 < self._failed_starts < ACTOR_STARTS_TRIED:
            self._pool.release(lease)  # It has no state yet, so this is no restart.
            self._lease = None
        elif self._lease is lease:
            self._end(end, for_good=False)
        elif self.exit:
            self.exit = ActorExit(self.exit.cause, self.exit.message, self.exit.detail, end.is_confirmed)
        self._announce_exit()
        self._job.act(self)


WorkerOwner = WorkerPool | ActorSupervisor
