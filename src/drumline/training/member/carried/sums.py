"""What a function's bytecode says about its arithmetic: what it adds up, and what it divides steps by."""

import dis
import re
from functools import cache
from itertools import pairwise
from types import CodeType
from typing import Any

from drumline.training.member.carried.bytecode import instructions_of, reads_and_writes, words_of

_STEP = re.compile(r"^((global_|current_)?step|it|iter|iter_num|iteration)$")


@cache
def totals_in(code: CodeType) -> frozenset[str]:
    """Variables that are set once and then added to, and that are summed over the ranks."""
    summed = {name for each in _summed_in(code) for name in reads_and_writes(each)[0]}
    stores = [
        (name, _is_addition(before))
        for before, each in pairwise(instructions_of(code))
        for name in reads_and_writes(each)[1]
    ]
    return frozenset(name for name in summed if (name, True) in stores and stores.count((name, False)) == 1)


@cache
def divisors_of_steps(code: CodeType) -> frozenset[str]:
    """The names in each division of plain numbers that also names a count of steps."""
    found = set()
    for division in _divisions_in(code):
        inside = [each for each in instructions_of(code) if _lies_in(each, division)]
        names = [word for each in inside for word in words_of(each) if isinstance(word, str)]
        calls = sum(each.opname == "CALL" for each in inside) - sum(map(names.count, ("min", "max", "float")))
        if not calls and any(map(_STEP.search, names)):
            found |= {name for name in names if not _STEP.search(name)}
    return frozenset(found)


def _summed_in(code: CodeType) -> list[dis.Instruction]:
    """Those inside an `all_reduce` or a `sum(all_gather())` that is not divided by the gang's size."""
    instructions, sums, found = instructions_of(code), list[dis.Instruction](), []
    sizes = [each for each in instructions if each.argval == "size"]
    means = [division for division in _divisions_in(code) if any(_lies_in(size, division) for size in sizes)]
    read = (reads_and_writes(each)[0] for each in instructions if any(_lies_in(each, one) for one in means))
    averaged = set[str]().union(*read)
    for call in (each for each in instructions if each.opname.startswith("CALL")):
        inside = [each for each in instructions if _lies_in(each, call)]
        words = {each.argval if isinstance(each.argval, str) else each.argrepr for each in inside}
        is_sum = "all_reduce" in words or {"sum", "all_gather"} <= words
        if is_sum and not any(_lies_in(each, call) for each in sums):
            sums.append(call)
            stores_after = (reads_and_writes(each)[1] for each in instructions if each.offset > call.offset)
            is_mean = (
                any(_lies_in(call, each) for each in means)
                or next(filter(None, stores_after), set()) & averaged
            )
            if not is_mean and words.isdisjoint(("mean", "min", "max", "/")):
                found += inside
    return found


def _divisions_in(code: CodeType) -> list[dis.Instruction]:
    return [
        each for each in instructions_of(code) if each.opname == "BINARY_OP" and each.argrepr in ("/", "/=")
    ]


def _is_addition(instruction: dis.Instruction) -> bool:
    return instruction.opname == "BINARY_OP" and instruction.argrepr in ("+", "+=")


def _lies_in(inner: dis.Instruction, outer: dis.Instruction) -> bool:
    if not (inner.positions and outer.positions) or None in (*inner.positions, *outer.positions):
        return False
    ours: Any = inner.positions
    theirs: Any = outer.positions
    return bool(theirs[::2] <= ours[::2] and ours[1::2] <= theirs[1::2])
