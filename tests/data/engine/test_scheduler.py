"""The scheduler alone, on a simulated clock."""

import itertools
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from drumline.data.operators.work import Output, Part
from drumline.data.scheduler import attempts, effects
from drumline.data.scheduler import scheduler as s
from drumline.data.scheduler.capacity import spared_for_gangs
from drumline.data.scheduler.stage import Needs, Stage
from drumline.data.scheduler.stragglers import OVERDUE_S
from drumline.errors import DataLostError, WorkerCrashedError


def output(digest="same"):
    return Output((Part(1, 8, digest, b""),))


class World:
    """Two shuffles and a broadcast, like a preprocessing job's."""

    def __init__(self, nodes=4, slots=2, width=16):
        self.scheduler, self.now = s.Scheduler(), 1.0
        self.scheduler.slots = nodes * slots
        self.scan = self.stage("scan", [Needs()] * width)
        self.pairs = self.stage("map_batches(pairs)", [Needs([self.scan])] * width)
        self.partial = self.stage("partial", [Needs((), [(self.pairs, i)]) for i in range(width)])
        self.side = self.stage("side", [Needs([self.partial])], is_broadcast=True)
        self.last = self.stage("last", [Needs([self.side], [(self.pairs, i)]) for i in range(width)])
        self.names, self.node_of, self.running = itertools.count(), {}, {}
        self.runs, self.errors, self.batch_sizes = [], [], {}
        for node in range(nodes * slots):
            self.hire(f"n{node % nodes}")

    def stage(self, name, needs, **options):
        self.scheduler.open(stage := Stage(name, name, needs, **options))
        return stage

    def hire(self, node):
        self.node_of[name := f"e{next(self.names)}"] = node
        self.scheduler.executor_started(name, node, self.now)

    def decide(self):
        batches = Counter()
        for effect in self.scheduler.decide(self.now):
            match effect:
                case effects.RunTask(executor, stage, task):
                    needs = stage.needs[task]
                    # Only a large cluster's executors get several tasks in one call.
                    assert executor not in self.running or (batches[executor] and len(self.node_of) >= 64)
                    self.batch_sizes[executor] = batches[executor] = batches[executor] + 1
                    assert not any(list(span.missing()) for span in needs.all_spans())
                    assert all(source.holders[at] for source, at in needs.tasks)
                    assert self.running.setdefault(executor, (stage, task))[0] is stage
                    self.runs.append((stage.name, task))
                case effects.Stop(executor):
                    self.running.pop(executor, None)
                    del self.node_of[executor]
                case effects.Failed(_, error):
                    self.errors.append(error)

    def finish(self, executor, made=None):
        del self.running[executor]
        for _ in range(self.batch_sizes[executor]):
            self.scheduler.finished(executor, made or output(), self.now)

    def settle(self, made=None):
        self.decide()
        while self.running:
            self.now += 0.01
            for executor in list(self.running):
                self.finish(executor, made)
            self.decide()


def test_only_what_is_demanded_is_made_and_in_its_order():
    world = World(nodes=1, slots=1)
    world.scheduler.demand("feed", world.last, [5, 2, 9])
    world.settle()
    assert [task for name, task in world.runs if name == "last"] == [5, 2, 9]
    assert set(Counter(world.runs).values()) == {1}


def test_a_lost_node_costs_its_own_share_once():
    world = World()
    world.scheduler.demand("feed", world.last, range(16))
    world.settle()
    lost = {(stage.name, task) for stage, task in world.scheduler.held_by(world.side.holders[0])}
    world.runs.clear()
    world.scheduler.node_lost(world.side.holders[0])
    world.settle()
    assert not world.last.missing
    assert len(set(world.runs)) == len(world.runs)
    assert set(world.runs) <= lost
    assert Counter(name for name, _ in world.runs)["scan"] == 4
    assert not any(name in ("side", "partial") for name, _ in world.runs), "copies of the side survive"


def test_idle_executors_stay_for_tasks_that_wait_for_a_shuffle():
    world = World(width=3)
    world.scheduler.demand("query", world.pairs, range(3))
    world.decide()
    world.now += 2 * s.IDLE_S
    world.scheduler.tick(world.now)
    world.decide()
    assert len(world.node_of) == world.scheduler.executors_wanted == 3 + 3


def world_with_second_copies():
    world = World()
    world.scheduler.demand("feed", world.last, range(16))
    world.settle()
    for task, holder in enumerate(world.last.holders):
        world.scheduler.copied(f"n{(int(holder[1]) + 1) % 4}", world.last, task, output())
    world.runs.clear()
    return world


@pytest.mark.parametrize("lost", [["n0"], ["n0", "n2"], ["n0", "n1"], ["n1", "n0"]])
def test_only_outputs_that_lost_both_copies_are_made_again(lost):
    world = world_with_second_copies()
    gone = {task for task in range(16) if {world.last.holders[task], world.last.seconds[task]} <= set(lost)}
    for node in lost:
        world.scheduler.node_lost(node)
    world.settle()
    assert {task for name, task in world.runs if name == "last"} == gone
    assert bool(world.runs) == ("n1" in lost)
    assert not {None, *lost} & {*world.last.holders, *world.last.seconds.values()}


def test_a_release_deletes_both_copies_and_one_that_comes_late():
    world = world_with_second_copies()
    nodes = [world.last.holders[3], world.last.seconds[3], "late"]
    world.scheduler.withdraw("feed")
    world.scheduler.release(world.last, 3)
    world.scheduler.copied("late", world.last, 3, output())
    assert [
        each.node for each in world.scheduler.decide(world.now) if isinstance(each, effects.Discard)
    ] == nodes
    assert 3 not in world.last.seconds


def test_a_different_output_fails_the_demand_and_names_the_stage():
    world = World()
    world.scheduler.demand("query", world.pairs, range(16))
    world.settle()
    world.scheduler.outputs_lost(world.pairs.holders[3], [(world.pairs, 3)])
    world.settle(output("other"))
    [error] = world.errors
    assert isinstance(error, DataLostError)
    assert "map_batches(pairs)" in str(error) and "maintain_order" in str(error)
    assert 3 in world.pairs.missing


def test_an_offered_output_must_match_its_record():
    world = World()
    world.scan.record(0, output())
    world.scheduler.found("n1", world.scan, 0, output("other"))
    assert world.scan.holders[0] is None
    world.scheduler.found("n2", world.scan, 0, output())
    assert world.scan.holders[0] == "n2"


@pytest.mark.parametrize("crash", [None, "killed"])
def test_only_crashes_are_counted(crash):
    world = World(nodes=1, slots=1)
    world.scheduler.demand("query", world.scan, [0])
    for _ in range(3 * attempts.MAX_CRASHES):
        world.decide()
        for executor in list(world.running):
            world.scheduler.executor_gone(executor, crash)
            world.hire("n0")
    assert (
        len(world.runs) >= 3 * attempts.MAX_CRASHES
        if crash is None
        else len(world.runs) == attempts.MAX_CRASHES
    )
    assert [type(error) for error in world.errors] == ([WorkerCrashedError] if crash else [])


def test_a_straggler_is_raced_on_another_node_and_then_stopped():
    world = World(nodes=2, slots=2, width=4)
    world.scheduler.demand("query", world.scan, range(4))
    world.decide()
    slow, *others = world.running
    world.now += OVERDUE_S / 5
    for executor in others:
        world.finish(executor)
    world.now += OVERDUE_S * 0.9
    world.scheduler.tick(world.now)
    world.decide()
    [second] = world.running.keys() - {slow}
    assert world.running[second] == world.running[slow]
    assert world.node_of[second] != world.node_of[slow]
    world.finish(second)
    for _ in range(2):
        world.now += 2 * s.NEEDLESS_S
        world.scheduler.tick(world.now)
        world.decide()
    assert not world.scan.missing and not world.running


@pytest.mark.parametrize("is_stopped_first", [True, False])
def test_what_a_stopped_attempt_may_have_stored_is_deleted(is_stopped_first):
    world = World(nodes=2, slots=2, width=4)
    scheduler = world.scheduler
    scheduler.demand("query", world.scan, range(4))
    world.decide()
    slow, *others = world.running
    world.now += OVERDUE_S / 5
    for executor in others:
        world.finish(executor)
    scheduler.tick(now := world.now + OVERDUE_S * 0.9)
    world.now = now
    world.decide()
    [second], task = world.running.keys() - {slow}, world.running[slow][1]

    def discarded():
        return {each.node for each in scheduler.decide(now) if isinstance(each, effects.Discard)}

    if is_stopped_first:
        scheduler.stop_rivals(second, now)
    world.finish(second)
    scheduler.executor_gone(slow)
    assert discarded() == {world.node_of[slow]}
    scheduler.withdraw("query")
    scheduler.release(world.scan, task)  # The attempt may have gone on until then.
    assert discarded() == {world.node_of[slow], world.node_of[second]}


@pytest.mark.parametrize("seed", range(150))
def test_any_faults_end_with_the_demand_met_and_no_slot_held(seed):
    chance, world = random.Random(seed), World(width=12)
    scheduler, wanted = world.scheduler, []
    for _ in range(400):
        world.now += chance.random() / 5
        executor = chance.choice(list(world.node_of) or [None])
        match chance.choice(["finish"] * 12 + ["hire"] * 3 + list("dlugrtx")):
            case "finish" if world.running:
                world.finish(chance.choice(list(world.running)))
            case "hire" if len(world.node_of) < scheduler.executors_wanted:
                world.hire(f"n{chance.randrange(4)}")
            case "d":
                scheduler.demand("feed", world.last, wanted := chance.sample(range(12), chance.randrange(13)))
            case "l" if chance.random() < 0.3:
                scheduler.node_lost(f"n{chance.randrange(4)}")
            case "u" if executor in world.running:
                del world.running[executor]
                scheduler.failed(executor, None, world.now)
            case "g" if executor:
                scheduler.executor_gone(executor)
            case "r" if executor:
                scheduler.executor_revoked(executor)
            case "t":
                scheduler.tick(world.now)
            case "x":
                scheduler.release(world.last, chance.randrange(12))
        world.decide()
    for _ in range(20):
        while len(world.node_of) < scheduler.executors_wanted:
            world.hire("n0")
        world.settle()
    assert not world.errors
    assert world.last.missing.isdisjoint(wanted)
    scheduler.tick(world.now + 2 * s.IDLE_S)
    world.decide()
    assert scheduler.executors_wanted == 0 and not world.node_of


def time_to_finish(seconds_on, width=128):
    """All stages, on a clock that follows each node's time for a task."""
    world, due = World(nodes=len(seconds_on), width=width), {}
    world.scheduler.demand("query", world.last, range(width))
    while world.last.missing:
        world.now += 0.01
        for executor, task in list(world.running.items()):
            if due.setdefault((executor, task), world.now + seconds_on[world.node_of[executor]]) <= world.now:
                world.finish(executor)
        world.scheduler.tick(world.now)
        for node in seconds_on:
            while list(world.node_of.values()).count(node) < 2:
                world.hire(node)
        world.decide()
    return world.now - 1, len(world.runs)


@pytest.mark.parametrize("slow_s", [0.3, 0.9, 5, 1000])
def test_a_slow_node_costs_no_more_than_doing_without_it(slow_s):
    healthy = dict.fromkeys(["n0", "n1", "n2"], 0.1)
    without, runs = time_to_finish(healthy)
    assert runs == 4 * 128 + 1, "nothing runs twice among equals"
    assert time_to_finish(healthy | {"n3": slow_s})[0] <= 1.05 * without


def test_an_overdue_task_is_raced_before_less_urgent_ones_start():
    world = World(nodes=2, slots=1, width=1000)
    world.scheduler.demand("feed", world.scan, range(1000))
    world.decide()
    _, other = world.running
    for _ in range(15):
        world.now += OVERDUE_S / 10
        world.finish(other)
        world.scheduler.tick(world.now)
        world.decide()
    assert 0 not in world.scan.missing and len(world.scan.missing) > 900


def test_a_confined_stage_waits_for_a_node_with_room_but_not_for_ever():
    world = World(nodes=1, slots=1)
    world.scheduler.slots, limits = 4, {"n0": 2 * 8, "n1": 3 * 8, "n2": 99}
    world.scheduler.demand("gang", world.scan, range(8))
    world.scheduler.confine(world.scan, limits, is_awaited=False)

    def idle_for(seconds):
        for _ in range(seconds):
            world.now += 1
            world.scheduler.tick(world.now)
            world.settle()
        return Counter(filter(None, world.scan.holders))

    assert idle_for(60) == {"n0": 2}
    assert world.scheduler.executors_wanted > 1
    world.hire("n1")
    assert idle_for(60) == {"n0": 2, "n1": 3}
    world.scheduler.confine(world.scan, limits, is_awaited=True)  # And no slot ever comes free on n2.
    assert idle_for(10).total() == 8


def test_a_confined_stage_holds_up_no_other_demand():
    world = World(nodes=1, slots=1)
    world.scheduler.demand("gang", world.scan, range(8))
    world.scheduler.confine(world.scan, {"n0": 8, "n1": 99}, is_awaited=False)
    world.settle()
    world.scheduler.demand("query", other := world.stage("other", [Needs()] * 3), range(3))
    world.settle()
    assert not other.missing


@pytest.mark.parametrize(("evenly", "most"), [(False, 60), (True, 28)])
def test_rows_that_are_read_again_lie_evenly_however_the_slots_do(evenly, most):
    world = World(nodes=4, slots=1, width=100)
    for _ in range(4):
        world.hire("n0")
    world.scheduler.slots = 8
    world.scheduler.demand("gang", world.scan, range(100))
    world.scheduler.even_out(world.scan, evenly)
    world.settle()
    assert not world.scan.missing
    assert most <= max(Counter(world.scan.holders).values()) <= most * 1.1


@pytest.mark.parametrize(
    ("gang", "room", "hosts", "is_awaited", "is_spared"),
    [
        pytest.param({"n0"}, 2**40, 4, False, True, id="others are idle"),
        pytest.param({"n0"}, 2**40, 4, True, False, id="the gang waits"),
        pytest.param({"n0"}, 1, 4, False, False, id="no room"),
        pytest.param({"n0"}, 2**40, 1, False, False, id="one host"),
        pytest.param({"n0", "n1"}, 2**40, 4, False, False, id="few others"),
    ],
)
def test_a_gangs_machines_make_its_rows_only_if_they_must(gang, room, hosts, is_awaited, is_spared):
    nodes = {f"n{i}": SimpleNamespace(host=i % hosts, store_capacity=room) for i in range(4)}
    world = World(nodes=4, slots=1, width=100)
    world.scheduler.demand("gang", world.scan, range(100))
    world.scheduler.even_out(world.scan, True)
    world.scheduler.confine(world.scan, {}, is_awaited)
    world.scheduler.spare(lambda _: spared_for_gangs(nodes, [gang], 1000))
    world.settle()
    assert not world.scan.missing and gang.isdisjoint(world.scan.holders) == is_spared


def test_even_shares_wait_for_no_node_that_is_slow_or_gone():
    world = World(nodes=4, slots=1, width=100)
    world.scheduler.demand("gang", world.scan, range(100))
    world.scheduler.even_out(world.scan, True)
    world.decide()
    world.scheduler.node_lost("n3")
    world.decide()
    for turn in range(1, 60):
        world.now += 0.01
        for executor in list(world.running):
            if world.node_of[executor] != "n2" or turn % 8 == 0:
                world.finish(executor)
        world.decide()
    assert not world.scan.missing


def test_a_gangs_lost_rows_are_spread_over_the_fastest_nodes_in_the_order_of_need():
    world = World(nodes=0, width=240)
    world.scheduler.slots, world.scan.is_urgent = 24, True
    seconds, ends = {"n0": 1.8, "n1": 1, "n2": 1, "n3": 0.9, "n4": 1, "n5": 1}, {}
    for node in [node for node in seconds for _ in range(4)]:
        world.hire(node)
    world.scheduler.demand("gang", world.scan, range(240))
    while world.decide() or world.running:
        ends = {each: ends.get(each, world.now + seconds[world.node_of[each]]) for each in world.running}
        world.now = ends.pop(executor := min(ends, key=ends.get))
        world.finish(executor)
    lost = world.scheduler.held_by("n1")[:5]
    world.scheduler.outputs_lost("n1", lost)
    world.decide()
    nodes = {task: world.node_of[executor] for executor, task in world.running.items()}
    assert nodes[lost[0]] == "n3" and set(nodes.values()) == seconds.keys() - {"n0"}
