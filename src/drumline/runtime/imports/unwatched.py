"""What can still be learnt about a module that was imported before Drumline was."""

import ast
import contextlib
import os
import time
from collections import Counter
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import ModuleType

from drumline.runtime.code_names import nested_code
from drumline.runtime.imports.variables import functions_of


def literals(source: bytes) -> dict[str, object]:
    """The variables whose value after its import is certain: each is bound once, to an immutable literal."""
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):
        return {}
    bound: Counter[str | None] = Counter()
    for node in ast.walk(tree):
        match node:
            case ast.alias("*") | ast.Name("globals" | "exec" | "vars" | "locals"):
                return {}
            case ast.Name(name, ast.Store() | ast.Del()):
                bound[name] += 1
            case ast.alias(name, other):
                bound[other or name] += 1
    found = {}
    for statement in tree.body:
        match statement:
            case ast.Assign([ast.Name(name)], value) | ast.AnnAssign(ast.Name(name), _, ast.expr() as value):
                with contextlib.suppress(ValueError, TypeError):
                    hash(literal := ast.literal_eval(value))
                    found[name] = literal
    return {name: literal for name, literal in found.items() if bound[name] == 1}


def was_edited(module: ModuleType, source: bytes) -> bool:
    """Whether its functions are not those of this source."""
    path = module.__file__ or ""
    try:
        if type(module.__loader__) is not SourceFileLoader or os.stat(path).st_ctime < _started_at():
            return False
        codes = set(nested_code(compile(source, path, "exec", dont_inherit=True)))
    except OSError:
        return False
    except (SyntaxError, ValueError):
        return True
    running = (function.__code__ for function in functions_of(module))
    return any(code.co_filename == path and code not in codes for code in running)


def _started_at() -> float:
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")
