"""Digests of the script's variables, one by one, by which a change can be named."""

import contextlib
from collections.abc import Collection, Iterable, Mapping
from types import CodeType, FunctionType
from typing import Any

import xxhash

from drumline.runtime.code import namespace
from drumline.runtime.code.code_names import READS_GLOBAL, names_used
from drumline.runtime.code.ownership import is_users
from drumline.runtime.code.serialization import CodePickler, is_plain, noting_code, noting_refs

Key = tuple[str, str]  # A variable's name twice, or a class's id and the full name of its attribute.
Digests = dict[Key, str]


class _Digester(CodePickler):
    def __init__(self, is_fast: bool) -> None:
        self.hash = xxhash.xxh3_128()
        super().__init__(self, protocol=4)  # The next tells a read-only array from its original.
        self.fast = is_fast  # Without a memo it does not matter which texts are one object.

    def write(self, data: bytes) -> None:
        self.hash.update(data)

    def persistent_id(self, obj: Any) -> Any:
        """A set's order follows its history, and the process's hash seed."""
        return sorted(map(_member, obj)) if type(obj) is set or type(obj) is frozenset else None

    def reducer_override(self, obj: Any) -> Any:
        """The script's definitions count without their variables, which have digests of their own."""
        is_code = type(obj) is FunctionType or issubclass(type(obj), type)
        if is_code and obj.__module__ == "__main__":
            if type(obj) is not FunctionType:
                return str, (namespace.id_of(obj),)
            cells = [each.cell_contents for each in obj.__closure__ or ()]
            return tuple, (
                [_without_file(obj.__code__), obj.__defaults__, obj.__kwdefaults__, vars(obj), cells],
            )
        return super().reducer_override(obj)


def _member(value: Any, depth: int = 2) -> str:
    """Only its first levels count, since the members of sets may lead to each other."""
    if is_plain([value]):
        return repr(value)
    if not depth:
        return type(value).__name__
    if isinstance(value, tuple):
        return repr([_member(each, depth - 1) for each in value])
    if not hasattr(value, "__dict__") and not hasattr(value, "__slots__"):  # Such as a date.
        return type(value).__name__ if isinstance(value, Collection) else repr(value).partition(" at 0x")[0]
    own = getattr(value, "__dict__", {}).items()
    return repr((type(value).__name__, sorted((name, _member(each, depth - 1)) for name, each in own)))


def _without_file(code: CodeType) -> CodeType:
    """As cloudpickle's own pickles have it."""
    constants = (_without_file(each) if type(each) is CodeType else each for each in code.co_consts)
    return code.replace(co_filename="", co_consts=tuple(constants))


def digest(value: object) -> str:
    """Empty for what cannot be pickled."""
    with noting_refs(), noting_code():
        for is_fast in True, False:  # A cycle needs the memo.
            with contextlib.suppress(Exception):
                (digester := _Digester(is_fast)).dump(value)
                return digester.hash.hexdigest()
    return ""


def globals_of(code: Iterable[Any]) -> dict[Key, Any]:
    """Those that the script's functions among the code read, but for each process's own."""
    return {
        (name, name): each.__globals__.get(name, NotImplemented)
        for each in code
        if type(each) is FunctionType and namespace.is_scripts(each)
        for name in names_used(each.__code__, READS_GLOBAL)
        if name not in each.__globals__.get("__per_process__", ())
    }


def attributes_of(code: Iterable[Any]) -> dict[Key, Any]:
    """Those of the script's classes among the code, but for what Python and libraries keep there."""
    found: dict[Key, Any] = {}
    for cls in (each for each in code if issubclass(type(each), type) and each.__module__ == "__main__"):
        members = {name: _own(vars(each)) for name, each in namespace.members_of(cls).items()}
        methods = {name: _unwrapped(each) for name, each in vars(cls).items() if type(each) is FunctionType}
        own = _own(vars(cls)) | methods | members | {"": None}  # That one tells that the class is among them.
        listed = vars(cls).get("__per_process__", ())
        found |= {namespace.key_of(cls, name): each for name, each in own.items() if name not in listed}
    return found


def _unwrapped(method: FunctionType) -> FunctionType:
    """A library's wrapper is no state. PyTorch puts one around an optimizer's `step` at its first use."""
    while type(inner := vars(method).get("__wrapped__")) is FunctionType:
        if is_users(method.__globals__.get("__name__")):
            break
        method = inner
    return method


def _own(attributes: Mapping[str, Any]) -> dict[str, Any]:
    named = attributes.items()
    return {name: each for name, each in named if not (name[0] == name[-1] == "_" or name == "_abc_impl")}


def digests_of(values: dict[Key, Any]) -> Digests:
    return {key: digest(value) for key, value in values.items()}


def of_variables(code: list[Any]) -> Digests:
    return digests_of(globals_of(code) | attributes_of(code))


def changed_since(then: Digests, now: Digests) -> list[Key]:
    """Among the variables and the classes that both have."""
    shared = {owner for owner, _ in then} & {owner for owner, _ in now}
    return [key for key in then | now if key[0] in shared and then.get(key) != now.get(key)]
