"""The numbers and texts in tracked state, of which `init_from` must not replace those that are constants."""

import time
from collections.abc import Hashable, Iterator
from typing import Any

import numpy as np

from drumline.training.member.carried.baseline import MOST_NAMED_ENTRIES
from drumline.training.member.carried.kinds import PLAIN
from drumline.training.member.state.in_place import children

MOST_DEPTH = 6
Path = tuple[Hashable, ...]
Constants = dict[Path, Any]


def constants_in(state: Any) -> Constants:
    return {
        (*path, key): held[key]
        for path, held, keys in _containers(state)
        for key in keys
        if _is_plain(held[key])
    }


def figures_in(state: Any) -> Constants:
    """The constants, apart from readings of the clock."""
    return {path: each for path, each in constants_in(state).items() if not _is_a_time(each)}


def _is_a_time(value: Any) -> bool:
    if type(value) is float and 0 <= time.monotonic() - value < 1:
        return True
    return type(value) in (int, float, np.float64) and time.time() - 86_400 < value <= time.time()


def _containers(obj: Any, path: Path = ()) -> Iterator[tuple[Path, Any, list[Hashable]]]:
    """Each dict, list or instance's attributes, with its plain keys."""
    if len(path) < MOST_DEPTH and 0 < len(inside := children(obj)) <= MOST_NAMED_ENTRIES:
        keys = [key for key in inside if type(key) in PLAIN]
        if isinstance(obj, dict | list) or hasattr(obj, "__dict__"):
            yield path, obj if isinstance(obj, list) else inside, keys
        for key in keys:
            yield from _containers(inside[key], (*path, key))


def _is_plain(value: Any) -> bool:
    if type(value) is tuple:
        return all(map(_is_plain, value))
    return type(value) in PLAIN and type(value) is not bytes
