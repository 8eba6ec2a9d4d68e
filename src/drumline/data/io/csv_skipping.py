"""Drops the lines of a CSV chunk that the scan's filter rejects by one text, before Polars parses them.

The filter is tried on the commonest texts in a sample of the chunk. A line with a rejected text is dropped
only if it is sure to parse without complaint, so the rows and the errors are those of parsing every line.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import Any

import polars as pl

from drumline.data.io._skip_lines import skip_lines
from drumline.data.io.csv_layout import Layout
from drumline.data.io.csv_syntax import SEPARATORS
from drumline.data.io.files import ReadRequest
from drumline.data.logical.expressions import conjuncts

LEAST_BYTES = 256 * 2**10
SAMPLES, SAMPLE_BYTES = 8, 2048
MOST_TEXTS = 8

# What `_skip_lines.c` takes for a plain value: a text, or a number of at most so many digits.
_TEXT, _SIGNED, _FRACTION = 0, 0x40, 0x80
_RULES: Mapping[Any, int] = {
    pl.String: _TEXT,
    pl.Float32: 15 | _SIGNED | _FRACTION,
    pl.Float64: 15 | _SIGNED | _FRACTION,
    pl.Int8: 2 | _SIGNED,
    pl.Int16: 4 | _SIGNED,
    pl.Int32: 9 | _SIGNED,
    pl.Int64: 18 | _SIGNED,
    pl.UInt8: 2,
    pl.UInt16: 4,
    pl.UInt32: 9,
    pl.UInt64: 19,
}


def without_rejected_lines(
    data: bytes, layout: Layout, request: ReadRequest, nulls: Collection[str]
) -> bytes:
    """`data` itself, unless at least half of its lines seem to go. `nulls` are the texts that mean null."""
    if request.predicate is None or len(data) < LEAST_BYTES or not _is_plain(layout):
        return data
    types = {name: request.schema[name] if name in request.needed else pl.String() for name in layout.names}
    if not all(dtype.base_type() in _RULES for dtype in types.values()):
        return data
    separator = layout.syntax.separator
    for test in conjuncts(request.predicate):
        name, *others = set(test.meta.root_names()) or [""]
        if others or types.get(name) != pl.String:
            continue
        column = layout.names.index(name)
        lines = (line.split(separator) for line in _sampled_lines(data))
        sample = [fields[column].decode(errors="replace") for fields in lines if len(fields) == len(types)]
        if (unwanted := _rejected(test, name, sample, nulls)) and not layout.syntax.has_quotes(data):
            rules = bytes(_RULES[dtype.base_type()] for dtype in types.values())
            return skip_lines(data, separator, rules, column, "\n".join([*unwanted, ""]).encode())
    return data


def _is_plain(layout: Layout) -> bool:
    syntax, notation = layout.syntax, layout.notation
    has_habits = syntax.comment or syntax.is_spaced or notation.decimal_comma or notation.thousands
    return syntax.eol == b"\n" and syntax.separator in SEPARATORS.encode() and not has_habits


def _sampled_lines(data: bytes) -> list[bytes]:
    starts = range(0, len(data), len(data) // SAMPLES)
    return [line for start in starts for line in data[start : start + SAMPLE_BYTES].splitlines()[1:-1]]


def _rejected(test: pl.Expr, name: str, sample: list[str], nulls: Collection[str]) -> list[str]:
    """The common texts that fail the test, or none if they are less than half of the sample."""
    counts = Counter(text for text in sample if text and text not in nulls)
    common = pl.Series(name, [text for text, _ in counts.most_common(MOST_TEXTS)], pl.String)
    try:
        passed = common.to_frame().filter(test).to_series().to_list()
    except pl.exceptions.PolarsError:
        return []
    rejected = [text for text in common if text not in passed]
    return rejected if 2 * sum(counts[text] for text in rejected) >= len(sample) else []
