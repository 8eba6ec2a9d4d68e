"""Runs one worker for each lease that a program uses, and tells the program and controller of its end."""

import asyncio
import contextlib
import os
import socket
import sys
import time
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Literal

from msgspec.structs import replace

from drumline.errors import InputError, WorkerCrashedError
from drumline.node.forker import Forkers
from drumline.node.interpreters import Interpreters
from drumline.node.leases import LeaseTable
from drumline.node.output import OutputPipe
from drumline.node.processes import Exit, Process
from drumline.node.wards import Wards
from drumline.protocol.libraries import UseLibraries
from drumline.protocol.node_messages import (
    RESET_EXIT_CODE,
    SignalWorker,
    StartWorker,
    StopWorker,
    WarmUp,
    WorkerEnded,
    WorkerInfo,
    WorkerOutput,
)
from drumline.protocol.types import PLAIN, Caller, Lease, Preload, WorkerSite
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection, Routes
from drumline.rpc.frames import FencedError, Request

LEASE_ARRIVAL_S, LEASE_CHECK_S = 3.0, 0.25
MAX_UNSENT_OUTPUT_BYTES = 2**20
RECENT_OUTPUT_BYTES = 2**18
LAST_OUTPUT_KEPT_S = 10.0  # For a program whose connection was reset as the worker ended.

Stream = Literal["stdout", "stderr"]
STREAMS: tuple[Stream, ...] = ("stdout", "stderr")


class _WorkerProcess:
    def __init__(self, lease: Lease, listener: Connection, request: StartWorker) -> None:
        self.lease, self.request = lease, request
        self.listener = listener
        self.started: asyncio.Future[WorkerInfo] = asyncio.get_running_loop().create_future()
        self.process: Process | None = None
        self.abort_reason: str | None = None
        self.is_guarded = False
        self._recent: deque[tuple[WorkerOutput, int]] = deque()  # Each with its size.
        self._recent_bytes = self._lines_sent = 0

    def report_to(self, listener: Connection) -> None:
        if listener is not self.listener and not listener.closed:
            self.listener = listener
            for output, _ in self._recent:
                listener.notify(output)

    def report_end(self, outcome: Exit) -> None:
        if outcome.cause == "lease ended" and self.abort_reason:
            self.listener.notify(WorkerEnded(self.lease.id, "aborted", self.abort_reason))
        elif outcome.code == RESET_EXIT_CODE and self.lease.kind == "gang" and not self.lease.in_group:
            self.listener.notify(WorkerEnded(self.lease.id, "reset", "its connection was lost"))
        else:
            self.listener.notify(
                WorkerEnded(self.lease.id, outcome.cause, outcome.describe(), outcome.overuse)
            )

    def open_output(self, stream: Stream, cleanup: contextlib.ExitStack) -> int:
        """Return the end that the worker writes."""
        ours, theirs = os.pipe()
        pipe = OutputPipe(ours, partial(self._emit, stream), self._congested, partial(self._glimpse, stream))
        cleanup.callback(pipe.close)
        return theirs

    def _glimpse(self, stream: Stream, unfinished: str) -> None:
        self.listener.notify(WorkerOutput(self.lease.id, stream, [], 0, unfinished))

    def _emit(self, stream: Stream, lines: list[str]) -> None:
        output = WorkerOutput(self.lease.id, stream, lines, self._lines_sent)
        self.listener.notify(output)
        self._lines_sent += len(lines)
        self._recent.append((output, size := sum(map(sys.getsizeof, [output, lines, *lines]))))
        self._recent_bytes += size
        while self._recent_bytes > RECENT_OUTPUT_BYTES and len(self._recent) > 1:
            self._recent_bytes -= self._recent.popleft()[1]

    def _congested(self) -> bool:
        return not self.listener.closed and self.listener.unsent_bytes > MAX_UNSENT_OUTPUT_BYTES


class Workers:
    """Owns the node's leases and their processes. A lease is reported ended only once its process is gone."""

    def __init__(
        self,
        tasks: BackgroundTasks,
        forkers: Forkers,
        interpreters: Interpreters,
        wards: Wards,
        site_of: Callable[[Lease], WorkerSite],
        check_caller: Callable[[Caller], None],
        report_ended: Callable[[str], None],
    ) -> None:
        self._tasks, self._forkers, self._wards, self._site_of = tasks, forkers, wards, site_of
        self._check_caller, self._report_ended = check_caller, report_ended
        self._interpreters = interpreters
        self._table = LeaseTable()
        self._running: dict[str, _WorkerProcess] = {}
        self._ended: dict[str, _WorkerProcess] = {}
        self._programs: dict[Connection, str] = {}  # The job of each session that has had a worker here.
        self._assigned = asyncio.Event()
        self._expiry_timer: asyncio.TimerHandle | None = None
        self.on_start: Callable[[], None] = lambda: None
        self.on_fork: Callable[[str | None], None] = lambda problem: None

    @property
    def leases(self) -> list[Lease]:
        return list(self._table.held.values())

    def processes(self) -> dict[Lease, Process]:
        """The oldest first."""
        started = ((each.lease, each.process) for each in self._running.values())
        return {lease: process for lease, process in started if process and not process.ended.done()}

    def add_routes(self, routes: Routes) -> None:
        routes.add(StartWorker, self._start)
        routes.add(WarmUp, self._warm_up)
        routes.add(UseLibraries, lambda peer, use: self._warm_up(peer, WarmUp(use.caller, PLAIN, use)))
        routes.add(StopWorker, self._stop)
        routes.add(SignalWorker, self._signal)

    def assign(self, leases: Iterable[Lease], abort_reasons: Mapping[str, str]) -> None:
        for lease_id in abort_reasons.keys() & self._running.keys():
            self._running[lease_id].abort_reason = abort_reasons[lease_id]
        withdrawn, already_ended = self._table.assign(leases, time.monotonic())
        for lease_id in withdrawn + already_ended:
            self._vacate(lease_id)
        self._assigned.set()
        self._forkers.plain.expect_work(bool(self._table.held))
        self._expire_unused()

    def tell_programs(self, notice: Request[None], only_job: str | None = None) -> None:
        for connection, job in self._programs.items():
            if only_job in (None, job):
                connection.notify(notice)

    def guard_all(self, is_wanted: bool) -> None:
        """Not on a lone host: nothing is replaced while that stands still, so its actors keep their state."""
        if is_wanted and not self._wards.guards_all:
            for worker in self._running.values():
                self._tasks.spawn(self._guard_late(worker))
        self._wards.guards_all = is_wanted
        self._wards.is_told.set()

    async def _guard(self, worker: _WorkerProcess, *link: socket.socket) -> None:
        if (process := worker.process) and not worker.is_guarded:
            worker.is_guarded = True
            with contextlib.ExitStack() as on_failure:
                on_failure.callback(process.kill)
                await self._wards.prepare()
                if not process.ended.done():
                    self._wards.guard(process, *link)
                on_failure.pop_all()

    async def _guard_late(self, worker: _WorkerProcess) -> None:
        with contextlib.suppress(OSError):  # It has been killed, which is reported as any end is.
            await self._guard(worker)

    def end(self, lease_id: str) -> None:
        self._table.end(lease_id)
        self._vacate(lease_id)
        self._forkers.plain.expect_work(bool(self._table.held))

    def _vacate(self, lease_id: str) -> None:
        """The controller hears of the end only once the process is gone, and its slots are really free."""
        if (worker := self._running.get(lease_id)) is None:
            self._report_ended(lease_id)
        elif worker.process:  # A member's successor starts on this node's answer.
            (worker.process.kill_with_descendants if worker.lease.kind == "gang" else worker.process.kill)()

    def _expire_unused(self) -> None:
        now = time.monotonic()
        for lease_id in self._table.expired(now):
            self.end(lease_id)
        if self._expiry_timer:
            self._expiry_timer.cancel()
        if (expiry := self._table.next_expiry()) is not None:
            self._expiry_timer = asyncio.get_running_loop().call_later(expiry - now, self._expire_unused)

    def _lease_of(self, caller: Caller, lease_id: str) -> Lease | None:
        self._check_caller(caller)
        lease = self._table.held.get(lease_id)
        if lease and lease.caller != caller:
            raise FencedError(f"lease {lease_id} belongs to another job or attempt")
        return lease

    async def _start(self, connection: Connection, request: StartWorker) -> WorkerInfo:
        # The controller tells the node and the program at once, and the program may be the quicker.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LEASE_ARRIVAL_S):
                while not (
                    self._lease_of(request.caller, request.lease) or self._table.has_ended(request.lease)
                ):
                    self._assigned.clear()
                    await self._assigned.wait()
        if not (lease := self._lease_of(request.caller, request.lease)) or lease.id in self._table.retired:
            worker = self._running.get(request.lease) or self._ended.get(request.lease)
            if worker and worker.lease.caller == request.caller:
                worker.report_to(connection)
            raise FencedError(f"lease {request.lease} has ended, or never reached its node")
        if connection not in self._programs:
            self._programs[connection] = lease.caller.job
            connection.on_close(partial(self._programs.pop, connection))
        if lease.id not in self._running:
            self._table.use(lease.id)
            self._running[lease.id] = _WorkerProcess(lease, connection, request)
            self._tasks.spawn(self._run(self._running[lease.id]))
        worker = self._running[lease.id]
        worker.report_to(connection)
        return await worker.started

    async def _warm_up(self, _: Connection, request: WarmUp) -> None:
        self._check_caller(request.caller)
        self._forkers.warm_up(request.caller.job, await self._preload_for(request))

    async def _preload_for(self, request: StartWorker | WarmUp) -> Preload:
        return replace(request.preload, python=await self._interpreters.python_for(request.libraries))

    def _stop(self, _: Connection, request: StopWorker) -> None:
        lease = self._lease_of(request.caller, request.lease)
        if lease and request.retires and lease.id in self._running:
            self._table.retire(lease)
            self._vacate(lease.id)
        elif request.lease not in self._table.retired:
            self.end(request.lease)

    def _signal(self, _: Connection, request: SignalWorker) -> None:
        self._lease_of(request.caller, request.lease)
        if (worker := self._running.get(request.lease)) and worker.process:
            worker.process.signal(request.signal)

    async def _run(self, worker: _WorkerProcess) -> None:
        try:
            worker.report_end(await self._run_process(worker))
        except (OSError, InputError) as error:
            message = f"node {worker.lease.node} could not start a worker: {error}"
            worker.started.set_exception(WorkerCrashedError(message))
        self._ended[worker.lease.id] = self._running.pop(worker.lease.id)
        asyncio.get_running_loop().call_later(LAST_OUTPUT_KEPT_S, self._ended.pop, worker.lease.id, None)
        if worker.lease.id not in self._table.retired:
            self.end(worker.lease.id)

    async def _preload_unless_ended(self, worker: _WorkerProcess) -> Preload:
        """A build can take minutes, for which a lease that has ended must not keep its slots."""
        with BackgroundTasks() as tasks:
            building = tasks.spawn(self._preload_for(worker.request), is_awaited=True)
            while not (await asyncio.wait([building], timeout=LEASE_CHECK_S))[0]:
                if worker.lease.id not in self._table.held:
                    raise OSError("its lease ended while the job's libraries were being built")
            return building.result()

    async def _fork(self, site: WorkerSite, preload: Preload, files: list[int]) -> tuple[WorkerInfo, Process]:
        try:
            forked = await self._forkers.fork(site, preload, files)
        except OSError as error:
            if not preload.python:  # A job's own libraries are not held against the node.
                self.on_fork(f"its workers do not start: {error}")
            raise
        self.on_fork(None)
        return forked

    async def _run_process(self, worker: _WorkerProcess) -> Exit:
        preload = (
            await self._preload_unless_ended(worker) if worker.request.libraries else worker.request.preload
        )
        await self._wards.is_told.wait()
        with contextlib.ExitStack() as cleanup:
            with contextlib.ExitStack() as handed:
                files, link = [], self._wards.open_link(handed)
                for stream in STREAMS:
                    files.append(worker.open_output(stream, cleanup))
                    handed.callback(os.close, files[-1])
                files += [end.fileno() for end in link[1:]]
                site = self._site_of(worker.lease)
                info, worker.process = await self._fork(site, preload, files)
                if link or self._wards.guards_all or (site.lease.kind == "gang" and not site.lease.in_group):
                    await self._guard(worker, *link[:1])
            worker.started.set_result(info)
            self.on_start()
            if worker.lease.id not in self._table.held:
                worker.process.kill()
            return await worker.process.ended
