"""Moves a member off a core that has become slow, since every rank waits for the slowest.

In a virtual machine two cores may be threads of one physical core, which the guest's scheduler cannot see.
The member's own speed shows it. See journal/slow-cores.md.
"""

import contextlib
import math
import os
import time

import psutil

WINDOW_S = 0.02
FEWEST_STEPS = 4
SLOW = 1.2  # Times the best window's step.
FORGETTING = 1.0005  # For each window, so that work which has grown becomes the new normal.
FREE_MOVES = 3  # In a row. After those, each waits twice as long as the last.
MOST_WINDOWS_BETWEEN_MOVES = 64


class Pace:
    """Decides, from each window's typical step, when another core is worth a try."""

    def __init__(self) -> None:
        self._best_s = math.inf
        self._windows = self._moves_in_a_row = self._next_move = 0

    def should_move(self, step_s: float) -> bool:
        self._windows += 1
        self._best_s = min(self._best_s * FORGETTING, step_s)
        # The first core may be a slow one, so a few are tried whatever they show.
        if step_s < SLOW * self._best_s and self._windows > FREE_MOVES:
            self._moves_in_a_row = self._next_move = 0
            return False
        if self._windows < self._next_move:
            return False
        self._moves_in_a_row += 1
        doublings = min(max(0, self._moves_in_a_row - FREE_MOVES), 16)
        self._next_move = self._windows + min(2**doublings, MOST_WINDOWS_BETWEEN_MOVES)
        return True


class CoreWatch:
    def __init__(self) -> None:
        self._pace, self._process = Pace(), psutil.Process()
        self._steps_s: list[float] = []
        self._total_s = 0.0

    def stepped(self, computed_s: float) -> None:
        self._steps_s.append(computed_s)
        self._total_s += computed_s
        if self._total_s >= WINDOW_S and len(self._steps_s) >= FEWEST_STEPS:
            if self._pace.should_move(sorted(self._steps_s)[len(self._steps_s) // 2]):
                self._move()
            self._steps_s, self._total_s = [], 0.0

    def _move(self) -> None:
        allowed = os.sched_getaffinity(0)
        if others := allowed - {self._process.cpu_num()}:
            with contextlib.suppress(OSError):
                os.sched_setaffinity(0, others)
                time.sleep(1e-6)  # The kernel looks for an idle core only when a thread wakes.
                os.sched_setaffinity(0, allowed)
