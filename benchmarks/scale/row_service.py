"""The cores that the driver spends on telling a large gang where its rows are.

The row service is real. Its blocks are made up, and another process asks for them as the ranks would.
"""

import argparse
import asyncio
import multiprocessing
import time
from types import SimpleNamespace
from unittest import mock

import numpy as np
import polars as pl
import uvloop

from benchmarks.harness import print_figures
from drumline.data.operators.work import Output, Part
from drumline.data.stored_block import Blocks, Chunking
from drumline.rpc.auth import Gate
from drumline.rpc.channel import Channel
from drumline.rpc.connection import Routes, serve
from drumline.training.loader.blocks import encode
from drumline.training.loader.messages import AskForRows, RowsReached
from drumline.training.loader.plan import Rules
from drumline.training.loader.service import RowService

KEY, ROW_BYTES, CHUNK_ROWS = b"k" * 32, 76, 1720


def ask(pipe, args) -> None:
    ticket = pipe.recv()
    channels, rows = [Channel.open(ticket.address, KEY) for _ in range(args.workers)], [0] * args.workers
    began = time.monotonic()
    pipe.send(0)
    while time.monotonic() - began < args.seconds:
        for rank, channel in enumerate(channels):
            channel.notify(RowsReached(ticket.topic, rank, 1, rows[rank], 20))
        calls = [each.begin(AskForRows(ticket.topic, at, 1, rows[at])) for at, each in enumerate(channels)]
        for rank, (channel, call) in enumerate(zip(channels, calls, strict=True)):
            last = channel.finish(AskForRows, call).buffers[-1]
            rows[rank] = last.first_row + last.rows
        time.sleep(max(0, began + sum(rows) / args.rows_s - time.monotonic()))
    pipe.send(sum(rows))


async def answer(pipe, args) -> dict:
    _, layout = encode(pl.DataFrame({"x": np.random.default_rng(0).random((100, 19), np.float32)}))
    chunking = Chunking(ROW_BYTES * CHUNK_ROWS, 73_000)
    part = Part(args.block_rows, ROW_BYTES * args.block_rows, "a" * 32, b"", 1, layout, chunking)
    output = Output((part,) * args.blocks)

    class Stream:
        failed = asyncio.get_running_loop().create_future()
        may_keep_all = True
        start = mock.AsyncMock(return_value=args.partitions)

        def known(self, partition: int) -> Blocks:
            return Blocks("job1/rows", partition, output, "10.0.0.1:40000", "10.0.0.2:40000")

        def __getattr__(self, _: str):
            return lambda *_, **__: True

    server = serve(Gate(KEY, "127.0.0.1"), routes := Routes())
    session = SimpleNamespace(address=server.address, routes=routes, nodes={}, on_nodes=lambda _: None)
    session.shunning = SimpleNamespace(on_shun=[])
    service = RowService(session, Stream(), Rules(args.workers, 0, True))
    await service.near(1, 0, 2048)
    pipe.send(service.ticket)
    await asyncio.to_thread(pipe.recv)
    cpu_s, wall_s = time.process_time(), time.monotonic()
    rows = await asyncio.to_thread(pipe.recv)
    cpu_s, wall_s = time.process_time() - cpu_s, time.monotonic() - wall_s
    return {"cores": cpu_s / wall_s, "million_rows_s": rows / wall_s / 1e6}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=256)
    parser.add_argument("--partitions", type=int, default=8192)
    parser.add_argument("--blocks", type=int, default=1, help="in each partition")
    parser.add_argument("--block-rows", type=int, default=256_000)
    parser.add_argument("--rows-s", type=float, default=62e6)
    parser.add_argument("--seconds", type=float, default=8)
    args = parser.parse_args()
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=ask, args=(theirs, args), daemon=True).start()
    theirs.close()  # So that its failure ends the wait for it.
    print_figures(uvloop.run(answer(ours, args)))


if __name__ == "__main__":
    main()
