"""What a node does for the placement of gangs."""

import asyncio
import os
import socket

import pytest

from drumline.node import sampler
from drumline.node.sampler import DIAL_TIMEOUT_S
from drumline.protocol.control_messages import Heartbeat, TakeSpeedSample
from drumline.rpc.background import BackgroundTasks
from tests.node.harness import until, with_rig


@with_rig
async def test_a_sample_comes_only_when_asked_for_and_a_dead_landmark_is_far(rig):
    def samples():
        return [beat.sample for beat in node.heard if isinstance(beat, Heartbeat) and beat.sample]

    node, live = [await rig.start(id) for id in ("n0", "n1")]
    # A killed node's port would not do: its dying child may still hold it, and anyone may take it next.
    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        dead = f"127.0.0.1:{refusing.getsockname()[1]}"
        await until(lambda: any(isinstance(beat, Heartbeat) for beat in node.heard))
        assert not samples()
        node.wanted = TakeSpeedSample([live.info.address, dead])
        sample = (await until(samples))[0]
    assert sample.work_s > 0
    assert 0 < sample.round_trips[live.info.address] < sample.round_trips[dead] == DIAL_TIMEOUT_S


@pytest.mark.parametrize(("runnable", "stolen", "stretch"), [(6, 0, 1), (14, 0, 3), (6, 500, 1.5)])
def test_other_programs_and_stolen_time_count_but_the_nodes_own_workers_do_not(
    monkeypatch, runnable, stolen, stretch
):
    async def take():
        taker = sampler.Sampler(BackgroundTasks())
        taker.start(TakeSpeedSample([]), leased_slots=4)
        return await until(taker.collect)

    ticks = iter([(0, 0), (900, stolen)])
    monkeypatch.setattr(sampler.linux, "busy_and_stolen_ticks", lambda: next(ticks))
    monkeypatch.setattr(sampler.linux, "runnable_threads", lambda: runnable)
    monkeypatch.setattr(sampler, "_time_arithmetic", lambda _: 1)
    monkeypatch.setattr(os, "cpu_count", lambda: 4)
    assert asyncio.run(take()).work_s == stretch
