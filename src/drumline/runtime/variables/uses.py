"""What the user's code is doing with the variable, attribute or entry whose name Python is looking up."""

import dis
import functools
from types import CodeType, FrameType
from typing import Any, NamedTuple

from drumline.runtime.ownership import is_users
from drumline.runtime.variables.places import ABSENT

_NO_RESULT = "__getstate__", "__reduce__", "__reduce_ex__", "__repr__"


class _Use(NamedTuple):
    is_read: bool  # Not an assignment, `db or connect()`, or `if db is not None: db.close()`.
    adds_entries: bool = False  # The function does, as to a memo.
    is_indexed: bool = False
    key: dis.Instruction | None = None  # Gives that of `it.get(key)` or `key in it`.


def needs_it(frame: FrameType) -> bool:
    return is_users(frame.f_globals.get("__name__")) and _use(frame.f_code, frame.f_lasti).is_read


def may_miss_an_entry(frame: FrameType, container: Any) -> bool:
    """Unnoticed. An entry that is there, an error, and a function that adds what it lacks are all right."""
    use, key = _use(frame.f_code, frame.f_lasti), ABSENT
    if use.adds_entries or use.is_indexed:
        return False
    if use.key and use.key.opname == "LOAD_CONST":
        key = use.key.argval
    elif use.key and use.key.opname.startswith(("LOAD_FAST", "LOAD_DEREF")):
        key = frame.f_locals.get(use.key.argval, ABSENT)
    return type(key) not in (str, int) or key not in container


@functools.lru_cache(1024)
def _use(code: CodeType, offset: int) -> _Use:
    steps = list(dis.get_instructions(code))
    at = sum(each.offset <= offset for each in steps) - 1
    step, following = steps[at], steps[at + 1 :]
    if (
        code.co_name in _NO_RESULT
        or step.opname.startswith(("STORE_", "DELETE_"))
        or any(each.argval == "close" for each in following[:5])
        or _calls_for_another(following)
    ):
        return _Use(is_read=False)
    if len(following) < 2:
        return _Use(is_read=True)
    key = following[1] if following[0].argval == "get" else None
    loads = (i for i, each in enumerate(steps) if (each.opname, each.argval) == (step.opname, step.argval))
    return _Use(
        is_read=True,
        adds_entries=any(_taker(steps[i + 1 :]) in ("STORE_SUBSCR", "setdefault", "add") for i in loads),
        is_indexed=_taker(following) in ("BINARY_SUBSCR", "[]"),
        key=steps[at - 1] if following[0].opname == "CONTAINS_OP" else key,
    )


def _calls_for_another(following: list[dis.Instruction]) -> bool:
    """As in `db or connect()`. From Python 3.12, `or` tests a copy."""
    jump = next((each for each in following if each.opname not in ("COPY", "TO_BOOL")), None)
    if not (jump and "IF_TRUE" in jump.opname and following[0].opname in ("COPY", "JUMP_IF_TRUE_OR_POP")):
        return False
    skipped = [each.opname for each in following if each.offset < jump.argval]
    return bool(skipped) and skipped[-1].startswith("CALL")


def _taker(following: list[dis.Instruction]) -> str:
    """The method or operation that takes the value on top of the stack."""
    if following[0].opname in ("LOAD_METHOD", "LOAD_ATTR"):
        return str(following[0].argval)
    depth = 0
    for each in following:
        if (depth := depth + dis.stack_effect(each.opcode, each.arg)) <= 0:
            return each.argrepr or each.opname
    return ""
