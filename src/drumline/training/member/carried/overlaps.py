"""Arrays that share memory, though neither is known as a view of the other: `from_numpy`, or two slices."""

import sys
from collections.abc import Callable, Hashable, Mapping
from types import SimpleNamespace
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds

from drumline.training.member.carried import arrays

MOST_GAP_BYTES = 2**30
# The path of the baseline's array that holds the memory, or the number and size of a new block.
# Then the array's offset in that, and its strides, in bytes.
Placement = tuple[arrays.Path | None, int, int, int, tuple[int, ...]]


def placements(made: Mapping[Hashable, Any], old: Mapping[Any, Any]) -> dict[Any, Placement]:
    """Place those of the arrays that the loop `made` that overlap each other or an `old` one, or have gaps.

    NumPy pickles a slice as a plain copy, with which products and sums round differently.
    """
    spans = [(*at, key, each, True) for key, each in made.items() if (at := _span(each))[1]]
    spans += [(*at, path, each, False) for path, each in old.items() if (at := _span(each))[1]]
    groups: list[list[Any]] = []
    end = 0
    for span in sorted(spans, key=lambda span: span[0]):
        if span[0] >= end:
            groups.append([])
        groups[-1].append(span)
        end = max(end, span[1])
    placed = {}
    for number, group in enumerate(group for group in groups if len(group) > 1 or _has_gaps(*group[0])):
        first, last = group[0][0], max(span[1] for span in group)
        for start, stop, key, array, _ in (span for span in group if span[4]):
            met = [span for span in group if not span[4] and span[0] < stop and start < span[1]]
            owner = next((span for span in met if span[0] <= start and stop <= span[1]), None)
            if not owner and not all(span[4] for span in group):
                raise ValueError("an array shares only part of its memory with one that set-up made")
            address, strides = _layout(array)
            path, origin = (owner[2], owner[0]) if owner else (None, first)
            placed[key] = path, number, last - first, address - origin, strides
    return placed


def _has_gaps(start: int, stop: int, _: object, array: Any, is_made: bool) -> bool:
    if not (is_made and isinstance(array, np.ndarray)) or array.flags.forc:
        return False
    if stop - start - array.nbytes > MOST_GAP_BYTES:
        raise ValueError("a slice is spread over too much memory to be laid out again. Copy it")
    return True


def share_memory(one: Any, other: Any) -> bool:
    (start, stop), (first, last) = _span(one), _span(other)
    return start < last and first < stop


def lies_in(array: Any, buffer: Any) -> bool:
    return share_memory(array, np.frombuffer(buffer, np.uint8))


def place(data: Any, placement: Placement, find: Callable[[Any], Any], blocks: dict[int, Any]) -> Any:
    """Return an array like `data` that lies where the saved one lay."""
    path, number, size, offset, strides = placement
    if not path and number not in blocks:
        blocks[number] = np.empty(size, np.uint8)
    owner = find(path) if path else blocks[number]
    if not hasattr(owner, "shape"):  # The function has been edited.
        return data
    start, stop = _span(owner)
    described = {"data": (start, False), "shape": (stop - start,), "typestr": "|u1", "version": 3}
    memory = np.asarray(SimpleNamespace(__array_interface__=described, owner=owner))
    if isinstance(data, np.ndarray):
        view: Any = np.ndarray(data.shape, data.dtype, memory, offset, strides)
        if not arrays.is_outside(owner):
            view[...] = data
        return view
    step, torch = data.element_size(), sys.modules["torch"]
    flat = torch.frombuffer(memory, dtype=data.dtype, offset=offset, count=(len(memory) - offset) // step)
    view = flat.as_strided(data.shape, [stride // step for stride in strides])
    once = tuple(slice(None if stride else 1) for stride in strides)  # PyTorch writes to no element twice.
    if not arrays.is_outside(owner):
        view[once] = data[once]
    return view


def _layout(array: Any) -> tuple[int, tuple[int, ...]]:
    if isinstance(array, np.ndarray):
        return array.ctypes.data, array.strides
    return array.data_ptr(), tuple(stride * array.element_size() for stride in array.stride())


def _span(array: Any) -> tuple[int, int]:
    """The addresses between which it lies, or zeros if it has no plain memory."""
    if isinstance(array, np.ndarray):
        return byte_bounds(array) if array.nbytes else (0, 0)
    if not arrays.is_dense(array) or not array.numel() or array.is_quantized:
        return 0, 0
    if array.is_contiguous():
        return (start := array.data_ptr()), start + array.nbytes
    start, strides = _layout(array)
    reach = sum((size - 1) * stride for size, stride in zip(array.shape, strides, strict=True))
    return start, start + reach + array.element_size()
