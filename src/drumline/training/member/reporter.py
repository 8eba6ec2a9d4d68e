"""A member's counts, times and metrics, sent to the driver a few times a second."""

import time

from drumline.training.collectives.group import Group
from drumline.training.member.driver_link import DriverLink
from drumline.training.messages import MemberProgress

INTERVAL_S = 0.2


def until_next_tick_s(interval_s: float) -> float:
    """By the wall clock, which machines share. A step waits for its slowest rank, so all pay in one."""
    return interval_s - time.time() % interval_s


class Reporter:
    def __init__(self, link: DriverLink, group: Group) -> None:
        self.epochs = 0
        self.rows = 0
        self.data_s = 0.0
        self.metrics: dict[str, float] = {}
        self.send_at = 0.0
        self._link, self._group = link, group
        self._sent_at, self._waited_s = time.monotonic(), group.waited_s

    def send(self, step: int) -> None:
        now, group = time.monotonic(), self._group
        all_reduce_s = group.waited_s - self._waited_s
        compute_s = max(0.0, now - self._sent_at - self.data_s - all_reduce_s)
        times = self.data_s, compute_s, all_reduce_s
        self._link.notify(
            MemberProgress(self._link.sender, group.epoch, self.epochs, step, self.rows, *times, self.metrics)
        )
        self.rows, self.data_s, self._sent_at, self._waited_s = 0, 0.0, now, group.waited_s
        self.send_at = now + until_next_tick_s(INTERVAL_S)
