"""Measure this machine's disk and link. Start it on all machines at once: each sends to all the others."""

import argparse
import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from benchmarks.harness import print_figures

PORT, CHUNK = 7461, os.urandom(2**22)


def timed(name: str, size: int, work) -> dict:
    def busy() -> float:
        cpu = psutil.cpu_times()
        return cpu.user + cpu.system + cpu.irq + cpu.softirq

    started, used = time.monotonic(), busy()
    work()
    return {
        f"{name}_mb_s": size / 1e6 / (time.monotonic() - started),
        f"{name}_cpu_s_per_gb": (busy() - used) / size * 1e9,
    }


def disk(folder: str, chunks: int) -> dict:
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:

        def write() -> None:
            for _ in range(chunks):
                file.write(CHUNK)
            os.fsync(file.fileno())

        def read() -> None:
            buffer = bytearray(len(CHUNK))
            while file.readinto(buffer):
                pass

        figures = timed("write", chunks * len(CHUNK), write)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        file.seek(0)
        return figures | timed("read", chunks * len(CHUNK), read)


def link(host: str, peers: list[str], chunks: int) -> dict:
    def dial(peer: str) -> socket.socket:
        while True:
            try:
                return socket.create_connection((peer, PORT))
            except ConnectionRefusedError:
                time.sleep(0.05)

    def send(to: socket.socket) -> None:
        with to:
            for _ in range(chunks // len(peers)):
                to.sendall(CHUNK)

    def receive(source: socket.socket) -> None:
        buffer = bytearray(len(CHUNK))
        while source.recv_into(buffer):
            pass

    with socket.create_server((host, PORT)) as server, ThreadPoolExecutor(2 * len(peers)) as pool:
        ends = [(send, dial(peer)) for peer in peers] + [(receive, server.accept()[0]) for _ in peers]
        size = chunks // len(peers) * len(peers) * len(CHUNK)
        return timed("link", size, lambda: list(pool.map(lambda end: end[0](end[1]), ends)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="on the nodes' disk")
    parser.add_argument("host", help="this machine's address")
    parser.add_argument("hosts", help="all machines' addresses, with commas between")
    parser.add_argument("--gb", type=float, default=6)
    args = parser.parse_args()
    count = int(args.gb * 1e9) // len(CHUNK)
    others = [each for each in args.hosts.split(",") if each != args.host]
    print_figures(link(args.host, others, count) | disk(args.folder, count))
