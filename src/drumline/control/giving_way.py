"""Whether a leader is out of most nodes' reach, and another controller is not. No I/O.

Silence alone would not show that, since the nodes may be dead. But a node that has no answer from its leader
asks every controller who leads. See journal/giving-way.md.
"""

from collections import OrderedDict
from collections.abc import Callable, Collection

ASKED_S = 2.0  # A node with no leader asks more often than this.
REMEMBERED_S = 5.0  # Longer, so that a node whose question has reached both never counts against the leader.
# Over more than the interval of heartbeats, by which questions are spread. They are counted, not timed, so
# that a leader that has stood still first reads the questions that wait.
LOOKS = 6


class Seekers:
    """The nodes that have asked this controller who leads, in any term or between terms."""

    def __init__(self) -> None:
        self._asked_at: OrderedDict[str, float] = OrderedDict()
        self._looks = 0

    def note(self, node: str, now: float) -> None:
        self._asked_at[node] = now
        self._asked_at.move_to_end(node)

    def count(self, now: float) -> int:
        self._forget(now)
        return sum(at > now - ASKED_S for at in self._asked_at.values())

    def must_give_way(self, at_standby: int, heard: Callable[[], Collection[str]], now: float) -> bool:
        """Call it as time passes, with a standby's `count` and the nodes whose heartbeats come."""
        self._forget(now)
        unable = at_standby - len(self._asked_at)
        is_outnumbered = unable > 0 and unable > len(self._asked_at.keys() | heard())
        self._looks = self._looks % LOOKS + 1 if is_outnumbered else 0
        return self._looks == LOOKS

    def _forget(self, now: float) -> None:
        while next(iter(self._asked_at.values()), now) < now - REMEMBERED_S:
            self._asked_at.popitem(last=False)
