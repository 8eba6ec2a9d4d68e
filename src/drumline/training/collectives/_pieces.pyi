"""`line` begins with three aligned words, for the pieces that are taken, ended and added."""

from typing import Any

def take(line: memoryview, first: int, count: int, /) -> int:
    """The next piece's number, or -1. The first word counts from `first`, so no later batch is taken from."""

def finish(
    line: memoryview,
    notes: memoryview,
    cells: memoryview,
    number: int,
    count: int,
    note: bytes,
    result: Any,
    fills_cell: bool,
    /,
) -> bool:
    """Add the result once all before it are added. Returns True to whoever completes the sum.

    `cells` has one for each of 16 pieces, and then one for the sum. A result goes to its cell if it must
    wait, or with `fills_cell`. A note has 128 bytes. Its first two words are the result's size and type.
    """
