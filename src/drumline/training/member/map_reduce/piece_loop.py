"""From taking a piece to the offer of its batch's sum, and back. Any process of a rank can run it."""

import struct
import sys
from collections.abc import Callable, Iterator
from functools import cached_property, lru_cache
from math import prod
from time import perf_counter
from typing import Any, NamedTuple

import numpy as np

from drumline.errors import GangFailedError
from drumline.training.collectives.exchange import COMBINERS, Array, Combiner
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.collectives.pieces import MOST_RESULT_BYTES, Form, Piece, PieceTable, Shelf, cut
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
        """Compute pieces while there are any. Returns whether one was the last of its batch."""
        return bool(list(self._complete_batches(work)))

    def compute_and_offer(self, work: Work, relay: RelayExchange, position: bytes) -> None:
        """Whoever ends a batch offers its sum, so the node need not wait for that rank."""
        for last in self._complete_batches(work):
            flags = self.table.flags_of(work.task.shelf, last.member)
            self._offer(relay, position, last.member, last.of, flags)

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
        total = (result := np.empty(shape, dtype)).reshape(-1)
        table.add_up(self._member, count, combiner := _combiner_of(result.dtype), total.view(np.uint8))
        self._group.reduce(_call_for(dtype, shape, task.terms), combiner, total, total)
        return result

    def check_help(self, work: Work, batch: Rows, rows: int) -> None:
        """Another member's result stands if its state equals this one's, or else if this one gets it too."""
        _, shelf, form, piece_rows, _ = work.task
        table, spin_s, count = self.table, self._group.spin_s, cut(rows, piece_rows)[0]
        self._unshared_calls -= 1
        states = table.helpers_states(shelf, count, spin_s) if len(work.own_pieces) < count else None
        if states and (UNKNOWN in states or states != {work.state}):
            self._unshared_calls = UNSHARED_CALLS
            table.await_own(shelf, count, spin_s)
            with self.seeds:
                for piece, cell in table.own_again(shelf, batch, form, piece_rows):
                    result = (
                        b"" if piece.number in work.own_pieces else self._result_of(work, piece).tobytes()
                    )
                    if result != cell[: len(result)].tobytes():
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

    def _complete_batches(self, work: Work) -> Iterator[Piece]:
        """Compute pieces while there are any, and yield each that was the last of its batch."""
        table, (_, shelf, form, piece_rows, terms) = self.table, work.task
        with self.seeds:
            for piece in table.take(shelf, form, piece_rows, lambda: work.state):
                began = perf_counter()
                result = self._result_of(work, piece)
                if piece.member == self._member:
                    work.own_pieces.add(piece.number)
                call = _call_for(result.dtype, result.shape, terms)
                if table.finish(shelf, piece, call, result, perf_counter() - began):
                    if piece.member != self._member:
                        table.wake(shelf, piece)
                    yield piece

    def _offer(self, relay: RelayExchange, position: bytes, member: int, count: int, flags: int) -> None:
        combiner, size = _described(call := self.table.call_of(member, count))
        self.table.add_up(member, count, combiner, relay.slot_of(member, size))
        relay.offer(member, position + call, flags, combiner, size)

    def _result_of(self, work: Work, piece: Piece) -> Array:
        key = work.task.key + _PIECE.pack(self._group.team[piece.member], piece.number)
        return self._compute(work.fn, piece.rows, key)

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
