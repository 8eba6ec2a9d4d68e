"""A program's session: the parts of the runtime, put together for one job."""

import asyncio
import contextlib
import os
import secrets
import sys
import threading
from collections.abc import Coroutine, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol.control_messages import CloseJob, Lend, ListNodes, OpenJob
from drumline.protocol.libraries import UseLibraries
from drumline.protocol.status_messages import Progress, ReportProgress
from drumline.protocol.timeline import Kind
from drumline.protocol.types import Caller, Libraries
from drumline.protocol.versions import installed_versions
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Server, serve
from drumline.rpc.retry import every
from drumline.runtime.code.modules import ModuleLibrary
from drumline.runtime.context import WorkerContext
from drumline.runtime.failures import UnseenExit, fatal_error, in_one_line, user_traceback
from drumline.runtime.leases.leases import LeasePools
from drumline.runtime.leases.loans import Loans
from drumline.runtime.leases.worker_links import WorkerLinks
from drumline.runtime.messages import FindModule
from drumline.runtime.nodes.drains import Drains
from drumline.runtime.nodes.health import NodeHealth
from drumline.runtime.nodes.links import NodeLinks
from drumline.runtime.nodes.shunning import Shunning
from drumline.runtime.nodes.slow_links import SlowLinks
from drumline.runtime.session.cluster_link import ClusterLink
from drumline.runtime.session.collector import ObjectCollector
from drumline.runtime.session.display import ProgressDisplay
from drumline.runtime.session.local_store import LocalStore
from drumline.runtime.session.own_libraries import build_on_nodes
from drumline.runtime.session.sampler import Sampler, blocked_call
from drumline.runtime.session.session_calls import CallInSession, answer_call
from drumline.runtime.tasks.client import Client, worker_client
from drumline.runtime.tasks.manager import Requester, TaskManager
from drumline.runtime.tasks.messages import ModulesReloaded, WorkerWaiting

T = TypeVar("T")

CLOSE_TIMEOUT_S = 3.0
REPORT_INTERVAL_S = 0.25

on_loop = threading.local()  # On a session's own thread, `on_loop.session` is that session.


class Session(ClusterLink):
    """Owns a job's workers, leases and objects, and ends them all when it closes.

    A driver's session also has the job's task manager. A worker opens one only to run queries or gangs.
    """

    address: str
    client: Client

    def __init__(
        self,
        addresses: Sequence[str],
        key: bytes,
        caller: Caller | None = None,
        worker: WorkerContext | None = None,
        has_own_libraries: bool = False,
    ) -> None:
        """Open a job, or with `caller` join one: as its submitted driver, or as one of its workers."""
        versions = {} if worker else installed_versions(sys.modules)
        if has_own_libraries:  # Each node compares those, whatever it has itself.
            versions = {"drumline": versions["drumline"]}
        job = caller or OpenJob(secrets.token_hex(16), _program_name(), versions)
        super().__init__(key, job, worker is None, versions)
        self.sampler = Sampler(sys.argv[0] if sys.argv and not worker else "")
        self.progress = Progress(measured=None if worker else self.sampler.measured)
        self.before_report = [self.sampler.sample]  # These bring `progress` up to date.
        self.dir: Path | None = None  # A private cluster's folder.
        self.keeps_runs = False  # That folder outlasts the program, if it has named runs.
        self.is_shared = worker is not None  # If so, a `with` block did not open it, and leaves it open.
        self._blocks_that_close: list[bool] = []
        self.at_close = contextlib.ExitStack()
        self.modules: ModuleLibrary | None = None  # Only the program's own session has one.
        self.manager: TaskManager | None = None  # Likewise.
        self._worker, self._owns_job = worker, caller is None
        self._waits: list[str] = []
        self._server: Server | None = None
        self._display = None if worker else ProgressDisplay(self.progress)
        self._loans = Loans(lambda leases, lent: self.tell_leader(Lend(self.caller, leases, lent)))
        self.on_new_leader.append(self._loans.tell_again)
        self.health, self.collector = NodeHealth(), ObjectCollector(self)
        self.node_links = NodeLinks(self, self.health)
        self.drains = Drains(self)
        self.shunning = Shunning(self, self.health, self.drains)
        self.slow_links = SlowLinks(self, self.health)
        self._local_store = LocalStore(self, self.health, self.node_links, self.drains)
        self.workers = WorkerLinks(self, self.node_links, self._loans, self.print)
        self.lease_pools = LeasePools(self, self.health, self.shunning, self.workers)
        if worker:
            self.client = worker_client()
        try:
            self.thread.run(self._open(addresses))
        except BaseException as error:
            self.close(error)
            raise

    def __enter__(self) -> Self:
        self._blocks_that_close.append(not self.is_shared)
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if self._blocks_that_close.pop():
            self.close(error)

    def __repr__(self) -> str:
        return f"<drumline session of job {self.caller.job}, {len(self.nodes)} nodes>"

    def close(self, error: BaseException | None = None) -> None:
        """End the job, with its workers and objects, and a private cluster too. An error is why it ends."""
        if self.closed:
            return
        self.closed = True
        with self.at_close:
            self.thread.run(self._close(error), despite_failure=True)
            self.thread.stop()

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        """Wait for a coroutine, from a user's thread. Raises if the job is ended from outside."""
        if not self._worker:
            with self.sampler.blocking():
                return self.thread.run(work)
        # The work may need the very slots that this worker holds.
        leases, wait = [self._worker.lease.id], f"thread {threading.get_ident()}"
        self.lend(leases, wait, True)
        try:
            return self.thread.run(work)
        finally:
            self.lend(leases, wait, False)

    def use_libraries(self, libraries: Libraries) -> None:
        """Call it before any work. If no node can build them, it closes the session and raises."""
        use = self.workers.libraries = UseLibraries(self.caller, libraries, installed_versions(sys.modules))
        try:
            with self.waiting_for("the nodes to build its libraries"):
                self.run(build_on_nodes(self, use))
        except BaseException as error:
            self.close(error)
            raise

    def lend(self, leases: list[str], wait: str, is_waiting: bool) -> None:
        """Begin or end a wait of these leases' workers, during which batch work may use their slots."""
        if self._worker:
            self.client.post(WorkerWaiting(leases, wait, is_waiting))
        else:
            self._loans.mark(leases, wait, is_waiting)

    @contextlib.contextmanager
    def waiting_for(self, what: str, kind: Kind = "set-up") -> Iterator[None]:
        """Meanwhile, `status` and the progress display say so, and the job's timeline counts it as `kind`."""
        counted = call.waits if (call := blocked_call.get()) else []
        counted.append((kind, what))
        self._waits.append(what)
        self.progress.waiting_for = what
        try:
            yield
        finally:
            counted.remove((kind, what))
            self._waits.remove(what)
            self.progress.waiting_for = self._waits[-1] if self._waits else None

    def print(self, stream: Literal["stdout", "stderr"], text: str) -> None:
        if self._display:
            self._display.print(stream, text)
        else:
            print(text, file=getattr(sys, stream), flush=True)

    async def _open(self, addresses: Sequence[str]) -> None:
        on_loop.session = self
        self.routes.add(CallInSession, partial(answer_call, self))
        if worker := self._worker:
            await self._attach(addresses)
            gate = Gate(self.key, worker.host, advertise=worker.advertise)
        else:
            manager = self.manager = TaskManager(
                self.lease_pools, self.collector, self._loans, self._local_store, self.drains
            )
            self.shunning.on_full.append(partial(manager.keeper.copies.drop_on, self.collector))
            self.at_close.callback(manager.keeper.close)
            gate = Gate(self.key, host := await self._attach(addresses))
            self._local_store.host = host
            manager.absent.add(await self.leader.call(ListNodes(with_absent=True)))
            requester = Requester(lambda answer: self.client.on_answer(answer))
            deliver = partial(manager.take_orders, requester)
            self.client = Client(
                gate.address, self.caller.job, self.thread, 1, deliver, self._local_store, manager.references
            )
            library = self.modules = ModuleLibrary(lambda: self.client.post(ModulesReloaded()))
            self.workers.environment = library.environment(gate.address)
            self.routes.add(FindModule, lambda _, request: library.serve(request))
            self.at_close.enter_context(library.watching_reloads())
            self.spawn(self._report_progress())
        self._server, self.address = serve(gate, self.routes), gate.address

    async def _report_progress(self) -> None:
        assert self._display and self.manager
        async for _ in every(REPORT_INTERVAL_S):
            for update in self.before_report:
                update()
            self.progress.slow_calls = self.manager.slow_calls()
            self.tell_leader(ReportProgress(self.caller, self.progress), unless_busy=True)
            self._display.refresh()

    async def _close(self, error: BaseException | None) -> None:
        ended_outside = self.thread.failure is not None
        self.thread.fail(ClusterUnavailableError("the connection to the cluster was closed"))
        for pool in list(self.lease_pools.open.values()):
            pool.close()
        await self.workers.close()
        self.node_links.close()
        if isinstance(self._job, Caller) and not self._worker and not ended_outside:
            self.sampler.sample()
            self.progress.slow_calls = []
            self.leader.notify(ReportProgress(self._job, self.progress))
            # A submitted job ends by its driver's exit code, and sends only an error that it dies of.
            if self._owns_job or (error and error is fatal_error()):
                with contextlib.suppress(Error, TimeoutError):
                    await asyncio.wait_for(self.leader.call(_farewell(self._job, error)), CLOSE_TIMEOUT_S)
        self.leader.close()
        self.pool.close()
        self._local_store.close()
        if self._server:
            self._server.close()
        if self._display:
            self._display.close()


def _farewell(caller: Caller, error: BaseException | None) -> CloseJob:
    if isinstance(error, UnseenExit):
        return CloseJob(
            caller, "ended", "its program called sys.exit, with a code that only its caller knows"
        )
    if error is None or (isinstance(error, SystemExit) and not error.code):
        return CloseJob(caller, "finished")
    if isinstance(error, KeyboardInterrupt):
        return CloseJob(caller, "cancelled", in_one_line(error))
    return CloseJob(caller, "failed", in_one_line(error), user_traceback(error))


def _program_name() -> str:
    return os.path.basename(sys.argv[0]) if sys.argv and sys.argv[0] else "python"
