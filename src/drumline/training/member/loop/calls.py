"""The collective calls of a member's loop."""

from collections.abc import Callable
from concurrent.futures import Future
from time import monotonic
from typing import Any, TypeVar

import numpy as np

from drumline.errors import Error
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.determinism.summaries import Summariser
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.loop.state import LoopState
from drumline.training.member.map_reduce.purity import refuse_in_piece
from drumline.training.member.map_reduce.sharing import MapReduce
from drumline.training.member.state.snapshots import Snapshots

T = TypeVar("T")

SNAPSHOT_FLAG, RELAYS_FLAG = 1, 2
SWITCH_START_FLAG = 4  # Begin or cease to keep each epoch's first state.


class Calls:
    """Their errors halt the member, and their flags tell all ranks whether a snapshot follows this step."""

    def __init__(
        self,
        link: DriverLink,
        group: CollectiveGroup,
        state: LoopState,
        pieces: MapReduce,
        snapshots: Snapshots,
        summariser: Summariser,
    ) -> None:
        self._link, self._group, self._state = link, group, state
        self._pieces, self._snapshots, self._summariser = pieces, snapshots, summariser

    @property
    def place(self) -> tuple[int, int]:
        """No snapshot is taken while it stays the same."""
        return self._state.step, self._group.epoch

    def collective(self, call: Callable[..., T], *arguments: Any) -> T:
        if self._pieces.is_computing:
            refuse_in_piece("make a collective call")
        if (
            monotonic() >= self._snapshots.ask_at
            and self._state.step >= self._summariser.unsaved_until - 1  # Repeated steps are compared first.
            and self._snapshots.is_due()
        ):
            self._group.flags |= SNAPSHOT_FLAG
        try:
            return call(*arguments)
        except Error as error:
            self._link.halt_for(error)

    def start_all_reduce(
        self, array: np.ndarray, op: str, out: np.ndarray | None, then: Callable[[np.ndarray], object] | None
    ) -> "Pending":
        def on_result(result: np.ndarray) -> None:
            if is_summarised:
                self._summariser.note_sum(result)
            if then:
                then(result)

        def halt_if_failed(call: Future[np.ndarray]) -> None:
            # At once, since the function may be waiting for `then` and not for this call.
            if isinstance(error := call.exception(), Error):
                self._link.halt_for(error)

        is_summarised = self._summariser.wants_sums
        future = self.collective(self._group.all_reduce_async, array, op, out, on_result)
        future.add_done_callback(halt_if_failed)
        return Pending(self, future)

    def wait_for(self, call: Future[np.ndarray]) -> np.ndarray:
        return self._link.guarded(self._group.background.wait, call)


class Pending:
    """An all-reduce that is under way. It finishes by the end of its step, whether or not it is awaited."""

    def __init__(self, calls: Calls, future: Future[np.ndarray]) -> None:
        self._calls, self._future, self._begun_in = calls, future, calls.place

    def wait(self) -> np.ndarray:
        """Block until the result is there, and return it. Call it in the step that began the all-reduce."""
        if self._calls.place != self._begun_in:
            raise RuntimeError(
                "wait() must be called in the step that called all_reduce_async: no checkpoint holds a call "
                "that is under way"
            )
        return self._calls.wait_for(self._future)
