"""The lines above a file's first row, where they come again because files were joined.

A line that can be a row is one, however much it resembles the header.
"""

import codecs
from collections.abc import Callable, Collection
from typing import NamedTuple

from drumline.data.formats.csv.layout import Layout
from drumline.data.formats.csv.syntax import RecordBounds


class Repeats(NamedTuple):
    no_rows: list[int]  # The records' indexes.
    has_header_as_row: bool


def find(data: bytes, records: RecordBounds, layout: Layout, can_be_row: Callable[[bytes], bool]) -> Repeats:
    syntax, header = layout.syntax, layout.header_lines[-1:]

    def is_no_row(index: int, lines: Collection[bytes]) -> bool:
        line = data[records.starts[index] : records.ends[index] - 1].rstrip(b"\r")
        # No data frame writes a title, or a byte-order mark in the middle of a file.
        is_copy = line.startswith(codecs.BOM_UTF8) or (layout.has_title and line in lines)
        return is_copy or records.fields[index] != len(layout.names) or not can_be_row(line)

    found = syntax.find(data, records, layout.header_lines)
    no_rows = {index for index in found if is_no_row(index, layout.header_lines)}
    has_header_as_row = len(no_rows) < len(found) and not no_rows >= {*syntax.find(data, records, header)}
    # A skipped row comes again only below a header, which may have ended the chunk before this one.
    for index in sorted(syntax.find(data, records, layout.skipped_lines)):
        if (index - 1 in no_rows or not index) and is_no_row(index, ()):
            no_rows.add(index)
    return Repeats(sorted(no_rows), has_header_as_row)
