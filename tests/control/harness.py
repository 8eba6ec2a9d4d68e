"""Drives the controller's state machine by hand, with nodes that obey at once."""

import itertools
from collections import defaultdict, deque

from msgspec.structs import replace

from drumline.control.machine.controller import TICK_S, Controller
from drumline.control.machine.effects import (
    Answered,
    Disconnected,
    Notify,
    Order,
    Post,
    Received,
    Refuse,
    Reply,
    RequestId,
    TimePassed,
    Write,
    Written,
)
from drumline.protocol import control_messages as messages
from drumline.protocol import types
from drumline.protocol.node_messages import Assign, DropCopies, PruneArtifacts
from drumline.protocol.status_messages import GetStatus
from drumline.protocol.types import Artifact, Caller, NodeInfo
from drumline.system.linux import signal_reach

_PROGRAMS = itertools.count(1)  # No two clusters draw the same.


class FakeNode:
    def __init__(self, info):
        self.info, self.peer = info, None
        self.leases, self.drivers, self.copies = [], [], {}
        self.cluster, self.term, self.is_silent = None, 0, False
        self.is_full, self.is_slow, self.orders = False, False, []  # A slow one's wait for `Bench.catch_up`.
        self.is_stalled, self.assignments = False, []  # It is heard, and those wait for `Bench.obey`.
        self.witness, self.term_id = None, ""
        self.versions, self.processor = {}, messages.Processor()
        self.ailments, self.copied_bytes = messages.Ailments(), {}
        self.has_checked = True
        self.pid = 0  # With one, it is on the leader's host.


class Answer:
    def __init__(self):
        self.effect = None

    @property
    def done(self):
        return self.effect is not None

    def result(self):
        assert self.done, "the controller has not answered"
        if isinstance(self.effect, Refuse):
            raise self.effect.error
        return self.effect.value


class Program:
    def __init__(self, bench, name, caller=None):
        self.bench, self.peer = bench, next(bench.numbers)
        self.caller = caller or self.call(messages.OpenJob(name, name, {}))
        self.call(messages.Attach(self.caller, True))
        self._runs = itertools.count()

    def reconnect(self):
        self.peer = next(self.bench.numbers)
        return self.send(messages.Attach(self.caller, True))

    def send(self, request):
        return self.bench.send(request, self.peer)

    def call(self, request):
        return self.send(request).result()

    def want(self, count, pool="p", kind="batch", slots=1):
        self.call(messages.WantLeases(self.caller, pool, kind, slots, count))

    def pool(self, name="p"):
        return self.bench.pools.get((self.peer, name), messages.LeasesChanged(name, [], []))

    def give_back_revoked(self, pool="p"):
        for lease in self.pool(pool).leases:
            if lease.id in self.pool(pool).revoked:
                self.bench.end_lease(lease)

    def open_run(self, workers, name=None, resume=False, terms=None):
        return self.call(
            messages.OpenRun(self.caller, next(self._runs), name, workers, 1, terms or {}, resume)
        )

    def admit(self, run, after=-1, timeout_s=None, avoid=(), lent=False):
        return self.send(messages.AdmitGang(self.caller, run.id, after, timeout_s, list(avoid), lent=lent))

    def commit(self, run, step, generation=0, final=False, holders=None, **more):
        artifact = Artifact(run.id, generation, step, final, "root")
        holders = holders or [id for id, node in self.bench.nodes.items() if node.peer][:2]
        for id in holders:
            self.bench.nodes[id].copies[artifact] = None
        return self.send(messages.Commit(self.caller, artifact, holders, **more))


class Bench:
    def __init__(self, nodes=4, slots=2, hosts=None):
        self.numbers = itertools.count(1)
        self.records, self.term, self.revision = {}, 0, 0
        self.ticks = 0
        self.disk_is_stuck = False
        self.pools, self.notices = {}, defaultdict(list)
        self.posts = []
        self._answers, self._by_peer = {}, {}
        self._start()
        infos = (NodeInfo(f"n{i}", 0, "", "", f"h{i % (hosts or 1)}", slots, 0) for i in range(nodes))
        self.nodes = {info.id: FakeNode(info) for info in infos}
        for id in self.nodes:
            self.register(id)

    def program(self):
        return Program(self, f"program{next(self.numbers)}")

    def submit(self, arguments=(), series="", **options):
        artifact, holders = Artifact(f"zip{next(_PROGRAMS)}", 0, 0, True, "zip"), list(self.nodes)[:2]
        for id in holders:
            self.nodes[id].copies[artifact] = None
        return self.send(
            messages.Submit(
                types.Program(artifact, "night.py", list(arguments), "", series=series), holders, **options
            )
        )

    def submitted(self, **options):
        id = self.submit(**options).result()
        [job] = [job for job in self.status().jobs if job.id == id]
        return Program(self, id, Caller(id, job.attempt))

    def restart_controller(self, records=None, reporting=None, restarts=frozenset()):
        self.records = dict(self.records if records is None else records)
        self._start(restarts)
        for node in self.nodes.values():
            node.peer = None
        for id in self.nodes if reporting is None else reporting:
            self.register(id)

    def register(self, id):
        node = self.nodes[id]
        peer = next(self.numbers)
        self._by_peer[peer] = node
        leader = self.send(messages.FindLeader(), peer).result()
        node.cluster = node.cluster or leader.cluster
        copies = [messages.HeldCopy(*copy, node.has_checked) for copy in node.copies.items()]
        drivers = [order.caller for order in node.drivers]
        report = messages.Register(
            node.info, 0, "", node.versions, node.cluster, node.term, node.leases, drivers, copies
        )
        report.processor, report.witness, report.term_id = node.processor, node.witness, node.term_id
        report.ailments, report.pid, report.reach = node.ailments, node.pid, signal_reach() * bool(node.pid)
        if isinstance((answer := self.send(report, peer)).effect, Reply):
            node.info, node.peer = replace(node.info, incarnation=answer.result()), peer
            node.term, node.term_id = leader.term, leader.term_id
        return answer

    def kill(self, id):
        node = self.nodes[id]
        peer, node.peer, node.leases, node.drivers = node.peer, None, [], []
        node.info = replace(node.info, incarnation=0)
        self.feed(Disconnected(peer))

    def catch_up(self, id):
        node = self.nodes[id]
        orders, node.orders = node.orders, []
        for order in orders:
            node.copies[order.artifact] = order.revision
            self.feed(Answered(node.peer, order, True))

    def obey(self, node, count=None, succeeds=True):
        """A stalled node takes its first assignments, or all and any more."""
        taken, node.is_stalled = node.assignments[:count], bool(count) or not succeeds
        del node.assignments[:count]
        for effect in taken:
            if succeeds:
                node.leases = effect.request.leases
            if isinstance(effect, Order):
                self.feed(Answered(effect.peer, effect.request, succeeds))

    def end_lease(self, lease):
        self.send(messages.LeaseEnded(lease.id), self.nodes[lease.node].peer)

    def wait(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.ticks += 1
            self.feed(TimePassed(TICK_S))
            for node in self.nodes.values() if self.ticks % 5 == 0 else ():
                if node.peer and not node.is_silent:
                    beat = messages.Heartbeat(0, 0, ailments=node.ailments, copied_bytes=node.copied_bytes)
                    self.feed(Received(RequestId(node.peer, 0), beat))

    def status(self):
        return self.send(GetStatus()).result()

    def send(self, request, peer=0):
        call = RequestId(peer, next(self.numbers))
        answer = self._answers[call] = Answer()
        self.feed(Received(call, request))
        return answer

    def feed(self, event):
        events = deque([event])
        while events:
            for effect in self.machine.handle(events.popleft()):
                events += self._perform(effect)

    def unstick_disk(self):
        self.disk_is_stuck = False
        for event in self._perform(self._stuck_write):
            self.feed(event)

    def _start(self, restarts=frozenset()):
        self.term += 1
        self.machine = Controller(
            self.term,
            self.revision,
            self.records,
            True,
            f"{self.term}nonce{next(self.numbers)}",
            lambda: self.ticks * TICK_S,
            restarts,
        )
        self.feed(TimePassed(0))

    def _perform(self, effect):
        match effect:
            case Write() if self.disk_is_stuck:
                self._stuck_write = effect
            case Write(changes):
                for key, value in changes.items():
                    self.records[key] = value
                    if value is None:
                        del self.records[key]
                self.revision += 1
                return [Written(self.revision)]
            case Reply(call) | Refuse(call) if call.id:
                self._answers.pop(call).effect = effect
            case Order(peer, Assign()) | Notify(peer, Assign()) if self._by_peer[peer].is_stalled:
                self._by_peer[peer].assignments.append(effect)
            case Order(peer, Assign() as order):
                self._perform(Notify(peer, order))
                return [] if self._by_peer[peer].is_silent else [Answered(peer, order, True)]
            case Order(peer, order) if self._by_peer[peer].is_slow:
                self._by_peer[peer].orders.append(order)
            case Order(peer, order) if self._by_peer[peer].is_full:
                return [Answered(peer, order, False)]
            case Order(peer, order):
                self._by_peer[peer].copies[order.artifact] = order.revision
                return [Answered(peer, order, True)]
            case Post():
                self.posts.append(effect)
            case Notify(peer, Assign() as order):
                self._by_peer[peer].leases, self._by_peer[peer].drivers = order.leases, order.drivers
            case Notify(peer, PruneArtifacts() as order):
                for artifact in order.select(copies := self._by_peer[peer].copies):
                    del copies[artifact]
            case Notify(peer, DropCopies(_, artifacts) as order):
                copies = self._by_peer[peer].copies
                for artifact in [each for each in artifacts if copies.get(each, 0) is None]:
                    del copies[artifact]
                self.notices[peer].append(order)
            case Notify(peer, messages.LeasesChanged() as notice):
                self.pools[peer, notice.pool] = notice
            case Notify(peer, notice):
                self.notices[peer].append(notice)
        return []
