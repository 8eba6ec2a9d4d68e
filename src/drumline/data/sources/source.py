"""What the engine needs from any source of rows."""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, Protocol

import polars as pl
from msgspec import Struct

FRAME_BYTES = 8 << 20  # About how much input becomes one frame.


class Split(Struct, frozen=True, array_like=True, gc=False):
    """A part of the input that is read alone. It travels pickled, and is never stored."""

    bytes: int  # About how much input it covers; compressed input counts as if it were expanded.
    place: Any  # Only the source that made it knows what this holds.


class Tally(Struct):
    """What a read did besides yielding rows. The caller owns it, and `read` adds to it."""

    bad_records: int = 0  # Skipped, or with a value set to null, because the user asked for that.


class KeyRange(NamedTuple):
    """The least and greatest value of a column that can find a partner in a join, as stored integers."""

    column: str
    low: int
    high: int

    def overlaps(self, low: int, high: int) -> bool:
        return low <= self.high and self.low <= high


class ScanOptions(NamedTuple):
    """Ways to read sooner, which a source may ignore. They change where frames are cut."""

    skips_lines: bool = False  # Lines that the predicate rejects need not be parsed.
    joins_groups: bool = False  # A filter's row groups are decoded several at once.
    # Rows that fail it will find no partner in a join. It calls Python, so it is costly to inspect.
    key_test: pl.Expr | None = None
    key_ranges: Sequence[KeyRange] = ()  # For leaving out row groups and folders. No row is tested by them.
    parses_plain_lines: bool = False  # Without Polars, which gives the same rows another size.
    decodes_remote: bool = False  # Polars decodes Parquet from S3, in place of Arrow.
    skips_unused: bool = False  # A file may lack the other columns, and their values are not parsed.


PLAIN_SCAN = ScanOptions()


class Source(Protocol):
    """Rows in a fixed order. It pickles whole, so that a task can run queries on it."""

    schema: pl.Schema

    @property
    def label(self) -> str:
        """One line for people, such as `read_csv(logs/*.csv)`."""

    @property
    def identity(self) -> str:
        """With the pins, decides the rows. It is the same in every process, and holds no secret."""

    @property
    def fixed_blocks(self) -> bool:
        """Whether the user chose the splits, so that each must stay a partition of its own."""

    @property
    def is_columnar(self) -> bool:
        """Whether one column can be read for much less than all."""

    def for_executors(self) -> "Source":
        """A source that can only `read`, and pickles small however much input there is."""

    def pin(self) -> bytes:
        """In the driver, blocking: the input as it is now (files, sizes, versions), in a versioned format."""

    def splits(self, pinned: bytes, target_bytes: int) -> list[Split]:
        """In the driver, pure: the input in row order. Large files are cut and tiny ones packed.

        There is always at least one split, even for no rows.
        """

    def read(
        self,
        splits: Sequence[Split],
        columns: Sequence[str] | None,
        predicate: pl.Expr | None,
        tally: Tally,
        options: ScanOptions = PLAIN_SCAN,
    ) -> Iterator[pl.DataFrame]:
        """In an executor: the rows that pass `predicate`, in order, as one or more frames of bounded size.

        The frames have exactly `columns` (None for all, never empty), which need not include the
        predicate's. The predicate names its columns, and has no selector. Where the frames are cut
        depends only on the arguments. Raises `InputError`, or `DataLostError` for a changed file.
        """


def narrow(frame: pl.DataFrame, columns: Sequence[str] | None, predicate: pl.Expr | None) -> pl.DataFrame:
    """The rows and columns that `Source.read` was asked for."""
    if predicate is None:
        return frame if columns is None else frame[list(columns)]
    rows = frame.lazy().filter(predicate)
    return (rows if columns is None else rows.select(pl.selectors.by_name(columns))).collect(
        engine="in-memory"
    )
