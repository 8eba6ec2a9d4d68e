"""Columns that are kept in folder names, as in `logs/day=2027-01-05/part-0.csv`."""

import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache
from typing import Any
from urllib.parse import quote, unquote

import polars as pl

from drumline.data.formats import times
from drumline.data.formats.numbers import DAY_OR_MONTH, is_text, may_be_rounded, zero_padded
from drumline.errors import InputError
from drumline.places.leftovers import is_leftover

NULL_FOLDER = "__HIVE_DEFAULT_PARTITION__"


def partition_of(folder: str) -> dict[str, str | None]:
    """An empty value is None too. It is a text only if its key's type is."""
    return {key: text or None for key, text in _texts_of(folder).items()}


@lru_cache(maxsize=1 << 16)  # A reader and its pin ask about each folder a dozen times.
def _texts_of(folder: str) -> Mapping[str, str | None]:
    pairs = (part.split("=", 1) for part in folder.split("/") if "=" in part[1:])
    return {unquote(key): None if value == NULL_FOLDER else unquote(value) for key, value in pairs}


def as_text(key: pl.Series) -> pl.Series:
    """As a folder names it. A cast would drop a time of day's fraction of a second."""
    if isinstance(key.dtype, pl.Datetime) and key.dtype.time_zone:  # Or the seconds of a zone's old offset.
        is_odd = (key.dt.base_utc_offset() + key.dt.dst_offset()).dt.total_seconds() % 60 != 0
        in_utc = key.dt.convert_time_zone("UTC").cast(pl.String)
        return in_utc.zip_with(is_odd.fill_null(False), key.cast(pl.String))
    return key.dt.to_string("%H:%M:%S%.f") if key.dtype == pl.Time else key.cast(pl.String)


def _escaped(text: str) -> str:
    """Spark takes each escape for one character, so letters outside ASCII stay as they are."""
    return "".join(e if not e.isascii() and e.isprintable() else quote(e, safe="") for e in text)


def respelled(name: str) -> str:
    """Releases up to 0.8.0 escaped all that is not ASCII."""
    return folder_name(*next(iter(_texts_of(name).items())))


def folder_name(key: str, value: str | None) -> str:
    text = NULL_FOLDER if value is None else _escaped(value)
    if value == NULL_FOLDER:
        text = text.replace("_", "%5F")
    name = f"{_escaped(key)}={text}"
    if is_leftover(name):  # Readers may take `kind=a.tmp` for unfinished.
        name = name.replace(".", "%2E").replace("~", "%7E")
    return name


def folder_of(path: str) -> str:
    return path.rpartition("/")[0]


def partition_schema(folders: Collection[str], roots: Collection[str] | None) -> dict[str, Any]:
    """The `keys_below`, and the types that all their values have."""
    keys = keys_below(folders, roots)
    partitions = [partition_of(folder) for folder in folders] if keys else []
    return {key: _type_of(key, {partition.get(key) for partition in partitions}) for key in keys}


def repeated_keys(folders: Collection[str]) -> set[str]:
    """Those that one path names twice, so that an outer folder does not decide them."""
    doubtful = (each for each in folders if each.count("=") > len(_texts_of(each)))
    named = ([key for part in folder.split("/") for key in _texts_of(part)] for folder in doubtful)
    return {key for keys in named for key in keys if keys.count(key) > 1}


def contested_keys(folder: str) -> set[str]:
    """Those to which the path gives two values."""
    parts = folder.split("/") if folder.count("=") > len(last := _texts_of(folder)) else ()
    return {key for part in parts for key, text in _texts_of(part).items() if text != last[key]}


def contradiction(path: str, key: str) -> InputError:
    return InputError(
        f"{path}: a row's {key!r} is not the one that its folder names. Put each row in its own partition. "
        "To move them, read this file by itself, with hive_partitioning=False."
    )


def keys_below(folders: Collection[str], roots: Collection[str] | None) -> dict[str, None]:
    """The keys found below `roots`, or with None anywhere."""
    keys: dict[str, None] = {}
    for folder in folders:
        below = folder
        if roots is not None:
            root = folder
            while root and root not in roots:
                root = root.rpartition("/")[0]
            below = folder[len(root) :] if root in roots else ""
        keys |= dict.fromkeys(partition_of(below))
    return keys


def unclear_date(folders: Iterable[str], key: str) -> str:
    """One of the folders, if all their dates could be read with the day or with the month first."""
    dates = {folder: value for folder in folders if (value := partition_of(folder).get(key))}
    return next(iter(dates), "") if all(re.match(DAY_OR_MONTH, date) for date in dates.values()) else ""


def check_dates(folders: Collection[str], guessed: Mapping[str, Any]) -> None:
    for key in (key for key, dtype in guessed.items() if dtype.is_temporal()):
        if folder := unclear_date(folders, key):
            raise InputError(
                f"{folder}: {partition_of(folder)[key]!r} may have the day or the month first. Pass "
                f"hive_schema={{{key!r}: pl.String}}, and parse it with str.to_date(format)."
            )


def has_short_years(folders: Collection[str], key: str) -> bool:
    """Whether its values are texts only because they are dates with a year of two digits."""
    names: set[str | None] = {name for folder in folders if (name := partition_of(folder).get(key))}
    if not any(re.match(times.SHORT_YEAR, name or "") for name in names):
        return False
    try:
        return times.is_dated(_parse(names, infer_schema_length=None, try_parse_dates=True).dtype)
    except pl.exceptions.PolarsError:
        return False


def partition_values(folder: str, schema: Mapping[str, Any]) -> list[pl.Series]:
    """One value for each key."""
    texts, values = _texts_of(folder), []
    for key, dtype in schema.items():
        if key not in texts:
            raise InputError(
                f"{folder}: its files are in no {key}=... folder, as the others are. "
                "Move them, or pass hive_partitioning=False."
            )
        try:
            values.append(_value(key, texts[key], dtype).alias(key))
        except InputError as error:
            raise InputError(f"{folder}: {error}") from None
    return values


@lru_cache(maxsize=1 << 14)  # Many folders share a value, and parsing one takes a millisecond.
def _value(key: str, text: str | None, dtype: Any) -> pl.Series:
    if text == "" and is_text(dtype):
        return pl.Series([""]).cast(dtype, strict=False)
    text = text or None
    for _, cause in _changes([text], dtype):
        raise InputError(f"{text!r}, the value of {key!r} for hive_schema=, {cause}")
    try:
        return _parse({text}, schema={"value": dtype})
    except pl.exceptions.PolarsError:
        raise InputError(f"{text!r} is no {dtype}. Choose the type of {key!r} with hive_schema=.") from None


def _changes(texts: Iterable[str | None], dtype: Any) -> Iterable[tuple[Any, str]]:
    """How parsing would change these dates or times."""
    column = pl.Series(list(texts), dtype=pl.String)
    return times.changes(column, dtype, is_guessed=False) if times.is_dated(dtype) else ()


def key_values(folders: Sequence[str], key: str, dtype: Any) -> tuple[pl.Series, pl.Series]:
    """Each folder's value as `partition_values` gives it, and whether the folder has one."""
    named = [_texts_of(folder) for folder in folders]
    texts = {each[key] for each in named if key in each}
    known: list[str | None] = []
    parts = [pl.Series("value", [None], dtype)]
    with suppress(pl.exceptions.PolarsError):
        if (plain := texts - {None, ""}) and not list(_changes(plain, dtype)):
            parsed = _parse(plain, schema={"value": dtype})
            if parsed.count() == len(plain):
                known, parts = list(plain), [*parts, parsed]
    for text in texts.difference(known):
        with suppress(InputError):
            if len(value := _value(key, text, dtype)) == 1:
                known, parts = [*known, text], [*parts, value]
    places = {text: at for at, text in enumerate(known, 1)}
    rows = pl.Series([places.get(each[key], 0) if key in each else 0 for each in named], dtype=pl.UInt32)
    return pl.concat(parts).gather(rows), rows > 0


def check_types(folders: Collection[str], surveyed: Collection[str], guessed: Mapping[str, Any]) -> None:
    """Refuses folders that would have given a key another type, had they been among the surveyed."""
    partitions, before = list(map(partition_of, folders)), list(map(partition_of, surveyed))
    for key, dtype in guessed.items():
        old = {each.get(key) for each in before}
        new = {each.get(key) for each in partitions} - old - {None}
        if new and dtype != pl.String and (wider := _type_of(key, old | new)) != _type_of(key, old):
            odd = next((each for each in sorted(map(str, new)) if _type_of(key, {*old, each}) != dtype), "")
            raise InputError(
                f"The partition {key}={odd} is no {dtype}, as those are that were looked at first. "
                f"Pass hive_schema={{{key!r}: pl.{wider}}}."
            )


def typed_texts(texts: set[str | None], dtype: Any) -> dict[str | None, str | None]:
    """Each as the value of that type which it stands for is written."""
    return dict(zip(texts, as_text(_parse(texts, schema={"value": dtype})), strict=True))


def same_partitions(name: str, siblings: Iterable[str]) -> list[str]:
    """The names that give a reader the same key and value as this one. Python spells a null `None`."""
    [(key, value)] = partition_of(name).items()
    values = {each: own[key] for each in siblings if key in (own := partition_of(each))}
    if value == "None" and _type_of(key, set(values.values())) != pl.String:
        value = None
    texts = {value, *values.values()}
    if (dtype := _type_of(key, texts)) == pl.String:
        return [each for each in values if _texts_of(each) == _texts_of(name)]
    meanings: dict[str | None, object] = {each: each for each in texts}
    with suppress(pl.exceptions.PolarsError):
        meanings = dict(zip(texts, _parse(texts, schema={"value": dtype}).to_physical(), strict=True))
    return [each for each in values if meanings[values[each]] == meanings[value]]


def _type_of(key: str, values: set[str | None]) -> Any:
    """Text for ids with leading zeros, and for names that would become one float, as 1.1 and 1.10 would."""
    names = values - {None}
    if any(re.match(zero_padded(key), name or "") for name in names):
        return pl.String()
    try:
        parsed = _parse(names or values, infer_schema_length=None, try_parse_dates=True)
    except pl.exceptions.PolarsError:
        return pl.String()
    is_lossy = parsed.dtype.is_float() and (parsed.n_unique() < len(names) or may_be_rounded(parsed))
    return (
        pl.String() if is_lossy else times.guessed_type(pl.Series(list(names), dtype=pl.String), parsed.dtype)
    )


def _parse(values: set[str | None], **options: Any) -> pl.Series:
    text = pl.DataFrame({"value": list(values)}, schema={"value": pl.String}).write_csv()
    return pl.read_csv(text.encode(), **options).to_series()
