"""Exact pickles of objects that the loop made, where their own would lose something or fail."""

import functools
import gc
import inspect
import operator
import sys
import threading
import weakref
from collections import OrderedDict, deque
from collections.abc import Callable, Generator, Mapping
from types import CellType, FunctionType, GeneratorType
from typing import Any

import numpy as np

from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried.exempt import is_exempt
from drumline.training.member.carried.kinds import (
    CONTAINERS,
    WEAK,
    Globals,
    contents,
    extras,
    kind_of,
    native_base,
    put_back,
    referent_of,
)

_HOOKS = ("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__")
_FUNCTION_FIELDS = ("__name__", "__qualname__", "__module__", "__defaults__", "__kwdefaults__", "__dict__")
_LOCKS = (type(threading.Lock()), type(threading.RLock()))
_VIEWS = {
    type(getattr(cls(), name)()): getattr(cls, name)
    for cls in (dict, OrderedDict)
    for name in ("keys", "values", "items")
}


def reduce(obj: Any) -> tuple[Any, ...] | None:
    """None if the object's own pickle is the one to use."""
    cls: Any = type(obj)
    if cls in WEAK:  # A scheduler holds its optimiser by one.
        return _weak, (referent_of(obj), cls is not weakref.ref)
    if cls in _LOCKS:  # It is held only within a step.
        return _lock, (_LOCKS.index(cls),)
    if cls is threading.Condition:
        return cls, (obj._lock,)
    if cls is np.void and obj.base is not None:  # A record lies in its array's memory.
        return operator.getitem, (np.asarray(obj), ())
    if cls is CellType:
        return _cell, (), ("attributes", contents(obj, "attributes"), {}), None, None, _fill
    if cls in _VIEWS:
        return _VIEWS[cls], tuple(gc.get_referents(obj))
    if cls is GeneratorType:
        return (_finished, ()) if inspect.getgeneratorstate(obj) == inspect.GEN_CLOSED else None
    if not _may_lose_state(cls) or (kind := kind_of(obj)) not in CONTAINERS:
        return None
    held = contents(obj, kind)
    if kind == "attributes" and any(map(is_exempt, held.values())):  # Its hooks are there to reopen them.
        return None
    limit = obj.maxlen if isinstance(obj, deque) else None
    return _blank, (cls, limit), (kind, held, extras(obj)), None, None, _fill


def reduce_function(function: FunctionType, known: Mapping[int, Globals]) -> tuple[Any, ...] | None:
    """Keeps its cells and globals shared, where `cloudpickle` copies them. `known` is by namespace."""
    namespace, module = function.__globals__, sys.modules.get(function.__globals__.get("__name__", ""))
    home = module if module and vars(module) is namespace else known.get(id(namespace))
    named: Any = sys.modules.get(function.__module__)
    for name in function.__qualname__.split("."):
        named = getattr(named, name, None)
    if home is None or named is function:
        return None
    fields = {name: getattr(function, name) for name in _FUNCTION_FIELDS}
    return _function, (function.__code__, home, function.__closure__), fields, None, None, _set_fields


@functools.cache
def _may_lose_state(cls: Any) -> bool:
    native = native_base(cls)
    if native is not object:  # A subclass of a container is rebuilt through its own methods.
        return issubclass(native, dict | list | deque | set) and cls not in (native, OrderedDict)
    hooks = (getattr(cls, name, None) for name in _HOOKS)
    torch = sys.modules.get("torch")
    is_optimiser = bool(torch and issubclass(cls, torch.optim.Optimizer))
    return is_optimiser or any(type(hook) is FunctionType and is_users(hook.__module__) for hook in hooks)


def _blank(cls: Any, limit: int | None) -> Any:
    obj = native_base(cls).__new__(cls)
    if limit is not None:
        deque.__init__(obj, (), limit)
    return obj


def _fill(obj: Any, state: tuple[Any, ...]) -> None:
    kind, held, attributes = state
    put_back(obj, kind, held, natively=True)
    if attributes:
        put_back(obj, "attributes", attributes)


def _weak(referent: Any, is_proxy: bool) -> Any:
    return (weakref.proxy if is_proxy else weakref.ref)(set() if referent is None else referent)


def _lock(is_reentrant: int) -> Any:
    return threading.RLock() if is_reentrant else threading.Lock()


def _cell() -> CellType:
    return CellType()


def _function(code: Any, home: Any, cells: Any) -> FunctionType:
    return FunctionType(code, home.namespace if type(home) is Globals else vars(home), closure=cells)


def _set_fields(function: FunctionType, fields: dict[str, Any]) -> None:
    for name, value in fields.items():
        setattr(function, name, value)


def _finished() -> Generator[None, None, None]:
    (generator := (None for _ in ())).close()
    return generator


# Checkpoints refer to these by their keys, so the code is free to move.
FUNCTIONS: dict[str, Callable[..., Any]] = {
    "blank": _blank,
    "fill": _fill,
    "finished": _finished,
    "weak": _weak,
    "lock": _lock,
    "cell": _cell,
    "function": _function,
    "set fields": _set_fields,
}
