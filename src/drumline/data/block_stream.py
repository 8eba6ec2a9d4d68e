"""A plan's rows as stored blocks, made on demand for a consumer that reads them straight from the nodes."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial

from drumline.data import origins
from drumline.data.files.files import FileSource
from drumline.data.logical.fingerprint import calls_functions
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.pinning import Pinned, pin
from drumline.data.logical.plan import Plan, walk
from drumline.data.null_columns import NullColumns, Retyper
from drumline.data.operators import scattering
from drumline.data.operators.blocks import Compressor, Encoder, WriteEncoded
from drumline.data.operators.context import Sink
from drumline.data.planner import record
from drumline.data.planner.flow import Flow
from drumline.data.planner.planner import plan_last_stage
from drumline.data.planner.query import Query
from drumline.data.planner.record import version_of
from drumline.data.planner.shuffles import ShufflePlanner
from drumline.data.scheduler.next_rows import NextRowCopies
from drumline.data.scheduler.second_copies import NO_ROOM_RETRY_S, SecondCopies, copies_pay, machine_of
from drumline.data.scheduler.stage import Stage
from drumline.data.scheduler.stores import GROUP_PREFIX
from drumline.data.stored_block import Block, Blocks
from drumline.protocol.store_messages import UnreadableError
from drumline.runtime.session.session import Session

__all__ = ["Block", "BlockStream", "Encoder", "Plan", "Retyper", "open_block_stream", "version_of"]

LAST = "last"
SCATTER_SEED = "scatter seed"  # A choice in the record of a stream whose rows are scattered.
# Chosen once all input has been read: the files' versions by which the stream's outputs are named.
# Digests then vouch for whatever is adopted or read again, so the present files' versions no longer matter.
FILES_READ = "files read"
PARTITIONS_PER_CHECK = 256
PARTITIONS_FOR_TYPES = 32  # At a time, from all over the dataset, while a column has had only nulls.
TYPES = "types"  # The choice that has those of each source of files.
RAW_SHARE = 3 / 4  # Of one host's stores. Rows that take less stay uncompressed.


async def open_block_stream(
    session: Session,
    plan: Plan,
    encode: Encoder,
    name: str,
    saved: bytes | None,
    compress: Compressor | None = None,
    retype: Retyper | None = None,
    scatter_seed: int | None = None,
    files: str = "",
) -> "BlockStream":
    """Lists the input. `name` is unique in the job. With `scatter_seed`, the rows come in a random order.

    With `saved`, the saved inputs and choices are used, and each block must match its saved digest.
    It adopts only outputs that were made from the same `files`, a digest of their versions.
    """
    known = None if saved is None else await asyncio.to_thread(record.decode, saved)
    pinned = await asyncio.to_thread(pin, plan, None if known is None else known.pins)
    origin = None if known else await asyncio.to_thread(origins.origin_of, pinned)
    make_sink = partial(WriteEncoded, encode, compress)
    stream = BlockStream(session, pinned, make_sink, name, known, retype, files)
    if origin:
        stream.choose(origins.CHOICE, origin)
        stream.choose(TYPES, [each.types() for each in pinned.pins if isinstance(each, FileSource)])
    if known is None and scatter_seed is not None:
        stream.choose(SCATTER_SEED, scatter_seed)
    return stream


class BlockStream(Query):
    """A query that keeps the wanted partitions of its last stage stored, and makes lost ones again."""

    def __init__(
        self,
        session: Session,
        pinned: Pinned,
        make_sink: Callable[..., Sink],
        name: str,
        saved: record.QueryRecord | None,
        retype: Retyper | None = None,
        files: str = "",
    ) -> None:
        self._files = saved.choices.get(FILES_READ, files) if saved else files
        self._of_any_files = f"{GROUP_PREFIX}{name}-"
        super().__init__(session, pinned, saved, f"{self._of_any_files}{self._files}-")
        self.fingerprint = pinned.fingerprint
        self.saved.materialized = _materialized_plans(pinned.plan)
        self._make_sink = make_sink
        self._starting: asyncio.Task[Stage] | None = None
        self._stage: Stage | None = None
        self._wanted: Sequence[int] = ()
        self._ahead: Sequence[int] = ()
        self._evenly = self._keeps_all = False
        self._second_copies: SecondCopies | None = None
        self._next_rows: NextRowCopies | None = None
        self._no_room_until_s = 0.0
        self.may_keep_all = True  # If not, each epoch must have its partitions made anew.
        self._writer = record.RecordWriter(self.saved, self.stages)
        self._nulls = NullColumns(retype) if retype and pinned.plan.schema is None else None
        self._for_types: Sequence[int] = ()  # No partition is ready until these show the missing types.
        self.watchers.append(self._note_types)

    async def start(self) -> int:
        """Runs what must come before the last stage, and returns the number of partitions."""
        self._starting = self._starting or asyncio.create_task(self._plan())
        return len((await asyncio.shield(self._starting)).needs)

    async def check_saved(self, only_files: bool = False) -> None:
        """Makes each saved partition again, and drops it. Raises `DataLostError` if one has other rows."""
        saved = [partition for partition in range(await self.start()) if self.known(partition)]
        if only_files and FILES_READ in self.saved.choices:
            return await self._check_scans()
        for start in range(0, len(saved), PARTITIONS_PER_CHECK):
            self.want(partitions := saved[start : start + PARTITIONS_PER_CHECK])
            await self.until(lambda: all(map(self.ready, self._wanted)))
            self.release(partitions)

    async def _check_scans(self) -> None:
        """It takes little room, since the stores are still full of the rows that the run keeps."""
        for scan in self.scans:
            for start in range(0, len(scan.needs), PARTITIONS_PER_CHECK):
                self.demand(scan, tasks := range(len(scan.needs))[start : start + PARTITIONS_PER_CHECK])
                await self.until(partial(scan.missing.isdisjoint, tasks))
                self.withdraw(scan)
                for task in tasks:
                    self.engine.scheduler.release(scan, task)

    def want(self, partitions: Sequence[int]) -> None:
        """What to have ready, most urgent first. Nothing else is made, and lost ones are made again."""
        self._wanted = partitions = list(partitions)
        if self._stage is not None:
            self.demand(self._stage, [*self._for_types, *partitions, *self._ahead])

    async def make_ahead(self, partitions: Sequence[int], room_bytes: int, seconds: float) -> None:
        """Makes these too, for so long at most, if all of the stage would fit."""
        if (stage := self._stage) is None or stage.usual_bytes * len(stage.needs) > room_bytes:
            return
        self._ahead = partitions
        try:
            self.want(self._wanted)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.until(lambda: not stage.unknown), seconds)
        finally:
            self._ahead = ()
            self.want(self._wanted)

    def confine(self, limits: Mapping[str, int], is_awaited: bool) -> None:
        """Keep to these bytes on each node, as long as another has room and a slot can be had there."""
        if self._stage is not None:
            self.engine.scheduler.confine(self._stage, limits, is_awaited)

    def even_out(self, evenly: bool) -> None:
        """Give each node about the same bytes, even if faster nodes then stand idle."""
        if self._stage is not None and evenly != self._evenly:
            self._evenly = evenly
            self.engine.scheduler.even_out(self._stage, evenly)
            self.engine.wake()

    def keep_all(self) -> None:
        """Promises that no partition will be released, so that what they were made from can go."""
        if self._stage is not None and not self._keeps_all:
            self._keeps_all = True
            self.free_spent_inputs(self._stage)

    def keep_second_copies(self) -> None:
        """From now on, have each stored partition copied to another node, in the background."""
        if self._stage is None or self._second_copies or self._closed:
            return
        if self._next_rows:
            self._next_rows.close()
        self._second_copies = SecondCopies(self.engine, self._stage)
        self.on_change(self._second_copies.on_change)

    async def consider_second_copies(self, has_lost_node: bool, training_s: float) -> None:
        """Keeps them from now on, if they pay and all of them fit.

        Some would be of little use, since one lost block calls for all of its machine's map outputs.
        """
        stage = self._stage
        if stage is None or not stage.recorded or self._second_copies or training_s < self._no_room_until_s:
            return
        has_lost_node |= self.engine.session.caller.attempt > 0  # The program's own.
        machines = {(node.zone, node.host) for node in self.engine.session.nodes.values()}
        if not copies_pay(len(machines), stage.usual_bytes * len(stage.needs), has_lost_node, training_s):
            return
        if (
            stage.usual_bytes * (len(stage.needs) + len(stage.missing))
            <= await self.engine.stores.spare_bytes()
        ):
            self.keep_second_copies()
        else:
            self._no_room_until_s = training_s + NO_ROOM_RETRY_S

    def copy_next_rows(self, window: int, behind: Sequence[int], has_lost_node: bool) -> None:
        """Call it about every second, with how many wanted partitions are being read, and those before."""
        if self._stage is not None and not (self._second_copies or self._closed):
            self._next_rows = self._next_rows or NextRowCopies(self.engine, self._stage)
            self._next_rows.follow(self._wanted, window, behind, has_lost_node)

    def lacks_made_rows(self) -> bool:
        """Whether a wanted partition that was made once is not stored now."""
        stage = self._stage
        return stage is not None and any(stage.outputs[at] for at in stage.missing.intersection(self._wanted))

    def ready(self, partition: int) -> bool:
        return self._stage is not None and partition not in self._stage.missing and not self._for_types

    def known(self, partition: int) -> Sequence[Block] | None:
        """The partition's blocks, if it was ever made. In another thread, their places may be out of date."""
        if (stage := self._stage) is None or (output := stage.outputs[partition]) is None:
            return None
        holder, second, address = (
            stage.holders[partition],
            stage.seconds.get(partition),
            self.engine.stores.address,
        )
        return Blocks(
            stage.group,
            partition,
            self._nulls.typed(output) if self._nulls else output,
            address(holder) if holder else "",
            address(second) if second else "",
        )

    def on_change(self, callback: Callable[[list[int]], None]) -> None:
        """Calls back with the partitions that were made, moved or lost, until the stream is closed."""
        self.watchers.append(lambda stage, made: callback(made) if stage is self._stage else None)

    def unreadable(self, error: UnreadableError) -> None:
        self.engine.session.spawn(self.engine.stores.read_failed(error))

    def release(self, partitions: Sequence[int]) -> None:
        """Deletes their objects and takes them out of the demand. A later demand makes them again."""
        if self._stage is not None and partitions:
            released = set(partitions)
            self.want([partition for partition in self._wanted if partition not in released])
            for partition in released:
                self.engine.scheduler.release(self._stage, partition)

    async def record(self) -> list[bytes]:
        """Joined, these are `saved`. Most are the same objects as in the last call."""
        is_from_stores = self._stage is not None and self._stage not in self.scans
        if self._files and is_from_stores and not any(stage.unknown for stage in self.scans):
            self.choose(FILES_READ, self._files)
        return await self._writer.all_blobs()

    def close(self) -> None:
        """Frees its executors and objects."""
        if self._starting:
            self._starting.cancel()
        for copies in self._second_copies, self._next_rows:
            if copies:
                copies.close()
        self.warn_of_bad_records()
        self.watchers.clear()
        super().close()

    async def _plan(self) -> Stage:
        if self.engine.session.caller.attempt and FILES_READ not in self.saved.choices:
            self.engine.stores.drop_groups([self._of_any_files], spared=[self._prefix])
        try:
            flow = await plan_last_stage(self)
            if SCATTER_SEED in self.saved.choices:
                flow = await self._scattered(flow, self.saved.choices[SCATTER_SEED])
            for lazy in {stage: None for branch in flow.branches for stage in branch.whole if stage.is_lazy}:
                await self.measure(lazy)  # A gang's first rows come from all buckets.
            partitions = sum(len(branch.inputs) for branch in flow.branches)
            sink = self._make_sink(flow.keep_frames, self._raw_bytes() // max(1, partitions))
            self._stage = await self.add_stage(LAST, flow, sink, "rows", pack=False)
            self._stage.is_urgent = True
            if self._only_converts(self._stage) and self.engine.is_short_of_room():
                self.may_keep_all = flow.estimated_bytes <= await self.engine.stores.spare_bytes()
        except Exception as error:
            self.fail(error)
            raise
        self._note_types(self._stage, range(len(self._stage.outputs)))
        self.want(self._wanted)
        return self._stage

    async def _scattered(self, flow: Flow, seed: int) -> Flow:
        # The key has the seed, so that no outputs of another seed are adopted.
        planner = ShufflePlanner(
            self,
            f"scatter {seed}",
            is_coarse=not flow.has_unknown_size,
            follows_function=calls_functions(self.pinned.plan),
            frees_inputs=True,
            most_rows=scattering.MOST_ROWS,
        )
        return replace(await planner.scatter(flow, seed), labels=("mix",))

    def _only_converts(self, stage: Stage) -> bool:
        """Whether it reads scattered or materialized rows, and is sure to make the same of them again."""
        if SCATTER_SEED in self.saved.choices:
            return True
        reads_stored_rows = len(self.stages) == 1 and all(needs.tasks for needs in stage.needs)
        return reads_stored_rows and not calls_functions(self.pinned.plan)

    def _note_types(self, stage: Stage, made: Sequence[int]) -> None:
        if self._nulls is None or stage is not self._stage:
            return
        self._nulls.note(stage.outputs[each] for each in made)
        searched, lacks_types = self._for_types, self._nulls.lacks_types
        if lacks_types and any(stage.outputs[each] is None for each in reversed(searched)):
            return
        unmade = sorted(at for at in stage.missing if stage.outputs[at] is None) if lacks_types else []
        count = PARTITIONS_FOR_TYPES + (4 * self.engine.scheduler.slots if searched else 0)
        self._for_types = unmade[:: -(len(unmade) // count + 1)]
        if searched or self._for_types:
            asyncio.get_running_loop().call_soon(self._search_on, stage, searched)

    def _search_on(self, stage: Stage, searched: Sequence[int]) -> None:
        """Rows that were made early for their types stay only if all rows fit in the stores."""
        if self._closed:
            return
        if not self._keeps_all and stage.usual_bytes * len(stage.needs) > self._capacity() * RAW_SHARE:
            self.release(list(set(searched).difference(self._wanted, self._ahead)))
        self.want(self._wanted)

    def _capacity(self) -> int:
        return sum(node.store_capacity for node in self.engine.session.nodes.values())

    def _is_on_one_machine(self) -> bool:
        return len(set(map(machine_of, self.engine.session.nodes.values()))) == 1

    def _raw_bytes(self) -> int:
        """Decompressing costs the consumer time, which only a network or a disk would repay."""
        return int(self._capacity() * RAW_SHARE) if self._is_on_one_machine() else 0


def _materialized_plans(plan: Plan) -> record.MaterializedPlans:
    """Of the plan's materialized inputs, of theirs, and so on."""
    found: record.MaterializedPlans = {}
    pending = [plan]
    while pending:
        for query in (node.result.query for node in walk(pending.pop()) if isinstance(node, Materialized)):
            if query.pinned.fingerprint not in found:
                found[query.pinned.fingerprint] = query.saved.version, query.saved.choices
                pending.append(query.pinned.plan)
    return found
