"""Has Polars parse lines of JSON, and finds what it would misread or leave out."""

import re
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any, Literal

import msgspec
import polars as pl

from drumline.data.formats import times
from drumline.data.formats.drift import spelled_as
from drumline.data.formats.json.values import rounded
from drumline.data.formats.text import (
    RecordError,
    on_changed_value,
)
from drumline.data.operators.codec import map_leaves

OBJECT = msgspec.json.Decoder(dict[str, msgspec.Raw])
SURROGATE = re.compile(rb"\\u[dD][89a-fA-F]")
_KEY_WITH_VALUE = r'"\s*:\s*[^\sn]'
_TEXT_OR_NAN = re.compile(rb'("(?:[^"\\\n]++|\\.)*+")|NaN')
# A backslash, a whole pair, or half of one.
_ESCAPE = re.compile(rb"(?i)\\\\|\\ud[89ab]\w\w\\ud[c-f]\w\w|(\\ud[89a-f]\w\w)")


def with_half_pairs_marked(data: bytes) -> bytes:
    return _ESCAPE.sub(lambda found: rb"\ufffd" if found[1] else found[0], data)


def with_nan_as(value: bytes, data: bytes) -> bytes:
    return _TEXT_OR_NAN.sub(lambda match: match[1] or value, data)


@contextmanager
def without_nan(data: bytes) -> Iterator[bytes]:
    """With null for each bare NaN, which Polars cannot parse. Errors keep their lines."""
    has_nan = b"NaN" in data and re.search(rb"NaN\s*[,}\]]", data)
    strict = with_nan_as(b"null", data) if has_nan else data
    try:
        yield strict
    except RecordError as error:
        before = lines_of(data)[: strict.count(b"\n", 0, error.offset)]
        raise RecordError(sum(map(len, before)), error.cause) from None


def likely_cause(line: bytes) -> str:
    if re.search(rb"[:,\[]\s*-?Infinity\s*[,}\]]", line):
        return "JSON has no Infinity, so write null or a large number for it."
    if SURROGATE.search(line):
        return "A text may hold only half of an escaped pair, as when an emoji was cut."
    if line.lstrip().startswith(b"["):
        return "If the file is one JSON array, write its items one to a line, as `jq -c '.[]'` does."
    if line.lstrip().startswith((b"//", b"#", b"```")):
        return "JSON has no comments, and no fences around code."
    if re.search(rb"(},|,\s*})\s*$", line):
        return "No comma may follow an object or its last value."
    return "Each object must be on a line of its own."


def lines_of(data: bytes) -> list[bytes]:
    return [line + b"\n" for line in data.split(b"\n")[:-1]]


def parse(data: bytes, schema: Mapping[str, Any], lenient: bool = False) -> pl.DataFrame:
    if data.isspace():
        return pl.DataFrame(schema=schema)
    # A leading blank keeps Polars from taking a bad line for the start of a compressed file.
    data = data if data.startswith(b"{") else b" " + data
    # Polars would not check the length of each row's array, and would move items from row to row.
    loose = {name: _arrays_as_lists(dtype) for name, dtype in schema.items()}
    frame = pl.scan_ndjson(data, schema=loose, ignore_errors=lenient).collect(engine="in-memory")
    for name in (name for name, dtype in schema.items() if dtype != loose[name]):
        lists, dtype = frame[name], schema[name]
        if lenient and isinstance(dtype, pl.Array):
            lists = lists.zip_with((lists.list.len() == dtype.size).fill_null(False), lists.clear(len(lists)))
        # A wrong length fails even so. A strict cast also fails on a null for an array of arrays.
        frame = frame.with_columns(lists.cast(dtype, strict=False))
    # Polars reads the items of a List(Null), which is the guess for empty lists, as nulls whatever they are.
    as_text = {name: text for name, dtype in schema.items() if (text := _items_as_text(dtype)) != dtype}
    if as_text and not lenient:
        for column in parse(data, as_text):
            if _count_values(column, with_items=True) != _count_values(frame[column.name], with_items=True):
                raise pl.exceptions.ComputeError("a list has items, and the sampled lists had none")
    return frame


def _arrays_as_lists(dtype: Any) -> Any:
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: _arrays_as_lists(field.dtype) for field in dtype.fields})
    return pl.List(_arrays_as_lists(dtype.inner)) if isinstance(dtype, pl.List | pl.Array) else dtype


def dates_as_text(dtype: Any) -> Any:
    return map_leaves(dtype, lambda leaf: pl.String if times.is_dated(leaf) else leaf)


def leaves_of(column: pl.Series) -> Iterator[pl.Series]:
    if isinstance(column.dtype, pl.Struct):
        return (leaf for field in column.struct.unnest() for leaf in leaves_of(field))
    is_list = isinstance(column.dtype, pl.List | pl.Array)
    return leaves_of(column.explode(empty_as_null=False)) if is_list else iter([column])


def date_texts(data: bytes, schema: Mapping[str, Any]) -> Iterator[tuple[pl.Series, Any]]:
    """The texts of each date or time in these columns, at any depth, with its type."""
    as_text = {name: _arrays_as_lists(dates_as_text(dtype)) for name, dtype in schema.items()}
    for column in parse(data, as_text, lenient=True):
        typed = leaves_of(pl.Series(dtype=schema[column.name]))
        for texts, empty in zip(leaves_of(column), typed, strict=True):
            if times.is_dated(empty.dtype):
                yield texts.alias(column.name), empty.dtype


def offset_of(text: str, data: bytes) -> int:
    return max(data.find(msgspec.json.encode(text)), 0)


def mentions(lines: bytes, key: str) -> bool:
    """Whether a record has the key, even with a null."""
    for line in lines.splitlines():
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            if key in spelled_as(OBJECT.decode(line), [key]):
                return True
    return False


def may_be_respelled(frame: pl.DataFrame, data: bytes) -> bool:
    """Whether the text has the name of a column with nulls in another letter case, or between spaces."""
    with_nulls = [each.name for each in frame if each.has_nulls()]
    return bool(with_nulls) and _may_spell_otherwise(data, with_nulls)


def _may_spell_otherwise(data: bytes, columns: list[str]) -> bool:
    names = "|".join(map(pl.escape_regex, columns))
    count = pl.Series([data]).cast(pl.String, strict=False).str.count_matches
    return bool(count(rf'(?i)" *(?:{names}) *"').item() != count(rf'"(?:{names})"').item())


def _items_as_text(dtype: Any) -> Any:
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: _items_as_text(field.dtype) for field in dtype.fields})
    if isinstance(dtype, pl.List):
        return pl.List(pl.String if dtype.inner == pl.Null else _items_as_text(dtype.inner))
    return dtype


def spellings_in(head: bytes, names: Collection[str]) -> dict[str, str]:
    """By column, the key that a file's first lines have for it, if that is in one other letter case."""
    first = _keys_of(head[: head.find(b"\n") + 1])
    lacking = [name for name in names if name not in first and len(name) > 1]
    if not lacking or not _may_spell_otherwise(head, lacking):
        return {}
    keys = list({key for line in lines_of(head) for key in _keys_of(line)})
    pairs = zip(spelled_as(keys, names), keys, strict=True)
    return {name: key for name, key in sorted(pairs) if key != name and len(name) > 1}


def refuse_other_spellings(data: bytes, names: Collection[str], needed: Collection[str]) -> None:
    """A key that stands in the place of a column's may be that column, or another."""
    for offset, keys in _first_of_each_shape(data):
        for key, name in zip(keys, spelled_as(keys, names), strict=True):
            if key != name and name in needed and len(name) > 1:
                raise _two_spellings(offset, key, name)


def refuse_names(data: bytes, keys: Mapping[str, str]) -> None:
    """The file began with these keys in place of the columns' own names."""
    if any(f'"{name}"'.encode() in data or not name.isascii() for name in keys):
        for offset, found in _first_of_each_shape(data):
            for name in keys.keys() & found:
                raise _two_spellings(offset, name, keys[name])


def _two_spellings(offset: int, key: str, other: str) -> RecordError:
    return RecordError(
        offset,
        f"the key {key!r} may or may not mean the same as {other!r}. Name both in schema= or "
        "schema_overrides=, and if they do mean the same, join them with pl.coalesce.",
    )


def _first_of_each_shape(data: bytes) -> Iterator[tuple[int, tuple[str, ...]]]:
    """The offset and keys of each line that has other keys than those before it."""
    offset, seen = 0, set[tuple[str, ...]]()
    for line in lines_of(data):
        if (keys := _keys_of(line)) not in seen:
            seen.add(keys)
            yield offset, keys
        offset += len(line)


def _keys_of(line: bytes) -> tuple[str, ...]:
    return tuple(_object_of(line))


def _object_of(line: bytes) -> dict[str, msgspec.Raw]:
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        return OBJECT.decode(line)
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        return OBJECT.decode(with_half_pairs_marked(with_nan_as(b"null", line)))
    return {}


def decoded(data: bytes) -> Iterator[tuple[int, Any]]:
    """Each object, with the offset of its line."""
    offset = 0
    for line in lines_of(data):
        if line.strip():
            yield offset, msgspec.json.decode(line)
        offset += len(line)


def refuse_rounding(data: bytes, key: str, dtype: Any) -> None:
    for offset, row in decoded(data):
        if integer := rounded(row.get(key), dtype):
            raise RecordError(offset, on_changed_value(str(integer), key, dtype))


def culprit(line: bytes, schema: Mapping[str, Any]) -> str:
    for name, dtype in schema.items():
        try:
            parse(line, {name: dtype})
        except pl.exceptions.PolarsError:
            return f"in the column {name!r} of type {dtype}, "
    return ""


def holds_every_value(frame: pl.DataFrame, data: bytes) -> bool:
    """A quick proof that no key was left out: as many values were parsed as the text has keys with values."""
    text = pl.Series([data]).cast(pl.String, strict=False)
    keys: int | None = text.str.count_matches(_KEY_WITH_VALUE).item()
    return keys == sum(map(_count_values, frame))


def _count_values(column: pl.Series, with_items: bool = False, is_item: bool = False) -> int:
    count = column.count() if with_items or not is_item else 0
    if isinstance(column.dtype, pl.Struct):
        return count + sum(_count_values(field, with_items) for field in column.drop_nulls().struct.unnest())
    if isinstance(column.dtype, pl.List):
        return count + _count_values(column.explode(), with_items, is_item=True)
    return count


def refuse_new_keys(data: bytes, row_type: pl.Struct, is_whole: bool = True) -> None:
    for offset, row in decoded(data):
        row = row if is_whole else {field.name: row.get(field.name) for field in row_type.fields}
        if (key := _new_key(row, row_type)) is not None:
            raise _on_new_key(offset, key)


def refuse_keys_beside(names: Collection[str], data: bytes) -> None:
    """Of the records themselves. No value is built."""
    known: Any = Literal[tuple(names)]
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        msgspec.json.Decoder(dict[known, msgspec.Raw]).decode_lines(data)
        return
    offset = 0
    for line in lines_of(data):
        for key, value in _object_of(line).items():
            if key not in names and bytes(value) != b"null":
                raise _on_new_key(offset, key)
        offset += len(line)


def _on_new_key(offset: int, key: str) -> RecordError:
    return RecordError(
        offset,
        f"the key {key!r} was not in the rows that the columns were guessed from. Add it with "
        "schema_overrides=, guess from more with infer_schema_length=None and infer_schema_files=, "
        "or name the columns that you want in schema=.",
    )


def refuse_new_fields(data: bytes, frame: pl.DataFrame) -> None:
    """Keys within the values of these columns. Those beside them are not looked at."""
    nested = {each.name: each.dtype for each in frame if "Struct" in str(each.dtype)}
    for texts in parse(data, dict.fromkeys(nested, pl.String)) if nested else ():
        if texts.str.count_matches(_KEY_WITH_VALUE).sum() != _count_values(frame[texts.name], is_item=True):
            refuse_new_keys(data, pl.Struct(nested), is_whole=False)


def _new_key(value: Any, dtype: Any) -> str | None:
    if isinstance(value, list) and isinstance(dtype, pl.List):
        return next((key for item in value if (key := _new_key(item, dtype.inner)) is not None), None)
    if isinstance(value, dict) and isinstance(dtype, pl.Struct):
        fields = dtype.to_schema()
        for name, item in value.items():
            if name not in fields and item is not None:
                return str(name)
            if isinstance(item, list | dict) and (key := _new_key(item, fields[name])) is not None:
                return f"{name}.{key}"
    return None
