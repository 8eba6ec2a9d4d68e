"""One rank's part in a collective call, as instructions that `_loop` carries out. Pure."""

from array import array
from enum import IntEnum
from typing import NamedTuple

CACHE_LINE_BYTES = 64
NOTE_BYTES = 128  # As in `_loop.c`.
CIRCLE = -1  # In place of a peer.


class Buffer(IntEnum):
    SOURCE = 0  # Only read.
    TARGET = 1
    SCRATCH = 2
    SHARED = 3  # Mapped by all members of a node.


class _Code(IntEnum):  # As in `_loop.c`.
    SEND = 0
    RECEIVE = 1
    PAYLOAD = 2
    WAIT = 3
    COMBINE = 4
    COPY = 5
    MEET = 6


class ByteSpan(NamedTuple):
    """Bytes of a buffer."""

    buffer: Buffer
    start: int
    size: int

    def part(self, index: int, parts: int, width: int) -> "ByteSpan":
        """One of `parts` nearly equal runs of whole elements."""
        start, stop = (self.size // width * each // parts * width for each in (index, index + 1))
        return ByteSpan(self.buffer, self.start + start, stop - start)

    def repeated(self, index: int) -> "ByteSpan":
        """In a row of spans like this one, each on cache lines of its own."""
        stride = -(-self.size // CACHE_LINE_BYTES) * CACHE_LINE_BYTES
        return self._replace(start=self.start + index * stride)


_UNUSED = ByteSpan(Buffer.SOURCE, 0, 0)


class Schedule:
    """Sends and receives only note a frame. `wait` moves all that were noted, at once and in any order.

    Between two waits there may be one frame to each peer and one from it. A frame without a payload still
    carries its stamp and flags.
    """

    def __init__(self) -> None:
        self.instructions = array("q")
        self.peers: list[int] = []  # Instructions name a peer by its index here.
        self.scratch_bytes = 0

    def send(self, peer: int, *payload: ByteSpan) -> None:
        self._add_frame(_Code.SEND, peer, payload)

    def receive(self, peer: int, *payload: ByteSpan) -> None:
        self._add_frame(_Code.RECEIVE, peer, payload)

    def wait(self) -> None:
        self._add(_Code.WAIT, 0)

    def combine(self, lower: ByteSpan, upper: ByteSpan, out: ByteSpan) -> None:
        """The lower ranks' value goes first everywhere, which settles NaN payloads and signed zeros."""
        self._add(_Code.COMBINE, 0, out, lower, upper)

    def copy(self, source: ByteSpan, out: ByteSpan) -> None:
        self._add(_Code.COPY, 0, out, source)

    def meet(self, notes: ByteSpan, place: int) -> None:
        """Wait for the ranks that share this memory, and compare stamps and flags as frames would.

        It has a counter, and then two notes for each of them, which are used in turn.
        """
        if CIRCLE not in self.peers:
            self.peers.append(CIRCLE)
        own = ByteSpan(notes.buffer, notes.start + (1 + 2 * place) * NOTE_BYTES, 2 * NOTE_BYTES)
        self._add(_Code.MEET, self.peers.index(CIRCLE), notes, own)

    def _add_frame(self, code: _Code, peer: int, payload: tuple[ByteSpan, ...]) -> None:
        if peer not in self.peers:
            self.peers.append(peer)
        self._add(code, self.peers.index(peer))
        for span in payload:
            self._add(_Code.PAYLOAD, 0, span)

    def _add(self, code: _Code, argument: int, *spans: ByteSpan) -> None:
        self.instructions.extend((code, argument))
        for span in (*spans, _UNUSED, _UNUSED, _UNUSED)[:3]:
            self.instructions.extend(span)
            if span.buffer == Buffer.SCRATCH:
                self.scratch_bytes = max(self.scratch_bytes, span.start + span.size)
