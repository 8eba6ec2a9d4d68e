"""Runs the audited job under random faults: `python -m tests.faults.audit.campaign FOLDER PLAN:SEED...`"""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import sys
import threading
import time
import traceback
from collections import Counter
from pathlib import Path

import psutil

from tests.faults.audit import programs
from tests.faults.audit.client import SETTINGS, UNREACHABLE, append, note_status
from tests.faults.audit.judge import Record, breaches
from tests.faults.hosts import Hosts
from tests.support.processes import is_running
from tests.support.throttle import throttled
from tests.support.waiting import wait_for

# Run at the start of every process, since users cannot ask for either.
APART = """
import os
from drumline.system import linux
linux.machine_name = lambda: os.readlink("/proc/self/ns/net")
"""
DISTRICTS_AT_ANY_SIZE = """
from drumline.training.collectives.relay import districts
districts.HOP_MESSAGES = -99
"""


class BackedUpHosts(Hosts):
    def customise(self, code):
        (self.work.parent / "sitecustomize.py").write_text(code)
        paths = str(self.work.parent), self.env.get("PYTHONPATH")
        self.env["PYTHONPATH"] = os.pathsep.join(filter(None, paths))

    def start_cli(self, *words, **options):
        backup = [f"--backup={self.work / 'backup'}"] * (words[0] == "controller")
        if backup and not (self.work / "backup").exists():
            self.cli("backup", "init", self.work / "backup")
        return super().start_cli(*words, *backup, **options)


class Audit:
    """One submitted job, a program that loads its checkpoints, and a thread that asks for the status."""

    def __init__(self, hosts, teams, slots, replicas, steps, seed=0, **settings):
        self.hosts, self.random, self.workers = hosts, random.Random(seed), teams * slots
        self.nodes = [id for id in hosts.machines if id.startswith("n")]
        self.teams, self.slots, self.replicas, self.steps = teams, slots, replicas, steps
        self._settings = {name.upper(): str(value) for name, value in (SETTINGS | settings).items()}
        self.program = hosts.write(Path(programs.__file__).read_text(), "programs.py")
        self.record, self.clean = Record(hosts.work / "record"), Record(hosts.work / "clean")
        self.faults, self.complaints, self._done = [], [], threading.Event()

    def variables(self, record):
        return {"RECORD": str(record.folder)} | self._settings

    def submit(self, *words, options=(), record=None):
        variables = [f"--env={name}={value}" for name, value in self.variables(record or self.record).items()]
        return self.hosts.start_cli(
            "submit", "--repeatable", *variables, *options, self.program, "--", *words
        )

    def retry(self, *resume):
        words = "train", "night", self.workers, self.steps, self.replicas, *resume
        self.job = self.submit(*words, options=["--key=night"])

    def begin(self):
        hosts = self.hosts
        hosts.restart(*hosts.machines[: -len(self.nodes)], *self.nodes[: self.teams])  # So that it is packed.
        self.await_nodes(self.teams)
        self.submit("train", "clean", self.workers, self.steps, 1, record=self.clean).wait(600)
        self.clean.refresh()
        (self.record.folder / "slow").touch()
        self.retry()
        wait_for(lambda: self.record.refresh()["got"] or self.job.returncode is not None, "the first step")
        hosts.restart(*self.nodes)
        self.watcher = hosts.start(self.program, "watch", "night", env=self.variables(self.record))
        (thread := threading.Thread(target=self._watch_status, daemon=True)).start()
        self._thread = thread
        self.await_nodes(len(self.nodes))

    def await_nodes(self, count):
        def are_alive():
            asked = self.hosts.cli("status", "--json", check=False)
            return sum(node["state"] == "alive" for node in json.loads(asked.stdout)["nodes"]) >= count

        wait_for(are_alive, f"{count} nodes")

    def _watch_status(self):
        while not self._done.wait(1):
            status = json.loads(self.hosts.cli("status", "--json", check=False).stdout or "{}")
            note_status(self.record.folder, status, "night", self.workers)

    def stop_watching(self):
        self._done.set()
        self._thread.join()
        self.watcher.kill()

    # What the record shows.

    def is_running(self):
        if self.job.returncode == UNREACHABLE:
            self.retry()
        if self.watcher.returncode is not None and not self._done.is_set():
            self.watcher = self.hosts.start(self.program, "watch", "night", env=self.variables(self.record))
        return self.job.returncode is None

    def members(self):
        """The `began` entries of the newest generation's processes that live."""
        began = self.record.refresh()["began"]
        return [each for each in began if each["life"] == began[-1]["life"] and is_running(each["pid"])]

    def node_of(self, entry):
        return next((id for id in self.nodes if self.hosts.pid(id) == entry["group"]), None)

    def homes(self, rank=None):
        return sorted(
            {self.node_of(each) for each in self.members() if rank in (None, each["rank"])} - {None}
        )

    def await_progress(self):
        """Until a later step's checkpoint has been loaded, so that the next fault is within the limits."""
        step = max((each["step"] for each in self.record.refresh()["got"]), default=0)

        def is_saved():
            return not self.is_running() or any(
                each["step"] > step for each in self.record.refresh()["loaded"]
            )

        wait_for(is_saved, f"a checkpoint after step {step}", 120)

    def await_copy(self, patience_s):
        """The entry of the next process that joins the running generation, if one does."""
        deadline, known = time.monotonic() + patience_s, self.members()
        while known and time.monotonic() < deadline and self.is_running():
            if new := [
                each for each in self.members() if each not in known and each["life"] == known[0]["life"]
            ]:
                return new[0]
            time.sleep(0.03)

    def await_replicas(self):
        """Until the last that was said of each team is that it has a second copy."""

        def are_ready():
            last = {}
            for event in json.loads(self.hosts.cli("events", "--json", check=False).stdout or "[]"):
                if event["kind"] == "generation started":
                    last.clear()
                elif event["kind"] in ("replica ready", "replica missing", "copy took over"):
                    last[re.search(r"ranks? (\d+)", event["text"])[1]] = event["kind"]
            return not self.is_running() or list(last.values()) == ["replica ready"] * self.teams

        wait_for(are_ready, "the replicas")

    # Faults. Each mends what it broke.

    def strike(self, fault, *targets):
        self.faults.append((round(time.time(), 2), fault, *targets))
        with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):  # It had just ended.
            getattr(self, fault)(*targets)

    def linger(self):
        time.sleep(self.random.choice([0.3, 0.9, 1.5, 2.2, 3, 5, 7]))

    def kill(self, *ids):
        self.hosts.kill(*ids)
        self.linger()
        self.hosts.restart(*ids)

    def wipe(self, id):
        self.hosts.wipe(id)
        self.linger()
        self.hosts.restart(id)

    def roll_back(self, id):
        disk = self.hosts.copy_disk(id)
        self.await_progress()
        self.hosts.roll_back(id, disk)
        self.hosts.restart(id)

    def pause(self, *ids):
        self.hosts.pause(*ids)
        self.linger()
        self.hosts.resume(*ids)

    @contextlib.contextmanager
    def noting_a_cut(self, *ids):
        since = time.time()
        yield
        append(self.record.folder, "cut", since=since, groups=list(map(self.hosts.pid, ids)))

    def cut_off(self, id):
        with self.noting_a_cut(id):
            self.hosts.cut_off(id)
            self.linger()
            self.hosts.reconnect(id)

    def cut_link(self, id):
        other = self.random.choice([each for each in [*self.homes(), "c0"] if each != id] or self.nodes)
        harm = self.random.choice(["all", "all", "reset", "large"])
        self.faults[-1] += other, harm
        with self.noting_a_cut(id, other):
            self.hosts.cut(id, other, harm)
            self.linger()
            self.hosts.mend(id, other, harm)

    def _process(self, id, is_member):
        """A member on that node, or else another of its workers, such as a relay."""
        members = {each["pid"] for each in self.members() if self.node_of(each) == id}
        children = psutil.Process(self.hosts.pid(id)).children(recursive=True)
        others = {each.pid for each in children if not each.children()} - members
        if not (pids := sorted(members if is_member else others)):
            raise ProcessLookupError
        self.faults[-1] += (pid := self.random.choice(pids),)
        return pid

    def kill_member(self, id, is_member=True):
        os.kill(self._process(id, is_member), signal.SIGKILL)

    def pause_member(self, id, is_member=True):
        os.kill(pid := self._process(id, is_member), signal.SIGSTOP)
        self.linger()
        os.kill(pid, signal.SIGCONT)

    def kill_relay(self, id):
        self.kill_member(id, is_member=False)

    def pause_relay(self, id):
        self.pause_member(id, is_member=False)

    def strike_one(self, ids):
        faults = [
            "kill",
            "wipe",
            "pause",
            "pause",
            "cut_off",
            "cut_link",
            "kill_member",
            "pause_member",
            "kill_relay",
            "pause_relay",
        ]
        id = self.random.choice(ids or self.nodes)
        self.strike(self.random.choice(["kill", "pause", "cut_off"] if id.startswith("c") else faults), id)

    def one(self):
        self.strike_one([*self.homes() * 2, self.random.choice(self.nodes), "c0"])

    def hub(self):
        """Every sum passes the first team's relays."""
        self.strike_one(self.homes(0) or self.nodes)

    def old_disk(self):
        self.strike("roll_back", self.random.choice(self.homes() or self.nodes))

    def both_copies(self):
        homes = self.homes(self.random.randrange(self.workers))[:2]
        self.strike(self.random.choice(["kill", "pause"]), *homes)

    def two_teams(self):
        self.strike(self.random.choice(["kill", "pause"]), *self.random.sample(self.nodes, 2))

    def _in_mid_change(self, new):
        time.sleep(self.random.choice([0, 0.2, 1, 2]) * self.random.random())
        self.strike_one([*self.homes(new["rank"]) * 3, *self.homes(), "c0"])

    def slow_machine(self):
        id = self.random.choice(self.homes() or self.nodes)
        with contextlib.ExitStack() as stack:
            stack.enter_context(throttled(self.hosts.pid(id), 12))
            if new := self.await_copy(15):
                time.sleep(self.random.choice([0, 1, 3]) * self.random.random())
                stack.close()
                self._in_mid_change(new)

    def new_replica(self):
        self.strike("kill_member", self.random.choice(self.homes() or self.nodes))
        if new := self.await_copy(10):
            self._in_mid_change(new)

    def near_the_end(self):
        """In the last steps, below the loop, or in the final commit."""
        kind, since = self.random.choice(["took", "took", "left", "ended"]), time.time()

        def is_there():
            new = [each for each in self.record.refresh()[kind][-9:] if each["at"] > since]
            return not self.is_running() or any(
                each.get("step", self.steps) > self.steps - 12 for each in new
            )

        with contextlib.suppress(AssertionError):  # It may be past that place.
            wait_for(is_there, timeout=30)
        if self.is_running():
            self.one()

    def late_writer(self):
        """Rank 0's leading copy sleeps through its own save, and perhaps through its twin's next."""
        self.await_replicas()
        known = len(self.record.refresh()["saving"])
        wait_for(lambda: self.record.refresh()["saving"][known:] or not self.is_running(), "a save")
        for leader in [each for each in self.members() if each["rank"] == 0][:1]:
            stop, go = self.random.choice([("pause", "resume")] * 2 + [("cut_off", "reconnect")])
            self.faults[-1] += (
                stop,
                (id := self.node_of(leader)),
                (stop_s := self.random.choice([3, 5, 13, 13])),
            )
            with self.noting_a_cut(*[id] * (stop == "cut_off")):
                getattr(self.hosts, stop)(id)
                time.sleep(stop_s)
                getattr(self.hosts, go)(id)

    def blackout(self):
        self.strike("kill", *self.hosts.machines)

    def spoil_a_replica(self, stop_s, ending=signal.SIGCONT, must_count=False):
        """It sends wrong numbers, perhaps while its twin is stopped or lost, so that the wrong ones count."""
        rank = self.random.randrange(self.workers)

        def copies():  # A replica that comes to write a file is ended, perhaps just after it was ready.
            self.await_replicas()
            pids = [each["pid"] for each in self.members() if each["rank"] == rank]
            return pids if len(pids) > 1 else None

        def has_counted():  # The twin may have sent the step after its last note.
            last = max(each["step"] for each in self.record.refresh()["got"] if each["pid"] == twin)
            return sum(each["step"] > last + 1 for each in self.record["spoilt"]) > 1

        def is_right_again():
            got = self.record.refresh()["got"]
            return max(each["step"] for each in got) > max(each["step"] for each in self.record["spoilt"]) + 1

        twin, *_, replica = wait_for(copies, f"two copies of rank {rank}")
        os.kill(twin, signal.SIGSTOP)
        (switch := self.record.folder / f"spoil-{replica}").touch()
        time.sleep(stop_s)
        if must_count:
            wait_for(has_counted, "a step with only the wrong numbers")
            switch.unlink()  # Or two hubs might take different twins' numbers, and the run would stop.
            wait_for(is_right_again, "a step with the right numbers")
        with contextlib.suppress(ProcessLookupError):
            os.kill(twin, ending)
        if ending == signal.SIGKILL:  # The next copy must have time to differ before the loop ends.
            self.job.wait(check=False)

    def urgent_job(self):
        size = self.random.choice([len(self.nodes), len(self.nodes) - self.teams]) * self.slots
        job = self.submit("urgent", size, options=["--priority=5", f"--key=urgent{len(self.faults)}"])
        if self.random.random() < 0.5:
            self.linger()
            self.one()
        code = job.wait(120, check=False).returncode
        if code not in (0, UNREACHABLE):
            self.complaints.append(f"the urgent job failed: {job.output[-2000:]}")

    def scheduler_retry(self):
        self.job.process.send_signal(self.random.choice([signal.SIGTERM, signal.SIGKILL]))
        self.job.wait(check=False)
        self.retry()

    def drain(self, may_add_a_fault=True):
        """Once a drain has returned, the machine's loss costs nothing."""
        id = self.random.choice(self.homes() or self.nodes)
        self.faults[-1] += (id,)
        drain = self.hosts.start_cli("drain", id, "--timeout=60")
        if may_add_a_fault and self.random.random() < 0.5 and (new := self.await_copy(5)):
            self._in_mid_change(new)
        if drain.wait(check=False).returncode == 0:
            took = len(self.record.refresh()["took"])
            time.sleep(0.5)
            if any(
                self.node_of(each) == id for each in self.record.refresh()["took"][took + 2 * self.workers :]
            ):
                self.complaints.append(f"{id} was drained, and trains on")
            self.await_progress()
            self.hosts.wipe(id)
            self.hosts.restart(id)
        elif "cannot be stopped" in drain.stderr:
            self.complaints.append(f"{id} was not drained: {drain.stderr}")
        self.await_nodes(len(self.nodes))
        self.hosts.cli("drain", "--cancel", id, check=False)

    def terminate(self):
        id = self.random.choice(self.homes() or self.nodes)
        os.kill(pid := self.hosts.pid(id), signal.SIGTERM)
        wait_for(lambda: not is_running(pid), "its end")
        with contextlib.suppress(ProcessLookupError):
            self.hosts.kill(id)
        self.hosts.restart(id)

    # Endings.

    def finish(self):
        (self.record.folder / "slow").unlink(missing_ok=True)
        wait_for(lambda: not self.is_running(), "the job's end", 180)
        self.stop_watching()
        if self.record.refresh()["spoilt"] and "the two replicas of" in self.job.output:
            self.load()
        elif self.job.returncode or not self.record["trained"]:
            self.complaints.append(f"the job ended with {self.job.returncode}: {self.job.output[-3000:]}")

    def rebuild(self):
        """Lose every disk. Only the backup is left."""
        self.hosts.wipe(*self.hosts.machines)
        self.hosts.up()

    def load(self):
        self.hosts.run(self.program, "load", "night", env=self.variables(self.record))
        return self.record.refresh()["loaded"][-1]["step"]

    def verdict(self):
        found = breaches(self.record, self.clean) if self.clean["trained"] else {"clean": "it did not end"}
        return found | dict(enumerate(self.complaints))


# Nodes, teams, slots, replicas, and the faults that are drawn.
AMONG_REPLICAS = "one one one one new_replica new_replica both_copies two_teams old_disk"
PLANS = {
    "replicas": (5, 2, 2, 2, AMONG_REPLICAS),
    "three": (7, 3, 2, 2, AMONG_REPLICAS),
    "wide": (13, 10, 1, 2, AMONG_REPLICAS),
    "districts": (13, 10, 1, 2, AMONG_REPLICAS),
    "ending": (5, 2, 2, 2, "near_the_end"),
    "files": (5, 2, 2, 2, "late_writer"),
    "dark": (5, 2, 2, 2, "blackout one scheduler_retry"),
    "hubs": (6, 3, 2, 1, "hub hub hub hub one urgent_job slow_machine"),
    "differ": (5, 2, 2, 2, ""),
    "heir": (5, 2, 2, 2, ""),
    "replace": (5, 3, 2, 1, "slow_machine slow_machine slow_machine one"),
    "jobs": (4, 2, 2, 1, "urgent_job urgent_job scheduler_retry one"),
    "jobs2": (5, 2, 2, 2, "urgent_job urgent_job scheduler_retry one"),
    "drain": (5, 3, 2, 1, "drain drain drain terminate one"),
    "drain2": (6, 2, 2, 2, "drain drain drain terminate one"),
}


def campaign(folder, plan, seed):
    nodes, teams, slots, replicas, faults = PLANS[plan]
    size = {"nodes": nodes, "slots": slots, "memory": "64MB", "controllers": 3 if seed % 4 == 3 else 1}
    with contextlib.closing(BackedUpHosts(folder, **size)) as hosts:
        draw = random.Random(seed).choice
        settings = {
            "width": draw([1, 1500, 20_000]),
            "numbers": draw([2, 1024]),
            "delay": draw([0.01, 0.002]),
        }
        steps = {"ending": 900, "hubs": 1500}.get(plan, 3000)
        if plan == "hubs":
            settings["width"] = 30_000
            hosts.customise(APART)
        elif plan == "districts":
            hosts.customise(APART + DISTRICTS_AT_ANY_SIZE)
        elif draw([False, True]):
            hosts.customise(APART)
        audit = Audit(
            hosts, teams, slots, replicas, steps, seed, checkpoint_every=draw([0, 0, 70]), **settings
        )
        if draw([False, True]) or plan == "files":
            (audit.record.folder / "save").touch()
        if plan == "files":
            (audit.record.folder / "hesitate").touch()
        try:
            audit.begin()
            deadline = time.monotonic() + (100 if faults else 0)
            while audit.is_running() and time.monotonic() < deadline:
                if plan != "ending":
                    audit.await_progress()
                    time.sleep(audit.random.choice([0, 1, 3]))
                if audit.is_running():
                    audit.strike(audit.random.choice(faults.split()))
            if not faults:
                ending = signal.SIGKILL if plan == "heir" else signal.SIGCONT
                audit.strike("spoil_a_replica", audit.random.choice([0, 0.3, 0.7]), ending)
            audit.finish()
            (folder / "events").write_text(events := hosts.cli("events", "--json").stdout)
            audit.rebuild()
            if audit.record["trained"] and audit.load() != audit.steps:
                audit.complaints.append("the backup lacks the finished run")
        except Exception:
            audit.complaints.append(traceback.format_exc())
            (folder / "events").write_text(events := hosts.cli("events", "--json", check=False).stdout)
            (folder / "status").write_text(hosts.cli("status", check=False).output)
        for id in hosts.machines:
            (folder / f"{id}.log").write_text(log := hosts.log(id))
            if "Traceback" in log:
                audit.complaints.append(f"{id} logged {log[log.index('Traceback') :][:2000]}")
        kinds = Counter(each["kind"] for each in json.loads(events or "[]"))
        return {"found": audit.verdict(), "faults": audit.faults, "events": kinds}


if __name__ == "__main__":
    for name in sys.argv[2:]:
        plan, seed = name.split(":")
        folder = Path(sys.argv[1], f"{plan}-{seed}")
        with contextlib.redirect_stdout(None):
            outcome = campaign(folder, plan, int(seed))
        print(json.dumps({"run": name} | outcome), flush=True)
        if not outcome["found"]:
            shutil.rmtree(folder)
