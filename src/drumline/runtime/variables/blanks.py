"""Variables that start as `None` or `{}`, where a task may keep a model that it has loaded.

A worker empties them while it looks for other changes, so it never pickles or compares such a model.
"""

import contextlib
import operator
import sys
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from drumline.runtime.ownership import is_users
from drumline.runtime.variables.own import parts_of
from drumline.runtime.variables.places import ABSENT, attributes_of, is_dunder, namespace_of
from drumline.runtime.variables.watch import EXACT_BYTES, EXACT_ENTRIES, is_array, is_fixed


class Blank(NamedTuple):
    holder: Any  # A class, or a dict.
    key: Any
    value: Any


class Fill(NamedTuple):
    blank: Blank
    value: Any


Fills = dict[tuple[int, Any], Fill]  # By the holder's id, and the key.


def blanks_in(holder: Any, names: Iterable[str], is_variable: bool = True) -> Iterator[Blank]:
    """Among these variables of a class or a namespace, and the attributes of the user's objects in them."""
    for name in names:
        value = _namespace(holder).get(name, ABSENT)
        if not isinstance(name, str) or is_dunder(name):
            continue
        if value is None or (type(value) is dict and not value):
            yield Blank(holder, name, value)
        elif is_variable and not issubclass(type(value), type) and is_users(type(value).__module__):
            yield from blanks_in(attributes := attributes_of(value), list(attributes), is_variable=False)


class Blanks:
    def __init__(self, blanks: Iterable[Blank] = ()) -> None:
        self._blanks = list(blanks)
        self._spaces = [_namespace(each.holder) for each in self._blanks]
        self._keys, self._values = [each.key for each in self._blanks], [each.value for each in self._blanks]
        self._dicts = [each for each in self._values if type(each) is dict]

    def fills(self) -> Fills:
        """It leaves out a dict that is too long to empty for every task, which so counts as changed."""
        if not any(self._dicts) and all(
            map(operator.is_, map(dict.get, self._spaces, self._keys), self._values)
        ):
            return {}
        present = zip(self._blanks, map(dict.get, self._spaces, self._keys), strict=True)
        found = [Fill(blank, value) for blank, value in present if value is not blank.value]
        for each in (each for each in self._dicts if len(each) <= EXACT_ENTRIES):
            found += (Fill(Blank(each, key, ABSENT), value) for key, value in each.copy().items())
        return {(id(each.blank.holder), each.blank.key): each for each in found}


@contextlib.contextmanager
def emptied(fills: Fills) -> Iterator[None]:
    for blank, _ in fills.values():
        _put(*blank)
    try:
        yield
    finally:
        for blank, value in fills.values():
            _put(blank.holder, blank.key, value)


def may_stay(fills: Fills, kept: Fills) -> bool:
    """All or none. A small value may be one task's own setting, or a part of the load."""
    new = (each.value for key, each in fills.items() if key not in kept or kept[key].value is not each.value)
    return all(map(_is_large_or_a_librarys, new))


def _is_large_or_a_librarys(value: Any) -> bool:
    values, seen, size = [value], set(), 0
    for each in values:
        if id(each) in seen:
            continue
        seen.add(id(each))
        if (parts := parts_of(each)) is not None or type(each) in (set, frozenset):
            values += each if parts is None else parts.values()
        elif is_array(each) or type(each) in (str, bytes):
            size += each.nbytes if is_array(each) else sys.getsizeof(each)
        elif each is not None and not is_fixed(type(each)):
            return True
        if len(values) > EXACT_ENTRIES or size > EXACT_BYTES:
            return True
    return False


def _namespace(holder: Any) -> dict[Any, Any]:
    return holder if type(holder) is dict else namespace_of(holder)


def _put(holder: Any, key: Any, value: Any) -> None:
    if type(holder) is not dict:
        type.__setattr__(holder, key, value)
    elif value is ABSENT:
        holder.pop(key, None)
    else:
        holder[key] = value
