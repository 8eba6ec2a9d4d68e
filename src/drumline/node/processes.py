"""Watches the node's processes: their ends, their stops, and whatever they leave running."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from typing import Any, NamedTuple

from drumline.protocol.node_messages import EndCause, Overuse
from drumline.system import linux

STOP_CHECK_INTERVAL_S = 0.25
STOP_CHECKS_BEFORE_KILL = 3
# `Popen` returns only after the child's `chdir` and `exec`, so those that may hang are left to this.
_DETOUR = """
import os, sys
with open("/proc/self/environ", "rb") as given:  # Python has added to its own.
    variables = dict(each.split(b"=", 1) for each in given.read().split(b"\\0") if each.find(b"=") > 0)
try:
    os.chdir(path := sys.argv[1]) if sys.argv[1] else None
    os.execvpe(path := sys.argv[2], sys.argv[2:], variables)
except OSError as error:
    sys.exit(str(OSError(error.errno, error.strerror, path)))
"""


class Exit(NamedTuple):
    cause: EndCause
    code: int  # Negative for a signal.
    overuse: Overuse | None = None
    is_replaced: bool = False

    def describe(self) -> str:
        if self.is_replaced:
            return "its process replaced itself with another program (`exec`). Use `subprocess.run` instead"
        if self.cause == "lease ended":
            return "its lease ended"
        if self.cause == "stopped":
            return "its process was stopped by a signal, so its node killed it"
        if self.cause == "memory":
            return str(self.overuse or "its process was killed because the machine ran out of memory")
        if self.code < 0:
            return f"its process was ended by signal {-self.code} ({signal.strsignal(-self.code)})"
        return f"its process exited with code {self.code}"


class Process:
    """A descendant. It is not reaped before `ended` is set, so its pid cannot be reused until then."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.ended: asyncio.Future[Exit] = asyncio.get_running_loop().create_future()
        self._cause: EndCause | None = None
        self._overuse: Overuse | None = None
        self._checks_found_stopped = 0
        self._must_stay_a_fork = self._is_replaced = False
        self._oom_kills_before = linux.oom_kills()

    @property
    def is_killed(self) -> bool:
        return self._cause is not None

    def signal(self, number: int) -> None:
        if not self.ended.done():
            os.kill(self.pid, number)

    def kill(self, cause: EndCause = "lease ended") -> None:
        self._cause = self._cause or cause
        self.signal(signal.SIGKILL)

    def kill_with_descendants(self) -> None:
        """They would otherwise run on until it has freed its memory."""
        descendants = [] if self.ended.done() else linux.descendants([self.pid])
        self.kill()
        for pid in descendants:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)

    def kill_for(self, overuse: Overuse) -> None:
        self._overuse = overuse
        self.kill("memory")

    def forbid_exec(self) -> None:
        """It closes a worker's connections, which only the node can tell from a reset."""
        self._must_stay_a_fork = linux.stat_of(self.pid).is_fork

    def check(self) -> None:
        stat = linux.stat_of(self.pid)
        if self._must_stay_a_fork and not stat.is_fork and not stat.ended:
            self._is_replaced = True
            self.kill("exited")
        # Checks are counted, not timed: while the whole node is paused there are none.
        self._checks_found_stopped = self._checks_found_stopped + 1 if stat.state == "T" else 0
        if self._checks_found_stopped >= STOP_CHECKS_BEFORE_KILL:
            self.kill("stopped")

    def note_end(self) -> None:
        code = os.waitstatus_to_exitcode(linux.stat_of(self.pid).wait_status)
        cause: EndCause = "exited"
        if code == -signal.SIGKILL:
            cause = self._cause or ("memory" if linux.oom_kills() > self._oom_kills_before else "exited")
        overuse = self._overuse if cause == "memory" else None
        self.ended.set_result(Exit(cause, code, overuse, self._is_replaced))


class Processes:
    """Workers and drivers adopt their own orphans, so a child that the node does not know is a leftover."""

    def __init__(self) -> None:
        linux.adopt_orphans()
        self._loop = asyncio.get_running_loop()
        self._watched: dict[int, Process] = {}
        self._next_check: asyncio.TimerHandle | None = None

    def start(self, command: list[str], cwd: str | os.PathLike[str] = "", **options: Any) -> Process:
        """It waits for no folder and no program but the node's own Python."""
        if cwd or command[0] != sys.executable:
            command = [sys.executable, "-I", "-S", "-c", _DETOUR, os.fspath(cwd), *command]
        child = subprocess.Popen(command, stdin=subprocess.DEVNULL, **options)
        child.returncode = 0  # Keeps `subprocess` from reaping it behind our back.
        return self.watch(child.pid)

    def watch(self, pid: int) -> Process:
        if pid in self._watched:
            return self._watched[pid]
        pidfd = linux.pidfd_open(pid)
        self._watched[pid] = process = Process(pid)
        self._loop.add_reader(pidfd, self._on_end, process, pidfd)
        self._next_check = self._next_check or self._loop.call_later(STOP_CHECK_INTERVAL_S, self._check)
        return process

    def blocked(self) -> set[int]:
        """Those that wait for a device, descendants too. No work waits in one that has been killed."""
        killed, found = {pid for pid, process in self._watched.items() if process.is_killed}, set()
        for pid in {*self._watched, *linux.descendants(self._watched.keys() - killed)} - killed:
            with contextlib.suppress(OSError):  # It has ended.
                if linux.stat_of(pid).state == "D":
                    found.add(pid)
        return found

    async def kill_all(self) -> None:
        while self._watched:
            for process in self._watched.values():
                process.kill()
            await asyncio.wait([process.ended for process in self._watched.values()])

    def _on_end(self, process: Process, pidfd: int) -> None:
        self._loop.remove_reader(pidfd)
        os.close(pidfd)
        del self._watched[process.pid]
        process.note_end()
        with contextlib.suppress(ChildProcessError):  # A worker is the warm parent's to reap.
            os.waitpid(process.pid, os.WNOHANG)
        for pid in linux.child_pids():
            if pid not in self._watched:
                self.watch(pid).kill()

    def _check(self) -> None:
        self._next_check = (
            self._loop.call_later(STOP_CHECK_INTERVAL_S, self._check) if self._watched else None
        )
        for process in self._watched.values():
            process.check()
