"""What a call asks for, in digests that are the same in every attempt that asks for the same."""

import enum
import functools
import os
import types
import uuid
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import polars as pl

from drumline.data.io.files import FileSource
from drumline.data.io.memory import FrameSource
from drumline.data.logical.code_forms import Syntax
from drumline.data.logical.digests import CallDigester, Digester
from drumline.data.logical.fingerprint import calls_functions, plan_form, settings_of, source_form
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan, Scan, walk
from drumline.data.reruns.clock_readings import ClockDigester, FreshPath, Interval, Reading
from drumline.data.reruns.listings import FixedFiles
from drumline.linux import machine_name
from drumline.protocol.types import NONCE_VARIABLE
from drumline.runtime.context import in_worker
from drumline.runtime.reruns.draws import scratch_names_in, without_scratch_names
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.tasks.remote import ActorHandle
from drumline.runtime.variables.api import Variable, capture_settings, data_variables

_LONGEST_PATH = 4096
_MOST_NAMES = _MOST_ITEMS = 256


class Description(NamedTuple):
    """A call's code and values, with those that often differ between attempts set apart."""

    digest: str
    readings: list[Reading]  # Its values that look like times.
    unstable: str  # A digest of its refs, actors and trainable parameters.
    interval: Interval


class Parts(NamedTuple):
    """The user's code in a value, and the values that this code uses."""

    code: str  # A digest.
    values: dict[str, str]  # A digest of each, by its name. Only messages go by these.
    texts: set[str]  # All strings and paths, which may name files.
    compound: dict[str, bool]  # For each value that is no single number, whether it is an array or a frame.


class _PartsDigester(CallDigester):
    """Goes through a value for its parts. Names of variables, fields, types and syntax are not texts."""

    def __init__(self) -> None:
        super().__init__()
        self.code: set[str] = set()
        self.values: dict[str, str] = {}
        self.texts: set[str] = set()
        self.compound: dict[str, bool] = {}

    def form(self, value: Any) -> str:
        if isinstance(value, Syntax):
            self.texts.update(text for text in value.texts() if len(text) < _LONGEST_PATH)
            return Digester().form(value)
        if type(value) in (str, uuid.UUID) and len(text := str(value)) < _LONGEST_PATH:
            self.texts.add(text)
        form = super().form(value)
        if isinstance(value, functools.partial):
            self._name({f"argument {at}": each for at, each in enumerate(value.args, 1)} | value.keywords)
        elif isinstance(value, types.MethodType):
            self._name(getattr(value.__self__, "__dict__", {}))
        return form

    def _data(self, value: Any) -> tuple[Any, ...] | None:
        found = super()._data(value)
        if not found or isinstance(value, os.PathLike | enum.Enum):
            return found
        functions = list(_functions_in(found[1])) if isinstance(value, pl.Expr) else []
        return found[0], Digester().combine(found[0], found[1:]).encode(), functions

    def _code(self, value: Any) -> tuple[Any, ...] | None:
        found = super()._code(value)
        if found and isinstance(value, types.ModuleType | type):
            return found[0], *(each.encode() if type(each) is str else _unnamed(each) for each in found[1:])
        return found

    def _reduced(self, value: Any) -> tuple[Any, ...]:
        return tuple(map(_unnamed, super()._reduced(value)))

    def _function(self, function: types.FunctionType) -> Iterator[Any]:
        parts = list(super()._function(function))
        self.code.add(Digester().combine("code", parts[:1]))
        parameters = function.__code__.co_varnames[: function.__code__.co_argcount]
        defaults = zip(parameters[::-1], (function.__defaults__ or ())[::-1], strict=False)
        for named in (*parts, dict(defaults), function.__kwdefaults__):
            self._name(named if isinstance(named, dict) else {})
        return map(_unnamed, parts)

    def name_state(self, function: Any) -> None:
        """Of an object that is called like a function."""
        if isinstance(function, functools.partial):
            self.name_state(function.func)
        elif callable(function) and not isinstance(function, types.FunctionType | types.MethodType | type):
            names = [*getattr(function, "__dict__", ()), *getattr(function, "__slots__", ())]
            self._name({f"self.{name}": getattr(function, name, None) for name in names})

    def _name(self, values: Mapping[str, Any]) -> None:
        for name, value in values.items():
            if len(self.values) < _MOST_NAMES and not isinstance(
                value, types.FunctionType | types.ModuleType
            ):
                self.values[name] = self.combine("value", [value])[:12]
                if not isinstance(value, int | float):
                    self.compound[name] = hasattr(type(value), "shape")


class ValueDigester(CallDigester):
    """Lets a subclass take values out of the digest, one by one. Code, sets and long lists stay whole."""

    def set_apart(self, value: Any) -> str | None:
        """What stands for the value in the digest, or None if it counts itself."""
        raise NotImplementedError

    def form(self, value: Any) -> str:
        if isinstance(value, Syntax):
            return Digester().form(value)
        if type(value) in (list, tuple, dict) and len(value) > _MOST_ITEMS:
            return digest_of(value)
        return self.set_apart(value) or super().form(value)

    def unordered(self, items: Any) -> list[str]:
        return CallDigester().unordered(items)

    def _function(self, function: types.FunctionType) -> Iterator[Any]:
        """Workers run it with the program's settings of libraries."""
        yield from super()._function(function)
        if changed := {key: value for key, value in capture_settings().items() if value is not None}:
            yield repr(changed).encode()

    @functools.cached_property
    def _variables(self) -> tuple[list[Variable], list[Variable]]:
        """What an import has made counts too, since it may have read the clock or a file."""
        return data_variables()


class _ExactDigester(CallDigester):
    def form(self, value: Any) -> str:
        if isinstance(value, ActorHandle):
            return "reference"
        return super().form(value.rest if isinstance(value, FreshPath) else value)


def exact_digest(value: object) -> str:
    """Of all but actors and scratch names, which no two attempts can share."""
    return _ExactDigester().digest(value)


def _unnamed(part: Any) -> Any:
    return list(part.values()) if type(part) is dict else part


def _functions_in(tree: Any) -> Iterator[Any]:
    if isinstance(tree, dict | list | tuple):
        for each in _unnamed(tree):
            yield from _functions_in(each)
    elif callable(tree):
        yield tree


def describe(request: object) -> Description:
    """`request` holds each of its plans as a `request_form`."""
    digester = ClockDigester()
    digest, unstable = digester.digest(request), Digester().digest(digester.unstable)
    return Description(digest, digester.readings, unstable, Interval.until_now())


def digest_of(value: object) -> str:
    return CallDigester().digest(value)


def parts_of(value: object) -> Parts:
    (digester := _PartsDigester()).digest(value)
    digester.name_state(value)
    return Parts(digest_of(digester.code), digester.values, digester.texts, digester.compound)


def request_form(plan: Plan, paths_of: Callable[[FileSource], object] | None = None) -> Any:
    """Files count by the paths that the program named, whatever is found there."""
    forms: dict[Plan, Any] = {}

    def settings(node: Plan) -> Any:
        if paths_of and isinstance(node, Scan) and isinstance(node.source, FileSource):
            return source_form(node.source), paths_of(node.source)
        return forms[node] if isinstance(node, Materialized) else _settings(node)

    for node in nodes_of([plan]):
        if isinstance(node, Materialized):
            forms[node] = plan_form(_origin(node), settings)
    return plan_form(plan, settings)


def query_form(plan: Plan, is_of_this_try: bool = True) -> Any:
    """The same, but materialized rows count by their content. They may end a long chain of queries."""

    def settings(node: Plan) -> Any:
        if isinstance(node, Scan) and isinstance(node.source, FileSource):
            return source_form(node.source), paths_form(node.source, is_of_this_try)
        return _settings(node)

    return plan_form(plan, settings)


def paths_form(source: FileSource, is_of_this_try: bool = True) -> list[str | FreshPath]:
    """Rows that were staged under a scratch name are those of the whole try. A retry may stage other ones."""
    forms: list[str | FreshPath] = []
    for path in source.named_paths:
        names = scratch_names_in(path) if os.environ.get(NONCE_VARIABLE) or in_worker() else []
        rest = without_scratch_names(path, "\0")
        forms.append(FreshPath(f"{rest} {(last_end() * is_of_this_try).hex()}", names) if names else path)
    return forms


def input_digests(plans: Iterable[Plan]) -> tuple[str, str]:
    """Of the files' paths, sizes and times, and of their inodes or ETags. The plans' files must be fixed."""
    nodes = nodes_of(plans)
    rows = materialized_versions(nodes)
    sources = fixed_sources(nodes)
    listed, versions = [each.pin() for each in sources], [each.versions() for each in sources]
    host = machine_name() if any(each.storage.is_local for each in sources) else ""
    return digest_of([listed, rows]), f"{digest_of(versions)} {host}"


def materialized_versions(nodes: Iterable[Plan]) -> list[Any]:
    return [node.version for node in nodes if isinstance(node, Materialized)]


def is_same_version(old: str, new: str, may_be_a_copy: bool) -> bool:
    """Compares the second of two `input_digests`. Another host may have its own copy of the files."""
    (old_digest, _, old_host), (new_digest, _, new_host) = old.partition(" "), new.partition(" ")
    return old_digest == new_digest or (may_be_a_copy and old_host != new_host)


def have_functions(plans: Iterable[Plan]) -> bool:
    """Materialized rows count by their content, so the functions that made them are left out."""
    return any(map(calls_functions, plans))


def frame_sources(plan: Plan) -> list[FrameSource]:
    sources = (each.source for each in nodes_of([plan]) if isinstance(each, Scan))
    return [source for source in sources if isinstance(source, FrameSource)]


def fixed_sources(nodes: Iterable[Plan]) -> list[FixedFiles]:
    sources = dict.fromkeys(node.source for node in nodes if isinstance(node, Scan))
    return [source for source in sources if isinstance(source, FixedFiles)]


def nodes_of(plans: Iterable[Plan]) -> list[Plan]:
    """Each node once, after its inputs. The plan that made materialized rows counts as their input."""
    found: dict[Plan, None] = {}

    def visit(plan: Plan) -> None:
        for node in walk(plan):
            if node not in found and isinstance(node, Materialized):
                visit(_origin(node))
            found.setdefault(node)

    for plan in plans:
        visit(plan)
    return list(found)


def _settings(node: Plan) -> Any:
    if not isinstance(node, Scan):
        return list(settings_of(node).values())
    if isinstance(source := node.source, FileSource):
        return source_form(source), source.named_paths
    return source_form(source), source.schema, source.pin()


def _origin(node: Materialized) -> Plan:
    plan: Plan = node.result.query.pinned.plan
    return plan
