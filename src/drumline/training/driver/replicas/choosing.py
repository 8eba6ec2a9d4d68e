"""Which teams hold the gang back, and whether a new replica is faster. Pure. See journal/copies.md.

A replica's turn runs from a hub's answer to the arrival of its next part. So it holds the members' own work,
their waking and the distance, and is what the gang waits for.
"""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass
from heapq import nlargest
from statistics import median_low
from typing import NamedTuple

# A team is suspected if, in both halves of so many seconds, it costs this share of a step and takes this
# many times the usual. On one host only the first counts, since times differ there by chance.
SUSPICIONS = (2.0, 0.25, 1.8), (10.0, 0.06, 0)
# The gang waits for a team whose turns fill this share of a step. One with shorter turns is last only now
# and then, as some team always is among many, and costs just the time for which it alone was awaited.
SETS_PACE = 0.85
STARVED = 0.5  # A team is slow if it lacks a core for this much more of a step than the usual one.
FEWEST_CALLS = 3  # In each half, and in a race.
LEAST_LOSS_S = 1e-4  # Less is noise, however short the step.
LEAST_SAVED_S, SHORTEST_REST_OF_RUN_S = 0.5, 3.0
RESTART_SHARE, RESTART_SAVES_S = 0.1, 20.0  # The least, of a step and in all, for which a gang starts again.
RESTART_REPAID = 2  # It must also save so many times its cost, since a slow spell may end by itself.
# A new replica fetches all its rows, which slows others and makes them suspects too. See journal/steps.md.
SHARE_REPLACED_AT_ONCE = 1 / 16
EPOCHS_TO_PAY = 2  # After the present one, for a mild case. The new node needs one to collect its rows.
SHORT_OF_ROWS = (
    0.2  # A replica is, if its wait for them is a larger share of its time than its twin's by this.
)
RACE_S, LEAST_GAIN = 1.0, 0.04  # Of a step.
SHUNNED_S, SHUNNED_BY_REPLICAS_S = 120.0, 20.0  # A node that was left, or that lost a race.
FAR_SLOWER = 2  # A team may still try the loser of a race, if its turns take this many times the loser's.
# After an attempt, a team's next one waits. The wait doubles each time, and halves with each calm spell.
FIRST_WAIT_S, FIRST_REPLICA_WAIT_S, LONGEST_WAIT_S, CALM_S = 4.0, 0.5, 600.0, 60.0
NO_ROOM_WAIT_S = 4.0
# With fewer slots than this many times the gang's, replicas wait for the rows. See journal/steps.md.
AMPLE_SLOTS = 3
# If a new replica would take longer to catch up, the gang waits for it in short spells, once.
LONGEST_CATCHING_UP_S, LONGEST_UNHURRIED_S = 3.0, 10.0
# Of a replica that stays. If its twin is lost, the gang waits until it has caught up.
LONGEST_LAG_S, SILENT_S = 1.0, 2.0
LONGEST_HEIRS_LAG_S = 10.0  # A restart is quicker than waiting for a replica that is further behind.
LONGEST_FETCHING_LAG_S = 120.0  # Of a new replica, while its node collects rows that it will read again.
LONGEST_UNCHECKED_S = 30.0  # Checkpoints wait this long for the replica that takes a lost one's place.
# In the gang's steps. A replica whose work takes less catches up by itself, and a slower one never stays.
GAINS_ALONE, NEAR_PACE = 0.8, 1.15


class Times(NamedTuple):
    """Sums for one replica."""

    calls: float = 0
    own_s: float = 0
    turns: int = 0
    turn_s: float = 0
    held_s: float = 0
    rows_s: float = 0  # Of `own_s`, what the mean member waited for rows.
    queued_s: float = 0  # What it waited for a core. Only without relays, whose `own_s` includes that.

    def plus(self, other: "Times") -> "Times":
        return Times._make(a + b for a, b in zip(self, other, strict=True))

    def since(self, other: "Times") -> "Times":
        return Times._make(a - b for a, b in zip(self, other, strict=True))

    @property
    def own(self) -> float:
        return self.own_s / (self.calls or 1)

    @property
    def turn(self) -> float:
        return self.turn_s / (self.turns or 1)

    def lacks_rows_beside(self, twin: "Times") -> bool:
        return self.rows_s / (self.own_s or 1) > twin.rows_s / (twin.own_s or 1) + SHORT_OF_ROWS


class Suspicion(NamedTuple):
    share: float  # Of a step, that it costs the gang.
    takes_s: float
    usual_s: float
    ratio: float  # To the usual, of its work or its turn, whichever is larger.
    gain: float  # Of a step, if it alone were mended. The next slowest would then set the pace.

    @property
    def is_mild(self) -> bool:
        return self.share < SUSPICIONS[0][1]


@dataclass
class Backoff:
    first_s: float
    until_s: float = 0
    _wait_s: float = 0

    def begin(self, now_s: float) -> None:
        calm_s = max(now_s - self.until_s, 0)
        self._wait_s = min(max(2 * self._wait_s * 0.5 ** (calm_s / CALM_S), self.first_s), LONGEST_WAIT_S)
        self.until_s = now_s + self._wait_s


class Watch:
    """The replicas' sums as they stood at recent moments."""

    def __init__(self) -> None:
        self._moments: deque[tuple[float, Mapping[int, Times]]] = deque()
        self._nearest_s: dict[int, float] = {}  # By replica, the least that its turns have added to its work.

    def clear(self) -> None:
        self._moments.clear()

    def add(self, now_s: float, totals: Mapping[int, Times]) -> None:
        """`totals` are the leading replicas', by id."""
        moments = self._moments
        moments.append((now_s, totals))
        while len(moments) > 1 and (middle := self._back(len(moments) - 1, SUSPICIONS[-1][0] / 2)):
            if not self._back(middle, SUSPICIONS[-1][0] / 2):
                break
            moments.popleft()

    def suspects(self, hub: int | None) -> dict[int, Suspicion]:
        """`hub` is the replica that timed the turns, and so has no distance. It is None on one host."""
        found: dict[int, Suspicion] = {}
        last = len(self._moments) - 1
        for seconds, least, ratio in SUSPICIONS[: 1 if hub is None else None]:
            if (
                not (middle := self._back(last, seconds / 2))
                or (first := self._back(middle, seconds / 2)) is None
            ):
                break
            earlier, later = self._losses(first, middle, hub), self._losses(middle, last, hub)
            for id in earlier.keys() & later.keys():
                halves = earlier[id], later[id]
                if all(each.share >= least and each.ratio > ratio for each in halves):
                    found.setdefault(id, min(halves)._replace(gain=min(each.gain for each in halves)))
        return found

    def _back(self, end: int, seconds: float) -> int | None:
        """The newest moment that is so long before another, with enough calls between them."""
        for index in range(end - 1, -1, -1):
            (then_s, then), (now_s, now) = self._moments[index], self._moments[end]
            if now_s - then_s >= seconds and any(
                now[id].calls - then[id].calls >= FEWEST_CALLS for id in now.keys() & then.keys()
            ):
                return index
        return None

    def _losses(self, start: int, end: int, hub: int | None) -> dict[int, Suspicion]:
        (then_s, then), (now_s, now) = self._moments[start], self._moments[end]
        times = {id: now[id].since(then[id]) for id in now.keys() & then.keys()}
        if len(times := {id: each for id, each in times.items() if each.calls}) < 2:
            return {}
        step_s = (now_s - then_s) / max(each.calls for each in times.values())
        usual_own = median_low(each.own for each in times.values())
        turns = [each.turn for id, each in times.items() if id != hub and each.turns]
        middle_turn = median_low(turns or [0])
        usual_held = median_low(each.held_s for each in times.values())
        usual_queued = median_low(each.queued_s / each.calls for each in times.values())
        losses, extra_s = {}, {}
        for id, each in times.items():
            takes_s, usual_s, usual_turn = each.own, usual_own, middle_turn
            if len(turns) == 1 and each.turns:  # With no other to go by, its own past has to do.
                self._nearest_s[id] = min(self._nearest_s.get(id, each.turn), each.turn - usual_own)
                usual_turn = usual_own + self._nearest_s[id]
            if hub is not None and each.turn - usual_turn > takes_s - usual_s:
                takes_s, usual_s = each.turn, usual_turn
            if (starved_s := each.queued_s / each.calls - usual_queued) > STARVED * step_s:
                takes_s = max(takes_s, usual_s + starved_s)
            extra_s[id] = max(takes_s - usual_s, 0)
            sets_pace = hub is None or not each.turns or each.turn >= SETS_PACE * step_s
            loss_s = max((takes_s - usual_s) * sets_pace, (each.held_s - usual_held) / each.calls)
            if loss_s > LEAST_LOSS_S:
                ratio = max(takes_s / (usual_s or LEAST_LOSS_S), each.own / (usual_own or LEAST_LOSS_S))
                losses[id] = Suspicion(loss_s / step_s, takes_s, usual_s, ratio, 0)
        slowest, second = nlargest(2, extra_s, key=extra_s.__getitem__)
        return {
            id: each._replace(gain=each.share - extra_s[second if id == slowest else slowest] / step_s)
            for id, each in losses.items()
        }


def would_pay(suspicion: Suspicion, left_s: float | None, epochs_left: int | None) -> bool:
    if suspicion.is_mild and epochs_left is not None and epochs_left < EPOCHS_TO_PAY:
        return False
    return left_s is None or (left_s > SHORTEST_REST_OF_RUN_S and left_s * suspicion.share > LEAST_SAVED_S)


def restart_would_pay(suspicion: Suspicion, left_s: float | None, cost_s: float) -> bool:
    if left_s is None:
        return suspicion.gain >= SUSPICIONS[0][1]
    least_s = max(RESTART_SAVES_S, RESTART_REPAID * cost_s)
    return suspicion.gain > RESTART_SHARE and left_s * suspicion.gain > least_s


def race(old: Times, new: Times, seconds: float, is_hub: bool) -> tuple[bool, float, float] | None:
    """Whether the new replica has won, and both times. None until that can be said."""
    if seconds < RACE_S or min(old.calls, new.calls) < FEWEST_CALLS:
        return None
    # A replica that is far behind is not timed, which would flatter it.
    by_turns = not is_hub and new.turns > old.turns / 2
    old_s, new_s = (old.turn, new.turn) if by_turns else (old.own, new.own)
    return old_s - new_s > max(LEAST_GAIN * seconds / old.calls, LEAST_LOSS_S), old_s, new_s
