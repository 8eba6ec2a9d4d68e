"""Tells the rounds of a program's loops apart, by the loops' own variables.

Two rounds may make equal calls, and differ only in a file or a table that Drumline does not see.
"""

import ast
import contextlib
import datetime as dt
import inspect
import numbers
import os
import sys
import traceback
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice
from types import FrameType
from typing import Any

from msgspec import Struct

from drumline.data.logical import clock_readings as clock
from drumline.data.logical.code_forms import is_library, names_in, nodes_around
from drumline.runtime.origins import Origins

_COMPREHENSIONS = ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp
_LABELS = str, bytes, dt.date, os.PathLike
# What is computed from these differs in every attempt, and says nothing about the program's progress.
_VOLATILE = {"now", "utcnow", "today", "time", "time_ns", "monotonic", "perf_counter", "environ", "getenv"}
_VOLATILE |= {"getpid", "gethostname", "uuid4", "random", "secrets", "mkdtemp", "TemporaryDirectory"}
_PARQUET_READERS = {"read_parquet", "scan_parquet", "read_parquet_schema", "read_table", "ParquetFile"}
_PARTS_SEEN = 100  # Of one variable.


class Values(Struct, frozen=True, array_like=True):
    digest: str = ""
    readings: list[clock.Reading] = []


class Round(Struct, frozen=True):
    """Where a program stands at a call. Notes of calls store it."""

    key: Values = Values()  # The loops' counters, and their other variables where a counter says too little.
    labels: Values = Values()  # The part of the key that names a round, and is no measure of the data.
    details: Values = Values()  # The loops' other variables, apart from floats, which may be timings.
    arguments: Values = Values()  # Of the user's functions on the stack.
    items: Values = Values()  # Those of the functions that a library called, which may be its loop's items.
    is_blind: bool = False  # A loop has no variable that tells its rounds apart.
    interval: clock.Interval = clock.Interval(0, 0)
    variables: Values = Values()  # The names, dates and counts that it used on the way, in a loop or not.

    def has_key_of(self, old: "Round", may_be_rounded: bool = False) -> bool:
        return self._match(self.key, old.key, old, may_be_rounded)

    def has_labels_of(self, old: "Round") -> bool:
        return self._match(self.labels, old.labels, old)

    def has_items_of(self, old: "Round") -> bool:
        return self._match(self.items, old.items, old)

    def has_variables_of(self, old: "Round") -> bool:
        return self._match(self.variables, old.variables, old)

    def is_surely(self, old: "Round") -> bool:
        pairs = (self.key, old.key), (self.details, old.details), (self.arguments, old.arguments)
        return not self.is_blind and all(self._match(*pair, old) for pair in pairs)

    def _match(self, new: Values, old: Values, before: "Round", may_be_rounded: bool = False) -> bool:
        return new.digest == old.digest and clock.all_follow_clock(
            old.readings, new.readings, before.interval, self.interval, may_be_rounded
        )


def user_stack() -> list[tuple[str, int]]:
    """The user's modules and lines that led here."""
    return [(str(frame.f_globals.get("__name__")), frame.f_lineno) for frame in _user_frames()]


def current_round() -> Round:
    loops: dict[
        ast.AST, _EnclosingLoop
    ] = {}  # Before Python 3.12, a comprehension is spread over two frames.
    for frame in (frames := _user_frames()):
        for node, end in _loops_around(frame):
            loops.setdefault(node, _EnclosingLoop(node, end)).read(frame)
    origins = Origins(frames[::-1], lambda module: not is_library(module))
    # The rows may be those that an earlier round has replaced.
    measured = _computed_from(_PARQUET_READERS, origins)
    steady = (origins.read & origins.of.keys()) - measured - _computed_from(_VOLATILE, origins)
    return Round(
        _values([loop.counters, loop.clues()] for loop in loops.values()),
        _values(loop.labels(measured) for loop in loops.values()),
        _values(loop.details() for loop in loops.values()),
        _values(filter(None, map(_arguments, frames))),
        _values(filter(None, map(_arguments, filter(_is_called_by_library, frames)))),
        any(loop.is_blind() for loop in loops.values()),
        clock.Interval.until_now(),
        _values(filter(None, (_labels_in(frame, steady) for frame in frames))),
    )


def _computed_from(functions: set[str], origins: Origins) -> set[str]:
    return {name for name, read in origins.of.items() if functions & {each.lstrip(".") for each in read}}


def _labels_in(frame: FrameType, names: set[str]) -> dict[str, Any]:
    scope = frame.f_locals
    values = ((name, scope[name]) for name in sorted(names & scope.keys()))
    return {name: value for name, value in values if isinstance(value, _LABELS) or type(value) is int}


@dataclass
class _EnclosingLoop:
    """A loop around the call, which ends at `end`, with the values of its variables."""

    node: ast.AST
    end: tuple[int, int]
    counters: dict[str, Any] = field(default_factory=dict)  # Its targets, or what its condition tests.
    others: dict[str, Any] = field(default_factory=dict)  # What it assigns, and reads on the way to the call.

    def __post_init__(self) -> None:
        node = self.node
        heads: list[Any] = [node] if isinstance(node, ast.For | ast.AsyncFor) else []
        heads += getattr(node, "generators", ())
        assigned = names_in(node, ast.Store)
        self._used = {
            each.id
            for each in ast.walk(node)
            if isinstance(each, ast.Name)
            and isinstance(each.ctx, ast.Load)
            and (each.lineno, each.col_offset) < self.end
        }
        self._counters = {name for head in heads for name in names_in(_without_index(head), ast.Store)}
        if isinstance(node, ast.While):
            self._counters = names_in(node.test, ast.expr_context) & assigned
        targets = {name for head in heads for name in names_in(head.target, ast.Store)}
        self._others = (assigned & self._used) - targets - self._counters
        self._only_counts = all(_is_call_of("range", head.iter) for head in heads)
        sources = {name for head in heads for name in names_in(head.iter, ast.Load)}
        self._is_fixed = bool(heads) and sources <= {
            "range",
            "enumerate",
            "zip",
        }  # Its items are spelled out.

    def read(self, frame: FrameType) -> None:
        scope = {**frame.f_globals, **frame.f_locals}
        own = {*frame.f_locals, *frame.f_code.co_names} & scope.keys()
        for name in sorted(own & self._counters):
            self.counters.setdefault(name, scope[name])
        for name in sorted(own & self._others):
            if _is_plain(scope[name]):
                self.others.setdefault(name, scope[name])

    def is_told_by_counters(self) -> bool:
        """A count that the body ignores may start again, as in `for _ in range(len(pending))`."""
        return any(name in self._used or not (self._only_counts or name == "_") for name in self.counters)

    def is_blind(self) -> bool:
        """A loop over spelled-out items, such as one of retries, can skip none without an `if`."""
        may_skip = any(
            isinstance(each, ast.If) and each.lineno <= self.end[0] for each in ast.walk(self.node)
        )
        return (may_skip or not self._is_fixed) and not self.is_told_by_counters() and not self.clues()

    def clues(self) -> dict[str, Any]:
        if self.is_told_by_counters():
            return {}
        return self.details() if self.counters else self.others

    def details(self) -> dict[str, Any]:
        return {name: value for name, value in self.others.items() if not isinstance(value, float)}

    def labels(self, measured: set[str]) -> list[Any]:
        """A number beside a name may be a statistic, as in `for column, nulls in counts.items()`."""
        named = (value for name, value in self.counters.items() if name not in measured)
        parts = [part for value in named for part in islice(_parts(value), _PARTS_SEEN)]
        if self._is_fixed or all(isinstance(part, numbers.Integral) for part in parts):
            return parts
        return [part for part in parts if isinstance(part, _LABELS)]


class _RoundDigester(clock.ClockDigester):
    def form(self, value: Any) -> str:
        # A dataset counts in the calls that read it.
        return "ours" if type(value).__module__.partition(".")[0] == "drumline" else super().form(value)


def _values(values: Iterable[Any]) -> Values:
    digester = _RoundDigester()
    return Values(digester.digest(list(values)), digester.readings)


def _user_frames() -> list[FrameType]:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return [frame for frame in frames if not is_library(frame.f_globals.get("__name__"))]


def _arguments(frame: FrameType) -> list[Any]:
    """Without `self`, whose attributes change as the program runs."""
    names, rest, keywords, scope = inspect.getargvalues(frame)
    values = (scope[name] for name in (*names, rest, keywords) if name in scope and name != "self")
    return list(filter(_is_plain, values))


def _is_called_by_library(frame: FrameType) -> bool:
    if not (caller := frame.f_back) or is_library(caller.f_globals.get("__name__")):
        return True
    return any(_is_call_of("map", part) for node in nodes_around(caller)[0][-1:] for part in ast.walk(node))


def _loops_around(frame: FrameType) -> Iterator[tuple[ast.AST, tuple[int, int]]]:
    """Those of the frame's own function, each with the place where the frame's call ends."""
    nodes, end = nodes_around(frame)
    for inner, node in zip(nodes[::-1], nodes[-2::-1], strict=False):
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda):
            return
        is_loop = isinstance(node, ast.For | ast.AsyncFor | ast.While)
        is_repeated = is_loop and inner not in (getattr(node, "iter", None), *getattr(node, "orelse", ()))
        if is_repeated or isinstance(node, _COMPREHENSIONS):
            yield node, end


def _without_index(head: Any) -> ast.AST:
    """The index of `enumerate` shifts when finished items are left out."""
    target: ast.AST = head.target
    return (
        target.elts[-1] if isinstance(target, ast.Tuple) and _is_call_of("enumerate", head.iter) else target
    )


def _is_call_of(name: str, node: ast.AST) -> bool:
    return isinstance(node, ast.Call) and isinstance(node.func, ast.Name) and node.func.id == name


def _is_plain(value: Any) -> bool:
    is_data = isinstance(value, (*_LABELS, numbers.Number, tuple, list, dict))
    return is_data or not is_library(type(value).__module__)


def _parts(value: Any) -> Iterator[Any]:
    """The items or attributes of a record, or else the value itself."""
    if not isinstance(value, _LABELS) and not is_library(type(value).__module__):
        with contextlib.suppress(TypeError):
            value = vars(value) or value
    if isinstance(value, Mapping):
        return iter(value.values())
    return iter(value if isinstance(value, tuple | list) else [value])
