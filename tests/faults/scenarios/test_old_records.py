"""Controllers come back with records that lack the newest commit."""

import time

import pytest

from tests.faults.record import Called
from tests.faults.scenarios import moves
from tests.faults.scenarios.disks import copy_disks_at_100_and_save_200, spoil, starts
from tests.faults.trial import SMALL, Trial
from tests.support.waiting import wait_for


def terms(hosts, controllers):
    return sum(hosts.log(id).count("leading in term") for id in controllers)


@pytest.mark.parametrize(
    "disks",
    [
        ("old",),
        ("empty", "empty", "old"),
        ("old", "old", "old"),
        ("empty", "empty", "empty"),
        ("paused", "old", "empty"),
    ],
    ids="-".join,
)
def test_controllers_that_forgot_a_commit_never_resume_from_before_it(make_hosts, short_job, disks):
    """More than the design tolerates. The nodes that know better come back last."""
    controllers = [f"c{index}" for index in range(len(disks))]
    paused = [id for id, how in zip(controllers, disks, strict=True) if how == "paused"]
    hosts = make_hosts(nodes=6, controllers=len(controllers))
    with Trial(hosts, short_job, submitted=True, holds=[150, 250], every=100) as trial:
        old_disks, holders, copying = copy_disks_at_100_and_save_200(trial, hosts.machines, paused)
        hosts.kill(*(id for id in hosts.machines if id not in paused))
        before = terms(hosts, controllers)
        # As if it had been away since step 100, one holder has that checkpoint, and has heard of no later.
        spoil(trial, holders.pop(), "old", old_disks)
        for id, how in zip(controllers, disks, strict=True):
            hosts.resume(id) if id in paused else spoil(trial, id, how, old_disks)
        for id in paused:
            hosts.reconnect(id)
        hosts.restart(*(id for id in hosts.machines if id not in holders))
        wait_for(lambda: terms(hosts, controllers) > before, "a leader")
        time.sleep(10)  # Long enough to give up on the nodes that are away.
        assert not starts(trial, copying)
        assert sum(called not in copying for called in trial.record[Called]) == 1

        hosts.restart(*holders)
        loading = "import drumline as dl; dl.connect(); print(dl.load_checkpoint('nightly').step)"
        wait_for(lambda: "disk is old or was emptied" in hosts.run(loading, check=False).stderr)
        assert not starts(trial, copying)
        assert set(moves.disks_with(trial, 200)) == set(holders)


def test_once_the_nodes_have_vouched_for_the_records_a_new_leader_waits_for_none(make_cluster, short_job):
    cluster = make_cluster(**SMALL | {"nodes": 5, "controllers": 3})
    cluster.kill("c0", "c1", "c2")
    with Trial(cluster.up(), short_job, holds=[250], every=100) as trial:
        trial.start().reach(250)
        cluster.kill(cluster.leader(), *moves.holders(trial, 200, copies=3)[:2])
        trial.release(250)
        trial.finish().check()
