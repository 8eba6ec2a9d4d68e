"""The modules' variables that count towards a function's digest."""

from types import FunctionType
from typing import Any

from drumline.runtime.code.code_names import READS_ATTRIBUTE, READS_GLOBAL, names_used
from drumline.runtime.code.ownership import is_installed_name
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
