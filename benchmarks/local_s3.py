"""A local S3 with the nightly logs as the last 28 of 365 daily Parquet partitions. It needs `weed`."""

import asyncio
import contextlib
import datetime as dt
import json
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import polars as pl
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.session import Session

from benchmarks.harness import NIGHTLY, ROOT, scratch_folder
from drumline.launch.ports import choose_addresses
from drumline.rpc.sockets import split_address

sys.path.append(str(NIGHTLY))

from features import LOG_SCHEMA
from generate import COLLECTORS, FIRST_DAY_MS

TABLE = "s3://lake/logs"
DAYS, WINDOW, DAY_MS = 365, 28, 86_400_000
FIRST_DAY = dt.date(1970, 1, 1) + dt.timedelta(milliseconds=FIRST_DAY_MS)  # Of the window.
KEYS = {"aws_access_key_id": "key", "aws_secret_access_key": "secret"}


def daily_files(logs: Path) -> dict[str, Path]:
    """By key, one for each day and collector. Earlier days repeat rows, which would spoil the answer."""
    if not (folder := logs / "days").exists():
        (staged := logs / "days.tmp").mkdir(exist_ok=True)
        day = ((pl.col("ts") - FIRST_DAY_MS) // DAY_MS).fill_null(0).clip(0, WINDOW - 1).alias("day")
        for at in range(COLLECTORS):
            rows = pl.scan_csv(logs / "logs" / f"collector{at}-*.csv", schema=LOG_SCHEMA).with_columns(day)
            for (number,), part in (
                rows.collect().partition_by("day", include_key=False, as_dict=True).items()
            ):
                part.write_parquet(staged / f"{number}-{at}.parquet")
            part.head(10_000).write_parquet(staged / f"earlier-{at}.parquet")
        staged.rename(folder)
    return {
        f"logs/day={FIRST_DAY + dt.timedelta(day)}/collector{at}.parquet": folder
        / f"{day if day >= 0 else 'earlier'}-{at}.parquet"
        for day in range(WINDOW - DAYS, WINDOW)
        for at in range(COLLECTORS)
    }


@contextlib.contextmanager
def local_s3(files: dict[str, Path]) -> Iterator[dict[str, str]]:
    """SeaweedFS on loopback, with these objects in the bucket `lake`. Yields the storage options."""
    names = [f"{part}.port{kind}" for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")]
    ports = dict(zip(names, (split_address(each)[1] for each in choose_addresses(len(names))), strict=True))
    command = [shutil.which("weed") or ROOT / ".tools" / "bin" / "weed", "server", "-dir=.", "-ip=127.0.0.1"]
    command += ["-ip.bind=127.0.0.1", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-volume.max=100"]
    command += ["-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024"]
    command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    command += [f"-{name}={port}" for name, port in ports.items()]
    url, config = f"http://127.0.0.1:{ports['s3.port']}", Config(request_checksum_calculation="when_required")
    client = Session().create_client("s3", "us-east-1", endpoint_url=url, config=config, **KEYS)
    user = {
        "name": "user",
        "credentials": [{"accessKey": "key", "secretKey": "secret"}],
        "actions": ["Admin"],
    }
    with scratch_folder() as folder, Path(folder, "log").open("w") as log:
        Path(folder, "s3.json").write_text(json.dumps({"identities": [user]}))
        server = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
        try:
            while True:
                with contextlib.suppress(BotoCoreError, ClientError):
                    client.create_bucket(Bucket="lake")
                    break
                if server.poll() is not None:
                    sys.exit(f"SeaweedFS has ended: {Path(log.name).read_text()[-2000:]}")
                time.sleep(0.5)
            with ThreadPoolExecutor(4) as pool:
                list(
                    pool.map(
                        lambda e: client.put_object(Bucket="lake", Key=e, Body=files[e].read_bytes()), files
                    )
                )
            yield KEYS | {"aws_endpoint_url": url, "aws_region": "us-east-1"}
        finally:
            server.kill()
            server.wait()
            for port in ports.values():
                for each in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                    each.unlink()


def counted(options: dict[str, str]) -> tuple[dict[str, str], Counter]:
    """Options that lead through a proxy in this process, and its counts of requests and listings."""
    counts, loop = Counter(), asyncio.new_event_loop()

    async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_asking: bool) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 20):
                if is_asking and data.startswith((b"GET ", b"HEAD ")):
                    counts.update(requests=1, listings=int(b"list-type=" in data))
                writer.write(data)
                await writer.drain()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        port = int(options["aws_endpoint_url"].rpartition(":")[2])
        replies, requests = await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
        await asyncio.gather(pump(reader, requests, True), pump(replies, writer, False))

    port = loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", 0)).sockets[0].getsockname()[1]
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return options | {"aws_endpoint_url": f"http://127.0.0.1:{port}"}, counts
