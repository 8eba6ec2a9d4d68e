"""What the driver knows of a team and its replicas."""

from collections import deque
from dataclasses import dataclass, field
from enum import IntEnum, auto

from drumline.training.collectives.relay import reports
from drumline.training.collectives.relay.layout import Standing
from drumline.training.driver.replicas.messages import TICK_S
from drumline.training.driver.replicas.timing import Backoff, Times
from drumline.training.repeats import Digests


class Stage(IntEnum):
    """A new replica goes through these in order. It either races its twin, or stays and counts."""

    STARTING = auto()
    LINKING = auto()  # Until every hub sends it the results.
    AWAITING_STATE = auto()
    COMPARING = auto()
    CATCHING_UP = auto()  # From here on it is trusted, holds its team's post, and could go on alone.
    RACING = auto()
    RELIEVING = auto()  # Its twin is ceasing to contribute, so that no sum mixes the two.
    RETIRING = auto()  # It has been replaced, and stays until the new replica has made a call of its own.
    COUNTING = auto()


@dataclass(eq=False)
class Replica:
    id: int
    node: str = ""
    stage: Stage = Stage.STARTING
    address: str = ""
    since_s: float = 0  # When its stage, or the present measurement, began.
    awaited: int = 0  # The version of the layout that its stage needs, or when it is retiring a call.
    progress: reports.RelayProgress = field(
        default_factory=lambda: reports.RelayProgress(-1, 0, 0, 0, 0, 0, {})
    )
    heard_s: float = 0
    missed_s: float | None = None  # Since then, it has waited for one result that others have long had.
    behind: deque[tuple[float, int]] = field(
        default_factory=deque
    )  # When results came that it has not taken.
    times: Times = field(default_factory=Times)
    marked: Times = field(default_factory=Times)  # Its times when the team's measurement began.
    marked_wait_s: float = 0  # How long the gang had waited for replicas by then.
    first_lag: tuple[float, float] | None = None  # When it was first found not to gain, and its lag then.
    is_waited_for: bool = False  # By the gang, in every other tick, until it is level.
    lacked_rows_at_s: float = 0  # When it was last seen to, as a new replica.
    is_warm: bool = False  # In a race, once the hub's reports have none of its late arrivals.
    digests: Digests | None = None
    first_try: Digests | None = None
    harm: str | None = None  # It is held in a call that would do this.
    held_at: int = 0  # How many results it had got by then.
    holds_appends: bool = True  # Until it leads, and is past all that its twin can have appended.
    would_append: bool = False
    # Once its twin has gone: the first layout without that, and then the last call that it can have made.
    alone_since: int | None = None
    twins_last_call: int | None = None
    had_follower: bool = False  # That twin had been replaced, so it waited for this replica in each call.
    left_at: int | None = None  # The step at which its loop ended.

    @property
    def is_trusted(self) -> bool:
        return self.stage >= Stage.CATCHING_UP

    @property
    def lag(self) -> int:
        return self.progress.received - self.progress.delivered

    def lag_s(self, now_s: float) -> float:
        return now_s - self.behind[0][0] if self.behind else 0

    def keeps_pace(self, now_s: float, pace: float) -> bool:
        """By its lag in seconds, which compares each call with the same call of its twin."""
        since_s, lag_s = self.first_lag = self.first_lag or (now_s, self.lag_s(now_s))
        return self.lag_s(now_s) - lag_s <= (pace - 1) * (now_s - since_s) + TICK_S

    def is_stranded(self, for_s: float) -> bool:
        """No relay keeps old results, so a replica that has missed one can never go on."""
        return self.missed_s is not None and self.heard_s - self.missed_s >= for_s

    @property
    def is_level(self) -> bool:
        return bool(self.progress.delivered) and self.lag <= 1 + self.progress.calls // 10

    @property
    def recent(self) -> Times:
        return self.times.since(self.marked)


@dataclass(eq=False)
class Team:
    ranks: tuple[int, ...]
    leader: Replica
    backoff: Backoff
    second: Replica | None = None
    waiting: Replica | None = None  # It contributes nothing for a moment, so that its twin can catch up.
    asked_for: Replica | None = None  # The leader has yet to answer an order to hand over to this replica.
    cause: str = ""  # Why the leader is to be replaced.
    slowness: float = 1
    is_checked_only: bool = False  # Its new replica ends once it has been compared.
    must_leave: bool = False
    refusal: str = ""  # Why its last new replica came to nothing.
    lost_replica: bool = False  # Two replicas have agreed before, so a new one that differs shows a fault.
    unchecked_until_s: float = 0  # Until then, checkpoints wait for a new replica to agree with the survivor.

    @property
    def replicas(self) -> list[Replica]:
        return [self.leader, self.second] if self.second else [self.leader]

    @property
    def witnesses(self) -> tuple[int, list[tuple[int, int | None]]]:
        """The leader, and any other replica that a checkpoint waits for, with where its loop ended."""
        others = [each for each in self.replicas[1:] if each.stage >= Stage.RETIRING]
        return self.leader.id, [(each.id, each.left_at) for each in others]

    def standing_of(self, replica: Replica) -> Standing:
        is_relieved = self.second and self.second.stage is Stage.RELIEVING
        if replica is self.waiting or replica.stage is not Stage.COUNTING or is_relieved:
            return "follows"
        return "leads" if replica is self.leader else "counts"

    def __str__(self) -> str:
        first, *others = self.ranks
        if others and others[-1] - first == len(others):
            return f"ranks {first} to {others[-1]}"
        return f"rank{'s' * bool(others)} {', '.join(map(str, self.ranks))}"
