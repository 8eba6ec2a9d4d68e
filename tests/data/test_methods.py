"""`limit`, `sample`, `fill_null`, `describe`, `join(validate=)` and their like, against Polars."""

import datetime as dt
from decimal import Decimal

import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data import quantiles
from drumline.data.logical.pinning import pin
from drumline.data.operators.sampling import permuted

pytestmark = pytest.mark.usefixtures("connected")

MIXED = pl.DataFrame(
    {
        "int": [3, None, 1, 7, None, 7],
        "small": pl.Series([None, 2, 2, 9, 4, None], dtype=pl.UInt8),
        "float": [0.5, None, -2.0, 8.25, 1.0, 3.0],
        "nan": pl.Series([0.5, float("nan"), None, -1.0, float("inf"), 2.0], dtype=pl.Float32),
        "money": [Decimal("1.50"), None, Decimal("2.25"), Decimal("0.10"), None, Decimal("9.00")],
        "text": ["b", None, "a", "", "é", None],
        "kind": pl.Series(["x", "y", None, "x", "x", "z"], dtype=pl.Categorical),
        "flag": [True, None, False, True, True, None],
        "day": [dt.date(2027, 1, day) if day else None for day in (5, 0, 1, 9, 30, 2)],
        "time": [dt.datetime(2027, 1, 1, hour) if hour else None for hour in (5, 0, 1, 9, 20, 2)],
        "span": [dt.timedelta(hours=hour) if hour else None for hour in (5, 0, 1, 9, 20, 2)],
        "list": [[1], None, [], [2, 3], None, [4]],
        "nothing": [None] * 6,
    }
)
number = pl.col("id")


def in_blocks(frame):
    return dl.concat(dl.from_polars(part) for part in frame.iter_slices(2))


def ids(dataset):
    return dataset.collect()["id"].to_list()


@pytest.mark.parametrize("n", [0, 1, 130, 999, 5000])
def test_limit_gives_the_first_rows(n):
    rows = dl.concat([dl.range(700, 20), dl.range(300, 3)]).with_row_index()
    whole = rows.collect()
    for query in (
        lambda each: each.limit(n),
        lambda each: each.filter(number > 600).limit(n).filter(number % 2 == 0),
        lambda each: each.sort("id", "index", descending=True).select("index").limit(n).limit(200),
    ):
        assert_frame_equal(query(rows).collect(), query(whole))


def test_limit_leaves_later_partitions_unread():
    def early_only(frame):
        assert frame["id"].max() < 500
        return frame

    assert ids(dl.range(1000, 100).map_batches(early_only).limit(25)) == list(range(25))


@pytest.mark.parametrize("choose", [lambda rows: rows.limit(50), lambda rows: rows.sample(50)])
def test_the_same_rows_are_chosen_after_a_shuffle_whatever_follows(choose):
    chosen = choose(dl.range(5000, 5).group_by("id").agg(wide=number.cast(pl.String).first().str.zfill(999)))
    expected = ids(chosen)
    assert ids(chosen.select("id").map_batches(lambda frame: frame)) == expected
    assert ids(chosen.filter(number > 2500)) == [each for each in expected if each > 2500]


@pytest.mark.parametrize(
    "size", [{}, {"n": 0}, {"n": 77}, {"n": 1000}, {"fraction": 0.2999}, {"fraction": 1}]
)
def test_sample_takes_as_many_rows_as_polars_however_they_are_cut(size):
    chosen = ids(dl.range(1000, 7).sample(**size, seed=3))
    assert len(chosen) == pl.DataFrame({"id": range(1000)}).sample(**size).height
    assert chosen == sorted(set(chosen))
    assert ids(dl.range(1000, 2).map_batches(lambda frame: frame).sample(**size, seed=3)) == chosen


def test_sample_shuffles_and_follows_its_seed():
    rows = dl.range(1000, 7)
    shuffled = ids(rows.sample(100, shuffle=True, seed=1))
    assert shuffled != sorted(shuffled) == ids(rows.sample(100, seed=1)) != ids(rows.sample(100, seed=2))
    with pytest.raises(dl.PlanError, match="1,001 rows of 1,000"):
        rows.sample(1001).count()


@pytest.mark.parametrize("total", [24, 1024, 1500])
def test_all_rows_and_neighbouring_pairs_are_equally_likely(total):
    places = np.array([permuted(np.arange(total, dtype=np.uint64), total, seed) for seed in range(400)])
    assert (np.sort(places) == np.arange(total)).all()
    taken = places < total // 4
    assert np.abs(taken.mean(axis=0) - 0.25).max() < 0.11
    assert (taken[:, 1:] & taken[:, :-1]).mean() == pytest.approx(
        (total / 4 - 1) / (total - 1) / 4, abs=0.006
    )


@pytest.mark.parametrize(
    "options",
    [
        *({"value": v} for v in (0, 1.5, True, "none", dt.date(2000, 1, 1), dt.datetime(2000, 1, 1))),
        {"value": dt.timedelta(0)},
        {"value": 0, "matches_supertype": False},
        {"strategy": "forward"},
        {"strategy": "backward", "limit": 1},
    ],
    ids=str,
)
def test_fill_null(options):
    assert_frame_equal(in_blocks(MIXED).fill_null(**options).collect(), MIXED.fill_null(**options))


@pytest.mark.parametrize("strategy", ["min", "max", "mean", "zero", "one"])
def test_fill_null_with_figures_of_the_whole_dataset(strategy):
    rows = MIXED.select("int", "small", "float")
    assert_frame_equal(
        in_blocks(rows).fill_null(strategy=strategy).collect(), rows.fill_null(strategy=strategy)
    )


@pytest.mark.parametrize(
    "options",
    [{}, {"percentiles": None}]
    + [
        {"percentiles": [0.9, 0.0, 0.3, 0.5, 1.0], "interpolation": way}
        for way in ("nearest", "linear", "lower", "higher", "midpoint", "equiprobable")
    ],
    ids=str,
)
def test_describe(options):
    assert_frame_equal(in_blocks(MIXED).describe(**options), MIXED.describe(**options))


@pytest.mark.parametrize("misleads", [False, True])
def test_percentiles_are_exact_when_they_take_many_passes(monkeypatch, misleads):
    monkeypatch.setattr(quantiles, "MOST_SAMPLE", 400)
    if misleads:  # The narrowest intervals, which often miss.
        monkeypatch.setattr(quantiles.math, "isqrt", lambda _: 1)
    noise = (number.hash(1) % 10**6).cast(pl.Float64)
    rows = dl.range(30_000, 5).with_columns(
        hot=pl.when(number % 3 == 0).then(500_000).otherwise(noise),
        holes=pl.when(number % 5 == 0).then(float("nan")).when(number % 5 > 1).then(-noise.log()),
        few=number % 4,
    )
    options = {"percentiles": [0, 0.001, 0.25, 0.5, 0.74, 0.9, 1], "interpolation": "linear"}
    assert_frame_equal(rows.describe(**options), rows.collect().describe(**options), rel_tol=1e-12)


def test_describe_straight_from_files(tmp_path):
    in_blocks(MIXED).write_parquet(tmp_path)
    assert_frame_equal(dl.read_parquet(tmp_path).describe(), MIXED.describe())


def test_describe_without_rows():
    assert_frame_equal(in_blocks(MIXED).filter(False).describe(), MIXED.clear().describe())


@pytest.mark.parametrize("validate", ["1:1", "1:m", "m:1"])
@pytest.mark.parametrize("nulls_equal", [False, True])
@pytest.mark.parametrize(
    ("left", "right"),
    [([1, 2, 3], [3, 1]), ([1, 2], [3, 1, 3]), ([3, 1, 3], [1]), ([None, 1, None], [1, None])],
)
def test_a_validated_join_fails_where_polars_does(left, right, validate, nulls_equal):
    left, right = (pl.DataFrame({"k": keys}).with_row_index() for keys in (left, right))
    options = {"on": "k", "how": "left", "validate": validate, "nulls_equal": nulls_equal}
    joined = in_blocks(left).join(in_blocks(right), **options)
    try:
        expected = left.join(right, **options)
    except pl.exceptions.ComputeError:
        with pytest.raises(dl.PlanError, match=r"side has 2 rows with the key (3|None)"):
            joined.filter(k=1).count()
    else:
        assert_frame_equal(joined.collect(), expected, check_row_order=False)


def test_a_split_by_key_keeps_keys_whole_and_ignores_the_other_rows():
    user = pl.when(number % 3 > 0).then(pl.format("user {}", number % 1000))
    rows = dl.range(6000, 4).with_columns(user=user)
    sides = [side.collect() for side in rows.random_split([0.8, 0.2], seed=5, by="user")]
    assert_frame_equal(pl.concat(sides).sort("id"), rows.collect())
    first, second = (set(side["user"]) for side in sides)
    assert not first & second
    assert 150 < len(second) < 250
    others = rows.cast({"user": pl.Categorical}).unique("user").map_batches(lambda frame: frame)
    assert set(others.random_split([0.8, 0.2], seed=5, by="user")[1].collect()["user"]) == second
    assert set(rows.random_split([0.8, 0.2], seed=6, by="user")[1].collect()["user"]) != second


def test_a_split_by_computed_keys():
    sides = dl.range(100, 3).random_split([0.5, 0.5], by=[number % 10, number % 2])
    assert sides[0].columns == ["id"]
    assert [side.count() % 10 for side in sides] == [0, 0]
    assert sorted(ids(dl.concat(sides))) == list(range(100))


def test_constructor_arguments_reach_the_class_and_the_fingerprint():
    class Affine:
        def __init__(self, weights, *, bias=0):
            self.weights, self.bias = weights, bias

        def __call__(self, frame):
            return frame.select(number * self.weights.sum() + self.bias)

    def scored(weight, bias):
        arguments = {"fn_constructor_args": (np.full(2, weight),), "fn_constructor_kwargs": {"bias": bias}}
        return dl.range(3).map_batches(Affine, **arguments)

    assert ids(scored(1, 5)) == [5, 7, 9]
    assert "map_batches(Affine)" in scored(1, 5).explain()
    prints = [pin(scored(*each).plan).fingerprint for each in [(1, 5), (1, 5), (2, 5), (1, 6)]]
    assert prints[0] == prints[1]
    assert len(set(prints)) == 3


def test_every_other_polars_method_says_what_to_write():
    rows = dl.range(3)
    for ours, theirs in (
        (rows, pl.LazyFrame),
        (rows, pl.DataFrame),
        (rows.group_by("id"), type(MIXED.group_by("int"))),
    ):
        for name in set(dir(theirs)) - set(dir(ours)):
            assert not hasattr(ours, name)
            with pytest.raises(AttributeError if name[0] == "_" else dl.PlanError, match=name):
                getattr(ours, name)
    with pytest.raises(dl.PlanError, match=r"Use select\(pl.all\(\).median\(\)\)"):
        rows.median()
    with pytest.raises(AttributeError, match="no attribute 'colect'"):
        rows.colect()


@pytest.mark.parametrize(
    "mistake",
    [
        lambda rows: rows.limit(-1),
        lambda rows: rows.sample(1, fraction=0.5),
        lambda rows: rows.sample(fraction=1.5),
        lambda rows: rows.sample(2, with_replacement=True),
        lambda rows: rows.fill_null(),
        lambda rows: rows.describe(percentiles=[2]),
        lambda rows: rows.join(rows, on="id", validate="one"),
        lambda rows: rows.random_split([0.5, 0.5], by="nothing"),
        lambda rows: rows.map_batches(len, fn_constructor_args=(1,)),
        lambda rows: rows.write_parquet("unused", partition_by="nothing"),
    ],
)
def test_mistakes_are_refused_by_the_call(mistake):
    with pytest.raises(dl.PlanError):
        mistake(dl.range(3))


AWKWARD = [
    "a/b",
    "../up",
    "",
    None,
    "007",
    "7",
    "é %41",
    "a=b",
    "x.tmp",
    "y~",
    "*",
    "__HIVE_DEFAULT_PARTITION__",
]


@pytest.mark.parametrize(
    "keys", ["text", [".hidden", "day"], ["kind", "flag", "time", "float", "money"]], ids=str
)
def test_a_partitioned_write_reads_back_equal(keys, tmp_path):
    rows = pl.concat([MIXED, MIXED]).drop("nothing").with_columns(text=pl.Series(AWKWARD)).with_row_index()
    rows = rows.with_columns(pl.col("int").alias(".hidden"))
    in_blocks(rows).write_parquet(tmp_path / "out", partition_by=keys)
    assert_frame_equal(dl.read_parquet(tmp_path / "out").sort("index").collect(), rows)
    files = list(tmp_path.rglob("*.parquet"))
    depth = 1 if isinstance(keys, str) else len(keys)
    assert {len(file.relative_to(tmp_path / "out").parts) for file in files} == {depth + 1}
    assert len({file.parent for file in files}) == rows.n_unique(keys)


def test_partitions_are_named_as_polars_names_them_and_are_not_scattered(tmp_path):
    rows = dl.range(4000, 8).with_columns(key=pl.when(number % 40 > 0).then(pl.format("a/{}", number % 40)))
    rows.write_parquet(tmp_path / "ours", partition_by="key")
    rows.collect().write_parquet(tmp_path / "theirs", partition_by="key")
    ours, theirs = (
        [f.parent.name for f in (tmp_path / each).glob("*/*.parquet")] for each in ("ours", "theirs")
    )
    assert sorted(ours) == sorted(theirs)
    assert_frame_equal(pl.read_parquet(tmp_path / "ours").sort("id"), rows.collect())


def test_overwriting_removes_the_rows_of_partitions_that_are_gone(tmp_path):
    rows = dl.range(20, 2).with_columns(key=number % 4)
    rows.write_parquet(tmp_path, partition_by="key")
    with pytest.raises(dl.PlanError, match="already has files"):
        rows.write_parquet(tmp_path, partition_by="key")
    with pytest.raises(dl.PlanError, match="longer than 255 bytes"):
        rows.with_columns(key=pl.lit("é" * 130)).write_parquet(tmp_path, partition_by="key", overwrite=True)
    dl.read_parquet(tmp_path).filter(key=1).write_parquet(tmp_path, partition_by="key", overwrite=True)
    assert sorted(ids(dl.read_parquet(tmp_path))) == [1, 5, 9, 13, 17]
    rows.filter(False).write_parquet(tmp_path, partition_by="key", overwrite=True)
    assert_frame_equal(dl.read_parquet(tmp_path).collect(), rows.head(0))
