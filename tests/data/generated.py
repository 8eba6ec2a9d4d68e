"""Seeded tables and plans, each built twice: as a dataset, and as the Polars frame that it must equal."""

import random
from dataclasses import dataclass
from datetime import date, datetime, time, timedelta
from decimal import Decimal

import polars as pl

import drumline as dl

LEVELS = pl.Enum(["low", "high", "mid"])


def odd_float(n):
    return {0: float("nan"), 1: -0.0, 2: 0.0, 3: -float("nan"), 5: float("inf")}.get(n, n / 2)


# Each maps a small number to a value, so that keys repeat. Floats are halves, whose sums are exact.
VALUES = {
    "int": (pl.Int64, lambda n: n - 2),
    "float": (pl.Float64, odd_float),
    "single": (pl.Float32, odd_float),
    "huge": (pl.UInt64, lambda n: n if n % 2 else 2**63 + n),
    "vast": (pl.Int128, lambda n: (n - 2) * 2**64 + n % 2),
    "nothing": (pl.Null, lambda n: None),
    "span": (pl.Duration("us"), lambda n: timedelta(seconds=n - 2)),
    "clock": (pl.Time, lambda n: time(n % 24)),
    "instant": (pl.Datetime("ns"), lambda n: datetime(1969, 12, 30) + timedelta(days=n)),
    "floats": (pl.List(pl.Float64), lambda n: [odd_float(n), None][: n % 3]),
    "words": (pl.Array(pl.String, 2), lambda n: [str(n), None if n % 2 else "b"]),
    "events": (
        pl.List(pl.Struct({"level": LEVELS, "price": pl.Decimal(9, 1), "x": pl.Float32})),
        lambda n: [{"level": "low", "price": Decimal(n), "x": odd_float(n)}, None][: n % 3],
    ),
    "text": (pl.String, lambda n: ["", "é", "a", "a longer text than is inlined"][n % 4] * (1 + n // 4)),
    "flag": (pl.Boolean, lambda n: n % 2 == 0),
    "day": (pl.Date, lambda n: date(2027, 1, 1) + timedelta(n)),
    "time": (pl.Datetime("ms", "Europe/Zurich"), lambda n: datetime(2027, 1, 1) + timedelta(hours=n)),
    "price": (pl.Decimal(12, 2), lambda n: Decimal(n) / 4),
    "kind": (pl.Categorical(), lambda n: f"kind {7 * n % 11}"),
    "level": (LEVELS, lambda n: LEVELS.categories[n % 3]),
    "blob": (pl.Binary, lambda n: bytes(n % 3) + b"\xff" * (n % 2)),
    "list": (pl.List(pl.Int64), lambda n: [n, None, 1][: n % 4]),
    "kinds": (pl.List(pl.Categorical()), lambda n: [f"tag {n}", "x"][: n % 3]),
    "pair": (pl.Array(pl.Int32, 2), lambda n: [n, n % 2]),
    "record": (pl.Struct({"a": pl.Int64, "b": pl.String}), lambda n: {"a": n or None, "b": str(n % 2)}),
}
KEY_TYPES = [pl.Int8, pl.Int32, pl.Int64, pl.Int128, pl.UInt8, pl.UInt32, pl.UInt64]
# Other types for the same values, with which Polars may or may not join them.
COUSINS = {
    "int": [pl.Int8, pl.Int128, pl.Float64, pl.Decimal(10, 1)],
    "float": [pl.Float32],
    "single": [pl.Float64],
    "huge": [pl.Int128],
    "price": [pl.Decimal(20, 4), pl.Float64],
    "text": [pl.Categorical(), pl.Binary],
    "level": [pl.String, pl.Categorical()],
    "day": [pl.Datetime("ms")],
    "time": [pl.Datetime("us", "Europe/Zurich"), pl.Datetime("ms", "UTC")],
    "span": [pl.Duration("ms")],
    "list": [pl.List(pl.Int8)],
    "pair": [pl.Array(pl.Int64, 2), pl.List(pl.Int32)],
    "nothing": [pl.Int64, pl.String],
}


@dataclass
class Twin:
    dataset: dl.Dataset
    expected: pl.DataFrame
    is_ordered: bool  # Whether the dataset promises the frame's row order.
    story: str

    def then(self, story, step, polars_step=None, is_ordered=None):
        """Polars goes first: if it refuses the step, nothing is asked of the dataset."""
        try:
            expected = (polars_step or step)(self.expected)
        except (pl.exceptions.PolarsError, pl.exceptions.PanicException):
            return self
        is_ordered = self.is_ordered if is_ordered is None else is_ordered
        return Twin(step(self.dataset), expected, is_ordered, f"{self.story}\n.{story}")


def table(rng, names=None):
    height, spread = rng.choice([0, 1, 7, 60, 60, 300]), rng.choice([2, 6, 40])

    def column(dtype, value):
        nulls = rng.choice([0, 0.2, 0.2, 0.2, 1])
        values = [None if rng.random() < nulls else value(rng.randrange(spread)) for _ in range(height)]
        return pl.Series(values, dtype=dtype)

    names = names or rng.sample(sorted(VALUES), 4)
    frame = pl.DataFrame({"key": column(rng.choice(KEY_TYPES), int)} | {n: column(*VALUES[n]) for n in names})
    frame = frame.cast({n: rng.choice(COUSINS[n]) for n in names if n in COUSINS and rng.random() < 0.25})
    cuts = sorted(rng.randint(0, height) for _ in range(rng.choice([0, 2, 4])))
    parts = [dl.from_polars(frame[a:b]) for a, b in zip([0, *cuts], [*cuts, height], strict=True)]
    return Twin(dl.concat(parts), frame, True, f"table({height} rows cut at {cuts}, {dict(frame.schema)})")


def generate(seed):
    rng = random.Random(seed)
    twin = table(rng)
    for _ in range(rng.randint(1, 5)):
        twin = rng.choice(STEPS)(rng, twin)
    return twin


def some(rng, twin, most=2):
    return rng.sample(twin.expected.columns, rng.randint(1, min(most, twin.expected.width)))


def filter_rows(rng, twin):
    name = some(rng, twin)[0]
    column = pl.col(name)
    tests = [column.is_not_null(), column.is_null(), pl.lit(rng.random() < 0.7)]
    if twin.expected.schema[name].is_numeric():
        tests += [column > 1, column.cast(pl.Float64) % 2 == 0]
    tests += [column.is_not_null() & pl.col(some(rng, twin)[0]).is_not_null()]
    test = rng.choice(tests)
    return twin.then(f"filter({test})", lambda rows: rows.filter(test))


def change_columns(rng, twin):
    names, new = some(rng, twin, 4), f"c{rng.randrange(1000)}"
    first, last = pl.col(names[0]), pl.col(names[-1])
    method, argument = rng.choice(
        [
            ("select", names),
            ("select", [first, pl.lit(1).alias(new)]),
            ("with_columns", pl.when(last.is_not_null()).then(first).alias(rng.choice([new, names[-1]]))),
            ("with_columns", pl.selectors.integer().cast(pl.Int64) * 2),
            ("with_columns", pl.struct(names).alias(new)),
            ("with_columns", pl.lit("x").alias(names[0])),
            ("rename", {names[0]: new}),
            ("rename", {names[0]: names[-1], names[-1]: names[0]}),
            ("drop", names[1:]),
            ("drop_nulls", rng.choice([None, names[:1]])),
        ]
    )
    return twin.then(f"{method}({argument})", lambda rows: getattr(rows, method)(argument))


def explode(rng, twin):
    names = [name for name, dtype in twin.expected.schema.items() if dtype in (pl.List, pl.Array)]
    return twin.then(f"explode({names[0]!r})", lambda rows: rows.explode(names[0])) if names else twin


def number_rows(rng, twin):
    name = f"i{rng.randrange(1000)}"
    return (
        twin.then(f"with_row_index({name!r})", lambda rows: rows.with_row_index(name, 5))
        if twin.is_ordered
        else twin
    )


def map_blocks(rng, twin):
    def in_halves(rows):
        yield rows[: rows.height // 2]
        yield rows[rows.height // 2 :]

    return twin.then("map_batches(in_halves)", lambda rows: rows.map_batches(in_halves), lambda rows: rows)


def repartition(rng, twin):
    count, keys = rng.choice([None, 1, 3, 8]), some(rng, twin)
    if rng.random() < 0.3:
        return twin.then(
            f"repartition({count or 2})", lambda d: d.repartition(count or 2), lambda f: f, False
        )

    def with_key_counts(rows):
        return rows.with_columns(pl.len().over(keys).alias("key_rows"))

    return twin.then(
        f"repartition({count}, by={keys}).map_batches(with_key_counts)",
        lambda rows: rows.repartition(count, by=keys).map_batches(with_key_counts),
        with_key_counts,
        is_ordered=False,
    )


def aggregate(rng, twin):
    keys, choices = some(rng, twin), [pl.len()]
    for name, dtype in twin.expected.schema.items():
        column = pl.col(name)
        choices += [column.count(), column.null_count(), column.n_unique()]
        # Polars' sums of these wrap round, and ours are refused: see test_overflow.py.
        is_huge = dtype == pl.UInt64 and (twin.expected[name] >= 2**63).any()
        summed = column.cast(pl.Int128) if is_huge else column
        if dtype.is_numeric() or dtype == pl.Duration:
            choices += [summed.sum(), column.max() - column.min()]
        if dtype.is_numeric():
            method = rng.choice(["nearest", "lower", "higher", "midpoint", "linear"])
            choices += [
                summed.filter(column > 1).sum(),
                column.quantile(rng.choice([0, 0.25, 0.5, 1]), method),
            ]
        if dtype.is_float():
            choices += [
                column.min(),
                column.nan_max(),
                column.mean().round(3),
                column.filter(column > 1).median(),
            ]
        if dtype.is_numeric() or dtype.is_temporal():
            choices += [column.median()]
        if dtype.is_integer():
            small = column % 100
            choices += [small.mean().round(6), small.var().round(4), column.sort()]
        if not dtype.is_nested() and not dtype.is_float():
            choices += [column.min(), column.max()]
        if dtype == pl.Boolean:
            choices += [column.any(), column.all(), column.sum(), column.mean().round(6)]
        if twin.is_ordered:
            other = pl.col(some(rng, twin)[0])
            options = {option: rng.random() < 0.5 for option in ("descending", "nulls_last")}
            ordered = column.sort_by(other, maintain_order=True, **options)
            choices += [ordered.first(), ordered.last(), column.max_by(column), column.min_by(other)]
            choices += [column.first(), column.last(), column, column.first(ignore_nulls=True)]
    aggregates = [
        choice.alias(f"a{at}_{rng.randrange(99)}") for at, choice in enumerate(rng.sample(choices, 3))
    ]
    if rng.random() < 0.2:
        keys = [pl.col(keys[0]).is_null()]
    story = f"group_by({list(map(str, keys))}).agg({list(map(str, aggregates))})"
    return twin.then(story, lambda rows: rows.group_by(keys).agg(aggregates), is_ordered=False)


def join(rng, twin):
    shared = [name for name in twin.expected.columns if name in VALUES]
    other = filter_rows(rng, twin) if rng.random() < 0.2 else table(rng, shared[:3] or None)
    common = [name for name in twin.expected.columns if name in other.expected.columns]
    if not common or twin.expected.height * other.expected.height > 100_000:
        return twin
    keys = rng.sample(common, rng.randint(1, min(2, len(common))))
    on = {"on": keys}
    if rng.random() < 0.3:
        renames = {key: f"other_{key}" for key in keys}
        other = other.then(f"rename({renames})", lambda rows: rows.rename(renames))
        on = {"left_on": keys, "right_on": list(renames.values())}
    options = on | {
        "how": rng.choice(["inner", "left", "right", "full", "semi", "anti"]),
        "nulls_equal": rng.random() < 0.3,
        "coalesce": rng.choice([None, None, True, False]),
    }
    return twin.then(
        f"join({other.story}, **{options})",
        lambda rows: rows.join(other.dataset, **options),
        lambda rows: rows.join(other.expected, **options),
        is_ordered=False,
    )


def unique(rng, twin):
    subset = some(rng, twin) if rng.random() < 0.7 else None
    keep = rng.choice(["first", "last", "none"]) if twin.is_ordered or not subset else "none"
    return twin.then(
        f"unique({subset}, keep={keep!r})", lambda rows: rows.unique(subset, keep=keep), is_ordered=False
    )


def sort(rng, twin):
    names = twin.expected.columns
    keys = some(rng, twin) if twin.is_ordered else rng.sample(names, len(names))
    options = {option: [rng.random() < 0.5 for _ in keys] for option in ("descending", "nulls_last")}
    return twin.then(
        f"sort({keys}, **{options})",
        lambda rows: rows.sort(keys, maintain_order=True, **options),
        is_ordered=True,
    )


def concat(rng, twin):
    other = filter_rows(rng, twin)
    return twin.then(
        f"concat(itself{other.story.removeprefix(twin.story)})",
        lambda rows: dl.concat([rows, other.dataset]),
        lambda rows: pl.concat([rows, other.expected]),
    )


def split_and_rejoin(rng, twin):
    seed = rng.randrange(9)
    return twin.then(
        f"concat(split(name={seed}))",
        lambda rows: dl.concat(rows.split([0.5, 0.3, 0.2], by=rows.columns, name=str(seed))),
        lambda rows: rows,
        is_ordered=False,
    )


def materialize(rng, twin):
    return twin.then("materialize()", lambda rows: rows.materialize(), lambda rows: rows)


STEPS = [filter_rows, change_columns, aggregate, join] * 2
STEPS += [explode, number_rows, map_blocks, repartition, unique, sort, concat, split_and_rejoin, materialize]
