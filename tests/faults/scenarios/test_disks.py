"""Machines return with old, empty or corrupt disks, or all lose power. No saved step is gone back on."""

import pytest

from tests.faults.record import Failed
from tests.faults.scenarios import moves
from tests.faults.scenarios.disks import copy_disks_at_100_and_save_200, spoil, starts
from tests.faults.trial import SMALL, Trial

DISKS = ("old", "empty", "corrupt")


def test_holders_return_with_old_empty_and_corrupt_disks_before_the_one_good_copy(make_hosts, short_job):
    hosts = make_hosts(nodes=5)
    with Trial(hosts, short_job, holds=[150, 250], every=100) as trial:
        old_disks, _, copying = copy_disks_at_100_and_save_200(trial, trial.disks)
        for how in DISKS:
            good, *spoilt = moves.holders(trial, 200, copies=3)
            generation = moves.newest_generation(trial)
            hosts.kill(good, *spoilt)
            for node in spoilt:
                spoil(trial, node, how, old_disks)
            hosts.restart(*spoilt)
            for node in spoilt:
                hosts.wait_for_node(node, "alive")
            hosts.wait_for_status(lambda status: "checkpoint" in (status["jobs"][0]["waiting_for"] or ""))
            assert moves.newest_generation(trial) == generation
            hosts.restart(good)
            moves.wait_for_restart(trial, generation)
        trial.release(250)
        trial.finish().check()
        assert set(starts(trial, copying)) == {200}


def test_with_every_copy_gone_the_job_fails_and_so_does_resuming_it(make_cluster, short_job):
    cluster = make_cluster(**SMALL)
    with Trial(cluster, short_job, holds=[150, 250], every=100) as trial:
        old_disks, holders, copying = copy_disks_at_100_and_save_200(trial, trial.disks)
        cluster.kill(*holders)
        for node, how in zip(holders, ("old", "old", "corrupt"), strict=True):
            spoil(trial, node, how, old_disks)
        assert moves.disks_with(trial, 100) and not moves.disks_with(trial, 200)
        cluster.up()
        trial.release(250)
        assert trial.program.wait(check=False).returncode != 0
        trial.resume()
        assert trial.program.wait(check=False).returncode != 0
        errors = [failed.error for failed in trial.record.refresh()[Failed]]
        expected = "DataLostError: no copy of the newest saved checkpoint (step 200"
        assert len(errors) == 2 and all(error.startswith(expected) for error in errors)
        assert not starts(trial, copying)


@pytest.mark.parametrize("controllers", [1, 3])
def test_up_continues_a_submitted_job_after_power_loss_everywhere(make_cluster, short_job, controllers):
    cluster = make_cluster(**SMALL | {"controllers": controllers})
    machines = [machine["id"] for kind in ("controllers", "nodes") for machine in cluster.status()[kind]]
    with Trial(cluster, short_job, submitted=True, holds=[250, 450], every=100) as trial:
        trial.start()
        for step in (200, 400):
            trial.reach(step + 50)
            moves.holders(trial, step)
            generation = moves.newest_generation(trial)
            cluster.kill(*machines)
            trial.release(step + 50)
            cluster.up()
            assert moves.wait_for_restart(trial, generation).state.step == step
        trial.finish().check()
