"""The production controller on a simulated disk, and the clients' way of finding it."""

from drumline.control.machine.controller import MAX_TICK_S, Controller
from drumline.control.machine.effects import (
    Answered,
    Disconnected,
    EndProcesses,
    HangUp,
    Notify,
    Order,
    Received,
    Refuse,
    Reply,
    RequestId,
    TimePassed,
    Write,
    Written,
)
from drumline.protocol.control_messages import FindLeader, NotLeaderError, Submit
from drumline.protocol.node_messages import Assign
from tests.simulation.world import Link, Process

SUCCESSOR_SEARCH_S = 0.8


class Disk:
    """The records, whether SQLite's or etcd's."""

    def __init__(self, records=(), term=0, revision=0):
        self.records, self.term, self.revision = dict(records), term, revision

    def copy(self):
        return Disk(self.records, self.term, self.revision)


class Leader(Process):
    """One term of one controller. It goes on serving after it is replaced, until a write fails."""

    def __init__(self, cluster):
        super().__init__(cluster.world)
        self.cluster, self.disk = cluster, cluster.disk
        self.disk.term += 1
        self.term = self.disk.term
        nonce = f"{next(self.world.numbers):06}"
        stored = self.term, self.disk.revision, self.disk.records
        self.machine = Controller(*stored, cluster.lone, nonce, lambda: self.world.now, cluster.restarts)
        self._by_peer = {}
        self._tick(self.world.now)

    def on_message(self, link, message):
        self._by_peer[link.peer] = link
        self._feed(message)

    def on_closed(self, link):
        if self._by_peer.pop(link.peer, None):
            self._feed(Disconnected(link.peer))

    def _tick(self, last):
        self._feed(TimePassed(self.world.now - last))
        self.after(MAX_TICK_S, self._tick, self.world.now)

    def _feed(self, event):
        effects = self.machine.handle(event)
        if (
            self.world.trace
            and "Heartbeat" not in (text := repr(event))
            and (effects or "Ticked" not in text)
        ):
            self.world.log(f"term {self.term}:", text, *(f"\n{'':12}-> {effect}" for effect in effects))
        for effect in effects:
            kind = type(effect)
            if kind is Write:
                self.after(self.world.latency(), self._write, effect.changes)
            elif kind is EndProcesses:  # As if the node were out of reach, so that its workers wake.
                continue
            elif link := self._by_peer.get(effect.call.peer if kind in (Reply, Refuse) else effect.peer):
                if kind is HangUp:
                    link.cut()
                else:
                    self.cluster.checkers.on_effect(self, link.client, effect)
                    link.send(link.client, effect)

    def _write(self, changes):
        if self.disk.term != self.term:
            return self.kill()
        for key, value in changes.items():
            self.cluster.checkers.on_record(key, value)
            if value is None:
                self.disk.records.pop(key, None)
            else:
                self.disk.records[key] = value
        self.disk.revision += 1
        self.after(self.world.latency(), self._feed, Written(self.disk.revision))


class Client(Process):
    """Behaves as `LeaderLink` does. Its tasks are generators that yield a request, or seconds to sleep."""

    repeats = ()  # The types of request that it sometimes sends again, late.

    def __init__(self, cluster):
        super().__init__(cluster.world)
        self.cluster = cluster
        self.link = None
        self.greeted = False
        self._calls = {}  # Each has its request, its task, and whether it belongs to one connection.
        self.after(self.world.latency(), self._watch)

    def start(self, task, once=False):
        self._step(task, once, None)

    def notify(self, request):
        if self.link:
            self.link.send(self.link.server, Received(RequestId(self.link.peer, 0), request))

    def on_message(self, link, effect):
        if link is not self.link:
            return
        kind = type(effect)
        if kind is Notify:
            self.obey(effect.request)
        elif kind is Order and type(effect.request) is Assign:
            self._carry_out(link, effect.request)
        elif kind is Order:  # These wait for the disk, and so may be overtaken.
            self.after(self.world.latency(), self._carry_out, link, effect.request)
        elif kind is Refuse and isinstance(effect.error, NotLeaderError):
            link.cut()
        elif call := self._calls.pop(effect.call.id, None):
            request, task, once = call
            # A refused `Submit` is followed by one with a new key, so its repeat would be a second job.
            may_repeat = type(request) in self.repeats and (kind is Reply or type(request) is not Submit)
            if may_repeat and self.world.random.random() < 0.1:
                self.after(self.world.random.random(), self.notify, request)
            self._step(task, once, effect.value if kind is Reply else effect.error)

    def on_closed(self, link):
        if link is self.link:
            self.link, self.greeted = None, False
            self._calls = {id: call for id, call in self._calls.items() if not call[2]}
            self.after(0.1, self._search)

    def _carry_out(self, link, order):
        if link is self.link:
            link.send(link.server, Answered(link.peer, order, self.obey(order)))

    def _watch(self):
        self._search()
        self.after(SUCCESSOR_SEARCH_S, self._watch)

    def _search(self):
        term = self.link.server.term if self.link else 0
        if leaders := [leader for leader in self.cluster.leaders if leader.running and leader.term > term]:
            if old := self.link:
                old.cut()
                self.on_closed(old)
            self.link = Link(self, self.world.random.choice(leaders))
            self.start(self._introduce(), once=True)

    def _introduce(self):
        yield from self.greet((yield FindLeader()))
        self.greeted = True
        for id, (request, _, once) in self._calls.items():
            if not once:
                self._send(id, request)

    def _send(self, id, request):
        self.cluster.checkers.on_request(id, request)
        self.link.send(self.link.server, Received(RequestId(self.link.peer, id), request))

    def _step(self, task, once, outcome):
        try:
            wish = task.throw(outcome) if isinstance(outcome, Exception) else task.send(outcome)
        except StopIteration:
            return
        if isinstance(wish, float):
            return self.after(wish, self._step, task, once, None)
        id = next(self.world.numbers)
        self._calls[id] = wish, task, once
        if once or self.greeted:
            self._send(id, wish)
