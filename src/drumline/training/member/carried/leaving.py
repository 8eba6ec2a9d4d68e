"""What CPython's frames show while `break` or `return` closes an epoch's batches."""

import ctypes
import gc
from inspect import CO_GENERATOR
from types import FrameType, GeneratorType
from typing import NamedTuple

from drumline.training.member.carried import bytecode, operands
from drumline.training.member.carried.exits import Exits, exits_at
from drumline.training.member.carried.frames import ActiveCall, read_variables


class Exit(NamedTuple):
    """A `break` or `return` that is under way."""

    frame: FrameType
    loop: int  # The offset of its `for`.
    exits: Exits

    def is_above_uses(self) -> bool:
        """Say whether the batch is read only further down or, if it is never read, nothing has been done."""
        frame, loop, exits = self
        line, counts = bytecode.exit_line(frame.f_code, frame.f_lasti), _counts_in(frame)
        names = bytecode.targets_of(frame.f_code, loop) - counts
        if lines := bytecode.lines_that_read(frame.f_code, loop, names):
            return min(lines) > line
        return not any(exits.line < each < line for each in exits.statements)


def exit_among(calls: list[ActiveCall]) -> Exit | None:
    """`calls` read the batches. None if an exception closes those, or an iterator around them has ended."""
    for frame, site in reversed(calls):
        if site.own_loop is not None and bytecode.leaves_loop(frame.f_code, site.own_loop, frame.f_lasti):
            return Exit(frame, site.own_loop, exits_at(frame.f_code, site))
    return None


def stops_above_uses(calls: list[ActiveCall]) -> bool:
    """For a `break` that was not seen: say whether every way out of their loops leaves the batch unread."""
    found = [(frame, exits) for frame, site in calls if (exits := exits_at(frame.f_code, site)).tests]
    return bool(found) and all(exits.lie_above_uses(_counts_in(frame)) for frame, exits in found)


def is_cut_at(calls: list[ActiveCall], count: int) -> bool:
    """Say whether a loop with no way out names that number, as `islice(batches, 100)` does."""
    found = [exits_at(frame.f_code, site) for frame, site in calls]
    return any(count in each.head for each in found) and not any(each.tests for each in found)


def _counts_in(frame: FrameType) -> set[str]:
    return {name for name, each in read_variables(frame).items() if type(each) is int}


def counting_frames(calls: list[ActiveCall]) -> dict[FrameType, frozenset[str]]:
    """Those with a `break` or `return` in their `for` loop, and the variables that its rounds assign."""
    return {
        call.frame: exits_at(call.frame.f_code, call.site).assigned for call in calls if can_leave([call])
    }


def numbers_in(frame: FrameType, names: frozenset[str]) -> dict[str, object]:
    variables = read_variables(frame)
    return {name: variables[name] for name in names if type(variables.get(name)) in (int, float)}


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
