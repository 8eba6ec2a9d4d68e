"""A connection that a worker has opened stands for one of its caller's, and goes when that one does."""

import contextlib
from typing import Any

from drumline.runtime.variables.addresses import differing
from drumline.runtime.variables.capturing import Place, capturer
from drumline.runtime.variables.copies import Sheet
from drumline.runtime.variables.gaps import own_look, peek
from drumline.runtime.variables.own import Hole, other_environment, unopened
from drumline.runtime.variables.places import put

_followed: dict[Place, str] = {}  # The caller's mark of the connections in each variable.


def drop_outdated(name: str, sheet: Sheet) -> None:
    for path, mark in sheet.connections.items():
        if _followed.get((name, path)) != mark and (item := capturer.modules[name].items.get(path)):
            for hole in (each for first, _ in item.opened for each in (first, *first.others)):
                with own_look:
                    _drop(hole, item.value)
        _followed[name, path], other_environment[name, path] = mark, differing(mark)


def _drop(hole: Hole, whole: Any) -> None:
    """Put None back where it was, in place of the connection or of an object that holds it."""
    module, steps = capturer.modules[hole.module], hole.steps
    depths = range(len(steps), -1, -1)
    vacant = [at for at in depths if (hole.path, steps[:at]) in module.imported.originals.vacant]
    holders = [whole]
    for step in steps:
        holders.append(peek(holders[-1], step))
    for depth in *vacant, *depths:
        value = None if depth in vacant else unopened(".".join((hole.module, *hole.path)))
        if not depth:
            return put(module.places.holders[hole.path[:-1]], hole.path[-1], value)
        holder, key = holders[depth - 1], steps[depth - 1]
        with contextlib.suppress(TypeError, AttributeError):  # A tuple goes whole.
            if isinstance(holder, dict | list):
                holder[key] = value
            else:
                object.__setattr__(holder, key, value)
            return None
