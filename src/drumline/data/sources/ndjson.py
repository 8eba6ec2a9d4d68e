"""Reads files with one JSON object on each line."""

import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import Any

import msgspec
import polars as pl

from drumline.data.sources.drift import ColumnRules, widen
from drumline.data.sources.files import ReadRequest
from drumline.data.sources.listing import Piece
from drumline.data.sources.source import FRAME_BYTES, Tally
from drumline.data.sources.storage import BUFFER_BYTES, File, Storage
from drumline.data.sources.text import Chunk, Decoder, Lines, RecordError, check_utf8, first_failure

_LINES = Lines()
_OBJECT = msgspec.json.Decoder(dict[str, msgspec.Raw])


@dataclass(frozen=True)
class NdjsonFormat:
    decoder: Decoder
    ignore_errors: bool
    sampled_rows: int | None
    is_guessed: bool  # Then a key that the sample lacked is an error, and is not left out silently.

    operator = "read_ndjson"
    is_columnar = False
    rules = ColumnRules(missing="insert", extra="raise")
    unknown_type = pl.Null()

    def sample(self, storage: Storage, file: File, declared: Mapping[str, Any] | None) -> dict[str, Any]:
        types: dict[str, Any] = {}
        left = self.sampled_rows
        with self.decoder.open(storage, file) as text:
            for start, data in text.chunks(_LINES, None, FRAME_BYTES if left is None else BUFFER_BYTES):
                lines = _lines(data)[:left]
                try:
                    rows = self._objects(lines, Tally())
                    guesses = _guess(rows) if rows.strip() else {}
                except RecordError as error:
                    raise RecordError(start + error.offset, error.cause) from None
                for name, dtype in guesses.items():
                    types[name] = widen(types.get(name, pl.Null), dtype) or pl.String()
                if left is not None and types and (left := left - len(lines)) == 0:
                    break
        return types

    def read(self, pieces: Sequence[Piece], request: ReadRequest) -> Iterator[pl.DataFrame]:
        def parse(data: bytes, _: None) -> pl.DataFrame:
            return request.finish(self._parse(data, request).lazy()).collect(engine="in-memory")

        chunks = (chunk for piece in pieces for chunk in self._chunks(piece, request.storage))
        return self.decoder.parse(request.storage, chunks, parse)

    def _chunks(self, piece: Piece, storage: Storage) -> Iterator[Chunk[None]]:
        with self.decoder.open(storage, piece.file) as text:
            stop = None
            if text.is_plain:
                body, stop = text.offset, piece.stop
                if stop < piece.file.size:
                    stop = text.next_line(stop - 1, _LINES.eol)
                text.seek(text.next_line(piece.start - 1, _LINES.eol) if piece.start else body)
            elif piece.start:
                return  # Such a file is read whole, with its first piece.
            # Parsing JSON takes several times its size in memory.
            for start, data in text.chunks(_LINES, stop, FRAME_BYTES // 2):
                yield Chunk(piece.file, start, data, None)

    def _parse(self, data: bytes, request: ReadRequest) -> pl.DataFrame:
        schema = (
            request.schema if self.is_guessed else {name: request.schema[name] for name in request.needed}
        )
        try:
            frame = _polars(data, schema)
        except pl.exceptions.PolarsError:
            lines = _lines(data)
            data = self._objects(lines, request.tally)
            if not self.ignore_errors:
                ends = list(accumulate(map(len, lines)))
                index, complaint = first_failure(data, ends, lambda part: _polars(part, schema))
                raise RecordError(
                    ends[index] - len(lines[index]),
                    f"{_culprit(lines[index], schema)}{complaint}. Choose the type with schema_overrides=, "
                    "guess "
                    "it from more rows with infer_schema_length=None, "
                    "or pass ignore_errors=True to read it as null.",
                ) from None
            frame = _polars(data, schema, lenient=True)
            texts = _polars(data, dict.fromkeys(schema, pl.String))
            lost = [column.is_null() & texts[column.name].is_not_null() for column in frame]
            request.tally.bad_records += pl.select(pl.any_horizontal(lost).sum()).item()
        if self.is_guessed and not _holds_every_value(frame, data):
            _refuse_new_keys(data, pl.Struct(schema))
        return frame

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


def _likely_cause(line: bytes) -> str:
    if re.search(rb"[:,\[]\s*(NaN|-?Infinity)\s*[,}\]]", line):
        return "JSON has no NaN or Infinity, so write null for them."
    if line.lstrip().startswith(b"["):
        return "If the file is one JSON array, write its items one to a line, as `jq -c '.[]'` does."
    if b"\r" in line.rstrip():
        return "A carriage return alone does not end a line."
    return "Each object must be on a line of its own."


def _lines(data: bytes) -> list[bytes]:
    return [line + b"\n" for line in data.split(b"\n")[:-1]]


def _polars(data: bytes, schema: Mapping[str, Any], lenient: bool = False) -> pl.DataFrame:
    if data.isspace():
        return pl.DataFrame(schema=schema)
    # A leading blank keeps Polars from taking a bad line for the start of a compressed file.
    data = data if data.startswith(b"{") else b" " + data
    frame = pl.scan_ndjson(data, schema=schema, ignore_errors=lenient).collect(engine="in-memory")
    # Polars reads the items of a List(Null), which is the guess for empty lists, as nulls whatever they are.
    as_text = {name: text for name, dtype in schema.items() if (text := _items_as_text(dtype)) != dtype}
    if as_text and not lenient:
        for column in _polars(data, as_text):
            if _count_values(column, with_items=True) != _count_values(frame[column.name], with_items=True):
                raise pl.exceptions.ComputeError("a list has items, and the sampled lists had none")
    return frame


def _items_as_text(dtype: Any) -> Any:
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: _items_as_text(field.dtype) for field in dtype.fields})
    if isinstance(dtype, pl.List):
        return pl.List(pl.String if dtype.inner == pl.Null else _items_as_text(dtype.inner))
    return dtype


def _guess(rows: bytes) -> Mapping[str, Any]:
    try:
        return pl.scan_ndjson(rows, infer_schema_length=None).collect_schema()
    except pl.exceptions.PolarsError as error:
        raise RecordError(
            0, f"the values from here on have no common type ({error}). Pass schema=."
        ) from None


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
    offset = 0
    for line in _lines(data):
        if line.strip() and (key := _new_key(msgspec.json.decode(line), row_type)) is not None:
            raise RecordError(
                offset,
                f"the key {key!r} was not in the rows that the columns were guessed from. Add it with "
                "schema_overrides=, guess from more with infer_schema_length=None and infer_schema_files=, "
                "or name the columns that you want in schema=.",
            )
        offset += len(line)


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
