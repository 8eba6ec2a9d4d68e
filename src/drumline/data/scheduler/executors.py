"""Carries out the scheduler's decisions with leases and actors. There is one for each session."""

import asyncio
import contextlib
import itertools
import pickle
import time
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol, cast
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from drumline.data.operators.executor import Executor
from drumline.data.operators.work import Output, Partition, SharedObject, Task
from drumline.data.scheduler import effects as decisions
from drumline.data.scheduler import running
from drumline.data.scheduler.capacity import ample_room, room_for_plain_rows, spared_for_gangs, useful_slots
from drumline.data.scheduler.evacuation import Evacuation
from drumline.data.scheduler.executor_leases import ExecutorLeases
from drumline.data.scheduler.locations import ShuffleLocations
from drumline.data.scheduler.rivals import Rivals, Runner
from drumline.data.scheduler.room_watch import RoomWatch
from drumline.data.scheduler.scheduler import Scheduler
from drumline.data.scheduler.stage import Span, Stage
from drumline.data.scheduler.stores import Stores, object_names
from drumline.errors import (
    ActorDiedError,
    ClusterUnavailableError,
    Error,
    OutOfSpaceError,
    WorkerCrashedError,
)
from drumline.protocol.needs import Need
from drumline.protocol.node_messages import FITS_NOWHERE
from drumline.protocol.status_messages import StageProgress
from drumline.protocol.store_messages import UnreadableError
from drumline.protocol.types import Lease, NodeInfo
from drumline.rpc.frames import ConnectionLostError
from drumline.runtime.api import ActorExit, ActorHandle, exit_of, remote
from drumline.runtime.failures import MachineError
from drumline.runtime.nodes.health import Trouble
from drumline.runtime.session.sampler import Share
from drumline.runtime.session.session import Session
from drumline.runtime.tasks.remote import SentSetting
from drumline.storage.object_reader import ObjectReader

TICK_S, SLOTS_PER_TICK = 0.1, 500
RETRY_S, STASH_RETRY_S = 0.05, 0.5
MAX_FAILED_STARTS = 8  # In a row, for each slot of the cluster.
STAGES_SHOWN = 64
GAVE_UP = (
    "node {node} is full and the others cannot take its rows, so full nodes delete what they kept of the "
    "stage {stage} for a recovery. A lost machine will now cost more than its share. Add disk space or nodes."
)

_Tables = dict[Span, asyncio.Task[SharedObject | None]]
_Executor = remote(Executor).options(label="executor", inline=True, preload=[Executor.__module__])


class Owner(Protocol):
    """Whoever demands outputs."""

    def fail(self, error: BaseException) -> None: ...


@dataclass
class Work:
    """What it takes to run a stage's tasks, and whom to tell."""

    stage: Stage
    program: bytes
    partitions: Sequence[list[Partition]]  # By task.
    input_bytes: Sequence[int]  # Of raw input, by task.
    progress: StageProgress
    on_change: Callable[[Stage, list[int]], None]
    setting: SentSetting
    memory: int = 0  # For each of its executors.
    has_function: bool = False  # Of the user's.
    rivals: Rivals = field(default_factory=Rivals)
    first_run_at: float | None = None
    calls: dict[running.Call, None] = field(default_factory=dict)  # Those under way, the oldest first.


@dataclass
class _Worker:
    actor: ActorHandle
    lease: Lease
    node: NodeInfo
    # The programs that the executor holds, by group. A reopened query has the same groups but new programs.
    programs: dict[str, bytes] = field(default_factory=dict)


_engines: "WeakKeyDictionary[Session, Engine]" = WeakKeyDictionary()


def engine_of(session: Session) -> "Engine":
    """Call on the session's loop."""
    if session not in _engines:
        _engines[session] = Engine(session)
        session.at_close.callback(_engines.pop, session)
    return _engines[session]


class Engine:
    """Owns a session's executors, their leases, and the objects of its open stages.

    It feeds the scheduler with events and carries out its effects. It holds no lease for long without work,
    and deletes a stage's objects from every node when the stage is closed.
    """

    def __init__(self, session: Session) -> None:
        self.session = session
        self.scheduler = Scheduler(session.health)
        self.query_numbers = itertools.count()
        self.reader = ObjectReader(session.key)  # Unlike the session's store, it depends on no one node.
        session.at_close.callback(self.reader.close)
        self._work: dict[str, Work] = {}
        self._stages: dict[str, Stage] = {}
        self._lineage_only: set[Stage] = set()
        self._remade: set[Stage] = set()  # Lineage-only stages whose outputs a recovery has stored again.
        self.stores = Stores(session, self.scheduler, self._stages, self.wake)
        session.drains.movers.append(Evacuation(session, self.scheduler, self.stores).vacate)
        self._room_watch = RoomWatch(session, self.scheduler, self.stores, self.wake)
        session.shunning.on_full.append(self._room_watch.on_full)
        self.scheduler.leaving = lambda: session.drains.nodes
        self._loop = asyncio.get_running_loop()
        self._leases = ExecutorLeases(session, self._on_grant, self._on_revoke)
        self._workers: dict[str, _Worker] = {}
        self._starting: dict[str, Lease] = {}
        self._failed_starts = 0
        self._locations = ShuffleLocations(self.stores, session.caller.attempt)
        self._woken = self._ticking = False
        session.before_report.append(self._describe_running)
        session.sampler.share_query = self._share_query
        session.on_nodes(self._on_nodes)
        self._on_nodes([], [])
        session.on_quiet.append(self._on_quiet)

    def open(self, work: Work) -> None:
        self._work[work.stage.group], self._stages[work.stage.group] = work, work.stage
        self.scheduler.open(work.stage)
        shown = self.session.progress.stages
        shown.append(work.progress)
        work.progress.line = self.session.sampler.calling_line()
        if len(shown) > STAGES_SHOWN:
            shown[:-STAGES_SHOWN] = [stage for stage in shown[:-STAGES_SHOWN] if not stage.ended]

    def close(self, stages: Sequence[Stage]) -> None:
        for stage in stages:
            self.scheduler.close(stage)
            self._leases.forget(stage)
            progress = self._work.pop(stage.group).progress
            progress.ended, progress.running, progress.oldest = True, 0, []
            del self._stages[stage.group]
        self._lineage_only.difference_update(stages)
        self._remade.difference_update(stages)
        self._delete_objects(stages)

    def keep_only_lineage(self, stages: Collection[Stage]) -> None:
        """Deletes the stages' objects. Any that a recovery makes again go once the engine has no work."""
        self._lineage_only.update(stages)
        for stage in stages:
            self.scheduler.drop_outputs(stage)
        self._delete_objects(stages)

    def wake(self) -> None:
        """Act on whatever the scheduler has been told."""
        if not self._woken:
            self._woken = True
            self._loop.call_soon(self._act)

    def _act(self) -> None:
        self._woken = False
        effects = self.scheduler.decide(time.monotonic())
        wanted, quiet = self.scheduler.executors_wanted, self.session.quiet
        stuck = sum(lease.node in quiet for lease in self._starting.values()) if quiet and wanted else 0
        self._leases.want(wanted + stuck)
        batches: dict[str, list[int]] = {}
        for effect in effects:
            if isinstance(effect, decisions.RunTask):
                batches.setdefault(effect.executor, []).append(effect.task)
        for effect in effects:
            match effect:
                case decisions.RunTask(executor, stage) if executor in batches:
                    self._run(executor, self._work[stage.group], batches.pop(executor))
                case decisions.FillStash(executor, stage, task, only_from):
                    worker = self._workers[executor]
                    located = self._locate_spans(
                        worker, self._work[stage.group], task, stage.needs[task].spans
                    )
                    self.session.spawn(self._fill_stash(executor, worker, stage, *located, only_from))
                case decisions.DiscardStash(node, objects):
                    self.session.collector.delete(node, [each.name for each in objects])
                case decisions.Stop(executor):
                    self._leases.release(self._workers.pop(executor).lease)
                case decisions.Discard(node, stage, task, output):
                    self.session.collector.delete(node, object_names(stage.group, task, output))
                case decisions.Changed(stage, tasks) if stage.group in self._work:
                    self._work[stage.group].progress.done = len(stage.needs) - stage.unknown
                    self._work[stage.group].on_change(stage, tasks)
                    if stage in self._lineage_only and any(stage.holders[task] for task in tasks):
                        self._remade.add(stage)
                case decisions.Failed(owner, error):
                    cast(Owner, owner).fail(error)
                case decisions.GaveUp(node, stage):
                    self.session.print("stderr", GAVE_UP.format(node=node, stage=stage.name))
                case Trouble():
                    self.session.shunning.rest(effect)
        if self._remade and self.scheduler.is_idle:
            remade, self._remade = self._remade, set()
            self.keep_only_lineage(remade)
        if self.scheduler.has_executors and not self._ticking:
            self._ticking = True
            self._loop.call_later(self.tick_s, self._tick)

    @property
    def tick_s(self) -> float:
        """A tick looks at every executor."""
        return TICK_S * max(self.scheduler.slots / SLOTS_PER_TICK, 1)

    def _tick(self) -> None:
        self._ticking = False
        gangs = self.session.health.gang_nodes.values()
        self.scheduler.spare(partial(spared_for_gangs, self.session.nodes, gangs))
        if self.scheduler.room.is_measured or self.is_short_of_room():
            self._room_watch.watch()
        self.scheduler.tick(time.monotonic())
        self.wake()

    # Executors.

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        self.scheduler.slots = useful_slots(self.session.nodes.values())
        self.scheduler.nodes = [node.id for node in self.session.nodes.values() if node.slots]
        self.scheduler.stashes.capacities = {
            id: node.store_capacity for id, node in self.session.nodes.items()
        }
        self._plain_bytes = room_for_plain_rows(self.session.nodes.values())
        self._ample_bytes = ample_room(self.session.nodes.values())
        for node in died:
            self._locations.forget_source(node.store_address)
        self.stores.on_nodes(joined, died)

    def _on_quiet(self) -> None:
        for node in self.stores.on_quiet():
            self._locations.forget_source(self.stores.address(node))

    def _on_grant(self, lease: Lease) -> None:
        self._starting[lease.id] = lease
        self.session.spawn(self._start_executor(lease))

    def _on_revoke(self, lease: Lease) -> None:
        self._starting.pop(lease.id, None)
        self.scheduler.executor_revoked(lease.id)
        self.wake()

    async def _start_executor(self, lease: Lease) -> None:
        """Runs an executor on the lease, until it ends."""
        started_on, began_at = await self.session.live_node(lease.node), time.monotonic()
        try:
            actor = _Executor.options(lease=lease).remote(self.session.address)
            await actor.ready.remote()
        except Error as error:
            return self._failed_to_start(lease, error, began_at)
        self._failed_starts = 0
        node = self.session.nodes.get(lease.node)
        is_wanted = self._starting.pop(lease.id, None) is not None
        if not (is_wanted and node and node == started_on) or node.id in self.session.health.shunned:
            return self._leases.release(lease)
        self._workers[lease.id] = _Worker(actor, lease, node)
        self.scheduler.executor_started(lease.id, lease.node, time.monotonic())
        self.wake()
        with contextlib.suppress(ClusterUnavailableError):  # The job has ended.
            self._on_end(lease.id, await exit_of(actor))

    def _on_end(self, executor: str, end: ActorExit) -> None:
        crash = end.detail or end.cause if end.is_crash else None
        if end.overuse and (tasks := self.scheduler.needed_tasks_of(executor)):
            stage, task = tasks[0]
            if end.overuse.calls_for_slots(has_failed_before=task in stage.setbacks):
                crash = None
                self._leases.widen(stage, task, end.overuse.slots)
            elif len(tasks) == 1 and end.overuse.fits_nowhere(self.session.nodes.values()):
                text = f"task {task} of the stage {stage.name} was ended: {crash}. {FITS_NOWHERE}"
                self.scheduler.fail(stage, WorkerCrashedError(text))
        self.scheduler.executor_gone(executor, crash, time.monotonic())
        self.wake()

    def _failed_to_start(self, lease: Lease, error: Error, began_at: float) -> None:
        health = self.session.health
        if self._starting.pop(lease.id, None) and lease.node in self.session.nodes:
            health.note_setback(lease.node, began_at, time.monotonic())
            if health.keeps_failing(lease.node) and self._workers:
                self.session.shunning.rest(Trouble(lease.node, f"its workers do not start: {error}", False))
        self._failed_starts += lease.node in self.session.nodes
        if self._failed_starts > MAX_FAILED_STARTS * self.scheduler.slots:
            self._failed_starts = 0
            self.scheduler.fail_demands(ActorDiedError(f"no executor can be started: {error}"))
        self.wake()

    # Tasks.

    def _run(self, executor: str, work: Work, indexes: list[int]) -> None:
        worker = self._workers[executor]
        if work.memory and not self._has_memory(worker, work, indexes):
            self.scheduler.executor_gone(executor)
            return self.wake()
        work.first_run_at = work.first_run_at or time.monotonic()
        tasks = [self._locate_inputs(worker, work, index) for index in indexes]
        self.session.spawn(self._attempt(executor, worker, work, tasks))

    def _describe_running(self) -> None:
        now = time.monotonic()
        active = [work for work in self._work.values() if work.calls or work.progress.running]
        running.describe([(work.progress, work.calls) for work in active], self.session.workers.link_of, now)
        for work in active:
            if work.calls and work.stage.unknown:
                work.progress.seconds = now - (work.first_run_at or now)

    def _share_query(self, line: str, seconds: float) -> list[Share]:
        """Among the stages that are running: that line's own, or else those that it must be waiting for."""
        active = [work for work in self._work.values() if work.calls]
        active = [work for work in active if work.progress.line == line] or active
        if active:
            return running.shares([(work.stage, work.calls) for work in active], seconds)
        if self._starting:
            return [Share("query", "starting executors", seconds)]
        if self.scheduler.executors_wanted and not self._workers:
            return [Share("queue", "slots for its tasks", seconds)]
        return [Share("query", "no task running", seconds)]

    def _has_memory(self, worker: _Worker, work: Work, indexes: list[int]) -> bool:
        need, nodes = Need(1, work.memory), self.session.nodes.values()
        if nodes and not any(map(need.fits, nodes)):
            text = f"the stage {work.stage.name} can never run: {need.misfit(nodes)}"
            self.scheduler.fail(work.stage, Error(text))
            return False
        return self._leases.require(worker.lease, work.stage, indexes, work.memory)

    def _locate_inputs(self, worker: _Worker, work: Work, index: int) -> tuple[Task, _Tables]:
        """At once, before another event can change their places."""
        needs = work.stage.needs[index]
        spans = [span for span in needs.all_spans() if not span.stage.is_broadcast]
        task, tables = self._locate_spans(worker, work, index, spans)
        if trim := work.stage.trim:
            task = replace(task, trim=trim.name, only=trim.buckets)
        for source, at in needs.tasks:
            task.holders[source.group, at] = self.stores.address(source.holders[at] or "")
        for side in (side for side in needs.whole if side.is_broadcast):
            task.shared[side.group] = self._locations.of_broadcast(side, worker.node.id)
        return task, tables

    def _locate_spans(
        self, worker: _Worker, work: Work, at: int, spans: Sequence[Span]
    ) -> tuple[Task, _Tables]:
        tables = {span: self._locations.of_table(span, worker.actor, worker.node.id) for span in spans}
        stash = work.stage.stashes.get(at)
        return Task(work.stage.group, at, work.partitions[at], {}, {}, stash.objects if stash else []), tables

    async def _add_tables(self, node: str, task: Task, tables: _Tables) -> None:
        for span, table in tables.items():
            if (location := await asyncio.shield(table)) is None:
                raise ConnectionLostError("a location table was lost before it was stored")
            task.shared[span.stage.group] = self._locations.for_reader(span, location, node)

    async def _read_failed(self, error: UnreadableError, node: str, stage: Stage, tasks: list[Task]) -> None:
        self._locations.forget_source(error.source)
        doubted = (task for task in tasks if task.stash and task.stash[0].source == error.source)
        self.scheduler.drop_stashes([(stage, task.index) for task in doubted])
        await self.stores.read_failed(error, node)

    async def _fill_stash(
        self, executor: str, worker: _Worker, stage: Stage, task: Task, tables: _Tables, only_from: str | None
    ) -> None:
        objects, buckets = None, stage.needs[task.index].buckets
        assert buckets
        source = only_from and self.stores.address(only_from)
        try:
            await self._add_tables(worker.node.id, task, tables)
            objects = await worker.actor.stash.remote(
                pickle.dumps((task, buckets.start, buckets.stop, source), 5)
            )
        except UnreadableError as error:
            await self._read_failed(error, worker.node.id, stage, [task])
        except Exception:  # If the cause lasts, the task itself will meet it.
            await asyncio.sleep(STASH_RETRY_S)
        self.scheduler.stashed(executor, objects, time.monotonic())
        if stage.group not in self._work:
            self.session.collector.delete(worker.node.id, [], [stage.group])
        self.wake()

    async def _attempt(
        self, executor: str, worker: _Worker, work: Work, located: list[tuple[Task, _Tables]]
    ) -> None:
        node, own, tasks = worker.node.id, work.stage.group, [task for task, _ in located]
        work.calls[call := running.Call([task.index for task in tasks], executor, time.monotonic())] = None
        try:
            for task, tables in located:
                await self._add_tables(node, task, tables)
            outputs = await (self._call_last if work.has_function else self._call)(worker, work, tasks)
        except ActorDiedError:
            pass  # `_start_executor` learns why it died, and tells the scheduler.
        except UnreadableError as error:
            await self._read_failed(error, node, work.stage, tasks)
            self.scheduler.failed(executor, None, time.monotonic())
        except ConnectionLostError:  # A node is failing. Wait a little for the controller to report it.
            await asyncio.sleep(RETRY_S)
            self.scheduler.failed(executor, None, time.monotonic())
        except MachineError as error:
            self.scheduler.lacked(executor, error.cause, error.original(), time.monotonic())
        except OutOfSpaceError as error:
            self.scheduler.failed(executor, self._with_need(error, work.stage, node), time.monotonic())
        except Exception as error:
            self.scheduler.failed(executor, error, time.monotonic())
        else:
            for task, output in zip(tasks, outputs, strict=True) if executor in self._workers else ():
                self._count(work, task.index, output)
                self.scheduler.finished(executor, output, time.monotonic())
        del work.calls[call]
        if own not in self._work:
            self.session.collector.delete(node, [], [own])
        self.wake()

    def _with_need(self, error: OutOfSpaceError, stage: Stage, node: str) -> OutOfSpaceError:
        if not (self._room_watch.has_refused(node) and (size := self.scheduler.demanded_bytes())):
            return error
        return OutOfSpaceError(f"{error} The stage {stage.name} needs about {size:,.0f} bytes more.")

    async def _call(self, worker: _Worker, work: Work, tasks: list[Task]) -> list[Output]:
        forget = [group for group in worker.programs if group not in self._work]
        program = None if worker.programs.get(work.stage.group) is work.program else work.program
        # A call with only plain arguments skips cloudpickle, which took a fifth of the driver's time.
        pickled = pickle.dumps((tasks, forget, work.has_function), 5)
        outputs, has_written, stored_bytes = await worker.actor.run.remote_in(
            work.setting, pickled, program, self._should_compress()
        )
        work.stage.writes_files |= has_written
        work.stage.note_stored(outputs, stored_bytes)
        for group in forget:
            del worker.programs[group]
        worker.programs[work.stage.group] = work.program
        return cast(list[Output], outputs)

    async def _call_last(self, worker: _Worker, work: Work, tasks: list[Task]) -> list[Output]:
        """Returns once no other attempt runs, and a function that writes has had a run without any."""
        runner, executor, has_died = work.rivals.begin([task.index for task in tasks]), worker.lease.id, False
        try:
            while True:
                outputs = await self._call(worker, work, tasks)
                if not (runner.is_raced and self.scheduler.stop_rivals(executor, time.monotonic())):
                    return outputs
                self.wake()
                await work.rivals.outlast(runner, has_written := work.stage.writes_files)
                if not has_written:
                    return outputs
                self.scheduler.repeats(executor, time.monotonic())
        except ActorDiedError:
            has_died = True
            self.session.spawn_unchecked(self._await_quiet(worker, work, runner))
            raise
        finally:
            if not has_died:
                work.rivals.end(runner)

    async def _await_quiet(self, worker: _Worker, work: Work, runner: Runner) -> None:
        try:
            if not (await exit_of(worker.actor)).is_confirmed:
                await self.session.workers.give_up(worker.lease)
        finally:
            work.rivals.end(runner)

    def is_short_of_room(self) -> bool:
        """If not, spent outputs stay, since a successor of the driver would have to make them again."""
        return self._expected_bytes() >= self._ample_bytes

    def _should_compress(self) -> bool:
        return not self._plain_bytes or self._expected_bytes() >= self._plain_bytes

    def _expected_bytes(self) -> int:
        stored = (stage for stage in self._stages.values() if stage not in self._lineage_only)
        return sum(stage.usual_bytes * len(stage.needs) for stage in stored)

    def _count(self, work: Work, task: int, output: Output) -> None:
        progress = work.progress
        self._leases.note_finished(work.stage, task)
        if work.stage.outputs[task] is None:
            self.session.health.note_progress()
            progress.rows += output.rows
            progress.input_bytes += work.input_bytes[task]
            progress.seconds = time.monotonic() - (work.first_run_at or 0)
        else:
            progress.redone_tasks += task in work.stage.missing  # A backup attempt that lost is no redo.
            progress.redone_input_bytes += work.input_bytes[task]

    def _delete_objects(self, stages: Collection[Stage]) -> None:
        for stage in stages:
            self._locations.forget_stage(stage)
        self.scheduler.room.forget()
        for node in {node for stage in stages for node in stage.visited}:
            self.session.collector.delete(node, [], [stage.group for stage in stages])
        self.wake()
