"""A controller's disk is older than a checkpoint whose holders it never knew, and they are away."""

import json
import time

import numpy as np
import pytest

from tests.faults import outside
from tests.support.waiting import wait_for

TRAIN = """
import sys
import numpy as np
import drumline as dl

value = int(sys.argv[1])

def fit(gang):
    gang.track(weights=np.full(100_000, value), bias=np.full(2, value))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(10):
            pass

dl.connect()
dl.train(fit, dl.range(10 * value), workers=1, name="model")
"""
LOAD = "import drumline as dl; dl.connect(); print(dl.load_checkpoint('model').step)"
VERDICT = "disk is old or was emptied"
EARLY, LATE = ("n0", "n1"), ("n2", "n3", "n4")


def has_heard_of_a_commit(hosts, node):
    return (json.loads((hosts.disk(node) / "node.json").read_text())["witness"] or {}).get("revision")


def start(hosts, *ids):
    hosts.restart(*ids)
    for node in (id for id in ids if id.startswith("n")):
        hosts.wait_for_node(node, "alive")


def forget_a_run(hosts, witnesses):
    """Only the late nodes hold r1, which the controller's disk lacks. Everything is left down."""
    start(hosts, "c0", *EARLY)
    hosts.run("import drumline as dl; dl.connect()")
    old_disk = hosts.copy_disk("c0")
    hosts.kill(*EARLY)
    start(hosts, *LATE)
    hosts.run(TRAIN, 7)
    wait_for(lambda: all(outside.copies_on(hosts.disk(node)) for node in LATE), "three copies")
    start(hosts, *witnesses)
    wait_for(lambda: all(has_heard_of_a_commit(hosts, node) for node in (*LATE, *witnesses)), "the news")
    hosts.kill(*LATE, *witnesses)
    hosts.roll_back("c0", old_disk)


def wait_for_verdict(hosts):
    wait_for(lambda: VERDICT in hosts.run(LOAD, check=False).stderr, "the controller to refuse")


def check_salvage(hosts):
    folders = [hosts.disk(node) for node in LATE]
    assert hosts.cli("checkpoints", "salvage", *folders).stdout.count("r1") == len(LATE)
    hosts.cli("checkpoints", "salvage", *folders, "--run=r1", "--to", file := hosts.work / "model.npz")
    with np.load(file) as model:
        assert np.array_equal(model["weights"], np.full(100_000, 7)) and list(model["bias"]) == [7, 7]


@pytest.fixture
def hosts(make_hosts):
    return make_hosts(nodes=5, up=False)


def test_a_node_without_a_copy_gives_old_records_away(hosts):
    forget_a_run(hosts, witnesses=["n0"])
    assert not outside.copies_on(hosts.disk("n0"))
    hosts.restart("c0", *EARLY)
    wait_for_verdict(hosts)
    check_salvage(hosts)


def test_holders_that_return_after_their_runs_id_was_used_again_keep_their_copies(hosts):
    """No node that is up was there at the commit, so nothing can tell the controller until they return."""
    forget_a_run(hosts, witnesses=[])
    start(hosts, "c0", *EARLY)
    assert "confirm-records" in hosts.run(TRAIN, 20, check=False).stderr
    hosts.cli("confirm-records")  # The operator's mistake, which must not cost the holders their copies.
    for _ in range(3):  # Until the old records have overtaken the lost ones in every count.
        hosts.run(TRAIN, 20)
    hosts.restart(*LATE)
    wait_for(lambda: all("is kept out" in hosts.log(node) for node in LATE), "the holders to be refused")
    time.sleep(2)
    assert hosts.run(LOAD).stdout == "20\n"
    check_salvage(hosts)
