"""The partitions that a call names, by `partitions=` or by the end of its folder's path."""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, Self

import polars as pl

from drumline.data.io.hive import as_text, folder_name, partition_of, partition_values, typed_texts
from drumline.data.io.leftovers import is_partition
from drumline.errors import InputError, PlanError

Partitions = Mapping[str, Iterable[Any]]


@dataclass(frozen=True)
class NamedPartitions:
    """Those whose keys each have one of that key's values. Values are compared in their column's type."""

    names: Mapping[str, tuple[str, ...]]  # By key, such as `day=1`.
    types: Mapping[str, pl.DataType]

    @classmethod
    def listed(cls, operator: str, partitions: object, schema: pl.Schema | None = None) -> Self:
        if not isinstance(partitions, Mapping) or not partitions:
            raise PlanError(f"{operator}: partitions must be like {{'day': [1, 2]}}, not {partitions!r}.")
        names, types = {}, {}
        for key, values in partitions.items():
            column = _column_of(operator, key, values)
            names[key] = tuple(dict.fromkeys(folder_name(key, text) for text in as_text(column)))
            types[key] = (schema or {}).get(key, column.dtype)
            if unfit := [name for name in names[key] if _value_in(name, key, types[key]) is None]:
                raise PlanError(f"{operator}: {unfit[0]} is no partition of a {types[key]} column.")
        return cls(names, types)

    @classmethod
    def at_end_of(cls, path: str) -> Self:
        return cls({key: (name,) for name in last_partitions(path) for key in partition_of(name)}, {})

    def among(self, folders: Iterable[str]) -> set[str]:
        """Those of these folders, relative to the table, that lie in a named partition."""
        found = set(folders)
        for key, dtype in self.types.items():
            wanted = self._values(key, dtype)
            own = {f: name for f in found for name in f.split("/") if key in partition_of(name)}
            values = {
                name: _value_in(name, key, dtype) for name in _candidates(set(own.values()), dtype, wanted)
            }
            fitting = {name for name, value in values.items() if value and wanted.issuperset(value)}
            found = {folder for folder, name in own.items() if name in fitting}
        return found

    def check_rows(self, rows: pl.DataFrame, folder: str) -> None:
        for key in (key for key in self.names if key in rows.columns):
            wanted = self._values(key, rows.schema[key])
            for text in as_text(rows[key].unique(maintain_order=True)):
                name = folder_name(key, text)
                if not wanted.issuperset(_value_in(name, key, rows.schema[key]) or [name]):
                    advice = "Filter such rows out, or"
                    if self.types:
                        raise PlanError(
                            f"write_parquet: a row belongs in {name}, which partitions= does not name. "
                            f"Nothing was written. {advice} name that partition too, and bring all its rows."
                        )
                    raise PlanError(
                        f"write_parquet: a row belongs in {name}, and not in {folder}. Nothing was written. "
                        f"{advice} write to the table's own folder with partitions={{{key!r}: [...]}}."
                    )

    def _values(self, key: str, dtype: pl.DataType) -> set[object]:
        return {value for name in self.names[key] for value in _value_in(name, key, dtype) or ()}


def last_partitions(path: str) -> list[str]:
    """The `key=value` names with which the path ends."""
    above, _, name = path.rpartition("/")
    return [*last_partitions(above), name] if above and is_partition(name) else []


def _candidates(names: set[str], dtype: pl.DataType, wanted: set[object]) -> Iterable[str]:
    """Without those that plainly have other values. Parsing each alone takes seconds for years of days."""
    texts = {name: text for name in names for text in partition_of(name).values()}
    with suppress(pl.exceptions.PolarsError, ValueError):
        values = typed_texts(set(texts.values()), dtype)
        return [name for name, text in texts.items() if not text or values[text] in wanted]
    return names


def _column_of(operator: str, key: object, values: object) -> pl.Series:
    if isinstance(key, str) and isinstance(values, Iterable) and not isinstance(values, str | bytes):
        with suppress(TypeError, ValueError, OverflowError, pl.exceptions.PolarsError):
            column = pl.Series(key, values if isinstance(values, pl.Series) else list(values))
            if len(as_text(column)):
                return column
    raise PlanError(f"{operator}: partitions needs a list of values of one type for {key!r}, not {values!r}.")


@lru_cache(maxsize=1 << 16)  # Each frame of a write is compared with all the named values.
def _value_in(name: str, key: str, dtype: pl.DataType) -> tuple[object] | None:
    """In a tuple, and in a form that is equal for equal values. None if the name has none of that type."""
    with suppress(InputError):
        [value] = partition_values(name, {key: dtype})
        return (as_text(value).item(),)
    return None
