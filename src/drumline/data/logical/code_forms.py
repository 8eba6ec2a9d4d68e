"""A function's code as its syntax tree, which neither Python's version nor layout and comments change."""

import ast
import linecache
import sys
import types
import warnings
from functools import lru_cache
from typing import Any

from drumline.runtime.code.code_names import nested_code

# What does not change a result. Decorators have been applied, and are described as values.
_IGNORED_FIELDS = {"annotation", "returns", "type_comment", "type_params", "kind", "ctx", "decorator_list"}
_Definition = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda


def code_form(function: types.FunctionType) -> Any:
    """Plain values. Without the source that it was compiled from, a function has only its bytecode."""
    code = function.__code__
    # A function that was unpickled may name a file on another machine.
    module = sys.modules.get(function.__globals__.get("__name__", ""))
    for path in (code.co_filename, getattr(module, "__file__", None)):
        if path and (node := _definition(code, "".join(linecache.getlines(path, function.__globals__)))):
            return [_tree_form(node.args), _tree_form(node.body)]
    return _bytecode_form(code)


def assignments(namespace: dict[str, Any], name: str) -> tuple[Any, set[str]]:
    """The form of the module's statements that assign to a name, and the names that they read."""
    source = "".join(linecache.getlines(namespace.get("__file__") or "", namespace))
    statements = [
        node
        for node in parse(source)[0].body
        if isinstance(node, ast.Assign | ast.AnnAssign | ast.AugAssign) and name in _names_in(node, ast.Store)
    ]
    return _tree_form(statements), {read for node in statements for read in _names_in(node, ast.Load)}


def _names_in(tree: ast.AST, use: type) -> set[str]:
    return {node.id for node in ast.walk(tree) if isinstance(node, ast.Name) and isinstance(node.ctx, use)}


@lru_cache(maxsize=32)
def parse(source: str) -> tuple[ast.Module, set[types.CodeType]]:
    try:
        with warnings.catch_warnings(action="ignore"):  # The user saw them when it was first compiled.
            return ast.parse(source), set(nested_code(compile(source, "", "exec", dont_inherit=True)))
    except (SyntaxError, ValueError):
        return ast.Module([], []), set()


@lru_cache(maxsize=32)
def _compiled_in_cell(source: str) -> set[types.CodeType]:
    """A notebook compiles each statement alone, which changes the bytecode of calls into modules."""
    with warnings.catch_warnings(action="ignore"):
        modules = (ast.Module([each], []) for each in parse(source)[0].body)
        return {
            code for each in modules for code in nested_code(compile(each, "", "exec", dont_inherit=True))
        }


def _definition(code: types.CodeType, source: str) -> _Definition | None:
    tree, compiled = parse(source)
    if code not in compiled and code not in _compiled_in_cell(source):
        return None  # The file has been edited since.
    found = [
        node
        for node in ast.walk(tree)
        if isinstance(node, _Definition)
        and getattr(node, "name", "<lambda>") == code.co_name
        and min(each.lineno for each in (node, *getattr(node, "decorator_list", ()))) == code.co_firstlineno
    ]
    if len(found) > 1:  # Of the lambdas on one line, it is the innermost whose body holds all its steps.
        spans = [
            ((line, column), (end_line, end_column))
            for line, end_line, column, end_column in code.co_positions()
            if column or end_column
        ]
        found = [node for node in found if spans and all(_holds(node.body, *span) for span in spans)]
    return found[-1] if found else None


def _holds(node: Any, start: tuple[Any, Any], end: tuple[Any, Any]) -> bool:
    return bool((node.lineno, node.col_offset) <= start and end <= (node.end_lineno, node.end_col_offset))


def _tree_form(node: Any) -> Any:
    """Leaves out empty fields, since new versions of Python add such."""
    if isinstance(node, list):
        return [_tree_form(item) for item in node if not _is_docstring(item)]
    if isinstance(node, ast.JoinedStr):  # Some versions add empty strings.
        return "JoinedStr", [_tree_form(part) for part in node.values if getattr(part, "value", None) != ""]
    if not isinstance(node, ast.AST):
        return node
    fields = [(name, value) for name, value in ast.iter_fields(node) if value is not None and value != []]
    kept = {name: _tree_form(value) for name, value in sorted(fields) if name not in _IGNORED_FIELDS}
    return type(node).__name__, kept, _tree_form(getattr(node, "decorator_list", []))


def _is_docstring(node: Any) -> bool:
    return isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant)


def _bytecode_form(code: types.CodeType) -> Any:
    constants = [
        _bytecode_form(each) if isinstance(each, types.CodeType) else each for each in code.co_consts
    ]
    return code.co_code, constants, code.co_names
