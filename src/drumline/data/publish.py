"""`write_parquet`: executors write to a hidden folder, and the driver moves in one attempt's files.

A driver may be paused anywhere, and wake after its successor has finished. So no two attempts use one name,
a driver deletes only what it listed before the controller confirmed its attempt, and files enter the folder
only from its staging folder, which a successor begins by removing.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import polars as pl

from drumline.data.io.s3_client import SCHEME, S3Client
from drumline.data.operators.destination import Destination
from drumline.data.operators.parquet import WriteParquet, encode
from drumline.data.operators.partitions import count_keys
from drumline.data.planner.flow import Flow, schema_of
from drumline.data.planner.planner import plan_last_stage, sorted_by
from drumline.data.planner.query import Query
from drumline.data.planner.subsets import first_partitions
from drumline.errors import Error, PlanError
from drumline.protocol.control_messages import ConfirmAttempt

STAGING = ".drumline-staging-"
UNFINISHED = "unfinished-write"
MOVES_AT_ONCE = 16
FEW_KEYS = 16  # A task writes a file for each key that it sees, so more are sorted together first.
WARNING = b"write_parquet has not finished, so this folder may lack rows or repeat them.\n"


class Folder:
    """A folder that calls write to. The names of a call's files end with its tag."""

    def __init__(self, name: str, options: Mapping[str, Any], partition_by: tuple[str, ...] = ()) -> None:
        self.name, self.partition_by = name, partition_by
        if name.startswith(SCHEME):
            self.destination, self.url = Destination(S3Client(options)), name.rstrip("/")
        elif "://" in name:
            raise PlanError(f"write_parquet: {name} is neither a path nor an {SCHEME} URL.")
        else:
            self.destination, self.url = Destination(None), os.path.abspath(os.path.expanduser(name))
        self.path = self.url.removeprefix(SCHEME)

    def files(self) -> list[str]:
        with self.naming_errors():
            entries = self.destination.entries(self.path, recursive=True)
        return [entry.path for entry in entries if entry.is_file and f"/{STAGING}" not in entry.path]

    def holds_any(self, tags: Iterable[str]) -> bool:
        suffixes = tuple(f"-{tag}.parquet" for tag in tags)
        return any(path.endswith(suffixes) for path in self.files())

    def holds_finished(self, tag: str, since_attempt: int) -> bool:
        own = [path for path in self.files() if path.endswith(f"-{tag}.parquet")]
        is_new = any(int(path.split("-")[-2]) >= since_attempt for path in own)
        return is_new and not any(f"/{UNFINISHED}" in path for path in own)

    @contextlib.contextmanager
    def naming_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if isinstance(error, Error):
                raise
            raise Error(f"write_parquet: {self.name}: {error}") from None


async def write_parquet(query: Query, folder: Folder, tag: str, overwrite: bool) -> None:
    """`tag` is the same for a successor of this driver, which may so replace what its predecessor began."""
    session = query.engine.session
    # One thread, so that the cleanup comes after any step that a cancellation has left running.
    in_turn = partial(asyncio.get_running_loop().run_in_executor, ThreadPoolExecutor(1))
    with folder.naming_errors():
        target = await in_turn(_Attempt, folder, tag, session.caller.attempt, overwrite)
        abandoned = await in_turn(target.abandoned_staging)
        await session.leader.call(ConfirmAttempt(session.caller))
        try:
            await in_turn(target.begin, abandoned)
            flow = await plan_last_stage(query)
            if keys := folder.partition_by:
                flow = await _with_few_keys(query, flow, keys)
            sink = WriteParquet(target.destination, target.staging, flow.keep_frames and not keys, keys)
            stage = await query.run("last", flow, sink, "write_parquet")
            schema = schema_of(stage) or query.pinned.plan.schema
            names = [part.layout.decode() for part in stage.parts if part.rows]
            staged = await in_turn(target.finish_staging, names, schema)
            old = await in_turn(target.old_files)
            await session.leader.call(ConfirmAttempt(session.caller))
            await in_turn(target.publish, staged, old)
        finally:
            query.close()
            with contextlib.suppress(OSError):  # It is hidden from readers.
                await asyncio.shield(in_turn(target.remove, target.staging))


async def _with_few_keys(query: Query, flow: Flow, keys: tuple[str, ...]) -> Flow:
    """The same rows, with few keys in each partition. The first partition stands for all."""
    if flow.partitions <= 1:
        return flow
    stage = await query.add_stage("keys", first_partitions(flow, 1), partial(count_keys, keys), "count keys")
    await query.measure(stage, is_last_read=False)
    return flow if 0 < stage.rows <= FEW_KEYS else await sorted_by(query, flow, keys)


class _Attempt:
    """One attempt at a write. It owns a staging folder, and knows which older files it may replace."""

    def __init__(self, folder: Folder, tag: str, attempt: int, overwrite: bool) -> None:
        self.destination, self._path, self._files = folder.destination, folder.path, folder.files
        name = folder.name
        if self.destination.is_file(self._path):
            raise PlanError(f"write_parquet: {name} is a file. It needs a folder.")
        self._suffix = f"-{attempt}-{tag}.parquet"
        self.staging = f"{self._path}/{STAGING}{tag}-{attempt}"
        # This write's earlier attempts, or with `overwrite` any write.
        self._replaced_suffix = ".parquet" if overwrite else f"-{tag}.parquet"
        self._replaced_staging = STAGING if overwrite else f"{STAGING}{tag}-"
        if not overwrite and any(not path.endswith(self._replaced_suffix) for path in self._files()):
            raise PlanError(f"write_parquet: {name} already has files. Pass overwrite=True to replace them.")

    def abandoned_staging(self) -> list[str]:
        entries = self.destination.entries(self._path)
        return [entry.path for entry in entries if entry.base_name.startswith(self._replaced_staging)]

    def begin(self, abandoned: list[str]) -> None:
        for path in abandoned:
            self.remove(path)
        self.destination.make_folder(self.staging)

    def finish_staging(self, staged: list[str], schema: pl.Schema | None) -> list[str]:
        self.destination.write(f"{self.staging}/warning", WARNING)
        if not staged:
            self.destination.write(f"{self.staging}/empty", encode(pl.DataFrame(schema=schema)))
        return staged or ["empty"]

    def old_files(self) -> list[str]:
        return [path for path in self._files() if path.endswith(self._replaced_suffix)]

    def publish(self, staged: list[str], old: list[str]) -> None:
        """Old files go last: they may be this query's input, and a crash must not lose both versions.

        Meanwhile the folder holds a file that is not Parquet, so that no reader takes a part for the whole.
        """
        files, digits = self.destination, max(len(str(len(staged))), 5)
        places = [os.path.split(f"{self._path}/{name}") for name in staged]
        sources = [f"{self.staging}/{name}" for _, name in places]
        final = [f"{folder}/part-{at:0{digits}}{self._suffix}" for at, (folder, _) in enumerate(places)]
        folders, stale = {folder for folder, _ in places}, set(old).difference(final)
        warning = f"{self._path}/{UNFINISHED}{self._suffix}"
        files.move(f"{self.staging}/warning", warning)
        files.sync(self._path)
        with ThreadPoolExecutor(MOVES_AT_ONCE) as threads:
            list(threads.map(files.make_folder, folders))
            list(threads.map(files.move, sources, final))
            list(threads.map(files.sync, folders))
            list(threads.map(files.delete, stale - {warning}))
            list(threads.map(files.sync, set(map(os.path.dirname, stale))))
        files.sync(self._path)
        files.delete(warning)
        files.sync(self._path)

    def remove(self, staging: str) -> None:
        for _ in range(10):  # A needless attempt may still be adding a file.
            with contextlib.suppress(OSError):
                return self.destination.delete_folder(staging)
            time.sleep(0.05)
        self.destination.delete_folder(staging)
