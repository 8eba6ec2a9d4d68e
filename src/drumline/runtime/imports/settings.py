"""Tells the program's settings, which travel, from the state of which each process has its own.

A variable is state if a worker may run code that changes it, unless the program has set it outright.
journal/what-workers-inherit.md says why.
"""

import enum
import functools
from collections.abc import Iterable, Iterator
from types import ModuleType
from typing import Any, NamedTuple

from drumline.runtime.imports.places import Code, Place, Program, identity
from drumline.runtime.imports.reach import Reach
from drumline.runtime.imports.uses import Step, Use
from drumline.runtime.imports.variables import Change, is_generator, part_of


class Kind(enum.Enum):
    STATE = enum.auto()
    SETTING = enum.auto()
    ASSIGNED = enum.auto()  # By the program, though workers may change it too.
    HANDED = enum.auto()  # To a setter, though workers may change it too.
    UNREAD = enum.auto()  # Only the program changes it, and no worker's code names it.


class _Write(NamedTuple):
    code: Code
    use: Use
    is_within: bool  # It changes a part of the value, and leaves the value in its place.
    beside: frozenset[Place]  # All that its function changes.


def kind_of(program: Program, reach: Reach, module: ModuleType, change: Change) -> Kind:
    search = _Search(program, reach, module, change)
    if search.is_cached_property():
        return Kind.STATE
    shown = list(search.writes())
    writes = [each for each in shown if not each.is_within or search.replaces_contents(each, change)]
    outright = [] if is_generator(change.value) else list(filter(search.is_outright, shown))
    if shared := [each for each in writes if each.code in reach.of_workers]:
        if any(map(search.adds_in_the_program, shared)):
            return Kind.STATE
        if any(each.code in reach.top for each in outright):
            return Kind.STATE if type(change.value) is bool and search.skips_work(shared) else Kind.ASSIGNED
        setters = list(filter(search.is_handed_a_value, writes))
        is_handed = outright or (setters and not any(map(search.is_called_by_workers, setters)))
        return Kind.HANDED if is_handed and not search.skips_work(shared) else Kind.STATE
    if outright:
        return Kind.SETTING
    if any(each.code in reach.of_program and each.use not in each.code.body.resets for each in writes):
        return Kind.SETTING if change.path[0] in reach.named_by_workers else Kind.UNREAD
    return Kind.SETTING if search.is_the_programs_doing(change, writes) else Kind.STATE


class _Search:
    def __init__(self, program: Program, reach: Reach, module: ModuleType, change: Change) -> None:
        self._program, self._reach, self._namespace, self._value = program, reach, vars(module), change.value
        self._holders: list[Any] = [module]
        self._key = change.path[-1]
        self._places: set[Place] = set()
        for at, key in enumerate(change.path):
            self._places.add((identity(self._holders[-1]), key))
            if at or not key.startswith("_"):  # A loop of `setattr` over a module is for its public names.
                self._places.add((identity(self._holders[-1]), Step.ANY))
            self._holders.append(part_of(self._holders[-1], key))

    def is_the_programs_doing(self, change: Change, writes: list[_Write]) -> bool:
        """For a change that the source does not show, such as one that a library has made."""
        reach, holder = self._reach, self._value if change.is_refill else self._holders[-2]
        only_program = reach.of_program - reach.of_workers

        def leads_to(code: Code, uses: Iterable[Use], places: set[Place]) -> bool:
            trails = (each for use in uses for each in self._program.trails(code, use.chain, self._holders))
            return any(not places.isdisjoint(each.places) for each in trails)

        def is_lent_by(codes: set[Code]) -> bool:
            return any(leads_to(code, code.body.lent, {(identity(holder), Step.ANY)}) for code in codes)

        if is_lent_by(only_program):
            return True
        if holder is self._holders[0]:  # A module's own function would have to say `global`.
            return not writes or any(each.code in reach.of_program for each in writes)
        return not is_lent_by(reach.of_workers) and any(
            leads_to(code, code.body.reads, self._places) or self._is_aliased(code) for code in only_program
        )

    def _is_aliased(self, code: Code) -> bool:
        """As after `from settings import CONFIG`."""
        found = (code.file.namespace.get(key) for key in code.body.keys)
        return any(each is holder for each in found for holder in self._holders[1:] if each is not None)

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

    def replaces_contents(self, write: _Write, change: Change) -> bool:
        """A new container's entries may come from the function that fills the old one, as a cache's do."""
        is_filling = type(write.use.chain[-1]) is Step and type(change.before) is type(change.value)
        return change.is_refill or (is_filling and self._guards(write.code, write.use.line, write))

    def adds_in_the_program(self, write: _Write) -> bool:
        """Whatever the program set, the variable then holds that process's own count or entries too."""
        is_filling = write.is_within and type(write.use.chain[-1]) is Step
        is_adding = write.use in write.code.body.updates or (
            is_filling and self._guards(write.code, write.use.line, write)
        )
        return is_adding and write.code in self._reach.called_by_program

    def skips_work(self, writes: list[_Write]) -> bool:
        """Whether the program's value could keep a worker from a set-up that does more than store."""
        own = (each for each in writes if each.code.file.namespace is self._namespace)
        return any(each.code.body.acts and self._reach.of_workers & set(self.guards(each)) for each in own)

    def is_handed_a_value(self, write: _Write) -> bool:
        """Whether its function is a setter that looks first, and the program calls that."""
        body, callers = write.code.body, self._program.handers[write.code]
        is_called = any(each in self._reach.top and each not in self._reach.of_workers for each, _ in callers)
        is_setter = body.has_arguments and not (body.returns or body.computes)
        return is_called and is_setter and self._guards(write.code, write.use.line, write)

    def is_called_by_workers(self, setter: _Write) -> bool:
        """Other than by a getter of its module, for a default."""
        return setter.code in self._reach.entries or any(
            code in self._reach.of_workers
            and not (code.file is setter.code.file and self._guards(code, line, setter))
            for code, line in self._program.callers[setter.code]
        )

    def is_outright(self, write: _Write) -> bool:
        """Whether the program makes this write, or hands a value down to it, with no guard on the way."""
        pending, seen, top = [(write.code, write.use.line)], set(), self._reach.top
        while pending and write.use not in write.code.body.resets:
            code, line = step = pending.pop()
            is_inside, callers = code.file.namespace is self._namespace, self._program.callers[code]
            is_shared = code in self._reach.of_workers
            if code.file.is_script and not (is_shared and (code != write.code or any(self.guards(write)))):
                return True
            if code in top and not (is_shared or self._guards(code, line, write, only_tests=True)):
                return True
            if step in seen or code.file.is_script or self._guards(code, line, write):
                continue
            if not (is_inside or callers or is_shared):
                return True
            seen.add(step)
            if is_inside or is_shared:
                handers = self._program.handers[code] if write.code.body.stores_own else []
                helpers = (each for each in callers if each[0].file is code.file and each[0] not in top)
                callers = [*handers, *helpers]
            pending += callers
        return False

    def guards(self, write: _Write) -> Iterator[Code]:
        pending, seen = [(write.code, write.use.line)], set()
        while pending:
            if (step := pending.pop()) not in seen:
                seen.add(step)
                pending += self._program.callers[step[0]]
                if self._guards(*step, write):
                    yield step[0]

    def _guards(self, code: Code, line: int, write: _Write, only_tests: bool = False) -> bool:
        """Whether it has looked by that line at anything that the write's function changes."""
        if not code.body.line or (code == write.code and code.body.only_stores and code.body.has_arguments):
            return False
        # The program's own code may print a default, or hand it to a parser, before it assigns.
        is_strict = code.file.namespace is self._namespace or code in self._reach.of_workers
        looks = code.body.reads if is_strict and not only_tests else code.body.tests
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
