"""Keeps in the records how long a paused node's processes may live, so that the next leader waits too."""

import math
from collections import deque

from drumline.control.machine.outbox import Outbox
from drumline.protocol.control_messages import MIN_WARD_LEASE_S

LEASE_MARGIN_S = 0.25  # For the kernel to end a paused node's processes.
UNRECORDED_S = 0.1  # What a few neighbours add. The margin covers it.
LAST_HEARTBEAT_S = 10.0  # More than a node runs on after the last that was heard, if it is then paused.


class WardLeases:
    """No lease is longer than the records say, so a longer one waits for a write."""

    def __init__(self, outbox: Outbox) -> None:
        self._outbox, self._cluster = outbox, outbox.cluster
        # By when the leases of earlier leaders are over.
        self.inherited_until = self.longest_s + LEASE_MARGIN_S
        self.silent_until = self.inherited_until if self._cluster.has_silent_lease else 0.0
        self._longest_s, self._since = 0, 0.0  # Of those granted since that moment.
        self._possible_s = deque([self.longest_s])  # What the disk has, and what it may have by now.
        self._quiet_at: dict[str, float] = {}  # Of the nodes that fell silent under this leader.
        self._others_quiet_at = self.silent_until

    @property
    def longest_s(self) -> float:
        return max(MIN_WARD_LEASE_S, self._cluster.longest_lease_s)

    def grant(self, lease_s: float) -> float:
        """Returns as much of it as the next leader would wait for."""
        if lease_s > MIN_WARD_LEASE_S + UNRECORDED_S:
            self._longest_s = max(self._longest_s, math.ceil(lease_s))
            if self._longest_s > self._cluster.longest_lease_s:
                self._record(self._longest_s, self._cluster.has_silent_lease)
        return min(lease_s, min(self._possible_s) + UNRECORDED_S)

    def is_quiet(self, node: str) -> bool:
        return self._outbox.now >= self._quiet_at.get(node, self._others_quiet_at)

    def note_silent(self, node: str, until: float) -> None:
        self._quiet_at[node] = until
        self.silent_until = max(self.silent_until, until)
        self._record(self._cluster.longest_lease_s, True)

    def expire(self) -> None:
        now, longest_s = self._outbox.now, self._cluster.longest_lease_s
        if now > self._since + longest_s + LAST_HEARTBEAT_S:  # All that were granted before then are over.
            longest_s, self._longest_s, self._since = self._longest_s, 0, now
        self._record(longest_s, now < self.silent_until)

    def _record(self, longest_s: int, has_silent: bool) -> None:
        if (longest_s, has_silent) != (self._cluster.longest_lease_s, self._cluster.has_silent_lease):
            self._cluster.longest_lease_s, self._cluster.has_silent_lease = longest_s, has_silent
            self._outbox.save(self._cluster)
            self._possible_s.append(self.longest_s)
            self._outbox.when_durable(self._possible_s.popleft)
