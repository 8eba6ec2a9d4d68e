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
_ADDS = "add", "append", "extend", "insert", "setdefault", "update"


def is_own_state(module: ModuleType, change: Change) -> bool:
    codes = [each.__code__ for each in functions_of(module) if each.__globals__ is vars(module)]
    is_unset, (name, *steps) = _is_unset(change.before), change.path
    is_in_place = change.is_refill or (bool(steps) and isinstance(vars(module)[name], dict | list | set))
    if is_in_place and (is_unset or name.startswith("_")) and any(_fills(code, name) for code in codes):
        return True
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
        if not _has_arguments(code):
            if is_private or (is_unset and tested):  # No caller has chosen the value.
                return True
        elif name in tested and (is_private or is_unset):
            return True
    return False


def _has_arguments(code: CodeType) -> bool:
    arguments = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    return arguments not in ((), ("self",), ("cls",)) or bool(code.co_flags & (CO_VARARGS | CO_VARKEYWORDS))


@functools.lru_cache(4096)
def _fills(code: CodeType, name: str) -> bool:
    """As a cache is filled: by code that also looks into the container, or takes no value from its caller."""
    steps = [step for each in nested_code(code) for step in dis.get_instructions(each)]
    uses = [at for at, step in enumerate(steps) if (step.opname, step.argval) == ("LOAD_GLOBAL", name)]
    methods = {steps[at + 1].argval for at in uses if steps[at + 1].opname in READS_ATTRIBUTE}
    targets = {_start(step) for step in steps if step.opname == "STORE_SUBSCR"}
    stores = any(_start(steps[at]) in targets for at in uses) or not methods.isdisjoint(_ADDS)
    return stores and (len(uses) > 1 or "setdefault" in methods or not _has_arguments(code))


def _start(step: dis.Instruction) -> object:
    """Where its expression begins in the source. That of `name[key] = value` begins with the name."""
    return step.positions and (step.positions.lineno, step.positions.col_offset)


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
        return value is ABSENT or value is True or not value
    try:
        return len(value) == 0
    except Exception:
        return False
