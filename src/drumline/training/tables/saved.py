"""A table in a checkpoint, for scoring and export."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import lru_cache, partial
from typing import Any

import numpy as np
import polars as pl

from drumline.data import api as data
from drumline.errors import DataLostError, ResumeError
from drumline.storage.artifact_client import digest_of
from drumline.training.checkpoints.format import TableState
from drumline.training.checkpoints.reader import CheckpointReader
from drumline.training.names import read_named
from drumline.training.tables.ids import Pool, read_ids
from drumline.training.tables.layout import Layout
from drumline.training.tables.local_copy import LocalCopy

BLOBS_AT_ONCE = 4
Blob = tuple[int, int, str]  # The first key of some rows' values, their end, and their digest.


@dataclass(frozen=True)
class SavedTable:
    """A table as a checkpoint has it. It is small, and reads its rows from there wherever it is sent."""

    name: str
    run: str
    rows: int
    width: int
    updates: int
    _content: str = field(repr=False)
    _pieces: tuple[Blob, ...] = field(repr=False, compare=False)  # Stored pickles have this name.

    def lookup(self, ids: Any, pool: Pool = None) -> np.ndarray:
        """As `Table.lookup`. The first call on a node copies the table to its disk, for all its workers."""
        found = read_ids(ids, pool, self.rows, f"the table {self.name!r}")
        return found.shaped(_copy_of(self).take(Layout(self.rows).keys_of(found.flat)))

    def to_numpy(self) -> np.ndarray:
        """Return all rows, in the order of their ids."""
        return self._assemble(self._read(self._pieces))

    def to_dataset(self) -> data.Dataset:
        """Return the rows as the columns `id` and `vector`, in no useful order."""
        schema = {"id": pl.Int64(), "vector": pl.Array(pl.Float32, self.width)}
        return data.range(len(self._pieces), len(self._pieces)).map_batches(
            partial(_frames, self), schema=schema
        )

    def _read(self, blobs: Sequence[Blob]) -> Iterator[bytes]:
        return read_blobs(self.run, self.name, [digest for *_, digest in blobs])

    def _rows_in(self, blob: Blob, stored: bytes) -> tuple[np.ndarray, np.ndarray]:
        is_real = (ids := Layout(self.rows).ids_of(range(*blob[:2]))) < self.rows
        return ids[is_real], np.frombuffer(stored, np.float32).reshape(-1, self.width).compress(is_real, 0)

    def _assemble(self, stored: Iterable[bytes]) -> np.ndarray:
        whole = np.empty((self.rows, self.width), np.float32)
        for ids, vectors in map(self._rows_in, self._pieces, stored):
            whole[ids] = vectors
        return whole


def saved_table(name: str, run: str, state: TableState) -> SavedTable:
    blobs = tuple((each.start, each.stop, each.digest) for each in state.blobs or () if not each.array)
    return SavedTable(
        name, run, state.rows, state.width, state.updates, digest_of(repr(blobs).encode()), blobs
    )


def read_blobs(run: str, table: str, digests: Sequence[str]) -> Iterator[bytes]:
    for at in range(0, len(digests), BLOBS_AT_ONCE):
        try:
            found, _ = read_named(run, partial(_read_some, digests[at : at + BLOBS_AT_ONCE]), running=True)
        except ResumeError:
            found = None
        if found is None:
            raise DataLostError(
                f"the table {table!r} is read from a checkpoint of run {run}, which has since been deleted "
                "or replaced. Take a table from a finished run, and keep that run while the table is in use"
            )
        yield from found


async def _read_some(digests: Sequence[str], reader: CheckpointReader) -> list[bytes] | None:
    if set(digests) - {*reader.manifest.parts, *reader.manifest.inline}:
        return None
    return [await reader.blob(digest) for digest in digests]


def _frames(table: SavedTable, numbers: pl.DataFrame) -> Iterator[pl.DataFrame]:
    blobs = [table._pieces[number] for number in numbers["id"]]
    for ids, vectors in map(table._rows_in, blobs, table._read(blobs)):
        yield pl.DataFrame({"id": ids, "vector": pl.Series(vectors, dtype=pl.Array(pl.Float32, table.width))})


@lru_cache(256)
def _copy_of(table: SavedTable) -> LocalCopy:
    return LocalCopy(table.name, table._content, table.width, partial(table._read, table._pieces))
