"""What the engine needs to know of a table, whatever its format."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from importlib import import_module
from typing import Any, NamedTuple, Protocol

import polars as pl

from drumline.data.lake.columns import Column
from drumline.errors import InputError, PlanError
from drumline.places.storage import File


class Entry(NamedTuple):
    """A live file."""

    path: str
    size: int
    partition: Mapping[str, Any]  # The columns that have one value in all its rows.
    deleted: bytes = b""  # A bit for each of its first rows, compressed.
    delete_files: tuple[File, ...] = ()  # They list deleted rows, by `url` and position.
    url: str = ""


@dataclass(frozen=True)
class Snapshot:
    schema: pl.Schema
    columns: tuple[Column, ...]
    entries: list[Entry]
    # Values that no row of each entry is below, and above, in a column. A null says nothing.
    bounds: Callable[[str, Any], tuple[pl.Series, pl.Series] | None]


class Table(Protocol):
    """A state is a text that decides the rows. Up to any colon, it is what the user passes as `option`."""

    operator: str
    option: str
    location: str
    id: str  # Another table that is made at the same location has another.
    state: str  # The one that was asked for, or else the newest.
    storage_options: Mapping[str, Any]

    def load(self, state: str) -> Snapshot: ...


def require(operator: str, library: str, extra: str) -> Any:
    try:
        return import_module(library)
    except ImportError as error:
        raise PlanError(f"{operator}: {error}. Install it with `pip install 'drumline[{extra}]'`.") from None


def unsupported(table: Table, feature: str, advice: str) -> InputError:
    return InputError(f"{table.location}: the table uses {feature}, which {table.operator} lacks. {advice}")
