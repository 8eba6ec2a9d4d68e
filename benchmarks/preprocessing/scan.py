"""The nightly job's scan from a cold disk or from S3, beside plain reading and the scan from memory.

python -m benchmarks.preprocessing.scan LOGS [--s3 s3://BUCKET/FOLDER] [--times 8]

It needs a running cluster, whose machines each have the folder LOGS from generate.py. S3 must hold the same
files, which `--upload` sends there. AWS_ENDPOINT_URL, AWS_REGION and the variables for keys must be set.
"""

import argparse
import json
import os
import sys
import time
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "examples" / "nightly"))

import features as f
import polars as pl

import drumline as dl

BLOCK_BYTES = 8 << 20
CLIENT_OPTIONS = {
    "endpoint_url": "AWS_ENDPOINT_URL",
    "region_name": "AWS_REGION",
    "aws_access_key_id": "AWS_ACCESS_KEY_ID",
    "aws_secret_access_key": "AWS_SECRET_ACCESS_KEY",
}


def s3_client(options: dict):
    from botocore.config import Config
    from botocore.session import Session

    config = Config(
        request_checksum_calculation="when_required", response_checksum_validation="when_required"
    )
    return Session().create_client("s3", config=config, **options)


def place(url: str) -> dict:
    return dict(zip(("Bucket", "Key"), url.removeprefix("s3://").split("/", 1), strict=True))


@dl.remote
class Reader:
    """Reads whole files, and does nothing with their bytes."""

    def __init__(self, options: dict | None) -> None:
        self._s3 = options and s3_client(options)

    def read(self, paths: list[str]) -> int:
        total = 0
        for path in paths:
            with self._s3.get_object(**place(path))["Body"] if self._s3 else open(path, "rb", 0) as stream:
                total += sum(map(len, iter(partial(stream.read, BLOCK_BYTES), b"")))
        return total

    def evict(self, paths: list[str]) -> None:
        for path in paths:
            with open(path, "rb") as file:
                os.fdatasync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def on_all_slots(session, options: dict | None, work):
    with dl.reserve(sum(node.slots for node in session.nodes.values())) as group:
        readers = [Reader.options(lease=lease).remote(options) for lease in group.leases]
        dl.get([reader.read.remote([]) for reader in readers])
        by_node = {lease.node: reader for lease, reader in zip(group.leases, readers, strict=True)}
        return work(readers, list(by_node.values()))


def plain_seconds(paths: list[str], readers: list, _) -> float:
    """Each slot takes the next file when it is done with its last."""
    started, waiting, running = time.perf_counter(), paths[::-1], {}
    idle = list(readers)
    while waiting or running:
        while waiting and idle:
            running[idle[-1].read.remote([waiting.pop()])] = idle[-1]
            idle.pop()
        [done], _ = dl.wait(list(running))
        assert dl.get(done)
        idle.append(running.pop(done))
    return time.perf_counter() - started


def scan(folders: list[str]) -> tuple[float, tuple]:
    """Its seconds, with the listing, and its answer."""
    started = time.perf_counter()
    arrivals = dl.read_csv(folders, schema=f.LOG_SCHEMA).filter(f.IS_ARRIVAL)
    answer = arrivals.select(pl.len(), *(pl.col(name).max() for name in f.ARRIVAL_COLUMNS)).collect().row(0)
    return time.perf_counter() - started, answer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path)
    parser.add_argument("--s3", help="read this folder, in place of LOGS from a cold disk")
    parser.add_argument("--upload", action="store_true", help="only copy LOGS to the folder on S3")
    parser.add_argument("--times", type=int, default=1, help="read the folder on S3 so many times over")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    files = sorted(str(path) for path in args.logs.rglob("*.csv"))
    options = args.s3 and {name: os.environ[variable] for name, variable in CLIENT_OPTIONS.items()}
    paths = [f"{args.s3}/{Path(file).relative_to(args.logs)}" for file in files] if args.s3 else files
    if args.upload:
        client = s3_client(options)
        for file, path in zip(files, paths, strict=True):
            client.put_object(**place(path), Body=Path(file).read_bytes())
        return
    session, times = dl.connect(), args.times if args.s3 else 1

    def on_each_node(method: str) -> None:
        on_all_slots(
            session, None, lambda _, each: dl.get([getattr(one, method).remote(files) for one in each])
        )

    for _ in range(args.rounds):
        on_each_node("read")
        memory_s, expected = scan([str(args.logs)] * times)
        if not args.s3:
            on_each_node("evict")
        plain_s = on_all_slots(session, options, partial(plain_seconds, paths * times))
        if not args.s3:
            on_each_node("evict")
        scan_s, answer = scan([args.s3 or str(args.logs)] * times)
        assert answer == expected, (answer, expected)
        figures = {"gb": sum(map(os.path.getsize, files)) * times / 1e9, "from_memory_s": memory_s}
        figures |= {"plain_s": plain_s, "scan_s": scan_s, "ratio": scan_s / max(plain_s, memory_s)}
        print(json.dumps({name: round(value, 2) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
