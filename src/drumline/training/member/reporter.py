"""A member's counts, times and metrics, sent to the driver a few times a second."""

import contextlib
import time
from array import array
from collections import defaultdict
from collections.abc import Callable, Iterator

from drumline.protocol.status_messages import SlowCause
from drumline.system.linux import CoreWaits
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.loop.events import Listener
from drumline.training.member.loop.state import LoopState
from drumline.training.member.step_clock import StepClock
from drumline.training.messages import MemberMetrics, MemberProgress

INTERVAL_S = 0.2


def until_next_tick_s(interval_s: float) -> float:
    """By the wall clock, which machines share. A step waits for its slowest rank, so all pay in one."""
    return interval_s - time.time() % interval_s


class Reporter(Listener):
    def __init__(
        self,
        link: DriverLink,
        group: CollectiveGroup,
        state: LoopState,
        slots: Callable[[], int],
        after_report: Callable[[], None],
    ) -> None:
        self.rows = 0
        self.data_s = self._snapshot_s = 0.0
        self._state, self._slots, self._after_report = state, slots, after_report
        # Each step and its value, in turn, since the last message.
        self.metrics: defaultdict[str, list[float]] = defaultdict(list)
        self.send_at = 0.0
        self._link, self._group, self._core_waits = link, group, CoreWaits()
        self._sent_at, self._waited_s = time.monotonic(), group.waited_s
        self._clock, self._earlier_data_s = StepClock(not group.rank), 0.0

    def step_ended(self, rows: int) -> None:
        now, group, step = time.monotonic(), self._group, self._state.step - 1
        self.rows += rows
        self._clock.end_step(step, now, self._earlier_data_s + self.data_s, group.waited_s, group.calls)
        if now >= self.send_at:
            self.send()
            self._after_report()

    @contextlib.contextmanager
    def timing(self, chore: SlowCause) -> Iterator[None]:
        """Its waits for other ranks do not count."""
        began, chores = time.monotonic() - self._group.waited_s, self._clock.chores
        yield
        seconds = time.monotonic() - self._group.waited_s - began
        chores[chore] = chores.get(chore, 0) + seconds
        self._snapshot_s += seconds * (chore == "snapshot")

    def send(self) -> None:
        now, group, state, bounds = time.monotonic(), self._group, self._state, self._state.bounds
        all_reduce_s = group.waited_s - self._waited_s
        compute_s = max(0.0, now - self._sent_at - self.data_s - all_reduce_s)
        times = self.data_s, compute_s, all_reduce_s
        counts = group.epoch, bounds.epochs, state.step, self.rows
        rest = group.batch, state.batch_size, self._core_waits.take_s()
        last = self._clock.take(), bounds.batches, bounds.max_steps
        metrics, slots = self._take_metrics(), self._slots()
        report = MemberProgress(self._link.sender, *counts, *times, metrics, *rest, *last, slots)
        report.snapshot_s, self._snapshot_s = self._snapshot_s, 0.0
        self._link.notify(report)
        self._earlier_data_s += self.data_s
        self.rows, self.data_s, self._sent_at, self._waited_s = 0, 0.0, now, group.waited_s
        self.send_at = now + until_next_tick_s(INTERVAL_S)

    def send_metrics(self) -> None:
        """Before a snapshot, since no restart from it would report them again."""
        if self.metrics:
            self._link.notify(MemberMetrics(self._link.sender, self._take_metrics()))

    def _take_metrics(self) -> dict[str, bytes]:
        taken, self.metrics = self.metrics, defaultdict(list)
        return {name: array("d", numbers).tobytes() for name, numbers in list(taken.items())}
