"""Load is not failure: what is made again when a node is slow, away for a moment, or lost."""

import contextlib
import fcntl
import signal
import time

from drumline.data.scheduler import scheduler as s
from drumline.data.scheduler.stage import Needs, Span
from drumline.protocol.store_messages import SILENT_SOURCE_S
from tests.data.engine.test_recovery import go, scans, start
from tests.data.engine.test_scheduler import World, output
from tests.support.waiting import wait_for


def world_without(node, is_urgent=False):
    world = World()
    world.scheduler.demand("query", world.scan, range(16))
    world.settle()
    world.lost, world.pairs.is_urgent = world.scheduler.held_by(node), is_urgent
    world.runs.clear()
    world.scheduler.node_lost(node, is_awaited=True)
    world.scheduler.demand("query", world.pairs, range(16))
    world.settle()
    return world


def scans_in(world):
    return sum(name == "scan" for name, _ in world.runs)


def test_a_node_that_returns_keeps_its_outputs():
    world = world_without("n1")
    assert not world.runs and not world.scheduler.is_idle
    for stage, task in world.lost:
        world.scheduler.found("n1", stage, task, output())
    world.scheduler.stop_awaiting("n1")
    world.settle()
    assert not world.pairs.missing and scans_in(world) == 0


def test_the_share_of_one_that_stays_away_is_made_again():
    world = world_without("n1")
    world.scheduler.stop_awaiting("n1")
    world.settle()
    assert not world.pairs.missing and scans_in(world) == 4


def test_a_gang_does_not_wait_for_it():
    world = world_without("n1", is_urgent=True)
    assert not world.pairs.missing and scans_in(world) == 4


def test_a_loss_stops_only_the_buckets_that_need_it_and_only_those_are_made_again():
    def started():
        effects = world.scheduler.decide(world.now)
        return [each for each in effects if isinstance(each, s.RunTask)]

    world = World()
    split = world.stage("split", [Needs()] * 8)
    spans = [Span(split, range(at, at + 2)) for at in range(0, 8, 2)]
    reducers = world.stage("reducers", [Needs([split], spans=[span]) for span in spans])
    world.scheduler.demand("query", split, range(8))
    world.settle()
    for task in 0, 2, 3:
        world.scheduler.outputs_lost(split.holders[task], [(split, task)])
    world.scheduler.demand("query", reducers, [1, 2, 3])
    running = {(each.stage.name, each.task): each.executor for each in started()}
    assert running.keys() == {("split", 2), ("split", 3), ("reducers", 2), ("reducers", 3)}
    world.scheduler.finished(running["split", 2], output(), world.now)
    assert started() == []
    world.scheduler.finished(running["split", 3], output(), world.now)
    assert [(each.stage, each.task) for each in started()] == [(reducers, 1)]


SHUFFLE = """
def noise(frame):
    return scanned(frame).select("id", v=c("id").hash())

def held(frame):
    (HERE / "held").touch()
    while not (HERE / "go").exists():
        time.sleep(0.02)
    return frame.select(c("id").sum())

count = 8_000_000
rows = dl.range(count, 32).map_batches(noise).repartition(32, by="id").map_batches(held)
assert rows.collect()["id"].sum() == count * (count - 1) // 2
assert not session.progress.stages[0].redone_tasks
"""


def held_shuffle(cluster):
    program = start(cluster, SHUFFLE)
    wait_for((cluster.work / "held").exists, "the first reducers")
    return program


def troubles(cluster):
    return [
        event["kind"] for event in cluster.json("events") if event["kind"] in ("node died", "node shunned")
    ]


def test_a_store_that_is_slow_again_and_again_costs_only_time(make_cluster):
    """The small form of a collapse: its readers gave up, were blamed, and lost their own outputs."""
    cluster = make_cluster(nodes=4, slots=1, memory="16MB")
    program, before = held_shuffle(cluster), signal.signal(signal.SIGIO, signal.SIG_IGN)
    with contextlib.ExitStack() as files:
        files.callback(signal.signal, signal.SIGIO, before)
        spilled = [files.enter_context(path.open("rb")) for path in cluster.disk("n3").glob("**/spill/*")]
        for _ in range(2):  # While a file is leased, opening it waits.
            leased = 0
            for file in spilled:
                with contextlib.suppress(OSError):
                    leased += fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0
            assert leased
            go(cluster)
            time.sleep(1.5 * SILENT_SOURCE_S)
            for file in spilled:
                with contextlib.suppress(OSError):
                    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
            time.sleep(0.05)
    program.wait()
    assert troubles(cluster) == []


def test_a_node_that_is_declared_dead_and_returns_has_nothing_made_again(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    program = held_shuffle(cluster)
    before = scans(cluster)
    cluster.pause("n3")
    go(cluster)
    wait_for(lambda: "node died" in cluster.log("c0") or troubles(cluster), "its death")
    time.sleep(1)
    cluster.resume("n3")
    program.wait()
    assert troubles(cluster) == ["node died"] and scans(cluster) == before
