"""Guesses the types of JSON lines, and mends values that a column's type holds but Polars does not read."""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import suppress
from decimal import Decimal
from typing import Any

import msgspec
import polars as pl

from drumline.data.formats.drift import OnlyNulls, folded, widen
from drumline.data.formats.numbers import MISSING, is_rounded, is_text
from drumline.data.formats.text import may_contain

BARE_NAN = "\0NaN"  # Stands for one while a line is decoded.
_MARKS = "|".join(re.escape(msgspec.json.encode(mark).decode()) for mark in MISSING)
_MARKED = re.compile(rf":\s*({_MARKS})".encode())
_MENDABLE = re.compile(rf'{_MARKS}|[0-9]\.0+\b|[0-9][eE]|"-?[0-9]'.encode())
_NUMBER = re.compile(r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]{1,3})?")
EXACT_DECODER = msgspec.json.Decoder(float_hook=Decimal)
EXACT_ENCODER = msgspec.json.Encoder(decimal_format="number")
_LONG_INTEGER = r"[:,\[]\s*-?[0-9]{16,}\s*[,}\]]"


class Guess:
    """The types of the lines that were added. `NA` among numbers is a null, and long integers stay whole."""

    def __init__(self) -> None:
        self._types: dict[str, Any] = {}
        self._unmarked: dict[str, Any] = {}  # The same, if every `NA` and the like were a null.
        self._spellings: dict[str, str] = {}

    def __bool__(self) -> bool:
        return bool(self._types)

    def add(self, rows: bytes) -> None:
        types = _polars_guess(rows)
        unmarked, marks = _MARKED.subn(b":null", rows)
        others = _polars_guess(unmarked) if marks else dict(types)
        if pl.Float64 in others.values() and may_contain(rows, _LONG_INTEGER):
            others |= dict.fromkeys(_long_integers(unmarked, others), pl.Int64())
        self._spellings |= _other_spellings(rows, [*self._types, *types])
        for known, new in ((self._types, types), (self._unmarked, others)):
            for name, dtype in new.items():
                name = self._spellings.get(name, name)
                known[name] = widen(known.get(name, pl.Null), dtype) or pl.String()

    def types(self) -> dict[str, Any]:
        return {
            name: OnlyNulls(dtype)
            if dtype == pl.String and self._unmarked[name] == pl.Null
            else _prefer_numbers(dtype, self._unmarked[name])
            for name, dtype in self._types.items()
        }


def _polars_guess(rows: bytes) -> dict[str, Any]:
    """A key whose values have no common type, such as objects and lists, is a text."""
    with suppress(pl.exceptions.PolarsError):
        return _scanned(rows)
    by_key, types = defaultdict[str, list[bytes]](list), {}
    for row in msgspec.json.Decoder(dict[str, msgspec.Raw]).decode_lines(rows):
        for key, value in row.items():
            by_key[key].append(b'{"v":%b}\n' % value)
    for key, values in by_key.items():
        try:
            types[key] = _scanned(b"".join(values))["v"]
        except pl.exceptions.PolarsError:
            types[key] = pl.String()
    return types


def _scanned(rows: bytes) -> dict[str, Any]:
    return dict(pl.scan_ndjson(b" " + rows, infer_schema_length=None).collect_schema())


def _prefer_numbers(dtype: Any, unmarked: Any) -> Any:
    if isinstance(dtype, pl.Struct) and isinstance(unmarked, pl.Struct):
        others = unmarked.to_schema()
        return pl.Struct({f.name: _prefer_numbers(f.dtype, others[f.name]) for f in dtype.fields})
    if isinstance(dtype, pl.List) and isinstance(unmarked, pl.List):
        return pl.List(_prefer_numbers(dtype.inner, unmarked.inner))
    return unmarked if unmarked.is_numeric() or unmarked == pl.Boolean else dtype


def _long_integers(rows: bytes, types: Mapping[str, Any]) -> Iterator[str]:
    """The columns of floats that are all whole, and of which a float would round one."""
    objects = msgspec.json.Decoder().decode_lines(rows)
    for name in (name for name, dtype in types.items() if dtype == pl.Float64):
        numbers = [number for row in objects if (number := row.get(name)) is not None]
        is_whole = all(number == int(number) and abs(number) < 2**63 for number in numbers)
        if is_whole and any(rounded(number, pl.Float64) for number in numbers):
            yield name


def _other_spellings(rows: bytes, names: list[str]) -> dict[str, str]:
    """Keys that differ from an earlier one only in case, and never stand in one object with it.

    Single letters are left alone, since compact formats give `t` and `T` different meanings.
    """
    firsts: dict[str, str] = {}
    spellings = {
        name: first
        for name in names
        if len(name) > 1 and (first := firsts.setdefault(folded(name), name)) != name
    }
    for row in msgspec.json.Decoder().decode_lines(rows) if spellings else ():
        spellings = {name: first for name, first in spellings.items() if not (name in row and first in row)}
    return spellings


def mended(line: bytes, row_type: pl.Struct) -> bytes:
    """With null for `NA` among numbers, and 5 for a quoted 5 or for 5.0 among integers."""
    if not _MENDABLE.search(line):
        return line
    return EXACT_ENCODER.encode(mended_value(EXACT_DECODER.decode(line), row_type)) + b"\n"


def mended_value(value: Any, dtype: Any) -> Any:
    if isinstance(value, dict) and isinstance(dtype, pl.Struct):
        return value | {f.name: mended_value(value[f.name], f.dtype) for f in dtype.fields if f.name in value}
    if isinstance(value, list) and isinstance(dtype, pl.List | pl.Array):
        return [mended_value(item, dtype.inner) for item in value]
    if value == BARE_NAN:
        return "NaN" if dtype.is_float() else None
    if isinstance(value, str) and dtype.is_numeric() and _NUMBER.fullmatch(value):
        value = Decimal(value)
    if isinstance(value, Decimal) and dtype.is_integer() and abs(value) <= 2**53 and value == int(value):
        return int(value)
    return None if value in MISSING and not (is_text(dtype) or dtype == pl.Null) else value


def rounded(value: Any, dtype: Any) -> int | None:
    """An integer within `value` that `dtype` would round."""
    if isinstance(value, dict) and isinstance(dtype, pl.Struct):
        parts = [(value.get(field.name), field.dtype) for field in dtype.fields]
    elif isinstance(value, list) and isinstance(dtype, pl.List):
        parts = [(item, dtype.inner) for item in value]
    else:
        is_long = dtype == pl.Float64 and isinstance(value, int) and abs(value) > 2**53
        return value if is_long and is_rounded(value) else None
    return next(filter(None, (rounded(*part) for part in parts)), None)
