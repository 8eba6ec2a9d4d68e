"""The partitions that a call names, by `partitions=` or by the end of its folder's path."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from itertools import compress, takewhile
from typing import Any, Self

import polars as pl

from drumline.data.files.hive import (
    as_text,
    folder_name,
    key_values,
    partition_of,
    partition_values,
    respelled,
    typed_texts,
    unclear_date,
)
from drumline.data.formats.numbers import is_text
from drumline.errors import InputError, PlanError
from drumline.places.leftovers import is_leftover, is_partition

Partitions = Mapping[str, Iterable[Any]]
Types = Mapping[str, pl.DataType]

_KINDS = pl.Float64(), pl.Datetime("ns"), pl.Datetime("ns", "UTC"), pl.Time(), pl.Boolean()  # Have spellings.


@dataclass(frozen=True)
class NamedPartitions:
    """Those whose keys each have one of that key's values. Values are compared in their column's type."""

    names: Mapping[str, tuple[str, ...]]  # By key, such as `day=1`. With a type, as a write would spell them.
    types: Mapping[str, pl.DataType]

    @classmethod
    def listed(
        cls, operator: str, partitions: object, schema: Mapping[str, pl.DataType] | None = None
    ) -> Self:
        if not isinstance(partitions, Mapping) or not partitions:
            raise PlanError(f"{operator}: partitions must be like {{'day': [1, 2]}}, not {partitions!r}.")
        names, types = {}, {}
        for key, values in partitions.items():
            column = _column_of(operator, key, values)
            types[key] = (schema or {}).get(key, column.dtype)
            column = _as_times(operator, column, types[key])
            own = {(name := folder_name(key, text)): name for text in as_text(column)}
            spelled = own if types[key] == column.dtype else {e: _spelled(e, key, types[key]) for e in own}
            if unfit := [name for name in own if not spelled[name]]:
                raise PlanError(f"{operator}: {unfit[0]} is no partition of a {types[key]} column.")
            names[key] = tuple(dict.fromkeys(spelled.values()))
        if len(several := [key for key in names if len(names[key]) > 1]) > 1:
            raise PlanError(
                f"{operator}: partitions has several values for both {several[0]!r} and {several[1]!r}, "
                f"which may mean pairs or all combinations. Make one call for each {several[0]!r}."
            )
        return cls(names, types)

    @classmethod
    def at_end_of(cls, path: str) -> Self:
        return cls({key: (name,) for name in last_partitions(path) for key in partition_of(name)}, {})

    def check_keys(self, keys: Sequence[str], operator: str = "write_parquet") -> None:
        """Of a write. With an outer key left out, tonight's rows would replace that day of every month."""
        if others := self.names.keys() - keys:
            raise PlanError(f"{operator}: partitions names {min(others)!r}, and partition_by does not.")
        if empty := [key for key in self.names if not self.names[key]]:
            raise PlanError(f"{operator}: partitions has no values for {empty[0]!r}.")
        if outer := [key for key in keys[: len(self.names)] if key not in self.names]:
            raise PlanError(
                f"{operator}: partitions does not name {outer[0]!r}, so it would replace rows in each of "
                f"that key's folders. Name its values too, as in {example_of(keys)}."
            )

    def among(self, folders: Iterable[str]) -> set[str]:
        """Those of these folders, relative to the table, that lie in a named partition."""
        found = set(folders)
        for key, dtype in self.types.items():
            if not (wanted := self._wanted(key, dtype)):
                return set()
            own = _names_by_folder(found, key)
            others = _candidates(set(own.values()) - wanted, key, dtype, wanted)
            wanted |= {name for name in others if _spelled(name, key, dtype) in wanted}
            found = {folder for folder, name in own.items() if name in wanted}
        return found

    def check_types(self, stored: Types, folders: Collection[str], types_in: Callable[[str], Types]) -> None:
        """Refuses a call that may leave a folder which a reader takes for a named partition, or the reverse.

        `stored` is from one file. `types_in` gives those that a folder's own writer meant.
        """
        for key, dtype in self.types.items():
            own, old = self._only(key, dtype).among(folders), stored.get(key, dtype)
            if not _are_alike(old, dtype):
                theirs = self._only(key, old)
                if len(theirs.names[key]) < len(self.names[key]) or theirs.among(folders) != own:
                    raise _other_type(key, f"is {old} in the table", dtype)
            names = _names_by_folder(folders, key)
            if not is_text(dtype):
                finished = sorted(name for name in set(names.values()) if not is_leftover(name))
                parses = key_values(finished, key, pl.Int128() if dtype.is_integer() else dtype)[1]
                is_unclear = dtype.is_temporal() and unclear_date(finished, key)
                for name in finished if is_unclear else compress(finished, ~parses):
                    raise _other_type(key, f"has the folder {name}", dtype)
            # Any name is a text, so that shows nothing.
            alike = {e for kind in _KINDS if is_text(dtype) for e in self._only(key, kind).among(names)} - own
            for name, folder in {names[each]: each for each in sorted(alike)}.items():
                if self._only(key, old := types_in(folder).get(key, dtype)).among([name]):
                    raise _other_type(key, f"is {old} in {name}", dtype)

    def _only(self, key: str, dtype: pl.DataType) -> "NamedPartitions":
        return NamedPartitions({key: tuple(self._wanted(key, dtype))}, {key: dtype})

    def check_rows(self, rows: pl.DataFrame, folder: str) -> None:
        for key in (key for key in self.names if key in rows.columns):
            wanted = self._wanted(key, rows.schema[key])
            for text in as_text(rows[key].unique(maintain_order=True)):
                if (name := folder_name(key, text)) in wanted:
                    continue
                advice = "Nothing was written. Filter such rows out, or"
                if self.types:
                    raise PlanError(
                        f"write_parquet: a row belongs in {name}, which partitions= does not name. "
                        f"{advice} name that partition too, and bring all its rows."
                    )
                raise PlanError(
                    f"write_parquet: a row belongs in {name}, and not in {folder}. "
                    f"{advice} write to the table's own folder with {example_of(self.names)}."
                )

    def _wanted(self, key: str, dtype: pl.DataType) -> set[str]:
        """The names as a write of that type would spell them."""
        if dtype == self.types.get(key):
            return {respelled(name) if "%" in name else name for name in self.names[key]}
        return {_spelled(name, key, dtype) for name in self.names[key]} - {""}


def example_of(keys: Iterable[str]) -> str:
    """It has all the keys, since the first alone names far more than one night's partition."""
    return f"partitions={{{', '.join(f'{key!r}: [...]' for key in keys)}}}"


def last_partitions(path: str) -> list[str]:
    """The `key=value` names with which the path ends."""
    above, _, name = path.rpartition("/")
    return [*last_partitions(above), name] if above and is_partition(name) else []


def _names_by_folder(folders: Iterable[str], key: str) -> dict[str, str]:
    """The part of each that names the key, unless that lies in a folder which readers leave out."""

    def is_read(name: str) -> bool:
        return is_partition(name) or not is_leftover(name)

    return {
        f: name for f in folders for name in takewhile(is_read, f.split("/")) if key in partition_of(name)
    }


def _other_type(key: str, theirs: str, dtype: pl.DataType) -> PlanError:
    return PlanError(
        f"the types of the keys differ: {key!r} {theirs}, and is {dtype} here. Nothing was changed. Give the "
        "rows and partitions= the table's type, or write the whole table anew."
    )


def _are_alike(one: pl.DataType, other: pl.DataType) -> bool:
    """Whether folders' names mean the same in both."""
    return one == other or (one.is_integer() and other.is_integer()) or (is_text(one) and is_text(other))


def _candidates(names: set[str], key: str, dtype: pl.DataType, wanted: set[str]) -> Iterable[str]:
    """Without those that plainly have other values. Parsing each alone takes seconds for years of days."""
    texts = {name: text for name in names for text in partition_of(name).values()}
    with suppress(pl.exceptions.PolarsError, ValueError):
        values = typed_texts(set(texts.values()), dtype)
        return [name for name, text in texts.items() if not text or folder_name(key, values[text]) in wanted]
    return names


def _column_of(operator: str, key: object, values: object) -> pl.Series:
    if isinstance(key, str) and isinstance(values, Iterable) and not isinstance(values, str | bytes):
        with suppress(TypeError, ValueError, OverflowError, pl.exceptions.PolarsError):
            column = pl.Series(key, values if isinstance(values, pl.Series) else list(values))
            texts = as_text(column)
            return texts if column.dtype == pl.Null else column
    raise PlanError(f"{operator}: partitions needs a list of values of one type for {key!r}, not {values!r}.")


def _as_times(operator: str, column: pl.Series, dtype: pl.DataType) -> pl.Series:
    """Of values that have no time zone. pandas gives its dates as midnights."""
    if not column.dtype.is_temporal() or _zone_of(column.dtype):
        return column
    if (zone := _zone_of(dtype)) not in (None, "UTC"):
        raise PlanError(f"{operator}: the values for {column.name!r} need a time zone, since it has {zone}.")
    is_dated = dtype == pl.Date and column.dtype == pl.Datetime
    return column.dt.date() if is_dated and column.equals(column.dt.truncate("1d")) else column


def _zone_of(dtype: pl.DataType) -> str | None:
    return dtype.time_zone if isinstance(dtype, pl.Datetime) else None


@lru_cache(maxsize=1 << 16)  # Each frame of a function's rows is compared with all the named values.
def _spelled(name: str, key: str, dtype: pl.DataType) -> str:
    """The name that a write of that type gives the same partition. Empty if it has no such value."""
    with suppress(InputError):
        [value] = partition_values(name, {key: dtype})
        return folder_name(key, as_text(value).item())
    return ""
