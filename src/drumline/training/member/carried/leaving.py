"""What CPython's frames show while `break` or `return` closes an epoch's batches."""

import ctypes
import gc
from itertools import pairwise
from types import FrameType, GeneratorType
from typing import NamedTuple

from drumline.training.member.carried import bytecode, operands
from drumline.training.member.carried.frames import ActiveCall, read_variables


class Exit(NamedTuple):
    """A `break` or `return` that is under way."""

    frame: FrameType
    loop: int  # The offset of its `for`.
    flag: str | None  # The variable that its last statement set to True, as in `done = True`.

    def is_above_uses_of(self, batch: object) -> bool:
        """Say whether the batch is read only further down or, if it is never read, nothing has been done."""
        frame = self.frame
        names = {name for name, each in read_variables(frame).items() if each is batch}
        if lines := bytecode.lines_that_read(frame.f_code, names):
            return min(lines) > frame.f_lineno
        return bytecode.statements_between(frame.f_code, self.loop, frame.f_lasti) <= bool(self.flag)


def exit_among(calls: list[ActiveCall]) -> Exit | None:
    """`calls` read the batches. None if an exception closes those, or an iterator around them has ended."""
    for frame, site in reversed(calls):
        if site.own_loop is not None and bytecode.leaves_loop(frame.f_code, site.own_loop, frame.f_lasti):
            return Exit(frame, site.own_loop, bytecode.flag_set_before(frame.f_code, frame.f_lasti))
    return None


def can_leave(calls: list[ActiveCall]) -> bool:
    """Say whether one of their `for` loops has a `break` or `return`."""
    return any(
        site.own_loop is not None and bytecode.has_exit(frame.f_code, site.own_loop) for frame, site in calls
    )


def counters_around(calls: list[ActiveCall]) -> list[int] | None:
    """The addresses of the `enumerate`s that wait for a batch, innermost first. None if another wrapper does.

    A reference would keep `break` from closing the batches, and an `enumerate` allows no weak one.
    """
    found = []
    for call in reversed(calls):
        if (iterator := operands.awaited_iterator(call.frame)) is None:
            continue
        if type(iterator) is enumerate:
            found.append(id(iterator))
            iterator = gc.get_referents(iterator)[0]
        if type(iterator) is not GeneratorType:
            return None
    return found


def bar_around(calls: list[ActiveCall]) -> object:
    """The generator of `tqdm(enumerate(batches))`, or None. `break` frees it, but the bar holds the rest."""
    for outer, inner in pairwise(calls):
        is_bar = inner.frame.f_globals.get("__name__", "").startswith("tqdm.")
        if is_bar and type(operands.awaited_iterator(inner.frame)) is enumerate:
            found = operands.awaited_iterator(outer.frame)
            return found if type(found) is GeneratorType else None
    return None


def count_at(address: int) -> int:
    """Call only while the batches close. Each `enumerate` around them is then not yet freed."""
    return ctypes.c_ssize_t.from_address(address + object.__basicsize__).value
