"""A hub's work: it adds each team's first part as that arrives, and answers every replica. No I/O."""

from array import array
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from time import monotonic
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from drumline.training.collectives.relay import _turns
from drumline.training.collectives.relay.frames import CALLS_KEPT, HEADER, READ_BYTES, Header, Kind, Send
from drumline.training.collectives.relay.layout import Layout
from drumline.training.collectives.relay.reports import Arrivals, CallsUnmatched, Report, ResultsDiffer
from drumline.training.collectives.relay.trees import Join, Name, Trees
from drumline.training.collectives.stamp import describe, mismatch

ANSWERS_TIMED = 4
SORT_EVERY = 16  # Calls.
_COUNT, _TURNS_S, _SAID_S = range(3)

Adder = tuple[int, int, dict[Name, memoryview], dict[Name, Join]]  # Op, type, the subtrees that wait, joins.


class Usual(NamedTuple):
    """What `_turns` needs of a sum."""

    adder: Adder
    digests: dict[int, int]
    teams: int  # How many it needs.
    answered_at: dict[int, float]
    timed_from: int | None  # The call.
    when_all_count: Callable[[], None]


class Sender(NamedTuple):
    team: int
    names: list[Name]
    times: "array[float]"  # How many parts were timed, their turns in all, and the turn that it reports.


@dataclass(slots=True)
class _Sum:
    first: Header
    first_team: int
    flags: int = 0
    previous: int = 0
    digests: dict[int, int] = field(default_factory=dict)  # By team, of the parts that counted.
    districts: set[int] = field(default_factory=set)  # Whose parts have counted.
    # Subtrees that wait for their siblings: in the sum of this hub's district, and in the whole sum.
    local: dict[Name, memoryview] = field(default_factory=dict)
    waiting: dict[Name, memoryview] = field(default_factory=dict)


@dataclass(slots=True)
class _DistrictPart:
    header: Header
    payload: memoryview
    sent_to: set[tuple[int, int]] = field(default_factory=set)  # Posts and relays.


class Hub:
    """Any relay does this work for whatever post a part names, so it need not hear of a layout first.

    Once a part has passed the rules here, so would any with the same header. `take_usual` deals with those.
    """

    def __init__(self, layout: Layout, trees: Trees, send: Send, tell: Callable[[Report], None]) -> None:
        self._trees, self._send, self._tell = trees, send, tell
        self._districts = count = layout.district_count
        self._local_posts = len(layout.hubs) if count > 1 else 0  # These serve one district each.
        self._teams_in = [
            [team for team, its in enumerate(layout.districts) if its == district]
            for district in range(count)
        ]
        ranks_in = [[rank for team in teams for rank in layout.teams[team]] for teams in self._teams_in]
        self._upper = Trees(ranks_in) if count > 1 else trees
        self._local_joins = {
            name: join for name, join in trees.joins.items() if name not in self._upper.joins
        }
        self._open: defaultdict[int, dict[int, _Sum]] = defaultdict(dict)  # By post and call.
        self._kept: defaultdict[int, deque[_DistrictPart]] = defaultdict(lambda: deque(maxlen=CALLS_KEPT))
        self._answered: dict[int, int] = {}  # By post, the newest call.
        self._answered_at: dict[int, float] = {}  # By call.
        self._senders: dict[int, Sender] = {}  # By relay.
        self._usual: dict[bytes, Usual] = {}  # By the header, without the fields that are each part's own.
        self._usual_key: dict[int, bytes] = {}  # By post, of its newest sum.
        self.take_usual = partial(_turns.take, self._usual, self._senders)
        self._sort_at = SORT_EVERY
        self.use(layout)

    def use(self, layout: Layout) -> None:
        self._layout = layout
        for id in self._senders.keys() - layout.relays.keys():
            del self._senders[id]
        for id, peer in layout.relays.items():
            self._senders.setdefault(id, Sender(peer.team, self._trees.names[peer.team], array("d", [0] * 3)))
        self._sort()
        for kept in self._kept.values():
            for part in kept:
                self._share(part)

    def _sort(self) -> None:
        """Answers leave one after another, so the slowest teams get theirs first. See journal/hops.md.

        The teams time themselves, so that all hubs agree. A hub's own times would follow its order.
        """
        by_turn = sorted(self._senders.items(), key=lambda each: each[1].times[_SAID_S])
        served = [(relay, sender.team) for relay, sender in reversed(by_turn)]
        # Nobody waits for a team's other replica.
        quickest = {team: id for id, team in served if self._layout.relays[id].standing != "follows"}
        self._served = sorted(served, key=lambda each: each[0] != quickest.get(each[1]))
        self._served_in = [
            [each for each in self._served if each[1] in teams] for teams in map(set, self._teams_in)
        ]

    def take_arrivals(self) -> dict[int, Arrivals]:
        taken = {}
        for relay, (_, _, times) in self._senders.items():
            if times[_COUNT]:
                taken[relay] = Arrivals(int(times[_COUNT]), times[_TURNS_S])
                times[_COUNT] = times[_TURNS_S] = 0
        return taken

    def awaited(self) -> set[int]:
        """The relays from which an open sum still needs a part."""
        relays: set[int] = set()
        for post, sums in self._open.items():
            is_local = post < self._local_posts
            served = self._served_in[post % self._districts] if is_local else self._served
            for sum in sums.values():
                relays.update(relay for relay, team in served if team not in sum.digests)
                for other in self._siblings_of(post) if is_local else ():
                    if other % self._districts not in sum.districts:
                        relays.update(self._layout.holders(other))
        return relays

    def on_part(self, relay: int, header: Header, payload: memoryview) -> None:
        """It may overwrite the payload."""
        if not (sender := self._senders.get(relay)):
            return
        (team, names, times), post = sender, header.post
        timed_from = header.call - 1 if self._is_timed(header) else None
        if timed_from in self._answered_at:
            times[_COUNT] += 1
            times[_TURNS_S] += monotonic() - self._answered_at[timed_from]
        times[_SAID_S] = header.turn_s
        if header.kind == Kind.TURN or not (sum := self._sum_for(header, team)):
            return
        if team in sum.digests or not self._agrees(sum, header, team):
            return
        sum.digests[team], is_local = header.part_digest, post < self._local_posts
        end = self._end_district if is_local else self._answer_if_whole
        tree = (sum.local, self._local_joins) if is_local else (sum.waiting, self._trees.joins)
        teams = len(self._teams_in[post % self._districts] if is_local else self._layout.teams)
        _turns.add(adder := (header.op, header.dtype, *tree), names, payload)
        if len(sum.digests) == 1 and len(payload) < READ_BYTES:
            self._usual.pop(self._usual_key.get(post, b""), None)
            key = self._usual_key[post] = HEADER.pack(*header._replace(length=0, part_digest=0, turn_s=0))
            self._usual[key] = Usual(
                adder, sum.digests, teams, self._answered_at, timed_from, partial(end, sum)
            )
        if len(sum.digests) == teams:
            end(sum)

    def on_district_part(self, header: Header, payload: memoryview) -> None:
        district, team = header.district, self._teams_in[header.district][0]
        sum = self._sum_for(header, team)
        if sum and district not in sum.districts and self._agrees(sum, header, team):
            self._add_district(sum, district, payload)

    def _add_district(self, sum: _Sum, district: int, payload: memoryview) -> None:
        sum.districts.add(district)
        adder = sum.first.op, sum.first.dtype, sum.waiting, self._upper.joins
        _turns.add(adder, self._upper.names[district], payload)
        self._answer_if_whole(sum)

    def _sum_for(self, header: Header, team: int) -> _Sum | None:
        if header.call <= self._answered.get(header.post, -1):
            return None
        if header.call not in (sums := self._open[header.post]):
            sums[header.call] = _Sum(header, team)
        return sums[header.call]

    def _agrees(self, sum: _Sum, header: Header, team: int) -> bool:
        if header.sum_digest and header.sum_digest != (sum.previous or header.sum_digest):
            self._tell(ResultsDiffer(describe(header.stamp)))
            return False
        if header.stamp != sum.first.stamp:
            one, other = self._layout.teams[sum.first_team][0], self._layout.teams[team][0]
            self._tell(CallsUnmatched(str(mismatch(one, sum.first.stamp, other, header.stamp))))
            return False
        sum.previous, sum.flags = sum.previous or header.sum_digest, sum.flags | header.flags
        return True

    def _end_district(self, sum: _Sum) -> None:
        names = self._upper.names[district := sum.first.post % self._districts]
        payload = memoryview(b"".join([sum.local[name] for name in names]))
        _, call, _, op, dtype, post, slices, *_, stamp, _, _ = sum.first
        tail = len(payload), 0, sum.previous, stamp, district
        header = Header(Kind.DISTRICT_PART, call, sum.flags, op, dtype, post, slices, False, *tail)
        self._share(part := _DistrictPart(header, payload))
        self._kept[post].append(part)
        self._add_district(sum, district, memoryview(bytearray(payload)))

    def _share(self, part: _DistrictPart) -> None:
        for post in self._siblings_of(part.header.post):
            for hub in self._layout.holders(post):
                if (post, hub) not in part.sent_to:
                    part.sent_to.add((post, hub))
                    self._send(hub, part.header._replace(post=post), part.payload)

    def _siblings_of(self, post: int) -> list[int]:
        """The posts that have the same slice in the other districts."""
        first, count = post - post % self._districts, self._districts
        return [first + (post + turn) % count for turn in range(1, count)]

    def _answer_if_whole(self, sum: _Sum) -> None:
        if (total := sum.waiting.get(self._trees.root)) is None:
            return
        _, call, _, op, dtype, post, slices, is_all_to_all, *_, stamp, _, _ = sum.first
        now, digest = monotonic(), xxh3_64_intdigest(total, sum.flags) if any(sum.digests.values()) else 0
        common = Kind.SUM, call, sum.flags, op, dtype, post, slices, is_all_to_all, len(total)
        plain = Header(*common, 0, digest, stamp)
        for relay, team in self._served_in[post % self._districts] if sum.districts else self._served:
            if team == post or not is_all_to_all:
                self._send(
                    relay, Header(*common, sum.digests[team], digest, stamp) if digest else plain, total
                )
        self._answered[post] = call
        if call >= self._sort_at:
            self._sort_at = call - call % SORT_EVERY + SORT_EVERY
            self._sort()
        if any(older < call for older in self._open[post]):  # Those are dropped, and must take no more parts.
            self._usual.pop(self._usual_key.pop(post, b""), None)
        self._open[post] = {later: each for later, each in self._open[post].items() if later > call}
        if self._is_timed(sum.first):
            self._answered_at[call] = now
            if len(self._answered_at) > ANSWERS_TIMED:
                del self._answered_at[next(iter(self._answered_at))]

    def _is_timed(self, header: Header) -> bool:
        """Not with a long vector, which keeps this relay too busy to read a part when it arrives."""
        return header.post < self._districts and (header.length > 0 or header.slices <= 1)
