"""Tells which Parquet files releases 0.1.0 and 0.2.0 misread, since a run on those cannot be resumed."""

from collections.abc import Sequence

from drumline.data.io import parquet
from drumline.data.io.listing import Piece
from drumline.data.io.parquet_arrow import far_columns
from drumline.data.io.parquet_footer import Footer, arrow_types
from drumline.data.io.parquet_groups import row_groups
from drumline.data.io.storage import File, Storage


def misreading(storage: Storage, file: File, columns: Sequence[str]) -> str | None:
    """How those releases silently misread these columns of the file, if they did.

    It reads the footer, and a sample of INT96 times. A far time outside the sample fails the read itself.
    """
    if not file.size:
        return None
    with parquet.blamed(file), storage.open(file) as stream:
        footer = Footer(file, stream)
        present = [name for name in columns if name in footer.schema]
        is_streamed = file.size > parquet.SMALL_FILE_BYTES and any(
            not storage.is_local or group.decoded_bytes > parquet.GROUP_BYTES
            for group in row_groups(footer, Piece(file, 0, file.size), present)
        )
        if footer.rows != footer.metadata.num_rows and (storage.is_local or not is_streamed):
            return f"{file.path}: rows were lost, because the total in its footer is wrong"
        if far := far_columns(footer, stream, present):
            return (
                f"{file.path}: times outside the years 1677 to 2262 in the column {min(far)!r} were changed"
            )
        # Those releases passed on Arrow's types unchecked.
        streamed = arrow_types(footer.metadata) if is_streamed else footer.schema
    for name in present:
        if streamed[name] != footer.schema[name]:
            return f"{file.path}: the column {name!r} was read as {streamed[name]}, not {footer.schema[name]}"
    return None
