"""The key columns of a partitioned write, which each file notes in its footer in place of holding them.

PyArrow and pandas refuse a column that is both in a file and in its folder's name. The name alone would lose
the column's type and place.
"""

import base64
import io
from collections.abc import Sequence

import polars as pl

NOTE = "drumline.keys.1"  # One row as an Arrow stream, in base 64. A column's name begins with its position.


def split(frame: pl.DataFrame, keys: Sequence[str]) -> tuple[pl.DataFrame, dict[str, str]]:
    """The rows without their constant keys, and the footer's entries. A file needs a column, though."""
    if not keys or len(keys) == frame.width:
        return frame, {}
    row = {
        f"{at} {column.name}": column.gather([0]) if frame.height else column.clear(1)
        for at, column in enumerate(frame)
        if column.name in keys
    }
    pl.DataFrame(row).write_ipc_stream(data := io.BytesIO(), compat_level=pl.CompatLevel.oldest())
    return frame.drop(pl.selectors.by_name(keys)), {NOTE: base64.b64encode(data.getvalue()).decode()}


def noted(note: bytes) -> dict[int, pl.Series]:
    """Each key's value, by its position among all columns."""
    row = pl.read_ipc_stream(base64.b64decode(note))
    places = (name.partition(" ") for name in row.columns)
    return {int(at): column.alias(name) for (at, _, name), column in zip(places, row, strict=True)}
