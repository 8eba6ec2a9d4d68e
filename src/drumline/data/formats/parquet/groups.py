"""Which row groups a portion of a Parquet file reads, and which of them make one frame.

These cuts decide the blocks of saved runs, so they must stay as they are.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Any, NamedTuple

from drumline.data.files.listing import Portion
from drumline.data.files.ranges import Range
from drumline.data.formats.parquet.footer import Footer, byte_range


class RowGroup(NamedTuple):
    """The wanted columns of a row group."""

    number: int
    first_row: int
    rows: int
    ranges: list[Range]
    decoded_bytes: int


def row_groups(footer: Footer, portion: Portion, columns: Sequence[str]) -> Iterator[RowGroup]:
    """Rows are taken to lie evenly along the file. A group belongs to the portion that has its first."""
    leaves = footer.columns.leaves(columns)
    for number, (start, stop) in enumerate(pairwise(footer.first_rows)):
        if start < stop and portion.start <= start * portion.file.size // footer.rows < portion.stop:
            chunks = footer.chunks(number, leaves)
            ranges = list(map(byte_range, chunks))
            yield RowGroup(number, start, stop - start, ranges, sum(map(_decoded_bytes, chunks)))


def runs(groups: Iterable[RowGroup], limit_bytes: int) -> Iterator[list[RowGroup]]:
    """Groups whose rows follow each other and fit in the limit together. A larger group stands alone."""
    run: list[RowGroup] = []
    run_bytes = 0
    for group in groups:
        if run and (
            run_bytes + group.decoded_bytes > limit_bytes
            or group.first_row != run[-1].first_row + run[-1].rows
        ):
            yield run
            run, run_bytes = [], 0
        run.append(group)
        run_bytes += group.decoded_bytes
    if run:
        yield run


def _decoded_bytes(chunk: Any) -> int:
    width = 16 if chunk.physical_type == "BYTE_ARRAY" else 8
    return int(max(chunk.total_uncompressed_size, chunk.num_values * width))
