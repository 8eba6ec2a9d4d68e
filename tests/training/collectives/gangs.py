"""Gangs of threads on real sockets, with or without relays."""

import os
import queue
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from unittest import mock

import numpy as np
from msgspec.structs import replace

import drumline as dl
from drumline.training.collectives import _atomics
from drumline.training.collectives.group import CollectiveGroup, Listener, Peer
from drumline.training.collectives.relay import board, districts
from drumline.training.collectives.relay.layout import RelayPeer, first_layout, teams_of
from drumline.training.collectives.relay.loop import Relay
from drumline.training.collectives.relay.reports import RelayProgress
from tests.support.waiting import wait_for

GENERATION = 3


def vector(rank, count, dtype):
    return (np.random.default_rng([rank, count]).normal(size=count) * 1000).astype(dtype)


def added_in_order(vectors):
    """The order of release 0.2.0, on which the bits of its saved runs depend."""
    surplus = len(vectors) - 2 ** (len(vectors).bit_length() - 1)
    level = [vectors[2 * i] + vectors[2 * i + 1] for i in range(surplus)] + vectors[2 * surplus :]
    while len(level) > 1:
        level = [lower + upper for lower, upper in zip(level[::2], level[1::2], strict=True)]
    return level[0]


def run(size, fn, nodes=None, spans_hosts=False):
    """Return each rank's value or error. A rank's links close when it ends."""
    if spans_hosts:
        with RelayedGang(nodes or range(size)) as gang:
            return gang.run(fn)
    key = os.urandom(16)
    listeners = [Listener(key, "127.0.0.1", None, b"token") for _ in range(size)]
    peers = [
        Peer(each.address, f"n{nodes[rank] if nodes else rank}", "host")
        for rank, each in enumerate(listeners)
    ]

    def member(rank):
        group = CollectiveGroup(listeners[rank], rank, peers, GENERATION)
        try:
            return fn(group)
        except dl.Error as error:
            return error
        finally:
            group.close()

    with ThreadPoolExecutor(size) as pool:
        return list(pool.map(member, range(size)))


class RelayedGang:
    """Plays the driver for relays that are threads. `nodes` has each rank's node, and each node is a host."""

    def __init__(self, nodes, has_districts=False):
        self.peers = [Peer("127.0.0.1:0", f"n{node}", f"n{node}") for node in nodes]
        self.relays, self.progress, self.reports = {}, {}, []
        self._key, self._orders, self._threads = os.urandom(16), {}, {}
        self._is_over = threading.Event()
        listeners = [self._listener() for _ in teams_of(self.peers)]
        with mock.patch.object(districts, "HOP_MESSAGES", -99 if has_districts else districts.HOP_MESSAGES):
            self.layout = first_layout(self.peers, [each.address for each in listeners])
        assert self.layout.district_count > has_districts
        self._next_id = len(listeners)
        for id, listener in enumerate(listeners):
            self._start_relay(id, listener)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for id in list(self._orders):
            self.kill(id)
        for relay in self.relays.values():  # Members that still wait get a result that they refuse.
            _atomics.store(relay.team.board._memory, board._DELIVERED, 2**62, True)
        # A real relay's and member's files close with its process. Here they would add up to thousands.
        self._is_over.set()
        for relay in self.relays.values():
            relay._wires._dialler.shutdown()
            os.close(relay._wires._dial_bell)
            relay.poller.epoll.close()
            relay.team.board.close()
            os.close(relay.team.pieces_fd)
        self.relays.clear()

    def run(self, fn):
        return [each.result(120) for each in self.start(fn)]

    def start(self, fn, relays=None):
        """Start the members of these relays, by default of the first copies. Returns futures, by rank."""

        def member(future, rank, address):
            group = None
            try:
                group = CollectiveGroup(self._listener(), rank, self.peers, GENERATION, address)
                future.set_result(fn(group))
            except BaseException as error:
                future.set_exception(error)
            if self._is_over.wait() and group:
                group.close()

        futures = {}
        for peer in (self.layout.relays[id] for id in relays or range(len(self.layout.teams))):
            for rank in self.layout.teams[peer.team]:
                futures[rank] = Future()
                threading.Thread(target=member, args=(futures[rank], rank, peer.address), daemon=True).start()
        return [futures[rank] for rank in sorted(futures)]

    def add_relay(self, team, standing="counts", post=None):
        id, listener = self._next_id, self._listener()
        self._next_id += 1
        hubs = [holders + [id] * (each == post) for each, holders in enumerate(self.layout.hubs)]
        self.change(relays=self.layout.relays | {id: RelayPeer(listener.address, team, standing)}, hubs=hubs)
        self._start_relay(id, listener)
        self.await_links()
        return id

    def set_standing(self, id, standing):
        self.change(relays=self.layout.relays | {id: replace(self.layout.relays[id], standing=standing)})

    def drop(self, id):
        relays = {each: peer for each, peer in self.layout.relays.items() if each != id}
        self.change(
            relays=relays, hubs=[[each for each in holders if each != id] for holders in self.layout.hubs]
        )

    def change(self, **changes):
        self.layout = layout = replace(self.layout, version=self.layout.version + 1, **changes)
        for id in layout.relays.keys() & self._orders.keys():
            self.order(id, lambda relay: relay.use(layout))

    def order(self, id, action):
        """The relay's own thread calls `action(relay)`."""
        orders, bell = self._orders[id]
        orders.put(action)
        os.eventfd_write(bell, 1)

    def kill(self, id):
        self.order(id, None)
        self._threads[id].join()
        os.close(self._orders.pop(id)[1])

    def await_links(self):
        ids, version = self.layout.relays, self.layout.version
        wait_for(
            lambda: all(id in self.progress and self.progress[id].version == version for id in ids), "links"
        )

    def await_report(self, kind):
        return wait_for(lambda: next((each for _, each in self.reports if type(each) is kind), None), kind)

    def _listener(self):
        return Listener(self._key, "127.0.0.1", None, b"token")

    def _start_relay(self, id, listener):
        def tell(report):
            if isinstance(report, RelayProgress):
                self.progress[id] = report
            else:
                self.reports.append((id, report))

        def serve():
            while True:
                relay.run_once()
                while not orders.empty():
                    if (action := orders.get()) is None:
                        return relay.close()
                    action(relay)
                    os.eventfd_write(bell, 1)

        relay = self.relays[id] = Relay(id, self.layout, listener, GENERATION, tell)
        orders, bell = self._orders[id] = queue.SimpleQueue(), os.eventfd(0)
        relay.poller.add(bell, lambda: os.eventfd_read(bell))
        self._threads[id] = threading.Thread(target=serve, daemon=True)
        self._threads[id].start()
