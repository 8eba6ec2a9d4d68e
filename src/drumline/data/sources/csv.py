"""Reads CSV: finds each file's header, checks the records' structure, and has Polars parse the values."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache, partial
from typing import Any

import numpy as np
import polars as pl
import polars.selectors as cs

from drumline.data.sources import csv_advice as advice
from drumline.data.sources.csv_syntax import CsvSyntax, Records
from drumline.data.sources.drift import ColumnRules, widen
from drumline.data.sources.files import ReadRequest
from drumline.data.sources.listing import Listing, Piece
from drumline.data.sources.source import FRAME_BYTES, Tally
from drumline.data.sources.storage import BUFFER_BYTES, File, Storage
from drumline.data.sources.text import Chunk, Decoder, Lines, RecordError, Text, check_utf8, first_failure

Names = tuple[str, ...]  # One file's columns, in its own order.
_SEARCHED_BYTES = 1 << 20
# Polars takes bytes that begin like this for a compressed file, or drops them as a byte-order mark.
_MAGIC = (b"x^", b"x\x01", b"x\x9c", b"x\xda", b"\x1f\x8b", b"\x28\xb5", b"\xef\xbb\xbf")


@dataclass(frozen=True)
class CsvFormat:
    syntax: CsvSyntax
    decoder: Decoder
    rules: ColumnRules
    has_header: bool
    skip_lines: int
    skip_rows: int
    skip_rows_after_header: int
    renames: tuple[tuple[str, str], ...]
    null_values: Names | Mapping[str, str]
    empty_string_is_null: bool
    decimal_comma: bool
    try_parse_dates: bool
    ragged: bool
    ignore_errors: bool
    sampled_rows: int | None
    stated: Names  # The options that the user set, and that are therefore not questioned.

    operator = "read_csv"
    is_columnar = False
    unknown_type = pl.String()

    def _header(self, text: Text, declared: Mapping[str, Any] | None) -> tuple[int, Names]:
        """Moves to the first row. Returns the header's offset and its names, which an empty file lacks."""
        for _ in range(self.skip_lines):
            text.record(Lines(self.syntax.eol))
        for _ in range(self.skip_rows):
            self._next_record(text, keep_blank=True)
        record = self._next_record(text, keep_blank=False)
        offset = text.offset - len(record)
        if not record:
            return offset, ()
        try:
            is_named = self.has_header or not declared
            names = _names(record, self.syntax, self.decoder.is_lossy) if is_named else tuple(declared or ())
        except RecordError as error:
            raise RecordError(offset, error.cause) from None
        if not self.has_header:
            text.unread(record)
            names = names if declared else tuple(f"column_{index}" for index in range(len(names)))
        for _ in range(self.skip_rows_after_header):
            self._next_record(text, keep_blank=True)
        renames = dict(self.renames)
        return offset, tuple(renames.get(name, name) for name in names) if renames else names

    def _next_record(self, text: Text, keep_blank: bool) -> bytes:
        while record := text.record(self.syntax):
            is_comment = self.syntax.comment and record.startswith(self.syntax.comment)
            if not is_comment and (keep_blank or record.strip(b" \t\r\n")):
                break
        return record

    def _check_columns(self, offset: int, names: Names, expected: Mapping[str, Any]) -> None:
        if complaint := self.rules.complaint(names, expected):
            raise RecordError(offset, advice.on_other_columns(names, expected, self.syntax) or complaint)

    # In the driver

    def first_header(self, listing: Listing) -> Names:
        for file in listing.files()[0]:
            with self.decoder.open(listing.storage, file) as text:
                if names := self._header(text, None)[1]:
                    return names
        return ()

    def sample(self, storage: Storage, file: File, declared: Mapping[str, Any] | None) -> dict[str, Any]:
        with self.decoder.open(storage, file) as text:
            offset, names = self._header(text, None if self.renames else declared)
            if declared or not names:
                return dict.fromkeys(names, pl.Null())
            if doubt := advice.on_header(names, self.syntax, self.stated):
                raise RecordError(offset, doubt)
            types = self._guess_types(text, names)
            if self.has_header and (doubt := advice.on_typed_header(types, self.stated)):
                raise RecordError(offset, doubt)
            return types

    def _guess_types(self, text: Text, names: Names) -> dict[str, Any]:
        """From the first rows. A column that is empty in those is looked for a little further on."""
        types: dict[str, Any] = dict.fromkeys(names, pl.Null())
        left = self.sampled_rows
        if left == 0:
            return types
        for start, data in text.chunks(self.syntax, None, FRAME_BYTES if left is None else 4 * BUFFER_BYTES):
            end = len(data) if left != 0 else 0
            if left and len(ends := self.syntax.records(data).ends[:left]):
                end, left = int(ends[-1]), left - len(ends)
            try:
                for name, dtype in self._guess(data[:end], names, names).items():
                    types[name] = widen(types[name], dtype) or pl.String()
            except RecordError as error:
                raise RecordError(start + error.offset, error.cause) from None
            if left == 0:
                unknown = [name for name in names if types[name] == pl.Null]
                if not unknown or start > _SEARCHED_BYTES:
                    break
                with suppress(RecordError):  # Reading will report it, if it matters.
                    types |= self._guess(data[end:], names, unknown)
        return types

    def _guess(self, data: bytes, names: Names, columns: Sequence[str]) -> dict[str, Any]:
        if not data:
            return {}
        records, kept = self._sound_records(data, names, Tally())
        if not kept.any():
            return {}
        texts = dict.fromkeys(names, pl.String)
        values = self._values(data, records, kept, partial(self._polars, types=texts, columns=columns))
        guessed = pl.scan_csv(
            b"-\n" + values.write_csv(separator=";").encode(),
            skip_lines=1,
            separator=";",
            decimal_comma=self.decimal_comma,
            try_parse_dates=self.try_parse_dates,
            infer_schema_length=None,
            null_values=[""],
        ).collect_schema()
        types = {
            column.name: dtype if (column != "").any() else pl.Null()
            for column, dtype in zip(values, guessed.dtypes(), strict=True)
        }
        if doubt := advice.on_values(values, types, self.stated):
            raise RecordError(int(records.starts[kept][doubt[0]]), doubt[1])
        return types

    # In executors

    def read(self, pieces: Sequence[Piece], request: ReadRequest) -> Iterator[pl.DataFrame]:
        def parse(data: bytes, names: Names) -> pl.DataFrame:
            rows = self._parse(data, names, request).lazy()
            if absent := [name for name in request.needed if name not in names]:
                rows = rows.with_columns(pl.lit(None, request.schema[name]).alias(name) for name in absent)
            return request.finish(rows).collect(engine="in-memory")

        chunks = (chunk for piece in pieces for chunk in self._chunks(piece, request))
        return self.decoder.parse(request.storage, chunks, parse)

    def _chunks(self, piece: Piece, request: ReadRequest) -> Iterator[Chunk[Names]]:
        with self.decoder.open(request.storage, piece.file) as text:
            offset, names = self._header(text, None if self.renames else request.schema)
            if not names:
                return
            self._check_columns(offset, names, request.schema)
            stop = None
            if text.is_plain and self.syntax.comment is None:
                body, stop = text.offset, piece.stop
                if stop < piece.file.size:
                    stop = self.syntax.boundary(text, body, stop, len(names))
                text.seek(self.syntax.boundary(text, body, piece.start, len(names)))
            elif piece.start:
                return  # Such a file is read whole, with its first piece.
            for start, data in text.chunks(self.syntax, stop):
                if (end := self.syntax.last_end(data)) < len(data):
                    raise RecordError(start + end, self.syntax.unending())
                yield Chunk(piece.file, start, data, names)

    def _parse(self, data: bytes, names: Names, request: ReadRequest) -> pl.DataFrame:
        needed = [name for name in names if name in request.needed] or names[:1]
        types = {name: request.schema[name] if name in request.needed else pl.String for name in names}
        frame = None
        # Polars refuses long rows if it parses every column, and a short row has a null in the last.
        # That proves the structure sound for less than a pass over the bytes would cost.
        is_simple = self.empty_string_is_null and not self.syntax.comment and not self.syntax.has_quotes(data)
        if is_simple and 3 * len(needed) > 2 * len(names):
            with suppress(pl.exceptions.PolarsError):
                frame = self._polars(data, types, names)
                if not frame.to_series(-1).has_nulls():
                    return frame
        records, kept = self._sound_records(data, names, request.tally)
        if frame is not None and kept.all():
            return frame
        if not kept.any():
            return pl.DataFrame(schema=types)
        parse = partial(self._polars, types=types, columns=needed)
        if not self.ignore_errors:
            return self._values(data, records, kept, parse)
        frame = self._values(data, records, kept, partial(parse, lenient=True))
        if any(column.has_nulls() for column in frame):
            texts = self._values(data, records, kept, partial(parse, types=dict.fromkeys(names, pl.String)))
            lost = [column.is_null() & (texts[column.name].str.strip_chars() != "") for column in frame]
            request.tally.bad_records += pl.select(pl.any_horizontal(lost).sum()).item()
        return frame

    def _sound_records(self, data: bytes, names: Names, tally: Tally) -> tuple[Records, Any]:
        """The records, and which of them are rows."""
        records = self.syntax.records(data)
        if not len(records.ends):
            raise RecordError(0, self.syntax.unending())
        kept = records.fields > 0 if self.ragged else records.fields == len(names)
        bad = np.flatnonzero(~kept & (records.fields != 0))
        # Past a stray quote there is no telling where records end, so that one cannot be skipped.
        for index in bad[records.fields[bad] < 0][:1] if self.ignore_errors else bad[:1]:
            record = data[records.starts[index] : records.ends[index]]
            cause = advice.on_record(record, records.fields[index], names, self.syntax)
            raise RecordError(int(records.starts[index]), cause)
        tally.bad_records += len(bad)
        if len(names) == 1:  # There, an empty line is how a null is written.
            for index in np.flatnonzero(records.fields == 0):
                kept[index] = not data.startswith(self.syntax.comment or (), records.starts[index])
        return records, kept

    def _values(
        self, data: bytes, records: Records, kept: Any, parse: Callable[[bytes], pl.DataFrame]
    ) -> pl.DataFrame:
        rows = records.keep(data, kept)
        try:
            return parse(rows)
        except pl.exceptions.PolarsError:
            starts, ends = records.starts[kept], records.ends[kept]
            index, complaint = first_failure(rows, np.cumsum(ends - starts).tolist(), parse)
        if not self.decoder.is_lossy:
            check_utf8(data, int(starts[index]), int(ends[index]))
        raise RecordError(int(starts[index]), advice.on_value(complaint))

    def _polars(
        self, data: bytes, types: Mapping[str, Any], columns: Sequence[str], lenient: bool = False
    ) -> pl.DataFrame:
        syntax, nulls = self.syntax, self.null_values
        has_guard = self.ragged or data.startswith(_MAGIC) or len(types) == 1
        if has_guard:  # A header of our own, which also tells Polars the width.
            data = syntax.separator.join(b"c%d" % index for index in range(len(types))) + syntax.eol + data
        rows = pl.scan_csv(
            data,
            has_header=has_guard,
            new_columns=list(types) if has_guard else None,
            schema=types,
            separator=syntax.separator.decode(),
            quote_char=syntax.quote.decode() if syntax.quote and syntax.quote in data else None,
            eol_char=syntax.eol.decode(),
            null_values={n: nulls[n] for n in nulls if n in types}
            if isinstance(nulls, Mapping)
            else nulls or None,
            empty_string_is_null=self.empty_string_is_null,
            decimal_comma=self.decimal_comma,
            encoding="utf8-lossy" if self.decoder.is_lossy else "utf8",
            truncate_ragged_lines=self.ragged,
            ignore_errors=lenient,
        )
        return (rows if len(columns) == len(types) else rows.select(cs.by_name(columns))).collect(
            engine="in-memory"
        )


@lru_cache(maxsize=64)
def _names(header: bytes, syntax: CsvSyntax, is_lossy: bool) -> Names:
    if not is_lossy:
        check_utf8(header, 0, len(header))
    header = header.decode(errors="replace").encode().removesuffix(syntax.eol) + syntax.eol
    if doubt := advice.on_header_bytes(header, syntax):
        raise RecordError(0, doubt)
    return tuple(
        pl.scan_csv(
            b"-" + syntax.eol + header,
            skip_lines=1,
            infer_schema=False,
            separator=syntax.separator.decode(),
            quote_char=(syntax.quote and syntax.quote.decode()) or None,
            eol_char=syntax.eol.decode(),
        ).collect_schema()
    )
