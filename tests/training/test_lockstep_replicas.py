"""A replica has forks too, under its file guard, and goes on with them once its twin is lost."""

import json

from tests.support.seccomp import skip_without_file_guard
from tests.support.waiting import wait_for

PROGRAM = """
import json, math, mmap, os, sys, time
import numpy as np
import drumline as dl
from drumline.training.member.lockstep import leading

def is_released():
    return leading.released[0]  # Any system call would end the forks.

def fit(gang):
    leading.MOST_LOOP_S, leading.START_EVERY = math.inf, 16
    with open(released, "rb") as file:
        leading.released = mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_READ)
    gang.track(weights=(weights := np.zeros(3)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(4):
            time.sleep(0 if is_released() else 0.05)
            sums = gang.map_reduce(lambda rows: np.cos(rows["id"][:, None] + weights).sum(0), batch, 1)
            weights[:] = 0.99 * weights + sums
    return weights.tolist(), gang._parts.pieces.lockstep.turns

replicas, slots, released = sys.argv[1:]
result = dl.train(fit, dl.range(40_000), workers=2, slots_per_worker=int(slots), replicas=int(replicas))
print(json.dumps([result.values, result.generations]))
"""


def test_a_replica_with_forks_takes_over(make_cluster):
    skip_without_file_guard()
    cluster = make_cluster(nodes=4, slots=2)
    (released := cluster.work / "released").write_bytes(b"\0")
    job = cluster.start(program := cluster.write(PROGRAM), 2, 2, released)
    wait_for(lambda: sum(each["kind"] == "replica ready" for each in cluster.json("events")) >= 2)
    cluster.kill(cluster.status()["gangs"][0]["members"][0]["node"])
    with released.open("r+b") as file:
        file.write(b"\1")
    values, generations = json.loads(job.wait().stdout)
    clean, _ = json.loads(cluster.run(program, 1, 1, released).stdout)
    assert (values[0][0], generations) == (clean[0][0], 1) and values[0][1]
