"""The dates and times that Polars' parsers would silently change, in CSV, JSON and folder names alike."""

from collections.abc import Iterator
from typing import Any

import polars as pl

from drumline.data.formats.numbers import unnamed

SHORT_YEAR = r"^\s*[0-9]{1,3}[-/.][0-9]{1,2}[-/.][0-9]{1,3}([^0-9]|$)"  # `01/04/27` would be the year 27.
NANOSECONDS = r":[0-9]{2}[.,][0-9]{6}0{0,2}[1-9]"  # A digit that microseconds would lose.
NANOSECONDS_OF_0_5 = r":[0-9]{2}[.,][0-9]{7}0?[1-9]"  # That release dropped a seventh digit.
SHORT_YEARS = pl.String()  # The type of such dates. It also stands for them among a sampled column's kinds.
_YEAR_1000 = -354_285  # In days since 1970.
_MICROSECONDS_IN_NS = 2**63 // 1000  # The furthest from 1970 that nanoseconds reach.


def is_dated(dtype: Any) -> bool:
    return dtype.base_type() in (pl.Date, pl.Datetime)


def guessed_type(texts: pl.Series, by_polars: Any, finer: str = NANOSECONDS) -> Any:
    """Polars' guess for the texts, unless that would change one."""
    if not is_dated(by_polars):
        return by_polars
    texts = unnamed(texts)
    if texts.str.contains(SHORT_YEAR).any():
        return SHORT_YEARS
    is_finer = isinstance(by_polars, pl.Datetime) and _have_nanoseconds(texts, by_polars, finer).any()
    return pl.Datetime("ns", by_polars.time_zone) if is_finer else by_polars


def _have_nanoseconds(texts: pl.Series, dtype: pl.Datetime, finer: str) -> pl.Series:
    """Apart from those beyond their reach, such as the 9999-12-31 23:59:59.999999999 that means "never"."""
    found = texts.str.contains(finer)
    return found & ~_are_far(texts, dtype) if found.any() else found


def _are_far(texts: pl.Series, dtype: pl.Datetime) -> pl.Series:
    rows = texts.str.strip_chars().to_frame("time").write_csv().encode()
    schema = {"time": pl.Datetime("us", dtype.time_zone)}
    ticks = pl.read_csv(rows, schema=schema, ignore_errors=True)["time"].to_physical()
    return (ticks.abs() > _MICROSECONDS_IN_NS).fill_null(False)


def may_be_changed(values: pl.Series) -> bool:
    """Whether these parsed values are worth a look at their texts, apart from lost nanoseconds."""
    if not is_dated(values.dtype) or values.null_count() == len(values):
        return False
    if isinstance(values.dtype, pl.Datetime) and values.dtype.time_unit == "ns":
        return True
    return bool((unnamed(values).cast(pl.Date).to_physical() < _YEAR_1000).any())


def changes(
    texts: pl.Series, dtype: Any, is_guessed: bool, finer: str = NANOSECONDS
) -> Iterator[tuple[pl.Series, str]]:
    """Each way in which the type would change some texts: which ones, and the cause with its remedy."""
    texts = unnamed(texts)
    as_text = "Give it the type pl.String, and parse it with str.to_date(format)."
    found = [(texts.str.contains(SHORT_YEAR), f"has a year of fewer than four digits. {as_text}")]
    if isinstance(dtype, pl.Datetime) and dtype.time_unit == "ns":
        cause = (
            "is outside the years 1677 to 2262, which nanoseconds reach. Give it the type pl.Datetime('us')."
        )
        found.append((_are_far(texts, dtype), cause))
    elif isinstance(dtype, pl.Datetime) and is_guessed:
        cause = "has nanoseconds, which the guessed type would lose. Give it the type pl.Datetime('ns')."
        found.append((_have_nanoseconds(texts, dtype, finer), cause))
    return ((which.fill_null(False), cause) for which, cause in found if which.any())
