"""Refuses a call that uses something of a process's own which is set up elsewhere, and never here.

A flag that has travelled may have skipped its set-up. Only values are compared, so any flag will do.
"""

import functools
import sys
import threading
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from types import CodeType, FrameType, FunctionType
from typing import Any, NamedTuple

from drumline.errors import Error
from drumline.runtime.serialization import is_plain
from drumline.runtime.variables import gaps
from drumline.runtime.variables.capturing import Place, capturer, has_identity
from drumline.runtime.variables.copies import Sheet
from drumline.runtime.variables.first_values import FirstValue
from drumline.runtime.variables.gaps import Gap
from drumline.runtime.variables.own import Hole, Unsent, parts_of
from drumline.runtime.variables.pickling import Variable, pickle_of
from drumline.runtime.variables.places import attributes_of, size_of
from drumline.runtime.variables.set_ups import is_empty
from drumline.runtime.variables.uses import finds_an_equal_part
from drumline.runtime.variables.watch import Look


class Filling(NamedTuple):
    """What a caller has made of a listed variable."""

    size: int | None  # None if it has changed. Else it may have been filled before Drumline was imported.
    replaced: tuple[Any, ...] = ()
    has_a_flag: bool = False  # Some variable of a module has changed too, and travels.


Filled = dict[Place, Filling]
scripts: dict[str, FirstValue] = {}  # What workers begin with in the script's listed variables.
look_closely = threading.Event()  # Something that travels has changed, as a flag does at a set-up.
_callers: Filled = {}
_listed: dict[Place, tuple[FirstValue, Gap]] = {}
_connections: dict[Hole, tuple[Any, Gap]] = {}  # Each with the object that lacks it.


@dataclass
class _Present:
    code: Any = None  # What the call runs, if its caller has filled anything.
    gaps: tuple[Any, ...] = ()  # Those for which that was searched.
    held: Sequence[Gap] = ()  # Those of them that it holds under no name.
    has_a_flag: bool = False  # In this process's modules, at the last close look.


_present = _Present()


def filled() -> Filled:
    """Here or in this worker's caller."""
    look = Look.QUICK
    if look_closely.is_set():
        look = Look.THOROUGH
        look_closely.clear()
    values = [
        ((name, path), first, gaps.peek(module.places.holders.get(path[:-1]), path[-1]))
        for name, module in capturer.modules.copy().items()
        for path, first in (module.imported.listed.items() if hasattr(module, "places") else ())
    ]
    for name, first in scripts.copy().items():
        values.append((("__main__", (name,)), first, gaps.peek(sys.modules["__main__"], name)))
    if values and look is Look.THOROUGH:
        _present.has_a_flag = any(map(_may_have_changed, capturer.modules.copy()))
    found: Filled = {}
    for place, first, value in values:
        if value is not None and size_of(value) != 0:
            if not first.equals(value, look):
                found[place] = Filling(None, first.replaced_in(value, look), _present.has_a_flag)
            elif place not in _callers and place[0] != "__main__" and not is_empty(value):
                found[place] = Filling(first.size or 0)
    return dict(sorted((_callers | found).items()))


def _may_have_changed(name: str) -> bool:
    """Any of a module's variables that travel, since its import."""
    imported = (module := capturer.modules[name]).imported
    first = Sheet.from_bytes(imported.after).entries if imported.after else {}
    return any(
        first[path].digest != item.digest
        if path in first
        else has_identity(item.value) or imported.made.get(path) != (id(item.value), type(item.value))
        for path, item in module.items.items()
    )


def refuse_empty_reads(arguments: Iterable[Any] = (), actor: object = None) -> None:
    """As a call ends."""
    if labels := gaps.take_empty_reads(functools.partial(_has_a_flag, arguments, actor)):
        raise Error(
            f"this call read {', '.join(sorted(labels))} and left it empty or as imported, though the "
            "program or the checkpoint had filled it. "
            "If a flag has skipped its set-up, list that flag in __per_process__, "
            "or test the variable itself. Otherwise put it back in the program before the call"
        )


def _has_a_flag(arguments: Iterable[Any], actor: object) -> bool:
    """Whether anything that came with the call could be one."""
    if any(each.has_a_flag for each in _callers.values()) or gaps.has_data(_present.code):
        return True
    is_ours = type(actor).__module__.startswith("drumline.")
    return not is_ours and (bool(attributes_of(actor)) or not is_plain(list(arguments)))


def expect(places: Filled) -> None:
    _callers.clear()
    _callers.update(places)
    _watch_listed()


def watch_modules(lacking: Iterable[Hole]) -> None:
    """`lacking` has the caller's connections for which this worker has none."""
    earlier = _connections.copy()
    _connections.clear()
    for hole in lacking:
        if not (module := capturer.modules.get(hole.module)):
            continue
        holder, key = module.places.holders.get(hole.path[:-1]), hole.path[-1]
        names = [hole.module, *hole.path]
        for step in hole.steps:
            if parts_of(value := gaps.peek(holder, key)) is not None:
                holder, key = value, step
                names.append(str(step))
        gap = Gap.at(holder, key, ".".join(names), functools.partial(_is_lacking, hole, holder))
        if hole in earlier and (known := earlier.pop(hole))[0] is holder:
            gap = known[1]
        elif (value := gaps.peek(holder, key)) is not None and has_no_connection(value):  # It lies inside.
            gap = Gap(
                gap.label, functools.partial(FirstValue(value).equals, value), gap.is_filled_elsewhere, value
            )
        _connections[hole] = holder, gap
        gaps.watch(holder, key, gap)
    _watch_listed()


def offer_entries(unsent: Iterable[Hole]) -> None:
    """Code that adds a missing client to a dict opens its own. Any other code finds the `Unsent` there."""
    for hole in unsent:
        if module := capturer.modules.get(hole.module):
            *way, key = hole.path[-1], *hole.steps
            holder = functools.reduce(gaps.peek, way, module.places.holders.get(hole.path[:-1]))
            if type(holder) is dict:
                label = ".".join(map(str, (hole.module, *hole.path, *hole.steps)))
                is_open = functools.partial(_is_unsent, holder, key)
                gaps.watch(holder, key, Gap(label, is_open, is_exposed=lambda: False, missing_from=way[-1]))


def _is_unsent(holder: dict[Any, Any], key: Any, _: Look) -> bool:
    return type(holder.get(key)) is Unsent


def has_no_connection(value: Any) -> bool:
    """For this worker's own value, in a place where its caller's has one."""
    return type(value) is not Unsent and not pickle_of([Variable("", ("",), value)], {}).may_stay


def _is_lacking(hole: Hole, holder: Any) -> bool:
    """A later call may have been given another holder."""
    return hole in _connections and _connections[hole][0] is holder


def _watch_listed() -> None:
    for place in _callers:
        module = capturer.modules.get(place[0])
        if module and (first := module.imported.listed.get(path := place[1])):
            holder = module.places.holders.get(path[:-1])
            if place not in _listed or _listed[place][0] is not first:
                _listed[place] = first, _listed_gap(place, holder, first)
            if not gaps.watch(holder, path[-1], gap := _listed[place][1]):
                gaps.watch_undefined(holder, path[-1], gap)
    _watch_ways_in_modules(_inner_gaps())


def watch_code(code: Any) -> None:
    """For what a call runs, which may have globals of its own, or hold a module's object under no name."""
    if not (_callers or _connections):
        _present.code = None
        return gaps.note_code(None)
    gaps.note_code(code)
    inner, names = _inner_gaps(), [name for name in scripts if ("__main__", (name,)) in _callers]
    if code is not _present.code or (*inner, *names) != _present.gaps:
        _present.code, _present.gaps = code, (*inner, *names)
        for space in gaps.namespaces_of(code) if names else ():
            for name in names if type(space) is dict and space.get("__name__") == "__main__" else ():
                gap = _listed_gap(("__main__", (name,)), space, scripts[name])
                inner += [gap] if gaps.watch(space, name, gap) and gap.inside is not None else []
        _present.held = gaps.watch_ways_from(code, inner)
    gaps.used.update(_present.held)


def watch_restored(gap: Gap, variables: list[Any], frames: list[FrameType]) -> None:
    """For a checkpoint's connection. The others are the loop's."""
    gaps.note_code([variables, *(FunctionType(_naming(each.f_code), each.f_globals) for each in frames)])
    _watch_ways_in_modules([gap])
    for frame in frames:
        gaps.watch_ways(frame.f_globals, [gap])
    gaps.used.update(gaps.watch_ways_from(variables, [gap]))


def _naming(code: CodeType) -> CodeType:
    """Code that contains it, and needs no closure. A frame does not show its function."""
    return (lambda: None).__code__.replace(co_consts=(None, code))


def _watch_ways_in_modules(inner: list[Gap]) -> None:
    for module in capturer.modules.copy().values() if inner else ():
        for holder in module.places.holders.values():
            gaps.watch_ways(holder, inner)


def _inner_gaps() -> list[Gap]:
    found = (gap for _, gap in (*_listed.values(), *_connections.values()))
    return [gap for gap in found if gap.inside is not None and gap.matters()]


def _listed_gap(place: Place, holder: Any, first: FirstValue) -> Gap:
    value = gaps.peek(holder, name := place[1][-1])
    began_as_none = value is None

    def is_filled_elsewhere() -> bool:
        theirs = _callers.get(place)
        return bool(theirs and (theirs.size is None or began_as_none or theirs.size > (first.size or 0)))

    return Gap(
        ".".join((place[0], *place[1])),
        lambda look: (now := gaps.peek(holder, name)) is None or first.equals(now, look),
        is_filled_elsewhere,
        value if has_identity(value) else None,
        lambda frame, used: (
            used is value and finds_an_equal_part(frame, used, first, _callers[place].replaced)
        ),
        needs_a_flag=not (began_as_none or first.size == 0),
    )
