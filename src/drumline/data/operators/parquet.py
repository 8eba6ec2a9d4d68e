"""Writes a task's rows as Parquet files in a staging folder."""

import io
import os
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import partial

import polars as pl

from drumline.data.files.named_partitions import NamedPartitions
from drumline.data.formats.parquet import keys as parquet_keys
from drumline.data.formats.parquet.checksums import with_checksums
from drumline.data.operators import codec
from drumline.data.operators.batching import flat_map, rebatched
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.partitions import by_folder, check_keys
from drumline.data.operators.work import Part
from drumline.data.planner import sizes
from drumline.data.used_vocabularies import footer_notes
from drumline.data.write.destination import Destination
from drumline.data.write.staging import Moves, move_all
from drumline.errors import Error

GROUP_ROWS = 2**17
LARGEST_FILE_BYTES = 128 << 20  # Of rows in memory. S3 takes at most 5 GB in one request.
_SAMPLED_ROWS = 4096


def encode(
    frame: pl.DataFrame, keys: Sequence[str] = (), notes: Mapping[str, str] | None = None
) -> memoryview:
    """With page checksums. Polars writes what Arrow cannot, such as 128-bit integers."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    frame, entries = parquet_keys.split(frame, keys)
    entries.update(notes or {})
    try:
        table, data = frame.to_arrow(), io.BytesIO()
        with pq.ParquetWriter(
            data,
            table.schema,
            compression="zstd",
            use_dictionary=_repetitive_columns(frame),
            write_page_checksum=True,
        ) as writer:
            writer.write_table(table, row_group_size=GROUP_ROWS)
            if entries:  # Not in the schema's own, which Arrow would pass on to files with other keys.
                writer.add_key_value_metadata(entries)
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        frame.write_parquet(data := io.BytesIO(), metadata=entries or None)
        return memoryview(with_checksums(data.getvalue()))
    return data.getbuffer()


def _repetitive_columns(frame: pl.DataFrame) -> list[str]:
    """Arrow would try a dictionary for every column, which takes six times as long for measurements."""
    sample = frame.gather_every(frame.height // _SAMPLED_ROWS + 1)
    flat = (column for column in sample if not column.dtype.is_nested())
    return [column.name for column in flat if 2 * column.n_unique() <= len(column)]


@dataclass(frozen=True)
class Notes:
    """Further entries for each footer."""

    known: Mapping[str, str] | None = None
    follows_function: bool = False  # Then the rows' codes are known only once they are made.

    def entries(self) -> dict[str, str]:
        return {**(self.known or {}), **(footer_notes() if self.follows_function else {})}


@dataclass(frozen=True)
class WriteParquet:
    """Each attempt's files have names of their own. The driver publishes one attempt's, from `layout`.

    That holds the file's name, after the partition's folder that it is meant for.
    """

    destination: Destination
    staging: str
    keep_frames: bool
    partition_by: tuple[str, ...] = ()
    notes: Notes = Notes()
    may_cut: bool = True  # False for the rows of files that have been cut already.
    named: NamedPartitions | None = None  # No row may lie outside them.

    def __call__(self, context: Context, frames: Frames) -> None:
        if not self.keep_frames:
            frames = rebatched(frames, 2 * sizes.FRAME_BYTES)
        elif self.may_cut:
            frames = flat_map(partial(codec.slices, limit_bytes=LARGEST_FILE_BYTES), frames)
        for folder, frame in (each for whole in frames for each in by_folder(whole, self.partition_by)):
            name = f"{uuid.uuid4().hex}.staged"
            data = encode(frame, [*self.partition_by, *self._checked_keys(frame)], self.notes.entries())
            try:
                self.destination.write(f"{self.staging}/{name}", data)
            except OSError as error:
                raise Error(
                    f"write_parquet: every node must be able to write {self.staging}: {error}"
                ) from None
            context.parts.append(
                Part(frame.height, 0, "", codec.codec_for(frame).id, layout=(folder + name).encode())
            )

    def _checked_keys(self, frame: pl.DataFrame) -> list[str]:
        """The further columns that the table's own path names. Refuses a row that belongs elsewhere."""
        table = os.path.dirname(self.staging)
        own = NamedPartitions.at_end_of(table)
        check_keys(keys := [key for key in own.names if key in frame.columns], frame.schema)
        for partitions in filter(None, (own, self.named)):
            partitions.check_rows(frame, table)
        return [key for key in keys if key not in self.partition_by]


@dataclass(frozen=True)
class ReadStaged:
    """The rows of a file that `WriteParquet` made, with their keys, in the types of the whole table."""

    destination: Destination
    staging: str
    schema: pl.Schema

    def __call__(self, context: Context, name: str) -> Frames:
        if (data := self.destination.read(f"{self.staging}/{name}")) is None:
            raise Error(f"write_parquet: {self.staging} lacks a file. All nodes must share that folder.")
        note = pl.read_parquet_metadata(io.BytesIO(data)).get(parquet_keys.NOTE)
        frame = pl.read_parquet(io.BytesIO(data))
        keys = parquet_keys.noted(note.encode()).values() if note else ()
        yield codec.conform(frame.hstack([key.new_from_index(0, frame.height) for key in keys]), self.schema)


@dataclass(frozen=True)
class MoveStaged:
    """Puts a committed write's files in their table. It gives no rows."""

    destination: Destination

    def __call__(self, context: Context, moves: Moves) -> Frames:
        try:
            move_all(self.destination, moves)
        except OSError as error:
            raise Error(f"write_parquet: {error}") from None
        yield from ()
