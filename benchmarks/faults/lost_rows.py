"""A timeline of the nightly job on a running cluster, while a machine with members and rows falls silent.

Its processes are stopped, so nothing tells the others, and they go on later. The last line has the seconds
from the fault for which training stood still. Every epoch's rows are checked.
"""

import argparse
import contextlib
import hashlib
import io
import json
import os
import subprocess
import threading
import time
from collections import Counter, defaultdict
from functools import partial
from itertools import pairwise
from pathlib import Path
from unittest import mock

import numpy as np

import drumline as dl
from benchmarks.harness import print_figures
from benchmarks.marks import Mark, marks_in
from benchmarks.programs.nightly_job import MIXER, SHIFT, Model, feature_rows, rows_of_copies
from drumline.data.block_stream import BlockStream
from drumline.data.planner import sizes
from drumline.data.scheduler.executors import Engine, engine_of
from drumline.runtime.session.connecting import current_session

MARK_EVERY = 8
STALL_S = 0.2  # Beyond the usual time between marks.
PACE_EVERY_S = 5.0
Events = list[tuple[float, str]]


def fit(gang: dl.Gang, args: argparse.Namespace) -> tuple[str, np.ndarray]:
    model, fingerprints, first_pid = Model(), np.zeros(args.epochs, np.uint64), np.zeros(1)
    gang.track(weights=model.weights, velocity=model.velocity, fingerprints=fingerprints, first_pid=first_pid)
    for epoch in gang.epochs(args.epochs):
        for batch in epoch.batches(args.batch):
            model.update(gang.all_reduce(model.backward(batch["x"], batch["y"])))
            mixed = batch["row_id"].view(np.uint64) * MIXER
            fingerprints[epoch.index : epoch.index + 1] += (mixed ^ (mixed >> SHIFT)).sum()
            if gang.rank == 0 and gang.step % MARK_EVERY == 0:
                print("mark", gang.generation, gang.step, time.time(), flush=True)
            if gang.step == 0 and args.replicas > 1:
                first_pid[0] = os.getpid()  # So that only one replica strikes.
            is_first = gang.generation == 0 and first_pid[0] in (0, os.getpid())
            if (gang.step, gang.rank) == (args.at, gang.size - 1) and is_first:
                script = f"kill -STOP -{os.getpgrp()}; sleep {args.silent}; kill -CONT -{os.getpgrp()}"
                subprocess.Popen(["bash", "-c", script], start_new_session=True)
    return hashlib.sha256(model.weights.tobytes()).hexdigest()[:16], fingerprints


def watch(events: Events, is_over: threading.Event) -> None:
    """Notes what the driver sees: nodes, generations, second copies and tasks that are done again."""
    session, seen = current_session(), {}

    async def find_engine() -> Engine:
        return engine_of(session)

    engine, redone = session.run(find_engine()), defaultdict(list)
    while not is_over.wait(0.05):
        now = {"nodes": len(session.nodes), "waits for": session.progress.waiting_for}
        for gang in list(session.progress.gangs):
            now |= {"generation": gang.generation, "members": len(gang.members), "move": gang.move}
        for rows in list(engine._stages.values()):
            if rows.name.endswith("rows"):
                now["quarters with second copies"] = 4 * len(getattr(rows, "seconds", ())) // len(rows.needs)
                now["nodes avoided"] = sorted(session.health.avoided)
                if not rows.unknown and "blocks by node" not in seen:
                    now["blocks by node"] = dict(Counter(rows.holders))
        events += [(time.time(), f"{key} {value}") for key, value in now.items() if seen.get(key) != value]
        seen |= now
        for stage in list(session.progress.stages):
            if stage.redone_tasks > len(times := redone[id(stage), stage.name]):
                times += [time.time()] * (stage.redone_tasks - len(times))
    for (_, name), times in redone.items():
        if times:
            events += [
                (times[0], f"first redone: {name[-50:]}"),
                (times[-1], f"all {len(times)}: {name[-50:]}"),
            ]


def pace_events(marks: list[Mark]) -> Events:
    events, start = [], marks[0]
    for mark in marks:
        if mark.generation != start.generation:
            start = mark
        elif mark.at - start.at > PACE_EVERY_S:
            step_ms = (mark.at - start.at) / (mark.step - start.step) * 1e3
            events.append((mark.at, f"step {mark.step}, {step_ms:.2f} ms each"))
            start = mark
    return events


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", help="as for nightly_job.py")
    parser.add_argument("--copies", type=int, help="likewise")
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--batch", type=int, default=2048)
    parser.add_argument("--epochs", type=int, default=2)
    parser.add_argument("--at", type=int, default=-1, help="the step of the fault")
    parser.add_argument("--silent", type=float, default=20, help="for how many seconds")
    parser.add_argument(
        "--one-copy", action="store_true", help="with replicas, keep no second copy of the rows"
    )
    parser.add_argument("--max-tasks", type=int, help="a few for each machine stand for 10,000 on 300")
    args = parser.parse_args()
    sizes.MAX_TASKS = args.max_tasks or sizes.MAX_TASKS
    answer = Path(args.data, f"reference-{args.copies}.json" if args.copies else "reference.json")
    options = {"replicas": args.replicas} if args.replicas > 1 else {}
    if args.one_copy:
        mock.patch.object(BlockStream, "keep_second_copies", create=True).start()

    dl.connect()
    began, events, is_over = time.time(), [], threading.Event()
    (watcher := threading.Thread(target=watch, args=[events, is_over], daemon=True)).start()
    rows = rows_of_copies(args.data, args.copies) if args.copies else feature_rows(args.data)
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        result = dl.train(partial(fit, args=args), rows, workers=args.workers, **options)
    is_over.set()
    watcher.join()

    marks = marks_in(printed.getvalue())
    usual_s = np.median(np.diff([mark.at for mark in marks]))
    struck_at = [mark.at for mark in marks if mark.generation == 0 and mark.step <= max(args.at, 0)][-1]
    stalls = [(a, b) for a, b in pairwise(marks) if b.at - a.at > usual_s + STALL_S]
    events += [
        (b.at, f"STOOD {b.at - a.at - usual_s:.2f} s, from step {a.step} to {b.step}") for a, b in stalls
    ]
    for at, event in sorted(events + pace_events(marks)):
        print(f"{at - struck_at:7.2f} {event}")
    stood_s = sum(b.at - a.at - usual_s for a, b in stalls if 0 <= a.at - struck_at < args.silent)
    [weights] = {weights for weights, _ in result.values}
    figures = {"first_step_s": marks[0].at - began, "training_s": marks[-1].at - marks[0].at}
    print_figures({"stood_s": stood_s} | figures | {"generations": result.generations, "weights": weights})
    assert set(sum(each for _, each in result.values).tolist()) == {
        json.loads(answer.read_text())["fingerprint"]
    }


if __name__ == "__main__":
    main()
