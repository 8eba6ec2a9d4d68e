"""Serves the bytes of objects on the store's own port, apart from the node's calls."""

import select
import socket
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence

from drumline.node.store.budget import Extent
from drumline.node.store.catalog import Catalog
from drumline.node.store.indexes import entries_in
from drumline.node.store.lanes import Read
from drumline.node.store.link import Link, swallow
from drumline.node.store.space import STAGING_BYTES
from drumline.protocol.health_messages import Swallow
from drumline.protocol.store_messages import (
    QUEUED_EVERY_S,
    RUN,
    Queued,
    Range,
    ReadBuckets,
    ReadRanges,
    UnreadableError,
)
from drumline.rpc import frames
from drumline.rpc.sockets import MAX_WRITE_BUFFERS, limit_rate, receive_frame_async, send_async
from drumline.storage import buckets

# A paused reader must not keep its pins for ever.
STALLED_READER_S = 60.0
# For each answer to a task, or gradients would queue behind its burst. See journal/seconds-ahead.md.
BESIDE_GANG_BYTES_PER_S = 128 * 2**20

# With its offset and length. A shuffle makes many, and a named tuple is slow to make.
Span = tuple[Extent, int, int]
AwaitArrival = Callable[[list[Range]], Awaitable[None]]


def spans_of(catalog: Catalog, ranges: Sequence[Range], extents: Sequence[Extent]) -> list[Span]:
    return [
        _checked(catalog, extent, wanted.offset, extent.size if wanted.length < 0 else wanted.length)
        for wanted, extent in zip(ranges, extents, strict=True)
    ]


def _checked(catalog: Catalog, extent: Extent, offset: int, length: int) -> Span:
    if offset < 0 or length < 0 or offset + length > extent.size:
        raise UnreadableError(f"{catalog.address} was asked for bytes beyond the end of an object")
    return extent, offset, length


def _runs(spans: Sequence[Span]) -> Iterator[list[Span]]:
    """Groups that each have a bounded number of spans, and of bytes from disk. There is at least one."""
    run: list[Span] = []
    room = STAGING_BYTES
    for extent, offset, length in spans:
        if len(run) == MAX_WRITE_BUFFERS:
            yield run
            run, room = [], STAGING_BYTES
        if extent.offset is None:
            while length > room:
                yield [*run, (extent, offset, room)]
                offset, length = offset + room, length - room
                run, room = [], STAGING_BYTES
            room -= length
        run.append((extent, offset, length))
    yield run


class _Answer(Read):
    """To one request. While it waits for the store, it says so, and it ends if its reader hangs up."""

    def __init__(self, catalog: Catalog, link: Link, sock: socket.socket, call_id: int) -> None:
        self._catalog, self._link, self._sock, self._call_id = catalog, link, sock, call_id
        self.asked_at = self._spoke_at = time.monotonic()
        self._has_replied = False

    async def wait_on(self) -> None:
        (poller := select.poll()).register(self._sock, select.POLLIN | select.POLLOUT)
        events = sum(events for _, events in poller.poll(0))
        if events & ~select.POLLOUT:  # A reader sends nothing while it waits.
            raise frames.ConnectionLostError("the reader has gone")
        # If the socket is full, the reader has something to read anyway.
        if events and time.monotonic() - self._spoke_at >= QUEUED_EVERY_S:
            await self._say([RUN.pack(0) if self._has_replied else frames.request_frame(Queued())])

    async def ranges(self, request: ReadRanges) -> None:
        async with self._catalog.reading([wanted.name for wanted in request.ranges], self) as extents:
            spans = spans_of(self._catalog, request.ranges, extents)
            await self._send([length for _, _, length in spans], spans)

    async def buckets(self, request: ReadBuckets) -> None:
        catalog = self._catalog

        def span_at(at: int) -> Span:
            return _checked(catalog, extents[at], *buckets.data_range(entries[at]))

        async with catalog.reading([f"{request.group}/{key}" for key in request.keys], self) as extents:
            entries = await entries_in(catalog.space, extents, request.start, request.stop, self)
            wanted = [] if request.index_only else [at for at, each in enumerate(entries) if each]
            await self._send(entries, await catalog.space.in_memory.map(span_at, wanted, self))

    async def refuse(self, error: UnreadableError) -> None:
        if self._has_replied:  # Hanging up is all that the reader can still understand.
            raise frames.ConnectionLostError(str(error))
        await self._say([frames.failure_frame(self._call_id, error)])

    async def _send(self, reply: object, spans: Sequence[Span]) -> None:
        space, head = self._catalog.space, frames.reply_frame(self._call_id, reply)
        for run in _runs(spans):
            is_spilled = [extent.offset is None for extent, _, _ in run]
            views = await space.map(lambda span: space.view(*span), run, is_spilled, self)
            self._has_replied, size = True, sum(map(len, views))
            self._link.sent_bytes += size
            await self._say([head + RUN.pack(size) if size else head, *views])
            head = b""

    async def _say(self, buffers: list[bytes | memoryview]) -> None:
        await send_async(self._sock, buffers, STALLED_READER_S)
        self._spoke_at = time.monotonic()


async def serve_reader(
    catalog: Catalog,
    link: Link,
    await_arrival: AwaitArrival,
    is_training: Callable[[], bool],
    sock: socket.socket,
) -> None:
    sock.setblocking(False)
    with sock:
        try:
            is_remote = sock.family != socket.AF_UNIX and sock.getpeername()[0] != sock.getsockname()[0]
            while True:
                header, body = await receive_frame_async(sock)
                request = frames.decode_request(header, body, (ReadRanges, ReadBuckets, Swallow))
                if isinstance(request, Swallow):
                    await swallow(sock, header.call_id, request)
                    continue
                link.sample(sock)
                answer = _Answer(catalog, link, sock, header.call_id)
                if isinstance(request, ReadRanges):
                    limit_rate(sock, request.bytes_per_s)
                else:
                    limit_rate(sock, BESIDE_GANG_BYTES_PER_S if is_remote and is_training() else 0)
                try:
                    if isinstance(request, ReadBuckets):
                        await answer.buckets(request)
                        continue
                    if request.may_wait:
                        await await_arrival(request.ranges)
                    await answer.ranges(request)
                except UnreadableError as error:
                    await answer.refuse(error)
        except OSError:
            return
