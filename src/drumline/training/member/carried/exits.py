"""What a function's bytecode says about the ways out of one of its loops, be it a `for` or a `while`."""

import dis
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from functools import cache
from itertools import dropwhile, takewhile
from types import CodeType
from typing import NamedTuple

from drumline.training.member.carried.bytecode import (
    Site,
    index_at,
    instructions_of,
    line_of,
    reads_and_writes,
    successors_in,
    words_of,
)

_STATEMENTS = ("STORE_", "POP_TOP")
_TESTS_TRUTH = ("POP_JUMP", "TO_BOOL", "JUMP_IF")


class Flag(NamedTuple):
    """A literal that is assigned on the way out of a loop, to something that its rounds do not assign."""

    name: str
    is_variable: bool  # Or else an attribute, a key or a global.
    value: str  # Its `repr`.


@dataclass(frozen=True)
class Exits:
    """Of the loop that comes back to a site, within one round of the `for` loops around it."""

    line: int  # The site's.
    head: frozenset[str | int]  # The names and integers on that line.
    tests: frozenset[int]  # The lines that decide whether to leave, apart from `if batch is None`.
    tested: frozenset[str | int]  # The names, keys and integers on those.
    reasons: int  # The jumps on those that leave. Each side of an `or` has one.
    statements: frozenset[int]  # Roughly, the lines of a round's assignments and bare calls.
    flags: frozenset[Flag]
    stored: frozenset[tuple[str, bool]]  # What a round assigns, as the first two fields of a `Flag`.
    assigned: frozenset[str]  # The variables that a round assigns.
    uses: tuple[tuple[str, int], ...]  # Each variable that the item goes to, with a line that reads it.

    def lie_above_uses(self, counts: Collection[str]) -> bool:
        """Say whether the loop can be left only with its item unread. `counts` are not the item itself."""
        lines = [line for name, line in self.uses if name not in counts]
        return bool(lines and self.tests) and all(self.line < each < min(lines) for each in self.tests)


@cache
def exits_at(code: CodeType, site: Site) -> Exits:
    instructions, after = instructions_of(code), successors_in(code)
    start, outer = index_at(code, site.offset), {index_at(code, each) for each in site.loops}
    if site.own_loop is None:  # The compiler copies the test of a `while` to the loop's end.
        here = instructions[start].opname, instructions[start].positions
        start = max(at for at, each in enumerate(instructions) if (each.opname, each.positions) == here)
    before: list[list[int]] = [[] for _ in instructions]
    for index, each in enumerate(after):
        for successor in each:
            before[successor].append(index)
    ahead = _reached(after[start], after.__getitem__, outer)
    cycle = ahead & _reached(before[start], before.__getitem__, outer)
    ends = (at for at, each in enumerate(instructions) if each.opname in ("RETURN_VALUE", "RETURN_CONST"))
    leaving = _reached(ends, before.__getitem__, ()) - cycle  # Not by `raise`.

    targets = _targets(instructions[start + 1 :])
    reads = {at: targets & reads_and_writes(instructions[at])[0] for at in cycle}
    is_empty = {at for at in cycle if reads[at] and instructions[at + 1].opname.startswith(_TESTS_TRUTH)}
    jumps = [
        at
        for at in cycle
        if "JUMP" in instructions[at].opname and not leaving.isdisjoint(after[at])
        if at - 1 - (instructions[at - 1].opname == "TO_BOOL") not in is_empty
    ]
    tests = frozenset(line_of(instructions[at - 1]) for at in jumps)
    if site.own_loop is not None:
        way_out = [at for at in ahead - cycle if start < at < index_at(code, instructions[start].argval)]
    else:
        branches = (_branch(code, at, cycle) for at in cycle if line_of(instructions[at - 1]) in tests)
        way_out = sorted(set[int]().union(*branches))
    in_rounds = {place for at in cycle for place in _stored(instructions, at)}
    return Exits(
        line := line_of(instructions[start]),
        frozenset(word for each in instructions if line_of(each) == line for word in words_of(each)),
        tests,
        frozenset(
            word for at in cycle if line_of(instructions[at]) in tests for word in words_of(instructions[at])
        ),
        len(jumps),
        frozenset(
            line_of(instructions[at]) for at in cycle if instructions[at].opname.startswith(_STATEMENTS)
        ),
        frozenset(
            Flag(*place, value)
            for at in way_out
            for place in _stored(instructions, at) - in_rounds
            for value in _literals_on(instructions, line_of(instructions[at]))
        ),
        frozenset(in_rounds),
        frozenset(name for at in cycle for name in reads_and_writes(instructions[at])[1]),
        tuple((name, line_of(instructions[at])) for at in cycle - is_empty for name in reads[at]),
    )


def _reached(first: Iterable[int], step: Callable[[int], list[int]], walls: Collection[int]) -> set[int]:
    found, waiting = set(), list(first)
    while waiting:
        if (index := waiting.pop()) not in found and index not in walls:
            found.add(index)
            waiting += step(index)
    return found


def _targets(below: list[dis.Instruction]) -> set[str]:
    """The variables to which those instructions assign the item."""
    rest = dropwhile(lambda each: each.opname in ("CALL", "COPY"), below)
    stores = takewhile(lambda each: each.opname.startswith(("STORE_", "UNPACK_", "EXTENDED_ARG")), rest)
    return {name for each in stores for name in reads_and_writes(each)[1]}


def _branch(code: CodeType, test: int, cycle: set[int]) -> set[int]:
    """The block under that test, if it leaves the loop. Only indentation shows where a `while` ends."""
    instructions, after, indents = instructions_of(code), successors_in(code), dict[int, int]()
    for each in instructions:
        if each.positions and (column := each.positions.col_offset) is not None:
            indents[line_of(each)] = min(column, indents.get(line_of(each), column))
    indent = indents.get(line := line_of(instructions[test - 1]), 0)
    outside = {
        at
        for at, each in enumerate(instructions)
        if line_of(each) != line and indents.get(line_of(each), indent + 1) <= indent
    }
    return _reached(after[test], after.__getitem__, cycle | outside)


def _stored(instructions: list[dis.Instruction], at: int) -> set[tuple[str, bool]]:
    """The first two fields of a `Flag`."""
    if (each := instructions[at]).opname == "STORE_SUBSCR":
        key = instructions[at - 1]
        return {(key.argval, False)} if key.opname == "LOAD_CONST" and type(key.argval) is str else set()
    if "_FAST" in each.opname:
        return {(name, True) for name in reads_and_writes(each)[1]}
    is_named = each.opname.startswith("STORE_") and type(each.argval) is str
    return {(each.argval, each.opname == "STORE_DEREF")} if is_named else set()


def _literals_on(instructions: list[dis.Instruction], line: int) -> set[str]:
    found = set()
    for each in instructions:
        if line_of(each) == line and each.opname in ("LOAD_CONST", "LOAD_SMALL_INT", "LOAD_COMMON_CONSTANT"):
            found |= {each.argrepr, *map(repr, each.argval if type(each.argval) is tuple else [each.argval])}
    return found
