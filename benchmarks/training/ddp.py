"""`torch.distributed` over a gang against gloo. Both groups live in the same members, and take turns.

With `--delay-ms`, even of 0, each node is a network namespace, which needs the right to make them.
"""

import argparse
import contextlib
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist

import drumline as dl
from benchmarks.harness import ROOT, print_figures
from benchmarks.peers import gloo_sum
from drumline.torch import init_process_group
from tests.faults.hosts import Hosts

SIZES = {"42 KB": (1, 102), "4 MB": (4, 512)}  # Layers, and their width.


def ways(layers: int, width: int, rows: int) -> dict[str, Callable[[], object]]:
    """Over the default group."""
    model = torch.nn.Sequential(*(torch.nn.Linear(width, width) for _ in range(layers)))
    vector = np.zeros(sum(each.numel() for each in model.parameters()), np.float32)
    wrapped, x = torch.nn.parallel.DistributedDataParallel(model, bucket_cap_mb=1), torch.randn(rows, width)
    found = {"sum": partial(gloo_sum.stock, vector), "DDP step": lambda: wrapped(x).mean().backward()}
    return found | ({"tree sum": partial(gloo_sum.tree, vector)} if dist.get_backend() == "gloo" else {})


def median_ms(gang: dl.Gang, call: Callable[[], object], seconds: float) -> float:
    def timed(count: int) -> float:
        return np.median(np.diff([(call(), time.perf_counter())[1] for _ in range(count + 1)]))

    return timed(gang.broadcast(max(5, int(seconds / timed(3))))) * 1e3


def measure(gang: dl.Gang, args: argparse.Namespace, folder: str) -> dict[tuple, list[float]]:
    os.environ["GLOO_SOCKET_IFNAME"] = "lo" if args.delay_ms is None else "eth0"
    times = {}
    for turn in range(args.turns):
        for backend in ("drumline", "gloo"):
            if backend == "gloo":
                dist.init_process_group(
                    "gloo", f"file://{folder}/{turn}", world_size=gang.size, rank=gang.rank
                )
            else:
                init_process_group(gang)
            for size, shape in SIZES.items():
                for way, call in ways(*shape, args.rows).items():
                    times.setdefault((size, way, backend), []).append(median_ms(gang, call, args.seconds))
            gang.barrier()
            dist.destroy_process_group()
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--rows", type=int, default=256, help="for each worker")
    parser.add_argument("--delay-ms", type=float, help="each way")
    parser.add_argument("--seconds", type=float, default=0.2, help="for each case and turn")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--running", action="store_true", help="use the running cluster")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="drumline-benchmark-") as folder:
        if args.delay_ms is not None and not args.running:
            with contextlib.closing(
                Hosts(folder, nodes=args.nodes, slots=args.slots, memory="2GB")
            ) as cluster:
                cluster.env["PYTHONPATH"] = str(ROOT)
                if args.delay_ms:
                    cluster.delay(args.delay_ms / 1e3)
                options = [f"--{name.replace('_', '-')}={value}" for name, value in vars(args).items()]
                print(
                    cluster.up().run(Path(__file__), *options[:-1], "--running", timeout=900).stdout, end=""
                )
            return
        with dl.connect() if args.running else dl.connect(nodes=args.nodes, slots=args.slots):
            fit = partial(measure, args=args, folder=folder)
            times = dl.train(fit, workers=args.nodes * args.slots).values[0]
    for (size, way, backend), turns in sorted(times.items()):
        figures = {"median_ms": statistics.median(turns), "least_ms": min(turns), "most_ms": max(turns)}
        print_figures({"size": size, "way": way, "backend": backend} | figures)


if __name__ == "__main__":
    main()
