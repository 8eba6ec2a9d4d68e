"""The nightly job's rows, each with eight ids of crossed features. They share a table of 16 million rows."""

import argparse
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

import polars as pl

import drumline as dl

sys.path.append(str(Path(__file__).parent.with_name("nightly")))
import features
import nightly

ROWS, WIDTH, FLOATS = 16_000_000, 8, 16


def time_of_week(minutes: int) -> pl.Expr:
    return pl.col("ts") % (7 * 86_400_000) // (minutes * 60_000)


def place(degrees: float) -> list[pl.Expr]:
    return [(pl.col("lat") / degrees).floor(), (pl.col("lon") / degrees).floor()]


route, stop = pl.col("route_id").str.slice(1).cast(pl.Int64), pl.col("stop_id")
minutes_late = ((pl.col("ts") - pl.col("sched_ts")) // 60_000).clip(-30, 120) + 30
CROSSES = [  # The rows that each has in the table, and its keys.
    (1_000, [route]),
    (31_000, [stop]),
    (468_000, [route, time_of_week(15)]),
    (1_500_000, [stop, pl.col("load")]),
    (2_000_000, [stop, minutes_late]),
    (2_000_000, [*place(0.01), time_of_week(15)]),
    (5_000_000, [stop, time_of_week(60)]),
    (5_000_000, [*place(0.002), time_of_week(30)]),
]
LAYERS = FLOATS + len(CROSSES) * WIDTH, 128, 64, 1


def hashed(keys: list[pl.Expr]) -> pl.Expr:
    """`Expr.hash` may change with the version of Polars, and a saved model must keep its ids."""
    state = pl.lit(0, pl.UInt64)
    for key in keys:
        state = (state ^ key.cast(pl.UInt64)) * pl.lit(0x9E3779B97F4A7C15, pl.UInt64)
        state = state.cast(pl.UInt64, wrap_numerical=True)
        state ^= state // 2**29
    return state


def eta_rows(data: str, table_rows: int = ROWS) -> dl.Dataset:
    ids, first = [], 0
    for rows, keys in CROSSES:
        own = (keys[0] if len(keys) == 1 else hashed(keys)) % rows
        ids.append(((first + own) % table_rows).cast(pl.Int32))
        first += rows
    return nightly.feature_rows(data, columns=[*features.ROW, pl.concat_arr(ids).alias("ids")])


def train_and_score(name: str, fit: Callable, predictor: type) -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("data")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--epochs", type=int, default=2)
    parser.add_argument("--table-rows", type=int, default=ROWS)
    args = parser.parse_args()

    dl.connect()
    rows = eta_rows(args.data, args.table_rows).materialize()
    is_unseen = pl.col("row_id") // 128 % 10 == 0  # Every tenth trip.
    fit = partial(fit, table_rows=args.table_rows, epochs=args.epochs)
    result = dl.train(fit, rows.filter(~is_unseen), workers=args.workers, name=name)

    scores = rows.filter(is_unseen).map_batches(predictor, fn_constructor_args=(dl.load_checkpoint(name),))
    error = scores.select(((pl.col("guess") - pl.col("y")) ** 2).mean()).collect().item()
    print(f"After {result.steps:,} steps, the mean squared error on unseen trips is {error:.4f}")
