"""Loops over rows of float32 that have sorted, distinct uint32 keys.

`lists` is int64, with a line for each list in `memory`: the offsets of its keys and its rows, and its length.
"""

from typing import Any

def add_at(sums: Any, places: Any, rows: Any, width: int, /) -> None:
    """Add each row, in order, to the sum at its int64 place."""

def merge(
    memory: Any, lists: Any, width: int, low: int, high: int, additions: Any, keys: Any, rows: Any, /
) -> int:
    """Write the keys from `low` to `high` that any list has, with their rows' sums, and return how many.

    `additions` has int64 pairs of lists. The second of each is added to the first, in place.
    """

def answer(memory: Any, lists: Any, width: int, low: int, values: Any, /) -> None:
    """Fill the lists' rows for the keys that `values` has, which begin at `low`."""

def pick(memory: Any, lists: Any, width: int, keys: Any, rows: Any, /) -> None:
    """Fill `rows` from lists that are sorted end to end, and have all these keys."""
