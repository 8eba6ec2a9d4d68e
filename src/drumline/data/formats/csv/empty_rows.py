"""Lines of separators alone: a data frame's rows of nulls, or a spreadsheet's empty rows.

The bytes are the same, so they are rows, unless the file has a title or a `sep=` line, which no frame writes.
"""

from typing import Literal

import numpy as np
from numpy.typing import NDArray

from drumline.data.formats.csv.layout import Layout
from drumline.data.formats.csv.syntax import RecordBounds

EmptyRows = Literal["auto", "keep", "skip"]


def find(data: bytes, records: RecordBounds, layout: Layout) -> NDArray[np.bool_]:
    """Which records have several fields, and nothing in them."""
    syntax, array = layout.syntax, np.frombuffer(data, np.uint8)
    starts, ends, fields = records
    if not (empty := (ends - starts <= 3 * fields + 1) & (fields > 1)).any():
        return empty
    quote = syntax.quote if layout.quotes_nulls and syntax.quote else b""
    is_blank = np.isin(np.arange(256), list(syntax.separator + syntax.eol + b" \t\r\x1a" + quote))
    for step in range(4):  # Rules out nearly all rows that have values, without a loop over them.
        empty[empty] = is_blank[array[np.minimum(starts[empty] + step, ends[empty] - 1)]]
    for index in np.flatnonzero(empty):
        cells = data[starts[index] : ends[index]].rstrip(syntax.eol).split(syntax.separator)
        empty[index] = {cell.strip() for cell in cells} <= {b"", quote * 2}
    return empty
