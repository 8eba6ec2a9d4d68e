"""Reads the bare NaNs that Python and DuckDB write among floats, and that JSON lacks."""

from bisect import bisect_left
from collections.abc import Mapping
from functools import cache
from itertools import accumulate
from typing import Any

import msgspec
import polars as pl

from drumline.data.formats.drift import spelled_as
from drumline.data.formats.json import lines as json_lines
from drumline.data.formats.json.values import BARE_NAN, EXACT_DECODER, EXACT_ENCODER, mended_value
from drumline.data.operators.codec import map_leaves


def lacks_floats(column: pl.Series) -> bool:
    return any(leaf.dtype.is_float() and leaf.has_nulls() for leaf in json_lines.leaves_of(column))


def marked_rows(data: bytes, strict: bytes) -> dict[int, bytes]:
    """The lines that are not blank in `strict`, by their offsets there."""
    marked = json_lines.lines_of(json_lines.with_nan_as(msgspec.json.encode(BARE_NAN), data))
    kept = json_lines.lines_of(strict)
    lines = zip(accumulate(map(len, kept), initial=0), kept, marked, strict=False)
    return {offset: line for offset, own, line in lines if own.strip()}


def parse(lines: list[bytes], types: Mapping[str, Any]) -> pl.DataFrame:
    """These columns of marked rows, which have been checked. Only a cast from text gives Polars a NaN."""
    names_of = cache(lambda keys: spelled_as(keys, types))

    def mended(row: dict[str, Any]) -> dict[str, Any]:
        values = zip(names_of(tuple(row)), row.values(), strict=True)
        return {name: mended_value(value, types[name]) for name, value in values if name in types}

    data = EXACT_ENCODER.encode_lines(mended(EXACT_DECODER.decode(line)) for line in lines)
    texts = {name: map_leaves(types[name], lambda t: pl.String if t.is_float() else t) for name in types}
    columns = json_lines.parse(data, texts, lenient=True)
    return pl.DataFrame({each.name: each.cast(types[each.name], strict=False) for each in columns})


def first_nan(column: pl.Series) -> int | None:
    def is_at_or_before(row: int) -> bool:
        leaves = json_lines.leaves_of(column.head(row + 1))
        return any(leaf.dtype.is_float() and leaf.is_nan().any() for leaf in leaves)

    return (
        bisect_left(range(len(column)), True, key=is_at_or_before) if is_at_or_before(len(column)) else None
    )
