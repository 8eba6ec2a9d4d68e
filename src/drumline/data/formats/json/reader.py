"""Reads files with one JSON object on each line."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import accumulate
from typing import Any, NamedTuple, Self

import msgspec
import polars as pl

from drumline.data.files.hive import folder_of
from drumline.data.files.listing import Portion
from drumline.data.formats import times
from drumline.data.formats.csv.advice import on_dates
from drumline.data.formats.drift import ColumnRules
from drumline.data.formats.interface import ReadRequest
from drumline.data.formats.json import lines as json_lines
from drumline.data.formats.json import nans as json_nans
from drumline.data.formats.json.values import Guess, mended
from drumline.data.formats.numbers import may_be_rounded
from drumline.data.formats.text import (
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
    sample,
)
from drumline.data.sources.source import FRAME_BYTES, Tally
from drumline.places.storage import File, Storage

Spellings = tuple[tuple[str, str], ...]  # Columns, each with the key that a file has for it in another case.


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
    is_guessed: bool  # Then a key that the sample lacked is an error.
    chosen: Mapping[str, Any]  # The types that the user gave.
    nan_as_null: bool | None = None  # Among floats. No other type has a NaN, so there it is a null.

    operator = "read_ndjson"
    is_columnar = False
    rules = ColumnRules(missing="insert", extra="raise")
    unknown_type = pl.Null()

    def suited_to(self, storage: Storage, files: Sequence[File], declared: Collection[str]) -> Self:
        """Refuses dates of which no file's first lines show whether the day comes first."""
        dated = {
            name: dtype for name, dtype in self.chosen.items() if json_lines.dates_as_text(dtype) != dtype
        }
        doubts, settled = dict[int, tuple[File, RecordError]](), set[int]()
        for file in files if dated else ():
            with self.decoder.open(storage, file) as text, suppress(pl.exceptions.PolarsError):
                data = text.ahead(Lines(text.eol), SMALL_FILE_BYTES).replace(text.eol, b"\n")
                for at, (texts, _) in enumerate(json_lines.date_texts(data, dated) if data else ()):
                    if doubt := on_dates(texts):
                        doubts.setdefault(
                            at, (file, RecordError(json_lines.offset_of(texts[doubt[0]], data), doubt[1]))
                        )
                    elif texts.str.contains("[0-9]").any():
                        settled.add(at)
        for file, error in (each for at, each in doubts.items() if at not in settled):
            with self.decoder.open(storage, file):  # This gives the error its file and line.
                raise error
        return self

    def keys_of(self, storage: Storage, files: Sequence[File]) -> tuple[set[str], set[str]]:
        return set(), set()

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
                with errors_from(start), json_lines.without_nan(data.replace(text.eol, b"\n")) as lines:
                    self._add(guess, lines)
        if not guess and isinstance(rows, int):  # Those lines were all blank or bad.
            return self._guess(storage, file, "auto")
        return guess.types()

    def _add(self, guess: Guess, data: bytes) -> None:
        try:
            is_sound = len(json_lines.OBJECT.decode_lines(data.decode())) == data.count(b"\n")
        except (msgspec.DecodeError, UnicodeDecodeError):
            is_sound = False
        if not (rows := data if is_sound else self._objects(json_lines.lines_of(data), Tally())).isspace():
            guess.add(rows)

    def read(self, portions: Sequence[Portion], request: ReadRequest) -> Iterator[pl.DataFrame]:
        def parse(data: bytes, origin: _Origin) -> pl.DataFrame:
            keys = dict(origin.spellings)
            json_lines.refuse_names(data, keys)
            own = _respelled(request, keys) if keys else request
            frame = self._parse(data, own)
            rows = frame.rename({key: name for name, key in keys.items()}, strict=False).lazy()
            rows = request.with_keys(rows, origin.folder, origin.keys) if origin.keys else rows
            return request.finish(rows).collect(engine="in-memory")

        chunks = (chunk for portion in portions for chunk in self._chunks(portion, request))
        return self.decoder.parse(request.storage, chunks, parse)

    def _chunks(self, portion: Portion, request: ReadRequest) -> Iterator[Chunk[_Origin]]:
        with self.decoder.open(request.storage, portion.file) as text:
            lines = Lines(text.eol)
            first = text.record(lines)
            text.unread(first)
            named, head = request.keys_in_folder(portion.file), text.ahead(lines) or first
            head = head if lines.eol == b"\n" else head.replace(lines.eol, b"\n")
            spellings = tuple(json_lines.spellings_in(head, request.schema).items())
            keys = tuple(key for key in named if not json_lines.mentions(head, key))
            origin = _Origin(spellings, folder_of(portion.file.path) if keys else "", keys)
            stop = text.enter(portion, lambda offset: text.next_line(offset - 1, lines.eol))
            # Parsing JSON takes several times its size in memory.
            for start, data in text.chunks(lines, stop, FRAME_BYTES // 2):
                data = data if lines.eol == b"\n" else data.replace(lines.eol, b"\n")
                yield Chunk(portion.file, start, data, origin)

    def _parse(self, data: bytes, request: ReadRequest) -> pl.DataFrame:
        is_whole = self.is_guessed and (request.used is None or len(request.used) == len(request.schema))
        schema = {name: request.schema[name] for name in (request.schema if is_whole else request.needed)}
        tally = Tally()
        try:
            frame = json_lines.parse(data, schema)
        except pl.exceptions.PolarsError:
            with json_lines.without_nan(data) as lines:
                if lines != data:
                    return self._with_nans(self._parse(lines, request), data, lines, request)
            data, frame = self._parse_mended(data, schema, tally)
        else:
            frame = self._without_half_pairs(frame, data, list(request.needed), tally)
        if is_whole and not json_lines.holds_every_value(frame, data):
            json_lines.refuse_other_spellings(data, request.schema, schema)
            json_lines.refuse_new_keys(data, pl.Struct(schema))
        elif not is_whole:
            if json_lines.may_be_respelled(frame, data):
                json_lines.refuse_other_spellings(data, request.schema, schema)
            if self.is_guessed:
                json_lines.refuse_keys_beside(request.schema, data)
                json_lines.refuse_new_fields(data, frame)
        suspects = {
            each.name: each.dtype
            for each in frame
            if any(map(times.may_be_changed, json_lines.leaves_of(each)))
        }
        for texts, dtype in json_lines.date_texts(data, suspects) if suspects else ():
            for which, cause in times.changes(texts, dtype, is_guessed=False):
                text = texts.filter(which)[0]
                raise RecordError(
                    json_lines.offset_of(text, data), f"{text!r} in the column {texts.name!r} {cause}"
                )
        request.tally.bad_records += tally.bad_records
        for key in request.needed:
            if key in request.guessed and may_be_rounded(frame[key]):
                json_lines.refuse_rounding(data, key, schema[key])
        return frame

    def _with_nans(
        self, frame: pl.DataFrame, data: bytes, strict: bytes, request: ReadRequest
    ) -> pl.DataFrame:
        """The frame was parsed from `strict`, which has a null for each NaN of `data`."""
        if self.nan_as_null:
            return frame
        types = {name: frame.schema[name] for name in request.needed if json_nans.lacks_floats(frame[name])}
        if not types:
            return frame
        rows = json_nans.marked_rows(data, self._objects(json_lines.lines_of(strict), Tally()))
        for column in json_nans.parse(list(rows.values()), types):
            if (row := json_nans.first_nan(column)) is None:
                continue
            if self.nan_as_null is None:
                raise RecordError(
                    list(rows)[row],
                    f"the NaN in the column {column.name!r} may be a missing value, as pandas has them, or a "
                    "float. Pass nan_as_null=True to read it as null, or nan_as_null=False to keep it.",
                )
            frame = frame.with_columns(column)
        return frame

    def _without_half_pairs(
        self, frame: pl.DataFrame, data: bytes, needed: list[str], tally: Tally
    ) -> pl.DataFrame:
        """Polars reads half of an escaped pair as a NUL. That is a bad value, if its column is needed."""
        if b"\\" not in data or not json_lines.SURROGATE.search(data):
            return frame
        if (marked := json_lines.with_half_pairs_marked(data)) == data:
            return frame
        other = json_lines.parse(marked, frame.schema)
        is_bad = pl.select(
            pl.any_horizontal(False, *(frame[key].ne_missing(other[key]) for key in needed))
        ).to_series()
        if is_bad.any() and not self.ignore_errors:
            raise RecordError(
                [offset for offset, _ in json_lines.decoded(marked)][is_bad.arg_true()[0]],
                "a text holds only half of an escaped pair, as when an emoji was cut. To read that half as "
                "U+FFFD, pass ignore_errors=True.",
            )
        tally.bad_records += int(is_bad.sum())
        return other

    def _parse_mended(
        self, data: bytes, schema: Mapping[str, Any], tally: Tally
    ) -> tuple[bytes, pl.DataFrame]:
        """The frame, and the text with what it leaves out blanked."""
        data = self._objects(json_lines.lines_of(data), tally)
        originals, row_type = json_lines.lines_of(data), pl.Struct(schema)
        lines = [mended(line, row_type) for line in originals]
        rows = b"".join(lines)
        with suppress(pl.exceptions.PolarsError):
            return data, json_lines.parse(rows, schema)
        if not self.ignore_errors:
            ends = list(accumulate(map(len, lines)))
            index, complaint = first_failure(rows, ends, lambda part: json_lines.parse(part, schema))
            raise RecordError(
                sum(map(len, originals[:index])),
                f"{json_lines.culprit(lines[index], schema)}{complaint}. {another_type(self.is_guessed)}, "
                "or pass ignore_errors=True to read it as null.",
            )
        frame = json_lines.parse(rows, schema, lenient=True)
        texts = json_lines.parse(rows, dict.fromkeys(schema, pl.String))
        lost = [column.is_null() & texts[column.name].is_not_null() for column in frame]
        tally.bad_records += pl.select(pl.any_horizontal(lost).sum()).item()
        return data, frame

    def _objects(self, lines: list[bytes], tally: Tally) -> bytes:
        """The lines, with those that are no JSON objects blanked out, if that was asked for."""
        kept, offset = [], 0
        for line in lines:
            try:
                if line.strip():
                    json_lines.OBJECT.decode(line.decode())
                kept.append(line)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                if not self.ignore_errors:
                    check_utf8(b"".join(kept) + line, offset, offset + len(line))
                    raise RecordError(
                        offset,
                        f"this is not one whole JSON object ({error}): "
                        f"{line[:80].decode(errors='replace').strip()!r}. "
                        f"{json_lines.likely_cause(line)} To skip such lines, pass ignore_errors=True.",
                    ) from None
                tally.bad_records += 1
                kept.append(b"\n".rjust(len(line)))
            offset += len(line)
        return b"".join(kept)


def _respelled(request: ReadRequest, keys: Mapping[str, str]) -> ReadRequest:
    """With a file's own keys for the columns."""
    return replace(
        request,
        schema={keys.get(name, name): dtype for name, dtype in request.schema.items()},
        needed=[keys.get(name, name) for name in request.needed],
        guessed=[keys.get(name, name) for name in request.guessed],
    )
