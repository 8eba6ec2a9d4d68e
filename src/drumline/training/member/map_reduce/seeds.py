"""The global generators while pieces are computed."""

import ctypes
import random
import sys
from _random import Random
from typing import Any, Self

import numpy as np
from numpy.random import mtrand
from xxhash import xxh3_128_intdigest


class PieceSeeds:
    """Inside its block, `seed` starts streams for one piece. After it, the member's own streams go on.

    It runs between pieces, with cold caches, so it skips the libraries' wrappers.
    """

    def __init__(self) -> None:
        self._python: Any = vars(random)["_inst"]
        self._python_state = _memory_of(self._python, Random)  # `getstate` would make 625 numbers of it.
        # It holds a normal draw that was kept for later, and points to its bit generator.
        self._numpy_state = _memory_of(vars(mtrand)["_rand"], np.random.RandomState)
        self._bits = np.random.PCG64()  # NumPy's usual generator takes far longer to seed.
        self._state: Any = self._bits.state
        self._numbers = self._state["state"]

    def __enter__(self) -> Self:
        self._torch = getattr(sys.modules.get("torch"), "default_generator", None)
        self._of_python = self._python_state.tobytes(), self._python.gauss_next
        self._of_numpy = mtrand.get_bit_generator(), self._numpy_state.tobytes()
        self._of_torch = self._torch and self._torch.get_state()
        return self

    def seed(self, key: bytes) -> None:
        self._numbers["state"] = number = xxh3_128_intdigest(key)
        self._numbers["inc"] = (upper := number >> 64) | 1
        self._bits.state = self._state
        mtrand.set_bit_generator(self._bits)  # This also forgets a normal draw that was kept for later.
        Random.seed(self._python, upper)
        self._python.gauss_next = None
        if self._torch:
            self._torch.manual_seed(number % 2**63)

    def __exit__(self, *_: object) -> None:
        self._python_state[:], self._python.gauss_next = self._of_python
        mtrand.set_bit_generator(self._of_numpy[0])
        self._numpy_state[:] = self._of_numpy[1]  # Its pointers are again what they were.
        if self._torch:
            self._torch.set_state(self._of_torch)


def _memory_of(obj: object, cls: type) -> memoryview:
    """All that follows the object's header."""
    whole = (ctypes.c_char * cls.__basicsize__).from_address(id(obj))
    return memoryview(whole).cast("B")[object.__basicsize__ :]
