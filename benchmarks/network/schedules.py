"""Compare ways to arrange a small all-reduce on a running cluster's network, over plain sockets.

A schedule is a list of levels, nearest ranks first, whose widths multiply to the number of ranks.
In a level `x4`, four ranks send each other all they hold. In `g4`, three send it to the first, and wait
for the result. In `s4`, each takes a quarter, and gives the quarter's result back to the others.
"""

import argparse
import os
import select
import socket
import time
from collections.abc import Sequence
from functools import partial

import numpy as np
import psutil

import drumline as dl
from benchmarks.harness import print_figures
from drumline.rpc.sockets import tune


def mesh(gang: dl.Gang, ranks: Sequence[int]) -> dict[int, socket.socket]:
    """Connect these ranks to each other. All ranks must call it."""
    with socket.create_server((socket.gethostbyname(socket.gethostname()), 0), backlog=1024) as listener:
        addresses = gang.all_gather(listener.getsockname())
        if gang.rank not in ranks:
            return {}
        links = {peer: socket.create_connection(addresses[peer]) for peer in ranks if peer < gang.rank}
        for sock in links.values():
            sock.sendall(gang.rank.to_bytes(2))
        while len(links) < len(ranks) - 1:
            sock = listener.accept()[0]
            links[int.from_bytes(sock.recv(2, socket.MSG_WAITALL))] = sock
    for sock in links.values():
        tune(sock)
    return links


def receive(sock: socket.socket, target: np.ndarray, polls: bool) -> np.ndarray:
    if polls:
        poller = select.poll()
        poller.register(sock, select.POLLIN)
        while not poller.poll(0):
            os.sched_yield()
    sock.recv_into(target, target.nbytes, socket.MSG_WAITALL)
    return target


def reduce(links: dict, rank: int, vector: np.ndarray, levels: list[str], stride: int, polls: bool) -> None:
    if not levels:
        return
    kind, width = levels[0][0], int(levels[0][1:])
    place = rank // stride % width
    others = {at: links[rank + (at - place) * stride] for at in range(width) if at != place}
    if kind == "g" and place:
        others[0].sendall(vector)
        receive(others[0], vector, polls)
        return
    parts = vector.reshape(width, -1) if kind == "s" else [vector] * width
    mine = parts[place]
    for at, sock in others.items() if kind != "g" else ():
        sock.sendall(parts[at])
    for sock in others.values():
        mine += receive(sock, np.empty_like(mine), polls)
    reduce(links, rank, mine, levels[1:], stride * width, polls)
    for sock in others.values() if kind != "x" else ():
        sock.sendall(mine)
    for at, sock in others.items() if kind == "s" else ():
        receive(sock, parts[at], polls)


def measure(gang: dl.Gang, schedules: list[str], size: int, calls: int) -> list[dict]:
    links, cases = mesh(gang, range(gang.size)), []
    for schedule in schedules:
        case = {"schedule": schedule}
        for waiting in "polling", "blocking":
            took = []
            gang.barrier()
            psutil.cpu_percent()
            for _ in range(calls):
                vector, started = np.ones(size // 4, np.float32), time.perf_counter()
                reduce(links, gang.rank, vector, schedule.split("-"), 1, waiting == "polling")
                took.append(time.perf_counter() - started)
            assert (vector == gang.size).all()
            case[f"{waiting}_us"] = np.mean(took[calls // 10 :]) * 1e6
        cases.append(case | {"blocking_cpu_percent": np.mean(gang.all_gather(psutil.cpu_percent()))})
    return cases


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedules", nargs="+", help="such as g2-x4-x8")
    parser.add_argument("--bytes", type=int, default=41_984)
    parser.add_argument("--calls", type=int, default=300)
    args = parser.parse_args()
    ranks = int(np.prod([int(level[1:]) for level in args.schedules[0].split("-")]))
    with dl.connect():
        fit = partial(measure, schedules=args.schedules, size=args.bytes, calls=args.calls)
        for case in dl.train(fit, workers=ranks).values[0]:
            print_figures(case)
