"""A function's array, tensor or other object that lies inside a module's variable stays there on workers."""

import functools
import sys
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from drumline.errors import PicklingError
from drumline.runtime.variables.capturing import Place, capturer, has_identity
from drumline.runtime.variables.own import parts_of
from drumline.runtime.variables.pickling import SCALARS
from drumline.runtime.variables.places import ABSENT, Path, attributes_of, namespace_of
from drumline.runtime.variables.views import as_array, as_view, bounds_of, holder_of, is_holder
from drumline.runtime.variables.watch import Mark, Watched, is_fixed

Steps = tuple[Any, ...]  # From a module's namespace to an object.


class _Lender(NamedTuple):
    """An array or a tensor in a module's variable."""

    module: str
    steps: Steps
    value: Any
    start: int
    end: int

    def mark(self) -> object:
        return _is_at(self.module, self.steps, self.value) and bounds_of(holder_of(self.value))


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
            f"a value of the script is a part of {module}.{steps[0]}, which cannot be made on this worker. "
            "Use a copy of the value"
        )
    return value


class LentMemory:
    """For one pickle. `value_of` gives a worker's value of a module's variable."""

    def __init__(self, value_of: Callable[[str, Path], Any], marks: list[Mark]) -> None:
        self._value_of, self._marks = value_of, marks
        self._lenders = functools.cache(lambda module, path: list(_lenders_in(module, path)))
        self._steps = functools.cache(lambda *place: {id(each): at for at, each in _objects_in(*place)})

    def loan_of(self, value: Any) -> _Loan | None:
        """What stands for an object that is inside a module's variable."""
        for name, path in _holding({id(value)}) if has_identity(value) else ():
            if steps := self._steps(name, path).get(id(value)):
                self._marks.append(functools.partial(_is_at, name, steps, value))
                return _Loan(self._value_of, name, steps)
        return None

    def reduced(self, value: Any) -> tuple[Any, ...] | None:
        if not is_holder(holder := holder_of(value)):
            return None
        if capturer.bounds and (loan := self.loan_of(value)):
            return loan.__reduce__()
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


class Loans:
    """A mark of what stands, by id, for those of a function's objects that are inside modules' variables."""

    def __init__(self, value_of: Callable[[str, Path], Any], objects: list[Any]) -> None:
        changing = {kind for kind in set(map(type, objects)) if not is_fixed(kind)}
        self._objects = [each for each in objects if type(each) in changing]  # So the ids stay theirs.
        self._value_of, self._ids = value_of, set(map(id, self._objects))
        self._roots: object = None  # They are new whenever a variable has other objects.
        self._items: dict[Place, Watched] = {}
        self._loans: dict[int, _Loan] = {}

    def __call__(self) -> dict[int, _Loan]:
        if self._roots is not (roots := capturer.roots):
            if (items := _holding(self._ids)) != self._items:
                self._loans = {
                    id(each): _Loan(self._value_of, module, steps)
                    for module, path in sorted(items, reverse=True)
                    for steps, each in _objects_in(module, path)
                    if id(each) in self._ids and id(each) in items[module, path].ids
                }
            self._roots, self._items = roots, items
        return self._loans


def _holding(ids: set[int]) -> dict[Place, Watched]:
    """The variables that travel with any of those objects."""
    return {
        (name, path): item
        for name, module in capturer.modules.copy().items()
        for path, item in module.items.items()
        if item.travels and not ids.isdisjoint(item.ids)
    }


def _can_lend(value: Any) -> bool:
    """Only memory without gaps has the same layout on a worker."""
    flags = as_array(holder_of(value)).flags
    return bool(flags.forc and flags.writeable)


def _is_at(module: str, steps: Steps, value: Any) -> bool:
    return _follow(vars(sys.modules[module]), steps) is value


def _lenders_in(module: str, path: Path) -> Iterator[_Lender]:
    for steps, value in _objects_in(module, path):
        if is_holder(holder := holder_of(value)):
            yield _Lender(module, steps, value, *bounds_of(holder))


def _objects_in(module: str, path: Path) -> Iterator[tuple[Steps, Any]]:
    pending: list[tuple[Steps, Any]] = [(path, _follow(vars(sys.modules[module]), path))]
    seen = set()
    for steps, value in pending:
        # A query sends its own plan, which may have changed since the variables were copied.
        if id(value) in seen or str(type(value).__module__).startswith("drumline."):
            continue
        seen.add(id(value))
        yield steps, value
        if issubclass(type(value), tuple) or not is_fixed(type(value)):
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
        if issubclass(type(value), list | tuple):  # Listing the parts for each of them takes too long.
            value = value[step] if type(step) is int and 0 <= step < len(value) else ABSENT
        else:
            value = dict.get(value if issubclass(type(value), dict) else _parts(value), step, ABSENT)
    return value
