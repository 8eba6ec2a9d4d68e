"""Names what would keep a run with `min_workers` from going on smaller, before any machine is lost."""

from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried.marks import Marks, marks_of
from drumline.training.member.resizing import differences
from drumline.training.member.resizing.schedules import stepped_schedulers
from drumline.training.member.tracking import Tracker
from drumline.training.repeats import some_of


class Survey:
    """Make it where the loop over epochs begins. It changes nothing, so it cannot tell scratch values."""

    def __init__(self, tracker: Tracker, group: CollectiveGroup) -> None:
        self._tracker, self._group = tracker, group
        self._set_up: Marks = marks_of(tracker.leaves())

    def obstacles(self, epoch: int, made: Marks) -> list[str]:
        """Every rank must call it. `made` has what the code above the batch loop would make again."""
        leaves = self._tracker.leaves()
        kept = differences.measurements(leaves, self._tracker) | differences.statistics(leaves)
        kept |= differences.generators(leaves)
        marks = marks_of({name: leaf for name, leaf in leaves.items() if name not in kept})
        changed = {
            name for name, mark in marks.items() if mark not in (self._set_up.get(name), made.get(name))
        }
        first = self._group.broadcast(marks)  # What only rank 0 has changed is no obstacle, since it stays.
        own = [name for name in changed if first.get(name) != marks[name]]
        found = []
        if names := set().union(*self._group.all_gather(own)):
            found.append(
                f"has other values of {some_of(names)} on each rank. Unless every step overwrites these "
                "before it reads them, the run will wait for lost machines and not go on smaller"
            )
        if schedulers := stepped_schedulers(leaves, epoch):
            found.append(
                f"counts its steps in {some_of(schedulers)}, so it will go on smaller only with the same "
                "number of rows in a step, as with epoch.batches(total // gang.size)"
            )
        return found
