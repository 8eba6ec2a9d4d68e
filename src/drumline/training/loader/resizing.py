"""The rest of an epoch whose gang or batches changed size. Like the plan, it is computed from a few numbers.

The rows that a gang has finished are always the first global row indexes of the epoch. After a resize, the
rest get indexes from 0 again, and stay in their windows. In each window, the old ranks' unread rows are laid
end to end, and cut into one share for each new rank. So a new rank reads stretches of the old streams.

Checkpoints hold positions in these streams, so a change here needs a new `plan.VERSION`.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from drumline.training.loader.plan import ShuffleWindow, share_of


class Resize(Struct, frozen=True):
    """A part of an epoch that ended with a change of size."""

    workers: int
    rows: int  # That all ranks finished in this part.
    batch: int  # The batches finished in the epoch by then.


Resizes = tuple[Resize, ...]


class Stretch(NamedTuple):
    """Rows of one rank's stream."""

    rank: int
    start: int
    stop: int


def rows_before(resizes: Resizes) -> int:
    return sum(resize.rows for resize in resizes)


def batches_before(resizes: Resizes) -> int:
    return resizes[-1].batch if resizes else 0


def share_in(window: ShuffleWindow, resizes: Resizes, workers: int, rank: int) -> Stretch:
    starts, stops = _shares(window, rows_before(resizes), 0, workers)
    return Stretch(rank, starts[rank], stops[rank])


def sources(window: ShuffleWindow, resizes: Resizes, workers: int, rows: Stretch) -> Iterator[Stretch]:
    """Where these rows of a window lie in the streams that the epoch began with, in order."""
    if not resizes:
        yield rows
        return
    earlier, last = resizes[:-1], resizes[-1]
    starts, stops = _shares(window, rows_before(resizes), 0, workers)
    skipped = sum(stops[: rows.rank]) - sum(starts[: rows.rank]) + rows.start - starts[rows.rank]
    wanted = rows.stop - rows.start
    unread = _shares(window, rows_before(earlier), last.rows, last.workers)
    for rank, (start, stop) in enumerate(zip(*unread, strict=True)):
        if (count := min(wanted, stop - start - skipped)) > 0:
            source = Stretch(rank, start + skipped, start + skipped + count)
            yield from sources(window, earlier, last.workers, source)
            wanted -= count
        skipped = max(0, skipped - (stop - start))


def _shares(window: ShuffleWindow, shift: int, finished: int, workers: int) -> Sequence[list[int]]:
    """Where each rank's unread rows of the window start and stop, with indexes lowered by `shift`."""
    bounds = [max(finished, index - shift) for index in (window.first_index, window.end_index)]
    return [share_of(index, np.arange(workers), workers).tolist() for index in bounds]
