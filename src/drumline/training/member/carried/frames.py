"""The frames between the training function and the iterators of a gang. This file is specific to CPython."""

import ctypes
import gc
import inspect
import itertools
import sys
from collections.abc import Iterator, Mapping
from types import CellType, FrameType, GeneratorType, WrapperDescriptorType
from typing import Any, NamedTuple

from drumline.training.member.carried.bytecode import Site, site_at

# Iterators whose state lies in C, and that can wrap another.
WRAPPERS = frozenset(
    {enumerate, filter, map, zip} | {each for each in vars(itertools).values() if isinstance(each, type)}
)
_SOUGHT = WRAPPERS | {GeneratorType}
Variable = tuple[FrameType, str]


class ActiveCall(NamedTuple):
    frame: FrameType
    site: Site  # Where the frame was when this was noted.


def calls_below(top: FrameType | None) -> list[ActiveCall]:
    """The frames of the caller's stack that `top` led to, outermost first, without Drumline's own.

    There are none in a thread other than that of `top`.
    """
    calls = []
    frame: FrameType | None = sys._getframe(1)
    while frame is not top:
        if frame is None:
            return []
        if not _is_own(frame):
            calls.append(ActiveCall(frame, site_at(frame.f_code, frame.f_lasti)))
        frame = frame.f_back
    return calls[::-1]


def read_variables(frame: FrameType) -> dict[str, Any]:
    view = frame.f_locals
    variables = dict(view)
    if shows_a_copy(frame):
        view.clear()
    return variables


def shows_a_copy(frame: FrameType) -> bool:
    """Whether its `f_locals` is one, which would keep old values alive."""
    return sys.version_info < (3, 13) and bool(frame.f_code.co_flags & inspect.CO_OPTIMIZED)


def write_variables(frame: FrameType, values: Mapping[str, Any]) -> None:
    code, view = frame.f_code, frame.f_locals
    for name in values.keys() & {*code.co_varnames, *code.co_cellvars, *code.co_freevars}:
        view[name] = values[name]
    if sys.version_info < (3, 13):
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), ctypes.c_int(0))


def variable_of(cell: CellType, frames: Mapping[str, FrameType]) -> tuple[str, str] | None:
    """The frame and variable that share this cell with a closure. A frame shows only a cell's contents."""
    held = gc.get_referents(cell)
    cell.cell_contents = marker = object()
    try:
        shown = ((label, read_variables(frame)) for label, frame in frames.items())
        return next(((label, name) for label, now in shown for name in now if now[name] is marker), None)
    finally:
        _refill(cell, held)


def cell_of(frame: FrameType | None, name: str) -> CellType:
    """A new one if the function has been edited, and has no such cell."""
    if frame is None or name not in frame.f_code.co_cellvars + frame.f_code.co_freevars:
        return CellType()
    held = [value for each, value in read_variables(frame).items() if each == name]
    write_variables(frame, {name: (marker := object())})
    [cell] = [each for each in gc.get_referrers(marker) if type(each) is CellType]
    _refill(cell, held)
    return cell


def _refill(cell: CellType, held: list[Any]) -> None:
    if held:
        cell.cell_contents = held[0]
    else:
        del cell.cell_contents


def hidden_state(calls: list[ActiveCall], first: list[ActiveCall], outer: list[ActiveCall]) -> str | None:
    """Say why setting variables would not bring a new process to where `calls` are, if it would not.

    `first` asked for the iterator's first item, as a new process will. `outer` asked for the epoch.
    """
    if [call.site.place for call in calls] != [call.site.place for call in first]:
        return f"{_name(calls[-1])} reads ahead, or reads in more than one place"
    epoch_loops = {(call.frame, call.site.own_loop) for call in outer}
    for call, callee in itertools.zip_longest(calls, calls[1:]):
        iterates = callee is None or callee.frame.f_code.co_flags & inspect.CO_GENERATOR
        if call.frame.f_code.co_name == "__next__":
            return f"{_name(call)} is an iterator that may read ahead"
        if call.site.own_loop is not None and not iterates:
            return f"{_name(call)} reads through an iterator that calls {_name(callee)}"
        if call.site.in_comprehension or (iterates and not call.site.takes_one_item):
            return f"{_name(call)} collects items in one expression"
        if any((call.frame, loop) not in epoch_loops for loop in call.site.loops):
            return f"{_name(call)} reads inside another `for` loop"
        if call.site.operands is None:
            return f"{_name(call)} reads inside an operator, a property or the head of a `with` block"
    return None


def under_construction(calls: list[ActiveCall]) -> list[Any]:
    """The objects whose `__init__` waits. Their class returns them, whatever becomes of the variable."""
    inits = (call.frame for call in calls if call.frame.f_code.co_name == "__init__")
    return [read_variables(each).get(each.f_code.co_varnames[0]) for each in inits if each.f_code.co_argcount]


def wrappers_of(source: object) -> list[Iterator[Any]]:
    """The generators and built-in iterators through which `source` is read, innermost first."""
    objects = gc.get_objects()
    sought = _SOUGHT | {cls for cls in set(map(type, objects)) if _is_foreign_iterator(cls)}
    candidates = [(each, _wrapped_by(each)) for each in objects if type(each) in sought]
    chain: list[Any] = [source]
    # A running generator does not show what it reads, but it is on the stack.
    chain += [each for each, _ in candidates if _is_running(each) and each is not source]
    for inner in chain:
        chain += [each for each, wrapped in candidates if id(inner) in wrapped and each not in chain]
    return chain[1:]


def count_of(counter: Any) -> int:
    return int(counter.__reduce__()[1][1])


def set_count(counter: Any, count: int) -> None:
    """An `enumerate` has no setter. Its count is its first field, which it reads after fetching an item."""
    field = ctypes.c_ssize_t.from_address(id(counter) + object.__basicsize__)
    if type(counter) is not enumerate or field.value != count_of(counter):
        raise RuntimeError("the count of an enumerate cannot be restored on this build of Python")
    field.value = count


def _is_foreign_iterator(cls: type) -> bool:
    """One of a compiled library, or of a later Python."""
    return type(inspect.getattr_static(cls, "__next__", None)) is WrapperDescriptorType


def _wrapped_by(iterator: object) -> set[int]:
    direct = gc.get_referents(iterator)
    in_tuples = [item for each in direct if type(each) is tuple and len(each) < 16 for item in each]
    return set(map(id, direct + in_tuples))


def _is_running(obj: Any) -> bool:
    frame = obj.gi_frame if type(obj) is GeneratorType else None  # Another thread's may end at any time.
    return frame is not None and obj.gi_running and not _is_own(frame)


def _is_own(frame: Any) -> bool:
    return str(frame.f_globals.get("__name__")).startswith("drumline.training.")


def _name(call: ActiveCall) -> str:
    return f"{call.frame.f_code.co_qualname} (line {call.frame.f_lineno})"
