"""Reads a CSV file as far as its first row, by the options that were set and by what the file shows."""

import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace

from drumline.data.io import csv_advice as advice
from drumline.data.io import csv_layout
from drumline.data.io.csv_layout import TITLE_LINES, Layout, Names, cells, header_names, is_number
from drumline.data.io.csv_syntax import CsvSyntax
from drumline.data.io.drift import spelled_as
from drumline.data.io.text import Lines, RecordError, Text, check_utf8, errors_from

_SEPARATOR_LINE = re.compile(rb'"?sep=([ -~\t])"?[\s,;]*')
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
        for _ in range(self.skip_rows_after_header):
            lines.append(_next_record(text, syntax))
        if renames:
            names = tuple(renames.get(name, name) for name in spelled_as(names, renames))
        names = spelled_as(names, expected) if expected else names
        return offset, self._layout(text.ahead(syntax, _NOTATION_BYTES), syntax, names, lines, above > 0)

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
        if declared := _SEPARATOR_LINE.fullmatch(first):
            syntax = replace(syntax, separator=declared[1]) if finds_separator else syntax
            finds_separator, above = False, 1
        for other in csv_layout.separators(syntax) if finds_separator and expected else ():
            if self._fits(first, other, expected):
                return other, 0
        records = syntax.split(text.ahead(syntax), 2 * TITLE_LINES)[above:]
        sniffed = csv_layout.sniff_separator(records, syntax) if finds_separator else None
        for tried in (sniffed, syntax) if sniffed else (syntax,):
            rows = [cells(record, tried) for record in records]
            top = 0
            if self.has_header is not False:
                top = next((at for at, row in enumerate(rows) if any(row)), 0)
            if self.has_header is None and not self.skip_lines and not self.skip_rows:
                top += csv_layout.header_index(rows[top:], expected)
            # A separator that the header lacks is only a frequent character in the values.
            if rows and len(rows[top]) > 1:
                break
        return tried, above + top

    def _fits(self, record: bytes, syntax: CsvSyntax, expected: Collection[str]) -> bool:
        names = header_names(record, syntax)
        if self.has_header is False:
            return len(names) == len(expected) or len(expected) == 1
        return {*spelled_as(names, expected)} >= {*expected}

    def _layout(
        self, head: bytes, syntax: CsvSyntax, names: Names, lines: list[bytes], has_title: bool
    ) -> Layout:
        width = csv_layout.record_width(head, syntax, names)
        padding = (f"_duplicated_{index}" for index in range(len(names), width))
        return Layout(
            syntax,
            (*names[:width], *padding),
            tuple(line.rstrip(b"\r\n") for line in lines if _has_words(line, syntax)),
            csv_layout.find_notation(head, syntax, self.decimal_comma),
            csv_layout.quotes_nulls(head, syntax),
            has_title,
        )


def _has_words(line: bytes, syntax: CsvSyntax) -> bool:
    """A header without any, such as pandas' `0,1`, may well equal a row."""
    return any(cell and not is_number(cell) for cell in cells(line, syntax))


def _next_record(text: Text, syntax: CsvSyntax) -> bytes:
    while (record := text.record(syntax)) and syntax.comment and record.startswith(syntax.comment):
        pass
    return record
