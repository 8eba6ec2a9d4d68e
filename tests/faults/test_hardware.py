"""What only hardware does to a cluster: disks that lose power, a slower network, and a slow machine."""

import contextlib
import threading
import time

import pytest

from tests.faults.hosts import Hosts
from tests.faults.record import Began, Shown, Stepped
from tests.faults.trial import SMALL, Trial
from tests.support.disks import Disks
from tests.support.network import namespaces_work

SAVE_EVERY = 300


@pytest.fixture
def powered(tmp_path):
    """Hosts with three controllers, and a function that cuts some machines' power and restores it."""
    if not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    hosts = Hosts(tmp_path, **SMALL, controllers=3)
    with contextlib.closing(hosts), contextlib.closing(Disks(hosts.dir, hosts.machines)) as disks:

        def cut_power(ids):
            for id in ids:
                hosts.cut_off(id)  # Nobody hears that their connections closed.
            hosts.kill(*ids)
            for id in ids:
                disks.cut_power(id)
                hosts.reconnect(id)
            hosts.restart(*ids)

        yield hosts.up(), cut_power


def test_power_loss_drops_what_was_not_synced(tmp_path):
    with contextlib.closing(Disks(tmp_path / "disks", ["a"])) as disks:
        for _ in range(5):  # Any process on this machine may sync all disks meanwhile.
            (path := tmp_path / "disks" / "a" / "file").write_text("not synced")
            disks.cut_power("a")
            if not path.exists():
                return
            path.unlink()
    pytest.fail("the file survived")


@pytest.mark.parametrize("victims", ["both holders", "every machine"])
def test_power_loss_just_after_an_acknowledgement(powered, short_job, victims):
    hosts, cut_power = powered
    held_at = SAVE_EVERY + SAVE_EVERY // 2
    with Trial(hosts, short_job, submitted=True, holds=[held_at], every=SAVE_EVERY) as trial:

        def holders():
            shown = trial.record.refresh()[Shown]
            return shown and shown[-1].saved_step == SAVE_EVERY and shown[-1].saved_on

        saved_on = trial.start().wait_for(holders, "the acknowledgement")
        ids = saved_on if victims == "both holders" else hosts.machines
        trial.note_fault("kill", ids)
        cut_power(ids)
        trial.release(held_at)
        trial.finish().check()
        first, second, *_ = sorted({(began.generation, began.state.step) for began in trial.record[Began]})
        assert (first[1], second[1]) == (0, SAVE_EVERY)


def test_two_milliseconds_of_delay_restart_nothing(make_hosts, short_job):
    hosts = make_hosts(controllers=3)
    hosts.delay(0.002)
    with Trial(hosts, short_job) as trial:
        trial.start().finish().check()
        assert len({began.generation for began in trial.record[Began]}) == 1
        steps = [step.at for step in trial.record[Stepped] if step.rank == 0]
        assert steps[-1] - steps[0] > 0.002 * len(steps), "the delay was not in force"


def test_a_machine_at_a_quarter_of_the_speed_changes_no_bit(make_cluster, short_job):
    cluster, done = make_cluster(**SMALL), threading.Event()

    def stutter():
        while not done.wait(0.01):
            cluster.pause("n1")
            time.sleep(0.03)
            cluster.resume("n1")

    with Trial(cluster, short_job) as trial:
        (thread := threading.Thread(target=stutter)).start()
        try:
            trial.start().finish()
        finally:
            done.set()
            thread.join()
        trial.check()
