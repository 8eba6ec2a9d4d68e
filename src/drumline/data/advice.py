"""What to write in place of the Polars methods that a `Dataset` lacks."""

from typing import Any

import polars as pl
from polars.dataframe.group_by import GroupBy
from polars.lazyframe.group_by import LazyGroupBy

from drumline.errors import PlanError

_BY_KEY = (
    "repartition(by=key).map_batches(fn), and in fn call {name}() on each part of "
    "frame.sort(time).partition_by(key)"
)
_COLLECTED = "collect() or head(n) for a Polars frame, which has {name}"

# Each key lists methods, and `{name}` stands for the one that was asked for.
_FOR_DATASETS = {
    "sum mean min max median std var product null_count": "select(pl.all().{name}())",
    "quantile": "select(pl.all().quantile(q))",
    "sum_horizontal mean_horizontal min_horizontal max_horizontal": "select(pl.{name}(pl.all()))",
    "fill_nan": "with_columns(pl.selectors.float().fill_nan(value))",
    "drop_nans": "filter(pl.all_horizontal(pl.selectors.float().is_not_nan().fill_null(True)))",
    "shift": "with_columns(pl.all().shift(n))",
    "fold": "map_batches(lambda frame: frame.fold(function).to_frame())",
    "corr": "select(pl.corr(a, b))",
    "hash_rows": "select(pl.struct(pl.all()).hash())",
    "to_struct": "select(pl.struct(pl.all()))",
    "remove": "filter(predicate.not_().fill_null(True))",
    "first": "limit(1)",
    "clear": "limit(0)",
    "slice": "with_row_index().filter(pl.col('index').is_between(first, last))",
    "gather": "with_row_index().filter(pl.col('index').is_in(numbers)), which gives each once and in order",
    "gather_every": "with_row_index().filter(pl.col('index') % n == 0)",
    "reverse": "with_row_index().sort('index', descending=True)",
    "tail last": "with_row_index().sort('index', descending=True).limit(n).sort('index')",
    "top_k": "sort(by, descending=True, nulls_last=True).limit(k)",
    "bottom_k": "sort(by, nulls_last=True).limit(k)",
    "height shape": "count() for the rows, and len(columns) for the columns",
    "width": "len(columns)",
    "dtypes": "schema.dtypes()",
    "get_column_index": "columns.index(name)",
    "is_empty": "head(1).is_empty()",
    "n_unique": "unique().count()",
    "is_duplicated is_unique": "with_columns(pl.len().over(keys)), and compare that with 1",
    "get_column to_series": "select(name).collect().to_series()",
    "select_seq match_to_schema": "select(...)",
    "with_columns_seq insert_column replace_column map_columns": "with_columns(...)",
    "drop_in_place": "drop(name)",
    "vstack extend": "dl.concat([first, second])",
    "merge_sorted": "dl.concat([first, second]).sort(key)",
    "hstack": "with_row_index() on both, and join(other, on='index').sort('index')",
    "update": "join(other, on=key, how='left'), and with_columns(pl.coalesce(new, old))",
    "join_where": "join() on the equal keys and then filter(), or join_asof()",
    "interpolate upsample": _BY_KEY,
    "pivot": "group_by(index).agg(pl.col(values).filter(pl.col(on) == v).first().alias(v) for v in names)",
    "unpivot map_rows": "map_batches(lambda frame: frame.{name}(...))",
    "to_dummies": (
        "with_columns(pl.col(name).eq_missing(v).cast(pl.UInt8).alias(v) for v in values), or dl.Vocabulary"
    ),
    "partition_by": (
        "write_parquet(folder, partition_by=key), or repartition(by=key).map_batches(fn) with "
        "frame.partition_by(key) in fn"
    ),
    "cache": "materialize()",
    "lazy clone rechunk shrink_to_fit set_sorted": "the dataset as it is, and leave this call out",
    "collect_batches iter_slices iter_rows sink_batches": "iter_batches()",
    "collect_async execute": "collect()",
    "pipe_with_schema": "pipe(lambda rows: function(rows, rows.schema))",
    "sink_parquet": "write_parquet(folder)",
    "show glimpse inspect": "print(dataset.head())",
    "show_graph": "explain()",
    "sql": "the dataset's methods, with pl.sql_expr(text) for their expressions",
    "to_torch to_jax": "dl.train(fn, dataset), whose batches are NumPy arrays, or collect().{name}()",
}
_FOR_GROUPS = {
    "first last median n_unique": "agg(pl.all().{name}())",
    "quantile": "agg(pl.all().quantile(q))",
    "all": "agg(pl.all())",
    "head tail": "agg(pl.all().{name}(n)), and then explode()",
    "having": "agg(...).filter(predicate)",
    "map_groups": "repartition(by=key).map_batches(fn), and call group_by(key).map_groups() in fn",
}


class MissingMethodError(PlanError, AttributeError):
    """Also an `AttributeError`, so that `hasattr` works."""


def missing_from_dataset(dataset: object, name: str) -> Any:
    is_write = name.startswith(("write_", "sink_"))
    otherwise = "write_parquet(folder), or write each frame of iter_batches()" if is_write else _COLLECTED
    return _missing(dataset, name, (pl.LazyFrame, pl.DataFrame), _FOR_DATASETS, otherwise)


def missing_from_groups(groups: object, name: str) -> Any:
    return _missing(groups, name, (LazyGroupBy, GroupBy), _FOR_GROUPS, "agg(...)")


def _missing(owner: object, name: str, peers: tuple[type, ...], table: dict[str, str], otherwise: str) -> Any:
    if name.startswith("_") or hasattr(type(owner), name) or not any(name in dir(peer) for peer in peers):
        return object.__getattribute__(owner, name)
    instead = next((text for names, text in table.items() if name in names.split()), otherwise)
    raise MissingMethodError(f"{name}: a {type(owner).__name__} lacks it. Use {instead.format(name=name)}.")
