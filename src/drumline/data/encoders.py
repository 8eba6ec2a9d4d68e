"""Feature encoders that are fitted on a dataset, saved with a model, and applied again at scoring."""

import json
import math
from collections.abc import Iterable, Mapping
from functools import lru_cache, partial
from typing import Any, ClassVar, Self, TypeVar

import polars as pl

from drumline.data.code_index import CodeIndex, index_of, indexed_codes
from drumline.data.codes import KIND, note_coded, note_extension
from drumline.data.dataset import Dataset, check_count, check_dataset
from drumline.data.logical.recode import Recode, codes, recoded
from drumline.data.used_vocabularies import note_use
from drumline.data.vocabulary_state import parse, type_of_ids, values_in, with_values
from drumline.errors import PlanError
from drumline.runtime.api import put

Rows = TypeVar("Rows", Dataset, pl.DataFrame, pl.LazyFrame)

STATE_VERSION = 1
MAX_VOCABULARY = 50_000_000  # Values of one column. The program holds them all.
MOST_IN_EXECUTOR = 1_000_000

_COUNT = "__drumline_count"
# The widest range, as a share of the values' size, that is put down to rounding. See journal/warm-starts.md.
_NOISE: dict[pl.DataType, float] = {pl.Float64(): 2.0**-42, pl.Float32(): 2.0**-21}
_LARGEST_REMAINDER = 2.0**-10  # Values that are all smaller may be what rounding has left of a difference.


class _Encoder:
    """Holds what was fitted for each column as JSON, which every export format keeps exactly."""

    _KIND: ClassVar[str]

    def __init__(self, columns: Mapping[str, Any]) -> None:
        self._json = json.dumps({"kind": self._KIND, "version": STATE_VERSION, "columns": columns})

    def __repr__(self) -> str:
        return f"{type(self).__name__}({', '.join(parse(self._json).columns)})"

    @property
    def _columns(self) -> dict[str, Any]:
        columns: dict[str, Any] = json.loads(self._json)["columns"]
        return columns

    def state_dict(self) -> dict[str, str]:
        """What `gang.track` saves."""
        return {"json": self._json}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Replaces what was fitted with what `state_dict` gave."""
        text = str(state.get("json", "{}"))  # A .npz file gives an array of one string.
        saved = parse(text)
        if saved.kind != self._KIND:
            raise ValueError(f"this is not the state of a {type(self).__name__}")
        if saved.version > STATE_VERSION:
            raise ValueError(f"a newer release of Drumline saved this {type(self).__name__}")
        self._json = text

    @classmethod
    def is_state(cls, state: object) -> bool:
        """Whether `state_dict` of this class gave it."""
        text = state.get("json") if isinstance(state, dict) else None
        return isinstance(text, str) and text.startswith(json.dumps({"kind": cls._KIND}).rstrip("}"))

    @classmethod
    def from_state_dict(cls, state: Mapping[str, Any]) -> Self:
        """The encoder that was saved, as in `from_state_dict(dl.load_checkpoint(name).state["scaler"])`."""
        encoder = cls({})
        encoder.load_state_dict(state)
        return encoder


class Scaler(_Encoder):
    """Turns each of its columns into `(x - mean) / std`, with the figures of the data that `fit` saw."""

    _KIND = "scaler"

    @classmethod
    def fit(cls, data: Dataset, columns: str | pl.Expr | Iterable[str]) -> Self:
        """Reads `data` once. Nulls, NaNs and infinities do not count.

        A column that is constant, or differs only by the rounding of its floats, gets a `std` of 1.
        One whose floats are all tiny is refused, since it may be zero but for rounding.
        """
        schema = _chosen("Scaler.fit", data, columns)
        figures = {}
        for name, dtype in schema.items():
            values = _numbers("Scaler.fit", name, dtype).cast(pl.Float64)
            finite = pl.when(values.is_finite()).then(values)
            for figure in ("mean", "std", "min", "max"):
                figures[f"{figure} {name}"] = getattr(finite, figure)()
        found, fitted = data.select(**figures).collect().row(0, named=True), {}
        for name, dtype in schema.items():
            low, high = found[f"min {name}"], found[f"max {name}"]
            if low is None:
                raise PlanError(f"Scaler.fit: {name!r} has no finite value.")
            mean, std = found[f"mean {name}"], found[f"std {name}"]
            if not std or high - low <= _NOISE.get(dtype, 0) * max(abs(low), abs(high)):
                mean, std = low, 1.0
            elif dtype.is_float() and max(-low, high) < _LARGEST_REMAINDER:
                _refuse_remainders(name)
            if not math.isfinite(std):
                raise PlanError(
                    f"Scaler.fit: the values of {name!r} are too large to square. Divide them first."
                )
            fitted[name] = {"mean": mean, "std": std}
        return cls(fitted)

    @property
    def mean(self) -> dict[str, float]:
        """By column."""
        return {name: fitted["mean"] for name, fitted in self._columns.items()}

    @property
    def std(self) -> dict[str, float]:
        """By column."""
        return {name: fitted["std"] for name, fitted in self._columns.items()}

    def transform(self, rows: Rows) -> Rows:
        """Replaces the columns. Float32 stays Float32, other numbers become Float64, and nulls stay."""
        return self._apply("Scaler.transform", rows, is_inverse=False)

    def inverse_transform(self, rows: Rows) -> Rows:
        """Undoes `transform`, as for the predictions of a scaled target."""
        return self._apply("Scaler.inverse_transform", rows, is_inverse=True)

    def _apply(self, operator: str, rows: Rows, is_inverse: bool) -> Rows:
        means, stds, changed = self.mean, self.std, []
        for name, dtype in _types(operator, rows, means).items():
            values = _numbers(operator, name, dtype).cast(pl.Float64)
            values = values * stds[name] + means[name] if is_inverse else (values - means[name]) / stds[name]
            changed.append(values.cast(pl.Float32) if dtype == pl.Float32 else values)
        return rows.with_columns(changed)


def _refuse_remainders(name: str) -> None:
    raise PlanError(
        f"Scaler.fit: {name!r} may be zero but for rounding, and scaling would blow that up. "
        f"If so, round it first, as with pl.col({name!r}).round(2). If its values are real, "
        "multiply them so that the largest is about 1."
    )


class Vocabulary(_Encoder):
    """Turns text or integer ids, also in lists, into Int64 codes from 1, commonest first. Others get 0."""

    _KIND = KIND

    @classmethod
    def fit(
        cls,
        data: Dataset,
        columns: str | pl.Expr | Iterable[str],
        *,
        min_count: int = 1,
        max_size: int | None = None,
        extends: "Vocabulary | None" = None,
    ) -> Self:
        """Keeps each column's `max_size` commonest values that occur `min_count` times. Ties go by value.

        With `extends`, all of that vocabulary's values keep their codes, and new ones follow them.
        """
        if not isinstance(extends, Vocabulary | None):
            raise PlanError(
                f"Vocabulary.fit: extends must be a Vocabulary, not a {type(extends).__name__}. "
                "See Vocabulary.from_state_dict."
            )
        check_count("Vocabulary.fit", "min_count", min_count, least=1)
        if max_size is not None:
            check_count("Vocabulary.fit", "max_size", max_size, least=1, most=MAX_VOCABULARY)
        schema, fitted = _chosen("Vocabulary.fit", data, columns), {}
        earlier = dict.fromkeys(schema, pl.Series()) | (values_in(extends._used()) if extends else {})
        for name, dtype in schema.items():
            _check_kind("Vocabulary.fit", name, dtype, earlier[name])
        data = data.select(_labels("Vocabulary.fit", name, dtype) for name, dtype in schema.items())
        if len(schema) > 1:
            data = data.materialize()
        for name, dtype in schema.items():
            labels = data.select(pl.col(name)).explode(name) if dtype.is_nested() else data
            counts = labels.group_by(name).agg(pl.len().cast(pl.Int64).alias(_COUNT))
            counts = counts.drop_nulls().filter(pl.col(_COUNT) >= min_count)
            commonest = counts.sort(_COUNT, name, descending=[True, False])
            kept, most = earlier[name], max_size or MAX_VOCABULARY + 1
            values = commonest.head(most)[name]
            if len(kept):
                values = _joined(name, kept, values).unique(maintain_order=True)
            fitted[name] = values = values.head(max(most, len(kept)))
            if len(values) > MAX_VOCABULARY:
                raise PlanError(
                    f"Vocabulary.fit: {name!r} has more than {MAX_VOCABULARY:,} values. "
                    "Pass max_size= or min_count=, or hash the column into buckets."
                )
            note_extension(values, len(kept))
        return cls.from_state_dict({"json": with_values(cls({})._json, fitted)})

    def _used(self) -> str:
        note_use(self._json)
        return self._json

    @property
    def values(self) -> dict[str, list[Any]]:
        """By column. The value at position `i` has the code `i + 1`."""
        self._used()
        return self._columns

    @property
    def sizes(self) -> dict[str, int]:
        """By column, the number of codes, with 0. That is the size of an embedding table."""
        return {name: len(values) + 1 for name, values in values_in(self._json).items()}

    def transform(self, rows: Rows) -> Rows:
        """Replaces the columns with their codes."""
        state, table_of = self._used(), _code_table.__wrapped__ if isinstance(rows, Dataset) else _code_table
        for name, dtype in _types("Vocabulary.transform", rows, _names_in(state)).items():
            table, index = table_of(state, name, dtype)
            coder = partial(codes, table=table)
            if index:
                coder = partial(
                    indexed_codes, put(index) if isinstance(rows, Dataset) else index, table["value"].dtype
                )
            if isinstance(rows, Dataset):
                rows = Dataset(Recode((rows.plan,), name, table, coder))
            elif isinstance(rows, pl.LazyFrame):
                rows = recoded(name, coder, rows)
            else:
                rows = recoded(name, coder, rows.lazy()).collect(engine="in-memory")
                note_coded(rows[name], table)
        return rows


# A function calls `transform` for each of its frames, so these two are kept.


@lru_cache(2)
def _names_in(state: str) -> list[str]:
    return list(parse(state).columns)


@lru_cache(16)
def _code_table(state: str, name: str, dtype: pl.DataType) -> tuple[pl.DataFrame, CodeIndex | None]:
    _check_kind("Vocabulary.transform", name, dtype, values := values_in(state)[name])
    if (item := _item_type(dtype)) == pl.Null:
        values = values.clear().cast(pl.String)
    # A narrower integer type cannot hold all that was fitted.
    column = values.cast(item, strict=False) if item.is_integer() else values
    table = column.to_frame().with_row_index("code", 1).drop_nulls()
    return table, index_of(table) if table.height > MOST_IN_EXECUTOR else None


def _joined(name: str, kept: pl.Series, new: pl.Series) -> pl.Series:
    dtype = type_of_ids(kept, new) if kept.dtype.is_integer() else kept.dtype
    both = pl.concat([kept.cast(dtype, strict=False), new.cast(dtype, strict=False)])
    if both.has_nulls():
        raise PlanError(f"Vocabulary.fit: no integer type holds all ids of {name!r}. Cast them to String.")
    return both


def _check_kind(operator: str, name: str, dtype: pl.DataType, values: pl.Series) -> None:
    _labels(operator, name, dtype)
    if (
        len(values)
        and (item := _item_type(dtype)) != pl.Null
        and item.is_integer() != values.dtype.is_integer()
    ):
        raise PlanError(f"{operator}: {name!r} is {dtype}, but was fitted on values like {values[0]!r}.")


def _item_type(dtype: pl.DataType) -> Any:
    return dtype.inner if isinstance(dtype, pl.List | pl.Array) else dtype


def _chosen(operator: str, data: Dataset, columns: str | pl.Expr | Iterable[str]) -> pl.Schema:
    check_dataset(operator, data)
    if isinstance(columns, pl.Expr):
        if not columns.meta.is_column_selection():
            raise PlanError(
                f"{operator}: needs names or a selector. Compute {columns} with with_columns first."
            )
        columns = pl.LazyFrame(schema=data.schema).select(columns).collect_schema().names()
    if not (names := [columns] if isinstance(columns, str) else list(columns)):
        raise PlanError(f"{operator}: needs at least one column.")
    return _types(operator, data, names)


def _types(operator: str, rows: Rows, names: Iterable[str]) -> pl.Schema:
    schema = rows.collect_schema()
    if missing := [name for name in names if name not in schema]:
        raise PlanError(f"{operator}: there is no column {missing[0]!r} among {schema.names()}.")
    if odd := [name for name in names if name == "*" or (name[:1], name[-1:]) == ("^", "$")]:
        raise PlanError(f"{operator}: Polars takes the name {odd[0]!r} for a pattern. Rename it.")
    return pl.Schema({name: schema[name] for name in names})


def _numbers(operator: str, name: str, dtype: pl.DataType) -> pl.Expr:
    if not (dtype.is_numeric() or dtype in (pl.Boolean, pl.Null)):
        raise PlanError(f"{operator}: {name!r} is {dtype}. Cast it to a number first.")
    return pl.col(name)


def _labels(operator: str, name: str, dtype: pl.DataType) -> pl.Expr:
    if (item := _item_type(dtype)).is_integer():
        return pl.col(name)
    if item.base_type() not in (pl.String, pl.Categorical, pl.Enum, pl.Null):
        raise PlanError(
            f"{operator}: {name!r} is {dtype}. Cast it to an integer or String first, or a list of those."
        )
    return pl.col(name).cast(pl.List(pl.String) if dtype.is_nested() else pl.String)
