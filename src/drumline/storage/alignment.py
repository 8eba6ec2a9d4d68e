"""Some BLAS libraries round by where an array lies, so that must not depend on where its bytes were read."""

import ctypes

import numpy as np
from numpy.typing import NDArray

ALIGNMENT = 64


def aligned_memory(size: int) -> NDArray[np.uint8]:
    memory = np.empty(size + ALIGNMENT, np.uint8)
    # Several times faster than `memory.ctypes`, and this runs for every batch.
    return memory[-ctypes.addressof(ctypes.c_char.from_buffer(memory.data)) % ALIGNMENT :][:size]


def aligned_view(data: memoryview) -> memoryview:
    """The same bytes, or a read-only copy."""
    if (array := np.frombuffer(data, np.uint8)).ctypes.data % ALIGNMENT == 0:
        return data
    np.copyto(copy := aligned_memory(len(array)), array)
    return copy.data.toreadonly()
