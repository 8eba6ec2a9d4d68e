"""Finds the store that several late tasks wait for, whose backups would only wait for it too. No I/O.

See journal/detours.md.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from drumline.data.scheduler.ready_queue import blockers_of, too_trimmed
from drumline.data.scheduler.stage import Stage, TaskId
from drumline.data.scheduler.stragglers import OVERDUE_S

LATE_FACTOR = 2.5
READERS_TO_BLAME = 2  # Nodes. A lone late reader may be slow itself.
MOST_INPUTS = 128  # A task with more reads from many stores.


def is_held_up(stage: Stage, seconds: float) -> bool:
    """Not by the latest tasks' times: in a stage's tail, those have all waited for the same store."""
    return seconds > max(OVERDUE_S, LATE_FACTOR * stage.calm_s)


def slow_inputs(late: Iterable[tuple[TaskId, str]]) -> dict[TaskId, list[TaskId]]:
    """Takes late attempts with their nodes. Gives, by task, its inputs on a store that holds up several."""
    readers: dict[str, set[str]] = defaultdict(set)
    read: dict[str, dict[TaskId, list[TaskId]]] = defaultdict(dict)
    for task, node in late:
        inputs = _inputs_of(task)
        for holder, count in Counter(stage.holders[at] for stage, at in inputs).most_common(1):
            if holder and 2 * count >= len(inputs):
                readers[holder] |= {node} - {holder}
                read[holder][task] = [(stage, at) for stage, at in inputs if stage.holders[at] == holder]
    blamed = (holder for holder, nodes in readers.items() if len(nodes) >= READERS_TO_BLAME)
    found = (each for holder in blamed for each in read[holder].items())
    return {task: inputs for task, inputs in found if all(_has_detour(each, task[0]) for each in inputs)}


def _has_detour(output: TaskId, reader: Stage) -> bool:
    """It is made again only in one quick step, and with none of the user's code."""
    stage, task = output
    is_quick = stage.is_pure and stage.calm_s < LATE_FACTOR * reader.calm_s and not blockers_of(output)
    is_quick &= not (stage.trim or too_trimmed(output))
    return task not in stage.detoured and (task in stage.seconds or is_quick)


def _inputs_of(task: TaskId) -> list[TaskId]:
    needs = task[0].needs[task[1]]
    spans = [span for span in needs.all_spans() if not span.stage.is_broadcast]
    if len(needs.tasks) + sum(len(span.tasks) for span in spans) > MOST_INPUTS:
        return []
    return [*needs.tasks, *((span.stage, at) for span in spans for at in span.tasks)]
