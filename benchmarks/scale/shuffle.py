"""One shuffle of two passes, on a new cluster: its time, CPU, room and traffic. The answer is checked.

Rows have ten numbers. Each key has 32 rows, which are neighbours, or scattered over all maps. With hot keys,
a fifth of the rows go to 16 keys. By default the maps' parcels have 16 KB, as they do at 40 TB.
"""

import argparse
import contextlib
import os
import signal
import threading
import time
from collections import Counter

import polars as pl
import psutil

import drumline as dl
from benchmarks.harness import local_cluster, print_figures, status
from drumline.data.planner import sizes
from drumline.data.scheduler.executors import Engine

ROW_BYTES, MAP_BYTES, KEY_ROWS = 80, 4 * 10**6, 32
ID = pl.col("id")


def rows(count: int, keys: str) -> dl.Dataset:
    key = ID % (count // KEY_ROWS) if keys == "scattered" else ID // KEY_ROWS
    if keys == "hot":
        key = pl.when(ID % 5 == 0).then(-1 - ID // 5 % 16).otherwise(key)
    values = {f"v{at}": ID.hash(at) % 2**24 for at in range(8)}
    return dl.range(count, count * ROW_BYTES // MAP_BYTES).with_columns(key=key, **values)


def tally(frame: pl.DataFrame) -> pl.DataFrame:
    return frame.select(rows=pl.len(), keys=pl.col("key").n_unique(), ids=ID.sum()).cast(pl.Int64)


def count_attempts() -> tuple[Counter[bool], Counter]:
    """Will hold the reducers' shares of input, by whether those lay on another node, and each task's runs."""
    shares, runs, locate = Counter[bool](), Counter(), Engine._locate_inputs

    def counting(engine, worker, work, index):
        runs[work.stage.group, index] += 1
        for stage, tasks in work.stage.needs[index].spans if "map_batches" in work.stage.name else ():
            for task in tasks:
                shares[stage.holders[task] != worker.node.id] += 1 / len(tasks)
        return locate(engine, worker, work, index)

    Engine._locate_inputs = counting
    return shares, runs


class Watch(threading.Thread):
    """Samples CPU and room. If asked to, kills a node halfway through the second pass."""

    def __init__(self, stages: list, loses: bool) -> None:
        super().__init__()
        self._stages, self._loses, self.has_ended = stages, loses, threading.Event()
        self.nodes = [psutil.Process(node["pid"]) for node in status()["nodes"]]
        self.cpu_s, self.peak_bytes, self.spilled_bytes = {}, 0, 0

    def run(self) -> None:
        while not self.has_ended.wait(0.2):
            self.look()
            if self._loses and any("split buckets" in s.name and 2 * s.done > s.tasks for s in self._stages):
                self._loses = False
                os.kill(self.nodes[-1].pid, signal.SIGKILL)
        self.own_cpu_s = time.thread_time()

    def look(self) -> None:
        nodes = status()["nodes"]
        stored, spilled = (sum(node[key] for node in nodes) for key in ("store_bytes", "spilled_bytes"))
        self.peak_bytes = max(self.peak_bytes, stored + spilled)
        self.spilled_bytes = max(self.spilled_bytes, spilled)
        for node in self.nodes:
            with contextlib.suppress(psutil.Error):
                for process in node, *node.children(recursive=True):
                    self.cpu_s[process] = sum(process.cpu_times()[:2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gb", type=float, default=4)
    parser.add_argument("--keys", choices=["near", "scattered", "hot"], default="near")
    parser.add_argument("--buckets", type=int, default=250, help="in the first pass")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--memory", default="1GB")
    parser.add_argument("--lose", action="store_true", help="kill a node in mid-shuffle")
    parser.add_argument("--merged", type=int, default=48, help="maps. 1 merges none")
    args = parser.parse_args()
    sizes.merged_maps = lambda _: args.merged
    count = int(args.gb * 1e9) // ROW_BYTES // KEY_ROWS * KEY_ROWS
    sizes.bucket_count, sizes.first_pass_buckets = lambda *_: sizes.MAX_BUCKETS, lambda *_: args.buckets
    Engine._should_compress = lambda _: True  # As between machines.
    reads, runs = count_attempts()
    with local_cluster(args.nodes, args.slots, args.memory):
        stages = dl.connect().progress.stages
        (watch := Watch(stages, args.lose)).look()
        before, started, driver_s = dict(watch.cpu_s), time.monotonic(), time.process_time()
        watch.start()
        try:
            found = rows(count, args.keys).repartition(by="key").map_batches(tally).collect().sum().row(0)
        finally:
            watch.has_ended.set()
        figures = {"total_s": time.monotonic() - started}
        watch.join()
        figures["driver_cpu_s"] = time.process_time() - driver_s - watch.own_cpu_s
        watch.look()
    if found != (count, count // KEY_ROWS + 16 * (args.keys == "hot"), count * (count - 1) // 2):
        raise SystemExit(f"wrong answer: {found}")
    used = {process: seconds - before.get(process, 0) for process, seconds in watch.cpu_s.items()}
    figures |= {"nodes_cpu_s": sum(map(used.pop, watch.nodes)), "workers_cpu_s": sum(used.values())}
    figures |= {"peak_gb": watch.peak_bytes / 1e9, "spilled_gb": watch.spilled_bytes / 1e9}
    figures["sent_twice"] = reads[True] / reads.total()
    figures["tasks_run_twice"] = runs.total() / len(runs) - 1
    print_figures(figures | {"maps_redone": stages[0].redone_tasks / stages[0].tasks})


if __name__ == "__main__":
    main()
