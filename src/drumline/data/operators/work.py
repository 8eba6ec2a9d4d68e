"""What the driver and its executors say to each other."""

from collections.abc import Iterator
from typing import Any, NamedTuple

from msgspec import Struct

SMALL_STORE = "its store is too small for a block"  # The cause of a `MachineError`.


class Chunking(NamedTuple):
    """Each `size` bytes of an object were compressed alone, and padded to `stride`."""

    size: int
    stride: int


class Part(Struct, frozen=True, array_like=True, gc=False):
    """One object of a task's output. A part of size 0 has no object, and only reports rows or a schema."""

    rows: int
    size: int
    digest: str
    schema: bytes
    blocks: int = 1
    layout: bytes = b""  # The sink's own note on how to read it.
    chunking: Chunking | None = None  # Of the latest attempt. It is neither recorded nor compared.
    trim: str = ""  # Likewise. If it has only some of its buckets, this names them.


class Output(Struct, frozen=True, array_like=True, gc=False):
    """All that a task made. Every attempt at the task must give an equal one."""

    parts: tuple[Part, ...]
    bad_records: int = 0

    @property
    def rows(self) -> int:
        return sum(part.rows for part in self.parts)

    @property
    def size(self) -> int:
        return sum(part.size for part in self.parts)

    @property
    def trim(self) -> str:
        return next((part.trim for part in self.parts if part.size), "")

    def objects(self, task: int) -> Iterator[tuple[str, Part]]:
        return ((part_key(task, at, part), part) for at, part in enumerate(self.parts) if part.size)


def part_key(task: int, position: int, part: Part) -> str:
    """The name fixes the rows and their stored form, so attempts that differ in either share no object."""
    form = f".{part.chunking.size}.{part.chunking.stride}" if part.chunking else ""
    return f"{task}.{position}{part.trim}.{part.digest}{form}"


class Receipt(Struct, frozen=True, array_like=True):
    """The note on a finished task's first object, for whoever finds the output later."""

    task: int
    output: Output


class SharedObject(Struct, frozen=True, array_like=True, gc=False):
    """An object that each node fetches once. The last source is the one that must have it."""

    name: str
    sources: tuple[str, ...]


class Table(Struct, frozen=True, array_like=True):
    """Where a run of a shuffle's map outputs is."""

    first: int  # The position of the run's first among all of them.
    sources: list[str]
    schemas: list[bytes]
    # In map order: a key, a position in `sources`, and a position in `schemas`.
    objects: list[tuple[str, int, int]]
    bad_records: int  # That those maps met.
    only: frozenset[int] | None = None  # The buckets that all of them have, if some are trimmed.


class StashObject(Struct, frozen=True, array_like=True, gc=False):
    """Parcels that were fetched for one task, out of a group of map outputs."""

    group: str
    source: str
    name: str
    index_at: int
    index_bytes: int


class Partition(Struct, frozen=True, array_like=True, gc=False):
    """The unit that a branch's reader and steps handle alone. A task covers a run of them."""

    branch: int
    position: int  # Within the branch.
    input: Any  # For the branch's reader.


class Task(Struct, frozen=True, array_like=True):
    group: str  # Names the stage, and holds its objects.
    index: int
    partitions: list[Partition]
    holders: dict[tuple[str, int], str]  # The store of each task whose blocks it reads.
    shared: dict[str, SharedObject]  # By group: location tables and broadcast sides.
    stash: list[StashObject] = []
    trim: str = ""  # If given, it stores `only` these buckets.
    only: frozenset[int] = frozenset()
