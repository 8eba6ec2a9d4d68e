"""The store as the node's workers and programs see it."""

import asyncio
import contextlib
import shutil
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from pathlib import Path

from drumline.errors import Error, OutOfSpaceError
from drumline.node.disk import look_apart, off_loop
from drumline.node.store.budget import Extent
from drumline.node.store.catalog import Catalog
from drumline.node.store.clients import Client, Clients
from drumline.node.store.fetcher import Fetcher, part_of
from drumline.node.store.indexes import sum_buckets
from drumline.node.store.lanes import Read
from drumline.node.store.link import Link
from drumline.node.store.rooms import Rooms
from drumline.node.store.sender import serve_reader
from drumline.node.store.shortages import Shortages
from drumline.protocol import store_messages as m
from drumline.protocol.health_messages import HasRoom, TimeLink
from drumline.protocol.types import Caller
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Connection, Routes, Server
from drumline.rpc.retry import attempts_async
from drumline.storage import spill_files
from drumline.storage.answers import Answer

# Well below a reader's timeout, so that it gets a refusal and does not blame this store.
ARRIVAL_S = m.SILENT_SOURCE_S / 3
# Second copies leave this share of the disk to spills and checkpoints, or the store's size if that is less.
DISK_RESERVE = 0.1
SPARE_DISK = 1 / 4  # Times the store's size. With less of the disk free, members do not read far ahead.
# For second copies. Gradients queue behind the bytes of a member's node. See journal/machine-loss.md.
COPY_BYTES_PER_S, COPY_BYTES_PER_S_IN_GANG = 64 * 2**20, 16 * 2**20


def _receive_next(answer: Answer, _offset: int, target: memoryview) -> Awaitable[None]:
    return answer.fill([target])


class StoreService:
    """Owns the store, and serves its clients' requests."""

    def __init__(
        self,
        dir: Path,
        capacity: int,
        key: bytes,
        host: str,
        advertise: str | None,
        check_caller: Callable[[Caller], None],
    ) -> None:
        gate = Gate(key, host, advertise=advertise)
        self.address = gate.address
        self.shortages, self.link = Shortages(), Link(key)
        self._check_caller, self._capacity = check_caller, capacity
        self._catalog = Catalog(dir / "spill", capacity, self.address)
        self._space = self._catalog.space
        self.memory = self._space.memory
        self._rooms = Rooms(self._space)
        self._fetcher = Fetcher(self._catalog, key)
        self._server = Server(
            gate, partial(serve_reader, self._catalog, self.link, self._await_arrival, self._is_training)
        )
        self._clients = Clients(self._catalog, check_caller)
        self._arriving: dict[str, asyncio.Event] = {}
        self._fetch_began = asyncio.Event()
        self._checkpoint_bytes = 0  # The largest since the node was last without jobs.

    @property
    def stored_bytes(self) -> int:
        return self._space.budget.stored_bytes

    @property
    def spilled_bytes(self) -> int:
        return self._space.budget.spilled_bytes

    def unwritten(self) -> set[int]:
        return self._space.budget.unwritten

    def add_routes(self, routes: Routes) -> None:
        routes.add(
            m.FindArena, lambda *_: m.Arena(self._space.arena_path, self._space.label, self._space.spill_key)
        )
        routes.add(m.OpenStore, self._clients.open)
        routes.add(m.Reserve, self._reserve)
        routes.add(m.TakeRoom, self._take_room)
        routes.add(m.Seal, self._seal)
        routes.add(m.Pin, self._pin)
        routes.add(m.PinInMemory, self._pin_in_memory)
        routes.add(m.Gather, self._gather)
        routes.add(m.Release, lambda _, request: self._clients.release(request.client, request.handle))
        routes.add(m.WritePlace, self._write)
        routes.add(m.ReadPlace, self._read)
        routes.add(m.SumBuckets, self._sum_buckets)
        routes.add(m.CopyObjects, self._copy_objects)
        routes.add(m.MeasureRoom, lambda *_: self._measure_room())
        routes.add(HasRoom, lambda _, request: self._space.has_room(request.size, request.for_many))
        routes.add(TimeLink, lambda _, request: self.link.time_to(request.store))
        routes.add(m.DeleteObjects, self._delete)
        routes.add(m.ListObjects, lambda _, request: self._catalog.list(request.prefix))
        routes.add(m.Annotate, lambda _, request: self._catalog.annotate(request.name, request.note))
        routes.add(m.PassOver, lambda _, request: self._fetcher.leave(request.groups))
        routes.add(m.IsPassedOver, lambda _, request: self._fetcher.has_left(request.source, request.group))
        routes.add(m.DemoteGroup, lambda _, request: self._catalog.demote(request.group))

    def keep_only_jobs(self, jobs: Collection[str]) -> None:
        self._catalog.keep_only_jobs(jobs)
        self._clients.note_jobs(jobs)
        self._checkpoint_bytes *= bool(jobs)

    def note_checkpoint(self, size: int, is_refused: bool) -> None:
        """Rows that a job can do without leave room for the next, and make room if the disk has none."""
        self._checkpoint_bytes = max(self._checkpoint_bytes, size)
        if is_refused:
            self._space.tasks.spawn(self._ask_for_disk(size))

    async def _ask_for_disk(self, size: int) -> None:
        with contextlib.suppress(OSError):
            async for _ in attempts_async(m.FULL_DISK_TIMEOUT_S, m.FULL_DISK_RETRY_S):
                free = (await off_loop(shutil.disk_usage, self._space.folder)).free
                if not free < size <= free + self.spilled_bytes:
                    return
                self.shortages.on_refusal(None, size)

    async def read_into(self, wanted: m.Range, target: memoryview) -> None:
        await self._fetcher.gather([wanted], target)

    def close(self) -> None:
        self._server.close()
        self._fetcher.close()
        self._space.close()

    def _is_training(self) -> bool:
        return any(client.pace.is_stepping for client in self._clients)

    def _hand_over(
        self, connection: Connection, request: m.Reserve | m.Pin | m.Gather, extent: Extent
    ) -> m.Place:
        self._clients.hand_over(connection, request.client, handle := request.handle, [extent])
        if extent.on_disk:
            return m.Place(handle, extent.size, 0, self._space.file_of(extent))
        return m.Place(handle, extent.size, extent.offset or 0, None)

    async def _reserve(self, connection: Connection, request: m.Reserve) -> m.Place | None:
        client = self._clients[request.client]
        with self.shortages.waiting(client.caller.job):
            extent = await self._space.reserve(request.size, request.keep, request.memory_only)
        if extent is None:  # Only a producer whose disk has refused it asks for memory alone.
            self.shortages.refused(client.caller.job, request.size)
            return None
        return self._hand_over(connection, request, extent)

    async def _take_room(self, connection: Connection, request: m.TakeRoom) -> int:
        extents = await self._rooms.take(request, lambda: connection.closed)
        self._clients.hand_over(connection, request.client, request.handle, extents)
        return sum(extent.size for extent in extents)

    def _seal(self, _: Connection, request: m.Seal) -> m.ObjectInfo:
        client, info = self._clients[request.client], m.ObjectInfo(request.name, request.size, b"")
        self._check_caller(client.caller)
        if request.handle in client.pinned:
            info = self._catalog.add(info, *client.pinned[request.handle])
            self._clients.release(client.id, request.handle)
        elif extent := self._catalog.find(request.name):  # The first answer was lost.
            info = m.ObjectInfo(request.name, extent.size, b"")
        return info

    def _pin_in_memory(self, connection: Connection, request: m.PinInMemory) -> list[tuple[int, int, int]]:
        pinned, places = [], []
        for at, extent in enumerate(map(self._catalog.find, request.names)):
            if extent and extent.offset is not None:
                self._space.budget.pin(extent)
                pinned.append(extent)
                places.append((at, extent.offset, extent.size))
        self._clients.hand_over(connection, request.client, request.handle, pinned)
        return places

    async def _pin(self, connection: Connection, request: m.Pin) -> m.Place:
        name = request.name
        while not (extent := self._catalog.find(name)):
            if name not in self._arriving:
                self._arriving[name] = asyncio.Event()
                self._fetch_began.set()
                self._fetch_began.clear()
                try:
                    return self._hand_over(
                        connection, request, await self._copy(name, request.sources, request.keep)
                    )
                finally:
                    self._arriving.pop(name).set()
            await self._arriving[name].wait()
        self._space.budget.pin(extent)
        return self._hand_over(connection, request, extent)

    async def _await_arrival(self, ranges: list[m.Range]) -> None:
        """Wait briefly for objects that this node was told to fetch. A reader may ask before that begins."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ARRIVAL_S):
                for name in (wanted.name for wanted in ranges):
                    while name not in self._arriving and not self._catalog.find(name):
                        await self._fetch_began.wait()
                    if name in self._arriving:
                        await self._arriving[name].wait()

    async def _copy(self, name: str, sources: list[str], keep: m.Keep) -> Extent:
        failure = m.UnreadableError(f"{self.address} does not hold {name}")
        on_full = partial(self.shortages.refused, name.partition("/")[0])
        for source in (source for source in sources if source != self.address):
            whole, may_wait = m.Range(source, name, 0, -1), source != sources[-1]
            try:
                async with self._fetcher.stream(source, m.ReadRanges([whole], may_wait)) as (answer, [size]):
                    extent = await self._space.fill(size, keep, partial(_receive_next, answer), on_full)
            except m.UnreadableError as error:
                failure = error
            else:
                if keep is m.Keep.CACHED:
                    self._catalog.add_copy(name, extent)
                else:
                    self._catalog.add(m.ObjectInfo(name, size, b""), extent)
                return extent
        raise failure

    async def _measure_room(self) -> m.NodeRoom:
        free = reserve = 0
        with contextlib.suppress(OSError):
            free, total = await look_apart(spill_files.disk_room, self._space.folder)
            reserve = min(int(total * DISK_RESERVE), self._capacity) + self._checkpoint_bytes
        arena, kept = self._space.budget.room_for_objects, self._space.budget.reread_bytes
        return m.NodeRoom(arena + kept + max(free, 0), arena, max(free - reserve, 0))

    async def _copy_objects(self, _: Connection, request: m.CopyObjects) -> int:
        self._check_caller(request.caller)
        if not (await self._measure_room()).spare_disk:
            raise OutOfSpaceError("its disk is nearly full")
        wanted = [m.Range(request.source, name, 0, -1) for name in request.names]
        feeds_gang = any(client.pace.is_reading for client in self._clients)
        rate = (COPY_BYTES_PER_S_IN_GANG if feeds_gang else COPY_BYTES_PER_S) if request.is_paced else 0
        async with self._fetcher.stream(request.source, m.ReadRanges(wanted, bytes_per_s=rate)) as (
            answer,
            sizes,
        ):
            for name, size in zip(request.names, sizes, strict=True):
                extent = await self._space.fill(size, m.Keep.RECOVERY, partial(_receive_next, answer))
                stored = self._catalog.add(m.ObjectInfo(name, size, b""), extent)
                self._space.unpin(extent)
                if stored.size != size:  # A name stands for the bytes before compression.
                    raise Error(f"{self.address} holds {name} in another form")
        self._catalog.annotate(request.names[0], request.note)
        return sum(sizes)

    async def _gather(self, connection: Connection, request: m.Gather) -> m.Place:
        client, size = self._clients[request.client], sum(wanted.length for wanted in request.ranges)
        spread = None if request.is_spare else client.pace.begin(request.is_ahead)

        def fetch(offset: int, target: memoryview) -> Awaitable[None]:
            if len(target) == size:
                return self._fetcher.gather(ranges, target, spread)
            return self._fetcher.gather(part_of(ranges, offset, len(target)), target)

        if request.is_spare:
            extent = await self._gather_spare(client, request.ranges, size)
        else:
            with client.copies.redirected(request.ranges) as ranges:
                on_full = partial(self.shortages.refused, client.caller.job)
                extent = await self._space.fill(size, None, fetch, on_full)
        client.copies.keep(request.ranges, request.kept, extent)
        return self._hand_over(connection, request, extent)

    async def _gather_spare(self, client: Client, wanted: list[m.Range], size: int) -> Extent:
        """It displaces no rows. Its memory stays pinned, so the disk must have room for other things."""
        extent = None
        if any(map(client.copies.is_far, wanted)):
            with contextlib.suppress(OSError):
                if (await off_loop(shutil.disk_usage, self._space.folder)).free > self._capacity * SPARE_DISK:
                    extent = await self._space.reserve(size, m.Keep.VALUE, memory_only=True)
        if extent is None:
            raise OutOfSpaceError(f"{self.address} reads no further ahead")
        try:
            with client.copies.redirected(wanted) as ranges:
                spread = client.pace.begin(is_ahead=True, is_spare=True)
                await self._fetcher.gather(ranges, self._space.in_arena(extent, 0, size), spread)
        except Exception:
            self._space.unpin(extent)
            raise
        return extent

    async def _write(self, _: Connection, request: m.WritePlace) -> bool:
        extent = self._clients.extent_of(request.client, request.handle)
        try:
            await self._space.off_loop(
                [extent], partial(self._space.write, extent, request.offset, request.data)
            )
        except OSError:
            return False
        return True

    async def _read(self, _: Connection, request: m.ReadPlace) -> bytes:
        extent = self._clients.extent_of(request.client, request.handle)
        return await self._space.off_loop(
            [extent], partial(self._space.read, extent, request.offset, request.length)
        )

    async def _sum_buckets(self, _: Connection, request: m.SumBuckets) -> list[int]:
        names = [f"{request.group}/{key}" for key in request.keys]
        async with self._catalog.reading(names, Read()) as extents:
            return await sum_buckets(self._space, extents, request.count)

    def _delete(self, _: Connection, request: m.DeleteObjects) -> None:
        self._check_caller(request.caller)
        for name in request.names:
            self._catalog.delete(name)
        for group in request.groups:
            self._catalog.delete_group(group)
