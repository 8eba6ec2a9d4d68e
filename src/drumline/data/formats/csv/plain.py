"""Parses a CSV chunk that has only plain numbers and unquoted ASCII texts. Polars judges any other."""

from collections.abc import Mapping, Sequence
from typing import Any

import polars as pl
import pyarrow as pa

from drumline.data.formats.csv import _plain_lines
from drumline.data.formats.csv.layout import Layout
from drumline.data.formats.csv.syntax import SEPARATORS

# What `_plain_lines.c` takes for a plain value: a text, or a number of at most so many digits.
_TEXT, _SIGNED, _FRACTION = 0, 0x40, 0x80
RULES: Mapping[Any, int] = {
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


def is_plain(layout: Layout) -> bool:
    syntax, notation = layout.syntax, layout.notation
    has_habits = syntax.comment or syntax.is_spaced or not notation.is_plain
    is_usual = syntax.separator in SEPARATORS.encode() and syntax.quote in (b'"', b"'", None)
    return syntax.eol == b"\n" and is_usual and not has_habits


def parse(
    data: bytes, layout: Layout, types: Mapping[str, Any], columns: Sequence[str]
) -> pl.DataFrame | None:
    """What Polars would give if only empty fields are null, or None. `types` has every field, in order."""
    kinds, syntax, wanted = [dtype.base_type() for dtype in types.values()], layout.syntax, set(columns)
    # A narrow float would be rounded twice.
    if len(kinds) < 2 or pl.Float32 in kinds or not (is_plain(layout) and RULES.keys() >= set(kinds)):
        return None
    rules, is_wanted = bytes(RULES[kind] for kind in kinds), bytes(name in wanted for name in types)
    if not (parsed := _plain_lines.parse(data, syntax.separator, syntax.quote or b"\n", rules, is_wanted)):
        return None
    rows, buffers, long_texts = parsed[0], map(pa.py_buffer, parsed[1]), pa.py_buffer(parsed[2])
    arrays = {
        name: _array(rule, rows, [next(buffers), next(buffers)], long_texts)
        for name, rule in zip(types, rules, strict=True)
        if name in wanted
    }
    frame = pl.DataFrame(pa.record_batch({name: arrays[name] for name in columns}))
    if frame.dtypes == [types[name] for name in columns]:
        return frame
    return pl.DataFrame({column.name: column.cast(types[column.name]) for column in frame})


def _array(rule: int, rows: int, buffers: list[pa.Buffer], long_texts: pa.Buffer) -> pa.Array:
    if rule == _TEXT:
        return pa.Array.from_buffers(pa.string_view(), rows, [*buffers, long_texts])
    dtype = pa.float64() if rule & _FRACTION else pa.int64() if rule & _SIGNED else pa.uint64()
    return pa.Array.from_buffers(dtype, rows, buffers)
