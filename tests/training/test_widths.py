"""A gang changes its width on a real cluster, with the same bits."""

import json

import pytest

import drumline as dl
from tests.support.waiting import wait_for

PROGRAM = """
import json, os, sys, time
import numpy as np
import drumline as dl
from drumline.training.driver.replicas.performer import Replicas

released, options = sys.argv[1], json.loads(sys.argv[2])

def fit(gang):
    weights = np.zeros(3)
    gang.track(weights=weights)
    for epoch in gang.epochs(2):
        for batch in epoch.batches(4):
            if not os.path.exists(released):
                time.sleep(0.05)
            sums = gang.map_reduce(lambda rows: np.cos(rows["id"][:, None] + weights).sum(0), batch, 1)
            weights += np.sin(sums)
    return weights.tolist()

def on_progress(self, report, real=Replicas.on_progress, last={}):
    if last.get(report.sender.rank) != report.slots:
        last[report.sender.rank] = report.slots
        print(f"rank {report.sender.rank} uses {report.slots} slots")
    real(self, report)

Replicas.on_progress = on_progress
result = dl.train(fit, dl.range(32_000), workers=2, **options)
print(json.dumps([result.values, result.generations]))
"""


def start(cluster, **options):
    """Returns the job, and a function that lets it end, compares its bits and gives its generations."""
    program, released = cluster.write(PROGRAM), cluster.work / "released"
    job = cluster.start(program, released, json.dumps(options))

    def finish():
        released.touch()
        values, generations = json.loads(job.wait().stdout.splitlines()[-1])
        clean = cluster.run(program, released, json.dumps({"max_restarts": 0}))
        assert values == json.loads(clean.stdout.splitlines()[-1])[0]
        return generations

    return job, finish


def test_slots_above_the_least_go_to_another_job_and_come_back(make_cluster):
    cluster = make_cluster(nodes=1, slots=6)
    job, finish = start(cluster, slots_per_worker=(1, 8))
    job.wait_for_output("rank 0 uses 3 slots")
    narrow = job.stdout.count("rank 0 uses 1 slots")
    other = cluster.start("""
        import os, time, drumline as dl
        def fit(gang):
            while not os.path.exists("enough"):
                time.sleep(0.05)
        dl.train(fit, workers=4, queue_timeout=60)
    """)
    wait_for(lambda: job.stdout.count("rank 0 uses 1 slots") > narrow, "the ranks to narrow")
    wide = job.stdout.count("rank 0 uses 3 slots")
    (cluster.work / "enough").touch()
    other.wait()
    wait_for(lambda: job.stdout.count("rank 0 uses 3 slots") > wide, "the ranks to widen")
    assert finish() == 1


@pytest.mark.parametrize("slots", [(2, 1), (0, 2), (1, 2, 3), (1, 2.5)])
def test_a_bad_range_is_refused(slots):
    with pytest.raises((ValueError, TypeError), match="slots_per_worker"):
        dl.train(print, workers=1, slots_per_worker=slots)
