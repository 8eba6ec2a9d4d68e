"""The tasks that executors are running, for `status` and the dashboard."""

import heapq
import itertools
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from drumline.data.scheduler.stage import Stage
from drumline.protocol.status_messages import StageProgress
from drumline.runtime.leases.worker_links import WorkerLink
from drumline.runtime.session.sampler import Share

SHOWN_PER_STAGE, SHOWN_PER_JOB = 10, 50
REMADE = "lost rows were made again"


@dataclass(eq=False, slots=True)
class Call:
    """One task, or several short ones."""

    tasks: list[int]
    executor: str
    began_at: float


def describe(
    stages: Sequence[tuple[StageProgress, dict[Call, None]]],
    link_of: Callable[[str], WorkerLink | None],
    now: float,
) -> None:
    """Each stage's calls come oldest first, so the cost does not grow with their number."""
    oldest: list[tuple[StageProgress, Call]] = []
    for progress, calls in stages:
        progress.running, progress.oldest = len(calls), []
        oldest += [(progress, call) for call in itertools.islice(calls, SHOWN_PER_STAGE)]
    for progress, call in heapq.nsmallest(SHOWN_PER_JOB, oldest, key=lambda each: each[1].began_at):
        if link := link_of(call.executor):
            task = link.describe(call.tasks, call.began_at, now)
            task.is_extra = any(call.tasks[0] in older.tasks for older in progress.oldest)
            progress.oldest.append(task)


def shares(stages: Sequence[tuple[Stage, dict[Call, None]]], seconds: float) -> list[Share]:
    """Of the job's timeline, by the number of calls. A stage's oldest stand for all."""
    found, total = list[Share](), sum(len(calls) for _, calls in stages)
    for stage, calls in stages:
        tasks = [call.tasks[0] for call in itertools.islice(calls, SHOWN_PER_STAGE)]
        own_s = seconds * len(calls) / total
        lost = sum(stage.outputs[task] is not None and task in stage.missing for task in tasks)
        lost_s = own_s * lost / len(tasks)
        found += Share("query", stage.name, own_s - lost_s), Share("fault", stage.name, lost_s, REMADE)
    return found
