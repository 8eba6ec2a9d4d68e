"""Tells whether the code that opens a missing connection may open another one than the program has.

That is so if the user's code also opens it with other arguments, as `init(url)` does beside a lazy `init()`.
"""

import ast
import functools
import re
from collections.abc import Iterator
from typing import NamedTuple

from drumline.runtime.ownership import is_users
from drumline.runtime.variables.recording import record
from drumline.runtime.variables.reopening import users_sources

_Function = ast.FunctionDef | ast.AsyncFunctionDef


class _Scope(NamedTuple):
    function: _Function | None  # None for a source's top.
    assignments: list[tuple[ast.expr, ast.expr]]  # But for those of locals.
    calls: list[ast.Call]  # But for those of libraries.
    tested: set[object]  # The names in its conditions.
    locals: set[str]


def may_open_another(module: str, name: object) -> bool:
    home = record.modules.get(module)
    return bool(home and _may_open_another(module.rpartition(".")[2], name, home.source, users_sources()))


@functools.lru_cache(256)
def _may_open_another(module: str, name: object, home: bytes, sources: tuple[str | bytes, ...]) -> bool:
    scopes = [(scope, source == home) for source in sources for scope in _scopes_in(source)]
    ways: dict[bool, set[str]] = {True: set(), False: set()}
    for scope, is_home in scopes:
        for target, value in scope.assignments:
            # A worker runs the top of the variable's own module too.
            if _name_of(target) == name and (
                scope.function if is_home else module in map(_name_of, ast.walk(target))
            ):
                for is_fallback, way in _ways(name, scope, value, [each for each, _ in scopes]):
                    ways[is_fallback].add(way)
    return bool(ways[True] and ways[False] - ways[True])


def _ways(name: object, scope: _Scope, value: ast.expr, scopes: list[_Scope]) -> Iterator[tuple[bool, str]]:
    """For each call that leads to this assignment: whether it is a fallback, and what it assigns."""
    value = value.values[-1] if isinstance(value, ast.BoolOp) else value
    if not (function := scope.function):
        yield False, _text(value, {})
        return
    used = _names(value) & set(_parameters(function))
    if name in scope.tested and not used:
        yield True, _text(value, {})
        return
    if used and used <= {
        each.id for _, each in scope.assignments if each is not value and type(each) is ast.Name
    }:
        return  # It keeps its arguments in variables, which travel.
    for caller in scopes:
        for call in caller.calls if caller is not scope else ():
            if _name_of(call.func) == function.name:
                given = dict(zip(_parameters(function), call.args, strict=False))
                given |= {
                    key: each.value for each in call.keywords for key in ([each.arg] if each.arg else used)
                }
                is_fixed = caller.locals.isdisjoint(_names(call) - {"self", "cls"})
                is_fallback = (name in caller.tested and is_fixed) or (
                    name in scope.tested and used.isdisjoint(given)
                )
                yield is_fallback, _text(value, _defaults(function) | given)


def _text(value: ast.expr, arguments: dict[str, ast.expr]) -> str:
    """With the arguments in place of their parameters, and without what stands before a dot."""

    def replaced(word: re.Match[str]) -> str:
        if word[0] in arguments:
            return _text(arguments[word[0]], {})
        if word[0].endswith("."):
            return f"{_text(arguments[word[0][:-1]], {})}." if word[0][:-1] in arguments else ""
        return word[0]

    return re.sub(r"'[^']*'|\w+[.=]?", replaced, ast.unparse(value)) + "".join(
        _text(each.value, arguments) for each in ast.walk(value) if isinstance(each, ast.FormattedValue)
    )


def _parameters(function: _Function) -> list[str]:
    given = function.args
    every = *given.posonlyargs, *given.args, given.vararg, *given.kwonlyargs, given.kwarg
    return [each.arg for each in every if each and each.arg not in ("self", "cls")]


def _defaults(function: _Function) -> dict[str, ast.expr]:
    given = function.args
    last = zip(reversed([*given.posonlyargs, *given.args]), reversed(given.defaults), strict=False)
    pairs = *last, *zip(given.kwonlyargs, given.kw_defaults, strict=True)
    return {each.arg: value for each, value in pairs if value}


def _names(node: ast.AST) -> set[str]:
    return {each.id for each in ast.walk(node) if isinstance(each, ast.Name)}


def _name_of(node: ast.AST) -> object:
    match node:
        case ast.Name(id=name) | ast.Attribute(attr=name):
            return name
        case ast.Constant(value=key) | ast.Subscript(slice=ast.Constant(value=key)):
            return key
    return None


@functools.lru_cache(1024)
def _scopes_in(source: str | bytes) -> list[_Scope]:
    try:
        nodes = list(ast.walk(ast.parse(source)))
    except SyntaxError:
        return []
    imported = (alias for each in nodes if isinstance(each, ast.Import) for alias in each.names)
    libraries = {each.asname or each.name for each in imported if not is_users(each.name)}
    return [_scope(each, libraries) for each in nodes if isinstance(each, ast.Module | _Function)]


def _scope(top: ast.AST, libraries: set[str]) -> _Scope:
    nodes = list(ast.iter_child_nodes(top))
    for node in nodes:
        nodes += () if isinstance(node, _Function) else ast.iter_child_nodes(node)
    scope = _Scope(top if isinstance(top, _Function) else None, [], [], set(), set())
    if scope.function:
        stored = (each.id for each in nodes if isinstance(each, ast.Name) and type(each.ctx) is ast.Store)
        scope.locals.update(stored, _parameters(scope.function))
        scope.locals.difference_update(
            *(each.names for each in nodes if isinstance(each, ast.Global | ast.Nonlocal))
        )
    for node in nodes:
        match node:
            case ast.Assign(targets, value) if not isinstance(value, ast.Constant):
                scope.assignments.extend(
                    (at, value) for at in targets if getattr(at, "id", "") not in scope.locals
                )
            case ast.Call(ast.Attribute(ast.Name(library))) if library in libraries:
                pass
            case ast.Call():
                scope.calls.append(node)
            case ast.If(test, body) if not any(_name_of(each) == "close" for each in ast.walk(body[0])):
                scope.tested.update(map(_name_of, ast.walk(test)))
            case ast.IfExp(test) | ast.BoolOp(values=[test, *_]):
                scope.tested.update(map(_name_of, ast.walk(test)))
    return scope
