"""The rules by which files whose columns differ become one table."""

from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Any, Literal

import polars as pl

from drumline.errors import InputError, PlanError

MissingColumns = Literal["insert", "raise"]
ExtraColumns = Literal["ignore", "raise"]
_TIME_UNITS = ["ms", "us", "ns"]


@dataclass(frozen=True)
class OnlyNulls:
    """In a sample, a column that has a stored type but no values. It yields to other files' types."""

    dtype: Any


@dataclass(frozen=True)
class FarTimes:
    """In a sample, a column with times that nanoseconds cannot hold. All files are read in microseconds."""

    dtype: Any


@dataclass(frozen=True)
class ColumnRules:
    """Columns are matched by name, so their order never matters."""

    missing: MissingColumns
    extra: ExtraColumns
    is_by_name: bool = True  # Otherwise names go by place, so a change to one column may shift the others.

    def __post_init__(self) -> None:
        if self.missing not in ("insert", "raise") or self.extra not in ("ignore", "raise"):
            raise PlanError(
                "missing_columns must be 'insert' or 'raise', and extra_columns 'ignore' or 'raise'."
            )

    def complaint(
        self, found: Collection[str], expected: Collection[str], used: Collection[str] | None = None
    ) -> str | None:
        """A file may lack columns that are not `used`.

        A further one always counts, since the program may have made its choice from the dataset's `columns`.
        """
        found, expected = dict.fromkeys(found), dict.fromkeys(expected)  # A table may have 20,000 columns.
        missing = [name for name in expected if name not in found]
        extra = [name for name in found if name not in expected]
        if self.is_by_name and used is not None and len(missing) < len(expected):
            missing = missing if {*used}.intersection(missing) else []
        if missing and extra and (self.missing == "raise" or len(missing) == len(expected)):
            return (
                f"it has the columns {_few(extra)} in place of {_few(missing)}. Read it apart, or pass "
                "missing_columns='insert' and extra_columns='ignore'."
            )
        if missing and self.missing == "raise":
            return (
                f"it lacks the columns {_few(missing)}. To fill them with nulls, "
                "pass missing_columns='insert'."
            )
        if extra and self.extra == "raise":
            return (
                f"it has the further columns {_few(extra)}. Name all columns in schema=, with "
                "missing_columns='insert', or leave these out with extra_columns='ignore'."
            )
        return None

    def merge(self, samples: Mapping[str, Mapping[str, Any]], conflicts: dict[str, str]) -> dict[str, Any]:
        """One schema for the sampled files. A file that lacks a column is refused once that is used."""
        columns: dict[str, dict[str, Any]] = {}
        for path, sample in samples.items():
            names = spelled_as(sample, columns)
            grows = not columns or (self.missing == "insert" and self.extra == "raise")
            fits = grows or (self.is_by_name and not columns.keys().isdisjoint(names))
            if not fits and (complaint := self.complaint(names, columns)):
                raise InputError(f"{path}: compared with {next(iter(samples))}, {complaint}")
            grows |= self.extra == "raise"
            for name, dtype in zip(names, sample.values(), strict=True):
                if grows or name in columns:
                    columns.setdefault(name, {})[path] = dtype
        return {name: self.common_type(name, by_path, conflicts) for name, by_path in columns.items()}

    def common_type(self, name: str, by_path: Mapping[str, Any], conflicts: dict[str, str]) -> Any:
        """If there is none, the latest type. `conflicts` then gets the error for a query that uses it."""
        merged, origin = pl.Null(), ""
        for path, sampled in by_path.items():
            if isinstance(sampled, OnlyNulls):
                continue
            dtype = sampled.dtype if isinstance(sampled, FarTimes) else sampled
            if (wider := widen(merged, dtype)) is None:
                wider, conflicts[name] = (
                    dtype,
                    (
                        f"{path}: the column {name!r} is {dtype}, but it is {merged} in {origin}. "
                        "Choose its type with schema_overrides=, or read the files apart and use dl.concat."
                    ),
                )
            if wider != merged:
                merged, origin = wider, path
        for empty in by_path.values():
            # pandas stores any empty column as Float64, so that type says nothing about other files.
            if isinstance(empty, OnlyNulls) and (empty.dtype != pl.Float64 or not merged.is_integer()):
                merged = widen(merged, empty.dtype) or merged
        is_far = any(isinstance(sampled, FarTimes) for sampled in by_path.values())
        return in_microseconds(merged) if is_far else merged


def spelled_as(found: Collection[str], expected: Collection[str]) -> tuple[str, ...]:
    """The `found` names, each respelled if it differs from one expected name only in case or outer spaces."""
    expected = dict.fromkeys(expected)
    if all(name in expected for name in found):
        return tuple(found)
    ours = Counter(folded(name) for name in found if name not in expected)
    unmatched = [name for name in expected if name not in found]
    theirs = Counter(map(folded, unmatched))
    spellings = {key: name for name in unmatched if ours[key := folded(name)] == theirs[key] == 1}
    return tuple(name if name in expected else spellings.get(folded(name), name) for name in found)


def folded(name: str) -> str:
    return name.strip().casefold()


def widen(one: Any, other: Any) -> Any:
    """The type that holds the values of both, or None."""
    if one == other or other == pl.Null:
        return one
    if one == pl.Null:
        return other
    if isinstance(one, pl.List) and isinstance(other, pl.List):
        inner = widen(one.inner, other.inner)
        return None if inner is None else pl.List(inner)
    if isinstance(one, pl.Struct) and isinstance(other, pl.Struct):
        ours, theirs = one.to_schema(), other.to_schema()
        fields = {
            name: widen(ours.get(name, pl.Null), theirs.get(name, pl.Null)) for name in {**ours, **theirs}
        }
        return None if any(dtype is None for dtype in fields.values()) else pl.Struct(fields)
    if isinstance(one, pl.Datetime) and isinstance(other, pl.Datetime) and one.time_zone == other.time_zone:
        return max(one, other, key=lambda dtype: _TIME_UNITS.index(dtype.time_unit))
    if isinstance(one, pl.Duration) and isinstance(other, pl.Duration):
        return max(one, other, key=lambda dtype: _TIME_UNITS.index(dtype.time_unit))
    if all(dtype.base_type() in (pl.String, pl.Categorical, pl.Enum) for dtype in (one, other)):
        return pl.String()
    if one.is_numeric() and other.is_numeric() and one.is_decimal() == other.is_decimal():
        both = [pl.DataFrame(schema={"value": dtype}) for dtype in (one, other)]
        return pl.concat(both, how="vertical_relaxed").dtypes[0]
    return None


def says_nothing(sampled: Any) -> bool:
    """Whether it is what writers store for want of values: Float64 in pandas, and Int32 in DuckDB."""
    if isinstance(sampled, OnlyNulls):
        return sampled.dtype in (pl.Float64, pl.Int32) or says_nothing(sampled.dtype)
    if isinstance(sampled, pl.Struct):
        return any(says_nothing(field.dtype) for field in sampled.fields)
    return says_nothing(sampled.inner) if isinstance(sampled, pl.List) else bool(sampled == pl.Null)


def in_microseconds(dtype: Any) -> Any:
    """The type with microseconds in place of nanoseconds, at any depth."""
    if isinstance(dtype, pl.Datetime) and dtype.time_unit == "ns":
        return pl.Datetime("us", dtype.time_zone)
    if isinstance(dtype, pl.List):
        return pl.List(in_microseconds(dtype.inner))
    if isinstance(dtype, pl.Array):
        return pl.Array(in_microseconds(dtype.inner), dtype.size)
    if isinstance(dtype, pl.Map):
        return pl.Map(in_microseconds(dtype.key), in_microseconds(dtype.value))
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: in_microseconds(field.dtype) for field in dtype.fields})
    return dtype


def convert(column: pl.Series, dtype: Any, is_stated: bool, is_disputed: bool) -> pl.Series | None:
    """The same values in the dataset's type, or None if any would change.

    Values cross into another kind of type, as from Decimal to Float64, only if the user stated that type.
    They also cross into a text, unless the sampled files have disputed that type.
    """
    if column.null_count() == len(column):
        return pl.repeat(None, len(column), dtype=dtype, eager=True).alias(column.name)
    if widen(column.dtype, dtype) is None and (dtype != pl.String or is_disputed) and not is_stated:
        return None
    try:
        converted = _cast(column, dtype)
        is_exact = dtype == pl.String or _cast(converted, column.dtype).equals(column)
    except pl.exceptions.PolarsError:
        return None
    return converted if is_exact else None


def without_further_fields(column: pl.Series, dtype: Any) -> pl.Series:
    """Its structs keep only the fields that `dtype` has."""

    def shared(own: Any, other: Any) -> Any:
        if isinstance(own, pl.List) and isinstance(other, pl.List):
            return pl.List(shared(own.inner, other.inner))
        if not (isinstance(own, pl.Struct) and isinstance(other, pl.Struct)):
            return own
        theirs = other.to_schema()
        kept = {f.name: shared(f.dtype, theirs[f.name]) for f in own.fields if f.name in theirs}
        return pl.Struct(kept) if kept else own

    return column if (kept := shared(column.dtype, dtype)) == column.dtype else _cast(column, kept)


def _cast(column: pl.Series, dtype: Any) -> pl.Series:
    return (
        column.to_frame()
        .select(_by_field_name(pl.first(), column.dtype, dtype).alias(column.name))
        .to_series()
    )


def _by_field_name(value: pl.Expr, old: Any, new: Any) -> pl.Expr:
    """A cast that matches the fields of structs by name."""
    if isinstance(old, pl.List) and isinstance(new, pl.List):
        return value.list.eval(_by_field_name(pl.element(), old.inner, new.inner))
    if not (isinstance(old, pl.Struct) and isinstance(new, pl.Struct)):
        return value.cast(new)
    had = old.to_schema()
    fields = {
        name: _by_field_name(value.struct.field(name), had[name], dtype)
        if name in had
        else pl.lit(None, dtype)
        for name, dtype in new.to_schema().items()
    }
    return pl.when(value.is_not_null()).then(pl.struct(field.alias(name) for name, field in fields.items()))


def _few(names: list[str]) -> str:
    shown = ", ".join(repr(name[:60]) for name in names[:8])
    return shown if len(names) <= 8 else f"{shown} and {len(names) - 8} more"
