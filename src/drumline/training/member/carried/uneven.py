"""Finds the state that differs between a checkpoint's ranks, and keeps a gang of another size from using it.

Nothing says beforehand whether the loop overwrites such a value before it reads it. So each is spoiled: the
elements of a float array become NaN, and anything else becomes an object that refuses every use. If no trace
of either is left after the first step, the values were scratch.
"""

import math
import random
import sys
from collections import deque
from collections.abc import Callable, Collection, Hashable, Mapping
from typing import Any, NamedTuple, NoReturn

import numpy as np

from drumline.training.member.carried import arrays
from drumline.training.member.carried.baseline import pickle_digest
from drumline.training.member.carried.kinds import PLAIN, are_plain, behind, contents, kind_of, put_back

MOST_ENTRIES = 256  # A larger container of plain values is compared as a whole.
MOST_BRIEF = 5000

# By name: a bit for each element of a float array that differs, or None for the whole value.
Differences = dict[str, bytes | None]


class Leaf(NamedTuple):
    value: Any
    slot: tuple[Any, Any] | None  # The object and key by which it can be replaced.


def leaves_of(variables: dict[str, Any], fixed: Mapping[str, Any], is_brief: bool = False) -> dict[str, Leaf]:
    """All that the roots lead to, each by its shortest name. Only `variables` can be replaced.

    A brief walk enters no large container, and ends after the `MOST_BRIEF` leaves nearest the roots.
    """
    queue = deque((name, Leaf(value, None)) for name, value in fixed.items())
    queue += ((name, Leaf(value, (variables, name))) for name, value in variables.items())
    leaves: dict[str, Leaf] = {}
    seen = set()
    while queue and not (is_brief and len(leaves) >= MOST_BRIEF):
        name, leaf = queue.popleft()
        value, kind = leaf.value, kind_of(leaf.value)
        if kind not in ("value", "link", "fixed") and id(value) in seen:
            continue
        seen.add(id(value))
        leaves[name] = leaf
        if kind == "array" and (autograd := arrays.autograd_of(value)):
            queue.append((f"{name}.grad", Leaf(autograd[2], None)))
        if (is_brief and _is_large(value)) or _is_flat(value):
            continue
        for index, (key, child) in enumerate(contents(value, kind).items()):
            slot = leaf.slot if kind == "link" else (value, key)
            queue.append((f"{name}.{key if type(key) in PLAIN else index}", Leaf(child, slot)))
        queue += ((f"{name}.{key}", Leaf(child, None)) for key, child in behind(value, kind).items())
    return leaves


class Reference:
    """A copy of one rank's state, to compare the others with."""

    def __init__(self, leaves: Mapping[str, Leaf]) -> None:
        statistics = _batch_norm_statistics(leaves)
        self._values = {
            name: arrays.copy_of(value) if _is_float_array(value) else _summary(value)
            for name, (value, _) in leaves.items()
            if not (_is_float_array(value) and arrays.memory_of(value) in statistics)
        }

    def differences(self, leaves: Mapping[str, Leaf]) -> Differences:
        """A name that only one side has shows as a difference in the container that holds it."""
        found: Differences = {}
        for name in leaves.keys() & self._values.keys():
            ours, theirs = self._values[name], leaves[name].value
            if not (_is_float_array(ours) and _is_float_array(theirs)):
                if _is_float_array(ours) or _is_float_array(theirs) or ours != _summary(theirs):
                    found[name] = None
            elif (ours.shape, ours.dtype) != (theirs.shape, theirs.dtype):
                found[name] = None
            elif (mask := np.asarray((ours != theirs) & ~(_nans(ours) & _nans(theirs)))).any():
                found[name] = np.packbits(mask).tobytes()
        return found


def merged(each: Collection[Differences]) -> Differences:
    found: Differences = {}
    for name, bits in (item for differences in each for item in differences.items()):
        known = found.get(name, bits)
        found[name] = known and bits and (int.from_bytes(known) | int.from_bytes(bits)).to_bytes(len(bits))
    return found


class Spoiled:
    """Owns the spoiled values until they are shown to be scratch. `refuse` gets the names of any others."""

    def __init__(self, refuse: Callable[[list[str]], NoReturn]) -> None:
        self.names: list[str] = []
        self._refuse = refuse
        self._had_nans: set[str] = set()

    def spoil(self, leaves: Mapping[str, Leaf], differences: Differences, seed: list[int] | None) -> None:
        """With a `seed`, generators that differ are seeded anew, since another rank has their state too."""
        self._had_nans = {name for name, leaf in leaves.items() if _has_nans(leaf.value)}
        for number, (name, (value, slot)) in enumerate(leaves.items()):
            if name not in differences:
                continue
            if kind_of(value) == "generator":
                if seed:
                    _reseed(value, int(np.random.SeedSequence([*seed, number]).generate_state(1)[0]))
                continue
            self.names.append(name)
            if _is_float_array(value) and not arrays.is_read_only(value):
                _fill_with_nans(value, differences[name])
            elif slot:
                holder, kind = slot[0], kind_of(slot[0])
                put_back(holder, kind, contents(holder, kind) | {slot[1]: _Unusable(name, self._refuse)})
            else:
                self._refuse([name])

    def check(self, leaves: Mapping[str, Leaf]) -> None:
        """Refuses if a spoiled value is still there, or has spread."""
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


def _batch_norm_statistics(leaves: Mapping[str, Leaf]) -> set[Hashable]:
    """By their memory. Each is a rank's estimate of the same number, so any rank's will do."""
    if not (torch := sys.modules.get("torch")):
        return set()
    layers = (
        value for value, _ in leaves.values() if isinstance(value, torch.nn.modules.batchnorm._NormBase)
    )
    return {arrays.memory_of(buffer) for layer in layers for buffer in layer.buffers()}


def _is_flat(value: Any) -> bool:
    if isinstance(value, set | frozenset):
        return True
    return _is_large(value) and are_plain(value.values() if isinstance(value, dict) else value)


def _is_large(value: Any) -> bool:
    return isinstance(value, dict | list | tuple | deque) and len(value) > MOST_ENTRIES


def _summary(value: Any) -> Any:
    """Equal for equal values, apart from what their children show."""
    kind = kind_of(value)
    if isinstance(value, set | frozenset):
        return set(value)
    if kind == "value" or _is_flat(value):
        return repr(value)
    if kind == "array":
        return arrays.digest_of(value)
    if kind in ("whole", "generator"):
        return pickle_digest(value)
    return kind, [key if type(key) in PLAIN else None for key in contents(value, kind)]


def _is_float_array(value: Any) -> bool:
    if kind_of(value) != "array" or not arrays.is_dense(value):
        return False
    return bool(value.dtype.kind == "f" if isinstance(value, np.ndarray) else value.is_floating_point())


def _nans(array: Any) -> Any:
    return np.isnan(array) if isinstance(array, np.ndarray) else array.isnan()


def _has_nans(value: Any) -> bool:
    if _is_flat(value):
        return any(map(_has_nans, contents(value, kind_of(value)).values()))
    if _is_float_array(value):
        return bool(_nans(value).any())
    return isinstance(value, float | np.floating) and math.isnan(value)


def _fill_with_nans(array: Any, bits: bytes | None) -> None:
    mask = arrays.mask_of(bits, array.shape) if bits else np.ones(array.shape, bool)
    if isinstance(array, np.ndarray):
        array[mask] = math.nan
    else:
        array.data.masked_fill_(sys.modules["torch"].from_numpy(mask), math.nan)


def _reseed(generator: Any, seed: int) -> None:
    if isinstance(generator, np.random.Generator):
        generator.bit_generator.state = type(generator.bit_generator)(seed).state
    elif isinstance(generator, np.random.RandomState | random.Random):
        generator.seed(seed)
    else:
        generator.manual_seed(seed)
