"""`random_split` keeps the sides of the release that is named. Most of these tests name 0.5.0."""

import datetime as dt
from functools import partial

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.protocol.types import NONCE_VARIABLE, RELEASE_VARIABLE

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col
VERSION = "DRUMLINE_DATASET_VERSION"


@pytest.fixture(autouse=True)
def version_5(monkeypatch):
    monkeypatch.setenv(VERSION, "5")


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
    def side():
        return before(dl.range(300_000)).random_split([0.9, 0.1])[1].collect()["id"].sort()

    now = side()
    monkeypatch.setenv(VERSION, "4")
    assert now.equals(side())


def held_out(key):
    return dl.range(100).with_columns(key=key).random_split([0.5, 0.5], by="key")[1]


def test_arithmetic_on_nanoseconds_leaves_the_sides_of_0_4(monkeypatch):
    start, end = ((c("id") * each).cast(pl.Datetime("ns")) for each in (1000, 3000))
    trips = joined(dl.range(1_500_000).with_columns(start=start, end=end))
    span = c("end") - c("start")
    users = (
        trips.filter(span > dt.timedelta(seconds=1))
        .group_by(user=c("id") // 2)
        .agg(whole=c("end").max() - c("start").min(), mean=span.mean(), longest=span.max())
    )
    side = users.with_columns(c("whole") * 2).random_split([0.99, 0.01])[1]
    now = side.collect()
    monkeypatch.setenv(VERSION, "4")
    assert now.equals(side.collect())


DAYS = (c("id") * 86_400 * 10**6).cast(pl.Datetime("us"))
HOURS = pl.duration(hours="id", time_unit="us")
UNCHANGED = {
    "integer": c("id"),
    "text": c("id").cast(pl.String),
    "date": DAYS.dt.date(),
    "microseconds": DAYS,
    "duration": HOURS,
    "nanoseconds": (c("id") * 1000 + 1).cast(pl.Datetime("ns")),
    "far milliseconds": (c("id") + 2**62).cast(pl.Datetime("ms")),
    "fraction": c("id") + 0.5,
    "huge": (c("id") + 1) * 1e300,
    "decimal": (c("id") + 0.5).cast(pl.Decimal(10, 2)),
}
EQUAL = {
    "ns": (DAYS, DAYS.dt.cast_time_unit("ns")),
    "ms": (DAYS, DAYS.dt.cast_time_unit("ms")),
    "zone": (DAYS, DAYS.dt.cast_time_unit("ns").dt.convert_time_zone("Europe/Oslo")),
    "duration": (-HOURS, (-HOURS).dt.cast_time_unit("ns")),
    "float": (c("id") - 50, (c("id") - 50).cast(pl.Float32)),
    "large float": (c("id").cast(pl.Int128) * 2**62, c("id") * 2.0**62),
    "decimal": (c("id") * 10 - 50, (c("id") * 10 - 50).cast(pl.Decimal(10, 2))),
    "nested": tuple(
        pl.struct(days=pl.concat_list(pl.when(c("id") % 9 > 0).then(each)))
        for each in (DAYS, DAYS.dt.cast_time_unit("ns"))
    ),
}


@pytest.mark.parametrize("kind", UNCHANGED)
def test_a_key_is_on_the_side_that_it_had_in_0_4(kind, monkeypatch):
    now = held_out(UNCHANGED[kind]).select("id").collect()
    monkeypatch.setenv(VERSION, "4")
    assert now.equals(held_out(UNCHANGED[kind]).select("id").collect())


@pytest.mark.parametrize("kind", EQUAL)
def test_equal_keys_get_one_side_whatever_their_types(kind):
    one, other = (held_out(key).collect()["id"] for key in EQUAL[kind])
    assert one.equals(other)


@pytest.mark.parametrize(
    "call",
    [
        "side()",
        "dl.get(dl.remote(side).remote())",
        "dl.get(dl.remote(lambda: dl.get(dl.remote(side).remote())).remote())",
    ],
)
def test_a_job_that_0_4_began_keeps_the_sides_of_then(connected, call, monkeypatch):
    """One side may be in a write that has finished."""
    monkeypatch.delenv(VERSION)
    program = f"""
        import os, polars as pl, drumline as dl
        del os.environ["{NONCE_VARIABLE}"]  # That release gave none.
        dl.connect()
        def side():
            day = (pl.col("id") * 86_400 * 10**9).cast(pl.Datetime("ns"))
            return dl.range(20).random_split([0.5, 0.5], by=day)[0].collect()["id"].to_list()
        print({call})
    """
    assert "[1, 8, 10, 12, 13, 15, 18]" in connected.cli("submit", connected.write(program)).stdout


def test_a_job_that_0_5_began_keeps_its_sides_by_place(connected, monkeypatch):
    expected = dl.range(20).random_split([0.5, 0.5])[0].collect()["id"].to_list()
    monkeypatch.delenv(VERSION)
    program = f"""
        import os, sys, drumline as dl
        if sys.argv[1] == "old":
            os.environ.pop("{RELEASE_VARIABLE}", None)  # That release gave none.
        def side():
            return dl.range(20).random_split([0.5, 0.5])[0].collect()["id"].to_list()
        print(side(), dl.get(dl.remote(side).remote()))
    """
    assert f"{expected} {expected}" in connected.cli("submit", connected.write(program), "--", "old").stdout
    assert (
        "write split(" in connected.cli("submit", connected.write(program), "--", "new", check=False).output
    )


def test_the_version_that_a_program_names_holds_in_its_tasks(connected):
    program = """
        import polars as pl, drumline as dl
        def side():
            day = (pl.col("id") * 86_400 * 10**9).cast(pl.Datetime("ns"))
            return dl.range(20).random_split([0.5, 0.5], by=day)[0].collect()["id"].to_list()
        dl.connect()
        print(dl.get(dl.remote(side).remote()))
    """
    assert "[1, 8, 10, 12, 13, 15, 18]" in connected.run(program, env={VERSION: "4"}).stdout


def test_a_version_that_is_named_after_connecting_holds_in_tasks(monkeypatch):
    monkeypatch.setenv(VERSION, "4")
    side = held_out(EQUAL["ns"][1])
    assert dl.get(dl.remote(lambda: side.collect()).remote()).equals(side.collect())


def test_version_4_gives_nanoseconds_their_sides_of_then(monkeypatch):
    monkeypatch.setenv(VERSION, "4")
    ids = set(held_out(EQUAL["ns"][1]).collect()["id"])
    assert sorted(set(range(20)) - ids) == [1, 8, 10, 12, 13, 15, 18]


@pytest.mark.parametrize("after_a_function", [False, True])
@pytest.mark.parametrize("kind", ["ns", "ms", "float", "nested"])
def test_keys_that_have_moved_need_a_version(kind, after_a_function, monkeypatch):
    def count(key):
        rows = dl.range(100).map_batches(lambda frame: frame) if after_a_function else dl.range(100)
        return rows.with_columns(key=key).random_split([0.5, 0.5], by="key")[1].count()

    monkeypatch.delenv(VERSION)
    assert count(EQUAL[kind][0])
    with pytest.raises(dl.PlanError, match=f"set {VERSION} to 5"):
        count(EQUAL[kind][1])


def test_version_4_gives_a_guessed_time_its_side_of_then(tmp_path, monkeypatch):
    monkeypatch.setenv(VERSION, "4")
    days = pl.DataFrame({"id": range(1, 29)})
    time = "2027-01-{:02}T10:00:00.000001"
    days.with_columns(at=pl.Series(map(f"{time}001".format, days["id"]))).write_csv(tmp_path / "a.csv")
    old = days.with_columns(at=pl.Series(map(time.format, days["id"])).str.to_datetime(time_unit="us"))
    both = dl.read_csv(tmp_path, try_parse_dates=True), dl.from_polars(old)
    one, other = (rows.random_split([0.5, 0.5], by="at")[0].collect()["id"] for rows in both)
    assert one.equals(other)


def short_years(folder, place):
    for day in range(1, 29):
        in_folder = place == "folder"
        path = folder / (f"day=27-01-{day:02}/a.csv" if in_folder else f"{day}.csv")
        path.parent.mkdir(exist_ok=True)
        rows = pl.DataFrame({"id": day, "shop": f"shop {day}", "day": f"27-01-{day:02}"})
        rows.drop(["day"] * in_folder).write_csv(path)
    return dl.read_csv(folder, try_parse_dates=not in_folder)


@pytest.mark.parametrize("place", ["folder", "file"])
@pytest.mark.parametrize(
    "split",
    [
        lambda rows: rows.random_split([0.5, 0.5], by="day"),
        lambda rows: rows.rename({"day": "at"}).materialize().random_split([0.5, 0.5], by=["id", "at"]),
        lambda rows: rows.with_columns(c("day").str.to_date("%y-%m-%d")).random_split([0.5, 0.5], by="day"),
        lambda rows: rows.random_split([0.5, 0.5], by=c("day").str.to_date("%y-%m-%d").alias("at")),
    ],
    ids=["as read", "renamed", "parsed", "computed"],
)
def test_days_with_a_short_year_have_only_the_sides_of_0_5(tmp_path, monkeypatch, place, split):
    for named in ("4", ""):
        monkeypatch.setenv(VERSION, named)
        rows = short_years(tmp_path, place)
        assert rows.random_split([0.5, 0.5], by="shop")[1].count()
        with pytest.raises(dl.PlanError, match="year of two digits"):
            split(rows)[1].count()
    monkeypatch.setenv(VERSION, "5")
    assert split(rows)[1].count()


def test_a_job_that_0_4_began_does_not_split_by_days_with_a_short_year(connected, tmp_path, monkeypatch):
    monkeypatch.delenv(VERSION)
    short_years(tmp_path, "folder")
    program = f"""
        import os, drumline as dl
        del os.environ["{NONCE_VARIABLE}"]
        dl.connect()
        dl.read_csv({str(tmp_path)!r}).random_split([0.5, 0.5], by="day")[1].count()
    """
    ended = connected.cli("submit", connected.write(program), check=False)
    assert "year of two digits" in ended.stdout + ended.stderr


def dated(frame, day):
    return shuffled(frame).select(pl.lit(day).alias("first"), "id", last=pl.lit(day))


@pytest.mark.parametrize(
    "before",
    [
        lambda rows, _: rows.map_batches(lambda frame: stamped(shuffled(frame))),
        lambda rows, at: rows.map_batches(partial(dated, day=at)),
        lambda rows, _: rows.map_batches(shuffled).materialize(),
        lambda rows, _: rows.repartition(by=c("id") % 50).map_batches(shuffled).materialize(),
    ],
    ids=[
        "stamped",
        "stamped by the day",
        "materialized",
        "materialized by key",
    ],
)
def test_two_programs_get_disjoint_sides_after_an_unordered_function(before):
    def side(at):  # Each is of a dataset of its own, as in two programs.
        return before(dl.range(900, 3), at).random_split([0.5, 0.5])[at].collect()["id"]

    assert pl.concat([side(0), side(1)]).sort().to_list() == list(range(900))


@pytest.mark.parametrize(
    "cut",
    [
        lambda rows: rows.repartition(2),
        lambda rows: rows.filter(c("id") > 5).limit(500),
        lambda rows: rows.sample(500).select("id"),
        lambda rows: rows.with_row_index(),
    ],
)
def test_a_split_is_refused_if_a_step_has_gone_by_an_unordered_functions_order(cut):
    rows = dl.range(900, 3).map_batches(shuffled)
    with pytest.raises(dl.PlanError, match=r"random_split.*maintain_order"):
        cut(rows).random_split([0.5, 0.5])[0].count()
    for sound in (cut(rows.sort("id")), cut(rows).materialize()):
        assert sum(side.count() for side in sound.random_split([0.5, 0.5])) == sound.count()


def with_rare_tips(frame):
    return frame.with_columns(tip=pl.Series([1.5 if n % 4000 == 7 else None for n in frame["id"]]))


def widened(frame):
    return frame.with_columns(wide=c("id").repeat_by(1200))


@pytest.mark.parametrize(
    "then",
    [
        lambda rows: rows.map_batches(lambda frame: frame),
        lambda rows: rows.map_batches(with_rare_tips).map_batches(lambda frame: frame.iter_slices(100)),
    ],
    ids=["another", "two more"],
)
def test_two_programs_get_disjoint_sides_after_an_unordered_function_and_another(then):
    def side(at):
        rows = then(dl.range(9000).map_batches(lambda frame: stamped(shuffled(frame))))
        return rows.random_split([0.5, 0.5])[at].select("id").collect()

    assert pl.concat([side(0), side(1)])["id"].sort().to_list() == list(range(9000))


@pytest.mark.usefixtures("unraced")
def test_a_split_calls_a_materialized_function_again_only_once_and_keeps_its_sides(tmp_path):
    def noted(frame):
        with open(tmp_path / "calls", "a") as calls:
            calls.write(".")
        return frame.reverse()

    sides = (stored := dl.range(900, 3).map_batches(noted).materialize()).random_split([0.5, 0.5])
    now, calls = sides[0].collect(), (tmp_path / "calls").read_text()
    assert sides[1].count() == 900 - now.height
    assert stored.random_split([0.5, 0.5])[0].collect().equals(now)
    assert (tmp_path / "calls").read_text() == calls


@pytest.mark.parametrize("gone", ["a.parquet", "model"])
def test_materialized_rows_can_be_split_though_their_function_cannot_run_again(tmp_path, gone):
    pl.select(id=pl.int_range(900)).write_parquet(tmp_path / "a.parquet")
    (model := tmp_path / "model").write_text("weights")
    rows = dl.read_parquet(tmp_path / "a.parquet").map_batches(
        lambda frame: model.read_text() and shuffled(frame)
    )
    sides = rows.materialize().random_split([0.5, 0.5])
    (tmp_path / gone).unlink()
    assert dl.concat(sides).collect()["id"].sort().to_list() == list(range(900))


def test_python_code_may_give_unordered_stored_rows_other_values_for_each_side():
    key = c("id").map_elements(lambda _: np.random.default_rng().bytes(8).hex(), return_dtype=pl.String)
    rows = dl.range(900).map_batches(shuffled).materialize().select(key=key, id="id")
    sides = [side.collect()["id"] for side in rows.random_split([0.7, 0.3])]
    assert pl.concat(sides).sort().to_list() == list(range(900))
