"""Work turns from a node that has fallen quiet, long before it is declared dead, and gives nothing up."""

import asyncio
import socket

import pytest

from drumline.node.store.fetcher import Fetcher
from drumline.protocol.health_messages import NodesQuiet
from drumline.protocol.store_messages import Range, ReadRanges, UnreadableError
from tests.control.harness import Bench
from tests.data.engine.test_recovery import go, scans, start
from tests.data.engine.test_scheduler import World, output


def told(bench):
    notices = (each for peer in bench.notices.values() for each in peer)
    return [each.nodes for each in notices if isinstance(each, NodesQuiet)]


def test_programs_hear_of_a_late_node_and_of_its_return():
    (bench := Bench(hosts=4)).program()
    bench.wait(5)
    bench.nodes["n1"].is_silent = True
    bench.wait(1.3)
    assert told(bench) == [["n1"]]
    bench.nodes["n1"].is_silent = False
    bench.wait(0.5)
    assert told(bench) == [["n1"], []] and all(node.state == "alive" for node in bench.status().nodes)


def test_a_delay_that_has_just_been_seen_is_no_news_and_nor_is_one_of_most_nodes():
    (bench := Bench(hosts=4)).program()
    for late in ["n0", "n1", "n2"], ["n3"]:
        for is_silent, seconds in (True, 1.0), (False, 0.5):
            for node in late:
                bench.nodes[node].is_silent = is_silent
            bench.wait(seconds)
    assert told(bench) == []


def test_second_copies_stand_in_until_the_node_is_heard_and_nothing_is_made_again():
    (world := World()).scheduler.demand("query", world.scan, range(16))
    world.settle()
    (_, copied), (_, single), *_ = world.scheduler.held_by("n1")
    world.scheduler.copied("n2", world.scan, copied, output())
    world.scheduler.node_quiet("n1")
    assert [world.scan.holders[each] for each in (copied, single)] == ["n2", "n1"]
    world.scheduler.node_heard("n1")
    world.settle()
    assert (world.scan.holders[copied], world.scan.seconds[copied], len(world.runs)) == ("n1", "n2", 16)


def test_its_tasks_get_backups_at_once_and_it_gets_no_more_until_it_is_heard():
    (world := World()).scheduler.demand("query", world.scan, range(4))
    world.decide()
    world.scheduler.node_quiet("n1")
    world.scheduler.tick(world.now)
    world.decide()
    assert len(world.runs) == 5 and world.runs[-1] == world.runs[1]
    world.scheduler.demand("query", world.scan, range(16))
    world.decide()
    assert sum(world.node_of[each] == "n1" for each in world.running) == 1
    world.scheduler.node_heard("n1")
    world.decide()
    assert sum(world.node_of[each] == "n1" for each in world.running) == 2


@pytest.mark.parametrize("seconds", [0.1, 5])
@pytest.mark.parametrize("is_churning", [False, True])
def test_the_last_long_tasks_run_twice_only_while_machines_keep_being_lost(seconds, is_churning):
    (world := World()).scheduler._health.is_churning = lambda now: is_churning
    world.scan.durations.append(seconds)
    world.scheduler.demand("query", world.scan, range(4))
    for _ in range(3):
        world.decide()
        world.scheduler.tick(world.now)
    assert len(world.runs) == (6 if is_churning and seconds > 1 else 4), "a quarter of the slots stay free"


@pytest.mark.parametrize("writes", [False, True])
def test_so_do_those_that_make_a_gangs_input_again(writes):
    (world := World()).scheduler.demand("query", world.scan, range(16))
    world.settle()
    world.scan.durations.extend([5] * 31)
    world.pairs.is_urgent, world.scan.writes_files = True, writes
    world.scheduler.demand("query", world.pairs, range(16))
    world.scheduler.outputs_lost(world.scan.holders[3], [(world.scan, 3)])
    for _ in range(3):
        world.decide()
        world.scheduler.tick(world.now)
    assert world.runs[16:] == [("scan", 3)] * (1 if writes else 2)


def test_a_nodes_own_reads_of_a_silent_store_end_once_their_group_has_left_it(monkeypatch):
    async def read(name):
        async with fetcher.stream(source, ReadRanges([Range(source, name, 0, -1)])):
            pass

    async def read_and_leave():
        left, kept = (asyncio.ensure_future(read(name)) for name in ("job/left/0", "job/kept/0"))
        await asyncio.sleep(0)
        fetcher.leave({source: ["job/left"]})
        with pytest.raises(UnreadableError):
            await left
        with pytest.raises(UnreadableError):
            await read("job/left/1")
        assert not kept.done()
        fetcher.leave({source: []})
        assert not fetcher.has_left(source, "job/left")

    monkeypatch.setattr("drumline.node.store.fetcher.SILENT_SOURCE_S", 3600)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        source, fetcher = f"127.0.0.1:{silent.getsockname()[1]}", Fetcher(None, bytes(32))
        asyncio.run(read_and_leave())


NEVER_A_VERDICT = """
import sys
if "drumline.control" in sys.orig_argv:
    from drumline.control.nodes import membership
    membership.SILENCE_S = membership.MAX_SILENCE_S = 3600
"""
SHUFFLE = """
from drumline.data.scheduler import absences, churn_copies, executors, stragglers
from drumline.data.planner.query import Query

async def is_never_answered(*_):
    await asyncio.Event().wait()

async def sum_and_hold(self, key, stage, *arguments, original=Query.sum_buckets):
    found = await original(self, key, stage, *arguments)
    await self.until(lambda: len(stage.seconds) == len(stage.needs) or not churn_copies.ROOM_SHARE)
    await asyncio.to_thread(wait_for_fault)
    return found

rows = dl.range(600_000, 48).map_batches(scanned).repartition(12, by="k")
expected = signature(rows.collect())
Query.sum_buckets, absences.Absences.check = sum_and_hold, is_never_answered
stragglers.OVERDUE_S = stragglers.OVERDUE_WITHOUT_PEERS_S = 3600
session.health.is_churning = lambda now: True
if {has_no_copies}:
    churn_copies.ROOM_SHARE, session.health.expects_return = 0, lambda *_: False
assert signature(rows.collect()) == expected
"""


@pytest.mark.parametrize("has_no_copies", [False, True])
def test_a_shuffle_ends_without_a_verdict_on_a_silent_node(make_cluster, has_no_copies):
    cluster = make_cluster(up=False)
    cluster.env |= {"PYTHONPATH": str(cluster.write(NEVER_A_VERDICT, "hook/sitecustomize.py").parent)}
    cluster.up(nodes=4, slots=1, zones=4)
    program = start(cluster, SHUFFLE.format(has_no_copies=has_no_copies)).wait_for_output("ready")
    before = scans(cluster)
    cluster.pause("n3")
    go(cluster)
    program.wait()
    assert (scans(cluster) > before) == has_no_copies
    assert all(node["state"] == "alive" for node in cluster.status()["nodes"])
