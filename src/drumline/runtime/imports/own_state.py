"""Tells a module's state of its own process, such as a counter or a connection, from settings.

Such state is kept by the module's own code, which tests it and then sets it. A setter only sets it.
"""

import dis
import functools
from inspect import CO_VARARGS, CO_VARKEYWORDS
from types import CodeType, ModuleType
from typing import Any

from drumline.runtime.code_names import READS_ATTRIBUTE, READS_GLOBAL, names_used, nested_code
from drumline.runtime.imports.variables import ABSENT, Change, functions_in, functions_of, part_of

_BUILDS = "__init__", "__post_init__", "__setattr__", "__setstate__"


def is_own_state(module: ModuleType, change: Change) -> bool:
    codes = [each.__code__ for each in functions_of(module) if each.__globals__ is vars(module)]
    is_unset, (name, *steps) = _is_unset(change.before), change.path
    if not steps:
        return not change.is_refill and _keeps(codes, name, is_unset, "STORE_GLOBAL", ("LOAD_GLOBAL",))
    users = [code for code in codes if name in code.co_names]
    holder: Any = vars(module)[name]
    for step in steps:
        if isinstance(holder, dict | list | tuple):
            if name.startswith("_") and (change.before is None or change.before is False):
                return True
        else:
            classes = (holder if isinstance(holder, type) else type(holder)).__mro__
            methods = functions_in(each for cls in classes for each in list(vars(cls).values()))
            own = [*users, *(each.__code__ for each in methods if each.__name__ not in _BUILDS)]
            if _keeps(own, step, is_unset, "STORE_ATTR", READS_ATTRIBUTE):
                return True
        holder = part_of(holder, step)
    return False


def _keeps(codes: list[CodeType], name: str, is_unset: bool, writes: str, reads: tuple[str, ...]) -> bool:
    is_private = name.startswith("_")
    for code in codes:
        written, tested = _uses(code, writes, reads)
        if name not in written:
            continue
        if (is_private or is_unset) and any(_tests_and_calls(each, name, code.co_name) for each in codes):
            return True
        arguments = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
        if arguments in ((), ("self",), ("cls",)) and not code.co_flags & (CO_VARARGS | CO_VARKEYWORDS):
            if is_private or (is_unset and tested):  # No caller has chosen the value.
                return True
        elif name in tested and (is_private or is_unset):
            return True
    return False


@functools.lru_cache(4096)
def _tests_and_calls(code: CodeType, name: str, setter: str) -> bool:
    """As in `if POOL is None: set_up()`."""
    used = names_used(code, READS_GLOBAL + READS_ATTRIBUTE)
    return name in used and setter in used[used.index(name) :]


@functools.lru_cache(4096)
def _uses(code: CodeType, writes: str, reads: tuple[str, ...]) -> tuple[set[str], set[str]]:
    """The names that it sets, and those of them that it reads first."""
    written: set[str] = set()
    read_first: set[str] = set()
    for step in (step for each in nested_code(code) for step in dis.get_instructions(each)):
        if step.opname == writes:
            written.add(step.argval)
        elif step.opname in reads and step.argval not in written:
            read_first.add(step.argval)
    return written, written & read_first


def _is_unset(value: Any) -> bool:
    """As state is before its first use. A setting mostly has a default."""
    if value is None or value is ABSENT or isinstance(value, int | float):
        return value is ABSENT or not value
    try:
        return len(value) == 0
    except Exception:
        return False
