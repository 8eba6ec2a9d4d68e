"""Finds the random generators among libraries' globals.

To look at a value is to change its count of references, which copies its page from the warm parent. That
took 6 MB in each rank, so the parent looks first, and a rank only at the modules that have changed since.
"""

import random
import sys
from array import array
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from drumline.runtime.code.ownership import is_users
from drumline.runtime.variables import dict_versions
from drumline.runtime.variables.recording import record
from drumline.training.member.determinism.generators import global_generators

GENERATORS = frozenset({random.Random, np.random.Generator, np.random.RandomState})
_seen: list[tuple[str, dict[str, Any]]] = []  # The parent's modules, with their globals.
_addresses, _versions = array("Q"), array("Q")  # Of those globals. A version is 0 if they have a generator.


def note_libraries() -> None:
    """In a warm parent."""
    _seen[:] = _globals_of(list(sys.modules)) if dict_versions.IS_COUNTED else ()
    _addresses[:] = array("Q", [id(held) for _, held in _seen])
    _versions[:] = array("Q", [0 if _has_any(held) else dict_versions.at(id(held)) for _, held in _seen])


def find() -> Iterator[tuple[str, str]]:
    """Each one's module and name."""
    marks = enumerate(zip(_addresses, _versions, strict=True))
    homes = [_seen[place][0] for place, (address, version) in marks if dict_versions.at(address) != version]
    homes += record.after_libraries() if _seen else list(sys.modules)
    saved_anyway = set(map(id, global_generators().values()))
    for home, held in _globals_of(dict.fromkeys(homes)):
        if _has_any(held) and not is_users(home):
            for name, value in list(held.items()):
                if type(value) in GENERATORS and id(value) not in saved_anyway:
                    yield home, name


def _globals_of(homes: Iterable[str]) -> Iterator[tuple[str, dict[str, Any]]]:
    for home in homes:
        package, module = home.partition(".")[0], sys.modules.get(home)
        if package != "drumline" and package not in sys.stdlib_module_names and type(module) is type(sys):
            yield home, vars(module)


def _has_any(held: dict[str, Any]) -> bool:
    return not GENERATORS.isdisjoint(map(type, list(held.values())))
