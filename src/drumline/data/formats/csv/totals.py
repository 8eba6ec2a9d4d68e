"""Finds a row near a file's end that is labelled as a total and, unlike a firm's, holds a column's sum."""

import math
import re
from collections import Counter
from collections.abc import Iterable, Sequence

import polars as pl

from drumline.data.formats.csv.notation import Notation
from drumline.data.formats.csv.syntax import CsvSyntax
from drumline.data.formats.csv.values import parse
from drumline.data.formats.text import RecordError

TAIL_BYTES = 64 << 10
_LABEL = r"(?i)(grand )?(totals?|sum):?"
_LAST_LINES, _ROWS_BELOW = 30, 5  # Notes may follow it, and have several lines.


def may_be_in(tail: bytes, syntax: CsvSyntax) -> bool:
    blank = b" \t\r\x1a" + syntax.separator + (syntax.quote or b"")
    lines = tail.rstrip(blank + syntax.eol).rsplit(syntax.eol, _LAST_LINES)[-_LAST_LINES:]
    return any(re.match(_LABEL.encode(), line.lstrip(blank)) for line in lines)


def found_in(chunks: Iterable[tuple[pl.DataFrame, Sequence[int]]], notation: Notation) -> RecordError | None:
    """In all of a file's rows, as texts and with their offsets. Only the first with such a label counts."""
    sums, items = Counter[str](), Counter[str]()  # The second leaves subtotals out.
    totals, found, below = dict[str, float](), None, 0
    for texts, starts in chunks:
        numbers = {column.name: parse(column, pl.Float64, notation)[0] for column in texts}
        if found is None:
            labels = texts.select(pl.coalesce(pl.all().str.strip_chars().replace("", None))).to_series()
            at = next(iter(labels.str.contains(f"^{_LABEL}$").arg_true()), None)
            is_item = ~labels.str.contains("(?i)total").fill_null(False)[:at]
            sums.update({name: each[:at].sum() for name, each in numbers.items()})
            items.update({name: each[:at].filter(is_item).sum() for name, each in numbers.items()})
            if at is None:
                continue
            own = {name: each[at] for name, each in numbers.items()}
            totals = {
                name: e
                for name, e in own.items()
                if e and (_is_near(sums[name], e) or _is_near(items[name], e))
            }
            found, below = (int(starts[at]), labels[at]), -at - 1
            numbers = {name: each[at:] for name, each in numbers.items()}
        totals = {name: each for name, each in totals.items() if (numbers[name] == each).all()}
        if not totals or (below := below + texts.height) > _ROWS_BELOW:
            return None
    return found and RecordError(
        found[0],
        f"{found[1]!r} begins a row that holds the sum of {next(iter(totals))!r}. Leave it out with "
        f"comment_prefix={found[1]!r}. To keep it, pass total_rows='keep'.",
    )


def _is_near(exact: float, shown: float) -> bool:
    return math.isclose(exact, shown, rel_tol=1e-3) or shown in (round(float(exact), e) for e in range(4))
