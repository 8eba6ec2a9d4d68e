import numpy as np
from numpy.typing import NDArray

def pick(
    records: NDArray[np.void],
    width: int,
    order: NDArray[np.intp],
    fields: NDArray[np.intp],
    out: NDArray[np.uint8],
    /,
) -> None:
    """Each row of `fields` is an offset in a record, a width, and where those values start in `out`."""
