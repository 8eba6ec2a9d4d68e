"""How much one rank's gradients count when the gang averages them."""


class GradientWeights:
    """Counts a rank's rows between averagings. The count is saved, so a restart gives the same weights."""

    def __init__(self) -> None:
        self._pending_rows: int | None = None  # None if no batch has begun since the last averaging.
        self._first_step: int | None = None
        self._rows = 0  # The weight in the last averaging.
        self._flushed: set[int] | None = None  # The modules that had that weight, if it was outside a batch.

    def add_batch(self, rows: int) -> None:
        self._pending_rows = (self._pending_rows or 0) + rows

    def take(self, module_id: int, in_batch: bool) -> int:
        """Several modules that are averaged with no batch between them get the same weight."""
        if self._pending_rows is not None:
            self._rows, self._pending_rows = self._pending_rows, None
            self._flushed = None if in_batch else set()
        if in_batch:
            return self._rows
        if self._flushed is None or module_id in self._flushed:  # These gradients come from no batch.
            self._flushed = None
            return 1
        self._flushed.add(module_id)
        return self._rows

    def is_first(self, step: int) -> bool:
        """Note an averaging in this step, and say whether no earlier step had one."""
        if self._first_step is None:
            self._first_step = step
        return self._first_step == step

    def state(self) -> tuple[int | None, int | None]:
        return self._pending_rows, self._first_step

    def restore(self, state: tuple[int | None, int | None] | None) -> None:
        """Checkpoints of 0.1.0 and 0.2.0 have no state, and are past their first step."""
        self._pending_rows, self._first_step = state or (None, -1)
