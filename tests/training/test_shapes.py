"""A gang changes its width and its layout on a real cluster, with the same bits."""

import json

import pytest

import drumline as dl
from tests.support.seccomp import skip_without_file_guard
from tests.support.waiting import wait_for

PROGRAM = """
import json, os, sys, time
import numpy as np
import drumline as dl
from drumline.training.driver.shape import policy, spells, steering

kind, released, options = sys.argv[1], sys.argv[2], json.loads(sys.argv[3])

def fit(gang):
    weights, total = np.zeros(3), 0
    gang.track(weights=weights)
    for epoch in gang.epochs(2):
        for batch in epoch.batches(4):
            if not os.path.exists(released):
                time.sleep(0.05)
            if kind == "hidden":
                sys.hidden = getattr(sys, "hidden", 0) + 1
                total += sys.hidden
            sums = gang.map_reduce(lambda rows: np.cos(rows["id"][:, None] + weights).sum(0), batch, 1)
            weights += np.sin(sums)
    return weights.tolist(), total

def on_progress(self, report, *rest, real=steering.Steering.on_progress, last={}):
    if last.get(report.sender.rank) != report.slots:
        last[report.sender.rank] = report.slots
        print(f"rank {report.sender.rank} uses {report.slots} slots")
    real(self, report, *rest)

steering.Steering.on_progress = on_progress
if kind == "widths":
    policy.Policy._try_width = lambda *_: None
else:  # The forecast and the verdict do not depend on this host's load.
    policy.Forecast.ratio = lambda self, shape: len(shape) / len(self.shape)
    spells.SPELL_S = 0.2
    policy.BUDGET, policy.TRIAL_SPELLS, policy.TIE = 1, 4, 0.01 if kind == "faster" else 100
    policy.Forecast.layouts = lambda self: [{max(self.shape): 2}]
    policy.Policy._replace = lambda *_: False
result = dl.train(fit, dl.range(32_000), workers=2, **options)
print(json.dumps([result.values, result.generations]))
"""


def start(cluster, kind, **options):
    """Returns the job, and a function that lets it end, compares its bits and gives its generations."""
    program, released = cluster.write(PROGRAM), cluster.work / "released"
    job = cluster.start(program, kind, released, json.dumps(options))

    def finish():
        released.touch()
        values, generations = json.loads(job.wait().stdout.splitlines()[-1])
        clean = cluster.run(program, kind, released, json.dumps({"max_restarts": 0}))
        assert values == json.loads(clean.stdout.splitlines()[-1])[0]
        return generations

    return job, finish


def await_shape(cluster, text):
    cluster.wait_for_status(lambda now: any(text in (each["shape"] or "") for each in now["gangs"]), text)
    assert text in cluster.cli("status").stdout and text in cluster.cli("events").stdout


def test_slots_above_the_least_go_to_another_job_and_come_back(make_cluster):
    cluster = make_cluster(nodes=1, slots=6)
    job, finish = start(cluster, "widths", slots_per_worker=(1, 8))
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


@pytest.mark.parametrize(
    ("kind", "verdict", "nodes", "generations"),
    [("faster", "stays on 1 node,", 1, 2), ("slower", "stays on 2 nodes,", 2, 3)],
)
def test_ranks_try_to_share_one_node_and_stay_only_if_that_is_faster(
    make_cluster, kind, verdict, nodes, generations
):
    skip_without_file_guard()
    cluster = make_cluster(nodes=2, slots=1)
    _, finish = start(cluster, kind, min_workers=1)
    await_shape(cluster, verdict)
    [gang] = cluster.wait_for_status(
        lambda now: [x for x in now["gangs"] if x["generation"] == generations - 1 and x["members"]]
    )
    assert len({each["node"] for each in gang["members"]}) == nodes
    assert finish() >= generations


def test_no_layout_is_tried_if_a_restart_would_lose_state(make_cluster):
    skip_without_file_guard()
    cluster = make_cluster(nodes=2, slots=1)
    _, finish = start(cluster, "hidden", min_workers=1)
    await_shape(cluster, "a restart could change its result: new members got other values for fit.total")
    assert finish() == 1


@pytest.mark.parametrize("slots", [(2, 1), (0, 2), (1, 2, 3), (1, 2.5)])
def test_a_bad_range_is_refused(slots):
    with pytest.raises((ValueError, TypeError), match="slots_per_worker"):
        dl.train(print, workers=1, slots_per_worker=slots)
