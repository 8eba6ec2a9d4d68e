from typing import Any

import numpy as np
from numpy.typing import NDArray

_Places = NDArray[np.int64]
_Targets = NDArray[np.uint32]

def scatter(values: Any, targets: _Targets, cursors: _Places, out: NDArray[Any], /) -> None:
    """Writes each value at its target's cursor, and moves that on."""

def scatter_texts(
    views: Any, held: list[Any], targets: _Targets, cursors: _Places, starts: _Places, out: NDArray[Any], /
) -> None:
    """The same for the texts' offsets, of which the first must be there. Texts go from `starts` on."""

def join(parcels: list[memoryview], starts: _Places, lengths: _Places, out: NDArray[Any], /) -> None:
    """Fills `out` with one run of bytes from each parcel."""
