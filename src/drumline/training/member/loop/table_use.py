"""How many rows of its embedding tables the gang touched lately, which says how best to send the next."""

from collections import Counter

from drumline.training.checkpoints.format import Touched

MOST_SUMS_IN_STEP = 64  # Further ones share a record, so that a function without batches keeps only so many.


class TableUse:
    """The same on every rank, and saved, so that a new process makes the calls that the others make."""

    def __init__(self) -> None:
        self.touched: dict[str, Touched] = {}
        self._sums_in_step: Counter[str] = Counter()
        self._place: object = None

    def restore(self, touched: dict[str, Touched]) -> None:
        self.touched, self._place = dict(touched), None

    def key(self, shapes: str, place: object) -> str:
        """Names a sum by its tables' shapes, and by how many like it came before it in this step."""
        if place != self._place:
            self._place = place
            self._sums_in_step.clear()
        self._sums_in_step[shapes] += 1
        return f"{shapes} {min(self._sums_in_step[shapes], MOST_SUMS_IN_STEP)}"
