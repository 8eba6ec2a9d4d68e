"""The objects that each node fetches once: broadcast sides, and the location tables of shuffles."""

import asyncio
import itertools
from dataclasses import dataclass, field

import msgspec

from drumline.data.operators.work import SharedObject, Table
from drumline.data.scheduler.stage import Span, Stage
from drumline.data.scheduler.stores import Stores
from drumline.errors import ActorDiedError
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.frames import ConnectionLostError
from drumline.runtime.api import ActorHandle

# A parent's children share its link, so a fetch takes about FAN_OUT transfers for each level of the tree.
FAN_OUT = 3
TABLE_FAN_OUT = 8  # A table is small, so a level costs more than a transfer.


@dataclass
class _Published:
    version: int  # The stage's latest at which the table was known to be right.
    name: str
    source: str
    location: asyncio.Task[SharedObject | None]
    told: list[str] = field(default_factory=list)  # The nodes that were sent for it, in order.


class ShuffleLocations:
    """Tells each task where to fetch these objects, and stores a new table when its inputs have moved.

    A table has only the span that its tasks read.
    """

    def __init__(self, stores: Stores, attempt: int) -> None:
        self._stores, self._attempt, self._tasks = stores, attempt, BackgroundTasks()
        self._tables: dict[Stage, dict[range, _Published]] = {}
        self._told: dict[Stage, list[str]] = {}  # The nodes that were sent for a broadcast side, in order.
        self._serials = itertools.count()

    def of_broadcast(self, side: Stage, reader: str) -> SharedObject:
        [(_, key, _)], [holder] = side.objects(), side.holders
        assert holder
        at_holder = SharedObject(f"{side.group}/{key}", (self._stores.address(holder),))
        return self._through_tree(self._told.setdefault(side, []), at_holder, reader, FAN_OUT)

    def for_reader(self, span: Span, table: SharedObject, reader: str) -> SharedObject:
        """Where this node should fetch a table that `of_table` has stored."""
        newest = self._tables.get(span.stage, {}).get(span.tasks)
        if newest is None or newest.name != table.name:
            return table
        return self._through_tree(newest.told, table, reader, TABLE_FAN_OUT)

    def _through_tree(self, told: list[str], shared: SharedObject, reader: str, fan_out: int) -> SharedObject:
        """Readers form a tree below the holder, so that it does not serve the whole cluster.

        A node's parent was told before it, and the order never changes, so no waits form a cycle.
        """
        if self._stores.address(reader) in shared.sources:
            return shared
        if reader not in told:
            told.append(reader)
        at = told.index(reader) // fan_out - 1
        while at >= 0 and not self._stores.is_prompt(told[at]):
            at = at // fan_out - 1
        if at < 0 or (parent := self._stores.address(told[at])) in shared.sources:
            return shared
        return SharedObject(shared.name, (parent, *shared.sources))

    def of_table(self, span: Span, reader: ActorHandle, node: str) -> asyncio.Task[SharedObject | None]:
        """The first executor to need a version stores it on its own node. None means to ask again."""
        tables = self._tables.setdefault(stage := span.stage, {})
        table = tables.get(span.tasks)
        if table is None or _has_moved(span, table.version) or _has_failed(table.location):
            name = f"{stage.group}/table.{self._attempt}.{next(self._serials)}"
            location = SharedObject(name, (source := self._stores.address(node),))
            storing = self._tasks.spawn(
                self._publish(stage, self._encode(span), reader, node, location), is_awaited=True
            )
            table = tables[span.tasks] = _Published(stage.version, name, source, storing)
        table.version = stage.version
        return table.location

    def forget_source(self, source: str) -> None:
        for stage, tables in self._tables.items():
            self._tables[stage] = {tasks: table for tasks, table in tables.items() if table.source != source}

    def forget_stage(self, stage: Stage) -> None:
        self._tables.pop(stage, None)
        self._told.pop(stage, None)

    async def _publish(
        self, stage: Stage, table: bytes, executor: ActorHandle, node: str, location: SharedObject
    ) -> SharedObject | None:
        if stage not in self._tables:  # If closed, nobody would delete it.
            return None

        async def store() -> None:
            await executor.store_table.remote(location.name, table)

        try:
            await self._stores.unless_quiet(node, store())
        except (ActorDiedError, ConnectionLostError):
            return None
        return location

    def _encode(self, span: Span) -> bytes:
        stage, tasks = span
        sources: dict[str | None, int] = {}
        schemas: dict[bytes, int] = {}
        objects = [
            (
                key,
                sources.setdefault(stage.holders[task], len(sources)),
                schemas.setdefault(part.schema, len(schemas)),
            )
            for task, key, part in stage.objects(tasks)
        ]
        addresses = [self._stores.address(holder) if holder else "" for holder in sources]
        first = stage.object_bounds[tasks.start] if stage.object_bounds else 0
        bad_records = sum(output.bad_records for output in stage.outputs[tasks.start : tasks.stop] if output)
        only = stage.trim.buckets if stage.trim and any(map(stage.is_trimmed, tasks)) else None
        return msgspec.msgpack.encode(Table(first, addresses, list(schemas), objects, bad_records, only))


def _has_moved(span: Span, version: int) -> bool:
    stage, tasks = span
    return stage.version > version and max(stage.moved_at[tasks.start : tasks.stop], default=0) > version


def _has_failed(storing: asyncio.Task[SharedObject | None]) -> bool:
    return storing.done() and (storing.exception() is not None or storing.result() is None)
