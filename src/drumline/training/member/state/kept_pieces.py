"""Where a member's pieces wait: in its node's store, or in its own memory if the store has no room."""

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
class StoredPiece:
    """`bytes` reads it back."""

    link: DriverLink
    store: Store
    name: str
    size: int

    def __len__(self) -> int:
        return self.size

    def __bytes__(self) -> bytes:
        return self.link.guarded(self.store.read, self.name)


Piece = bytes | memoryview | StoredPiece
Pieces = Mapping[str, Piece]


class SetAside:
    """Earlier states that later snapshots include. A node stores each piece once, and spills it first."""

    def __init__(self, link: DriverLink, store: Store, prefix: str) -> None:
        self._link, self._store, self._prefix = link, store, prefix
        self._names: dict[str, list[str]] = {}

    def keep(self, label: str, pieces: Pieces) -> dict[str, Piece]:
        # Each rank begins elsewhere, so they share the copying of equal pieces.
        digests = random.Random(self._link.sender.rank).sample(list(pieces), len(pieces))
        kept = {digest: self._keep(label, digest, pieces[digest]) for digest in digests}
        return {digest: kept[digest] for digest in pieces}

    def release(self, label: str) -> None:
        """Call once no member of this node needs them."""
        if names := self._names.pop(label, None):
            self._link.guarded(self._store.delete, names)

    def _keep(self, label: str, digest: str, piece: Piece) -> Piece:
        if isinstance(piece, StoredPiece):
            return piece
        store, name = self._store, f"{self._prefix}{label}-{digest}"
        if len(piece) < LEAST_BYTES_SET_ASIDE or not self._link.guarded(
            lambda: store.holds(name) or store.put_if_room(name, piece, Keep.RECOVERY)
        ):
            return bytes(piece)
        self._names.setdefault(label, []).append(name)
        return StoredPiece(self._link, store, name, len(piece))


class Overflow:
    """The pieces of a snapshot for which the node has no room. A thread serves them to the holders."""

    def __init__(self) -> None:
        self._pieces: dict[str, bytes] = {}
        self._offer: Offer | None = None

    def add(self, digest: str, piece: Piece) -> ArtifactPart:
        if not self._offer:
            worker = current_worker()
            gate = Gate(worker.key, worker.host, advertise=worker.advertise)
            self._offer = Offer(gate.address, "a member's snapshot")
            serving = self._serve(gate, self._offer.topic)
            threading.Thread(target=asyncio.run, args=[serving], name="drumline-pieces", daemon=True).start()
        self._pieces[digest] = bytes(piece)
        return ArtifactPart(digest, len(piece), offer=self._offer)

    def keep_only(self, digests: Collection[str]) -> None:
        self._pieces = {digest: piece for digest, piece in self._pieces.items() if digest in digests}

    async def _serve(self, gate: Gate, topic: str) -> None:
        (routes := Routes()).subscribe(topic, [ReadOffered], self._read)
        self._server = serve(gate, routes)
        await asyncio.Future()

    def _read(self, _: Connection, request: ReadOffered) -> bytes:
        if (piece := self._pieces.get(request.digest)) is None:
            raise DataLostError("a newer snapshot has replaced it")
        return piece[request.offset : request.offset + request.length]
