"""Links that reset or lose large packets, a leader without its peers, and a long time without any leader."""

import os
import signal
import time

import pytest

from drumline.control.records.etcd.term import QUORUM_TIMEOUT_S
from tests.faults.hosts import CLIENT
from tests.faults.record import Began
from tests.faults.scenarios import moves
from tests.faults.trial import Trial
from tests.support.waiting import wait_for

IMPATIENT = """
import pathlib, sys, time
import drumline as dl
from drumline.runtime.session import cluster_link

cluster_link.LEADER_TIMEOUT_S = 0.5
dl.connect()
(folder := pathlib.Path(sys.argv[1])).joinpath("connected").touch()
while not (folder / "down").exists():
    time.sleep(0.01)
time.sleep(3 * cluster_link.LEADER_TIMEOUT_S)
(folder / "waited").touch()
print("the sum is", dl.train(lambda gang: gang.rank + 20, workers=2).values[1] * 2)
"""


@pytest.mark.parametrize("harm", ["reset", "large"])
def test_a_gang_waits_for_a_spoiled_link_to_its_program(make_hosts, gated_job, harm):
    hosts = make_hosts(slots=1)
    with Trial(hosts, gated_job, holds=[250], every=100) as trial:
        trial.start().reach(250)
        node = moves.node_of(trial, member := moves.members(trial)[0])
        trial.note_fault("cut one way", [CLIENT, node])
        hosts.cut(CLIENT, node, harm)
        os.kill(member, signal.SIGKILL)
        trial.release(250)
        awaited = f"links to be repaired: the program cannot talk to {node}"
        trial.wait_for(lambda: awaited in [job["waiting_for"] for job in hosts.status()["jobs"]], awaited)
        hosts.mend(CLIENT, node, harm)
        trial.note_healed([CLIENT, node])
        trial.finish().check()


@pytest.mark.parametrize("harm", ["all", "reset"])
def test_a_gang_runs_on_when_its_leader_is_cut_off_from_the_other_controllers(make_hosts, gated_job, harm):
    hosts = make_hosts(controllers=3)
    with Trial(hosts, gated_job, holds=[250], every=100) as trial:
        trial.start().reach(250)
        trial.note_fault("cut partly", [old := hosts.leader()])
        for other in {"c0", "c1", "c2"} - {old}:
            hosts.cut(old, other, harm), hosts.cut(other, old, harm)
        time.sleep(QUORUM_TIMEOUT_S + 2)  # Until it has stepped down.
        trial.wait_for(lambda: hosts.leader() != old, "a successor")
        trial.release(250)
        trial.finish().check()
        assert [event for event in hosts.json("events") if event["kind"] == "node died"] == []
        assert len({began.generation for began in trial.record[Began]}) == 1


@pytest.mark.parametrize("spared", [0, 1])
def test_a_gang_runs_on_when_most_nodes_cannot_reach_its_leader(make_hosts, gated_job, spared):
    hosts = make_hosts(controllers=3)
    with Trial(hosts, gated_job, holds=[250], every=100) as trial:
        trial.start().reach(250)
        trial.note_fault("cut partly", [old := hosts.leader()])
        nodes = [id for id in hosts.machines if id.startswith("n")][spared:]
        hosts.hide_from_leader(*nodes)
        hosts.namespace(old).drop("input", list(map(hosts._ip, nodes)))
        trial.wait_for(lambda: hosts.leader() != old, "a successor")
        trial.release(250)
        trial.finish().check()
        assert hosts.log(old).count("gives way") == 1


def test_a_submitted_program_waits_for_a_leader_longer_than_any_other(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2, slots=1)
    submitting = cluster.start_cli("submit", cluster.write(IMPATIENT), "--", tmp_path)
    wait_for((tmp_path / "connected").exists, "the program")
    cluster.kill("c0")
    (tmp_path / "down").touch()
    wait_for((tmp_path / "waited").exists, "the end of the outage")
    cluster.up()
    assert "the sum is 42" in submitting.wait().output
