"""The Python that runs each job with libraries of its own, and the cache of built environments."""

import asyncio
import contextlib
import os
import shutil
import sys
import zlib
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path

import msgspec

from drumline.errors import InputError
from drumline.node import disk
from drumline.node.processes import Processes
from drumline.protocol.build import BUILD
from drumline.protocol.libraries import UseLibraries
from drumline.protocol.types import Caller, Libraries
from drumline.rpc.background import BackgroundTasks
from drumline.storage.artifact_client import digest_of
from drumline.system import linux

UNUSED_KEPT, UNUSED_BYTES_KEPT = 8, 20 * 2**30
KEPT_WARM = 2
LONGEST_BUILD_S = 1800.0
MESSAGE_BYTES = 4000
LOCK_FILE, SIZE_FILE = "pylock.toml", "size"  # The second is written last, and touched at each use.
CODE = "Drumline's code"
_INSTALLER = "drumline.node.installer"


class Interpreters:
    """Owns the folder of environments. Each is built once, and stays while a running job uses it."""

    def __init__(self, node: str, folder: Path, processes: Processes, tasks: BackgroundTasks) -> None:
        self._node, self._folder, self._processes, self._tasks = node, folder, processes, tasks
        self._prepared: dict[Caller, asyncio.Task[tuple[str, dict[str, str]]]] = {}
        self._versions: dict[str, dict[str, str]] = {}  # By interpreter.
        self.latest: list[str] = []  # The built interpreters that were used last.
        self._used: dict[str, Path] = {}  # By job.
        self._turns: defaultdict[Path, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def python_for(self, use: UseLibraries | None) -> str:
        """Empty for the node's own. Raises `InputError`, and then tries anew for the next caller."""
        if use is None:
            return ""
        known = self._prepared.get(use.caller)
        if not known or (known.done() and known.exception()):
            preparing = self._prepare(use.caller.job, use.libraries)
            known = self._prepared[use.caller] = self._tasks.spawn(preparing, is_awaited=True)
        try:
            python, versions = await asyncio.shield(known)
        except (OSError, msgspec.DecodeError) as error:
            what = f"use {use.libraries.python}" if use.libraries.python else "build the job's libraries"
            raise InputError(f"node {self._node} could not {what}: {error}") from None
        for name, version in (use.versions | {CODE: BUILD}).items():
            if (found := versions.get(name, "missing")) != version:
                raise InputError(
                    f"{name} is {version} for the program, and {found} in {python} on node {self._node}. "
                    "A job needs one version everywhere"
                )
        if use.libraries.lock:
            self.latest = list(dict.fromkeys([python, *self.latest]))[:KEPT_WARM]
        return python

    def keep_only_jobs(self, running: Collection[str]) -> None:
        self._prepared = {caller: each for caller, each in self._prepared.items() if caller.job in running}
        self._used = {job: path for job, path in self._used.items() if job in running}

    async def _prepare(self, job: str, libraries: Libraries) -> tuple[str, dict[str, str]]:
        python = libraries.python or str(await self._built(job, zlib.decompress(libraries.lock)))
        if await asyncio.to_thread(os.path.isdir, python):
            python = os.path.join(python, "bin", "python")
        if libraries.python or python not in self._versions:  # Only what it has built stays as it is.
            described = await self._run(python, _INSTALLER)
            self._versions[python] = msgspec.json.decode(described, type=dict[str, str])
        return python, self._versions[python]

    async def _built(self, job: str, lock: bytes) -> Path:
        name = digest_of(lock + os.fsencode(sys.executable + sys.version))
        path = self._used[job] = self._folder / name
        async with self._turns[path]:
            with contextlib.suppress(FileNotFoundError):
                await disk.off_loop(os.utime, path / SIZE_FILE)
                return path
            await self._make_room()
            try:
                await disk.off_loop(_begin, path, lock)
                await self._run(sys.executable, _INSTALLER, str(path))
            except OSError:
                await asyncio.to_thread(_remove, path)
                raise
        return path

    async def _make_room(self) -> None:
        for path in await disk.off_loop(surplus, self._folder, set(self._used.values())):
            if path not in self._used.values() and not self._turns[path].locked():
                async with self._turns[path]:
                    await asyncio.to_thread(_remove, path)  # It is slow, so checkpoints must not wait for it.

    async def _run(self, python: str, *words: str) -> str:
        """Runs a module. Returns its last line, or raises the end of its output as an `OSError`."""
        with open(linux.memfd_create("installer"), "w+b") as output:
            command = [python, "-P", "-m", *words]
            process = self._processes.start(command, stdout=output, stderr=output)
            if not (await asyncio.wait([process.ended], timeout=LONGEST_BUILD_S))[0]:
                process.kill()
                await process.ended
                raise OSError(f"that took more than {LONGEST_BUILD_S:g} s")
            output.seek(0)
            text = output.read().decode(errors="replace").strip()
        if (end := process.ended.result()).code:
            raise OSError(text[-MESSAGE_BYTES:] or end.describe())
        return text.rpartition("\n")[2]


def surplus(folder: Path, used: Collection[Path]) -> list[Path]:
    """The unused environments that are unfinished, or past the cache's bounds with newer ones."""
    whole, unwanted, total = [], [], 0
    for path in (path for path in folder.glob("*") if path not in used):
        try:
            whole.append(((path / SIZE_FILE).stat().st_mtime_ns, int((path / SIZE_FILE).read_text()), path))
        except (OSError, ValueError):
            unwanted.append(path)
    for count, (_, size, path) in enumerate(sorted(whole, reverse=True), 1):
        if (total := total + size) > UNUSED_BYTES_KEPT or count > UNUSED_KEPT:
            unwanted.append(path)
    return unwanted


def _begin(path: Path, lock: bytes) -> None:
    _remove(path)
    path.mkdir(parents=True)
    (path / LOCK_FILE).write_bytes(lock)


def _remove(path: Path) -> None:
    (path / SIZE_FILE).unlink(missing_ok=True)
    shutil.rmtree(path, ignore_errors=True)
