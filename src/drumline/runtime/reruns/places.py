"""Where the program makes a call: under which keys, in which expressions, and in which round of its loops."""

import ast
import datetime as dt
import functools
import hashlib
import itertools
import linecache
import numbers
import os
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from types import FrameType
from typing import Any, NamedTuple

from msgspec import Struct

from drumline.runtime.ownership import is_users
from drumline.runtime.reruns import fresh
from drumline.runtime.reruns.files import script
from drumline.runtime.reruns.retries import settings_digest
from drumline.runtime.tasks import runner
from drumline.runtime.tasks.notes import current_keys

_COMPREHENSIONS = ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
_PLAIN = str, numbers.Number, dt.date, os.PathLike
_MOST_ITEMS = 100  # Any more are data.


class Round(Struct, frozen=True):
    """A key of `once` names its round itself, so the loops around that call do not count."""

    values: str = ""  # A digest of the plain values of the loops' variables, or "" outside loops.
    counts: str = ""  # Of those that count in a `range`, and after a slash of their bounds.
    is_named: bool = True  # Each loop has a variable that tells its rounds apart.

    def is_surely_not(self, other: "Round") -> bool:
        """With other bounds, a restarted program may be counting what is left."""
        has_bounds = self.counts.partition("/")[2] == other.counts.partition("/")[2]
        return self.values != other.values or (has_bounds and self.counts != other.counts)


class Place(Struct, frozen=True):
    keys: tuple[str, ...]
    calls: tuple[tuple[str, str], ...]  # The module and a digest of each of the user's running expressions.
    round: Round
    lines: int = 0  # Of the script, up to the last of those.
    above: str = ""  # A digest of these lines, and of all else that `submit` sent.
    exact: str = ""  # Of the loops' variables, with those that seem to be new times or ids.
    has_list: bool = False  # One of them holds a list, so a new listing alone may make it another round.
    is_counted: bool = False  # One of the loops only counts, and starts again whatever work is left.

    @property
    def is_edited(self) -> bool:
        """Whether anything that led the program here is not as it was."""
        return self.above != _digest_above(self.lines)


class _Loop(NamedTuple):
    values: list[Any]
    counts: list[Any] = []
    exact: list[Any] = []
    is_counter: bool = False


def current_place() -> Place:
    is_ordered = threading.current_thread() is threading.main_thread() or runner.running is not None
    return _place_at(sys._getframe(), is_ordered, current_keys.get())


def waiting_place() -> Place:
    """That of the main thread, for a worker's question."""
    return _place_at(sys._current_frames().get(threading.main_thread().ident or 0), True)


def expressions_in(source: str) -> set[str]:
    return set(_calls_in(source).values())


def constants() -> set[str]:
    """The variables that the script binds only once, to a value that is written out."""
    tree = _tree_of("".join(linecache.getlines(script())))
    bound, found = Counter[str](), set()
    for node in ast.walk(tree):
        match node:
            case ast.Name(id=name, ctx=ast.Store()) | ast.arg(arg=name):
                bound[name] += 1
            case ast.Assign(targets=[ast.Name(id=name)], value=ast.Constant()):
                found.add(name)
    found = {name for name in found if bound[name] == 1}
    for node in ast.iter_child_nodes(tree):
        if isinstance(node, ast.FunctionDef) and not node.decorator_list:
            found |= {name for name in _constant_parameters(node, tree, found) if bound[name] == 1}
    return found


def _constant_parameters(function: ast.FunctionDef, tree: ast.AST, known: set[str]) -> set[str]:
    """Those to which every use of the function passes a constant."""
    calls = {node.func: node for node in ast.walk(tree) if isinstance(node, ast.Call)}
    names = [each.arg for each in [*function.args.posonlyargs, *function.args.args]]
    found = []
    for use in (node for node in ast.walk(tree) if isinstance(node, ast.Name) and node.id == function.name):
        if not (call := calls.get(use)) or any(isinstance(each, ast.Starred) for each in call.args):
            return set()
        given = dict(zip(names, call.args, strict=False))
        given |= {each.arg: each.value for each in call.keywords if each.arg}
        found.append({name for name, value in given.items() if _is_constant(value, known)})
    return set.intersection(*found) if found else set()


def _is_constant(node: ast.expr, known: set[str]) -> bool:
    return isinstance(node, ast.Constant) or (isinstance(node, ast.Name) and node.id in known)


def _place_at(frame: FrameType | None, is_ordered: bool, keys: tuple[str, ...] = ()) -> Place:
    calls, loops, lines, found_keys = [], list[_Loop](), 0, list[str]()
    while frame and frame.f_globals is not vars(runner):  # A task begins there.
        module = frame.f_globals.get("__name__") or ""
        if (module, frame.f_code.co_name) == (f"{__package__}.once", "once"):
            found_keys.insert(0, frame.f_locals["key"])
        if module and is_users(module) and frame.f_globals.get("__package__") != __package__:
            source = "".join(linecache.getlines(frame.f_code.co_filename, frame.f_globals))
            positions = itertools.islice(frame.f_code.co_positions(), frame.f_lasti // 2, None)
            line, last, column, end = next(positions)
            if digest := _calls_in(source).get((last, end)):
                calls.append((module, digest))
            lines = max(lines, last or 0) if module == "__main__" else lines
            loops += () if found_keys else _loops_at(frame, source, (line or 0, column or 0))
        frame = frame.f_back
    values, counts = [each.values for each in loops], [each.counts for each in loops if each.counts]
    # A thread's calls come in any order, as if from a queue.
    is_named = all(each.values or each.counts for each in loops) and bool(is_ordered or found_keys)
    counted = f"{_digest([each[0] for each in counts])}/{_digest([each[1:] for each in counts])}"
    in_round = Round(_digest(values) if loops else "", counted if counts else "", is_named)
    exact = _digest([each.exact for each in loops]) if any(each.exact for each in loops) else ""
    has_list = any(isinstance(value, list) for each in loops for value in each.exact)
    is_counted = any(each.is_counter or not each.values for each in loops)
    above = _digest_above(lines)
    return Place(keys or tuple(found_keys), tuple(calls), in_round, lines, above, exact, has_list, is_counted)


def _digest(value: object) -> str:
    return hashlib.sha1(ascii(value).encode()).hexdigest()[:16]


def _digest_above(lines: int) -> str:
    return _digest([linecache.getlines(script())[:lines], settings_digest()])


@functools.lru_cache(maxsize=64)
def _tree_of(source: str) -> ast.AST:
    try:
        return ast.parse(source)
    except (SyntaxError, ValueError):  # As a notebook's cell may be.
        return ast.Module([], [])


@functools.lru_cache(maxsize=64)
def _calls_in(source: str) -> dict[tuple[int | None, int | None], str]:
    """By where each ends."""
    nodes = (node for node in ast.walk(_tree_of(source)) if isinstance(node, ast.Call))
    return {(node.end_lineno, node.end_col_offset): _digest(ast.dump(node)) for node in nodes}


def _loops_at(frame: FrameType, source: str, position: tuple[int, int]) -> Iterator[_Loop]:
    """Those of the frame's own function that are around its running call, and may come to it again."""
    nodes = list(_nodes_around(_tree_of(source), position))[::-1]
    is_left = False  # The innermost is left once the call has returned, as a loop of retries is.
    for child, node in itertools.pairwise(nodes):
        if isinstance(node, _FUNCTIONS):
            return
        is_left |= _is_followed_by_exit(child, node)
        if isinstance(node, _COMPREHENSIONS) and not isinstance(child, ast.comprehension):
            yield from (_for_loop(each, frame) for each in node.generators)
        elif isinstance(node, ast.While) or (isinstance(node, ast.For | ast.AsyncFor) and child in node.body):
            if not is_left:
                yield _while_loop(node, frame) if isinstance(node, ast.While) else _for_loop(node, frame)
            elif not isinstance(node, ast.While) and (loop := _for_loop(node, frame)).values:
                yield loop
            is_left = False


def _is_followed_by_exit(child: ast.AST, node: ast.AST) -> bool:
    block = getattr(node, "body", None)
    if not isinstance(block, list) or child not in block:
        return False
    rest = block[block.index(child) :] + (node.orelse if isinstance(node, ast.Try) else [])
    return any(isinstance(each, ast.Break | ast.Return) for each in rest)


def _nodes_around(node: ast.AST, place: tuple[int, int]) -> Iterator[ast.AST]:
    """Outermost first."""
    yield node
    child: Any
    for child in ast.iter_child_nodes(node):
        if not hasattr(child, "lineno"):  # Such as a `case`, or an item of `with`.
            if len(inner := list(_nodes_around(child, place))) > 1:
                yield from inner
        elif (child.lineno, child.col_offset) <= place < (child.end_lineno, child.end_col_offset):
            yield from _nodes_around(child, place)


def _for_loop(loop: ast.For | ast.AsyncFor | ast.comprehension, frame: FrameType) -> _Loop:
    names = [node.id for node in ast.walk(loop.target) if isinstance(node, ast.Name)]
    match loop.target, loop.iter:
        case ast.Tuple(elts=[ast.Name(), _]), ast.Call(func=ast.Name(id="enumerate")):
            names.pop(0)  # It starts again with what is left of a list.
        case _, ast.Call(func=ast.Name(id="range"), args=bounds):
            known = [_bound(each, frame) for each in bounds]
            return _Loop([], [] if None in known else [*_values_of(names, frame), *known])
        case _, ast.Call(func=ast.Name(id="count") | ast.Attribute(attr="count")):
            return _loop_over(names, frame)._replace(is_counter=True)
    return _loop_over(names, frame)


def _while_loop(loop: ast.While, frame: FrameType) -> _Loop:
    """Its other variables may be timers, which would make each attempt's rounds new ones."""
    match loop.test:
        case ast.NamedExpr(target=item) | ast.Compare(left=ast.NamedExpr(target=item)):
            return _loop_over([item.id], frame)
    tested = {node.id for node in ast.walk(loop.test) if isinstance(node, ast.Name)}
    stored = (
        node for node in ast.walk(loop) if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)
    )
    names = sorted(tested & {node.id for node in stored})
    return _loop_over([name for name in names if type(_value_of(name, frame)) is dt.date], frame)


def _bound(node: ast.expr, frame: FrameType) -> Any:
    """Its value, or None if that would take a call of the user's code."""
    match node:
        case ast.Constant(value=value):
            return value
        case ast.Name(id=name):
            return _value_of(name, frame)
        case ast.Attribute(value=owner, attr=name):
            return getattr(_bound(owner, frame), "__dict__", {}).get(name)
        case ast.Call(func=ast.Name(id="len"), args=[sized]):
            return len(items) if isinstance(items := _bound(sized, frame), list | tuple | dict) else None
        case ast.BinOp(left=left, right=right):
            return None if None in (sides := [_bound(left, frame), _bound(right, frame)]) else sides
    return None


def _value_of(name: str, frame: FrameType) -> Any:
    return frame.f_locals.get(name, frame.f_globals.get(name))


def _loop_over(names: list[str], frame: FrameType) -> _Loop:
    return _Loop(_values_of(names, frame), exact=_values_of(names, frame, with_new=True))


def _values_of(names: list[str], frame: FrameType, with_new: bool = False) -> list[Any]:
    plain = (_plain(_value_of(name, frame), with_new=with_new) for name in names)
    return [each for each in plain if each is not None]


def _plain(value: Any, depth: int = 3, with_new: bool = False) -> Any:
    """None for a value that may be another in the next attempt."""
    if isinstance(value, dict):
        value = list(itertools.islice(value.items(), _MOST_ITEMS))
    if isinstance(value, list | tuple) and depth:
        items = [_plain(each, depth - 1, with_new) for each in value[:_MOST_ITEMS]]
        return items if any(each is not None for each in items) else None
    if not isinstance(value, _PLAIN):
        return None
    text = str(value).replace(os.path.dirname(script()) or "\0", "")
    is_new = not with_new and fresh.is_new(text if isinstance(value, str | os.PathLike) else value)
    return None if is_new else text
