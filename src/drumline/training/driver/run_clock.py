"""Says what a run's wall time goes to, for its job's timeline. No I/O. See journal/job-timeline.md."""

from collections import defaultdict
from statistics import fmean
from typing import Literal

from drumline.protocol.status_messages import GangProgress, StepTimes
from drumline.protocol.timeline import Kind
from drumline.runtime.session.sampler import Share
from drumline.training.messages import MemberProgress

SLOW_RANK_SHARE = 0.1  # Of a step, that the mean rank must lose to the slowest before that is named.
WHOLE_NODE_SHARE = 0.75  # Of that loss. If the node's mean rank would cause as much, the node is named.
_EXCHANGE: tuple[Kind, str] = "steps", "exchange"


class RunClock:
    """The driver's seconds are split as the ranks' are. They are held back until a report tells how."""

    def __init__(self, progress: GangProgress) -> None:
        self._progress = progress
        self._phase: Literal["outside", "starting", "stepping", "saving"] = "outside"
        self._held_s = 0.0
        self._spent: dict[tuple[Kind, str], float] = defaultdict(
            float
        )  # By all ranks, since the last sample.
        self._settled: list[Share] = []
        self._fault, self._undone_until = "", 0

    def begin_generation(self) -> None:
        self._phase = "starting"

    def add(self, report: MemberProgress) -> None:
        if self._phase == "starting":  # The first report includes set-up.
            self._phase = "stepping"
        elif self._phase == "stepping":
            spent = self._spent
            spent["steps", "waiting for rows"] += report.data_s
            spent["steps", "own work"] += max(report.compute_s - report.snapshot_s, 0)
            spent["checkpoints", "snapshots"] += report.snapshot_s
            spent[_EXCHANGE] += report.all_reduce_s

    def end_steps(self, is_saving: bool = False) -> None:
        self._settled += self._split()
        if is_saving:
            self._settled.append(Share("steps", "own work", self._held_s))
            self._held_s = 0
        self._phase = "saving" if is_saving else "outside"

    def lose(self, fault: str, step: int) -> None:
        """All is put down to this fault until the run is past that step again."""
        self._fault, self._undone_until = fault, max(step, self._undone_until)

    def revise(self, shares: list[Share]) -> list[Share]:
        seconds = sum(share.seconds for share in shares)
        settled, self._settled = self._settled, []
        if self._phase == "stepping":
            self._held_s += seconds
            return settled + self._split()
        if self._held_s:  # Its generation has ended, and no report told of these.
            kind: Kind = "fault" if self._fault else "steps"
            settled.append(Share(kind, "after the last report", self._held_s, self._fault))
            self._held_s = 0
        if self._phase == "saving":
            return [*settled, Share("checkpoints", "the last checkpoint", seconds)]
        if self._phase == "starting":
            shares = [Share("set-up", "until the first step", seconds)]
        if self._fault:
            shares = [
                Share("fault", share.part or "restarting", share.seconds, self._fault) for share in shares
            ]
        return settled + shares

    def _split(self) -> list[Share]:
        spent, progress = self._spent, self._progress
        if not (total_s := sum(spent.values())) and not progress.stall:
            return []
        held_s, self._held_s, self._spent = self._held_s, 0, defaultdict(float)
        if not total_s:
            return [Share("fault", "", held_s, "a rank seemed to hang")]
        if self._fault and progress.step <= self._undone_until:
            return [Share("fault", "steps done again", held_s, self._fault)]
        self._fault = ""
        if (mean := progress.recent) and (laggard := _laggard(progress, mean)):
            name, lag_s = laggard
            waited_s = spent[_EXCHANGE] * lag_s / max(lag_s, mean.exchange_s)
            spent["steps", f"waiting for {name}"] = waited_s
            spent[_EXCHANGE] -= waited_s
        return [Share(kind, part, held_s * each_s / total_s) for (kind, part), each_s in spent.items()]


def _laggard(progress: GangProgress, mean: StepTimes) -> tuple[str, float] | None:
    """Whom the mean rank has lately waited for, and how long in each step. A step waits for one rank."""
    lags = [
        (each.recent.own_s - mean.own_s, each.rank, each.node) for each in progress.members if each.recent
    ]
    lag_s, rank, node = max(lags, default=(0, 0, ""))
    if lag_s <= SLOW_RANK_SHARE * mean.total_s:
        return None
    is_whole_node = fmean(each_s for each_s, _, at in lags if at == node) >= WHOLE_NODE_SHARE * lag_s
    return f"node {node}" if is_whole_node else f"rank {rank} on node {node}", lag_s
