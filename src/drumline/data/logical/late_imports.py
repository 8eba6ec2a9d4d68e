"""What a function can reach in the user's modules that it imports in its body. Only a worker may run them."""

import ast
import functools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from types import CodeType
from typing import NamedTuple

from drumline.runtime.code_names import imports_in, nested_code
from drumline.runtime.imports.unloaded import sources_behind
from drumline.runtime.imports.uses import parsed

_ALWAYS = ""
_PICKS_BY_NAME = "getattr", "globals", "vars", "eval"


class _Part(NamedTuple):
    """Of a module. It can run once all of `needs` have been mentioned."""

    needs: frozenset[str]
    mentions: set[str]


def reach_of_imports(code: CodeType, package: str | None, others: Iterable[CodeType]) -> set[str]:
    """The names that are mentioned there, as far as names alone tell. `others` may be handed the modules."""
    sources = sources_behind((name, package) for name in imports_in(code))
    pending = [part for source in sources for part in _parts(source)]
    codes = (each for outer in (code, *(others if pending else ())) for each in nested_code(outer))
    known = {_ALWAYS, *(name for each in codes for name in each.co_names)}
    names = set[str]()

    def can_run(part: _Part) -> bool:
        return part.needs <= known or not known.isdisjoint(_PICKS_BY_NAME)

    while ready := [each for each in pending if can_run(each)]:
        pending = [each for each in pending if not can_run(each)]
        names = names.union(*(part.mentions for part in ready))
        known |= names
    return names


@functools.cache
def _parts(source: bytes) -> list[_Part]:
    return list(_parts_of(parsed(source).body, None))


def _parts_of(statements: list[ast.stmt], owner: str | None) -> Iterator[_Part]:
    for node in statements:
        match node:
            case ast.If(ast.Compare(ast.Name("__name__"))):
                pass
            case ast.ImportFrom(_, aliases):
                yield from (_Part(frozenset([each.asname or each.name]), {each.name}) for each in aliases)
            case ast.ClassDef(name, bases, _, body, decorators):
                name = _ALWAYS if decorators else owner or name  # A decorator may put it in a registry.
                yield _Part(frozenset([name]), _mentions(*bases, *decorators))
                yield from _parts_of(body, name)
            case ast.FunctionDef(name) | ast.AsyncFunctionDef(name):
                # A library may call any method.
                holder = owner if owner is not None else _ALWAYS if node.decorator_list else name
                yield _Part(frozenset([holder]), _mentions(node))
            case _:
                yield _Part(frozenset([owner or _ALWAYS]), _mentions(node))


@functools.cache
def origins_in(source: bytes) -> dict[str, set[str]]:
    """For each variable that a module's top level binds, the names from which it makes it."""
    origins: dict[str, set[str]] = defaultdict(set)
    for node in parsed(source).body:
        match node:
            case ast.ImportFrom(_, aliases):
                for each in aliases:
                    origins[each.asname or each.name].add(each.name)
            case ast.Assign() | ast.AnnAssign():
                for part in ast.walk(node):
                    if isinstance(part, ast.Name) and isinstance(part.ctx, ast.Store):
                        origins[part.id] |= _mentions(node)
    return dict(origins)


def _mentions(*nodes: ast.AST) -> set[str]:
    names = set()
    for node in (each for root in nodes for each in ast.walk(root)):
        match node:
            case ast.Name(name, ast.Load()) | ast.Attribute(_, name, ast.Load()) | ast.alias(name):
                names.add(name)
    return names
