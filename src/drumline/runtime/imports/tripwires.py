"""Lets a worker see the first call of a keeper, which until then has code with one more line at its top."""

import ast
import functools
import warnings
from collections import defaultdict
from types import CodeType, FunctionType

from drumline.runtime.code_names import nested_code
from drumline.runtime.imports.keepers import Keeper
from drumline.runtime.imports.places import key_of
from drumline.runtime.imports.recording import record
from drumline.runtime.imports.uses import Function, first_line, parsed
from drumline.runtime.imports.variables import functions_of

_WIRE = "__import__('drumline.runtime.imports.following', fromlist=['follower']).follower.on_call({!r}, {})"

_laid: dict[Keeper, dict[FunctionType, CodeType]] = defaultdict(dict)  # With the code that each had.


def lay(keepers: set[Keeper], modules: list[str]) -> None:
    """In the functions that these modules have, which a decorator of another may have made."""
    sources = {each.module.__file__: each.source for each in record.modules.copy().values()}
    if not (keepers := {each for each in keepers if each[0] in sources}):
        return
    for function in (each for name in modules for each in functions_of(record.modules[name].module)):
        path, _ = key = key_of(function)
        if key in keepers and function not in _laid[key]:
            code, lines = function.__code__, frozenset(line for each, line in keepers if each == path)
            alike = [each for each in _wired(path, sources[path], lines) if _name(each) == _name(code)]
            if len(alike) == 1:
                _laid[key][function], function.__code__ = code, alike[0]


def lift(keeper: Keeper) -> None:
    for function, code in _laid.pop(keeper, {}).items():
        function.__code__ = code


def _name(code: CodeType) -> tuple[object, ...]:
    return code.co_firstlineno, code.co_qualname, code.co_freevars


@functools.lru_cache(64)
def _wired(path: str, source: bytes, lines: frozenset[int]) -> list[CodeType]:
    tree = parsed(source)
    for node in list(ast.walk(tree)):
        if isinstance(node, Function) and first_line(node) in lines:
            wire = ast.parse(_WIRE.format(path, first_line(node)), mode="eval").body
            for part in ast.walk(wire):
                ast.copy_location(part, node)
            if isinstance(node, ast.Lambda):
                node.body = ast.BoolOp(ast.Or(), [wire, node.body])
            else:
                node.body.insert(0, ast.Expr(wire))
    with warnings.catch_warnings(action="ignore"):
        return list(nested_code(compile(ast.fix_missing_locations(tree), path, "exec", dont_inherit=True)))
