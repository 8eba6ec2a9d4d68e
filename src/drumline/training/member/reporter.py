"""A member's counts, times and metrics, sent to the driver a few times a second."""

import time
from array import array
from collections import defaultdict

from drumline.linux import CoreWaits
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.driver_link import DriverLink
from drumline.training.messages import MemberMetrics, MemberProgress

INTERVAL_S = 0.2


def until_next_tick_s(interval_s: float) -> float:
    """By the wall clock, which machines share. A step waits for its slowest rank, so all pay in one."""
    return interval_s - time.time() % interval_s


class Reporter:
    def __init__(self, link: DriverLink, group: CollectiveGroup) -> None:
        self.epochs = 0
        self.rows = 0
        self.data_s = 0.0
        self.batch_size = 0
        # Each step and its value, in turn, since the last message.
        self.metrics: defaultdict[str, list[float]] = defaultdict(list)
        self.send_at = 0.0
        self._link, self._group, self._core_waits = link, group, CoreWaits()
        self._sent_at, self._waited_s = time.monotonic(), group.waited_s

    def send(self, step: int) -> None:
        now, group = time.monotonic(), self._group
        all_reduce_s = group.waited_s - self._waited_s
        compute_s = max(0.0, now - self._sent_at - self.data_s - all_reduce_s)
        times = self.data_s, compute_s, all_reduce_s
        counts = group.epoch, self.epochs, step, self.rows
        rest = group.batch, self.batch_size, self._core_waits.take_s()
        self._link.notify(MemberProgress(self._link.sender, *counts, *times, self._take_metrics(), *rest))
        self.rows, self.data_s, self._sent_at, self._waited_s = 0, 0.0, now, group.waited_s
        self.send_at = now + until_next_tick_s(INTERVAL_S)

    def send_metrics(self) -> None:
        """Before a snapshot, since no restart from it would report them again."""
        if self.metrics:
            self._link.notify(MemberMetrics(self._link.sender, self._take_metrics()))

    def _take_metrics(self) -> dict[str, bytes]:
        taken, self.metrics = self.metrics, defaultdict(list)
        return {name: array("d", numbers).tobytes() for name, numbers in list(taken.items())}
