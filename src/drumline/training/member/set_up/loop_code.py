"""The code of the loop, and which of set-up's values it names. That only refuses, or picks a stand-in."""

import argparse
import dis
import itertools
import re
from collections.abc import Iterable, Iterator, Mapping
from inspect import CO_GENERATOR
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

from xxhash import xxh3_64_hexdigest

from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried import bytecode
from drumline.training.member.carried.frames import ActiveCall
from drumline.training.member.carried.kinds import Globals
from drumline.training.member.carried.marks import summary_of
from drumline.training.member.set_up.late_imports import module_in
from drumline.training.member.set_up.record import Pair, Record

# Code that uses one of these can read a value without naming it.
_BUILT_IN = frozenset({"getattr", "vars", "globals", "locals", "eval", "exec"})
_READ_ANY = frozenset({"__dict__", "asdict", "astuple", "attrgetter", *(f"{each}()" for each in _BUILT_IN)})
# It reads globals so only with one of these.
_FIND_GLOBALS = frozenset(
    {"globals()", "eval()", "exec()", "__globals__", "f_globals", "__name__", "__main__"}
)
_UNCOUNTED = ("NOP", "EXTENDED_ARG", "NOT_TAKEN")  # They come and go with the layout of the lines.


class LoopCode:
    """Make it where the loop begins, from the calls that wait for the first epoch, by their labels."""

    def __init__(self, calls: Mapping[str, ActiveCall]) -> None:
        self._parts: dict[str, list[dis.Instruction]] = {}  # Of the user's functions.
        self._to_end: dict[str, list[dis.Instruction]] = {}  # The parts, with the code below the loop.
        is_inside = False  # Whether the loop has been found in a function that this one called.
        for label, (frame, site) in reversed(list(calls.items())):
            part = bytecode.loop_at(frame.f_code, site.offset)
            if not (part or is_inside):
                part = bytecode.following(frame.f_code, site.offset)
            elif part and not frame.f_code.co_flags & CO_GENERATOR:
                is_inside = True
            if is_users(frame.f_globals.get("__name__")):
                self._parts[label] = part
                self._to_end[label] = bytecode.following(frame.f_code, site.offset)

    def digests(self) -> dict[str, str]:
        """By function. Lines do not count, and neither does the code above and below the loop."""
        return {f"{label}()": _digest(part) for label, part in self._parts.items() if part}

    def reach_in(self, record: Record, is_to_end: bool = False, by_attribute: bool = False) -> "Reach":
        return Reach(record, self._to_end if is_to_end else self._parts, by_attribute)


class Reach:
    """What the code leads to by the names of variables and globals and, if `by_attribute`, of attributes.

    A library may read more, from a frame or from an object that it is given.
    """

    def __init__(
        self, record: Record, parts: Mapping[str, list[dis.Instruction]], by_attribute: bool
    ) -> None:
        words = {label: set(_words(part)) for label, part in parts.items()}
        self._record, self._by_frame, self._by_attribute = record, words, by_attribute
        self.words: set[str] = set().union(*words.values())
        self.code: list[CodeType] = []  # Of the user's functions that it leads to.
        self._called: set[int] = set()  # The classes that the loop reaches other than through an instance.
        self._reached = {0}
        self._spread()

    def _spread(self) -> None:
        record, known = self._record, -1
        while known != (known := len(self.words) + len(self._called)):  # A function brings its own words.
            waiting = list(self._reached)
            while waiting:
                for step, child in record.nodes[index := waiting.pop()].edges.items():
                    if not self._follows(index, step):
                        continue
                    obj = record.objects[child]
                    if step != "<class>" and issubclass(type(obj), type):
                        self._called.add(child)
                    if child not in self._reached:
                        self._reached.add(child)
                        waiting.append(child)
                        if type(obj) is FunctionType and not _is_of_a_dataclass(obj):
                            self._add_code(obj)

    def has(self, pair: Pair) -> bool:
        assert pair.above and pair.above.now is not None
        if pair.now in self._reached:
            return True
        return pair.above.now in self._reached and self._follows(pair.above.now, pair.path[-1])

    def border_above(self, pair: Pair) -> Pair:
        """Of one that it does not have: the variable or attribute that the code does not name."""
        while pair.above and pair.above.now not in self._reached:
            pair = pair.above
        return pair

    def _follows(self, index: int, step: Any) -> bool:
        if type(step) is not str:
            return True
        if not index:
            label, _, name = step.partition(".")
            words = self._by_frame.get(label)
            return words is None or not name.isidentifier() or name in words or bool(words & _READ_ANY)
        obj = self._record.objects[index]
        if type(obj) is Globals and not self._is_of_a_frame(obj):
            return True
        if module := module_in(step):
            return module.rpartition(".")[2] in self.words
        if step in ("__init__", "__post_init__") and issubclass(type(obj), type):
            return index in self._called or not self.words.isdisjoint(("type", "__class__"))
        is_by_name = type(obj) is Globals or (self._by_attribute and _is_read_by_name(obj))
        if step.startswith(("<", "__")) or not is_by_name:
            return True
        if type(obj) is Globals and self.words.isdisjoint(_FIND_GLOBALS):
            return step in self.words
        return step in self.words or not self.words.isdisjoint(_READ_ANY)

    def _add_code(self, function: FunctionType) -> None:
        words = set(_words(bytecode.instructions_of(function.__code__)))
        # A library's closure reads by `getattr` only what is handed over to it.
        is_own = is_users(function.__globals__.get("__name__"))
        self.words |= words if is_own else words - _READ_ANY - _FIND_GLOBALS
        self.code += [function.__code__] * is_own

    def _is_of_a_frame(self, found: Globals) -> bool:
        return any(self._record.objects[at] is found for at in self._record.nodes[0].edges.values())


def _is_read_by_name(obj: Any) -> bool:
    """False if a library's code may read it, as that of a base class can."""
    cls = obj if issubclass(type(obj), type) else type(obj)
    if cls in (ModuleType, SimpleNamespace, argparse.Namespace):
        return True
    return all(is_users(base.__module__) for base in cls.__mro__[:-1]) and cls is not object


def _is_of_a_dataclass(function: FunctionType) -> bool:
    """A dataclass's own methods read all of its fields, to print, compare or copy them."""
    code = function.__code__
    is_generated = code.co_filename == "<string>" and code.co_qualname.startswith("__create_fn__")
    return is_generated or function.__globals__.get("__name__") == "dataclasses"


def _words(instructions: Iterable[dis.Instruction]) -> Iterator[str]:
    for each in instructions:
        if type(each.argval) is CodeType:
            yield from _words(dis.get_instructions(each.argval))
        elif each.opname == "IMPORT_NAME":
            yield from each.argval.split(".")
        elif each.opname.startswith(("LOAD_", "STORE_FAST_LOAD", "IMPORT_FROM")):
            found = each.argval if isinstance(each.argval, tuple | frozenset) else (each.argval,)
            yield from (part for word in found if type(word) is str for part in _parts_of(word))
            if each.opname == "LOAD_GLOBAL" and each.argval in _BUILT_IN:  # `model.eval()` is not one.
                yield f"{each.argval}()"


def _parts_of(word: str) -> list[str]:
    """A format such as "{0.rate}" names an attribute too."""
    return [word, *word.replace("}", ".").replace(":", ".").split(".")] if "{" in word else [word]


def _digest(part: Iterable[dis.Instruction]) -> str:
    counted = [each for each in part if each.opname not in _UNCOUNTED]
    places = {each.offset: at for at, each in enumerate(counted)}
    described: list[object] = []
    for each in counted:
        if each.opcode in dis.hasjrel:
            described.append((each.opname, places.get(each.argval)))
        elif each.opcode in dis.haslocal or each.opcode in dis.hasfree:
            # Which instruction reaches a variable depends on the code outside the loop too.
            names = each.argval if type(each.argval) is tuple else (each.argval,)
            actions = re.findall("LOAD|STORE|DELETE", each.opname)
            described += itertools.zip_longest(actions, names)
        else:
            described.append((each.opname, _of(each.argval)))
    return xxh3_64_hexdigest(ascii(described).encode())


def _of(argument: Any) -> object:
    if type(argument) is CodeType:
        return _digest(dis.get_instructions(argument))
    return summary_of(argument) if type(argument) is frozenset else ascii(argument)
