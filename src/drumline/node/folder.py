"""A node's folder: its lock, its layout, and the record of which cluster, term and commit it has seen."""

import asyncio
import contextlib
import fcntl
import logging
import os
import time
from collections.abc import Collection
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from drumline.errors import Error
from drumline.node import disk
from drumline.node.programs import program_files
from drumline.protocol.control_messages import Heard, Leader, Witness
from drumline.storage.artifact_client import digest_of
from drumline.storage.artifact_files import CHECKPOINT_FOLDER
from drumline.system.durable import make_folder, replace_file

log = logging.getLogger(__name__)

FORMAT = 1
WITNESS_WRITE_GAP_S = 2.0
WITNESS_WRITE_GAP_RESTS = 20  # Longer on a crowded host, since all of its nodes hear of every commit.


class _Formatted(Struct):
    format: int


class Allegiance(_Formatted):
    cluster: str | None = None
    highest_term: int = 0
    witness: Witness | None = None
    term_id: str = ""


class NodeFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.checkpoints, self.store, self.logs = path / CHECKPOINT_FOLDER, path / "store", path / "logs"
        self._scratch, self.outputs = path / program_files.SCRATCH_FOLDER, path / program_files.OUTPUTS_FOLDER
        self._record = path / "node.json"
        make_folder(path)
        try:
            fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Error(f"another node is running in {path}") from None
        self.allegiance = self._written = read_allegiance(self._record)
        self._writing, self._next_witness_write = asyncio.Lock(), 0.0
        self._scratch_of: dict[str, Path] = {}
        self._being_removed: dict[Path, asyncio.Future[bool]] = {}
        self.clear_scratch()
        self._stopped_marker = path / "stopped"
        self.was_stopped = self._stopped_marker.exists()
        with contextlib.suppress(OSError):
            self._stopped_marker.unlink()

    def note_stopping(self) -> None:
        """So that the next process can tell the controller that this one did not crash."""
        with contextlib.suppress(OSError):
            self._stopped_marker.touch()

    def clear_scratch(self) -> None:
        program_files.clear_scratch(self.path)

    def scratch_of(self, job: str) -> Path:
        if job not in self._scratch_of:
            path = self._scratch / job
            while path in self._being_removed:  # The job has been retried already.
                path = path.with_name(f"{path.name}+")
            self._scratch_of[job] = path
        return self._scratch_of[job]

    def keep_only_jobs(self, jobs: Collection[str]) -> None:
        self._being_removed = {path: each for path, each in self._being_removed.items() if not each.done()}
        for job in self._scratch_of.keys() - set(jobs):
            path = self._scratch_of.pop(job)
            self._being_removed[path] = disk.off_loop(program_files.remove_scratch, path)

    async def join(self, cluster: str) -> None:
        if self.allegiance.cluster != cluster:
            self.allegiance = replace(self.allegiance, cluster=cluster)
            await self.write_allegiance()

    def follow(self, leader: Leader) -> bool:
        """Note the term of a leader that has accepted the node. Returns whether a write of it is due."""
        before = self.allegiance
        self.allegiance = replace(before, highest_term=leader.term, term_id=leader.term_id)
        return self.allegiance != before

    def witness(self, node: str, heard: Heard) -> bool:
        """Note the newest commit that a heartbeat told of. Returns whether a write of it is due."""
        before = self.allegiance.witness or Witness(node, 0)
        witness = Witness(node, max(heard.saved_revision, before.revision), max(heard.epoch, before.epoch))
        witness = replace(witness, deeds=max(heard.deeds, before.deeds))
        self.allegiance = replace(self.allegiance, witness=witness)
        if is_due := witness != self._written.witness and time.monotonic() >= self._next_witness_write:
            gap_s = WITNESS_WRITE_GAP_S + WITNESS_WRITE_GAP_RESTS * heard.rest_s
            self._next_witness_write = time.monotonic() + (gap_s if witness.revision else 0)
        return is_due

    async def write_allegiance(self) -> None:
        self._written = self.allegiance
        async with self._writing:
            try:
                await disk.off_loop(replace_file, self._record, _sealed(msgspec.to_builtins(self._written)))
            except OSError as error:  # A node with a full disk must still offer its checkpoints.
                log.warning("could not write %s: %s", self._record, error)


def _sealed(fields: dict[str, object]) -> bytes:
    """Its numbers can condemn the controller's records, so none may change unnoticed."""
    return msgspec.json.encode(fields | {"digest": digest_of(msgspec.json.encode(fields))})


def read_allegiance(path: Path) -> Allegiance:
    try:
        fields = msgspec.json.decode(record := path.read_bytes(), type=dict[str, object])
        if fields.pop("digest", None) is not None and _sealed(fields) != record:  # 0.6.0 wrote none.
            raise msgspec.DecodeError("it does not match its digest")
        if (found := msgspec.json.decode(record, type=_Formatted).format) != FORMAT:
            raise Error(f"{path.parent} has format {found}, and this version of Drumline reads {FORMAT}")
        return msgspec.json.decode(record, type=Allegiance)
    except FileNotFoundError:
        pass
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        log.warning("%s is damaged (%s), so the node joins as a new one", path, error)
    return Allegiance(FORMAT)
