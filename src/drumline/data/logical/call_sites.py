"""What the source of the user's waiting functions shows on the way to a call: loops, tests and reads."""

import ast
import contextlib
import functools
import sys
import traceback
from collections import deque
from collections.abc import Iterator
from itertools import takewhile
from types import FrameType, FunctionType
from typing import Any

from drumline.data.logical.code_forms import READS_GLOBAL, names_in, names_used, nodes_around
from drumline.runtime.ownership import is_users

_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
_REFERENCES = ast.Name, ast.Attribute, ast.Subscript
# These ask nothing of the world outside the program.
_PURE = {
    "range",
    "len",
    "enumerate",
    "zip",
    "sorted",
    "reversed",
    "list",
    "tuple",
    "set",
    "min",
    "max",
    "sum",
}
_PURE |= {"int", "str", "abs", "any", "all", "bool", "items", "keys", "values", "product", "count", "tqdm"}
_PURE |= {"arange", "linspace", "logspace", "geomspace", "date", "timedelta", "split"}
_REPORTS = {"print", "debug", "info", "warning"}


def call_sites() -> list["CallSite"]:
    """Outermost first. Of a recursion only the last level is left, since its depth starts again at 0."""
    sites: list[CallSite] = []
    for frame, _ in reversed(list(traceback.walk_stack(sys._getframe()))):
        if not is_users(frame.f_globals.get("__name__")):
            continue
        site = CallSite(frame, sites[-1] if sites else None)
        same = [depth for depth, each in enumerate(sites) if each.function is site.function]
        if same and frame.f_code.co_name.endswith(("comp>", "expr>")):  # It has a frame, but is no function.
            site.scope, site.is_repeated = sites[same[0]].scope | site.scope, sites[same[0]].is_repeated
        elif same:
            site.is_repeated = site.is_recursive = True
        sites[same[0] if same else len(sites) :] = [site]
    return sites


def user_stack() -> list[tuple[str, int]]:
    """The user's modules and lines that led here."""
    return [(str(site.frame.f_globals.get("__name__")), site.frame.f_lineno) for site in call_sites()]


class CallSite:
    """The place where one of the user's functions waits for a call."""

    def __init__(self, frame: FrameType, caller: "CallSite | None") -> None:
        self.frame, self.scope = frame, {**frame.f_globals, **frame.f_locals}
        nodes, self._end = nodes_around(frame)
        start = max((index for index, node in enumerate(nodes) if isinstance(node, _FUNCTIONS)), default=0)
        self._module, self.function, self._path = nodes[0], nodes[start], nodes[start:]
        self.name = getattr(self.function, "name", "<lambda>")
        self.is_recursive = start > 0 and self.name in self._names_reached(self.function)
        self.is_called_by_library = not caller or caller.frame is not frame.f_back
        self.is_repeated: bool = start > 0 and (
            self.is_recursive or not (caller and caller._calls_once(self))
        )

    def loops(self) -> Iterator[ast.AST]:
        """Those around the call, outermost first."""
        if self.is_repeated:
            yield self.function
        for node, inner in zip(self._path, self._path[1:], strict=False):
            is_loop = isinstance(node, ast.For | ast.AsyncFor | ast.While)
            if is_loop and inner not in (getattr(node, "iter", None), *getattr(node, "orelse", ())):
                yield node
            clauses = getattr(node, "generators", ())
            yield from takewhile(lambda clause: clause.iter not in self._path, clauses)

    def guards(self, loop: ast.AST) -> list[ast.AST]:
        """The conditions in a loop, one by one, on which it depends whether the call is reached."""
        tests: list[ast.AST] = list(getattr(loop, "ifs", ()))
        if isinstance(loop, ast.comprehension):
            loop = next(node for node in self._path if loop in getattr(node, "generators", ()))
        above = list(self._above(loop))
        for node in above:
            if isinstance(node, ast.If | ast.IfExp | ast.While):
                if node is loop or (not isinstance(node, ast.While) and (node in self._path or _jumps(node))):
                    tests.append(node.test)
            elif isinstance(node, ast.Try) and node not in self._path and _jumps(node):
                tests += node.body
            elif isinstance(node, ast.BoolOp) and node in self._path:
                tests += [each for each in node.values if self._is_above(each) and each not in self._path]
        tested = {name for test in tests for name in names_in(test, ast.Load)}
        flags = {name for name in tested if isinstance(self.scope.get(name), bool)}
        tests += [each.value for each in above if isinstance(each, ast.Assign) and flags & _stored(each)]
        return [part for test in tests for part in _conditions(test)]

    def only_skips(self, guard: ast.AST) -> bool:
        """Whether a condition passes over an item, and does not end the loop."""
        tests = (node for node in self._above(self.function) if isinstance(node, ast.If))
        found = [node for node in tests if guard in ast.walk(node.test)]
        return not any(isinstance(part, ast.Break | ast.Return) for node in found for part in ast.walk(node))

    def changed_reads(self, guard: ast.AST, loop: ast.AST) -> dict[str, Any]:
        """The variables, attributes and items in a condition that the loop changes, by their source text."""
        assigned = self.assigned_in(loop)
        targets = [each for each in ast.walk(loop) if isinstance(getattr(each, "ctx", None), ast.Store)]
        targets += [
            each.target
            for each in ast.walk(self._module)
            if isinstance(each, ast.AugAssign) and not isinstance(each.target, ast.Name)
        ]
        stored = {ast.unparse(each) for each in targets}
        found = {}
        for node in _references(guard):
            text, value = ast.unparse(node), self.value_of(node)
            is_queue = isinstance(value, list | set | deque) and self._is_receiver(text, loop)
            if text in stored or is_queue or names_in(node, ast.expr_context) & assigned:
                found[text] = value
        return found

    def assigned_in(self, loop: ast.AST) -> set[str]:
        """For a function, the parameters that it changes when it calls itself count too."""
        names = _stored(loop)
        if isinstance(loop, _FUNCTIONS) and self.is_recursive:
            parameters = [each.arg for each in loop.args.args if each.arg != "self"]
            for call in (node for node in ast.walk(loop) if _name_called(node) == self.name):
                given = dict(zip(parameters, getattr(call, "args", ()), strict=False))
                given |= {each.arg: each.value for each in getattr(call, "keywords", ())}
                names |= {name for name, value in given.items() if ast.unparse(value) != name}
        return names

    def fetched_in(self, loop: ast.AST, targets: set[str]) -> set[str]:
        """The variables that a loop sets by asking the outside world about none of its targets."""
        steps = (each for each in ast.walk(loop) if isinstance(each, ast.Assign | ast.NamedExpr))
        return {name for each in steps if asks_without(each.value, targets) for name in _stored(each)}

    def is_passed_on_below(self, text: str, loop: ast.AST) -> bool:
        """As a round's name is when the program marks it as done."""
        calls = (node for node in _walk(loop) if isinstance(node, ast.Call) and not self._is_above(node))
        return any(ast.unparse(part) == text for call in calls for part in ast.walk(call))

    def variables_read(self, sources: set[str], skips: set[ast.AST]) -> dict[str, Any]:
        """Those read on the way, apart from reads that only report, compute `sources` or lie in `skips`."""
        above = list(self._above(self.function))
        computing = {node for node in above if isinstance(node, ast.Assign) and _stored(node) & sources}
        left_out = (skips | computing) - set(self._path)
        names = {
            node.id
            for node in _walk(self.function, left_out)
            if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load) and self._is_above(node)
        }
        return {name: self.scope[name] for name in self._with_globals(names) & self.scope.keys()}

    def value_of(self, node: ast.AST) -> Any:
        """Of a variable, an attribute, an item or a tuple of them. None if it has none."""
        if not any(isinstance(part, ast.Call | ast.NamedExpr) for part in ast.walk(node)):
            with contextlib.suppress(Exception):
                return eval(ast.unparse(node), dict(self.scope))
        return None

    def _calls_once(self, callee: "CallSite") -> bool:
        """Whether the source here calls the function itself, as against handing it to `map` or a pool."""
        node = self._path[-1]
        if any(_name_called(part) == callee.name for part in ast.walk(node)):
            return True
        if not isinstance(node, ast.Call) or callee.is_called_by_library:
            return False
        if isinstance(node.func, ast.Subscript):  # A table of commands.
            return True
        called = self.value_of(node.func)
        called = called.func if isinstance(called, functools.partial) else called
        return is_users(getattr(called, "__module__", None) or "builtins")

    def _names_reached(self, node: ast.AST) -> set[str]:
        """The functions that some code calls, directly or through the user's other functions."""
        calls = [each for each in ast.walk(node) if isinstance(each, ast.Call)]
        own = [each for each in calls if ast.unparse(each.func).removeprefix("self.").isidentifier()]
        return self._with_globals(set(map(_name_called, own)))

    def _with_globals(self, names: set[str]) -> set[str]:
        pending = list(names)
        for name in pending:
            if (
                type(found := self.scope.get(name)) is FunctionType
                and found.__globals__ is self.frame.f_globals
            ):
                pending += sorted(set(names_used(found.__code__, READS_GLOBAL)).difference(pending))
        return set(pending)

    def _is_receiver(self, text: str, loop: ast.AST) -> bool:
        methods = (node.func for node in ast.walk(loop) if isinstance(node, ast.Call))
        return any(isinstance(each, ast.Attribute) and ast.unparse(each.value) == text for each in methods)

    def _above(self, node: ast.AST) -> Iterator[ast.AST]:
        return filter(self._is_above, _walk(node))

    def _is_above(self, node: Any) -> bool:
        return (getattr(node, "lineno", 0), getattr(node, "col_offset", 0)) < self._end


def arguments_of(function: str, node: ast.AST) -> list[ast.expr]:
    return node.args if isinstance(node, ast.Call) and _name_called(node) == function else []


def variables_in(node: ast.AST) -> set[str]:
    functions = {
        each.func for each in ast.walk(node) if _name_called(each) in _PURE and isinstance(each, ast.Call)
    }
    return {each.id for each in ast.walk(node) if isinstance(each, ast.Name) and each not in functions}


def asks_without(node: ast.AST, names: set[str]) -> bool:
    """Whether it makes a call that may read a file or a server, and mentions none of the names."""
    asks = any(isinstance(each, ast.Call) and _name_called(each) not in _PURE for each in ast.walk(node))
    return asks and not any(
        isinstance(each, _REFERENCES) and ast.unparse(each) in names for each in ast.walk(node)
    )


def _walk(node: ast.AST, left_out: frozenset[ast.AST] | set[ast.AST] = frozenset()) -> Iterator[ast.AST]:
    """Without nested definitions, and without calls that only report."""
    yield node
    for child in ast.iter_child_nodes(node):
        is_definition = isinstance(child, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef)
        if not is_definition and child not in left_out and _name_called(child) not in _REPORTS:
            yield from _walk(child, left_out)


def _references(node: ast.AST) -> Iterator[ast.AST]:
    """The longest ones, such as `self.state["round"]`. What a method is called on is none."""
    if isinstance(node, _REFERENCES) and not any(isinstance(part, ast.Call) for part in ast.walk(node)):
        yield node
    else:
        for child in node.args if isinstance(node, ast.Call) else ast.iter_child_nodes(node):
            yield from _references(child)


def _conditions(test: ast.AST) -> list[ast.AST]:
    if isinstance(test, ast.BoolOp):
        return [part for value in test.values for part in _conditions(value)]
    return [test]


def _jumps(node: ast.AST) -> bool:
    jumps = ast.Break, ast.Continue, ast.Return
    return any(isinstance(part, jumps) or _name_called(part) == "exit" for part in _walk(node))


def _stored(node: ast.AST) -> set[str]:
    return names_in(node, ast.Store)


def _name_called(node: ast.AST) -> str:
    called = node.func if isinstance(node, ast.Call) else None
    return getattr(called, "id", None) or getattr(called, "attr", "")
