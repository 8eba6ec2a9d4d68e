"""What the user's code is doing with the variable, attribute or entry whose name Python is looking up.

Every look-up counts as a use, unless it is seen here to be harmless. So doubt can only refuse a call.
"""

import dis
import functools
import itertools
import traceback
from types import CodeType, FrameType
from typing import Any, NamedTuple

from drumline.runtime.ownership import is_users
from drumline.runtime.variables.first_values import FirstValue
from drumline.runtime.variables.own import SCALARS
from drumline.runtime.variables.places import ABSENT, attributes_of

_NO_RESULT = "__getstate__", "__reduce__", "__reduce_ex__", "__repr__"
_BOOKKEEPING = "drumline", "cloudpickle", "pickle", "copyreg", "importlib", "_frozen_importlib"
_INDEXES = "BINARY_SUBSCR", "[]"


class _Use(NamedTuple):
    is_read: bool  # Not an assignment, `db or connect()`, or `if db is not None: db.close()`.
    is_assigned: bool = False
    adds_if_missing: bool = False  # As a memo does.
    is_indexed: bool = False
    key: dis.Instruction | None = None  # Gives that of `it[key]`, `it.get(key)` or `key in it`.
    attribute: str = ""


def needs_it(frame: FrameType) -> bool:
    package = str(frame.f_globals.get("__name__")).partition(".")[0]
    return package not in _BOOKKEEPING and _use(frame.f_code, frame.f_lasti).is_read


def assigns_it(frame: FrameType) -> bool:
    return is_users(frame.f_globals.get("__name__")) and _use(frame.f_code, frame.f_lasti).is_assigned


@functools.lru_cache(1024)
def may_add_to(name: str, code: CodeType, offset: int) -> bool:
    """Whether this look-up is a read, after which its function stores an entry in the dict of that name."""
    steps = list(dis.get_instructions(code))
    at = sum(each.offset <= offset for each in steps) - 1
    loads = (i for i in range(at + 1, len(steps)) if steps[i].argval == name)
    return _use(code, offset).is_read and any(_taker(steps[i + 1 :]) == "STORE_SUBSCR" for i in loads)


def takes_one_entry(frame: FrameType, value: Any) -> bool:
    use = _use(frame.f_code, frame.f_lasti)
    return (
        use.is_indexed or use.key is not None or bool(use.attribute and use.attribute in attributes_of(value))
    )


def finds_an_equal_part(frame: FrameType, value: Any, first: FirstValue, replaced: tuple[Any, ...]) -> bool:
    """Whether it gets what it would in the caller, who has `replaced` some parts, or else cannot go on so."""
    use, key = _use(frame.f_code, frame.f_lasti), ABSENT
    if first.size is None:
        key = use.attribute
    elif use.key and use.key.opname in ("LOAD_CONST", "LOAD_SMALL_INT"):
        key = use.key.argval
    elif use.key and use.key.opname.startswith(("LOAD_FAST", "LOAD_DEREF")):
        key = frame.f_locals.get(use.key.argval, ABSENT)
    if type(key) in SCALARS:
        return first.has_scalar(key) and key not in replaced
    if replaced or type(value) is not dict or not first.has_only_scalars:
        return False
    return use.adds_if_missing or (use.is_indexed and not _may_catch(frame))


def _may_catch(frame: FrameType) -> bool:
    frames = (each for each, _ in traceback.walk_stack(frame))
    own = itertools.takewhile(
        lambda each: not str(each.f_globals.get("__name__")).startswith("drumline."), frames
    )
    return any(each.f_code.co_exceptiontable for each in own)


@functools.lru_cache(1024)
def _use(code: CodeType, offset: int) -> _Use:
    steps = list(dis.get_instructions(code))
    at = sum(each.offset <= offset for each in steps) - 1
    step, following = steps[at], steps[at + 1 :]
    if (
        code.co_name in _NO_RESULT
        or step.opname.startswith(("STORE_", "DELETE_"))
        or _only_closes(step, following)
        or _calls_for_another(following)
    ):
        return _Use(is_read=False, is_assigned=step.opname.startswith("STORE_"))
    if len(following) < 2:
        return _Use(is_read=True)
    taker, key = _taker(following), None
    if following[0].opname == "CONTAINS_OP" and not step.is_jump_target:
        key = steps[at - 1]
    elif _taker(following[:2]) in _INDEXES:
        key = following[0]
    elif taker == "get":
        given = list(itertools.takewhile(lambda each: "CALL" not in each.opname, following[1:]))
        key = given[0] if 0 < len(given) <= 2 and all(map(_is_simple, given)) else None
    loads = (i for i, each in enumerate(_if_missing(following)) if each.argval == step.argval)
    return _Use(
        is_read=True,
        adds_if_missing=any(_taker(_if_missing(following)[i + 1 :]) == "STORE_SUBSCR" for i in loads),
        is_indexed=taker in _INDEXES,
        key=key,
        attribute=taker if following[0].opname == "LOAD_ATTR" else "",
    )


def _is_simple(step: dis.Instruction) -> bool:
    return step.opname.startswith(("LOAD_CONST", "LOAD_SMALL_INT", "LOAD_FAST", "LOAD_DEREF"))


def _only_closes(step: dis.Instruction, following: list[dis.Instruction]) -> bool:
    pairs = itertools.pairwise([step, *following[:5]])
    return any(one.argval == step.argval and other.argval == "close" for one, other in pairs)


def _if_missing(following: list[dis.Instruction]) -> list[dis.Instruction]:
    """What is sure to run if `key in it` finds none."""
    test, jump, *rest = following
    if test.opname != "CONTAINS_OP" or not jump.opname.startswith("POP_JUMP"):
        return []
    if bool(test.arg) == ("IF_TRUE" in jump.opname):
        rest = [each for each in rest if each.offset >= jump.argval > jump.offset]
    return list(
        itertools.takewhile(lambda each: not ("JUMP" in each.opname or "RETURN" in each.opname), rest)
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
    if following and following[0].opname in ("LOAD_METHOD", "LOAD_ATTR"):
        return str(following[0].argval)
    depth = 0
    for each in following:
        if (depth := depth + dis.stack_effect(each.opcode, each.arg)) <= 0:
            return each.argrepr or each.opname
    return ""
