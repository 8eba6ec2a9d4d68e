"""Time a step by each route of the all-reduce, and by plain sockets, on a running cluster.

A step is the example model's arithmetic on `--rows` rows, and one sum. No rows move. The routes take turns in
one gang, so that they see the same machines in the same minutes. Each is named by its number of hubs: with 0,
every node sends to every other. `floor-4` moves the bytes of 4 hubs over plain sockets between the nodes'
leaders, with no encryption, no additions and no other members.
"""

import argparse
import select
import socket
import time
from collections.abc import Callable
from functools import partial

import numpy as np

import drumline as dl
from benchmarks.harness import print_figures
from benchmarks.network.schedules import mesh
from drumline.training.collectives.routes import PAIRS, Route
from examples.nightly.model import Model


def move(outgoing: dict[socket.socket, memoryview], incoming: dict[socket.socket, memoryview]) -> None:
    readable, writable = [], list(outgoing)
    while True:
        for rests, socks, call in (outgoing, writable, "send"), (incoming, readable, "recv_into"):
            for sock in socks:
                rests[sock] = rests[sock][getattr(sock, call)(rests[sock]) :]
                if not rests[sock]:
                    del rests[sock]
        if not outgoing and not incoming:
            return
        readable, writable, _ = select.select(incoming, outgoing, [])


def plain_sum(links: dict[int, socket.socket], rank: int, hubs: list[int], vector: np.ndarray) -> None:
    part = vector.view(np.uint8)[: vector.nbytes // max(len(hubs), 1)].data
    everyone = dict.fromkeys(links.values(), part)
    to_hubs = {links[hub]: part for hub in hubs if hub in links}
    if not hubs:
        move(everyone, dict(everyone))
    elif rank in hubs:
        move(dict(to_hubs), dict(everyone))
        move(everyone, to_hubs)
    else:
        move(to_hubs, dict(to_hubs))


def sum_by(gang: dl.Gang, route: str, links: dict[int, socket.socket]) -> Callable[[np.ndarray], object]:
    group = gang._group
    routes = group._routes
    if route.startswith("floor-"):
        return partial(plain_sum, links, gang.rank, routes.hubs.hubs[: int(route[6:])])
    vars(routes).pop("choose", None)
    if route != "chosen":
        routes.choose = lambda _: PAIRS if route == "pairs" else Route("hubs", int(route))
    group._segments.cache_clear()
    return lambda vector: gang.all_reduce(vector, out=vector)


def time_steps(gang: dl.Gang, add_up: Callable, size: int, rows: int, steps: int) -> dict:
    model, x = Model(), np.random.rand(rows, 16).astype(np.float32)
    vector, y, times = np.zeros(size // 4, np.float32), x[:, 0].copy(), []
    gang.barrier()
    for _ in range(steps + 3):
        began = time.perf_counter()
        if rows:
            model.backward(x, y)
        times.append((began, time.perf_counter()))
        add_up(vector)
    began, computed = np.array(times[2:]).T * 1e3
    took, arithmetic = np.diff(began), np.array(gang.all_gather(computed - began))
    return {
        "mean_ms": took.mean(),
        "median_ms": np.median(took),
        "p99_ms": np.percentile(took, 99),
        "arithmetic_ms": arithmetic.mean(),
        "slowest_arithmetic_ms": arithmetic.max(axis=0).mean(),
    }


def measure(gang: dl.Gang, args: argparse.Namespace) -> list[dict]:
    routes = gang._group._routes
    links = mesh(gang, list(routes.hubs.members))
    for sock in links.values():
        sock.setblocking(False)
    cases = [{"nodes": len(routes.hubs.members), "round_trip_ms": routes.round_trip_s * 1e3}]
    cases += [{"bytes": size, "chosen": routes.choose(size)} for size in args.bytes]
    for size in args.bytes * args.turns:
        for route in args.routes:
            figures = time_steps(gang, sum_by(gang, route, links), size, args.rows, args.steps)
            cases.append({"bytes": size, "route": route} | figures)
    return cases


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("routes", nargs="+", help="such as: chosen pairs 0 2 floor-2")
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--slots", type=int, default=1, help="for each worker")
    parser.add_argument("--bytes", type=int, nargs="+", default=[41_996])
    parser.add_argument("--rows", type=int, default=0, help="for each worker")
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--turns", type=int, default=3)
    options = parser.parse_args()
    with dl.connect():
        fit = partial(measure, args=options)
        for case in dl.train(fit, workers=options.workers, slots_per_worker=options.slots).values[0]:
            print_figures(case)
