"""Functions and classes that travel by value, as the script's do, with the globals that they use."""

import contextlib
import functools
import importlib
import io
import pickle
import sys
from collections.abc import Callable, Mapping
from types import FunctionType
from typing import Any, NamedTuple

from drumline.errors import PicklingError
from drumline.runtime.context import in_worker
from drumline.runtime.serialization import dumps, noting_refs, unpicklable
from drumline.runtime.variables.blanks import Blanks, blanks_in
from drumline.runtime.variables.capturing import Place, capturer
from drumline.runtime.variables.following import follower
from drumline.runtime.variables.lent_memory import LentMemory, Loans
from drumline.runtime.variables.pickling import MOST_BYTES, NotingPickler, Pickle
from drumline.runtime.variables.places import PER_PROCESS, per_process_names
from drumline.runtime.variables.set_ups import with_set_ups
from drumline.runtime.variables.watch import Look, Watched

_first_pickles: dict[tuple[str, str], bytes] = {}  # Of the script's `__per_process__` variables.
_own_values: dict[tuple[str, str], Any] = {}  # Those that this worker has made of them.


class _FunctionPickler(NotingPickler):
    """A global that is a module's object, as after `from settings import CONFIG`, stays that object."""

    def __init__(self, most_bytes: int = MOST_BYTES, is_sent: bool = True) -> None:
        super().__init__(most_bytes)
        self._is_sent = is_sent
        self.shared: dict[int, Place] = {}
        self._lent = LentMemory(_modules_value, self.marks)

    def reducer_override(self, obj: Any) -> Any:
        if lent := self._lent.reduced(obj):
            return lent
        reduced = super().reducer_override(obj)
        if type(obj) is FunctionType and reduced is not NotImplemented:
            used, module = reduced[2][1]["__globals__"], str(obj.__globals__.get("__name__"))
            own = per_process_names(obj.__globals__, module)
            for name, value in used.items():
                if name in own and module == "__main__":
                    used[name] = _Call(_own_value, ((module, name), _first_pickle((module, name), value)))
                elif place := capturer.roots.get(id(value)):
                    self.shared[id(value)], used[name] = place, _Call(_modules_value, place)
                elif loan := self._lent.loan_of(value):
                    used[name] = loan
            used |= {PER_PROCESS: own} if own else {}
            if self._is_sent:
                return *reduced[:-1], with_set_ups(obj, reduced[-1])
        return reduced


class _BorrowingPickler(_FunctionPickler):
    """It is shown every object, which takes longer. No other hook sees a list or a dict."""

    loans: Mapping[int, object]

    def persistent_id(self, obj: Any) -> object:
        return self.loans.get(id(obj))


class _BorrowingUnpickler(pickle.Unpickler):
    def persistent_load(self, borrowed: Any) -> Any:
        return borrowed


def _load_borrowing(data: bytes) -> Any:
    return _BorrowingUnpickler(io.BytesIO(data)).load()


def _pickled(code: object, most_bytes: int, is_sent: bool) -> tuple[Pickle, dict[int, Place]]:
    """It takes a second pass if a module's object lies deeper than in a global, as in a closure."""
    pickler = _FunctionPickler(most_bytes, is_sent)
    made = pickler.pickled(code)
    if not is_sent:
        return made, pickler.shared
    mark = Loans(_modules_value, made.objects)
    if loans := mark():
        pickler = _BorrowingPickler(most_bytes)
        pickler.loans = loans
        made = pickler.pickled(code)
        made = made._replace(data=made.data and pickle.dumps(_Call(_load_borrowing, (made.data,)), 5))
    return made._replace(marks=[*made.marks, mark]), pickler.shared


class _Call(NamedTuple):
    function: Callable[..., Any]
    arguments: tuple[Any, ...]

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.arguments


def _first_pickle(name: tuple[str, str], value: Any) -> bytes:
    """A worker does not run the script, so it begins with the value at the first call, or else with None."""
    if name not in _first_pickles:
        _first_pickles[name] = pickle.dumps(None)
        with contextlib.suppress(PicklingError):
            _first_pickles[name] = dumps(value, name[1])
    return _first_pickles[name]


def _own_value(name: tuple[str, str], first: bytes) -> Any:
    if name not in _own_values:
        _first_pickles[name], _own_values[name] = first, pickle.loads(first)
    return _own_values[name]


def _modules_value(module: str, path: tuple[str, ...]) -> Any:
    return (
        follower.value_of(module, path) if in_worker() else getattr(importlib.import_module(module), path[0])
    )


class WatchedCode(Watched):
    """Make it after a look at the modules, whose objects it refers to."""

    def __init__(self, code: Callable[..., Any], what: str, is_sent: bool = True) -> None:
        self.refs: list[Any] = []
        self._shared: dict[int, Place] = {}
        make = functools.partial(_pickle_code, code, what, self.refs, self._shared, is_sent)
        super().__init__(f"a value that {what} uses", code, make)

    def blanks(self) -> Blanks:
        """Among the globals that travel with it."""
        return Blanks(blank for each in self.globals for blank in blanks_in(each.namespace, each.names))

    def has_changed(self, look: Look) -> bool:
        if self._shared and any(capturer.roots.get(key) != place for key, place in self._shared.items()):
            return True
        return super().has_changed(look)


def _pickle_code(
    code: Callable[..., Any], what: str, refs: list[Any], shared: dict[int, Place], is_sent: bool
) -> Pickle:
    try:
        with noting_refs() as found:
            made, places = _pickled(code, MOST_BYTES, is_sent)
    except Exception as error:
        raise unpicklable(code, f"{what}, or something that it refers to,", error) from None
    refs[:] = found
    shared |= places
    return made


def dumps_function(function: object, what: str) -> bytes:
    """For workers that are given a copy of the variables as they are now."""
    capturer.look(Look.QUICK)
    try:
        return _pickled(function, sys.maxsize, is_sent=True)[0].data or b""
    except Exception as error:
        raise unpicklable(function, what, error) from None
