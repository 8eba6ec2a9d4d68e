"""The values that the program has set in its modules, as far as a function depends on them."""

import datetime as dt
import functools
import os
import sys
import time
from collections.abc import Iterable, Sequence
from types import CodeType, FunctionType
from typing import Any

from drumline.data.logical.late_imports import origins_in, reach_of_imports
from drumline.linux import stat_of
from drumline.runtime.code_names import READS_ATTRIBUTE, READS_GLOBAL, names_used
from drumline.runtime.imports.edits import Edits
from drumline.runtime.imports.recording import record
from drumline.runtime.imports.uses import bodies_of
from drumline.runtime.imports.variables import part_of


def named_by(function: FunctionType, edits: Edits, reached: Sequence[FunctionType]) -> dict[str, Any]:
    """The `reached` functions may be handed the modules that it imports."""
    if not edits:
        return {}
    code, own = function.__code__, function.__globals__.get("__name__")
    variables, attributes = set(names_used(code, READS_GLOBAL)), set(names_used(code, READS_ATTRIBUTE))
    if imported := record.modules.get(str(own)):
        variables = variables - _only_written(code, imported.source)
    codes = (each.__code__ for each in reached)
    behind = reach_of_imports(code, function.__globals__.get("__package__"), codes)
    for module, each in record.modules.copy().items():
        behind |= _made_from(attributes | variables if module == own else attributes, each.source)
    found = {}
    for module, edit in ((each, edit) for each in edits for edit in edits[each]):
        name = edit.path[0]
        is_named = name in attributes or (module == own and name in variables)
        if is_named or name in behind:
            value = functools.reduce(part_of, edit.path, sys.modules[module])
            found[".".join(map(str, [module, *edit.path]))] = value
    return dict(sorted(found.items()))


def _made_from(names: Iterable[str], source: bytes) -> set[str]:
    """What a module's import has put into these variables, as by `SLOPE = config.ALL["slope"]`."""
    origins, pending, found = origins_in(source), list(names), set[str]()
    for name in pending:
        pending += (new := origins.get(name, set()) - found)
        found |= new
    return found


def _only_written(code: CodeType, source: bytes) -> set[str]:
    """The globals into which a function stores without looking, as `TIMES[name] = seconds` does."""
    bodies = [each for each in bodies_of(source) if each.line == code.co_firstlineno]
    if len(bodies) != 1 or any(each.outer is bodies[0] for each in bodies_of(source)):
        return set()
    return {use.chain[0] for use in bodies[0].writes} - {use.chain[0] for use in bodies[0].reads}


def without_clock_readings(values: dict[str, Any]) -> dict[str, Any]:
    """A module's start time is another in each process."""
    age_s = time.clock_gettime(time.CLOCK_BOOTTIME) - stat_of("self").started_ticks / os.sysconf("SC_CLK_TCK")

    def is_reading(value: Any) -> bool:
        if type(value) is dt.datetime:
            value = value.timestamp()
        if type(value) is not float or round(value, 3) == value:
            return False
        return any(now - age_s <= value <= now for now in (time.time(), time.monotonic()))

    return {name: None if is_reading(value) else value for name, value in values.items()}
