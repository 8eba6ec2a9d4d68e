"""Requests to a node's object store.

An object's name is `job/group/key`. A group is listed, summed or deleted as a whole, and a job's
objects are deleted when the job ends.
"""

from enum import IntEnum

from msgspec import Struct

from drumline.errors import Error
from drumline.wire.frames import Request
from drumline.wire.nouns import Caller


class Keep(IntEnum):
    """How much an object deserves memory. The lowest leaves first."""

    CACHED = 0  # A copy of another node's object: dropped, not spilled.
    INTERMEDIATE = 1
    VALUE = 2
    ROWS = 3


class UnreadableError(Error):
    """A store is out of reach or lacks an object. The message starts with that store's address."""

    @property
    def source(self) -> str:
        return str(self).partition(" ")[0]


class ObjectInfo(Struct, array_like=True, frozen=True):
    name: str
    size: int
    note: bytes  # Its maker's own record, such as a row count and digest. Small.


class Range(Struct, array_like=True, frozen=True):
    source: str  # The holder's store address.
    name: str
    offset: int
    length: int


class ListObjects(Request[list[ObjectInfo]]):
    """The objects that were made on this node, in every group whose `job/group` starts with `prefix`."""

    prefix: str


class SumBuckets(Request[list[int]]):
    """The bytes in each bucket, over these indexed objects of a group."""

    group: str
    keys: list[str]


class DeleteObjects(Request[None]):
    """Pinned objects go when their last reader does."""

    caller: Caller
    names: list[str] = []
    groups: list[str] = []


class DemoteGroup(Request[None]):
    """Mark a group as kept only for recovery, so that it spills before anything else."""

    group: str
