"""Brings a last stage's blocks into the driver."""

import asyncio
from collections.abc import AsyncIterator

import polars as pl

from drumline.data.operators import codec
from drumline.data.operators.blocks import WriteBlocks
from drumline.data.operators.work import Part
from drumline.data.planner.flow import schema_of
from drumline.data.planner.planner import plan_last_stage
from drumline.data.planner.query import Query, together
from drumline.data.scheduler.stage import Stage
from drumline.protocol.store_messages import Keep, UnreadableError

READERS = 8
MAX_AHEAD = 64


class Results:
    """Reads each task's blocks once, in order, and then deletes them. Lost ones are made again first."""

    def __init__(self, query: Query, stage: Stage) -> None:
        self._query, self._stage = query, stage

    @classmethod
    async def open(cls, query: Query, limit: int | None = None) -> "Results":
        flow = await plan_last_stage(query, limit=limit)
        sink = WriteBlocks(Keep.VALUE, flow.keep_frames)
        return cls(query, await query.add_stage("last", flow, sink, "collect"))

    @property
    def schema(self) -> pl.Schema:
        """As far as the blocks made so far show it."""
        made = schema_of(self._stage)
        return (made if self._stage.rows else self._query.pinned.plan.schema) or made or pl.Schema()

    async def all(self) -> list[pl.DataFrame]:
        tasks = range(len(self._stage.needs))
        frames: list[list[pl.DataFrame]] = [[] for _ in tasks]
        turns = iter(tasks)

        async def read_in_turn() -> None:
            for task in turns:
                frames[task] = [frame async for frame in self._read(task, keep_frames=False)]

        self._query.demand(self._stage, tasks)
        await together([read_in_turn() for _ in range(min(READERS, len(tasks)))])
        return [frame for each in frames for frame in each]

    async def stream(self) -> AsyncIterator[pl.DataFrame]:
        """Looks further ahead the more has been taken, so that a reader who stops early wastes little."""
        count = len(self._stage.needs)
        for task in range(count):
            ahead = min(2 * task + 1, self._query.engine.scheduler.slots + 1, MAX_AHEAD)
            self._query.demand(self._stage, range(task, min(task + ahead, count)))
            async for frame in self._read(task, keep_frames=True):
                yield frame

    async def _read(self, task: int, keep_frames: bool) -> AsyncIterator[pl.DataFrame]:
        await self._query.until(lambda: task not in self._stage.missing)
        output = self._stage.outputs[task]
        assert output is not None
        for key, part in output.objects(task):
            for frame in await self._read_part(task, key, part, keep_frames):
                yield frame
        self._query.engine.scheduler.retire(self._stage, task)
        self._query.engine.wake()

    async def _read_part(self, task: int, key: str, part: Part, keep_frames: bool) -> list[pl.DataFrame]:
        engine, coder = self._query.engine, codec.codec_of(part.schema)

        def read(source: str) -> list[pl.DataFrame]:
            parcels = engine.reader.read_buckets(self._stage.group, {source: [key]}, 0, part.blocks)[
                key
            ].parcels
            blocks = [[parcel] for parcel in parcels] if keep_frames else [parcels]
            return [coder.decode(block, is_aligned=True) for block in blocks]

        while True:
            await self._query.until(lambda: task not in self._stage.missing)
            try:
                return await asyncio.to_thread(read, engine.stores.address(self._stage.holders[task] or ""))
            except UnreadableError as error:
                await engine.stores.read_failed(error)
