"""Predicts how long a gang's step takes on given nodes. Pure.

A step ends when the last partial sum has reached the hubs and their answer is back. So it lasts as long as
the worst node's own work and round trip together, plus what the hubs spend on each partial sum.
journal/placement.md has the measurements behind the constants.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from msgspec import Struct


class StepLoad(Struct, frozen=True):
    """What one member does in a step."""

    compute_s: float  # Alone on the median machine.
    gradient_bytes: int
    row_bytes: int


# Before a gang has stepped. This lies between a step that is all exchange and one that is all arithmetic.
TYPICAL_LOAD = StepLoad(compute_s=0.003, gradient_bytes=2**16, row_bytes=40_000)
SIBLING_SLOWDOWN = 1.8  # Of two members on the hyperthreads of one core.
FULL_NODE_SLOWDOWN = 0.1  # Members share the caches, and the node's other work interrupts them.
# About four members fit a last-level cache. Eight took a quarter longer, and more bring further caches.
MEMBERS_IN_CACHE, CROWDED_CACHE_SLOWDOWN = 4, 0.25
ROW_BYTES_PER_CORE_S = 400e6  # To receive, decrypt and unpack.
LINK_BYTES_PER_S = 500e6
PARTIAL_SUM_S = 100e-6  # Its slice comes in and goes out again on a hub's one link.
LATENESS_PER_DOUBLING = 0.1  # In round trips.


@dataclass(frozen=True, eq=False, slots=True)
class Candidate:
    """A node that could hold members of one gang."""

    id: str
    host: str
    room: int  # How many members fit.
    slots_per_worker: int
    cores: float  # Logical nodes divide their host's.
    taken: int = 0  # Slots of other gangs and of actors, which are taken to be busy.
    processor: str = ""
    has_hyperthreads: bool = False  # As far as it knows: a virtual machine may not be told.
    slowness: float = 1.0  # Its time for some arithmetic, over the median machine's.
    round_trips: Mapping[str, float] = field(default_factory=dict)  # In seconds, by landmark.

    def slowdown(self, members: int) -> float:
        """The time for a member's arithmetic, over that of one alone on the median machine."""
        busy = self._slots_in_use(members) / self.cores
        siblings = SIBLING_SLOWDOWN if self.has_hyperthreads and busy > 0.5 else 1
        cache = 1 + CROWDED_CACHE_SLOWDOWN * min(max(members / MEMBERS_IN_CACHE - 1, 0), 1)
        return self.slowness * siblings * cache * max(1, busy) * (1 + FULL_NODE_SLOWDOWN * min(1, busy) ** 2)

    def work_s(self, load: StepLoad, members: int) -> float:
        """Rows arrive on the spare cores during the arithmetic. With none spare, they hold up a member."""
        compute_s, row_bytes = load.compute_s * self.slowdown(members), members * load.row_bytes
        rows_s, spare_cores = row_bytes / ROW_BYTES_PER_CORE_S, self.cores - self._slots_in_use(members)
        both_s = max(compute_s, rows_s / spare_cores) if spare_cores >= 1 else compute_s + rows_s
        return max(both_s, row_bytes / LINK_BYTES_PER_S)

    def round_trip_s(self, landmark: str) -> float:
        return self.round_trips.get(landmark, 0)

    def _slots_in_use(self, members: int) -> int:
        return self.taken + members * self.slots_per_worker


def landmarks_of(nodes: Sequence[Candidate]) -> list[str]:
    """Where the hubs could be. With no distances known, any place is as good as another."""
    return list(nodes[0].round_trips) or [""]


def round_trips_in_step(hosts: int) -> float:
    """There is one, but the more machines there are, the later the last of their messages comes."""
    return 1 + LATENESS_PER_DOUBLING * math.log2(hosts)


def step_around_s(load: StepLoad, members: Mapping[Candidate, int], landmark: str) -> float:
    """With the hubs beside that landmark."""
    if len(members) == 1:
        return max(node.work_s(load, count) for node, count in members.items())
    hosts = len({node.host for node in members})
    trips = round_trips_in_step(hosts)
    step_s = max(
        node.work_s(load, count) + trips * node.round_trip_s(landmark) for node, count in members.items()
    )
    if hosts > 1:
        # A node sends one partial sum for each power of two in its count of members.
        sums = [count.bit_count() for count in members.values()]
        step_s += PARTIAL_SUM_S * sum(sums) + 2 * max(sums) * load.gradient_bytes / LINK_BYTES_PER_S
    return step_s
