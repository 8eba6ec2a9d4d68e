"""Tells whether a worker would open a connection from other environment variables than its caller did."""

import ast
import functools
import hashlib
import os
from collections.abc import Iterable, Iterator

from drumline.runtime.variables.recording import record

_READERS = "getenv", "environ", "environ.get"


def with_environment(salt: str, module: str, names: Iterable[object]) -> str:
    """A mark that has a digest of each variable that the openers of those names read."""
    source = home.source if (home := record.modules.get(module)) else b""
    read = sorted({each for name in names for each in _read_by_openers(source, name)})
    return " ".join([salt, *(f"{each}={_digest(salt, each)}" for each in read)])


def differing(mark: str) -> list[str]:
    salt, *pairs = mark.split()
    return [name for name, digest in (each.split("=") for each in pairs) if digest != _digest(salt, name)]


def _digest(salt: str, name: str) -> str:
    return hashlib.sha256(repr((salt, os.environb.get(name.encode()))).encode()).hexdigest()


@functools.lru_cache(256)
def _read_by_openers(source: bytes, name: object) -> set[str]:
    """Those that flow into an assignment of the name, by way of locals and the module's functions."""
    functions = [each for each in ast.walk(ast.parse(source)) if isinstance(each, ast.FunctionDef)]
    parts = [(each, value) for each in functions for value in _assigned(each, name)]
    read = set()
    for function, part in parts:
        for node in ast.walk(part):
            more: list[tuple[ast.FunctionDef, ast.AST]] = []
            match node:
                case ast.Call(reader, [ast.Constant(str(key)), *_]) | ast.Subscript(
                    reader, ast.Constant(str(key))
                ) if key.isidentifier() and ast.unparse(reader).endswith(_READERS):
                    read.add(key)
                case ast.Call(ast.Name(called) | ast.Attribute(ast.Name("self" | "cls"), called)):
                    more = [(each, each) for each in functions if each.name == called]
                case ast.Name(local):
                    more = [(function, value) for value in _assigned(function, local)]
            parts += [each for each in more if each not in parts]
    return read


def _assigned(function: ast.AST, name: object) -> Iterator[ast.AST]:
    for node in ast.walk(function):
        if isinstance(node, ast.If):
            if any(any(_assigned(each, name)) for each in (*node.body, *node.orelse)):
                yield node.test
        elif isinstance(node, ast.Assign | ast.AnnAssign | ast.AugAssign | ast.NamedExpr) and node.value:
            targets = node.targets if isinstance(node, ast.Assign) else [node.target]
            inside = (each for target in targets for each in ast.walk(target))
            if any(getattr(each, "id", getattr(each, "attr", "")) == name for each in inside):
                yield node.value
