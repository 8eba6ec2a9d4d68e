"""From taking a piece to the offer of its batch's sum, and back. Any process of a rank can run it."""

import struct
import sys
from collections.abc import Callable, Iterator, Mapping
from functools import cached_property, lru_cache
from math import prod
from typing import Any, NamedTuple

import numpy as np

from drumline.errors import GangFailedError
from drumline.training.collectives.exchange import COMBINERS, Array, Combiner
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.collectives.pieces import (
    MOST_RESULT_BYTES,
    Form,
    Lot,
    PieceTable,
    Shelf,
    cut,
    note_for,
)
from drumline.training.collectives.relay.exchange import RelayExchange
from drumline.training.collectives.stamp import DTYPES, SHOWN_DIMENSIONS, Call
from drumline.training.member.map_reduce.purity import Rows
from drumline.training.member.map_reduce.reach import UNKNOWN, Reach
from drumline.training.member.map_reduce.seeds import PieceSeeds

Function = Callable[[Rows], Any]
UNSHARED_CALLS = 256  # After a call in which another member's state was not known to be equal.
_PIECE = struct.Struct("<qq")


class Task(NamedTuple):
    """One call, but for its function and that function's state."""

    key: bytes  # The pieces' seeds are made from it.
    shelf: Shelf
    form: Form
    piece_rows: int
    terms: int  # A digest of what the ranks must agree on.


class Work:
    """What this process has done in one call."""

    def __init__(self, fn: Function, task: Task, reach: Reach, result_bytes: int) -> None:
        self.fn, self.task, self._reach, self._result_bytes = fn, task, reach, result_bytes
        self.own_pieces: set[int] = set()

    @cached_property
    def state(self) -> int:
        return self._reach.digest(self.fn, self._result_bytes)


class PieceLoop:
    """The bits never depend on who computed a piece: its rows, seeds and place in the sum are fixed."""

    def __init__(self, group: CollectiveGroup) -> None:
        self.is_computing = False
        self.tensors: list[str] = []  # The columns that this call was given as tensors.
        self.seeds = PieceSeeds()
        self._group, self._member = group, group.team.index(group.rank)
        self._unshared_calls = 0  # For this many more, it computes just its own pieces.

    @cached_property
    def table(self) -> PieceTable:
        return PieceTable(self._group.exchange.pieces_fd, len(self._group.team), self._member)

    @property
    def keeps_own(self) -> bool:
        return self._unshared_calls > 0

    def compute(self, work: Work) -> bool:
        """Compute pieces while there are any. Returns whether this process completed a batch's sum."""
        return bool(list(self._complete_batches(work)))

    def compute_and_offer(self, work: Work, relay: RelayExchange, position: bytes) -> None:
        """Whoever completes a batch's sum offers it, so the node need not wait for that rank."""
        for lot in self._complete_batches(work):
            flags = self.table.flags_of(work.task.shelf, lot.member)
            self._offer(relay, position, lot.member, lot.pieces, flags)

    def offer_own(self, relay: RelayExchange, position: bytes, count: int) -> None:
        self._offer(relay, position, self._member, count, self._group.flags)

    def collect(self, relay: RelayExchange, position: bytes, terms: int) -> Array:
        stamp, total = self._group.collect(relay)
        _, dtype, shape, _ = Call.unpack(stamp[len(position) :])
        if stamp != (own := position + _call_for(dtype or "float32", shape, terms)):
            raise relay.mismatch(own, stamp)
        return total.view(dtype).reshape(shape)

    def add_directly(self, task: Task, count: int) -> Array:
        """In a gang without relays, in place of the offer and `collect`."""
        table = self.table
        table.await_own(task.shelf, count, self._group.spin_s)
        _, dtype, shape, _ = Call.unpack(table.call_of(self._member, count))
        total = np.frombuffer(table.cell_of(self._member), dtype, prod(shape)).copy()
        self._group.reduce(_call_for(dtype, shape, task.terms), _combiner_of(total.dtype), total, total)
        return total.reshape(shape)

    def check_help(self, work: Work, batch: Rows, rows: int) -> None:
        """Another member's result stands if its state equals this one's, or else if this one gets it too."""
        _, shelf, form, piece_rows, _ = work.task
        table, spin_s, (count, length) = self.table, self._group.spin_s, cut(rows, piece_rows)
        self._unshared_calls -= 1
        states = table.helpers_states(shelf, count, spin_s) if len(work.own_pieces) < count else None
        if states and (UNKNOWN in states or states != {work.state}):
            self._unshared_calls = UNSHARED_CALLS
            table.await_own(shelf, count, spin_s)
            columns = table.own_again(shelf, batch, rows, form)
            with self.seeds:
                for number in sorted(set(range(count)) - work.own_pieces):
                    result = self._result_of(work, self._member, columns, number, length).tobytes()
                    if result != table.cell_of(self._member, number)[: len(result)]:
                        raise GangFailedError(
                            "map_reduce's function depends on state that differs between ranks: another "
                            f"member got another result for a piece of rank {self._group.rank}. Any member "
                            "may compute any piece, so put what is a rank's own into the batch as a column"
                        )

    def try_out(self, fn: Function, rows: Rows) -> Array:
        """On rows that are no piece. Call it in the block of `seeds`."""
        result = self._compute(fn, rows, b"")
        _call_for(result.dtype, result.shape, 0)  # It refuses what cannot be summed.
        return result

    def _complete_batches(self, work: Work) -> Iterator[Lot]:
        """Compute pieces while there are any, and yield each batch whose sum this process completes."""
        table, (_, shelf, form, piece_rows, terms) = self.table, work.task
        dtype, shape, note = None, None, b""
        with self.seeds:
            for lot in table.lots(shelf, form, piece_rows, lambda: work.state):
                member, columns, count, length, numbers, finish = lot
                is_anothers, is_last = member != self._member, False
                for number in numbers:
                    result = self._result_of(work, member, columns, number, length)
                    if result.dtype is not dtype or result.shape != shape:
                        note = _note_for(dtype := result.dtype, shape := result.shape, terms)
                    if not is_anothers:
                        work.own_pieces.add(number)
                    is_last = finish(number, count, note, result, is_anothers)  # Its owner may check it.
                if is_last:
                    if is_anothers:
                        table.wake(shelf, lot)
                    yield lot

    def _offer(self, relay: RelayExchange, position: bytes, member: int, count: int, flags: int) -> None:
        combiner, size = _described(call := self.table.call_of(member, count))
        relay.offer(member, position + call, flags, combiner, self.table.cell_of(member)[:size])

    def _result_of(
        self, work: Work, member: int, columns: Mapping[str, Array], number: int, length: int
    ) -> Array:
        part, rows = slice(number * length, (number + 1) * length), {}
        for name in columns:
            rows[name] = columns[name][part]
        return self._compute(work.fn, rows, work.task.key + _PIECE.pack(self._group.team[member], number))

    def _compute(self, fn: Function, rows: Rows, key: bytes) -> Array:
        for name in self.tensors:
            rows[name] = sys.modules["torch"].from_numpy(rows[name])
        self.seeds.seed(key)
        self.is_computing = True
        try:
            result = fn(rows)
        finally:
            self.is_computing = False
        if type(result) is np.ndarray and result.flags.c_contiguous:
            return result
        return np.array(None) if isinstance(result, tuple | dict) else np.asarray(result, order="C")


@lru_cache(64)
def _combiner_of(dtype: np.dtype[Any]) -> Combiner:
    return COMBINERS["sum"], DTYPES.index(dtype.name) - 1


@lru_cache(256)
def _described(call: bytes) -> tuple[Combiner, int]:
    """How results are added, and their bytes."""
    _, name, shape, _ = Call.unpack(call)
    return _combiner_of(dtype := np.dtype(name)), prod(shape) * dtype.itemsize


@lru_cache(256)
def _note_for(dtype: Any, shape: tuple[int, ...], terms: int) -> bytes:
    return note_for(_call_for(dtype, shape, terms))


@lru_cache(256)
def _call_for(dtype: Any, shape: tuple[int, ...], terms: int) -> bytes:
    dtype = np.dtype(dtype)
    if dtype.name not in DTYPES or not dtype.isnative or len(shape) > SHOWN_DIMENSIONS:
        raise TypeError(
            "map_reduce's function must return one array of float32, float64 or int64 with at most "
            f"{SHOWN_DIMENSIONS} dimensions, not {dtype} of shape {shape}"
        )
    if (size := prod(shape) * dtype.itemsize) > MOST_RESULT_BYTES:
        raise ValueError(
            f"map_reduce's function returned {size:,} bytes, and the limit is {MOST_RESULT_BYTES >> 20} MiB. "
            "Adding that much for each piece would cost more than sharing gains, so use all_reduce"
        )
    return Call("map_reduce", dtype.name, shape, terms).pack(prod(shape))
