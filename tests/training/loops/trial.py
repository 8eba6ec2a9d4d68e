"""Runs a generated program with and without faults, and compares the two results bit for bit."""

import json
import os
import random
import signal
import subprocess
import sys
import time
import warnings
from pathlib import Path

import drumline as dl
from tests.training.loops import generated
from tests.training.programs import REPOSITORY

DRIVER_KILLS = 0.15  # The share of programs. Each takes two more processes.


def exactly(value):
    """Text that differs if any bit, dtype or order does."""
    if isinstance(value, dict):
        return exactly(list(value.items()))
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(exactly, value))}]"
    return f"{value.dtype}:{value.tolist()!r}" if hasattr(value, "dtype") else repr(value)


def load(seed, fault):
    namespace = {"__name__": "generated_program", "fault": fault}
    exec(compile(generated.program(seed), f"<program {seed}>", "exec"), namespace)
    return namespace["fit"]


def note_of_kill(name):
    """It says when to kill which driver. In a file, so that the resumed function counts as the same."""
    return Path(os.environ["DRUMLINE_DIR"], f"{name}.kill")


def train(seed, name, kills=(), driver_step=None, resume=False):
    """Generation g's member is killed at `kills[g]`. Returns the results and the last generation's start."""
    note, fit = note_of_kill(name), load(seed, lambda gang: fault(gang))
    note.write_text(json.dumps([os.getpid(), driver_step]))

    def fault(gang):
        if gang.rank == 0 and (kill := json.loads(note.read_text()))[1] == gang.step:
            os.kill(kill[0], signal.SIGKILL)
            time.sleep(600)
        if gang.generation < len(kills) and (gang.step, gang.rank) == kills[gang.generation]:
            os.kill(os.getpid(), signal.SIGKILL)

    def run(gang):
        warnings.simplefilter("ignore")
        return gang.step, exactly(fit(gang))

    every = random.Random(seed).choice([1, 2, 3, 4, 5, 8])
    rows, workers = dl.range(generated.ROWS), generated.WORKERS
    result = dl.train(run, rows, workers=workers, name=name, checkpoint_every=every, resume=resume)
    return [text for _, text in result.values], result.values[0][0]


def trial(seed):
    """Raises if faults change the result. Returns the fault's kind and the step it was last resumed from."""
    rng, name = random.Random(f"faults {seed}"), f"loop-{seed}"
    clean, _ = train(seed, f"{name}-clean")
    steps = sorted(rng.sample(range(3, generated.STEPS + 1), rng.randint(1, 3)))
    if rng.random() < DRIVER_KILLS:
        kind, (faulted, began_at) = "driver", _with_driver_killed(seed, name, steps[0])
    else:
        kills = [(step, rng.randrange(generated.WORKERS)) for step in steps]
        kind, (faulted, began_at) = "members", train(seed, name, kills)
    assert faulted == clean, f"seed {seed} differs after killing {kind} at {steps}:\n{clean}\n{faulted}"
    return kind, began_at


def _with_driver_killed(seed, name, step):
    command = [sys.executable, "-m", "tests.training.loops.trial", str(seed), name, str(step)]
    ended = subprocess.run(command, cwd=Path(REPOSITORY), capture_output=True, text=True, timeout=300)
    if ended.returncode == 0:  # It stopped early, before that step.
        return json.loads(ended.stdout)
    assert ended.returncode == -signal.SIGKILL, ended.stderr
    deadline = time.monotonic() + 120
    while True:
        try:
            return train(seed, name, resume=True)
        except dl.ResumeError as error:
            if "before it saved a checkpoint" in str(error):
                return train(seed, name)
            if "running" not in str(error) or time.monotonic() > deadline:
                raise
            time.sleep(0.1)


if __name__ == "__main__":
    with dl.connect():
        print(json.dumps(train(int(sys.argv[1]), sys.argv[2], driver_step=int(sys.argv[3]))))
