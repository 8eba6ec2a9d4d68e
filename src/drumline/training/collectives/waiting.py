"""How a member waits in a collective call: how long it polls, and on which core it sleeps."""

import contextlib
import os
from collections.abc import Sequence

from drumline.system.cgroups import usable_cores
from drumline.training.collectives.connect import Peer

SPIN_S = 0.002  # Waking from sleep costs more than a whole exchange.
# On a slow network, polling throughout pays only while the host's other cores can carry the rows.
LONG_SPIN_S, BRIEF_SPIN_S = 0.02, 0.0003
LIGHT_BATCH_BYTES = 128 * 2**10


class Waiting:
    def __init__(self, rank: int, peers: Sequence[Peer]) -> None:
        neighbours = [other for other, peer in enumerate(peers) if peer.host == peers[rank].host]
        self._place, self._neighbours = neighbours.index(rank), len(neighbours)
        self._cores_each = usable_cores() / len(neighbours)
        self._processes = 1  # In which each member computes.
        self._batch_bytes: int | None = None  # If they come over a slow network.
        self.allowed_cores: set[int] | None = None  # While it is bound to one.
        self.spin_s = self._choose_spin_s()

    @property
    def helpers_spin_s(self) -> float:
        """Between a member and its helpers. On a full machine, polling uses up its share of its host."""
        return SPIN_S if self.spin_s > BRIEF_SPIN_S else 0

    def expect_helpers(self, processes: int) -> None:
        """Each member of the host now computes in so many."""
        self._processes = processes
        self.spin_s = self._choose_spin_s()

    def expect_slow_network(self, batch_bytes: int) -> None:
        self._batch_bytes = batch_bytes
        self.spin_s = self._choose_spin_s()

    def _choose_spin_s(self) -> float:
        """A member that polls on a crowded host keeps the one it waits for off the core."""
        cores = self._cores_each / self._processes
        if self._batch_bytes is None:
            return SPIN_S if cores >= 1 else 0
        if cores >= 2 and self._batch_bytes <= LIGHT_BATCH_BYTES:
            return LONG_SPIN_S
        return BRIEF_SPIN_S if cores >= 1 / 2 else 0

    def bind_to_own_core(self, helper: int = 0) -> None:
        """Call it before a long sleep, and `unbind` after, so that the user's code is never bound.

        A host's members wake together. If they fill it, Linux often puts two on one core, and the whole gang
        waits for the second. Ranks that share slots may even leave one idle.
        With cores to spare that is rare, and another gang may be on the same ones.
        """
        if self.spin_s == BRIEF_SPIN_S and self.allowed_cores is None:
            allowed, place = os.sched_getaffinity(0), self._place * self._processes + helper
            if len(allowed) > 1 and len(allowed) / 2 < self._neighbours * self._processes <= 2 * len(allowed):
                with contextlib.suppress(OSError):  # A sandbox may forbid it.
                    os.sched_setaffinity(0, [sorted(allowed)[place % len(allowed)]])
                    self.allowed_cores = allowed

    def unbind(self) -> None:
        if self.allowed_cores:
            os.sched_setaffinity(0, self.allowed_cores)
            self.allowed_cores = None
