"""A gang that is placed early runs none of the user's code until its old members can no longer wake."""

import json

import pytest

from tests.support.machines import EACH_NODE_A_MACHINE

# Or a loaded host would take longer to start the new members than the old lease lasts.
LONG_LEASE = """
from drumline.protocol import control_messages
control_messages.MIN_WARD_LEASE_S = 15.0
from drumline.control.runs import generations
generations.PREPARING_S = 15.0
"""

# Its import, and each unpickling of a `Model`, note the members that could still run.
MODULE = """
import os, pathlib, signal

HERE = pathlib.Path(os.environ["WORK"])

def may_run(pid):
    try:
        status = pathlib.Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    is_killed = int(status.partition("ShdPnd:")[2].split()[0], 16) >> (signal.SIGKILL - 1) & 1
    return not is_killed and "zombie" not in status

def look(what):
    for old in HERE.glob("old-*"):
        with open(HERE / "seen", "a") as seen:
            print(what, may_run(old.name[4:]), file=seen)

class Model:
    total = 0.0

    def __setstate__(self, state):
        look("unpickled")
        vars(self).update(state)

look("imported")
"""

PROGRAM = """
import time
import numpy as np, drumline as dl
import watchful

def fit(gang):
    watchful.look("called")
    gang.track(state=(state := {"model": watchful.Model()}))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(2):
            state["model"].total += float(gang.all_reduce(np.array([batch["id"].sum()]))[0])
            time.sleep(0 if (watchful.HERE / "go").exists() else 0.05)
    return state["model"].total

print(dl.train(fit, dl.range(4000), workers=2, checkpoint_every=5, unchecked=[watchful.HERE]).values)
"""


def members_after(cluster, generation):
    """Once a later generation has taken a step and has a checkpoint."""

    def members(status):
        gangs = (each for each in status["gangs"] if each["generation"] > generation and each["saved_step"])
        return next((each for each in gangs if all(member["pid"] for member in each["members"])), None)

    return cluster.wait_for_status(members)


@pytest.mark.parametrize("meanwhile", ["nothing", "another pause", "another leader"])
def test_none_of_the_users_code_runs_beside_a_paused_member(make_cluster, meanwhile):
    cluster = make_cluster(up=False)
    hook = cluster.write(EACH_NODE_A_MACHINE + LONG_LEASE, "hook/sitecustomize.py")
    cluster.env |= {"PYTHONPATH": str(hook.parent), "WORK": str(cluster.work)}
    cluster.write(MODULE, "watchful.py")
    job = cluster.up(nodes=5, slots=1, controllers=3 if meanwhile == "another leader" else 1).start(PROGRAM)
    gang, leader = members_after(cluster, -1), cluster.leader()
    cluster.pause(gang["members"][1]["node"])
    (cluster.work / f"old-{gang['members'][1]['pid']}").touch()
    if meanwhile != "nothing":
        early = members_after(cluster, gang["generation"])
        cluster.kill(leader) if meanwhile == "another leader" else cluster.pause(early["members"][0]["node"])
    (cluster.work / "go").touch()
    assert json.loads(job.wait().stdout.splitlines()[-1]) == [sum(range(4000))] * 2
    seen = set((cluster.work / "seen").read_text().splitlines())
    assert seen == {"imported False", "unpickled False", "called False"}
