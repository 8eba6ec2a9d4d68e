"""The modules' variables that count towards a function's digest."""

from collections.abc import Iterator
from types import FunctionType
from typing import Any

from drumline.errors import PicklingError
from drumline.runtime.code.code_names import READS_ATTRIBUTE, READS_GLOBAL, names_used
from drumline.runtime.code.ownership import is_installed_name, is_users
from drumline.runtime.code.serialization import dumps
from drumline.runtime.variables.api import Variable


def named_by(function: FunctionType, variables: list[Variable], changed: list[Variable]) -> dict[str, Any]:
    """Those that its code names. If it imports the user's modules, all `changed` too."""
    if not variables:
        return {}
    code, own = function.__code__, function.__globals__.get("__name__")
    names = set(names_used(code, READS_GLOBAL))
    attributes = set(names_used(code, (*READS_ATTRIBUTE, "IMPORT_FROM")))
    found = [
        each
        for each in variables
        if each.path[-1] in attributes
        or (each.module == own and len(each.path) == 1 and each.path[0] in names)
    ]
    if changed and not all(map(is_installed_name, names_used(code, ("IMPORT_NAME",)))):
        found += changed
    return dict(sorted({".".join((each.module, *each.path)): each.value for each in found}.items()))


def _changed_parts(name: str, old: Any, new: Any) -> Iterator[tuple[str, Any]]:
    """Release 0.5.0 counted only a dict's or an object's changed entries, as its jobs' notes still do."""
    is_object = type(old) is type(new) and hasattr(new, "__dict__") and is_users(type(new).__module__)
    before, now = (vars(old), vars(new)) if is_object else (old, new)
    if not (isinstance(before, dict) and isinstance(now, dict) and list(now)[: len(before)] == list(before)):
        yield name, new
        return
    for key, value in now.items():
        if key not in before or not _is_same(before[key], value):
            yield from _changed_parts(f"{name}.{key}", before.get(key), value)


def _is_same(old: Any, new: Any) -> bool:
    try:
        return dumps(old, "") == dumps(new, "")
    except PicklingError:  # A connection or the like, which did not count.
        return True
