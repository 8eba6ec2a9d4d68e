"""The Dataset API on a running cluster, where generated plans do not reach."""

import threading

import numpy as np
import pandas as pd
import polars as pl
import polars.selectors as cs
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from tests.data.reading import write

pytestmark = pytest.mark.usefixtures("connected")

ROWS = pl.DataFrame(
    {"a": [3, 1, 2, 1, None], "b": [1.0, 2.0, 3.0, 4.0, 5.0], "s": ["x", "Y", "y", None, "X"]}
)
a, b, s = map(pl.col, "abs")


def in_blocks(frame):
    return dl.concat(dl.from_polars(part) for part in frame.iter_slices(2))


@pytest.mark.parametrize(
    "query",
    [
        lambda rows, _: rows.filter(a > 0, b < 4, s="y"),
        lambda rows, _: rows.filter(True).select("a", ["s"], twice=b * 2, one=1),
        lambda rows, _: rows.drop(cs.string(), "nothing", strict=False).rename(str.upper),
        lambda rows, _: rows.drop_nulls(cs.numeric()).cast({"a": pl.Int8}),
        lambda rows, _: rows.select(r=pl.struct("a", "s")).unnest("r", separator="."),
        lambda rows, _: rows.pipe(lambda own, name: own.with_row_index(name, 10), "n"),
        lambda rows, _: rows.group_by(a % 2).agg(total=a.sum(), n=pl.len()),
        lambda rows, _: rows.group_by(a % 2).agg(pl.all().max()),
        lambda rows, _: rows.group_by(a % 2).agg(pl.all().max().name.suffix("_max")),
        lambda rows, _: rows.group_by(letter=s.str.to_lowercase()).max(),
        lambda rows, _: rows.group_by(pl.lit(0)).agg(b.mean()),
        lambda rows, _: rows.group_by(cs.integer(), "s").len(),
        lambda rows, _: rows.group_by(pl.col("a", "b") > 1).len("n"),
        lambda rows, _: rows.drop("s").group_by("a").sum(),
        lambda rows, other: rows.join(other, left_on=a + 1, right_on="a", how="left"),
        lambda rows, other: rows.join(other, on=s.str.to_lowercase(), how="full", suffix="_2"),
        lambda rows, other: rows.join(other, left_on=["a", b > 2], right_on=["a", b > 3], how="semi"),
        lambda rows, other: rows.join(other.rename({"a": "k"}), left_on="a", right_on="k"),
        lambda rows, _: rows.unique(s.str.to_lowercase(), keep="last"),
    ],
)
def test_arguments_mean_what_they_mean_in_polars(query):
    dataset = query(in_blocks(ROWS), in_blocks(ROWS))
    assert_frame_equal(dataset.collect(), query(ROWS, ROWS), check_row_order=False)


def test_sorting_by_expressions():
    keys, options = (s.str.to_lowercase(), -b), {"descending": [True, False], "nulls_last": True}
    assert_frame_equal(in_blocks(ROWS).sort(*keys, **options).collect(), ROWS.sort(*keys, **options))


def test_repartitioning_by_an_expression_keeps_its_keys_together():
    def count_alike(rows):
        return rows.with_columns(n=pl.len().over(s.str.to_lowercase()))

    counted = in_blocks(ROWS).repartition(4, by=s.str.to_lowercase()).map_batches(count_alike)
    assert_frame_equal(counted.collect(), count_alike(ROWS), check_row_order=False)


@pytest.mark.parametrize("how", ["vertical_relaxed", "diagonal", "diagonal_relaxed"])
def test_other_kinds_of_concat(how):
    other = ROWS.cast({"a": pl.Float32}) if "relaxed" in how else ROWS
    other = other.select("s", "a", c=1) if "diagonal" in how else other
    both = dl.concat([dl.from_polars(ROWS), dl.from_polars(other).map_batches(lambda rows: rows)], how=how)
    assert_frame_equal(both.collect(), pl.concat([ROWS, other], how=how))


@pytest.mark.parametrize(
    ("mistake", "message"),
    [
        (lambda rows: rows.select("nothing"), "select: .*nothing"),
        (lambda rows: rows.filter(s), "filter: .*Boolean"),
        (lambda rows: rows.drop("a", "b", "s"), "no column would be left"),
        (lambda rows: rows.repartition(by="nothing"), "repartition: .*nothing"),
        (lambda rows: rows.repartition(0), "at least 1"),
        (lambda rows: rows.sort("nothing"), "sort: .*nothing"),
        (lambda rows: rows.sort("a", descending=[True, False]), "2 values for 1 keys"),
        (lambda rows: rows.unique("nothing"), "unique: .*nothing"),
        (lambda rows: rows.group_by("nothing").len(), "group_by: .*nothing"),
        (lambda rows: rows.group_by("a", maintain_order=True), "with_row_index"),
        (lambda rows: rows.join(rows, left_on="a", right_on="s"), "join: .*i64.*str"),
        (lambda rows: rows.join(rows), "on="),
        (lambda rows: rows.join(rows, on="a", how="outer"), "inner, left"),
        (lambda rows: rows.join(rows, how="cross"), "all pairs"),
        (lambda rows: rows.join(ROWS, on="a"), "from_polars"),
        (lambda rows: rows.random_split([0.5, 0.4]), "add up to 1"),
        (lambda rows: dl.concat([rows, rows.drop("a")]), "dataset 1"),
        (lambda rows: rows.map_batches(len, schema={"x": int}).select("a"), "select: .*a"),
        (lambda rows: rows.map_batches(len).group_by(cs.numeric()), "schema="),
    ],
)
def test_a_mistake_is_refused_by_the_call_that_makes_it(mistake, message):
    with pytest.raises(dl.PlanError, match=message):
        mistake(dl.from_polars(ROWS))


def test_the_schema_after_a_function_is_found_by_running_it():
    mapped = dl.range(10).map_batches(lambda rows: rows.select(half=pl.col("id") / 2))
    assert mapped.with_columns(big=pl.col("half") > 2).schema == {"half": pl.Float64, "big": pl.Boolean}
    with pytest.raises(dl.PlanError, match=r"select: .*id"):
        mapped.select("id").collect()


def test_frames_of_other_libraries():
    assert_frame_equal(dl.from_arrow(ROWS.to_arrow()).collect(), ROWS)
    assert dl.from_pandas(pd.DataFrame({"x": [1.5, None], "y": ["a", "b"]})).collect().rows() == [
        (1.5, "a"),
        (None, "b"),
    ]


def test_a_large_frame_travels_in_slices_and_later_changes_to_it_do_not():
    frame = pl.select(id=pl.int_range(2_000_000)).with_columns(text=pl.format("row number {}", "id"))
    dataset, expected = dl.from_polars(frame), frame.clone()
    frame[0, "id"] = -1
    batches = list(dataset.iter_batches())
    assert len(batches) > 3
    assert_frame_equal(pl.concat(batches), expected)


@pytest.mark.parametrize(("rows", "blocks"), [(0, None), (0, 3), (2, 5), (1_000, 7), (3_000_000, None)])
def test_range(rows, blocks):
    assert_frame_equal(dl.range(rows, blocks).collect(), pl.select(id=pl.int_range(rows)))


def test_files_from_reading_to_writing_and_back(tmp_path):
    path = write(tmp_path / "a.csv", ROWS.write_csv())
    dl.read_csv(path, columns=["s", "a"], row_index_name="n").write_parquet(tmp_path / "out")
    assert_frame_equal(dl.read_parquet(tmp_path / "out").collect(), ROWS["s", "a"].with_row_index("n"))


def test_an_executors_input_error_reaches_the_program(tmp_path, capsys):
    path = write(tmp_path / "a.csv", "a,b\n" + "1,2\n" * 500 + "x,2\n3\n")
    with pytest.raises(dl.InputError, match=r"a\.csv, line 503"):
        dl.read_csv(path).count()
    assert dl.read_csv(path, ignore_errors=True).collect().height == 501
    assert "2 bad records" in capsys.readouterr().err


def test_training_and_validation_sides_after_a_function_are_disjoint():
    rows = dl.range(600, 3).map_batches(lambda frame: frame.with_columns(x=pl.col("id") / 2))
    training, validation = rows.split([0.8, 0.2], by="x", name="held out")

    def fit(gang):
        seen = [batch["id"] for epoch in gang.epochs(1) for batch in epoch.batches(64)]
        return np.concatenate(seen + [batch["id"] for batch in gang.validation(64)])

    result = dl.train(fit, training, validation=validation, workers=2)
    assert sorted(np.concatenate(result.values)) == list(range(600))


def test_a_function_that_cannot_be_pickled_is_refused_before_any_work():
    lock, rows = threading.Lock(), dl.range(3)
    locked = pl.col("id").map_batches(lambda ids: lock and ids, pl.Int64, is_elementwise=True).alias("x")
    for build in (rows.select, rows.group_by("id").agg):
        with pytest.raises(dl.PlanError, match="cannot pickle"):
            build(locked)
    with pytest.raises(dl.Error, match=r"map_batches.*cannot be pickled"):
        rows.map_batches(lambda frame: lock and frame).count()
