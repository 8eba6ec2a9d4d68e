"""A function's array, tensor or other object that lies inside a module's variable stays there on workers."""

import functools
import importlib
from collections import Counter
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

from drumline.errors import PicklingError
from drumline.runtime.context import in_worker
from drumline.runtime.variables import withholding
from drumline.runtime.variables.capturing import Place, capturer, has_identity
from drumline.runtime.variables.following import follower
from drumline.runtime.variables.own import SCALARS, Unsent, parts_of
from drumline.runtime.variables.pickling import Variable, pickle_of
from drumline.runtime.variables.places import ABSENT, Path, Places, attributes_of, namespace_of
from drumline.runtime.variables.views import as_array, as_view, bounds_of, holder_of, inside_pandas, is_holder
from drumline.runtime.variables.watch import Mark, Watched, is_fixed

Steps = tuple[Any, ...]  # From a variable's value to an object.


class _Lender(NamedTuple):
    """An array or a tensor in a module's variable."""

    loan: "_Loan"
    value: Any
    start: int
    end: int

    def mark(self) -> object:
        return self.loan.mark(self.value), bounds_of(holder_of(self.value))


class _Likeness(NamedTuple):
    """Names an object to which no keys lead: by its pickle, and its turn among the variable's equal ones."""

    kind: str
    digest: str
    turn: int


class NotLentError(PicklingError):
    pass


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
    place: Place
    steps: Steps
    start: _Likeness | None = None  # Where the steps begin, if not at the variable's value.

    def __reduce__(self) -> tuple[Any, ...]:
        return _borrow, tuple(self)

    def mark(self, value: Any) -> object:
        module, path = self.place
        if self.start:
            return capturer.modules[module].items.get(path)
        return _follow(_held_at(module, path), self.steps) is value


def modules_value(module: str, path: Path) -> Any:
    """A worker spares the module's import if it can."""
    if in_worker() and len(path) == 1:
        value = follower.value_of(module, path)
        # The caller's is not None, and no set-up of the module would reach this other name for it.
        why = f"{module}.{path[0]} is not set up in this process. Use it by that name, and not by another"
        return Unsent(why) if value is None else value
    follower.value_of(module, path[:1]) if in_worker() else importlib.import_module(module)
    withheld = withholding.stand_in(module, path)
    return _held_at(module, path) if withheld is None else withheld


def _held_at(name: str, path: Path) -> Any:
    value = _follow(vars(module := importlib.import_module(name)), path)
    return Places(module).values.get(path, ABSENT) if value is ABSENT else value


def _borrow(place: Place, steps: Steps, start: _Likeness | None) -> Any:
    whole = modules_value(*place)
    if type(whole) is withholding.Withheld:
        raise NotLentError(withholding.messages[place[0]][place[1]])
    value = _follow(by_likeness(_Same(whole), place, start.kind).get(start) if start else whole, steps)
    if value is ABSENT or value is None or type(value) is Unsent:
        raise NotLentError(
            f"a value of the script is a part of {place[0]}.{place[1][0]}, which cannot be made on this "
            "worker. Use a copy of the value"
        )
    return value


class _Same:
    """Makes any object a cache's key."""

    def __init__(self, value: Any) -> None:
        self.value = value

    def __hash__(self) -> int:
        return id(self.value)

    def __eq__(self, other: object) -> bool:
        return type(other) is _Same and other.value is self.value


@functools.cache
def by_likeness(whole: _Same, place: Place, kind: str) -> dict[_Likeness, Any]:
    """Clear its cache after each use of a pickle."""
    found, turns = {}, Counter[str]()
    for each in pickle_of([Variable(*place, whole.value)], {}).objects:
        if type(each).__qualname__ == kind:
            turns[digest := pickle_of([Variable(*place, each)], {}).digest] += 1
            found[_Likeness(kind, digest, turns[digest])] = each
    return found


class _Finder:
    """Finds, for one pickle, what stands for the objects in a variable."""

    def __init__(self) -> None:
        self._named = functools.cache(lambda at: {id(each): to for to, each in _objects_in(_held_at(*at))})
        self._hidden, self._likenesses = functools.cache(self._hidden_in), functools.cache(_likenesses_in)

    def loan(self, place: Place, value: Any) -> _Loan | None:
        if (steps := self._named(place).get(id(value))) is not None:
            return _Loan(place, steps)
        if found := self._hidden(place).get(id(value)):
            start, steps = found
            if likeness := self._likenesses(place, type(start).__qualname__).get(id(start)):
                return _Loan(place, steps, likeness)
        return None

    def _hidden_in(self, place: Place) -> dict[int, tuple[Any, Steps]]:
        """The objects to which no keys lead, each with the outermost of them from which some do."""
        objects = capturer.modules[place[0]].items[place[1]].changing
        if any(map(_is_drumlines, set(map(type, objects)))):
            return {}
        frames = {id(each) for each in objects if hasattr(type(each), "iloc")}
        seen = set(self._named(place)) | (inside_pandas(objects) - frames)
        return {id(each): (start, steps) for start in objects for steps, each in _objects_in(start, seen)}


def _likenesses_in(place: Place, kind: str) -> dict[int, _Likeness]:
    found = by_likeness.__wrapped__(_Same(capturer.modules[place[0]].items[place[1]].value), place, kind)
    return {id(each): likeness for likeness, each in found.items()}


class LentMemory:
    """For one pickle. It borrows from no variable in `without`, and notes what it does borrow."""

    def __init__(self, marks: list[Mark], without: Collection[Place]) -> None:
        self._marks, self._without, self._finder = marks, without, _Finder()
        self._lenders = functools.cache(lambda place: list(_lenders_in(place, self._finder)))
        self.loans: list[tuple[Any, _Loan]] = []
        self.bounds: set[tuple[int, int]] = set()

    def loan_of(self, value: Any) -> _Loan | None:
        """What stands for an object that is inside a module's variable."""
        for place in _holding({id(value)}, self._without) if has_identity(value) else ():
            if loan := self._finder.loan(place, value):
                self._marks.append(functools.partial(loan.mark, value))
                self.loans.append((value, loan))
                return loan
        return None

    def reduced(self, value: Any) -> tuple[Any, ...] | None:
        if not is_holder(holder := holder_of(value)):
            return None
        if capturer.bounds and (loan := self.loan_of(value)):
            self.bounds.add(bounds_of(holder))
            return loan.__reduce__()
        start, end = bounds_of(holder)
        self._marks.append(places := _PlacesAround(start, end))
        lenders = [each for place in places() if place not in self._without for each in self._lenders(place)]
        same = [each for each in lenders if each.value is value]
        around = (each for each in lenders if holder is value and each.start <= start and end <= each.end)
        for lender in same or (each for each in around if _can_lend(each.value)):
            self._marks.append(lender.mark)
            self.loans.append((value, lender.loan))
            self.bounds.add((start, end))
            return lender.loan.__reduce__() if same else as_view(holder, lender.loan, lender.start)
        return None


class Loans:
    """A mark of what stands, by id, for those of a function's objects that are inside modules' variables."""

    def __init__(self, objects: list[Any], without: Collection[Place]) -> None:
        changing = {kind for kind in set(map(type, objects)) if not is_fixed(kind)}
        self._objects = [each for each in objects if type(each) in changing]  # So the ids stay theirs.
        self._without, self._ids = without, set(map(id, self._objects))
        self._roots: object = None  # They are new whenever a variable has other objects.
        self._items: dict[Place, Watched] = {}
        self._loans: dict[int, _Loan] = {}

    def __call__(self) -> dict[int, _Loan]:
        if self._roots is not (roots := capturer.roots):
            if (items := _holding(self._ids, self._without)) != self._items:
                finder = _Finder()
                self._loans = {
                    id(each): loan
                    for place in sorted(items, reverse=True)
                    for each in self._objects
                    if id(each) in items[place].ids and (loan := finder.loan(place, each))
                }
            self._roots, self._items = roots, items
        return self._loans


def _holding(ids: set[int], without: Collection[Place]) -> dict[Place, Watched]:
    """The variables that hold any of those objects."""
    return {
        (name, path): item
        for name, module in capturer.modules.copy().items()
        for path, item in module.items.items()
        if not ids.isdisjoint(item.ids) and (name, path) not in without
    }


def _can_lend(value: Any) -> bool:
    """Only memory without gaps has the same layout on a worker."""
    flags = as_array(holder_of(value)).flags
    return bool(flags.forc and flags.writeable)


def _is_drumlines(kind: type) -> bool:
    """A query sends its own plan, which may have changed since the variables were copied."""
    return str(kind.__module__).startswith("drumline.")


def _lenders_in(place: Place, finder: _Finder) -> Iterator[_Lender]:
    item = capturer.modules[place[0]].items[place[1]]
    tensors = (each for each in item.changing if holder_of(each) is not each)
    named, seen = [each for _, each in _objects_in(_held_at(*place))], set()
    for at, value in enumerate((*named, *tensors, *item.holders)):
        if is_holder(holder := holder_of(value)):
            is_new = (bounds := bounds_of(holder)) not in seen or at < len(named)
            if is_new and (loan := finder.loan(place, value)):
                seen.add(bounds)
                yield _Lender(loan, value, *bounds)


def _objects_in(start: Any, seen: set[int] | None = None) -> Iterator[tuple[Steps, Any]]:
    pending: list[tuple[Steps, Any]] = [((), start)]
    seen = set() if seen is None else seen
    for steps, value in pending:
        if id(value) in seen or _is_drumlines(type(value)):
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
