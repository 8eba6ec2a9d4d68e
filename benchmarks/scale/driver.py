"""What the nightly job's preprocessing costs the driver on a large cluster, and how long slots wait for it.

The listing, the planner and the engine are real. The executors are made up: they answer after as long as
real ones take, with outputs of the real sizes. The clock goes by the driver's CPU time, and skips its waits.
"""

import argparse
import asyncio
import heapq
import itertools
import pickle
import random
import resource
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import polars as pl

import drumline as dl
from benchmarks.harness import NIGHTLY, PROGRAMS, local_cluster, print_figures
from drumline.data.operators import codec
from drumline.data.operators.work import Chunking, Output, Part
from drumline.data.planner.query import Query
from drumline.data.scheduler import executors
from drumline.protocol.store_messages import MeasureRoom, NodeRoom
from drumline.protocol.types import NodeInfo
from drumline.training.loader.plan import Rules
from drumline.training.loader.service import open_blocks

sys.path.insert(0, str(NIGHTLY))
sys.path.insert(0, str(PROGRAMS))

import features as f
import link_copies
from nightly_job import rows_of_copies

CALL_S, START_S = 0.0004, 0.003  # The driver's CPU time for a call over TLS, and for starting an executor.
FORK_S, PIECE_BYTES, ROW_BYTES = 0.3, 8 * 2**20, 80


class Clock:
    def __init__(self) -> None:
        self.skipped = self.charged = 0.0
        self._alarms, self._numbers = [], itertools.count()

    def busy_s(self) -> float:
        return time.process_time() + self.charged

    def monotonic(self) -> float:
        return self.busy_s() + self.skipped

    def sleep(self, seconds: float) -> asyncio.Future:
        alarm = asyncio.get_running_loop().create_future()
        heapq.heappush(self._alarms, (self.monotonic() + seconds, next(self._numbers), alarm))
        return alarm

    async def run(self, engine: executors.Engine) -> None:
        tick_at = 0.0
        while True:
            for _ in range(3):
                await asyncio.sleep(0 if self._alarms else 0.005)
            if self._alarms:
                self.skipped += max(min(self._alarms[0][0], tick_at) - self.monotonic(), 0)
            now = self.monotonic()
            while self._alarms and self._alarms[0][0] <= now:
                heapq.heappop(self._alarms)[2].set_result(None)
            if now >= tick_at:
                engine._tick()
                engine._ticking, tick_at = True, self.monotonic() + engine.tick_s


class Cluster:
    """Stands for the session, its leases and its executors."""

    id = "pool"

    def __init__(self, session, nodes: int, slots: int, data: Path) -> None:
        self._session, self.clock, self._draws = session, Clock(), random.Random(0)
        self.nodes = {id: NodeInfo(id, 1, id, id, id, slots, 2**32, slots) for id in map(str, range(nodes))}
        self._free, self._size = [id for _ in range(slots) for id in self.nodes], nodes * slots
        self._paces = {id: self._draws.uniform(0.85, 1.25) for id in self.nodes}
        self.pool = self.collector = self.lease_pools = self
        self.figures, self.inputs, self._leases = defaultdict(Counter), {}, itertools.count()
        self._kinds = kinds_of_stages(data)

    def __getattr__(self, name: str):
        return getattr(self._session, name)

    async def live_node(self, id: str) -> NodeInfo:
        return self.nodes[id]

    def delete(self, *_) -> None:
        pass

    async def call(self, node: str, request) -> np.ndarray | NodeRoom:
        """Only `SumBuckets` and `MeasureRoom` need an answer."""
        if isinstance(request, MeasureRoom):
            self.clock.charged += CALL_S
            return NodeRoom(2**50, 0, 2**50)
        keys, count = getattr(request, "keys", ()), getattr(request, "count", 1)
        stage = self.inputs[request.group][0]
        return np.full(count, len(keys) * stage.outputs[0].parts[0].size // count)

    def add(self, on_grant, *_, **__):
        self._on_grant = on_grant
        return self

    def want(self, count: int) -> None:
        while self._size - len(self._free) < count:
            self._on_grant(SimpleNamespace(id=str(next(self._leases)), node=self._free.pop(), pool=self.id))

    def release(self, lease) -> None:
        self._free.append(lease.node)

    def options(self, lease):
        async def ready() -> None:
            self.clock.charged += START_S
            await self.clock.sleep(FORK_S)

        async def store_table(*_) -> None:
            self.clock.charged += CALL_S

        actor = SimpleNamespace(
            ready=SimpleNamespace(remote=ready),
            store_table=SimpleNamespace(remote=store_table),
            run=SimpleNamespace(remote_in=lambda _, pickled, *__: self._run(lease.node, pickled)),
        )
        return SimpleNamespace(remote=lambda _: actor)

    async def _run(self, node: str, pickled: bytes) -> tuple[list[Output], bool, int]:
        began, outputs, seconds = time.process_time(), [], 0.0
        for task in pickle.loads(pickled)[0]:
            stage, flow = self.inputs[task.group]
            read = sum(flow.branches[each.branch].inputs[each.position].size for each in task.partitions)
            for maps, merged in () if read else stage.needs[task.index].spans:
                read = maps.usual_bytes * len(merged)
            make, seconds_a_gb = next(kind for word, kind in self._kinds.items() if word in stage.name)
            outputs.append(Output(tuple(make(read))))
            seconds += 0.005 + read / 1e9 * seconds_a_gb * self._paces[node] * self._draws.uniform(0.9, 1.1)
            self.figures[stage].update(remote_reads=sum(each != node for each in task.holders.values()))
        reply = pickle.dumps(outputs)
        self.clock.charged += CALL_S - (time.process_time() - began)
        (figures := self.figures[stage]).setdefault("from_s", self.clock.monotonic())
        await self.clock.sleep(seconds)
        figures["floor_s"] += seconds / self._size
        figures["until_s"], figures["driver_s"] = self.clock.monotonic(), self.clock.busy_s()
        return pickle.loads(reply), False, 0


def kinds_of_stages(data: Path) -> dict:
    """By words of a stage's name: what makes a task's parts of its input's bytes, and its seconds a GB."""
    arrivals = pl.DataFrame(schema=f.LOG_SCHEMA).select(f.ARRIVAL_COLUMNS)
    history = (segments := f.segments(arrivals)).group_by(f.HISTORY_KEYS).agg(f.HISTORY)

    def parts(frame, share=1.0, most=float("inf"), piece=PIECE_BYTES, chunking=None):
        schema = codec.codec_for(frame).id

        def make(read: int) -> list[Part]:
            count = int((total := min(read * share, most)) // piece) + 1
            size, digests = int(total / count) + 1, (random.randbytes(8).hex() for _ in range(count))
            return [Part(size // ROW_BYTES + 1, size, each, schema, 1, b"1", chunking) for each in digests]

        return make

    routes, groups = parts(pl.read_csv(data / "routes.csv")), parts(history, most=12e6, piece=2**24)
    return {
        "sample": (lambda _: [Part(2, 0, "", b"", 1, b"1"), Part(1, 0, "", b"", 1, b"1")], 2),
        "routes": (routes, 10),
        "broadcast": (lambda read: (groups if read > 1e6 else routes)(read), 2),
        "merge maps": (parts(arrivals, piece=2**25), 0.6),
        "read_csv": (parts(arrivals, 0.19, piece=2**24), 2.3),
        "split buckets": (parts(arrivals, piece=2**24), 5),
        "segments": (parts(segments, 1.2), 8),
        "rows": (parts(segments, 0.65, piece=5e6, chunking=Chunking(130_000, 73_000)), 7),
        "group_by > store": (lambda read: groups(read if read > 5e7 else read // 12), 2.5),
        "merge groups": (groups, 3),
    }


async def preprocess(cluster: Cluster, rows: dl.Dataset) -> None:
    add_stage = Query.add_stage

    async def noting(query, key, flow, *others, **options):
        stage = await add_stage(query, key, flow, *others, **options)
        cluster.inputs[stage.group] = stage, flow
        return stage

    made_up = {"time": cluster.clock, "_Executor": cluster}
    with (
        mock.patch.multiple(executors, **made_up, exit_of=lambda _: asyncio.Future()),
        mock.patch.object(Query, "add_stage", noting),
    ):
        running = asyncio.create_task(cluster.clock.run(engine := executors.engine_of(cluster)))
        stream, _ = await open_blocks(cluster, rows.plan, "rows", Rules(256, 0, True), None)
        stream.want(random.sample(range(count := await stream.start()), count))
        await stream.until(lambda: not stream.stages["last"].unknown)
        running.cancel()
        engine.wake = lambda: None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="a folder from generate.py")
    parser.add_argument("--copies", type=int, default=38_048)
    parser.add_argument("--nodes", type=int, default=300)
    parser.add_argument("--slots", type=int, default=16)
    args = parser.parse_args()
    if not (args.data / f"copies-{args.copies}").exists():
        link_copies.link(args.data, args.copies)
    with local_cluster(1, 1, "256MB"), dl.connect() as session:
        cluster = Cluster(session, args.nodes, args.slots, args.data)
        cluster.clock.charged = -time.process_time()
        session.run(preprocess(cluster, rows_of_copies(str(args.data), args.copies)))
    for stage, figures in cluster.figures.items():
        print_figures({"stage": stage.name[-32:], "tasks": len(stage.needs)} | dict(figures))
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    print_figures({"executors_started": next(cluster._leases), "driver_peak_mb": peak_mb})


if __name__ == "__main__":
    main()
