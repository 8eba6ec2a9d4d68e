"""Putting saved values back into live objects, so that the user's other names for them stay good.

An object inside a tracked dict or list is overwritten in place only if the run that was saved had kept
that same object there. If it had put another in its place (`state["best"] = w.copy()`), the saved one
takes the place instead: overwriting could damage whatever the first one is still used for.
"""

import functools
import operator
import sys
from collections import deque
from collections.abc import Hashable, Mapping
from types import SimpleNamespace
from typing import Any

import numpy as np

from drumline.errors import ResumeError
from drumline.training.checkpoints import set_layouts
from drumline.training.member.carried import mappings, random_states
from drumline.training.member.carried.arrays import arrays_in, has_values_of
from drumline.training.member.carried.kinds import PLAIN, are_plain, extras, is_dead_proxy, kind_of, put_back

Anchors = dict[Hashable, tuple[object, "Anchors"]]  # By key: the object that was there, and its own.
Kept = dict[Hashable, "Kept"]  # The keys that still hold their anchor.


def has_state_dict(obj: object) -> bool:
    return hasattr(obj, "state_dict") and hasattr(obj, "load_state_dict") and not isinstance(obj, type)


def state_of(obj: Any) -> Any:
    return obj.state_dict() if has_state_dict(obj) else obj


def is_restorable(obj: object) -> bool:
    return _is_leaf(obj) or isinstance(obj, dict | list)


def find_anchors(obj: object, _parents: frozenset[int] = frozenset()) -> Anchors:
    inside = children(obj)
    if id(obj) in _parents or are_plain(inside.values()):
        return {}
    parents = _parents | {id(obj)}
    return {
        key: (child, find_anchors(child, parents))
        for key, child in inside.items()
        if not is_dead_proxy(child)
        if is_restorable(child) or isinstance(child, tuple | deque) or _is_plain_instance(child)
    }


def find_kept(obj: object, anchors: Anchors) -> Kept:
    inside = children(obj) if anchors else {}
    return {key: find_kept(was, below) for key, (was, below) in anchors.items() if inside.get(key) is was}


def misfit(target: Any, saved: Any) -> str | None:
    """Say why `saved` cannot be put into `target`, if it cannot."""
    if is_array(target) and is_array(saved):
        if (target.shape, target.dtype) != (saved.shape, saved.dtype):
            return (
                f"it is {target.dtype}{list(target.shape)}, and was saved as {saved.dtype}{list(saved.shape)}"
            )
    elif type(target).__name__ != type(saved).__name__:
        return f"it is a {type(target).__name__}, and was saved as a {type(saved).__name__}"
    return None


def load_state(name: str, target: Any, saved: Any) -> None:
    """It is given its own arrays where they lie in files, since an array is never copied onto itself."""
    in_files = {path: each for path, each in arrays_in(target.state_dict()) if mappings.file_of(each)}
    for path, array in list(arrays_in(saved)) if in_files else ():
        if path in in_files:
            _check_file(name, in_files[path], array)
            if path and isinstance(holder := functools.reduce(operator.getitem, path[:-1], saved), dict):
                holder[path[-1]] = in_files[path]
    target.load_state_dict(saved)


def _check_file(name: str, array: Any, saved: Any) -> None:
    if not has_values_of(array, saved):
        raise ResumeError(
            f"tracked {name!r} is mapped from a file that does not hold the saved values, and a restore "
            'writes to no file. Load it into memory, as np.load and mmap_mode="c" do. The checkpoint is kept'
        )


def overwrite(target: Any, saved: Any, kept: Kept, name: str = "state") -> None:
    if has_state_dict(target):
        load_state(name, target, saved.state_dict())
    elif is_array(target) and mappings.file_of(target):
        _check_file(name, target, saved)
    elif isinstance(target, np.ndarray):
        if target.flags.writeable:
            target[...] = saved
    elif is_torch(target, "Tensor"):
        target.detach().copy_(saved.detach())
    elif kind_of(target) == "generator":
        random_states.set_state(target, random_states.state_of(saved))
    elif isinstance(target, set):
        set_layouts.refill(target, list(saved), set_layouts.layout_of(saved))
    else:
        _overwrite_container(target, saved, kept, name)
        if found := extras(saved):  # The methods of a subclass may have changed them.
            put_back(target, "attributes", extras(target) | found)


def _overwrite_container(target: Any, saved: Any, kept: Kept, name: str) -> None:
    live, contents = children(target), dict(children(saved))
    for key, below in kept.items():
        if key in live and key in contents and not misfit(live[key], contents[key]):
            overwrite(live[key], contents[key], below, name)
            contents[key] = live[key]
    if isinstance(target, list | deque):
        put_back(target, "sequence", contents)
    elif not isinstance(target, tuple):
        put_back(target if isinstance(target, dict) else vars(target), "mapping", contents)


def children(obj: object) -> Mapping[Any, Any]:
    if type(obj) in PLAIN or is_dead_proxy(obj) or _is_leaf(obj):
        return {}
    if isinstance(obj, dict):
        return obj
    if isinstance(obj, list | tuple | deque):
        return dict(enumerate(obj))
    return vars(obj) if _is_plain_instance(obj) else {}


def _is_plain_instance(obj: object) -> bool:
    """Say whether the object's pickle is just its attributes."""
    if type(obj) is SimpleNamespace:
        return True
    hooks = ("__reduce__", "__reduce_ex__", "__getstate__")
    plain = all(getattr(type(obj), hook) is getattr(object, hook) for hook in hooks)
    is_instance = type(obj).__module__ != "builtins" and not isinstance(obj, type)
    return plain and is_instance and hasattr(obj, "__dict__")


def _is_leaf(obj: object) -> bool:
    return kind_of(obj) == "generator" or is_array(obj) or isinstance(obj, set) or has_state_dict(obj)


def is_array(obj: object) -> bool:
    return isinstance(obj, np.ndarray) or is_torch(obj, "Tensor")


def is_torch(obj: object, kind: str) -> bool:
    return "torch" in sys.modules and isinstance(obj, operator.attrgetter(kind)(sys.modules["torch"]))
