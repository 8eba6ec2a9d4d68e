"""Finds how one CSV file was saved: its separator, its header and the way that it writes numbers.

The answer depends only on the file's first lines, so every task that reads a part of the file agrees on it.
"""

import csv
import re
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field, replace
from functools import lru_cache

from drumline.data.formats.csv.notation import Notation
from drumline.data.formats.csv.syntax import SEPARATORS, CsvSyntax
from drumline.data.formats.drift import folded
from drumline.data.formats.numbers import MISSING

Names = tuple[str, ...]  # One file's columns, in its own order.
TITLE_LINES = 30
_SNIFFED_LINES = 10
_NUMBER = re.compile(r"[+-]?[.,]?[0-9][0-9.,]*([eE][+-]?[0-9]+)?")
_VALUE = re.compile(r"[+-]?[.,]?[0-9][0-9.,:/ TZ+eE-]*|(?i:true|false)")


@dataclass(frozen=True)
class Layout:
    syntax: CsvSyntax
    names: Names  # One for each field of a record.
    header_lines: tuple[bytes, ...] = ()  # With the title's. They come again where files were joined.
    notation: Notation = field(default_factory=Notation)
    quotes_nulls: bool = False  # Every field is quoted, so `""` is the only way to write a null.
    has_title: bool = False  # Or a `sep=` line.
    skipped_lines: tuple[bytes, ...] = ()  # Below the header.


def cells(record: bytes, syntax: CsvSyntax) -> list[str]:
    """A record's fields, without the spaces around them."""
    line = record.removesuffix(syntax.eol).decode(errors="replace").rstrip("\r")
    separator = syntax.separator.decode()
    if not syntax.has_quotes(record):
        return [cell.strip() for cell in line.split(separator)]
    quote = (syntax.quote and syntax.quote.decode()) or None
    reader = csv.reader([line], delimiter=separator, quotechar=quote, skipinitialspace=separator != " ")
    try:
        return [cell.strip() for cell in next(reader)]
    except csv.Error:
        return cells(record, replace(syntax, quote=None))


@lru_cache(maxsize=64)
def header_names(header: bytes, syntax: CsvSyntax) -> Names:
    """Names that come twice are told apart as Polars does it."""
    found = cells(header, syntax)
    taken, names = set(found), dict[str, None]()
    counts = Counter[str]()
    for cell in found:
        name = cell
        while name in names or (name != cell and name in taken):
            name = f"{cell}_duplicated_{counts[cell]}"
            counts[cell] += 1
        names[name] = None
    return tuple(names)


def is_unnamed(name: str) -> bool:
    return not name or name.startswith("_duplicated_")


def is_number(cell: str) -> bool:
    return _NUMBER.fullmatch(cell) is not None


def separators(syntax: CsvSyntax) -> list[CsvSyntax]:
    return [replace(syntax, separator=separator.encode()) for separator in SEPARATORS]


def sniff_separator(records: Sequence[bytes], syntax: CsvSyntax) -> CsvSyntax | None:
    """Asks Python's sniffer about the first run of lines that agree, so that a title does not mislead it."""
    # The sniffer trusts whatever stands beside a quote, and takes line breaks in quotes for records' ends.
    lines = [syntax.without_quoted(record).decode("latin-1").strip("\r\n") for record in records]
    lines = [re.sub(f"[^{SEPARATORS}]+", "x", line) for line in lines if line.strip()]
    for start in range(min(max(len(lines) - 1, 1), TITLE_LINES)):
        try:
            dialect = csv.Sniffer().sniff("\n".join(lines[start : start + _SNIFFED_LINES]), SEPARATORS)
        except csv.Error:
            continue
        if dialect.delimiter in lines[start]:
            return replace(syntax, separator=dialect.delimiter.encode())
    return None


def header_index(rows: Sequence[Sequence[str]], expected: Collection[str], title: str) -> int:
    """Which row is the header. It is the first, unless the rows above another one can only be a title.

    A lone field that begins with the pattern `title` needs no blank line or numbers below it to be one.
    """
    filled = [row for row in rows if any(row)]
    if len(filled) < 2:
        return 0
    width = Counter(len(row) for row in reversed(filled)).most_common(1)[0][0]
    body = [row for row in filled if len(row) == width]
    used = [column for column in range(width) if any(row[column] for row in body)]
    full = (at for at, row in enumerate(rows[:TITLE_LINES]) if _is_full(row, used))
    if not (at := next(full, 0)):
        return 0
    first, names = rows[0], [cell for cell in rows[at] if cell]
    if expected and {*map(folded, names)} >= {*map(folded, expected)}:
        return at
    if len(set(names)) < len(names) or any(cell in MISSING or _VALUE.fullmatch(cell) for cell in names):
        return 0
    if rows[at] in rows[at + 1 :] and first not in rows[at + 1 :]:
        return 0  # A header comes again only with its title, so this is a value.
    is_set_apart = not any(rows[at - 1])
    heads_values = values_below(rows[at:]) > 0
    is_short = len(first) < len(rows[at]) or is_sparse([first[column] for column in used])
    is_title = (is_short and (is_set_apart or heads_values)) or (is_set_apart and heads_values)
    is_marked = len(body) > 1 and max(map(len, rows[:at])) == 1 < len(names) and re.match(title, first[0])
    return at if is_title or is_marked else 0


def values_below(table: Sequence[Sequence[str]]) -> int:
    """The most values in any column that has only numbers, dates or Booleans below the first row."""
    rows = (row for row in table[1:] if len(row) == len(table[0]))
    columns = ([cell for cell in column if cell not in MISSING] for column in zip(*rows, strict=True))
    return max((len(column) for column in columns if all(map(_VALUE.fullmatch, column))), default=0)


def is_sparse(names: Sequence[str]) -> bool:
    """Whether too few columns are named for a header. pandas leaves the first without a name."""
    unnamed = sum(map(is_unnamed, names))
    return 2 * unnamed >= len(names) and bool(names[0] or unnamed > 1)


def _is_full(row: Sequence[str], used: Sequence[int]) -> bool:
    if len(row) <= used[-1] or any(row[used[-1] + 1 :]):
        return False
    return any(row) and all(row[column] for column in used if column)


def record_width(head: bytes, syntax: CsvSyntax, names: Names) -> int:
    """The header's, unless only the header or only the rows end in a separator."""
    if head.count(syntax.separator, 0, head.find(syntax.eol)) + 1 == len(names) or not head.strip():
        return len(names)
    rows = [row for record in syntax.split(head, _SNIFFED_LINES) if any(row := cells(record, syntax))]
    if len(widths := set(map(len, rows))) != 1:
        return len(names)
    width = widths.pop()
    is_padding = all(map(is_unnamed, names[width:])) and not any(any(row[len(names) :]) for row in rows)
    return width if is_padding else len(names)


def quotes_nulls(head: bytes, syntax: CsvSyntax) -> bool:
    """Whether every field is quoted, numbers too."""
    if syntax.quote is None or not head.startswith(syntax.quote):
        return False
    records = syntax.split(head, _SNIFFED_LINES)
    quoted = re.compile(b"q+(%bq+)*" % re.escape(syntax.separator))
    return all(quoted.fullmatch(syntax.without_quoted(record).strip()) for record in records) and any(
        is_number(cell) for record in records for cell in cells(record, syntax)
    )
