"""Digests of Python values and code, which are the same in every process that builds equal ones.

Saved runs hold these digests, so the form of each kind of value is spelled out here, and does not go by
a pickle's bytes. Libraries' functions and classes count by name, and the user's own by their code.
"""

import contextlib
import copyreg
import dataclasses
import datetime as dt
import enum
import functools
import json
import os
import pickle
import secrets
import sys
import types
from collections import ChainMap
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import polars as pl
import xxhash

from drumline.data.logical import set_variables
from drumline.data.logical.code_forms import assignments, code_form
from drumline.data.logical.fills import FillNumbers
from drumline.data.logical.held_datasets import as_in_0_7
from drumline.data.logical.time_windows import WindowEnds, WindowsInOrder
from drumline.data.logical.trees import NOT_FINITE, deep_recursion
from drumline.data.operators import codec
from drumline.errors import Error
from drumline.places.storage import Inode
from drumline.runtime.code.code_names import READS_ATTRIBUTE, READS_GLOBAL, names_used
from drumline.runtime.code.ownership import is_users
from drumline.runtime.context import is_submitted
from drumline.runtime.tasks.refs import ObjectRef
from drumline.runtime.tasks.remote import ActorClass, ActorHandle, RemoteFunction
from drumline.runtime.tasks.verbs import get
from drumline.runtime.variables.api import data_variables

REF_WAIT_S = 30.0  # The task behind a ref may be waiting for the call that is being described.
_ref_contents: dict[tuple[str, int], str] = {}
_PICKLE_START = b"\x80\x05"
_PYTHON_VERSION_BYTES = 3  # Polars writes these just before a function's pickle.
_CODE = types.FunctionType, type, functools.partial, functools._lru_cache_wrapper
_METHODS = *_CODE, property, staticmethod, classmethod, functools.cached_property
_CONSTANTS = int, float, str, bytes, tuple, frozenset, pl.Expr, types.NoneType


class Digester:
    """Makes one digest. A subclass may change the form of any value by overriding `form`."""

    def __init__(self) -> None:
        self._digests: dict[int, tuple[str, object]] = {}  # The value is kept so that its id stays its own.
        self._open: dict[int, int] = {}  # The depth of each value that is being described.
        # A submitted program lies in another folder at each attempt.
        self._program_folders = sys.path[:1] if "DRUMLINE_JOB" in os.environ else []
        if is_submitted():  # It may have put another folder first.
            self._program_folders.append(os.path.dirname(sys.modules["__main__"].__file__ or ""))

    def digest(self, value: object) -> str:
        with deep_recursion():
            return self.combine("value", [value])

    def combine(self, kind: str, parts: Iterable[object]) -> str:
        return xxhash.xxh3_128_hexdigest(f"{kind}({','.join([self.form(part) for part in parts])})".encode())

    def form(self, value: Any) -> str:
        kind = type(value)
        if value is None or value is ... or kind is bool:
            return repr(value)
        if kind is str:
            for folder in filter(None, self._program_folders):
                value = value.replace(folder, "<program>")
            return ascii(value)
        if kind is int:
            return hex(value)
        if kind is float:
            return float.hex(value)
        if (known := self._digests.get(id(value))) is not None:
            return known[0]
        if id(value) in self._open:
            return f"up {len(self._open) - self._open[id(value)]}"
        self._open[id(value)] = len(self._open)
        try:
            digest = self._compound(value)
        finally:
            del self._open[id(value)]
        self._digests[id(value)] = digest, value
        return digest

    def unordered(self, items: Iterable[object]) -> list[str]:
        return sorted(self.form(item) for item in items)

    def _compound(self, value: Any) -> str:
        value = value.as_before() if type(value) in (FillNumbers, WindowEnds, WindowsInOrder) else value
        kind = type(value)
        if kind in (list, tuple):
            return self.combine("sequence", value)
        if kind in (dict, types.MappingProxyType):
            return self.combine("mapping", (part for item in value.items() for part in item))
        if kind in (bytes, bytearray, memoryview):
            return "bytes " + xxhash.xxh3_128_hexdigest(bytes(value))
        if isinstance(value, set | frozenset):
            return self.combine("set", self.unordered(value))
        name, *parts = self._data(value) or self._code(value) or self._reduced(value)
        return self.combine(name, parts)

    def _data(self, value: Any) -> tuple[Any, ...] | None:
        if isinstance(value, pl.Expr):
            text = value.meta.serialize(format="json")
            tree = json.loads(text, object_hook=_with_functions)
            return "expression", tree, str(value) if NOT_FINITE.search(text) else None
        if isinstance(value, pl.Series):
            return "series", value.to_frame()
        if isinstance(value, pl.DataFrame):
            return "frame", value.schema, codec.digest([codec.codec_for(value).portable(value)])
        if isinstance(value, pl.Schema):
            return "schema", list(value.items())
        if isinstance(value, pl.DataType) or (isinstance(value, type) and issubclass(value, pl.DataType)):
            return "type", str(value)
        if type(value) is np.ndarray or isinstance(value, np.generic):
            is_plain = not value.dtype.hasobject and value.dtype.kind != "T"
            return "array", str(value.dtype), value.shape, value.tobytes() if is_plain else value.tolist()
        if isinstance(value, dt.date | dt.time):
            return "time", value.isoformat(), str(getattr(value, "tzinfo", None))
        if isinstance(value, Inode):  # Without the time of its listing, which no other process shares.
            return "inode", value.number, value.changed_ns
        if isinstance(value, os.PathLike):
            return "path", os.fspath(value)
        if isinstance(value, ObjectRef | ActorHandle) and is_submitted():
            return "reference", _content_of(value)
        if isinstance(value, enum.Enum):
            return "member", value.name, value.value
        # A tensor's pickle holds the address of its storage.
        if (torch := sys.modules.get("torch")) and isinstance(
            value, torch.UntypedStorage | torch.TypedStorage
        ):
            raw = torch.empty(0, dtype=torch.uint8).set_(getattr(value, "_untyped_storage", value).cpu())
            return "storage", str(getattr(value, "dtype", None)), raw.numpy()
        return None

    def _code(self, value: Any) -> tuple[Any, ...] | None:
        if isinstance(value, types.ModuleType):
            return "module", value.__name__ if _counts_by_name(value.__name__) else None
        if isinstance(value, RemoteFunction | ActorClass):
            return "remote", value._code.target
        if isinstance(value, types.MethodType):
            return "method", value.__func__, value.__self__
        if isinstance(value, functools.partial):
            return "partial", value.func, value.args, value.keywords
        if isinstance(value, property):
            return "property", value.fget, value.fset
        if isinstance(value, functools.cached_property):
            return "property", value.func, None
        if isinstance(value, staticmethod | classmethod | functools._lru_cache_wrapper):
            return "wrapped", value.__wrapped__
        if isinstance(value, types.FunctionType):
            return "function", *self._function(value)
        if isinstance(value, type):
            if _counts_by_name(value.__module__):
                return "class", _public_name(value.__module__, value.__qualname__)
            return "class", value.__bases__, dict(_class_content(value))
        return None

    def _function(self, function: types.FunctionType) -> Iterator[Any]:
        code, module = function.__code__, function.__globals__.get("__name__")
        if _counts_by_name(module):
            yield _public_name(module or "", code.co_qualname)
            if not _is_sent(function):
                return
        else:
            yield code_form(function)
            yield dict(_globals(function))
        yield function.__defaults__, function.__kwdefaults__
        cells = zip(code.co_freevars, function.__closure__ or (), strict=True)
        yield {name: content for name, cell in sorted(cells) for content in _content(cell)}

    def _reduced(self, value: Any) -> tuple[Any, ...]:
        """What pickling would keep of an object."""
        kind = type(value)
        try:
            parts = reduce(value) if (reduce := copyreg.dispatch_table.get(kind)) else value.__reduce_ex__(4)
        except Exception:  # Whoever sends the value says why it cannot be pickled.
            is_view = isinstance(value, type({}.keys()) | type({}.values()) | type({}.items()))
            return "opaque", kind, list(value) if is_view else None
        if isinstance(parts, str):
            return "global", _public_name(getattr(value, "__module__", None) or "", parts)
        build, arguments, state, items, entries = (*parts, None, None, None)[:5]
        if isinstance(state, dict) and kind.__module__.startswith("drumline."):
            state = as_in_0_7(kind, state)
        return "object", kind, build, arguments, state, list(items or ()), list(entries or ())


class _FunctionFinder(Digester):
    def __init__(self, value: object) -> None:
        super().__init__()
        self.functions: list[types.FunctionType] = []
        self.digest(value)

    def _function(self, function: types.FunctionType) -> Iterator[Any]:
        if not _counts_by_name(function.__globals__.get("__name__")):
            self.functions.append(function)
        return super()._function(function)


def set_variables_in(value: object) -> dict[str, Any]:
    """The modules' variables that the functions in a value name."""
    variables, changed = data_variables()
    functions = _FunctionFinder(value).functions if variables else []
    found = (set_variables.named_by(each, variables, changed) for each in functions)
    return dict(sorted(ChainMap(*found).items()))


def _content_of(reference: ObjectRef[Any] | ActorHandle) -> str:
    """A later attempt's refs have other ids. An actor, or a value that does not come, is like no other."""
    ref = reference if isinstance(reference, ObjectRef) else reference._actor_ref
    if (key := (ref.client.driver, ref.id)) not in _ref_contents:
        content = secrets.token_hex(16)
        with contextlib.suppress(Error):
            content = Digester().digest(get(ref, timeout=REF_WAIT_S)) if ref is reference else content
        _ref_contents.setdefault(key, content)
    return _ref_contents[key]


def _counts_by_name(module: str | None) -> bool:
    """A library's code does. Stored fingerprints describe those of its modules that have no file in full."""
    package = (module or "").partition(".")[0]
    path = getattr(sys.modules.get(module or ""), "__file__", None)
    return not is_users(module) and (
        path is not None or package == "drumline" or package in sys.stdlib_module_names
    )


def _public_name(module: str, name: str) -> str:
    """Libraries move their code between private modules."""
    return f"{module.partition('.')[0].lstrip('_')}.{name}"


def _is_sent(code: types.FunctionType | type) -> bool:
    """Whether workers get it by value, with all it refers to. Otherwise they import it."""
    found = sys.modules.get(code.__module__)
    for name in code.__qualname__.split("."):
        found = getattr(found, name, None)
    return code.__module__ == "__main__" or "<" in code.__qualname__ or found is None


def _content(cell: types.CellType) -> list[Any]:
    try:
        return [cell.cell_contents]
    except ValueError:  # Its variable is not yet set.
        return []


def _globals(function: types.FunctionType) -> Iterator[tuple[str, Any]]:
    """With what the function takes from the user's other modules, as `module.name`."""
    namespace, code, is_sent = function.__globals__, function.__code__, _is_sent(function)
    for name in sorted(namespace.keys() & names_used(code, READS_GLOBAL)):
        value = namespace[name]
        yield name, value if is_sent else _imported(namespace, name, set())
        modules = [(name, value)]
        for path, module in modules:
            if isinstance(module, types.ModuleType) and not _counts_by_name(module.__name__):
                for each in sorted(vars(module).keys() & names_used(code, READS_ATTRIBUTE)):
                    yield f"{path}.{each}", _imported(vars(module), each, set())
                    if all(vars(module)[each] is not seen for _, seen in modules):
                        modules.append((f"{path}.{each}", vars(module)[each]))


def _imported(namespace: dict[str, Any], name: str, seen: set[str]) -> Any:
    """A worker runs the module itself, so a global counts by the code that sets it, not by its value here."""
    if isinstance(value := namespace[name], (*_CODE, types.ModuleType)):
        return value
    seen.add(name)
    form, read = assignments(namespace, name)
    if not form and isinstance(value, _CONSTANTS):  # It comes from another module.
        return value
    return form, [_imported(namespace, each, seen) for each in sorted(read & namespace.keys() - seen)]


def _class_content(kind: type) -> Iterator[tuple[str, Any]]:
    """What the class's body defines, without what Python and its decorators add."""
    is_sent = _is_sent(kind)
    for name, item in sorted(vars(kind).items()):
        if name.startswith("_abc_") or isinstance(item, types.MemberDescriptorType):
            continue
        if name.startswith("_") and name.endswith("_"):
            written = getattr(getattr(item, "__wrapped__", item), "__code__", None)
            if written and written.co_qualname.endswith(f"{kind.__name__}.{name}"):
                yield name, item
        elif is_sent or isinstance(item, (*_METHODS, *_CONSTANTS)):
            yield name, item
    if dataclasses.is_dataclass(kind):
        factories = [(field.name, field.default_factory) for field in dataclasses.fields(kind)]
        yield "fields", [(name, None if made is dataclasses.MISSING else made) for name, made in factories]


def _with_functions(node: dict[str, Any]) -> dict[str, Any]:
    """Puts each function in an expression's tree in place of its pickle, which Polars lists by byte."""
    for key, value in node.items():
        if isinstance(value, list) and value and all(type(item) is int and 0 <= item < 256 for item in value):
            head, found, rest = bytes(value).partition(_PICKLE_START)
            if found and head.endswith(bytes(sys.version_info[1:3])):
                node[key] = head[:-_PYTHON_VERSION_BYTES], pickle.loads(found + rest)
    return node
