"""Whether this host has room for one more test. See journal/ci-time.md."""

import math
import os
import time

import psutil

MEMORY_S = 1.5
KEPT_SHARE = 0.04  # Of the cores. With none idle, nothing shows how long the queue for them is.
NEWCOMER_CORES = 0.5  # A test counts as this much until its own load shows.


class IdleCores:
    """The recent mean number of idle cores, among those that this process may use."""

    def __init__(self):
        self._cores = os.sched_getaffinity(0)
        self._mean, self._looked_at, self._idle_s = 0.0, time.monotonic(), self._read_idle_s()

    def look(self):
        now, idle_s = time.monotonic(), self._read_idle_s()
        idle = (idle_s - self._idle_s) / (now - self._looked_at)
        self._mean = idle + (self._mean - idle) * math.exp((self._looked_at - now) / MEMORY_S)
        self._looked_at, self._idle_s = now, idle_s

    def take(self):
        if has_room := self._mean > KEPT_SHARE * len(self._cores):
            self._mean -= NEWCOMER_CORES
        return has_room

    def _read_idle_s(self):
        """Less what a virtual machine's host has stolen, since its idle cores are then none to be had."""
        times = enumerate(psutil.cpu_times(percpu=True))
        return sum(each.idle + each.iowait - each.steal for core, each in times if core in self._cores)
