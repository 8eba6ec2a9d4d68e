"""The CPU seconds that stores spend on each GB of rows, in the loader's pattern and over TLS on loopback.

One process is all the sources, and another is a member's node. With `--mb-s 0` the node reads as fast
as it can, as for a new copy. With one source too, the cost is all in the bytes.
"""

import argparse
import asyncio
import multiprocessing
import random
import time
from pathlib import Path
from unittest import mock

import uvloop

from benchmarks.harness import print_figures, scratch_folder
from drumline.node.store.catalog import Catalog
from drumline.node.store.fetcher import Fetcher
from drumline.node.store.pacing import Spread
from drumline.node.store.service import StoreService
from drumline.protocol.store_messages import Keep, ObjectInfo, Range
from drumline.rpc import handshake

KEY, NAME = b"k" * 32, "j/g/rows"
OBJECT_BYTES, RANGE_BYTES, RANGES, MEMBERS = 2**22, 73_000, 64, 8


async def serve(folder: Path, count: int, pipe) -> None:
    stores = [StoreService(folder / str(n), 2**24, KEY, "127.0.0.1", None, id) for n in range(count)]
    for store in stores:
        extent = await store._space.reserve(OBJECT_BYTES, Keep.ROWS)
        store._space.write(extent, 0, random.Random(0).randbytes(OBJECT_BYTES))
        store._catalog.add(ObjectInfo(NAME, OBJECT_BYTES, b""), extent)
    pipe.send([store.address for store in stores])
    asyncio.get_running_loop().add_reader(pipe, lambda: (pipe.recv(), pipe.send(time.process_time())))
    await asyncio.Event().wait()


async def read(folder: Path, pipe, seconds: float, mb_s: float) -> dict:
    sources, data = pipe.recv(), random.Random(0).randbytes(OBJECT_BYTES)
    fetcher, size = Fetcher(Catalog(folder / "reader", 2**20, "reader"), KEY), RANGES * RANGE_BYTES
    gap_s = MEMBERS * size / (mb_s or 500) / 1e6

    async def member(target: memoryview, gathers: int) -> None:
        for _ in range(gathers):
            offsets = [random.randrange(OBJECT_BYTES - RANGE_BYTES) for _ in range(RANGES)]
            ranges = [Range(random.choice(sources), NAME, offset, RANGE_BYTES) for offset in offsets]
            await fetcher.gather(ranges, target, Spread(gap_s) if mb_s else None)
            assert bytes(target[-RANGE_BYTES:]) == data[offsets[-1] : offsets[-1] + RANGE_BYTES]

    targets, used = [memoryview(bytearray(size)) for _ in range(MEMBERS)], []
    for gathers in (len(sources) // 30 + 4, int(seconds / gap_s)):  # The first round dials.
        await asyncio.gather(*(member(target, gathers) for target in targets))
        pipe.send(None)
        used.append((time.process_time(), pipe.recv(), time.monotonic()))
    gb = gathers * MEMBERS * size / 1e9
    reader_s, sources_s, wall_s = (after - before for before, after in zip(*used, strict=True))
    return {"reader_s_gb": reader_s / gb, "sources_s_gb": sources_s / gb, "mb_s": 1e3 * gb / wall_s}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sources", type=int, nargs="+", default=[1, 11, 47, 200])
    parser.add_argument("--mb-s", type=float, default=90, help="a node of eight members at 8 ms a step")
    parser.add_argument("--seconds", type=float, default=4)
    args = parser.parse_args()
    mock.patch.object(handshake, "_needs_tls", lambda *_: True).start()
    forking = multiprocessing.get_context("fork")
    for count in args.sources:
        ours, theirs = forking.Pipe()
        with scratch_folder() as name:
            folder = Path(name)
            sources = forking.Process(target=lambda: uvloop.run(serve(folder, count, theirs)), daemon=True)  # noqa: B023
            sources.start()
            print_figures({"sources": count} | uvloop.run(read(folder, ours, args.seconds, args.mb_s)))
            sources.kill()


if __name__ == "__main__":
    main()
