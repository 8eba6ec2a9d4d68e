"""What each function of a source file reads, changes and calls, as far as its text says."""

import ast
import contextlib
import enum
import functools
import warnings
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

MOST_MEANINGS = 8  # Of one local name.

Function = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda
Chain = tuple[Any, ...]  # A global's name, a `Parameter` or an `Import`, and then attributes, keys and steps.

_BUILDS = "__init__", "__post_init__", "__setstate__"
_CASTS = "bool", "dict", "float", "int", "list", "Path", "set", "str", "tuple"
_REPORTS = "print", "debug", "info", "warn", "warning"
_OVERWRITES = {"update", "clear"}
_CHANGES = _OVERWRITES | {"add", "append", "appendleft", "discard", "extend", "insert", "move_to_end"}
_CHANGES |= {"pop", "popitem", "popleft", "remove", "reverse", "setdefault", "sort"}


class Step(enum.Enum):
    ANY = enum.auto()  # A key that is computed.
    CONTENTS = enum.auto()  # What a method such as `append` changes, if its object is a container.
    CALL = enum.auto()


class Parameter(NamedTuple):
    position: int
    name: str


class Import(NamedTuple):
    module: str


class Use(NamedTuple):
    chain: Chain
    line: int


class Call(NamedTuple):
    chain: Chain
    line: int
    arguments: dict[int | str, list[Chain]]
    is_bare: bool  # It has no arguments at all.


@dataclass(eq=False)
class Body:
    """A function without those that it defines, or a file's top level, whose line is 0."""

    line: int
    outer: "Body | None" = None
    owner: tuple[str, ...] = ()  # The class that its first parameter stands for.
    name: str = ""
    is_decorated: bool = False
    is_implicit: bool = False  # It is called without being named: a lambda, or a special method.
    has_arguments: bool = False
    only_stores: bool = True  # It stores what it is handed, and returns nothing.
    stores_own: bool = False  # Something that comes from its own variables, such as its arguments.
    acts: bool = False  # It makes a call for its effect, or stores what a call found out by itself.
    returns: bool = False
    computes: bool = False  # It stores something that does not come from its own variables.
    imports: list[str] = field(default_factory=list)  # Of a function.
    reads: list[Use] = field(default_factory=list)
    tests: list[Use] = field(default_factory=list)  # The reads that decide whether, or what, it writes.
    writes: list[Use] = field(default_factory=list)
    resets: set[Use] = field(default_factory=set)  # The writes that leave no value.
    updates: set[Use] = field(default_factory=set)  # Those that build on the old value, as `+=` does.
    calls: list[Call] = field(default_factory=list)
    results: list[Chain] = field(default_factory=list)
    lent: list[Use] = field(default_factory=list)  # What a call may change, if its result is not used.
    values: set[str] = field(default_factory=set)  # The names that it uses other than by calling them.
    attributes: list[tuple[str, bool, list[Chain]]] = field(default_factory=list)  # The flag marks a call.

    @functools.cached_property
    def keys(self) -> set[Any]:
        uses: list[Use | Call] = [*self.reads, *self.writes, *self.calls]
        return {key for chain in (*(use.chain for use in uses), *self.results) for key in chain}


def parsed(source: bytes | str) -> ast.Module:
    try:
        with warnings.catch_warnings(action="ignore"):  # The user saw them when it was first compiled.
            return ast.parse(source)
    except (SyntaxError, ValueError):
        return ast.Module([], [])


def imported_by(node: ast.AST) -> list[str]:
    match node:
        case ast.Import(aliases):
            return [each.name for each in aliases]
        case ast.ImportFrom(module, aliases, level):
            return ["." * level + ".".join(filter(None, [module, each.name])) for each in aliases]
    return []


def first_line(node: Function) -> int:
    """As its code has it."""
    return min(each.lineno for each in (node, *getattr(node, "decorator_list", ())))


@functools.cache
def bodies_of(source: bytes | str) -> list[Body]:
    reader = _Reader(Body(0), {}, [])
    try:
        reader.visit(parsed(source))
    except RecursionError:
        return []
    return reader.bodies


class _Reader(ast.NodeVisitor):
    def __init__(self, body: Body, meanings: dict[str, list[Chain]], bodies: list[Body]) -> None:
        self._body, self.bodies = body, bodies
        self._meanings = meanings  # Of names that are not simply globals.
        self._globals: set[str] = set()
        self._locals: set[str] = set()
        self._origins: dict[str, list[Use]] = {}  # What was read to make each local variable.
        self._drawn_on: list[Use] = []  # All reads so far, with those behind the local variables.
        self._classes: tuple[str, ...] = ()
        self._is_builder = self._is_testing = False
        self._callees: set[ast.AST] = set()
        bodies.append(body)

    def _chains(self, node: ast.AST | None) -> list[Chain]:
        """What an expression may stand for."""
        match node:
            case ast.Name(name):
                return self._meanings.get(name, [(name,)])
            case ast.Attribute(value, "__class__") | ast.Call(ast.Name("type" | "vars"), [value]):
                return self._chains(value)
            case ast.Attribute(value, "__dict__") | ast.NamedExpr(_, value):
                return self._chains(value)
            case ast.Attribute(value, name):
                return self._within(value, name)
            case ast.Subscript(value, key) | ast.Call(ast.Name("getattr"), [value, key, *_]):
                return self._within(value, _key(key))
            case ast.Call(ast.Name("globals")):
                return [(Import(""),)]
            case ast.Call(ast.Attribute(value, "get" | "setdefault") as callee, [key, *_]):
                return self._within(value, _key(key)) + self._within(callee, Step.CALL)
            case ast.Call(callee):
                return self._within(callee, Step.CALL)
            case ast.BoolOp(_, values):
                return [chain for value in values for chain in self._chains(value)]
            case ast.IfExp(_, first, second):
                return self._chains(first) + self._chains(second)
        return []

    def _within(self, node: ast.AST, step: Any) -> list[Chain]:
        return [(*chain, step) for chain in self._chains(node)][:MOST_MEANINGS]

    def _bind(self, name: str, chains: list[Chain]) -> None:
        known = self._meanings.get(name, [(name,)]) if name in self._locals or not self._body.line else []
        self._locals.add(name)
        self._meanings[name] = list(dict.fromkeys(known + chains))[:MOST_MEANINGS]

    def _read(self, chains: list[Chain], node: Any) -> None:
        self._body.reads += (uses := [Use(chain, node.lineno) for chain in chains])
        uses = uses + (self._origins.get(node.id, []) if isinstance(node, ast.Name) else [])
        self._drawn_on += uses
        self._body.tests += uses if self._is_testing else ()

    @contextlib.contextmanager
    def _testing(self, is_testing: bool = True) -> Iterator[None]:
        outer, self._is_testing = self._is_testing, self._is_testing or is_testing
        yield
        self._is_testing = outer

    def _visit_stored(self, value: ast.AST) -> None:
        """In `given or old`, the old value is only a default."""
        with self._testing(not isinstance(value, ast.BoolOp | ast.IfExp)):
            self.visit(value)

    def generic_visit(self, node: ast.AST) -> None:
        tests = [getattr(node, "test", None), getattr(node, "subject", None)]
        tests += node.values[:-1] if isinstance(node, ast.BoolOp) else ()
        tests += node.body if isinstance(node, ast.Try) and node.handlers else ()
        for child in ast.iter_child_nodes(node):
            with self._testing(any(child is each for each in tests)):
                self.visit(child)

    def _write(self, chains: list[Chain], node: Any, value: ast.AST | None) -> None:
        uses = [Use(chain, node.end_lineno) for chain in chains]
        self._body.writes += uses
        if isinstance(node, ast.AugAssign) or self._draws_on(value, chains):
            self._body.updates.update(uses)
        if value is None or (isinstance(value, ast.Constant) and value.value is None):
            self._body.resets.update(uses)
        elif any(not isinstance(chain[0], Parameter) or self._body.owner for chain in chains):
            parts = list(ast.walk(value))
            is_handed = any(isinstance(each, ast.Name) and each.id in self._locals for each in parts)
            calls = (each.func for each in parts if isinstance(each, ast.Call))
            self._body.computes |= not is_handed
            self._body.stores_own |= is_handed
            self._body.acts |= not is_handed and any(isinstance(each, ast.Call) for each in parts)
            is_default = isinstance(value, ast.BoolOp | ast.IfExp)
            self._body.only_stores &= is_default or all(map(self._is_given, parts))
            self._body.only_stores &= is_handed and all(getattr(each, "id", "") in _CASTS for each in calls)

    def _draws_on(self, value: ast.AST | None, chains: list[Chain]) -> bool:
        """Other than as a default."""
        if value is None or isinstance(value, ast.BoolOp | ast.IfExp):
            return False
        parts = list(ast.walk(value))
        drawn = {chain for part in parts for chain in self._chains(part)}
        drawn |= {use.chain for part in parts for use in self._origins.get(getattr(part, "id", ""), ())}
        return any((chain[1:] if chain[0] == Import("") else chain) in drawn for chain in chains)

    def _is_given(self, node: ast.AST) -> bool:
        """Not if it draws on a global, as `RATE * factor` does."""
        if not isinstance(node, ast.Name) or node.id in _CASTS:
            return True
        chains = *self._chains(node), *(use.chain for use in self._origins.get(node.id, ()))
        return all(
            bool(root.position or not self._body.owner) if type(root) is Parameter else root in _CASTS
            for root, *_ in chains
        )

    def _note_origins(self, targets: Iterable[ast.AST], first: int) -> None:
        names = (each for target in targets for each in ast.walk(target) if isinstance(each, ast.Name))
        for name in names if self._body.line else ():
            if isinstance(name.ctx, ast.Store) and name.id not in self._globals:
                self._origins[name.id] = list(dict.fromkeys(self._drawn_on[first:]))

    def visit_For(self, node: ast.For) -> None:
        first = len(self._drawn_on)
        self.visit(node.iter)
        self._note_origins([node.target], first)
        for each in node.target, *node.body, *node.orelse:
            self.visit(each)

    def _assign(self, target: ast.AST, value: ast.AST | None, node: Any) -> None:
        match target:
            case ast.Name(name) if name in self._globals:
                self._write([(Import(""), name)], node, value)
            case ast.Name(name):
                self._bind(name, self._chains(value))
            case ast.Tuple(targets) | ast.List(targets):
                values = value.elts if isinstance(value, ast.Tuple) else []
                for at, each in enumerate(targets):
                    self._assign(each, values[at] if len(values) == len(targets) else value, node)
            case ast.Attribute(ast.Name(name)) if self._is_builder and name == "self":
                pass  # It is another object than any that a module has.
            case ast.Attribute() | ast.Subscript():
                self._write(self._chains(target), node, value)
                self._visit_operands(target)

    def _visit_operands(self, node: ast.AST) -> None:
        """All of a chain's expression but the chain itself."""
        if isinstance(node, ast.Subscript):
            self.visit(node.slice)
        elif isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Load):
            self._body.attributes.append((node.attr, node in self._callees, self._chains(node)))
        if isinstance(node, ast.Attribute | ast.Subscript):
            self._visit_operands(node.value)
        elif not isinstance(node, ast.Name):
            self.visit(node)

    def _visit_chain(self, node: ast.Name | ast.Attribute | ast.Subscript) -> None:
        if isinstance(node.ctx, ast.Load):
            self._read(self._chains(node), node)
            self._visit_operands(node)
            if isinstance(node, ast.Name) and node not in self._callees:
                self._body.values.add(node.id)
        else:  # The target of `for`, `with` or `del`.
            self._assign(node, None if isinstance(node.ctx, ast.Del) else ast.Constant(...), node)

    visit_Name = visit_Attribute = visit_Subscript = _visit_chain

    def visit_Assign(self, node: ast.Assign | ast.AnnAssign | ast.NamedExpr) -> None:
        if node.value:
            targets = node.targets if isinstance(node, ast.Assign) else [node.target]
            is_local = all(isinstance(each, ast.Name) and each.id not in self._globals for each in targets)
            first = len(self._drawn_on)
            (self.visit if is_local else self._visit_stored)(node.value)
            self._note_origins(targets, first)
            for target in targets:
                self._assign(target, node.value, node)

    visit_AnnAssign = visit_NamedExpr = visit_Assign

    def visit_AugAssign(self, node: ast.AugAssign) -> None:
        self.visit(node.value)
        with self._testing():
            self._read(self._chains(node.target), node)
        self._assign(node.target, ast.Constant(...), node)

    def visit_Expr(self, node: ast.Expr) -> None:
        self.visit(node.value)
        last = node.value.values[-1] if isinstance(node.value, ast.BoolOp) else node.value
        if isinstance(last, ast.Call) and (name := _last_name(last.func)) not in _REPORTS:
            self._body.acts |= name not in _CHANGES and name != "setattr"
            given = *last.args[:1], *(each.value for each in last.keywords), getattr(last.func, "value", None)
            chains = (chain for each in given for chain in self._chains(each))
            self._body.lent += (Use((*chain, Step.ANY), node.lineno) for chain in chains)

    def visit_Call(self, node: ast.Call) -> None:
        self._callees.add(node.func)
        arguments: dict[int | str, ast.expr] = dict(enumerate(node.args))
        arguments |= {each.arg or "**": each.value for each in node.keywords}
        for argument in arguments.values():
            self.visit(argument)
        match node.func, node.args:
            case ast.Name("setattr"), [holder, key, value]:
                self._write(self._within(holder, _key(key)), node, value)
            case ast.Attribute(holder, method), _ if method in _CHANGES:
                self._visit_change(node, holder, method, arguments)
                self._body.attributes.append((method, True, self._chains(node.func)))
            case ast.Attribute(holder, "get"), [key, *_]:
                self._read(self._within(holder, _key(key)), node)
                self._visit_operands(node.func)
            case _:
                self.visit(node.func)
        handed = {at: chains for at, each in arguments.items() if (chains := self._chains(each))}
        self._body.calls += (
            Call(callee, node.lineno, handed, not arguments) for callee in self._chains(node.func)
        )

    def _visit_change(
        self, node: ast.Call, holder: ast.expr, method: str, arguments: dict[int | str, ast.expr]
    ) -> None:
        match holder:
            case ast.Attribute(_, "__dict__") | ast.Call(ast.Name("vars")):
                keys: list[Any] = [Step.ANY]
            case _:
                keys = [Step.CONTENTS]
        if method == "setdefault" and node.args:
            keys = [_key(node.args[0])]
        elif method == "update" and all(type(at) is str and at != "**" for at in arguments):
            keys = list(arguments)
        chains = [chain for key in keys for chain in self._within(holder, key)]
        if method in _OVERWRITES:
            self._write(chains, node, ast.Tuple(list(arguments.values())) if arguments else None)
        else:
            with self._testing():
                self._read(chains, node)
            self._write(chains, node, ast.Constant(...))
        self._visit_operands(holder)

    def visit_Return(self, node: ast.Return | ast.Yield | ast.YieldFrom) -> None:
        if node.value or not isinstance(node, ast.Return):
            self._body.only_stores, self._body.returns = False, True
            self._body.results += self._chains(node.value)
        self.generic_visit(node)

    visit_Yield = visit_YieldFrom = visit_Return

    def visit_Global(self, node: ast.Global) -> None:
        self._globals.update(node.names)
        for name in node.names:
            self._meanings.pop(name, None)

    def visit_Import(self, node: ast.Import | ast.ImportFrom) -> None:
        self._body.imports += imported_by(node) if self._body.line else ()
        for each in node.names:
            if isinstance(node, ast.ImportFrom):
                chain: Chain = Import("." * node.level + (node.module or "")), each.name
            else:
                chain = (Import(each.name if each.asname else each.name.partition(".")[0]),)
            if self._body.line:
                self._bind(each.asname or each.name.partition(".")[0], [chain])

    visit_ImportFrom = visit_Import

    def visit_ClassDef(self, node: ast.ClassDef) -> None:
        meanings, self._classes = dict(self._meanings), (*self._classes, node.name)
        self.generic_visit(node)
        self._meanings, self._classes = meanings, self._classes[:-1]

    def visit_FunctionDef(self, node: Function) -> None:
        decorators, given = getattr(node, "decorator_list", []), node.args
        for each in decorators:
            self.visit(ast.copy_location(ast.Call(each, [], []), each))
        is_static = any(isinstance(each, ast.Name) and each.id == "staticmethod" for each in decorators)
        name = getattr(node, "name", "")
        body = Body(first_line(node), self._body, () if is_static else self._classes, name)
        body.is_decorated = bool(decorators)
        body.is_implicit = not name or (name.endswith("__") and name != "__init__")
        placed = given.posonlyargs + given.args
        names = [each.arg for each in (*placed, *given.kwonlyargs, given.vararg, given.kwarg) if each]
        body.has_arguments = len(names) > bool(body.owner)
        defaults = [*[None] * (len(placed) - len(given.defaults)), *given.defaults, *given.kw_defaults]
        meanings = {
            name: [chain for chain in chains if not isinstance(chain[0], Parameter)]
            for name, chains in self._meanings.items()
        }
        for at, name in enumerate(names):
            meanings[name] = [
                (Parameter(at, name),),
                *self._chains(defaults[at] if at < len(defaults) else None),
            ]
        reader = _Reader(body, meanings, self.bodies)
        reader._locals, reader._is_builder = set(names), body.name in _BUILDS
        for statement in [ast.Return(node.body)] if isinstance(node, ast.Lambda) else node.body:
            reader.visit(statement)

    visit_AsyncFunctionDef = visit_Lambda = visit_FunctionDef


def _last_name(node: ast.AST) -> str:
    return getattr(node, "id", None) or getattr(node, "attr", "")


def _key(node: ast.AST) -> Any:
    return node.value if isinstance(node, ast.Constant) else Step.ANY
