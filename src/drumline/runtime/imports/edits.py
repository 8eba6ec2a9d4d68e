"""A module's changed variables, in the form in which they travel."""

import enum
import pickle
import sys
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple, NoReturn

from drumline.errors import PicklingError
from drumline.runtime.imports.optimisers import Stopped, orphans
from drumline.runtime.imports.settings import Kind
from drumline.runtime.imports.variables import ABSENT, Change, Path, is_data, is_generator

MOST_BYTES = 64 * 2**20  # For each module.
MOST_UNREAD_BYTES = 2**18  # Of its variables that no worker's code names. Most are the program's caches.


class Edit(NamedTuple):
    path: Path
    pickled: bytes | None  # None if it was deleted.
    is_refill: bool
    position: int | None = None  # In the list that was pickled, if the value shares an object with others.


Edits = dict[str, tuple[Edit, ...]]  # By module.
_Made = tuple[Edit, Change, dict[int, Any]]  # With the objects that were pickled, by id.


class Unsent:
    """Takes the place of a value that could not travel, so that nothing uses the old one unawares."""

    def __init__(self, why: str) -> None:
        self._why = why

    def __reduce__(self) -> tuple[type, tuple[str]]:
        return Unsent, (self._why,)

    def _refuse(self, *_: object, **__: object) -> NoReturn:
        raise PicklingError(self._why)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        self._refuse()


for _name in "bool call contains enter eq float format getitem index int iter len lt gt setitem str".split():  # noqa: SIM905
    setattr(Unsent, f"__{_name}__", Unsent._refuse)
for _name in "add", "sub", "mul", "truediv":
    setattr(Unsent, f"__{_name}__", Unsent._refuse)
    setattr(Unsent, f"__r{_name}__", Unsent._refuse)


def edits_of(
    module: str, changes: Iterable[tuple[Change, Kind]], imported: Mapping[int, str]
) -> tuple[Edit, ...]:
    """`imported` names the objects that the module's import made, by id. A worker has its own of each."""
    made: list[tuple[Edit, Change, Kind, dict[int, Any]]] = []
    room, is_whole = {False: MOST_BYTES, True: MOST_UNREAD_BYTES}, True
    for change, kind in changes:
        if kind is Kind.STATE or (is_generator(change.value) and is_generator(change.before)):
            continue
        is_contested, edit, met = kind in (Kind.ASSIGNED, Kind.HANDED), None, dict[int, Any]()
        if id(change.value) in imported and not change.is_refill:
            change = change._replace(value=_Variable(module, imported[id(change.value)]))
        if not is_contested or type(change.value) is _Variable or is_data(change.value):
            edit = _edit(module, change, room[kind is Kind.UNREAD], kind is Kind.HANDED, met)
        if edit:
            made.append((edit, change, kind, met))
            room[kind is Kind.UNREAD] -= len(edit.pickled or b"")
        elif kind is Kind.HANDED:  # A flag must not come without its connection. Workers can set up both.
            is_whole = False
    kept = [(edit, change, met) for edit, change, kind, met in made if is_whole or kind != Kind.HANDED]
    return _joined(list(_with_orphans_stopped(module, kept)))


def _with_orphans_stopped(module: str, made: list[_Made]) -> Iterator[_Made]:
    from drumline.runtime.serialization import dumps

    pickled = {key: each for *_, met in made for key, each in met.items()}
    found = orphans((change.value for _, change, _ in made), pickled)
    for edit, change, met in made:
        if optimisers := [each for key, each in met.items() if key in found] if found else []:
            what = _describe(module, edit.path)
            why = f"{what} has an optimiser whose model does not travel with it. Make both in your function"
            change = change._replace(value=Stopped(change.value, optimisers, Unsent(why)))
            edit = edit._replace(pickled=dumps(change.value, what))
        yield edit, change, met


def _joined(made: list[_Made]) -> tuple[Edit, ...]:
    """Values that share an object travel in one pickle, as a model and its optimiser must."""
    from drumline.runtime.serialization import dumps

    counts = Counter(key for *_, met in made for key in met) if sum(bool(met) for *_, met in made) > 1 else {}
    shared = {key for *_, met in made for key in met if counts.get(key, 0) > 1 and _can_change(met[key])}
    edits = [edit for edit, *_ in made]
    if sharing := [at for at, (*_, met) in enumerate(made) if not shared.isdisjoint(met)]:
        pickled = dumps([made[at][1].value for at in sharing], "a module's variables")
        for position, at in enumerate(sharing):
            edits[at] = edits[at]._replace(pickled=pickled, position=position)
    return tuple(edits)


def _can_change(value: Any) -> bool:
    fixed = str, bytes, tuple, type, enum.Enum, FunctionType, BuiltinFunctionType, ModuleType
    return not (issubclass(type(value), fixed) or type(value).__module__ == "numpy.dtypes")


class _Variable:
    def __init__(self, module: str, name: str) -> None:
        self._module, self._name = module, name

    def __reduce__(self) -> tuple[Any, ...]:
        return _variable, (self._module, self._name)


def _variable(module: str, name: str) -> Any:
    return getattr(sys.modules[module], name)


def value_of(module: str, edit: Edit, lists: dict[bytes, list[Any]]) -> Any:
    """`lists` keeps what has been unpickled for the module's other edits."""
    if edit.pickled is None:
        return ABSENT
    try:
        if edit.position is None:
            return pickle.loads(edit.pickled)
        if edit.pickled not in lists:
            lists[edit.pickled] = pickle.loads(edit.pickled)
        return lists[edit.pickled][edit.position]
    except Exception as error:
        return Unsent(f"{_describe(module, edit.path)} cannot be unpickled on this worker: {error!r}")


def _edit(module: str, change: Change, room: int, can_stay: bool, met: dict[int, Any]) -> Edit | None:
    from drumline.runtime.serialization import dumps, noting_refs  # Importing `drumline` must stay quick.

    if change.value is ABSENT:
        return Edit(change.path, None, False)
    if type(change.value) in (type(None), bool, int, float):  # A cache may have many.
        return Edit(change.path, pickle.dumps(change.value), False)
    try:
        with noting_refs() as refs:
            pickled = dumps(change.value, what := _describe(module, change.path), most_bytes=room, met=met)
        if refs:  # Every later call would keep their values and actors alive.
            raise PicklingError(f"{what} has refs or actors in it, which travel only as arguments")
    except PicklingError as error:
        met.clear()
        is_handle = change.is_refill and not isinstance(error.__context__, OverflowError)
        if can_stay or is_handle or change.before is None or change.before is ABSENT:
            return None  # A connection, a lock or the like, of which each process makes its own.
        pickled = pickle.dumps(Unsent(str(error)))
    return Edit(change.path, pickled, change.is_refill)


def _describe(module: str, path: Path) -> str:
    return f"the program's value of {module}.{path[0]}"
