"""Loads whichever cluster the environment names, and records what it answers. It judges nothing."""

import contextlib
import itertools
import json
import os
import re
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import drumline as dl
from tests.independent import program
from tests.independent.program import digest, note

PATIENCE = 240  # Seconds after which a program counts as hung.
DRUMLINE = [sys.executable, "-m", "drumline"]
_turns = itertools.count()


def command(*words):
    """A command's JSON, or None if it failed. Each controller takes its turn to be named first."""
    environment = dict(os.environ)
    if addresses := environment.get("DRUMLINE_ADDRESS"):
        names = addresses.split(",")
        first = next(_turns) % len(names)
        environment["DRUMLINE_ADDRESS"] = ",".join(names[first:] + names[:first])
    done = subprocess.run(
        [*DRUMLINE, *words, "--json"], env=environment, capture_output=True, timeout=PATIENCE, check=False
    )
    return json.loads(done.stdout) if done.returncode == 0 else None


class Workload:
    slots = 2  # On each of the rig's machines.
    more_faults = ()  # Beside those that every load meets.

    def __init__(self, record, shared=None):
        self.shared = [shared] if shared else []
        self.record = Path(record).resolve()
        self.prefix = self.record.name
        self.latest = {"gangs": []}
        self.watching = True

    def run_clean(self):
        self.finish("clean", self.start("clean", program.__file__, self.record, f"{self.prefix}-clean"))

    def loads(self):
        return [
            self.submit_jobs,
            self.kill_and_resume,
            lambda: self.client("calls"),
            lambda: self.client("datasets", *self.shared),
            lambda: self.client("shuffles"),
        ]

    def run(self, faults):
        """Make the clean runs, then load while `faults()` lasts."""
        note(self.record, "load", name=type(self).__name__)
        self.run_clean()
        with ThreadPoolExecutor(8) as threads, dl.connect():
            watchers = [threads.submit(watch) for watch in (self.watch_status, self.watch_checkpoints)]
            loads = [threads.submit(load) for load in self.loads()]
            try:
                note(self.record, "ready")
                print("The clean run is done. Faults may begin.", flush=True)
                faults()
            except Exception:
                traceback.print_exc()  # At once, since the loads may now wait for minutes.
                raise
            finally:
                (self.record / "stop").touch()
                errors = [load.exception() for load in loads]
                self.watching = False
            for error in filter(None, errors + [watcher.exception() for watcher in watchers]):
                raise error
            self.sample()
            self.read_last_checkpoints()
        self.wait_until_idle()

    def is_repaired(self):
        """Whether all that the load has stored, checkpoints apart, has two copies."""
        return True

    def read_last_checkpoints(self):
        for gang in self.own_gangs():
            self.load_checkpoint(gang["name"], last=True)

    def rounds(self):
        return itertools.takewhile(lambda _: not (self.record / "stop").exists(), itertools.count())

    def start(self, name, *words, **variables):
        with (self.record / f"{name}.log").open("a") as log:
            return subprocess.Popen(
                [sys.executable, *map(str, words)], stdout=log, stderr=log, env=os.environ | variables
            )

    def finish(self, name, process, patience=PATIENCE):
        try:
            code = process.wait(patience)
        except subprocess.TimeoutExpired:
            process.kill()
            code = "hung"
        output = (self.record / f"{name}.log").read_text()[-1500:]
        note(self.record, "exit", name=name, code=code, output=output)

    def client(self, role, *options):
        process = self.start(role, "-m", "tests.independent.clients", role, self.record, *options)
        for _ in self.rounds():
            time.sleep(0.2)
        self.finish(role, process)

    def submit_jobs(self):
        for number in self.rounds():
            name = f"{self.prefix}-submitted{number}"
            self.submit(name, program.__file__, "--", self.record, f"{name}a", f"{name}b")

    def submit(self, name, *words, has_steps=True):
        process = self.start(name, "-m", "drumline", "submit", *["--repeatable"] * has_steps, *words)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(PATIENCE)
        output = (self.record / f"{name}.log").read_text()
        # A cluster that is down may refuse a new job. One that it did start must still give results.
        if not re.match("error: the cluster at .* is down", output):
            self.finish(name, process, patience=0)

    def kill_and_resume(self):
        for number in self.rounds():
            name = f"{self.prefix}-resumed{number}"
            words = [program.__file__, self.record, name, "--every", 5]
            self.interrupt(name, words)

    def interrupt(self, name, words, before=(), after=(), **variables):
        """Kill a program once it has saved a step, and resume it. Each time has words of its own."""
        process = self.start(name, *words, *before, "--stall-at", 100, **variables)
        deadline = time.monotonic() + PATIENCE
        while process.poll() is None and time.monotonic() < deadline:
            if any(gang["name"] == name and gang["saved_step"] for gang in self.own_gangs()):
                process.kill()
                process.wait()
                note(self.record, "fault", what="kill a program", target=name)
                while time.monotonic() < deadline and name in self.unended_runs():
                    time.sleep(0.1)
                process = self.start(name, *words, *after, "--resume")
                break
            time.sleep(0.05)
        self.finish(name, process)

    def own_gangs(self, status=None):
        gangs = (status or self.latest)["gangs"]
        return [gang for gang in gangs if (gang["name"] or "").startswith(f"{self.prefix}-")]

    def unended_runs(self):
        return [gang["name"] for gang in self.own_gangs() if gang["state"] not in ("finished", "failed")]

    def sample(self):
        asked = time.time()
        if status := command("status"):
            self.latest = status
            note(self.record, "status", asked=asked, nodes=status["nodes"], gangs=self.own_gangs(status))
        return status

    def watch_status(self):
        seen = set()
        for turn in itertools.takewhile(lambda _: self.watching, itertools.count()):
            self.sample()
            for event in (command("events") or []) if turn % 5 == 4 else []:
                if (key := (event["time"], event["serial"])) not in seen:
                    seen.add(key)
                    note(self.record, "event", event=event)
            time.sleep(0.2)

    def watch_checkpoints(self):
        while self.watching:
            for name in self.unended_runs():
                self.load_checkpoint(name)
            time.sleep(0.15)

    def load_checkpoint(self, run, last=False):
        question = {"run": run, "asked": time.time(), "last": last}
        try:
            saved = dl.load_checkpoint(run, running=True)
        except dl.Error as error:
            note(self.record, "unloaded", **question, error=type(error).__name__, message=str(error))
        else:
            state, makers = digest(saved.state["weights"]), [step[0] for step in saved.state["trail"]]
            note(self.record, "loaded", **question, step=saved.step, state=state, makers=makers)

    def wait_until_idle(self):
        deadline = time.monotonic() + 90
        while True:
            status = self.sample() or self.latest
            nodes = [node for node in status["nodes"] if node["state"] == "alive"]
            held = {n["id"]: [n["slots_used"], n["store_bytes"], n["spilled_bytes"]] for n in nodes}
            held = {name: amounts for name, amounts in held.items() if any(amounts)}
            scarce = [gang["name"] for gang in self.own_gangs() if len(set(gang["saved_on"])) < 2]
            if not (held or scarce) or time.monotonic() > deadline:
                return note(self.record, "end", held=held, scarce=scarce)
