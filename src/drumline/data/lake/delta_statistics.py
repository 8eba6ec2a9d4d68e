"""What a Delta table's log says of a file's values. Readers skip files by it, so each bound must hold.

Up to 1.7, `deltalake` also skips a file that lacks a bound, so there is one wherever it would write one.
"""

import math
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import date, datetime, timedelta
from typing import Any

import msgspec
import polars as pl

Path = tuple[str, ...]
Stated = int | tuple[Path, ...]  # The first so many columns, or all for -1, or those named in lower case.

STATED_COLUMNS = _STATED_CHARACTERS = 32  # As other writers' defaults.
_LAST_CHARACTER = "\U0010ffff"
_NAME = r"`(?:[^`]|``)*`|[^\s`.,]+"
_PATH = rf"(?:{_NAME})(?:\.(?:{_NAME}))*"


def stated_by(settings: Mapping[str, str]) -> Stated:
    """A table may keep a column out of its log, which outlasts a deleted row."""
    if (listed := settings.get("delta.dataSkippingStatsColumns")) is None:
        return int(settings.get("delta.dataSkippingNumIndexedCols", STATED_COLUMNS))
    paths = (re.findall(_NAME, each) for each in re.findall(_PATH, listed.lower()))
    return tuple(tuple(e[1:-1].replace("``", "`") if e[0] == "`" else e for e in path) for path in paths)


def statistics(frame: pl.DataFrame, stated: Stated) -> str:
    found: dict[str, Any] = {"numRecords": frame.height, "minValues": {}, "maxValues": {}, "nullCount": {}}
    columns = frame.get_columns()
    for path, column in _leaves(columns[:stated] if isinstance(stated, int) and stated >= 0 else columns):
        lower = tuple(map(str.lower, path))
        if isinstance(stated, int) or any(lower[: len(each)] == each for each in stated):
            values = column.null_count(), *_bounds(column)
            for kind, value in zip(("nullCount", "minValues", "maxValues"), values, strict=False):
                place = found[kind]
                for name in path[:-1]:
                    place = place.setdefault(name, {})
                place[path[-1]] = value
    return msgspec.json.encode(found).decode()


def _leaves(columns: Iterable[pl.Series], above: Path = ()) -> Iterator[tuple[Path, pl.Series]]:
    for column in columns:
        if column.dtype == pl.Struct:
            yield from _leaves(column.struct.unnest(), (*above, column.name))
        elif not column.dtype.is_nested():
            yield (*above, column.name), column.alias("value")


def _bounds(column: pl.Series) -> Sequence[Any]:
    """None for values that JSON cannot hold, or that readers order in different ways."""
    if column.null_count() == len(column) or column.dtype == pl.Binary:
        return ()
    ends = column.to_frame().select(pl.first().min().append(pl.first().max())).to_series()
    if column.dtype.is_temporal() and not ends.dt.year().is_between(1, 9999).fill_null(False).all():
        return ()
    low, high = ends
    if column.dtype.is_float():
        is_plain = math.isfinite(low) and math.isfinite(high) and not column.is_nan().any()
        return (low or -0.0, high or 0.0) if is_plain else ()
    if column.dtype == pl.Decimal:
        return [msgspec.Raw(f"{each:f}") for each in (low, high)]
    if column.dtype == pl.String:
        cut = len(high) - len(high[_STATED_CHARACTERS:].lstrip(_LAST_CHARACTER))
        return low[:_STATED_CHARACTERS], high[:cut] + _LAST_CHARACTER * (cut < len(high))
    if column.dtype == pl.Datetime:  # The log has only milliseconds.
        high += min(timedelta(microseconds=999), datetime.max - high.replace(tzinfo=None))
        return [each.isoformat("T", "milliseconds").replace("+00:00", "Z") for each in (low, high)]
    return (str(low), str(high)) if isinstance(low, date) else (low, high)
