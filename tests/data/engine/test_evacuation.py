"""A machine that has been given notice may go before all of its rows have moved."""

import asyncio
from types import SimpleNamespace

from drumline.data.scheduler.evacuation import Evacuation
from drumline.protocol.drain_messages import Vacating
from tests.data.engine.test_scheduler import World


def test_values_go_first_then_the_rows_that_are_wanted_soonest_and_spares_last():
    (world := World(nodes=1, width=4)).scheduler.demand("gang", world.last, range(4))
    world.settle()
    world.scheduler.demand("gang", world.last, [2, 0])
    world.scan.is_spare, copied = True, []

    async def copy(stage, task, *_):
        copied.append((stage.name, task))

    async def vacate():
        drains = SimpleNamespace(nodes=frozenset({"n0"}), with_values={"n0"}, targets=lambda: [other])
        session = SimpleNamespace(drains=drains, caller=SimpleNamespace(job="j"), spawn=passes.append)
        stores = SimpleNamespace(copy=copy, drop_seconds=str, is_in_use=bool)
        Evacuation(session, world.scheduler, stores).vacate(Vacating(0, [], {}))
        moving = asyncio.gather(*passes)
        await asyncio.wait([moving], timeout=0.1)
        assert not copied
        drains.with_values.clear()
        await moving

    other, passes = SimpleNamespace(id="n1"), []
    asyncio.run(vacate())
    assert copied[:2] == [("last", 2), ("last", 0)] and {name for name, _ in copied[-4:]} == {"scan"}
    assert len(copied) == len(world.scheduler.held_by("n0"))
