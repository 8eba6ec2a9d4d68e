"""A member's part in `map_reduce`: it shelves its rows, computes pieces, and gets the sum."""

import contextlib
import pickle
import struct
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cached_property, lru_cache, partial
from math import prod
from time import perf_counter
from types import CodeType
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_64, xxh3_64_intdigest, xxh32_intdigest

from drumline.errors import GangFailedError
from drumline.training.collectives.exchange import COMBINERS, Array, Combiner
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.collectives.pieces import (
    MOST_PIECES,
    MOST_RESULT_BYTES,
    SHELVES,
    Form,
    Piece,
    PieceTable,
    Shelf,
    cut,
)
from drumline.training.collectives.relay.exchange import RelayExchange
from drumline.training.collectives.stamp import DTYPES, SHOWN_DIMENSIONS, Call
from drumline.training.member.carried.baseline import is_same
from drumline.training.member.map_reduce.constants import code_of, constants_of
from drumline.training.member.map_reduce.helpers import Helpers
from drumline.training.member.map_reduce.mirror import can_be_mirrored
from drumline.training.member.map_reduce.one_thread import one_thread
from drumline.training.member.map_reduce.purity import Findings, Purity, Rows
from drumline.training.member.map_reduce.reach import MOST_BYTES, MOST_RESULTS, UNKNOWN, Reach
from drumline.training.member.map_reduce.seeds import PieceSeeds
from drumline.training.messages import MemberSpec

Function = Callable[[Rows], Any]
Place = tuple[int, int, bool]  # The step, the epoch, and whether it is in a batch.
Task = tuple[Shelf, Form, int, int]  # With the rows in a piece, and a digest of what the ranks must agree on.
STEP_SHELVES = 4  # For the loader's batches, which are shelved a step early. The rest are for other rows.
# A function is checked in its first calls, in its first of each epoch, and in one of this many.
FIRST_CHECKS, CHECK_EVERY = 3, 1021
UNSHARED_CALLS = 256  # After a call in which a helper's state was not known to be equal.
# In each call, a member and its helpers must get one result for so many rows, as a second defence.
PROBE_ROWS = 8
LONG_BATCH_ROWS = 2**15  # Making the next batch takes longer than the network does for a sum.
MOST_HELPED_FUNCTIONS = 4
CALLS_ALONE_UNTIL_NOTICE = 100
_PIECE = struct.Struct("<qq")


class _Shelved(NamedTuple):
    digest: int | None  # If the rows were shelved before the call.
    form: Form
    rows: int
    is_for_helpers: bool  # It stays so if the slots change, since other members may have begun on the rest.


class _Call:
    """What this member has done in one call."""

    def __init__(self, fn: Function, key: bytes, reach: Reach, result_bytes: int) -> None:
        self.fn, self.key, self._reach, self._result_bytes = fn, key, reach, result_bytes
        self.own_pieces: set[int] = set()

    @cached_property
    def state(self) -> int:
        return self._reach.digest(self.fn, self._result_bytes)


class MapReduce:
    """The bits never depend on who computed a piece: its rows, its seeds and its place in the sum are fixed.

    While steps use it, the loader's next batch is shelved during the wait for the sum. So the others can
    compute all of a member's pieces before that member has even woken. A member with several slots shares
    its pieces with its own helpers instead.
    """

    def __init__(self, group: CollectiveGroup, purity: Purity, spec: MemberSpec, slots: int) -> None:
        self.is_used = self.is_computing = False
        # Until two replicas of this rank have been compared, each call ends by computing the same piece in
        # both. Their scratch space would otherwise hold whichever piece each had taken last.
        self.is_compared = False
        self.purity = purity
        self.findings: defaultdict[str, Findings] = defaultdict(Findings)  # By function.
        self.expects_batch = False  # Whether the last step's batch was given to it.
        self._group, self._seed, self._seeds = group, str(spec.seed).encode(), PieceSeeds()
        self._member = group.team.index(group.rank)
        # This step's epoch and index, its batch and that batch's columns, until the batch is used.
        self._batch: tuple[tuple[int, int], Rows, Rows] | None = None
        self._shelved: dict[int, _Shelved] = {}  # By key.
        self._other_calls = self._key = 0
        self._place: Place | None = None
        self._calls_in_place, self._is_last = 0, False
        self._reaches: dict[str, Reach] = {}  # By function.
        self._unshared_calls = 0  # For this many more, it computes just its own pieces.
        self._tensors: list[str] = []  # The columns that this call was given as tensors.
        self._bounds = spec.slots_per_worker, max(spec.slots_per_worker, spec.most_slots)
        self._one_thread = one_thread if self._bounds[1] > 1 else contextlib.nullcontext
        self.slots, self._useful_slots = self._within_bounds(slots), 0
        self._helpers: dict[str, Helpers] = {}  # By function, the most recently used last.
        self._needs_whole_pieces: set[str] = set()  # The functions that raise for a few rows.
        self._calls_alone = 0  # Less those with helpers.

    @property
    def keeps_own(self) -> bool:
        return self._unshared_calls > 0

    def use_slots(self, slots: int) -> None:
        """Between two calls. The other ranks need not know."""
        if (slots := self._within_bounds(slots)) != self.slots:
            self.slots = slots
            while self._helpers:
                self._helpers.popitem()[1].end()
            self._group.waiting.expect_helpers(1)

    def take_slot_counts(self) -> tuple[int, int]:
        """Those that it has, and the most that a call could have used since this was last asked."""
        useful, self._useful_slots = self._useful_slots, 0
        return self.slots, min(useful, 1) if self._calls_alone == CALLS_ALONE_UNTIL_NOTICE else useful

    def _within_bounds(self, slots: int) -> int:
        return min(max(slots, self._bounds[0]), self._bounds[1])

    def on_batch(self, epoch: int, index: int, batch: Rows, is_last: bool) -> None:
        """The loader hands it out. `is_last` is of the whole run, and equal on all ranks."""
        self._is_last = is_last
        if self._batch and self.expects_batch:
            self.expects_batch = False
            self._shelved.pop(_shelf_of(*self._batch[0]).key, None)
        self._batch = (epoch, index), batch, dict(batch)
        if self.expects_batch and (shelf := _shelf_of(epoch, index)).key not in self._shelved:
            self._shelve(shelf, batch)

    def on_next_batch(self, epoch: int, index: int, batch: Rows) -> None:
        """Flags go with the rows, so a member that has any shelves them only when it is there itself."""
        shelf = _shelf_of(epoch, index)
        if self.expects_batch and not (self._batch or self._group.flags or shelf.key in self._shelved):
            with contextlib.suppress(ValueError):  # It is raised when that batch is due.
                self._shelve(shelf, batch)

    @property
    def counts(self) -> bytes:
        """What decides the next calls, for a process that takes this one's place."""
        for found in self.findings.values():  # Both twins must offer the same digests.
            found.inputs.forget_large()
        return pickle.dumps((self.is_used, self.findings, self._other_calls))

    @counts.setter
    def counts(self, counts: bytes) -> None:
        self.is_used, self.findings, self._other_calls = pickle.loads(counts)

    def inputs(self, with_large: bool) -> dict[str, str]:
        """Digests of what its functions have been seen to read, by name."""
        named: defaultdict[str, str] = defaultdict(str)
        for _, found in sorted(self.findings.items()):
            for name, digest in found.inputs.digests(with_large):
                named[name] += digest
        return named

    def end_batches(self) -> None:
        self.purity.cure()
        self._batch, self._shelved = None, {}

    def __call__(self, fn: Function, batch: Rows, piece_rows: int, place: Place) -> Array:
        name = _name_of(code_of(fn)) + getattr(fn, "drumline_mode", "")
        group, found = self._group, self.findings[name]
        self._calls_in_place = self._calls_in_place + 1 if place == self._place else 0
        self._place = place
        self.purity.cure()
        batch, self._tensors = _as_arrays(batch)
        shelf, shelved = self._shelf_for(batch)
        digest, form, rows, is_for_helpers = shelved
        count, length = cut(rows, piece_rows)
        self._useful_slots = max(self._useful_slots, count)
        calls, scratch = found.calls, None
        is_due = calls < FIRST_CHECKS or calls % CHECK_EVERY == 0 or found.epoch != place[1]
        # No later check would find what has come to differ since the one before.
        is_due |= self._is_last and place[2] and found.step != place[0]
        found.step, found.epoch = place[:2]
        if is_due and not group.is_replaying:
            piece = {column: values[:length] for column, values in batch.items()}
            with self._seeds, self._one_thread():
                scratch = self.purity.check(fn, partial(self._try_out, fn), piece, found)
            if self._bounds[0] < self._bounds[1] and can_be_mirrored(fn, _most_sent(found)):
                # A function may keep scratch space for each length, and those with helpers will have this.
                with one_thread():
                    self._answer_to(name, fn, self._probe_of(name, batch, length))
            self.purity.compare_constants(_constants(fn, found, piece_rows))
        found.calls += 1
        constants = _constants(fn, found, piece_rows)
        terms = xxh32_intdigest(repr((constants, shelf.number, self._tensors)).encode())
        if is_due or name not in self._reaches:
            self._reaches[name] = Reach(found.overwritten)
        key = self._seed + repr((place, self._calls_in_place)).encode()
        call = _Call(fn, key, self._reaches[name], found.result_bytes)
        relay = group.exchange if isinstance(group.exchange, RelayExchange) else None
        task = shelf, form, piece_rows, terms
        with self._one_thread():
            if has_helpers := is_for_helpers and self.slots > 1:
                with self._computed_with_helpers(name, call, batch, rows, task):
                    if relay:
                        self._offer(relay, position := group.begin_call(), self._member, count, group.flags)
            elif relay:
                position = group.begin_call()
                for last in self._complete_batches(call, *task):
                    # Whoever ends a batch offers its sum, so the node need not wait for that rank.
                    flags = self._table.flags_of(shelf, last.member)
                    self._offer(relay, position, last.member, last.of, flags)
            else:
                self._compute_own(call, *task)
            _check_unchanged(batch, digest)  # Now that no relay waits for this member.
            found.inputs.note_call(self.purity.roots(fn), found.result_bytes)
            if not has_helpers:
                self._check_help(call, batch, shelf, form, piece_rows)
        result = self._collect(relay, position, terms) if relay else self._add_directly(shelf, terms, count)
        found.result_bytes = result.nbytes
        if self.is_compared:
            with self._seeds, self._one_thread():
                self._try_out(fn, {column: values[:length].copy() for column, values in batch.items()})
        if scratch and calls < FIRST_CHECKS and place[2]:
            self.purity.poison(scratch)
        return result

    @cached_property
    def _table(self) -> PieceTable:
        return PieceTable(self._group.exchange.pieces_fd, len(self._group.team), self._member)

    @contextlib.contextmanager
    def _computed_with_helpers(
        self, name: str, call: _Call, batch: Rows, rows: int, task: Task
    ) -> Iterator[None]:
        """In its block all pieces are done. A helper that came too late for any is awaited after it."""
        group, found, (shelf, form, piece_rows, _) = self._group, self.findings[name], task
        (count, length), helpers = cut(rows, piece_rows), self._helpers_of(name)
        probe = self._probe_of(name, batch, length)
        order = pickle.dumps((probe, self._tensors, call.key, task))
        try:
            is_helped = count > 1 and helpers.begin(call.fn, order, _most_sent(found))
            answer = self._answer_to(name, call.fn, probe) if is_helped else b""
            if is_helped and (rows >= LONG_BATCH_ROWS or not isinstance(group.exchange, RelayExchange)):
                group.meanwhile()
            self._compute_own(call, *task)
            if is_void := is_helped and not helpers.all_answer(answer, count - len(call.own_pieces)):
                self._table.put(shelf, batch, rows, form, group.flags, is_kept=True)
                self._compute_own(call, *task)
            yield
            helpers.all_answer(answer)
        except BaseException:
            helpers.end()
            raise
        if count > 1 and self._calls_alone < CALLS_ALONE_UNTIL_NOTICE:
            self._calls_alone = max(0, self._calls_alone + (-1 if is_helped and not is_void else 1))
            if self._calls_alone == CALLS_ALONE_UNTIL_NOTICE and not group.rank:
                print(
                    f"map_reduce's function uses one of {self.slots} slots, since {helpers.obstacle}",
                    file=sys.stderr,
                )

    def _helpers_of(self, name: str) -> Helpers:
        known, count = self._helpers, min(self.slots, MOST_PIECES) - 1
        if not known:
            self._group.waiting.expect_helpers(1 + count)
        known[name] = known.pop(name) if name in known else Helpers(count, self._help, self._group.waiting)
        for each in list(known.values())[:-MOST_HELPED_FUNCTIONS]:
            each.end(f"over {MOST_HELPED_FUNCTIONS} functions take turns")
        return known[name]

    def _probe_of(self, name: str, batch: Rows, length: int) -> Rows:
        length = length if name in self._needs_whole_pieces else min(length, PROBE_ROWS)
        return {column: values[:length].copy() for column, values in batch.items()}

    def _answer_to(self, name: str, fn: Function, probe: Rows) -> bytes:
        try:
            return self._probe(fn, probe)
        except Exception:
            self._needs_whole_pieces.add(name)
            return b"no helper's"

    def _probe(self, fn: Function, rows: Rows) -> bytes:
        with self._seeds:
            return xxh3_64(self._try_out(fn, rows).tobytes()).digest()

    def _help(self, fn: Function, order: bytes) -> tuple[bytes, int]:
        """It runs in a helper."""
        probe, self._tensors, key, task = pickle.loads(order)
        answer = self._probe(fn, {name: each.copy() for name, each in probe.items()})
        self._compute_own(call := _Call(fn, key, Reach(()), 0), *task)
        return answer, len(call.own_pieces)

    def _compute_own(self, call: _Call, shelf: Shelf, form: Form, piece_rows: int, terms: int) -> None:
        for _ in self._complete_batches(call, shelf, form, piece_rows, terms):
            pass

    def _offer(self, relay: RelayExchange, position: bytes, member: int, count: int, flags: int) -> None:
        combiner, size = _described(call := self._table.call_of(member, count))
        self._table.add_up(member, count, combiner, relay.slot_of(member, size))
        relay.offer(member, position + call, flags, combiner, size)

    def _collect(self, relay: RelayExchange, position: bytes, terms: int) -> Array:
        stamp, total = self._group.collect(relay)
        _, dtype, shape, _ = Call.unpack(stamp[len(position) :])
        if stamp != (own := position + _call_for(dtype or "float32", shape, terms)):
            raise relay.mismatch(own, stamp)
        return total.view(dtype).reshape(shape)

    def _check_help(self, call: _Call, batch: Rows, shelf: Shelf, form: Form, piece_rows: int) -> None:
        """Another member's result stands if its state equals this one's, or else if this one gets it too."""
        table, spin_s, count = self._table, self._group.spin_s, cut(_length_of(batch), piece_rows)[0]
        self._unshared_calls -= 1
        states = table.helpers_states(shelf, count, spin_s) if len(call.own_pieces) < count else None
        if states and (UNKNOWN in states or states != {call.state}):
            self._unshared_calls = UNSHARED_CALLS
            table.await_own(shelf, count, spin_s)
            with self._seeds:
                for piece, cell in table.own_again(shelf, batch, form, piece_rows):
                    result = (
                        b"" if piece.number in call.own_pieces else self._result_of(call, piece).tobytes()
                    )
                    if result != cell[: len(result)].tobytes():
                        raise GangFailedError(
                            "map_reduce's function depends on state that differs between ranks: another "
                            f"member got another result for a piece of rank {self._group.rank}. Any member "
                            "may compute any piece, so put what is a rank's own into the batch as a column"
                        )

    def _add_directly(self, shelf: Shelf, terms: int, count: int) -> Array:
        table = self._table
        table.await_own(shelf, count, self._group.spin_s)
        _, dtype, shape, _ = Call.unpack(table.call_of(self._member, count))
        total = (result := np.empty(shape, dtype)).reshape(-1)
        table.add_up(self._member, count, combiner := _combiner_of(result.dtype), total.view(np.uint8))
        self._group.reduce(_call_for(dtype, shape, terms), combiner, total, total)
        return result

    def _complete_batches(
        self, own: _Call, shelf: Shelf, form: Form, piece_rows: int, terms: int
    ) -> Iterator[Piece]:
        """Compute pieces while there are any, and yield each that was the last of its batch."""
        table = self._table
        with self._seeds:
            for piece in table.take(shelf, form, piece_rows, lambda: own.state):
                began = perf_counter()
                result = self._result_of(own, piece)
                if piece.member == self._member:
                    own.own_pieces.add(piece.number)
                call = _call_for(result.dtype, result.shape, terms)
                if table.finish(shelf, piece, call, result, perf_counter() - began):
                    if piece.member != self._member:
                        table.wake(shelf, piece)
                    yield piece

    def _result_of(self, call: _Call, piece: Piece) -> Array:
        key = call.key + _PIECE.pack(self._group.team[piece.member], piece.number)
        return self._compute(call.fn, piece.rows, key)

    def _try_out(self, fn: Function, rows: Rows) -> Array:
        result = self._compute(fn, rows, b"")
        _call_for(result.dtype, result.shape, 0)  # It refuses what cannot be summed.
        return result

    def _compute(self, fn: Function, rows: Rows, key: bytes) -> Array:
        for name in self._tensors:
            rows[name] = sys.modules["torch"].from_numpy(rows[name])
        self._seeds.seed(key)
        self.is_computing = True
        try:
            result = fn(rows)
        finally:
            self.is_computing = False
        if type(result) is np.ndarray and result.flags.c_contiguous:
            return result
        return np.array(None) if isinstance(result, tuple | dict) else np.asarray(result, order="C")

    def _shelf_for(self, batch: Rows) -> tuple[Shelf, _Shelved]:
        given = self._batch
        if not given or batch is not given[1] or not is_same(batch, given[2]):
            self._other_calls, self._key = self._other_calls + 1, self._key + 1
            shelf = Shelf(STEP_SHELVES + self._other_calls % (SHELVES - STEP_SHELVES), self._key)
            return shelf, self._put(shelf, batch, None)
        shelf, self._batch, self.expects_batch = _shelf_of(*given[0]), None, True
        if shelf.key not in self._shelved:
            self._shelve(shelf, batch)
        return shelf, self._shelved.pop(shelf.key)

    def _shelve(self, shelf: Shelf, batch: Rows) -> None:
        self._shelved[shelf.key] = self._put(shelf, batch, _digest_of)

    def _put(self, shelf: Shelf, batch: Rows, digest_of: Callable[[Rows], int] | None) -> _Shelved:
        count, form, is_for_helpers = _length_of(batch), _form_of(batch), self.slots > 1
        self._table.put(shelf, batch, count, form, self._group.flags, is_for_helpers or self.keeps_own)
        return _Shelved(digest_of(batch) if digest_of else None, form, count, is_for_helpers)


def _constants(fn: Function, found: Findings, piece_rows: int) -> dict[str, Any]:
    constants = constants_of(fn) | {"piece_rows": piece_rows}
    for each in found.scratch_constants:
        constants.pop(each, None)
    return constants


def _most_sent(found: Findings) -> int:
    return MOST_BYTES + MOST_RESULTS * found.result_bytes


def _shelf_of(epoch: int, index: int) -> Shelf:
    return Shelf(index % STEP_SHELVES, (epoch << 36) + index + 1)


def _name_of(code: CodeType | None) -> str:
    """The same in every process."""
    return f"{code.co_qualname}:{code.co_firstlineno}" if code else ""


def _as_arrays(batch: Rows) -> tuple[Rows, list[str]]:
    """Also returns the names of the columns that were tensors."""
    if not (torch := sys.modules.get("torch")) or not isinstance(batch, dict):
        return batch, []
    tensors: dict[str, Any] = {name: each for name, each in batch.items() if type(each) is torch.Tensor}
    try:
        arrays = {name: each.numpy() for name, each in tensors.items()}
    except (RuntimeError, TypeError) as error:
        raise TypeError(
            "map_reduce copies its rows to other members, so a tensor among them must be dense, on the "
            "processor, of a type that NumPy has, and need no gradient. Make any other inside the function"
        ) from error
    return batch | arrays if arrays else batch, list(arrays)


def _form_of(batch: Rows) -> Form:
    return tuple([(name, column.dtype, column.shape[1:]) for name, column in batch.items()])


def _length_of(batch: Rows) -> int:
    columns = batch.values() if isinstance(batch, dict) else ()
    lengths = {len(each) if type(each) is np.ndarray and each.ndim else -1 for each in columns}
    if len(lengths) != 1 or -1 in lengths:
        raise TypeError("map_reduce takes a batch, or another dict of arrays or tensors of one length")
    return lengths.pop()


def _check_unchanged(batch: Rows, digest: int | None) -> None:
    if digest is not None and digest != _digest_of(batch):
        raise ValueError(
            "the batch was changed in place before map_reduce, and other members may already have used its "
            "rows. Change them inside the function, or pass a new dict: dict(batch, x=2 * batch['x'])"
        )


def _digest_of(batch: Rows) -> int:
    digest = 0
    for column in batch.values():
        if column.dtype.kind not in "biuf" or not column.flags.c_contiguous:
            column = pickle.dumps(column) if column.dtype.hasobject else column.tobytes()  # type: ignore[assignment]
        digest = xxh3_64_intdigest(column, digest)  # type: ignore[arg-type]
    return digest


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
