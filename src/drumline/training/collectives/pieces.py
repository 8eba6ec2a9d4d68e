"""The memory in which a node's members share the pieces of their batches. See journal/pieces.md."""

import mmap
import os
import pickle
import struct
from array import array
from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache
from math import prod
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from drumline.errors import GangFailedError
from drumline.system.cgroups import usable_cores
from drumline.training.collectives import _atomics
from drumline.training.collectives._loop import combine_tree
from drumline.training.collectives.exchange import Array, Combiner
from drumline.training.collectives.relay.board import SEGMENT_BYTES
from drumline.training.collectives.stamp import CALL, OTHER_CONSTANTS, Call

MOST_PIECES = 16  # Of one batch.
MOST_BATCH_BYTES, MOST_RESULT_BYTES = 256 * 2**20, SEGMENT_BYTES  # Only what is used takes memory.
SHELVES = 6  # For each member.
SLOW = 1.5  # A member whose pieces take this many times the usual may leave the last ones to the others.
_LINE = 128
_TAKERS, _PACES_AT = 0, _LINE
_KEY, _TAKEN, _DONE, _ABOUT = 0, 8, 16, 24  # In a shelf's line.
# Whether only its owner takes its pieces. And the key and state with which that member took another's.
_IS_KEPT, _HELPED_IN, _HELPED_WITH = 48, 64, 72
_ABOUT_ROWS = struct.Struct("<qQq")  # Their number, the digest of their form, and the owner's flags.

Rows = Mapping[str, Array]
Form = tuple[
    tuple[str, np.dtype[np.generic], tuple[int, ...]], ...
]  # Each column's name, type and row shape.


class Shelf(NamedTuple):
    """Where each member puts its rows for one call. No member is far enough ahead to reuse it too soon."""

    number: int
    key: int  # Above 0, and another for each use.


class Piece(NamedTuple):
    member: int  # Whose batch it is from.
    number: int
    of: int  # The number of pieces in that batch.
    rows: dict[str, Array]


class PieceTable:
    """Each piece is taken once, by any member of the node. Its result lies in a cell of its own."""

    def __init__(self, fd: int, members: int, member: int) -> None:
        self._member, self._own_first = member, [(member + turn) % members for turn in range(members)]
        self._cores = usable_cores()
        self._lines_at = _PACES_AT + -(-8 * members // _LINE) * _LINE
        self._calls_at = self._lines_at + members * SHELVES * _LINE
        rows_at = self._calls_at + members * MOST_PIECES * _LINE
        self._cells_at = cells_at = rows_at + members * SHELVES * MOST_BATCH_BYTES
        os.ftruncate(fd, size := cells_at + members * MOST_PIECES * MOST_RESULT_BYTES)
        self._memory = mmap.mmap(fd, size)
        everything = np.frombuffer(self._memory, np.uint8)
        self._shelves = everything[rows_at:cells_at].reshape(members, SHELVES, -1)
        self._cells = [list(each) for each in everything[cells_at:].reshape(members, MOST_PIECES, -1)]
        self._paces = memoryview(self._memory)[_PACES_AT : _PACES_AT + 8 * members].cast("d")
        self._columns = lru_cache(4 * members * SHELVES)(self._lay_out)
        self._digest_of_form = lru_cache(16)(lambda form: xxh3_64_intdigest(repr(form).encode()))

    def put(self, shelf: Shelf, rows: Rows, count: int, form: Form, flags: int, is_kept: bool) -> None:
        """If `is_kept`, this member alone computes the batch, and helps with no other."""
        self._put_rows(shelf, rows, count, form)
        line = self._line(self._member, shelf)
        struct.pack_into("<qq", self._memory, line + _TAKEN, 0, 0)
        _ABOUT_ROWS.pack_into(self._memory, line + _ABOUT, count, self._digest_of_form(form), flags)
        self._memory[line + _IS_KEPT] = is_kept
        _atomics.store(self._memory, line + _KEY, shelf.key)

    def _put_rows(self, shelf: Shelf, rows: Rows, count: int, form: Form) -> None:
        columns, rest = self._columns(self._member, shelf.number, count, form)
        for name, column in columns.items():
            column[...] = rows[name]
        if len(columns) < len(form):
            objects = pickle.dumps({name: rows[name] for name in rows if name not in columns}, 5)
            _check_size(MOST_BATCH_BYTES - len(rest) + len(objects))
            rest.data[: len(objects)] = objects

    def take(self, shelf: Shelf, form: Form, piece_rows: int, state: Callable[[], int]) -> Iterator[Piece]:
        """Yield pieces until none is left on the shelves that are full, beginning with this member's own.

        Before it takes another's, it shows the digest that `state` gives.
        """
        if self._memory[self._line(self._member, shelf) + _IS_KEPT]:
            yield from self._pieces(shelf, form, piece_rows, None)
            return
        # One more would take a core from another in mid-piece. Those at work will see this one's shelf.
        if _atomics.add(self._memory, _TAKERS, 0) >= self._cores:
            return
        pace_s, usual_s = self._paces[self._member], sorted(self._paces)[(len(self._paces) - 1) // 2]
        if pace_s > SLOW * usual_s > 0:
            self._paces[self._member] *= 0.98  # So that one which is left nothing is timed again.
            pieces = self._pieces(shelf, form, piece_rows, state)
            while not self._others_end_sooner(shelf, piece_rows, pace_s / usual_s) and (
                piece := next(pieces, None)
            ):
                yield piece
            return
        _atomics.add(self._memory, _TAKERS, 1)
        yield from self._pieces(shelf, form, piece_rows, state)
        _atomics.add(self._memory, _TAKERS, -1)
        # A slow member may have filled its shelf since, and have counted on this one.
        yield from self._pieces(shelf, form, piece_rows, state)

    def rows_on(self, shelf: Shelf, count: int, form: Form) -> Rows:
        return self._shelved(self._member, shelf, count, form)

    def helpers_states(self, shelf: Shelf, count: int, spin_s: float) -> set[int]:
        """Those of all members that can have taken one of this member's pieces."""
        if _atomics.add(self._memory, self._line(self._member, shelf) + _TAKEN, 0) < count:
            self.await_own(shelf, count, spin_s)
        lines = (self._line(member, shelf) for member in self._own_first[1:])
        return {
            struct.unpack_from("<Q", self._memory, line + _HELPED_WITH)[0]
            for line in lines
            if _atomics.add(self._memory, line + _HELPED_IN, 0) == shelf.key
        }

    def own_again(
        self, shelf: Shelf, rows: Rows, form: Form, piece_rows: int
    ) -> Iterator[tuple[Piece, Array]]:
        """This member's pieces, which must all be done, each with the cell that its result begins."""
        total = len(next(iter(rows.values())))
        self._put_rows(shelf, rows, total, form)  # The function may have changed them.
        columns, (count, length) = self._shelved(self._member, shelf, total, form), cut(total, piece_rows)
        for number in range(count):
            yield _piece_of(columns, self._member, number, count, length), self._cells[self._member][number]

    def finish(self, shelf: Shelf, piece: Piece, call: bytes, result: Array, seconds: float) -> bool:
        """Returns True if this was the last of its batch. `call` describes the result."""
        member, number, count, _ = piece
        at = self._cell_at(member, number)
        self._memory[at : at + result.nbytes] = result  # type: ignore[call-overload]
        at = self._call_at(member, number)
        self._memory[at : at + CALL.size] = call
        # A single long piece says little: the core may be sound again.
        pace_s = self._paces[self._member] or seconds
        self._paces[self._member] = 0.75 * pace_s + 0.25 * min(seconds, 2 * pace_s)
        return _atomics.add(self._memory, self._line(member, shelf) + _DONE, 1) == count

    def wake(self, shelf: Shelf, piece: Piece) -> None:
        _atomics.store(self._memory, self._line(piece.member, shelf) + _DONE, piece.of, True)

    def await_own(self, shelf: Shelf, count: int, spin_s: float) -> None:
        _atomics.wait_until(self._memory, self._line(self._member, shelf) + _DONE, count, spin_s)

    def call_of(self, member: int, count: int) -> bytes:
        lines = self._memory[self._call_at(member, 0) : self._call_at(member, count)]
        if lines == lines[:_LINE] * count:
            return lines[: CALL.size]
        call, *others = {lines[at : at + CALL.size] for at in range(0, len(lines), _LINE)}
        if any(Call.unpack(each).root != Call.unpack(call).root for each in others):
            raise GangFailedError(OTHER_CONSTANTS)
        raise GangFailedError("map_reduce's function must return the same shape and type for every piece")

    def flags_of(self, shelf: Shelf, member: int) -> int:
        return int(_ABOUT_ROWS.unpack_from(self._memory, self._line(member, shelf) + _ABOUT)[2])

    def add_up(self, member: int, count: int, combiner: Combiner, out: Array) -> None:
        """From the first piece to the last. `out` is of bytes."""
        combine_tree(combiner, _in_a_row(count), self._memory, self._cell_at(member, 0), out)

    def _pieces(
        self, shelf: Shelf, form: Form, piece_rows: int, state: Callable[[], int] | None
    ) -> Iterator[Piece]:
        """Without `state`, only its own."""
        memory, own_digest = self._memory, self._digest_of_form(form)
        for member in self._own_first if state else [self._member]:
            line = self._line(member, shelf)
            if _atomics.add(memory, line + _KEY, 0) != shelf.key:
                continue
            rows, digest, _ = _ABOUT_ROWS.unpack_from(memory, line + _ABOUT)
            if digest != own_digest:
                raise GangFailedError("the ranks gave map_reduce batches with other columns or types")
            count, length = cut(rows, piece_rows)
            if state and member != self._member:
                if memory[line + _IS_KEPT] or _atomics.add(memory, line + _TAKEN, 0) >= count:
                    continue
                struct.pack_into("<Q", memory, self._line(self._member, shelf) + _HELPED_WITH, state())
                _atomics.store(memory, self._line(self._member, shelf) + _HELPED_IN, shelf.key)
            columns = None
            while (number := _atomics.add(memory, line + _TAKEN, 1) - 1) < count:
                columns = columns or self._shelved(member, shelf, rows, form)
                yield _piece_of(columns, member, number, count, length)

    def _shelved(self, member: int, shelf: Shelf, rows: int, form: Form) -> Rows:
        columns, rest = self._columns(member, shelf.number, rows, form)
        if len(columns) == len(form):
            return columns
        found = columns | pickle.loads(rest.data)
        return {name: found[name] for name, *_ in form}

    def _others_end_sooner(self, shelf: Shelf, piece_rows: int, slowness: float) -> bool:
        left = 0
        for member in self._own_first:
            key, taken, _, rows = struct.unpack_from("<4q", self._memory, self._line(member, shelf))
            left += max(cut(rows, piece_rows)[0] - taken, 0) if key == shelf.key else 0
        takers = _atomics.add(self._memory, _TAKERS, 0)
        return takers > 0 and left / takers + 1 < slowness

    def _lay_out(self, member: int, shelf: int, rows: int, form: Form) -> tuple[dict[str, Array], Array]:
        """The columns of numbers, which are aligned alike on every shelf, and the room for the others."""
        room, columns, at = self._shelves[member, shelf], {}, 0
        for name, dtype, shape in form:
            if not dtype.hasobject:
                _check_size(end := at + rows * prod(shape) * dtype.itemsize)
                columns[name] = np.ndarray((rows, *shape), dtype, room, at)
                at = -(-end // _LINE) * _LINE
        return columns, room[at:]

    def _line(self, member: int, shelf: Shelf) -> int:
        return self._lines_at + (member * SHELVES + shelf.number) * _LINE

    def _cell_at(self, member: int, number: int) -> int:
        return self._cells_at + (member * MOST_PIECES + number) * MOST_RESULT_BYTES

    def _call_at(self, member: int, number: int) -> int:
        return self._calls_at + (member * MOST_PIECES + number) * _LINE


@lru_cache(64)
def cut(rows: int, piece_rows: int) -> tuple[int, int]:
    """How many pieces a batch has, and the length of all but the last. An empty batch is one piece."""
    count = min(-(-rows // piece_rows), MOST_PIECES) or 1
    length = -(-rows // count)
    return -(-rows // length) if rows else 1, length


@lru_cache(MOST_PIECES)
def _in_a_row(count: int) -> bytes:
    """The steps by which `combine_tree` adds so many cells, from the first to the last."""
    later = (step for number in range(1, count) for step in (number * MOST_RESULT_BYTES, -1))
    return array("q", [0, *later]).tobytes()


def _piece_of(columns: Rows, member: int, number: int, count: int, length: int) -> Piece:
    part = slice(number * length, (number + 1) * length)
    return Piece(member, number, count, {name: column[part] for name, column in columns.items()})


def _check_size(size: int) -> None:
    if size > MOST_BATCH_BYTES:
        raise ValueError(f"a batch for map_reduce may have at most {MOST_BATCH_BYTES // 2**20} MiB")
