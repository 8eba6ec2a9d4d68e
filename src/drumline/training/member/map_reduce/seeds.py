"""The global generators while pieces are computed."""

import random
import sys
from typing import Any, Self

import numpy as np
from numpy.random import mtrand
from xxhash import xxh3_128_intdigest


class PieceSeeds:
    """Inside its block, `seed` starts streams for one piece. After it, the member's own streams go on."""

    def __init__(self) -> None:
        # Seeding or copying NumPy's usual generator would take several times as long.
        self._bits = np.random.PCG64()
        self._state: Any = self._bits.state

    def __enter__(self) -> Self:
        self._torch = sys.modules.get("torch")
        self._python, self._numpy = random.getstate(), mtrand.get_bit_generator()
        self._of_torch = self._torch and self._torch.default_generator.get_state()
        mtrand.set_bit_generator(self._bits)
        return self

    def seed(self, key: bytes) -> None:
        self._state["state"]["state"] = number = xxh3_128_intdigest(key)
        self._state["state"]["inc"] = number >> 64 | 1
        self._bits.state = self._state
        mtrand.set_bit_generator(self._bits)  # It forgets a normal draw that was kept for later.
        random.seed(number >> 32)
        if self._torch:
            self._torch.default_generator.manual_seed(number % 2**63)

    def __exit__(self, *_: object) -> None:
        random.setstate(self._python)
        mtrand.set_bit_generator(self._numpy)
        if self._torch:
            self._torch.default_generator.set_state(self._of_torch)
