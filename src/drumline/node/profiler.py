"""Runs py-spy on this node's workers and programs. It only reads their memory, and never pauses them."""

import asyncio
import contextlib
import os
import shutil
import sys
from collections.abc import Callable

from drumline.errors import Error
from drumline.node.processes import Process, Processes
from drumline.node.programs.drivers import Drivers
from drumline.node.workers import Workers
from drumline.protocol.insight_messages import PROFILER_WAIT_S, NoteStacks, Profile, TakeStacks
from drumline.protocol.types import Caller
from drumline.system import linux

DUMP_TRIES = 5  # A stack may change while it is read.
NOTED_CHARACTERS = 6000


class Profiler:
    def __init__(self, processes: Processes, workers: Workers, drivers: Drivers) -> None:
        self._processes, self._workers, self._drivers = processes, workers, drivers

    async def profile(self, request: Profile) -> str:
        if isinstance(wanted := request.process, Caller):
            if not (process := self._drivers.process_of(wanted)):
                raise Error(f"the program of job {wanted.job} is not running just now")
        elif not (process := next((p for p in self._workers.processes().values() if p.pid == wanted), None)):
            raise Error(f"that node has no worker with the pid {wanted}: `drumline status` lists them")
        return await (
            self._flame_graph(process, request.seconds) if request.seconds else self._stacks(process)
        )

    async def take_stacks(self, order: TakeStacks, send: Callable[[NoteStacks], None]) -> None:
        workers = {lease.id: process for lease, process in self._workers.processes().items()}
        if process := workers.get(order.lease) if order.lease else self._drivers.process_of(order.caller):
            try:
                stacks = await self._stacks(process)
            except (Error, OSError) as error:
                stacks = str(error)
            send(NoteStacks(order.caller, order.title, stacks[:NOTED_CHARACTERS]))

    async def _stacks(self, process: Process) -> str:
        for _ in range(DUMP_TRIES - 1):
            with contextlib.suppress(Error):
                return _threads_in(await self._run(process, "dump"))
        return _threads_in(await self._run(process, "dump"))

    async def _flame_graph(self, process: Process, seconds: int) -> str:
        with open(fd := linux.memfd_create("flame graph"), encoding="utf-8", errors="replace") as graph:
            options = "--idle", "--threads", f"--duration={seconds}", f"--output=/proc/self/fd/{fd}"
            await self._run(process, "record", *options, seconds=seconds, files=(fd,))
            return graph.read()

    async def _run(self, process: Process, *words: str, seconds: int = 0, files: tuple[int, ...] = ()) -> str:
        if not (
            tool := shutil.which("py-spy", path=os.path.dirname(sys.executable)) or shutil.which("py-spy")
        ):
            raise Error("py-spy is not installed on that node")
        with open(linux.memfd_create("py-spy"), encoding="utf-8", errors="replace") as output:
            command = [tool, *words, "--nonblocking", f"--pid={process.pid}"]
            spy = self._processes.start(command, stdout=output, stderr=output, pass_fds=files, env={})
            await asyncio.wait([spy.ended], timeout=seconds + PROFILER_WAIT_S)
            if not spy.ended.done():
                spy.kill()
                raise Error("py-spy did not end in time")
            output.seek(0)
            if spy.ended.result().code:
                raise Error(f"py-spy could not read process {process.pid}: {output.read().strip()}")
            return output.read()


def _threads_in(dump: str) -> str:
    """The main thread comes first, since it runs the user's code."""
    threads = sorted(
        dump.split("\nThread ")[1:], key=lambda each: "MainThread" not in each.partition("\n")[0]
    )
    return "\n".join(f"Thread {each.rstrip()}" for each in threads)
