"""Lines of separators alone: a spreadsheet's empty rows, or a data frame's rows of nulls.

The bytes are the same, so only their place can tell. Below the last value they are left out. Between values
they are left out if the file has a title or a `sep=` line, which no data frame writes, and otherwise refused.
"""

import logging
from collections.abc import Iterator
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from drumline.data.io.csv_layout import Layout
from drumline.data.io.csv_syntax import RecordBounds
from drumline.data.io.text import RecordError, Text

log = logging.getLogger(__name__)

EmptyRows = Literal["auto", "keep", "skip"]
AMBIGUOUS = (
    "this line has only separators. If it is a row of nulls, as Polars and pandas write one, pass "
    "empty_rows='keep'. If it is a spreadsheet's empty row, pass empty_rows='skip'."
)


def find(data: bytes, records: RecordBounds, layout: Layout) -> NDArray[np.bool_]:
    """Which records have several fields, and nothing in them."""
    syntax, array = layout.syntax, np.frombuffer(data, np.uint8)
    starts, ends, fields = records
    if not (empty := (ends - starts <= 3 * fields + 1) & (fields > 1)).any():
        return empty
    is_blank = np.isin(np.arange(256), list(_blank_bytes(layout)))
    for step in range(4):  # Rules out nearly all rows that have values, without a loop over them.
        empty[empty] = is_blank[array[np.minimum(starts[empty] + step, ends[empty] - 1)]]
    nulls = {b"", (syntax.quote or b"") * 2} if layout.quotes_nulls else {b""}
    for index in np.flatnonzero(empty):
        cells = data[starts[index] : ends[index]].rstrip(syntax.eol).split(syntax.separator)
        empty[index] = {cell.strip() for cell in cells} <= nulls
    return empty


class TableEnds:
    """Cuts off the empty rows below the last value of each file that one task reads, and reports them."""

    def __init__(self) -> None:
        self._paths: dict[str, None] = {}

    def chunks(self, text: Text, layout: Layout, stop: int | None, path: str) -> Iterator[tuple[int, bytes]]:
        """As `Text.chunks`. Empty rows just before `stop` are judged by what follows in the file."""
        first_empty = None  # Since the last value.
        for start, data in text.chunks(layout.syntax, stop):
            if first_empty is not None and _has_values(data, layout):
                raise RecordError(first_empty, AMBIGUOUS)
            if (end := _end_of_table(data, layout)) < len(data) and first_empty is None:
                first_empty = start + end
            if end:
                yield start, data[:end]
        if first_empty is None:
            return
        if stop is not None:
            text.seek(stop)
            if any(_has_values(data, layout) for _, data in text.chunks(layout.syntax, None)):
                raise RecordError(first_empty, AMBIGUOUS)
        self._paths[path] = None

    def report(self) -> None:
        if self._paths:
            log.warning(
                "read_csv: the empty rows at the end of %s%s were left out. If they are rows of nulls, pass "
                "empty_rows='keep'. empty_rows='skip' leaves them out without this message.",
                next(iter(self._paths)),
                f" and of {len(self._paths) - 1:,} more files" if len(self._paths) > 1 else "",
            )


def _end_of_table(data: bytes, layout: Layout) -> int:
    """Where the first empty row after the last value begins, or the end of `data` if there is none."""
    syntax = layout.syntax
    last_line = data[data.rfind(syntax.eol, 0, -1) + 1 :]
    if last_line.strip(_blank_bytes(layout)) and not last_line.startswith(syntax.comment or ()):
        return len(data)
    records, is_empty, values = _survey(data, layout)
    below = values[-1] + 1 if len(values) else 0
    starts = records.starts[below:][is_empty[below:]]
    return int(starts[0]) if len(starts) and records.ends[-1] == len(data) else len(data)


def _has_values(data: bytes, layout: Layout) -> bool:
    records, _, values = _survey(data, layout)
    return len(values) > 0 or records.ends.max(initial=0) < len(data)


def _survey(data: bytes, layout: Layout) -> tuple[RecordBounds, NDArray[np.bool_], NDArray[Any]]:
    """The records, which of them are empty rows, and the indexes of those with values."""
    records = layout.syntax.records(data := layout.syntax.tidy(data))
    is_empty = find(data, records, layout)
    return records, is_empty, np.flatnonzero((records.fields != 0) & ~is_empty)


def _blank_bytes(layout: Layout) -> bytes:
    syntax = layout.syntax
    quote = syntax.quote if layout.quotes_nulls else None
    return syntax.separator + syntax.eol + b" \t\r\x1a" + (quote or b"")
