"""Finds set-ups in a source: code that a function runs after a test of a flag, and that sets this flag."""

import ast
import contextlib
import copy
import functools
import re
from collections.abc import Iterable, Iterator
from types import CodeType, SimpleNamespace
from typing import Any, NamedTuple

from drumline.runtime.code_names import nested_code

HOOK = "__drumline_set_up__"  # A builtin, so that no function gains a global.
_MESSAGES = {"print", "warn", "warning", "debug", "info", "error", "exception", "critical"}
_LOGGING = {"basicConfig", "dictConfig", "fileConfig", "addFilter", "addHandler", "setFormatter", "setLevel"}
_ADDS = {"append", "appendleft", "extend", "insert"}
_FILLS = _ADDS | {"add", "clear", "discard", "pop", "remove", "reverse", "setdefault", "sort", "update"}
_HARMLESS = {"close", "makedirs", "mkdir", "next", "raise_for_status", "readline", "seek", "sleep"}
_TRAVELLING = {"seterr", "set_printoptions", "set_default_dtype", "use_deterministic_algorithms"}
# These calls are known to act outside the process, so they are never repeated.
_OUTSIDE = re.compile(
    r"(shutil|subprocess)\.\w+|os\.(remove|replace|system)|(.*\.)?"
    r"(rmtree|rmdir|unlink|rename|touch|truncate|urlretrieve|post|dump|(write|save|sink_|send|upload)\w*"
    r"|to_(csv|json|parquet|sql)|(put|delete)_objects?|insert_(one|many)|publish)"
)
_CHANGES_ROWS = re.compile(
    r"(^|;)\s*(insert\s+into|delete\s+from|update\s+\S+\s+set|(drop|truncate)\s+table)\b", re.I
)
_SQL_COMMENT = re.compile(r"--[^\n]*|/\*.*?\*/", re.S)
_OWN_TABLES = re.compile(
    r":memory:|^duckdb\.(connect\((\)|config=)|execute\(|sql\()|\bon conflict\b|\btemp(orary)?\s+table\b",
    re.I,
)
_Function = ast.FunctionDef | ast.AsyncFunctionDef


class Guard(NamedTuple):
    flag: str  # An expression, in the module's namespace.
    done: Any  # The constant that set-up gives it.
    function: str
    code: CodeType | None  # Of the set-up alone. None if it cannot be repeated.
    has_effect: bool  # A statement acts on an object that no global holds.
    logs: bool  # It sets up `logging`, on which no result depends.
    arguments: tuple[str, ...]  # The locals that `code` takes from the call that comes to the test.
    instance: str  # The global that is `self`, if set-up uses that.
    names: frozenset[str]  # The globals that it mentions.
    filled: frozenset[str]  # Those that it changes in place.
    added_to: frozenset[str]  # Those in which a second run would leave more than the first.
    called: frozenset[str]  # Those whose methods or functions it calls as statements.
    assigned: frozenset[str]  # Those that it gives a call's result.


class Guards(NamedTuple):
    by_line: dict[int, list[Guard]]
    hooked: dict[CodeType, CodeType]  # By the code itself, so an edited source matches nothing that differs.
    literals: dict[str, Any]  # What the top assigns, as far as that can be told without running it.


@functools.lru_cache(4096)
def guards_in(source: bytes | str, path: str) -> Guards:
    """The hooked code calls `HOOK` before each test of a flag."""
    try:
        module = _Source(ast.parse(source), path)
        by_line: dict[int, list[Guard]] = {}
        for block, test, guard in [each for scope in module.scopes for each in module.guards_of(scope)]:
            if test.lineno not in by_line:
                call = ast.Call(ast.Name(HOOK, ast.Load()), [ast.Constant(test.lineno)], [])
                block.insert(block.index(test), ast.copy_location(ast.Expr(call), test.test))
            by_line.setdefault(test.lineno, []).append(guard)
        if not by_line:
            return Guards({}, {}, {})
        plain = nested_code(_compiled(ast.parse(source), path))
        codes = nested_code(_compiled(module.tree, path))
    except (SyntaxError, ValueError, RecursionError):  # A notebook's cell need not be Python.
        return Guards({}, {}, {})
    new = {_key_of(each): each for each in codes if any(HOOK in at.co_names for at in nested_code(each))}
    hooked = {each: new[key] for each in (*plain, *new.values()) if (key := _key_of(each)) in new}
    return Guards(by_line, hooked, _literals(module.tree.body))


def flags_in_closure(function: ast.AST) -> Iterator[tuple[str, bool, list[ast.stmt]]]:
    """Each with the value that says "done", and the code behind it."""
    if not isinstance(function, _Function):
        return
    for _, test, guarded in _branches(_Scope(function, set(), "", "")):
        tested = _names(list(ast.walk(test.test)), ast.Load)
        for target, value in _assignments(_walk(guarded)):
            match target, value:
                case ast.Name(flag), ast.Constant(bool(done)) if flag in tested:
                    yield flag, done, guarded


def may_set_up(statement: ast.AST) -> bool:
    """Whether this call may leave state in a library that a result depends on, and that does not travel."""
    match statement:
        case ast.Expr(ast.Call((ast.Name(name) | ast.Attribute(attr=name)) as function)):
            is_known = name in _HARMLESS | _LOGGING | _TRAVELLING or _OUTSIDE.fullmatch(ast.unparse(function))
            return not (is_known or _is_message(statement))
    return False


def _key_of(code: CodeType) -> tuple[str, int]:
    return code.co_name, code.co_firstlineno


def _literals(block: list[ast.stmt]) -> dict[str, Any]:
    classes = (each for each in block if isinstance(each, ast.ClassDef))
    found: dict[str, Any] = {each.name: SimpleNamespace(**_literals(each.body)) for each in classes}
    for target, value in _assignments(block):
        with contextlib.suppress(ValueError, TypeError):
            found.setdefault(ast.unparse(target), ast.literal_eval(value))
    return found


def _assignments(nodes: Iterable[ast.AST]) -> Iterator[tuple[ast.expr, ast.expr]]:
    for node in nodes:
        if isinstance(node, ast.Assign | ast.AnnAssign):
            targets = node.targets if isinstance(node, ast.Assign) else [node.target]
            pairs = [(each, node.value) for each in targets]
            for target, value in pairs:
                if isinstance(target, ast.Tuple) and isinstance(value, ast.Tuple):
                    pairs += zip(target.elts, value.elts, strict=False)
                elif value:
                    yield target, value


class _Scope:
    """A function, or a method of the class `owner`, perhaps on the object in the global `instance`."""

    def __init__(self, node: _Function, outer: set[str], owner: str, instance: str) -> None:
        self.node, self.owner, self.name = node, owner, f"{instance or owner}.{node.name}".lstrip(".")
        self.bound = {name: each for name, each in (("cls", owner), ("self", instance)) if each}
        self.nodes = _walk(node.body)
        self.globals = {name for each in self.nodes if isinstance(each, ast.Global) for name in each.names}
        own = {each.arg for each in ast.walk(node.args) if isinstance(each, ast.arg)} - self.bound.keys()
        self.arguments = own | (outer - self.globals)
        self.locals = (self.arguments | _names(self.nodes, ast.Store)) - self.globals
        # What a handler sets says that something has failed.
        handling = set(_walk(each for each in self.nodes if isinstance(each, ast.ExceptHandler)))
        self.sets = {
            target: (flag, value.value)
            for target, value in _assignments(each for each in self.nodes if each not in handling)
            if isinstance(value, ast.Constant) and value.value is not None and (flag := self.path(target))
        }

    def owner_of(self, node: ast.expr) -> str:
        """The global in which this lies, also by way of a local that is assigned to one."""
        if (root := root_of(node)) not in self.locals:
            return self.bound.get(root, root)
        pairs = ((target, getattr(value, "id", "")) for target, value in _assignments(self.nodes))
        return next(
            (self.owner_of(target) for target, name in pairs if name == root and self.path(target)), ""
        )

    def path(self, node: ast.AST) -> str:
        """Of a global, or of an attribute or a fixed entry in one. Empty for anything else."""
        match node:
            case ast.Name(name) if name not in self.locals:
                return self.bound.get(name, name)
            case ast.Attribute(value, name) if base := self.path(value):
                return f"{base}.{name}"
            case ast.Subscript(value, ast.Constant(key)) if base := self.path(value):
                return f"{base}[{key!r}]"
            case ast.Call(ast.Attribute(value, "get"), [ast.Constant(key), *_]) if base := self.path(value):
                return f"{base}[{key!r}]"
            case ast.Call(ast.Name("getattr"), [value, ast.Constant(str(name)), *_]) if base := self.path(
                value
            ):
                return f"{base}.{name}"
        return ""


class _Source:
    def __init__(self, tree: ast.Module, path: str) -> None:
        made = [
            (value.func.id, target.id)
            for target, value in _assignments(tree.body)
            if isinstance(target, ast.Name)
            and isinstance(value, ast.Call)
            and isinstance(value.func, ast.Name)
        ]
        self.tree, self._path, self.scopes = tree, path, list(_scopes(tree, made, set()))
        self._named = {each.name: each for each in self.scopes}
        self._setters = [(target, each) for each in self.scopes for target in each.sets]

    def guards_of(self, scope: _Scope) -> Iterator[tuple[list[ast.stmt], ast.If, Guard]]:
        for block, test, guarded in _branches(scope) if self._setters else ():
            tested = {scope.path(node) for node in ast.walk(test.test)}
            for getter in [self._named[each] for each in tested if each in self._named]:
                tested |= {getter.path(node) for node in ast.walk(getter.node.body[-1])}
            if not any(each.sets[target][0] in tested for target, each in self._setters):
                continue
            reached = self._reached(scope, guarded)
            sets = [inner.sets[node] for node, inner in reached.items() if node in inner.sets]
            # One that is set back again only says that the code is running.
            flags = [
                each for each in sets if each[0] in tested and len({s for s in sets if s[0] == each[0]}) == 1
            ]
            if flags and not _only_tells(guarded):
                yield block, test, self._guard(scope, test, guarded, *flags[0])

    def _guard(self, scope: _Scope, test: ast.If, guarded: list[ast.stmt], flag: str, done: Any) -> Guard:
        earlier = [each for each in scope.nodes if getattr(each, "lineno", 0) < test.lineno]
        given = scope.arguments | (_names(earlier, ast.Store) & scope.locals)
        condition = test.test
        if isinstance(condition, ast.BoolOp):  # As in `force or not is_ready`.
            condition = next(
                (each for each in condition.values if flag in map(scope.path, ast.walk(each))), condition
            )
        condition = condition if guarded is test.body else ast.UnaryOp(ast.Not(), condition)
        alone = ast.copy_location(ast.If(condition, guarded, []), test)
        reached, nodes = self._reached(scope, guarded), list(ast.walk(alone))
        setters = [(at, each) for at, each in self._setters if each.sets[at] == (flag, done)]
        is_known = all(
            at in reached and (each is scope or not each.arguments) for at, each in setters
        ) and not any(isinstance(each, ast.Yield | ast.YieldFrom) for each in nodes)
        is_known &= not self._changes_shared_rows(reached)
        has_effect, logs, filled, added_to, called = False, False, set(), set(), set()
        for node, inner in reached.items():
            match node:
                case ast.Expr(ast.Call(function)) if _is_message(node) or inner.path(function) in self._named:
                    pass
                case ast.Expr(ast.Call(function)) if _OUTSIDE.fullmatch(ast.unparse(function)):
                    is_known = False
                case ast.Call(ast.Name("open") | ast.Attribute(attr="open")):
                    modes = {
                        getattr(each, "value", "") for each in ast.walk(node) if type(each) is ast.Constant
                    }
                    is_known &= modes.isdisjoint({"w", "wb", "wt", "w+"})
                case ast.Expr(ast.Call(ast.Name(name) | ast.Attribute(attr=name))) if name in _HARMLESS:
                    pass
                case ast.Expr(ast.Call(ast.Name(name) | ast.Attribute(attr=name))) if name in _LOGGING:
                    logs = True
                case ast.Attribute(attr="propagate", ctx=ast.Store()):
                    logs = True
                case ast.Expr(ast.Call(ast.Attribute(value, name))) if name in _FILLS:
                    filled.add(inner.owner_of(value))
                    added_to |= {inner.path(value)} if name in _ADDS else set()
                case ast.Expr(ast.Call(function)):
                    called.add(inner.owner_of(function))
                case ast.Attribute(value, ctx=ast.Store()) | ast.Subscript(value, ctx=ast.Store()):
                    filled.add(root := inner.owner_of(value))
                    has_effect |= not root and isinstance(node, ast.Attribute)
                case ast.AugAssign(target):
                    added_to.add(inner.path(target))
        names = {inner.path(node) for node, inner in reached.items() if isinstance(node, ast.Name)} - {""}
        assigned = {ast.unparse(at) for at, value in _assignments(reached) if isinstance(value, ast.Call)}
        arguments = tuple(sorted(given & _names(nodes, ast.Load)))
        is_known &= not arguments or (logs and not (called or added_to or has_effect or "" in filled))
        code = self._code_of(scope, alone, earlier, arguments) if is_known else None
        instance = scope.bound.get("self", "") if "self" in _names(nodes, ast.Load) else ""
        groups = (frozenset(names & each) for each in (names, filled, added_to, called, assigned))
        return Guard(
            flag, done, scope.name, code, has_effect or "" in called, logs, arguments, instance, *groups
        )

    def _changes_shared_rows(self, reached: dict[ast.AST, _Scope]) -> bool:
        constants = _literals(self.tree.body)
        values = (
            node.value if type(node) is ast.Constant else constants.get(scope.path(node))
            for node, scope in reached.items()
        )
        texts = [each for each in values if type(each) is str]
        texts += [_SQL_COMMENT.sub(" ", each) for each in texts]
        if not any(map(_CHANGES_ROWS.search, texts)):
            return False
        texts += [ast.unparse(each) for each in reached if type(each) is ast.Call]
        return not any(map(_OWN_TABLES.search, texts))

    def _code_of(
        self, scope: _Scope, alone: ast.If, earlier: list[ast.AST], arguments: tuple[str, ...]
    ) -> CodeType | None:
        used = _names(list(ast.walk(alone)), ast.Load)
        bindings = "".join(f"{name} = {each}; " for name, each in scope.bound.items() if name in used)
        function: Any = ast.parse(f"def {scope.node.name}({', '.join(arguments)}): {bindings}pass").body[0]
        function.body[:0] = [ast.Global(sorted(scope.globals))] if scope.globals else []
        function.body += [each for each in earlier if isinstance(each, ast.Import | ast.ImportFrom)]
        function.body.append(copy.deepcopy(alone))
        holder: Any = ast.parse(f"class {scope.owner or '_'}: pass")  # For its private names.
        holder.body[0].body = [function]
        try:
            return list(nested_code(_compiled(holder, self._path)))[2]
        except SyntaxError:  # It awaits, or leaves a loop around it.
            return None

    def _reached(self, scope: _Scope, start: Iterable[ast.AST]) -> dict[ast.AST, _Scope]:
        """With the code of this source's functions that it mentions."""
        found, seen = [(each, scope) for each in _walk(start)], {scope}
        for node, inner in found:
            if (called := self._named.get(inner.path(node))) and called not in seen:
                seen.add(called)
                found += ((each, called) for each in called.nodes)
        return dict(found)


def _scopes(node: ast.AST, made: list[tuple[str, str]], outer: set[str], owner: str = "") -> Iterator[_Scope]:
    """`made` has the classes that the top calls, each with the global that takes the object."""
    for child in ast.iter_child_nodes(node):
        if isinstance(child, _Function):
            for instance in [name for kind, name in made if kind == owner]:
                yield _Scope(child, outer, owner, instance)
            yield (scope := _Scope(child, outer, owner, ""))
            yield from _scopes(child, made, scope.locals | scope.bound.keys())
        elif not isinstance(child, ast.expr):
            yield from _scopes(child, made, outer, child.name if isinstance(child, ast.ClassDef) else owner)


def _branches(scope: _Scope) -> Iterator[tuple[list[ast.stmt], ast.If, list[ast.stmt]]]:
    """Each `if`, between the block that it is in and code that runs for only one of its answers."""
    for node in scope.node, *scope.nodes:
        for block in (getattr(node, name, None) for name in ("body", "orelse", "finalbody")):
            if isinstance(block, list):
                for at, test in enumerate(block):
                    if isinstance(test, ast.If):
                        rest = block[at + 1 :] if isinstance(test.body[-1], ast.Return) else []
                        yield block, test, test.body
                        yield block, test, test.orelse + rest


def _only_tells(block: list[ast.stmt]) -> bool:
    """As a warning that is given once does."""
    return all(
        _is_message(each)
        or (isinstance(each, ast.Return) and not each.value)
        or (
            isinstance(each, ast.Assign)
            and isinstance(each.value, ast.Constant)
            and all(isinstance(target, ast.Name) for target in each.targets)
        )
        for each in block
    )


def _is_message(node: ast.AST) -> bool:
    match node:
        case ast.Expr(ast.Call(ast.Attribute(value, "write" | "flush"))):
            return ast.unparse(value) in ("sys.stdout", "sys.stderr", "tqdm")
        case ast.Expr(ast.Call(ast.Name(name) | ast.Attribute(attr=name))):
            return name in _MESSAGES
    return False


def root_of(node: ast.expr) -> str:
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return node.id if isinstance(node, ast.Name) else ""


def _walk(nodes: Iterable[ast.AST]) -> list[ast.AST]:
    """Not into functions that are defined there."""
    found = list(nodes)
    for node in found:
        if not isinstance(node, (ast.Name, ast.Constant, _Function)):
            found += ast.iter_child_nodes(node)
    return found


def _names(nodes: list[ast.AST], use: type) -> set[str]:
    return {each.id for each in nodes if isinstance(each, ast.Name) and isinstance(each.ctx, use)}


def _compiled(tree: ast.Module, path: str) -> CodeType:
    return compile(ast.fix_missing_locations(tree), path, "exec", dont_inherit=True)
