"""Which texts are numbers and dates, as CSV fields, JSON values and folder names agree."""

import re
from decimal import Decimal
from typing import Any

import polars as pl

# How R, spreadsheets, databases and Python write a missing value. In a column of texts they are texts.
MISSING = ("", "NA", "N/A", "n/a", "#N/A", "null", "NULL", "None", "\\N")
DAY_OR_MONTH = r"^(0?[1-9]|1[0-2])[/-](0?[1-9]|1[0-2])[/-][0-9]{4}"
_CALENDAR_PART = re.compile(r"(?i)(.*[ _])?(year|month|week|day|hour|minute|second|yy|mm|dd|hh|hr)")


def zero_padded(column: str) -> str:
    """The pattern of an id that would lose its zeros as a number. As a month or an hour, `07` is 7."""
    return "^0[0-9]{2,}$" if _CALENDAR_PART.fullmatch(column) else "^0[0-9]+$"


def unnamed(column: pl.Series) -> pl.Series:
    """Most of a series' methods look it up by its name, and fail if that reads as a pattern, like `^a$`."""
    return column.alias("")


def is_text(dtype: Any) -> bool:
    return dtype.base_type() in (pl.String, pl.Categorical, pl.Enum, pl.Binary)


def is_rounded(integer: int | str) -> bool:
    """Whether the nearest float neither equals it nor prints as it."""
    return Decimal(integer) not in (Decimal(float(Decimal(integer))), Decimal(repr(float(Decimal(integer)))))


def may_be_rounded(column: pl.Series) -> bool:
    """Whether it has floats, at any depth, that are too large for each integer to have its own."""
    if isinstance(column.dtype, pl.Struct):
        return any(map(may_be_rounded, column.struct.unnest()))
    if isinstance(column.dtype, pl.List):
        return may_be_rounded(column.explode())
    if column.dtype != pl.Float64:
        return False
    return any(isinstance(end, float) and abs(end) >= 2**53 for end in (column.min(), column.max()))
