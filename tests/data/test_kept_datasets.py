"""Rows that outlive their job."""

import datetime
import decimal
from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from tests.support.waiting import wait_for


def listed(cluster, name):
    return [each for each in cluster.json("datasets", "list") if each["name"] == name]


@pytest.mark.parametrize("rows", [0, 2])
def test_types_and_values_come_back(connected, rows):
    frame = pl.DataFrame(
        {
            "text": ["é", None],
            "kind": pl.Series(["b", "a"], dtype=pl.Enum(["a", "b"])),
            "wide": pl.Series([2**100, None], dtype=pl.Int128),
            "price": [decimal.Decimal("1.25"), None],
            "day": [datetime.date(2027, 1, 8), None],
            "nested": [{"a": [1.5, None]}, None],
            "none": [None, None],
        }
    ).head(rows)
    assert_frame_equal(dl.from_polars(frame).keep(f"types/{rows}", days=1).collect(), frame)
    assert_frame_equal(dl.kept(f"types/{rows}").collect(), frame)


def test_rows_keep_their_order_and_can_be_filtered(connected):
    rows = dl.range(600_000, blocks=7).with_columns(x=pl.col("id").hash(1)).sort("x")
    kept, expected = rows.keep("sorted", days=1), rows.collect()
    assert_frame_equal(kept.collect(), expected)
    few = pl.col("id") < 9
    assert_frame_equal(kept.filter(few).select("x").collect(), expected.filter(few).select("x"))


def test_a_taken_name_runs_nothing_and_stays_longer(connected):
    dl.range(3).keep("taken", days=1)
    again = dl.range(5).map_batches(lambda _: 1 / 0).keep("taken", days=3)
    (found,) = listed(connected, "taken")
    assert again.count() == found["rows"] == 3
    assert found["expires_at"] - found["kept_at"] > 2 * 86_400


def test_writers_of_one_name_get_the_same_rows(connected):
    with ThreadPoolExecutor() as pool:
        counts = set(pool.map(lambda n: dl.range(n).keep("race", days=1).count(), [10, 20, 30]))
    assert [each["rows"] for each in listed(connected, "race")] == list(counts)


def test_deleting_frees_the_name_and_spares_a_reader(connected):
    old = dl.range(10).keep("again", days=1)
    connected.cli("datasets", "delete", "again")
    other = connected.run("import drumline as dl\ndl.kept('again')\n", check=False)
    assert "no dataset is named 'again'" in other.stderr
    assert dl.range(20).keep("again", days=1).count() == dl.kept("again").count() == 20
    assert old.collect()["id"].sum() == 45
    assert "deleted" in connected.cli("datasets").stdout


def test_a_dataset_goes_when_its_days_are_over(connected):
    connected.run("import drumline as dl\nassert dl.range(5).keep('brief', days=1e-9).count() == 5\n")
    wait_for(lambda: not listed(connected, "brief"), "the dataset to go")


def test_a_kept_side_is_not_split_again_by_the_same_seed(connected):
    side, _ = dl.range(1000).random_split([0.5, 0.5], seed=1, by="id")
    with pytest.raises(dl.PlanError, match="one side of an earlier split"):
        side.keep("side", days=1).random_split([0.5, 0.5], seed=1, by="id")[0].count()


def test_kept_rows_remember_their_codes(connected):
    from drumline.data import codes

    rows = dl.from_polars(pl.DataFrame({"city": ["a", "b", "a"]}))
    coded = dl.Vocabulary.fit(rows, ["city"]).transform(rows)
    assert codes.footer_notes(coded.keep("coded", days=1).plan) == codes.footer_notes(coded.plan) != {}


@pytest.mark.parametrize(
    ("name", "days"), [("", 1), (7, 1), ("a\n", 1), ("a" * 201, 1), ("a", 0), ("a", "1"), ("a", float("nan"))]
)
def test_bad_arguments_are_refused(name, days):
    with pytest.raises(dl.PlanError, match="keep: "):
        dl.range(1).keep(name, days=days)
