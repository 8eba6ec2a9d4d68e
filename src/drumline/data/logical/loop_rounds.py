"""Where a program stands at a call: the round of each loop around it, and the state that it read on the way.

Two rounds may make equal calls, and differ only in a file or a table that Drumline does not see. So a loop
counts as blind unless something shows which round it is in.
"""

import ast
import datetime as dt
import gc
import inspect
import numbers
import operator
import os
import re
from collections import Counter, deque
from collections.abc import Mapping, Set
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from msgspec import Struct

from drumline.data.logical import call_sites as sites
from drumline.data.logical import clock_readings as clock
from drumline.data.logical.call_sites import CallSite
from drumline.data.logical.code_forms import names_in
from drumline.data.logical.digests import Digester
from drumline.runtime.origins import Origins
from drumline.runtime.ownership import is_users

_NAMES = str, bytes, dt.date, os.PathLike
_COLLECTIONS = list, tuple, deque, Set, Mapping
_SEQUENCE_ITERATORS: set[type] = {type(iter([])), type(iter(()))}
# What is computed from these may differ in every attempt, and says nothing about the program's progress.
_UNSTEADY = {
    "now",
    "utcnow",
    "today",
    "time",
    "time_ns",
    "monotonic",
    "perf_counter",
    "getpid",
    "gethostname",
}
_UNSTEADY |= {"uuid4", "random", "secrets", "mkdtemp", "TemporaryDirectory", "st_size", "getsize"}
_UNSTEADY |= {"read_parquet", "scan_parquet", "read_parquet_schema", "read_table", "ParquetFile"}
_RANDOM_TEXT = re.compile(r"/tmp\w{8}\b|\b[0-9a-f]{8}(-?[0-9a-f]{4}){4}[0-9a-f]{8}\b")
_MOST_LABELS = 256  # Of one value, since notes store them.


class Values(Struct, frozen=True, array_like=True):
    digest: str = ""
    readings: list[clock.Reading] = []


class Round(Struct, frozen=True):
    """Notes of calls store it."""

    key: Values = Values()  # What the loops go by: their items, and what they change and test.
    labels: list[str] = []  # Digests of the key's names, dates and counts that are no measure of the data.
    state: dict[str, Values] = {}  # The plain variables that the program read on the way.
    is_blind: bool = False  # Two rounds of some loop may have the same key.
    interval: clock.Interval = clock.Interval(0, 0)

    def has_key_of(self, old: "Round", may_be_rounded: bool = False) -> bool:
        return self._match(self.key, old.key, old, may_be_rounded)

    def is_surely(self, old: "Round") -> bool:
        return not self.is_blind and self.has_key_of(old) and not self.changes_since(old)

    def changes_since(self, old: "Round") -> list[str]:
        """A variable that only one attempt has set is from a branch such as a first start's set-up."""
        shared = sorted(self.state.keys() & old.state.keys())
        return [name for name in shared if not self._match(self.state[name], old.state[name], old)]

    def is_surely_not(self, old: "Round") -> bool:
        """Labels that were only added show nothing: work may have arrived in a queue."""
        return bool(Counter(old.labels) - Counter(self.labels))

    def _match(self, new: Values, old: Values, before: "Round", may_be_rounded: bool = False) -> bool:
        return new.digest == old.digest and clock.all_follow_clock(
            old.readings, new.readings, before.interval, self.interval, may_be_rounded
        )


def current_round() -> Round:
    iterations, stack = _iterations(), sites.call_sites()
    origins = Origins([site.frame for site in stack], is_users, ["self"])
    unsteady = {name for name, read in origins.of.items() if _UNSTEADY & {each.lstrip(".") for each in read}}
    unsteady.discard("self")  # Its attributes have origins of their own.
    loops = [
        _Loop(node, site, stack[depth + 1 :], iterations)
        for depth, site in enumerate(stack)
        for node in site.loops()
    ]
    for loop in loops:
        loop.find_key(origins)
    # These differ in one round if earlier rounds were skipped, and the items say all that they do.
    targets = {name for loop in loops if loop.is_told_by_item for name in loop.targets}
    sources = targets.union(*(origins.of.get(name, ()) for name in targets))
    skips = {node for loop in loops for node in loop.skips}
    state = {
        f"{name} in {site.frame.f_code.co_qualname} ({site.frame.f_globals.get('__name__')})": _values(value)
        for site in stack
        for name, value in site.variables_read(sources, skips).items()
        if _counts(name, value, unsteady)
    }
    return Round(
        _values([loop.key for loop in loops]),
        [label for loop in loops for label in loop.labels(unsteady)],
        state,
        any(loop.is_blind for loop in loops),
        clock.Interval.until_now(),
    )


@dataclass
class _Loop:
    """A `for`, a `while`, a comprehension's clause, or a function that recursion or a library repeats."""

    node: ast.AST
    site: CallSite
    inner: list[CallSite]  # Of the functions between the loop and the call.
    iterations: list[tuple[Any, Any]]  # Shared by the loops, each of which takes its own.
    key: dict[str, Any] = field(default_factory=dict)  # By expression.
    moving: dict[str, Any] = field(default_factory=dict)  # The part of the key that each round changes.
    targets: set[str] = field(default_factory=set)
    skips: list[ast.AST] = field(default_factory=list)  # Code that only chooses among its items.
    is_told_by_item: bool = False
    is_blind: bool = False

    def find_key(self, origins: Origins) -> None:
        node, site = self.node, self.site
        is_told = False
        if isinstance(node, ast.For | ast.AsyncFor | ast.comprehension):
            is_told = self._read_items(node)
        elif not isinstance(node, ast.While):
            is_told = self._read_arguments()
        for guard in site.guards(node):
            changed = site.changed_reads(guard, node)
            self.key |= changed
            self.moving |= changed
            is_told |= not self.targets and any(_tells(*each, site, node) for each in changed.items())
            if self.is_told_by_item and names_in(guard, ast.Load) & self.targets and site.only_skips(guard):
                self.skips.append(guard)
        # A test that asks the outside world about no round in particular may pass in any of them.
        own = self.targets | {text.partition("[")[0] for text in self.moving if _is_varied(self.key[text])}
        own |= {name for name, read in origins.of.items() if read & own}
        guards = site.guards(node) + [guard for each in self.inner for guard in each.guards(each.function)]
        self.is_blind = not is_told or any(sites.asks_without(guard, own) for guard in guards)
        # Beside a value that each round fetches, a count may be only a limit that starts again.
        fetched = site.fetched_in(node, self.targets) & self.moving.keys()
        self.moving = {text: self.moving[text] for text in sorted(fetched or self.moving)}

    def labels(self, unsteady: set[str]) -> list[str]:
        """A number beside a name may be a statistic, as in `for column, nulls in counts.items()`."""
        steady = {text: value for text, value in self.moving.items() if not unsteady & _names_of(text)}
        parts = [(text, part) for text, value in steady.items() for part in _parts(value)]
        is_spelled_out = hasattr(self.node, "iter") and not sites.variables_in(self.node.iter)
        if not is_spelled_out and not all(isinstance(part, numbers.Integral) for _, part in parts):
            parts = [(text, part) for text, part in parts if isinstance(part, _NAMES)]
        return [Digester().digest([text, _plain(part, set())])[:12] for text, part in parts]

    def _read_items(self, node: ast.For | ast.AsyncFor | ast.comprehension) -> bool:
        target, items = node.target, node.iter
        if isinstance(target, ast.Tuple) and (counted := sites.arguments_of("enumerate", items)):
            target, items = target.elts[-1], counted[0]  # Its index shifts when finished items are left out.
        self._take_targets(names_in(target, ast.Store))
        self.skips.append(node.iter)
        if bounds := sites.arguments_of("range", items):
            items = bounds[min(1, len(bounds) - 1)]  # Wherever a count starts, its end says what it counts.
            self.is_told_by_item = not sites.variables_in(items)
        else:
            is_keyed = isinstance(items, ast.Call) and getattr(items.func, "attr", "") in ("items", "keys")
            self.is_told_by_item = self._find_item(self.site.value_of(target)) or is_keyed
        if self.is_told_by_item:
            self.targets |= names_in(node.target, ast.Store)
            return True
        # Equal values give equal items, so those that the items are computed from join the key.
        inputs = {name: self.site.scope.get(name) for name in sorted(sites.variables_in(items))}
        inputs = {name: each.tolist() if type(each) is np.ndarray else each for name, each in inputs.items()}
        self.key |= inputs
        self.is_told_by_item = bool(bounds)
        are_known = all(_is_varied(each) or inspect.ismodule(each) for each in inputs.values())
        return are_known and not sites.asks_without(items, set())

    def _read_arguments(self) -> bool:
        site = self.site
        arguments = inspect.getargvalues(site.frame).args
        self._take_targets({name for name in arguments if name != "self"})
        items = list(self.key.values())
        if site.is_recursive:
            # A depth or a count that starts again shows in the tests. A name or a list that stays does not.
            self.targets = set()
            self.moving = {}
            return False
        found = [item for item in items if self._find_item(item)]
        if found:
            return True
        # A library keeps its items to itself. Those that the call depends on are taken at their word.
        used = site.variables_read(set(), set()).keys() & self.targets
        return site.is_called_by_library and any(_plain(self.key[name], set()) is not None for name in used)

    def _take_targets(self, names: set[str]) -> None:
        self.targets = names
        self.moving = {name: self.site.scope.get(name) for name in sorted(names)}
        self.key = dict(self.moving)

    def _find_item(self, item: Any) -> bool:
        """Whether an item has a known place. Items may repeat, so the key gets how many are left like it."""
        found = [index for index, (given, _) in enumerate(self.iterations) if _was_given(item, given)]
        rests = [self.iterations[index][1] for index in found]
        # A number may be only an index into what is left to do, so all that follows it counts.
        left = [sum(isinstance(item, int) or _is_like(item, each) for each in rest) for rest in rests]
        self.key[f"left {len(self.key)}"] = sorted(left)
        if found:
            del self.iterations[found[0]]
        return bool(found) or isinstance(item, os.PathLike | dt.date)


def _iterations() -> list[tuple[Any, Any]]:
    """The last item and the rest of each list or tuple in iteration. A frame does not show its iterators."""
    states = [each.__reduce__() for each in gc.get_objects() if type(each) in _SEQUENCE_ITERATORS]
    places = [(state[1][0], state[2]) for state in states if len(state) > 2]
    return [(items[place - 1], items[place:]) for items, place in places if 0 < place <= len(items)]


def _was_given(item: Any, given: Any) -> bool:
    is_unpacked = type(item) is tuple and isinstance(given, tuple | list) and len(given) == len(item)
    return given is item or (is_unpacked and all(map(operator.is_, given, item)))


def _is_like(item: Any, other: Any) -> bool:
    return bool(_plain(item, set()) == _plain(other, set()))


def _tells(text: str, value: Any, site: CallSite, loop: ast.AST) -> bool:
    """Whether a value that a loop changes and tests is another in each round, which a status is not."""
    return _is_varied(value) and (not isinstance(value, str | bytes) or site.is_passed_on_below(text, loop))


def _is_varied(value: Any) -> bool:
    return not isinstance(value, bool) and _plain(value, set()) is not None


def _counts(name: str, value: Any, unsteady: set[str]) -> bool:
    """A float may be a timing, and a flag such as `is_first_start` names no round."""
    return name not in unsteady and not isinstance(value, float) and _is_varied(value)


def _names_of(text: str) -> set[str]:
    return {text, *re.findall(r"\w+", text)}


def _parts(value: Any) -> list[Any]:
    """The items or attributes of a record, or else the value itself."""
    if not isinstance(value, (*_NAMES, *_COLLECTIONS)) and is_users(type(value).__module__):
        value = getattr(value, "__dict__", None) or value
    parts = list(value) if isinstance(value, _COLLECTIONS) else [value]
    parts = list(value.values()) if isinstance(value, Mapping) else parts
    return parts if len(parts) <= _MOST_LABELS else []


def _plain(value: Any, seen: set[int]) -> Any:
    """A deep copy of the texts, numbers, containers and own objects in a value. Anything else is None."""
    if isinstance(value, str | os.PathLike):
        return _RANDOM_TEXT.sub("<random>", os.fsdecode(value))
    if isinstance(value, (*_NAMES, numbers.Number, range)):
        return value
    if id(value) in seen or isinstance(value, type):
        return None
    seen = seen | {id(value)}
    if isinstance(value, Set):
        return Digester().unordered(_plain(each, seen) for each in list(value))
    if isinstance(value, dict):
        return [_plain(pair, seen) for pair in list(value.items())]
    if isinstance(value, list | tuple | deque):
        return [_plain(each, seen) for each in list(value)]
    if not is_users(type(value).__module__) and type(value).__name__ not in ("Namespace", "SimpleNamespace"):
        return None
    return _plain(object.__getstate__(value), seen) or repr(getattr(value, "_value_", None))


def _values(value: Any) -> Values:
    digester = clock.ClockDigester()
    return Values(digester.digest(_plain(value, set())), digester.readings)
