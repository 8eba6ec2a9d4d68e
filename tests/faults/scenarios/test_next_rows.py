"""A gang trains on from the copies of its next rows, while a lost machine's are made again."""

import inspect
import json
import os
import signal

import pytest

from drumline.data.scheduler.next_rows import Stretch
from tests.faults.scenarios.gates import Gates
from tests.support.machines import EACH_NODE_A_MACHINE

PROGRAM = """
    import json, os
    import numpy as np
    import drumline as dl
    from drumline.data.scheduler import next_rows
    from gates import Gates

    gates, next_rows.SLOW_REPAIR_S, next_rows.MARGIN = Gates(os.getcwd()), 0, 10**6

    def follow(self, wanted, window, *rest, original=next_rows.NextRowCopies.follow):
        if gates.passes("step 2") < 2:  # By then the readers have reported the end of the first window.
            return
        original(self, wanted, window, *rest)
        if window > 10 and all(each in self._stage.seconds for each in [*range(21), *wanted[:window]]):
            print("copied", len(self._stage.seconds), self._stage.holders[10], flush=True)

    next_rows.NextRowCopies.follow = follow

    def make(frame):
        gates.pass_through("making")
        return frame

    def fit(gang):
        gang.track(ids=(ids := []))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(100):
                gates.pass_through(f"step {gang.step}")
                ids.append(int(gang.all_reduce(np.array([batch["id"].sum()]))[0]))
        return ids

    data = dl.range(12_800, blocks=64).map_batches(make)
    options = {"shuffle": False, "unchecked": [os.getcwd()]}
    print(json.dumps(dl.train(fit, data, workers=2, **options).values[0]))
"""


@pytest.mark.parametrize("must_restart", [False, True])
def test_it_steps_on_though_no_lost_row_can_be_made_yet(make_cluster, must_restart):
    """Steps 0 to 20 read a block each. The members have those in hand, so only new ones need the copies."""
    cluster = make_cluster(up=False)
    cluster.env["PYTHONPATH"] = str(cluster.write(EACH_NODE_A_MACHINE, "hook/sitecustomize.py").parent)
    cluster.write(inspect.getsource(inspect.getmodule(Gates)), "gates.py")
    (gates := Gates(cluster.work)).shut("step 2")
    program = cluster.up(nodes=6, slots=1).start(PROGRAM)
    program.wait_for_output("copied")
    _, count, holder = next(line for line in program.stdout.splitlines() if "copied" in line).split()
    assert int(count) < 64
    gates.shut("making")
    members = cluster.status()["gangs"][0]["members"]
    cluster.kill(holder)
    if must_restart and all(member["node"] != holder for member in members):
        os.kill(gates.waiting("step 2")[0], signal.SIGKILL)
    gates.open("step 2")
    cluster.wait_for_status(lambda _: gates.passes("step 20"))
    gates.open("making")
    assert sum(json.loads(program.wait(check=True).stdout.splitlines()[-1])) == sum(range(12_800))


def test_the_stretch_reaches_as_far_ahead_as_the_gang_has_lately_come():
    stretch = Stretch()
    for now in range(30):
        found = stretch.move(range(3 * now, 1000), window=2, seconds=10, most=1000, now=now)
    assert found[0] == 87 and sorted(found) == list(range(87 - 33, 87 + 4 + 33))
    assert stretch.move(range(87, 1000), 2, 10, most=5, now=30) == [87, 88, 89, 90, 91]
    assert stretch.move(range(87, 1000), 2, 10, most=1000, now=50) == [87, 88, 89, 90]


def test_the_stretch_has_the_window_behind_though_it_never_saw_that_pass():
    assert Stretch().move(range(4, 99), 2, 10, most=99, now=0, behind=[2, 3]) == [4, 5, 6, 7, 3, 2]
    assert Stretch().move(range(4, 99), 2, 10, most=5, now=0, behind=[2, 3]) == [4, 5, 6, 7, 3]
