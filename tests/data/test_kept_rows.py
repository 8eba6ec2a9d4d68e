"""Rows that outlive their job."""

import contextlib
import datetime
import decimal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data import codes
from drumline.data.kept.format import encode_block


def listed(cluster, name):
    return [each for each in cluster.json("kept") if each["name"] == name]


@pytest.mark.parametrize("rows", [0, 2])
def test_types_and_values_come_back(connected, rows):
    frame = pl.DataFrame(
        {
            "text": ["é", None],
            "kind": pl.Series(["b", "a"], dtype=pl.Enum(["a", "b"])),
            "category": pl.Series(["b", None], dtype=pl.Categorical),
            "wide": pl.Series([2**100, None], dtype=pl.Int128),
            "price": [decimal.Decimal("1.25"), None],
            "at": [datetime.datetime(2027, 1, 8, tzinfo=datetime.UTC), None],
            "nested": [{"a": [1.5, None]}, None],
            "vector": pl.Series([None, [1.0, float("nan")]], dtype=pl.Array(pl.Float32, 2)),
            "narrow": pl.Series([[], None], dtype=pl.Array(pl.Int8, 0)),
            "none": [None, None],
        }
    ).head(rows)
    assert_frame_equal(dl.from_polars(frame).keep(f"types/{rows}", days=1).collect(), frame)
    assert_frame_equal(dl.kept(f"types/{rows}").collect(), frame)


def test_a_block_has_the_same_bytes_whatever_lies_under_its_nulls():
    def block(hidden):
        frame = pl.DataFrame({"x": [1, hidden, 3, hidden], "flag": [True, hidden > 0, False, hidden > 0]})
        return bytes(encode_block(frame.select(pl.when(np.arange(4) != 1).then(pl.all()))[:3])[0])

    assert block(0) == block(7)


def test_rows_keep_their_order_and_can_be_filtered(connected):
    rows = dl.range(600_000, blocks=7).with_columns(x=pl.col("id").hash(1)).sort("x")
    kept, expected = rows.keep("sorted", days=1), rows.collect()
    assert_frame_equal(kept.collect(), expected)
    few = pl.col("id") < 9
    assert_frame_equal(kept.filter(few).select("x").collect(), expected.filter(few).select("x"))
    assert dl.get(dl.remote(lambda rows: rows.count()).remote(kept)) == 600_000


def test_a_block_of_nulls_gets_the_type_of_the_others(connected):
    rows = dl.range(4, blocks=4).map_batches(lambda f: pl.DataFrame({"x": [f["id"][0] or None]}))
    assert rows.keep("nulls", days=1).collect()["x"].to_list() == [None, 1, 2, 3]


def test_a_taken_name_is_refused_or_reused_before_any_work(connected):
    dl.range(3).keep("taken", days=1)
    failing = dl.range(5).map_batches(lambda _: 1 / 0)
    with pytest.raises(dl.InputError, match="has taken the name 'taken'"):
        failing.keep("taken", days=1)
    again = failing.keep("taken", days=3, exists="reuse")
    with pytest.raises(ZeroDivisionError):
        failing.keep("taken", days=1, exists="replace")
    (found,) = listed(connected, "taken")
    assert again.count() == found["rows"] == 3
    assert found["expires_at"] - found["kept_at"] > 2 * 86_400


def test_writers_of_one_name_get_the_same_rows(connected):
    with ThreadPoolExecutor() as pool:
        counts = set(pool.map(lambda n: dl.range(n).keep("race", days=1, exists="reuse").count(), [1, 2, 3]))
    assert [each["rows"] for each in listed(connected, "race")] == list(counts)


def test_a_reader_keeps_its_version_and_cannot_undo_a_later_one(connected):
    old = dl.range(10).keep("grows", days=1)
    grown = dl.concat([old, dl.range(5)])
    grown.keep("grows", days=1, exists="replace")
    for stale in grown, grown.materialize():
        with pytest.raises(dl.InputError, match="would undo that"):
            stale.keep("grows", days=1, exists="replace")
    assert dl.kept("grows").count() == 15
    connected.cli("kept", "delete", "grows")
    with pytest.raises(dl.InputError, match="no rows have the name 'grows'"):
        dl.kept("grows")
    assert old.collect()["id"].sum() == 45
    assert "its readers end" in connected.cli("kept").stdout


@pytest.mark.parametrize("name", ["was-free", "was-taken"])
def test_a_replace_cannot_undo_what_its_program_has_not_seen(connected, name):
    add = f"import drumline as dl; dl.range(7).keep({name!r}, days=1, exists='replace')"
    if name == "was-taken":
        connected.run(add)
    with contextlib.suppress(dl.InputError):
        dl.kept(name).collect()
    connected.run(add)
    with pytest.raises(dl.InputError, match="would undo that"):
        dl.range(3).keep(name, days=1, exists="replace")
    assert dl.kept(name).count() == 7
    for count in 3, 4:
        assert dl.range(count).keep(name, days=1, exists="replace").count() == count


def test_a_run_resumes_on_its_version_and_on_no_other(connected):
    def train(epochs):
        def fit(gang):
            gang.track(total=(total := np.zeros(1)))
            for epoch in gang.epochs(epochs):
                for batch in epoch.batches(100):
                    total += gang.all_reduce(np.array([float(batch["id"].sum())]))
            return total[0]

        return dl.train(fit, dl.kept("ids"), workers=2, name="run", resume=epochs > 1).values[0]

    dl.range(1000).keep("ids", days=1)
    assert (train(1), train(2)) == (499_500, 999_000)
    dl.range(1000).select(pl.col("id") * 2).keep("ids", days=1, exists="replace")
    with pytest.raises(dl.ResumeError):
        train(3)


def test_a_worker_reads_the_programs_version_and_cannot_look_a_name_up(connected):
    rows = dl.range(5).keep("small", days=1)

    def fit(gang=None):
        with pytest.raises(dl.PlanError, match="runs again after a loss"):
            dl.kept("small")
        return rows.count()

    assert dl.train(fit, workers=1).values == [dl.get(dl.remote(fit).remote())] == [5]


def test_a_kept_side_is_not_split_again_by_the_same_seed(connected):
    side, _ = dl.range(1000).random_split([0.5, 0.5], seed=1, by="id")
    with pytest.raises(dl.PlanError, match="one side of an earlier split"):
        side.keep("side", days=1).random_split([0.5, 0.5], seed=1, by="id")[0].count()


def test_kept_rows_remember_their_codes(connected):
    rows = dl.from_polars(pl.DataFrame({"city": ["a", "b", "a"]}))
    coded = dl.Vocabulary.fit(rows, ["city"]).transform(rows)
    assert codes.footer_notes(coded.keep("coded", days=1).plan) == codes.footer_notes(coded.plan) != {}


@pytest.mark.parametrize(
    "wrong",
    [
        *({"name": name} for name in ("", 7, "a\n", "a" * 201)),
        *({"days": days} for days in (0, "1", True, float("nan"))),
        {"exists": "append"},
    ],
)
def test_bad_arguments_are_refused(wrong):
    with pytest.raises(dl.PlanError, match="keep: "):
        dl.range(1).keep(**{"name": "a", "days": 1} | wrong)


def test_keys_that_a_function_would_not_see_whole_are_refused():
    with pytest.raises(dl.PlanError, match="after keep"):
        dl.range(9).repartition(by="id").keep("a", days=1)


@pytest.mark.parametrize("way", ["reuse", "keep", "twice"])
def test_any_call_that_gives_rows_counts_as_a_read(connected, way):
    add = f"import drumline as dl; dl.range(7).keep({way!r}, days=1, exists='replace')"
    if way != "keep":
        connected.run(add)
    rows = dl.range(3).keep(way, days=1, exists="error" if way == "keep" else "reuse").collect()
    connected.run(add)
    if way == "twice":
        dl.kept(way)
    replace = dl.remote(lambda: dl.from_polars(rows).keep(way, days=1, exists="replace").count())
    with pytest.raises(dl.Error, match="would undo that"):
        dl.get(replace.remote())
    assert dl.kept(way).count() == 7
    assert dl.get(replace.remote()) == len(rows)


def test_rows_that_were_kept_and_never_queried_are_no_read(connected):
    dl.range(3).keep("latest", days=1)
    connected.run("import drumline as dl; dl.range(7).keep('latest', days=1, exists='replace')")
    assert dl.range(4).keep("latest", days=1, exists="replace").count() == 4
