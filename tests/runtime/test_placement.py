"""Actors on leases that the program holds: what an engine of one's own is built from."""

import asyncio
import os
import queue
import sys
from pathlib import Path

import numpy as np
import pytest

import drumline as dl
from drumline.runtime.context import current_worker
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("connected")


@dl.remote
class Probe:
    def node(self):
        return current_worker().node.id

    def echo(self, value):
        return value

    def has_loaded(self, module):
        return module in sys.modules

    def threads_after_a_product(self):
        before = len(os.listdir("/proc/self/task"))
        np.ones((512, 512)) @ np.ones((512, 512))
        return 1 + len(os.listdir("/proc/self/task")) - before

    def crash(self):
        os._exit(7)


def slots(cluster, which):
    return sum(node[which] for node in cluster.status()["nodes"])


def test_a_group_places_its_actors_and_frees_its_slots(shared_cluster):
    with dl.reserve(3) as group:
        probes = [Probe.options(lease=lease).remote() for lease in group.leases]
        assert dl.get([probe.node.remote() for probe in probes]) == [lease.node for lease in group.leases]
        assert slots(shared_cluster, "slots_used") == 3
    dl.get(dl.exit_of(probes[0]))
    with pytest.raises(dl.ActorDiedError):
        dl.get(probes[0].node.remote())
    wait_for(lambda: slots(shared_cluster, "slots_used") == 0)


def test_one_actors_crash_ends_its_whole_group():
    with dl.reserve(3) as group:
        probes = [Probe.options(lease=lease, label=f"probe {lease.rank}").remote() for lease in group.leases]
        dl.get([probe.node.remote() for probe in probes])
        probes[1].crash.remote()
        ends = dl.get([dl.exit_of(probe) for probe in probes])
    assert [(end.cause, end.is_crash) for end in ends] == [
        ("aborted", False),
        ("exited", True),
        ("aborted", False),
    ]
    assert ends[1].message.startswith("probe 1 on node")


def test_a_group_that_cannot_fit_is_refused_and_holds_nothing(shared_cluster):
    everything = slots(shared_cluster, "slots")
    with pytest.raises(dl.GangRefusedError, match="can never fit"):
        dl.reserve(everything + 1)
    with dl.reserve(2), pytest.raises(dl.GangRefusedError, match="queue_timeout"):
        dl.reserve(everything - 1, timeout=0.5)
    with dl.reserve(everything) as group:
        assert len(group.leases) == everything


def test_a_pool_gives_way_to_a_group(shared_cluster):
    everything, granted, revoked = slots(shared_cluster, "slots"), queue.Queue(), queue.Queue()
    pool = dl.lease_pool(granted.put, revoked.put)
    try:
        pool.want(everything)
        leases = [granted.get(timeout=60) for _ in range(everything)]
        probes = {lease: Probe.options(lease=lease).remote() for lease in leases}
        dl.get([probe.node.remote() for probe in probes.values()])
        with dl.reserve(1):
            assert not dl.get(dl.exit_of(probes[revoked.get(timeout=60)])).is_crash
    finally:
        pool.close()


def test_refs_can_be_awaited():
    async def echo_both(probe):
        small, large = await asyncio.gather(probe.echo.remote(1), probe.echo.remote(np.arange(10**6)))
        with pytest.raises(dl.ActorDiedError):
            await probe.crash.remote()
        return small, int(large[-1])

    assert asyncio.run(echo_both(Probe.remote())) == (1, 10**6 - 1)


def test_an_inline_actor_stores_nothing_and_preload_imports_first(shared_cluster):
    probe = Probe.options(inline=True, preload=["colorsys"]).remote()
    echoed = probe.echo.remote(bytes(20 * 2**20))
    assert dl.get([echoed, probe.has_loaded.remote("colorsys")]) == [bytes(20 * 2**20), True]
    assert echoed.client.references.value(echoed.id).stored is None


@pytest.mark.parametrize("threads", [1, 2])
def test_blas_runs_on_the_threads_that_an_actor_asks_for(threads):
    assert dl.get(Probe.options(threads=threads).remote().threads_after_a_product.remote()) == threads


@pytest.mark.parametrize("options", [{"lease": "n0"}, {"preload": "torch"}, {"label": 3}])
def test_wrong_options_are_refused(options):
    with pytest.raises(TypeError, match=next(iter(options))):
        Probe.options(**options)


def test_the_example_gang_ends_alike_after_a_crash(shared_cluster):
    example = Path(__file__).parents[2] / "examples/actor_gang/ring.py"
    clean, crashed = (shared_cluster.run(example, *more).stdout.splitlines() for more in ([], ["--crash"]))
    assert crashed == ["restarting from round 5: ['aborted', 'aborted', 'exited', 'aborted']", *clean]
    assert clean == ["[25.048828125, 25.0, 24.951171875, 25.0]"]
