"""Tells whether the first step after a resize overwrites a value before it reads it.

Nothing says so beforehand. So the value is poisoned: the elements of a float array become NaN, and anything
else becomes an object that refuses every use. If no trace of either is left after the step, it was scratch.
"""

import math
import sys
from collections.abc import Callable, Mapping
from typing import Any, NoReturn

import numpy as np

from drumline.training.member.carried import arrays
from drumline.training.member.carried.kinds import contents, kind_of, put_back
from drumline.training.member.carried.marks import Leaf, is_flat
from drumline.training.member.resizing.differences import Differences, is_float_array, nans_in


class ScratchTest:
    """Owns the poisoned values until they are shown to be scratch. `refuse` gets the names of any others."""

    def __init__(self, refuse: Callable[[list[str]], NoReturn]) -> None:
        self.names: list[str] = []
        self._refuse = refuse
        self._had_nans: set[str] = set()

    def poison(self, leaves: Mapping[str, Leaf], differences: Differences) -> None:
        self._had_nans = {name for name, leaf in leaves.items() if _has_nans(leaf.value)}
        for name, (value, slot) in leaves.items():
            if name not in differences:
                continue
            self.names.append(name)
            if is_float_array(value) and not arrays.is_read_only(value):
                _fill_with_nans(value, differences[name])
            elif slot:
                holder, kind = slot[0], kind_of(slot[0])
                put_back(holder, kind, contents(holder, kind) | {slot[1]: _Unusable(name, self._refuse)})
            else:
                self._refuse([name])

    def check(self, leaves: Mapping[str, Leaf]) -> None:
        """Refuses if a poisoned value is still there, or has spread."""
        names = [leaf.value._name for leaf in leaves.values() if type(leaf.value) is _Unusable]
        nans = [name for name, leaf in leaves.items() if _has_nans(leaf.value)]
        names += [name for name in nans if name in self.names]
        if names or (self.names and set(nans) - self._had_nans):
            self._refuse(names or self.names)


class _Unusable:
    def __init__(self, name: str, refuse: Callable[[list[str]], NoReturn]) -> None:
        self._name, self._refuse = name, refuse

    def _use(self, *_: object, **__: object) -> NoReturn:
        self._refuse([self._name])


_OPERATORS = "add sub mul matmul truediv floordiv mod pow and or xor lshift rshift"
_OTHER_USES = (
    "getattr getitem setitem delitem len iter next contains call bool int float index round neg abs "
    "eq ne lt le gt ge hash repr format reduce_ex"
)
for _use in (*_OTHER_USES.split(), *(side + each for each in _OPERATORS.split() for side in ("", "r"))):
    setattr(_Unusable, f"__{_use}__", _Unusable._use)


def _has_nans(value: Any) -> bool:
    if is_flat(value):
        return any(map(_has_nans, contents(value, kind_of(value)).values()))
    if is_float_array(value):
        return bool(nans_in(value).any())
    return isinstance(value, float | np.floating) and math.isnan(value)


def _fill_with_nans(array: Any, bits: bytes | None) -> None:
    mask = arrays.mask_of(bits, array.shape) if bits else np.ones(array.shape, bool)
    if isinstance(array, np.ndarray):
        with arrays.writing(array):
            array[mask] = math.nan
    else:
        array.data.masked_fill_(sys.modules["torch"].from_numpy(mask), math.nan)
