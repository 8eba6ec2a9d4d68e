"""A process's client of its node's object store."""

import contextlib
import copy
import fcntl
import os
import socket
import time
import weakref
import zlib
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, TypeAlias

from drumline.errors import Error, OutOfSpaceError
from drumline.protocol import store_messages as m
from drumline.protocol.store_messages import FULL_DISK_RETRY_S, FULL_DISK_TIMEOUT_S, Keep, ObjectInfo, Range
from drumline.protocol.types import Caller, NodeInfo
from drumline.rpc.channel import Channel
from drumline.rpc.frames import ConnectionLostError, R, Request
from drumline.rpc.idle import IdleSockets, is_readable
from drumline.rpc.retry import attempts
from drumline.storage import spill_files
from drumline.storage.buckets import HEAD_BYTES, Read
from drumline.storage.object_forks import keep_for_children
from drumline.storage.object_pins import OPEN_TIMEOUT_S, Pins, with_own_node
from drumline.storage.object_reader import InPlace, ObjectReader
from drumline.storage.parcels import pack
from drumline.system.encryption import in_chunks

# Anything contiguous with the buffer protocol, which Python 3.11 has no name for.
Buffer: TypeAlias = Any

CHECK_AGAIN_S = 1.0
REMOTE_CHUNK_BYTES = 4 * 2**20
MAX_MAPPED_READS = 4  # Each costs a call to the node and a lasting pin, so more parcels are copied.
PINS_IN_A_CALL = 1024  # About a millisecond of the node's loop.


def _as_bytes(buffer: Buffer) -> memoryview:
    view = memoryview(buffer)
    return view.cast("B") if view.nbytes else memoryview(b"")


class Gathering:
    """A read that the node performs while this process does something else.

    A reset fails it, so that its owner can begin another without waiting.
    """

    def __init__(self, store: "Store", request_for: Callable[[int, int], m.Gather]) -> None:
        self._store, self._request_for = store, request_for
        with_own_node(self._begin)
        self._outcome: memoryview | Exception | None = None

    def fileno(self) -> int:
        """Readable once `result` would not wait."""
        return self._channel.fileno()

    def done(self) -> bool:
        return self._outcome is not None or is_readable(self._channel.sock)

    def result(self) -> memoryview:
        if self._outcome is None:
            try:
                with self._store._using(self._channel), self._store._pins.asking_for(self._handle):
                    place = self._channel.finish(m.Gather, self._call_id)
                self._outcome = self._store._view(place)
            except Error as error:  # Its channel is closed now, and cannot be asked again.
                self._outcome = error.with_traceback(None)
            except BaseException:
                self._outcome = ConnectionLostError("the read was interrupted")
                raise
        if isinstance(self._outcome, Exception):
            # With a traceback, it would keep its caller's views pinned until the next garbage collection.
            raise copy.copy(self._outcome)
        return self._outcome

    def cancel(self) -> None:
        self._store._cancelled.append(self)

    def _begin(self) -> None:
        pins, self._channel = self._store._pins, self._store._channel()
        self._handle = pins.new_handle()
        try:
            self._call_id = self._channel.begin(self._request_for(pins.client, self._handle))
        except BaseException:
            pins.release(self._handle)
            self._store._busy.discard(self._channel)
            self._channel.close()
            raise


class Store(ObjectReader):
    """A process's one way to write and read objects. It owns the process's pins and its sockets to stores.

    It is blocking and thread-safe, and shares the arena if the node is on this host.
    A reset connection costs only time. Calls raise `ConnectionLostError` once
    the node has gone or the store is closed.
    """

    def __init__(self, node: NodeInfo, key: bytes, caller: Caller) -> None:
        super().__init__(key)
        self.address, self._node, self._caller = node.store_address, node, caller
        self._open_pins: Pins | None = Pins(node.address, key, caller)
        self._parents_pins: list[Pins] = []  # A child may have reused the numbers of their descriptors.
        self._idle = IdleSockets()
        self._busy: set[Channel] = set()
        self._cancelled: list[Gathering] = []

    def put(self, name: str, buffers: Sequence[Buffer], keep: Keep) -> ObjectInfo:
        """Store the buffers back to back. If the name is taken, that object stays and is returned."""
        return self._put(name, map(_as_bytes, buffers), keep)

    def _put(self, name: str, parts: Iterable[memoryview], keep: Keep) -> ObjectInfo:
        views = list(filter(None, parts))
        for _ in attempts(FULL_DISK_TIMEOUT_S, FULL_DISK_RETRY_S):
            if info := self._try_to_put(name, views, keep):
                return info
        size = sum(map(len, views))
        raise OutOfSpaceError(
            f"node {self._node.id} has no room for {size:,} bytes: its store is full, and its "
            f"disk has refused writes for {FULL_DISK_TIMEOUT_S:.0f} s. Free some disk space, or add nodes."
        )

    def put_if_room(self, name: str, buffer: Buffer, keep: Keep) -> ObjectInfo | None:
        """Like `put`, but it does not wait for a full disk."""
        return self._try_to_put(name, [_as_bytes(buffer)], keep)

    def _try_to_put(self, name: str, views: list[memoryview], keep: Keep) -> ObjectInfo | None:
        pins, size = self._pins, sum(map(len, views))
        for memory_only in (False, True):
            handle, place = self._pin(partial(m.Reserve, size=size, keep=keep, memory_only=memory_only))
            if place is None:
                pins.forget(handle)
                continue
            try:
                if self._write(place, views):
                    info = self._call(m.Seal(pins.client, handle, name, size))
                    pins.forget(handle)
                    return info
            except BaseException:
                pins.release(place.handle)
                raise
            pins.release(place.handle)
        return None

    def put_buckets(
        self,
        name: str,
        buckets: Mapping[int, Buffer | list[Buffer]],
        keep: Keep,
        compresses: bool = True,
        item_bytes: int = 8,
    ) -> ObjectInfo:
        """Store an indexed object, which `read_buckets` can read by range. Give the buckets in order."""
        parcels = {
            bucket: list(map(_as_bytes, parcel)) if isinstance(parcel, list) else _as_bytes(parcel)
            for bucket, parcel in buckets.items()
        }
        return self._put(name, pack(parcels, compresses, item_bytes), keep)

    def annotate(self, name: str, note: bytes) -> None:
        """Leave a note on an object, for whoever lists it. Does not wait."""

        def send() -> None:
            with self._using(channel := self._channel()):
                channel.notify(m.Annotate(name, note))

        with_own_node(send)

    def get(self, name: str, sources: Sequence[str] = (), keep: Keep = Keep.CACHED) -> memoryview:
        """Read in place, pinned until the view is collected, or copy from the disk.

        The node fetches a remote object once.
        """
        return self._view(self._pin(partial(m.Pin, name=name, sources=list(sources), keep=keep))[1])

    def untouched_bytes(self) -> int:
        """How much of the arena takes no memory, and is no worker's room. 0 if that is not known."""
        if (pins := self._open_pins) is None or pins.arena_fd is None:
            return 0
        status, capacity = os.fstat(pins.arena_fd), self._node.store_capacity
        taken_bytes = status.st_size - capacity
        return capacity - taken_bytes - status.st_blocks * 512

    def take_room(
        self, least: int, wanted: int, is_lasting: bool = False, may_wait: bool = True
    ) -> tuple[int, Callable[[], None]]:
        """For this process's own memory. Returns the bytes, and what gives them back. See `TakeRoom`."""
        terms = least, wanted, is_lasting, may_wait and not is_lasting
        handle, size = self._pin(lambda client, handle: m.TakeRoom(client, handle, *terms))
        return size, partial(self._pins.release, handle)

    @contextlib.contextmanager
    def alone_with(self, name: str) -> Iterator[None]:
        """A lock among the processes that share the node's arena. It needs no disk."""
        pins, byte = self._pins, 2**62 + zlib.crc32(name.encode())  # The bytes below are the clients' ids.
        with contextlib.ExitStack() as stack:
            if pins.arena_fd is not None:
                fcntl.lockf(pins.arena_fd, fcntl.LOCK_EX, 1, byte)
                stack.callback(fcntl.lockf, pins.arena_fd, fcntl.LOCK_UN, 1, byte)
            yield

    def holds(self, name: str) -> bool:
        try:
            self._pins.release(self._pin_own(name).handle)
        except m.UnreadableError:
            return False
        return True

    def read(self, name: str) -> bytes:
        """A copy of one of the node's objects. Unlike `get`, it maps no pages of the arena."""
        pins, place = self._pins, self._pin_own(name)
        try:
            if pins.arena_fd is not None and place.file is None:
                return os.pread(pins.arena_fd, place.size, place.offset)
            return bytes(self._copy(place, 0, place.size))
        finally:
            pins.release(place.handle)

    def _pin_own(self, name: str) -> m.Place:
        return self._pin(partial(m.Pin, name=name, sources=[], keep=Keep.CACHED))[1]

    def gather(
        self,
        ranges: Sequence[Range],
        is_ahead: bool = False,
        kept: Sequence[int] = (),
        is_spare: bool = False,
    ) -> Gathering:
        """Have the node read these ranges, back to back, into one temporary buffer."""
        for gathering in [gathering for gathering in self._cancelled if gathering.done()]:
            self._cancelled.remove(gathering)
            with contextlib.suppress(Error):
                gathering.result()
        fields = list(ranges), is_ahead, list(kept), is_spare
        return Gathering(self, lambda client, handle: m.Gather(client, handle, *fields))

    def delete(self, names: Sequence[str]) -> None:
        """For a worker's own temporary objects. A driver deletes through its `ObjectCollector`."""
        self._call(m.DeleteObjects(self._caller, list(names)))

    def check_node(self) -> None:
        """Raises `OwnNodeError` unless the node takes a new connection. A pause could explain one failure."""
        with contextlib.suppress(ConnectionLostError):
            return Channel.open(self._node.address, self._key).close()
        time.sleep(CHECK_AGAIN_S)
        with_own_node(lambda: Channel.open(self._node.address, self._key).close())

    def close(self) -> None:
        """Interrupt calls in other threads. Views that are still in use stay valid."""
        self._open_pins = None
        super().close()
        self._cancelled.clear()
        for channel in list(self._busy):
            with contextlib.suppress(OSError):
                channel.sock.shutdown(socket.SHUT_RDWR)
        self._idle.close()

    @property
    def _pins(self) -> Pins:
        if (pins := self._open_pins) is None:
            raise ConnectionLostError(f"the store of node {self._node.id} is closed")
        if pins.pid != os.getpid():  # A forked child is a client of its own.
            self._parents_pins.append(pins)
            self._open_pins = pins = Pins(self._node.address, self._key, self._caller)
        return pins

    def _channel(self) -> Channel:
        _ = self._pins  # Raises if the store is closed, which ends the calls that `close` has interrupted.
        channel = self._idle.channel(self._node.address, self._key, OPEN_TIMEOUT_S)
        self._busy.add(channel)
        return channel

    @contextlib.contextmanager
    def _using(self, channel: Channel) -> Iterator[None]:
        try:
            yield
        except BaseException:
            channel.close()  # It may have been interrupted in the middle of a frame.
            raise
        else:
            self._idle.give(self._node.address, channel.sock)
        finally:
            self._busy.discard(channel)

    def _call(self, request: Request[R]) -> R:
        """It must be safe to repeat."""
        return with_own_node(partial(self._call_once, request))

    def _pin(self, request_for: Callable[[int, int], Request[R]]) -> tuple[int, R]:
        """Returns the handle too. Each try has its own, which `request_for` gets after the client's id."""

        def ask() -> tuple[int, R]:
            with (pins := self._pins).asking_for(handle := pins.new_handle()):
                return handle, self._call_once(request_for(pins.client, handle))

        return with_own_node(ask)

    def _call_once(self, request: Request[R]) -> R:
        with self._using(channel := self._channel()):
            return channel.call(request)

    def _write(self, place: m.Place, views: list[memoryview]) -> bool:
        """Return False if the disk refuses."""
        pins = self._pins
        if pins.arena_fd is None:
            chunks = in_chunks(views, REMOTE_CHUNK_BYTES)
            return all(
                self._call(m.WritePlace(pins.client, place.handle, index * REMOTE_CHUNK_BYTES, bytes(chunk)))
                for index, chunk in enumerate(chunks if views else [b""])
            )
        if place.file is None:
            spill_files.write_all(pins.arena_fd, place.offset, views)
            return True
        try:
            spill_files.write(place.file, pins.spill_key, 0, views)
        except OSError:
            return False
        return True

    def _in_place(self, source: str, names: Iterable[str], may_map: bool) -> Generator[InPlace, None, None]:
        """The node's one core could not serve all that its executors read."""
        if source != self.address or (arena_fd := (pins := self._pins).arena_fd) is None:
            return

        def copy(start: int, size: int, offset: int, length: int) -> memoryview:
            if not 0 <= offset <= offset + length <= size:
                raise m.UnreadableError(f"{source} was asked for bytes beyond the end of an object")
            return memoryview(os.pread(arena_fd, length, start + offset))

        if len(names := list(names)) <= MAX_MAPPED_READS and may_map:
            for at, name in enumerate(names):
                with self._reading(self._pin_own(name)) as (read, size):
                    yield at, read(0, min(size, HEAD_BYTES)), read
            return
        arena = memoryview(pins.arena)
        for first in range(0, len(names), PINS_IN_A_CALL):
            handle, places = self._pin(partial(m.PinInMemory, names=names[first : first + PINS_IN_A_CALL]))
            try:
                for at, start, size in places:
                    yield first + at, arena[start : start + size], partial(copy, start, size)
            finally:
                pins.release(handle)

    def _is_passed_over(self, source: str, group: str) -> bool:
        return source != self.address and self._call(m.IsPassedOver(source, group))

    def _view(self, place: m.Place) -> memoryview:
        with self._reading(place) as (read, size):
            return read(0, size)

    @contextlib.contextmanager
    def _reading(self, place: m.Place) -> Iterator[tuple[Read, int]]:
        """Takes over the pin. A spill file is never mapped, since its bytes could change after the check."""
        pins = self._pins
        if pins.arena_fd is None or place.file is not None or not place.size:
            try:
                yield partial(self._copy, place), place.size
            finally:
                pins.release(place.handle)
            return
        import numpy as np  # Not at the top, so that a step that reads no object starts sooner.

        # Every view of the bytes keeps this array alive, so the pin lasts until the last view is freed.
        owner = np.frombuffer(pins.arena, np.uint8, place.size, place.offset)
        weakref.finalize(owner, pins.release, place.handle).atexit = False
        keep_for_children(owner)
        yield (lambda offset, length: owner.data[offset : offset + length]), place.size

    def _copy(self, place: m.Place, offset: int, length: int) -> memoryview:
        from drumline.storage.alignment import aligned_memory

        data, pins = aligned_memory(length).data, self._pins
        if pins.arena_fd is not None and place.file is not None:
            # If this read fails, the node tries, and discards the object if it fails too.
            with contextlib.suppress(OSError):
                spill_files.read_into(place.file, pins.spill_key, place.size, offset, data)
                return data.toreadonly()
        for at in range(0, length, REMOTE_CHUNK_BYTES):
            part = data[at : at + REMOTE_CHUNK_BYTES]
            part[:] = self._call(m.ReadPlace(pins.client, place.handle, offset + at, len(part)))
        return data.toreadonly()
