"""A member's end of its relay."""

import os
import socket
from collections.abc import Callable, Sequence

import numpy as np

from drumline.errors import Error
from drumline.training.collectives.connect import Listener, dial_peer, receive_descriptors
from drumline.training.collectives.exchange import ADD_WORDS, Array, Combiner
from drumline.training.collectives.link import Link
from drumline.training.collectives.relay.board import RESULTS_KEPT, SEGMENT_BYTES, Board, Note
from drumline.training.collectives.relay.frames import Bytes
from drumline.training.collectives.stamp import mismatch


class RelayExchange:
    """It never fails for a lost peer. The relay tells the driver, which replaces or ends this process."""

    def __init__(
        self, listener: Listener, address: str, rank: int, team: Sequence[int], generation: int
    ) -> None:
        self._rank, self._team, self._member = rank, team, team.index(rank)
        self.link = link = Link(socket.socket(socket.AF_UNIX), rank, rank)  # For a new replica's file guard.
        dial_peer(link, address, listener, generation)
        memory, bell, self.pieces_fd = receive_descriptors(link, 3)
        self._board = Board(len(team), memory, bell)
        self.fds = self._board.fds  # A fork needs them to offer.
        self.begin_at(0)

    def begin_at(self, call: int) -> None:
        """A replica that joins a running gang begins where its twin handed over."""
        self.call = call
        self._board.begin_at(self._member, call)

    def reduce(
        self,
        stamp: bytes,
        flags: int,
        combiner: Combiner,
        source: Array,
        target: Array,
        spin_s: float,
        meanwhile: Callable[[], None] | None,
    ) -> int:
        given, out, agreed = source.view(np.uint8), target.view(np.uint8), 0
        for start in range(0, len(given) or 1, SEGMENT_BYTES):
            segment = given[start : start + SEGMENT_BYTES]
            self.offer(self._member, stamp, flags & ~agreed, combiner, segment.data)
            if meanwhile:
                meanwhile()
            note, result = self._board.await_result(self.call, spin_s)
            if note.stamp != stamp:
                raise self.mismatch(stamp, note.stamp)
            out[start : start + SEGMENT_BYTES] = result
            agreed |= note.flags
            self.begin_at(self.call + 1)
        return agreed

    def gather(
        self,
        stamp: bytes,
        flags: int,
        starts: Sequence[int],
        words: Array,
        spin_s: float,
        meanwhile: Callable[[], None] | None,
    ) -> int:
        return self.reduce(stamp, flags, ADD_WORDS, words, words, spin_s, meanwhile)

    def offer(self, member: int, stamp: bytes, flags: int, combiner: Combiner, vector: memoryview) -> None:
        """In that member's name, unless another process has. Its stamp then tells of an unmatched call."""
        if self._board.claim(member, self.call):
            self._board.slots[member].data[: len(vector)] = vector
            self._board.offer(member, Note(self.call, len(vector), *combiner, flags, stamp))

    def has_offered(self) -> bool:
        """Whether any process has made this member's offer."""
        return self._board.has_offer(self._member, self.call)

    def recover_offer(self) -> None:
        """Call it once the forks that may have been making this member's offer have ended."""
        self._board.recover(self._member, self.call)

    def collect(self, spin_s: float, meanwhile: Callable[[], None]) -> tuple[Note, Bytes]:
        """End a call in which any member may have made this one's offer."""
        meanwhile()
        note, result = self._board.await_result(self.call, spin_s)
        result = result.copy()
        self.begin_at(self.call + 1)
        return note, result

    def overhear(self, call: int, size: int, spin_s: float) -> Bytes:
        """A call's result, for a fork. The relay does not wait for that, so it may be a later call's."""
        self._board.await_result(call, spin_s)
        return self._board.results[call % RESULTS_KEPT][:size].copy()

    def mismatch(self, own: bytes, theirs: bytes) -> Error:
        return mismatch(self._rank, own, self._team[self._member - 1], theirs)

    def close(self) -> None:
        self.link.close()
        self._board.close()
        os.close(self.pieces_fd)
