"""A relay's work for its own members: it sends their sums to the hubs, and hands back the results."""

import os
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from time import perf_counter

import numpy as np
from xxhash import xxh3_64_intdigest

from drumline import linux
from drumline.protocol.sum_tree import additions_in, ranks_in
from drumline.training.collectives._loop import combine
from drumline.training.collectives.relay.board import Board, Note
from drumline.training.collectives.relay.flags import FlagAgreement
from drumline.training.collectives.relay.frames import NO_BYTES, Bytes, Header, Kind, Send
from drumline.training.collectives.relay.hub import ANSWERS_TIMED
from drumline.training.collectives.relay.layout import Layout, route_for
from drumline.training.collectives.relay.reports import CallsUnmatched, CopyDiffers, Report
from drumline.training.collectives.relay.trees import Trees
from drumline.training.collectives.stamp import describe, mismatch

CALLS_KEPT = 2  # No team is further behind the newest call, so a new hub can finish any that is open.
WIDTHS = 4, 8, 8  # By type, as `_loop` numbers them.
NO_PART = Header(Kind.PART, -1, 0), NO_BYTES


@dataclass(slots=True)
class _Contribution:
    note: Note
    parts: list[tuple[Header, Bytes]]  # By post.
    sent_to: set[tuple[int, int]]  # Posts and relays.


class TeamEnd:
    """Owns one copy's calls. Its members get a result only if they contributed what counted for their team.

    So a copy that lags, or that has just begun, is compared with its twin in every call as it catches up.
    """

    def __init__(
        self, id: int, layout: Layout, trees: Trees, send: Send, tell: Callable[[Report], None]
    ) -> None:
        self._id, self._send, self._tell = id, send, tell
        team = layout.relays[id].team
        assert team is not None
        self._team, self._ranks = team, layout.teams[team]
        self.board, self.agreement = Board.create(len(self._ranks)), FlagAgreement(send)
        self.pieces_fd = linux.memfd_create("drumline-pieces")  # Only the members map it.
        place = self._ranks.index
        self._additions = [
            (place(ranks_in(tree)[0]), [(place(one), place(other)) for one, other in additions_in(tree)])
            for tree in trees.subtrees[team]
        ]
        self.own_flags = 0  # They go with the next result, to this copy's members alone.
        self.received = self.delivered = self.backlog_bytes = 0
        self.lacks_room = False  # Until a member has taken an older result. Call `advance` again soon.
        self._calls, self._own_s, self._delivered_at = 0, 0.0, 0.0
        self._offers: list[Note] | None = None
        self._open: _Contribution | None = None
        self._kept: deque[_Contribution] = deque(maxlen=CALLS_KEPT)
        self._results: dict[int, dict[int, tuple[Header, Bytes]]] = {}  # By call and slice.
        self._answered: dict[tuple[int, int], int] = {}  # By post and relay, the newest call.
        self._previous = 0
        # Until a new copy is accepted, its delivered results are kept for a second set of members.
        self.replayable: dict[int, dict[int, tuple[Header, Bytes]]] | None = None
        self.use(layout)

    def use(self, layout: Layout) -> None:
        self._layout, standing = layout, layout.relays[self._id].standing
        self._contributes = standing != "follows"
        self._is_compared = sum(peer.team is not None for peer in layout.relays.values()) > len(layout.teams)
        self.agreement.use(set(layout.copies_of(self._team)) - {self._id}, standing == "leads")
        for contribution in list(self._kept):
            for post in range(len(contribution.parts)):
                self._send_part(contribution, post)
        self.advance()

    def rewind(self) -> None:
        """Begin again with new members, and memory that the last ones do not share."""
        self.board.close()
        os.close(self.pieces_fd)
        self.board, self.pieces_fd = Board.create(len(self._ranks)), linux.memfd_create("drumline-pieces")
        for call, slices in (self.replayable or {}).items():
            self._results[call] = slices
            self.backlog_bytes += sum(len(payload) for _, payload in slices.values())
        self.replayable = self._offers = self._open = None
        self.lacks_room, self._delivered_at, self._previous = False, 0.0, 0
        self._kept.clear()

    def take_times(self) -> tuple[int, float]:
        taken, self._calls, self._own_s = (self._calls, self._own_s), 0, 0.0
        return taken

    def on_offers(self) -> None:
        first, *others = self._offers = self.board.take_offers()
        if self._delivered_at:
            self._calls, self._own_s = self._calls + 1, self._own_s + perf_counter() - self._delivered_at
        elif first.call:  # It begins in the middle of the generation.
            self._forget_before(first.call)
        for rank, other in zip(self._ranks[1:], others, strict=True):
            if other.stamp != first.stamp:
                self._offers = None
                self._tell(CallsUnmatched(str(mismatch(self._ranks[0], first.stamp, rank, other.stamp))))
                return
        self.advance()

    def on_sum(self, relay: int, header: Header, payload: Bytes) -> None:
        call = self._answered[header.post, relay] = header.call
        if call < self.delivered:
            return
        slices = self._results.setdefault(call, {})
        if (index := header.post % header.slices) not in slices:
            slices[index] = header, payload
            self.backlog_bytes += len(payload)
            if len(slices) == header.slices:
                self.received = max(self.received, call + 1)
                self.advance()

    def advance(self) -> None:
        if (offers := self._offers) and (
            offers[0].call in self._results or not self.agreement.is_undecided(offers[0].call)
        ):
            self._offers = None
            self._contribute(offers)
        if (open := self._open) and (slices := self._results.get(open.note.call)):
            header = next(iter(slices.values()))[0]
            self.lacks_room = not self.board.has_room_for(header.call)
            if len(slices) == header.slices and not self.lacks_room:
                self._open = None
                self._deliver(open, [slices[index] for index in range(header.slices)])

    def _contribute(self, offers: list[Note]) -> None:
        call, size, op, dtype, wanted, stamp = note = offers[0]
        for other in offers:
            wanted |= other.flags
        if (is_late := call in self._results) and self.agreement.is_undecided(call):
            self.agreement.settle(call, next(iter(self._results[call].values()))[0].flags)
        flags = self.agreement.flags_for(call, wanted, self.received, is_late)
        slices, groups = route = route_for(size, len(self._layout.teams), len(self._layout.hubs))
        bounds, is_compared = route.bounds(size, WIDTHS[dtype]), self._is_compared or is_late
        self._kept.append(contribution := _Contribution(note, [NO_PART] * (slices * groups), set()))
        # Each team begins with another slice, so that they do not all send to one hub at once.
        for turn in range(self._team + 1, self._team + 1 + slices):
            index = turn % slices
            payload = self._add((op, dtype), bounds[index], bounds[index + 1])
            tail = len(payload), xxh3_64_intdigest(payload.data) if is_compared else 0, self._previous, stamp
            for group in range(self._team + 1, self._team + 1 + groups):
                post = group % groups * slices + index
                header = Header(Kind.PART, call, flags, op, dtype, post, slices, groups, *tail)
                contribution.parts[post] = header, payload
                self._send_part(contribution, post)
        self._open = contribution
        if not self._contributes and call + ANSWERS_TIMED > self.received:
            for hub in self._layout.hubs[0]:
                self._send(hub, Header(Kind.TURN, call, 0), NO_BYTES)

    def _add(self, combiner: tuple[int, int], start: int, stop: int) -> Bytes:
        """One slice of the sum of each of the team's subtrees. It overwrites the slots."""
        slots = [slot[start:stop] for slot in self.board.slots]
        sums = np.empty((len(self._additions), stop - start), np.uint8)
        for out, (first, additions) in zip(sums, self._additions, strict=True):
            for one, other in additions[:-1]:
                combine(combiner, slots[one], slots[other], slots[one])
            if additions:
                combine(combiner, slots[first], slots[additions[-1][1]], out)
            else:
                out[:] = slots[first]
        return sums.ravel()

    def _send_part(self, contribution: _Contribution, post: int) -> None:
        """Even if the result is here: its hub may be lost before all have it, and another must finish."""
        header, payload = contribution.parts[post]
        for hub in self._layout.hubs[post] if self._contributes else ():
            if (post, hub) not in contribution.sent_to and self._answered.get((post, hub), -1) < header.call:
                contribution.sent_to.add((post, hub))
                self._send(hub, header, payload)

    def _deliver(self, own: _Contribution, slices: list[tuple[Header, Bytes]]) -> None:
        note, flags, previous = own.note, self.own_flags, 0
        for index, (header, _) in enumerate(slices):
            is_same_call = header.stamp == note.stamp
            if not is_same_call or _differ(header.part_digest, own.parts[index][0].part_digest):
                self._tell(CopyDiffers(describe(note.stamp)))
                return
            flags |= header.flags
            previous += header.sum_digest
        self.board.deliver(note._replace(flags=flags), [payload for _, payload in slices])
        self._previous = previous % 2**64 if all(header.sum_digest for header, _ in slices) else 0
        self.own_flags, self._delivered_at = 0, perf_counter()
        self.delivered, self.backlog_bytes = note.call + 1, self.backlog_bytes - note.size
        result = self._results.pop(note.call)
        if self.replayable is not None:
            self.replayable[note.call] = result

    def _forget_before(self, call: int) -> None:
        self.delivered = call
        self.agreement.forget_before(call)
        for older in [each for each in self._results if each < call]:
            self.backlog_bytes -= sum(len(payload) for _, payload in self._results.pop(older).values())


def _differ(one: int, other: int) -> bool:
    return bool(one and other and one != other)
