"""Where a member's blobs wait: in its node's store, or in its own memory if the store has no room."""

import asyncio
import random
import threading
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from drumline.errors import DataLostError
from drumline.protocol.node_messages import ArtifactPart, Offer, ReadOffered
from drumline.protocol.store_messages import Keep
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Connection, Routes, serve
from drumline.runtime.context import current_worker
from drumline.storage.object_client import Store
from drumline.training.member.driver_link import DriverLink

LEAST_BYTES_SET_ASIDE = 2**20


@dataclass(frozen=True)
class StoredBlob:
    """`bytes` reads it back."""

    link: DriverLink
    store: Store
    name: str
    size: int

    def __len__(self) -> int:
        return self.size

    def __bytes__(self) -> bytes:
        return self.link.guarded(self.store.read, self.name)


Blob = bytes | memoryview | StoredBlob
Blobs = Mapping[str, Blob]


class SetAside:
    """Earlier states that later snapshots include. A node stores each blob once, and spills it first."""

    def __init__(self, link: DriverLink, store: Store, prefix: str) -> None:
        self._link, self._store, self._prefix = link, store, prefix
        self._names: dict[str, list[str]] = {}

    def keep(self, label: str, blobs: Blobs) -> dict[str, Blob]:
        # Each rank begins elsewhere, so they share the copying of equal blobs.
        digests = random.Random(self._link.sender.rank).sample(list(blobs), len(blobs))
        kept = {digest: self._keep(label, digest, blobs[digest]) for digest in digests}
        return {digest: kept[digest] for digest in blobs}

    def release(self, label: str) -> None:
        """Call once no member of this node needs them."""
        if names := self._names.pop(label, None):
            self._link.guarded(self._store.delete, names)

    def _keep(self, label: str, digest: str, blob: Blob) -> Blob:
        if isinstance(blob, StoredBlob):
            return blob
        store, name = self._store, f"{self._prefix}{label}-{digest}"
        if len(blob) < LEAST_BYTES_SET_ASIDE or not self._link.guarded(
            lambda: store.holds(name) or store.put_if_room(name, blob, Keep.RECOVERY)
        ):
            return bytes(blob)
        self._names.setdefault(label, []).append(name)
        return StoredBlob(self._link, store, name, len(blob))


class Overflow:
    """The blobs of a snapshot for which the node has no room. A thread serves them to the holders."""

    def __init__(self) -> None:
        self._blobs: dict[str, bytes] = {}
        self._offer: Offer | None = None

    def add(self, digest: str, blob: Blob) -> ArtifactPart:
        if not self._offer:
            worker = current_worker()
            gate = Gate(worker.key, worker.host, advertise=worker.advertise)
            self._offer = Offer(gate.address, "a member's snapshot")
            serving = self._serve(gate, self._offer.topic)
            threading.Thread(target=asyncio.run, args=[serving], name="drumline-blobs", daemon=True).start()
        self._blobs[digest] = bytes(blob)
        return ArtifactPart(digest, len(blob), offer=self._offer)

    def keep_only(self, digests: Collection[str]) -> None:
        self._blobs = {digest: blob for digest, blob in self._blobs.items() if digest in digests}

    async def _serve(self, gate: Gate, topic: str) -> None:
        (routes := Routes()).subscribe(topic, [ReadOffered], self._read)
        self._server = serve(gate, routes)
        await asyncio.Future()

    def _read(self, _: Connection, request: ReadOffered) -> bytes:
        if (blob := self._blobs.get(request.digest)) is None:
            raise DataLostError("a newer snapshot has replaced it")
        return blob[request.offset : request.offset + request.length]
