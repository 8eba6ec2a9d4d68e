"""Which round of the program's loops a call is in. Equal calls of two rounds may read other things."""

import ast
import datetime as dt
import itertools
import linecache
import numbers
import os
import sys
import time
from collections.abc import Iterator
from types import FrameType
from typing import Any, NamedTuple

from msgspec import Struct

from drumline.data.logical.code_forms import parse
from drumline.data.reruns.clock_readings import Interval
from drumline.data.reruns.description import parts_of
from drumline.data.reruns.fresh_names import digest_without, fresh_names
from drumline.runtime.ownership import is_users
from drumline.runtime.reruns import once
from drumline.runtime.tasks import runner

_COMPREHENSIONS = ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp
_PLAIN = str, numbers.Number, dt.date, os.PathLike
_MOST_ITEMS = 100  # Any more are data.


class _Loop(NamedTuple):
    variables: list[str]
    counter: str | None = None  # The one that `enumerate` counts in.
    only_dates: bool = False  # Variables of other types do not count.


class Round(Struct, frozen=True):
    values: str  # A digest of the plain values of the loops' variables, or "" outside loops.
    is_named: bool  # Each loop has a variable that tells its rounds apart.


def current_round() -> Round:
    """A key of `once` names its round itself, so the loops around that call do not count."""
    return round_at(sys._getframe(), stops_at_keys=True)


def round_at(frame: FrameType | None, stops_at_keys: bool) -> Round:
    loops: list[list[Any]] = []
    while frame and not (stops_at_keys and frame.f_globals is vars(once)):
        if frame.f_globals is vars(runner):  # A task began here.
            break
        if is_users(frame.f_globals.get("__name__")):
            for names, counter, only_dates in _loops_at(frame):
                variables = frame.f_globals | dict(frame.f_locals)
                if only_dates:
                    loops.append([each for each in map(variables.get, names) if type(each) is dt.date])
                    continue
                values = {name: _plain(variables.get(name)) for name in names if name != "_"}
                # A count starts again with what is left of a list, so the items say more.
                if counter and any(value is not None for name, value in values.items() if name != counter):
                    values.pop(counter, None)
                loops.append(list(values.values()))
        frame = frame.f_back
    return Round(digest_without(fresh_names(parts_of(loops).texts), loops) if loops else "", all(loops))


def _plain(value: Any, depth: int = 3) -> Any:
    if isinstance(value, dict):
        value = list(itertools.islice(value.items(), _MOST_ITEMS))
    if isinstance(value, list | tuple) and depth:
        return [_plain(each, depth - 1) for each in value[:_MOST_ITEMS]]
    return value if isinstance(value, _PLAIN) and not _is_of_this_attempt(value) else None


def _is_of_this_attempt(value: Any) -> bool:
    """As a start time is that a round has stored in its settings."""
    seconds = value.timestamp() if type(value) is dt.datetime and value.year > 1970 else value
    return type(seconds) is float and seconds > 1e9 and Interval.until_now().start <= seconds <= time.time()


def _loops_at(frame: FrameType) -> list[_Loop]:
    """The variables of each loop of the frame's own function that is around its running call."""
    line, _, column, _ = next(itertools.islice(frame.f_code.co_positions(), frame.f_lasti // 2, None))
    source = "".join(linecache.getlines(frame.f_code.co_filename, frame.f_globals))
    loops: list[_Loop] = []
    place = line or 0, column or 0
    for node, child in itertools.pairwise(_nodes_around(parse(source)[0], place)):
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda):
            loops = []
        elif isinstance(node, ast.While):
            loops.append(_while_loop_of(node))
        elif isinstance(node, ast.For | ast.AsyncFor) and child in node.body:
            loops.append(_loop_of(node))
        elif isinstance(node, _COMPREHENSIONS) and not isinstance(child, ast.comprehension):
            loops += map(_loop_of, node.generators)
    return loops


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


def _loop_of(loop: ast.For | ast.AsyncFor | ast.comprehension) -> _Loop:
    names = [node.id for node in ast.walk(loop.target) if isinstance(node, ast.Name)]
    match loop.target, loop.iter:
        case ast.Tuple(elts=[ast.Name(id=counter), _]), ast.Call(func=ast.Name(id="enumerate")):
            return _Loop(names, counter)
    return _Loop(names)


def _while_loop_of(loop: ast.While) -> _Loop:
    """Its other variables may be timers, which would make each attempt's rounds new ones."""
    match loop.test:
        case ast.NamedExpr(target=item) | ast.Compare(left=ast.NamedExpr(target=item), ops=[ast.IsNot()]):
            return _Loop([item.id])
    tested = {node.id for node in ast.walk(loop.test) if isinstance(node, ast.Name)}
    names = (node for node in ast.walk(loop) if isinstance(node, ast.Name))
    return _Loop(
        sorted(tested & {each.id for each in names if isinstance(each.ctx, ast.Store)}), only_dates=True
    )
