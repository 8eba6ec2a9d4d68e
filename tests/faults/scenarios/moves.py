"""What the scenarios do to a `Trial`, and ask of it."""

import os
import signal

from tests.faults import outside
from tests.faults.record import Began, Shown, Trained
from tests.faults.trial import REPOSITORY
from tests.support.processes import is_running


def program(module):
    """The source of a program that runs one of this folder's."""
    path = f"import sys; sys.path.insert(0, {str(REPOSITORY)!r})"
    return f"{path}\nfrom tests.faults.scenarios.{module} import main\nmain()\n"


def first(trial, kind, condition, what):
    """Wait for an entry of the record."""
    return trial.wait_for(lambda: next(filter(condition, trial.record.refresh()[kind]), None), what)


def holders(trial, step, copies=2):
    """The nodes that hold the checkpoint of `step`, once it is the saved one and has that many copies."""

    def found():
        shown = trial.record.refresh()[Shown]
        return shown and shown[-1].saved_step == step and shown[-1].saved_on[copies - 1 :] and shown[-1]

    return trial.wait_for(found, f"{copies} copies of step {step}").saved_on


def newest_generation(trial):
    return max(began.generation for began in trial.record.refresh()[Began])


def members(trial):
    """The process of each rank of the newest generation, once all have begun."""

    def found():
        began = trial.record.refresh()[Began]
        newest = max((each.generation for each in began), default=None)
        pids = {each.rank: each.pid for each in began if each.generation == newest}
        return len(pids) == trial.job.workers and [pids[rank] for rank in sorted(pids)]

    return trial.wait_for(found, "every member")


def wait_for_restart(trial, generation):
    return first(trial, Began, lambda began: began.generation > generation, "the next generation")


def node_of(trial, pid):
    [node] = [node for node in trial.disks if pid in outside.descendants(trial.cluster.pid(node))]
    return node


def wipe(trial, node):
    trial.note_fault("wipe", [node], [node])
    trial.cluster.wipe(node)


def stop(pid):
    os.kill(pid, signal.SIGSTOP)


def wake(pid):
    os.kill(pid, signal.SIGCONT)


def result(trial):
    return trial.record.refresh()[Trained][-1]


def disks_with(trial, step):
    """Each disk that has this step intact, and whether it has noted the commit."""
    disks = {node: outside.copies_on(disk) for node, disk in trial.disks.items()}
    return {node: disks[node][copy] for node in disks for copy in disks[node] if copy.step == step}


def running(pids):
    return [pid for pid in pids if is_running(pid) and outside.state_of(pid) == "running"]


def node_deaths(cluster):
    return [event for event in cluster.json("events") if event["kind"] == "node died"]
