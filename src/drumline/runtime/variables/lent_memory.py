"""A function's array or tensor that lies in a module's stays a part of that on workers."""

import functools
import sys
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from drumline.errors import PicklingError
from drumline.runtime.variables.capturing import Place, capturer
from drumline.runtime.variables.own import parts_of
from drumline.runtime.variables.pickling import SCALARS
from drumline.runtime.variables.places import ABSENT, Path, attributes_of, namespace_of
from drumline.runtime.variables.views import as_array, as_view, bounds_of, holder_of, is_holder
from drumline.runtime.variables.watch import Mark, is_fixed

Steps = tuple[Any, ...]  # From a module's namespace to an object.


class _Lender(NamedTuple):
    """An array or a tensor in a module's variable."""

    module: str
    steps: Steps
    value: Any
    start: int
    end: int

    def mark(self) -> object:
        is_there = _follow(vars(sys.modules[self.module]), self.steps) is self.value
        return is_there and bounds_of(holder_of(self.value))


class _PlacesAround:
    """A mark of the variables that have an array within whose bounds these addresses lie."""

    def __init__(self, start: int, end: int) -> None:
        self._start, self._end = start, end
        self._known: tuple[object, set[Place]] = None, set()

    def __call__(self) -> list[Place]:
        if self._known[0] is not (bounds := capturer.bounds):
            self._known = (
                bounds,
                {place for low, high, place in bounds if low <= self._start and self._end <= high},
            )
        return sorted(self._known[1])


class _Loan(NamedTuple):
    value_of: Callable[[str, Path], Any]
    module: str
    steps: Steps

    def __reduce__(self) -> tuple[Any, ...]:
        return _borrow, tuple(self)


def _borrow(value_of: Callable[[str, Path], Any], module: str, steps: Steps) -> Any:
    if (value := _follow(value_of(module, steps[:1]), steps[1:])) is ABSENT:
        raise PicklingError(
            f"an array of the script is a part of {module}.{steps[0]}, which cannot be made on this worker. "
            "Use a copy of the array"
        )
    return value


class LentMemory:
    """For one pickle. `value_of` gives a worker's value of a module's variable."""

    def __init__(self, value_of: Callable[[str, Path], Any], marks: list[Mark]) -> None:
        self._value_of, self._marks = value_of, marks
        self._lenders = functools.cache(lambda module, path: list(_lenders_in(module, path)))

    def reduced(self, value: Any) -> tuple[Any, ...] | None:
        if not is_holder(holder := holder_of(value)):
            return None
        start, end = bounds_of(holder)
        self._marks.append(places := _PlacesAround(start, end))
        lenders = [each for place in places() for each in self._lenders(*place)]
        same = [each for each in lenders if each.value is value]
        around = (each for each in lenders if holder is value and each.start <= start and end <= each.end)
        for lender in same or (each for each in around if _can_lend(each.value)):
            self._marks.append(lender.mark)
            loan = _Loan(self._value_of, lender.module, lender.steps)
            return loan.__reduce__() if same else as_view(holder, loan, lender.start)
        return None


def _can_lend(value: Any) -> bool:
    """Only memory without gaps has the same layout on a worker."""
    flags = as_array(holder_of(value)).flags
    return bool(flags.forc and flags.writeable)


def _lenders_in(module: str, path: Path) -> Iterator[_Lender]:
    pending: list[tuple[Steps, Any]] = [(path, _follow(vars(sys.modules[module]), path))]
    seen = set()
    for steps, value in pending:
        if id(value) in seen:
            continue
        seen.add(id(value))
        if is_holder(holder := holder_of(value)):
            yield _Lender(module, steps, value, *bounds_of(holder))
        elif issubclass(type(value), tuple) or not is_fixed(type(value)):
            parts = _parts(value).items()
            pending += (
                ((*steps, k), each) for k, each in parts if type(k) in SCALARS and type(each) not in SCALARS
            )


def _parts(value: Any) -> dict[Any, Any]:
    if type(value) is dict:
        return value
    return namespace_of(value) if issubclass(type(value), type) else parts_of(value) or attributes_of(value)


def _follow(value: Any, steps: Steps) -> Any:
    for step in steps:
        value = _parts(value).get(step, ABSENT)
    return value
