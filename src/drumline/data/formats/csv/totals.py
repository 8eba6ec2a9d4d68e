"""Refuses a file whose last row is labelled as a total. It would double each sum, or be a firm's name."""

import re
from collections.abc import Iterator

from drumline.data.formats.csv.layout import cells
from drumline.data.formats.csv.syntax import CsvSyntax
from drumline.data.formats.text import RecordError, Text
from drumline.places.storage import BUFFER_BYTES

_LABEL = re.compile(r"(?i)(grand )?(totals?|sum):?")
Chunks = Iterator[tuple[int, bytes]]


def checked(chunks: Chunks, text: Text, syntax: CsvSyntax, stop: int | None) -> Chunks:
    """Holds back a chunk that ends with such a row, until another row shows that it is not the last."""
    held: list[tuple[int, bytes]] = []
    offset, label = 0, ""
    for start, data in chunks:
        if last := _last_line(data, syntax):
            yield from held
            held, offset, label = [], start + last[0], _label_of(last[1], syntax)
        if label:
            held.append((start, data))
        else:
            yield start, data
    if label and not _has_rows_from(stop, text, syntax):
        raise RecordError(
            offset,
            f"{label!r} begins the last row, which may hold the sums of the others. Leave it out with "
            f"comment_prefix={label!r}. To keep it, pass total_rows='keep'.",
        )
    yield from held


def _has_rows_from(stop: int | None, text: Text, syntax: CsvSyntax) -> bool:
    if stop is None:
        return False
    text.read_at(stop, 0)
    text.seek(stop)
    return any(_last_line(data, syntax) for _, data in text.chunks(syntax, None, BUFFER_BYTES))


def _last_line(data: bytes, syntax: CsvSyntax) -> tuple[int, bytes] | None:
    """With its offset. Comments and empty rows do not count."""
    end, blank = len(data), b" \t\r\x1a" + syntax.eol + syntax.separator + (syntax.quote or b"")
    while end:
        line = data[(start := data.rfind(syntax.eol, 0, end - 1) + 1) : end]
        ends_text = syntax.quote and line.count(syntax.quote) % 2
        if (line.strip(blank) or ends_text) and not line.startswith(syntax.comment or ()):
            return start, b"" if ends_text else line
        end = start
    return None


def _label_of(line: bytes, syntax: CsvSyntax) -> str:
    """Of a row that has a number after it."""
    label, *others = list(filter(None, cells(line, syntax))) or [""]
    return label if _LABEL.fullmatch(label) and re.search(r"\d", "".join(others)) else ""
