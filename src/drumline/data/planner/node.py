"""What the planner of any operator can do: record choices, and run, store and broadcast flows."""

from abc import ABC, abstractmethod
from dataclasses import dataclass, replace
from typing import Self, TypeVar

import polars as pl

from drumline.data.logical.fingerprint import calls_function, calls_functions
from drumline.data.logical.lowered import Read
from drumline.data.logical.plan import Plan
from drumline.data.operators import blocks
from drumline.data.operators.context import Sink
from drumline.data.planner import sizes
from drumline.data.planner.flow import Flow, StoredBlocks, schema_of
from drumline.data.planner.query import Query
from drumline.data.planner.shuffles import ShufflePlanner
from drumline.data.scheduler.stage import Stage
from drumline.protocol.store_messages import Keep

T = TypeVar("T")

STAGE_BROADCAST_BYTES = 40 * sizes.MIB  # One side of the largest size, and any small ones.
STAGE_LESSER_BYTES = 4 * sizes.MIB  # Of the sides but the largest, since each has an index too.
STAGE_BROADCASTS = 8  # However small its side, a join may hold a frame while later steps work.


def as_broadcast(stage: Stage) -> tuple[blocks.Broadcast, Stage | None]:
    """What the stage wrote whole, and the stage itself if that has rows, which its readers then need."""
    needs = stage if any(stage.objects()) else None
    return blocks.Broadcast(stage.group if needs else None, stage.parts[-1].schema), needs


@dataclass(frozen=True)
class NodePlanner(ABC):
    """Runs the stages that one node needs, and gives its rows as a flow.

    Whatever it picks from sizes or estimates goes through `choose`, so a resumed run picks the same.
    """

    query: Query
    key: str
    node: Plan
    limit: int | None
    is_coarse: bool
    part_of: Plan | None = None  # The plan's own node. A part's inputs only stand for flows.

    @abstractmethod
    async def build(self, inputs: list[Flow], schema: pl.Schema | None) -> Flow:
        """The node's rows, given its inputs' and the schema that it will have, if that is known."""

    @property
    def shuffles(self) -> ShufflePlanner:
        return ShufflePlanner(
            self.query, self.key, self.is_coarse, calls_functions(self.part_of or self.node)
        )

    @property
    def is_of_0_7(self) -> bool:
        """A run that release 0.7.0 began must get the same blocks, and so its stages and cuts."""
        return self.query.saved.version < 8

    def choose(self, name: str, value: T) -> T:
        return self.query.choose(f"{self.key}.{name}", value)

    def part(self, role: str, node: Plan) -> Self:
        """For a node that is run as a step of this one."""
        return replace(
            self, key=f"{self.key}.{role}", node=node, limit=None, part_of=self.part_of or self.node
        )

    def partition_bytes(self, role: str, total_bytes: int) -> int:
        return self.choose(f"{role}.partition bytes", sizes.partition_bytes(total_bytes, self.is_coarse))

    def reread(self, stored: StoredBlocks, role: str = "input 0") -> Flow:
        """Thousands of tasks' outputs are each read by one task, which can then run where its rows are."""
        wanted = sizes.rereading_bytes(len(stored.stage.needs), stored.size)
        task_bytes = self.choose(f"{role}.task bytes", wanted)
        return stored.flow(self.partition_bytes(role, stored.size), task_bytes)

    async def run(self, role: str, flow: Flow, sink: Sink, label: str) -> Stage:
        return await self.query.run(f"{self.key}.{role}", flow, sink, label)

    async def store(self, role: str, flow: Flow) -> StoredBlocks:
        if flow.stored is not None:
            return flow.stored
        stage = await self.run(role, flow, blocks.WriteBlocks(Keep.INTERMEDIATE, flow.keep_frames), "store")
        return StoredBlocks(stage, schema_of(stage) or flow.schema, flow.keep_frames)

    async def store_input(self, side: int, flow: Flow) -> StoredBlocks:
        stored = await self.store(f"input {side}", flow)
        if flow.stored is None:
            self.query.read_once.add(stored.stage)
        return stored

    async def broadcast(self, flow: Flow, role: str = "broadcast") -> tuple[blocks.Broadcast, Stage | None]:
        return as_broadcast(await self.run(role, flow, blocks.write_whole, "broadcast"))

    async def with_room_for(self, side_bytes: int, flow: Flow) -> Flow:
        """Ends the flow's stage if its executors could not hold another broadcast side."""
        held = ([*branch.broadcast_sizes, side_bytes] for branch in flow.branches)
        is_full = any(
            sum(each) > min(STAGE_BROADCAST_BYTES, max(each) + STAGE_LESSER_BYTES)
            or len(each) > STAGE_BROADCASTS
            for each in held
        )
        if self.choose("ends stage", is_full):
            return self.reread(await self.store("passing", flow), "passing")
        return flow

    def scan_again(self, flow: Flow, names: tuple[str, ...]) -> Flow | None:
        """These columns of the input, if it is a columnar scan. Reading them twice beats storing all."""
        read = self.node.inputs[0]
        if not (isinstance(read, Read) and flow.schema):
            return None
        if calls_function(read):
            return None  # Its filter might keep other rows the second time.
        if not self.choose("reads twice", read.source.is_columnar and not flow.stored):
            return None
        names = names or (next(iter(flow.schema)),)
        reader = flow.branches[0].reader
        assert isinstance(reader, blocks.ReadSplit)
        branch = replace(flow.branches[0], reader=replace(reader, columns=names))
        return replace(flow, branches=(branch,), schema=pl.Schema({n: flow.schema[n] for n in names}))

    def check(self, *schemas: pl.Schema | None) -> pl.Schema | None:
        """Checks the node against schemas that were unknown until a function had run, and gives its own."""
        known = [schema for schema in schemas if schema is not None]
        return self.node.output_schema(*known) if len(known) == len(schemas) else None
