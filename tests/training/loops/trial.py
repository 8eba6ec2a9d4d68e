"""Runs a generated program with and without faults, and compares the two results bit for bit."""

import contextlib
import importlib
import io
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
import warnings
from pathlib import Path

import drumline as dl
from tests.training.loops import generated
from tests.training.programs import REPOSITORY

FAULTS = {"members": 0.75, "driver": 0.1, "more epochs": 0.15}  # A killed driver takes two more processes.
WARM_STARTS, IN_MODULES = 0.25, 0.4  # Shares of the programs.


def exactly(value):
    """Text that differs if any bit, type or order does."""
    if isinstance(value, dict):
        return f"{type(value).__name__}{exactly(list(value.items()))}"
    if isinstance(value, list | tuple):
        return f"{type(value).__name__}[{', '.join(map(exactly, value))}]"
    return f"{value.dtype}:{value.tolist()!r}" if hasattr(value, "dtype") else repr(value)


def _as_saved(value):
    """Only arrays, since other objects have no text that is the same for a copy."""
    state = value.state_dict() if hasattr(value, "state_dict") else value
    parts = state.values() if isinstance(state, dict) else [state]
    return exactly([each for each in parts if hasattr(each, "dtype")])


class StaleError(Exception):
    pass


class Trial:
    def __init__(self, seed, alone=False):
        self.seed, self.alone, self.program = seed, alone, generated.program(seed, alone)
        rng, self.folder = random.Random(f"faults {seed}"), Path(os.environ["DRUMLINE_DIR"], "loops")
        self.every = rng.choice([1, 2, 3, 4, 5, 8])
        self.steps = sorted(rng.sample(range(3, generated.STEPS + 1), rng.randint(1, 3)))
        self.kills = [(step, rng.randrange(generated.WORKERS)) for step in self.steps]
        [self.fault] = rng.choices(list(FAULTS), list(FAULTS.values()))
        if self.fault == "more epochs" and not self.program.suits_more_epochs:
            self.fault = "members"
        self.is_warm = rng.random() < WARM_STARTS and self.program.suits_warm_start
        self.in_module = rng.random() < IN_MODULES

    def run(self):
        """The verdict, and why the loop was saved less often if it was."""
        outcome = {"seed": self.seed, "kinds": self.program.kinds, "fault": self.fault, "warm": self.is_warm}
        stage = "without a fault"
        with contextlib.redirect_stderr(io.StringIO()) as output:
            try:
                if self.is_warm:
                    self.train("base")
                clean, _ = self.train("clean")
                stage = "after a fault"
                faulted, began_at = self._with_fault()
                outcome |= {"verdict": "same" if faulted == clean else "DIFFERS", "began_at": began_at}
                if faulted != clean:
                    outcome["detail"] = f"{clean}\n{faulted}"
            except StaleError as error:
                outcome |= {"verdict": "STALE", "detail": str(error)}
            except (dl.Error, ChildProcessError) as error:
                outcome |= {"verdict": f"REFUSED {stage}", "detail": f"{type(error).__name__}: {error}"}
        obstacles = re.findall(r"-clean cannot be saved at step \d+: (.*)", output.getvalue())
        if obstacles and self.fault == "more epochs" and "cannot be continued" in outcome.get("detail", ""):
            outcome["verdict"] = "not continued"  # Its last state could not be saved, as it had said.
        return outcome | {"obstacles": obstacles}

    def train(self, name, kills=(), driver_step=None, epochs=generated.EPOCHS, resume=False):
        """Generation g's member dies at `kills[g]`. Returns the results and the last generation's start."""
        # The note says when to kill which driver. In a file, so that the resumed function counts as the same.
        self.folder.mkdir(exist_ok=True)
        note = self.folder / f"{self.seed}.kill"
        note.write_text(json.dumps([os.getpid(), driver_step]))
        fit, folder, module = None if self.in_module else self._load(), str(self.folder), f"loop_{self.seed}"
        Path(folder, f"{module}.py").write_text(self.program.source)

        def fault(gang):
            if gang.rank == 0 and (kill := json.loads(note.read_text()))[1] == gang.step:
                os.kill(kill[0], signal.SIGKILL)
                time.sleep(600)
            if gang.generation < len(kills) and (gang.step, gang.rank) == kills[gang.generation]:
                os.kill(os.getpid(), signal.SIGKILL)

        def run(gang):
            warnings.simplefilter("ignore")
            sys.path.append(folder)
            function = fit or importlib.import_module(module).fit
            function.__globals__.update(fault=fault, EPOCHS=epochs)
            value, held = function(gang), function.__globals__["ended_with"]
            return (
                gang._state.start.step,
                exactly(value),
                {name: _as_saved(each) for name, each in held.items()},
            )

        result = dl.train(
            run,
            dl.range(generated.ROWS),
            validation=dl.range(20) if "validation" in self.program.kinds else None,
            workers=generated.WORKERS,
            name=f"loop-{self.seed}-{name}",
            checkpoint_every=self.every,
            init_from=f"loop-{self.seed}-base" if self.is_warm and name != "base" else None,
            resume=resume,
            changed=["EPOCHS"],  # `run` reads its function's globals below the loop.
        )
        began_at, _, held = result.values[0]
        sys.path.append(folder)  # For the program's own classes.
        importlib.invalidate_caches()
        saved = dl.load_checkpoint(f"loop-{self.seed}-{name}").state
        sys.path.remove(folder)
        if stale := [name for name, text in held.items() if text != _as_saved(saved[name])]:
            raise StaleError(f"the {name} run's checkpoint lacks the last values of {stale}")
        return [text for _, text, _ in result.values], began_at

    def _load(self):
        """As a function of the main program, it is sent by value."""
        namespace = {"__name__": "__main__"}
        exec(compile(self.program.source, f"<program {self.seed}>", "exec"), namespace)
        return namespace["fit"]

    def _with_fault(self):
        if self.fault == "members":
            return self.train("faulted", self.kills)
        if self.fault == "more epochs":
            self.train("faulted", epochs=generated.EPOCHS - 1)
            return self.train("faulted", resume=True)
        command = [sys.executable, "-m", "tests.training.loops.trial", str(self.seed), str(int(self.alone))]
        ended = subprocess.run(command, cwd=Path(REPOSITORY), capture_output=True, text=True, timeout=300)
        if ended.returncode == 0:  # It stopped early, before that step.
            return json.loads(ended.stdout)
        if ended.returncode != -signal.SIGKILL:
            raise ChildProcessError(ended.stderr)
        deadline = time.monotonic() + 120
        while True:
            try:
                return self.train("faulted", resume=True)
            except dl.ResumeError as error:
                if "before it saved a checkpoint" in str(error):
                    return self.train("faulted")
                if "running" not in str(error) or time.monotonic() > deadline:
                    raise
                time.sleep(0.1)


if __name__ == "__main__":
    from tests.training.loops import trial as imported  # So that `run` is the function that resumes.

    trial = imported.Trial(int(sys.argv[1]), sys.argv[2] == "1")
    with dl.connect():
        print(json.dumps(trial.train("faulted", driver_step=trial.steps[0])))
