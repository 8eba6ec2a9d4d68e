"""Seeded tables with nulls, ties and a hot key, and windows and as-of joins to compute on them."""

import datetime as dt
import random

import polars as pl

import drumline as dl

n, x, t, when = pl.col("n"), pl.col("x"), pl.col("t"), pl.col("when")


def table(rng, rows):
    keys, times = rng.choice([1, 3, 40]), rng.choice([4, 60, 10_000])

    def column(draw, nulls):
        return [None if rng.random() < nulls else draw() for _ in range(rows)]

    sparse = rng.choice([0, 0.2, 0.97])
    frame = pl.DataFrame(
        {
            "k": column(lambda: "hot" if rng.random() < 0.4 else f"k{rng.randrange(keys)}", 0.05),
            "j": column(lambda: rng.randrange(2), 0.05),
            "t": column(lambda: rng.randrange(times), rng.choice([0, 0.1])),
            "n": column(lambda: rng.randrange(-5, 6), sparse),
            "x": column(lambda: rng.randrange(-400, 400) / 4, rng.choice([0, 0.2])),
            "s": column(lambda: rng.choice("abc"), sparse),
            "hours": column(lambda: rng.randrange(times), 0),
        },
        schema_overrides={"k": pl.String, "s": pl.String, "x": pl.Float64, "hours": pl.Int64}
        | {"j": pl.Int8, "t": pl.Int64, "n": rng.choice([pl.Int8, pl.Int64])},
    )
    start = pl.lit(dt.datetime(2024, 3, 1)).dt.replace_time_zone("UTC")
    moment = (start + pl.duration(hours="hours")).dt.convert_time_zone("Europe/Paris")
    key_type = rng.choice([pl.String, pl.Categorical])
    return frame.with_columns(pl.col("k").cast(key_type), when=moment).with_row_index("id")


def dataset(rng, frame):
    return dl.from_polars(frame).repartition(rng.choice([1, 3, 11]))


def along_rows(rng, values):
    """A function of numbers that keeps their count."""
    size, flag = rng.choice([1, 2, 5, 70]), rng.random() < 0.5
    rolling = {"window_size": size, "min_samples": rng.choice([1, size]), "center": flag}
    closed = rng.choice(["left", "right", "both", "none"])
    return rng.choice(
        [
            values.shift(size if flag else -size),
            values.shift(size, fill_value=0),
            values.diff(size if flag else -size),
            values.pct_change(size).fill_nan(None).clip(-9, 9).mul(4).floor(),
            values.cum_sum(reverse=flag),
            values.cum_min(reverse=flag),
            values.cum_max(reverse=flag),
            values.cum_count(reverse=flag).cast(pl.Int64),
            values.sign().cum_prod(reverse=flag),
            values.forward_fill(rng.choice([None, size])),
            values.backward_fill(rng.choice([None, size])),
            values.fill_null(strategy=rng.choice(["min", "max", "zero"])),
            values.rank(rng.choice(["min", "max", "dense", "ordinal"]), descending=flag).cast(pl.Int64),
            values.rank(descending=flag),
            getattr(values, f"rolling_{rng.choice(['sum', 'min', 'max', 'median'])}")(**rolling),
            values.rolling_sum_by("when", rng.choice(["3h", "2d", "1mo"]), closed=closed),
            values.rolling_max_by("hours", f"{size}i", closed=closed),
            values - rng.choice([values.min(), values.first(), values.median()]),
        ]
    )


def aggregate(rng, values):
    return rng.choice(
        [
            *(getattr(values, name)() for name in ("sum", "mean", "std", "max", "median", "n_unique")),
            *(getattr(values, name)() for name in ("first", "last", "count", "null_count", "arg_max")),
            values.last(ignore_nulls=True),
            values.quantile(0.3),
            values.filter(x > 0).sum(),
            values.filter(x > 0).diff().max(),
            values.sort_by("id", descending=True).first(),
            (values > 0).any(),
            values.sum() / pl.len(),
        ]
    )


def window(rng):
    values = rng.choice([n, x, n + x])
    for _ in range(rng.choice([0, 1, 1, 2])):
        values = along_rows(rng, values)
    last = rng.choice([along_rows(rng, values)] * 6 + [aggregate(rng, values)] * 3 + [None])
    if last is None:  # Those whose results round, or are not numbers.
        others = [values.rolling_mean(3), x.rolling_std(4), values.fill_null(strategy="mean")]
        last = rng.choice([*others, pl.col("s").forward_fill(), pl.col("s").rank("dense"), when.diff()])
    keys = rng.choice([None, "k", "k", ["k", "j"], pl.col("id") % 50])
    # Polars' engines break the ties of several columns in different ways, so `id` leaves none.
    order = rng.choice([None, "t", "t", ["t", "j", "id"], -x])
    if keys is None and order is None:
        return last
    last = pl.int_range(pl.len()) if rng.random() < 0.05 else last
    return last.over(keys, order_by=order, descending=rng.random() < 0.3, nulls_last=rng.random() < 0.3)


def window_query(seed):
    """The input, and a function that takes it as a `LazyFrame` or a `Dataset`."""
    rng = random.Random(seed)
    frame, first, second = table(rng, rng.choice([0, 1, 150, 150, 400, 400])), window(rng), window(rng)
    totals = {"a": aggregate(rng, along_rows(rng, n)), "b": aggregate(rng, x), "c": pl.len()}
    print(first, second, totals, sep="\n")
    queries = [
        lambda rows: rows.with_columns(a=first, b=second),
        lambda rows: rows.with_columns(a=first, b=second).select("b"),
        lambda rows: rows.sort("x", maintain_order=True).with_columns(a=first).select("id", "a", b=second),
        lambda rows: rows.filter(first.is_not_null()).with_columns(b=second).filter(pl.col("j") == 1),
        lambda rows: rows.select(pl.all(), a=first),
        lambda rows: rows.select(**totals),
    ]
    return frame, dataset(rng, frame), rng.choice(queries)


def timed_table(rng):
    """Rows in bursts around the ends of months and a change of the clocks, and lengths of their times."""
    frame, step = table(rng, 400), rng.choice([1, 15, 1440])
    spread = rng.choice([3, 600, 5000, 50_000]) // step + 1
    days = rng.choice([[28, 59, 60, 91], [300, 301, 302], [0]])
    minutes = [1440 * rng.choice(days) + step * rng.randrange(spread) for _ in range(frame.height)]
    odd = [
        rng.choice([float("nan"), float("inf"), -float("inf")]) if rng.random() < 0.01 else 0.0
        for _ in minutes
    ]
    minute = pl.when(t.is_not_null()).then(pl.Series(minutes))
    moment = pl.lit(dt.datetime(2023, 12, 31)) + pl.duration(minutes=minute)
    time = rng.choice(
        [
            minute.cast(rng.choice([pl.Int32, pl.UInt64])),
            moment.dt.date(),
            moment.dt.cast_time_unit(rng.choice(["ms", "ns"])),
            moment.dt.replace_time_zone("UTC").dt.convert_time_zone("Europe/Paris"),
        ]
    )
    frame = frame.with_columns(time=time, odd=x + pl.Series(odd))
    lengths = (
        ["1i", "2000i", "90000i"] if frame["time"].dtype.is_integer() else ["5h", "1d", "36h", "28d", "1mo"]
    )
    return frame, lengths


def over_time(seed):
    rng = random.Random(seed)
    frame, lengths = timed_table(rng)
    frame, keys = frame.drop_nulls("time"), rng.choice([None, "k", ["k", "j"]])
    values = [
        n.cast(pl.Int64),
        x,
        x.cast(pl.Float32),
        pl.when(pl.col("odd").is_infinite().not_()).then("odd"),
    ]
    weights = {
        "adjust": rng.random() < 0.5,
        "ignore_nulls": rng.random() < 0.5,
        "min_samples": rng.choice([1, 40]),
    }
    offset = rng.choice([None, *lengths, *(f"-{each}" for each in lengths)])
    window = {
        "period": rng.choice(lengths),
        "offset": offset,
        "closed": rng.choice(["left", "right", "both", "none"]),
    }
    in_window = rng.choice([n.sum(), x.max(), pl.len(), x.n_unique(), x.last(), x.filter(n > 0).mean()])
    calls = {
        "a": rng.choice(values).ewm_mean(alpha=rng.choice([1, 0.3, 0.01]), **weights),
        "b": rng.choice(values).ewm_mean_by("time", half_life=rng.choice(lengths[:3]).replace("1d", "24h")),
        "c": rng.choice(values[:3]).interpolate_by("time"),
        "d": in_window.rolling("time", **window).over(keys, order_by="time"),
    }
    print(calls, window)
    return frame, {name: each.over(keys) if keys and name != "d" else each for name, each in calls.items()}


def time_groups(seed):
    rng = random.Random(seed)
    frame, lengths = timed_table(rng)
    frame = frame.cast({pl.UInt64: pl.Int64})
    lengths = ["700i", "2000i", "30000i"] if lengths[0] == "1i" else [*lengths, "1w", "3mo"]
    options = {"closed": rng.choice(["left", "right", "both", "none"]), "period": rng.choice(lengths)}
    options["group_by"] = rng.choice([None, "k", ["k", (pl.col("id") % 2).alias("half")]])
    options["offset"] = rng.choice([None, None, *lengths, *(f"-{each}" for each in lengths)])
    aggregates = rng.choice([[x.sum(), pl.len()], [pl.col("^[nx]$").max()], [x.first(), n.last()]])
    if seed % 5:
        options |= {"every": rng.choice(lengths), "label": rng.choice(["left", "right", "datapoint"])}
        options |= {
            "include_boundaries": rng.random() < 0.5,
            "start_by": rng.choice(["window"] * 3 + ["datapoint"]),
        }
        options["period"] = rng.choice([options["period"], None])
    print(options, aggregates, frame.schema["time"])
    method = "group_by_dynamic" if seed % 5 else "rolling"
    return frame.drop_nulls("time"), lambda rows: getattr(rows, method)("time", **options).agg(aggregates)


def long_windows(seed):
    rng = random.Random(seed)
    frame, lengths = timed_table(rng)
    keys, calls = rng.choice([None, "k", ["k", "j"]]), {}
    for at in range(5):
        name = rng.choice(["sum", "mean", "min", "max", "var", "std"])
        values = [n, x, x.cast(pl.Float32), pl.col("odd"), x > 0]
        values += [pl.duration(seconds=n), when.dt.date()] if name in ("min", "max") else []
        options = {
            "closed": rng.choice(["left", "right", "both", "none"]),
            "min_samples": rng.choice([0, 1, 9]),
        }
        call = getattr(rng.choice(values), f"rolling_{name}_by")("time", rng.choice(lengths), **options)
        calls[f"r{at}"] = call.over(keys) if keys else call
    print(calls)
    return frame, calls


def asof_pair(seed):
    """An as-of join of unsorted datasets, and Polars' result on sorted frames, in the left one's order."""
    rng = random.Random(seed)
    left, right = (table(rng, rng.choice([0, 5, 150, 400, 400])) for _ in range(2))
    right = right.cast({"k": left["k"].dtype}).select("id", "k", "j", "t", "when", "s")
    right = right.cast({"t": rng.choice([pl.Int64, pl.Int16])})
    on, tolerance = rng.choice([("t", None), ("t", 2), ("when", None), ("when", "5h")])
    options = {
        "strategy": rng.choice(["backward", "forward", "nearest"]),
        "tolerance": tolerance,
        "allow_exact_matches": rng.random() < 0.6,
        "coalesce": rng.random() < 0.7,
        "by": rng.choice([None, "k", ["k", "j"]]),
        "left_on": on,
        "right_on": rng.choice([on, "seen"]),
    }
    right = right.rename({on: options["right_on"]})
    print(options)
    in_order = left.sort(on), right.drop_nulls(options["right_on"]).sort(options["right_on"], "id")
    expected = in_order[0].join_asof(in_order[1], **options, check_sortedness=False).sort("id")
    columns = rng.choice([expected.columns, ["s_right", "id_right"]])
    return dataset(rng, left).join_asof(dataset(rng, right), **options).select(columns), expected[columns]
