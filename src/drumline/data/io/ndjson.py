"""Reads files with one JSON object on each line."""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import accumulate
from typing import Any, NamedTuple, Self

import msgspec
import polars as pl

from drumline.data.io import times
from drumline.data.io.csv_advice import on_dates
from drumline.data.io.drift import ColumnRules, spelled_as
from drumline.data.io.files import ReadRequest
from drumline.data.io.hive import folder_of
from drumline.data.io.json_values import Guess, mended, rounded
from drumline.data.io.listing import Portion
from drumline.data.io.numbers import may_be_rounded
from drumline.data.io.source import FRAME_BYTES, Tally
from drumline.data.io.storage import File, Storage
from drumline.data.io.text import (
    SMALL_FILE_BYTES,
    TRUSTED_ROWS,
    Chunk,
    Decoder,
    Lines,
    RecordError,
    SampledRows,
    another_type,
    check_utf8,
    errors_from,
    first_failure,
    on_changed_value,
    sample,
)
from drumline.data.operators.codec import map_leaves

Spellings = tuple[tuple[str, str], ...]  # Keys, each with the column that it names in another letter case.
_OBJECT = msgspec.json.Decoder(dict[str, msgspec.Raw])
_SURROGATE = re.compile(rb"\\u[dD][89a-fA-F]")
# A backslash, a whole pair, or half of one.
_ESCAPE = re.compile(rb"(?i)\\\\|\\ud[89ab]\w\w\\ud[c-f]\w\w|(\\ud[89a-f]\w\w)")
_TEXT_OR_NAN = re.compile(rb'("(?:[^"\\\n]++|\\.)*+")|NaN')


class _Origin(NamedTuple):
    """What the chunks that are parsed together share."""

    spellings: Spellings
    folder: str  # Only if there are `keys`.
    keys: tuple[str, ...]  # The columns that the folder gives, since the file's first records lack them.


@dataclass(frozen=True)
class NdjsonFormat:
    """The `Format` for NDJSON: it guesses types from sampled lines, and parses files chunk by chunk."""

    decoder: Decoder
    ignore_errors: bool
    sampled_rows: SampledRows
    is_guessed: bool  # Then a key that the sample lacked is an error, and is not left out silently.
    chosen: Mapping[str, Any]  # The types that the user gave.

    operator = "read_ndjson"
    is_columnar = False
    rules = ColumnRules(missing="insert", extra="raise")
    unknown_type = pl.Null()

    def suited_to(self, storage: Storage, files: Sequence[File], declared: Collection[str]) -> Self:
        """Refuses dates of which no file's first lines show whether the day comes first."""
        dated = {name: dtype for name, dtype in self.chosen.items() if _dates_as_text(dtype) != dtype}
        doubts, settled = dict[int, tuple[File, RecordError]](), set[int]()
        for file in files if dated else ():
            with self.decoder.open(storage, file) as text, suppress(pl.exceptions.PolarsError):
                data = text.ahead(Lines(text.eol), SMALL_FILE_BYTES).replace(text.eol, b"\n")
                for at, (texts, _) in enumerate(_date_texts(data, dated) if data else ()):
                    if doubt := on_dates(texts):
                        doubts.setdefault(
                            at, (file, RecordError(_offset_of(texts[doubt[0]], data), doubt[1]))
                        )
                    elif texts.str.contains("[0-9]").any():
                        settled.add(at)
        for file, error in (each for at, each in doubts.items() if at not in settled):
            with self.decoder.open(storage, file):  # This gives the error its file and line.
                raise error
        return self

    def noted_keys(self, storage: Storage, files: Sequence[File]) -> set[str]:
        return set()

    def sample(self, storage: Storage, file: File, declared: Mapping[str, Any] | None) -> dict[str, Any]:
        rows = TRUSTED_ROWS if declared else self.sampled_rows
        types = self._guess(storage, file, rows)
        if self.ignore_errors and rows == "auto":
            early = self._guess(storage, file, TRUSTED_ROWS).items()
            types |= {
                name: dtype for name, dtype in early if types.get(name) == pl.String and dtype != pl.Null
            }
        return types

    def _guess(self, storage: Storage, file: File, rows: SampledRows) -> dict[str, Any]:
        guess = Guess()
        with self.decoder.open(storage, file) as text:
            for start, data in sample(text, Lines(text.eol), file, rows):
                with errors_from(start), _without_nan(data.replace(text.eol, b"\n")) as lines:
                    self._add(guess, lines)
        if not guess and isinstance(rows, int):  # Those lines were all blank or bad.
            return self._guess(storage, file, "auto")
        return guess.types()

    def _add(self, guess: Guess, data: bytes) -> None:
        try:
            is_sound = len(_OBJECT.decode_lines(data.decode())) == data.count(b"\n")
        except (msgspec.DecodeError, UnicodeDecodeError):
            is_sound = False
        if not (rows := data if is_sound else self._objects(_lines(data), Tally())).isspace():
            try:
                guess.add(rows)
            except pl.exceptions.PolarsError as error:
                raise RecordError(
                    0, f"the values from here on have no common type ({error}). Pass schema=."
                ) from None

    def read(self, portions: Sequence[Portion], request: ReadRequest) -> Iterator[pl.DataFrame]:
        def parse(data: bytes, origin: _Origin) -> pl.DataFrame:
            rows = self._parse(data, request, dict(origin.spellings)).lazy()
            rows = request.with_keys(rows, origin.folder, origin.keys) if origin.keys else rows
            return request.finish(rows).collect(engine="in-memory")

        chunks = (chunk for portion in portions for chunk in self._chunks(portion, request))
        return self.decoder.parse(request.storage, chunks, parse)

    def _chunks(self, portion: Portion, request: ReadRequest) -> Iterator[Chunk[_Origin]]:
        with self.decoder.open(request.storage, portion.file) as text:
            lines = Lines(text.eol)
            first = text.record(lines)
            text.unread(first)
            spellings = tuple(_spellings([first], request.schema).items())
            named = request.keys_in_folder(portion.file)
            head = first + text.ahead(lines) if named else b""
            keys = tuple(key for key in named if not _mentions(head, key))
            origin = _Origin(spellings, folder_of(portion.file.path) if keys else "", keys)
            stop = text.enter(portion, lambda offset: text.next_line(offset - 1, lines.eol))
            # Parsing JSON takes several times its size in memory.
            for start, data in text.chunks(lines, stop, FRAME_BYTES // 2):
                data = data if lines.eol == b"\n" else data.replace(lines.eol, b"\n")
                yield Chunk(portion.file, start, data, origin)

    def _parse(self, data: bytes, request: ReadRequest, spellings: dict[str, str]) -> pl.DataFrame:
        schema = {
            name: request.schema[name] for name in (request.schema if self.is_guessed else request.needed)
        }
        spellings = {key: name for key, name in spellings.items() if name in schema}
        schema |= {key: schema[name] for key, name in spellings.items()}
        tally, original = Tally(), data
        try:
            frame = _polars(data, schema)
        except pl.exceptions.PolarsError:
            with _without_nan(data) as lines:
                if lines != data:
                    return self._parse(lines, request, spellings)
            data, frame = self._parse_mended(data, schema, tally)
        else:
            needed = [key for key in schema if spellings.get(key, key) in request.needed]
            frame = self._without_half_pairs(frame, data, needed, tally)
        if self.is_guessed and not _holds_every_value(frame, data):
            if others := _spellings(_lines(data), request.schema).items() - spellings.items():
                return self._parse(original, request, spellings | dict(sorted(others)))
            _refuse_new_keys(data, pl.Struct(schema))
        elif not self.is_guessed and _may_be_respelled(frame, data):
            found = _spellings(_lines(data), request.schema).items() - spellings.items()
            if others := {(key, name) for key, name in found if name in schema}:
                return self._parse(original, request, spellings | dict(sorted(others)))
        suspects = {each.name: each.dtype for each in frame if any(map(times.may_be_changed, _leaves(each)))}
        for texts, dtype in _date_texts(data, suspects) if suspects else ():
            for which, cause in times.changes(texts, dtype, is_guessed=False):
                text = texts.filter(which)[0]
                raise RecordError(_offset_of(text, data), f"{text!r} in the column {texts.name!r} {cause}")
        request.tally.bad_records += tally.bad_records
        for key in schema:
            name = spellings.get(key, key)
            if name in request.guessed and name in request.needed and may_be_rounded(frame[key]):
                _refuse_rounding(data, key, schema[key])
        for key, name in spellings.items():
            frame = frame.with_columns(frame[name].zip_with(frame[name].is_not_null(), frame[key]))
        return frame

    def _without_half_pairs(
        self, frame: pl.DataFrame, data: bytes, needed: list[str], tally: Tally
    ) -> pl.DataFrame:
        """Polars reads half of an escaped pair as a NUL. That is a bad value, if its column is needed."""
        if b"\\" not in data or not _SURROGATE.search(data):
            return frame
        if (marked := _ESCAPE.sub(lambda found: rb"\ufffd" if found[1] else found[0], data)) == data:
            return frame
        other = _polars(marked, frame.schema)
        is_bad = pl.select(
            pl.any_horizontal(False, *(frame[key].ne_missing(other[key]) for key in needed))
        ).to_series()
        if is_bad.any() and not self.ignore_errors:
            raise RecordError(
                [offset for offset, _ in _decoded(marked)][is_bad.arg_true()[0]],
                "a text holds only half of an escaped pair, as when an emoji was cut. To read that half as "
                "U+FFFD, pass ignore_errors=True.",
            )
        tally.bad_records += int(is_bad.sum())
        return other

    def _parse_mended(
        self, data: bytes, schema: Mapping[str, Any], tally: Tally
    ) -> tuple[bytes, pl.DataFrame]:
        """The frame, and the text with what it leaves out blanked."""
        data = self._objects(_lines(data), tally)
        originals, row_type = _lines(data), pl.Struct(schema)
        lines = [mended(line, row_type) for line in originals]
        rows = b"".join(lines)
        with suppress(pl.exceptions.PolarsError):
            return data, _polars(rows, schema)
        if not self.ignore_errors:
            ends = list(accumulate(map(len, lines)))
            index, complaint = first_failure(rows, ends, lambda part: _polars(part, schema))
            raise RecordError(
                sum(map(len, originals[:index])),
                f"{_culprit(lines[index], schema)}{complaint}. {another_type(self.is_guessed)}, "
                "or pass ignore_errors=True to read it as null.",
            )
        frame = _polars(rows, schema, lenient=True)
        texts = _polars(rows, dict.fromkeys(schema, pl.String))
        lost = [column.is_null() & texts[column.name].is_not_null() for column in frame]
        tally.bad_records += pl.select(pl.any_horizontal(lost).sum()).item()
        return data, frame

    def _objects(self, lines: list[bytes], tally: Tally) -> bytes:
        """The lines, with those that are no JSON objects blanked out, if that was asked for."""
        kept, offset = [], 0
        for line in lines:
            try:
                if line.strip():
                    _OBJECT.decode(line.decode())
                kept.append(line)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                if not self.ignore_errors:
                    check_utf8(b"".join(kept) + line, offset, offset + len(line))
                    raise RecordError(
                        offset,
                        f"this is not one whole JSON object ({error}): "
                        f"{line[:80].decode(errors='replace').strip()!r}. "
                        f"{_likely_cause(line)} To skip such lines, pass ignore_errors=True.",
                    ) from None
                tally.bad_records += 1
                kept.append(b"\n".rjust(len(line)))
            offset += len(line)
        return b"".join(kept)


@contextmanager
def _without_nan(data: bytes) -> Iterator[bytes]:
    """Python writes a missing value as NaN where other writers put null. Errors keep their lines."""
    has_nan = b"NaN" in data and re.search(rb"NaN\s*[,}\]]", data)
    strict = _TEXT_OR_NAN.sub(lambda match: match[1] or b"null", data) if has_nan else data
    try:
        yield strict
    except RecordError as error:
        before = _lines(data)[: strict.count(b"\n", 0, error.offset)]
        raise RecordError(sum(map(len, before)), error.cause) from None


def _likely_cause(line: bytes) -> str:
    if re.search(rb"[:,\[]\s*-?Infinity\s*[,}\]]", line):
        return "JSON has no Infinity, so write null or a large number for it."
    if _SURROGATE.search(line):
        return "A text may hold only half of an escaped pair, as when an emoji was cut."
    if line.lstrip().startswith(b"["):
        return "If the file is one JSON array, write its items one to a line, as `jq -c '.[]'` does."
    if line.lstrip().startswith((b"//", b"#", b"```")):
        return "JSON has no comments, and no fences around code."
    if re.search(rb"(},|,\s*})\s*$", line):
        return "No comma may follow an object or its last value."
    return "Each object must be on a line of its own."


def _lines(data: bytes) -> list[bytes]:
    return [line + b"\n" for line in data.split(b"\n")[:-1]]


def _polars(data: bytes, schema: Mapping[str, Any], lenient: bool = False) -> pl.DataFrame:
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
        for column in _polars(data, as_text):
            if _count_values(column, with_items=True) != _count_values(frame[column.name], with_items=True):
                raise pl.exceptions.ComputeError("a list has items, and the sampled lists had none")
    return frame


def _arrays_as_lists(dtype: Any) -> Any:
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: _arrays_as_lists(field.dtype) for field in dtype.fields})
    return pl.List(_arrays_as_lists(dtype.inner)) if isinstance(dtype, pl.List | pl.Array) else dtype


def _dates_as_text(dtype: Any) -> Any:
    return map_leaves(dtype, lambda leaf: pl.String if times.is_dated(leaf) else leaf)


def _leaves(column: pl.Series) -> Iterator[pl.Series]:
    if isinstance(column.dtype, pl.Struct):
        return (leaf for field in column.struct.unnest() for leaf in _leaves(field))
    is_list = isinstance(column.dtype, pl.List | pl.Array)
    return _leaves(column.explode(empty_as_null=False)) if is_list else iter([column])


def _date_texts(data: bytes, schema: Mapping[str, Any]) -> Iterator[tuple[pl.Series, Any]]:
    """The texts of each date or time in these columns, at any depth, with its type."""
    as_text = {name: _arrays_as_lists(_dates_as_text(dtype)) for name, dtype in schema.items()}
    for column in _polars(data, as_text, lenient=True):
        typed = _leaves(pl.Series(dtype=schema[column.name]))
        for texts, empty in zip(_leaves(column), typed, strict=True):
            if times.is_dated(empty.dtype):
                yield texts.alias(column.name), empty.dtype


def _offset_of(text: str, data: bytes) -> int:
    return max(data.find(msgspec.json.encode(text)), 0)


def _mentions(lines: bytes, key: str) -> bool:
    """Whether a record has the key, even with a null."""
    for line in lines.splitlines():
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            if key in spelled_as(_OBJECT.decode(line), [key]):
                return True
    return False


def _may_be_respelled(frame: pl.DataFrame, data: bytes) -> bool:
    """Whether the text has the name of a column with nulls in another letter case, or between spaces."""
    if not (names := "|".join(pl.escape_regex(each.name) for each in frame if each.has_nulls())):
        return False
    count = pl.Series([data]).cast(pl.String, strict=False).str.count_matches
    return bool(count(rf'(?i)" *(?:{names}) *"').item() != count(rf'"(?:{names})"').item())


def _items_as_text(dtype: Any) -> Any:
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: _items_as_text(field.dtype) for field in dtype.fields})
    if isinstance(dtype, pl.List):
        return pl.List(pl.String if dtype.inner == pl.Null else _items_as_text(dtype.inner))
    return dtype


def _spellings(lines: list[bytes], schema: Mapping[str, Any]) -> dict[str, str]:
    shapes = set()
    for line in lines:
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            shapes.add(tuple(_OBJECT.decode(line)))
    pairs = (pair for keys in shapes for pair in zip(keys, spelled_as(keys, schema), strict=True))
    return {key: name for key, name in sorted(pairs) if key != name and len(name) > 1}


def _decoded(data: bytes) -> Iterator[tuple[int, Any]]:
    """Each object, with the offset of its line."""
    offset = 0
    for line in _lines(data):
        if line.strip():
            yield offset, msgspec.json.decode(line)
        offset += len(line)


def _refuse_rounding(data: bytes, key: str, dtype: Any) -> None:
    for offset, row in _decoded(data):
        if integer := rounded(row.get(key), dtype):
            raise RecordError(offset, on_changed_value(str(integer), key, dtype))


def _culprit(line: bytes, schema: Mapping[str, Any]) -> str:
    for name, dtype in schema.items():
        try:
            _polars(line, {name: dtype})
        except pl.exceptions.PolarsError:
            return f"in the column {name!r} of type {dtype}, "
    return ""


def _holds_every_value(frame: pl.DataFrame, data: bytes) -> bool:
    """A quick proof that no key was left out: as many values were parsed as the text has keys with values."""
    text = pl.Series([data]).cast(pl.String, strict=False)
    keys: int | None = text.str.count_matches(r'"\s*:\s*[^\sn]').item()
    return keys == sum(map(_count_values, frame))


def _count_values(column: pl.Series, with_items: bool = False, is_item: bool = False) -> int:
    count = column.count() if with_items or not is_item else 0
    if isinstance(column.dtype, pl.Struct):
        return count + sum(_count_values(field, with_items) for field in column.drop_nulls().struct.unnest())
    if isinstance(column.dtype, pl.List):
        return count + _count_values(column.explode(), with_items, is_item=True)
    return count


def _refuse_new_keys(data: bytes, row_type: pl.Struct) -> None:
    for offset, row in _decoded(data):
        if (key := _new_key(row, row_type)) is not None:
            raise RecordError(
                offset,
                f"the key {key!r} was not in the rows that the columns were guessed from. Add it with "
                "schema_overrides=, guess from more with infer_schema_length=None and infer_schema_files=, "
                "or name the columns that you want in schema=.",
            )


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
