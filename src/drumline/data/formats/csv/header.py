"""Reads a CSV file as far as its first row, by the options that were set and by what the file shows."""

import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace

from drumline.data.formats.csv import advice as advice
from drumline.data.formats.csv import layout as csv_layout
from drumline.data.formats.csv.layout import TITLE_LINES, Layout, Names, cells, header_names, is_number
from drumline.data.formats.csv.notation import DatasetNotation, Evidence, Head, Notation
from drumline.data.formats.csv.syntax import CsvSyntax
from drumline.data.formats.drift import folded, spelled_as
from drumline.data.formats.text import Lines, RecordError, Text, check_utf8, errors_from
from drumline.places.storage import BUFFER_BYTES

_SEPARATOR_LINE = re.compile(rb'"?sep=([ -~\t])"?[\s,;]*')
_TSV = re.compile(r"(?i)\.tsv(\.\w+)?$")
# A first line that may be a title wherever it stands, by the separator. One word heads a list such as `a;b`.
_TITLES = {b"\t": "", b";": "#|.* "}
_NOTATION_BYTES = 16 << 10


@dataclass(frozen=True)
class HeaderOptions:
    """None, or a count of 0, leaves the matter to each file."""

    syntax: CsvSyntax
    finds_separator: bool
    has_header: bool | None
    skip_lines: int
    skip_rows: int
    skip_rows_after_header: int
    decimal_comma: bool | None
    is_lossy: bool
    text_columns: Names  # Those that the user made texts, folded.
    wanted: tuple[str, ...] = ()  # The names in `columns=` that another separator would split.
    notation: DatasetNotation | None = None  # Until it is known, each file has its own.

    def read(self, text: Text, expected: Collection[str], renames: Mapping[str, str]) -> tuple[int, Layout]:
        """Moves to the first row. Returns the header's offset and the layout. An empty file has no names."""
        syntax = self.syntax if text.eol == self.syntax.eol else replace(self.syntax, eol=text.eol)
        for _ in range(self.skip_lines):
            text.record(Lines(syntax.eol))
        for _ in range(self.skip_rows):
            _next_record(text, syntax)
        blanks = []
        while (record := _next_record(text, syntax)) and not record.strip(b" \t\r\n"):
            blanks.append(record)
        text.unread(record)
        if not record:
            return text.offset, Layout(syntax, ())
        originals = {new: old for old, new in renames.items()}
        syntax, above = self._find_header(text, syntax, record, [originals.get(n, n) for n in expected])
        lines = [_next_record(text, syntax) for _ in range(above + 1)]
        record, offset = lines[-1], text.offset - len(lines[-1])
        with errors_from(offset):
            self._check(record, syntax)
        names = header_names(record, syntax)
        if self.has_header is False:
            # In a single column, the empty lines before it are nulls.
            text.unread(b"".join([*blanks, record]) if len(names) == 1 and not above else record)
            numbered = tuple(f"column_{index}" for index in range(len(names)))
            names, lines = tuple(expected) if expected and not renames else numbered, []
        else:
            syntax = syntax.as_in(record, len(names))
        skipped = [_next_record(text, syntax) for _ in range(self.skip_rows_after_header)]
        if renames:
            names = tuple(renames.get(name, name) for name in spelled_as(names, renames))
        names = spelled_as(names, expected) if expected else names
        head = text.ahead(syntax, _NOTATION_BYTES)
        width = csv_layout.record_width(head, syntax, names)
        names = (*names[:width], *(f"_duplicated_{index}" for index in range(len(names), width)))
        with errors_from(offset):
            notation = self._notation(head, syntax, names)
        quotes_nulls = csv_layout.quotes_nulls(head, syntax)
        return offset, Layout(
            syntax, names, _worded(lines, syntax), notation, quotes_nulls, above > 0, _worded(skipped, syntax)
        )

    def evidence(self, text: Text, layout: Layout) -> Evidence:
        """Of a file that has been read as far as its first row."""
        own, head = self._own_notation(
            text.ahead(layout.syntax, _NOTATION_BYTES), layout.syntax, layout.names
        )
        shows_point = head.separator == "," or bool(own.thousands) or head.has_fraction(".")
        return Evidence(own, shows_point and not own.decimal_comma, head.has_point_of_two_meanings())

    def _notation(self, data: bytes, syntax: CsvSyntax, names: Names) -> Notation:
        own, head = self._own_notation(data, syntax, names)
        if self.notation is None or self.decimal_comma is False:
            return own
        if own.decimal_comma and self.notation.assumes_point:
            raise RecordError(0, advice.LATE_DECIMAL_COMMA)
        return self.notation.for_file(own, head)

    def _own_notation(self, data: bytes, syntax: CsvSyntax, names: Names) -> tuple[Notation, Head]:
        separator = syntax.separator.decode()
        if self.decimal_comma is False or (separator == "," and not syntax.has_quotes(data)):
            return Notation(bool(self.decimal_comma)), Head("", separator)
        head = Head(data.decode(errors="replace"), separator)
        if not (own := head.notation(self.decimal_comma)).thousands:
            return own, head
        # A remark that looks like a number proves nothing.
        rows = [cells(record, syntax) for record in syntax.split(data, len(data))]
        head = head.of_numbers(
            rows, [at for at, name in enumerate(names) if folded(name) in self.text_columns]
        )
        return head.notation(self.decimal_comma), head

    def _check(self, header: bytes, syntax: CsvSyntax) -> None:
        if not self.is_lossy:
            check_utf8(header, 0, len(header))
        if doubt := advice.on_header_bytes(header.removesuffix(syntax.eol) + syntax.eol, syntax):
            raise RecordError(0, doubt)

    def _find_header(
        self, text: Text, syntax: CsvSyntax, first: bytes, expected: Collection[str]
    ) -> tuple[CsvSyntax, int]:
        """The syntax with the file's separator, and how many records stand above the header."""
        finds_separator, above = self.finds_separator, 0
        if expected and self._fits(first, syntax, expected):
            return syntax, 0
        if self.wanted and self.has_header is not False and self._fits(first, syntax, self.wanted):
            return syntax, 0
        if declared := _SEPARATOR_LINE.fullmatch(first):
            syntax = replace(syntax, separator=declared[1]) if finds_separator else syntax
            finds_separator, above = False, 1
        for other in csv_layout.separators(syntax) if finds_separator and expected else ():
            if self._fits(first, other, expected):
                return other, 0
        records = syntax.split(text.ahead(syntax, max(BUFFER_BYTES, 2 * len(first))), 2 * TITLE_LINES)[above:]
        if _is_empty_name(first, syntax) and all(len(cells(each, syntax)) <= 1 for each in records):
            return syntax, 0
        sniffed = csv_layout.sniff_separator(records, syntax) if finds_separator else None
        for tried in (sniffed, syntax) if sniffed else (syntax,):
            rows = [cells(record, tried) for record in records]
            top = 0
            if self.has_header is not False:
                top = next((at for at, row in enumerate(rows) if any(row)), 0)
            if self.has_header is None and not self.skip_lines and not self.skip_rows:
                title = _TITLES.get(tried.separator, "#") if tried != syntax else "#"
                top += csv_layout.header_index(rows[top:], expected, title)
            # A separator that the header lacks is only a frequent character in the values.
            if rows and len(rows[top]) > 1:
                break
        is_certain = tried == syntax or (tried.separator == b"\t" and _TSV.search(text.path))
        if top and not is_certain and _is_one_column(records, syntax, tried, rows[top:], expected):
            return syntax, 0
        return tried, above + top

    def _fits(self, record: bytes, syntax: CsvSyntax, expected: Collection[str]) -> bool:
        names = header_names(record, syntax)
        if self.has_header is False:
            return len(names) == len(expected) or len(expected) == 1
        return {*spelled_as(names, expected)} >= {*expected}


def _is_empty_name(record: bytes, syntax: CsvSyntax) -> bool:
    """Libraries quote a lone empty name, so that it is no blank line."""
    return bool(syntax.quote) and record.rstrip(b"\r\n") == (syntax.quote or b"") * 2


def _is_one_column(
    records: list[bytes],
    syntax: CsvSyntax,
    other: CsvSyntax,
    table: list[list[str]],
    expected: Collection[str],
) -> bool:
    """Whether what looks like a title above a table with the `other` separator is a column of texts."""
    if len(expected) > 1 or len(cells(records[0], other)) > 1:
        return False
    if any(len(cells(record, syntax)) > 1 for record in records) or csv_layout.values_below(table) > 1:
        return False
    if any(syntax.has_quotes(record) and len(cells(record, other)) > 1 for record in records):
        return False  # In one column, those quotes would stand in the middle of a field.
    # Reports with titles are not saved with bars, and lists often are.
    if other.separator == b"|" or any(len(row) != len(table[0]) for row in table if any(row)):
        return True
    raise RecordError(0, advice.on_title_or_column(other, len(records) - len(table)))


def _worded(lines: list[bytes], syntax: CsvSyntax) -> tuple[bytes, ...]:
    """A header without words, such as pandas' `0,1`, may well equal a row."""
    kept = (line for line in lines if any(cell and not is_number(cell) for cell in cells(line, syntax)))
    return tuple(line.rstrip(b"\r\n") for line in kept)


def _next_record(text: Text, syntax: CsvSyntax) -> bytes:
    while (record := text.record(syntax)) and syntax.comment and record.startswith(syntax.comment):
        pass
    return record
