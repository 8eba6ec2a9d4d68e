"""The memory that a replica's members share with their relay."""

import mmap
import os
import struct
from collections.abc import Callable
from functools import partial, reduce
from operator import or_
from typing import NamedTuple, Self

import numpy as np

from drumline.system import linux
from drumline.training.collectives import _atomics
from drumline.training.collectives.relay import _turns
from drumline.training.collectives.relay.frames import STAMP_BYTES, Bytes
from drumline.training.collectives.relay.spill import Spilled

SEGMENT_BYTES = 8 * 2**20  # The longest vector for one call. Only what is used takes memory.
RESULTS_KEPT = 4  # A member whose work others have done may be this far behind.
MOST_BYTES_ON_OWN_CORE = 2**18  # With more, the relay would keep a member from work that it overlaps.
_LINE = 128
_ORDER, _DELIVERED, _SLEEPER, _LINES_AT = range(0, 4 * _LINE, _LINE)
_STATE = 8  # In a member's line: twice the calls that it has offered in, and one more while it offers.
_NOTE = struct.Struct(f"<qqBBB{STAMP_BYTES}s")


class Note(NamedTuple):
    """Describes a member's vector, or a result."""

    call: int
    size: int
    op: int
    dtype: int
    flags: int
    stamp: bytes

    @property
    def form(self) -> bytes:
        """As it lies on the board, between the call and the stamp."""
        return _NOTE.pack(*self)[8:-STAMP_BYTES]


class Board:
    """A slot is filled only after the last result is out, and that needs all slots to have been read.

    Members are numbered within their team. Any of them may fill another's slot, once in each call.
    """

    def __init__(self, members: int, memory_fd: int, bell_fd: int) -> None:
        self.members, self.fds = members, (memory_fd, bell_fd)
        self.bell = bell_fd  # Readable once all slots are full.
        self._notes_at = _LINES_AT + members * _LINE
        self._results_at = _vectors_at(members) + members * SEGMENT_BYTES
        self._memory = mmap.mmap(memory_fd, _size_for(members))
        vectors = np.frombuffer(self._memory, np.uint8, offset=_vectors_at(members)).reshape(
            -1, SEGMENT_BYTES
        )
        self.all_slots = memoryview(self._memory)[_vectors_at(members) : self._results_at]
        self.slots: list[Bytes] = list(vectors[:members])
        self.results: list[Bytes] = list(vectors[members:])
        self._offers = struct.Struct("<" + f"{_NOTE.format[1:]}{_LINE - _NOTE.size}x" * members)
        self._taken = memoryview(self._memory)[_LINES_AT : self._notes_at].cast("q")[:: _LINE // 8]
        self._states = memoryview(self._memory)[_LINES_AT + _STATE : self._notes_at].cast("q")[:: _LINE // 8]
        self._heard = 0  # The calls that the relay has seen all offers of.
        self.notes = memoryview(self._memory)[self._notes_at :][: members * _LINE]
        # Its one number is the relay's thread while that sleeps, and 0 while it is awake.
        self.sleeper = memoryview(self._memory)[_SLEEPER : _SLEEPER + 4].cast("i")

    @classmethod
    def create(cls, members: int) -> Self:
        """It has no name, so no other process can open it, and it ends with its users."""
        os.ftruncate(memory := linux.memfd_create("drumline-sums"), _size_for(members))
        return cls(members, memory, os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC))

    def close(self) -> None:
        for fd in self.fds:
            os.close(fd)

    # A member's side.

    def begin_at(self, member: int, call: int) -> None:
        _atomics.store(self._memory, _LINES_AT + member * _LINE, call)

    def claim(self, member: int, call: int) -> bool:
        """True once in a call. Whoever gets that fills the member's slot, and calls `offer`."""
        return _atomics.raise_to(self._memory, _LINES_AT + member * _LINE + _STATE, 2 * call + 1)

    def offer(self, member: int, note: Note) -> None:
        """The slot has been filled."""
        _NOTE.pack_into(self._memory, self._notes_at + member * _LINE, *note)
        _atomics.raise_to(self._memory, _LINES_AT + member * _LINE + _STATE, 2 * note.call + 2)
        if self._offered_calls() > note.call:
            # An idle core is slow to wake, and this one is about to be idle.
            _turns.ring(self.bell, self.sleeper[0] if note.size <= MOST_BYTES_ON_OWN_CORE else 0)

    def has_offer(self, member: int, call: int) -> bool:
        return self._states[member] >= 2 * call + 2

    def recover(self, member: int, call: int) -> None:
        """Whoever had a claim has died. The offer can be claimed again, or else the relay hears of it."""
        if self.has_offer(member, call):
            _turns.ring(self.bell, 0)
        else:
            _atomics.store(self._memory, _LINES_AT + member * _LINE + _STATE, 2 * call)

    def await_result(self, call: int, spin_s: float) -> tuple[Note, Bytes]:
        """Call `begin_at` with the next call once it has been copied."""
        _atomics.wait_until(self._memory, _DELIVERED, call + 1, spin_s)
        note = Note._make(_NOTE.unpack_from(self._memory, self._result_note_at(call)))
        return note, self.results[call % RESULTS_KEPT][: note.size]

    # The relay's side.

    def answer_bell(self) -> bool:
        """Whether all slots are full with a new call's vectors. It may ring twice for one."""
        os.eventfd_read(self.bell)
        before, self._heard = self._heard, self._offered_calls()
        return self._heard > before

    def take_offers(self) -> tuple[Note, tuple[bytes, ...]]:
        """The first member's note with the flags of all, and each member's stamp."""
        fields = self._offers.unpack_from(self._memory, self._notes_at)
        call, size, op, dtype = fields[:4]
        return Note(call, size, op, dtype, reduce(or_, fields[4::6]), fields[5]), fields[5::6]

    def has_room_for(self, call: int) -> bool:
        return min(self._taken) > call - RESULTS_KEPT

    def fill(self, call: int, start: int, payload: memoryview | Spilled) -> None:
        """One slice of a result that there is room for."""
        at = self._results_at + call % RESULTS_KEPT * SEGMENT_BYTES + start
        self._memory[at : at + len(payload)] = payload.data if isinstance(payload, Spilled) else payload

    def prepare(self, note: Note, flags: int) -> tuple[memoryview, Callable[[], None]]:
        """For a result that there is room for: its place, and what delivers it once that is filled."""
        call, size, op, dtype, _, stamp = note
        _NOTE.pack_into(self._memory, self._result_note_at(call), call, size, op, dtype, flags, stamp)
        at = self._results_at + call % RESULTS_KEPT * SEGMENT_BYTES
        return memoryview(self._memory)[at : at + size], partial(
            _atomics.store, self._memory, _DELIVERED, call + 1, True
        )

    def _offered_calls(self) -> int:
        _atomics.add(self._memory, _ORDER, 1)  # Of two who offer at once, one must see the other.
        least = min(self._states)
        _atomics.add(self._memory, _ORDER, 1)  # And no note may be read before its state.
        return least // 2

    def _result_note_at(self, call: int) -> int:
        return self._notes_at + (self.members + call % RESULTS_KEPT) * _LINE


def _vectors_at(members: int) -> int:
    return _LINES_AT + (2 * members + RESULTS_KEPT) * _LINE


def _size_for(members: int) -> int:
    return _vectors_at(members) + (members + RESULTS_KEPT) * SEGMENT_BYTES
