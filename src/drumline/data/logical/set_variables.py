"""The values that the program has set in its modules, as far as a function depends on them."""

import ast
import contextlib
import datetime as dt
import functools
import os
import sys
import time
from collections.abc import Iterable
from importlib.machinery import PathFinder
from importlib.util import resolve_name
from pathlib import Path
from types import FunctionType
from typing import Any

from drumline.linux import stat_of
from drumline.runtime.code_names import READS_ATTRIBUTE, READS_GLOBAL, imports_in, names_used
from drumline.runtime.imports.edits import Edits
from drumline.runtime.imports.places import key_of
from drumline.runtime.imports.uses import parsed
from drumline.runtime.imports.variables import part_of
from drumline.runtime.ownership import is_installed


def named_by(function: FunctionType, edits: Edits, reached: Iterable[FunctionType]) -> dict[str, Any]:
    """Not those that a `reached` function keeps, of which each worker has its own."""
    if not edits:
        return {}
    code, own = function.__code__, function.__globals__.get("__name__")
    variables, attributes = names_used(code, READS_GLOBAL), names_used(code, READS_ATTRIBUTE)
    behind = _names_behind(imports_in(code), function.__globals__.get("__package__"))
    keepers = {(os.path.abspath(path), line) for path, line in map(key_of, reached)}
    found = {}
    for module, edit in ((each, edit) for each in edits for edit in edits[each]):
        name = edit.path[0]
        is_named = name in attributes or (module == own and name in variables)
        if (is_named and keepers.isdisjoint(edit.keepers)) or (name in behind and not edit.keepers):
            value = functools.reduce(part_of, edit.path, sys.modules[module])
            found[".".join(map(str, [module, *edit.path]))] = value
    return dict(sorted(found.items()))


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


def _names_behind(imports: Iterable[str], package: str | None) -> set[str]:
    """All that the user's modules mention which these imports bring in. Only a worker may have run them."""
    pending, seen, names = [(each, package) for each in imports], set(), set()
    for name, package in pending:
        with contextlib.suppress(ImportError, OSError):
            folders, parts = None, resolve_name(name, package).split(".")
            for count, part in enumerate(parts, 1):
                if not (spec := PathFinder.find_spec(part, folders)) or is_installed(spec.origin or "/-"):
                    break
                if spec.origin and spec.origin not in seen and spec.origin.endswith(".py"):
                    seen.add(spec.origin)
                    mentioned, imported = _contents(Path(spec.origin).read_bytes())
                    names |= mentioned
                    parent = ".".join(parts[: count - (spec.submodule_search_locations is None)])
                    pending += ((each, parent) for each in imported)
                folders = list(spec.submodule_search_locations or ())
    return names


@functools.cache
def _contents(source: bytes) -> tuple[set[str], list[str]]:
    names, imports = set(), list[str]()
    for node in ast.walk(parsed(source)):
        match node:
            case ast.Name(name, ast.Load()) | ast.Attribute(_, name, ast.Load()):
                names.add(name)
            case ast.Import(aliases):
                imports += (each.name for each in aliases)
            case ast.ImportFrom(module, aliases, level):
                names.update(each.name for each in aliases)
                imports += ("." * level + ".".join(filter(None, [module, each.name])) for each in aliases)
    return names, imports
