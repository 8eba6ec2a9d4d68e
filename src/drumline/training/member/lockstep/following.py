"""A fork's side of lockstep: it runs the member's loop, with the batches and sums that the member has."""

import math
import os
import pickle
from collections.abc import Iterator
from typing import Any, NoReturn

import numpy as np

from drumline.training.collectives.exchange import Array
from drumline.training.collectives.relay.exchange import RelayExchange
from drumline.training.member.lockstep.desk import shelf_of
from drumline.training.member.lockstep.forks import Seat
from drumline.training.member.lockstep.leading import Band
from drumline.training.member.loop.epoch import Batch
from drumline.training.member.map_reduce.piece_loop import Work


class Follower:
    """Whatever else the loop asks of the gang ends it. The kernel, and not this, keeps it from doing harm."""

    def __init__(self, parts: Any, band: Band, seat: Seat) -> None:
        self._parts, self._band, self._seat, self._group = parts, band, seat, parts.group
        self._turn = 1
        self._batch: Batch | None = None  # Until its call.
        self._relay: RelayExchange = parts.group.exchange
        self._loop = parts.pieces.lockstep.loop
        self._loop.table, parts.pieces.follow = seat.table, self.compute
        self._members_batches = parts.rows.reading.batches  # Closing it would reach the loader.
        parts.rows.reading.batches, parts.rows.read = self._read("data", parts.state.epoch), self._read
        parts.calls.collective, parts.way_back.enter_batches = self._collective, lambda _: None
        parts.ending.keep, parts.reporter.send_at = _leave, math.inf
        parts.listeners.clear()

    def compute(self, work: Work) -> Array:
        """This turn's pieces, and then its sum."""
        try:
            return self._compute(work)
        except BaseException:  # If that was the function's own, the member meets it too.
            _leave()

    def _compute(self, work: Work) -> Array:
        seat, turn, waiting = self._seat, self._turn, self._group.waiting
        work.task = work.task._replace(shelf=shelf_of(turn))
        if self._band.fingerprint.reaches_shared:  # The member may change it until then.
            seat.desk.await_call(turn)
        self._band.fingerprint.take_up_scratch()
        seat.confinement.let_write(False)  # What the function prints must not vanish, so helpers go on.
        seat.desk.show(seat.number, turn, self._band.state_for(work, self._loop))
        if self._loop.compute(work):
            os.write(seat.bell, b".")
        seat.confinement.let_write(True)
        self._band.fingerprint.leave_scratch()
        self._group.calls += 1
        self._parts.reporter.metrics.clear()
        if seat.confinement.has_outgrown():
            _leave()
        dtype, shape = self._band.result
        size = math.prod(shape) * dtype.itemsize
        waiting.bind_to_own_core(1 + seat.number)
        total = self._relay.overhear(seat.desk.await_call(turn), size, waiting.spin_s)
        waiting.unbind()
        kept = seat.desk.kept_sum(turn, size)  # If there is one, the relay may have gone on.
        return (total.view(dtype) if kept is None else np.frombuffer(kept, dtype)).reshape(shape)

    def _collective(self, call: Any, *arguments: Any) -> Any:
        if call is self._parts.pieces and arguments[1] is self._batch is not None:
            self._batch = None
            return self._parts.pieces.as_fork(*arguments)
        return None if call == self._group.mark and arguments == ("epoch end",) else _leave()

    def _read(self, dataset: str, epoch: int, *_: object) -> Iterator[tuple[Batch, int]]:
        """The rows cannot be changed, and a shelf is filled anew some steps later."""
        while dataset == "data" and self._batch is None:
            its_epoch, index, rows = self._seat.desk.await_batch(self._turn + 1)
            if its_epoch > epoch:
                return
            if (its_epoch, index) != (epoch, self._group.batch):
                break
            self._turn += 1
            self._band.probe = pickle.loads(self._seat.desk.probe_of(self._turn))
            self._batch = dict(self._band.forks.table.rows_on(shelf_of(self._turn), rows, self._band.form))
            yield self._batch, rows
        _leave()


def _leave(*_: object, **__: object) -> NoReturn:
    os._exit(0)
