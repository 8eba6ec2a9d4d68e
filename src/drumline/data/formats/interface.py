"""What a source of files asks of the readers of CSV, NDJSON and Parquet."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Protocol

import polars as pl
import polars.selectors as cs

from drumline.data.files.hive import (
    folder_of,
    partition_of,
    partition_values,
)
from drumline.data.files.listing import Portion
from drumline.data.formats.drift import ColumnRules
from drumline.data.logical.expressions import spelled_out
from drumline.data.sources.source import PLAIN_SCAN, ScanOptions, Tally
from drumline.places.storage import File, Storage


def constant(value: pl.Series) -> pl.Expr:
    """Polars takes two series of one null for the same, whatever their types."""
    return (pl.lit(None, value.dtype) if value.has_nulls() else pl.lit(value).first()).alias(value.name)


@dataclass(frozen=True)
class ReadRequest:
    """What a format is to make of some portions."""

    storage: Storage
    schema: Mapping[str, Any]  # Of all columns that are in the files.
    needed: Sequence[str]  # At least one of those.
    constants: Sequence[pl.Expr]  # The columns that come from the path.
    predicate: pl.Expr | None
    columns: Sequence[str]
    tally: Tally
    guessed: Collection[str] = ()  # The columns whose types the user did not choose.
    options: ScanOptions = PLAIN_SCAN
    folder_keys: Collection[str] = ()  # The columns that some files hold, and that folders name too.
    reads_folders: bool = False  # Then even a folder above the input overrules a footer's note of its key.
    has_function: bool = False  # In the predicate.
    conflicts: Mapping[str, str] = field(default_factory=dict)  # How the sampled files differ in types.
    window_keys: Collection[str] = ()  # Of the `folder_keys`, those by which folders are left out unopened.

    @property
    def used(self) -> Sequence[str] | None:
        """The columns that each file must have, if it need not have all."""
        return self.needed if self.options.skips_unused else None

    def keys_in_folder(self, file: File, held: Collection[str] = ()) -> dict[str, str | None]:
        """What the file's folder says of those columns, apart from the ones that the file holds."""
        named = partition_of(folder_of(file.path)) if self.folder_keys else {}
        return {key: text for key, text in named.items() if key in self.folder_keys and key not in held}

    def with_keys(self, rows: pl.LazyFrame, folder: str, keys: Sequence[str]) -> pl.LazyFrame:
        """Fills the nulls of these columns with the folder's values."""
        wanted = {key: self.schema[key] for key in keys if key in self.needed}
        values = partition_values(folder, wanted)
        return rows.with_columns(cs.by_name(each.name).fill_null(constant(each)) for each in values)

    @cached_property
    def _has_texts_and_enums(self) -> bool:
        """Polars would test a text's bounds in an Enum's order, and skip rows that pass."""
        if self.predicate is None or '{"Enum":' not in self.predicate.meta.serialize(format="json"):
            return False
        return any(self.schema.get(name) == pl.String for name in self.predicate.meta.root_names())

    def finish(self, rows: pl.LazyFrame) -> pl.LazyFrame:
        """From the needed columns to the result."""
        rows = rows.with_columns(self.constants) if self.constants else rows
        rows = spelled_out(rows) if self.has_function or self._has_texts_and_enums else rows
        rows = rows if self.predicate is None else rows.filter(self.predicate)
        rows = rows if self.options.key_test is None else rows.filter(self.options.key_test)
        return rows.select(cs.by_name(self.columns))


class Format(Protocol):
    """A frozen dataclass of a reader's options."""

    @property
    def operator(self) -> str: ...

    @property
    def is_columnar(self) -> bool: ...

    @property
    def rules(self) -> ColumnRules: ...

    @property
    def unknown_type(self) -> Any:
        """For a column of which the samples show only nulls."""

    def suited_to(self, storage: Storage, files: Sequence[File], declared: Collection[str]) -> "Format":
        """With what these few files show of the whole dataset."""

    def sample(self, storage: Storage, file: File, declared: Mapping[str, Any] | None) -> dict[str, Any]:
        """The file's columns, with Null where their type does not show. An empty file has none."""

    def keys_of(self, storage: Storage, files: Sequence[File]) -> tuple[set[str], set[str]]:
        """The keys that these files only note, and the folded names of the columns that they hold."""

    def read(self, portions: Sequence[Portion], request: ReadRequest) -> Iterator[pl.DataFrame]: ...
