"""Finds a variable's keepers: the functions that look at it and may then change it, as a cache's do.

A worker has the program's value of a variable until it calls a keeper, and its own from then on. What the
program has set outright has no keepers. journal/what-workers-inherit.md says why.
"""

import os
from collections.abc import Iterator
from types import ModuleType
from typing import Any, NamedTuple

from drumline.runtime.imports.places import Code, Place, Program, identity
from drumline.runtime.imports.uses import Step, Use
from drumline.runtime.imports.variables import Change, is_generator, part_of

Keeper = tuple[str, int]  # The file of a function, and its first line.

sent: set[Keeper] = set()  # The functions that this process has pickled whole.


class Kept(NamedTuple):
    keepers: frozenset[Keeper] = frozenset()
    by_script: bool = False  # A keeper travels whole, so no worker can see when it is called.


class _Write(NamedTuple):
    code: Code
    use: Use
    is_within: bool  # It changes a part of the value, and leaves the value in its place.
    beside: frozenset[Place]  # All that its function changes.


def kept(program: Program, module: ModuleType, change: Change) -> Kept:
    search = _Search(program, module, change)
    writes = list(search.writes())
    if not is_generator(change.value) and any(map(search.is_outright, writes)):
        return Kept()
    writes = [each for each in writes if change.is_refill or not each.is_within]
    guards = {code for each in writes for code in search.guards(each)}
    keepers = [code for code in guards | {each.code for each in writes} if guards and code.body.line]
    return Kept(
        frozenset((os.path.abspath(file.path), body.line) for file, body in keepers if not file.is_script),
        any(code.file.is_script and code.key in sent for code in guards),
    )


class _Search:
    def __init__(self, program: Program, module: ModuleType, change: Change) -> None:
        self._program, self._namespace, self._value = program, vars(module), change.value
        self._holders: list[Any] = [module]
        self._places: set[Place] = set()
        for at, key in enumerate(change.path):
            self._places.add((identity(self._holders[-1]), key))
            if at or not key.startswith("_"):  # A loop of `setattr` over a module is for its public names.
                self._places.add((identity(self._holders[-1]), Step.ANY))
            self._holders.append(part_of(self._holders[-1], key))

    def writes(self) -> Iterator[_Write]:
        for code, uses in self._program.writes.items():
            trails = [
                (use, trail.places)
                for use in uses
                for trail in self._program.trails(code, use.chain, self._holders)
                if trail.places
            ]
            for use, places in trails:
                is_within = places[-1] not in self._places
                if not is_within or any(holder == id(self._value) for holder, _ in places):
                    yield _Write(code, use, is_within, frozenset(each[-1] for _, each in trails))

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
        helpers = (each for each, at in self._program.callees[code] if at <= line and each != write.code)
        reads = [(code, use) for use in code.body.reads if use.line <= line]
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
