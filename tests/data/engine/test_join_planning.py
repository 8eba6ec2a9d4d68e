"""Joins whose sides are sampled, filtered by each other's keys, or tested inside Parquet scans."""

from datetime import date

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col
KINDS = ["inner", "left", "right", "semi", "anti"]


@pytest.fixture(scope="module")
def facts(tmp_path_factory):
    path = tmp_path_factory.mktemp("facts") / "facts.parquet"
    pl.select(id=pl.int_range(60_000)).with_columns(
        k=pl.when(c("id") % 9 > 0).then(c("id") // 3),
        day=(c("id") // 100).cast(pl.Date),
        text=pl.when(c("id") % 7 > 0).then((c("id").hash() % 5000).cast(pl.String)),
        noise=c("id").hash(1),
    ).write_parquet(path, row_group_size=5000)
    return path


def assert_same(query, *sources):
    """Gives the stages that ran. Each source is a pair of a dataset and a lazy frame."""
    (stages := dl.connect().progress.stages).clear()
    got, expected = (query(*each).collect() for each in zip(*sources, strict=True))
    assert_frame_equal(got.sort(got.columns), expected.sort(expected.columns))
    return list(stages)


def numbers(rows):
    return dl.range(rows), pl.select(id=pl.int_range(rows)).lazy()


def parquet(path):
    return dl.read_parquet(path), pl.scan_parquet(path)


@pytest.mark.parametrize("how", KINDS)
@pytest.mark.parametrize("on", [["k"], ["day"], ["text"], ["k", "text"]], ids=" ".join)
@pytest.mark.parametrize("nulls_equal", [False, True])
def test_a_scan_that_tests_keys_loses_no_partner(facts, how, on, nulls_equal):
    def query(rows):
        few = rows.filter(c("id").is_between(20_000, 20_040)).select(*on, other="id")
        return rows.join(few, on=on, how=how, nulls_equal=nulls_equal)

    assert_same(query, parquet(facts))


def test_a_scan_tests_keys_of_another_width(facts):
    def query(rows, keys):
        return rows.join(keys.filter(c("id") > 90).select(k=c("id").cast(pl.Int8)), on="k")

    assert_same(query, parquet(facts), numbers(100))


@pytest.mark.parametrize("how", ["left", "semi", "anti"])
def test_a_small_left_sides_keys_keep_the_right_from_being_shuffled(how):
    def query(few, many):
        return few.select(k=c("id") * 10**6).join(many.select(k=c("id") // 2 * 1000, v="id"), on="k", how=how)

    stages = assert_same(query, numbers(5000), numbers(6_000_000))
    assert not any("shuffle" in stage.name for stage in stages)
    assert max(stage.rows for stage in stages if "key filter > store" in stage.name) < 20_000


def test_a_filter_that_drops_no_rows_is_not_applied():
    def query(every, many):
        many = many.select(k=c("id") % 500_000, v="id")
        return every.join(many, left_on="id", right_on="k", how="left").group_by(c("id") % 3).len()

    stages = assert_same(query, numbers(500_000), numbers(3_000_000))
    assert [stage.name.rpartition(" > ")[2] for stage in stages if "key filter" in stage.name] == [
        "broadcast",
        "sample",
    ]


def test_folders_outside_a_joins_keys_are_not_read(tmp_path):
    for at in (1, 2, 3):
        pl.DataFrame({"v": [at]}).write_parquet(tmp_path / f"day=2024-01-0{at}" / "rows.parquet", mkdir=True)
    rows = dl.read_parquet(tmp_path)
    (tmp_path / "day=2024-01-03" / "rows.parquet").write_bytes(b"not Parquet")
    days = dl.from_polars(pl.DataFrame({"day": [date(2024, 1, 1), date(2024, 1, 2)]})).filter(
        c("day").is_not_null()
    )
    assert rows.join(days, on="day").collect()["v"].sort().to_list() == [1, 2]


@pytest.mark.parametrize(("repeats", "stores"), [(0, False), (2, False), (20_000, True)])
def test_a_tiny_side_is_broadcast_by_the_task_that_makes_it_unless_it_grows(repeats, stores):
    def query(rows, few):
        few = few.with_columns(v=pl.int_ranges(repeats + 0 * c("id"))).explode("v").drop_nulls()
        return rows.join(few, on="id").group_by("id").agg(c("v").sum())

    stages = assert_same(query, numbers(500_000), numbers(50))
    assert any(stage.name.endswith("drop_nulls > store") for stage in stages) == stores


def test_a_sample_finds_the_side_that_a_filter_made_small():
    def query(large, medium):
        return large.filter(c("id") % 10_000 == 0).join(medium.with_columns(v=c("id") * 2), on="id")

    stages = assert_same(query, numbers(9_000_000), numbers(1_500_000))
    assert [stage.rows for stage in stages if "broadcast" in stage.name] == [900]


@pytest.mark.usefixtures("unraced")
def test_a_function_is_not_called_for_a_sample(tmp_path):
    def noted(frame):
        with (tmp_path / "rows").open("a") as file:
            print(frame.height, file=file)
        return frame

    left = dl.range(1_000_000).map_batches(noted, schema={"id": pl.Int64})
    assert left.join(dl.range(2_000_000).filter(c("id") % 2 == 0), on="id").count() == 500_000
    assert sum(map(int, (tmp_path / "rows").read_text().split())) == 1_000_000


def scans_of(dataset):
    return [line for line in dataset.explain().splitlines() if "read_parquet" in line]


def test_each_part_of_a_filter_reaches_its_own_scan(facts):
    def query(rows):
        joined = rows.select("id", "day").join(rows.select("id", "text"), on="id")
        return joined.filter(
            c("day") > date(1970, 3, 1), c("text").str.starts_with("1"), c("text").cast(int) > 9
        )

    assert_same(query, parquet(facts))
    by_day, by_text = scans_of(query(dl.read_parquet(facts)))
    assert "1970-03-01" in by_day
    assert "starts_with" in by_text
    assert "cast" not in by_text  # It could fail on a row that the join removes.


@pytest.mark.parametrize("how", ["inner", "left", "full"])
def test_what_alternatives_imply_for_one_side_is_tested_before_a_join(facts, how):
    def query(left, right):
        joined = left.join(right.filter(c("id") % 2 == 0).select(other="noise", id=c("id")), on="id", how=how)
        return joined.filter(((c("k") < 50) & c("other").is_null()) | ((c("k") > 900) & (c("other") < 2**58)))

    assert_same(query, parquet(facts), parquet(facts))
    left, right = scans_of(query(dl.read_parquet(facts), dl.read_parquet(facts)))
    assert ("900" in left) == (how != "full")
    assert "is_null" not in right


def test_a_filter_of_several_numbers_is_not_taken_apart():
    def query(left, right):
        return (
            left.with_columns(m=c("id") % 3)
            .join(right.with_columns(n=c("id") % 2), on="id")
            .filter(pl.any_horizontal("n", "m"))
        )

    assert_same(query, numbers(10), numbers(10))


@pytest.mark.parametrize("how", ["semi", "anti"])
@pytest.mark.parametrize("dtype", [pl.Int64, pl.Int32])
def test_a_long_right_side_of_dense_keys_is_broadcast_as_a_bitmap(how, dtype):
    def query(left, right):
        key = pl.when(c("id") == 7).then(-(2**31)).when(c("id") % 11 > 0).then((c("id") % 9001) * 3 - 5000)
        left = left.with_columns(
            k=pl.when(c("id") == 7).then(-(2**31)).when(c("id") > 0).then(c("id") - 9000)
        )
        return left.join(right.select(k=key.cast(dtype)), on="k", how=how)

    stages = assert_same(query, numbers(50_000), numbers(5_000_000))
    assert any("key set" in stage.name for stage in stages)
    assert not any("shuffle" in stage.name for stage in stages)


def test_dense_keys_in_order_are_a_bitmap_though_one_stray_key_widens_every_frame():
    def query(left, right):
        key = pl.when(c("id") % 2 == 0).then(c("id")).otherwise(-1)
        return left.join(right.select(k=key), left_on="id", right_on="k", how="semi")

    stages = assert_same(query, numbers(50_000), numbers(20_000_000))
    assert not any("shuffle" in stage.name for stage in stages)
