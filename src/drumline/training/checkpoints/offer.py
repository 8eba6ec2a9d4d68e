"""The datasets' records, which the holders of a checkpoint fetch from the driver only if they lack them."""

import secrets
from collections.abc import Mapping, Sequence

from drumline.errors import DataLostError
from drumline.protocol.node_messages import Offer, ReadOffered
from drumline.rpc.connection import Connection, Routes
from drumline.storage.artifact_client import digest_of

Records = dict[str, list[tuple[str, bytes]]]  # By dataset: each piece after its digest.


class OfferedRecords:
    """Serves the pieces of the newest records until it is closed.

    It keeps no note of who has what. Each holder checks its own copy of each piece for every checkpoint, so
    one that is new, or whose copy was pruned or damaged, fetches the piece again.
    """

    def __init__(self, routes: Routes, address: str) -> None:
        self.offer = Offer(address, f"the offer of records {secrets.token_hex(8)}")
        self._pieces: dict[str, bytes] = {}
        self.close = routes.subscribe(self.offer.topic, [ReadOffered], self._read)

    def replace(self, records: Mapping[str, Sequence[bytes]]) -> Records:
        """A piece that is the same object as last time is not hashed again."""
        known = {id(piece): digest for digest, piece in self._pieces.items()}
        named = {
            name: [(known.get(id(piece)) or digest_of(piece), piece) for piece in pieces]
            for name, pieces in records.items()
        }
        self._pieces = {digest: piece for pieces in named.values() for digest, piece in pieces}
        return named

    def _read(self, _: Connection, request: ReadOffered) -> bytes:
        if (piece := self._pieces.get(request.digest)) is None:
            raise DataLostError("a newer checkpoint has replaced it")
        return piece[request.offset : request.offset + request.length]
