"""Which teams are so much slower than the others that they should leave their nodes. No I/O.

See journal/leaving-slow-machines.md.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from statistics import median_low
from typing import NamedTuple

from drumline.training.driver.replicas.messages import TICK_S
from drumline.training.driver.replicas.teams import Team
from drumline.training.driver.replicas.timing import FEWEST_CALLS, LEAST_LOSS_S, Times, in_ms

SPELL_S = 1.0
# A team is slow if it takes so many times as long as the usual one, and that costs the gang this share.
SLOWER, LEAST_SHARE = 1.5, 1 / 6
FAR_SLOWER = 2
STARVED = 0.5  # A team's wait for a core counts if it is this much more of a step than the usual one's.
# A team must be slow for so many spells. Hosts steal time now here and now there, and moves gain nothing
# against that. So each try of the last hour, beyond the first few, doubles the spells.
FEWEST_SPELLS, MOST_SPELLS, FREE_TRIES, HOUR_S = 5, 320, 2, 3600.0
# After each try that left the same ranks slow. In the end their own code is taken to be the cause.
WAITS_S = 10.0, 300.0, math.inf
FORGOTTEN_SPELLS = 20  # Calm ones in a row.


class Pace(NamedTuple):
    takes_s: float
    usual_s: float
    weight: float = 1  # Of its spell: 0 at the limit, 1 from twice that loss on, and -1 with no loss.

    @property
    def times(self) -> float:
        return self.takes_s / max(self.usual_s, LEAST_LOSS_S)

    def __str__(self) -> str:
        return f"turns of {in_ms(self.takes_s)} against {in_ms(self.usual_s)}"


@dataclass
class _Tried:
    count: int
    slowness: float
    until_s: float
    calm_spells: int = 0


class SlowTeams:
    """Outlives the generations."""

    def __init__(self) -> None:
        self.is_checked = False  # Whether new members have been seen to go on with the old ones' state.
        self._now_s = 0.0
        self._tries_s: list[float] = []
        self._tried: dict[int, _Tried] = {}  # By rank.
        self.begin()

    def begin(self) -> None:
        """A generation begins."""
        self._spells: dict[int, float] = {}  # These two are by the leading replica's id.
        self._paces: dict[int, Pace] = {}  # In the last spell.
        self._least_way_s = math.inf
        self.interrupt()

    def interrupt(self) -> None:
        """The teams' times before and after now cannot be compared."""
        self._marks: dict[int, Times] = {}
        self._marked_s = self._now_s

    def tick(self, teams: Sequence[Team], has_hub: bool) -> None:
        self._now_s += TICK_S
        now = {team.leader.id: team.leader.times for team in teams}
        if now.keys() == self._marks.keys():
            spell = {id: times.since(self._marks[id]) for id, times in now.items()}
            seconds, calls = self._now_s - self._marked_s, min(each.calls for each in spell.values())
            if seconds < SPELL_S or calls < FEWEST_CALLS:
                return
            self._paces = self._paces_in(spell, seconds / calls, has_hub)
            self._count(teams)
        self._marks, self._marked_s = now, self._now_s

    def due(self, teams: Sequence[Team]) -> dict[Team, Pace]:
        """Those that should leave now, the slowest first."""
        tries = sum(at_s > self._now_s - HOUR_S for at_s in self._tries_s)
        spells = min(FEWEST_SPELLS * 2 ** max(tries - FREE_TRIES, 0), MOST_SPELLS)
        due = [
            (team, slow)
            for team in teams
            if (slow := self._paces.get(team.leader.id))
            and slow.weight > 0
            and self._spells[team.leader.id] >= spells
            and all(self._now_s >= each.until_s for each in self._tries_of(team, slow.times))
        ]
        return dict(sorted(due, key=lambda each: -each[1].takes_s))

    def note_try(self, team: Team, is_last: bool = False) -> None:
        """Its ranks have been timed on another node, or are about to be."""
        earlier = max((each.count for each in self._tries_of(team, team.slowness)), default=0)
        count = len(WAITS_S) if is_last else min(earlier + 1, len(WAITS_S))
        for rank in team.ranks:
            self._tried[rank] = _Tried(count, team.slowness, self._now_s + WAITS_S[count - 1])
        self._tries_s.append(self._now_s)

    def _tries_of(self, team: Team, slowness: float) -> list[_Tried]:
        """If it has become far slower since, the case is a new one."""
        tries = filter(None, map(self._tried.get, team.ranks))
        return [each for each in tries if slowness < FAR_SLOWER * each.slowness]

    def _count(self, teams: Sequence[Team]) -> None:
        for team in teams:
            weight, spells = self._paces[team.leader.id].weight, self._spells.get(team.leader.id, 0)
            self._spells[team.leader.id] = min(max(spells + weight, 0), MOST_SPELLS)
            for rank in self._tried.keys() & team.ranks:
                tried = self._tried[rank]
                tried.calm_spells = 0 if weight > 0 else tried.calm_spells + 1
                if tried.calm_spells >= FORGOTTEN_SPELLS:
                    del self._tried[rank]

    def _paces_in(self, spell: Mapping[int, Times], call_s: float, has_hub: bool) -> dict[int, Pace]:
        """A turn is a team's work, and its way to the first hub and back. The first team has that hub."""
        usual_queued_s = median_low(each.queued_s / each.calls for each in spell.values())
        works_s, hub = {}, next(iter(spell))
        for id, each in spell.items():
            starved_s = each.queued_s / each.calls - usual_queued_s
            works_s[id] = each.own + starved_s * (starved_s > STARVED * call_s)
        paces = _beside_usual(works_s, call_s)
        ways_s = {id: max(each.turn - each.own, 0) for id, each in spell.items() if id != hub and each.turns}
        if not (has_hub and ways_s) or paces[hub].weight > 0:  # A slow hub makes all others seem far.
            return paces
        usual_way_s = median_low(ways_s.values())
        if len(spell) == 2:  # The one way can only be held against its past.
            usual_way_s = self._least_way_s = min(self._least_way_s, usual_way_s)
        turns_s = {id: work_s + ways_s.get(id, usual_way_s) for id, work_s in works_s.items()}
        whole = _beside_usual(turns_s, call_s)
        return {id: max(whole[id], pace, key=lambda each: each.weight) for id, pace in paces.items()}


def _beside_usual(times_s: Mapping[int, float], call_s: float) -> dict[int, Pace]:
    usual_s = _usual(times_s.values())
    limit_s = max((SLOWER - 1) * usual_s, LEAST_SHARE * call_s, LEAST_LOSS_S)
    weights = {id: min(max((each - usual_s) / limit_s, 0), 2) - 1 for id, each in times_s.items()}
    return {id: Pace(each, usual_s, weights[id]) for id, each in times_s.items()}


def _usual(values: Collection[float]) -> float:
    """The last of the better third, so that it holds while most are slow."""
    return sorted(values)[(len(values) - 1) // 3]
