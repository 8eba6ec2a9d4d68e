"""The program's values that a step uses. Each step has its own copy of them."""

import contextlib
import hashlib
import random
from collections.abc import Callable, Iterator
from functools import partial
from types import FunctionType
from typing import Any

import cloudpickle

from drumline.runtime.code.code_names import READS_GLOBAL, names_used
from drumline.runtime.variables.recording import record
from drumline.steps.definitions import globals_of

_CHANGEABLE = list, dict, set, bytearray, random.Random, int, float, str, type(None)


def values_named_by(fn: Callable[..., Any]) -> dict[str, object]:
    """The globals and the closure of one function."""
    if not isinstance(fn, FunctionType):
        return {}
    names = sorted(fn.__globals__.keys() & names_used(fn.__code__, READS_GLOBAL))
    values = {name: fn.__globals__[name] for name in names}
    for name, cell in zip(fn.__code__.co_freevars, fn.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is not yet set.
            values[name] = cell.cell_contents
    return values


def values_reached_by(fn: Callable[..., Any]) -> dict[tuple[object, str], object]:
    """By function and name: those that it names, and those of the script's functions among them."""
    values: dict[tuple[object, str], object] = {}
    functions = [fn]
    for each in functions:
        for name, value in values_named_by(each).items():
            values[each, name] = value
            if type(value) is FunctionType and globals_of(value) and value not in functions:
                functions.append(value)
    return values


@contextlib.contextmanager
def telling_changes(fn: Callable[..., Any], tell: Callable[[list[str]], object]) -> Iterator[None]:
    """Names the values that the block changes. This only speaks, and no result rests on it."""
    before = _digests(fn)
    yield
    if changed := [name for name, digest in _digests(fn).items() if before.get(name, digest) != digest]:
        tell(changed)


def _digests(fn: Callable[..., Any]) -> dict[str, bytes]:
    while isinstance(fn, partial):
        fn = fn.func
    values = values_named_by(fn) | globals_of(fn)
    for module, imported in record.modules.copy().items():
        values |= {f"{module}.{name}": value for name, value in vars(imported.module).items()}
    digests = {}
    for name, value in values.items():
        if not name.endswith("__") and (
            isinstance(value, _CHANGEABLE) or type(value).__module__.partition(".")[0] == "numpy"
        ):
            with contextlib.suppress(Exception):  # It holds what no step could have been given.
                digests[name] = hashlib.sha1(cloudpickle.dumps(value)).digest()
    return digests
