"""A replica's times and waits, and whether a new one is faster than its twin. Pure. See journal/copies.md.

A replica's turn runs from a hub's answer to the arrival of its next part. So it holds the members' own work,
their waking and the distance, and is what the gang waits for.
"""

from dataclasses import dataclass
from typing import NamedTuple

FEWEST_CALLS = 3  # In any measurement.
LEAST_LOSS_S = 1e-4  # Less is noise, however short the step.
# A replica is, if its wait for them is a larger share of its time than its twin's by this.
SHORT_OF_ROWS = 0.2
RACE_S, LEAST_GAIN = 1.0, 0.125  # Of a step.
SHUNNED_S, SHUNNED_BY_REPLICAS_S = 120.0, 20.0  # A node whose replica fell behind or silent.
# After an attempt, a team's next one waits. The wait doubles each time, and halves with each calm spell.
FIRST_WAIT_S, FIRST_REPLICA_WAIT_S, LONGEST_WAIT_S, CALM_S = 4.0, 0.5, 600.0, 60.0
CROWDED_S = 60.0  # After a replica has found no place, no other is taken to be free for so long.
NO_ROOM_WAIT_S, CHECK_AGAIN_S = 4.0, 10.0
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


@dataclass
class Backoff:
    first_s: float
    until_s: float = 0
    _wait_s: float = 0

    def begin(self, now_s: float) -> None:
        calm_s = max(now_s - self.until_s, 0)
        self._wait_s = min(max(2 * self._wait_s * 0.5 ** (calm_s / CALM_S), self.first_s), LONGEST_WAIT_S)
        self.until_s = now_s + self._wait_s


def in_ms(seconds: float) -> str:
    return f"{seconds * 1e3:,.1f} ms"


def race(old: Times, new: Times, seconds: float, is_hub: bool) -> tuple[bool, float, float] | None:
    """Whether the new replica has won, and both times. None until that can be said."""
    if seconds < RACE_S or min(old.calls, new.calls) < FEWEST_CALLS:
        return None
    # A replica that is far behind is not timed, which would flatter it.
    by_turns = not is_hub and new.turns > old.turns / 2
    old_s, new_s = (old.turn, new.turn) if by_turns else (old.own, new.own)
    return old_s - new_s > max(LEAST_GAIN * seconds / old.calls, LEAST_LOSS_S), old_s, new_s
