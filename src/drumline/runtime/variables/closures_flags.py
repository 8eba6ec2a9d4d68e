"""A flag in a closure, as in a decorator `once`, is withheld if the code behind it acts on a library.

A worker has neither that library's state nor the arguments with which the program made it. So a call that
tests the flag is refused.
"""

import ast
import functools
import linecache
from collections.abc import Callable, Iterator
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

from drumline.runtime.ownership import is_users
from drumline.runtime.variables.capturing import capturer
from drumline.runtime.variables.gaps import peek
from drumline.runtime.variables.guards import flags_in_closure, may_set_up, root_of
from drumline.runtime.variables.own import Unsent
from drumline.runtime.variables.places import put
from drumline.runtime.variables.recording import record


def withhold(name: str) -> None:
    """The module has just been given its caller's variables."""
    module = capturer.modules[name]
    for path, item in module.items.items():
        if module.imported.made.get(path) == (id(item.value), type(item.value)):
            continue
        is_cell = path[-1].startswith("<") and type(item.value) is bool
        if type(function := module.places.holders[path[:-1]] if is_cell else item.value) is FunctionType:
            _replace(function, f"{name}.{path[0]}", list(_hiding_flags(function)))


def withholding(function: FunctionType, set_state: Callable[..., None]) -> Callable[..., None]:
    """What completes the copy of a function that travels with its globals."""
    if not (flags := list(_hiding_flags(function))):
        return set_state
    space = function.__globals__.copy()
    name = next((name for name, each in space.items() if each is function), function.__qualname__)
    return functools.partial(_complete, set_state, f"{space['__name__']}.{name}", flags)


def _complete(
    set_state: Callable[..., None], name: str, flags: list[str], function: FunctionType, state: Any
) -> None:
    set_state(function, state)
    _replace(function, name, flags, ". Keep it in a module, and call it from a named function there")


def _replace(function: FunctionType, name: str, flags: list[str], advice: str = "") -> None:
    for flag in flags:
        put(
            function,
            f"<{flag}>",
            Unsent(f"{name} has set {flag}, so it would skip a library's set-up{advice}"),
        )


def _hiding_flags(function: FunctionType) -> Iterator[str]:
    for definition in _definitions_of(function) if function.__closure__ else ():
        for flag, done, guarded in flags_in_closure(definition):
            # A decorator passes on what its function returns.
            block = [
                ast.Expr(each.value) if type(each) is ast.Return and each.value else each for each in guarded
            ]
            if peek(function, f"<{flag}>") is done and _acts_on_a_library(function, block, {function}):
                yield flag


def _acts_on_a_library(function: FunctionType, code: list[Any], seen: set[FunctionType]) -> bool:
    for node in (each for part in code for each in ast.walk(part)):
        match node:
            case ast.Expr(ast.Call(called)) if may_set_up(node) and _is_librarys(_value(function, called)):
                return True
            case ast.Attribute(holder, ctx=ast.Store()) | ast.Subscript(holder, ctx=ast.Store()):
                if _is_librarys(_value(function, holder)):
                    return True
            case ast.Call(called) if type(inner := _value(function, called)) is FunctionType:
                if inner not in seen:
                    seen.add(inner)
                    if _acts_on_a_library(inner, _definitions_of(inner), seen):
                        return True
    return False


def _value(function: FunctionType, expression: ast.expr) -> Any:
    """Of the name with which it begins."""
    name, code = root_of(expression), function.__code__
    if name in code.co_freevars:
        return peek(function, f"<{name}>")
    return None if name in code.co_varnames else peek(function.__globals__, name)


def _is_librarys(value: Any) -> bool:
    if issubclass(type(value), ModuleType):
        return not is_users(value.__name__)
    return type(value) in (FunctionType, BuiltinFunctionType) and not is_users(value.__module__)


def _definitions_of(function: FunctionType) -> list[ast.AST]:
    name, code = function.__globals__.get("__name__", ""), function.__code__
    if home := record.modules.get(name):
        return _by_line(home.source).get(code.co_firstlineno, [])
    lines = linecache.getlines(code.co_filename) if name == "__main__" else []
    return _by_line("".join(lines)).get(code.co_firstlineno, [])


@functools.lru_cache(64)
def _by_line(source: bytes | str) -> dict[int, list[ast.AST]]:
    found: dict[int, list[ast.AST]] = {}
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):  # A notebook's cell need not be Python.
        return found
    for node in ast.walk(tree):
        if isinstance(node, ast.FunctionDef | ast.Lambda):
            first = min(each.lineno for each in (node, *getattr(node, "decorator_list", ())))
            found.setdefault(first, []).append(node)
    return found
