"""A module's changed variables, in the form in which they travel."""

import pickle
from collections.abc import Iterable
from typing import Any, NamedTuple, NoReturn

from drumline.errors import PicklingError
from drumline.runtime.imports.variables import ABSENT, Change, Path, is_plain

MOST_BYTES = 64 * 2**20  # For each module.


class Edit(NamedTuple):
    path: Path
    pickled: bytes | None  # None if it was deleted.
    is_refill: bool


Edits = dict[str, tuple[Edit, ...]]  # By module.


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


for _name in "bool call contains enter eq float format getitem index int iter len lt gt str".split():  # noqa: SIM905
    setattr(Unsent, f"__{_name}__", Unsent._refuse)
for _name in "add", "sub", "mul", "truediv":
    setattr(Unsent, f"__{_name}__", Unsent._refuse)
    setattr(Unsent, f"__r{_name}__", Unsent._refuse)


def edits_of(module: str, changes: Iterable[Change]) -> tuple[Edit, ...]:
    """Private names mostly hold what a module has set up for its own process: flags, caches and handles.

    They depend on each other, so they travel only if all are plain data, and a flag never does.
    """
    public: list[Change] = []
    private: list[Change] = []
    for change in changes:
        (private if change.path[0].startswith("_") else public).append(change)
    if all(change.value is ABSENT or is_plain(change.value) for change in private):
        public += (change for change in private if len(change.path) > 1 or type(change.value) is not bool)
    edits, room = [], MOST_BYTES
    for change in public:
        if edit := _edit(module, change, room):
            edits.append(edit)
            room -= len(edit.pickled or b"")
    return tuple(edits)


def value_of(module: str, edit: Edit) -> Any:
    if edit.pickled is None:
        return ABSENT
    try:
        return pickle.loads(edit.pickled)
    except Exception as error:
        return Unsent(f"{_describe(module, edit.path)} cannot be unpickled on this worker: {error!r}")


def _edit(module: str, change: Change, room: int) -> Edit | None:
    from drumline.runtime.serialization import dumps  # Importing `drumline` must stay quick.

    if change.value is ABSENT:
        return Edit(change.path, None, False)
    try:
        pickled = dumps(change.value, _describe(module, change.path), most_bytes=room)
    except PicklingError as error:
        if change.is_refill or change.before is None or change.before is ABSENT:
            return None  # A connection, a lock or the like, of which each process makes its own.
        pickled = pickle.dumps(Unsent(str(error)))
    return Edit(change.path, pickled, change.is_refill)


def _describe(module: str, path: Path) -> str:
    return f"the program's value of {module}.{path[0]}"
