"""The audited load on a cluster that is already running, and that something else is breaking.

`python -m tests.faults.audit.client load SEED` runs it, and `... restore SEED` loads its models from the
backup, once every disk has been wiped. $DRUMLINE_ADDRESS and $DRUMLINE_TOKEN name the cluster: six
nodes of three slots. Each machine names a folder of its own in $AUDIT_RECORD, and each node's process has its
id in $AUDIT_NODE. `verdict.py` reads copies of those folders.
"""

import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.audit import programs

UNREACHABLE = 69

# Rows of an all-reduce, seconds of sleep in a step, numbers in a row, and steps between checkpoints.
SETTINGS = {"width": 1, "delay": 0.01, "numbers": 2, "checkpoint_every": 0}
STEPS, LEDGER_STEPS, URGENT_WORKERS, PATIENCE_S = 1800, 100, 15, 240
LEDGER_S = 120  # The least that each takes, so that it meets the faults of that time.
LEDGERS = [f"ledger{n}" for n in range(4)]  # Side by side, so that 400 steps fit in the patience.
CLI = sys.executable, "-m", "drumline"


def append(folder, kind, **fields):
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "client.jsonl", "a") as file:
        file.write(json.dumps({"kind": kind, "at": time.time(), **fields}) + "\n")


def note_status(folder, status, name, workers):
    overfull = [n["id"] for n in status.get("nodes", []) if n["store_bytes"] > n["store_capacity"]]
    for gang in [each for each in status.get("gangs", []) if each["name"] == name][-1:]:
        facts = {name: gang[name] for name in ("state", "saved_step", "saved_on", "slots_held")}
        append(folder, "status", **facts, workers=workers, overfull=overfull)


def runs_for(seed):
    """Workers and replicas. One runs after the other. Three workers leave nodes idle."""
    return {"twins": (4, 2), "single": (3 if seed % 3 == 1 else 8, 1)}


def variables_for(seed):
    draw = random.Random(seed).choice
    settings = {"width": draw([1500, 20_000]), "numbers": 1024, "checkpoint_every": draw([0, 70])}
    if seed % 3 == 1:
        settings["width"] = 50_000
    return {name.upper(): str(value) for name, value in (SETTINGS | settings | {"delay": 0.015}).items()}


def ask(command):
    asked = subprocess.run([*CLI, command, "--json"], capture_output=True, text=True)
    return json.loads(asked.stdout or "{}")


class Job:
    """Submitted with a key, and retried as a scheduler would."""

    def __init__(self, seed, name, *words, priority=0, **variables):
        self.name, self.folder = f"{name}-{seed}", Path(os.environ["AUDIT_RECORD"], str(seed), name)
        self.variables = variables_for(seed) | variables | {"RECORD": f"$AUDIT_RECORD/{seed}/{name}"}
        options = [f"--env={name}={value}" for name, value in self.variables.items()]
        options += [f"--key={self.name}", f"--priority={priority}", f"--timeout={PATIENCE_S}"]
        self._words = [*options, programs.__file__, "--", *map(str, words)]
        self.ended, self._is_interrupted = threading.Event(), False

    def run(self):
        append(self.folder, "submitted")
        deadline = time.monotonic() + PATIENCE_S
        with open(self.folder / "output", "a") as output:
            while True:
                self._is_interrupted = False
                self._submit = subprocess.Popen(
                    [*CLI, "submit", "--repeatable", *self._words], stdout=output, stderr=output
                )
                code = self._submit.wait()
                if not (code == UNREACHABLE or self._is_interrupted) or time.monotonic() > deadline:
                    break
        append(self.folder, "exited", code=code, output=(self.folder / "output").read_text()[-3000:])
        self.ended.set()

    def interrupt(self):
        self._is_interrupted = True
        self._submit.send_signal(signal.SIGTERM)

    def beside(self, *words):
        """A program that is not submitted."""
        return subprocess.Popen([sys.executable, programs.__file__, *words], env=os.environ | self.variables)


def watch(job, workers):
    loader, seen = job.beside("watch", job.name), set()
    while True:
        is_last = job.ended.wait(1)
        note_status(job.folder, ask("status"), job.name, workers)
        for event in ask("events"):
            if event["time"] not in seen:
                seen.add(event["time"])
                append(job.folder, "event", event=event)
        if is_last:
            return loader.kill()
        if loader.poll() is not None:
            loader = job.beside("watch", job.name)


def drain(job, draw):
    status = ask("status")
    gangs = [each for each in status.get("gangs", []) if each["name"] == job.name]
    if not (homes := sorted({member["node"] for gang in gangs for member in gang["members"]})):
        return
    id = draw(homes)
    drained = subprocess.run([*CLI, "drain", id, "--timeout=20"], capture_output=True, text=True)
    if drained.returncode == 0:
        since = time.time()
        time.sleep(3)
        groups = [node["pid"] for node in status["nodes"] if node["id"] == id]
        append(job.folder, "drained", machine=id, groups=groups, since=since)
    else:
        append(job.folder, "undrained", machine=id, error=drained.stderr)
    for _ in range(5):  # There may be no leader.
        if subprocess.run([*CLI, "drain", "--cancel", id], capture_output=True).returncode == 0:
            break
        time.sleep(1)


def load(seed):
    draw = random.Random(seed)
    nodes = [node["id"] for node in ask("status")["nodes"]]
    with ThreadPoolExecutor(3 + len(LEDGERS)) as pool:
        tasks = [pool.submit(Job(seed, name, "ledger", LEDGER_STEPS, LEDGER_S).run) for name in LEDGERS]
        for name, (workers, replicas) in runs_for(seed).items():
            words = "train", f"{name}-{seed}", workers, STEPS, replicas
            job = Job(seed, name, *words, SWITCHES="slow", SLUGGISH=" ".join(nodes))
            tasks += pool.submit(job.run), pool.submit(watch, job, workers)
            for act in ["drain", *draw.sample(["drain", "urgent", "retry"], 3), "drain"]:
                if job.ended.wait(draw.uniform(7, 11)):
                    break
                if act == "drain":
                    drain(job, draw.choice)
                elif act == "urgent":
                    Job(seed, f"urgent-{name}", "urgent", URGENT_WORKERS, priority=5).run()
                else:
                    job.interrupt()
            tasks[-2].result()
        for task in tasks:
            task.result()


def restore(seed):
    for name in runs_for(seed):
        job = Job(seed, name)
        since = time.time()
        append(job.folder, "restored", code=job.beside("load", job.name).wait(), since=since)


if __name__ == "__main__":
    {"load": load, "restore": restore}[sys.argv[1]](int(sys.argv[2]))
