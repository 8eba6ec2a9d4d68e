"""A node's folder: its lock, its layout, and the record of which cluster and term it has seen."""

import fcntl
import logging
import os
import shutil
from collections.abc import Collection
from pathlib import Path

import msgspec
from msgspec import Struct

from drumline.durable import make_folder, replace_file
from drumline.errors import Error
from drumline.node import disk

log = logging.getLogger(__name__)

FORMAT = 1


class _Versioned(Struct):
    format: int


class Allegiance(_Versioned):
    cluster: str | None = None
    highest_term: int = 0


class NodeFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.vault, self.store, self.logs = path / "vault", path / "store", path / "logs"
        self._scratch, self._record = path / "scratch", path / "node.json"
        make_folder(path)
        try:
            fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Error(f"another node is running in {path}") from None
        self.allegiance = self._read_allegiance()
        self._jobs_with_scratch: set[str] = set()
        self.clear_scratch()

    def clear_scratch(self) -> None:
        shutil.rmtree(self._scratch, ignore_errors=True)

    def scratch_of(self, job: str) -> Path:
        self._jobs_with_scratch.add(job)
        return self._scratch / job

    def keep_only_jobs(self, jobs: Collection[str]) -> None:
        for job in self._jobs_with_scratch.difference(jobs):
            self._jobs_with_scratch.remove(job)
            disk.off_loop(shutil.rmtree, self._scratch / job, True)

    async def follow(self, cluster: str, term: int) -> None:
        if (allegiance := Allegiance(FORMAT, cluster, term)) == self.allegiance:
            return
        self.allegiance = allegiance
        try:
            await disk.off_loop(replace_file, self._record, msgspec.json.encode(allegiance))
        except OSError as error:  # A node with a full disk must still offer its checkpoints.
            log.warning("could not record term %d in %s: %s", term, self._record, error)

    def _read_allegiance(self) -> Allegiance:
        try:
            record = self._record.read_bytes()
            if (found := msgspec.json.decode(record, type=_Versioned).format) != FORMAT:
                raise Error(f"{self.path} has format {found}, and this version of Drumline reads {FORMAT}")
            return msgspec.json.decode(record, type=Allegiance)
        except FileNotFoundError:
            pass
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            log.warning("%s is damaged (%s), so the node joins as a new one", self._record, error)
        return Allegiance(FORMAT)
