"""Links that stay cut, one way or both, while every machine lives on."""

import pytest

from tests.faults.hosts import CLIENT
from tests.faults.scenarios import moves
from tests.faults.scenarios.gates import Gates
from tests.faults.trial import Trial

# Packets from the first to the second vanish. A number stands for a node: in training, that rank's.
CUTS = {
    "two members": [(0, 1), (1, 0)],
    "member to member": [(1, 0)],
    "node to controller": [(1, "c0")],
    "controller to node": [("c0", 1)],
    "node to program": [(1, CLIENT)],
    "program to node": [(CLIENT, 1)],
}


def cut(trial, links, nodes):
    for link in links:
        sender, receiver = (nodes[end] if isinstance(end, int) else end for end in link)
        trial.note_fault("cut one way", [sender, receiver])
        trial.cluster.cut(sender, receiver)


@pytest.mark.parametrize("links", CUTS.values(), ids=CUTS)
def test_a_cut_in_training(make_hosts, gated_job, links):
    with Trial(make_hosts(), gated_job, holds=[250], every=100) as trial:
        trial.start().reach(250)
        cut(trial, links, [moves.node_of(trial, pid) for pid in moves.members(trial)])
        trial.release(250)
        trial.finish().check()


@pytest.mark.parametrize("name", ["two members", "member to member", "program to node"])
def test_a_cut_in_a_shuffle(make_hosts, gated_job, name):
    with Trial(make_hosts(), gated_job) as trial:
        gates = Gates(trial.record.folder)
        gates.shut("first shuffle")
        trial.start().wait_for(lambda: gates.waiting("first shuffle"), "the shuffle")
        cut(trial, CUTS[name], list(trial.disks))
        gates.open("first shuffle")
        trial.finish().check()


def test_a_gang_that_needs_both_ends_of_a_cut_link_waits_for_it(make_hosts, gated_job):
    hosts = make_hosts(slots=1)
    with Trial(hosts, gated_job, holds=[250], every=100) as trial:
        trial.start().reach(250)
        nodes = [moves.node_of(trial, pid) for pid in moves.members(trial)]
        cut(trial, CUTS["two members"], nodes)
        trial.release(250)
        awaited = "links to be repaired: {} cannot talk to {}".format(*sorted(nodes[:2]))
        trial.wait_for(lambda: awaited in [job["waiting_for"] for job in hosts.status()["jobs"]], awaited)
        hosts.mend(nodes[0], nodes[1]), hosts.mend(nodes[1], nodes[0])
        trial.note_healed(nodes[:2])
        trial.finish().check()


def test_a_gang_leaves_a_node_that_is_cut_off_from_itself(make_hosts, gated_job):
    """It answers the controller, the program and other nodes, but not its own members."""
    with Trial(make_hosts(nodes=3), gated_job, holds=[250], every=100) as trial:
        trial.start().reach(250)
        node = moves.node_of(trial, moves.members(trial)[0])
        cut(trial, [(node, node)], [])
        trial.release(250)
        trial.finish().check()
        assert f"on node {node} was cut off" in trial.program.stderr


def test_a_gang_leaves_a_node_from_which_its_final_state_could_not_be_fetched(make_hosts):
    source = """
        import os, sys, time, numpy as np, drumline as dl
        from drumline.runtime.context import current_worker

        def fit(gang, cut=sys.argv[1]):
            gang.track(weights=np.arange(500_000))
            print(current_worker().node.id, "trains", flush=True)
            while not os.path.exists(cut):
                time.sleep(0.05)

        dl.train(fit, workers=1, max_restarts=1)
    """
    program = (hosts := make_hosts()).start(source, hosts.work / "cut").wait_for_output("trains")
    home = program.stdout.partition(" trains")[0][-2:]
    for other in {"n0", "n1", "n2", "n3"} - {home}:
        hosts.cut(other, home, "reset")
    (hosts.work / "cut").touch()
    assert program.wait().stdout.count(f"{home} trains") == 1
