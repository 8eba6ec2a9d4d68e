"""Reads the number that CPython changes at every change of a dict, so a long one is compared at no cost."""

import collections
import ctypes
from typing import Any

_OFFSET = object.__basicsize__ + ctypes.sizeof(ctypes.c_ssize_t)  # Behind its length.
_KINDS = dict, collections.defaultdict, collections.Counter  # An `OrderedDict` keeps its order elsewhere.
_LEAST_ENTRIES = 48  # A shorter one may be an object's attributes, which Python sets without that number.


class Version:
    """A mark of one dict's keys, their order and the objects that are its values."""

    def __init__(self, table: dict[Any, Any]) -> None:
        self._table, self._number = table, ctypes.c_uint64.from_address(id(table) + _OFFSET)

    def __call__(self) -> tuple[int, object]:
        return self._number.value, getattr(self._table, "default_factory", None)


def at(address: int) -> int:
    """The number of a live dict, whose page this leaves unwritten."""
    return ctypes.c_uint64.from_address(address + _OFFSET).value


def _is_counted() -> bool:
    """Python 3.14 has dropped the number."""
    table = dict.fromkeys(range(_LEAST_ENTRIES))
    version = Version(table)
    seen = {version()}
    for value in range(3):
        table[0] = value
        seen.add(version())
    return len(seen) == 4


IS_COUNTED = _is_counted()


def has_version(value: Any) -> bool:
    return IS_COUNTED and type(value) in _KINDS and len(value) >= _LEAST_ENTRIES
