"""The memory that a cell's members share, and their meetings in it."""

import mmap

import numpy as np

from drumline.errors import GangFailedError
from drumline.training.collectives import _atomics

ROOM_BYTES = 2**30  # For one member in one call. Only the pages that it uses take memory.
LINE_BYTES = 64
_ARRIVALS, _MEETINGS, _NOTES = 0, LINE_BYTES, 2 * LINE_BYTES


class Board:
    """A member's calls use two rooms in turn, since the others may still be reading the last call's."""

    def __init__(self, fd: int, member: int, members: int) -> None:
        self._member, self._members = member, members
        rooms = _NOTES + members * LINE_BYTES
        with open(fd, "r+b") as file:
            file.truncate(size := rooms + 2 * members * ROOM_BYTES)
            self.memory = memoryview(mmap.mmap(file.fileno(), size))
        self._notes = np.frombuffer(self.memory, np.int64, 6 * members, _NOTES).reshape(2, members, 3)
        self._rooms = [rooms + (2 * member + turn) * ROOM_BYTES for turn in range(2)]
        self._free = self._meetings = 0

    def begin_call(self) -> None:
        self._rooms.reverse()
        self._free = self._rooms[0]

    def take(self, size: int) -> int:
        """Returns the offset of so many bytes."""
        at, self._free = self._free, self._free - -size // LINE_BYTES * LINE_BYTES
        if self._free > self._rooms[0] + ROOM_BYTES:
            raise GangFailedError(
                f"a rank may send and receive {ROOM_BYTES >> 30} GiB in one all_to_all, or in one lookup or "
                "update of tables. Split it into several calls"
            )
        return at

    def put(self, *buffers: bytes | memoryview | np.ndarray) -> int:
        """Copy them in, back to back, and return the first one's offset."""
        views = [view_of(each) for each in buffers]
        end = at = self.take(sum(map(len, views)))
        for view in views:
            self.memory[end : (end := end + len(view))] = view
        return at

    def meet(self, note: np.ndarray, flags: int, spin_s: float) -> tuple[np.ndarray, list[int]]:
        """Wait for the other members. Returns the int64 notes of all, end to end, and their flags."""
        self._meetings += 1
        notes = self._notes[self._meetings % 2]
        notes[self._member] = note.size, self.put(note), flags
        if _atomics.add(self.memory, _ARRIVALS, 1) == self._meetings * self._members:
            _atomics.store(self.memory, _MEETINGS, self._meetings, self._members > 1)
        else:
            _atomics.wait_until(self.memory, _MEETINGS, self._meetings, spin_s)
        found = [np.frombuffer(self.memory, np.int64, size, at) for size, at, _ in notes.tolist()]
        return np.concatenate(found), notes[:, 2].tolist()


def view_of(buffer: bytes | memoryview | np.ndarray) -> memoryview:
    view = buffer.data if isinstance(buffer, np.ndarray) else memoryview(buffer)
    return view.cast("B") if view.nbytes else memoryview(b"")
