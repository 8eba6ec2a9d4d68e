"""Finds the stored blocks that can no longer help a query. No I/O.

Blocks are spent once all that the last stage made of them lies on their own node. Only the loss of that node
would call for them again, and it would take them too. So deleting them adds nothing to the cost of a loss.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator

from drumline.data.scheduler.stage import NOWHERE, Stage, TaskId


class SpentInputs:
    def __init__(self, last: Stage, own_stages: Collection[Stage]) -> None:
        """The last stage's outputs must stay stored. Other queries may read what is not `own_stages`."""
        self._last = last
        self._readers: dict[TaskId, list[int]] = defaultdict(list)
        for task, needs in enumerate(last.needs):
            for source in needs.tasks:
                if source[0] in own_stages and not source[0].is_broadcast:
                    self._readers[source].append(task)
        self.stages = {stage for stage, _ in self._readers}

    def note_changed(self, tasks: list[int]) -> None:
        for source in {source for task in tasks for source in self._last.needs[task].tasks}:
            if readers := self._readers.get(source):
                stage, task = source
                (stage.used_up.add if self._last.missing.isdisjoint(readers) else stage.used_up.discard)(task)

    def after(self, task: int) -> Iterator[TaskId]:
        """Those of this task's inputs that are spent."""
        for source in self._last.needs[task].tasks:
            holder, readers = source[0].holders[source[1]], self._readers.get(source)
            if holder and readers and all(self._last.holders[each] in (holder, NOWHERE) for each in readers):
                yield source
