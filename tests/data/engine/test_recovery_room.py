"""A machine is lost under a gang that reads materialized rows once, while the disks are nearly full."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from drumline.data.scheduler import room_watch
from drumline.data.scheduler.spent import SpentInputs
from drumline.data.scheduler.stage import Needs, Site, Span
from drumline.protocol.store_messages import NodeRoom
from tests.data.engine.test_scheduler import World

NODES, SCANS, BUCKETS, SHARES = 8, 800, 64, 8
TASKS = BUCKETS * SHARES


class Night(World):
    def __init__(self):
        super().__init__(NODES, 4)
        self.maps, sites = self.stage("maps", [Needs()] * SCANS), [Site() for _ in range(BUCKETS)]
        self.split = self.stage(
            "split", [Needs([self.maps], site=sites[at // SHARES]) for at in range(TASKS)]
        )
        self.split.is_lazy = True
        spans = [[Span(self.split, range(at * SHARES, (at + 1) * SHARES))] for at in range(BUCKETS)]
        reading = [Needs([self.split], (), sites[at // SHARES], spans[at // SHARES]) for at in range(TASKS)]
        self.segments = self.stage("segments", reading)
        self.kept = self.stage("kept", [Needs((), [(self.segments, at)]) for at in range(TASKS)])
        self.rows = self.stage("rows", [Needs((), [(self.kept, at)]) for at in range(TASKS)])
        self.spent, self.rows.is_urgent = SpentInputs(self.kept, {self.segments}), True
        for stage in self.maps, self.segments, self.kept:
            self.make(stage, range(len(stage.needs)))
        self.make(self.rows, [0])
        self.maps.is_spare = self.segments.is_spare = True
        self.lost = Counter(stage.name for stage, _ in self.scheduler.held_by("n0"))
        self.scheduler.node_lost("n0")
        self.runs.clear()

    def make(self, stage, tasks, after_each_turn=lambda: None):
        self.scheduler.demand("reader", stage, tasks)
        while True:
            self.spent.note_changed(list(range(TASKS)))
            for source in [source for task in range(TASKS) for source in self.spent.after(task)]:
                self.scheduler.release_unless_needed(source)
            after_each_turn()
            self.decide()
            if not self.running:
                break
            for executor in list(self.running):
                self.finish(executor)
        assert stage.missing.isdisjoint(tasks)

    def read(self, after_each_turn=lambda: None):
        for window in range(16):
            self.make(self.rows, range(window, TASKS, 16), after_each_turn)


def test_a_full_disk_keeps_what_the_recovery_will_read():
    night = Night()
    night.read(lambda: night.scheduler.give_up(["n1"]))
    redone = Counter(name for name, _ in night.runs)
    assert redone["maps"] == night.lost["maps"]
    assert redone["split"] <= 1.5 * night.lost["kept"]
    assert "n1" not in night.maps.holders, "they may go once the recovery is over"


def test_nodes_that_have_their_fill_of_rows_share_the_recovery():
    night = Night()
    night.scheduler.confine(night.rows, {f"n{at}": 10**6 * (at > 4) for at in range(1, NODES)}, True)
    night.read()
    assert max(Counter(night.maps.holders).values()) <= 1.05 * SCANS / (NODES - 1)
    assert night.rows.holders.count("n1") <= 1


def test_the_second_pass_of_a_recovery_goes_too():
    night = Night()
    night.read()
    assert not any(night.split.holders)


def leave_free(night, sizes):
    for node, size in sizes.items():
        night.scheduler.room.note_measure(node, NodeRoom(size, 0, size))
    night.scheduler.room.is_fresh = True


def test_nearly_full_nodes_leave_the_recovery_to_others():
    night = Night()
    before = night.scheduler.held_by("n1")
    night.read(lambda: leave_free(night, {"n1": 1}))
    assert night.scheduler.held_by("n1") == before


def test_all_nodes_with_room_share_the_recovery_though_one_has_far_more():
    night = Night()
    night.read(lambda: leave_free(night, {f"n{at}": 100 for at in range(2, NODES)} | {"n1": 10**6}))
    assert max(Counter(night.maps.holders).values()) <= 1.05 * SCANS / (NODES - 1)


def test_a_recovery_keeps_its_inputs_while_any_node_has_room_for_a_task():
    night = Night()
    night.read(lambda: leave_free(night, {f"n{at}": 10**6 if at == 1 else 1 for at in range(NODES)}))
    assert not night.maps.missing and not night.maps.trim


def test_a_recovery_ends_though_all_nodes_are_nearly_full():
    night = Night()
    night.read(lambda: leave_free(night, {f"n{at}": 1 for at in range(NODES)}))


class RoomyStores:
    """Every node but n0 has room for all that it is sent."""

    def __init__(self, scheduler):
        self.scheduler = scheduler

    def takers(self):
        return ["n1", "n2"]

    async def move(self, stage, task, holder, node):
        self.scheduler.copied(node, stage, task, stage.outputs[task])
        self.scheduler.hand_over(holder, stage, task)
        await asyncio.sleep(0)


@pytest.mark.parametrize("has_second_copies", [False, True])
def test_a_full_node_keeps_the_scan_while_others_have_room_for_its_rows(has_second_copies, monkeypatch):
    monkeypatch.setattr(room_watch, "STILL_WAITING_S", 0.01)
    world = World(nodes=3, slots=1, width=12)
    scheduler, scan, rows = world.scheduler, world.scan, world.pairs
    scheduler.demand("gang", rows, range(12))
    world.settle()
    scan.is_spare = True
    for task in range(12) if has_second_copies else ():
        scheduler.copied("n0", rows, task, rows.outputs[task])

    def stored():
        return len(scheduler.held_by("n0")) + len(rows.seconds)

    async def ask_for_room_for_one_more(disk):
        session = SimpleNamespace(spawn=asyncio.create_task)
        nodes = room_watch.RoomWatch(session, scheduler, RoomyStores(scheduler), lambda: None)
        nodes.watch = lambda: None
        async with asyncio.timeout(10):
            while stored() >= disk:
                nodes.on_full("n0")
                await asyncio.sleep(0)

    asyncio.run(ask_for_room_for_one_more(disk=stored()))
    assert not scan.missing


def test_a_full_cluster_deletes_the_blocks_that_a_shuffle_has_read_and_no_others():
    world = World(nodes=1, slots=1)
    world.scheduler.demand("query", world.pairs, range(16))
    world.settle()
    world.scheduler.demand("query", world.partial, range(10))
    world.settle()
    world.pairs.is_passing = True
    world.scheduler.give_up(["n0"])
    assert world.pairs.missing == set(range(10))
