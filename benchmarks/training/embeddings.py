"""A step of a model with embeddings for stops and routes: sparse gradients against dense ones, and gloo.

With `--delay-ms`, even of 0, each node is a network namespace, which needs the right to make them.
With `--running`, gloo needs `--interface`. `--ways` can leave it out.
"""

import argparse
import contextlib
import os
import socket
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import torch
import torch.distributed as dist
from torch import nn

import drumline as dl
from benchmarks.harness import ROOT, print_figures, scratch_folder
from drumline.torch import average_gradients, init_process_group, weigh_by_rows

WAYS = "average_gradients", "DDP", "weigh_by_rows", "gloo"
WIDTH, BATCHES = 16, 16


class Delays(nn.Module):
    def __init__(self, stops: int, is_sparse: bool) -> None:
        super().__init__()
        self.stops = nn.Embedding(stops, WIDTH, sparse=is_sparse)
        self.routes = nn.Embedding(max(1, stops // 30), WIDTH, sparse=is_sparse)
        self.layers = nn.Sequential(nn.Linear(2 * WIDTH + 8, 128), nn.ReLU(), nn.Linear(128, 1))

    def forward(self, stops: torch.Tensor, routes: torch.Tensor, x: torch.Tensor) -> torch.Tensor:
        return (self.layers(torch.cat([self.stops(stops), self.routes(routes), x], 1)) - 1).square().mean()


def batches_of(rank: int, stops: int, args: argparse.Namespace) -> list[tuple[torch.Tensor, ...]]:
    """The n-th busiest stop has a share of the rows that falls as n to the power of `skew`."""
    rng, shares = np.random.default_rng(rank), np.arange(1, stops + 1.0) ** -args.skew
    ids = rng.choice(stops, (BATCHES, args.rows), p=shares / shares.sum()) * 7919 % stops
    x = rng.standard_normal((BATCHES, args.rows, 8), np.float32)
    return list(zip(*map(torch.from_numpy, (ids, ids % max(1, stops // 30), x)), strict=True))


def stepper(gang: dl.Gang, way: str, model: nn.Module) -> Callable[..., None]:
    wrapped = model if way == "average_gradients" else nn.parallel.DistributedDataParallel(model)
    if way == "weigh_by_rows":
        wrapped.register_comm_hook(gang, weigh_by_rows)

    def step(*batch: torch.Tensor) -> None:
        model.zero_grad()
        wrapped(*batch).backward()
        if way == "average_gradients":
            average_gradients(gang, model)

    return step


def join_gloo(gang: dl.Gang, args: argparse.Namespace) -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = args.interface
    own = next(
        each.address for each in psutil.net_if_addrs()[args.interface] if each.family == socket.AF_INET
    )
    store = None if gang.rank else dist.TCPStore(own, 0, gang.size, True, wait_for_workers=False)
    host, port = gang.broadcast(store and (own, store.port))
    store = store or dist.TCPStore(host, port, gang.size)
    dist.init_process_group("gloo", store=store, world_size=gang.size, rank=gang.rank)


def measure(gang: dl.Gang, args: argparse.Namespace, stops: int, way: str) -> list[dict]:
    """Sparse and dense take turns. A step has no optimiser, which would favour sparse gradients further."""
    join_gloo(gang, args) if way == "gloo" else init_process_group(gang)
    batches, models = batches_of(gang.rank, stops, args), {}
    for kind in ("sparse", "dense"):
        torch.manual_seed(0)
        models[kind] = Delays(stops, kind == "sparse")
    steps = {kind: stepper(gang, way, model) for kind, model in models.items()}
    turns: dict[str, list[np.ndarray]] = {kind: [] for kind in steps}

    def timed(kind: str, count: int) -> np.ndarray:
        ends = [(steps[kind](*batches[at % BATCHES]), time.perf_counter())[1] for at in range(count + 1)]
        return np.diff(ends) * 1e3

    # Inside an epoch, as in training: each is one turn.
    for _ in gang.epochs(args.turns):
        for kind in steps:
            count = gang.broadcast(max(5, int(args.seconds * 1e3 / np.median(timed(kind, 3)))))
            turns[kind].append(timed(kind, count))
    for step in steps.values():
        step(*batches[0])
    for sparse, dense in zip(*(model.parameters() for model in models.values()), strict=True):
        torch.testing.assert_close(sparse.grad.to_dense(), dense.grad)
    touched = models["sparse"].stops.weight.grad.coalesce().indices().numel() / stops
    gang.barrier()
    return [
        {"ranks": gang.size, "stops": stops, "touched": touched, "way": way, "gradients": kind}
        | {"median_ms": statistics.median(medians := [float(np.median(each)) for each in times])}
        | {"least_ms": min(medians), "most_ms": max(medians)}
        for kind, times in turns.items()
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=2, help="workers on each node")
    parser.add_argument("--stops", type=int, nargs="+", default=[60_000, 1_000_000], help="60,000 take 4 MB")
    parser.add_argument("--rows", type=int, default=256, help="for each worker")
    parser.add_argument("--skew", type=float, default=1.0, help="0 makes all stops equally busy")
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    parser.add_argument("--seconds", type=float, default=0.5, help="for each case and turn")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--interface", default="lo", help="for gloo")
    parser.add_argument("--delay-ms", type=float, help="each way")
    parser.add_argument("--running", action="store_true", help="use the running cluster")
    args = parser.parse_args()
    if args.delay_ms is not None and not args.running:
        from tests.faults.hosts import Hosts

        with scratch_folder() as folder:
            cluster = Hosts(folder, nodes=args.nodes, slots=args.slots, memory="2GB")
            with contextlib.closing(cluster):
                cluster.env["PYTHONPATH"] = str(ROOT)
                if args.delay_ms:
                    cluster.delay(args.delay_ms / 1e3)
                words = *sys.argv[1:], "--interface=eth0", "--running"
                print(cluster.up().run(Path(__file__), *words, timeout=1800).stdout, end="")
        return
    with dl.connect() if args.running else dl.connect(nodes=args.nodes, slots=args.slots):
        for stops in args.stops:
            for way in args.ways:
                fit = partial(measure, args=args, stops=stops, way=way)
                for figures in dl.train(fit, workers=args.nodes * args.slots).values[0]:
                    print_figures(figures)


if __name__ == "__main__":
    main()
