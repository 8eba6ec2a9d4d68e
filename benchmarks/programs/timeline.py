"""What the machines did in each stage of a job, for `nightly_job.py --timeline`.

Start it on every machine with a node, before the job. It notes the machine's counters until it is ended.
"""

import contextlib
import json
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import psutil

import drumline as dl

LOG = Path(tempfile.gettempdir(), "drumline-timeline.jsonl")
EVERY_S = 0.1
COUNTERS = ("user", "system", "idle", "iowait", "steal", "disk in", "disk out", "net in")


def watch() -> None:
    with LOG.open("w", buffering=1) as log:
        while True:
            cpu, disk = psutil.cpu_times(), psutil.disk_io_counters()
            links = psutil.net_io_counters(pernic=True)
            received = max((link.bytes_recv for name, link in links.items() if name != "lo"), default=0)
            seconds = cpu.user + cpu.nice, cpu.system + cpu.irq + cpu.softirq, cpu.idle, cpu.iowait, cpu.steal
            print([time.time(), *seconds, disk.read_bytes, disk.write_bytes, received], file=log)
            time.sleep(EVERY_S)


@dl.remote
class Machine:
    def counters(self) -> np.ndarray:
        """With times before now, since the machines' clocks may differ."""
        rows = np.array([json.loads(line) for line in LOG.read_text().split("\n")[-20_000:-1]])
        rows[:, 0] -= time.time()
        return rows


class Timeline:
    """Notes when each stage's first and last tasks end, and the CPU time of this program."""

    def __init__(self, session, started_at: float) -> None:
        self._session, self._started_at = session, started_at
        self._cpu = [(started_at, 0.0)]
        self._stages: dict[int, dict] = {}
        self._over = threading.Event()
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self) -> None:
        while not self._over.wait(EVERY_S / 2):
            self._cpu.append((now := time.time(), time.process_time()))
            for stage in list(self._session.progress.stages):
                seen = self._stages.setdefault(id(stage), {"stage": stage, "planned": now, "done": 0})
                if stage.done > seen["done"]:
                    seen |= {"done": stage.done, "last": now}
                    seen.setdefault("first", now)
                    if stage.done >= 0.9 * stage.tasks:
                        seen.setdefault("most", now)

    def report(self, marks: dict[str, float]) -> None:
        """Prints a line for the time between each two events. Rates are those of the mean machine."""
        self._over.set()
        events = [(at, name) for name, at in marks.items()]
        for seen in self._stages.values():
            name = f"{seen['stage'].name[-44:]} ({seen['stage'].tasks})"
            phases = ("planned", "first", "most", "last") if seen["stage"].tasks > 1 else ("last",)
            events += [(seen[phase], f"{phase:7} {name}") for phase in phases if phase in seen]
        machines, before = self._machines(), self._started_at
        print(" until s  driver", *(f"{name:>8}" for name in COUNTERS), file=sys.stderr)
        for at, name in sorted(events):
            line = f"{at - self._started_at:8.2f}"
            if at - before > EVERY_S:
                line += f"{_growth(np.array(self._cpu), before, at)[0] / (at - before):8.2f}"
                if machines:
                    used = np.mean([_growth(each, before, at) for each in machines], axis=0)
                    line += "".join(f"{share:9.0%}" for share in used[:5] / used[:5].sum())
                    line += "".join(f"{rate:5.0f}MB/s" for rate in used[5:] / (at - before) / 1e6)
                before = at
            print(f"{line:88} {name}", file=sys.stderr)

    def _machines(self) -> list[np.ndarray]:
        """Their counters, if all of them are being watched."""
        slots = [node.slots for node in self._session.nodes.values()]
        with contextlib.suppress(FileNotFoundError), dl.reserve(len(slots), slots=min(slots)) as group:
            actors = [Machine.options(lease=lease).remote() for lease in group.leases]
            dl.get([actor.counters.remote() for actor in actors])  # So that all have started.
            now, found = time.time(), dl.get([actor.counters.remote() for actor in actors])
            if all(each[-1, 0] > -1 for each in found):
                return [np.column_stack([each[:, 0] + now, each[:, 1:]]) for each in found]
        return []


def _growth(rows: np.ndarray, start: float, stop: float) -> np.ndarray:
    return np.array([np.ptp(np.interp([start, stop], rows[:, 0], column)) for column in rows.T[1:]])


if __name__ == "__main__":
    watch()
