"""No walk sees a library's own state, so forks run only those libraries whose state is read here."""

import enum
import gc
import logging
import os
import re
import sys
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import numpy as np

from drumline.runtime.code.code_names import nested_code
from drumline.runtime.code.ownership import is_users
from drumline.runtime.variables.library_settings import NEWEST_LISTED, SETTINGS
from drumline.training.member.carried.bytecode import global_names, imported_names
from drumline.training.member.carried.kinds import CACHE, PLAIN, Kind, kind_of, native_base
from drumline.training.member.map_reduce.memory import UnmirroredError, is_part

_KNOWN = """numpy torch drumline builtins abc argparse bisect cmath collections contextlib copy dataclasses
    enum functools hashlib heapq itertools json logging math numbers operator os posix posixpath random re
    statistics string struct thread time types typing warnings weakref zlib"""
_PACKAGES = frozenset(prefix + name for name in _KNOWN.split() for prefix in ("", "_"))
# These compiled classes have no state, or else their pickle shows all of it.
_NATIVE = """builtins.object builtins.bytearray builtins.ellipsis builtins.member_descriptor
    builtins.getset_descriptor builtins.method_descriptor builtins.wrapper_descriptor re.Pattern
    _struct.Struct _thread.lock _thread.RLock _collections._tuplegetter collections._tuplegetter
    operator.itemgetter operator.attrgetter numpy._ArrayFunctionDispatcher torch.layout torch.memory_format"""
_NATIVE_CLASSES = frozenset(_NATIVE.split())
_IMMUTABLE_TYPE = 1 << 8
_NAMED = type, BuiltinFunctionType, CACHE
_COMPILERS = "torch._dynamo", "torch._inductor", "torch.jit."
_READ_ANY_NAME = frozenset({"globals", "eval", "exec", "__import__"})
_LEAVE_AN_ARRAY = frozenset({"base", "as_strided"})  # For the memory around a view.
_LEAVE_A_TENSOR = frozenset({"_base", "as_strided", "as_strided_", "storage", "untyped_storage"})
_TORCH_HOOKS = [f"_global_{each}_hooks" for each in ("forward", "forward_pre", "backward", "backward_pre")]


def class_of(obj: Any) -> str:
    return f"{type(obj).__module__}.{type(obj).__name__}"


def kind_in_fork(obj: Any) -> Kind:
    """A pickle may leave out state, and only names a function. So this opens all that it can."""
    kind, cls = kind_of(obj), type(obj)
    if kind == "value":
        return "attributes" if issubclass(cls, enum.Enum) and is_users(cls.__module__) else kind
    if (module := _module_of(obj)).startswith(_COMPILERS):
        raise UnmirroredError("code that PyTorch compiles, which each process would do in its own way")
    if (package := module.partition(".")[0]) not in _PACKAGES and not is_users(module):
        if class_of(obj) not in _NATIVE_CLASSES:
            raise UnmirroredError(f"{package}, whose own state cannot be copied")
    elif cls is BuiltinFunctionType and package not in _PACKAGES:
        raise UnmirroredError(f"compiled code in {package}, whose state cannot be copied")
    elif kind == "whole" and native_base(cls) is object:  # type: ignore[arg-type]
        return "attributes"
    elif kind == "whole" and class_of(obj) not in _NATIVE_CLASSES and not _is_numpys_function(obj):
        raise UnmirroredError(f"a {cls.__name__}, whose state cannot be copied")
    return kind


def further(obj: Any) -> list[Any]:
    """What an object leads to that a checkpoint does not follow."""
    cls = type(obj)
    if cls is FunctionType and is_users(obj.__globals__.get("__name__")):
        if names := _READ_ANY_NAME.intersection(global_names(obj.__code__)):
            raise UnmirroredError(f"{min(names)}, which can read any variable")
        return imports_of(obj)
    if issubclass(cls, type) and is_users(obj.__module__):
        is_enum = issubclass(cls, enum.EnumType)
        named = vars(obj).items()
        return [
            cls,
            *obj.__bases__,
            *(v for k, v in named if k == "__call__" or (is_enum and k != "__new__")),
        ]
    if cls is CACHE and is_users(obj.__module__):  # Its results can be changed in place.
        return [each for each in gc.get_referents(obj) if not _is_caches_index(each)]
    return []


def imports_of(fn: Any) -> list[Any]:
    """The modules that its `import` statements may give, with None for each that is not loaded."""
    parts = str(fn.__globals__.get("__package__") or "").split(".")
    names = [each for name in imported_names(fn.__code__) for each in (name, name.partition(".")[0])]
    bases = [".".join(parts[:end]) for end in range(len(parts) + 1)]
    return [sys.modules.get(f"{base}.{name}".strip(".")) for name in names for base in bases]


def names_in(reached: Iterable[Any]) -> set[str]:
    """Those of the functions among them, and all by which the user's can get at an attribute."""
    named: list[object] = []
    for fn in (each for each in reached if type(each) in (FunctionType, BuiltinFunctionType)):
        named.append(fn.__name__)
        for code in nested_code(fn.__code__) if type(fn) is FunctionType and is_users(_module_of(fn)) else ():
            named += *code.co_names, *code.co_consts
    return {name for name in named if type(name) is str}


def refuse_open_view(array: Any, names: set[str]) -> None:
    """Only a view's own bytes are copied and compared."""
    ways = _LEAVE_AN_ARRAY if isinstance(array, np.ndarray) else _LEAVE_A_TENSOR
    if not ways.isdisjoint(names) and is_part(array):
        raise UnmirroredError(f"a view, and names {min(ways & names)}, which leads to the memory around it")


def readers_of_state(reached: Iterable[Any]) -> list[Callable[[], object]]:
    """For what those known libraries hold that are read only if the function reaches them."""
    readers: list[Callable[[], object]] = []
    for each in reached:
        if _module_of(each).partition(".")[0] == "logging":
            readers += [] if _levels in readers else [_levels]
            readers += (
                [] if callable(each) or isinstance(each, ModuleType) else [partial(_plain_values, each)]
            )
    return readers


def _levels() -> object:
    loggers = logging.root, *logging.root.manager.loggerDict.values()
    levels = [(each.name, each.level) for each in loggers if isinstance(each, logging.Logger) and each.level]
    return logging.root.manager.disable, sorted(levels)


def _plain_values(obj: Any) -> object:
    return [(name, each) for name, each in getattr(obj, "__dict__", {}).items() if type(each) in PLAIN]


def readers_of_names(reached: list[Any]) -> list[Callable[[], list[Any]]]:
    """A program may assign to a name in a library's module or class, as in `F.gelu = F.relu`."""
    codes = (code for each in reached if type(each) is FunctionType for code in nested_code(each.__code__))
    names = {name for code in codes for name in code.co_names}
    owners = [each if issubclass(type(each), ModuleType | type) else type(each) for each in reached]
    owners += sys.modules["builtins"], (layers := sys.modules.get("torch.nn.functional"))
    readers: dict[int, Callable[[], list[Any]]] = {}
    for owner in owners:
        if owner is None or id(owner) in readers or is_users(_module_of(owner)):
            continue
        is_class = isinstance(owner, type)
        if is_class and owner.__flags__ & _IMMUTABLE_TYPE:
            continue
        used = [name for name in vars(owner) if name in names and not name.startswith("__")]
        readers[id(owner)] = partial(values_of, vars(owner), None if is_class or owner is layers else used)
        named = values_of(vars(owner), used)
        owners += owner.__mro__ if is_class else [v for v in named if issubclass(type(v), ModuleType | type)]
        if any(
            is_users(_module_of(each)) for each in readers[id(owner)]() if kind_of(each) == "attributes"
        ) or (not is_class and any(kind_of(each) in ("mapping", "sequence", "array") for each in named)):
            raise UnmirroredError(f"an object that is kept in {owner.__name__}")
    return list(readers.values())


def values_of(namespace: Mapping[str, Any], names: list[str] | None) -> list[Any]:
    return list(namespace.values() if names is None else map(namespace.get, names))


def _is_caches_index(obj: Any) -> bool:
    return type(obj) is dict and "functools._lru_list_elem" in map(class_of, obj.values())


def reads_variables(reached: Iterable[Any]) -> bool:
    """Those of the environment."""
    return any(_module_of(each) in ("os", "posix", "posixpath") for each in reached)


def settings(with_variables: bool = True) -> list[object]:
    """The state of the known libraries, and of the process, that can change a result."""
    found = [each.read(module) for (name, _), each in SETTINGS.items() if (module := sys.modules.get(name))]
    if with_variables:
        found.append(vars(os.environ)["_data"].copy())
    with suppress(OSError):
        found.append(os.getcwd())
    if torch := sys.modules.get("torch"):
        _refuse_global_hooks(torch)
    return found


def refuse_newer_releases() -> None:
    for name, newest in NEWEST_LISTED.items():
        version = getattr(sys.modules.get(name), "__version__", "0.0")
        if tuple(map(int, re.findall(r"\d+", version)[:2])) > newest:
            raise UnmirroredError(f"{name} {version}, whose settings Drumline does not all know")


def _refuse_global_hooks(torch: Any) -> None:
    """They run code to which the function does not lead."""
    native, tables = torch._C, vars(torch.nn.modules.module)
    hooks = [hook for name in _TORCH_HOOKS for hook in tables[name].values()]
    if (
        any(not str(getattr(hook, "__module__", "")).startswith("drumline.") for hook in hooks)
        or native._len_torch_function_stack()
        or native._len_torch_dispatch_stack()
        or native._autograd._top_saved_tensors_default_hooks(True)
    ):
        raise UnmirroredError("a hook or mode for all of PyTorch")


def _module_of(obj: Any) -> str:
    cls = type(obj)
    if issubclass(cls, ModuleType):
        return str(obj.__name__)
    if cls is FunctionType:  # A wrapper's `__module__` is that of what it wraps.
        return str(obj.__globals__.get("__name__"))
    return str(obj.__module__ or "builtins") if issubclass(cls, _NAMED) else str(cls.__module__)


def _is_numpys_function(obj: Any) -> bool:
    return type(obj) is np.ufunc and vars(np).get(obj.__name__) is obj
