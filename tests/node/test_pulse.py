"""A node's sign of life, while its event loop is busy, blocked or spinning."""

import asyncio
import itertools
import threading
import time
from types import SimpleNamespace

import pytest
import uvloop

from drumline.control.membership import SILENCE_S
from drumline.node import pulse
from drumline.protocol.health_messages import StillAlive
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Routes, serve
from tests.control.harness import Bench
from tests.control.test_failover import dead
from tests.support.waiting import PATIENCE_S

KEY = b"key"


@pytest.fixture
def heard_during(monkeypatch):
    """Runs `turn(heard)` on a loop that sends no heartbeats. Returns when the leader heard from its node.

    Time is what `clock` says, by default the loop's CPU time, so the host's load does not count.
    """

    async def lead(note):
        (routes := Routes()).add(StillAlive, lambda *_: not note())
        return serve(Gate(KEY, "127.0.0.1"), routes)

    def heard_during(turn, clock=lambda: time.clock_gettime(own_cpu)):
        async def be_node():
            (sign := pulse.Pulse(KEY, lambda _: None)).follow(server.address, "n0", 1)
            began_at = clock()
            await turn(heard)
            sign.close()
            return [at - began_at for at in heard]

        heard = []
        monkeypatch.setattr(pulse, "time", SimpleNamespace(**vars(time) | {"monotonic": clock}))
        server = asyncio.run_coroutine_threadsafe(lead(lambda: heard.append(clock())), leader).result()
        try:
            return uvloop.run(be_node())
        finally:
            leader.call_soon_threadsafe(server.close)

    monkeypatch.setattr(pulse, "PING_TIMEOUT_S", PATIENCE_S)
    own_cpu, leader = time.pthread_getcpuclockid(threading.get_ident()), uvloop.new_event_loop()
    threading.Thread(target=leader.run_forever, daemon=True).start()
    yield heard_during
    leader.call_soon_threadsafe(leader.stop)


async def compute(seconds, turn_s):
    for _ in range(round(seconds / turn_s)):
        ends_at = time.thread_time() + turn_s
        while time.thread_time() < ends_at:
            pass
        await asyncio.sleep(0)


@pytest.mark.parametrize("turn_s", [0.4, 4], ids=["many long turns", "one very long turn"])
def test_a_busy_node_is_heard(heard_during, turn_s):
    heard = [0, *heard_during(lambda _: compute(4, turn_s)), 4]
    assert max(later - earlier for earlier, later in itertools.pairwise(heard)) < SILENCE_S


def test_a_node_whose_loop_is_blocked_is_silent(heard_during):
    async def block(_):
        nonlocal wakes_at
        wakes_at = time.monotonic() + 3
        time.sleep(3)

    def clock():
        """A heartbeat is overdue at 1. At 2 the loop works again, and may be vouched for."""
        return 0 if wakes_at is None else sum(time.monotonic() >= at for at in (wakes_at - 2, wakes_at))

    wakes_at = None
    assert 1 not in heard_during(block, clock)


def test_a_node_whose_loop_spins_for_ever_falls_silent(heard_during):
    async def spin(heard):
        nonlocal signs
        signs, deadline = heard, time.monotonic() + PATIENCE_S
        while len(heard) < 2:
            assert time.monotonic() < deadline
        await compute(2, 2)

    def clock():
        """The turn is too long after two signs."""
        return 0 if signs is None else 1 + len(signs) * 0.6 * pulse.LONGEST_TURN_S

    signs = None
    assert len(heard_during(spin, clock)) == 2


def test_a_prompt_node_that_has_lost_its_link_is_not_vouched_for(heard_during, monkeypatch):
    monkeypatch.setattr(pulse, "PROMPT_S", PATIENCE_S)  # Whatever the host's load.
    assert heard_during(lambda _: asyncio.sleep(2), time.monotonic) == []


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
