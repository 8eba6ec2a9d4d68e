"""What CPython's frames show while `break` or `return` closes an epoch's batches."""

import ctypes
import gc
from inspect import CO_GENERATOR
from types import FrameType, GeneratorType
from typing import NamedTuple

from drumline.training.member.carried import bytecode, operands
from drumline.training.member.carried.frames import ActiveCall, read_variables


class Exit(NamedTuple):
    """A `break` or `return` that is under way."""

    frame: FrameType
    loop: int  # The offset of its `for`.
    flags: list[str]  # The variables that it has set to True on its way, as in `done = True`.

    def is_above_uses(self) -> bool:
        """Say whether the batch is read only further down or, if it is never read, nothing has been done."""
        frame = self.frame
        counts = {name for name, each in read_variables(frame).items() if type(each) is int}
        names = bytecode.targets_of(frame.f_code, self.loop) - counts
        if lines := bytecode.lines_that_read(frame.f_code, self.loop, names):
            return min(lines) > bytecode.exit_line(frame.f_code, frame.f_lasti)
        return bytecode.statements_between(frame.f_code, self.loop, frame.f_lasti) <= len(self.flags)


def exit_among(calls: list[ActiveCall]) -> Exit | None:
    """`calls` read the batches. None if an exception closes those, or an iterator around them has ended."""
    for frame, site in reversed(calls):
        if site.own_loop is not None and bytecode.leaves_loop(frame.f_code, site.own_loop, frame.f_lasti):
            return Exit(frame, site.own_loop, bytecode.flags_set_before(frame.f_code, frame.f_lasti))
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


def generator_around(calls: list[ActiveCall]) -> object:
    """The outermost one through which the batches are read, or None.

    `break` frees it, but may not close the batches: a bar holds its `enumerate`, and from Python 3.12 a frame
    that is referred to keeps its iterators.
    """
    functions = [call for call in calls if not call.frame.f_code.co_flags & CO_GENERATOR]
    if not functions or functions[-1] is calls[-1]:
        return None
    found = operands.awaited_iterator(functions[-1].frame)
    found = gc.get_referents(found)[0] if type(found) is enumerate else found
    return found if type(found) is GeneratorType else None


def count_at(address: int) -> int:
    """Call only while the batches close. Each `enumerate` around them is then not yet freed."""
    return ctypes.c_ssize_t.from_address(address + object.__basicsize__).value
