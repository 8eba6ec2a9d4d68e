"""The driver's keeper of a job's tasks, actors and refs. It takes orders from every process of the job.

With one keeper, a ref or an actor outlives the worker that made it, and counting references is exact.
"""

import asyncio
import itertools
from collections.abc import Callable
from typing import Any

from drumline.core.collector import ObjectCollector
from drumline.core.home import Home
from drumline.core.leases import LeasePools
from drumline.core.loans import Loans
from drumline.core.tasks import messages as m
from drumline.core.tasks.crews import ActorCrew, Crew, JobState, TaskCrew
from drumline.core.tasks.ledger import Task, Waiter
from drumline.errors import ActorDiedError, Error, TaskCancelledError
from drumline.wire.nouns import Lease, NodeInfo
from drumline.wire.rpc import Connection

IDS_FOR_EACH_PROCESS = 2**40
_READY = m.Value()


class Requester:
    """A process that gives orders: the driver itself, or a worker."""

    def __init__(self, answer: Callable[[m.Answer], None], lease: Lease | None = None) -> None:
        self.answer, self.lease = answer, lease
        self.holds: dict[int, int] = {}  # A worker's, which end when it does.
        self.waits: dict[str, list[str]] = {}  # Likewise, with the leases that each has lent.


class _Question(Waiter):
    def __init__(self, requester: Requester, order: m.Wait) -> None:
        super().__init__(order.ids, order.count, order.for_values)
        self.requester, self.order = requester, order
        self.timer: asyncio.TimerHandle | None = None
        self.lent = False


class Keeper:
    """Takes every order on the driver's loop. Each call gets a result or an error, exactly once."""

    def __init__(self, pools: LeasePools, collector: ObjectCollector, loans: Loans, home: Home) -> None:
        self._job, self._cluster = JobState(pools, self.act), pools.cluster
        self._collector, self._loans, self._home, self.ledger = collector, loans, home, self._job.ledger
        self._callable: dict[int, m.Definition] = {}  # By the ref that a process holds while it may call it.
        self._largest_node = 0
        self._task_crews: dict[int, TaskCrew] = {}
        self._actors: dict[int, ActorCrew] = {}
        self._names: dict[str, ActorCrew] = {}
        self._stirred: dict[Crew, None] = {}
        self._requesters: dict[Connection, Requester] = {}
        self._first_ids = itertools.count(IDS_FOR_EACH_PROCESS, IDS_FOR_EACH_PROCESS)
        self._handlers: dict[type, Callable[[Requester, Any], None]] = {
            m.Call: self._submit,
            m.Definition: self._define,
            m.Put: self._put,
            m.Hold: self._hold,
            m.Cancel: lambda _, order: self._cancel(order),
            m.Kill: lambda _, order: self._kill(order),
            m.Report: lambda _, report: self._on_report(report),
            m.Wait: self._wait,
            m.Unreadable: lambda _, order: self.ledger.unreadable(order.id, order.stored),
            m.CreateActor: self._create_actor,
            m.FindActor: self._find_actor,
            m.Waiting: self._on_waiting,
            m.ModulesReloaded: lambda *_: self._replace_pooled_workers(),
        }
        self._cluster.routes.add(m.Join, self._join)
        self._cluster.routes.add(
            m.Orders, lambda link, batch: self.take_orders(self._requesters[link], batch.orders)
        )
        self._cluster.routes.add(m.Reported, self._on_reported)
        self._cluster.on_nodes(self._on_nodes)

    def take_orders(self, requester: Requester, orders: list[m.Order]) -> None:
        drops: list[int] = []  # Last, which only keeps values a little longer.
        for order in orders:
            if isinstance(order, int):
                drops.append(order)
            else:
                self._handlers[type(order)](requester, order)
        if requester.lease:
            for ref in drops:
                if count := requester.holds.pop(ref) - 1:
                    requester.holds[ref] = count
        self.ledger.drop(drops)
        self.act()

    def act(self, crew: Crew | None = None) -> None:
        """Do all that the events so far call for."""
        if crew:
            self._stirred[crew] = None
        ledger = self.ledger
        while not self._cluster.closed and (ledger.ready or ledger.unheld or ledger.woken or self._stirred):
            while ledger.ready:
                self._route(ledger.ready.popleft())
            while ledger.unheld:
                self._callable.pop(ref := ledger.unheld.pop(), None)
                if actor := self._actors.pop(ref, None):
                    actor.kill(f"{actor.name} ended, because no handle to it was left")
            while self._stirred and not ledger.ready:
                self._stirred.popitem()[0].act()
            while ledger.woken:
                question = ledger.woken.pop()
                assert isinstance(question, _Question)
                self._answer(question)
        while ledger.garbage:
            stored = ledger.garbage.pop()
            for node in self._job.readers.pop(stored.name, set()) | {stored.node}:
                self._collector.delete(node, [stored.name])

    def _free_name(self, actor: ActorCrew) -> None:
        if actor.order.name is not None and self._names.get(actor.order.name) is actor:
            del self._names[actor.order.name]
            self.ledger.drop([actor.order.constructor.actor])

    def _join(self, connection: Connection, request: m.Join) -> int:
        self._requesters[connection] = requester = Requester(connection.notify, request.lease)

        def leave() -> None:
            del self._requesters[connection]
            for wait, leases in requester.waits.items():
                self._loans.mark(leases, (requester, wait), False)
            if request.lease.id in self._job.crews:  # Its reports would go nowhere, if it still lives.
                self._job.workers.on_hang_up(request.lease)
            self.ledger.drop([ref for ref, count in requester.holds.items() for _ in range(count)])
            self.act()

        connection.on_close(leave)
        return next(self._first_ids)

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        self._job.cluster_slots = sum(node.slots for node in self._cluster.nodes.values())
        self._largest_node = max([self._largest_node, *(node.slots for node in joined)])
        for node in died:
            self.ledger.node_died(node.id)
        self._stirred |= dict.fromkeys(self._task_crews.values())
        self.act()

    def _define(self, requester: Requester, order: m.Definition) -> None:
        self._callable[order.id] = self._job.definitions.setdefault(order.key, order)
        self.ledger.put(order.id, None)
        self._count_holds(requester, [order.id])

    def _count_holds(self, requester: Requester, refs: range | list[int]) -> None:
        if requester.lease:
            for ref in refs:
                requester.holds[ref] = requester.holds.get(ref, 0) + 1

    def _put(self, requester: Requester, order: m.Put) -> None:
        self.ledger.put(order.id, order.value)
        self._count_holds(requester, [order.id])

    def _hold(self, requester: Requester, order: m.Hold) -> None:
        self.ledger.hold([order.id])
        if not order.for_good:
            self._count_holds(requester, [order.id])

    def _submit(self, requester: Requester, call: m.Call) -> None:
        actor = self._actors.get(call.actor)
        if call.role == "task":
            definition = self._job.definitions[call.function]
            task = Task(call, call.name or definition.name, definition)
        else:
            task = Task(call, call.function)
        self.ledger.submit(task)
        if requester.lease:
            self._count_holds(requester, task.results)
            if parent := self.ledger.pending.get(call.parent):
                parent.children = parent.children or []
                parent.children.append(call.id)
        if actor:
            actor.add(requester, task)
        elif call.role != "task":
            self.ledger.settle(task, [m.failed(ActorDiedError, "the actor has ended")])
        elif call.slots > self._largest_node > 0:
            self.ledger.settle(task, [m.failed(Error, self._never_fits(task.name, call.slots))])

    def _never_fits(self, name: str, slots: int) -> str:
        largest = self._largest_node
        return f"{name} can never run: it needs {slots} slots on one node, and the largest has {largest}"

    def _route(self, task: Task) -> None:
        call = task.call
        if not task.pending:
            return
        if task.failure:
            self.ledger.settle(task, [task.failure])
        if call.role != "task":
            if actor := self._actors.get(call.actor):
                self._stirred[actor] = None
        elif task.pending:
            if (crew := self._task_crews.get(call.slots)) is None:
                crew = self._task_crews[call.slots] = TaskCrew(self._job, call.slots)
            crew.dispatcher.add(task)
            self._stirred[crew] = None

    def _on_reported(self, _: Connection, request: m.Reported) -> None:
        self._on_report(request.report)
        self.act()

    def _on_report(self, report: m.Report) -> None:
        if crew := self._job.crews.get(report.lease):
            crew.on_report(report)
            self._stirred[crew] = None
        else:
            self._job.discard(report)

    def _cancel(self, order: m.Cancel) -> None:
        tasks = [self.ledger.producer(order.id)]
        if order.force and tasks == [None]:
            for task_crew in self._task_crews.values():
                task_crew.dispatcher.insisted(order.id)
                self._stirred[task_crew] = None
        for task in tasks:
            if task is None or not task.pending or task.rebuilds:
                continue
            crew: Crew | None
            if task.call.role == "task":
                if crew := self._task_crews.get(task.call.slots):
                    crew.dispatcher.cancelled(task, order.force)
            elif (crew := self._actors.get(task.call.actor)) and crew.calls.is_running(task):
                continue  # Interrupting a method would leave the actor's state half changed.
            self.ledger.settle(task, [m.failed(TaskCancelledError, f"{task.name} was cancelled")])
            if crew:
                self._stirred[crew] = None
            if order.recursive:
                tasks.extend(self.ledger.pending.get(child) for child in task.children or ())

    def _create_actor(self, requester: Requester, order: m.CreateActor) -> None:
        call = order.constructor
        if order.name in self._names:
            return requester.answer(m.Answer(order.ticket, [_READY]))
        self.ledger.put(call.actor, None)
        self._count_holds(requester, [call.actor])
        self._actors[call.actor] = actor = ActorCrew(self._job, order, self._free_name)
        if order.name is not None:
            self._names[order.name] = actor
            self.ledger.hold([call.actor])
            requester.answer(m.Answer(order.ticket, []))
        if call.slots > self._largest_node > 0:
            actor.kill(self._never_fits(actor.name, call.slots))

    def _find_actor(self, requester: Requester, order: m.FindActor) -> None:
        if (actor := self._names.get(order.name)) is None:
            return requester.answer(m.Answer(order.ticket, []))
        self._hold(requester, m.Hold(ref := actor.order.constructor.actor))
        requester.answer(m.Answer(order.ticket, [m.Value(actor.order.handle, (ref,))]))

    def _kill(self, order: m.Kill) -> None:
        if actor := self._actors.get(order.actor):
            actor.kill(f"{actor.name} was killed", for_good=order.no_restart)
            self._stirred[actor] = None

    def _wait(self, requester: Requester, order: m.Wait) -> None:
        self.ledger.wait(question := _Question(requester, order))
        if question.missing <= 0:
            return
        if order.timeout_s is not None:
            question.timer = asyncio.get_running_loop().call_later(order.timeout_s, self._time_out, question)
        if order.timeout_s != 0:
            self._lend(question, True)

    def _time_out(self, question: _Question) -> None:
        self._answer(question)
        self.act()

    def _answer(self, question: _Question) -> None:
        if question.timer:
            question.timer.cancel()
        if question.lent:
            self._lend(question, False)
        requester, values = question.requester, self.ledger.end_wait(question)
        if not question.order.for_values:
            values = [value and _READY for value in values]
        elif any(value and value.stored for value in values):
            if requester.lease:
                self._job.note_reader(requester.lease.node, values)
            elif home := self._home.node():
                self._job.note_reader(home.id, values)
        requester.answer(m.Answer(question.order.ticket, values))

    def _on_waiting(self, requester: Requester, order: m.Waiting) -> None:
        if order.is_waiting:
            requester.waits[order.wait] = order.leases
        else:
            requester.waits.pop(order.wait, None)
        self._loans.mark(order.leases, (requester, order.wait), order.is_waiting)

    def _replace_pooled_workers(self) -> None:
        """Each finishes what it is running. Actors keep their code, as objects do in one process."""
        for pool in list(self._job.pools.open.values()):
            pool.revoke_all()

    def _lend(self, question: _Question, lent: bool) -> None:
        lease = question.requester.lease
        if lease is None or (not lease.slots and lease.kind != "batch"):
            return
        question.lent = lent
        self._job.waiting_workers += 1 if lent else -1
        self._loans.mark([lease.id], question, lent)
        self._stirred |= dict.fromkeys(self._task_crews.values())
