"""Queries that take a dataset or a Polars frame, which is how the checker gets their answers."""

import hashlib
from datetime import datetime

import numpy as np
import polars as pl
import pyarrow.parquet as pq

import drumline as dl

ROWS, SEEDS = 600_000, 3
row, delay, fare = pl.col("id"), pl.col("delay"), pl.col("fare")


def trips(table, seed):
    """One route has a third of the rows. Routes, times and delays have nulls, and times have ties."""

    def draw(number, below):
        return (row.hash(seed * 10 + number) % below).cast(pl.Int64)

    route = pl.when(draw(0, 3) == 0).then(0).when(draw(1, 50) > 0).then(draw(2, 5000))
    at = datetime(2026, 3, 1) + pl.duration(seconds=draw(3, 400_000))
    return table.with_columns(
        route="R" + route.cast(pl.String),
        airport=draw(4, 3),
        at=at,
        reported=pl.when(draw(8, 100) > 0).then(at),
        delay=pl.when(draw(5, 10) > 0).then(draw(6, 200) - 50),
        fare=draw(7, 100_000) / 100,
    )


def as_of(left, right, **options):
    if isinstance(left, pl.DataFrame):  # As docs/operators.md defines it.
        left, right = (side.sort(options["on"], maintain_order=True) for side in (left, right))
        return left.join_asof(right, check_sortedness=False, **options).sort("id")
    return left.join_asof(right, **options)


def weather(rows):
    return rows.filter(row % 3 == 0).select("airport", "route", "at", "reported", wind=row)


def by_time(expression, key="route", **options):
    return expression.over(key, order_by="at", **options)


def encoded(rows):
    rows = rows.select("route", "delay")
    if not isinstance(rows, pl.DataFrame):
        return dl.Vocabulary.fit(rows, "route").transform(dl.Scaler.fit(rows, "delay").transform(rows))
    routes = (
        rows["route"].drop_nulls().value_counts().sort("count", "route", descending=[True, False])["route"]
    )
    code = pl.col("route").replace_strict(routes, range(1, len(routes) + 1), default=0, return_dtype=pl.Int64)
    return rows.select(code, (delay - delay.mean()) / delay.std())


def sampled(rows):
    """Which rows are taken is not Polars' choice, but they are as many, distinct, and from all over."""
    taken = rows.sample(fraction=0.3, seed=1)
    return taken.select(pl.len(), row.n_unique(), is_even=(row.mean() / ROWS - 0.5).abs() < 0.01)


def split_by_key(rows):
    """The parts make up the whole, and no route is in both."""
    if isinstance(rows, pl.DataFrame):
        whole = rows.with_columns(part=0)
    else:
        parts = rows.random_split([0.7, 0.3], by="route")
        whole = dl.concat([part.with_columns(part=number) for number, part in enumerate(parts)])
    return whole.group_by("route").agg(pl.len(), row.sum(), pl.col("part").n_unique()).sort("route")


def with_pairs(rows, how, **options):
    """The hot route and the null one have a few partners each, and half of the other routes have none."""
    is_rare = pl.col("route").str.contains("[13579]$") & (row % 100 == 0)
    offers = rows.filter(is_rare | (row % 50_021 == 0)).select("route", offer=row)
    joined = rows.select("id", "route", "fare").join(offers, on="route", how=how, **options)
    return joined.sort("id", "offer")


def only_late(rows):
    return rows.select(pl.when(delay > 0).then(pl.col("route", "delay")))


def through_csv(rows, path):
    """Polars saves a row of nulls as a line of separators alone."""
    only_late(rows).collect().write_csv(path)
    return dl.read_csv(path, empty_rows="keep")


def through_partitions(rows, folder):
    rows.write_parquet(folder, partition_by="airport", overwrite=True)
    for path in folder.rglob("*.parquet"):
        pq.ParquetFile(path, page_checksum_verification=True).read()
    written = pl.read_parquet(f"{folder}/**/*.parquet", hive_partitioning=True)
    return written.select(*rows.columns, pl.exclude(rows.columns)).sort("id")  # Any further column shows.


QUERIES = {
    "lags": lambda rows: rows.select(
        "id",
        before=by_time(delay.shift()),
        after=by_time(delay.shift(-3, fill_value=0)),
        change=by_time(delay.diff(), descending=True),
        recent=by_time(delay.shift().rolling_mean(20, min_samples=1)),
    ),
    "running totals": lambda rows: rows.select(
        total=by_time(delay.cum_sum(), "airport"),
        left=by_time(delay.cum_count(reverse=True), "airport"),
        filled=delay.forward_fill().over("route", order_by="reported", nulls_last=True),
        worst=fare.cum_max(),
    ),
    "ranks": lambda rows: rows.select(
        dense=delay.rank("dense").over("route"),
        mean=fare.rank(descending=True).over("airport"),
        visit=by_time(pl.int_range(pl.len())),
    ),
    "last hour": lambda rows: rows.select(
        "id", delay.fill_null(0).rolling_sum_by("at", "1h").over("airport")
    ),
    "scaled": lambda rows: rows.with_columns(
        scaled=(fare - fare.mean()) / fare.std(),
        share=fare / fare.sum().over("route"),
        kinds=delay.n_unique().over("route", "airport"),
    ).filter(delay > delay.median().over("route")),
    "latest trip": lambda rows: rows.filter(pl.col("at") == pl.col("at").max().over("route")),
    "weather before": lambda rows: as_of(
        rows, weather(rows).drop("route", "at"), on="reported", by="airport"
    ),
    "nearest weather": lambda rows: as_of(
        rows,
        weather(rows).select("route", "at", "wind"),
        on="at",
        by="route",
        strategy="nearest",
        tolerance="2h",
    ),
    "next weather": lambda rows: as_of(
        rows, weather(rows).select("at", "wind"), on="at", strategy="forward", allow_exact_matches=False
    ),
    "first rows": lambda rows: rows.filter(delay > 0).limit(200_001).fill_null(0).filter(row % 2 == 0),
    "gaps filled": lambda rows: rows.select("delay", "reported").fill_null(strategy="forward"),
    "checked join": lambda rows: rows.join(
        rows.group_by("route").agg(trips=pl.len()), on="route", how="left", validate="m:1"
    ).sort("id"),
    "described": lambda rows: rows.select("delay", "fare").describe(percentiles=[0.01, 0.5, 0.9]),
    "encoded": encoded,
    "sample": sampled,
    "split by key": split_by_key,
    "full join": lambda rows: with_pairs(rows, "full"),
    "nulls that match": lambda rows: with_pairs(rows, "left", nulls_equal=True),
    "ranks by route": lambda rows: (
        rows.group_by("route")
        .agg(
            last=delay.rank("min").last(),
            worst=row.filter(delay.rank("ordinal", descending=True) <= 3).sum(),
            agreement=pl.corr(delay, fare, method="spearman").fill_nan(None),
        )
        .sort("route")
    ),
}
IN_FILES = {"written": lambda rows: rows, "empty rows": only_late}  # What the files must give back.


def answer(query, table, seed):
    result = query(trips(table, seed))
    return fingerprint(result if isinstance(result, pl.DataFrame) else result.collect())


def fingerprint(frame):
    """Each column's type and digest. Floats may round otherwise, so they get sums with random weights."""
    weights = np.random.default_rng(0).normal(size=(3, frame.height))
    columns = {}
    for column in frame:
        is_float = column.dtype.is_float()
        exact = column.is_null() if is_float else column
        digest = hashlib.sha1(exact.to_frame().write_csv().encode()).hexdigest()[:16]
        sums = (weights * column.fill_null(0).to_numpy()).sum(axis=1).tolist() if is_float else []
        columns[column.name] = {"exact": [str(column.dtype), len(column), digest], "sums": sums}
    return columns
