"""A call in which a member's helpers compute some of its pieces. See journal/helpers.md."""

import pickle
import sys

from xxhash import xxh3_128

from drumline.training.collectives.group import CollectiveGroup
from drumline.training.collectives.pieces import MOST_PIECES, cut
from drumline.training.collectives.relay.exchange import RelayExchange
from drumline.training.member.map_reduce.helpers import Helpers
from drumline.training.member.map_reduce.mirror import can_be_mirrored
from drumline.training.member.map_reduce.one_thread import one_thread
from drumline.training.member.map_reduce.piece_loop import Function, PieceLoop, Work
from drumline.training.member.map_reduce.purity import Findings, Rows
from drumline.training.member.map_reduce.reach import MOST_BYTES, MOST_RESULTS, Reach

# In each call, a member and its helpers must get one result for so many rows, as a second defence.
PROBE_ROWS = 8
LONG_BATCH_ROWS = 2**15  # Making the next batch takes longer than the network does for a sum.
MOST_HELPED_FUNCTIONS = 4
CALLS_ALONE_UNTIL_NOTICE = 100


class Helping:
    def __init__(self, group: CollectiveGroup, loop: PieceLoop) -> None:
        self._group, self._loop = group, loop
        self._helpers: dict[str, Helpers] = {}  # By function, the most recently used last.
        self._their_relay: RelayExchange | None = None  # When they were forked.
        self._needs_whole_pieces: set[str] = set()  # The functions that raise for a few rows.
        self._calls_alone = 0  # Less those with helpers.

    @property
    def is_useless(self) -> bool:
        return self._calls_alone == CALLS_ALONE_UNTIL_NOTICE

    @property
    def _relay(self) -> RelayExchange | None:
        return self._group.exchange if isinstance(self._group.exchange, RelayExchange) else None

    def end(self) -> None:
        """The next call starts new helpers."""
        while self._helpers:
            self._helpers.popitem()[1].end()
        self._group.waiting.expect_helpers(1)

    def rehearse(self, name: str, fn: Function, found: Findings, batch: Rows, length: int) -> None:
        """A function may keep scratch space for each length, and members with helpers will have this one."""
        if can_be_mirrored(fn, _most_sent(found)):
            with one_thread():
                self._answer_to(name, fn, self._probe_of(name, batch, length))

    def compute(self, name: str, work: Work, found: Findings, batch: Rows, rows: int, slots: int) -> bytes:
        """All of this member's pieces. With a relay it offers their sum, and returns the call's position."""
        group, loop, task, relay = self._group, self._loop, work.task, self._relay
        (count, length), helpers = cut(rows, task.piece_rows), self._helpers_of(name, slots)
        probe, position = self._probe_of(name, batch, length), group.begin_call() if relay else b""
        offer = (relay.call, group.flags, position, count) if relay else None
        order = pickle.dumps((name, probe, loop.tensors, task, offer))
        try:
            if is_helped := count > 1 and helpers.begin(work.fn, order, _most_sent(found)):
                helpers.show(answer := self._answer_to(name, work.fn, probe))
                if rows >= LONG_BATCH_ROWS or not relay:
                    group.meanwhile()
            if loop.compute(work) and relay and (not is_helped or helpers.show_one_answer()):
                loop.offer_own(relay, position, count)
            elif relay and is_helped:
                group.meanwhile()  # Or it would have to wake for that first.
            is_void = is_helped and not helpers.all_answer(answer, count - len(work.own_pieces))
            if is_void and relay:
                relay.recover_offer()
            if not (relay and relay.has_offered()):
                if is_void:
                    loop.table.put(task.shelf, batch, rows, task.form, group.flags, is_kept=True)
                    loop.compute(work)
                if relay:
                    loop.offer_own(relay, position, count)
            if is_helped:
                helpers.all_answer(answer)  # One that came too late for any piece.
        except BaseException:
            helpers.end()
            raise
        if count > 1 and self._calls_alone < CALLS_ALONE_UNTIL_NOTICE:
            self._calls_alone = max(0, self._calls_alone + (-1 if is_helped and not is_void else 1))
            if self.is_useless and not group.rank:
                print(
                    f"map_reduce's function uses one of {slots} slots, since {helpers.obstacle}",
                    file=sys.stderr,
                )
        return position

    def _helpers_of(self, name: str, slots: int) -> Helpers:
        known, count, relay = self._helpers, min(slots, MOST_PIECES) - 1, self._relay
        if relay is not self._their_relay:
            self._their_relay = relay
            self.end()
        if not known:
            self._group.waiting.expect_helpers(1 + count)
        if name not in known:
            known[name] = Helpers(count, self._help, self._group.waiting, relay.fds if relay else ())
        known[name] = known.pop(name)
        for each in list(known.values())[:-MOST_HELPED_FUNCTIONS]:
            each.end(f"over {MOST_HELPED_FUNCTIONS} functions take turns")
        return known[name]

    def probe_rows(self, name: str, length: int) -> int:
        return length if name in self._needs_whole_pieces else min(length, PROBE_ROWS)

    def _probe_of(self, name: str, batch: Rows, length: int) -> Rows:
        length = self.probe_rows(name, length)
        return {column: values[:length].copy() for column, values in batch.items()}

    def _answer_to(self, name: str, fn: Function, probe: Rows) -> bytes:
        try:
            return self._probe(fn, probe)
        except Exception:
            self._needs_whole_pieces.add(name)
            return b"unlike helpers' "

    def _probe(self, fn: Function, rows: Rows) -> bytes:
        with self._loop.seeds:
            return xxh3_128(self._loop.try_out(fn, rows).tobytes()).digest()

    def _help(self, fn: Function, order: bytes) -> tuple[bytes, int]:
        """It runs in a helper."""
        name, probe, self._loop.tensors, task, offer = pickle.loads(order)
        helpers, relay = self._helpers[name], self._relay
        helpers.show(answer := self._probe(fn, {column: each.copy() for column, each in probe.items()}))
        if self._loop.compute(work := Work(fn, task, Reach(()), 0)) and relay and helpers.show_one_answer():
            relay.call, self._group.flags, position, count = offer
            self._loop.offer_own(relay, position, count)
        return answer, len(work.own_pieces)


def _most_sent(found: Findings) -> int:
    return MOST_BYTES + MOST_RESULTS * found.result_bytes
