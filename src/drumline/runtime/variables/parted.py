"""Values that are one in the caller and two on a worker may be read there, but a write is refused."""

import contextlib
import sys
from collections.abc import Collection, Iterator
from types import NoneType
from typing import Any, NamedTuple

from drumline.errors import PicklingError
from drumline.runtime.variables import frames
from drumline.runtime.variables.capturing import Place, capturer
from drumline.runtime.variables.following import follower
from drumline.runtime.variables.lent_memory import modules_value
from drumline.runtime.variables.own import Unsent
from drumline.runtime.variables.pickling import Variable, digest_of, pickle_of
from drumline.runtime.variables.views import (
    as_array,
    bounds_of,
    holder_of,
    inside_pandas,
    is_holder,
    is_storage,
    sharing,
)


class Parted(NamedTuple):
    """Objects of a function, and variables of modules, that share memory or an object in the caller."""

    objects: list[Any]
    places: dict[Place, set[str]]  # With the digests of the arrays there that do. For an object, with none.


class Guard:
    def __init__(self, parted: Parted) -> None:
        self.parted, self._first = parted, list(map(_digest, parted.objects))
        self._whole = {at: _digest(_value_at(at)) for at, arrays in parted.places.items() if not arrays}

    def check(self) -> None:
        objects, places = self.parted
        values = {place: value for place in places if (value := _value_at(place)) is not None}
        if len(objects) + sum(len(places[each]) or 1 for each in values) < 2:
            return
        if list(map(_digest, objects)) == self._first and all(map(self._is_as_sent, values, values.values())):
            return
        if not objects and any(_runs(_members_in(None, _objects_in(list(values.values()))))):
            return  # This worker's own import has made them so.
        names = [".".join((module, *path)) for module, path in values]
        names += sorted({f"the script's {type(each).__name__}" for each in objects})
        raise PicklingError(
            f"a worker has changed one of the values that share memory in the program ({', '.join(names)}), "
            "but has separate copies of them. Take the view or the part in your function, or use a copy"
        )

    def _is_as_sent(self, place: Place, value: Any) -> bool:
        if place in self._whole:
            return _digest(value) == self._whole[place]
        return self.parted.places[place] <= set(map(_print, _members_in(None, _objects_in(value))))


guards: list[Guard] = []  # Of the functions that the present call has been given.


def guarded(code: Any, parted: list[Parted]) -> Any:
    guards.extend(map(Guard, parted))
    return code


def passed_on(objects: list[Any]) -> Iterator[Parted]:
    """For a call that a worker makes, whose own copies no longer show that they shared anything."""
    ids = set(map(id, objects)) if guards else set()
    return (each.parted for each in guards if ids.issuperset(map(id, each.parted.objects)))


def refuse_parted_writes() -> None:
    for guard in guards:
        guard.check()


class _Member(NamedTuple):
    place: Place | None  # None for the function's own.
    value: Any
    array: Any  # Over its memory.
    is_frame: bool


class PartedMemory:
    """A mark of the memory that a function's pickle parts. `lent` has the bounds of what it has borrowed."""

    def __init__(self, objects: list[Any], lent: Collection[tuple[int, int]]) -> None:
        self._own = [
            each for each in _members_in(None, objects) if each.is_frame or bounds_of(each.array) not in lent
        ]
        self._roots: object = None  # They are new whenever a variable has other objects.
        self._runs: list[list[_Member]] = []

    def __call__(self) -> object:
        if self._roots is not (roots := capturer.roots):
            members = _modules_members()
            self._roots, self._runs = roots, list(filter(_is_parted, _runs(members + self._own)))
        return [[each.place and (each.place, _print(each)) for each in run] for run in self._runs]

    def parted(self) -> Iterator[Parted]:
        self()
        for run in self._runs:
            places: dict[Place, set[str]] = {}
            for each in run:
                if each.place:
                    places.setdefault(each.place, set()).add(_print(each))
            yield Parted([each.value for each in run if not each.place], places)


_with_memory: tuple[object, list[Place]] = None, []  # For the capturer's roots of that time.


def _modules_members() -> list[_Member]:
    """Few variables have memory to share, so a new function need not search them all again."""
    global _with_memory
    (known, places), roots, modules = _with_memory, capturer.roots, capturer.modules.copy()
    if known is not roots:
        places = [(name, path) for name, module in modules.items() for path in module.items]
    members = [
        each
        for name, path in places
        if name in modules and (item := modules[name].items.get(path))
        for each in _members_in((name, path), item.changing)
    ]
    _with_memory = roots, list(dict.fromkeys(each.place for each in members if each.place))
    return members


def _is_parted(run: list[_Member]) -> bool:
    if not any(each.array.flags.writeable and (not each.is_frame or _pandas_shares()) for each in run):
        return False
    if any(each.is_frame or not is_holder(each.array) for each in run):
        return True
    places = {each.place for each in run}
    return len(places) > 1 and not all(at and capturer.modules[at[0]].items[at[1]].travels for at in places)


def _pandas_shares() -> bool:
    """From version 3 on, it copies shared memory before a write."""
    pandas = sys.modules["pandas"]
    is_old = int(pandas.__version__.partition(".")[0]) < 3
    return is_old and getattr(pandas.options.mode, "copy_on_write", False) is not True


def _runs(members: list[_Member]) -> Iterator[list[_Member]]:
    by_id = {id(each.array): each for each in members}
    return ([by_id[id(each)] for each in run] for run in sharing(each.array for each in members))


def _members_in(place: Place | None, objects: list[Any]) -> list[_Member]:
    array: Any = getattr(sys.modules.get("numpy"), "ndarray", ())
    kinds = {kind for kind in set(map(type, objects)) if _may_have_memory(kind, array)}
    if not kinds:
        return []
    members, inside = list[_Member](), inside_pandas(objects)
    for each in (each for each in objects if type(each) in kinds):
        if frames.is_frame(each):
            members += (_Member(place, each, chunk, True) for chunk in frames.arrays_of(each))
        elif (isinstance(each, array) and each.size) or is_holder(holder_of(each)):
            members.append(_Member(place, each, as_array(holder_of(each))[...], id(each) in inside))
    return members


def _may_have_memory(kind: type, array: Any) -> bool:
    is_librarys = str(kind.__module__).startswith(("torch", "polars")) and not is_storage(kind)
    return is_librarys or issubclass(kind, array)


def _value_at(place: Place) -> Any:
    """None if this worker lacks it, or no code here has come near it."""
    if place[0] in sys.modules or follower.has_lent(place[0]):
        with contextlib.suppress(AttributeError):
            return None if type(value := modules_value(*place)) in (Unsent, NoneType) else value
    return None


def _objects_in(value: Any) -> list[Any]:
    return pickle_of([Variable("", ("",), value)], {}).objects


def _print(member: _Member) -> str:
    return f"{member.is_frame} {_digest(member.array)}"


def _digest(value: Any) -> str:
    if is_holder(holder := holder_of(value)) and not (array := as_array(holder)).dtype.hasobject:
        return digest_of(array.tobytes())
    is_array = type(value).__module__ == "numpy" and hasattr(value, "tolist")
    return (
        digest_of(ascii(value.tolist()).encode())
        if is_array
        else pickle_of([Variable("", ("",), value)], {}).digest
    )
