"""Decides from the members' heartbeats whether a gang is stalled, and on which ranks. No I/O."""

from dataclasses import dataclass
from typing import NamedTuple

from drumline.training.messages import HEARTBEAT_S, Activity

TICK_S = 1.0
SILENT_S = 3 * HEARTBEAT_S  # A member that holds the interpreter's lock, or is stopped, sends no heartbeat.
# A stall is reported after this many usual steps, within these bounds on the time beyond one.
USUAL_STEPS = 20
LEAST_DELAY_S, GREATEST_DELAY_S = 10.0, 45.0
RANKS_NAMED = 4


class Stall(NamedTuple):
    description: str
    is_overdue: bool  # `step_timeout` has passed.


class Routes:
    """Notices a call that one rank makes on the mesh and another does not. Their frames would never meet."""

    def __init__(self) -> None:
        self._newest = 0, 0  # The last call on the mesh that any rank has reported, and that rank.

    def mismatch(self, rank: int, call: int, mesh_call: int) -> str | None:
        self._newest = newest, other = max(self._newest, (mesh_call, rank))
        if not mesh_call < newest <= call:
            return None
        return (
            f"the ranks made unmatched collective calls: in call {newest}, rank {other} used a table or "
            f"all_to_all, but rank {rank} did not. All must make the same calls, even with no ids."
        )


@dataclass
class _Rank:
    activity: Activity = "outside steps"
    line: str = ""
    heard_at_s: float = 0.0


class StallDetector:
    """A gang is stalled if no rank has advanced for long, and one is in a step or waits for the others.

    Time is counted in ticks, so that a pause of the driver is not taken for a member's.
    """

    def __init__(self, nodes: list[str], timeout_s: float | None) -> None:
        self._nodes, self._timeout_s = nodes, timeout_s
        self._ranks = [_Rank() for _ in nodes]
        self._now_s = self._advanced_at_s = self._excused_at_s = 0.0
        self._usual_step_s: float | None = None
        self._last_step: tuple[int, float] | None = None

    def on_step(self, rank: int, step: int) -> None:
        """A member has reported its steps."""
        if self._last_step is None:
            self._last_step = step, self._now_s
        elif step > self._last_step[0] and self._now_s > self._last_step[1]:
            each_s = (self._now_s - self._last_step[1]) / (step - self._last_step[0])
            self._usual_step_s = 0.8 * (self._usual_step_s or each_s) + 0.2 * each_s
            self._last_step = step, self._now_s
        self.on_heartbeat(rank, "step", "", has_advanced=True)

    def on_heartbeat(
        self, rank: int, activity: Activity, line: str, has_advanced: bool, awaits_call: bool = False
    ) -> None:
        """A wait for a task or an actor is reported, but never times out."""
        if awaits_call:
            self._excused_at_s, line = self._now_s, f"{line} (waiting for a task or an actor)"
        self._ranks[rank] = _Rank(activity, line, self._now_s)
        if has_advanced or activity == "drumline":
            self._advanced_at_s = self._now_s

    def tick(self) -> Stall | None:
        self._now_s += TICK_S
        still_s = self._now_s - self._advanced_at_s
        counted_s = min(still_s, self._now_s - self._excused_at_s)
        is_overdue = self._timeout_s is not None and counted_s >= self._timeout_s + HEARTBEAT_S
        if still_s < self._report_after_s() and not is_overdue:
            return None
        busy = [rank for rank, state in enumerate(self._ranks) if not self._waits_for_peers(state)]
        others_wait = len(busy) < len(self._ranks)
        if not (others_wait or any(state.activity == "step" for state in self._ranks)):
            return None
        names = (
            ", ".join(map(self._describe, busy[:RANKS_NAMED])) or "a collective call that all ranks are in"
        )
        more = f" and {len(busy) - RANKS_NAMED} more" if len(busy) > RANKS_NAMED else ""
        usual = f"; a step usually takes {self._usual_step_s:.2g} s" if self._usual_step_s else ""
        return Stall(f"{names}{more}, with no progress for {still_s:.0f} s{usual}", is_overdue)

    def _report_after_s(self) -> float:
        if (usual_s := self._usual_step_s) is None:
            return GREATEST_DELAY_S
        return usual_s + min(max(USUAL_STEPS * usual_s, LEAST_DELAY_S), GREATEST_DELAY_S)

    def _is_silent(self, state: _Rank) -> bool:
        return self._now_s - state.heard_at_s > SILENT_S

    def _waits_for_peers(self, state: _Rank) -> bool:
        return state.activity == "peers" and not self._is_silent(state)

    def _describe(self, rank: int) -> str:
        state = self._ranks[rank]
        place = f" at {state.line}" if state.line and not self._is_silent(state) else ""
        return f"rank {rank} on node {self._nodes[rank]}{place}"
