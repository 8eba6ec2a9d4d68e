"""The `key=value` folders of a partitioned write."""

from collections.abc import Iterator, Mapping, Sequence

import polars as pl

from drumline.data.files.hive import as_text, folder_name
from drumline.data.formats.numbers import is_text
from drumline.data.operators.context import Context, Frames
from drumline.errors import PlanError

MAX_NAME_BYTES = 255


def check_keys(keys: Sequence[str], schema: pl.Schema) -> None:
    for key in keys:
        if key not in schema:
            raise PlanError(
                f"write_parquet: partition_by names {key!r}, which is not among {schema.names()}."
            )
        if not key or (key[0], key[-1]) == ("^", "$"):
            raise PlanError(f"write_parquet: {key!r} cannot be the name of a partition's key. Rename it.")
        if schema[key].is_nested() or schema[key] in (pl.Binary, pl.Duration):
            raise PlanError(
                f"write_parquet: {key!r} is a {schema[key]}, which cannot name a folder. Cast it."
            )


def by_folder(frame: pl.DataFrame, keys: Sequence[str]) -> Iterator[tuple[str, pl.DataFrame]]:
    """Each key's rows, with a relative path that ends in a slash. They keep the keys' columns."""
    if not keys:
        yield "", frame
        return
    check_keys(keys, frame.schema)
    names = pl.selectors.by_name(keys)
    parts = frame.partition_by(names)
    texts = pl.DataFrame([as_text(key) for key in pl.concat(part.head(1) for part in parts).select(names)])
    for values, part in zip(texts.iter_rows(named=True), parts, strict=True):
        yield "".join(f"{_folder_name(key, values[key])}/" for key in keys), part


def folder_for_no_rows(schema: pl.Schema, keys: Sequence[str], named: Mapping[str, Sequence[str]]) -> str:
    """A key that has no `named` folder is its type's zero, since pandas fails on a null."""
    zeros = {key: [_folder_name(key, as_text(_zero_of(schema[key])).item())] for key in keys}
    return "".join(f"{named.get(key, zeros[key])[0]}/" for key in keys)


def _zero_of(dtype: pl.DataType) -> pl.Series:
    if isinstance(dtype, pl.Enum):
        return pl.Series([dtype.categories.first()])
    return pl.Series([0]).cast(pl.String if is_text(dtype) else dtype, strict=False)


def _folder_name(key: str, value: str | None) -> str:
    name = folder_name(key, value)
    if len(name.encode()) > MAX_NAME_BYTES:
        raise PlanError(
            f"write_parquet: the folder name {name[:40]}... is longer than {MAX_NAME_BYTES} bytes. "
            f"Partition by a shorter form of {key!r}."
        )
    return name


def count_keys(keys: tuple[str, ...], context: Context, frames: Frames) -> None:
    """A sink that stores nothing. Its part's rows are the most keys that one frame had."""
    most = 0
    for frame in frames:
        check_keys(keys, frame.schema)
        most = max(most, frame.select(pl.selectors.by_name(keys)).n_unique())
    context.note(most)
