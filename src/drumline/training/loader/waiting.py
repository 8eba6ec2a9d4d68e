"""The requests that wait for a window's rows to be made. No I/O."""

from collections.abc import Callable, Iterator
from typing import Generic, NamedTuple, TypeVar

from drumline.training.loader.plan import EpochPlan
from drumline.training.loader.prefetch import EpochRow

W = TypeVar("W")


class _WindowKey(NamedTuple):
    epoch: int
    window: int
    formed: bool  # If not, the position may yet turn out to lie in a later window.


class WaitingRoom(Generic[W]):
    """Waiters are grouped by window, so a partition being made costs the same for a gang of any size."""

    def __init__(self, plan_of: Callable[[int], EpochPlan], is_made: Callable[[int], bool]) -> None:
        self._plan_of = plan_of
        self._is_made = is_made
        self._unplaced: dict[W, EpochRow] = {}
        self._groups: dict[_WindowKey, dict[W, EpochRow]] = {}
        self._made_until: dict[_WindowKey, int] = {}  # How far into the epoch's order each was found made.

    def add(self, waiter: W, position: EpochRow) -> None:
        self._unplaced[waiter] = position

    def discard(self, waiter: W) -> None:
        for group in (self._unplaced, *self._groups.values()):
            group.pop(waiter, None)

    def look_again(self) -> None:
        """Some partitions that were made are gone."""
        self._made_until.clear()

    def take_ready(self) -> Iterator[tuple[W, EpochRow]]:
        """Those whose window is all made, or whose position is past the end of its epoch."""
        for place in list(self._groups):
            if not place.formed and place.window < len(self._plan_of(place.epoch).windows):
                self._unplaced |= self._groups.pop(place)
        for waiter, position in self._unplaced.items():
            plan = self._plan_of(position.epoch)
            window = plan.window_at(position.row_index)
            place = _WindowKey(position.epoch, window, window < len(plan.windows))
            self._groups.setdefault(place, {})[waiter] = position
        self._unplaced = {}
        for place, group in list(self._groups.items()):
            if not group or self._is_ready(place):
                yield from group.items()
                del self._groups[place]  # Only now, so that `take_all` finds them if the caller fails.

    def take_all(self) -> list[W]:
        waiters = [waiter for group in (self._unplaced, *self._groups.values()) for waiter in group]
        self._unplaced, self._groups = {}, {}
        return waiters

    def _is_ready(self, place: _WindowKey) -> bool:
        plan = self._plan_of(place.epoch)
        if not place.formed:
            return plan.complete
        window = plan.windows[place.window]
        at = self._made_until.get(place, window.start)
        while at < window.stop and self._is_made(plan.order[at]):
            at += 1
        self._made_until[place] = at
        return at == window.stop
