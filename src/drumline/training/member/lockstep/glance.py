"""Shows in one native call that many objects still hold the same parts."""

import gc
from collections import OrderedDict
from collections.abc import Callable, Iterable
from operator import attrgetter
from types import CellType, FunctionType, MappingProxyType, ModuleType, SimpleNamespace
from typing import Any

from drumline.training.member.carried import kinds
from drumline.training.member.carried.bytecode import global_names
from drumline.training.member.lockstep._glance import glance
from drumline.training.member.map_reduce.libraries import values_of


class Glance:
    def __init__(self, objects: Iterable[Any]) -> None:
        self._objects, self._parts = list(objects), list[Any]()
        glance(self._objects, self._parts)

    def is_same(self) -> bool:
        return glance(self._objects, self._parts)


def behind_contents(obj: Any, kind: kinds.Kind) -> list[Any] | None:
    """The objects at which a glance shows every change in a holder's `contents`, if there are such."""
    cls: Any = type(obj)
    if kind != "attributes":
        return [obj] if cls in (dict, list) or (cls is OrderedDict and not obj) else None
    if cls is kinds.Globals:
        return _entries(obj.namespace, global_names(obj.code))
    if cls is CellType:
        return [obj]
    if cls in (type, ModuleType):
        return _entries(vars(obj), None)
    has_slots = any(vars(each).get("__slots__") for each in cls.__mro__)
    is_plain = kinds.native_base(cls) is object and cls.__dictoffset__ and not has_slots
    if is_plain or cls in (FunctionType, SimpleNamespace):
        return [object.__getattribute__(obj, "__dict__"), obj]
    return None


def behind_reader(read: Callable[[], Iterable[Any]]) -> list[Any] | None:
    """Likewise for one of a mirror's readers of what must stay the same."""
    function, arguments = getattr(read, "func", None), getattr(read, "args", ())
    if function is values_of:
        return _entries(*arguments)
    return list(arguments) if type(function) is attrgetter else None


def _entries(namespace: Any, names: Iterable[str] | None) -> list[Any]:
    if type(namespace) is MappingProxyType:
        (namespace,) = gc.get_referents(namespace)
    return [namespace] if names is None else [(namespace, name) for name in names]
