"""`python -m tests.simulation --seeds 100000` runs many seeds; `--replay SEED` shows what one does."""

import argparse
import multiprocessing
import os
import time

from tests.simulation.seeds import failure_of, simulate


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation")
    parser.add_argument("--seeds", type=int, default=1000, help="how many to run")
    parser.add_argument("--first", type=int, default=0, help="the seed to begin with")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--replay", type=int, help="run one seed, and print every decision")
    options = parser.parse_args()
    if options.replay is not None:
        return simulate(options.replay, trace=True)
    seeds, started, failed = range(options.first, options.first + options.seeds), time.monotonic(), 0
    with multiprocessing.Pool(options.processes) as pool:
        for failure in filter(None, pool.imap_unordered(failure_of, seeds, chunksize=25)):
            failed += 1
            print(failure, flush=True)
    print(f"{len(seeds) - failed:,} of {len(seeds):,} seeds passed in {time.monotonic() - started:.0f} s")
    raise SystemExit(1 if failed else 0)


if __name__ == "__main__":
    main()
