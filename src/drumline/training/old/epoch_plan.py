"""Version 1 of the epoch plan, which runs that were saved by Drumline 0.1.0 and 0.2.0 keep.

Its blocks have no labels, it leaves an epoch's last batch as it falls, and its types are those of Polars'
`to_numpy`, which turns integers into floats in a block that has a null.
"""

from typing import Any

import msgspec
import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.errors import PlanError
from drumline.training.loader.blocks import Columns, Labels, pack, paired, store_column
from drumline.training.loader.plan import MB

# Its records hold no sizes.
SIZES = {
    "narrowest": 8,
    "wide": 256,
    "widest": 4096,
    "first_epoch_windows": 20,
    "first_window": 64,
    "window_bytes": 16 * MB,
    "small_dataset_bytes": 256 * MB,
    "buffer_bytes": 2 * MB,
    "ranges_per_buffer": 32,
    "partitions_per_label": 0,
    "most_ranges_per_buffer": 0,
    "fewest_batch_rows": 0,
    "chunk_bytes": 0,
    "fewest_chunks": 0,
    "large_gang": 0,
    "traded_one_in": 0,
}


def encode(frame: pl.DataFrame, version: object = None) -> tuple[list[Any], bytes]:
    stored = [store_column(series, _to_numpy) for series in frame]
    return pack(stored, frame.height), msgspec.msgpack.encode([column for column, _ in stored])


def read_note(note: bytes) -> tuple[bytes, Labels]:
    return note, ()


def widen(known: Columns | None, more: Columns) -> Columns:
    """The columns that hold the values of both."""
    if known is None:
        return more
    widened = []
    for column, other in paired(known, more):
        ours, theirs = np.dtype(column.dtype), np.dtype(other.dtype)
        if (ours.kind in "mM" or theirs.kind in "mM") and ours.kind != theirs.kind:
            raise PlanError(f"column {column.name!r} is {ours} in one block of rows and {theirs} in another")
        widened.append(msgspec.structs.replace(column, dtype=np.result_type(ours, theirs).str))
    return tuple(widened)


def _to_numpy(series: pl.Series) -> NDArray[Any]:
    try:
        values = series.to_numpy()
    except pl.exceptions.InvalidOperationError:  # NumPy has no 128-bit integers.
        return np.fromiter(series.to_list(), object)
    return np.ascontiguousarray(values)
