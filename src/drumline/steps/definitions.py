"""The script's classes and functions, which `pickle` looks up by name in a step's own `__main__`."""

import contextlib
import inspect
import sys
from collections.abc import Callable, Mapping
from functools import partial
from types import FunctionType
from typing import Any

from drumline.errors import PicklingError
from drumline.runtime.code import stored
from drumline.runtime.code.serialization import dumps, keeping_classes

LARGEST_FUNCTION_BYTES = 1 << 20  # With the values that it uses. Every step would pay for more.

Definitions = Mapping[str, bytes | None]  # None if only the steps that use it have it.


def of_script() -> Definitions:
    found = vars(sys.modules["__main__"]).copy().items()
    return {name: _stored(each) for name, each in found if _is_defined_as(name, each)}


def _is_defined_as(name: str, value: Any) -> bool:
    is_code = issubclass(type(value), type | FunctionType)
    return is_code and (value.__module__, value.__qualname__) == ("__main__", name)


def _stored(code: object) -> bytes | None:
    with contextlib.suppress(PicklingError):
        dumps(code, "", most_bytes=stored.MOST_BYTES if isinstance(code, type) else LARGEST_FUNCTION_BYTES)
        return stored.store_value(code, "")
    return None


def offer(definitions: Definitions, step: Callable[..., Any] | None = None) -> None:
    """Each is loaded when it is asked for, so that a step imports only what it needs."""
    main, used = sys.modules["__main__"], globals_of(step) if step else {}

    def look_up(name: str) -> object:
        if name in definitions and name in used:
            return used[name]
        if not (data := definitions.get(name)):
            raise AttributeError(f"a step has only the part of the script that it uses, and not {name!r}")
        with keeping_classes():
            return vars(main).setdefault(name, stored.load_value(data))

    vars(main)["__getattr__"] = look_up


def globals_of(fn: Callable[..., Any]) -> dict[str, Any]:
    """If it is the script's. In a step they have only what its code uses."""
    while isinstance(fn, partial):
        fn = fn.func
    namespace = getattr(inspect.unwrap(fn), "__globals__", {})
    return namespace if namespace.get("__name__") == "__main__" else {}
