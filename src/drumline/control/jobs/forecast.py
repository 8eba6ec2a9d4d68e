"""How long a job still needs. No I/O. See journal/late-nights.md."""

from collections import defaultdict
from collections.abc import Sequence

from drumline.protocol.status_messages import GangProgress, StageProgress
from drumline.protocol.timeline import Timeline

LANDMARK_SHARE = 0.01  # A shorter line may have been sampled only on one of its later turns.


def left_of_work(stages: Sequence[StageProgress], gangs: Sequence[GangProgress]) -> float | None:
    """Of the runs or stages that are under way, at their rates. A run's stages only keep up with it."""
    if gangs:
        return max((gang.left_s for gang in gangs if gang.left_s is not None), default=None)
    running = (stage for stage in stages if stage.running and stage.done)
    return max(((stage.tasks - stage.done) * stage.seconds / stage.done for stage in running), default=None)


def left_of_job(so_far: Timeline, usual: Timeline | None, work_s: float | None) -> float | None:
    """What is under way takes `work_s` or more, and the rest as long as it took in the `usual` job."""
    if usual is None or not usual.activities:
        return work_s
    spent = defaultdict[object, float](float)
    for activity in so_far.activities:
        spent[activity.identity] += activity.seconds
    planned = [each for each in usual.activities if each.kind not in ("queue", "fault") and each.stretches]
    landmarks = (each for each in planned if each.seconds >= LANDMARK_SHARE * usual.seconds)
    reached_s = max((each.stretches[0][0] for each in landmarks if each.identity in spent), default=0)
    ahead = [each for each in planned if each.stretches[-1][1] > reached_s]
    begun_s = sum(max(each.seconds - spent[each.identity], 0) for each in ahead if each.identity in spent)
    return max(begun_s, work_s or 0) + sum(each.seconds for each in ahead if each.identity not in spent)
