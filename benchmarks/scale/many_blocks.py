"""How long the driver keeps ranks waiting, and what it sends for a checkpoint, with many tiny blocks.

The driver serves rows from one event loop. A timer on that loop finds the longest time between two of its
turns, in each epoch. `cpu` counts only the time in which the driver ran. It also runs on 0.3.0.
"""

import argparse
import asyncio
import os
import time
from functools import partial
from pathlib import Path

import numpy as np
import polars as pl
import psutil

import drumline as dl
from benchmarks.harness import local_cluster, print_figures, scratch_folder
from drumline.runtime.session.connecting import current_session

ROWS_PER_BLOCK, STEPS, EPOCHS, TICK_S = 8, 200, 3, 0.002


def write_files(folder: Path, ids: range) -> None:
    for number, id in enumerate(ids):
        (day := folder / f"{number // 1000:03}").mkdir(exist_ok=True)
        (day / f"{number:06}.csv").write_text(f"id\n{id}\n")


def fit(gang, driver: int, batch_size: int, log: str) -> int:
    """Logs each step's epoch, time, and the driver's bytes so far. A list would be in every checkpoint."""
    total = np.zeros(1, np.int64)
    gang.track(total=total)
    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(batch_size):
            total += batch["id"].sum()
            with open(f"{log}{gang.rank}", "a") as file:
                print(
                    epoch.index, time.monotonic(), psutil.Process(driver).io_counters().write_chars, file=file
                )
    return int(total[0])


async def watch_loop(turns: list[tuple[float, float]]) -> None:
    while True:
        turns.append((time.monotonic(), time.process_time()))
        await asyncio.sleep(TICK_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocks", type=int, default=800_000)
    parser.add_argument("--files", type=int, default=160_000)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--shuffled", action="store_true", help="1,024 tasks make the blocks, not one each")
    options = parser.parse_args()
    ranged, driver, turns = options.blocks * ROWS_PER_BLOCK, os.getpid(), []
    rows = ranged + options.files
    batch_size = rows // (STEPS * options.workers)
    with scratch_folder() as folder, local_cluster(3, options.workers, "1GB"), dl.connect():
        write_files(Path(folder), range(ranged, rows))
        session, began = current_session(), time.monotonic()
        session.thread.loop.call_soon_threadsafe(session.spawn, watch_loop(turns))
        files = dl.read_csv(f"{folder}/*/*.csv", schema={"id": pl.Int64})
        data = dl.concat([dl.range(ranged, blocks=1 if options.shuffled else options.blocks), files])
        data = data.repartition(options.blocks, by="id") if options.shuffled else data
        function = partial(fit, driver=driver, batch_size=batch_size, log=f"{folder}/steps")
        run = dl.train(function, data, workers=options.workers, checkpoint_every=1)
        epochs, times, sent = np.loadtxt(f"{folder}/steps0").T
    assert sum(run.values) == EPOCHS * rows * (rows - 1) // 2
    print_figures({"blocks": options.blocks, "files": options.files, "first_step_s": times[0] - began})
    clocks, start = np.array(turns), times[0]
    for epoch in range(EPOCHS):
        stop = times[epochs == epoch][-1]
        wall, cpu = np.diff(clocks[(clocks[:, 0] >= start) & (clocks[:, 0] <= stop)], axis=0).T
        figures = {"epoch": epoch, "seconds": stop - start, "longest_hold_s": wall.max()}
        figures |= {
            "longest_hold_cpu_s": np.minimum(wall, cpu).max(),
            "holds_over_100_ms": int(sum(wall > 0.1)),
            "longest_step_s": np.diff(times, prepend=times[0])[epochs == epoch].max(),
        }
        print_figures(figures)
        start = stop
    # Ranks ask for rows well ahead, so in the last steps the driver sends only checkpoints.
    print_figures({"checkpoint_bytes": np.median(np.diff(sent[-6:]))})


if __name__ == "__main__":
    main()
