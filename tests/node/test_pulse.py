"""A node's sign of life, while its event loop is busy, blocked or spinning."""

import asyncio
import itertools
import math
import signal
import subprocess
import threading
import time
from types import SimpleNamespace

import pytest
import uvloop

from drumline.control.nodes.membership import HELD_UP_S, SILENCE_S
from drumline.node import pulse
from drumline.protocol.health_messages import StillAlive
from drumline.protocol.neighbours import is_held_up
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Routes, serve
from tests.control.harness import Bench
from tests.control.test_failover import dead
from tests.support.waiting import PATIENCE_S, wait_for

KEY = b"key"


@pytest.fixture
def heard_during(monkeypatch):
    """Runs `turn(heard)` on a loop that sends no heartbeats. Returns when the leader heard from its node.

    Time is what `clock` says, so the host's load does not count. `fakes` replace more of the `time` module.
    """

    async def lead(note):
        (routes := Routes()).add(StillAlive, lambda *_: not note())
        return serve(Gate(KEY, "127.0.0.1"), routes)

    def heard_during(turn, clock, **fakes):
        async def be_node():
            (sign := pulse.Pulse(KEY, lambda _: None)).follow(server.address, "n0", 1)
            await turn(heard)
            sign.close()
            return list(heard)

        heard = []
        monkeypatch.setattr(pulse, "time", SimpleNamespace(**vars(time) | {"monotonic": clock} | fakes))
        server = asyncio.run_coroutine_threadsafe(lead(lambda: heard.append(clock())), leader).result()
        try:
            return uvloop.run(be_node())
        finally:
            leader.call_soon_threadsafe(server.close)

    monkeypatch.setattr(pulse, "PING_TIMEOUT_S", PATIENCE_S)
    leader = uvloop.new_event_loop()
    threading.Thread(target=leader.run_forever, daemon=True).start()
    yield heard_during
    leader.call_soon_threadsafe(leader.stop)


class BusyLoop:
    """It computes for 4 s in equal turns. Time passes only while the pulse waits, and by just that much."""

    def __init__(self, turn_s):
        self.now, self.ended = 0, threading.Event()
        self._turn_s, self._turn_ends_at, self._callback = turn_s, math.inf, None

    def call_soon_threadsafe(self, callback):
        self._turn_ends_at, self._callback = (self.now // self._turn_s + 1) * self._turn_s, callback

    def sleep(self, seconds):
        self.now = min(self.now + seconds, self._turn_ends_at, 4)
        if self.now == self._turn_ends_at:
            self._turn_ends_at = math.inf
            self._callback()

    def event(self):
        def wait(seconds):
            self.sleep(seconds)
            if self.now == 4:
                self.ended.set()
            return event.is_set() or self.ended.is_set()

        (event := threading.Event()).wait = wait
        return event


@pytest.mark.parametrize("turn_s", [0.4, 4], ids=["many long turns", "one very long turn"])
def test_a_busy_node_is_heard(heard_during, monkeypatch, turn_s):
    async def work(_):
        assert loop.ended.wait(PATIENCE_S)

    loop = BusyLoop(turn_s)
    monkeypatch.setattr(pulse, "asyncio", SimpleNamespace(get_running_loop=lambda: loop))
    monkeypatch.setattr(pulse, "threading", SimpleNamespace(**vars(threading) | {"Event": loop.event}))
    heard = heard_during(work, lambda: loop.now, sleep=loop.sleep, clock_gettime=lambda _: loop.now)
    assert max(later - earlier for earlier, later in itertools.pairwise([0, *heard, 4])) < SILENCE_S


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
        ends_at = time.thread_time() + 2
        while time.thread_time() < ends_at:
            pass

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


def test_the_leader_waits_longer_for_a_neighbour_that_waits_for_its_host():
    bench = Bench()
    for pid, id in enumerate(["n1", "n2"], 1):
        bench.kill(id)
        bench.nodes[id].pid = pid
        bench.register(id)
        bench.nodes[id].is_silent = True
    bench.machine.see_neighbours_with(lambda pid: pid != 2)
    bench.nodes["n3"].is_silent = True  # It is on another host.
    bench.wait(HELD_UP_S)
    assert dead(bench) == ["n2", "n3"]
    bench.wait(SILENCE_S + 1)
    assert dead(bench) == ["n1", "n2", "n3"]


def test_a_node_behind_a_link_is_borne_as_long_as_one_on_another_host():
    bench = Bench()
    bench.machine.see_links_with(lambda peer: peer == bench.nodes["n1"].peer)
    bench.nodes["n1"].is_silent = bench.nodes["n2"].is_silent = True
    bench.wait(3.5)
    assert dead(bench) == ["n2"]
    bench.wait(0.5)
    assert dead(bench) == ["n1", "n2"]


def test_a_process_that_wants_a_core_is_held_up_and_a_paused_one_is_not():
    with subprocess.Popen(["sh", "-c", "while :; do :; done"]) as process:
        try:
            wait_for(lambda: is_held_up(process.pid))
            process.send_signal(signal.SIGSTOP)
            wait_for(lambda: not is_held_up(process.pid))
        finally:
            process.kill()
