"""Follows the names in the user's code to the objects that they stand for now. It runs none of that code."""

import contextlib
import functools
import inspect
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from importlib.util import resolve_name
from types import FunctionType, MemberDescriptorType, MethodType, ModuleType
from typing import Any, NamedTuple

from drumline.runtime.imports.uses import Body, Call, Chain, Import, Parameter, Step, Use, bodies_of
from drumline.runtime.imports.variables import ABSENT, functions_in

DEEPEST_CALL = 3

Place = tuple[int, Any]  # The id of a namespace, a container or an object, and a key in it.


class Trail(NamedTuple):
    places: tuple[Place, ...]
    value: Any  # `ABSENT` if it is not known.


class Mentions(NamedTuple):
    """Of functions, in one that does not simply call them."""

    handed: set[tuple[str, int]]
    picked: set[tuple[str, int]]  # It may call them by a name that it computes.
    unknown: set[tuple[str, bool]]  # The attributes of unknown objects, with whether it calls each.


@dataclass(eq=False)
class File:
    path: str
    source: bytes | str
    namespace: dict[str, Any]
    is_script: bool = False
    callees: dict[Body, list[tuple[Call | Use, tuple[str, int]]]] = field(default_factory=dict)
    mentions: dict[Body, Mentions] = field(default_factory=dict)


class Code(NamedTuple):
    file: File
    body: Body

    @property
    def key(self) -> tuple[str, int]:
        return self.file.path, self.body.line


def identity(holder: object) -> int:
    return id(vars(holder) if issubclass(type(holder), ModuleType) else holder)


def _part(holder: Any, key: Any) -> Any:
    kind = type(holder)
    with contextlib.suppress(Exception):
        if issubclass(kind, ModuleType):
            return vars(holder).get(key, ABSENT)
        if issubclass(kind, dict) and dict.__contains__(holder, key):
            return dict.__getitem__(holder, key)
        if kind in (list, tuple):
            return holder[key]
        found = inspect.getattr_static(holder, key)
        return found.__get__(holder) if type(found) is MemberDescriptorType else found
    return ABSENT


class Program:
    """The user's files at one moment."""

    def __init__(self, files: Iterable[File]) -> None:
        self.codes = [Code(file, body) for file in files for body in bodies_of(file.source)]
        self._at = {code.key: code for code in self.codes}
        self.callers: dict[Code, list[tuple[Code, int]]] = defaultdict(list)  # With the line of each call.
        self.callees: dict[Code, list[tuple[Code, int]]] = defaultdict(list)
        self.handers: dict[Code, list[tuple[Code, int]]] = defaultdict(list)  # Those that pass arguments.
        self.writes: dict[Code, list[Use]] = {}
        self.keys = {key for code in self.codes for key in code.body.keys}  # All that the code spells out.
        self._writers: dict[int, set[int]] | None = None
        for code in self.codes:
            self._link(code)

    def codes_at(self, keys: Iterable[tuple[str, int]]) -> list[Code]:
        return [self._at[key] for key in keys if key in self._at]

    def forget_values(self) -> None:
        self._writers = None

    def writers_of(self, holders: list[Any]) -> list[Code]:
        """All that may write through one of these, so that no search goes through every function."""
        if self._writers is None:
            self._writers = defaultdict(set)
            for at, code in enumerate(self.codes):
                trails = (trail for use in self.writes[code] for trail in self.trails(code, use.chain))
                for holder in {holder for trail in trails for holder, _ in trail.places}:
                    self._writers[holder].add(at)
                if code.body.owner and self.writes[code]:
                    self._writers[id(functools.reduce(_part, code.body.owner, code.file.namespace))].add(at)
        kinds = (each if issubclass(type(each), type) else type(each) for each in holders)
        ids = {
            *map(id, holders),
            *map(identity, holders),
            *(id(base) for kind in kinds for base in kind.__mro__),
        }
        return [self.codes[at] for at in sorted({at for each in ids for at in self._writers.get(each, ())})]

    def _link(self, code: Code) -> None:
        file, body = code
        if body not in file.callees or file.is_script:
            uses: list[Call | Use] = [*body.calls, *body.reads]  # To read a property is to call it.
            file.callees[body] = [
                (use, key)
                for use in uses
                for trail in self.trails(code, use.chain)
                if isinstance(use, Call) or type(trail.value) is property
                for key in keys_of(trail.value)
            ]
        self.writes[code] = list(body.writes)
        for use, key in file.callees[body]:
            if callee := self._at.get(key):
                self.callers[callee].append((code, use.line))
                self.callees[code].append((callee, use.line))
                if isinstance(use, Call) and not use.is_bare:
                    self.handers[callee].append((code, use.line))
                if isinstance(use, Call):
                    self.writes[code] += _through(use, callee.body)
        if body.outer and body.outer.line:
            self.callers[code].append((Code(file, body.outer), body.line))

    def trails(self, code: Code, chain: Chain, selves: Iterable[Any] = (), depth: int = 0) -> Iterator[Trail]:
        """A method's first parameter may be any of `selves` that is of its class."""
        namespace, (root, *steps) = code.file.namespace, chain
        starts: list[Any] = []
        if type(root) is str:
            starts, steps = [namespace], [root, *steps]
        elif type(root) is Import:
            with contextlib.suppress(ImportError, KeyError):
                name = resolve_name(root.module, namespace.get("__package__"))
                starts = [sys.modules[name] if root.module else namespace]
        elif root.position == 0 and code.body.owner:
            owner = functools.reduce(_part, code.body.owner, namespace)
            kinds = ((each, each if issubclass(type(each), type) else type(each)) for each in selves)
            starts = [each for each, kind in kinds if any(base is owner for base in kind.__mro__)] or [owner]
        for start in starts:
            yield from self._walk(Trail((), start), None, steps, depth)

    def _walk(self, trail: Trail, holder: Any, steps: list[Any], depth: int) -> Iterator[Trail]:
        places, value = trail
        if not steps:
            yield trail
        elif steps[0] is Step.CALL or type(value) is property:
            rest = steps[steps[0] is Step.CALL :]
            for code in self.codes_at(keys_of(value) if depth < DEEPEST_CALL else ()):
                for chain in code.body.results:
                    for result in self.trails(code, chain, [holder], depth + 1):
                        yield from self._walk(Trail(places + result.places, result.value), None, rest, depth)
        elif value is ABSENT or value is None:
            return
        elif steps[0] is Step.ANY or steps[0] is Step.CONTENTS:
            if steps[0] is Step.ANY or issubclass(type(value), dict | list | set):
                yield Trail((*places, (identity(value), Step.ANY)), ABSENT)
        else:
            onward = Trail((*places, (identity(value), steps[0])), _part(value, steps[0]))
            yield from self._walk(onward, value, steps[1:], depth)


def keys_of(value: Any) -> list[tuple[str, int]]:
    """Of the functions that run when it is called."""
    if type(value) is MethodType:
        value = value.__func__
    is_class = issubclass(type(value), type)
    functions = functions_in([_part(value, "__new__"), _part(value, "__init__")] if is_class else [value])
    return [key_of(each) for each in functions]


def key_of(function: FunctionType) -> tuple[str, int]:
    return function.__code__.co_filename, function.__code__.co_firstlineno


def _through(call: Call, callee: Body) -> Iterator[Use]:
    """What a caller changes by handing it to a function that changes its argument."""
    for (root, *steps), _ in callee.writes:
        if type(root) is Parameter:
            handed = call.arguments.get(root.name) or call.arguments.get(
                root.position - bool(callee.owner), []
            )
            yield from (Use((*chain, *steps), call.line) for chain in handed)
