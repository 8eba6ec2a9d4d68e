"""`write_parquet`: executors write to a hidden folder, and the driver moves in one attempt's files."""

import asyncio
import contextlib
import hmac
import os
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import polars as pl
from pyarrow.fs import FileSelector, FileSystem, FileType, LocalFileSystem

from drumline.data.engine.flow import schema_of
from drumline.data.engine.operators.parquet import WriteParquet, sync, write_file
from drumline.data.engine.planner import plan_last_stage
from drumline.data.engine.query import Query
from drumline.data.sources.s3 import SCHEME, S3Storage
from drumline.durable import make_folder
from drumline.errors import Error, PlanError

STAGING = ".drumline-staging-"
MOVES_AT_ONCE = 16


async def write_parquet(query: Query, folder: str, overwrite: bool, options: Mapping[str, Any]) -> None:
    session = query.runtime.session
    # The same for a successor of this driver, which may so replace what its predecessor wrote.
    tag = hmac.digest(session.key, f"{session.caller.job}/{query.name}".encode(), "sha256").hex()[:8]
    try:
        target = await asyncio.to_thread(_Folder, folder, tag, session.caller.attempt, overwrite, options)
        try:
            flow = await plan_last_stage(query)
            sink = WriteParquet(target.filesystem, target.staging, flow.keep_frames)
            stage = await query.add_stage("last", flow, sink, "write_parquet")
            await query.measure(stage)
            schema = schema_of(stage) or query.pinned.plan.schema
            parts = [part for output in stage.outputs if output for part in output.parts if part.rows]
            await asyncio.to_thread(target.publish, [part.layout.decode() for part in parts], schema)
        finally:
            query.close()
            await asyncio.to_thread(target.remove_staging)
    except OSError as error:
        if isinstance(error, Error):
            raise
        raise Error(f"write_parquet: {folder}: {error}") from None


class _Folder:
    def __init__(
        self, name: str, tag: str, attempt: int, overwrite: bool, options: Mapping[str, Any]
    ) -> None:
        self.filesystem: FileSystem
        if name.startswith(SCHEME):
            self.filesystem, self._path = (
                S3Storage(options).filesystem(),
                name.removeprefix(SCHEME).rstrip("/"),
            )
        elif "://" in name:
            raise PlanError(f"write_parquet: {name} is neither a path nor an {SCHEME} URL.")
        else:
            self.filesystem, self._path = LocalFileSystem(), os.path.abspath(os.path.expanduser(name))
        if self.filesystem.get_file_info(self._path).type == FileType.File:
            raise PlanError(f"write_parquet: {name} is a file. It needs a folder.")
        self._suffix, self._overwrite = f"-{tag}.parquet", overwrite
        self._prefix, self._attempt = f"{STAGING}{tag}-", attempt
        self.staging = f"{self._path}/{self._prefix}{attempt}"
        if not overwrite and any(not path.endswith(self._suffix) for path in self._files()):
            raise PlanError(f"write_parquet: {name} already has files. Pass overwrite=True to replace them.")
        self.remove_staging()  # Now an earlier attempt that is only paused has nothing left to publish.
        if isinstance(self.filesystem, LocalFileSystem):
            make_folder(Path(self._path), 0o777)
        self.filesystem.create_dir(self.staging)

    def publish(self, staged: list[str], schema: pl.Schema | None) -> None:
        """Old files go last: they may be this query's input, and a crash must not lose both versions.

        Meanwhile the folder holds a file that is not Parquet, so that no reader takes a part for the whole.
        """
        if not staged:
            write_file(self.filesystem, f"{self.staging}/empty", pl.DataFrame(schema=schema))
            staged = ["empty"]
        digits = max(len(str(len(staged))), 5)
        final = [f"{self._path}/part-{at:0{digits}}{self._suffix}" for at in range(len(staged))]
        warning = f"{self._path}/unfinished-write{self._suffix}"
        replaced = ".parquet" if self._overwrite else self._suffix
        old = {path for path in self._files() if path.endswith(replaced)}.difference(final, [warning])
        with self.filesystem.open_output_stream(f"{self.staging}/warning", compression=None) as file:
            file.write(b"write_parquet has not finished, so this folder may lack rows or repeat them.\n")
        self.filesystem.move(f"{self.staging}/warning", warning)
        sync(self.filesystem, self._path)
        with ThreadPoolExecutor(MOVES_AT_ONCE) as threads:
            list(threads.map(self.filesystem.move, [f"{self.staging}/{name}" for name in staged], final))
            sync(self.filesystem, self._path)
            list(threads.map(self.filesystem.delete_file, old))
        sync(self.filesystem, self._path)
        self.filesystem.delete_file(warning)
        sync(self.filesystem, self._path)

    def remove_staging(self) -> None:
        """With what this write's earlier attempts left, or with `overwrite` other writes'."""
        for entry in self.filesystem.get_file_info(FileSelector(self._path, allow_not_found=True)):
            name = entry.base_name
            if name.startswith(self._prefix):
                if int(name.removeprefix(self._prefix)) <= self._attempt:  # Never a successor's.
                    self._remove(entry.path)
            elif self._overwrite and name.startswith(STAGING):
                self._remove(entry.path)

    def _remove(self, path: str) -> None:
        for _ in range(10):  # A needless attempt may still be adding a file.
            with contextlib.suppress(OSError):
                return self.filesystem.delete_dir(path)  # type: ignore[no-any-return]
            time.sleep(0.05)

    def _files(self) -> list[str]:
        entries = self.filesystem.get_file_info(
            FileSelector(self._path, allow_not_found=True, recursive=True)
        )
        return [entry.path for entry in entries if entry.is_file and f"/{STAGING}" not in entry.path]
