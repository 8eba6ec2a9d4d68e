"""`replicas=2`: a lost or slow machine costs no restart, and the two copies never disagree unnoticed."""

import json
import os
import signal

import pytest

import drumline as dl
from tests.support.seccomp import skip_without_file_guard
from tests.support.throttle import throttled
from tests.support.waiting import wait_for

PROGRAM = """
import json, os, sys, time
import numpy as np
import drumline as dl

def fit(gang):
    weights = np.zeros(3)
    large = np.zeros(5000), np.zeros(5000)  # Snapshots hold a blob that ranks share, and one with timings.
    gang.track(weights=weights)
    scratch = np.zeros((1, 3))

    def sums_of(rows):
        return np.cos(rows["id"][:, None] + weights, out=scratch).sum(0)

    for epoch in gang.epochs(3):
        for batch in epoch.batches(2):
            began = time.perf_counter()
            if not os.path.exists(released):
                time.sleep(0.02)
            sums = gang.map_reduce(sums_of, batch, 1)
            noise = np.random.random() + os.getpid() * os.path.exists(released + "-spoilt")
            if os.path.exists(f"{released}-spoilt-{os.getpgrp()}"):
                noise += 1
                open(f"{released}-wrong-{gang.step}", "w").close()
            weights[:] = 0.99 * weights + sums + gang.all_reduce(np.full(3, noise))
            large[0][gang.step % 5000], large[1][gang.step % 5000] = weights[0], time.perf_counter() - began
            if gang.step % 100 == 0:
                gang.report(weight=weights[0])
            if gang.rank == 0 and os.path.exists(released + "-save"):
                with open(released + "-saved", "w") as file:
                    file.write(str(os.getpid()))
                del file
        if gang.rank == 0:
            print("epoch", epoch.index)
    with open(f"{released}-ends", "a") as ends:
        ends.write(f"{gang.rank}")
    return weights.tolist(), large[0].sum()

replicas, released = sys.argv[1:]
result = dl.train(fit, dl.range(12_000), workers=4, replicas=int(replicas), max_restarts=1)
print(json.dumps([result.values, result.metrics.rows(), result.generations]))
"""

ELASTIC_PROGRAM = """
import os, sys, time
import numpy as np
import drumline as dl

def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            if not os.path.exists(released):
                time.sleep(0.02)
            total += gang.all_reduce(batch["id"].sum(keepdims=True))
    return int(total[0])

released = sys.argv[1]
print(dl.train(fit, dl.range(12_000), workers=2, min_workers=1, replicas=2, checkpoint_every=10**6).values)
"""


class Run:
    """Two teams of two ranks, and a node to spare beside their replicas."""

    clean = None  # The result of one copy with no fault.

    def __init__(self, make_cluster):
        skip_without_file_guard()
        self.cluster = cluster = make_cluster(nodes=5, slots=2)
        cluster.kill("n2", "n3", "n4")  # Or the gang would spread over all nodes.
        for node in "n2", "n3", "n4":
            cluster.wait_for_node(node, "dead")
        self.program, self.released = cluster.write(PROGRAM), cluster.work / "released"
        self.job = cluster.start(self.program, 2, self.released)
        cluster.wait_for_status(lambda status: [each for each in status["gangs"] if each["step"]])
        cluster.up()
        self.await_events("replica ready", 2)

    def events(self, kind):
        return [each["text"] for each in self.cluster.json("events") if each["kind"] == kind]

    def await_events(self, kind, count=1, having=""):
        try:
            wait_for(lambda: sum(having in text for text in self.events(kind)) >= count, f"{kind} {having}")
        finally:
            print(self.cluster.cli("events").stdout)

    def gang(self):
        return self.cluster.status()["gangs"][0]

    def leader(self, rank=0):
        return self.gang()["members"][rank]["node"]

    def replica(self):
        return [text for text in self.events("replica ready") if "ranks 0 to 1" in text][-1].split()[-1]

    def finish(self):
        """Check the result, and return the generations."""
        self.released.touch()
        self.output = self.job.wait().stdout
        values, metrics, generations = json.loads(self.output.splitlines()[-1])
        if not Run.clean:
            (at_once := self.cluster.work / "at-once").touch()
            Run.clean = json.loads(self.cluster.run(self.program, 1, at_once).stdout.splitlines()[-1])[:2]
        assert [values, metrics] == Run.clean
        return generations


@pytest.fixture
def run(make_cluster):
    return Run(make_cluster)


def test_one_copy_prints_reports_and_goes_on_below_the_loop(run):
    assert run.gang()["slots_held"] == 8
    assert "scratch" not in run.cluster.cli("events").stdout
    assert run.finish() == 1
    assert all("fell behind" in text for text in run.events("copy took over"))  # As on a busy host.
    if not run.events("copy took over"):
        assert run.output.count("epoch 2") == 1
    assert sorted((run.cluster.work / "released-ends").read_text()) == list("0123")


def test_destroyed_machines_cost_no_restart_and_a_copy_is_made_again(run):
    run.cluster.kill(run.leader())
    run.await_events("replica ready", 3)
    run.cluster.kill(run.replica())
    wait_for(lambda: run.gang()["slots_held"] == 6, "the end of its leases")
    saved = run.gang()["saved_step"]
    wait_for(lambda: run.gang()["saved_step"] > saved, "a later checkpoint")
    assert run.finish() == 1


def test_the_loss_of_both_copies_restarts_the_gang(run):
    saved = wait_for(lambda: run.gang()["saved_step"], "a checkpoint")
    wait_for(lambda: run.gang()["saved_step"] > saved, "one that was taken with replicas")
    members = run.gang()["members"]
    run.cluster.pause(replica := run.replica())
    os.kill(members[0]["pid"], signal.SIGKILL)
    run.cluster.kill(replica)
    assert run.finish() == 2


def test_a_leader_that_is_paused_or_lags_is_dropped_and_changes_nothing_when_it_wakes(run):
    run.cluster.pause(node := run.leader())
    run.await_events("copy took over")
    run.cluster.resume(node)
    with throttled(run.cluster.pid(node := run.leader(2)), 8):
        run.await_events("copy took over", having=f"node {node} fell behind")
    assert run.finish() == 1


def test_copies_that_differ_stop_the_run(run):
    (run.cluster.work / "released-spoilt").touch()
    ended = run.job.wait(check=False)
    assert "GangFailedError: the two replicas of ranks" in ended.stderr and "all_reduce" in ended.stderr


def test_a_faulty_copy_whose_twin_is_lost_stops_the_run_before_its_numbers_are_saved(run):
    run.cluster.pause(run.leader())
    (run.cluster.work / f"released-spoilt-{run.cluster.pid(run.replica())}").touch()
    assert "GangFailedError: the two replicas of ranks 0 to 1" in run.job.wait(check=False).stderr
    first_wrong = min(int(each.name.rpartition("-")[2]) for each in run.cluster.work.glob("released-wrong-*"))
    assert run.events("copy took over")
    assert all(int(text.split()[1][:-1]) <= first_wrong for text in run.events("checkpoint saved"))


def test_only_the_leader_writes_a_file_and_replicas_give_way_to_a_gang_that_waits(run):
    (run.cluster.work / "released-save").touch()
    run.await_events("replica missing", having="its code would")
    (run.cluster.work / "released-save").unlink()
    saved = run.cluster.work / "released-saved"
    assert int(wait_for(saved.read_text, "the last write")) == run.gang()["members"][0]["pid"]
    other = "import drumline as dl; print(dl.train(lambda gang: gang.rank, workers=6).values)"
    assert "[0, 1, 2, 3, 4, 5]" in run.cluster.run(other).stdout
    run.await_events("replica missing", having="another gang is waiting")
    assert run.finish() == 1


def test_a_gang_that_may_shrink_gets_a_copy_long_before_its_first_checkpoint_is_due(make_cluster):
    skip_without_file_guard()
    cluster = make_cluster(nodes=4, slots=1)
    job = cluster.start(cluster.write(ELASTIC_PROGRAM), released := cluster.work / "released")
    wait_for(lambda: "replica ready" in [each["kind"] for each in cluster.json("events")], "a replica")
    released.touch()
    assert json.loads(job.wait().stdout) == [sum(range(12_000))] * 2


@pytest.mark.parametrize(
    ("options", "text"), [({"replicas": 3}, "1 or 2"), ({"replicas": 2, "deterministic": False}, "repeat")]
)
def test_what_replicas_cannot_do_is_refused(options, text):
    with pytest.raises(ValueError, match=text):
        dl.train(print, workers=1, **options)
