"""What a controller needs of its durable records, whichever store holds them."""

import asyncio
from collections.abc import Mapping
from typing import Protocol

from msgspec import Struct

from drumline.errors import Error

MAX_KEYS_PER_WRITE = 100
MAX_BYTES_PER_WRITE = 2**20


class Peer(Struct, frozen=True):
    """One of a cluster's controllers. Its etcd member takes the two ports after the one in `address`."""

    id: str
    address: str


class TermLostError(Error):
    """This term is over. The write that raised it is either whole in the next term's records, or absent."""


class RecordsError(Error):
    """The records cannot be opened, and trying again will not help."""


class Term(Protocol):
    """One spell of leadership."""

    number: int
    revision: int  # Rises with every write, across terms.
    lost: asyncio.Event

    async def load(self) -> dict[str, bytes]:
        """Return every record. Raises `TermLostError`."""

    async def write(self, changes: Mapping[str, bytes | None]) -> int:
        """Apply all of the changes durably, in the order of the calls, and return the new revision.

        None deletes a key. Raises `TermLostError`. A cancelled write still runs to its end.
        """


class Records(Protocol):
    async def campaign(self) -> Term:
        """Wait until this controller leads. Ends its last term, if that still runs."""

    async def announce(self, key: str, value: bytes) -> None:
        """Publish a small value that needs no term. It reaches the others as soon as it can."""

    async def announcements(self) -> dict[str, bytes]:
        """Return what the running controllers have announced, as last seen. Never waits for them."""

    async def close(self) -> None: ...


def check_size(changes: Mapping[str, bytes | None]) -> None:
    """Hold both stores to etcd's limits, so that what works with one controller works with three."""
    size = sum(len(key) + len(value or b"") for key, value in changes.items())
    if len(changes) > MAX_KEYS_PER_WRITE or size > MAX_BYTES_PER_WRITE:
        raise ValueError(
            f"a write of {len(changes)} keys and {size:,} bytes is over the limit of "
            f"{MAX_KEYS_PER_WRITE} keys and {MAX_BYTES_PER_WRITE:,} bytes"
        )
