"""A hub's work: it adds each team's first part as that arrives, and answers every copy. No I/O."""

from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from time import perf_counter

from xxhash import xxh3_64_intdigest

from drumline.training.collectives._loop import combine
from drumline.training.collectives.relay.frames import Bytes, Header, Kind, Send
from drumline.training.collectives.relay.layout import Layout
from drumline.training.collectives.relay.reports import Arrivals, CallsUnmatched, Report, ResultsDiffer
from drumline.training.collectives.relay.trees import Trees
from drumline.training.collectives.stamp import describe, mismatch

ANSWERS_TIMED = 4


@dataclass(slots=True)
class _Sum:
    first: Header
    first_team: int
    flags: int = 0
    previous: int = 0
    last_at: float = 0
    digests: dict[int, int] = field(default_factory=dict)  # By team, of the parts that counted.
    waiting: dict[tuple[int, int], Bytes] = field(default_factory=dict)  # Subtrees, for their siblings.


class Hub:
    """Any relay does this work for whatever post a part names, so it need not hear of a layout first."""

    def __init__(self, layout: Layout, trees: Trees, send: Send, tell: Callable[[Report], None]) -> None:
        self._trees, self._send, self._tell = trees, send, tell
        self._open: defaultdict[int, dict[int, _Sum]] = defaultdict(dict)  # By post and call.
        self._answered: dict[int, int] = {}  # By post, the newest call.
        self._answered_at: deque[tuple[int, float]] = deque(maxlen=ANSWERS_TIMED)
        self._arrivals: defaultdict[int, Arrivals] = defaultdict(Arrivals)
        self.use(layout)

    def use(self, layout: Layout) -> None:
        self._teams = layout.teams
        self._team_of = {id: peer.team for id, peer in layout.relays.items() if peer.team is not None}

    def take_arrivals(self) -> dict[int, Arrivals]:
        taken, self._arrivals = self._arrivals, defaultdict(Arrivals)
        return dict(taken)

    def on_part(self, relay: int, header: Header, payload: Bytes) -> None:
        """It may overwrite the payload."""
        call, post, team, now = header.call, header.post, self._team_of.get(relay), perf_counter()
        if team is None:
            return
        # Not with a long vector, which keeps this relay too busy to read a part when it arrives.
        if is_timed := post == 0 and (header.length > 0 or header.slices <= 1):
            self._time_arrival(relay, call, now)
        if call <= self._answered.get(post, -1) or header.kind == Kind.TURN:
            return
        sums = self._open[post]
        if (sum := sums.get(call)) is None:
            sum = sums[call] = _Sum(header, team, last_at=now)
        if team in sum.digests or not self._agrees(sum, header, team):
            return
        sum.digests[team] = header.part_digest
        sum.flags |= header.flags
        if (total := self._add(sum, team, payload)) is not None:
            self._answer(sum, total)
            self._open[post] = {later: each for later, each in sums.items() if later > call}
            if is_timed:
                self._answered_at.append((call, now))
                self._arrivals[relay].held_s += now - sum.last_at
        sum.last_at = now

    def _agrees(self, sum: _Sum, header: Header, team: int) -> bool:
        if header.sum_digest and header.sum_digest != (sum.previous or header.sum_digest):
            self._tell(ResultsDiffer(describe(header.stamp)))
            return False
        if header.stamp != sum.first.stamp:
            one, other = self._teams[sum.first_team][0], self._teams[team][0]
            self._tell(CallsUnmatched(str(mismatch(one, sum.first.stamp, other, header.stamp))))
            return False
        sum.previous = sum.previous or header.sum_digest
        return True

    def _add(self, sum: _Sum, team: int, payload: Bytes) -> Bytes | None:
        """Add as far up the tree as the parts allow, so that little is left when the last one comes."""
        names, joins, combiner = self._trees.names[team], self._trees.joins, (sum.first.op, sum.first.dtype)
        length = len(payload) // len(names)
        for index, name in enumerate(names):
            own = payload[index * length : (index + 1) * length]
            while (join := joins.get(name)) and (other := sum.waiting.pop(join.sibling, None)) is not None:
                combine(combiner, *((own, other) if join.is_lower else (other, own)), own)
                name = join.parent
            if not join:
                return own
            sum.waiting[name] = own
        return None

    def _answer(self, sum: _Sum, total: Bytes) -> None:
        _, call, _, op, dtype, post, slices, is_all_to_all, *_, stamp = sum.first
        self._answered[post] = call
        digest = xxh3_64_intdigest(total.data, sum.flags) if any(sum.digests.values()) else 0
        common = Kind.SUM, call, sum.flags, op, dtype, post, slices, is_all_to_all, len(total)
        plain = Header(*common, 0, digest, stamp)
        for relay, team in reversed(self._team_of.items()):  # The farthest machines have the last teams.
            if team == post or not is_all_to_all:
                self._send(
                    relay, Header(*common, sum.digests[team], digest, stamp) if digest else plain, total
                )

    def _time_arrival(self, relay: int, call: int, now: float) -> None:
        for answered, at in self._answered_at:
            if answered == call - 1:
                arrivals = self._arrivals[relay]
                arrivals.count += 1
                arrivals.turn_s += now - at
