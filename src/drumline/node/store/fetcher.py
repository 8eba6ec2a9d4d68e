"""Reads byte ranges from any store, this one included, straight into their targets."""

import asyncio
import contextlib
import random
import socket
import time
from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from functools import partial
from itertools import accumulate, starmap
from weakref import WeakValueDictionary

from msgspec.structs import replace

from drumline.node.store.catalog import Catalog
from drumline.node.store.pacing import REQUEST_S, Pacer, Spread, Want
from drumline.node.store.sender import spans_of
from drumline.protocol.store_messages import SILENT_SOURCE_S, Range, ReadRanges, UnreadableError, by_source
from drumline.rpc import frames
from drumline.rpc.auth import HANDSHAKES_AT_ONCE, dial_async
from drumline.rpc.idle import SOCKETS_FOR_ALL_STORES, IdleSockets
from drumline.rpc.sockets import await_bytes, send_async
from drumline.storage.answers import Answer

# Reads that wait for their turn share a request, so a node that is behind spends less on each byte.
REQUESTS_AT_ONCE, SHARED_REQUEST_BYTES = 32, 4 * 2**20
# A handshake takes each node's loop milliseconds, which is longer than waiting for a connection that exists.
REQUESTS_PER_SOURCE = 2
# Ranges that have a second copy bear this much silence. Their holder is then passed over for a while.
PATIENCE_S, PASSED_OVER_S = 0.4, 10.0
LEFT_S = 60.0  # A gang's readers may have been told of a place this long before they read it.


def part_of(ranges: Sequence[Range], offset: int, length: int) -> list[Range]:
    """The ranges that give those bytes of all of them, laid back to back."""
    part = []
    for whole in ranges:
        if (start := max(offset, 0)) < (stop := min(offset + length, whole.length)):
            part.append(replace(whole, offset=whole.offset + start, length=stop - start))
        offset -= whole.length
    return part


def _other_than(source: str, wanted: Range) -> str:
    return wanted.second if wanted.second not in ("", source) else wanted.source


class _Request:
    """Ranges from one source. Other gathers may add theirs until it is sent."""

    def __init__(self, wants: list[Want], bytes_per_s: int, is_patient: bool) -> None:
        self.wants, self.bytes_per_s, self.is_patient = list(wants), bytes_per_s, is_patient
        self.bytes = sum(len(view) for _, view in wants)
        self.guests: list[asyncio.Future[bool]] = []  # Each learns whether its ranges have come.

    def join(self, other: "_Request") -> asyncio.Future[bool]:
        self.wants += other.wants
        self.bytes += other.bytes
        self.bytes_per_s = self.bytes_per_s and other.bytes_per_s and self.bytes_per_s + other.bytes_per_s
        self.guests.append(asyncio.get_running_loop().create_future())
        return self.guests[-1]


class _Turns(asyncio.Semaphore):
    """The gathers that want one source. If it is silent, they all fail together, and not one by one."""

    outage: str | None = None
    unsent: _Request | None = None

    def close(self, request: _Request) -> None:
        if self.unsent is request:
            self.unsent = None


class Fetcher:
    def __init__(self, catalog: Catalog, key: bytes) -> None:
        self._catalog, self._key = catalog, key
        self._idle = IdleSockets(SOCKETS_FOR_ALL_STORES)
        self._turns: WeakValueDictionary[str, _Turns] = WeakValueDictionary()
        self._dials = asyncio.Semaphore(HANDSHAKES_AT_ONCE)
        self._requests = asyncio.Semaphore(REQUESTS_AT_ONCE)
        self._slow_until: dict[str, float] = {}
        self._left_until: dict[tuple[str, str], float] = {}  # By source and group, as programs have said.
        self._ends: dict[Callable[[], None], tuple[str, str]] = {}  # What would cut each read short.
        self._pacer = Pacer(self._fill_from_either)

    def close(self) -> None:
        self._pacer.close()
        self._idle.close()

    def leave(self, groups: Mapping[str, Sequence[str]]) -> None:
        """Reads of these groups fail now, or after a short silence, and their readers ask where to go."""
        now, left = time.monotonic(), {(source, group) for source in groups for group in groups[source]}
        self._left_until = {
            read: until
            for read, until in self._left_until.items()
            if until > now and groups.get(read[0]) != []
        } | dict.fromkeys(left, now + LEFT_S)
        for source in filter(groups.get, groups):
            self._pass_over(source)
        for end in [end for end, read in self._ends.items() if read in left]:
            del self._ends[end]
            with contextlib.suppress(OSError):
                end()

    def has_left(self, source: str, group: str) -> bool:
        return time.monotonic() < self._left_until.get((source, group), 0)

    async def gather(self, ranges: Sequence[Range], target: memoryview, spread: Spread | None = None) -> None:
        """Fill `target` with the ranges, back to back. Nothing writes to it once this has ended."""
        own, ends = self._catalog.address, accumulate(wanted.length for wanted in ranges)
        sources = by_source(
            (own if each.second == own else each.source, (each, target[end - each.length : end]))
            for each, end in zip(ranges, ends, strict=True)
        )
        # In a random order, or a gang's readers would all begin with the same stores.
        sources = dict(random.sample(list(sources.items()), len(sources)))
        if spread:
            sources = await self._pacer.fetch(spread, sources)
        fills = starmap(self._fill_from_either, sources.items())
        for failure in filter(None, await asyncio.gather(*fills, return_exceptions=True)):
            raise failure

    @contextlib.asynccontextmanager
    async def stream(
        self, source: str, request: ReadRanges, is_patient: bool = True, size: int = 0
    ) -> AsyncIterator[tuple[Answer, list[int]]]:
        """Yield an answer that is about to deliver the ranges, and their lengths.

        Given the `size` of a paced answer, it first waits for about as long as all of that should take.
        """
        sock, read = None, (source, request.ranges[0].name.rpartition("/")[0])
        silence_s = SILENT_SOURCE_S if is_patient and not self.has_left(*read) else PATIENCE_S
        try:
            sock = self._idle.take(source) or await self._dial(read, silence_s)
            with self._ended_by(partial(sock.shutdown, socket.SHUT_RDWR), read):
                await send_async(sock, [frames.request_frame(request, 1)], silence_s)
                if size and request.bytes_per_s:
                    await await_bytes(sock, size, size / request.bytes_per_s + REQUEST_S)
                answer = Answer(sock, silence_s)
                yield answer, await answer.reply(request)
            self._idle.give(source, sock)
            sock = None
        except OSError as error:
            outage = f"{source} cannot be read: {str(error) or 'it is silent'}"
            if is_patient and (turns := self._turns.pop(source, None)):
                turns.outage = outage
            elif not is_patient:
                self._pass_over(source)
            raise UnreadableError(outage) from None
        finally:
            if sock:
                sock.close()

    async def _dial(self, read: tuple[str, str], timeout_s: float) -> socket.socket:
        async with asyncio.timeout(None) as limit:
            with self._ended_by(partial(limit.reschedule, 0), read):
                async with self._dials:
                    return await dial_async(read[0], self._key, timeout_s)

    @contextlib.contextmanager
    def _ended_by(self, end: Callable[[], None], read: tuple[str, str]) -> Iterator[None]:
        self._ends[end] = read
        try:
            yield
        finally:
            self._ends.pop(end, None)

    async def _fill_from_either(self, source: str, wants: list[Want], bytes_per_s: int = 0) -> None:
        """Long before the controller would call a silent source dead, so that a gang need not stop."""
        if not any(wanted.second for wanted, _ in wants):
            return await self._fill(source, wants, bytes_per_s)
        if not self._is_passed_over(source):
            try:
                return await self._fill(source, wants, bytes_per_s, is_patient=False)
            except UnreadableError:
                self._pass_over(source)
        others = by_source((_other_than(source, want[0]), want) for want in wants)
        for other, some in others.items():
            try:
                await self._fill(other, some, bytes_per_s)
            except UnreadableError:
                if other == source:
                    raise
                self._slow_until.pop(source, None)
                await self._fill(source, some)

    def _pass_over(self, source: str) -> None:
        self._slow_until[source] = time.monotonic() + PASSED_OVER_S

    def _is_passed_over(self, source: str) -> bool:
        return time.monotonic() < self._slow_until.get(source, 0)

    async def _fill(
        self, source: str, wants: list[Want], bytes_per_s: int = 0, is_patient: bool = True
    ) -> None:
        if source == self._catalog.address:
            return await self._copy_own(wants)
        if (turns := self._turns.get(source)) is None:
            turns = self._turns[source] = _Turns(REQUESTS_PER_SOURCE)
        request, unsent = partial(_Request, wants, bytes_per_s, is_patient), turns.unsent
        if unsent and unsent.is_patient == is_patient and unsent.bytes < SHARED_REQUEST_BYTES:
            if await unsent.join(request()):
                return
        elif await self._lead(source, turns, request()):
            return
        async with turns, self._requests:  # Alone, since another gather's range may have been refused.
            await self._read(source, turns, request())

    async def _lead(self, source: str, turns: _Turns, request: _Request) -> bool:
        """Send a request that others may join. Returns False if one has, and it failed."""
        turns.unsent, have_come = request, False
        try:
            async with turns, self._requests:
                turns.close(request)
                await self._read(source, turns, request)
            have_come = True
        except UnreadableError:
            if not request.guests:
                raise
        finally:
            turns.close(request)
            for guest in request.guests:
                if not guest.done():
                    guest.set_result(have_come)
        return have_come

    async def _read(self, source: str, turns: _Turns, request: _Request) -> None:
        ranges, targets = zip(*request.wants, strict=True)
        is_patient, asked = request.is_patient, ReadRanges(list(ranges), bytes_per_s=request.bytes_per_s)
        if turns.outage or (not is_patient and self._is_passed_over(source)):
            raise UnreadableError(turns.outage or f"{source} was silent a moment ago")
        async with self.stream(source, asked, is_patient, request.bytes) as (answer, _):
            await answer.fill(targets)

    async def _copy_own(self, wants: list[Want]) -> None:
        def copy() -> None:
            for (extent, offset, _), (_, target) in zip(spans, wants, strict=True):
                self._catalog.space.read_into(extent, offset, target)

        ranges = [wanted for wanted, _ in wants]
        with self._catalog.pinned(wanted.name for wanted in ranges) as extents:
            spans = spans_of(self._catalog, ranges, extents)
            await self._catalog.space.off_loop(extents, copy)
