"""Puts variables and random generators back after code that ran only for its other effects."""

import contextlib
import sys
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any

from drumline.errors import Error
from drumline.runtime.variables.own import Unsent, Why, lacking, parts_of, why_it_stays
from drumline.runtime.variables.places import attributes_of, put
from drumline.runtime.variables.watch import Watched, is_fixed


def lacks(module: str, name: str, value: Any) -> bool:
    return type(value) is Unsent or (module, name) in lacking


def can_be_kept(value: Any) -> bool:
    values, seen = [value], set()
    for each in values:
        if id(each) not in seen and each is not None:
            seen.add(id(each))
            if (parts := parts_of(each)) is not None:
                values += parts.values()
            elif not (type(each) is set or is_fixed(type(each)) or why_it_stays(each, each) is not Why.OTHER):
                return False
    return True


def is_gap(value: Any) -> bool:
    return value is None or type(value) is Unsent


@contextlib.contextmanager
def variables_kept(
    variables: Callable[[], Iterator[tuple[Any, str, tuple[str, ...], Watched]]], advice: str
) -> Iterator[None]:
    """Afterwards they hold the same objects with the same contents, but for gaps that were filled."""
    kept = [(*each, _contents(each[3].changing)) for each in variables()]
    digests = {}
    try:
        yield
    finally:
        for holder, module, path, item, contents in kept:
            if not (has_gaps := lacks(module, path[0], item.value)):
                digests[module, path] = item.digest
            if not (has_gaps and is_gap(item.value)):
                put(holder, path[-1], item.value)
            for container, content in contents:
                _refill(container, content, has_gaps)
    for _, module, path, item in variables():
        if digests.get((module, path), item.digest) != item.digest:
            raise Error(f"{item.name} changes when a worker repeats its set-up. {advice}")


def _contents(objects: list[Any]) -> list[tuple[Any, list[Any]]]:
    containers = [each for each in objects if issubclass(type(each), dict | list | set | deque)]
    return [(each, _parts(each)) for each in (*containers, *filter(None, map(attributes_of, objects)))]


def _parts(container: Any) -> list[Any]:
    return [*container, *container.values()] if isinstance(container, dict) else list(container)


def _refill(container: Any, parts: list[Any], has_gaps: bool) -> None:
    if list(map(id, _parts(container))) == list(map(id, parts)):
        return
    content: Any = parts
    if isinstance(container, dict):
        content = dict(zip(parts, parts[len(parts) // 2 :], strict=False))
        content |= {key: each for key, each in container.items() if has_gaps and is_gap(content.get(key))}
    elif has_gaps and any(map(is_gap, parts)):
        return
    container.clear()
    (container.update if isinstance(container, dict | set) else container.extend)(content)


@contextlib.contextmanager
def generators_kept() -> Iterator[None]:
    """A resumed run comes to the test at another step, and must still draw the same numbers."""
    ways = (
        ("random", "getstate", "setstate"),
        ("numpy.random", "get_state", "set_state"),
        ("torch", "get_rng_state", "set_rng_state"),
    )
    with contextlib.ExitStack() as stack:
        for name, read, write in ways:
            if module := sys.modules.get(name):
                stack.callback(getattr(module, write), getattr(module, read)())
        yield
