"""Tells whether a process that finds None in place of a connection will open its own."""

import ast
import functools
import linecache
import sys
from collections.abc import Iterator
from typing import NamedTuple

from drumline.runtime.variables.recording import record


class _Use(NamedTuple):
    name: object  # Of a variable, an attribute or a key.
    assigns: bool


def is_opened_when_missing(name: object, scripts: tuple[str, ...] = ()) -> bool:
    """Whether one of the user's functions looks at that name, and then assigns it or calls one that does.

    Any other code may take None to mean that there is nothing to do. Without a source, the answer is yes.
    """
    sources = ["".join(linecache.getlines(path)) for path in scripts]
    return not all(sources) or _is_opened(name, (*sources, *users_sources()))


def users_sources() -> tuple[str | bytes, ...]:
    main = getattr(sys.modules["__main__"], "__file__", None) or ""
    return "".join(linecache.getlines(main)), *(each.source for each in record.modules.copy().values())


@functools.lru_cache(256)
def _is_opened(name: object, sources: tuple[str | bytes, ...]) -> bool:
    functions = [each for source in sources for each in _functions_in(source)]
    opening = {_Use(name, True)}
    while more := {_Use(own, False) for own, uses in functions if not opening.isdisjoint(uses)} - opening:
        opening |= more
    look = _Use(name, False)
    return any(look in uses and not opening.isdisjoint(uses[uses.index(look) + 1 :]) for _, uses in functions)


@functools.lru_cache(1024)
def _functions_in(source: str | bytes) -> list[tuple[str, list[_Use]]]:
    try:
        nodes = ast.walk(ast.parse(source))
    except SyntaxError:
        return []
    kinds = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
    return [(getattr(each, "name", ""), list(_uses(each))) for each in nodes if isinstance(each, kinds)]


def _uses(node: ast.AST) -> Iterator[_Use]:
    """In the order in which they run."""
    parts = list(ast.iter_child_nodes(node))
    if isinstance(node, ast.Assign | ast.AnnAssign | ast.NamedExpr):
        parts = [] if isinstance(node.value, ast.Constant) else parts[::-1]  # `db = None` opens nothing.
    if not (assigns := isinstance(getattr(node, "ctx", None), ast.Store)) or type(node) is not ast.Subscript:
        for part in parts:
            yield from _uses(part)
    match node:
        case ast.Name(id=name) | ast.Attribute(attr=name):
            yield _Use(name, assigns)
        case ast.Constant(value=key) | ast.Subscript(slice=ast.Constant(value=key)):
            yield _Use(key, assigns)
        case ast.Subscript(value=holder) if assigns:
            yield from (_Use(each.name, True) for each in list(_uses(holder))[-1:])
        case ast.BoolOp(op=ast.Or(), values=[first, ast.Call()]):  # As in `db or connect()`.
            yield from (_Use(each.name, True) for each in list(_uses(first))[-1:])
