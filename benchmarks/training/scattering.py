"""The CPU time that making the nightly job's rows takes with each way of shuffling, in alternating runs."""

import argparse
import contextlib
import sys
import time
from pathlib import Path

import psutil

import drumline as dl
from benchmarks.harness import NIGHTLY, local_cluster, nightly_logs, print_figures, status
from benchmarks.jobs.nightly import SIZES


def cpu_s() -> float:
    """Of this program and the nodes, with their living and ended workers."""
    nodes = [psutil.Process(node["pid"]) for node in status()["nodes"]]
    while True:
        with contextlib.suppress(psutil.NoSuchProcess):  # Its time has just gone to its parent.
            processes = [each for node in nodes for each in (node, *node.children(recursive=True))]
            return time.process_time() + sum(sum(each.cpu_times()[:4]) for each in processes)


def count_batches(gang: dl.Gang) -> int:
    """Waits for all rows, which are kept as in the nightly job, and reads only the first."""
    for epoch in gang.epochs(20):
        count = len(batches := epoch.batches(512))
        next(iter(batches))
        break
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="host")
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    for field, kind in ("gb", float), ("nodes", int), ("slots", int), ("memory", str):
        parser.add_argument(f"--{field}", type=kind, help="instead of the size's")
    args = parser.parse_args()
    size = SIZES[args.size]
    size = size._replace(**{field: value for field in size._fields if (value := getattr(args, field, None))})
    logs = nightly_logs(args.data, size.gb, 0)
    sys.path.append(str(NIGHTLY))
    from nightly import feature_rows

    for shuffle in ["blocks", True] * 3:
        with local_cluster(size.nodes, size.slots, size.memory), dl.connect():
            dl.train(count_batches, dl.range(1000), workers=1)  # The cluster has run something before.
            before, began = cpu_s(), time.monotonic()
            dl.train(count_batches, feature_rows(str(logs)), workers=1, shuffle=shuffle)
            print_figures(
                {"shuffle": shuffle, "seconds": time.monotonic() - began, "cpu_s": cpu_s() - before}
            )


if __name__ == "__main__":
    main()
