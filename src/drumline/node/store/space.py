"""The arena and the spill folder: performs the budget's decisions and moves bytes in and out."""

import asyncio
import contextlib
import itertools
import mmap
import os
import shutil
from collections.abc import Awaitable, Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

from drumline.errors import OutOfSpaceError
from drumline.node.store.budget import Budget, Do, Effect, Extent
from drumline.node.store.lanes import DiskLane, Lane, Read
from drumline.node.store.memory import ArenaMemory
from drumline.protocol.store_messages import FULL_DISK_RETRY_S, FULL_DISK_TIMEOUT_S, BadDiskError, Keep
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.retry import attempts_async
from drumline.storage import spill_files
from drumline.system import encryption, linux

K = TypeVar("K")
T = TypeVar("T")
Fetch = Callable[[int, memoryview], Awaitable[None]]
DISK_THREADS = 4
AMPLE_OBJECTS, AMPLE_BYTES = 8, 16 * 2**20  # With less room than both, a disk would be full again at once.
FEW_OBJECTS = 2
INDEX_SHARE, MAX_INDEX_BYTES = 1 / 16, 64 * 2**20  # Beside the arena, for the indexes of spilled objects.
STAGING_BYTES = 2**20  # The most that one transfer to or from the disk holds in memory.


class Space:
    """Owns the arena and the spill files, and keeps disk work off the event loop."""

    def __init__(
        self,
        folder: Path,
        capacity: int,
        address: str,
        on_forget: Callable[[Extent], None],
        on_damage: Callable[[Extent], None],
    ) -> None:
        self.budget, self.tasks = Budget(capacity), BackgroundTasks()
        self.folder, self.address, self._on_forget = folder.absolute(), address, on_forget
        self._loop, self._on_damage = asyncio.get_running_loop(), on_damage
        # The names and digests of an earlier process's spill files went with it.
        shutil.rmtree(folder, ignore_errors=True)
        with contextlib.suppress(OSError):  # On a full disk, the first spill that finds room makes it.
            folder.mkdir(parents=True, mode=0o700)
        self.spill_key = encryption.new_key()
        # An anonymous file cannot be left behind, however the node ends.
        self.label = f"drumline-{os.urandom(8).hex()}"
        self._fd = linux.memfd_create(self.label)
        os.ftruncate(self._fd, capacity)
        self.arena_path = f"/proc/{os.getpid()}/fd/{self._fd}"
        self._arena = memoryview(mapped := mmap.mmap(self._fd, capacity))
        self.memory = ArenaMemory(self._fd, mapped, self.budget)
        self._ids = itertools.count(1)
        self.indexes: dict[Extent, bytes] = {}
        self.index_room = min(int(capacity * INDEX_SHARE), MAX_INDEX_BYTES)
        self._requests: dict[Extent, asyncio.Future[bool]] = {}
        self._disk = ThreadPoolExecutor(DISK_THREADS, "disk")  # Spills do not queue behind others' reads.
        self.in_memory, self._on_disk = Lane(), DiskLane(address)

    def close(self) -> None:
        self.tasks.cancel()
        self._on_disk.close()
        self._disk.shutdown(wait=False, cancel_futures=True)
        shutil.rmtree(self.folder, ignore_errors=True)

    async def reserve(self, size: int, keep: Keep | None, memory_only: bool = False) -> Extent | None:
        """Return a pinned extent. Must not be cancelled."""
        extent = Extent(next(self._ids), size, keep, memory_only)
        self._requests[extent] = granted = self._loop.create_future()
        self._perform(self.budget.request(extent))
        return extent if await granted else None

    async def fill(
        self, size: int, keep: Keep | None, fetch: Fetch, on_full: Callable[[int], None] = lambda size: None
    ) -> Extent:
        """Return a pinned extent. `fetch` is given consecutive offsets, each with a target for its bytes."""
        extent = await self.reserve(size, keep)
        assert extent is not None
        try:
            if extent.on_disk:
                return await self._fill_file(extent, fetch, on_full)
            await fetch(0, self.in_arena(extent, 0, size))
        except Exception:
            self.unpin(extent)
            raise
        return extent

    async def has_room(self, size: int, for_many: bool) -> bool:
        if self.budget.has_ample_room(size):
            return True
        wanted = max(AMPLE_OBJECTS * size, AMPLE_BYTES) if for_many else FEW_OBJECTS * size
        return await self._loop.run_in_executor(self._disk, self._disk_takes, wanted)

    def is_mapped_by(self, client: int) -> bool:
        return linux.is_byte_locked(self._fd, client)

    def unpin(self, extent: Extent) -> None:
        self._perform(self.budget.unpin(extent))

    def delete(self, extent: Extent) -> None:
        self._perform(self.budget.delete(extent))

    def keep_index(self, spilled: Extent, index: bytes) -> None:
        """Until the object goes. Every reducer reads every object, so replacing others would gain nothing."""
        if len(index) <= self.index_room and spilled not in self.indexes:
            self.indexes[spilled] = index
            self.index_room -= len(index)

    def file_of(self, extent: Extent) -> str:
        return f"{self.folder}/{self.label}-{extent.id}"

    def in_arena(self, extent: Extent, offset: int, length: int) -> memoryview:
        assert extent.offset is not None
        return self._arena[extent.offset + offset : extent.offset + offset + length]

    def read_into(self, extent: Extent, offset: int, target: memoryview) -> None:
        """Copy from a pinned extent. May wait for the disk, so call it through `off_loop`."""
        if extent.offset is not None:
            target[:] = self.in_arena(extent, offset, len(target))
            return
        try:
            spill_files.read_into(self.file_of(extent), self.spill_key, extent.size, offset, target)
        except OSError as error:
            if spill_files.is_damage(error):
                self._loop.call_soon_threadsafe(self._on_damage, extent)
            raise BadDiskError(f"{self.address} cannot read a spill file: {error}") from None

    def view(self, extent: Extent, offset: int, length: int) -> memoryview:
        """Of a pinned extent, in place if it is in memory. May wait for the disk."""
        if extent.offset is not None:
            return self.in_arena(extent, offset, length)
        self.read_into(extent, offset, copy := memoryview(bytearray(length)))
        return copy

    def read(self, extent: Extent, offset: int, length: int) -> bytes:
        return bytes(self.view(extent, offset, length))

    def write(self, extent: Extent, offset: int, data: bytes | memoryview) -> None:
        if extent.offset is not None:
            assert offset + len(data) <= extent.size
            spill_files.write_all(self._fd, extent.offset + offset, [memoryview(data)])
            return
        spill_files.write(self.file_of(extent), self.spill_key, offset, [memoryview(data)])

    def is_whole(self, spilled: Extent) -> bool:
        """May wait for the disk."""
        try:
            return os.stat(self.file_of(spilled)).st_size >= encryption.stored_size(spilled.size)
        except OSError:
            return False

    async def map(
        self, step: Callable[[K], T], items: Sequence[K], is_spilled: Sequence[bool], read: Read
    ) -> list[T]:
        """Take a step for each item, on a thread for those that need the disk."""
        if not any(is_spilled):
            return await self.in_memory.map(step, items, read)
        near = [item for item, is_far in zip(items, is_spilled, strict=True) if not is_far]
        from_disk = iter(await self._on_disk.map(step, list(itertools.compress(items, is_spilled)), read))
        from_memory = iter(await self.in_memory.map(step, near, read))
        return [next(from_disk if is_far else from_memory) for is_far in is_spilled]

    async def off_loop(self, extents: Iterable[Extent], work: Callable[[], T]) -> T:
        """Run `work`, on a thread if it touches the disk: a slow disk must not hold up the loop."""
        if all(extent.offset is not None for extent in extents):
            return work()
        return await self._loop.run_in_executor(self._disk, work)

    async def _fill_file(self, extent: Extent, fetch: Fetch, on_full: Callable[[int], None]) -> Extent:
        """By way of memory, since only sealed bytes go to the disk. The arena may have room before that."""
        staging = memoryview(bytearray(min(extent.size, STAGING_BYTES)))
        for offset in range(0, max(extent.size, 1), STAGING_BYTES):
            await fetch(offset, part := staging[: extent.size - offset])
            async for _ in attempts_async(FULL_DISK_TIMEOUT_S, FULL_DISK_RETRY_S):
                try:
                    await self.off_loop([extent], partial(self.write, extent, offset, part))
                    break
                except OSError as error:
                    problem = str(error)
                if other := await self.reserve(extent.size, extent.keep, memory_only=True):
                    return await self._go_on_in(other, extent, offset, part, fetch)
                on_full(extent.size)
            else:
                raise OutOfSpaceError(f"no room for {extent.size:,} bytes in the store or on disk: {problem}")
        return extent

    async def _go_on_in(
        self, extent: Extent, begun: Extent, offset: int, unwritten: memoryview, fetch: Fetch
    ) -> Extent:
        """Takes over from a file that has `offset` bytes, since a stream gives each only once."""
        target, fetched = self.in_arena(extent, 0, extent.size), offset + len(unwritten)
        try:
            await self.off_loop([begun], partial(self.read_into, begun, 0, target[:offset]))
            target[offset:fetched] = unwritten
            if fetched < extent.size:
                await fetch(fetched, target[fetched:])
        except Exception:
            self.unpin(extent)
            raise
        self.unpin(begun)
        return extent

    def _perform(self, effects: list[Effect]) -> None:
        self.memory.show_taken_room()
        for do, extent in effects:
            match do:
                case Do.GRANT | Do.REFUSE:
                    self._requests.pop(extent).set_result(do is Do.GRANT)
                case Do.SPILL:
                    self.tasks.spawn(self._spill(extent))
                case Do.FORGET:
                    self._on_forget(extent)
                case Do.UNLINK:
                    self.index_room += len(self.indexes.pop(extent, b""))
                    self._disk.submit(self._unlink, extent)

    async def _spill(self, extent: Extent) -> None:
        written = await self._loop.run_in_executor(self._disk, self._write_out, extent)
        self._perform(self.budget.spill_ended(extent, written))

    def _write_out(self, extent: Extent) -> bool:
        try:
            spill_files.write(
                self.file_of(extent), self.spill_key, 0, [self.in_arena(extent, 0, extent.size)]
            )
        except OSError:
            self._unlink(extent)
            return False
        self._look_at_disk()
        return True

    def _look_at_disk(self) -> None:
        with contextlib.suppress(OSError):
            self.budget.disk_is_tight = shutil.disk_usage(self.folder).free < len(self._arena) // 2

    def _disk_takes(self, size: int) -> bool:
        """A disk with free space may still refuse writes, so this tries one."""
        probe = Extent(next(self._ids), 1, None)
        try:
            spill_files.write(self.file_of(probe), self.spill_key, 0, [memoryview(b"0")])
            return spill_files.disk_room(self.folder)[0] >= size
        except OSError:
            return False
        finally:
            self._unlink(probe)

    def _unlink(self, extent: Extent) -> None:
        with contextlib.suppress(OSError):
            os.unlink(self.file_of(extent))
        if self.budget.disk_is_tight:
            self._look_at_disk()
