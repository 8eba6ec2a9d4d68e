"""What the network of a running cluster carries between a gang's members, over plain sockets."""

import argparse
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import psutil

import drumline as dl
from benchmarks.harness import print_figures

CHUNK_BYTES = 2**20


def link(gang: dl.Gang, host: str, distance: int) -> tuple[socket.socket, socket.socket]:
    """Connections to the rank that far ahead, and from the one that far behind."""
    with socket.create_server((host, 0)) as listener:
        addresses = gang.all_gather(listener.getsockname())
        ends = socket.create_connection(addresses[(gang.rank + distance) % gang.size]), listener.accept()[0]
    for end in ends:
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return ends


def round_trips(gang: dl.Gang, ahead: socket.socket, behind: socket.socket, size: int) -> dict:
    """The lower half of the ranks ask, and the upper half answer."""
    message, took = bytearray(size), []
    for _ in range(1000):
        started = time.perf_counter()
        if gang.rank < gang.size // 2:
            ahead.sendall(message)
            ahead.recv_into(message, size, socket.MSG_WAITALL)
            took.append(time.perf_counter() - started)
        else:
            behind.recv_into(message, size, socket.MSG_WAITALL)
            behind.sendall(message)
    median, p99 = np.percentile(np.concatenate(gang.all_gather(took)), [50, 99]) * 1e6
    return {"round_trip_bytes": size, "median_us": median, "p99_us": p99}


def streams(gang: dl.Gang, links: list[tuple[socket.socket, socket.socket]], seconds: float) -> dict:
    """Every rank sends and receives on all its links at once."""

    def send(sock: socket.socket) -> None:
        chunk, deadline = bytes(CHUNK_BYTES), time.perf_counter() + seconds
        while time.perf_counter() < deadline:
            sock.sendall(chunk)
        sock.shutdown(socket.SHUT_WR)

    def receive(sock: socket.socket) -> int:
        return sum(iter(partial(sock.recv_into, bytearray(CHUNK_BYTES)), 0))

    gang.barrier()
    psutil.cpu_percent()
    started = time.perf_counter()
    with ThreadPoolExecutor(2 * len(links)) as pool:
        sent = pool.map(send, [ahead for ahead, _ in links])
        received = sum(pool.map(receive, [behind for _, behind in links]))
        list(sent)
    mine = received / (time.perf_counter() - started) / 1e6, psutil.cpu_percent()
    rates, busy = np.transpose(gang.all_gather(mine))
    return {"mean_mb_s": rates.mean(), "slowest_mb_s": rates.min(), "cpu_percent": busy.mean()}


def measure(gang: dl.Gang, seconds: float) -> list[dict]:
    host = socket.gethostbyname(socket.gethostname())
    across = link(gang, host, gang.size // 2)
    cases = [round_trips(gang, *across, size) for size in (64, 42_000)]
    links = [link(gang, host, gang.size * quarter // 4) for quarter in (1, 2, 3)]
    return [*cases, streams(gang, links, seconds)]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=64, help="an even number, on at least four hosts")
    parser.add_argument("--seconds", type=float, default=4)
    args = parser.parse_args()
    with dl.connect():
        for case in dl.train(partial(measure, seconds=args.seconds), workers=args.ranks).values[0]:
            print_figures({"ranks": args.ranks} | case)
