"""The global generators while pieces are computed."""

import ctypes
import random
import struct
import sys
from _random import Random
from typing import Any, Self

import numpy as np
from numpy.random import mtrand
from xxhash import xxh3_128_intdigest

_STREAM, _SPARE = struct.Struct("<4Q"), struct.Struct("<2I")  # Of a PCG64: its state, and 32 unused bits.
_LOWER = 2**64 - 1


class PieceSeeds:
    """Inside its block, `seed` starts streams for one piece. After it, the member's own streams go on.

    It runs between pieces, with cold caches, so it writes the generators' memory and skips their wrappers.
    """

    def __init__(self) -> None:
        self._python: Any = vars(random)["_inst"]
        self._python_state = _memory_of(self._python, Random)  # `getstate` would make 625 numbers of it.
        self._bits = np.random.PCG64()  # NumPy's usual generator takes far longer to seed.
        self._bits_state = _memory_of(self._bits, np.random.PCG64)
        numbers: Any = {"state": {"state": 2 << 64 | 3, "inc": 5}, "has_uint32": 1, "uinteger": 2**32 - 7}
        self._bits.state = self._bits.state | numbers
        self._stream_at = self._bits_state.tobytes().index(_STREAM.pack(3, 2, 5, 0))
        self._spare_at = self._bits_state.tobytes().index(_SPARE.pack(1, 2**32 - 7))
        # It holds a normal draw that was kept for later, and points to its bit generator.
        self._numpy_state = _memory_of(vars(mtrand)["_rand"], np.random.RandomState)
        self._parked = np.random.RandomState(self._bits)  # The global one swaps its contents with this.
        self._parked_state = _memory_of(self._parked, np.random.RandomState)
        self._unused = b""  # The global one's contents before a piece has drawn.

    def __enter__(self) -> Self:
        self._torch = getattr(sys.modules.get("torch"), "default_generator", None)
        self._of_python = self._python_state.tobytes(), self._python.gauss_next
        self._swap_numpy()
        self._of_torch = self._torch and self._torch.get_state()
        return self

    def seed(self, key: bytes) -> None:
        upper = (number := xxh3_128_intdigest(key)) >> 64
        _STREAM.pack_into(self._bits_state, self._stream_at, number & _LOWER, upper, upper | 1, 0)
        _SPARE.pack_into(self._bits_state, self._spare_at, 0, 0)
        if self._numpy_state.tobytes() != self._unused:
            mtrand.set_bit_generator(self._bits)  # This also forgets a normal draw that was kept for later.
            self._unused = self._numpy_state.tobytes()
        Random.seed(self._python, upper)
        self._python.gauss_next = None
        if self._torch:
            self._torch.manual_seed(number % 2**63)

    def __exit__(self, *_: object) -> None:
        self._python_state[:], self._python.gauss_next = self._of_python
        self._swap_numpy()
        if self._torch:
            self._torch.set_state(self._of_torch)

    def _swap_numpy(self) -> None:
        """Their references go along, so each is still counted once."""
        one, other = self._numpy_state, self._parked_state
        one[:], other[:] = other.tobytes(), one.tobytes()


def _memory_of(obj: object, cls: type) -> memoryview:
    """All that follows the object's header."""
    whole = (ctypes.c_char * cls.__basicsize__).from_address(id(obj))
    return memoryview(whole).cast("B")[object.__basicsize__ :]
