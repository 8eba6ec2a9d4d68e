"""Arrays as ranges of addresses, which a fork has too. Copying those keeps views and alignment."""

import ctypes
import sys
from bisect import bisect_right
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds

from drumline.training.collectives.exchange import Array
from drumline.training.member.carried import arrays

Span = tuple[int, int]


class UnmirroredError(Exception):
    """The helpers cannot be given the member's present state. The message says what the function reaches."""


class Regions:
    """Bytes, by the address that they have in the member."""

    def __init__(self, regions: Iterable[tuple[int, Array]]) -> None:
        self.all = list(regions)
        self._starts = [start for start, _ in self.all]

    def find(self, span: Span) -> Array | None:
        start, end = span
        if index := bisect_right(self._starts, end - 1):
            first, data = self.all[index - 1]
            if first <= start and end <= first + len(data):
                return data[start - first : end - first]
            if start < first + len(data):
                raise UnmirroredError("ever other parts of one array")
        return None


def is_plain(array: Any) -> bool:
    """Whether its type, layout and bytes say all about its values."""
    if isinstance(array, np.ndarray):
        return True
    torch = sys.modules["torch"]
    is_usual = type(array) in (torch.Tensor, torch.nn.Parameter) and array.is_cpu and arrays.is_dense(array)
    return is_usual and not (array.is_quantized or array.is_conj() or array.is_neg())


def is_part(array: Any) -> bool:
    """Whether its memory belongs to another array, which may have more."""
    if isinstance(array, np.ndarray):
        return array.base is not None
    return bool(array._is_view() or array.untyped_storage().nbytes() > array.nbytes)


def layout_of(array: Any) -> tuple[Any, ...]:
    if isinstance(array, np.ndarray):
        return array.dtype, array.shape, array.strides
    return array.dtype, tuple(array.shape), array.stride(), array.data_ptr()


def span_of(array: Any) -> Span:
    if 0 in array.shape:
        return 0, 0
    if isinstance(array, np.ndarray):
        return byte_bounds(array)
    last = sum((length - 1) * stride for length, stride in zip(array.shape, array.stride(), strict=True))
    return array.data_ptr(), array.data_ptr() + (last + 1) * array.itemsize


def merged(spans: Iterable[Span]) -> list[Span]:
    found: list[Span] = []
    for start, end in sorted(spans):
        if found and start < found[-1][1]:
            found[-1] = found[-1][0], max(end, found[-1][1])
        elif start < end:
            found.append((start, end))
    return found


def bytes_at(span: Span) -> Array:
    """The caller keeps their owner alive."""
    return np.frombuffer(memoryview((ctypes.c_char * (span[1] - span[0])).from_address(span[0])), np.uint8)


def private_spans(found: Iterable[Any]) -> list[Span]:
    """The memory of these arrays in which a fork would miss a change."""
    mappings = [line.split() for line in Path("/proc/self/maps").read_bytes().splitlines()]
    starts, spans = [int(words[0].partition(b"-")[0], 16) for words in mappings], []
    for array in (each for each in found if 0 not in each.shape):
        _, rights, *_, name = mappings[bisect_right(starts, (span := span_of(array))[0]) - 1][:6]
        if rights.endswith(b"p") and b"w" in rights:
            spans.append(span)
        elif b"w" in rights and not (arrays.is_read_only(array) or name.startswith(b"/memfd:drumline")):
            raise UnmirroredError("a writable array in shared memory")  # It could be scratch space.
    return merged(spans)


def array_in(
    data: Array | None, dtype: Any, shape: tuple[int, ...], strides: tuple[int, ...], *_: int
) -> Any:
    """One with that layout, whose span is `data`."""
    library = np if isinstance(dtype, np.dtype) else sys.modules["torch"]
    if data is None:
        return library.empty(shape, dtype=dtype)
    if library is np:
        first = -sum((length - 1) * min(stride, 0) for length, stride in zip(shape, strides, strict=True))
        return np.ndarray(shape, dtype, data, first, strides)
    return library.frombuffer(data, dtype=dtype).as_strided(shape, strides).detach()
