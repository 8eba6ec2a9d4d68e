"""A function's bytecode can prove that it never reads an array, which then needs no digest and no watch."""

import dis
from types import CodeType

from drumline.training.member.carried.bytecode import READS_ANY_VARIABLE, instructions_of

_HARMLESS = ("flush", "close", "shape", "dtype")
# How many values lie above the container on the value stack.
_STORES = {"STORE_SUBSCR": 1, "STORE_SLICE": 2}


def only_assigns_into(code: CodeType, name: str) -> bool:
    """Say whether that local variable's elements are used in no other way than `name[...] = value`."""
    if name not in code.co_varnames or name in code.co_cellvars or READS_ANY_VARIABLE & {*code.co_names}:
        return False
    instructions = [each for each in instructions_of(code) if each.opname != "EXTENDED_ARG"]
    for at, each in enumerate(instructions):
        if "LOAD_FAST" not in each.opname:
            continue
        names = each.argval if type(each.argval) is tuple else (each.argval,)  # Python 3.13 joins two.
        for depth, loaded in enumerate(reversed(names[each.opname.startswith("STORE_") :])):
            if loaded == name and not _is_target(instructions[at + 1 :], depth):
                return False
    return True


def _is_target(later: list[dis.Instruction], depth: int) -> bool:
    if not depth and later[0].opname in ("LOAD_ATTR", "LOAD_METHOD"):
        return later[0].argval in _HARMLESS
    for each in later:
        if each.opname in _STORES:
            return depth == _STORES[each.opname]
        depth += dis.stack_effect(each.opcode, each.arg)
        if depth <= 0 or each.opcode in dis.hasjrel or each.opname in ("COPY", "SWAP"):
            break
    return False
