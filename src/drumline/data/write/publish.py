"""`write_parquet`: executors write to a hidden folder, and the driver commits their files.

A writer says that it is closing before it looks for rivals, so of two writers at least one sees the other.
It commits only once each rival has finished or been stopped, and only if the folder is as it first found it.
A driver may be paused anywhere, so it acts only on what it listed before the controller confirmed it.
"""

import asyncio
import contextlib
import os
from collections import Counter
from collections.abc import Callable, Collection
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import replace
from functools import cache, partial

import msgspec
import polars as pl

from drumline.data import codes
from drumline.data.files.named_partitions import NamedPartitions
from drumline.data.files.receipts import NAMED, WHOLE, Receipt
from drumline.data.files.written_names import STAGING, WriteId
from drumline.data.logical.fingerprint import calls_functions
from drumline.data.logical.nested_splits import footer_notes
from drumline.data.logical.plan import Plan
from drumline.data.operators.codec import codec_of
from drumline.data.operators.parquet import MoveStaged, Notes, ReadStaged, WriteParquet, encode
from drumline.data.operators.partitions import count_keys, folder_for_no_rows
from drumline.data.operators.work import Part
from drumline.data.planner.flow import Branch, Flow, Input, schema_of
from drumline.data.planner.planner import plan_last_stage, sorted_by
from drumline.data.planner.query import Query
from drumline.data.planner.sizes import FRAME_BYTES
from drumline.data.planner.subsets import first_partitions
from drumline.data.write.output_folder import Folder
from drumline.data.write.slip_changes import slip_changes
from drumline.data.write.staging import (
    OPEN,
    PLAN_FORMAT,
    STAGED_MARKER,
    STAGED_RECEIPT,
    STAGED_SLIP,
    CommitPlan,
    Moves,
    Staging,
    folder_of,
    folders_of,
    for_each,
    stamp_of,
)
from drumline.data.write.turns import Claim, take_turn
from drumline.errors import Error, PlanError, ResumeError
from drumline.places.leftovers import is_partition
from drumline.protocol.control_messages import ConfirmAttempt
from drumline.runtime.context import current_worker, in_worker
from drumline.runtime.session.session import Session

FEW_KEYS = 16  # A task writes a file for each key that it sees, so more are sorted together first.
MOVES_A_TASK = 128  # The program makes the moves of a write that would not fill two tasks.
_WHOLE_TASK = 1 << 30  # As an input's size, it keeps several from sharing a task.
_PROGRAMS_MOVES_A_SECOND = 100  # If the executors take longer than that, the program goes on by itself.
Note = Callable[[str], None]  # It hears "committing", and then "stopped" if the write surely was not made.


class StoppedError(Error):
    """The write was not made, and never will be."""


def prepare(session: Session, folder: Folder, overwrite: bool = True) -> None:
    """Bring the commits that others have begun to an end, and note what the folder then holds."""
    with folder.naming_errors():
        stagings, claim = folder.stagings(), Claim.of(folder)
        # One for other partitions may only be waiting for a leader. This write will wait for its turn.
        rivals = folder.rivals(
            [e for e in stagings if not (claim and e.table == folder.path and claim.spares(e))]
        )
        session.run(confirm(session))
        if rivals and not overwrite:
            folder.look()
            if folder.before:  # The call may be refused, and then neither write would be made.
                rivals = [each for each in rivals if not each.is_uncommitted()]
        folder.settle(rivals)
        folder.others = [each for each in stagings if each.table == folder.path and each not in rivals]
        folder.look()


async def write_parquet(
    query: Query, folder: Folder, id: WriteId, overwrite: bool, note: Note | None = None
) -> None:
    """The folder has been prepared."""
    session, loop = query.engine.session, asyncio.get_running_loop()
    # One thread, so that the cleanup comes after any step that a cancellation has left running.
    in_turn = partial(loop.run_in_executor, ThreadPoolExecutor(1))
    with folder.naming_errors():
        write = await in_turn(partial(Write, folder, id, overwrite, is_logged=bool(note)))
        try:
            await in_turn(write.begin)
            try:
                await in_turn(write.close, *await _stage(query, folder, write.staging))
            except (Error, OSError):
                await in_turn(write.check_not_stopped)
                raise
            await confirm(session)
            await in_turn(write.commit, partial(_spread, query, folder, loop), note)
        finally:
            query.close()
            with contextlib.suppress(OSError):  # It is hidden from readers, and the next write ends it.
                await asyncio.shield(in_turn(write.clean_up))


def drop_partitions(session: Session, folder: Folder, tag: str) -> None:
    """A write of no files. Without named partitions it deletes none, and forgets those that are gone."""
    with folder.naming_errors():
        write = Write(folder, WriteId(tag, session.caller.attempt), False, is_drop=True)
        try:
            write.begin()
            write.close([], None)
            session.run(confirm(session))
            write.commit()
        finally:
            with contextlib.suppress(OSError):
                write.clean_up()


async def confirm(session: Session) -> None:
    """Raises `FencedError` if this process has been replaced."""
    worker = current_worker() if in_worker() else None
    lease, incarnation = (worker.lease, worker.node.incarnation) if worker else (None, 0)
    await session.leader.call(ConfirmAttempt(session.caller, lease, incarnation))


def _spread(query: Query, folder: Folder, loop: asyncio.AbstractEventLoop, moves: Moves) -> None:
    """Blocks while executors copy the files in, since other libraries cannot read the table meanwhile."""
    if len(moves) < 2 * MOVES_A_TASK:
        return
    inputs = [Input(moves[at : at + MOVES_A_TASK], _WHOLE_TASK) for at in range(0, len(moves), MOVES_A_TASK)]
    flow = Flow((Branch(MoveStaged(folder.destination), inputs),), (), 0)
    stage = query.run("moves", flow, WriteParquet(folder.destination, "", True), "write_parquet")
    copying = asyncio.run_coroutine_threadsafe(stage, loop)
    with contextlib.suppress(Error, TimeoutError, CancelledError):  # The program makes those that are left.
        copying.result(10 + len(moves) / _PROGRAMS_MOVES_A_SECOND)
    copying.cancel()


async def _stage(query: Query, folder: Folder, staging: Staging) -> tuple[list[str], pl.Schema | None]:
    flow = await plan_last_stage(query)
    if keys := folder.partition_by:
        flow = await with_few_keys(query, flow, keys)
    notes = await notes_for(query, query.pinned.plan, footer_notes(query.pinned.plan))
    keeps_frames = flow.keep_frames and not keys
    sink = WriteParquet(staging.files, staging.path, keeps_frames, keys, notes, named=folder.named)
    stage = await query.run("last", flow, sink, "write_parquet")
    schema = schema_of(stage)
    names = await _with_one_schema(query, sink, [part for part in stage.parts if part.rows], schema)
    return names, schema or query.pinned.plan.schema


async def notes_for(query: Query, plan: Plan, known: dict[str, str]) -> Notes:
    """What a file's values do not say of themselves."""
    known = known | await asyncio.to_thread(codes.footer_notes, plan)
    query.vocabularies.notes = cache(partial(codes.footer_notes, plan))
    return Notes(known, await asyncio.to_thread(calls_functions, plan))


async def _with_one_schema(
    query: Query, sink: WriteParquet, parts: list[Part], schema: pl.Schema | None
) -> list[str]:
    """The files' names. Those in which a function left a column without a type are written again."""
    names = [part.layout.decode() for part in parts]
    untyped = {
        id for id in {part.schema for part in parts} if dict(codec_of(id).schema) != dict(schema or {})
    }
    if schema and (places := [at for at, part in enumerate(parts) if part.schema in untyped]):
        inputs = [Input(os.path.basename(names[at]), FRAME_BYTES) for at in places]
        flow = Flow((Branch(ReadStaged(sink.destination, sink.staging, schema), inputs),), (), 0)
        stage = await query.run(
            "typed", flow, replace(sink, keep_frames=True, may_cut=False), "write_parquet"
        )
        for at, part in zip(places, (part for part in stage.parts if part.rows), strict=True):
            names[at] = part.layout.decode()
    return names


async def with_few_keys(query: Query, flow: Flow, keys: tuple[str, ...]) -> Flow:
    """The same rows, with few keys in each partition. The first partition stands for all."""
    if flow.partitions <= 1:
        return flow
    stage = await query.add_stage("keys", first_partitions(flow, 1), partial(count_keys, keys), "count keys")
    await query.measure(stage, is_last_read=False)
    return flow if 0 < stage.rows <= FEW_KEYS else await sorted_by(query, flow, keys)


class Write:
    """One attempt at a write. Its steps block, and come in the order in which they stand here."""

    def __init__(
        self, folder: Folder, id: WriteId, overwrite: bool, is_drop: bool = False, is_logged: bool = False
    ) -> None:
        self._is_logged = is_logged
        if not is_drop:
            folder.refuse_if_inside_a_loss()
        self._folder, self._files, self._id, self._is_drop = folder, folder.destination, id, is_drop
        self.staging = Staging(self._files, f"{folder.path}/{id.staging}")
        self._choose_old_files(overwrite)
        self._claim = Claim.of(folder) or (Claim({}) if is_drop else None)
        self._abandoned = STAGING if overwrite else f"{STAGING}{id.tag}-"
        self._stagings: list[Staging] = []
        self._rivals: list[Staging] = []
        self._is_in_doubt = self._is_stopped = False
        is_local_partition = not self._files.s3 and is_partition(os.path.basename(folder.path))
        self._is_new_partition = is_local_partition and not os.path.exists(folder.path)

    def _choose_old_files(self, overwrite: bool) -> None:
        folder = self._folder
        old = [] if self._is_drop and not folder.named else folder.replaced(overwrite)
        self._old_receipts = folder.needless_receipts()
        self._old = {entry.path[len(folder.path) + 1 :]: stamp_of(entry) for entry in old}

    def _spares(self, other: Staging) -> bool:
        return bool(self._claim and self._claim.spares(other))

    def begin(self) -> None:
        for other in self._folder.others:  # They may take the room that this one needs.
            if os.path.basename(other.path).startswith(self._abandoned) and not self._spares(other):
                other.settle()
        self.staging.open(msgspec.json.encode(self._claim) if self._claim else b"")

    def close(self, staged: list[str], schema: pl.Schema | None) -> None:
        """`staged` has each file's name, after its partition's folder. All that needs room is done here."""
        places = list(
            map(os.path.split, staged if staged or self._is_drop else [self._stage_columns(schema)])
        )
        in_folder = Counter(folder for folder, _ in places)
        parts = {
            name: os.path.join(folder, self._id.part(index, len(places), in_folder[folder]))
            for index, (folder, name) in enumerate(places)
        }
        self._check_named(in_folder)
        stalled = take_turn(self._folder, self.staging) if self._claim else []
        if self._claim:
            self._folder.look_at_other_partitions()
            self._choose_old_files(overwrite=True)
        parts |= self._stage_slips(in_folder)
        folders = sorted({"", *map(folder_of, [*parts.values(), *self._old])})
        markers = {
            f"{STAGED_MARKER}{at}": os.path.join(folder, self._id.marker) for at, folder in enumerate(folders)
        }
        paths = [f"{self.staging.path}/{name}" for name in markers]
        for_each(self._files.write, paths, map(self.staging.marker_text, folders))
        self._files.write(f"{self.staging.path}/{STAGED_RECEIPT}", b"")
        self.staging.announce(self._is_logged)
        if missing := {OPEN, *parts} - (sizes := self.staging.sizes()).keys():
            raise Error(
                f"write_parquet: {len(missing)} of the files that the nodes wrote to {self.staging.path} are "
                "not there. All nodes must share that folder. Nothing was written."
            )
        number = max((each.number for each in self._folder.receipts), default=0) + 1
        size, kind = (
            sum(sizes[name] for name in parts),
            NAMED if self._is_drop or self._folder.named else WHOLE,
        )
        receipt = Receipt(number, self._folder.path, size, self._id, kind=kind)
        self._plan = CommitPlan(PLAN_FORMAT, markers, parts, self._old, receipt.name, self._old_receipts)
        self._stagings = self._folder.stagings()
        self._rivals = self._folder.rivals(self._stagings, self.staging)
        self._rivals += [each for each in stalled if each not in self._rivals]

    def _stage_columns(self, schema: pl.Schema | None) -> str:
        """A file of no rows. In a larger table, other libraries need it as deep as other writes' files."""
        frame, is_inside = pl.DataFrame(schema=schema), is_partition(os.path.basename(self._folder.path))
        named, own = self._folder.named, NamedPartitions.at_end_of(self._folder.path).names
        keys = self._folder.partition_by if schema and (is_inside or named) else ()
        noted = [*keys, *(key for key in own if key in frame.columns and key not in keys)]
        self._files.write(f"{self.staging.path}/empty", encode(frame, noted))
        return f"{folder_for_no_rows(frame.schema, keys, named.names if named else {})}empty"

    def _check_named(self, folders: Collection[str]) -> None:
        """The old files were chosen before a function's rows had shown their types."""
        named = self._folder.named
        if named and (others := set(folders) - named.among(folders)):
            raise PlanError(
                f"write_parquet: the values in partitions= lack the types of the keys in {min(others)!r}. "
                "Nothing was written."
            )

    def _stage_slips(self, in_folder: Counter[str]) -> dict[str, str]:
        """Their places in the table, by staged name. Those that they replace join the old files."""
        table, is_whole = self._folder.path, not (self._is_drop or self._folder.named)
        counts = {f"{table}/{folder}".rstrip("/"): count for folder, count in in_folder.items()}
        old, new = slip_changes(self._folder, self._id, counts, is_whole)
        self._old |= {path[len(table) + 1 :]: "" for path in old}
        places = {f"{STAGED_SLIP}{at}": path[len(table) + 1 :] for at, path in enumerate(new)}
        for_each(self._files.write, [f"{self.staging.path}/{name}" for name in places], [b""] * len(places))
        return places

    def check_not_stopped(self) -> None:
        if OPEN not in self.staging.names():
            raise self._stopped() from None

    def commit(self, spread: Callable[[Moves], None] | None = None, note: Note | None = None) -> None:
        note = note or (lambda kind: None)
        if self._rivals:
            self.check_not_stopped()
        self._folder.settle(self._rivals)
        self._folder.check_unchanged()
        targets = [f"{self._folder.path}/{name}" for name in self._plan.parts.values()]
        for_each(self._files.make_folder, folders_of(targets))
        if self._is_drop:  # Before the rows, or a reader of the outer table would miss this partition.
            gone = {f"{self._folder.path}/{name}" for name in self._old}
            for_each(self._files.delete, [each.path for each in self._folder.slips_of_empty(gone)])
        note("committing")
        self._is_in_doubt = True
        if (is_made := self.staging.commit(self._plan, spread)) is None:
            raise ResumeError(
                f"write_parquet: others have changed {self._folder.name} while this write was committing, "
                "and deleted its receipts. It may have been made, so check the rows before you repeat it."
            )
        if not is_made:
            note("stopped")
            raise self._stopped()
        self._is_in_doubt = False
        for other in self._stagings:  # They began before this change, so those that it touches cannot commit.
            with contextlib.suppress(OSError):
                if other != self.staging and other.table == self._folder.path and not self._spares(other):
                    other.settle()
        if self._is_drop:
            for name in {name.partition("/")[0] for name in self._old if "/" in name}:
                self._files.delete_empty_folders(f"{self._folder.path}/{name}")

    def clean_up(self) -> None:
        if self._is_in_doubt:
            self.staging.settle()
        else:
            self.staging.remove()
            if self._is_new_partition:
                with contextlib.suppress(OSError):
                    os.rmdir(self._folder.path)
        if self._is_logged and self._is_stopped:
            self._files.delete(self.staging.proof_of_stop)

    def _stopped(self) -> Error:
        self._is_stopped = True
        return StoppedError(
            f"write_parquet: another write to {self._folder.name} has taken the place of this one, or its "
            "staged files were deleted. Its rows are not in the folder."
        )
