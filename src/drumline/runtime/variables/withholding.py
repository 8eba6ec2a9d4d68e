"""Makes each use of an undeclared variable raise on a worker, with the line that declares it.

A stand-in alone would pass `is None`. So a module's variable is removed, a class's raises when it is
looked up, and a function that holds one raises when it is called. The user's code may catch that, so
the call then fails at its end.
"""

import builtins
import contextlib
import dis
import functools
import mmap
import sys
from collections.abc import Iterator, Mapping
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple, NoReturn

from drumline.errors import PicklingError
from drumline.runtime.code.ownership import is_users
from drumline.runtime.variables.declarations import advice
from drumline.runtime.variables.own import Unsent
from drumline.runtime.variables.places import ABSENT, Path, put
from drumline.runtime.variables.recording import OwnModule

_READS = "LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS", "DELETE_GLOBAL"
_REFUSAL_BYTES = 4096


@functools.cache
def _refusal() -> mmap.mmap:
    """The first that the user's code has met in the present call. Forked children share it."""
    return mmap.mmap(-1, _REFUSAL_BYTES)


def refuse(message: str, frame: FrameType | None = None) -> NoReturn:
    """`frame` has made the use. A library's may only be looking at all there is."""
    if not _refusal()[0] and (frame is None or is_users(frame.f_globals.get("__name__"))):
        _refusal()[:] = message.encode()[:_REFUSAL_BYTES].ljust(_REFUSAL_BYTES, b"\0")
    raise PicklingError(message)


def repeat_refusal() -> None:
    if _refusal()[0]:
        raise PicklingError(_refusal()[:].rstrip(b"\0").decode(errors="replace"))


def forget_refusal() -> None:
    _refusal()[0] = 0


class Withheld(Unsent):
    __get__ = Unsent._refuse

    def _raise(self, user: FrameType) -> NoReturn:
        refuse(self._why, user)


class _Trap(str):
    """A key that collides with a removed global's name. Nothing else is told when Python looks for that."""

    name: str
    message: str
    namespace: dict[str, Any]

    @classmethod
    def of(cls, name: str, message: str, namespace: dict[str, Any]) -> "_Trap":
        trap = cls(f"__withheld_{name}__")
        trap.name, trap.message, trap.namespace = name, message, namespace
        return trap

    def __hash__(self) -> int:
        return hash(self.name)

    def __eq__(self, other: object) -> bool:
        frame = sys._getframe(1)
        is_read = (
            frame.f_globals is self.namespace and dis.opname[frame.f_code.co_code[frame.f_lasti]] in _READS
        )
        if is_read and type(other) is str and other == self.name and other not in self.namespace:
            refuse(self.message)
        return other is self

    def __reduce__(self) -> tuple[type, tuple[str]]:
        return str, (str(self),)


class _Swap(NamedTuple):
    holder: Any
    key: str
    own: Any
    stand_in: Any

    def present(self) -> Any:
        return self.holder.__code__ if self.key == "__code__" else vars(self.holder).get(self.key, ABSENT)

    def put(self, value: Any) -> None:
        if self.key == "__code__":
            self.holder.__code__ = value
        else:
            put(self.holder, self.key, value)


messages: dict[str, dict[Path, str]] = {}  # By module, for each place that is withheld.
_swaps: dict[str, list[_Swap]] = {}


class _PartialModule(OwnModule):
    """No default of `getattr`, and no listing of its variables, may hide that one is missing."""

    def __getattr__(self, name: str) -> Any:
        if message := messages.get(self.__name__, {}).get((name,)):
            refuse(message, sys._getframe(1))
        return super().__getattribute__(name)

    def __dir__(self) -> list[str]:
        return list({*super().__dir__(), *_removed(self.__name__)})

    @property
    def __dict__(self) -> dict[str, Any]:  # type: ignore[override]
        namespace: dict[str, Any] = vars(ModuleType)["__dict__"].__get__(self)
        missing = [name for name in _removed(self.__name__) if name not in namespace]
        if missing and is_users(sys._getframe(1).f_globals.get("__name__")):
            refuse(messages[self.__name__][missing[0],])
        return namespace


def _removed(module: str) -> list[str]:
    return [path[0] for path in messages.get(module, ()) if len(path) == 1]


def withhold(module: ModuleType, holders: Mapping[Path, Any]) -> None:
    """`holders` has the module, class or function that holds each of the places."""
    _refusal()  # Before any fork.
    name, namespace = module.__name__, vars(module)
    swaps, texts = _swaps.setdefault(name, []), messages.setdefault(name, {})

    def swap(holder: Any, key: str, stand_in: Any) -> None:
        made = _Swap(holder, key, None, stand_in)
        swaps.append(made._replace(own=made.present()))
        made.put(stand_in)

    for path, holder in holders.items():
        label = ".".join((name, *(each.strip("<>") for each in path)))
        text = texts[path] = (
            f"{label} has changed since its import, and is not declared. {advice(namespace, path[0])}"
        )
        if type(holder) is FunctionType:
            swap(holder, "__code__", _refusing(holder.__code__, text))
        if holder is module and path[0] not in vars(builtins):
            swap(module, path[0], ABSENT)
            swap(module, _Trap.of(path[0], text, namespace), None)
        elif type(holder) is not FunctionType or path[-1] in vars(holder):
            swap(holder, path[-1], Withheld(text))
    if removed := _removed(name):
        if "globals" not in namespace:
            swap(module, "globals", Withheld(texts[removed[0],]))
        if type(module) is OwnModule:
            module.__class__ = _PartialModule


def release(module: str) -> None:
    """Put back this process's own values, except where a call has assigned others."""
    messages.pop(module, None)
    _undo(_swaps.pop(module, []))


@contextlib.contextmanager
def lifted() -> Iterator[None]:
    """For an import, which must go as it did in the program."""
    undone = _undo([each for swaps in _swaps.values() for each in swaps])
    try:
        yield
    finally:
        for each in reversed(undone):
            each.put(each.stand_in)


def _undo(swaps: list[_Swap]) -> list[_Swap]:
    undone = []
    for each in reversed(swaps):
        if each.present() is each.stand_in:
            each.put(each.own)
            undone.append(each)
    return undone


def stand_in(module: str, path: Path) -> Withheld | None:
    """For another name of a withheld value, as after `from settings import CONFIG`."""
    message = messages.get(module, {}).get(path)
    return Withheld(message) if message else None


def _refusing(code: CodeType, message: str) -> CodeType:
    """A function only takes code that has as many cells as its own."""
    cells = ", ".join(code.co_freevars)
    source = (
        f"def outer({cells}):\n"
        "    def refuse(*_arguments, **_keywords):\n"
        f"        __import__({__name__!r}, fromlist=['refuse']).refuse({message!r})\n"
        f"        return [{cells}]\n"
        "    return refuse"
    )
    made: dict[str, Any] = {}
    exec(compile(source, "<undeclared variable>", "exec"), made)
    refusing: CodeType = made["outer"](*code.co_freevars).__code__
    return refusing.replace(co_name=code.co_name, co_firstlineno=code.co_firstlineno)
