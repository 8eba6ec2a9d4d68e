"""Which names set-up can have filled from `gang.generation` or `gang.step`. Others match only by chance."""

import dis
from types import FrameType

_LOADS = (
    "LOAD_FAST",
    "LOAD_DEREF",
    "LOAD_CLOSURE",
    "LOAD_GLOBAL",
    "LOAD_NAME",
    "LOAD_ATTR",
    "STORE_FAST_LOAD",
)
_RETURNED, ANY_NAME = "<returned>", "<any>"
_KEEP_NOTHING = frozenset({"print", "debug", "info", "warning"})


def filled_from(reader: FrameType, top: FrameType | None) -> set[str]:
    """The variables and attributes that get what that frame is reading, or anything made from one of them."""
    found = {_RETURNED}
    frame: FrameType | None = reader
    while frame and frame is not top:
        code = list(dis.get_instructions(frame.f_code))
        here = max(at for at, each in enumerate(code) if each.offset <= frame.f_lasti)
        if _RETURNED in found:
            found = found - {_RETURNED} | _targets(code, here)
        for at in range(here + 1, len(code)):
            if code[at].opname.startswith(_LOADS) and found & _names_in(code[at]):
                found |= _targets(code, at)
        frame = frame.f_back
    return found - {_RETURNED}


def _targets(code: list[dis.Instruction], start: int) -> set[str]:
    """Where the statement keeps that instruction's result. A test keeps it nowhere."""
    depth, first = 0, 0  # How many values lie above the result, and the next offset.
    for at in range(start + 1, len(code)):
        if (each := code[at]).offset < first:
            continue
        if each.opname.startswith(("RETURN_", "YIELD_")):
            return {_RETURNED}
        if each.opname.startswith("STORE_"):
            line = each.positions and each.positions.lineno
            on_line = [
                other for other in code[start + 1 :] if other.positions and other.positions.lineno == line
            ]
            is_of_item = any(other.opname in ("STORE_SUBSCR", "STORE_SLICE") for other in on_line)
            wanted = ("STORE_", *_LOADS) if is_of_item else "STORE_"
            return {name for other in on_line if other.opname.startswith(wanted) for name in _names_in(other)}
        if each.opname == "POP_TOP" and not depth:  # A call may keep its argument anywhere.
            line = each.positions and each.positions.lineno
            on_line = [other for other in code if other.positions and other.positions.lineno == line]
            return set() if any(_KEEP_NOTHING & _names_in(other) for other in on_line) else {ANY_NAME}
        if each.opname.startswith("POP_") and not depth:
            break
        if each.opname == "JUMP_FORWARD":
            first = each.argval
        depth = max(0, depth + dis.stack_effect(each.opcode, each.arg, jump=False))
    return set()


def _names_in(instruction: dis.Instruction) -> set[str]:
    names = instruction.argval if type(instruction.argval) is tuple else (instruction.argval,)
    return {name for name in names if type(name) is str}  # Python 3.13 joins two.
