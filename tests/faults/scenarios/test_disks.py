"""Machines return with old, empty or corrupt disks, or all lose power. No saved step is gone back on."""

import time

import pytest

from tests.faults.record import Began, Called, Failed
from tests.faults.scenarios import moves
from tests.faults.trial import SMALL, Trial
from tests.support.waiting import wait_for

DISKS = ("old", "empty", "corrupt")


def spoil(trial, id, how, old_disks):
    """Kill the machine, and leave it that kind of disk."""
    cluster = trial.cluster
    trial.note_fault(how, [id], [id])
    if how == "old":
        cluster.roll_back(id, old_disks[id])
    elif how == "empty":
        cluster.wipe(id)
    else:
        cluster.kill(id)
        for path in cluster.disk(id).glob("vault/*"):
            if data := bytearray(path.read_bytes()):
                data[-1] ^= 0xFF
                path.write_bytes(data)


def copy_disks_at_100_and_save_200(trial, machines):
    """Returns the old disks, and the nodes that hold step 200."""
    trial.start().reach(150)
    moves.holders(trial, 100, copies=3)
    old_disks = {id: trial.cluster.copy_disk(id) for id in machines}
    trial.release(150)
    trial.reach(250)
    return old_disks, moves.holders(trial, 200, copies=3)


def starts(trial):
    """The step at which each generation after the first began."""
    return [began.state.step for began in trial.record.refresh()[Began] if began.generation != (1, 0)]


def test_holders_return_with_old_empty_and_corrupt_disks_before_the_one_good_copy(make_hosts, short_job):
    hosts = make_hosts(nodes=5)
    with Trial(hosts, short_job, holds=[150, 250], every=100) as trial:
        old_disks, _ = copy_disks_at_100_and_save_200(trial, trial.disks)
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
        assert set(starts(trial)) == {200}


def test_with_every_copy_gone_the_job_fails_and_so_does_resuming_it(make_cluster, short_job):
    cluster = make_cluster(**SMALL)
    with Trial(cluster, short_job, holds=[150, 250], every=100) as trial:
        old_disks, holders = copy_disks_at_100_and_save_200(trial, trial.disks)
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
        assert not starts(trial)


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


def terms(hosts, controllers):
    return sum(hosts.log(id).count("leading in term") for id in controllers)


@pytest.mark.parametrize(
    "disks",
    [("old",), ("empty", "empty", "old"), ("old", "old", "old"), ("empty", "empty", "empty")],
    ids="-".join,
)
def test_controllers_that_forgot_a_commit_never_resume_from_before_it(make_hosts, short_job, disks):
    """More than the design tolerates. The nodes that know better come back last."""
    controllers = [f"c{index}" for index in range(len(disks))]
    hosts = make_hosts(nodes=6, controllers=len(controllers))
    with Trial(hosts, short_job, submitted=True, holds=[150, 250], every=100) as trial:
        old_disks, holders = copy_disks_at_100_and_save_200(trial, hosts.machines)
        hosts.kill(*hosts.machines)
        before = terms(hosts, controllers)
        # As if it had been away since step 100, one holder has that checkpoint, and has heard of no later.
        spoil(trial, holders.pop(), "old", old_disks)
        for id, how in zip(controllers, disks, strict=True):
            spoil(trial, id, how, old_disks)
        hosts.restart(*(id for id in hosts.machines if id not in holders))
        wait_for(lambda: terms(hosts, controllers) > before, "a leader")
        time.sleep(10)  # Long enough to give up on the nodes that are away.
        assert not starts(trial)
        assert len(trial.record[Called]) == 1

        hosts.restart(*holders)
        loading = "import drumline as dl; dl.connect(); print(dl.load_checkpoint('nightly').step)"
        wait_for(lambda: "disk is old or was emptied" in hosts.run(loading, check=False).stderr)
        assert not starts(trial)
        assert set(moves.disks_with(trial, 200)) == set(holders)


def test_once_the_nodes_have_vouched_for_the_records_a_new_leader_waits_for_none(make_cluster, short_job):
    cluster = make_cluster(**SMALL | {"nodes": 5, "controllers": 3})
    cluster.kill("c0", "c1", "c2")
    with Trial(cluster.up(), short_job, holds=[250], every=100) as trial:
        trial.start().reach(250)
        cluster.kill(cluster.leader(), *moves.holders(trial, 200, copies=3)[:2])
        trial.release(250)
        trial.finish().check()
