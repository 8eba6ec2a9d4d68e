import numpy as np
from numpy.typing import NDArray

def pick(
    records: NDArray[np.void],
    width: int,
    order: NDArray[np.intp],
    fields: NDArray[np.intp],
    out: NDArray[np.uint8],
    filled_rows: int,
    /,
) -> None:
    """Each row of `fields` is an offset in a record, a width, and where those values start in `out`."""

def join(
    heap: memoryview, starts: NDArray[np.int64], offsets: NDArray[np.int64], out: NDArray[np.uint8], /
) -> None:
    """Fills `out` between each offset and the next with the bytes from that start in the heap."""
