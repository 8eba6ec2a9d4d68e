"""Short trials for a cluster with a planted defect."""

import os
import signal

from tests.faults.record import Began, Shown
from tests.faults.trial import Trial

HOLD = 250


def seen(trial, kind, condition):
    trial.wait_for(lambda: any(map(condition, trial.record.refresh()[kind])), f"an entry {kind.__name__}")


def with_a_restart(cluster, job, saved_step=200, meanwhile=lambda trial: None):
    """Kill rank 0 at step 250, with a checkpoint every 100 steps, and return the violations."""
    with Trial(cluster, job, holds=[HOLD], every=100) as trial:
        trial.start().reach(HOLD)
        seen(trial, Shown, lambda shown: shown.saved_step == saved_step)
        os.kill(next(began.pid for began in trial.record[Began] if began.rank == 0), signal.SIGKILL)
        seen(trial, Began, lambda began: began.generation[1] > 0)
        meanwhile(trial)
        trial.release(HOLD)
        return trial.finish().violations()


def without_faults(cluster, job):
    with Trial(cluster, job) as trial:
        return trial.start().finish().violations()
