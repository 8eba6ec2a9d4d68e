"""A member's side of lockstep: when it forks, and the calls that it shares with its forks."""

import contextlib
import math
import pickle
import signal
from collections.abc import Callable
from dataclasses import dataclass, field
from time import monotonic, thread_time
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from drumline.system import cgroups, linux
from drumline.training.collectives.exchange import Array
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.collectives.pieces import MOST_PIECES, Form, cut
from drumline.training.collectives.relay.exchange import RelayExchange
from drumline.training.member.carried import threads
from drumline.training.member.lockstep.desk import shelf_of
from drumline.training.member.lockstep.fingerprint import Fingerprint
from drumline.training.member.lockstep.forks import Forks, Seat
from drumline.training.member.map_reduce.helping import LONG_BATCH_ROWS
from drumline.training.member.map_reduce.memory import UnmirroredError
from drumline.training.member.map_reduce.one_thread import one_thread
from drumline.training.member.map_reduce.piece_loop import PieceLoop, Work
from drumline.training.member.map_reduce.purity import Findings, Rows
from drumline.training.member.map_reduce.reach import MOST_BYTES, MOST_RESULTS, Reach

# A start holds up the whole gang, so all ranks have the same calls for it: one in this many.
# That doubles each time the forks have not paid for their start.
START_EVERY, FIRST_START = 256, 8  # A loop's first steps import modules and make state.
PAYING_TURNS, PAYING_STARTS = 128, 20  # They have, after so many turns and so many times their start's time.
UNSHARED = Reach(())  # No other member takes these pieces.
MOST_MEMBER_BYTES = 2**30  # Within one step, each fork can come to have a copy of it all.
MOST_LOOP_S = 0.005  # Between two calls. Repeating more in each slot would cost more than a message does.


@dataclass
class Band:
    """One start's forks, and what they were made for."""

    forks: Forks
    fingerprint: Fingerprint
    form: Form
    result: tuple[np.dtype[Any], tuple[int, ...]]  # Its type and shape.
    scratch: frozenset[str]
    probe_rows: int
    probe: Rows = field(default_factory=dict)  # The first rows of this turn's batch.
    pays_at: float = math.inf
    shelved: int = 0  # The last turn that has its rows.
    called: int = 0  # The last whose pieces are all done. No fork can touch a cell but in the next.

    def shelve(self, place: tuple[int, int], batch: Rows, rows: int) -> None:
        self.shelved += 1
        self.forks.table.put(shelf_of(self.shelved), batch, rows, self.form, 0, is_kept=True)
        self.probe = {name: column[: self.probe_rows].copy() for name, column in batch.items()}
        self.forks.desk.announce(self.shelved, *place, rows, pickle.dumps(self.probe, 5))

    def state_for(self, work: Work, loop: PieceLoop) -> int:
        """With the answer to a probe, for the state that no walk sees.

        So each process runs the function in each call, and what that keeps for later is of one step in all.
        """
        key, _, _, piece_rows, terms = work.task
        state = self.fingerprint.digest(work.fn, repr((key, piece_rows, terms, loop.tensors)).encode())
        try:
            with loop.seeds:
                return xxh3_64_intdigest(loop.try_out(work.fn, self.probe).tobytes(), state)
        except Exception as error:
            raise UnmirroredError("the function fails for a few rows") from error


class Lockstep:
    """It trusts no fork. A piece counts only if its fork had the member's state, and else helpers go on."""

    def __init__(self, group: CollectiveGroup, loop: PieceLoop) -> None:
        self.band: Band | None = None
        self.on_fork: Callable[[Band, Seat], object]  # It parts a fork's loop from the member's.
        self.starts = self.turns = 0
        self.obstacle = ""  # Why they last had to end.
        self._group, self.loop, self._failures = group, loop, 0
        self._call_ended_s, self._least_loop_s = -math.inf, math.inf  # In processor time.
        self._result: tuple[np.dtype[Any], tuple[int, ...]]  # Of the last call.
        self._forever = contextlib.ExitStack()

    def shelve(self, place: tuple[int, int], batch: Rows, rows: int, form: Form) -> bool:
        """The loader's next batch, by its epoch and index. Returns False if there are no forks to take it."""
        if not (band := self.band):
            return False
        if band.shelved != band.called or form != band.form:
            self.end("the loop passed over a batch, or its columns changed")
        elif not band.forks.are_alive():
            self.end("a fork has ended")
        elif not band.forks.desk.has_room_for(band.shelved + 1):
            self.end("a fork is too far behind")
        else:
            band.shelve(place, batch, rows)
        return bool(self.band)

    def is_due(self, calls: int, begins_epoch: bool, slots: int) -> bool:
        """Ask as each call without forks begins. `calls` are the function's earlier ones."""
        if not isinstance(self._group.exchange, RelayExchange):
            return False
        calls -= FIRST_START
        self._least_loop_s = min(self._least_loop_s, thread_time() - self._call_ended_s)
        if calls < 0 or (calls % (START_EVERY << self._failures) and (self._failures or not begins_epoch)):
            return False
        loop_s, self._least_loop_s = self._least_loop_s, math.inf
        return loop_s < MOST_LOOP_S and _may_fork(slots)

    def end_call(self, total: Array) -> None:
        """One on the loader's batch."""
        self._result = total.dtype, total.shape
        if self.band and self.band.result != self._result:
            self.end("the result has another shape or type")
        if self.band:
            self.band.forks.desk.keep_sum(self.band.called, total)
        else:
            self._call_ended_s = thread_time()

    def start(
        self, work: Work, found: Findings, place: tuple[int, int], batch: Rows, slots: int, probe_rows: int
    ) -> bool:
        """Returns True in a fork."""
        began, rows = monotonic(), len(next(iter(batch.values())))
        if (count := min(slots, cut(rows, work.task.piece_rows)[0]) - 1) < 1:
            return False
        self._group.waiting.expect_helpers(min(slots, MOST_PIECES))
        most_bytes, scratch = MOST_BYTES + MOST_RESULTS * found.result_bytes, frozenset(found.overwritten)
        with contextlib.ExitStack() as stack:
            stack.enter_context(one_thread())
            try:
                fingerprint = Fingerprint(work.fn, most_bytes, scratch)
                forks = Forks(self._group, count)
                band = self.band = Band(forks, fingerprint, work.task.form, self._result, scratch, probe_rows)
                band.shelve(place, batch, rows)
                with self.loop.seeds:  # Python seeds its generator anew in a child.
                    seat = band.forks.start()
            except (UnmirroredError, OSError) as error:
                self.obstacle, self._failures = str(error), self._failures + (not self.band)
                self.end(self.obstacle)
                return False
            if seat:
                self._forever = stack.pop_all()  # A fork can start no thread.
                self.on_fork(band, seat)
                return True
        self.starts += 1
        band.pays_at = began + PAYING_STARTS * (monotonic() - began)
        return False

    def compute(self, work: Work, found: Findings, rows: int) -> bytes:
        """All pieces of the batch that was shelved here, and the offer. Returns the call's position.

        If that is empty, the forks have ended and nothing was offered.
        """
        group, loop, band, relay = self._group, self.loop, self.band, self._group.exchange
        assert band and isinstance(relay, RelayExchange)
        began, desk, turn, own_table = monotonic(), band.forks.desk, band.shelved, loop.table
        count = cut(rows, work.task.piece_rows)[0]
        work = Work(work.fn, work.task._replace(shelf=shelf_of(turn)), UNSHARED, 0)
        try:
            if band.scratch != found.overwritten:
                raise UnmirroredError("other scratch space")
            desk.open(turn, relay.call)
            state, loop.table = band.state_for(work, loop), band.forks.table
            if rows >= LONG_BATCH_ROWS:
                group.meanwhile()
            if not (loop.compute(work) or band.forks.await_last_piece(began)):
                raise UnmirroredError("a fork has ended")
            if not desk.all_have(turn, state):
                raise UnmirroredError("a fork has another state")
            loop.offer_own(relay, position := group.begin_call(), count)
        except UnmirroredError as error:
            self.end(str(error))
            return b""
        except BaseException:
            self.end("the function failed")
            raise
        finally:
            loop.table = own_table
        band.called, self.turns = turn, self.turns + 1
        band.fingerprint.leave_scratch()
        return position

    def end(self, obstacle: str) -> None:
        if band := self.band:
            has_paid = band.called >= PAYING_TURNS and monotonic() >= band.pays_at
            self.band, self.obstacle, self._failures = None, obstacle, 0 if has_paid else self._failures + 1
            band.forks.end()
            for each in band.forks.table, band.fingerprint:  # Cycles, and the collector may be off.
                vars(each).clear()


def _may_fork(slots: int) -> bool:
    """A handler would hear of each fork's end, and a thread may be in a library that a fork would upset."""
    if callable(signal.getsignal(signal.SIGCHLD)) or threads.obstacle(()) or threads.pending_work(()):
        return False
    return linux.anonymous_bytes() <= min(MOST_MEMBER_BYTES, cgroups.spare_memory_bytes() // (2 * slots))
