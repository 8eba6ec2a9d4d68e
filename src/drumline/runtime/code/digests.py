"""Digests of the script's variables, one by one, by which a change can be named."""

import contextlib
from collections.abc import Iterable
from types import FunctionType
from typing import Any

import xxhash

from drumline.runtime.code import namespace
from drumline.runtime.code.code_names import READS_GLOBAL, names_used
from drumline.runtime.code.serialization import CodePickler, noting_code, noting_refs

Digests = dict[str, str]  # By a variable's name, or a class's and its attribute's.


class _Digester(CodePickler):
    def __init__(self, is_fast: bool) -> None:
        self.hash = xxhash.xxh3_128()
        super().__init__(self, protocol=4)  # The next tells a read-only array from its original.
        self.fast = is_fast  # Without a memo it does not matter which texts are one object.

    def write(self, data: bytes) -> None:
        self.hash.update(data)

    def reducer_override(self, obj: Any) -> Any:
        """The script's definitions count by name, since what they use has digests of its own."""
        is_code = type(obj) is FunctionType or issubclass(type(obj), type)
        if is_code and obj.__module__ == "__main__":
            if type(obj) is not FunctionType:
                return str, (obj.__qualname__,)
            cells = [each.cell_contents for each in obj.__closure__ or ()]
            return tuple, ([obj.__qualname__, obj.__code__.co_code, obj.__defaults__, cells],)
        return super().reducer_override(obj)


def digest(value: object) -> str:
    """Empty for what cannot be pickled."""
    if isinstance(value, set | frozenset):  # Its order follows the process's hash seed.
        value = sorted(map(digest, value))
    with noting_refs(), noting_code():
        for is_fast in True, False:  # A cycle needs the memo.
            with contextlib.suppress(Exception):
                (digester := _Digester(is_fast)).dump(value)
                return digester.hash.hexdigest()
    return ""


def globals_of(code: Iterable[Any]) -> dict[str, Any]:
    """Those that the script's functions among the code read, but for each process's own."""
    return {
        name: each.__globals__[name]
        for each in code
        if type(each) is FunctionType and namespace.is_scripts(each)
        for name in names_used(each.__code__, READS_GLOBAL)
        if name in each.__globals__ and name not in each.__globals__.get("__per_process__", ())
    }


def attributes_of(code: Iterable[Any]) -> dict[str, Any]:
    """Those of the script's classes among the code, but for what Python and libraries keep there."""
    return {
        f"{each.__qualname__}.{name}": value
        for each in code
        if issubclass(type(each), type) and each.__module__ == "__main__"
        for name, value in vars(each).items()
        if not (name[0] == name[-1] == "_" or name == "_abc_impl")
    }


def digests_of(values: dict[str, Any]) -> Digests:
    return {name: digest(value) for name, value in values.items()}


def changed_since(then: Digests, now: Digests) -> list[str]:
    return [name for name, each in then.items() if now.get(name, each) != each]
