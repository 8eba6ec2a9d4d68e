"""The unused stretches of an arena."""

from bisect import bisect, bisect_left, insort

ALIGNMENT = 64
Hole = tuple[int, int]  # Its start and its end.


def rounded(size: int) -> int:
    return max(ALIGNMENT, -(-size // ALIGNMENT) * ALIGNMENT)


class FreeSpace:
    def __init__(self, capacity: int) -> None:
        self.bytes = 0
        self._holes: list[Hole] = []  # In order, and never touching.
        # The same, by the bits of their sizes, so that a large object passes over the small holes at once.
        self._by_bits: list[list[Hole]] = [[] for _ in range(capacity.bit_length() + 1)]
        self._add(0, capacity // ALIGNMENT * ALIGNMENT)

    def take(self, size: int, from_top: bool) -> int | None:
        """Return the offset of the first hole that fits, which keeps reusing pages that are warm."""
        size, fitting = rounded(size), []
        for holes in filter(None, self._by_bits[size.bit_length() :]):
            for start, end in reversed(holes) if from_top else holes:
                if end - start >= size:
                    fitting.append((start, end))
                    break
        if not fitting:
            return None
        start, end = self._remove(max(fitting) if from_top else min(fitting))
        self._add(*((start, end - size) if from_top else (start + size, end)))
        return end - size if from_top else start

    def first_from(self, offset: int) -> range:
        """The first free stretch at or after this offset. It is empty if there is none."""
        index = bisect(self._holes, offset, key=lambda hole: hole[1])
        start, end = self._holes[index] if index < len(self._holes) else (0, 0)
        return range(max(start, offset), end)

    def copy(self) -> "FreeSpace":
        other = FreeSpace(0)
        other.bytes, other._holes = self.bytes, self._holes.copy()
        other._by_bits = [holes.copy() for holes in self._by_bits]
        return other

    def give(self, offset: int, size: int) -> range:
        """Free these bytes, and return the hole that they are now part of."""
        start, end = offset, offset + rounded(size)
        after = bisect(self._holes, (start, end))
        if after < len(self._holes) and self._holes[after][0] == end:
            _, end = self._remove(self._holes[after])
        if after and self._holes[after - 1][1] == start:
            start, _ = self._remove(self._holes[after - 1])
        self._add(start, end)
        return range(start, end)

    def _add(self, start: int, end: int) -> None:
        if size := end - start:
            self.bytes += size
            for holes in self._holes, self._by_bits[size.bit_length()]:
                insort(holes, (start, end))

    def _remove(self, hole: Hole) -> Hole:
        self.bytes -= (size := hole[1] - hole[0])
        for holes in self._holes, self._by_bits[size.bit_length()]:
            del holes[bisect_left(holes, hole)]
        return hole
