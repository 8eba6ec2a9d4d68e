"""Keeps arrays and tensors that share memory sharing it, which their own pickles do not.

A "holder" is a NumPy array, or the storage of a PyTorch tensor. Neither library is imported before it is met.
"""

import gc
import sys
from collections.abc import Callable, Iterable, Iterator
from itertools import combinations
from typing import Any, NamedTuple

MOST_PAIRED = 64  # More holders than this are taken to share if their bounds overlap.
MOST_WORK: Any = 1000  # For NumPy, to tell whether two arrays have an item in common.


def is_storage(kind: type) -> bool:
    return kind.__module__ == "torch.storage" and kind.__name__ in ("TypedStorage", "UntypedStorage")


def _is_masked(kind: type) -> bool:
    return kind is getattr(sys.modules.get("numpy.ma"), "MaskedArray", None)


def _is_array(kind: Any) -> bool:
    """A subclass with a pickle of its own may hold more than its items."""
    array = getattr(sys.modules.get("numpy"), "ndarray", None)
    return bool(
        array and issubclass(kind, array) and (kind.__reduce__ is array.__reduce__ or _is_masked(kind))
    )


def is_holder(value: Any) -> bool:
    if is_storage(type(value)):
        return bool(_untyped(value).device.type == "cpu" and _untyped(value).nbytes())
    return (
        _is_array(type(value)) and value.nbytes > 0 and (value.dtype.kind == "O" or not value.dtype.hasobject)
    )


def holder_of(value: Any) -> Any:
    torch: Any = sys.modules.get("torch")
    is_tensor = hasattr(torch, "nn") and type(value) in (torch.Tensor, torch.nn.Parameter)
    return value.untyped_storage() if is_tensor and value.layout is torch.strided else value


def holders_in(objects: list[Any]) -> list[Any]:
    kinds = set(map(type, objects))
    if not (wanted := {kind for kind in kinds if is_storage(kind) or _is_array(kind)}):
        return []
    found = [each for each in objects if type(each) in wanted]
    found += [each._mask for each in found if _is_masked(type(each))]
    inside = inside_pandas(objects)
    return [each for each in found if id(each) not in inside and is_holder(each)]


def _is_of_pandas(kind: type) -> bool:
    return str(kind.__module__).partition(".")[0] == "pandas"


def inside_pandas(objects: list[Any]) -> set[int]:
    """pandas shares memory only until a write, and an unpickled frame would not know to copy first."""
    kinds = set(filter(_is_of_pandas, set(map(type, objects))))
    parts = [each for each in objects if type(each) in kinds] if kinds else []
    seen = set(map(id, parts))
    for part in parts:
        for each in gc.get_referents(part):
            if id(each) not in seen and (type(each) in (dict, list, tuple) or _is_of_pandas(type(each))):
                parts.append(each)
            seen.add(id(each))
    return seen


def _untyped(storage: Any) -> Any:
    return getattr(storage, "_untyped_storage", storage)


def as_array(holder: Any) -> Any:
    """A plain array over its memory."""
    import numpy as np

    return np.asarray(_Bytes(_untyped(holder)) if is_storage(type(holder)) else holder)


class _Bytes:
    """`Tensor.numpy` would forbid the program to resize the storage."""

    def __init__(self, storage: Any) -> None:
        self._storage, data = storage, (storage.data_ptr(), False)
        self.__array_interface__ = {
            "data": data,
            "shape": (storage.nbytes(),),
            "typestr": "|u1",
            "version": 3,
        }


def bounds_of(holder: Any) -> tuple[int, int]:
    from numpy.lib.array_utils import byte_bounds

    return byte_bounds(as_array(holder))


def sharing(holders: Iterable[Any]) -> Iterator[list[Any]]:
    """The sets of them in which a write to one can show in another."""
    distinct = {id(each): each for each in holders}
    if all(_is_array(type(each)) and each.flags.owndata for each in distinct.values()):
        return
    runs: list[list[Any]] = []
    reached = 0
    for (start, end), key in sorted((bounds_of(each), key) for key, each in distinct.items()):
        if start >= reached:
            runs.append([])
        runs[-1].append(distinct[key])
        reached = max(reached, end)
    yield from (run for run in runs if len(run) > 1 and _do_share(list(map(as_array, run))))


def _do_share(arrays: list[Any]) -> bool:
    import numpy as np

    if not any(each.flags.writeable for each in arrays) or len({each.dtype.hasobject for each in arrays}) > 1:
        return False
    try:
        pairs = combinations(arrays, 2)
        return len(arrays) > MOST_PAIRED or any(np.shares_memory(a, b, MOST_WORK) for a, b in pairs)
    except np.exceptions.TooHardError:
        return True


class Layout(NamedTuple):
    """Where an array lies in a stretch of memory."""

    offset: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    dtype: Any

    @classmethod
    def of(cls, array: Any, start: int) -> "Layout":
        return cls(array.__array_interface__["data"][0] - start, array.shape, array.strides, array.dtype)

    def over(self, memory: Any) -> Any:
        """`memory` is an array without gaps."""
        import numpy as np

        flat = memory.ravel("K")
        if self.dtype.hasobject:
            return np.lib.stride_tricks.as_strided(
                flat[self.offset // flat.itemsize :], self.shape, self.strides
            )
        return np.ndarray(self.shape, self.dtype, flat.view("u1"), self.offset, self.strides)


class _Memory:
    """What some holders share. Gaps between their items do not travel."""

    def __init__(self, holders: list[Any]) -> None:
        starts, ends = zip(*map(bounds_of, holders), strict=True)
        self.start, self._size = min(starts), max(ends) - min(starts)
        self._arrays = list(map(as_array, holders))

    def __reduce__(self) -> tuple[Any, ...]:
        whole = [each for each in self._arrays if each.flags.forc and each.nbytes == self._size]
        has_objects = self._arrays[0].dtype.hasobject
        parts = [
            (Layout.of(each, self.start), tuple(each.flat) if has_objects else each.tobytes())
            for each in whole[:1] or self._arrays
        ]
        return _filled, (self._size, has_objects, *parts)


def _filled(size: int, has_objects: bool, *parts: tuple[Layout, Any]) -> Any:
    import numpy as np

    dtype = np.dtype(object if has_objects else "u1")
    memory = np.zeros(-(-size // dtype.itemsize), dtype)
    for layout, items in parts:
        flat = np.fromiter(items, object) if has_objects else np.frombuffer(items, layout.dtype)
        layout.over(memory)[...] = flat.reshape(layout.shape)
    return memory


def as_view(holder: Any, memory: Any, start: int) -> tuple[Any, ...]:
    """Reduce it to a view of `memory`, which unpickles as a holder, and here has the address `start`."""
    kind, layout = type(holder), Layout.of(as_array(holder), start)
    if is_storage(kind):
        return _storage, (memory, layout, getattr(holder, "dtype", None))
    mask = (holder._mask, holder._fill_value, holder.hardmask) if _is_masked(kind) else ()
    return _array, (memory, layout, kind, holder.flags.writeable, mask)


def _array(memory: Any, layout: Layout, kind: type, is_writeable: bool, mask: tuple[Any, ...]) -> Any:
    array = layout.over(as_array(holder_of(memory)))
    array = kind(array, mask[0], fill_value=mask[1], hard_mask=mask[2]) if mask else array.view(kind)
    if not is_writeable:
        array.flags.writeable = False
    return array


def _storage(memory: Any, layout: Layout, dtype: Any) -> Any:
    import torch

    storage = _untyped(memory := holder_of(memory))
    if not (is_storage(type(memory)) and layout.shape == (storage.nbytes(),)):
        storage = torch.from_numpy(layout.over(as_array(memory))).untyped_storage()
    typed: Any = torch.TypedStorage
    return storage if dtype is None else typed(wrap_storage=storage, dtype=dtype, _internal=True)


def _key_of(holder: Any) -> object:
    """PyTorch wraps a storage anew for each pickle."""
    return (
        (_untyped(holder).data_ptr(), _untyped(holder).nbytes()) if is_storage(type(holder)) else id(holder)
    )


class Views:
    """How to pickle those of a pickle's objects that share memory. `positions` has their order, by id."""

    def __init__(self, objects: list[Any], positions: Callable[[], dict[int, int]]) -> None:
        self._holders = holders_in(objects)
        self._memories: dict[object, tuple[Any, int]] = {}
        runs = list(sharing(self._holders))
        order = positions() if runs else {}
        for run in runs:
            run.sort(key=lambda each: order.get(id(each), 0))  # Equal values must give equal bytes.
            keys, memory = set(map(_key_of, run)), _Memory(run)
            # Tensors of one storage get one that PyTorch has made, which it can resize.
            self._memories |= dict.fromkeys(keys, (run[0] if len(keys) == 1 else memory, memory.start))

    def __bool__(self) -> bool:
        return bool(self._memories)

    def reduced(self, value: Any) -> tuple[Any, ...] | None:
        found = self._memories.get(_key_of(value))
        return as_view(value, *found) if found and found[0] is not value else None
