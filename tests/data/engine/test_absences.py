"""Load is not failure: what is made again when a node is slow, away for a moment, or lost."""

import asyncio
import contextlib
import fcntl
import os
import signal
import time
import timeit
from collections import Counter
from unittest.mock import AsyncMock, Mock

import pytest

from drumline.data.scheduler import effects
from drumline.data.scheduler import scheduler as s
from drumline.data.scheduler.absences import Absences
from drumline.data.scheduler.stage import Needs, Span, Stage
from drumline.protocol.store_messages import SILENT_SOURCE_S
from drumline.rpc.frames import ConnectionLostError
from drumline.runtime.nodes.health import NodeHealth
from tests.data.engine.test_recovery import go, most_redone, scans, start
from tests.data.engine.test_scheduler import World, output
from tests.support.machines import SPINS_ON_A_SIGNAL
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
        decided = world.scheduler.decide(world.now)
        return [each for each in decided if isinstance(each, effects.RunTask)]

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
print("redone", session.progress.stages[0].redone_tasks)
"""
WAITING_GANG = "dl.train(lambda gang: (gang.barrier(), wait_for_fault()), workers=2, max_restarts=0)"


def held_shuffle(cluster):
    program = start(cluster, SHUFFLE)
    wait_for((cluster.work / "held").exists, "the first reducers")
    return program


def troubles(cluster):
    events = [(event["kind"], event["subject"]) for event in cluster.json("events")]
    return [each for each in events if each[0] in ("node died", "node shunned")]


def spillers(cluster):
    """The fullest first. The stores cannot hold all rows, but a slow node may have spilled none."""
    files = Counter(path.parents[2].name for path in cluster.dir.glob("nodes/*/store/spill/*"))
    return [node for node, _ in files.most_common()]


@contextlib.contextmanager
def stalled_disk(cluster, node):
    """While a file is leased, opening it waits."""
    with contextlib.ExitStack() as files:
        files.callback(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        leased = 0
        for path in cluster.disk(node).glob("**/spill/*"):
            with contextlib.suppress(OSError):
                file = files.enter_context(path.open("rb"))
                leased += fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0
        assert leased
        yield


def test_a_store_that_is_slow_again_and_again_costs_only_time(make_cluster):
    """The small form of a collapse: its readers gave up, were blamed, and lost their own outputs."""
    cluster = make_cluster(nodes=4, slots=1, memory="16MB")
    program, node = held_shuffle(cluster), spillers(cluster)[0]
    for _ in range(2):
        with stalled_disk(cluster, node):
            go(cluster)
            time.sleep(1.5 * SILENT_SOURCE_S)
        time.sleep(0.05)
    assert "redone 0" in program.wait().stdout
    assert troubles(cluster) == []


def test_a_disk_that_hangs_gets_its_node_shunned_by_name_and_none_of_its_readers(make_cluster):
    cluster = make_cluster(nodes=4, slots=1, memory="16MB")
    program, before = held_shuffle(cluster), scans(cluster)
    most = most_redone(cluster, node := spillers(cluster)[-1], before)
    with stalled_disk(cluster, node):
        go(cluster)
        wait_for(lambda: troubles(cluster), "an event")
    program.wait()
    assert troubles(cluster) == [("node shunned", node)]
    assert scans(cluster) - before <= most


def test_a_node_whose_loop_computes_for_seconds_stays_alive_with_its_gang(make_cluster):
    cluster = make_cluster(up=False)
    cluster.env |= {"PYTHONPATH": str(cluster.write(SPINS_ON_A_SIGNAL, "hook/sitecustomize.py").parent)}
    program = start(cluster.up(nodes=2, slots=1), WAITING_GANG).wait_for_output("ready")
    os.kill(cluster.pid("n1"), signal.SIGUSR2)
    wait_for(lambda: "one turn of the event loop took" in cluster.log("n1"), "the long turn to end")
    go(cluster)
    program.wait()
    assert troubles(cluster) == []


def test_a_node_that_is_declared_dead_and_returns_has_nothing_made_again(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    program = held_shuffle(cluster)
    before = scans(cluster)
    cluster.pause("n3")
    go(cluster)
    [death] = wait_for(lambda: [each for each in cluster.json("events") if each["kind"] == "node died"])
    time.sleep(max(death["time"] + 1 - time.time(), 0))  # However long the command took to say so.
    cluster.resume("n3")
    program.wait()
    assert troubles(cluster) == [("node died", "n3")] and scans(cluster) == before


def test_a_node_that_keeps_going_away_is_no_longer_waited_for():
    """It might never stay long enough to be read."""

    async def come_and_go():
        session = Mock(health=NodeHealth(), spawn=asyncio.create_task)
        absences = Absences(session, scheduler, AsyncMock(), Mock(), Mock())
        for _ in range(4):
            absences.on_death(Mock(id="n3"))
            await absences.on_return("n3")

    scheduler = Mock()
    asyncio.run(come_and_go())
    assert [call.kwargs["is_awaited"] for call in scheduler.node_lost.mock_calls] == [
        True,
        True,
        False,
        False,
    ]


def test_a_loss_costs_the_driver_no_more_for_tasks_that_read_part_of_a_shuffle():
    """Each waiting task once searched all lost outputs, which at 40 TB stopped the driver for 16 s."""

    def cpu_s(spans_of):
        scheduler, maps = s.Scheduler(), Stage("maps", "maps", [Needs()] * 40_000)
        split = Stage("split", "split", [Needs([maps], spans=spans_of(maps, at % 10)) for at in range(4000)])
        scheduler.open(maps), scheduler.open(split)
        for task in range(40_000):
            scheduler.found("lost" if task < 2000 or task % 4000 == 3999 else "kept", maps, task, output())
        scheduler.node_lost("lost", is_awaited=True)
        scheduler.demand("query", split, range(4000))
        # `timeit` holds off the collector, whose one pass over all tests' objects takes far longer.
        return timeit.timeit(lambda: scheduler.decide(0), timer=time.thread_time, number=1)

    whole_s = cpu_s(lambda *_: [])
    assert cpu_s(lambda maps, at: [Span(maps, range(at * 4000, (at + 1) * 4000))]) < 5 * whole_s


def large_cluster():
    session = Mock(health=NodeHealth(), nodes={"n0": Mock(id="n0")}, spawn_unchecked=asyncio.create_task)
    session.spawn = lambda work, **_: asyncio.create_task(work)
    session.shunning.shun.return_value = None
    return session, Absences(session, Mock(slots=1300), AsyncMock(), Mock(), Mock())


@pytest.mark.parametrize(
    ("times", "may_be_crowded", "shunned"),
    [
        ([0, 3, 6, 9, 12], True, set()),
        ([0, 25, 50], True, set()),
        ([0, 5, 10, 15, 20], True, {"n0"}),
        ([0, 1], False, {"n0"}),
    ],
    ids=["a crowd", "now and then", "for good", "its disk"],
)
def test_a_large_cluster_writes_off_a_store_only_if_it_stays_silent(
    monkeypatch, times, may_be_crowded, shunned
):
    session, absences = large_cluster()
    session.spawn_unchecked = lambda search: search.close()  # There is no loop here, and no split.
    monkeypatch.setattr("drumline.data.scheduler.absences.time", clock := Mock())
    for now in times:
        clock.monotonic.return_value = now
        for reader in "abc":
            absences.blame(reader, "n0", may_be_crowded)
    assert {call.args[0].node for call in session.shunning.shun.mock_calls} == shunned


def test_a_large_clusters_driver_dials_a_crowded_store_again():
    session, absences = large_cluster()
    session.pool.ask = AsyncMock(side_effect=[ConnectionLostError("timed out"), []])
    assert asyncio.run(absences.check(session.nodes["n0"]))
    session.shunning.shun.assert_not_called()
