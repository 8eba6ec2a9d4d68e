"""The types that earlier releases guessed, which their fingerprints hold even for unused columns.

In 0.1.0 and 0.2.0 Polars guessed them, from each sampled file's first rows.
That the rows are the same is checked apart.
"""

import copy
import io
from contextlib import closing, suppress
from itertools import islice
from typing import Any

import polars as pl

from drumline.data.io.drift import in_microseconds, widen
from drumline.data.io.files import FileSource
from drumline.data.io.hive import partition_of
from drumline.data.io.listing import Portion
from drumline.data.io.ndjson import NdjsonFormat
from drumline.data.io.source import Split, Tally
from drumline.data.io.storage import File
from drumline.data.io.text import SAMPLE_BYTES, Lines
from drumline.data.io.times import is_dated
from drumline.errors import InputError

_ROWS = 100


def with_old_types(source: FileSource) -> FileSource:
    """The source itself if they are the same, or else one that is only for fingerprints."""
    old, stated = copy.copy(source), source.stated_options
    chosen = {*(stated.get("hive_schema") or ()), *(stated.get("schema") or ())}
    chosen |= {*overrides} if isinstance(overrides := stated.get("schema_overrides"), dict) else set()
    folders = {file.path.rpartition("/")[0] for file in source.listed_files()}
    names = {
        key: [partition_of(folder).get(key) for folder in folders] for key in source.hive.keys() - chosen
    }
    old.hive = source.hive | _guess(
        pl.DataFrame(names, dict.fromkeys(names, pl.String)), try_parse_dates=True
    )
    types: dict[str, Any] = {}
    if source.guessed and not source.is_columnar and stated.get("infer_schema", True):
        for file in source.sampled_files:
            with suppress(InputError, pl.exceptions.PolarsError):
                for name, dtype in _types_in(source, file).items():
                    types[name] = widen(types.get(name, pl.Null), dtype) or pl.String()
    guessed = {name: types[name] for name in source.guessed if types.get(name, pl.Null) != pl.Null}
    old.schema = pl.Schema({**source.sampled_schema, **guessed, **old.hive})
    return source if (old.schema, old.hive) == (source.schema, source.hive) else old


def with_times_of_0_4(source: FileSource) -> FileSource:
    """As above, for 0.3.0 and 0.4.0. They guessed microseconds for nanoseconds, and dates for `27-01-05`."""
    if not (source.hive or source.stated_options.get("try_parse_dates")):
        return source
    changed = {}
    for name, dtype in with_old_types(source).schema.items():
        if is_dated(dtype) and (now := source.schema[name]) != dtype:
            changed[name] = dtype if now == pl.String else in_microseconds(now)
    old = copy.copy(source)
    old.sampled_schema = pl.Schema(source.sampled_schema | changed)
    return source if old.sampled_schema == source.sampled_schema else old


def _types_in(source: FileSource, file: File) -> dict[str, Any]:
    option = source.stated_options.get
    rows = option("infer_schema_length", _ROWS)
    if rows == 0:
        return {}
    if isinstance(source.format, NdjsonFormat):
        with source.format.decoder.open(source.storage, file) as text:
            lines = islice(iter(lambda: text.record(Lines()), b""), rows or SAMPLE_BYTES)
            return dict(
                pl.scan_ndjson(io.BytesIO(b"".join(lines)), infer_schema_length=None).collect_schema()
            )
    as_texts = source.retyped(dict.fromkeys(source.guessed, pl.String()))
    split = Split(file.size, [Portion(file, 0, file.size)])
    with closing(as_texts.read([split], source.guessed, None, Tally())) as frames:
        texts = next(frames)
    options = {name: bool(option(name)) for name in ("decimal_comma", "try_parse_dates")}
    # A column that was empty in those rows was looked for further on.
    return _guess(texts.head(SAMPLE_BYTES // 16), **options) | _guess(texts[:rows], **options)


def _guess(texts: pl.DataFrame, **options: Any) -> dict[str, Any]:
    """Of the columns that have a value."""
    if not (names := [column.name for column in texts if (column != "").any()]):
        return {}
    rows = b"-\n" + texts[names].write_csv(separator=";").encode()
    scan = pl.scan_csv(
        rows, skip_lines=1, separator=";", infer_schema_length=None, null_values=[""], **options
    )
    return dict(zip(names, scan.collect_schema().dtypes(), strict=True))
