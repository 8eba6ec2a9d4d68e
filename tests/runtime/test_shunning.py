"""A node that was full must not come and go each second, since it loses its running tasks each time."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from drumline.runtime.nodes import shunning
from drumline.runtime.nodes.health import NodeHealth, Trouble


@pytest.mark.parametrize(("count", "asked_bytes"), [(8, 100), (2, 1)])
def test_a_full_node_waits_and_needs_ample_room_unless_few_others_have_any(monkeypatch, count, asked_bytes):
    async def fill_up():
        async def ask(address, request, timeout_s):
            asked.append((time.monotonic() - began, request))
            return True

        cluster, began = Mock(nodes=nodes, spawn=asyncio.create_task, pool=Mock(ask=ask)), time.monotonic()
        drains = Mock(staying=nodes.values)
        shunning.Shunning(cluster, health, drains).rest(Trouble("n0", "it is full", False, lacks_bytes=1))
        while health.shunned:
            await asyncio.sleep(0.01)

    monkeypatch.setattr(shunning, "SOONEST_AT_MOST_S", 0.5)
    ids, health, asked = [f"n{at}" for at in range(count)], NodeHealth(), []
    nodes = {id: SimpleNamespace(id=id, slots=1, address="", store_capacity=1600) for id in ids}
    asyncio.run(fill_up())
    [(after_s, request)] = asked
    assert after_s >= 0.5 and request.size == asked_bytes and request.for_many == (count > 2)
