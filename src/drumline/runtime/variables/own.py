"""The parts of a variable that stay in their process, and what a worker has in their place."""

import contextlib
import enum
import io
import mmap
import sys
import threading
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn

from drumline.errors import PicklingError
from drumline.runtime.ownership import is_users
from drumline.runtime.variables.places import ABSENT, attributes_of

if TYPE_CHECKING:
    from drumline.runtime.variables.originals import Originals

SCALARS = frozenset({type(None), bool, int, float, complex, str, bytes})
_LOCKS = {type(make()): make for make in (threading.Lock, threading.RLock, threading.local)}
_SYSTEM = "_thread threading _queue socket ssl _ssl select sqlite3 _asyncio multiprocessing _multiprocessing"
_GENERATORS = "Random", "SystemRandom", "RandomState", "Generator"
_unopened: set[str] = set()  # Variables that have None on this worker, and a connection in its caller.
lacking: set[tuple[str, str]] = set()  # Modules' variables of which some part has not reached this worker.
# By a connection's variable: the environment variables that its opener reads, and that differ here.
other_environment: dict[tuple[str, tuple[str, ...]], list[str]] = {}


class Why(enum.Enum):
    LISTED = enum.auto()  # In `__per_process__`.
    GENERATOR = enum.auto()
    LOCK = enum.auto()
    CONNECTION = enum.auto()
    OTHER = enum.auto()


class Hole(NamedTuple):
    """Stands in a pickle for an object that stays behind."""

    module: str
    path: tuple[str, ...]
    steps: tuple[Any, ...]  # From the variable's value to the object.
    why: Why
    kind: str  # Its type's name.
    is_replaced: bool  # It is not the object that the import put there.
    problem: str
    is_reopened: bool = True  # The user's code opens a connection there if it finds None.
    others: tuple["Hole", ...] = ()  # For the other places that hold the same connection.
    may_differ: bool = False  # The connection that such code opens, from the caller's.

    def filled(self, variable: Any, originals: "Originals") -> Any:
        """From the value that the variable has on this worker. `ABSENT` says to keep that value whole.

        A worker that has None in place of a connection, or of its holder, opens its own when it needs one.
        """
        own, name = variable, ".".join((self.module, *self.path))
        for step in self.steps:
            own = (parts_of(own) or {}).get(step, ABSENT)
        if type(own).__qualname__ == self.kind and (self.why is Why.LOCK or not self.is_replaced):
            return own
        if self.why is Why.LOCK:
            return next(make for kind, make in _LOCKS.items() if kind.__qualname__ == self.kind)()
        if self.why is Why.LISTED and own is not ABSENT:
            return own
        lacking.add((self.module, self.path[0]))
        spot, is_open = (self.path, self.steps), type(own).__qualname__ == self.kind
        if self.why is Why.CONNECTION and is_open and not originals.has(spot, own):
            return own  # It was opened for the same connection of the caller's.
        if self.why is Why.CONNECTION and (own is None or variable is None):
            originals.vacant.add(spot if own is None else (self.path, ()))
            if self.may_differ:
                return Unsent(
                    f"{name} has a connection that the program opens with other arguments than a worker "
                    "would. Keep those in a variable, and open it from that"
                )
            if differing := other_environment.get((self.module, self.path)):
                return Unsent(
                    f"{name} has a connection that is opened from the environment variable {differing[0]}, "
                    "which differs on this node. Keep the address in a variable, and open it from that"
                )
            if not self.is_reopened:
                return unopened(name)
            _unopened.add(name)
            return None if own is None else ABSENT
        return Unsent(f"{name} {self.problem}")


class Unsent:
    """Takes the place of a value that could not travel, so that nothing uses another one unawares."""

    def __init__(self, why: str) -> None:
        self._why = why

    def __reduce__(self) -> tuple[type, tuple[str]]:
        return Unsent, (self._why,)

    def _refuse(self, *_: object, **__: object) -> NoReturn:
        raise PicklingError(
            f"the program's value of {self._why}. Make it in the function that needs it, or list the "
            "variable in its module's __per_process__, so that each process has its own"
        )

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        self._refuse()


_USES = "array bool call contains enter eq float format fspath ge getitem gt index int iter le len lt next"
for _name in *_USES.split(), "setitem", "str":
    setattr(Unsent, f"__{_name}__", Unsent._refuse)
for _name in "add", "sub", "mul", "truediv", "matmul":
    setattr(Unsent, f"__{_name}__", Unsent._refuse)
    setattr(Unsent, f"__r{_name}__", Unsent._refuse)


def unopened(name: str) -> Unsent:
    return Unsent(f"{name} has a connection that this process lacks, and that no code opens if it is missing")


def advice_on_unopened(error: BaseException) -> str:
    if not (_unopened and isinstance(error, AttributeError | TypeError) and "NoneType" in str(error)):
        return ""
    return (
        f"\n{', '.join(sorted(_unopened))} has a connection or a lock in the program, which a worker must "
        "open for itself. If a flag says that it is open, list that flag in its module's __per_process__"
    )


def parts_of(value: Any) -> dict[Any, Any] | None:
    """Of a container or the user's own object. A library's object travels whole or not at all."""
    kind = type(value)
    if issubclass(kind, dict):
        return dict(value)
    if issubclass(kind, list | tuple):
        return dict(enumerate(value))
    if kind is SimpleNamespace or kind.__name__ == "Namespace" or is_users(kind.__module__):
        slots = {}
        for name, member in (each for base in kind.__mro__ for each in vars(base).items()):
            if type(member).__name__ == "member_descriptor" and name != "__dict__":
                with contextlib.suppress(AttributeError):
                    slots[name] = member.__get__(value)
        return None if issubclass(kind, type | threading.local) else slots | attributes_of(value)
    return None


def is_found_again(key: Any) -> bool:
    """Whether another process can take that step into a value. A watched name is a string too."""
    if type(key) is type and key.__module__ != "__main__":
        return getattr(sys.modules.get(key.__module__), key.__qualname__, None) is key
    return isinstance(key, str) or SCALARS.issuperset(map(type, key if type(key) is tuple else [key]))


def is_generator(kind: type) -> bool:
    """Of random numbers. Workers that shared one would all draw the same."""
    return kind.__name__ in _GENERATORS and kind.__module__.partition(".")[0] in ("random", "numpy", "torch")


def is_open_file(value: Any) -> bool:
    """Its pickle would be its whole content."""
    kind = type(value)
    if kind.__module__ == "numpy" and kind.__name__ in ("ndarray", "memmap"):
        while (base := getattr(value, "base", None)) is not None:
            value = base
        return type(value) is mmap.mmap
    return kind is io.TextIOWrapper


def is_connection(value: object) -> bool:
    return type(value).__name__.lower().endswith(("connection", "client"))


def why_it_stays(value: Any, culprit: Any) -> Why:
    """`culprit` is the part at which its pickling failed."""
    if type(value) in _LOCKS:
        return Why.LOCK
    kinds = type(culprit).__mro__
    if (
        is_open_file(culprit)
        or issubclass(kinds[0], io.IOBase | mmap.mmap)
        or any(each.__module__.partition(".")[0] in _SYSTEM.split() for each in kinds)
        or any(map(is_connection, (value, culprit)))
    ):
        return Why.CONNECTION
    return Why.OTHER
