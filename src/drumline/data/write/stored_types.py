"""The types in a table's file, for a call that names partitions of that table."""

import io
from contextlib import suppress

import polars as pl
import pyarrow as pa

from drumline.data.files.ranges import RangeReader
from drumline.data.formats.parquet.footer import Footer
from drumline.data.write.destination import Destination, Entry
from drumline.errors import InputError
from drumline.places.storage import File


def column_types(files: Destination, entry: Entry) -> dict[str, pl.DataType]:
    """None for a file that is damaged or has gone, since the call may be what replaces it."""
    with suppress(FileNotFoundError, InputError, pa.ArrowException), _opened(files, entry) as stream:
        columns = Footer(File(entry.path, entry.size, 0), stream).columns.with_keys
        return {name: dtype for name, dtype in columns.items() if dtype != pl.Null}
    return {}


def _opened(files: Destination, entry: Entry) -> io.BufferedReader:
    if not (s3 := files.s3):
        return open(entry.path, "rb")
    return io.BufferedReader(RangeReader(lambda span: s3.read(entry.path, span)[0], entry.size))
