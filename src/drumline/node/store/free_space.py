"""The unused stretches of an arena."""

from bisect import bisect

ALIGNMENT = 64


def rounded(size: int) -> int:
    return max(ALIGNMENT, -(-size // ALIGNMENT) * ALIGNMENT)


class FreeSpace:
    def __init__(self, capacity: int) -> None:
        self.bytes = capacity // ALIGNMENT * ALIGNMENT
        self._holes = [(0, self.bytes)]  # Start and end, in order, never touching.

    def take(self, size: int, from_top: bool) -> int | None:
        """Return the offset of the first hole that fits, which keeps reusing pages that are warm."""
        size, indices = rounded(size), range(len(self._holes))
        for index in reversed(indices) if from_top else indices:
            start, end = self._holes[index]
            if end - start >= size:
                rest = (start, end - size) if from_top else (start + size, end)
                self._holes[index : index + 1] = [rest] if end - start > size else []
                self.bytes -= size
                return end - size if from_top else start
        return None

    def copy(self) -> "FreeSpace":
        other = FreeSpace(self.bytes)
        other._holes = self._holes.copy()
        return other

    def give(self, offset: int, size: int) -> None:
        self.join(offset, size)

    def join(self, offset: int, size: int) -> range:
        """Free these bytes, and return the hole that they are now part of."""
        start, end = offset, offset + rounded(size)
        self.bytes += end - start
        first = last = bisect(self._holes, (start, end))
        if first and self._holes[first - 1][1] == start:
            first -= 1
            start = self._holes[first][0]
        if last < len(self._holes) and self._holes[last][0] == end:
            end = self._holes[last][1]
            last += 1
        self._holes[first:last] = [(start, end)]
        return range(start, end)
