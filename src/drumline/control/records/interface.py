"""What a controller needs of its durable records, whichever store holds them."""

import asyncio
import shutil
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from typing import Protocol

from msgspec import Struct

from drumline.errors import Error
from drumline.rpc.sockets import split_address

PORTS_PER_CONTROLLER = 4
MAX_KEYS_PER_WRITE = 100
MAX_BYTES_PER_WRITE = 2**20
RESTORED_KEY = "restored"  # The store adds this record when it finds that its files came from a backup.


class ControllerPeer(Struct, frozen=True):
    """One of a cluster's controllers. Its records take the three ports after the one in `address`."""

    id: str
    address: str

    @property
    def etcd_client_address(self) -> str:
        return self._address_after(1)

    @property
    def etcd_peer_address(self) -> str:
        return self._address_after(2)

    @property
    def status_address(self) -> str:
        return self._address_after(3)

    def _address_after(self, ports: int) -> str:
        host, port = split_address(self.address)
        return f"{host}:{port + ports}"


class TermLostError(Error):
    """This term is over. The write that raised it is either whole in the next term's records, or absent."""


class RecordsError(Error):
    """The records cannot be opened, and trying again will not help."""


class Term(Protocol):
    """One period in which this controller leads."""

    number: int
    revision: int  # Rises with every write, across terms.
    # An id for each time that a quorum was formed again from disks, which may have been old.
    restarts: frozenset[str]
    lost: asyncio.Event

    async def load(self) -> dict[str, bytes]:
        """Return every record. Raises `TermLostError`."""

    async def write(self, changes: Mapping[str, bytes | None]) -> int:
        """Apply all of the changes durably, in the order of the calls, and return the new revision.

        None deletes a key. Raises `TermLostError`. A cancelled write still runs to its end.
        """


class Records(ABC):
    def __init__(self) -> None:
        self.announced: dict[str, bytes] = {}  # Small values for the other controllers, which need no term.
        self.count_seekers: Callable[[], int] = lambda: 0  # Of the nodes that ask this one who leads.
        self._term: Term | None = None

    @abstractmethod
    async def campaign(self) -> Term:
        """Wait until this controller leads. Ends its last term, if that still runs."""

    @abstractmethod
    async def close(self) -> None: ...

    def announcements(self) -> dict[str, bytes]:
        """What the running controllers have announced, as last seen."""
        return self.announced

    def is_in_doubt(self) -> bool:
        """Whether another controller may be about to lead, since no quorum has answered of late."""
        return False

    def hears_leader(self) -> bool:
        """Whether another controller has just said that it leads."""
        return False

    def seekers_at_standby(self) -> int:
        """The most that any controller has counted which could lead in this one's place."""
        return 0

    def give_way(self) -> None:
        """End the term, and leave the next to another."""
        self._end_term()

    def _end_term(self) -> None:
        if self._term:
            self._term.lost.set()


def check_size(changes: Mapping[str, bytes | None]) -> None:
    """Hold both stores to etcd's limits, so that what works with one controller works with three."""
    size = sum(len(key) + len(value or b"") for key, value in changes.items())
    if len(changes) > MAX_KEYS_PER_WRITE or size > MAX_BYTES_PER_WRITE:
        raise ValueError(
            f"a write of {len(changes)} keys and {size:,} bytes is over the limit of "
            f"{MAX_KEYS_PER_WRITE} keys and {MAX_BYTES_PER_WRITE:,} bytes"
        )


def find_etcd() -> str:
    if (path := shutil.which("etcd")) is None:
        raise RecordsError(
            "three controllers need etcd 3.4 or later on the PATH: "
            "`sudo apt-get install etcd-server`, or `conda install -c conda-forge etcd`"
        )
    return path
