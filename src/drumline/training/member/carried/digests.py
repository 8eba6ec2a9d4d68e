"""Digests of a member's state that are equal in two processes if the values are."""

import io
import itertools
import sys
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping
from types import ModuleType
from typing import Any

import numpy as np

from drumline.runtime.ownership import is_users
from drumline.storage.artifact_client import digest_of
from drumline.training.member.carried import arrays
from drumline.training.member.carried.arrays import Path
from drumline.training.member.carried.baseline import MISSING, Baseline, pickle_digest
from drumline.training.member.carried.kinds import PLAIN, are_plain, behind, contents, kind_of
from drumline.training.member.in_place import has_state_dict

# Mappings and objects get a digest for each entry, within these bounds. A clock reading in one entry then
# does not excuse a difference in another.
NAMED_DEPTH, MOST_NAMED_ENTRIES = 3, 64
AS_SET_UP = "as set-up left it"


def numbers_in(
    obj: Any, path: Path = (), with_floats: bool = False, _above: tuple[int, ...] = ()
) -> Iterator[tuple[Path, Any]]:
    """The arrays of numbers in tracked state, at any depth, and if asked for, its single floats."""
    kind = kind_of(obj)
    if isinstance(obj, np.ndarray):
        if obj.dtype.kind in "biufc":
            yield path, obj.filled(0) if hasattr(obj, "filled") else obj  # Under a mask lies any garbage.
    elif kind == "array":
        yield path, obj
    elif kind == "value":
        if with_floats and isinstance(obj, float | np.floating):
            yield path, float(obj)
    elif id(obj) not in _above and (has_state_dict(obj) or not callable(obj)):
        held = obj.state_dict() if has_state_dict(obj) else obj
        children = {} if isinstance(held, set | frozenset | ModuleType) else contents(held, kind_of(held))
        is_plain = are_plain(children.values())
        if with_floats and is_plain and len(children) > MOST_NAMED_ENTRIES:
            floats = [each for each in children.values() if isinstance(each, float | np.floating)]
            yield path, np.array(floats)
        elif with_floats or not is_plain:
            for index, (key, child) in enumerate(children.items()):
                name = key if type(key) in PLAIN else index
                yield from numbers_in(child, (*path, name), with_floats, (*_above, id(obj)))


def is_float(number: Any) -> bool:
    if isinstance(number, np.ndarray | float):
        return np.asarray(number).dtype.kind in "fc"
    return bool(number.is_floating_point() or number.is_complex())


class ArrayDigests:
    """Reads each array once, so it serves only while none changes."""

    def __init__(self) -> None:
        self._known: dict[Hashable, tuple[str, Any]] = {}  # It keeps them alive, so that no memory is reused.

    def of(self, array: Any) -> str:
        if isinstance(array, float):
            return array.hex()
        if (memory := arrays.memory_of(array)) not in self._known:
            self._known[memory] = _array_digest(array), array
        return self._known[memory][0]


def digest_of_parts(digests: Iterable[str]) -> str:
    return digest_of(",".join(digests).encode())


def _array_digest(array: Any) -> str:
    """Of its elements in order, however they lie in memory."""
    if not arrays.is_dense(array):
        entries = array.detach().to_sparse_coo().coalesce()
        return _array_digest(entries.indices()) + _array_digest(entries.values())
    if not isinstance(array, np.ndarray):
        try:
            array = array.numpy(force=True)
        except TypeError:  # NumPy lacks bfloat16, for one.
            whole = getattr(sys.modules["torch"], f"int{8 * array.element_size()}")
            array = (array.int_repr() if array.is_quantized else array.detach().view(whole)).numpy(force=True)
    if array.dtype.char in "gG":  # A long double is padded with whatever was there.
        return _digest([np.format_float_scientific(x) for x in (*array.real.flat, *array.imag.flat)])
    return f"{digest_of(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data)}{array.shape}"


class StateDigests:
    """Serves one comparison. `obstacle` names an object that a new process could not take over."""

    def __init__(self, baseline: Baseline, passed_over: Collection[object]) -> None:
        self.digests: dict[str, str] = {}
        self.obstacle: str | None = None
        self._baseline = baseline
        self._seen = {id(obj): obj for obj in passed_over}  # It keeps them alive, so that no id is reused.

    def add(self, values: Mapping[str, Any]) -> None:
        for name, value in values.items():
            self._add(name, value, self._baseline.roots.get(name, MISSING), 1)

    def _add(self, name: str, value: Any, at_set_up: Any, depth: int) -> None:
        kind = kind_of(value)
        if kind == "value" and value is at_set_up:
            # Each generation has its own start time, first step and host name.
            self.digests[name] = AS_SET_UP
            return
        if kind in ("mapping", "attributes") and depth < NAMED_DEPTH and id(value) not in self._seen:
            held = contents(value, kind) | behind(value, kind)
            if len(held) <= MOST_NAMED_ENTRIES and are_plain(held):
                self._seen[id(value)] = value
                node = self._baseline.nodes.get(id(value))
                for key, child in held.items():
                    before = node.held.get(key, MISSING) if node else MISSING
                    self._add(f"{name}.{key}", child, before, depth + 1)
                return
        self.digests[name] = _digest(self._describe(name, value))

    def _describe(self, name: str, value: Any) -> object:
        kind = kind_of(value)
        if kind == "value":
            return value.hex() if type(value) is float else repr(value)
        if kind != "link":  # Whether equal tuples are one object is up to the interpreter.
            if id(value) in self._seen:
                return None
            self._seen[id(value)] = value
        if kind == "array":
            autograd = arrays.autograd_of(value)
            return _array_digest(value), autograd and self._describe(name, autograd[2])
        if kind == "fixed":
            return self._position_in(name, value) if isinstance(value, io.IOBase) else None
        if kind in ("whole", "generator"):
            return pickle_digest(value)
        held = contents(value, kind) | behind(value, kind)
        if isinstance(value, set | frozenset):
            return sorted(_digest(self._describe(name, item)) for item in value)
        if are_plain(itertools.chain(held, held.values())):
            return _digest(held)
        return [(self._describe(name, key), self._describe(name, child)) for key, child in held.items()]

    def _position_in(self, name: str, file: Any) -> int | None:
        """A new member opens the file again, which is harmless only if it reads or appends."""
        if file.closed:
            return None
        try:
            if file in (sys.stdout, sys.stderr) or "a" in str(getattr(file, "mode", "")):
                file.flush()  # A member that is replaced has no chance to.
                return None
            if not file.writable():
                return int(file.tell())
        except OSError:
            pass
        self.obstacle = f"{name} holds an open file"
        return None


def library_digests(known_packages: Collection[str]) -> dict[str, str]:
    """The counters and random generators in the libraries that the function loaded, which are not saved.

    One that has moved on may change the result only much later, so comparing a few steps would miss it.
    """
    digests = {}
    for name, module in list(sys.modules.items()):
        package = name.partition(".")[0]
        is_known = package in known_packages or package in sys.stdlib_module_names
        if isinstance(module, ModuleType) and not is_known and not is_users(name):
            digests[name] = _digest(list(_counters_in(vars(module), name, depth=2)))
    return digests


def _counters_in(held: Mapping[Any, Any], module: str, depth: int) -> Iterator[object]:
    for key, value in list(held.items()):
        cls = type(value)
        if cls in (bool, float, int, itertools.count):
            yield key, repr(value)
        elif str(key).startswith("__") or issubclass(cls, ModuleType):
            continue
        elif not issubclass(cls, type) and kind_of(value) == "generator":
            yield key, pickle_digest(value)
        elif depth and cls in (dict, list) and len(value) <= MOST_NAMED_ENTRIES:
            yield from _counters_in(value if cls is dict else dict(enumerate(value)), module, depth - 1)
        elif depth and (value if issubclass(cls, type) else cls).__module__ == module:
            yield from _counters_in(getattr(value, "__dict__", {}), module, depth - 1)


def _digest(description: object) -> str:
    return digest_of(repr(description).encode())
