import numpy as np
from numpy.typing import NDArray

_Words = NDArray[np.uint64]
_Rows = NDArray[np.uint32]

def mark(codes: _Words, bitmap: _Words, /) -> int:
    """Sets each code's bits."""

def test(codes: _Words, bitmap: _Words, marked: _Rows, /) -> int:
    """Writes the rows whose bits are set, and gives their number."""

def mark_dense(codes: _Words, bitmap: _Words, least: int, /) -> int:
    """Like `mark`, with a bit for each code from `least` on. The last bit must stay free."""

def test_dense(codes: _Words, bitmap: _Words, marked: _Rows, least: int, /) -> int:
    """Like `test`, for a bitmap that `mark_dense` filled."""

def build(held: _Words, heads: _Rows, links: _Rows, firsts: _Rows, /) -> int:
    """`heads` must be zeros. Writes the first row with each row's code, and counts the repeats."""

def find(held: _Words, heads: _Rows, links: _Rows, codes: _Words, rows: _Rows, firsts: _Rows, /) -> int:
    """Keeps those of `rows` whose code is held, writes the first held row for each, and counts them."""

def mix(values: _Words, /) -> int:
    """Replaces each value with the result of SplitMix64's rounds."""
