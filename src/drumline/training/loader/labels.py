"""Only for runs that 0.7.0 began, whose epoch plan is wider where rows look sorted by a label.

No other block has labels. Delete this, and each use of labels in the plan, when such runs no longer resume.
"""

from collections.abc import Sequence
from itertools import groupby, islice
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

LAST_WITH_LABELS = 7  # A version of the dataset's record.
SAMPLES = 256
FEWEST_ROWS = 24  # Fewer can look sorted by chance.
SHORTEST_MEAN_RUN = 4  # In samples. Ids and measurements are sorted too, but do not repeat.


class Label(NamedTuple):
    """Of one column in one block."""

    column: str
    middle: int  # A hash of the middle row's value.
    values: int  # How many different ones the sample has.


def sampled_rows(rows: int) -> NDArray[np.intp]:
    count = min(rows, SAMPLES) if rows >= FEWEST_ROWS else 0
    return np.arange(count) * rows // max(count, 1)


def label_of(column: str, sample: Sequence[bytes | None]) -> Label | None:
    """None unless the sample has few values and each one's rows lie together.

    In shuffled rows, only a column that is nearly constant passes, and it has one label in every block.
    """
    most_runs = len(sample) // SHORTEST_MEAN_RUN
    runs = [value for value, _ in islice(groupby(sample), most_runs + 1)]
    if not 0 < len(runs) <= most_runs or len(set(runs)) < len(runs):
        return None
    return Label(column, xxhash.xxh32_intdigest(sample[len(sample) // 2] or b""), len(runs))
