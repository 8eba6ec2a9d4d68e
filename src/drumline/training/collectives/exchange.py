"""What carries a member's vectors to the others: direct links on one host, or relays between machines."""

from collections.abc import Callable, Sequence
from typing import Any, Protocol

from numpy.typing import NDArray

from drumline.training.collectives.stamp import DTYPES

Array = NDArray[Any]
Combiner = tuple[int, int]  # The operation and the type, as `_loop` numbers them.
COMBINERS = {"sum": 0, "mean": 0, "min": 1, "max": 2}
ADD_WORDS = COMBINERS["sum"], DTYPES.index("int64") - 1


class Exchange(Protocol):
    """Both calls return the union of the ranks' flags. Arrays are flat and contiguous.

    A wait polls for `spin_s` before it sleeps. Before a wait for the network, it calls `meanwhile`.
    """

    pieces_fd: int  # Empty memory that the members of this node share, for `PieceTable`.

    def reduce(
        self,
        stamp: bytes,
        flags: int,
        combiner: Combiner,
        source: Array,
        target: Array,
        spin_s: float,
        meanwhile: Callable[[], None] | None,
    ) -> int: ...

    def gather(
        self,
        stamp: bytes,
        flags: int,
        starts: Sequence[int],
        words: Array,
        spin_s: float,
        meanwhile: Callable[[], None] | None,
    ) -> int:
        """Fill `words`, in which each rank has set the bytes from its start to the next, and no others."""

    def close(self) -> None: ...
