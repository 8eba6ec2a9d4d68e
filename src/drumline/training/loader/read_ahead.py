"""Which of a rank's coming buffers to ask its node for, and when. No I/O. See journal/seconds-ahead.md.

The *near* buffers are asked for at once, and the node must find room for them. Further ones are *spare*: they
come in large groups, a little faster than they are used, and the node may refuse them.
"""

from bisect import bisect_right
from collections import deque
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

AHEAD_S, GROUP_S = 20.0, 1.0
UNHURRIED_FROM = 2  # From this place in the queue, the node paces its reads to the rate of training.
PAIRED_FROM = 4  # Those this far down are read two at a time, which halves the requests.
MOST_NEAR = 16  # Each has a connection to the node.
BATCHES_AHEAD = 2
LARGEST_GROUP = 12
BUFFERS_TIMED = BUFFERS_AFTER_REFUSAL = 32


class Group(NamedTuple):
    buffers: int
    is_ahead: bool
    is_spare: bool = False


class ReadAhead:
    def __init__(self) -> None:
        self.near_bytes = self.batch_bytes = self.most_bytes = 0
        self.takes_spares = False
        self._taken: deque[tuple[float, int]] = deque(maxlen=BUFFERS_TIMED)  # When, and the bytes by then.
        self._rest = 0  # In buffers, before the next spare group.
        self.begin_slowly()

    def begin_slowly(self) -> None:
        """With no rows in hand, all ranks' later buffers would delay their first ones."""
        self._most_near = 1

    @property
    def is_steady(self) -> bool:
        return self._most_near == MOST_NEAR

    def took(self, size: int, now: float) -> None:
        self._taken.append((now, size + (self._taken[-1][1] if self._taken else 0)))
        self._most_near, self._rest = min(2 * self._most_near, MOST_NEAR), self._rest - 1

    def refused(self) -> None:
        self._rest = BUFFERS_AFTER_REFUSAL

    def next_group(self, sizes: Sequence[int], place: int, is_single: bool) -> Group | None:
        """From this place among the coming buffers, if one is due. It `is_single` if it takes two reads."""
        ends = list(accumulate(sizes))
        near_bytes = min(max(self.near_bytes, BATCHES_AHEAD * self.batch_bytes), self.most_bytes)
        near = max(1, min(bisect_right(ends, near_bytes), self._most_near))
        count = 1 if is_single or place < PAIRED_FROM else 2
        if place + count <= near:
            return Group(count, place >= UNHURRIED_FROM and not is_single)
        if count == 1 or self._rest > 0 or not (self.takes_spares and self.is_steady):
            return None
        (began, before), (now, total) = self._taken[0], self._taken[-1]
        bytes_per_s = (total - before) / max(now - began, 1e-6)
        count = max(2, min(place // 2, int(bytes_per_s * GROUP_S) // max(sizes[place], 1), LARGEST_GROUP))
        if place + count > bisect_right(ends, min(bytes_per_s * AHEAD_S, self.most_bytes)):
            return None
        self._rest = 7 * count // 8
        return Group(count, is_ahead=True, is_spare=True)
