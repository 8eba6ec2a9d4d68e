"""The lazy, immutable table that programs build plans with."""

import math
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from datetime import timedelta
from functools import partial
from itertools import accumulate, pairwise
from typing import TYPE_CHECKING, Any, Concatenate, Literal, ParamSpec, TypeVar, get_args

import numpy as np
import polars as pl
from polars._typing import (
    ClosedInterval,
    ColumnNameOrSelector,
    FillNullStrategy,
    IntoExpr,
    Label,
    PolarsDataType,
    QuantileMethod,
    SchemaDict,
)

from drumline.data import actions as engine
from drumline.data import advice, summary, time_groups
from drumline.data.files.named_partitions import NamedPartitions, Partitions
from drumline.data.kept import calls as kept_calls
from drumline.data.logical import nested_splits, regrouping, subsets, unseeded, windows
from drumline.data.logical import plan as nodes
from drumline.data.logical.expressions import parse_expressions, plan_errors
from drumline.data.logical.fills import FillNumbers, columns_to_fill
from drumline.data.logical.keys import (
    Keys,
    asof_keys,
    resolve_keys,
    without_added_places,
    without_computed,
    without_shadowed,
)
from drumline.data.logical.plan import JoinKind, Keep, Plan
from drumline.data.logical.subsets import Validation
from drumline.data.logical.weights import with_true_type
from drumline.data.logical.window_nodes import AsofStrategy, JoinAsof
from drumline.data.operators.codec import map_leaves
from drumline.data.operators.steps import Constructor
from drumline.data.planner import key_splits
from drumline.data.time_groups import TimeGroups
from drumline.errors import PlanError
from drumline.protocol.kept_messages import Exists
from drumline.runtime.arguments import memory_bytes

Expressions = IntoExpr | Iterable[IntoExpr]
Columns = ColumnNameOrSelector | Iterable[ColumnNameOrSelector]
ConcatKind = Literal["vertical", "vertical_relaxed", "diagonal", "diagonal_relaxed"]
P = ParamSpec("P")
T = TypeVar("T")

MAX_BLOCKS = 1_000_000  # The program keeps a record of each.


class Dataset:
    """Rows spread over a cluster. Methods mean what they mean on a Polars `LazyFrame`.

    Nothing is read until a result is asked for. A mistake that the plan alone shows raises `PlanError`
    from the call that makes it.
    """

    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self._schema = plan.schema

    def __repr__(self) -> str:
        columns = ", ".join(f"{name}: {dtype}" for name, dtype in (self._schema or {}).items())
        return f"Dataset({columns or 'columns known once map_batches has run'})"

    def __iter__(self) -> Iterator[Any]:
        raise TypeError("A Dataset is not iterable. Use iter_batches() or collect().")

    if not TYPE_CHECKING:  # Type checkers would take it to mean that every method exists.
        __getattr__ = advice.missing_from_dataset

    # By row

    def filter(self, *predicates: Expressions, **constraints: Any) -> "Dataset":
        """Keeps the rows for which every predicate is true, and each named column has the given value."""
        parts = [*parse_expressions(*predicates), *(pl.col(name) == v for name, v in constraints.items())]
        if not parts:
            raise PlanError("filter: needs at least one predicate.")
        return Dataset(windows.filter(self.plan, parts[0] if len(parts) == 1 else pl.all_horizontal(parts)))

    def select(self, *exprs: Expressions, **named_exprs: IntoExpr) -> "Dataset":
        """Keeps only these columns and expressions. Aggregates alone give one row."""
        return Dataset(windows.select(self.plan, parse_expressions(*exprs, **named_exprs)))

    def with_columns(self, *exprs: Expressions, **named_exprs: IntoExpr) -> "Dataset":
        """Adds or replaces columns. Expressions may hold windows and aggregates."""
        return Dataset(windows.with_columns(self.plan, parse_expressions(*exprs, **named_exprs)))

    def drop(self, *columns: Columns, strict: bool = True) -> "Dataset":
        """Removes columns."""
        return self._reshape("drop", *map(_frozen, columns), strict=strict)

    def rename(self, mapping: Mapping[str, str] | Callable[[str], str], *, strict: bool = True) -> "Dataset":
        """Renames columns."""
        return self._reshape("rename", mapping if callable(mapping) else dict(mapping), strict=strict)

    def drop_nulls(self, subset: Columns | None = None) -> "Dataset":
        """Removes the rows that have a null in any column, or in any of `subset`."""
        return self._reshape("drop_nulls", _frozen(subset))

    def fill_null(
        self,
        value: Any = None,
        strategy: FillNullStrategy | None = None,
        limit: int | None = None,
        *,
        matches_supertype: bool = True,
    ) -> "Dataset":
        """Fills nulls with `value`, in the columns of its kind, or by a `strategy` over the whole dataset."""
        try:
            filled = columns_to_fill(value, matches_supertype).fill_null(value, strategy, limit)
        except ValueError as error:
            raise PlanError(f"fill_null: {error}.") from None
        if matches_supertype and isinstance(value, int | float):
            former = columns_to_fill(value, True, pl.selectors.numeric()).fill_null(value)
            return Dataset(FillNumbers((self.plan,), (filled,), (former,)))
        return self.with_columns(filled)

    def explode(
        self,
        columns: Columns,
        *more_columns: ColumnNameOrSelector,
        empty_as_null: bool = False,
        keep_nulls: bool = True,
    ) -> "Dataset":
        """Gives each element of the list columns a row of its own."""
        return self._reshape(
            "explode", _frozen(columns), *more_columns, empty_as_null=empty_as_null, keep_nulls=keep_nulls
        )

    def unnest(
        self,
        columns: Columns | None = None,
        *more_columns: ColumnNameOrSelector,
        separator: str | None = None,
    ) -> "Dataset":
        """Gives each field of the struct columns a column of its own."""
        return self._reshape("unnest", _frozen(columns), *more_columns, separator=separator)

    def cast(self, dtypes: Mapping[Any, Any] | PolarsDataType, *, strict: bool = True) -> "Dataset":
        """Changes the types of columns."""
        return self._reshape("cast", dict(dtypes) if isinstance(dtypes, Mapping) else dtypes, strict=strict)

    def with_row_index(self, name: str = "index", offset: int = 0) -> "Dataset":
        """Numbers the rows of the whole dataset, in a new first column."""
        check_count("with_row_index", "offset", offset, least=0)
        return Dataset(nodes.WithRowIndex((self.plan,), name, offset))

    def pipe(self, function: Callable[Concatenate["Dataset", P], T], *args: P.args, **kwargs: P.kwargs) -> T:
        """Returns `function(self, *args, **kwargs)`."""
        return function(self, *args, **kwargs)

    def _reshape(self, method: str, *arguments: Any, **options: Any) -> "Dataset":
        return Dataset(nodes.Reshape((self.plan,), method, arguments, options))

    # By block

    def map_batches(
        self,
        fn: Callable[..., Any],
        *,
        schema: SchemaDict | None = None,
        fn_constructor_args: Sequence[Any] = (),
        fn_constructor_kwargs: Mapping[str, Any] | None = None,
        memory: int | str | None = None,
    ) -> "Dataset":
        """Calls `fn` on each block. It takes a `pl.DataFrame`, and returns one or yields several.

        A class is built once for each executor, with the constructor arguments, and its instance is called.
        `fn` must give the same rows in the same order each time, since a lost block is made again. With
        `schema`, the steps that follow are checked at once, and not only when `fn` has run.
        With `memory`, such as "4GB", each executor that runs `fn` takes enough slots to have that much.
        """
        if not callable(fn):
            raise PlanError(f"map_batches: needs a function or a class, not {type(fn).__name__}.")
        if not isinstance(fn_constructor_args, tuple | list):
            raise PlanError("map_batches: fn_constructor_args must be a tuple or a list, as in (weights,).")
        if fn_constructor_args or fn_constructor_kwargs:
            if not isinstance(fn, type):
                raise PlanError(
                    "map_batches: only a class takes constructor arguments. Use functools.partial."
                )
            fn = Constructor(fn, *fn_constructor_args, **(fn_constructor_kwargs or {}))
        declared = None if schema is None else pl.Schema(schema)
        node = partial(nodes.MapBatches, fn=fn, declared=declared, memory=memory_bytes(memory))
        return Dataset(regrouping.map_batches(self.plan, node))

    # Across blocks

    def repartition(self, n: int | None = None, by: Expressions = None) -> "Dataset":
        """Deals the rows into `n` blocks. With `by`, the next `map_batches` sees a key's rows at once."""
        if n is not None:
            check_count("repartition", "n", n, least=1, most=MAX_BLOCKS if by is None else 2**32)
        if by is None:
            return Dataset(nodes.Repartition((self.plan,), n, ()))
        keys = resolve_keys("repartition", self.plan, by)
        return Dataset(without_computed(nodes.Repartition((keys.plan,), n, keys.columns), keys))

    def limit(self, n: int = 5) -> "Dataset":
        """The first `n` rows, as a dataset. It reads little more of a file than it needs."""
        check_count("limit", "n", n, least=0)
        return Dataset(subsets.Limit((self.plan,), int(n)))

    def sample(
        self,
        n: int | None = None,
        *,
        fraction: float | None = None,
        with_replacement: bool = False,
        shuffle: bool | None = None,
        seed: int | None = None,
    ) -> "Dataset":
        """Exactly `n` rows, or that `fraction` of them, in their order unless `shuffle`.

        No seed means 0, and is allowed only for the program's first sample of a dataset.
        """
        if with_replacement:
            raise PlanError(
                "sample: with_replacement is not supported. Use with_row_index(), and join it to "
                "dl.range(n).select(index=pl.col('id').hash(seed) % rows)."
            )
        check_count("sample", "seed", seed or 0, least=0)
        if fraction is None:
            check_count("sample", "n", n := 1 if n is None else n, least=0)
        elif n is not None or not 0 <= fraction <= 1:
            raise PlanError("sample: pass either n, or a fraction from 0 to 1.")
        if seed is None:
            unseeded.refuse_unless_first(self.plan)
        rank = "__drumline_rank" if shuffle else None
        chosen = Dataset(subsets.Sample((self.plan,), n, fraction, int(seed or 0), rank))
        return chosen.sort(rank).drop(rank) if rank else chosen

    def group_by(self, *by: Expressions, maintain_order: bool = False, **named_by: IntoExpr) -> "GroupBy":
        """Groups the rows by columns or row-wise expressions. Each group keeps its rows' order."""
        _refuse_maintain_order("group_by", maintain_order)
        return GroupBy(resolve_keys("group_by", self.plan, *parse_expressions(*by, **named_by)))

    def group_by_dynamic(
        self,
        index_column: IntoExpr,
        *,
        every: str | timedelta,
        period: str | timedelta | None = None,
        offset: str | timedelta | None = None,
        include_boundaries: bool = False,
        closed: ClosedInterval = "left",
        label: Label = "left",
        group_by: Expressions = None,
        start_by: Literal["window", "datapoint"] = "window",
    ) -> TimeGroups:
        """Groups the rows by windows of time that begin at even steps, and may overlap. They need no sort.

        The windows come in the order of their keys, and then of their times.
        """
        _check_choice("group_by_dynamic", "closed", closed, ClosedInterval)
        _check_choice("group_by_dynamic", "label", label, Label)
        _check_choice("group_by_dynamic", "start_by", start_by, Literal["window", "datapoint"])
        options: dict[str, Any] = {"closed": closed, "label": label, "include_boundaries": include_boundaries}
        aggregate = partial(
            time_groups.dynamic,
            lengths=(every, period, offset),
            starts_at_first=start_by != "window",
            **options,
        )
        return TimeGroups.of("group_by_dynamic", self, index_column, group_by, aggregate)

    def rolling(
        self,
        index_column: IntoExpr,
        *,
        period: str | timedelta,
        offset: str | timedelta | None = None,
        closed: ClosedInterval = "right",
        group_by: Expressions = None,
    ) -> TimeGroups:
        """Gives each row the window of time that begins `offset` after it, and keeps the rows' order."""
        aggregate = partial(time_groups.rolling, period=period, offset=offset, closed=closed)
        return TimeGroups.of("rolling", self, index_column, group_by, aggregate)

    def join(
        self,
        other: "Dataset",
        on: Expressions = None,
        how: JoinKind = "inner",
        *,
        left_on: Expressions = None,
        right_on: Expressions = None,
        suffix: str = "_right",
        validate: Validation = "m:m",
        nulls_equal: bool = False,
        coalesce: bool | None = None,
        maintain_order: Literal["none"] | None = None,
    ) -> "Dataset":
        """Joins on equal keys. As in Polars, null keys match nothing unless `nulls_equal`.

        With `validate`, a repeated key on a side that is marked "1" raises `PlanError` when the plan runs.
        """
        check_dataset("join", other)
        _refuse_maintain_order("join", maintain_order not in (None, "none"))
        if str(how) == "cross":
            raise PlanError("join: for all pairs, give both sides with_columns(one=1), and join on 'one'.")
        _check_choice("join", "how", how, JoinKind)
        _check_choice("join", "validate", validate, Validation)
        if (on is None) == (left_on is None) or (left_on is None) != (right_on is None):
            raise PlanError("join: pass either on=, or both left_on= and right_on=.")
        on = _frozen(on)
        left = resolve_keys("join", self.plan, left_on if on is None else on, prefix="__left_key")
        right = resolve_keys("join", other.plan, right_on if on is None else on, prefix="__right_key")
        if len(left.columns) != len(right.columns):
            raise PlanError(
                f"join: {len(left.columns)} keys on the left, and {len(right.columns)} on the right."
            )
        if left.computed or right.computed:
            coalesce = False  # Polars merges the key columns only if all keys are plain columns.
        sides = (
            subsets.validated(left.plan, left.columns, "left", validate, nulls_equal),
            subsets.validated(right.plan, right.columns, "right", validate, nulls_equal),
        )
        joined = nodes.Join(sides, left.columns, right.columns, how, suffix, nulls_equal, coalesce)
        return Dataset(without_computed(joined, *([left] if how in ("semi", "anti") else [left, right])))

    def join_asof(
        self,
        other: "Dataset",
        *,
        left_on: str | pl.Expr | None = None,
        right_on: str | pl.Expr | None = None,
        on: str | pl.Expr | None = None,
        by_left: str | Sequence[str] | None = None,
        by_right: str | Sequence[str] | None = None,
        by: str | Sequence[str] | None = None,
        strategy: AsofStrategy = "backward",
        suffix: str = "_right",
        tolerance: str | float | timedelta | None = None,
        coalesce: bool = True,
        allow_exact_matches: bool = True,
        check_sortedness: bool = True,
    ) -> "Dataset":
        """Gives each row the row of `other` with the same `by` and the nearest `on`, and keeps their order.

        Neither side need be sorted, whatever `check_sortedness` says.
        """
        check_dataset("join_asof", other)
        _check_choice("join_asof", "strategy", strategy, AsofStrategy)
        if (on is None) == (left_on is None) or (left_on is None) != (right_on is None):
            raise PlanError("join_asof: pass either on=, or both left_on= and right_on=.")
        if (by_left is None) != (by_right is None) or (by is not None and by_left is not None):
            raise PlanError("join_asof: pass either by=, or both by_left= and by_right=.")
        left, right = (
            asof_keys(side_on if on is None else on, side_by if by is None else by)
            for side_on, side_by in ((left_on, by_left), (right_on, by_right))
        )
        options = strategy, tolerance, suffix, coalesce, allow_exact_matches
        return Dataset(
            JoinAsof((self.plan, other.plan), left[-1], right[-1], left[:-1], right[:-1], *options)
        )

    def unique(
        self, subset: Expressions = None, *, keep: Keep = "any", maintain_order: bool = False
    ) -> "Dataset":
        """Keeps one row for each value of `subset` (default: all columns), the same one on every run."""
        _refuse_maintain_order("unique", maintain_order)
        _check_choice("unique", "keep", keep, Keep)
        if subset is None:
            return Dataset(nodes.Unique((self.plan,), None, keep))
        keys = resolve_keys("unique", self.plan, subset)
        return Dataset(without_computed(nodes.Unique((keys.plan,), keys.columns, keep), keys))

    def sort(
        self,
        by: Expressions,
        *more_by: IntoExpr,
        descending: bool | Sequence[bool] = False,
        nulls_last: bool | Sequence[bool] = False,
        maintain_order: bool = True,
    ) -> "Dataset":
        """Sorts the whole dataset. Equal rows always keep their order, whatever `maintain_order` says."""
        keys = resolve_keys("sort", self.plan, *parse_expressions(by), *more_by)

        def for_each_key(option: str, value: bool | Sequence[bool]) -> tuple[bool, ...]:
            values = (value,) * len(keys.columns) if isinstance(value, bool) else tuple(value)
            if len(values) != len(keys.columns):
                raise PlanError(f"sort: {option} has {len(values)} values for {len(keys.columns)} keys.")
            return values

        directions = for_each_key("descending", descending), for_each_key("nulls_last", nulls_last)
        return Dataset(without_computed(nodes.Sort((keys.plan,), keys.columns, *directions), keys))

    def split(self, fractions: Sequence[float], *, by: Expressions, name: str) -> list["Dataset"]:
        """Puts each key in exactly one part, with these chances. `by=pl.all()` takes whole rows for keys.

        A key's part depends only on its values and the split's `name`, in every dataset and every release.
        To split a part again, pass another name.
        """
        bounds = _bounds("split", fractions)
        if not isinstance(name, str):
            raise PlanError(f'split: name must be a text, such as "held out", not {name!r}.')
        if by is None or isinstance(by, set | frozenset):
            raise PlanError("split: by must be a column, or a list of columns, since their order counts.")
        keys = resolve_keys("split", self.plan, expressions := parse_expressions(by))
        columns = tuple(dict.fromkeys(keys.columns))
        if len(columns) < len(keys.columns):
            raise PlanError(f"split: by names a column twice. Name each once, as in by={list(columns)}.")
        stated = tuple(map(str, expressions)) if keys.computed else columns
        parts = [subsets.Split((keys.plan,), columns, low, high, name, stated) for low, high in bounds]
        parts[0].refuse_if_repeated()
        return [Dataset(without_computed(part, keys)) for part in parts]

    def random_split(
        self, fractions: Sequence[float], seed: int = 0, *, by: Expressions = None
    ) -> list["Dataset"]:
        """The split of releases up to 0.5.0, for the models that were trained on its sides. See `split`.

        Raises `PlanError` where those sides depend on the release, as they do without `by`.
        """
        bounds = _bounds("random_split", fractions)
        check_count("random_split", "seed", seed, least=0)
        if by is None:
            raise PlanError(
                "random_split: without by=, a row's side goes by its place, so a file that arrives later "
                f"moves rows from training to the held-out side. {key_splits.ADVICE}"
            )
        keys = resolve_keys("random_split", self.plan, by)
        columns = tuple(dict.fromkeys(keys.columns))
        sides = [subsets.KeySplit((keys.plan,), columns, low, high, int(seed)) for low, high in bounds]
        nested_splits.refuse_if_read_back(sides[0])
        return [Dataset(without_computed(side, keys)) for side in sides]

    # Results

    @property
    def schema(self) -> pl.Schema:
        """The columns and their types. After a `map_batches` without `schema=`, this has to run it."""
        if self._schema is None:
            self._schema = engine.schema(self.plan)
        return pl.Schema(self._schema)

    @property
    def columns(self) -> list[str]:
        """The names in `schema`."""
        return self.schema.names()

    def collect_schema(self) -> pl.Schema:
        """The same as `schema`."""
        return self.schema

    def collect(self) -> pl.DataFrame:
        """Runs the plan, and brings all rows into this process."""
        return engine.collect(self.plan)

    def count(self) -> int:
        """The number of rows."""
        return engine.count(self.plan)

    def head(self, n: int = 5) -> pl.DataFrame:
        """The first `n` rows."""
        check_count("head", "n", n, least=0)
        return engine.head(self.plan, n)

    def describe(
        self,
        percentiles: Sequence[float] | float | None = (0.25, 0.5, 0.75),
        *,
        interpolation: QuantileMethod = "nearest",
    ) -> pl.DataFrame:
        """Each column's count, nulls, mean, standard deviation, extremes and exact percentiles."""
        return summary.describe(self.plan, self.schema, percentiles, interpolation)

    def iter_batches(self) -> Iterator[pl.DataFrame]:
        """The rows in order, block by block, made at the pace at which they are taken."""
        return engine.iter_batches(self.plan)

    def materialize(self) -> "Dataset":
        """Runs the plan now, and keeps its rows in the cluster for the datasets built on the result."""
        return Dataset(engine.materialize(self.plan))

    def keep(self, name: str, *, days: float, exists: Exists = "error") -> "Dataset":
        """Leaves the rows on two machines' disks for `days`, where any job finds them with `dl.kept(name)`.

        If the name is taken, `exists="reuse"` runs nothing and gives those rows, and "replace" swaps them.
        """
        rows: Dataset = kept_calls.keep(self.plan, name, days, exists, Dataset)
        return rows

    def write_parquet(
        self,
        folder: str | os.PathLike[str],
        *,
        partition_by: str | Sequence[str] | None = None,
        partitions: Partitions | None = None,
        overwrite: bool = False,
        storage_options: Mapping[str, Any] | None = None,
    ) -> None:
        """Writes each row once. Refuses a folder that has files, unless `overwrite` or `partitions` is given.

        With `partition_by`, the files go in folders named `key=value`. Their footers keep the keys' types.
        `partitions={"day": [1, 2]}` adds or replaces just those, in one commit, and refuses any other row.
        """
        if not isinstance(overwrite, bool | np.bool_):
            raise PlanError(
                f"write_parquet: overwrite must be True or False, not {overwrite!r}. "
                "To replace only some partitions, name them with partitions={key: [...]}."
            )
        keys, named = _names(partition_by), None
        if partitions is not None:
            named = NamedPartitions.listed("write_parquet", partitions, self.plan.schema)
            keys, overwrite = keys or tuple(named.names), True
            named.check_keys(keys)
        engine.write_parquet(
            self.plan, os.fspath(folder), bool(overwrite), storage_options or {}, keys, named
        )

    def write_delta(
        self,
        path: str | os.PathLike[str],
        *,
        mode: Literal["error", "append", "overwrite", "merge"] = "error",
        on: str | Sequence[str] | None = None,
        partition_by: str | Sequence[str] | None = None,
        partitions: Partitions | None = None,
        storage_options: Mapping[str, Any] | None = None,
    ) -> None:
        """Writes to a Delta Lake table in one commit, and creates it if there is none.

        "error" refuses a table that has rows. "overwrite" replaces them all, or those in `partitions`.
        With "merge", each row replaces those that have its key `on`, or is added.
        """
        from drumline.data.lake.delta_writes import Target, write  # It would delay every start.

        keys = None if partition_by is None else _names(partition_by)
        write(self.plan, Target(os.fspath(path), storage_options or {}, mode, _names(on), keys, partitions))

    def explain(self) -> str:
        """The stages that would run, after optimisation. After a run, also each stage's rows and time."""
        return engine.explain(self.plan)


class GroupBy:
    """The result of `Dataset.group_by`."""

    def __init__(self, keys: Keys) -> None:
        self._keys = keys

    if not TYPE_CHECKING:
        __getattr__ = advice.missing_from_groups

    def agg(self, *aggs: Expressions, **named_aggs: IntoExpr) -> Dataset:
        """One row for each group: its keys, then any Polars aggregates of its rows."""
        keys, aggregates = self._keys, parse_expressions(*aggs, **named_aggs)
        aggregates = tuple(without_added_places(each, len(keys.computed)) for each in aggregates)
        aggregates = tuple(with_true_type("group_by", each, keys.plan.schema) for each in aggregates)
        plan: Plan = nodes.Aggregate((without_shadowed(keys, aggregates),), keys.columns, aggregates)
        return Dataset(nodes.Reshape((plan,), "rename", (keys.computed,), {}) if keys.computed else plan)

    def len(self, name: str | None = None) -> Dataset:
        """The number of rows in each group."""
        return self.agg(pl.len().alias(name or "len"))

    def sum(self) -> Dataset:
        """Each other column's sum."""
        return self.agg(pl.all().sum())

    def mean(self) -> Dataset:
        """Each other column's mean."""
        return self.agg(pl.all().mean())

    def min(self) -> Dataset:
        """Each other column's least value."""
        return self.agg(pl.all().min())

    def max(self) -> Dataset:
        """Each other column's greatest value."""
        return self.agg(pl.all().max())


def concat(items: Iterable[Dataset], *, how: ConcatKind = "vertical") -> Dataset:
    """The rows of each dataset in turn. "diagonal" fills missing columns, and "_relaxed" widens types."""
    datasets = list(items)
    _check_choice("concat", "how", how, ConcatKind)
    if not datasets:
        raise PlanError("concat: needs at least one dataset.")
    for dataset in datasets:
        check_dataset("concat", dataset)
    if how != "vertical":
        schemas = [dataset.schema for dataset in datasets]
        with plan_errors("concat"):
            empties = [pl.LazyFrame(schema=schema) for schema in schemas]
            common = pl.concat(empties, how=how).collect().schema
        datasets = [
            dataset.select(
                (_widened(name, schema[name], dtype) if name in schema else pl.lit(None).cast(dtype)).alias(
                    name
                )
                for name, dtype in common.items()
            )
            for dataset, schema in zip(datasets, schemas, strict=True)
        ]
        datasets = [
            Dataset(replace(each.plan, trusts_first_frames=True))
            if isinstance(each.plan, nodes.Select) and each.plan.schema is None
            else each
            for each in datasets
        ]
    return Dataset(nodes.Concat(tuple(dataset.plan for dataset in datasets)))


def _bounds(operator: str, fractions: Sequence[float]) -> list[tuple[float, float]]:
    if not all(fraction >= 0 for fraction in fractions) or not math.isclose(sum(fractions), 1):
        raise PlanError(f"{operator}: the fractions {fractions} must be at least 0 and add up to 1.")
    sums = list(accumulate(fractions, initial=0.0))
    return list(pairwise(part / sums[-1] for part in sums))


def _widened(name: str, old: pl.DataType, new: pl.DataType) -> pl.Expr:
    """Only a lenient cast adds the fields that a struct lacks."""
    shape, new_shape = (map_leaves(each, lambda _: pl.Null) for each in (old, new))
    return pl.col(name).cast(new, strict=shape == new_shape or "Struct" not in repr(old))


def _names(names: str | Sequence[str] | None) -> tuple[str, ...]:
    return (names,) if isinstance(names, str) else tuple(dict.fromkeys(names or ()))


def _frozen(columns: Any) -> Any:
    """A copy that the caller cannot change or use up."""
    is_collection = isinstance(columns, Iterable) and not isinstance(columns, str | pl.Expr | pl.Series)
    return (sorted(columns) if isinstance(columns, set) else list(columns)) if is_collection else columns


def check_dataset(operator: str, value: object) -> None:
    if not isinstance(value, Dataset):
        raise PlanError(f"{operator}: needs a Dataset, not {type(value).__name__}. See dl.from_polars.")


def _check_choice(operator: str, option: str, value: str, choices: Any) -> None:
    if value not in get_args(choices):
        raise PlanError(f"{operator}: {option}={value!r} is not one of {', '.join(get_args(choices))}.")


def check_count(operator: str, option: str, value: Any, *, least: int, most: int | None = None) -> None:
    if not hasattr(value, "__index__") or value < least:
        raise PlanError(f"{operator}: {option} must be a whole number of at least {least}, not {value!r}.")
    if most is not None and value > most:
        raise PlanError(f"{operator}: {option} can be at most {most:,}, not {value:,}.")


def _refuse_maintain_order(operator: str, asked: bool) -> None:
    if asked:
        raise PlanError(
            f"{operator}: maintain_order is not supported. The order is the same on every run; "
            "for the input's order, use with_row_index() before and sort() after."
        )
