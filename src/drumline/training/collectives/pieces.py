"""The memory in which a node's members share the pieces of their batches. See journal/pieces.md."""

import mmap
import os
import pickle
import struct
from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache, partial
from math import prod
from time import perf_counter
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from drumline.errors import GangFailedError
from drumline.system.cgroups import usable_cores
from drumline.training.collectives import _atomics, _pieces
from drumline.training.collectives.exchange import Array
from drumline.training.collectives.relay.board import SEGMENT_BYTES
from drumline.training.collectives.stamp import CALL, DTYPES, OTHER_CONSTANTS, Call

MOST_PIECES = 16  # Of one batch.
MOST_BATCH_BYTES, MOST_RESULT_BYTES = 256 * 2**20, SEGMENT_BYTES  # Only what is used takes memory.
SHELVES = 6  # For each member.
SLOW = 1.5  # A member whose pieces take this many times the usual may leave the last ones to the others.
_LINE = 128
_PACES_AT = _LINE  # Before them, how many members are taking pieces from each shelf.
_TAKEN, _ADDED, _KEY, _ABOUT = 0, 16, 24, 32  # In a shelf's line, whose first three words are `_pieces`'s.
# Whether only its owner takes its pieces. And the key and state with which that member took another's.
_IS_KEPT, _HELPED_IN, _HELPED_WITH = 56, 64, 72
_NOTE = struct.Struct(f"<qq{CALL.size}s{_LINE - 16 - CALL.size}x")  # A result's bytes, type and call.
_ABOUT_ROWS = struct.Struct("<qQq")  # Their number, the digest of their form, and the owner's flags.

Rows = Mapping[str, Array]
Form = tuple[
    tuple[str, np.dtype[np.generic], tuple[int, ...]], ...
]  # Each column's name, type and row shape.


class Shelf(NamedTuple):
    """Where each member puts its rows for one call. No member is far enough ahead to reuse it too soon."""

    number: int
    key: int  # Above 0, and another for each use.


class Lot(NamedTuple):
    """One member's batch, of which this process gets some pieces."""

    member: int
    columns: Rows
    pieces: int
    length: int  # Of all pieces but the last.
    numbers: Iterator[int]  # Each is taken as it is asked for.
    # Given a piece's number, `pieces`, the note, the result and whether it must stay, as in `_pieces.finish`.
    finish: Callable[[int, int, bytes, Array, bool], bool]


class PieceTable:
    """Each piece is taken once, by any member of the node. Results are added first to last, as they end."""

    def __init__(self, fd: int, members: int, member: int) -> None:
        self._member, self._own_first = member, [(member + turn) % members for turn in range(members)]
        self._cores = usable_cores()
        self._lines_at = _PACES_AT + -(-8 * members // _LINE) * _LINE
        notes_at = self._lines_at + members * SHELVES * _LINE
        rows_at = notes_at + members * MOST_PIECES * _LINE
        cells_at = rows_at + members * SHELVES * MOST_BATCH_BYTES
        os.ftruncate(fd, size := cells_at + members * (MOST_PIECES + 1) * MOST_RESULT_BYTES)
        self._memory = mmap.mmap(fd, size)
        everything = np.frombuffer(self._memory, np.uint8)
        self._shelves = everything[rows_at:cells_at].reshape(members, SHELVES, -1)
        self._view = view = memoryview(self._memory)
        self._notes, self._cells = _split(view[notes_at:rows_at], members), _split(view[cells_at:], members)
        self._paces = view[_PACES_AT : _PACES_AT + 8 * members].cast("d")
        self._columns = lru_cache(4 * members * SHELVES)(self._lay_out)
        self._digest_of_form = lru_cache(16)(lambda form: xxh3_64_intdigest(repr(form).encode()))

    def put(self, shelf: Shelf, rows: Rows, count: int, form: Form, flags: int, is_kept: bool) -> None:
        """If `is_kept`, this member alone computes the batch, and helps with no other."""
        line = self._line(self._member, shelf)
        struct.pack_into("<3Q", self._memory, line + _TAKEN, _first_ticket(shelf), 0, 0)
        self._put_rows(shelf, rows, count, form)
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

    def rows_on(self, shelf: Shelf, count: int, form: Form) -> Rows:
        return self._shelved(self._member, shelf, count, form)

    def lots(self, shelf: Shelf, form: Form, piece_rows: int, state: Callable[[], int]) -> Iterator[Lot]:
        """Until no piece is left on the shelves that are full, beginning with this member's own.

        Before it takes another's, it shows the digest that `state` gives.
        """
        if self._memory[self._line(self._member, shelf) + _IS_KEPT]:
            return self._lots(shelf, form, piece_rows, None)
        return self._shared_lots(shelf, form, piece_rows, state)

    def helpers_states(self, shelf: Shelf, count: int, spin_s: float) -> set[int]:
        """Those of all members that can have taken one of this member's pieces."""
        if self._taken(self._line(self._member, shelf)) < count:
            self.await_own(shelf, count, spin_s)
        lines = (self._line(member, shelf) for member in self._own_first[1:])
        return {
            struct.unpack_from("<Q", self._memory, line + _HELPED_WITH)[0]
            for line in lines
            if _atomics.add(self._memory, line + _HELPED_IN, 0) == shelf.key
        }

    def own_again(self, shelf: Shelf, rows: Rows, count: int, form: Form) -> Rows:
        """The function may have changed them on the shelf. All of their pieces must have ended."""
        self._put_rows(shelf, rows, count, form)
        return self.rows_on(shelf, count, form)

    def cell_of(self, member: int, number: int = MOST_PIECES) -> memoryview:
        """It begins with the batch's sum, or with that piece's result if that had to stay."""
        return self._cells[member][number * MOST_RESULT_BYTES : (number + 1) * MOST_RESULT_BYTES]

    def wake(self, shelf: Shelf, lot: Lot) -> None:
        _atomics.store(self._memory, self._line(lot.member, shelf) + _ADDED, lot.pieces, True)

    def await_own(self, shelf: Shelf, count: int, spin_s: float) -> None:
        _atomics.wait_until(self._memory, self._line(self._member, shelf) + _ADDED, count, spin_s)

    def call_of(self, member: int, count: int) -> bytes:
        """Ask before using a sum, which is void if its pieces were unlike."""
        notes = self._notes[member][: count * _LINE].tobytes()
        if notes == notes[:_LINE] * count:
            return notes[16 : 16 + CALL.size]
        if len({Call.unpack(call).root for _, _, call in _NOTE.iter_unpack(notes)}) > 1:
            raise GangFailedError(OTHER_CONSTANTS)
        raise GangFailedError("map_reduce's function must return the same shape and type for every piece")

    def flags_of(self, shelf: Shelf, member: int) -> int:
        return int(_ABOUT_ROWS.unpack_from(self._memory, self._line(member, shelf) + _ABOUT)[2])

    def _shared_lots(
        self, shelf: Shelf, form: Form, piece_rows: int, state: Callable[[], int]
    ) -> Iterator[Lot]:
        def lots(may_take: Callable[[], bool] = lambda: True) -> Iterator[Lot]:
            for lot in self._lots(shelf, form, piece_rows, state) if may_take() else ():
                yield lot._replace(numbers=self._timed(lot.numbers, may_take))

        takers = 8 * shelf.number
        # One more would take a core from another in mid-piece. Those at work will see this one's shelf.
        if _atomics.add(self._memory, takers, 0) >= self._cores:
            return
        pace_s, usual_s = self._paces[self._member], sorted(self._paces)[(len(self._paces) - 1) // 2]
        if pace_s > SLOW * usual_s > 0:
            self._paces[self._member] *= 0.98  # So that one which is left nothing is timed again.
            yield from lots(lambda: not self._others_end_sooner(shelf, piece_rows, pace_s / usual_s))
            return
        _atomics.add(self._memory, takers, 1)
        yield from lots()
        _atomics.add(self._memory, takers, -1)
        # A slow member may have filled its shelf since, and have counted on this one.
        yield from lots()

    def _timed(self, numbers: Iterator[int], may_take: Callable[[], bool]) -> Iterator[int]:
        while may_take() and (number := next(numbers, -1)) >= 0:
            began = perf_counter()
            yield number
            # A single long piece says little: the core may be sound again.
            seconds = perf_counter() - began
            pace_s = self._paces[self._member] or seconds
            self._paces[self._member] = 0.75 * pace_s + 0.25 * min(seconds, 2 * pace_s)

    def _lots(
        self, shelf: Shelf, form: Form, piece_rows: int, state: Callable[[], int] | None
    ) -> Iterator[Lot]:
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
            if self._taken(line) >= count:
                continue
            if state and member != self._member:
                if memory[line + _IS_KEPT]:
                    continue
                struct.pack_into("<Q", memory, self._line(self._member, shelf) + _HELPED_WITH, state())
                _atomics.store(memory, self._line(self._member, shelf) + _HELPED_IN, shelf.key)
            tally = self._view[line : line + _LINE]
            numbers = iter(partial(_pieces.take, tally, _first_ticket(shelf), count), -1)
            finish = partial(_pieces.finish, tally, self._notes[member], self._cells[member])
            yield Lot(member, self._shelved(member, shelf, rows, form), count, length, numbers, finish)

    def _taken(self, line: int) -> int:
        return _atomics.add(self._memory, line + _TAKEN, 0) & 0xFF

    def _shelved(self, member: int, shelf: Shelf, rows: int, form: Form) -> Rows:
        columns, rest = self._columns(member, shelf.number, rows, form)
        if len(columns) == len(form):
            return columns
        found = columns | pickle.loads(rest.data)
        return {name: found[name] for name, *_ in form}

    def _others_end_sooner(self, shelf: Shelf, piece_rows: int, slowness: float) -> bool:
        left = 0
        for member in self._own_first:
            taken, _, _, key, rows = struct.unpack_from("<5q", self._memory, self._line(member, shelf))
            left += max(cut(rows, piece_rows)[0] - (taken & 0xFF), 0) if key == shelf.key else 0
        takers = _atomics.add(self._memory, 8 * shelf.number, 0)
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


@lru_cache(64)
def cut(rows: int, piece_rows: int) -> tuple[int, int]:
    """How many pieces a batch has, and the length of all but the last. An empty batch is one piece."""
    count = min(-(-rows // piece_rows), MOST_PIECES) or 1
    length = -(-rows // count)
    return -(-rows // length) if rows else 1, length


def note_for(call: bytes) -> bytes:
    """It goes with each result that `call` describes."""
    _, dtype, shape, _ = Call.unpack(call)
    return _NOTE.pack(prod(shape) * np.dtype(dtype).itemsize, DTYPES.index(dtype) - 1, call)


def _first_ticket(shelf: Shelf) -> int:
    return shelf.key % 2**56 << 8


def _split(view: memoryview, parts: int) -> list[memoryview]:
    size = len(view) // parts
    return [view[at : at + size] for at in range(0, len(view), size)]


def _check_size(size: int) -> None:
    if size > MOST_BATCH_BYTES:
        raise ValueError(f"a batch for map_reduce may have at most {MOST_BATCH_BYTES // 2**20} MiB")
