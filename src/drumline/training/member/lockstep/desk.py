"""The memory in which a member leads its forks. A fork can write to no other that is shared."""

import mmap
import os

from drumline.training.collectives import _atomics
from drumline.training.collectives.exchange import Array
from drumline.training.collectives.pieces import MOST_BATCH_BYTES, MOST_RESULT_BYTES, SHELVES, Shelf

_LINE = 16  # Of words.
_SHELVED, _OPENED, _SUMMED, _BATCHES_AT = range(0, 4 * _LINE, _LINE)
_SEATS_AT = _BATCHES_AT + SHELVES * _LINE
_ROOM_BYTES = 2 * MOST_RESULT_BYTES + MOST_BATCH_BYTES  # For a turn's sum, and then its probe's pickle.
_EPOCH, _INDEX, _ROWS, _PROBE_BYTES, _CALL = range(5)  # In a batch's line.
_REACHED, _STATE = range(2)  # In a seat's.


def shelf_of(turn: int) -> Shelf:
    return Shelf(turn % SHELVES, turn)


class Desk:
    """A turn is one batch and its call. They count from 1, in which the forks begin."""

    def __init__(self, fd: int, forks: int) -> None:
        self._sums_at = 8 * (_SEATS_AT + forks * _LINE)
        os.ftruncate(fd, size := self._sums_at + SHELVES * _ROOM_BYTES)
        self._memory = mmap.mmap(fd, size)
        self._words = memoryview(self._memory)[: self._sums_at].cast("Q")
        self._reached = self._words[_SEATS_AT + _REACHED :: _LINE]
        self._states = self._words[_SEATS_AT + _STATE :: _LINE]

    # The member's side.

    def has_room_for(self, turn: int) -> bool:
        """Whether every fork has left the turn that last had its shelf."""
        return min(self._reached) > turn - SHELVES

    def announce(self, turn: int, epoch: int, index: int, rows: int, probe: bytes) -> None:
        """Its rows are on their shelf."""
        words, line = self._words, _line_of(turn)
        words[line + _EPOCH], words[line + _INDEX], words[line + _ROWS] = epoch, index, rows
        words[line + _PROBE_BYTES], at = len(probe), self._sum_at(turn) + MOST_RESULT_BYTES
        self._memory[at : at + len(probe)] = probe
        _atomics.store(self._memory, 8 * _SHELVED, turn, True)

    def open(self, turn: int, call: int) -> None:
        """`call` is the relay's number for its sum."""
        self._words[_line_of(turn) + _CALL] = call
        _atomics.store(self._memory, 8 * _OPENED, turn, True)

    def all_have(self, turn: int, state: int) -> bool:
        """Of the forks that can have taken a piece. Ask once all pieces are done."""
        shown = zip(self._reached, self._states, strict=True)
        return all(theirs == state for reached, theirs in shown if reached >= turn)

    def keep_sum(self, turn: int, total: Array) -> None:
        """Before any further call, after a few of which the relay no longer has it."""
        at = self._sum_at(turn)
        self._memory[at : at + total.nbytes] = total  # type: ignore[call-overload]
        _atomics.store(self._memory, 8 * _SUMMED, turn)

    # A fork's side.

    def await_batch(self, turn: int) -> tuple[int, int, int]:
        """Its epoch, index and rows."""
        _atomics.wait_until(self._memory, 8 * _SHELVED, turn, 0)
        words, line = self._words, _line_of(turn)
        return words[line + _EPOCH], words[line + _INDEX], words[line + _ROWS]

    def probe_of(self, turn: int) -> bytes:
        at = self._sum_at(turn) + MOST_RESULT_BYTES
        return self._memory[at : at + self._words[_line_of(turn) + _PROBE_BYTES]]

    def show(self, seat: int, turn: int, state: int) -> None:
        """Before it takes a piece."""
        self._states[seat] = state
        _atomics.store(self._memory, 8 * (_SEATS_AT + seat * _LINE + _REACHED), turn)

    def await_call(self, turn: int) -> int:
        _atomics.wait_until(self._memory, 8 * _OPENED, turn, 0)
        return self._words[_line_of(turn) + _CALL]

    def kept_sum(self, turn: int, size: int) -> bytearray | None:
        """None if the member has yet to keep it."""
        if _atomics.add(self._memory, 8 * _SUMMED, 0) < turn:
            return None
        return bytearray(self._memory[(at := self._sum_at(turn)) : at + size])

    def _sum_at(self, turn: int) -> int:
        return self._sums_at + turn % SHELVES * _ROOM_BYTES


def _line_of(turn: int) -> int:
    return _BATCHES_AT + turn % SHELVES * _LINE
