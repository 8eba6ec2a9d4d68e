"""Requests to a node's object store.

An object's name is `job/group/key`. A group is listed, summed or deleted as a whole, and a job's
objects are deleted when the job ends.
"""

import struct
from collections.abc import Iterable
from enum import IntEnum
from typing import TypeVar

from msgspec import Struct

from drumline.errors import Error
from drumline.protocol.types import Caller
from drumline.rpc.frames import ConnectionLostError, Request

T = TypeVar("T")

# A store that has a read in its queue says so this often, so a read that only waits is never silent.
QUEUED_EVERY_S, SILENT_SOURCE_S = 1.0, 3.0
FULL_DISK_TIMEOUT_S, FULL_DISK_RETRY_S = 20.0, 0.25


class Keep(IntEnum):
    """How much an object deserves memory. The lowest leaves first."""

    CACHED = 0  # A copy of another node's object: dropped, not spilled.
    RECOVERY = 1  # Read again only if something is lost.
    INTERMEDIATE = 2
    PASSING = 3  # Read and deleted within seconds, so writing it to disk would be a waste.
    REREAD = 4  # Ranges of other nodes' rows that each epoch reads here: dropped, not spilled.
    VALUE = 5
    ROWS = 6
    ROOM = 7  # No object, and no pages: it stands for memory that a worker holds.


class UnreadableError(Error):
    """A store is out of reach or lacks an object. The message starts with that store's address."""

    @property
    def source(self) -> str:
        return str(self).partition(" ")[0]


class MissingObjectError(UnreadableError):
    """The store has answered, and lacks the object."""


class BadDiskError(UnreadableError):
    """The store has answered, and its disk has failed the read or hangs."""


class OwnNodeError(ConnectionLostError):
    """A store's client cannot reach that store's node. For a worker, that is its own."""


class ClientGoneError(OwnNodeError):
    """The node does not know this client: it has started again, or the client's attempt is over."""


class ObjectInfo(Struct, array_like=True, frozen=True):
    name: str
    size: int
    note: bytes  # Its maker's own record, such as a row count and digest. Small.


class Range(Struct, array_like=True, frozen=True, gc=False):
    source: str  # The holder's store address.
    name: str
    offset: int
    length: int
    second: str = ""  # Another store that has the object. A gather turns to it if the holder is slow.


def by_source(wanted: Iterable[tuple[str, T]]) -> dict[str, list[T]]:
    """Group what is wanted by the address of its store, so that each store gets one request."""
    groups: dict[str, list[T]] = {}
    for source, item in wanted:
        groups.setdefault(source, []).append(item)
    return groups


class ListObjects(Request[list[ObjectInfo]], id=601):
    """This node's own objects, in every group whose `job/group` starts with `prefix`."""

    prefix: str


class SumBuckets(Request[list[int]], id=602):
    """The bytes in each bucket before compression, over these indexed objects of a group."""

    group: str
    keys: list[str]
    count: int


class DeleteObjects(Request[None], id=603):
    """Pinned objects go when their last reader does."""

    caller: Caller
    names: list[str] = []
    groups: list[str] = []


class DemoteGroup(Request[None], id=604):
    """Mark a group as kept only for recovery, so that it spills before anything else."""

    group: str


class CopyObjects(Request[int], id=616):
    """Fetch objects, and keep them for recovery. Returns their bytes. The first one gets the note."""

    caller: Caller
    source: str
    names: list[str]
    note: bytes
    is_paced: bool = False  # There is no hurry, and a gang's steps come first.


class NodeRoom(Struct, frozen=True, array_like=True):
    free: int  # All the bytes that the arena and the disk could still take.
    spare_arena: int  # Of those, what they would give to rows that a job can do without.
    spare_disk: int


class MeasureRoom(Request[NodeRoom], id=636):
    pass


class LostSource(Request[bool], id=618):
    """From an executor to its program, if a store is silent or hangs up. Returns whether to ask again."""

    source: str
    reader: str  # The executor's node.
    failures: int  # Of this read, in a row.


class PassOver(Request[None], id=638):
    """From a program to each node: the groups that are no longer read from each quiet or lost store."""

    groups: dict[str, list[str]]  # By address. None at all means that the store is back.


class IsPassedOver(Request[bool], id=639):
    """From a reader that has met silence, to its own node."""

    source: str
    group: str


# From a `Store` client. It chooses its id and its handles, so it can release one whose answer was lost.


class Arena(Struct):
    path: str  # Opens the arena on the node's host...
    label: str  # ...if the link's target holds this.
    spill_key: bytes


class Place(Struct, array_like=True):
    handle: int
    size: int
    offset: int
    file: str | None  # None for the arena.


class FindArena(Request[Arena], id=619):
    pass


class OpenStore(Request[list[int]], id=605):
    """Sent again after a reset. Returns the client's handles."""

    caller: Caller
    client: int
    label: str  # Of the arena that it found. Empty once it has been opened: then the node must know it.
    maps: bool  # Then it has locked the byte of its id there.


class Reserve(Request[Place | None], id=606):
    """None if `memory_only` and there is no room."""

    client: int
    handle: int
    size: int
    keep: Keep
    memory_only: bool


class TakeRoom(Request[int], id=637):
    """Returns the bytes taken, which the handle holds. Raises `OutOfSpaceError` if `least` cannot be had.

    It waits for `wanted` while others hold room that they will give back, if it `may_wait`.
    """

    client: int
    handle: int
    least: int
    wanted: int
    is_lasting: bool
    may_wait: bool


class Seal(Request[ObjectInfo], id=607):
    """Releases the handle. Safe to repeat."""

    client: int
    handle: int
    name: str
    size: int


class Annotate(Request[None], id=608):
    """Replace an object's note, if the object is here."""

    name: str
    note: bytes


class Pin(Request[Place], id=609):
    """An object that has to be fetched is kept as `keep` says. Unless cached, it is then this node's own.

    The last source must have it. The others may still be fetching it, and are waited for briefly.
    """

    client: int
    handle: int
    name: str
    sources: list[str]
    keep: Keep


class PinInMemory(Request[list[tuple[int, int, int]]], id=625):
    """Pins those of the objects that are in the arena, all under one handle.

    Returns for each such object its position in `names`, its offset and its size.
    """

    client: int
    handle: int
    names: list[str]


class Gather(Request[Place], id=610):
    client: int
    handle: int
    ranges: list[Range]
    is_ahead: bool  # The client will begin another before it needs this one, so there is no hurry.
    kept: list[int] = []  # The indexes of ranges that it will ask for again.
    is_spare: bool = False  # It is far ahead, so the node may refuse it with `OutOfSpaceError`.


class Release(Request[None], id=611):
    client: int
    handle: int


class WritePlace(Request[bool], id=612):
    """For a client on another host. False if the disk is full."""

    client: int
    handle: int
    offset: int
    data: bytes


class ReadPlace(Request[bytes], id=613):
    client: int
    handle: int
    offset: int
    length: int


# To a store address. Any number of `Queued` notices come before the reply. The raw bytes follow it in runs,
# each after its length. A run of no bytes means that the rest is still queued.

RUN = struct.Struct("<Q")


class Queued(Request[None], id=617):
    """From a store, whose reader should go on waiting."""


class ReadRanges(Request[list[int]], id=614):
    """Returns each range's length. A length of -1 asks for the whole object."""

    ranges: list[Range]
    may_wait: bool = False  # The store was told to fetch these objects, and may not have them yet.
    bytes_per_s: int = 0  # If given, they are sent evenly at no more than this rate.


class ReadBuckets(Request[list[bytes]], id=615):
    """Returns each object's index entries for these buckets."""

    group: str
    keys: list[str]
    start: int
    stop: int
    index_only: bool = False
