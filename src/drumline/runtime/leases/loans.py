"""Which of a job's leases are lent to batch work, because their workers are waiting for it."""

from collections.abc import Callable, Hashable, Iterable


class Loans:
    """The job's one record of its loans, kept by its driver. A lease is lent while it has any wait."""

    def __init__(self, tell: Callable[[list[str], bool], None]) -> None:
        self._tell = tell
        self._waits: dict[str, set[Hashable]] = {}
        self._once_lent: set[str] = set()

    def mark(self, leases: Iterable[str], wait: Hashable, is_waiting: bool) -> None:
        """Begin or end one wait of these leases' workers. Saying the same again does no harm."""
        only_wait = []
        for lease in leases:
            others = self._waits.pop(lease, set()) - {wait}
            if others or is_waiting:
                self._waits[lease] = others | {wait} if is_waiting else others
                self._once_lent.add(lease)
            if not others:
                only_wait.append(lease)
        if only_wait:
            self._tell(only_wait, is_waiting)

    def forget(self, lease: str) -> None:
        """The lease is ending. It stays lent until then, so that its borrowers are not preempted in vain."""
        self._waits.pop(lease, None)
        self._once_lent.discard(lease)

    def tell_again(self) -> None:
        """A new leader knows of no loans, and after a lost connection the same one may have missed an end."""
        if returned := self._once_lent - self._waits.keys():
            self._tell(list(returned), False)
        if self._waits:
            self._tell(list(self._waits), True)
