"""How each kind of object is looked into, and how its contents are put back."""

import datetime
import decimal
import enum
import fractions
import functools
import io
import pathlib
import queue
import random
import sys
import types
from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
import polars as pl

from drumline.runtime.ownership import adopt, is_users
from drumline.training.member.carried.bytecode import global_names

Kind = Literal[
    "value",  # Immutable, and saved by value.
    "link",  # Immutable, but leads to other objects: a tuple or a bound method.
    "mapping",
    "sequence",
    "attributes",  # An instance, class, module, function or cell, whose state is its attributes.
    "array",
    "generator",  # Of random numbers.
    "fixed",  # Never looked into: a file, a library's function, an immutable table.
    "whole",  # Any other, which only its own pickle can describe.
]

CONTAINERS = ("mapping", "sequence", "attributes")  # The kinds whose contents can be put back.
PLAIN = frozenset({bool, bytes, complex, float, int, str, type(None), np.float32, np.float64, np.int64})
NUMBERS = frozenset({bool, float, int, np.float64, np.int64, type(None)})  # Noted at each epoch's start.
_VALUES = (
    *(*PLAIN, range, slice, np.generic, np.dtype, enum.Enum, pathlib.PurePath, types.CodeType),
    *(datetime.date, datetime.time, datetime.timedelta, decimal.Decimal, fractions.Fraction),
)
_LINKS = (tuple, frozenset, types.MethodType, types.BuiltinMethodType, functools.partial)
_CODE = (types.ModuleType, type, types.FunctionType)
_DESCRIPTORS = (staticmethod, classmethod, property)
# Each process keeps its own of these in a DistributedDataParallel: the native reducer, flags that describe
# it, and lists that are made again for every exchange.
_OF_ONE_PROCESS = frozenset(
    {"reducer", "logger", "_has_rebuilt_buckets", "_lazy_init_ran", "_static_graph_delay_allreduce_enqueued"}
    | {"modules_buffers", "named_module_buffers"}
)


@dataclass(frozen=True, eq=False)
class Globals:
    """The globals that one piece of code uses."""

    namespace: dict[str, Any]
    code: types.CodeType


def are_plain(values: Iterable[object]) -> bool:
    return PLAIN.issuperset(map(type, values))


def kind_of(obj: Any) -> Kind:
    if isinstance(obj, _CODE):
        module = obj.__name__ if isinstance(obj, types.ModuleType) else obj.__module__
        return "attributes" if is_users(module) and not isinstance(obj, enum.EnumType) else "fixed"
    cls: Any = type(obj)
    kind = _kind_of_instances(cls)
    return "whole" if kind == "array" and not _has_plain_memory(obj) else kind


@functools.cache
def _kind_of_instances(cls: Any) -> Kind:
    torch = sys.modules.get("torch")
    by_base: list[tuple[Any, Kind]] = [
        (_VALUES + ((torch.dtype, torch.device) if torch else ()), "value"),
        (_LINKS + _DESCRIPTORS, "link"),
        (dict, "mapping"),
        ((list, deque, set), "sequence"),
        ((np.ndarray, torch.Tensor) if torch else np.ndarray, "array"),
        ((np.random.Generator, np.random.RandomState), "generator"),
        (torch.Generator if torch else (), "generator"),
        (random.SystemRandom, "fixed"),
        (random.Random, "generator"),
        ((types.SimpleNamespace, types.CellType, Globals, queue.Queue), "attributes"),
        ((io.StringIO, io.BytesIO, pl.DataFrame, pl.Series), "whole"),
        (io.IOBase, "fixed"),
    ]
    for bases, kind in by_base:
        if issubclass(cls, bases):
            return kind
    if str(cls.__module__).partition(".")[0] in ("drumline", "logging", "polars", "pyarrow"):
        return "fixed"
    is_pure_python = cls.__new__ is object.__new__ or isinstance(cls.__new__, types.FunctionType)
    is_open = is_users(cls.__module__) or hasattr(cls, "load_state_dict")
    return "attributes" if is_pure_python and is_open else "whole"


def _has_plain_memory(array: Any) -> bool:
    if isinstance(array, np.ndarray):
        return type(array) in (np.ndarray, np.memmap) and not array.dtype.hasobject
    torch = sys.modules["torch"]
    return not (torch.nn.parameter.is_lazy(array) or array.is_meta or array.is_nested)


def count_as_users(module: str) -> None:
    """The package that runs the training loop is part of the program, even if it is installed."""
    if not is_users(module) and not module.startswith("drumline."):
        adopt(module)
        _kind_of_instances.cache_clear()


def contents(obj: Any, kind: Kind) -> dict[Any, Any]:
    """A shallow copy of what the object holds, by key, index or attribute."""
    if kind == "mapping":
        return dict(obj.items())
    if kind == "sequence" or (kind == "link" and isinstance(obj, tuple | frozenset)):
        return dict(enumerate(obj))
    if kind == "link":
        names = ("__self__", "__func__", "func", "args", "keywords", "fget")
        return {name: getattr(obj, name) for name in names if hasattr(obj, name)}
    return _attributes(obj) if kind == "attributes" else {}


def behind(obj: Any, kind: Kind) -> dict[Any, Any]:
    """What an object's code can reach, apart from its contents."""
    if kind != "attributes":
        return {}
    if isinstance(obj, types.FunctionType):
        cells = dict(zip(obj.__code__.co_freevars, obj.__closure__ or (), strict=True))
        defaults = {"<defaults>": obj.__defaults__, "<keywords>": obj.__kwdefaults__}
        return cells | defaults | {"<globals>": Globals(obj.__globals__, obj.__code__)}
    if isinstance(obj, type):
        methods = {name: each for name, each in vars(obj).items() if isinstance(each, types.FunctionType)}
        return methods | {"<bases>": obj.__bases__}
    return {"<class>": type(obj)} if is_users(type(obj).__module__) else {}


def put_back(obj: Any, kind: Kind, wanted: Mapping[Any, Any]) -> None:
    if kind == "attributes":
        now = _attributes(obj)
        for name in now.keys() - wanted.keys():
            _set_attribute(obj, name, _DELETE)
        for name, value in wanted.items():
            if now.get(name, _DELETE) is not value:
                _set_attribute(obj, name, value)
        return
    obj.clear()
    if kind == "mapping":
        for key, value in wanted.items():
            obj[key] = value
    else:
        (obj.update if isinstance(obj, set) else obj.extend)(wanted.values())


_DELETE = object()


def _attributes(obj: Any) -> dict[str, Any]:
    if isinstance(obj, Globals):
        return {name: obj.namespace[name] for name in global_names(obj.code) if name in obj.namespace}
    if isinstance(obj, type | types.ModuleType):
        return {name: each for name, each in vars(obj).items() if not name.startswith(("__", "_abc_", "@"))}
    found = dict(getattr(obj, "__dict__", ()))
    if "_used_unsynced" in found:  # `drumline.torch` has made this wrapper fit to be carried.
        return {name: each for name, each in found.items() if name not in _OF_ONE_PROCESS}
    cls: Any = type(obj)
    for name in _slot_names(cls):
        try:
            found[name] = object.__getattribute__(obj, name)
        except (AttributeError, ValueError):  # An empty slot or cell.
            continue
    return found


@functools.cache
def _slot_names(cls: Any) -> list[str]:
    if cls is types.CellType:
        return ["cell_contents"]
    members = (vars(base).items() for base in cls.__mro__ if "__slots__" in vars(base))
    return [name for items in members for name, each in items if type(each) is types.MemberDescriptorType]


def _set_attribute(obj: Any, name: str, value: Any) -> None:
    """Bypasses `__setattr__`, which may be frozen or do more than store."""
    cls: Any = type(obj)
    if isinstance(obj, type) or name in _slot_names(cls):
        base: Any = type if isinstance(obj, type) else object
        base.__delattr__(obj, name) if value is _DELETE else base.__setattr__(obj, name, value)
        return
    namespace = obj.namespace if isinstance(obj, Globals) else vars(obj)
    if value is _DELETE:
        del namespace[name]
    else:
        namespace[name] = value
