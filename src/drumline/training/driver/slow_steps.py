"""Finds the cause of each slow step in what all ranks tell of it. No I/O. See journal/slow-steps.md."""

from drumline.protocol.status_messages import GangProgress, SlowCause, SlowStep, SlowSteps
from drumline.training.messages import MemberProgress, OwnSlowStep

LONGEST_KEPT = 8  # For each cause.
LEAST_SHARE = 1 / 3  # Of the lost time, that one rank must account for.


class SlowStepRecord:
    """Rank 0's steps stand for the gang's."""

    def __init__(self, progress: GangProgress) -> None:
        self.is_moving = False
        self._progress = progress
        # With whether a move was under way. Each waits for a tick, until the other ranks have told of it too.
        self._new: list[tuple[OwnSlowStep, bool]] = []
        self._due: list[tuple[OwnSlowStep, bool]] = []
        # By step, the rank that lost most time by itself, and its node. One table for each recent tick.
        self._suspects: list[dict[int, tuple[float, int, str, SlowCause]]] = [{}]

    def add(self, report: MemberProgress) -> None:
        rank, suspects = report.sender.rank, self._suspects[-1]
        for own in report.slow_steps:
            suspect = own.cause_s, rank, self._progress.members[rank].node, own.cause
            suspects[own.step] = max(suspect, suspects.get(own.step, suspect))
            if not rank:
                self._new.append((own, self.is_moving))

    def tick(self, is_last: bool = False) -> None:
        for own, was_moving in self._due + self._new * is_last:
            self._settle(own, was_moving)
        self._due, self._new = [] if is_last else self._new, []
        self._suspects = [{}] if is_last else [*self._suspects[-2:], {}]

    def _settle(self, own: OwnSlowStep, was_moving: bool) -> None:
        # What a rank does after a step's last call holds up the others' next step.
        suspects = [each[at] for each in self._suspects for at in (own.step - 1, own.step) if at in each]
        lost_s, slow = own.seconds - own.usual_s, SlowStep(own.step, own.seconds)
        cause: SlowCause = "move" if was_moving and own.otherwise == "late message" else own.otherwise
        if suspects and max(suspects)[0] >= LEAST_SHARE * lost_s:
            _, slow.rank, slow.node, cause = max(suspects)
        kept = self._progress.slow_steps
        if not (steps := next((each for each in kept if each.cause == cause), None)):
            kept.append(steps := SlowSteps(cause))
        steps.count, steps.lost_s = steps.count + 1, steps.lost_s + lost_s
        steps.longest = sorted([*steps.longest, slow], key=lambda each: -each.seconds)[:LONGEST_KEPT]
        kept.sort(key=lambda each: -each.lost_s)
