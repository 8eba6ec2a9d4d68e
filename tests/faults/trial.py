"""One recorded run of the nightly job on a cluster, to which the caller does what it likes."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import threading
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from tests.faults import outside
from tests.faults.checkers import SLOT_BYTES, Evidence, violations
from tests.faults.record import Called, Healed, Injected, Record, Recorder, Stepped
from tests.support.cluster import Cluster
from tests.support.processes import SHOWN_CHARACTERS
from tests.support.waiting import PATIENCE_S, wait_for

HERE = Path(__file__).parent
REPOSITORY = HERE.parent.parent
NIGHTLY = REPOSITORY / "examples" / "nightly"
SMALL = {"nodes": 4, "slots": 2, "memory": "256MB"}
RESIZING = {"workers": 7, "min_workers": 2}  # It cannot lose a node and stay whole.
TABLES = {"workload": "tables_workload"}
SAMPLE_INTERVAL_S = 0.25
SUCCESSOR_INTERVAL_S = 0.1
FINISH_PATIENCE_S = 300
SHOW_PATIENCE_S = 20


@dataclass(frozen=True)
class Job:
    """What settles the bits, and the right answers."""

    data: Path
    row_ids: np.ndarray
    workers: int = 4
    min_workers: int | None = None
    epochs: int = 20
    replicas: int = 1
    workload: str = "workload"  # A module under tests.faults, whose `main` is the program.
    clean: dict[tuple[int, int], str] | None = None

    @property
    def steps(self):
        return max(steps for _, steps in self.clean)


def generate_logs(folder):
    subprocess.run([sys.executable, NIGHTLY / "generate.py", folder, "--gb", "0.25"], check=True)
    return Path(folder)


def prepare(data, scratch, **shape):
    """Return a `Job` with its rows from one Polars process, and its bits from a run without faults."""
    scratch = Path(tempfile.mkdtemp(prefix="clean-", dir=scratch))
    save = "import sys, pathlib, reference; rows = reference.feature_rows(pathlib.Path(sys.argv[1]))\n"
    save += "rows['row_id'].sort().to_numpy().tofile(sys.argv[2])"
    subprocess.run([sys.executable, "-c", save, data, scratch / "ids"], cwd=NIGHTLY, check=True)
    job = Job(Path(data), np.fromfile(scratch / "ids", np.int64), **shape)
    with contextlib.closing(Cluster(scratch)) as cluster, Trial(cluster.up(**SMALL), job) as trial:
        trial.start().finish().check()
        return replace(job, clean={(each.rank, each.step + 1): each.digest for each in trial.record[Stepped]})


class Trial:
    """`start`, do harm, `finish`, `check`. Tell `note_fault` of lost disks and cuts: the checkers ask.

    Rank 0 waits at each point of `holds`, a step's number or "end", until it is released.
    """

    def __init__(self, cluster, job, *, name="nightly", submitted=False, load=False, holds=(), every=None):
        self.cluster, self.job, self.name, self.submitted = cluster, job, name, submitted
        self.record = Record(tempfile.mkdtemp(prefix="record-", dir=cluster.work))
        self.program = None
        self._recorder = Recorder(self.record.folder, "trial")
        self._load, self._beside, self._was_violated = load, [], False
        self._arguments = [job.data, self.record.folder, f"--name={name}", f"--workers={job.workers}"]
        self._arguments += [f"--epochs={job.epochs}", *(f"--hold={point}" for point in holds)]
        self._arguments += [f"--checkpoint-every={every}"] if every else []
        self._arguments += [f"--min-workers={job.min_workers}"] if job.min_workers else []
        self._arguments += [f"--replicas={job.replicas}"] if job.replicas > 1 else []
        self._nodes = {node["id"]: node for node in cluster.status()["nodes"]}
        self.disks = {id: Path(node["dir"]) for id, node in self._nodes.items()}
        self._done = threading.Event()
        self._samplers = [threading.Thread(target=self._sample, daemon=True)]
        self._samplers += [threading.Thread(target=self._note_successors, daemon=True)] * submitted

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._stop_sampling()
        self._recorder.close()
        for path in () if self._was_violated else self.record.folder.glob("member-*"):  # They take 90 MB.
            path.unlink()

    def start(self):
        folder, disks = self.record.folder, json.dumps({id: str(disk) for id, disk in self.disks.items()})
        for sampler in self._samplers:
            sampler.start()
        self._beside.append(self._start("onlooker", folder, self.name, disks))
        if self._load:
            self._beside.append(self._start("batch_load", folder))
        if self.submitted:
            stub = self._stub(self.job.workload)
            self.program = self.cluster.start_cli("submit", stub, "--", *self._arguments)
        else:
            self.program = self._start(self.job.workload, *self._arguments)
        return self

    def resume(self):
        """Run a program that was not submitted again, with `resume=True`."""
        self.program = self._start(self.job.workload, *self._arguments, "--resume")

    def driver_pid(self):
        """Of the newest driver that has called `train`, once one has."""
        return self.wait_for(lambda: self.record.refresh()[Called], "a call of train")[-1].pid

    def has_reached(self, point):
        return (self.record.folder / f"reached-{point}").exists()

    def reach(self, point):
        self.wait_for(lambda: self.has_reached(point), f"rank 0 to reach {point}")

    def release(self, point):
        (self.record.folder / f"released-{point}").touch()

    def wait_for(self, condition, what, timeout=PATIENCE_S):
        def checked():
            ended = self.program.returncode is not None
            value = condition()
            assert value or not ended, f"the program ended before {what}:\n{self.program.output}"
            return value

        with self._showing_cluster():
            return wait_for(checked, what, timeout)

    def note_fault(self, kind, machines, lost_disks=(), target=""):
        """Call it just before the fault. A `kind` that begins with "cut" lasts until `note_healed`."""
        self._recorder.add(Injected(kind, target, list(machines), list(lost_disks)))

    def note_healed(self, machines):
        self._recorder.add(Healed(list(machines)))

    def finish(self, check=True):
        """Wait for the program and, if it ends well, for the last answers of those beside it."""
        with self._showing_cluster():
            self.program.wait(FINISH_PATIENCE_S, check)
        (self.record.folder / "done").touch()
        for program in self._beside if self.program.returncode == 0 else ():
            program.wait(PATIENCE_S, check)
        self._stop_sampling()
        return self

    def violations(self):
        job, node = self.job, next(iter(self._nodes.values()))
        sizes = job.workers, job.epochs, node["slots"], node["store_capacity"]
        found = violations(Evidence(self.record.refresh(), *sizes, job.row_ids, job.clean))
        self._was_violated = bool(found)
        return found

    def check(self):
        assert not (found := self.violations()), json.dumps(found, indent=1)

    @contextlib.contextmanager
    def _showing_cluster(self):
        """A wait that fails says where the ranks were, and what the job was waiting for."""
        try:
            yield
        except (AssertionError, subprocess.TimeoutExpired) as error:
            for command in "status", "events":
                with contextlib.suppress(subprocess.TimeoutExpired):
                    shown = self.cluster.cli(command, check=False, timeout=SHOW_PATIENCE_S).output
                    error.add_note(f"--- {command}\n{shown[-SHOWN_CHARACTERS:]}")
            raise

    def _start(self, module, *arguments):
        return self.cluster.start(self._stub(module), *arguments)

    def _stub(self, module):
        """A program that runs one of this folder's, wherever it is started."""
        paths = [os.fspath(REPOSITORY), os.fspath(NIGHTLY)]
        source = f"import sys; sys.path[:0] = {paths}\nfrom tests.faults.{module} import main\nmain()\n"
        name = module.replace(".", "_")
        return self.cluster.write(source, f"{name}/{name}.py")

    def _sample(self):
        allowed_bytes = SLOT_BYTES * min(node["slots"] for node in self._nodes.values())
        while not self._done.wait(SAMPLE_INTERVAL_S):
            with contextlib.suppress(FileNotFoundError, ValueError):  # A pid file is being written.
                pids = {id: self.cluster.pid(id) for id in self._nodes}
                self._recorder.add(outside.sample(pids, self.disks, allowed_bytes))

    def _note_successors(self):
        """One that goes on with a stored call runs none of the program, so only the kernel shows it."""
        own = Record(self.record.folder, "driver-")
        recorder = Recorder(self.record.folder, "driver")
        while not self._done.wait(SUCCESSOR_INTERVAL_S):
            if not (calls := own.refresh()[Called]):
                continue
            job, known = calls[0].job, {called.pid for called in calls}
            for id in self._nodes:
                with contextlib.suppress(FileNotFoundError, ValueError):  # A pid file is being written.
                    for pid in set(outside.drivers_of(job, self.cluster.pid(id))) - known:
                        recorder.add(Called(job, pid))
        recorder.close()

    def _stop_sampling(self):
        self._done.set()
        for sampler in self._samplers:
            if sampler.is_alive():
                sampler.join()
