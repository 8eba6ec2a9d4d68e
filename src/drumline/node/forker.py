"""The node's side of the warm parents: starts them when needed, and has them fork workers."""

import asyncio
import contextlib
import socket
import sys
from collections.abc import Collection

import msgspec

from drumline.node.environment import path_for, worker_environment
from drumline.node.processes import Process, Processes
from drumline.node.warm_parent import MAX_MESSAGE_BYTES, Fork, Forked, Preloading
from drumline.protocol.node_messages import WorkerInfo
from drumline.protocol.types import PLAIN, Preload, WorkerSite
from drumline.rpc.background import BackgroundTasks
from drumline.system import libc_shim, linux

IDLE_PARENT_S = 10.0
LOOK_S, STILL_LOOKS = 1.0, 30


class _Parent:
    def __init__(self, processes: Processes, preload: Preload, loads_ahead: bool) -> None:
        self.sock, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.sock.setblocking(False)
        self._is_preloading = False
        with theirs:
            command = [
                preload.python or sys.executable,
                "-P",
                "-m",
                "drumline.node.warm_parent",
                str(theirs.fileno()),
            ]
            command += ["ahead" if loads_ahead else "on-demand", *preload.libraries]
            environment = libc_shim.added_to(worker_environment(preload.threads) | path_for(preload.python))
            self.process = processes.start(command, env=environment, pass_fds=[theirs.fileno()])

    def reap(self, pid: int) -> None:
        with contextlib.suppress(OSError):  # If it has ended, its workers have passed to the node.
            self.sock.send(msgspec.msgpack.encode(pid))

    async def fork(self, order: Fork, outputs: list[int]) -> WorkerInfo:
        socket.send_fds(self.sock, [msgspec.msgpack.encode(order)], outputs)
        while answer := await self._answer():
            match msgspec.msgpack.decode(answer, type=Preloading | Forked):
                case Preloading(is_over):
                    self._is_preloading = not is_over
                case Forked(str(problem)):
                    raise OSError(problem)
                case Forked(WorkerInfo() as worker):
                    return worker
        raise ConnectionError

    async def _answer(self) -> bytes:
        """Only a job's libraries may sleep for long, as they do for a compiler, a lock or a download."""
        with BackgroundTasks() as tasks:
            receiving = asyncio.get_running_loop().sock_recv(self.sock, MAX_MESSAGE_BYTES)
            answer, looks, before = tasks.spawn(receiving, is_awaited=True), 0, None
            while not (await asyncio.wait([answer], timeout=LOOK_S))[0]:
                now = None if self._is_preloading else linux.times_scheduled(self.process.pid)
                looks, before = looks + 1 if now is not None and now == before else 0, now
                if looks >= STILL_LOOKS:
                    raise TimeoutError(f"the process that forks them has hung for {looks * LOOK_S:g} s")
            return answer.result()


class Forker:
    """Owns one warm parent. Unless `stay_warm`, it ends the parent when idle, to save memory."""

    def __init__(self, processes: Processes, stay_warm: bool, preload: Preload = PLAIN) -> None:
        self._processes, self._preload = processes, preload
        self._stay_warm = stay_warm
        self._parent: _Parent | None = None
        self._turn = asyncio.Lock()
        self._idle_timer: asyncio.TimerHandle | None = None

    def expect_work(self, expected: bool) -> None:
        if expected and self._idle_timer:
            self._idle_timer.cancel()
            self._idle_timer = None
        if expected or self._stay_warm:
            with contextlib.suppress(OSError):  # `fork` tries again, and reports the failure to its caller.
                self._running_parent()
        elif self._parent and not self._idle_timer:
            self._idle_timer = asyncio.get_running_loop().call_later(IDLE_PARENT_S, self._on_idle)

    async def fork(self, order: Fork, outputs: list[int]) -> tuple[WorkerInfo, Process]:
        """Raises `OSError` if no worker can be started."""
        async with self._turn:
            for _ in range(2):  # The parent may have been killed just now.
                parent = self._running_parent()
                try:
                    info = await parent.fork(order, outputs)
                    break
                except ConnectionError:
                    self._retire_parent()
                except TimeoutError:
                    self._retire_parent()
                    raise
            else:
                raise OSError("the process that forks them keeps ending; see the node's log")
            process = self._processes.watch(info.pid)
            process.forbid_exec()
            process.ended.add_done_callback(lambda _: parent.reap(info.pid))
            return info, process

    def _running_parent(self) -> _Parent:
        if self._parent is None or self._parent.process.ended.done():
            loads_ahead = self._stay_warm or self._preload != PLAIN
            self._parent = _Parent(self._processes, self._preload, loads_ahead)
        return self._parent

    def _on_idle(self) -> None:
        self._idle_timer = None
        if self._turn.locked():  # A fork that lost its parent would start another, which nothing would end.
            self.expect_work(False)
        else:
            self._retire_parent()

    def _retire_parent(self) -> None:
        if self._parent:
            self._parent.process.kill()
        self._parent = None


class Forkers:
    """The plain forker, and one for each other `Preload` that a running job has asked for."""

    def __init__(self, processes: Processes, stay_warm: bool) -> None:
        self.plain = Forker(processes, stay_warm)
        self._processes, self._stay_warm = processes, stay_warm
        self._heavy: dict[Preload, tuple[Forker, set[str]]] = {}  # Each with the jobs that use it.

    def warm_up(self, job: str, preload: Preload) -> None:
        if self._stay_warm:
            self._for_preload(job, preload)

    async def fork(
        self, site: WorkerSite, preload: Preload, outputs: list[int]
    ) -> tuple[WorkerInfo, Process]:
        """Drumline's own modules disturb no worker, so they need no parent of their own."""
        own = [name for name in preload.libraries if name.startswith("drumline.")]
        others = tuple(name for name in preload.libraries if name not in own)
        forker = self._for_preload(site.lease.caller.job, Preload(others, preload.threads, preload.python))
        return await forker.fork(Fork(site, own), outputs)

    def _for_preload(self, job: str, preload: Preload) -> Forker:
        if preload == PLAIN:
            return self.plain
        forker, jobs = self._heavy.setdefault(preload, (Forker(self._processes, False, preload), set()))
        jobs.add(job)
        forker.expect_work(True)
        return forker

    def keep_only_jobs(self, running: Collection[str], warm_pythons: Collection[str] = ()) -> None:
        kept = [Preload(python=python) for python in warm_pythons if self._stay_warm]
        for preload, (forker, jobs) in self._heavy.items():
            jobs.intersection_update(running)
            if not jobs and preload not in kept:
                forker.expect_work(False)
