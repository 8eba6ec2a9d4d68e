"""A member's end of its relay."""

import socket
from collections.abc import Callable, Sequence

import numpy as np

from drumline.training.collectives.connect import Listener, dial_peer, receive_descriptors
from drumline.training.collectives.exchange import ADD_WORDS, Array, Combiner
from drumline.training.collectives.link import Link
from drumline.training.collectives.relay.board import SEGMENT_BYTES, Board, Note
from drumline.training.collectives.stamp import is_checked, mismatch


class RelayExchange:
    """It never fails for a lost peer. The relay tells the driver, which replaces or ends this process."""

    def __init__(
        self, listener: Listener, address: str, rank: int, team: Sequence[int], generation: int
    ) -> None:
        self._rank, self._team, self._member = rank, team, team.index(rank)
        link = Link(socket.socket(socket.AF_UNIX), rank, rank)
        try:
            dial_peer(link, address, listener, generation)
            self._board = Board(len(team), *receive_descriptors(link, 2))
        finally:
            link.close()
        self.begin_at(0)

    def begin_at(self, call: int) -> None:
        """A copy that joins a running gang begins where its twin handed over."""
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
            self._board.slots[self._member][: len(segment)] = segment
            note = Note(self.call, len(segment), *combiner, flags & ~agreed, is_checked(stamp), stamp)
            self._board.offer(self._member, note)
            if meanwhile:
                meanwhile()
            note, result = self._board.await_result(self.call, spin_s)
            if note.stamp != stamp:
                raise mismatch(self._rank, stamp, self._team[self._member - 1], note.stamp)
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

    def close(self) -> None:
        self._board.close()
