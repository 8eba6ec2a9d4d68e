"""`python -m tests.independent.nights FOLDER SEED SECONDS [FAULT...]`: keyed jobs in three zones."""

import contextlib
import itertools
import os
import random
import secrets
import shutil
import signal
import subprocess
import sys
import threading
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.independent.nights.judge import judge
from tests.independent.nights.programs.recorder import note
from tests.independent.rig import CONTROLLERS, UNSHARE, Machine
from tests.independent.workload import DRUMLINE, command
from tests.support.network import Network

PROGRAMS = Path(__file__).with_name("programs")
GAVE_UP = 7  # In the record, in place of the code of a failure that was planned.
FAULTS = (
    *("kill:program", "wipe:zone", "pause:program", "cut:zone", "cancel:program", "fill:small"),
    *("wipe:program", "pause:zone", "cut:leader", "kill:all", "wipe:holder", "cut:program"),
)


def make_inputs(root):
    """Returns the path of the Iceberg table's metadata."""
    import deltalake
    import polars as pl
    from pyiceberg.catalog.sql import SqlCatalog

    n = pl.int_range(3000)
    trips = pl.select(id=n, day=n % 6, delay=n * 7 % 101, stop=n * n % 100 * 50)
    deltalake.write_deltalake(root / "trips", trips, partition_by="day")
    deltalake.DeltaTable(root / "trips").delete("delay = 13")
    shutil.copytree(root / "trips", root / "later")
    deltalake.write_deltalake(root / "later", trips.head(5), mode="append")
    stops = pl.select(stop=pl.int_range(101) * 50, toll=pl.int_range(101)).to_arrow()
    catalog = SqlCatalog("own", uri=f"sqlite:///{root}/catalog.db", warehouse=f"file://{root}")
    catalog.create_namespace("db")
    table = catalog.create_table("db.stops", stops.schema)
    table.append(stops)
    table.overwrite(stops)
    with zipfile.ZipFile(root / "fern-1-py3-none-any.whl", "w") as wheel:
        wheel.writestr("fern.py", "FACTOR = 3")
        wheel.writestr("fern-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: fern\nVersion: 1")
        wheel.writestr(
            "fern-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
        )
        wheel.writestr("fern-1.dist-info/RECORD", "fern.py,,\n")
    (root / "requirements.txt").write_text(f"--no-index\n--find-links {root}\nfern")
    (root / "ledger").mkdir()
    pl.DataFrame({"id": [-1]}).write_parquet(root / "ledger/first.parquet")
    return table.metadata_location


class Campaign:
    def __init__(self, root, seed):
        os.environ.update(DRUMLINE_ADDRESS=CONTROLLERS, DRUMLINE_TOKEN=secrets.token_hex(32))
        os.environ.update(AWS_EC2_METADATA_DISABLED="true", UV_OFFLINE="1")
        self.root, self.chance, self.stops = root, random.Random(seed), make_inputs(root)
        self.network, self.machines, self.status = Network(7), {}, None
        self.calm, self.over = threading.Event(), threading.Event()
        self.network.hosts[6].enter()
        for n in range(6):
            machine = self.machines[f"m{n}"] = Machine(n, root, self.network.hosts[n], 1 + n // 3)
            machine.roles["node"] += ["--zone", f"z{n % 3}", "--memory-limit", "1500MB"]
            machine.disk.mkdir()
            if n >= 3:
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", machine.disk], check=True)
            if n < 5:  # The last one joins when a gang needs it.
                machine.start()

    def watch(self):
        while not self.over.wait(0.7):
            asked = time.time()
            if status := command("status"):
                self.status = status | {"asked": asked}
                note(self.root, "status", **self.status)

    def until(self, what, condition):
        began = time.time()
        while not (self.status and self.status["asked"] > began and condition(self.status)):
            if time.time() > began + 150:
                note(self.root, "stuck", what=what)
                return
            time.sleep(0.1)

    def submit(self, key, program, *words, options=(), timeout_s=420):
        line = [
            *DRUMLINE,
            "submit",
            "--repeatable",
            "--key",
            key,
            f"--timeout={timeout_s}",
            *options,
            PROGRAMS / program,
        ]
        with open(self.root / f"{key}.log", "a") as log:
            code = subprocess.call([*line, "--", self.root, *words], stdout=log, stderr=log)
        if code == 1 and (gave_up := self.root / key / "gave-up").exists():
            gave_up.unlink()
            code = GAVE_UP
        note(self.root, "exit", key=key, code=code)
        print(time.strftime("%T"), key, "exited with", code, flush=True)
        return code

    def night(self, name, gives_up=False):
        for table in "trips", "ledger":
            shutil.copytree(self.root / table, self.root / name / table)
        if gives_up:
            (self.root / name / "give-up").touch()
        code, options = GAVE_UP, ["--requirements", self.root / "requirements.txt"]
        while code in (GAVE_UP, 125):
            code = self.submit(name, "night.py", name, self.stops, options=options)
        if code == 0:  # A finished key must do nothing.
            self.submit(name, "night.py", name, self.stops, options=options)

    def rounds(self):
        return itertools.takewhile(lambda _: not self.calm.is_set(), itertools.count())

    def nights(self):
        for n in self.rounds():
            self.night(f"night{n}", gives_up=n % 2 == 0)

    def sides(self):
        for n in self.rounds():
            self.submit(f"side{n}", "side.py", f"side{n}", ["memory", "spill"][n % 2])
            self.calm.wait(10)

    def strike(self, fault):
        def training(status):
            return [g for g in status["gangs"] if g["state"] == "running" and len(g["saved_on"]) >= 2]

        def ready(status):
            alive = sum(node["state"] == "alive" for node in status["nodes"])
            copied = all(
                len({int(m[1]) % 3 for m in g["saved_on"]}) >= 2 for g in status["gangs"] if g["saved_step"]
            )
            return alive == 6 and len(status["controllers"]) == 3 and copied and training(status)

        self.until(f"training on a whole cluster, before {fault}", ready)
        status, (action, role) = self.status, fault.split(":")
        gang = training(status)[0]
        job = next(job for job in status["jobs"] if job["id"] == gang["job"])
        holder = self.chance.choice(gang["saved_on"])
        leaders = [c["address"].split(":")[0] for c in status["controllers"] if c["leader"]]
        names = {
            "program": [job["node"] or holder],
            "holder": [holder],
            "zone": [name for name in self.machines if int(name[1]) % 3 == int(holder[1]) % 3],
            "leader": [name for name, machine in self.machines.items() if machine.address in leaders],
            "small": [f"m{3 + int(holder[1]) % 3}"],
            "all": list(self.machines),
        }[role]
        # Another writer commits to the night's Delta table, which must not change the job's snapshot.
        for path in sorted((self.root / "later").glob("*/*"), reverse=True):
            if not (new := self.root / job["key"] / "trips" / path.parent.name / path.name).exists():
                os.link(path, new)
        note(self.root, "fault", what=fault, targets=names, key=job["key"])
        print(time.strftime("%T"), fault, names, gang["name"], gang["step"], flush=True)
        if action == "cancel":
            command("cancel", job["id"])
            return
        with contextlib.ExitStack() as undo:
            for name in names:
                self.harm(self.machines[name], action, undo)
            time.sleep(12 if role in ("zone", "small") else self.chance.choice([1.5, 3, 7]))
        note(self.root, "events", events=command("events"))

    def harm(self, machine, action, undo):
        undo.callback(machine.start)
        if action == "pause":
            machine.signal(signal.SIGSTOP)
            undo.callback(machine.signal, signal.SIGCONT)
        elif action == "cut":
            self.network.cut_off(int(machine.name[1]))
            undo.callback(self.network.heal, int(machine.name[1]))
        elif action == "fill":
            with contextlib.suppress(OSError), open(machine.disk / "filler", "wb", buffering=0) as file:
                for _ in range(401):
                    file.write(bytes(2**20))
            undo.callback((machine.disk / "filler").unlink)
        else:
            machine.kill()
            if action == "wipe":
                shutil.rmtree(machine.disk, ignore_errors=True)  # A mount point stays.

    def churn(self):
        """A machine without a controller is killed every 5 s, whether or not the last loss is repaired."""
        for _ in range(5):
            machine = self.machines[f"m{self.chance.randrange(3, 6)}"]
            note(self.root, "fault", what="churn", targets=[machine.name], key=None)
            machine.kill()
            machine.start()
            time.sleep(5)

    def run(self, faults, seconds):
        with ThreadPoolExecutor() as threads:
            loads = [threads.submit(self.submit, "grow", "side.py", "grow", "grow")]
            watcher = threads.submit(self.watch)
            try:
                self.until("a wish for slots", lambda status: status["slots_wanted"] >= 8)
                self.machines["m5"].start()
                self.night("clean")
                loads += [threads.submit(self.nights), threads.submit(self.sides)]
                deadline = time.time() + seconds
                for fault in itertools.takewhile(lambda _: time.time() < deadline, itertools.cycle(faults)):
                    self.churn() if fault == "churn" else self.strike(fault)
            finally:
                self.calm.set()
                errors = [load.exception() for load in loads]
                self.over.set()
            for error in filter(None, [*errors, watcher.exception()]):
                raise error


if os.getpid() != 1:  # As the first process of its namespace, it takes all others with it when it ends.
    os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, "-m", __package__, *sys.argv[1:]])
folder, seed, seconds, *chosen = sys.argv[1:]
(folder := Path(folder).resolve()).mkdir(parents=True)
drawn = random.Random(seed).sample([*FAULTS, "churn"], len(FAULTS) + 1)
Campaign(folder, seed).run(chosen or drawn, float(seconds))
sys.exit(judge(folder))
