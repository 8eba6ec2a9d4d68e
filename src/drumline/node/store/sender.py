"""Serves the bytes of objects on the store's own port, apart from the node's calls and heartbeats."""

import socket
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from itertools import starmap

from drumline.node.store.budget import Extent
from drumline.node.store.catalog import Catalog
from drumline.node.store.indexes import entries_in
from drumline.node.store.space import STAGING_BYTES
from drumline.protocol.store_messages import Range, ReadBuckets, ReadRanges, UnreadableError
from drumline.rpc import frames
from drumline.rpc.sockets import limit_rate, receive_frame_async, send_async
from drumline.storage import buckets

# A paused reader must not keep its pins for ever.
STALLED_READER_S = 60.0

# With its offset and length. A shuffle makes many, and a named tuple is slow to make.
Piece = tuple[Extent, int, int]
AwaitArrival = Callable[[list[Range]], Awaitable[None]]


def pieces_of(catalog: Catalog, ranges: Sequence[Range], extents: Sequence[Extent]) -> list[Piece]:
    pieces = [
        (e, r.offset, e.size if r.length < 0 else r.length) for r, e in zip(ranges, extents, strict=True)
    ]
    return _checked(catalog, pieces)


def _checked(catalog: Catalog, pieces: list[Piece]) -> list[Piece]:
    for extent, offset, length in pieces:
        if offset < 0 or length < 0 or offset + length > extent.size:
            raise UnreadableError(f"{catalog.address} was asked for bytes beyond the end of an object")
    return pieces


def copy_pieces(catalog: Catalog, pieces: Sequence[Piece], targets: Sequence[memoryview]) -> None:
    """Copy from pinned extents. May wait for the disk."""
    for (extent, offset, _), target in zip(pieces, targets, strict=True):
        catalog.space.read_into(extent, offset, target)


async def read_pieces(catalog: Catalog, pieces: Sequence[Piece]) -> list[memoryview]:
    """In place, but for those on disk."""
    spilled = [(e, offset, length) for e, offset, length in pieces if e.offset is None]
    copies = [memoryview(bytearray(length)) for _, _, length in spilled]
    await catalog.space.off_loop((e for e, _, _ in spilled), partial(copy_pieces, catalog, spilled, copies))
    copy, in_arena = iter(copies), catalog.space.in_arena
    return [next(copy) if e.offset is None else in_arena(e, offset, length) for e, offset, length in pieces]


def _sends(pieces: Sequence[Piece]) -> Iterator[list[Piece]]:
    """Groups that each take a bounded amount from disk. There is at least one."""
    group: list[Piece] = []
    room = STAGING_BYTES
    for extent, offset, length in pieces:
        if extent.offset is None:
            while length > room:
                yield [*group, (extent, offset, room)]
                offset, length = offset + room, length - room
                group, room = [], STAGING_BYTES
            room -= length
        group.append((extent, offset, length))
    yield group


async def _send(catalog: Catalog, sock: socket.socket, reply: bytes, pieces: Sequence[Piece]) -> None:
    if all(extent.offset is not None for extent, _, _ in pieces):
        return await send_async(sock, [reply, *starmap(catalog.space.in_arena, pieces)], STALLED_READER_S)
    for group in _sends(pieces):
        try:
            views = await read_pieces(catalog, group)
        except UnreadableError as error:
            if reply:
                raise
            # Too late for an error reply: hanging up is all that the reader can understand.
            raise frames.ConnectionLostError(str(error)) from None
        await send_async(sock, [reply, *views], STALLED_READER_S)
        reply = b""


async def _answer(
    catalog: Catalog, await_arrival: AwaitArrival, sock: socket.socket, header: frames.Header, body: bytearray
) -> None:
    request = frames.decode_request(header, body, (ReadRanges, ReadBuckets))
    limit_rate(sock, request.bytes_per_s if isinstance(request, ReadRanges) else 0)
    if isinstance(request, ReadRanges):
        ranges = request.ranges
        if request.may_wait:
            await await_arrival(ranges)
        with catalog.reading(wanted.name for wanted in ranges) as extents:
            pieces = pieces_of(catalog, ranges, extents)
            reply = frames.reply_frame(header.call_id, [length for _, _, length in pieces])
            await _send(catalog, sock, reply, pieces)
    else:
        with catalog.reading(f"{request.group}/{key}" for key in request.keys) as extents:
            entries = await entries_in(catalog.space, extents, request.start, request.stop)
            ranges_of = zip(extents, map(buckets.data_range, entries), strict=True)
            pieces = [] if request.index_only else [(e, at, size) for e, (at, size) in ranges_of if size]
            await _send(catalog, sock, frames.reply_frame(header.call_id, entries), _checked(catalog, pieces))


async def serve_reader(catalog: Catalog, await_arrival: AwaitArrival, sock: socket.socket) -> None:
    sock.setblocking(False)
    with sock:
        try:
            while True:
                header, body = await receive_frame_async(sock)
                try:
                    await _answer(catalog, await_arrival, sock, header, body)
                except UnreadableError as error:
                    await send_async(sock, [frames.failure_frame(header.call_id, error)], STALLED_READER_S)
        except OSError:
            return
