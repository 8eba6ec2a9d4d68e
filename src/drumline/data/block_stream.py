"""A plan's rows as stored blocks, made on demand for a consumer that reads them straight from the nodes."""

import asyncio
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cached_property, partial

from msgspec import Struct

from drumline.data.logical.pinning import Pinned, pin
from drumline.data.logical.plan import Plan
from drumline.data.operators.blocks import Encoder, WriteEncoded
from drumline.data.operators.work import Output
from drumline.data.planner import record
from drumline.data.planner.planner import plan_last_stage
from drumline.data.planner.query import Query
from drumline.data.scheduler.stage import Stage
from drumline.rpc.connection import spawn
from drumline.runtime.session import Session

__all__ = ["Block", "Encoder", "Feed", "open_feed"]

LAST = "last"
PARTITIONS_PER_PIECE = 8192
PARTITIONS_PER_CHECK = 256


class Block(Struct, frozen=True, gc=False):
    name: str
    source: str  # Its store's address, or "" if it is not there now.
    rows: int
    size: int
    digest: str
    layout: bytes


def open_feed(session: Session, plan: Plan, encode: Encoder, name: str, saved: bytes | None) -> "Feed":
    """Blocks while it lists the input, and is safe on any thread. `name` is unique in the job.

    With `saved`, the saved inputs and choices are used, and each block must match its saved digest.
    """
    known = None if saved is None else record.decode(saved)
    return Feed(session, pin(plan, None if known is None else known.pins), encode, name, known)


class Feed:
    """Use on the session's loop."""

    def __init__(
        self, session: Session, pinned: Pinned, encode: Encoder, name: str, saved: record.QueryRecord | None
    ) -> None:
        self.fingerprint = pinned.fingerprint
        self._make_query = partial(Query, session, pinned, name, saved)
        self._encode = encode
        self._starting: asyncio.Task[Stage] | None = None
        self._stage: Stage | None = None
        self._demanded: Sequence[int] = ()
        self._evenly = False
        self._callbacks: list[Callable[[list[int]], None]] = []
        self._pieces: dict[int, tuple[object, bytes]] = {}

    @cached_property
    def _query(self) -> Query:
        query = self._make_query()
        query.watchers.append(self._on_change)
        return query

    @property
    def failed(self) -> asyncio.Future[BaseException]:
        """Its result is the first error."""
        return self._query.failed

    async def start(self) -> int:
        """Runs what must come before the last stage, and returns the number of partitions."""
        self._starting = self._starting or spawn(self._plan())
        return len((await asyncio.shield(self._starting)).needs)

    async def check_saved(self) -> None:
        """Makes each saved partition again, and drops it. Raises `DataLostError` if one has other rows."""
        saved = [partition for partition in range(await self.start()) if self.known(partition)]
        for start in range(0, len(saved), PARTITIONS_PER_CHECK):
            self.demand(partitions := saved[start : start + PARTITIONS_PER_CHECK])
            await self._query.until(lambda: all(map(self.ready, self._demanded)))
            self.release(partitions)

    def demand(self, partitions: Sequence[int]) -> None:
        """What to have ready, most urgent first. Nothing else is made, and lost ones are made again."""
        self._demanded = partitions = list(partitions)
        if self._stage is not None:
            self._query.demand(self._stage, partitions)

    def confine(self, limits: Mapping[str, int], is_awaited: bool) -> None:
        """Keep to these bytes on each node, as long as another has room and a slot can be had there."""
        if self._stage is not None:
            self._query.engine.scheduler.confine(self._stage, limits, is_awaited)

    def even_out(self, evenly: bool) -> None:
        """Give each node about the same bytes, even if faster nodes then stand idle."""
        if self._stage is not None and evenly != self._evenly:
            self._evenly = evenly
            self._query.engine.scheduler.even_out(self._stage, evenly)
            self._query.engine.wake()

    def ready(self, partition: int) -> bool:
        return self._stage is not None and partition not in self._stage.missing

    def known(self, partition: int) -> list[Block] | None:
        """The partition's blocks, if it was ever made."""
        if (stage := self._stage) is None or (output := stage.outputs[partition]) is None:
            return None
        source = self._query.engine.stores.address(holder) if (holder := stage.holders[partition]) else ""
        return [
            Block(f"{stage.group}/{key}", source, part.rows, part.size, part.digest, part.layout)
            for key, part in output.objects(partition)
        ]

    def on_change(self, callback: Callable[[list[int]], None]) -> Callable[[], None]:
        """Calls back with the partitions that were made, moved or lost. Returns what unsubscribes."""
        self._callbacks.append(callback)
        return lambda: self._callbacks.remove(callback)

    def unreadable(self, source: str) -> None:
        spawn(self._query.engine.stores.unreadable(source))

    def release(self, partitions: Sequence[int]) -> None:
        """Deletes their objects and takes them out of the demand. A later demand makes them again."""
        if self._stage is not None and partitions:
            released = set(partitions)
            self.demand([partition for partition in self._demanded if partition not in released])
            for partition in released:
                self._query.engine.scheduler.release(self._stage, partition)

    def record(self) -> list[bytes]:
        """Joined, these are `saved`. A piece changes only when its own tasks have run."""
        query, last = self._query, self._stage
        encode = partial(record.encode_piece, query.saved.version)
        earlier = {key: stage for key, stage in query.stages.items() if stage is not last}

        def before_last() -> bytes:
            outputs = [entry for key, stage in earlier.items() for entry in _made(key, stage, 0, None)]
            outputs += [(key, *made) for key, each in query.saved.outputs.items() for made in each.items()]
            return encode(outputs, list(query.pinned.pins.values()), query.bucket_sizes)

        state = [stage.unknown for stage in earlier.values()], len(query.bucket_sizes), last is None
        pieces = [self._piece(-1, state, before_last)]
        for start in range(0, len(last.needs), PARTITIONS_PER_PIECE) if last is not None else ():
            assert last is not None
            stop = start + PARTITIONS_PER_PIECE
            made = _made(LAST, last, start, stop)
            unknown = last.unknown and sum(output is None for output in last.outputs[start:stop])
            pieces.append(self._piece(start, unknown, partial(encode, made)))
        return pieces

    async def close(self) -> None:
        """Frees its executors and objects."""
        if self._starting:
            self._starting.cancel()
        self._query.warn_of_bad_records()
        self._query.close()

    async def _plan(self) -> Stage:
        try:
            flow = await plan_last_stage(self._query)
            sink = WriteEncoded(self._encode, flow.keep_frames)
            self._stage = await self._query.add_stage(LAST, flow, sink, "rows", pack=False)
        except Exception as error:
            self._query.fail(error)
            raise
        self.demand(self._demanded)
        return self._stage

    def _piece(self, number: int, state: object, encode: Callable[[], bytes]) -> bytes:
        if number not in self._pieces or self._pieces[number][0] != state:
            self._pieces[number] = state, encode()
        return self._pieces[number][1]

    def _on_change(self, stage: Stage, partitions: list[int]) -> None:
        if stage is self._stage:
            for callback in list(self._callbacks):
                callback(partitions)


def _made(key: str, stage: Stage, start: int, stop: int | None) -> Iterator[tuple[str, int, Output]]:
    yield from ((key, task, output) for task, output in enumerate(stage.outputs[start:stop], start) if output)
