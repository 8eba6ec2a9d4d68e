"""Merges a node's map outputs by bucket, so that a reducer makes one read where it would make many.

A merged object is only a copy. Its members stay, so it may be refused or dropped at any time.
"""

import asyncio
import io
import shutil
import time
from array import array
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

from drumline.errors import OutOfSpaceError
from drumline.node.store.budget import Extent
from drumline.node.store.catalog import Catalog
from drumline.node.store.indexes import whole_indexes
from drumline.node.store.space import Space
from drumline.protocol import store_messages as m
from drumline.rpc.connection import spawn
from drumline.storage import buckets

STEP_BYTES = 256 * 2**10  # Between turns of the loop. Whole chunks of a spill file.
ANSWER_S = m.SILENT_SOURCE_S / 3
STALLED_S = 10.0  # Then the readers go ahead, and find out what is wrong with the disk.


class Merger:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog, self._space = catalog, catalog.space
        self._running: dict[str, asyncio.Task[bool]] = {}
        self._turn = asyncio.Lock()  # One merge's buffers at a time.
        self._made: list[str] = []
        self._moved_at = 0.0

    async def merge(self, request: m.MergeBuckets) -> bool | None:
        if self._catalog.find(name := f"{request.group}/{request.key}"):
            return True
        if not self._running:
            self._moved_at = time.monotonic()
        if name not in self._running:
            self._running[name] = spawn(self._try(name, request))
        done, _ = await asyncio.wait([self._running[name]], timeout=ANSWER_S)
        if done:
            return done.pop().result()
        return None if time.monotonic() - self._moved_at < STALLED_S else False

    def make_room(self) -> None:
        """For an object that cannot be done without."""
        while self._made:
            self._catalog.delete(self._made.pop())

    async def _try(self, name: str, request: m.MergeBuckets) -> bool:
        try:
            async with self._turn:
                with self._catalog.reading(f"{request.group}/{key}" for key in request.keys) as members:
                    if sum(member.on_disk for member in members) < request.min_spilled:
                        return False
                    await self._merge(name, members)
        except (m.UnreadableError, OutOfSpaceError):
            return False
        finally:
            del self._running[name]
        self._made = [*filter(self._catalog.find, self._made), name]
        return True

    async def _merge(self, name: str, members: list[Extent]) -> None:
        space = self._space
        await self._check_disk(sum(member.size for member in members))
        index, starts = await _merged_index(space, members)
        self._moved_at = time.monotonic()
        size = sum(map(len, index)) + sum(member.size for member in members) - sum(starts)
        steps = _in_steps(_merged(space, members, starts, index))

        def take(target: memoryview) -> None:
            target[:] = next(steps)

        async def fetch(_offset: int, target: memoryview) -> None:
            for at in range(0, len(target), STEP_BYTES):
                await space.off_loop(members, partial(take, target[at : at + STEP_BYTES]))
                self._moved_at = time.monotonic()
                await asyncio.sleep(0)

        merged = await space.fill(size, m.Keep.INTERMEDIATE, fetch)
        try:
            if not all(member.named for member in members):  # Nobody would delete it.
                raise m.UnreadableError(f"{space.address} no longer holds the members of {name}")
            self._catalog.add(m.ObjectInfo(name, size, b""), merged)
        finally:
            space.unpin(merged)
        for member in members:
            space.budget.demote(member)

    async def _check_disk(self, size: int) -> None:
        """Leave room for as much again as has been spilled, since checkpoints need the disk too."""
        try:
            free = (await asyncio.to_thread(shutil.disk_usage, self._space.folder)).free
        except OSError:
            free = 0
        if free - size < self._space.budget.spilled_bytes:
            raise OutOfSpaceError("the disk is too full for a copy")


async def _merged_index(space: Space, members: Sequence[Extent]) -> tuple[list[memoryview], list[int]]:
    """Also gives the offset of each member's first piece."""
    by_bucket: dict[int, array[int]] = defaultdict(partial(array, "I"))
    counts: list[int] = []
    async for entries in whole_indexes(space, members):
        member = len(counts)
        for bucket, _, _, length in buckets.ENTRY.iter_unpack(entries):
            by_bucket[bucket].extend((member, length))
        counts.append(len(entries) // buckets.ENTRY.size)

    def pieces() -> Iterator[tuple[int, int, int]]:
        for bucket in sorted(by_bucket):
            pairs = iter(by_bucket.pop(bucket))
            yield from ((bucket, member, next(pairs)) for member in pairs)

    index = await asyncio.to_thread(buckets.build_index, sum(counts), pieces())
    return index, list(map(buckets.index_bytes, counts))


class _Rest(io.RawIOBase):
    """An object's bytes from an offset on."""

    def __init__(self, space: Space, extent: Extent, offset: int) -> None:
        self._space, self._extent, self._offset = space, extent, offset

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        target = memoryview(buffer)[: self._extent.size - self._offset]
        self._space.read_into(self._extent, self._offset, target)
        self._offset += len(target)
        return len(target)


def _merged(
    space: Space, members: Sequence[Extent], starts: Sequence[int], index: list[memoryview]
) -> Iterator[bytes | memoryview]:
    """Each member is already in the order of its buckets, so it is read straight through."""
    share = m.MERGE_BUFFER_BYTES // len(members)
    reads = [
        io.BufferedReader(_Rest(space, member, start), min(share, member.size)).read
        for member, start in zip(members, starts, strict=True)
    ]
    yield from index
    for _, member, _, length in buckets.ENTRY.iter_unpack(index[-1]):
        yield reads[member](buckets.aligned(length))


def _in_steps(parts: Iterator[bytes | memoryview]) -> Iterator[bytearray]:
    held = bytearray()
    for part in parts:
        held += part
        while len(held) >= STEP_BYTES:
            yield held[:STEP_BYTES]
            del held[:STEP_BYTES]
    yield held
