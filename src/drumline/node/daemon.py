"""A node: connects its store, workers, checkpoint store and drivers to the controller and to programs."""

import asyncio
import logging
import os
import time

import msgspec

from drumline.node.ailments import Checkup
from drumline.node.attempts import Attempts
from drumline.node.checkpoint_store import CheckpointStore
from drumline.node.config import NodeConfig
from drumline.node.cut_off import CutOffWatch
from drumline.node.folder import NodeFolder
from drumline.node.forker import Forkers
from drumline.node.interpreters import Interpreters
from drumline.node.membership import LeaderSession
from drumline.node.memory_watch import MemoryWatch
from drumline.node.processes import Process, Processes
from drumline.node.profiler import Profiler
from drumline.node.programs.drivers import Drivers
from drumline.node.sampler import Sampler
from drumline.node.store.service import StoreService
from drumline.node.usage import Usage
from drumline.node.wards import Wards
from drumline.node.workers import Workers
from drumline.protocol.control_messages import (
    CopyLost,
    DriverEnded,
    Heard,
    Heartbeat,
    LeaseEnded,
    Processor,
    Register,
)
from drumline.protocol.health_messages import (
    DiskError,
    GetAilments,
    GetTimeWithLeader,
    LinkIsBusy,
    NodeIsFull,
)
from drumline.protocol.insight_messages import Profile, TakeStacks
from drumline.protocol.node_messages import (
    ECHO_TIMEOUT_S,
    Assign,
    CheckArtifact,
    CopyArtifact,
    DropCopies,
    Echo,
    HoldArtifact,
    ListParts,
    NoteCommit,
    PruneArtifacts,
    ReadPart,
    UnnotedCopies,
)
from drumline.protocol.types import Artifact, Caller, Lease, NodeInfo, WorkerSite
from drumline.rpc.auth import Gate
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection, Routes, serve
from drumline.rpc.pool import ConnectionPool
from drumline.rpc.retry import every
from drumline.rpc.sockets import own_host_towards
from drumline.system import linux
from drumline.system.cgroups import usable_cores

log = logging.getLogger(__name__)

# Beside a store this large, a warm parent's memory is negligible.
STAY_WARM_STORE_BYTES = 128 * 10**6
UNNOTED_COPY_S = 10.0


def _advertised_host(config: NodeConfig) -> str:
    if config.advertise or config.host != "0.0.0.0":
        return config.advertise or config.host
    return own_host_towards(config.controllers[0])


class NodeDaemon:
    """Owns every service and child process of one node, and ends them when it stops."""

    def __init__(
        self,
        config: NodeConfig,
        folder: NodeFolder,
        key: bytes,
        versions: dict[str, str],
        stopping: asyncio.Event,
    ) -> None:
        self._config, self._folder, self._versions = config, folder, versions
        self._advertise = _advertised_host(config)
        self._stopping, self._tasks = stopping, BackgroundTasks()
        self._attempts, self._checkup = Attempts(), Checkup(folder.checkpoints)
        self._last_assignment = (-1, -1)
        self._membership = membership = LeaderSession(self, folder, config, key)
        self._processes = Processes()
        self._wards = Wards(self._processes, lambda: membership.is_on_probation)
        self._sampler = Sampler(self._tasks)
        self._forkers = Forkers(self._processes, stay_warm=config.store_capacity >= STAY_WARM_STORE_BYTES)
        self._forkers.plain.expect_work(False)
        self._interpreters = Interpreters(config.id, folder.path / "libraries", self._processes, self._tasks)
        self._store = StoreService(
            folder.store, config.store_capacity, key, config.host, self._advertise, self._check_caller
        )
        self._workers = Workers(
            self._tasks,
            self._forkers,
            self._interpreters,
            self._wards,
            self._site_of,
            self._check_caller,
            self._report_lease_end,
        )
        self._store.shortages.on_refusal = lambda job, size: self._workers.tell_programs(
            NodeIsFull(config.id, size), job
        )
        self._store.link.on_busy = lambda rate: self._workers.tell_programs(LinkIsBusy(config.id, rate))
        self._memory = MemoryWatch(config, self._store.memory)
        self._workers.on_fork = self._checkup.note_start
        self._workers.on_start = self._memory.worker_started.set
        pool = ConnectionPool(key)
        self._checkpoints = CheckpointStore(
            folder.checkpoints,
            self._store.read_into,
            pool,
            lambda artifact: membership.notify(CopyLost(artifact)),
            lambda artifact: membership.notify(UnnotedCopies([artifact])),
        )
        self._checkpoints.on_checkpoint = self._store.note_checkpoint
        self._drivers = Drivers(
            self._tasks,
            config,
            folder,
            self._processes,
            self._interpreters,
            self._wards,
            pool,
            self._report_driver_end,
            membership.call,
        )
        self._drivers.on_done = self._drop_scratch
        self._cut_off = CutOffWatch(key, self._advertise, membership.reaches_most_controllers)
        self._cut_off.renew = self._wards.renew
        self._watching: asyncio.Task[None] | None = None
        self._usage = Usage(folder.path)
        self._profiler = Profiler(self._processes, self._workers, self._drivers)

        membership.obey(Assign, self._assign)
        membership.obey(
            NoteCommit, lambda order: self._checkpoints.note_commit(order.artifact, order.revision)
        )
        membership.obey(CopyArtifact, self._checkpoints.copy)
        membership.obey(PruneArtifacts, self._checkpoints.prune)
        membership.obey(DropCopies, lambda order: self._checkpoints.drop_unsound(order.artifacts))
        membership.obey(TakeStacks, lambda order: self._profiler.take_stacks(order, membership.notify))
        self._routes = Routes()
        self._routes.add(Profile, lambda _, request: self._profiler.profile(request))
        self._routes.add(
            Echo, lambda _, echo: pool.ask(echo.via, Echo(), ECHO_TIMEOUT_S) if echo.via else echo.padding
        )
        self._routes.add(GetTimeWithLeader, lambda *_: self._cut_off.time_with_leader_s)
        self._routes.add(GetAilments, lambda *_: self._checkup.ailments)
        self._routes.add(HoldArtifact, self._hold_artifact)
        self._routes.add(ReadPart, lambda _, request: self._checkpoints.read(request))
        self._routes.add(CheckArtifact, lambda _, request: self._checkpoints.check(request.artifact))
        self._routes.add(ListParts, lambda _, request: self._checkpoints.list_parts(request.artifact))
        self._store.add_routes(self._routes)
        self._workers.add_routes(self._routes)
        self._drivers.add_routes(self._routes)
        self._gate = Gate(key, config.host, config.port, self._advertise)
        self._info = NodeInfo(
            id=config.id,
            incarnation=0,
            address=self._gate.address,
            store_address=self._store.address,
            host=linux.machine_name(),
            slots=config.slots,
            store_capacity=config.store_capacity,
            cores=usable_cores(),
            zone=config.zone,
            is_stable=config.is_stable,
            worker_bytes=self._memory.worker_bytes,
        )

    async def run(self) -> None:
        """Serve until cancelled, and then leave no process or spill file."""
        server = serve(self._gate, self._routes)
        try:
            self._checkpoints.load()
            linux.return_free_memory()  # Imports leave megabytes of freed memory behind.
            self._tasks.spawn(self._checkpoints.scrub_forever())
            self._tasks.spawn(self._checkpoints.recheck_forever())
            waiting = self._store.unwritten, self._processes.blocked
            self._tasks.spawn(self._checkup.watch_disk(self._checkpoints.work_done, *waiting))
            self._tasks.spawn(self._report_unnoted_copies())
            self._tasks.spawn(self._memory.run(self._workers.processes))
            self._tasks.spawn(self._usage.run(self._workers.processes))
            await self._membership.keep()
        finally:
            server.close()  # It shows the leader that the node has ended, and was not just reset.
            await self._processes.kill_all()
            self._tasks.cancel()  # Only now, since they report the ends of those processes.
            self._store.close()
            self._folder.clear_scratch()

    async def drain(self) -> None:
        await self._membership.drain(self._config.id)

    def note_warning(self) -> None:
        self._drivers.note_warning()

    def registration(self) -> Register:
        self._last_assignment = (-1, -1)
        return Register(
            node=self._info,
            pid=os.getpid(),
            dir=str(self._folder.path),
            versions=self._versions,
            cluster=self._folder.allegiance.cluster,
            highest_term=self._folder.allegiance.highest_term,
            leases=self._workers.leases,
            drivers=self._drivers.callers,
            copies=self._checkpoints.copies,
            witness=self._folder.allegiance.witness,
            processor=Processor(linux.processor_kind(), linux.has_hyperthreads()),
            was_stopped=self._folder.was_stopped,
            term_id=self._folder.allegiance.term_id,
            reach=linux.signal_reach(),
            ailments=self._checkup.ailments,
        )

    def on_registered(self, request: Register, incarnation: int) -> None:
        if incarnation != request.node.incarnation:
            # Only what the old incarnation ran: the new one's first assignment may be here already.
            for lease in request.leases:
                self._workers.end(lease.id)
            for caller in request.drivers:
                self._drivers.end(caller)
            self._info = msgspec.structs.replace(self._info, incarnation=incarnation)

    def heartbeat(self) -> Heartbeat:
        store = self._store
        return Heartbeat(
            store.stored_bytes,
            store.spilled_bytes,
            store.shortages.by_job(),
            self._sampler.collect(),
            self._memory.spare_bytes,
            self._usage.free_disk_bytes,
            self._usage.worker_memory_bytes,
            self._checkup.ailments,
            self._checkpoints.copied_bytes,
        )

    def on_heartbeat_answered(self, heard: Heard) -> None:
        self._wards.lease_s, self._cut_off.heard = heard.ward_lease_s, heard
        leaders = {address.rpartition(":")[0] for address in self._config.controllers}  # Present or future.
        self._workers.guard_all(heard.has_other_hosts or len(leaders) > 1)
        if self._folder.witness(self._config.id, heard):
            self._tasks.spawn(self._folder.write_allegiance())
        if heard.wanted:
            self._sampler.start(heard.wanted, sum(lease.slots for lease in self._workers.leases))
        if self._attempts.forget_unannounced(time.monotonic()):
            self._drop_ended_jobs()

    def on_pulse(self, alive_at: float) -> None:
        """On any thread. A node that counts as alive must keep its workers too."""
        self._wards.renew(alive_at)
        self._cut_off.note_answer(alive_at)

    async def _end_work_if_cut_off(self) -> None:
        """Each end is reported as any kill is, in case no leader has started a successor."""
        while True:
            await self._cut_off.wait()
            for process in self._replaceable():
                log.warning("ending process %d, since this node is cut off", process.pid)
                process.kill()

    def _replaceable(self) -> list[Process]:
        """On a lone host, the leader itself ends the workers that it replaces."""
        workers = self._workers.processes().values() if self._wards.guards_all else ()
        return [*filter(None, map(self._drivers.process_of, self._drivers.callers)), *workers]

    def _report_lease_end(self, lease: str) -> None:
        ailments = self._checkup.ailments
        self._membership.notify(LeaseEnded(lease, ailments if ailments.workers else None))

    async def _report_driver_end(self, end: DriverEnded) -> None:
        # Whatever stops the node signals its programs too. One that then exits with 0 has not finished.
        if not self._stopping.is_set():
            await self._membership.call(end)

    async def _report_unnoted_copies(self) -> None:
        """A writer that died, or a holder that lost a race, leaves a copy unknown to the controller."""
        unnoted: set[Artifact] = set()
        async for _ in every(UNNOTED_COPY_S):
            before = unnoted
            unnoted = {copy.artifact for copy in self._checkpoints.copies if copy.revision is None}
            if (lingering := before & unnoted) or self._checkpoints.doubted:
                self._membership.notify(UnnotedCopies(list(lingering), self._checkpoints.doubted))

    def _assign(self, order: Assign) -> None:
        if (order.term, order.version) < self._last_assignment:
            return
        self._last_assignment = order.term, order.version
        self._attempts.announce(order.attempts)
        self._workers.assign(order.leases, order.abort_reasons)
        self._drivers.assign(order.drivers)
        if order.drivers or order.leases:
            self._watching = self._watching or self._tasks.spawn(self._end_work_if_cut_off())
        elif self._watching:
            self._watching.cancel()
            self._watching = None
        self._drop_ended_jobs()

    def _drop_ended_jobs(self) -> None:
        self._store.keep_only_jobs(jobs := self._attempts.jobs)
        self._drop_scratch()
        self._forkers.keep_only_jobs(jobs, self._interpreters.latest)
        self._interpreters.keep_only_jobs(jobs)

    def _drop_scratch(self) -> None:
        self._folder.keep_only_jobs({*self._attempts.jobs, *self._drivers.running})

    def _check_caller(self, caller: Caller) -> None:
        self._attempts.check(caller, time.monotonic())

    def _site_of(self, lease: Lease) -> WorkerSite:
        scratch = str(self._folder.scratch_of(lease.caller.job))
        return WorkerSite(
            self._info, lease, self._config.controllers, self._config.host, self._advertise, scratch
        )

    async def _hold_artifact(self, _: Connection, request: HoldArtifact) -> None:
        if request.caller:
            self._check_caller(request.caller)
        if self._checkup.disk == "does not answer":  # Or requests would pile up behind it.
            raise DiskError(f"the disk of node {self._config.id} does not answer")
        if request.first_unsaved and request.first_unsaved != request.artifact:
            await self._checkpoints.drop_unsaved(request.first_unsaved, request.artifact)
        await self._checkpoints.hold(request.artifact, request.parts, request.offer)
