"""Turns an object into a value, which holds the refs inside it. `values` reads them."""

import secrets
from typing import Any

import xxhash

from drumline.protocol.store_messages import Keep
from drumline.protocol.types import NodeInfo
from drumline.runtime.code.serialization import Vet
from drumline.runtime.context import current_worker
from drumline.runtime.tasks.client import Client
from drumline.runtime.tasks.messages import Stored, Value
from drumline.runtime.tasks.refs import ObjectRef, pack_with_refs
from drumline.runtime.tasks.values import INLINE_BYTES, with_store
from drumline.storage.object_client import Store


def write_value(
    client: Client | None,
    obj: object,
    what: str,
    inline_bytes: int = INLINE_BYTES,
    rebuildable: bool = False,
    vet: Vet | None = None,
) -> tuple[Value, list[ObjectRef[Any]]]:
    """Also return the refs inside, which must outlive the sending of the value."""
    chunks, refs = pack_with_refs(obj, what, vet)
    ids = tuple(ref.id for ref in refs) if refs else ()
    if sum(map(len, chunks)) <= inline_bytes:
        return Value(b"".join(chunks), ids), refs
    digest = xxhash.xxh3_128()
    if rebuildable:
        for chunk in chunks:
            digest.update(chunk)

    job = client.job if client else current_worker().caller.job
    checksum = digest.hexdigest() if rebuildable else ""

    def put(node: NodeInfo, store: Store) -> Stored:
        # A name for each attempt, so that deleting a lost copy never deletes its successor.
        info = store.put(f"{job}/values/{secrets.token_hex(12)}", chunks, Keep.VALUE)
        return Stored(node.id, store.address, info.name, info.size, checksum)

    return Value(b"", ids, with_store(client, put)), refs
