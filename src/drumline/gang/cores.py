"""Moves a member off a core that has become slow, since every rank waits for the slowest.

In a virtual machine two cores may be threads of one physical core, which the guest's scheduler cannot see.
The member's own speed shows it. See journal/slow-cores.md.
"""

import contextlib
import math
import os
import random

WINDOW_S = 0.03  # Idle time is counted in ticks of 10 ms.
FEWEST_STEPS = 4
SLOW = 1.2
FORGETTING = 1.0002  # For each window, so that work which has grown becomes the new normal.
BLIND_MOVES = 1  # The first core may be a slow one.
MOST_CREDIT, CREDIT_PER_WINDOW = 4.0, 0.01


class Judge:
    """Decides, from each window's typical step, when to try another core. Only moves that help are free."""

    def __init__(self) -> None:
        self.suspects = False
        self._best_s = math.inf
        self._credit, self._moves = MOST_CREDIT, 0
        self._left_s = 0.0  # The step on the core that was left a window ago.

    def should_move(self, step_s: float) -> bool:
        self._best_s = min(self._best_s * FORGETTING, step_s)
        earned = 2 if step_s * SLOW < self._left_s else CREDIT_PER_WINDOW
        self._credit, self._left_s = min(MOST_CREDIT, self._credit + earned), 0.0
        slow = self._credit >= 1 and (step_s > SLOW * self._best_s or self._moves < BLIND_MOVES)
        move, self.suspects = slow and self.suspects, slow and not self.suspects
        if move:
            self._credit, self._moves, self._left_s = self._credit - 1, self._moves + 1, step_s
        return move


class CoreWatch:
    def __init__(self) -> None:
        self._judge, self._random = Judge(), random.SystemRandom()
        self._steps_s: list[float] = []
        self._total_s = 0.0
        self._idle_before: dict[int, int] = {}

    def stepped(self, computed_s: float) -> None:
        self._steps_s.append(computed_s)
        self._total_s += computed_s
        if self._total_s < WINDOW_S or len(self._steps_s) < FEWEST_STEPS:
            return
        typical_s = sorted(self._steps_s)[len(self._steps_s) // 2]
        self._steps_s, self._total_s = [], 0.0
        with contextlib.suppress(OSError):
            if self._judge.should_move(typical_s):
                self._move()
            elif self._judge.suspects:
                self._idle_before = _idle_ticks()

    def _move(self) -> None:
        allowed, now = os.sched_getaffinity(0), _idle_ticks()
        idle = {
            core: now[core] - self._idle_before[core] for core in allowed.intersection(now, self._idle_before)
        }
        enough = max(WINDOW_S * os.sysconf("SC_CLK_TCK"), max(idle.values(), default=0) - 1)
        if free := [core for core, ticks in idle.items() if ticks >= enough]:
            os.sched_setaffinity(0, {self._random.choice(free)})
            os.sched_setaffinity(0, allowed)


def _idle_ticks() -> dict[int, int]:
    # psutil takes several times as long, and the whole gang would wait for it.
    with open("/proc/stat", "rb") as file:
        rows = [line.split(None, 5) for line in file if line.startswith(b"cpu")]
    return {int(row[0][3:]): int(row[4]) for row in rows[1:]}
