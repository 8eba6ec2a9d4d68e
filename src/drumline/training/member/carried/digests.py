"""Digests of a member's arrays that are equal in two processes if the numbers are."""

from collections.abc import Hashable, Iterable, Iterator
from types import ModuleType
from typing import Any

import numpy as np

from drumline.storage.artifact_client import digest_of
from drumline.training.checkpoints.packing import bytes_of
from drumline.training.member.carried import arrays
from drumline.training.member.carried.arrays import Path
from drumline.training.member.carried.baseline import saves_itself
from drumline.training.member.carried.kinds import PLAIN, are_plain, contents, is_dead_proxy, kind_of
from drumline.training.member.state.in_place import has_state_dict, state_of

MOST_NAMED_ENTRIES = 64  # A larger container of plain values is one value.


def numbers_in(
    obj: Any, path: Path = (), with_floats: bool = False, is_quiet: bool = False, _above: tuple[int, ...] = ()
) -> Iterator[tuple[Path, Any]]:
    """The arrays of numbers in tracked state, at any depth, and if asked for, its single floats.

    With `is_quiet`, no `state_dict` that the user wrote is called, since it may change something.
    """
    if is_dead_proxy(obj):
        return
    kind = kind_of(obj)
    if isinstance(obj, np.ndarray):
        if obj.dtype.kind in "biufc":
            yield path, obj.filled(0) if hasattr(obj, "filled") else obj  # Under a mask lies any garbage.
    elif kind == "array":
        yield path, obj
    elif kind == "value":
        if with_floats and isinstance(obj, float | np.floating):
            yield path, float(obj)
    elif is_quiet and saves_itself(obj):
        return
    elif id(obj) not in _above and (has_state_dict(obj) or not callable(obj)):
        held = state_of(obj)
        children = {} if isinstance(held, set | frozenset | ModuleType) else contents(held, kind_of(held))
        is_plain = are_plain(children.values())
        if with_floats and is_plain and len(children) > MOST_NAMED_ENTRIES:
            floats = [each for each in children.values() if isinstance(each, float | np.floating)]
            yield path, np.array(floats)
        elif with_floats or not is_plain:
            for index, (key, child) in enumerate(children.items()):
                name = key if type(key) in PLAIN else index
                yield from numbers_in(child, (*path, name), with_floats, is_quiet, (*_above, id(obj)))


def is_float(number: Any) -> bool:
    if isinstance(number, np.ndarray | float):
        return np.asarray(number).dtype.kind in "fc"
    return bool(number.is_floating_point() or number.is_complex())


class ArrayDigests:
    """Reads each array once, so it serves only while none changes."""

    def __init__(self) -> None:
        self._known: dict[Hashable, tuple[str, Any]] = {}  # It keeps them alive, so that no memory is reused.

    def of(self, array: Any) -> str:
        if isinstance(array, float):
            return array.hex()
        if (memory := arrays.memory_of(array)) not in self._known:
            self._known[memory] = array_digest(array), array
        return self._known[memory][0]


def digest_of_parts(digests: Iterable[str]) -> str:
    return digest_of(",".join(digests).encode())


def array_digest(array: Any) -> str:
    """Of its elements in order, however they lie in memory."""
    if not arrays.is_dense(array):
        entries = array.detach().to_sparse_coo().coalesce()
        return array_digest(entries.indices()) + array_digest(entries.values())
    if not isinstance(array, np.ndarray):
        plain = array.int_repr() if array.is_quantized else array.detach().resolve_conj().resolve_neg()
        return f"{digest_of(bytes_of(plain.cpu().contiguous()).data)}{tuple(array.shape)}"
    if array.dtype.char in "gG":  # A long double is padded with whatever was there.
        texts = [np.format_float_scientific(x) for x in (*array.real.flat, *array.imag.flat)]
        return digest_of(repr(texts).encode())
    flat = np.asarray(array).ravel()
    return f"{digest_of((flat if flat.dtype.kind == 'f' else flat.view(np.uint8)).data)}{array.shape}"
