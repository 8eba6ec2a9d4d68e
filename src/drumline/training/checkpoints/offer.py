"""The datasets' records, which the holders of a checkpoint fetch from the driver only if they lack them."""

import secrets
from collections.abc import Mapping, Sequence

from drumline.errors import DataLostError
from drumline.protocol.node_messages import Offer, ReadOffered
from drumline.rpc.connection import Connection, Routes
from drumline.storage.artifact_client import digest_of

Records = dict[str, list[tuple[str, bytes]]]  # By dataset: each blob after its digest.


class OfferedRecords:
    """Serves the blobs of the newest records until it is closed.

    It keeps no note of who has what. Each holder checks its own copy of each blob for every checkpoint, so
    one that is new, or whose copy was pruned or damaged, fetches the blob again.
    """

    def __init__(self, routes: Routes, address: str) -> None:
        self.offer = Offer(address, f"the offer of records {secrets.token_hex(8)}")
        self._blobs: dict[str, bytes] = {}
        self.close = routes.subscribe(self.offer.topic, [ReadOffered], self._read)

    def replace(self, records: Mapping[str, Sequence[bytes]]) -> Records:
        """A blob that is the same object as last time is not hashed again."""
        known = {id(blob): digest for digest, blob in self._blobs.items()}
        named = {
            name: [(known.get(id(blob)) or digest_of(blob), blob) for blob in blobs]
            for name, blobs in records.items()
        }
        self._blobs = {digest: blob for blobs in named.values() for digest, blob in blobs}
        return named

    def _read(self, _: Connection, request: ReadOffered) -> bytes:
        if (blob := self._blobs.get(request.digest)) is None:
            raise DataLostError("a newer checkpoint has replaced it")
        return blob[request.offset : request.offset + request.length]
