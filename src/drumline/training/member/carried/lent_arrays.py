"""The arrays of a checkpoint's tracked state, which its carried state refers to by path."""

import contextlib
import copy
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from drumline.training.member.carried.arrays import Path, digest_of


class LentArrays:
    """They are unpacked once for a restore, and belong to the tracked objects, which may keep them."""

    def __init__(self, arrays: dict[Path, Any], unpack: Callable[[Any], dict[Path, Any]]) -> None:
        """`unpack` gives those of one tracked name afresh."""
        self._arrays, self._unpack = arrays, unpack
        self.used: set[Path] = set()
        self._copies: dict[int, Any] = {}

    def __getitem__(self, path: Path) -> Any:
        self.used.add(path)
        return self._arrays[path]

    def keeper(self) -> Callable[[Any], Any]:
        """A function that copies each of these once, and returns other arrays as they are."""
        lent = set(map(id, self._arrays.values()))
        memo = self._copies = {}

        def keep(array: Any) -> Any:
            if id(array) not in lent:
                return array
            kept = copy.deepcopy(array, memo)
            if isinstance(array, np.ndarray):
                kept.flags.writeable = array.flags.writeable
            return kept

        return keep

    def kept(self, path: Path) -> Any:
        """The last keeper's copy, or None."""
        return self._copies.get(id(self._arrays[path]))

    @contextlib.contextmanager
    def checked(self) -> Iterator[None]:
        """Around `load_state_dict`, which may change what it is given."""
        before = {path: digest_of(self._arrays[path]) for path in self.used}
        yield
        for name in {path[0] for path, digest in before.items() if digest_of(self._arrays[path]) != digest}:
            self._arrays |= self._unpack(name)
