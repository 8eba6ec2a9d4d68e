"""Every team is replaced again and again, wherever its loop happens to be. The bits must not change."""

import json

import pytest

from tests.support.seccomp import skip_without_file_guard
from tests.support.waiting import wait_for

PROGRAM = """
import json, os, sys, time
import numpy as np
import drumline as dl
from drumline.training.driver.replicas import state, timing

def fit(gang):
    weights, own = np.zeros(width), np.zeros(3000)
    gang.track(weights=weights)
    best, history = 0.0, []
    for epoch in gang.epochs(epochs):
        rate = gang.all_reduce(np.array([1 / (1 + epoch.index)]), "mean")
        for batch in epoch.batches(4):
            if not os.path.exists(released):
                time.sleep(0.03)
            own[gang.step % 3000] += np.random.random() + batch["id"].sum()
            pending = gang.all_reduce_async(np.cos(weights + own[gang.step % 3000]))
            history.append(gang.all_gather(int(batch["id"].sum()))[-1])
            weights += rate * pending.wait()
            del pending
        for rows in gang.validation(2):
            best = max(best, float(gang.all_reduce(np.sin(rows["id"] + weights[0]).sum())))
    return weights.sum(), own.sum(), best, sum(history)

epochs, rows, width, every = map(int, sys.argv[1:5])
released = sys.argv[5]
if not os.path.exists(released):
    handle = state.ReplicasState.handle

    def restless(self, event):
        self._shunned.clear()
        for team in [] if os.path.exists(released) else self.teams:
            team.must_leave, team.cause, team.backoff.until_s = True, "it is restless", 0
        return handle(self, event)

    state.ReplicasState.handle, timing.NO_ROOM_WAIT_S = restless, 0.25
result = dl.train(fit, dl.range(rows), validation=dl.range(8), workers=3, checkpoint_every=every or None)
print(json.dumps([result.values, result.generations]))
"""


@pytest.mark.parametrize(
    ("epochs", "rows", "width", "every"),
    [(400, 60, 3, 0), (400, 60, 3, 7), (6, 1800, 100_000, 0)],
    ids=["short epochs", "counted checkpoints", "long sums"],
)
def test_the_bits_stay_through_many_replacements_and_a_restart(make_cluster, epochs, rows, width, every):
    skip_without_file_guard()
    cluster = make_cluster(nodes=5, slots=1)
    program, released = cluster.write(PROGRAM), cluster.work / "released"
    job = cluster.start(program, epochs, rows, width, every, released)
    wait_for(lambda: cluster.cli("events").stdout.count("gang moved") >= 6, "six replacements")
    saved = cluster.status()["gangs"][0]["step"]
    gang = cluster.wait_for_status(lambda now: [x for x in now["gangs"] if (x["saved_step"] or 0) > saved])[0]
    assert gang["generation"] == 0
    nodes = [node["id"] for node in cluster.status()["nodes"]]
    cluster.kill(*nodes)
    released.touch()
    cluster.up()
    values, generations = json.loads(job.wait().stdout.splitlines()[-1])
    stays = [each["text"] for each in cluster.json("events") if each["kind"] == "gang stays"]
    assert generations > 1 and not [text for text in stays if "other" in text and "too few" not in text]
    assert values == json.loads(cluster.run(program, epochs, rows, width, every, released).stdout)[0]
