from typing import Any

import numpy as np
from numpy.typing import NDArray

_Rows = NDArray[np.uint32]

def number(firsts: _Rows, groups: _Rows, leaders: _Rows, lengths: _Rows, /) -> int:
    """From the first row with each row's key, writes each row's group, and each group's first row and length.

    Gives the number of groups.
    """

def add_integers(values: NDArray[Any], groups: _Rows, totals: NDArray[Any], /) -> int:
    """Adds each value of 64 bits to its group's total."""

def add_floats(values: NDArray[np.float64], groups: _Rows, totals: NDArray[np.float64], /) -> int:
    """`totals` has two zeros for each group. The first becomes its sum."""
