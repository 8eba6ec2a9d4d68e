"""A relay's work for its own members: it sends their sums to the hubs, and hands back the results."""

import os
from array import array
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial, reduce
from operator import or_
from time import perf_counter
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from drumline.protocol.sum_tree import Tree
from drumline.system import linux
from drumline.training.collectives._loop import combine_tree
from drumline.training.collectives.relay import _turns
from drumline.training.collectives.relay.board import SEGMENT_BYTES, Board, Note
from drumline.training.collectives.relay.flags import FlagAgreement
from drumline.training.collectives.relay.frames import (
    CALLS_KEPT,
    HEADER,
    NO_BYTES,
    READ_BYTES,
    Frame,
    Header,
    Kind,
    Outlet,
    Send,
)
from drumline.training.collectives.relay.hub import ANSWERS_TIMED
from drumline.training.collectives.relay.layout import Layout, Route, route_for
from drumline.training.collectives.relay.patience import FIRST_GUESS_S, Patience
from drumline.training.collectives.relay.reports import CallsUnmatched, ReplicaDiffers, Report
from drumline.training.collectives.relay.spill import Spill, Spilled
from drumline.training.collectives.relay.trees import Trees
from drumline.training.collectives.stamp import describe, mismatch

MOST_BACKLOG_BYTES = 2**30
MOST_IN_MEMORY_BYTES = 2**26
TURNS_AVERAGED, LONGEST_TURN = 32, 4  # The second is in times the usual, since one stall says little.
WIDTHS = 4, 8, 8  # By type, as `_loop` numbers them.

_Slices = dict[int, tuple[Header, memoryview | Spilled]]  # Of one result, by post.


@dataclass(slots=True)
class _Contribution:
    note: Note
    route: Route
    parts: dict[int, tuple[Header, memoryview]] = field(default_factory=dict)  # By post.
    sent_to: set[tuple[int, int]] = field(default_factory=set)  # Posts and relays.
    filled: int = 0  # How many slices of the result are on the board, and have passed the rules.
    placed: int = 0  # How many of the first `_turns` has put there.


class Pattern(NamedTuple):
    """What `_turns` needs to repeat a call."""

    notes: memoryview
    form: bytes
    slots: memoryview
    subtrees: list[bytes]
    slices: list[tuple[bytes, int | None, list[int]]]  # Header, start unless it is the one before, and hubs.
    digest_of: Callable[[memoryview], int] | None


class TeamEnd:
    """Owns one replica's calls. Its members get a result only if they contributed what counted for the team.

    So a replica that lags, or that has just begun, is compared with its twin in every call as it catches up.

    Python is slow in caches that the members have filled. So `_turns` goes ahead where the rules' answer is
    known: it sends a call that is like the last, and delivers answers that are as expected. The rules follow.
    """

    def __init__(
        self,
        id: int,
        layout: Layout,
        trees: Trees,
        send: Send,
        tell: Callable[[Report], None],
        spill: Spill | None = None,
        outlet: Outlet | None = None,
    ) -> None:
        self._spill, self._outlet = spill, outlet
        self._pattern: Pattern | None = None
        self._sent: list[Frame] = []  # Ahead of the rules, as the next two.
        self._expected: dict[bytes, tuple[memoryview, Callable[[], None]]] = {}  # By header. See `_expect`.
        self._placed: list[tuple[int, memoryview]] = []  # Relays and frames that the rules have yet to see.
        self.place_expected = partial(_turns.place, self._expected, self._placed)
        self._id, self._send, self._tell = id, send, tell
        team = layout.relays[id].team
        self._district = layout.districts[team] if layout.districts else 0
        self._place = team, len(layout.teams), len(layout.hubs), self._district, layout.district_count
        self._team, self._ranks = team, layout.teams[team]
        self.board, self.agreement = Board.create(len(self._ranks)), FlagAgreement(send)
        self.pieces_fd = linux.memfd_create("drumline-pieces")  # Only the members map it.
        self._subtrees = [array("q", self._steps_of(tree)).tobytes() for tree in trees.subtrees[team]]
        self.own_flags = 0  # They go with the next result, to this replica's members alone.
        self.received = self.delivered = self.backlog_bytes = 0
        self.lacks_room = False  # Until a member has taken an older result. Call `advance` again soon.
        self._calls, self._own_s, self._delivered_at = 0, 0.0, 0.0
        self._usual_s = self.round_trip_s = self._rang_at = 0.0
        self.patience = Patience()
        self._offer: Note | None = None
        self._open: _Contribution | None = None
        self._kept: deque[_Contribution] = deque(maxlen=CALLS_KEPT)
        self._results: dict[int, _Slices] = {}  # By call and post.
        self._answered: dict[tuple[int, int], int] = {}  # By post and relay, the newest call.
        self._previous = self._replayable_bytes = 0
        # Until a new replica is accepted, its delivered results are kept for a second set of members.
        self.replayable: dict[int, _Slices] | None = None
        self.use(layout)

    def use(self, layout: Layout) -> None:
        self._layout, standing = layout, layout.relays[self._id].standing
        self._pattern = None
        self._contributes = standing != "follows"
        self._is_compared = len(layout.relays) > len(layout.teams)
        self.agreement.use(set(layout.replicas_of(self._team)) - {self._id}, standing == "leads")
        for contribution in list(self._kept):
            for post in contribution.parts:
                self._send_part(contribution, post)
        self.advance()

    def rewind(self) -> None:
        """Begin again with new members, and memory that the last ones do not share."""
        self.catch_up()
        self._expected.clear()
        self.board.close()
        os.close(self.pieces_fd)
        self.board, self.pieces_fd = Board.create(len(self._ranks)), linux.memfd_create("drumline-pieces")
        for call, slices in (self.replayable or {}).items():
            self._results[call] = slices
            self.backlog_bytes += sum(len(payload) for _, payload in slices.values())
        self.replayable = self._offer = self._open = self._pattern = None
        self.lacks_room, self._delivered_at, self._previous = False, 0.0, 0
        self._kept.clear()

    @property
    def lacking(self) -> int | None:
        note = self._open.note if self._open else self._offer
        return None if note is None or self.lacks_room else note.call

    def take_times(self) -> tuple[int, float]:
        taken, self._calls, self._own_s = (self._calls, self._own_s), 0, 0.0
        return taken

    def awaited(self) -> set[int]:
        """The hubs whose answers the members wait for."""
        if not (own := self._open):
            return set()
        posts = () if own.route.is_all_to_all else own.parts.keys() - self._results.get(own.note.call, {})
        return {hub for post in posts for hub in self._layout.holders(post)}

    def send_ahead(self) -> None:
        """Call it when the bell rings, and then `on_offers`."""
        self.catch_up()  # The members may have answered a result that the rules have yet to see.
        self._rang_at = perf_counter()
        if self._pattern and self._outlet and not self._results and self.agreement.is_idle:
            turn_s = self._usual_s + self.round_trip_s
            self._sent = _turns.repeat(self._pattern, self._outlet, self.delivered, self._previous, turn_s)

    def on_offers(self) -> None:
        (offer, stamps), delivered_at = self.board.take_offers(), self._delivered_at
        if not delivered_at and offer.call:  # It begins in the middle of the generation.
            self._forget_before(offer.call)
        if stamps.count(offer.stamp) < len(stamps):
            rank, other = next(
                each for each in zip(self._ranks, stamps, strict=True) if each[1] != offer.stamp
            )
            return self._tell(CallsUnmatched(str(mismatch(self._ranks[0], offer.stamp, rank, other))))
        self._offer = offer
        self.advance()
        if delivered_at:
            own_s, usual_s = self._rang_at - delivered_at, self._usual_s
            self._calls, self._own_s = self._calls + 1, self._own_s + own_s
            self._usual_s += (min(own_s, LONGEST_TURN * usual_s + FIRST_GUESS_S) - usual_s) / TURNS_AVERAGED

    def on_sum(self, relay: int, header: Header, payload: memoryview) -> None:
        self.catch_up()
        if header.call == self.lacking and header.post not in self._results.get(header.call, ()):
            self._expected.clear()  # The first answer counts, so no later one may take its place.
        self._note_sum(relay, header, payload)

    def catch_up(self) -> None:
        """Show the rules the answers that are on the board already. Call it before the next wait."""
        if self._placed and self._open:
            self._open.placed += len(self._placed)
            for relay, frame in self._placed:
                self._note_sum(relay, Header._make(HEADER.unpack_from(frame)), frame[HEADER.size :])
            self._placed.clear()

    def _note_sum(self, relay: int, header: Header, payload: memoryview) -> None:
        call = self._answered[header.post, relay] = header.call
        if call < self.delivered:
            return
        slices = self._results.setdefault(call, {})
        if header.post not in slices:
            slices[header.post] = header, payload
            self.backlog_bytes += len(payload)
            # The driver drops such a replica sooner, unless it is paused.
            replayable = self._replayable_bytes if self.replayable else 0
            if self.backlog_bytes + replayable > MOST_BACKLOG_BYTES + MOST_BACKLOG_BYTES // 8:
                raise MemoryError(
                    f"this replica has fallen over {MOST_BACKLOG_BYTES >> 20} MiB of sums behind"
                )
            if self._spill and self.backlog_bytes + replayable > MOST_IN_MEMORY_BYTES:
                slices[header.post] = header, self._spill.keep(payload)
            if len(slices) == header.slices:
                self.received = max(self.received, call + 1)
            self.advance()

    def advance(self) -> None:
        if (offer := self._offer) and (
            offer.call in self._results or not self.agreement.is_undecided(offer.call)
        ):
            self._offer = None
            self._contribute(offer)
        if (own := self._open) and (slices := self._results.get(own.note.call)):
            self.lacks_room = not (own.filled or self.board.has_room_for(own.note.call))
            if not self.lacks_room:
                self._fill(own, slices)

    def _contribute(self, offer: Note) -> None:
        (call, size, _, dtype, wanted, _), sent, self._sent = offer, self._sent, []
        if (is_late := call in self._results) and self.agreement.is_undecided(call):
            self.agreement.settle(call, next(iter(self._results[call].values()))[0].flags)
        flags = self.agreement.flags_for(call, wanted, self.received, is_late)
        route = route_for(size, WIDTHS[dtype], *self._place)
        self._kept.append(contribution := _Contribution(offer, route))
        if sent and self._pattern:
            for (packed, payload), (_, _, hubs) in zip(sent, self._pattern.slices, strict=True):
                header = Header._make(HEADER.unpack(packed))
                contribution.parts[header.post] = header, payload
                contribution.sent_to.update((header.post, hub) for hub in hubs)
        else:
            self._send_parts(contribution, flags, self._is_compared or is_late)
        self._open = contribution
        if not is_late:
            self.patience.begin(perf_counter(), size, False)
        if not (is_late or flags) and all(stop - start < READ_BYTES for start, stop in route.slices.values()):
            self._expect(contribution)
            if not sent:
                self._pattern = self._pattern_of(contribution)
        if not self._contributes and call + ANSWERS_TIMED > self.received:
            for hub in self._layout.holders(self._district):
                self._send(hub, Header(Kind.TURN, call, 0, post=self._district), NO_BYTES)

    def _send_parts(self, contribution: _Contribution, flags: int, is_compared: bool) -> None:
        (call, _, op, dtype, _, stamp), route, added = contribution.note, contribution.route, None
        turn_s = self._usual_s + self.round_trip_s
        for post, bounds in route.slices.items():
            if bounds != added:
                payload = self._add((op, dtype), *(added := bounds))
                digest = xxh3_64_intdigest(payload) if is_compared else 0
                tail = len(payload), digest, self._previous, stamp, self._district, turn_s
            header = Header(
                Kind.PART, call, flags, op, dtype, post, route.answers, route.is_all_to_all, *tail
            )
            contribution.parts[post] = header, payload
            self._send_part(contribution, post)

    def _pattern_of(self, own: _Contribution) -> Pattern:
        slices: list[tuple[bytes, int | None, list[int]]] = []
        added = None
        for post, bounds in own.route.slices.items():
            hubs = self._layout.holders(post) if self._contributes else []
            slices.append((HEADER.pack(*own.parts[post][0]), None if bounds == added else bounds[0], hubs))
            added = bounds
        digest_of, form = xxh3_64_intdigest if self._is_compared else None, own.note._replace(flags=0).form
        return Pattern(self.board.notes, form, self.board.all_slots, self._subtrees, slices, digest_of)

    def _expect(self, own: _Contribution) -> None:
        """Answers with no flags, to this very contribution. Their headers lack only their own digests."""
        (call, _, op, dtype, _, stamp), route = own.note, own.route
        if self.own_flags or not self.board.has_room_for(call):
            return
        result, deliver = self.board.prepare(own.note, 0)
        for post in [self._team] if route.is_all_to_all else route.slices:
            start, stop = route.slices[post]
            tail = route.answers, route.is_all_to_all, stop - start, own.parts[post][0].part_digest, 0, stamp
            key = HEADER.pack(*Header(Kind.SUM, call, 0, op, dtype, post, *tail))
            self._expected[key] = result[start:stop], deliver

    def _add(self, combiner: tuple[int, int], start: int, stop: int) -> memoryview:
        """One slice of the sum of each of the team's subtrees."""
        rest = sums = memoryview(bytearray(len(self._subtrees) * (size := stop - start)))
        for steps in self._subtrees:
            combine_tree(combiner, steps, self.board.all_slots, start, rest[:size])
            rest = rest[size:]
        return sums

    def _steps_of(self, tree: Tree) -> list[int]:
        if isinstance(tree, int):
            return [self._ranks.index(tree) * SEGMENT_BYTES]
        return [*self._steps_of(tree[0]), *self._steps_of(tree[1]), -1]

    def _send_part(self, contribution: _Contribution, post: int) -> None:
        """Even if the result is here: its hub may be lost before all have it, and another must finish."""
        header, payload = contribution.parts[post]
        for hub in self._layout.holders(post) if self._contributes else ():
            if (post, hub) not in contribution.sent_to and self._answered.get((post, hub), -1) < header.call:
                contribution.sent_to.add((post, hub))
                self._send(hub, header, payload)

    def _fill(self, own: _Contribution, slices: _Slices) -> None:
        """Each slice goes on the board as it comes, so that little is left when the last one does."""
        note, is_first = own.note, not own.filled
        for header, payload in list(slices.values())[own.filled :]:
            if header.stamp != note.stamp or _differ(
                header.part_digest, own.parts[header.post][0].part_digest
            ):
                self._open = None
                return self._tell(ReplicaDiffers(describe(note.stamp)))
            if own.filled >= own.placed:
                self.board.fill(note.call, own.route.slices[header.post][0], payload)
            own.filled += 1
        if own.filled == own.route.answers:
            self._deliver(own, [header for header, _ in slices.values()])
            self.patience.end(self._delivered_at)
        elif is_first:
            self.patience.end(now := perf_counter())
            self.patience.begin(now, note.size, True)

    def _deliver(self, own: _Contribution, answers: list[Header]) -> None:
        note = own.note
        if own.placed < len(answers):
            flags, self.own_flags = reduce(or_, [header.flags for header in answers], self.own_flags), 0
            self.board.prepare(note, flags)[1]()
        digests = [header.sum_digest for header in answers]
        self._previous = sum(digests) % 2**64 if all(digests) else 0
        self._open, self._delivered_at = None, perf_counter()
        self.delivered, self.backlog_bytes = note.call + 1, self.backlog_bytes - note.size
        result = self._results.pop(note.call)
        if self.replayable is not None:
            self.replayable[note.call] = result
            self._replayable_bytes += note.size

    def _forget_before(self, call: int) -> None:
        self.delivered = call
        self.agreement.forget_before(call)
        for older in [each for each in self._results if each < call]:
            self.backlog_bytes -= sum(len(payload) for _, payload in self._results.pop(older).values())


def _differ(one: int, other: int) -> bool:
    return bool(one and other and one != other)
