"""Reads CSV: finds each file's header, checks the records' structure, and has Polars parse the values."""

import logging
import math
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cache, lru_cache, partial
from typing import Any, NamedTuple

import numpy as np
import polars as pl
import polars.selectors as cs

from drumline.data.files.files import SAMPLING_THREADS
from drumline.data.files.hive import folder_of
from drumline.data.files.listing import Listing, Portion
from drumline.data.formats import times
from drumline.data.formats.csv import advice as advice
from drumline.data.formats.csv import empty_rows as csv_empty_rows
from drumline.data.formats.csv import plain as csv_plain
from drumline.data.formats.csv import repeats as csv_repeats
from drumline.data.formats.csv import totals as csv_totals
from drumline.data.formats.csv import values as values
from drumline.data.formats.csv.empty_rows import EmptyRows
from drumline.data.formats.csv.header import HeaderOptions
from drumline.data.formats.csv.layout import Layout, Names, cells, is_unnamed
from drumline.data.formats.csv.notation import DatasetNotation, Evidence, Notation
from drumline.data.formats.csv.skipping import LineSkipper
from drumline.data.formats.csv.syntax import SEARCHED_BYTES
from drumline.data.formats.csv.values import CsvColumnRules, Example, Kind
from drumline.data.formats.drift import folded, spelled_as
from drumline.data.formats.interface import ReadRequest
from drumline.data.formats.numbers import is_text, may_be_rounded, unnamed
from drumline.data.formats.text import (
    SAMPLE_BYTES,
    SMALL_FILE_BYTES,
    TRUSTED_ROWS,
    Chunk,
    Decoder,
    RecordError,
    SampledRows,
    Text,
    check_utf8,
    errors_from,
    first_failure,
    may_contain,
    on_changed_value,
    sample,
)
from drumline.data.sources.source import Tally
from drumline.places.storage import File, Storage

log = logging.getLogger(__name__)

# Polars takes bytes that begin like this for a compressed file, or drops them as a byte-order mark.
_MAGIC = (b"x^", b"x\x01", b"x\x9c", b"x\xda", b"\x1f\x8b", b"\x28\xb5", b"\xef\xbb\xbf")


class _Origin(NamedTuple):
    """What the chunks that are parsed together share."""

    layout: Layout
    folder: str  # Only if there are `keys`.
    keys: Names  # The columns that the folder gives, since the file lacks them.


class _Rows(NamedTuple):
    """The records of a chunk that are rows."""

    data: bytes
    starts: Any  # Their offsets in the chunk.
    ends: Any


@dataclass(frozen=True)
class CsvFormat:
    """Reads each file by its own layout. A record gives the same row wherever the file is cut into chunks.

    Polars parses a chunk straight into the columns' types. Only if that fails, or might change a value
    silently, is the chunk read as texts, which are then converted.
    """

    header: HeaderOptions
    decoder: Decoder
    rules: CsvColumnRules
    renames: tuple[tuple[str, str], ...]
    null_values: Names | Mapping[str, str]
    empty_string_is_null: bool
    try_parse_dates: bool
    empty_rows: EmptyRows
    ragged: bool
    ignore_errors: bool
    sampled_rows: SampledRows
    stated: Names  # The options that the user set, and that are therefore not questioned.
    dated: Names  # The columns that the user made dates, which does not say whether the day comes first.
    keeps_totals: bool
    needs_line_end: bool | None  # None until the sampled files have shown whether they end with one.
    # The defaults are for a reader that 0.5.0 pickled, as in a checkpoint.
    skips_headers: bool = True  # Also those that only guessed types tell from a row.
    finer_digits: str = times.NANOSECONDS_OF_0_5  # Finds the times that are guessed to be in nanoseconds.

    operator = "read_csv"
    is_columnar = False
    unknown_type = pl.String()

    def _layout(self, text: Text, expected: Collection[str]) -> tuple[int, Layout]:
        return self.header.read(text, expected, dict(self.renames))

    # In the driver

    def first_header(self, listing: Listing) -> Names:
        for file in listing.survey(1).files:
            with self.decoder.open(listing.storage, file) as text:
                if names := self._layout(text, ())[1].names:
                    return names
        return ()

    def suited_to(self, storage: Storage, files: Sequence[File], declared: Collection[str]) -> "CsvFormat":
        def evidence(file: File) -> Evidence | None:
            # A bad header is reported when the file is sampled or read.
            with self.decoder.open(storage, file) as text, suppress(RecordError):
                if (layout := self._layout(text, declared)[1]).names:
                    found = self.header.evidence(text, layout)
                    ends.append(_ends_a_line(text, file))
                    return found
            return None

        ends: list[bool | None] = []
        with ThreadPoolExecutor(SAMPLING_THREADS) as pool:
            notation = DatasetNotation.of([each for each in pool.map(evidence, files) if each])
        is_usual = ends.count(True) > max(ends.count(False), 1)
        needs = is_usual if self.needs_line_end is None else self.needs_line_end
        return replace(self, header=replace(self.header, notation=notation), needs_line_end=needs)

    def keys_of(self, storage: Storage, files: Sequence[File]) -> tuple[set[str], set[str]]:
        return set(), set()

    def sample(self, storage: Storage, file: File, declared: Mapping[str, Any] | None) -> dict[str, Any]:
        """For each column the kinds of its texts, from which the rules choose a type."""
        with self.decoder.open(storage, file) as text:
            offset, layout = self._layout(text, declared or ())
            if dated := [name for name in layout.names if folded(name) in self.dated]:
                self._check_chosen_dates(text, layout, dated)
            if declared or not layout.names:
                return dict.fromkeys(layout.names, pl.Null())
            found: dict[str, dict[Any, Example]] = {name: {} for name in layout.names}
            rows = TRUSTED_ROWS if self.sampled_rows == 0 else self.sampled_rows
            stated = (*self.stated, "separator") if {*self.header.wanted} & {*layout.names} else self.stated
            if doubt := advice.on_header(_named(layout.names) or layout.names, layout.syntax, stated):
                raise RecordError(offset, doubt)
            for index, (start, data) in enumerate(sample(text, layout.syntax, file, rows)):
                with errors_from(start):
                    for name, kinds in self._survey(data, layout, start, is_first=not index).items():
                        found[name] = kinds | found[name]
            for name in layout.names[len(_named(layout.names)) :][::-1]:
                if found[name].keys() - {Kind.MISSING} or f"type of {folded(name)}" in self.stated:
                    break
                del found[name]  # It is only a separator at the end of each line.
            if len(found) > 2 and (doubt := advice.on_unnamed(list(found), self.stated)):
                raise RecordError(offset, doubt)
            if self.sampled_rows == 0:
                return dict.fromkeys(found, frozenset())
            types = {name: values.type_of(name, kinds) for name, kinds in found.items()}
            if doubt := advice.on_typed_header(types, self.stated):
                raise RecordError(offset, doubt)
            for name, kinds in found.items():
                if odd := advice.on_kinds(name, kinds, layout, self.stated):
                    raise RecordError(*odd)
            return {name: frozenset(kinds) for name, kinds in found.items()}

    def _sample_rows(self, data: bytes, layout: Layout) -> _Rows:
        """Empty rows and repeats of the header say nothing of types, so the read judges them."""
        lenient = replace(self, empty_rows="skip") if len(layout.names) > 1 else self
        return lenient._rows(
            layout.syntax.tidy(data), layout, Tally(), set(), lambda line: False, lambda line: False
        )

    def _check_chosen_dates(self, text: Text, layout: Layout, names: Sequence[str]) -> None:
        if not (data := text.ahead(layout.syntax, SMALL_FILE_BYTES)):
            return
        with errors_from(text.offset):
            rows = self._sample_rows(data, layout)
            for texts in self._texts(rows, layout, names) if rows.data else ():
                _check_dates(texts, rows)

    def _survey(
        self, data: bytes, layout: Layout, start: int, is_first: bool
    ) -> dict[str, dict[Any, Example]]:
        """The kinds of texts in a chunk, each with an example and its offset in the file."""
        rows = self._sample_rows(data, layout)
        if not rows.data:
            return {}
        texts = self._texts(rows, layout, layout.names)
        texts = texts.with_columns(
            self._without_padded_nulls(column, layout) for column in texts if self.null_values
        )
        found = values.survey(texts, layout.notation)
        if self.sampled_rows != 0 and is_first and texts.height > 2:
            self._check_first_row(texts, found, layout, int(rows.starts[0]))
        for name in self._with_doubtful_points(found, layout):
            if point := advice.on_points(texts[name], needs_zero=layout.syntax.separator != b";"):
                raise RecordError(int(rows.starts[point[0]]), point[1])
        worded = [name for name, kinds in found.items() if Kind.WORD in kinds] if self.try_parse_dates else []
        for name, dtype in values.time_types(texts[worded], self.finer_digits).items() if worded else ():
            if dtype == times.SHORT_YEARS:
                found[name][dtype] = found[name][Kind.WORD]
                continue
            if f"type of {folded(name)}" not in self.stated:
                _check_dates(texts[name], rows)
            found[name] = {dtype: found[name][Kind.WORD]}
        if self.ignore_errors and self.sampled_rows == "auto":
            for name, kinds in found.items():
                late = {kind for kind in values.NO_NUMBERS & kinds.keys() if kinds[kind].row >= TRUSTED_ROWS}
                if values.type_of(name, kinds.keys() - late) not in (pl.Null, pl.String):
                    found[name] = {kind: kinds[kind] for kind in kinds.keys() - late}
        return {
            name: {kind: Example(start + int(rows.starts[row]), text) for kind, (row, text) in kinds.items()}
            for name, kinds in found.items()
        }

    def _with_doubtful_points(self, found: Mapping[str, Mapping[Any, Example]], layout: Layout) -> list[str]:
        """Spreadsheets save semicolons or tabs where a point marks thousands."""
        is_assumed = self.header.notation and self.header.notation.assumes_point
        if not is_assumed or layout.syntax.separator == b"," or self.sampled_rows == 0:
            return []
        names = (
            name for name in found if {f"type of {folded(name)}", "decimal_comma"}.isdisjoint(self.stated)
        )
        return [n for n in names if Kind.INTEGER in found[n] and values.type_of(n, found[n]) == pl.Float64]

    def _check_first_row(
        self, texts: pl.DataFrame, found: Mapping[str, Mapping[Any, Example]], layout: Layout, offset: int
    ) -> None:
        first = {name: [kind for kind in kinds if kinds[kind].row == 0] for name, kinds in found.items()}
        if not any(values.type_of(name, kinds).is_numeric() for name, kinds in first.items()):
            others = values.survey(below := texts.slice(1), layout.notation)
            if doubt := advice.on_first_row(first, others, below.count().row(0, named=True), self.stated):
                raise RecordError(offset, doubt)

    # In executors

    def read(self, portions: Sequence[Portion], request: ReadRequest) -> Iterator[pl.DataFrame]:
        nulls = self.null_values
        skipper = LineSkipper(request, list(nulls.values()) if isinstance(nulls, Mapping) else nulls)
        notes: set[str] = set()

        def parse_wanted(data: bytes, layout: Layout) -> pl.DataFrame:
            if (fewer := skipper.without_rejected(data, layout)) is not data:
                with suppress(RecordError):  # Only the whole chunk tells the error's line.
                    return self._parse(fewer, layout, request, notes)
            return self._parse(data, layout, request, notes)

        def parse(data: bytes, origin: _Origin) -> pl.DataFrame:
            layout = origin.layout
            rows = parse_wanted(layout.syntax.tidy(data), layout).lazy()
            present = set(layout.names)
            if absent := [name for name in request.needed if name not in present]:
                rows = rows.with_columns(pl.lit(None, request.schema[name]).alias(name) for name in absent)
            rows = request.with_keys(rows, origin.folder, origin.keys) if origin.keys else rows
            return request.finish(rows).collect(engine="in-memory")

        chunks = (chunk for portion in portions for chunk in self._chunks(portion, request))
        yield from self.decoder.parse(request.storage, chunks, parse)
        more = " or a file beside it" if len(portions) > 1 else ""
        for note in sorted(notes):
            log.warning("read_csv: in %s%s, %s", portions[0].file.path, more, note)

    def _chunks(self, portion: Portion, request: ReadRequest) -> Iterator[Chunk[_Origin]]:
        with self.decoder.open(request.storage, portion.file) as text:
            offset, layout = self._layout(text, request.schema)
            syntax, width = layout.syntax, len(layout.names)
            if not width:
                return
            padding = _padding(layout, request.schema)
            names = [name for name in layout.names if name not in padding]
            keys = tuple(request.keys_in_folder(portion.file, names))
            origin = _Origin(layout, folder_of(portion.file.path) if keys else "", keys)
            if complaint := self.rules.complaint([*names, *keys], request.schema, request.used):
                raise RecordError(offset, advice.on_other_columns(names, request.schema, syntax) or complaint)
            boundary = partial(syntax.boundary, text, text.offset, width=width)
            stop = text.enter(portion, None if syntax.comment else boundary)
            near_end = (
                not self.keeps_totals and (stop or math.inf) > portion.file.size - csv_totals.TAIL_BYTES
            )
            tail = b""
            for start, data in text.chunks(syntax, stop):
                if (end := syntax.last_end(data)) < len(data):
                    raise RecordError(start + end, syntax.unending())
                if (
                    self.needs_line_end
                    and text.lacks_line_end
                    and text.is_plain
                    and _ends_in_record(data, layout)
                ):
                    raise RecordError(start + len(data) - 1, advice.NO_LINE_END)
                yield Chunk(portion.file, start, data, origin)
                if near_end:
                    tail = (tail + data[-csv_totals.TAIL_BYTES :])[-csv_totals.TAIL_BYTES :]
        if tail and csv_totals.may_be_in(tail, syntax):
            self._check_totals(portion.file, request)

    def _check_totals(self, file: File, request: ReadRequest) -> None:
        """Reads the whole file again, so that neither a sample nor a cut decides."""

        def texts() -> Iterator[tuple[pl.DataFrame, Any]]:
            with suppress(RecordError):  # The read reports it.
                for start, data in text.chunks(layout.syntax, None, SAMPLE_BYTES):
                    if (rows := self._sample_rows(data, layout)).data:
                        yield self._texts(rows, layout, layout.names), start + rows.starts

        with self.decoder.open(request.storage, file) as text:
            layout = self._layout(text, request.schema)[1]
            if found := csv_totals.found_in(texts(), layout.notation):
                raise found

    def _parse(self, data: bytes, layout: Layout, request: ReadRequest, notes: set[str]) -> pl.DataFrame:
        names, syntax = layout.names, layout.syntax
        padding = _padding(layout, request.schema) if self.rules.extra == "raise" else []
        wanted, unstated = set(request.needed), set(request.guessed)
        needed = [name for name in names if name in wanted or name in padding] or names[:1]
        types = {name: request.schema[name] if name in wanted else pl.String() for name in names}
        guessed = [name for name in needed if types[name].is_numeric() and name in unstated]
        is_plain = layout.notation.suits_polars(data) and not (syntax.is_spaced or padding)
        if is_plain and guessed:
            is_plain = {names[at] for at in syntax.zero_padded_fields(data) if at < len(names)}.isdisjoint(
                guessed
            )
        may_spare_polars = (
            request.options.parses_plain_lines and self.empty_string_is_null and not self.null_values
        )

        def quickly(rows: bytes, columns: Sequence[str]) -> pl.DataFrame | None:
            with suppress(pl.exceptions.PolarsError):
                frame = csv_plain.parse(rows, layout, types, columns) if may_spare_polars else None
                if frame is None:
                    frame = self._polars(rows, layout, types, columns)
                is_suspect = any(may_be_rounded(frame[name]) for name in guessed)
                is_suspect = is_suspect or any(self._holds_null_value(each, layout) for each in frame)
                if not (is_suspect or self._has_changed_times(rows, frame[needed], layout, unstated)):
                    return frame
            return None

        frame = None
        # Polars refuses long rows if it parses every column, and a short or empty row has a null in the last.
        # That proves the structure sound for less than a pass over the bytes would cost.
        is_simple = (
            is_plain and self.empty_string_is_null and not syntax.comment and not syntax.has_quotes(data)
        )
        if is_tried := is_simple and 3 * len(needed) > 2 * len(names):
            frame = quickly(data, names)
            if frame is not None and _is_whole(frame, data, layout):
                return frame
        chosen = {name: each for name, each in request.schema.items() if name not in unstated}
        fits = (cache(partial(self._fits, layout, each)) for each in (request.schema, chosen))
        rows = self._rows(data, layout, request.tally, notes, *fits)
        if not rows.data:
            return pl.DataFrame(schema=types)
        if is_plain and not (is_tried and rows.data is data):
            frame = quickly(rows.data, needed)
        if frame is None:
            frame = self._converted(rows, layout, {name: types[name] for name in needed}, guessed, request)
        return frame

    def _nulls_in(self, name: str, layout: Layout) -> Names:
        if not isinstance(self.null_values, Mapping):
            return self.null_values
        return (text,) if (text := self.nulls_by_column(layout.names).get(name)) is not None else ()

    def nulls_by_column(self, names: Collection[str]) -> dict[str, str]:
        """A mapping's names may have another letter case, or be those from before `new_columns`."""
        assert isinstance(self.null_values, Mapping)
        renames = {folded(old): new for old, new in self.renames}
        own = spelled_as(self.null_values, names)
        own = tuple(name if name in names else renames.get(folded(name), name) for name in own)
        return dict(zip(own, self.null_values.values(), strict=True))

    def _without_padded_nulls(self, texts: pl.Series, layout: Layout) -> pl.Series:
        """For a column that is no text, in which spaces around a value mean nothing."""
        if not (nulls := self._nulls_in(texts.name, layout)):
            return texts
        return texts.set(unnamed(texts).str.strip_chars().is_in(nulls).fill_null(False), None)

    def _holds_null_value(self, column: pl.Series, layout: Layout) -> bool:
        """Polars compares a field with the `null_values` before it strips the spaces around it."""
        if is_text(column.dtype) or not (nulls := self._nulls_in(column.name, layout)):
            return False
        marks = _parsed_marks(nulls, column.dtype, layout.notation)
        return bool(len(marks) and unnamed(column).is_in(marks.implode()).any())

    def _has_changed_times(
        self, rows: bytes, frame: pl.DataFrame, layout: Layout, guessed: Collection[str]
    ) -> bool:
        names = [each.name for each in frame if times.may_be_changed(each)]
        coarse = [each.name for each in frame if each.dtype == pl.Datetime and each.name in guessed]
        if coarse and may_contain(rows, self.finer_digits):
            names = list(dict.fromkeys(names + coarse))
        texts = self._polars(rows, layout, dict.fromkeys(layout.names, pl.String), names) if names else None
        return texts is not None and any(
            next(times.changes(texts[name], frame[name].dtype, name in guessed, self.finer_digits), None)
            for name in names
        )

    def _fits(self, layout: Layout, schema: Mapping[str, Any], line: bytes) -> bool:
        """Whether each field is a value of its column's type, whichever columns the query needs."""
        typed = [name for name in layout.names if not is_text(schema.get(name, pl.String()))]
        record = layout.syntax.tidy(line + layout.syntax.eol)
        rows = _Rows(record, np.array([0]), np.array([len(record)]))
        return not typed or not any(
            values.parse(texts, schema[texts.name], layout.notation)[1].any()
            for texts in self._texts(rows, layout, typed)
        )

    def _converted(
        self, rows: _Rows, layout: Layout, types: Mapping[str, Any], guessed: list[str], request: ReadRequest
    ) -> pl.DataFrame:
        padding = _padding(layout, request.schema) if self.rules.extra == "raise" else []
        columns, is_bad, problems = [], [], []
        for texts in self._texts(rows, layout, list(types)):
            name, dtype = texts.name, types[texts.name]
            texts = texts if is_text(dtype) else self._without_padded_nulls(texts, layout)
            column, is_lost = values.parse(texts, dtype, layout.notation)
            if name in padding:
                is_lost = (texts.str.strip_chars() != "").fill_null(False)
            if name in guessed and (changed := values.changed_by_guess(texts, dtype)).any():
                row = changed.arg_true()[0]
                problems.append((row, on_changed_value(texts[row], name, dtype)))
            if is_lost.any() and not self.ignore_errors:
                text = texts[row := is_lost.arg_true()[0]]
                cause = advice.on_value(text, name, dtype, name in request.guessed, layout.notation)
                problems.append((row, advice.on_unnamed_value(text) if name in padding else cause))
            for which, cause in (
                times.changes(texts, dtype, name in request.guessed, self.finer_digits)
                if times.is_dated(dtype)
                else ()
            ):
                if not self.ignore_errors:
                    row = which.arg_true()[0]
                    problems.append((row, f"{texts[row]!r} in the column {name!r} {cause}"))
                column = column.zip_with(~which, unnamed(column).clear(len(column)))
                is_lost |= which
            columns.append(column)
            is_bad.append(is_lost)
        for row, cause in sorted(problems)[:1]:
            raise RecordError(int(rows.starts[row]), cause)
        request.tally.bad_records += pl.select(pl.any_horizontal(is_bad).sum()).item()
        return pl.DataFrame({column.name: column for column in columns})

    def _rows(
        self,
        data: bytes,
        layout: Layout,
        tally: Tally,
        notes: set[str],
        can_be_row: Callable[[bytes], bool],
        fits_chosen_types: Callable[[bytes], bool],
    ) -> _Rows:
        """Leaves out comments, and lines that are no rows. Refuses unsound records."""
        syntax, names = layout.syntax, layout.names
        records = syntax.records(data)
        if not len(records.ends):
            raise RecordError(0, syntax.unending())
        is_empty = csv_empty_rows.find(data, records, layout)
        if self.empty_rows == "keep" or (self.empty_rows == "auto" and not layout.has_title):
            if self.empty_rows == "auto" and (records.fields[is_empty] == len(names)).any():
                notes.add(advice.EMPTY_ROWS_KEPT)
            is_empty &= records.fields != len(names)
        is_row = (records.fields != 0) & ~is_empty
        repeats = csv_repeats.find(data, records, layout, can_be_row)
        is_row[repeats.no_rows] = False
        if repeats.no_rows and not self.skips_headers:
            certain = csv_repeats.find(data, records, layout, fits_chosen_types).no_rows
            if doubtful := {*repeats.no_rows} - {*certain}:
                raise RecordError(int(records.starts[min(doubtful)]), advice.HEADER_AGAIN)
        if repeats.has_header_as_row and len(names) > 1:
            notes.add(advice.HEADER_KEPT)
        kept = is_row & (records.fields > 0 if self.ragged else records.fields == len(names))
        bad = np.flatnonzero(is_row & ~kept)
        # Past a stray quote there is no telling where records end, so that one cannot be skipped.
        for index in bad[records.fields[bad] < 0][:1] if self.ignore_errors else bad[:1]:
            record = data[records.starts[index] : records.ends[index]]
            cause = advice.on_record(record, records.fields[index], names, syntax)
            raise RecordError(int(records.starts[index]), cause)
        if records.ends[-1] < len(data):
            raise RecordError(int(records.ends[-1]), syntax.unending())
        tally.bad_records += len(bad)
        if len(names) == 1 and self.empty_rows != "skip":  # There, an empty line is how a null is written.
            for index in np.flatnonzero(records.fields == 0):
                kept[index] = not data.startswith(syntax.comment or (), records.starts[index])
        if kept.all():
            return _Rows(data, records.starts, records.ends)
        return _Rows(records.keep(data, kept), records.starts[kept], records.ends[kept])

    def _texts(self, rows: _Rows, layout: Layout, columns: Sequence[str]) -> pl.DataFrame:
        parse = partial(
            self._polars, layout=layout, types=dict.fromkeys(layout.names, pl.String), columns=columns
        )
        try:
            texts = parse(rows.data)
        except pl.exceptions.PolarsError:
            ends = np.cumsum(rows.ends - rows.starts).tolist()
            index, complaint = first_failure(rows.data, ends, parse)
            try:
                check_utf8(rows.data, ends[index - 1] if index else 0, ends[index])
            except RecordError as error:
                complaint = error.cause
            raise RecordError(int(rows.starts[index]), complaint) from None
        if not layout.syntax.is_spaced:
            return texts
        nulls = [""] if self.empty_string_is_null else []
        return pl.DataFrame(
            {
                column.name: unnamed(column)
                .str.strip_chars_start(" ")
                .replace([*nulls, *self._nulls_in(column.name, layout)], None)
                for column in texts
            }
        )

    def _polars(
        self, data: bytes, layout: Layout, types: Mapping[str, Any], columns: Sequence[str]
    ) -> pl.DataFrame:
        syntax, nulls = layout.syntax, self.null_values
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
            null_values={n: text for n, text in self.nulls_by_column(types).items() if n in types}
            if isinstance(nulls, Mapping)
            else nulls or None,
            empty_string_is_null=self.empty_string_is_null,
            decimal_comma=layout.notation.decimal_comma,
            encoding="utf8-lossy" if self.decoder.is_lossy else "utf8",
            truncate_ragged_lines=self.ragged,
        )
        if len(columns) < len(types):
            rows = rows.select(cs.by_name(columns))
        if layout.quotes_nulls and self.empty_string_is_null:
            rows = rows.with_columns(cs.string().replace("", None))
        return rows.collect(engine="in-memory")


@lru_cache(maxsize=256)
def _parsed_marks(texts: Names, dtype: Any, notation: Notation) -> pl.Series:
    return values.parse(pl.Series(texts, dtype=pl.String), dtype, notation)[0].drop_nulls()


def _ends_in_record(data: bytes, layout: Layout) -> bool:
    """Not in a comment, in spaces, or in the Ctrl-Z of old programs."""
    last = data[:-1].rpartition(layout.syntax.eol)[2]
    return bool(last.strip(b" \t\r\x1a")) and not last.startswith(layout.syntax.comment or ())


def _ends_a_line(text: Text, file: File) -> bool | None:
    """None for a file whose end cannot be looked at by itself."""
    return text.read_at(file.size - 1, 1) == text.eol if text.is_plain else None


def _check_dates(texts: pl.Series, rows: _Rows) -> None:
    if doubt := advice.on_dates(texts):
        raise RecordError(int(rows.starts[doubt[0]]), doubt[1])


def _is_whole(frame: pl.DataFrame, data: bytes, layout: Layout) -> bool:
    """Whether each record of a chunk that Polars parsed in full is sure to be a row."""
    last = unnamed(frame.to_series(-1))
    if last.has_nulls():
        return False
    # The searches below cost 6% of a scan, and a column of numbers nearly always makes them needless.
    numbers = [at for at, column in enumerate(frame) if column.dtype.is_numeric() and not column.has_nulls()]
    if not numbers and last.dtype == pl.String and last.is_in([" ", "  "]).any():
        return False
    for line in layout.header_lines:
        words = {at for at, cell in enumerate(cells(line, layout.syntax)) if values.is_word(cell)}
        pattern = "(?i)" + pl.escape_regex(line[:SEARCHED_BYTES].decode(errors="ignore"))
        if words.isdisjoint(numbers) and may_contain(data, pattern):
            return False
    return True


def _named(names: Names) -> Names:
    """Without the unnamed ones at the end."""
    while names and is_unnamed(names[-1]):
        names = names[:-1]
    return names


def _padding(layout: Layout, schema: Collection[str]) -> list[str]:
    """The columns that are only separators at the end of each line."""
    return [name for name in layout.names[len(_named(layout.names)) :] if name not in schema]
