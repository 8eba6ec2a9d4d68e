"""Where a table's rows lie. It is stored, so it must never change. Pure.

Ids are dealt over a fixed number of stripes, and a row's key is its place when the stripes lie end to end. A
rank owns a run of stripes. So neighbouring ids have different owners, and a saved table suits any gang.
"""

from typing import NamedTuple

import numpy as np

BITS = 12
STRIPES = 1 << BITS
MOST_ROWS = 4_000_000_000  # A key has 32 bits.
_SPREAD = 2531  # Near the golden section of the stripes, which spreads any run of ids evenly.
_UNSPREAD = pow(_SPREAD, -1, STRIPES)


class Layout(NamedTuple):
    rows: int

    @property
    def depth(self) -> int:
        """The rows of a stripe. The last may stand for no id."""
        return -(-self.rows // STRIPES)

    def keys_of(self, ids: np.ndarray) -> np.ndarray:
        keys = ids.astype(np.uint32)
        keys += (places := keys >> BITS)
        keys *= _SPREAD
        keys &= STRIPES - 1
        keys *= self.depth
        keys += places
        return keys

    def ids_of(self, keys: range) -> np.ndarray:
        stripes, places = np.divmod(np.arange(keys.start, keys.stop), self.depth)
        return np.asarray((places << BITS) + ((stripes * _UNSPREAD - places) & (STRIPES - 1)))

    def owned_by(self, rank: int, ranks: int) -> range:
        return range(STRIPES * rank // ranks * self.depth, STRIPES * (rank + 1) // ranks * self.depth)
