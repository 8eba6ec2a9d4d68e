"""Decides what lives in the arena and what on disk. No I/O: each event returns the effects to perform.

An object displaces only objects that deserve memory less, and otherwise goes straight to disk. So the
first rows stay resident however often they are scanned, and no request waits on a reader's pin.
"""

from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto
from itertools import islice
from typing import NamedTuple

from drumline.node.store.free_space import FreeSpace, rounded
from drumline.protocol.store_messages import Keep

READ_SHARE = 0.25
MAX_READ_RESERVE_BYTES = 512 * 2**20
# A store never touches this share of what it has beyond that size. Executors reuse their pages the more.
EXECUTORS_SHARE, LARGE_BYTES = 1 / 12, 2 * 2**30
FEWEST_TRIED, BYTES_FOR_A_TRY = 64, 8192


@dataclass(eq=False, slots=True)
class Extent:
    """Room for one object, or for one read when `keep` is None. It starts pinned by its writer."""

    id: int
    size: int
    keep: Keep | None
    memory_only: bool = False
    offset: int | None = None
    on_disk: bool = False
    pins: int = 1
    named: bool = False  # An extent without a name goes with its last pin.
    spilling: bool = False
    name: str = ""

    @property
    def temporary(self) -> bool:
        return self.keep in (None, Keep.CACHED)


class Do(Enum):
    GRANT = auto()
    REFUSE = auto()
    SPILL = auto()
    FORGET = auto()  # A copy of an object or of ranges has been dropped.
    UNLINK = auto()


class Effect(NamedTuple):
    do: Do
    extent: Extent


class Budget:
    """Owns the arena's free space and each extent's state. A pinned extent's memory is never reused."""

    def __init__(self, capacity: int) -> None:
        self.spilled_bytes = 0
        self.taken_bytes = 0  # As room for workers' own memory.
        self.unwritten: set[int] = set()  # The extents that are on their way to the disk.
        spared = min(int(max(capacity - LARGE_BYTES, 0) * EXECUTORS_SHARE), LARGE_BYTES)
        self._free = FreeSpace(capacity - spared)
        self._capacity = self._free.bytes
        # The rest is for reads, so that a full store cannot block what would drain it.
        self._object_limit = self._capacity - min(int(capacity * READ_SHARE), MAX_READ_RESERVE_BYTES)
        self._object_bytes = 0
        self._leaving_bytes = 0
        self._disk_is_full = False
        self.disk_is_tight = False  # Then nothing is spilled for a copy of ranges, which only saves time.
        self._resident: dict[Keep, dict[Extent, None]] = {keep: {} for keep in Keep}  # Oldest first.
        self._waiting: deque[Extent] = deque()

    @property
    def stored_bytes(self) -> int:
        return self._capacity - self._free.bytes

    @property
    def room_for_objects(self) -> int:
        return self._object_limit - self._object_bytes

    @property
    def reread_bytes(self) -> int:
        """Copies of ranges, which make way for a producer whose disk is full."""
        return sum(extent.size for extent in self._resident[Keep.REREAD])

    @property
    def most_room(self) -> int:
        """What workers could still take if every object left."""
        return self._object_limit - self.taken_bytes

    def free_from(self, offset: int) -> range:
        return self._free.first_from(offset)

    def has_ample_room(self, size: int) -> bool:
        return self._object_bytes + size <= self._object_limit // 2

    def request(self, extent: Extent) -> list[Effect]:
        """Ends, now or after some spills, in a `GRANT`, or a `REFUSE` if it was for memory only."""
        if not self._waiting:
            self._disk_is_full = False
        # A copy of ranges can wait, so it must not hold up anything else while room is made for it.
        passed = sum(other.keep is Keep.REREAD is not extent.keep for other in self._waiting)
        self._waiting.insert(len(self._waiting) - passed, extent)
        return self._advance()

    def seal(self, extent: Extent) -> None:
        assert extent.keep is not None
        extent.named = True
        self.unwritten.discard(extent.id)
        if extent.offset is not None:
            self._resident[extent.keep][extent] = None

    def demote(self, extent: Extent) -> None:
        if extent.keep is not None and extent in self._resident[extent.keep]:
            del self._resident[extent.keep][extent]
            self._resident[Keep.RECOVERY][extent] = None
        extent.keep = Keep.RECOVERY

    def pin(self, extent: Extent) -> None:
        extent.pins += 1

    def unpin(self, extent: Extent) -> list[Effect]:
        extent.pins -= 1
        # The common case frees no memory. Whoever waits, waits for a spill, and its end looks again.
        if extent.named and (not extent.on_disk or extent.offset is None):
            return []
        return self._reclaim(extent) + self._advance()

    def delete(self, extent: Extent) -> list[Effect]:
        extent.named = False
        return self._reclaim(extent) + self._advance()

    def spill_ended(self, extent: Extent, written: bool) -> list[Effect]:
        extent.spilling = False
        self.unwritten.discard(extent.id)
        self._leaving_bytes -= rounded(extent.size)
        self._disk_is_full |= not written
        if written:
            self._place_on_disk(extent)
        return self._reclaim(extent) + self._advance()

    def _advance(self) -> list[Effect]:
        effects: list[Effect] = []
        while self._waiting:
            extent = self._waiting[0]
            if not self._place_in_arena(extent):
                if evictions := self._evict_for(extent):
                    effects += evictions
                    continue
                if self._leaving_bytes:
                    break
                if not extent.memory_only:
                    self._place_on_disk(extent)
                    self.unwritten.add(extent.id)
            placed = extent.on_disk or extent.offset is not None
            effects.append(Effect(Do.GRANT if placed else Do.REFUSE, self._waiting.popleft()))
        return effects

    def _place_in_arena(self, extent: Extent) -> bool:
        if not extent.temporary and self._object_bytes + rounded(extent.size) > self._object_limit:
            return False
        # Short-lived extents keep to the top, so that they leave no holes between objects.
        extent.offset = self._free.take(extent.size, from_top=extent.temporary)
        if extent.offset is not None and not extent.temporary:
            self._object_bytes += rounded(extent.size)
            self.taken_bytes += rounded(extent.size) * (extent.keep is Keep.ROOM)
        return extent.offset is not None

    def _place_on_disk(self, extent: Extent) -> None:
        extent.on_disk = True
        self.spilled_bytes += extent.size

    def _evict_for(self, extent: Extent) -> list[Effect]:
        """Start moving out enough to make room, or nothing if that would not be enough."""
        if self._leaving_bytes:
            return []
        size = rounded(extent.size)
        over_limit = 0 if extent.temporary else self._object_bytes + size - self._object_limit
        candidates = self._candidates(extent, cached_too=over_limit <= 0)
        victims = (
            _enough(candidates, over_limit) if over_limit > 0 else self._side_by_side(candidates, extent)
        )
        return [self._evict(victim) for victim in victims]

    def _side_by_side(self, candidates: Iterator[Extent], extent: Extent) -> list[Extent]:
        """The first that would leave a hole for it. Scattered ones would be spilled for nothing."""
        free, tried, size = self._free.copy(), [], rounded(extent.size)
        if not extent.memory_only:  # A longer search would cost more than writing it to disk.
            candidates = islice(candidates, FEWEST_TRIED + size // BYTES_FOR_A_TRY)
        for victim in candidates if size <= self._capacity else ():
            assert victim.offset is not None
            tried.append((victim.offset, victim))
            if len(hole := free.give(victim.offset, victim.size)) >= size:
                return [victim for offset, victim in tried if offset in hole]
        return []

    def _candidates(self, extent: Extent, cached_too: bool) -> Iterator[Extent]:
        for keep, resident in self._resident.items():
            is_lower = extent.temporary or keep < (extent.keep or 0)
            if keep is Keep.CACHED:
                may_leave = cached_too
            elif keep is Keep.REREAD:  # It also makes way for a producer whose disk is full.
                may_leave = is_lower or (extent.memory_only and extent.keep is not keep)
            else:
                lacks_disk = self._disk_is_full or (self.disk_is_tight and extent.keep is Keep.REREAD)
                may_leave = is_lower and not lacks_disk
            if may_leave:
                yield from (victim for victim in reversed(resident) if not victim.pins)

    def _evict(self, victim: Extent) -> Effect:
        if victim.keep in (Keep.CACHED, Keep.REREAD):
            victim.named = False
            self._reclaim(victim)
            return Effect(Do.FORGET, victim)
        victim.spilling = True
        self.unwritten.add(victim.id)
        self._leaving_bytes += rounded(victim.size)
        return Effect(Do.SPILL, victim)

    def _reclaim(self, extent: Extent) -> list[Effect]:
        if extent.pins or extent.spilling:
            return []
        if extent.offset is not None and (extent.on_disk or not extent.named):
            self._free.give(extent.offset, extent.size)
            extent.offset = None
            if extent.keep is not None:
                self._resident[extent.keep].pop(extent, None)
            if not extent.temporary:
                self._object_bytes -= rounded(extent.size)
                self.taken_bytes -= rounded(extent.size) * (extent.keep is Keep.ROOM)
        if extent.on_disk and not extent.named:
            extent.on_disk = False
            self.unwritten.discard(extent.id)
            self.spilled_bytes -= extent.size
            return [Effect(Do.UNLINK, extent)]
        return []


def _enough(candidates: Iterator[Extent], size: int) -> list[Extent]:
    victims = []
    for victim in candidates:
        victims.append(victim)
        if (size := size - rounded(victim.size)) <= 0:
            return victims
    return []
