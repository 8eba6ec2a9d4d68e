"""Finds a variable's keepers: the functions that look at it and may then change it, as a cache's do.

A worker has the program's value of a variable until it calls a keeper, and its own from then on. What the
program has set outright has no keepers. journal/what-workers-inherit.md says why.
"""

import functools
import os
from collections.abc import Iterator
from types import ModuleType
from typing import Any, NamedTuple

from drumline.runtime.imports.places import Code, Place, Program, identity, key_of
from drumline.runtime.imports.uses import Step, Use
from drumline.runtime.imports.variables import Change, functions_in, is_generator, part_of

Keeper = tuple[str, int]  # The file of a function, and its first line.

sent: set[Keeper] = set()  # The functions that this process has pickled whole.


class Kept(NamedTuple):
    keepers: frozenset[Keeper] = frozenset()
    stays: bool = False  # No worker could see its keeper's call: that is a library's, or travels whole.
    is_assigned: bool = False  # By the script.


class _Write(NamedTuple):
    code: Code
    use: Use
    is_within: bool  # It changes a part of the value, and leaves the value in its place.
    beside: frozenset[Place]  # All that its function changes.


def kept(program: Program, module: ModuleType, change: Change) -> Kept:
    search = _Search(program, module, change)
    writes = list(search.writes())
    if not is_generator(change.value) and any(map(search.is_outright, writes)):
        return Kept(is_assigned=any(each.code.file.is_script for each in writes))
    if search.is_cached_property():
        return Kept(stays=True)
    writes = [each for each in writes if change.is_refill or not each.is_within]
    guards = {code for each in writes for code in search.guards(each)}
    if setters := {each.code for each in writes if search.is_handed_a_value(each)}:
        guards &= setters  # A getter's call of it, for a default, is no reason to drop that value.
        writes = [each for each in writes if each.code in setters]
    keepers = [code for code in guards | {each.code for each in writes} if guards and code.body.line]
    making = set(map(key_of, functions_in([type(change.value).__new__])))  # Unpickling would call it.
    return Kept(
        frozenset((os.path.abspath(file.path), body.line) for file, body in keepers if not file.is_script),
        any(code.key in making or (code.file.is_script and code.key in sent) for code in guards),
    )


class _Search:
    def __init__(self, program: Program, module: ModuleType, change: Change) -> None:
        self._program, self._namespace, self._value = program, vars(module), change.value
        self._holders: list[Any] = [module]
        self._key = change.path[-1]
        self._places: set[Place] = set()
        for at, key in enumerate(change.path):
            self._places.add((identity(self._holders[-1]), key))
            if at or not key.startswith("_"):  # A loop of `setattr` over a module is for its public names.
                self._places.add((identity(self._holders[-1]), Step.ANY))
            self._holders.append(part_of(self._holders[-1], key))

    def writes(self) -> Iterator[_Write]:
        for code in self._program.writers_of([*self._holders, self._value]):
            trails = [
                (use, trail.places)
                for use in self._program.writes[code]
                for trail in self._program.trails(code, use.chain, self._holders)
                if trail.places
            ]
            for use, places in trails:
                is_within = places[-1] not in self._places
                if not is_within or any(holder == id(self._value) for holder, _ in places):
                    yield _Write(code, use, is_within, frozenset(each[-1] for _, each in trails))

    def is_cached_property(self) -> bool:
        classes = type(self._holders[-2]).__mro__
        return any(isinstance(vars(each).get(self._key), functools.cached_property) for each in classes)

    def is_handed_a_value(self, write: _Write) -> bool:
        """Whether its function is a setter that looks first, and the script calls that."""
        body, callers = write.code.body, self._program.callers[write.code]
        is_called = any(each.file.is_script and each.key not in sent for each, _ in callers)
        is_setter = body.has_arguments and not (body.returns or body.computes)
        return is_called and is_setter and self._guards(write.code, write.use.line, write)

    def is_outright(self, write: _Write) -> bool:
        """Whether the program makes this write, or hands a value down to it, with no guard on the way."""
        pending, seen = [(write.code, write.use.line)], set()
        while pending and write.use not in write.code.body.resets:
            code, line = step = pending.pop()
            is_inside, callers = code.file.namespace is self._namespace, self._program.callers[code]
            if code.file.is_script and code.key not in sent:
                return True
            if step in seen or code.file.is_script or self._guards(code, line, write):
                continue
            if not (is_inside or callers):
                return True
            seen.add(step)
            pending += (
                each
                for each in callers
                if code.body.has_arguments or not is_inside or each[0].file is code.file
            )
        return False

    def guards(self, write: _Write) -> Iterator[Code]:
        pending, seen = [(write.code, write.use.line)], set()
        while pending:
            if (step := pending.pop()) not in seen:
                seen.add(step)
                pending += self._program.callers[step[0]]
                if self._guards(*step, write):
                    yield step[0]

    def _guards(self, code: Code, line: int, write: _Write) -> bool:
        """Whether it has looked by that line at anything that the write's function changes."""
        if not code.body.line or (code == write.code and code.body.only_stores and code.body.has_arguments):
            return False
        # Other code than the module's may print a default, or hand it to a parser, before it assigns.
        looks = code.body.reads if code.file.namespace is self._namespace else code.body.tests
        reads = [(code, use) for use in looks if use.line <= line]
        lines = {use.line for _, use in reads}
        helpers = (each for each, at in self._program.callees[code] if at in lines and each != write.code)
        reads += ((each, use) for each in helpers for use in each.body.reads)
        holders = {holder for holder, _ in write.beside}
        for reader, use in reads:
            for places, value in self._program.trails(reader, use.chain, self._holders):
                if id(value) in holders or any(
                    (holder, key) in write.beside
                    or (holder, Step.ANY) in write.beside
                    or (key is Step.ANY and holder in holders)
                    for holder, key in places
                ):
                    return True
        return False
