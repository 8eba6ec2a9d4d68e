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
        # Its state is all that follows the object's header. `getstate` would make 625 numbers of it.
        whole = (ctypes.c_char * Random.__basicsize__).from_address(id(self._python))
        self._python_state = memoryview(whole).cast("B")[object.__basicsize__ :]
        self._bits = np.random.PCG64()  # NumPy's usual generator takes far longer to seed.
        self._state: Any = self._bits.state

    def __enter__(self) -> Self:
        self._torch = getattr(sys.modules.get("torch"), "default_generator", None)
        self._of_python = self._python_state.tobytes(), self._python.gauss_next
        self._of_numpy = mtrand.get_bit_generator()
        self._with_draw: Any = np.random.get_state(legacy=False)
        self._of_torch = self._torch and self._torch.get_state()
        return self

    def seed(self, key: bytes) -> None:
        self._state["state"]["state"] = number = xxh3_128_intdigest(key)
        self._state["state"]["inc"] = number >> 64 | 1
        self._bits.state = self._state
        mtrand.set_bit_generator(self._bits)  # This also forgets a normal draw that was kept for later.
        Random.seed(self._python, number >> 64)
        self._python.gauss_next = None
        if self._torch:
            self._torch.manual_seed(number % 2**63)

    def __exit__(self, *_: object) -> None:
        self._python_state[:], self._python.gauss_next = self._of_python
        mtrand.set_bit_generator(self._of_numpy)
        if self._with_draw["has_gauss"]:  # NumPy draws normal numbers in pairs.
            np.random.set_state(self._with_draw)
        if self._torch:
            self._torch.set_state(self._of_torch)
