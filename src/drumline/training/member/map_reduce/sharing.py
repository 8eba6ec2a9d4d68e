"""A member's part in `map_reduce`: it shelves its rows, computes pieces, and gets the sum."""

import contextlib
import pickle
import sys
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from types import CodeType
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest, xxh32_intdigest

from drumline.training.collectives.exchange import Array
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.collectives.pieces import SHELVES, Form, Shelf, cut
from drumline.training.collectives.relay.exchange import RelayExchange
from drumline.training.member.carried.baseline import is_same
from drumline.training.member.lockstep.leading import UNSHARED, Band, Lockstep
from drumline.training.member.map_reduce.constants import code_of, constants_of
from drumline.training.member.map_reduce.helping import Helping
from drumline.training.member.map_reduce.one_thread import one_thread
from drumline.training.member.map_reduce.piece_loop import Function, PieceLoop, Task, Work
from drumline.training.member.map_reduce.purity import Findings, Purity, Rows
from drumline.training.member.map_reduce.reach import Reach
from drumline.training.messages import MemberSpec

Place = tuple[int, int, bool]  # The step, the epoch, and whether it is in a batch.
STEP_SHELVES = 4  # For the loader's batches, which are shelved a step early. The rest are for other rows.
# A function is checked in its first calls, in its first of each epoch, and in one of this many.
FIRST_CHECKS, CHECK_EVERY = 3, 1021


class _Shelved(NamedTuple):
    digest: int | None  # If the rows were shelved before the call.
    form: Form
    rows: int
    is_for_helpers: bool  # It stays so if the slots change, since other members may have begun on the rest.
    band: Band | None = None  # If they are on its shelf, and not on the node's.


class MapReduce:
    """It checks the function, and decides who may compute the pieces.

    While steps use it, the loader's next batch is shelved during the wait for the sum. So the others can
    compute all of a member's pieces before that member has even woken. A member with several slots shares
    its pieces with its own helpers instead.
    """

    def __init__(self, group: CollectiveGroup, purity: Purity, spec: MemberSpec, slots: int) -> None:
        self.is_used = False
        # Until two replicas of this rank have been compared, each call ends by computing the same piece in
        # both. Their scratch space would otherwise hold whichever piece each had taken last.
        self.is_compared = False
        self.purity = purity
        self.findings: defaultdict[str, Findings] = defaultdict(Findings)  # By function.
        self.expects_batch = False  # Whether the last step's batch was given to it.
        self._group, self._seed = group, str(spec.seed).encode()
        self._loop = PieceLoop(group)
        self._helping, self.lockstep = Helping(group, self._loop), Lockstep(group, self._loop)
        self.follow: Callable[[Work], Array]  # Only in a fork.
        # This step's epoch and index, its batch and that batch's columns, until the batch is used.
        self._batch: tuple[tuple[int, int], Rows, Rows] | None = None
        self._shelved: dict[int, _Shelved] = {}  # By key.
        self._other_calls = self._key = 0
        self._place: Place | None = None
        self._calls_in_place, self._is_last = 0, False
        self._reaches: dict[str, Reach] = {}  # By function.
        self._bounds = spec.slots_per_worker, max(spec.slots_per_worker, spec.most_slots)
        self._one_thread = one_thread if self._bounds[1] > 1 else contextlib.nullcontext
        self.slots = self._within_bounds(slots)

    @property
    def is_computing(self) -> bool:
        return self._loop.is_computing

    @property
    def keeps_own(self) -> bool:
        return self._loop.keeps_own

    def use_slots(self, slots: int) -> None:
        """Between two calls. The other ranks need not know."""
        if (slots := self._within_bounds(slots)) != self.slots:
            self.slots = slots
            self.lockstep.end("its slots changed")
            self._helping.end()

    def _within_bounds(self, slots: int) -> int:
        return min(max(slots, self._bounds[0]), self._bounds[1])

    def on_batch(self, epoch: int, index: int, batch: Rows, is_last: bool) -> None:
        """The loader hands it out. `is_last` is of the whole run, and equal on all ranks."""
        self._is_last = is_last
        if self._batch and self.expects_batch:
            self.expects_batch = False
            self._shelved.pop(_shelf_of(*self._batch[0]).key, None)
        self._batch = (epoch, index), batch, dict(batch)
        if self.expects_batch and _shelf_of(epoch, index).key not in self._shelved:
            self._shelve((epoch, index), batch)

    def on_next_batch(self, epoch: int, index: int, batch: Rows) -> None:
        """Flags go with the rows, so a member that has any shelves them only when it is there itself."""
        shelf = _shelf_of(epoch, index)
        if (band := self.lockstep.band) and band.called < band.shelved:  # Forks get one batch at a time.
            return
        if self.expects_batch and not (self._batch or self._group.flags or shelf.key in self._shelved):
            with contextlib.suppress(ValueError):  # It is raised when that batch is due.
                self._shelve((epoch, index), batch)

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
        group, loop, found = self._group, self._loop, self.findings[name]
        self._calls_in_place = self._calls_in_place + 1 if place == self._place else 0
        self._place = place
        self.purity.cure()
        batch, loop.tensors = _as_arrays(batch)
        given, lockstep = self._batch, self.lockstep
        shelf, (digest, form, rows, is_for_helpers, band) = self._shelf_for(batch)
        if lockstep.band is not band:
            lockstep.end("a call has other rows than the loader's")
        elif band:
            band.fingerprint.take_up_scratch()
        may_fork = (
            self.slots > 1
            and not lockstep.band
            and lockstep.is_due(found.calls, found.epoch != place[1], self.slots)
            and is_for_helpers
            and digest is not None
        )
        count, length = cut(rows, piece_rows)
        calls, scratch = found.calls, None
        is_due = calls < FIRST_CHECKS or calls % CHECK_EVERY == 0 or found.epoch != place[1]
        # No later check would find what has come to differ since the one before.
        is_due |= self._is_last and place[2] and found.step != place[0]
        found.step, found.epoch = place[:2]
        if is_due and not group.is_replaying:
            piece = {column: values[:length] for column, values in batch.items()}
            with loop.seeds, self._one_thread():
                scratch = self.purity.check(fn, partial(loop.try_out, fn), piece, found)
            if self._bounds[0] < self._bounds[1]:
                self._helping.rehearse(name, fn, found, batch, length)
            self.purity.compare_constants(_constants(fn, found, piece_rows))
        found.calls += 1
        if is_due or name not in self._reaches:
            self._reaches[name] = Reach(found.overwritten)
        task = self._task_for(fn, found, shelf, form, piece_rows, place)
        work, position = Work(fn, task, self._reaches[name], found.result_bytes), b""
        if may_fork and given:
            if lockstep.start(
                work, found, given[0], batch, self.slots, self._helping.probe_rows(name, length)
            ):
                return self.follow(work)
            # Forks need the next batch on their own shelf.
            self._shelved = {key: each for key, each in self._shelved.items() if not each.is_for_helpers}
        relay = group.exchange if isinstance(group.exchange, RelayExchange) else None
        with self._one_thread():
            if lockstep.band:
                position = lockstep.compute(work, found, rows)
            if band and not position:
                loop.table.put(shelf, batch, rows, form, group.flags, is_kept=True)
            if has_helpers := is_for_helpers and self.slots > 1:
                position = position or self._helping.compute(name, work, found, batch, rows, self.slots)
            elif relay:
                loop.compute_and_offer(work, relay, position := group.begin_call())
            else:
                loop.compute(work)
            _check_unchanged(batch, digest)  # Now that no relay waits for this member.
            found.inputs.note_call(self.purity.roots(fn), found.result_bytes)
            if not has_helpers:
                loop.check_help(work, batch, rows)
        result = loop.collect(relay, position, task.terms) if relay else loop.add_directly(task, count)
        found.result_bytes = result.nbytes
        if self.is_compared:
            with loop.seeds, self._one_thread():
                loop.try_out(fn, {column: values[:length].copy() for column, values in batch.items()})
            if lockstep.band:
                lockstep.band.fingerprint.leave_scratch()
        if scratch and calls < FIRST_CHECKS and place[2]:
            self.purity.poison(scratch)
        if self.slots > 1 and digest is not None:
            lockstep.end_call(result)
        return result

    def as_fork(self, fn: Function, batch: Rows, piece_rows: int, place: Place) -> Array:
        """The same call in a fork, which checks nothing."""
        found = self.findings[_name_of(code_of(fn)) + getattr(fn, "drumline_mode", "")]
        shelf, self._calls_in_place = _shelf_of(place[1], self._group.batch), 0
        return self.follow(
            Work(fn, self._task_for(fn, found, shelf, _form_of(batch), piece_rows, place), UNSHARED, 0)
        )

    def _task_for(
        self, fn: Function, found: Findings, shelf: Shelf, form: Form, piece_rows: int, place: Place
    ) -> Task:
        constants = _constants(fn, found, piece_rows)
        terms = xxh32_intdigest(repr((constants, shelf.number, self._loop.tensors)).encode())
        return Task(self._seed + repr((place, self._calls_in_place)).encode(), shelf, form, piece_rows, terms)

    def _shelf_for(self, batch: Rows) -> tuple[Shelf, _Shelved]:
        given = self._batch
        if not given or batch is not given[1] or not is_same(batch, given[2]):
            self._other_calls, self._key = self._other_calls + 1, self._key + 1
            shelf = Shelf(STEP_SHELVES + self._other_calls % (SHELVES - STEP_SHELVES), self._key)
            return shelf, self._put(shelf, batch, None)
        shelf, self._batch, self.expects_batch = _shelf_of(*given[0]), None, True
        if shelf.key not in self._shelved:
            self._shelve(given[0], batch)
        return shelf, self._shelved.pop(shelf.key)

    def _shelve(self, index: tuple[int, int], batch: Rows) -> None:
        shelf, lockstep = _shelf_of(*index), self.lockstep
        if lockstep.band and lockstep.shelve(
            index, batch, rows := _length_of(batch), form := _form_of(batch)
        ):
            self._shelved[shelf.key] = _Shelved(_digest_of(batch), form, rows, True, lockstep.band)
        else:
            self._shelved[shelf.key] = self._put(shelf, batch, _digest_of)

    def _put(self, shelf: Shelf, batch: Rows, digest_of: Callable[[Rows], int] | None) -> _Shelved:
        count, form, is_for_helpers = _length_of(batch), _form_of(batch), self.slots > 1
        self._loop.table.put(shelf, batch, count, form, self._group.flags, is_for_helpers or self.keeps_own)
        return _Shelved(digest_of(batch) if digest_of else None, form, count, is_for_helpers)


def _constants(fn: Function, found: Findings, piece_rows: int) -> dict[str, Any]:
    constants = constants_of(fn) | {"piece_rows": piece_rows}
    for each in found.scratch_constants:
        constants.pop(each, None)
    return constants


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
