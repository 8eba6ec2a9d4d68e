"""One node's part in a 40 TB shuffle: spilled map outputs of 16 MB, each with 8,192 pieces of 2 KB.

Reads buckets from the outputs as they are, merges them, and reads again. The files are dropped from the page
cache before each of these, and before every read, as on a machine that holds far more than its memory.
"""

import argparse
import os
import random
import threading
import time
from pathlib import Path

import psutil

import drumline as dl
from benchmarks.harness import local_cluster, print_figures, status
from drumline.protocol.store_messages import Keep, ListObjects, MergeBuckets, SumBuckets
from drumline.rpc.channel import Channel

BUCKETS, PIECE_BYTES, READS = 8192, 2000, 100


def forget_pages(folder: str) -> None:
    for path in Path(folder).glob("**/spill/*"):
        with open(path) as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run(objects: int) -> dict:
    session, [shown] = dl.connect(), status()["nodes"]
    [node], process = session.nodes.values(), psutil.Process(shown["pid"])
    store, group, keys = session.store, f"{session.caller.job}/maps", list(map(str, range(objects)))
    pieces = [os.urandom(PIECE_BYTES) for _ in range(BUCKETS + objects)]
    for at, key in enumerate(keys):
        store.put_buckets(f"{group}/{key}", dict(enumerate(pieces[at : at + BUCKETS])), Keep.INTERMEDIATE)

    def read_us(keys: list[str]) -> float:
        seconds = 0.0
        for bucket in random.sample(range(BUCKETS), READS):
            forget_pages(shown["dir"])
            started = time.monotonic()
            found = store.read_buckets(group, {node.store_address: keys}, bucket, bucket + 1)
            seconds += time.monotonic() - started
            if [p for key in keys for p in found[key].pieces] != pieces[bucket : bucket + objects]:
                raise SystemExit("the pieces are wrong")
        return seconds / READS / objects * 1e6

    def work(request: SumBuckets | MergeBuckets) -> None:
        channel = Channel.open(node.address, session.key)
        while channel.call(request) is None:
            pass

    figures = {"read_alone_us": read_us(keys), "node_mb": process.memory_info().rss / 1e6}
    asker = Channel.open(node.address, session.key)
    for name, request in (
        ("sum", SumBuckets(group, keys, BUCKETS)),
        ("merge", MergeBuckets(group, "all", keys)),
    ):
        forget_pages(shown["dir"])
        started, worst_s, peak = time.monotonic(), 0.0, 0
        (worker := threading.Thread(target=work, args=(request,))).start()
        while worker.is_alive():
            asked = time.monotonic()
            asker.call(ListObjects("none"))
            worst_s, peak = max(worst_s, time.monotonic() - asked), max(peak, process.memory_info().rss)
            worker.join(0.01)
        forget_pages(shown["dir"])  # Counts the time to write it out.
        figures[f"{name}_us"] = (time.monotonic() - started) / objects / BUCKETS * 1e6
        figures |= {f"{name}_worst_answer_ms": worst_s * 1e3, f"{name}_node_mb": peak / 1e6}
    return figures | {"read_merged_us": read_us(["all"]), "node_after_mb": process.memory_info().rss / 1e6}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Figures in µs are for each piece.")
    parser.add_argument("--objects", type=int, default=64)
    args = parser.parse_args()
    with local_cluster(1, 1, "16MB"):
        print_figures(run(args.objects))


if __name__ == "__main__":
    main()
