"""When a relay suspects that a packet was lost. No I/O. See journal/lost-packets.md."""

import math
from collections import defaultdict

FIRST_GUESS_S, LEAST_S = 0.005, 0.001
LONGEST_S = 0.2  # By then TCP tries again by itself.
STEP = 1.05  # An estimate that moves by this much towards each sample settles at their median.


class Patience:
    """A wait is overdue after twice the usual one for that size of call.

    The first answer also waits for the slowest member. The others follow it closely, so are timed apart.
    """

    def __init__(self) -> None:
        self.until_s = math.inf
        self._usual_s: defaultdict[tuple[int, bool], float] = defaultdict(lambda: FIRST_GUESS_S)
        self._kind: tuple[int, bool] | None = None  # Of the wait that is under way.
        self._began_s = 0.0

    def begin(self, now_s: float, size: int, has_an_answer: bool) -> None:
        self._kind, self._began_s = (size.bit_length(), has_an_answer), now_s
        self.until_s = now_s + LEAST_S + 2 * self._usual_s[self._kind]

    def extend(self, now_s: float) -> None:
        waited_s = now_s - self._began_s
        self.until_s = now_s + waited_s if waited_s < LONGEST_S else math.inf

    def end(self, now_s: float) -> None:
        if kind := self._kind:
            self._usual_s[kind] *= STEP if now_s - self._began_s > self._usual_s[kind] else 1 / STEP
        self._kind, self.until_s = None, math.inf
