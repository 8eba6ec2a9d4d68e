"""The blobs of the checkpoint that a member starts from. The members of a node fetch each one once."""

import contextlib
import random
from collections.abc import Iterator, Mapping

from drumline.errors import DataLostError
from drumline.protocol.store_messages import Keep
from drumline.runtime.context import WorkerContext
from drumline.storage.artifact_client import read_part_blocking
from drumline.training.member.driver_link import DriverLink
from drumline.training.messages import CheckpointUnreadable, Launch, ReadSavedBlob, Resumption


class SavedBlobs(Mapping[str, bytes]):
    """Keeps them in the node's store until the generation ends, and copies one out whenever it is used.

    So they take none of the member's memory, and outlast the checkpoint. A failure halts the member.
    """

    def __init__(self, worker: WorkerContext, launch: Launch, start: Resumption, link: DriverLink) -> None:
        self._worker, self._link, self._saved = worker, link, start.saved
        self._prefix = f"{launch.snapshot_group}/saved-"
        self._in_memory = dict(start.inline)
        self._digests = start.digests()
        # Ranks differ in their first holder and their order of blobs, which spreads the reads.
        for holders in filter(None, (start.saved.holders, *start.saved.volumes)):
            first = launch.sender.rank % len(holders)
            holders[:] = holders[first:] + holders[:first]
        missing = sorted(self._digests - self._in_memory.keys())
        random.Random(launch.sender.rank).shuffle(missing)
        for digest in missing:
            self._fetch(digest)

    def read_once(self, digest: str) -> bytes:
        """Past the store. Call it before this generation's first snapshot, which replaces the checkpoint."""
        try:
            return self._in_memory.get(digest) or self._read(digest)
        except DataLostError as error:
            self._link.halt(CheckpointUnreadable(self._link.sender, str(error)))

    def __getitem__(self, digest: str) -> bytes:
        if digest in self._in_memory or digest not in self._digests:
            return self._in_memory[digest]
        return self._link.guarded(self._worker.store.read, self._prefix + digest)

    def __iter__(self) -> Iterator[str]:
        return iter(self._digests)

    def __len__(self) -> int:
        return len(self._digests)

    def _fetch(self, digest: str) -> None:
        store, name = self._worker.store, self._prefix + digest
        with store.alone_with(name):
            if not store.holds(name):
                blob = self.read_once(digest)
                if not store.put_if_room(name, blob, Keep.RECOVERY):
                    self._in_memory[digest] = blob

    def _read(self, digest: str) -> bytes:
        """The program has read the manifest, so it can pass on what this node's links cannot."""
        holders, artifact = self._saved.source_of(digest)
        if holders:
            with contextlib.suppress(DataLostError):
                return read_part_blocking(self._worker.key, holders, artifact, digest)
        holders.clear()
        return self._link.channel.call(ReadSavedBlob(self._link.sender, digest))
