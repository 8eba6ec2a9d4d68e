"""A node is blamed only on evidence, and work that keeps being undone ends with its cause."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from drumline.data.block_stream import BlockStream
from drumline.data.operators.work import SMALL_STORE, Receipt
from drumline.data.scheduler import attempts, effects
from drumline.data.scheduler.stores import Stores, object_names
from drumline.errors import OutOfSpaceError
from drumline.protocol.health_messages import LinkIsBusy
from drumline.protocol.store_messages import MissingObjectError, ObjectInfo
from drumline.runtime.nodes import slow_links
from drumline.runtime.nodes.health import NodeHealth, Trouble
from tests.data.engine.test_scheduler import World, output


def scanned(**shape):
    (world := World(**shape)).scheduler.demand("query", world.scan, range(len(world.scan.needs)))
    world.settle()
    return world


def test_a_store_is_not_blamed_for_a_block_that_the_driver_released():
    stores = Mock(unreadable=AsyncMock())
    stores.read_failed = lambda error: Stores.read_failed(stores, error)
    stream = SimpleNamespace(engine=SimpleNamespace(stores=stores, session=Mock(spawn=asyncio.run)))
    BlockStream.unreadable(stream, MissingObjectError("there does not hold it"))
    stores.unreadable.assert_awaited_once_with("there", None, may_blame=False)


def test_each_output_of_a_returning_node_is_adopted_or_a_second_copy_or_deleted():
    scheduler, scan = (world := scanned()).scheduler, world.scan
    lacked, once, twice, _ = own = [task for _, task in scheduler.held_by("n0")]
    scheduler.node_lost("n0")
    scheduler.demand("query", scan, own[1:])
    world.settle()
    scheduler.copied(next(n for n in ("n1", "n2") if n != scan.holders[twice]), scan, twice, output())
    notes = {task: msgspec.msgpack.encode(Receipt(task, output())) for task in (lacked, once, twice)}
    listed = [ObjectInfo(*object_names("scan", task, output()), 8, note) for task, note in notes.items()]
    Stores._offer(Mock(_scheduler=scheduler, _stages={"scan": scan}), "n0", listed)
    assert scan.holders[lacked] == scan.seconds[once] == "n0"
    deleted = [each for each in scheduler.decide(world.now) if isinstance(each, effects.Discard)]
    assert deleted == [("n0", scan, twice, output())]


def test_a_node_that_keeps_losing_outputs_is_left_and_then_the_stage_fails():
    world, shunned = scanned(nodes=1, slots=1, width=1), []
    while not world.errors:
        world.scheduler.outputs_spoilt("n0", [(world.scan, 0)], world.now)
        shunned.append(any(isinstance(each, Trouble) for each in world.scheduler._effects))
        world.settle()
    assert shunned.index(True) == 2 and len(shunned) == attempts.MOST_SPOILT
    assert "its disk keeps losing" in str(*world.errors)


@pytest.mark.parametrize("has_progress", [False, True])
def test_a_stage_fails_once_losses_have_undone_it_many_times_with_no_progress(has_progress):
    world = scanned(nodes=1, slots=1, width=2)
    for _ in range(20):
        if has_progress:
            world.scheduler.demand("query", world.scan, [0, 1])
        world.scheduler.node_lost("n0")
        world.hire("n0")
        world.decide()
    assert ["lost faster than the stage scan" in str(each) for each in world.errors] == [True] * (
        not has_progress
    )


def test_a_later_query_tries_again_what_failed_an_earlier_one():
    world = World(nodes=1, slots=1, width=1)
    world.scheduler.demand("query", world.pairs, [0])
    for _ in range(2):  # Another attempt fails once the query has ended.
        world.scheduler.fail(world.scan, OutOfSpaceError("for now"))
        world.settle()
    world.scheduler.demand("query", world.pairs, [0])
    world.settle()
    assert len(world.errors) == 1 and not world.pairs.missing


def test_a_block_that_a_small_store_refused_goes_to_the_largest():
    scheduler = (world := World(nodes=8, slots=1, width=1)).scheduler
    scheduler.nodes = scheduler.stashes.capacities = {f"n{at}": 2 if at == 6 else 1 for at in range(8)}
    scheduler.demand("query", world.scan, [0])
    world.decide()
    scheduler.lacked(world.running.popitem()[0], SMALL_STORE, OutOfSpaceError(), world.now)
    world.settle()
    assert world.scan.holders == ["n6"]


@pytest.mark.parametrize("later", [None, "it is slow"])
def test_one_slow_timing_shuns_no_node(later, monkeypatch):
    async def time_a_link():
        links = slow_links.SlowLinks(
            Mock(nodes={"n0": Mock(id="n0")}, spawn=asyncio.create_task), NodeHealth()
        )
        links.on_slow, links.fault_of = shunned.append, AsyncMock(side_effect=["it is slow", later])
        links._on_busy(LinkIsBusy("n0", 1))
        while links.is_timing:
            await asyncio.sleep(0)

    monkeypatch.setattr(slow_links, "LASTING_S", 0)
    shunned = []
    asyncio.run(time_a_link())
    assert len(shunned) == bool(later)
