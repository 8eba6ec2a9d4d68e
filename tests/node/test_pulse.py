"""A node's sign of life, while its event loop is busy, blocked or spinning."""

import asyncio
import itertools
import threading
import time

import pytest
import uvloop

from drumline.control.membership import SILENCE_S
from drumline.node import pulse
from drumline.protocol.health_messages import StillAlive
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Routes, serve
from tests.control.harness import Bench
from tests.control.test_failover import dead

KEY = b"key"


@pytest.fixture
def heard_during():
    """Runs `turn` on a loop that sends no heartbeats, and returns when the leader heard from its node."""

    async def lead():
        (routes := Routes()).add(StillAlive, lambda *_: not heard.append(time.monotonic()))
        return serve(Gate(KEY, "127.0.0.1"), routes)

    def heard_during(turn):
        async def be_node():
            (sign := pulse.Pulse(KEY, lambda _: None)).follow(server.address, "n0", 1)
            began_at = time.monotonic()
            await turn()
            sign.close()
            return [at - began_at for at in heard]

        return uvloop.run(be_node())

    heard, leader = [], uvloop.new_event_loop()
    threading.Thread(target=leader.run_forever, daemon=True).start()
    server = asyncio.run_coroutine_threadsafe(lead(), leader).result()
    yield heard_during
    leader.call_soon_threadsafe(server.close)
    leader.call_soon_threadsafe(leader.stop)


async def compute(seconds, turn_s):
    for _ in range(round(seconds / turn_s)):
        ends_at = time.monotonic() + turn_s
        while time.monotonic() < ends_at:
            pass
        await asyncio.sleep(0)


@pytest.mark.parametrize("turn_s", [0.4, 4], ids=["many long turns", "one very long turn"])
def test_a_busy_node_is_heard(heard_during, turn_s):
    heard = [0, *heard_during(lambda: compute(4, turn_s)), 4]
    assert max(later - earlier for earlier, later in itertools.pairwise(heard)) < SILENCE_S


def test_a_node_whose_loop_is_blocked_is_silent(heard_during):
    async def block():
        time.sleep(3)

    assert heard_during(block) == []


def test_a_node_whose_loop_spins_for_ever_falls_silent(heard_during, monkeypatch):
    monkeypatch.setattr(pulse, "LONGEST_TURN_S", 0.7)
    assert 1 <= len(heard_during(lambda: compute(4, 4))) <= 2


def test_a_prompt_node_that_has_lost_its_link_is_not_vouched_for(heard_during, monkeypatch):
    monkeypatch.setattr(pulse, "PROMPT_S", 1)  # Whatever the host's load.
    assert heard_during(lambda: asyncio.sleep(2)) == []


def test_the_leader_counts_it_only_for_the_incarnation_that_is_alive():
    bench = Bench()
    bench.nodes["n1"].is_silent = bench.nodes["n2"].is_silent = True
    for _ in range(10):
        bench.wait(0.5)
        assert [bench.send(StillAlive(*each)).result() for each in (("n1", 1), ("n2", 7))] == [True, False]
    assert dead(bench) == ["n2"]
    bench.wait(SILENCE_S + 0.2)
    assert bench.send(StillAlive("n1", 1)).result() is False
    assert dead(bench) == ["n1", "n2"]
