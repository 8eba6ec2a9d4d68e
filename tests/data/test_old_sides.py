"""A split keeps the sides that it had in 0.4.0. Where it cannot, a model of then is not scored on it."""

from weakref import WeakKeyDictionary

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data.planner import split_mixes
from tests.training.programs import order_sensitive

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col
VERSION = "DRUMLINE_DATASET_VERSION"


def shuffled(frame):
    return frame[np.random.default_rng().permutation(frame.height)]


def stamped(frame):
    return frame.with_columns(stamp=np.random.default_rng().integers(2**62))


def joined(rows):
    return rows.join(rows.select("id", other=c("id") % 7), on="id", how="full", coalesce=True)


@pytest.mark.parametrize(
    "before",
    [
        lambda rows: rows.map_batches(lambda frame: frame.reverse()),
        lambda rows: rows.map_batches(stamped).filter(c("id") % 3 > 0),
        lambda rows: rows.map_batches(shuffled).sort("id"),
        lambda rows: rows.repartition(by=c("id") % 100).map_batches(lambda frame: frame),
        lambda rows: rows.unique("id").map_batches(lambda frame: frame),
    ],
    ids=["reversed", "stamped", "sorted afterwards", "whole keys", "after a shuffle"],
)
def test_a_split_after_a_function_with_one_order_has_the_sides_of_0_4(before, monkeypatch):
    def held_out():
        return before(dl.range(300_000)).random_split([0.9, 0.1])[1].collect()["id"].sort()

    now = held_out()
    monkeypatch.setenv(VERSION, "4")
    assert now.equals(held_out())


@pytest.mark.parametrize(
    ("seed", "dtype"), list(enumerate([pl.Datetime("ms"), pl.Datetime("ns"), pl.Float64], 100)), ids=str
)
def test_a_key_is_on_the_side_that_it_had_in_0_4(seed, dtype, monkeypatch):
    days = dl.range(100).with_columns(day=(c("id") * 86_400 * 10**6).cast(dtype))
    side = days.random_split([0.5, 0.5], seed, by="day")[0]
    now = side.collect()
    monkeypatch.setenv(VERSION, "4")
    assert now.equals(side.collect())


@pytest.mark.parametrize(
    ("seed", "types"), [(110, [pl.Datetime("us"), pl.Datetime("ns")]), (111, [pl.Int32, pl.Float64])], ids=str
)
def test_a_key_that_would_be_on_two_sides_in_two_types_is_refused(seed, types):
    days = pl.select(day=pl.int_range(366) * 1000).cast(types[0])

    def held_out(rows, seed=seed):
        return rows.random_split([0.8, 0.2], seed, by="day")[1].collect()

    first, other = held_out(dl.from_polars(days)), dl.from_polars(days.cast(types[1]))
    with pytest.raises(dl.PlanError, match=r"would not get the same part.*Cast"):
        held_out(other)
    assert held_out(other.cast(types[0])).equals(first)
    assert held_out(other, seed + 10).height


@pytest.mark.parametrize("loads", ["first", "last", "in a function", "to start from"])
def test_a_model_of_0_4_is_not_scored_on_sides_that_have_changed(tmp_path, monkeypatch, loads):
    def sides(step=lambda rows: joined(rows).unique("id"), folder="old"):
        return step(dl.read_parquet(tmp_path / folder)).select("id").random_split([0.8, 0.2])

    for folder in ("old", "new"):
        pl.select(id=pl.int_range(1000)).write_parquet(tmp_path / folder / "a.parquet", mkdir=True)
    with monkeypatch.context() as patch:
        patch.setenv(VERSION, "4")
        dl.train(order_sensitive(1, 50), sides()[0], workers=1, name=(name := f"old sides {loads}"))
    steps = [lambda: sides()[1].count(), lambda: dl.load_checkpoint(name)][:: -1 if loads == "first" else 1]
    if loads == "in a function":
        steps[1] = sides()[1].map_batches(lambda frame: dl.load_checkpoint(name) and frame).count
    if loads == "to start from":
        steps[1] = lambda: dl.train(order_sensitive(1, 50), dl.range(100), workers=1, init_from=name)
    steps[0]()
    assert sides(lambda rows: rows.unique("id"))[1].count() and sides(folder="new")[1].count()
    with pytest.raises((dl.PlanError, dl.TaskError), match=f"set {VERSION} to 4"):
        steps[1]()
    for version in "45":
        monkeypatch.setenv(VERSION, version)
        assert all(step() for step in steps)


@pytest.mark.xfail(
    strict=True, reason="a draw goes by the stored ticks, and only one program's units are compared"
)
def test_two_programs_give_a_time_one_side_whatever_its_unit(monkeypatch):
    def held_out(unit):
        monkeypatch.setattr(split_mixes, "_used", WeakKeyDictionary())  # As in a new program.
        days = dl.range(100).with_columns(
            day=(c("id") * 1000).cast(pl.Datetime("us")).dt.cast_time_unit(unit)
        )
        return days.random_split([0.5, 0.5], by="day")[1].collect()["id"]

    assert held_out("us").equals(held_out("ns"))


@pytest.mark.xfail(strict=True, reason="the function's order is not noticed, or a cut has gone by it")
@pytest.mark.parametrize(
    "before",
    [
        lambda rows: rows.map_batches(shuffled).repartition(2),
        lambda rows: rows.map_batches(lambda frame: stamped(shuffled(frame))),
        lambda rows: rows.map_batches(lambda frame: shuffled(frame) if frame["id"][0] else frame),
    ],
    ids=["cut again", "stamped", "only in later blocks"],
)
def test_two_programs_get_disjoint_sides_after_any_unordered_function(before):
    def side(at):  # Each is of a dataset of its own, as in two programs.
        return before(dl.range(900, 3)).random_split([0.5, 0.5])[at].collect()

    assert side(0).join(side(1), on="id").is_empty()


@pytest.mark.xfail(strict=True, reason="a step that goes by a shuffle's order is now planned alone")
def test_a_split_of_first_rows_after_a_join_has_the_sides_of_0_4(monkeypatch):
    """A model in a file of the user's own has nothing else to go by."""
    side = joined(dl.range(2_000_000)).unique("id").select("id").random_split([0.99, 0.01])[1]
    now = side.collect()["id"].sort()
    monkeypatch.setenv(VERSION, "4")
    assert now.equals(side.collect()["id"].sort())
