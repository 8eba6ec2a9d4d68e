"""A split keeps the sides that it had in 0.4.0. Where it cannot, a model of then is not scored on it."""

import datetime as dt
from functools import partial
from weakref import WeakKeyDictionary

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data.planner import split_mixes
from drumline.protocol.types import NONCE_VARIABLE
from tests.training.programs import order_sensitive

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col
VERSION = "DRUMLINE_DATASET_VERSION"


@pytest.fixture(autouse=True)
def new_program(monkeypatch):
    """Forgets the models and splits of other tests."""
    monkeypatch.setattr(split_mixes, "_used", WeakKeyDictionary())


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
def test_a_job_that_0_4_began_keeps_the_sides_of_then(connected, call):
    """One side may be in a write that has finished."""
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="workers get the variable as the program connects"
)
def test_a_version_that_is_named_after_connecting_holds_in_tasks(monkeypatch):
    monkeypatch.setenv(VERSION, "4")
    side = held_out(EQUAL["ns"][1])
    assert dl.get(dl.remote(lambda: side.collect()).remote()).equals(side.collect())


def test_a_model_of_0_4_may_stand_beside_keys_whose_type_shows_only_in_their_rows(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv(VERSION, "4")
        dl.train(order_sensitive(1, 50), dl.range(100), workers=1, name="unknown keys")
    dl.load_checkpoint("unknown keys")
    rows = dl.range(100).with_columns(x=c("id") / 2).map_batches(lambda frame: frame).repartition(3)
    assert sum(side.count() for side in rows.random_split([0.5, 0.5], by="id")) == 100
    with pytest.raises(dl.PlanError, match=f"set {VERSION} to 4"):
        rows.random_split([0.5, 0.5], by="x")[0].count()


def test_version_4_gives_nanoseconds_their_sides_of_then(monkeypatch):
    monkeypatch.setenv(VERSION, "4")
    ids = set(held_out(EQUAL["ns"][1]).collect()["id"])
    assert sorted(set(range(20)) - ids) == [1, 8, 10, 12, 13, 15, 18]


@pytest.mark.parametrize("after_a_function", [False, True])
@pytest.mark.parametrize("kind", ["ns", "ms", "float", "nested"])
def test_a_model_of_0_4_is_not_scored_on_keys_that_have_moved(kind, after_a_function, monkeypatch):
    """On any files, since a key's side outlasts them."""

    def count(key):
        rows = dl.range(100).map_batches(lambda frame: frame) if after_a_function else dl.range(100)
        return rows.with_columns(key=key).random_split([0.5, 0.5], by="key")[1].count()

    with monkeypatch.context() as patch:
        patch.setenv(VERSION, "4")
        name = f"old keys {kind} {after_a_function}"
        dl.train(order_sensitive(1, 50), dl.range(200), workers=1, name=name)
    dl.load_checkpoint(name)
    assert count(EQUAL[kind][0])
    with pytest.raises(dl.PlanError, match=f"set {VERSION} to 4"):
        count(EQUAL[kind][1])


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


@pytest.mark.parametrize(
    "stored",
    [
        lambda rows: rows.unique(),
        lambda rows: rows.group_by("id").agg(c("tip").max()),
        lambda rows: rows.filter(c("id") >= 0).materialize(),
    ],
)
def test_a_model_of_0_4_is_not_scored_on_sides_that_a_null_frame_may_have_moved(stored, monkeypatch):
    def with_tips(frame):
        return frame.with_columns(tip=pl.Series([n if n < 10 else None for n in frame["id"]]))

    rows = dl.range(3000).map_batches(with_tips)
    with monkeypatch.context() as patch:
        patch.setenv(VERSION, "4")
        training = stored(rows).random_split([0.8, 0.2])[0].select("id")
        dl.train(order_sensitive(1, 500), training, workers=1, name="null frames")
    dl.load_checkpoint("null frames")
    for same in (rows.filter(c("id") > 0), rows.materialize()):
        assert same.random_split([0.8, 0.2])[1].count()
    with pytest.raises(dl.PlanError, match=f"set {VERSION} to 4"):
        stored(rows).random_split([0.8, 0.2])[1].count()


def test_a_model_of_0_4_is_not_scored_on_sides_that_a_functions_whole_block_may_have_moved(monkeypatch):
    rows = dl.range(100).repartition(1).map_batches(lambda frame: frame, schema={"id": pl.Int64}).sort("id")
    with monkeypatch.context() as patch:
        patch.setenv(VERSION, "4")
        dl.train(order_sensitive(1, 50), rows.random_split([0.8, 0.2])[0], workers=1, name="whole block")
    dl.load_checkpoint("whole block")
    with pytest.raises(dl.PlanError, match=f"set {VERSION} to 4"):
        rows.random_split([0.8, 0.2])[1].count()


@pytest.mark.parametrize(
    ("time", "then"),
    [
        pytest.param(
            "2027-01-{:02}T10:00:00.000001001",
            "2027-01-{:02}T10:00:00.000001",
        ),
        pytest.param(
            "27-01-{:02}",
            "0027-01-{:02}",
            marks=pytest.mark.xfail(
                strict=True, reason="0.4.0 misread the key as a date, and now it is text"
            ),
        ),
    ],
)
def test_version_4_gives_a_guessed_time_its_side_of_then(tmp_path, monkeypatch, time, then):
    monkeypatch.setenv(VERSION, "4")
    days = pl.DataFrame({"id": range(1, 29)})
    days.with_columns(at=pl.Series(map(time.format, days["id"]))).write_csv(tmp_path / "a.csv")
    old = pl.Series(map(then.format, days["id"]))
    old = days.with_columns(at=old.str.to_datetime(time_unit="us") if "T" in then else old.str.to_date())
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
@pytest.mark.parametrize("loads_first", [False, True])
@pytest.mark.parametrize(
    "split",
    [
        lambda rows: rows.random_split([0.5, 0.5], by="day"),
        lambda rows: rows.rename({"day": "at"}).materialize().random_split([0.5, 0.5], by=["id", "at"]),
        lambda rows: rows.with_columns(c("day").str.to_date("%y-%m-%d")).random_split([0.5, 0.5], by="day"),
        pytest.param(
            lambda rows: rows.random_split([0.5, 0.5], by=c("day").str.to_date("%y-%m-%d").alias("at")),
            marks=pytest.mark.xfail(strict=True, reason="a computed key may never have had the year in it"),
        ),
    ],
    ids=["as read", "renamed", "parsed", "computed"],
)
def test_a_model_of_0_4_is_not_scored_on_days_with_a_short_year(
    tmp_path, monkeypatch, place, loads_first, split
):
    monkeypatch.setenv(VERSION, "4")
    dl.train(order_sensitive(1, 50), dl.range(100), workers=1, name="short years")
    rows = short_years(tmp_path, place)
    steps = [split(rows)[1].count, lambda: dl.load_checkpoint("short years")][:: -1 if loads_first else 1]
    steps[0]()
    assert rows.random_split([0.5, 0.5], by="shop")[1].count()
    for named in ("4", ""):
        monkeypatch.setenv(VERSION, named)
        with pytest.raises(dl.PlanError, match="year of two digits"):
            steps[1]()
    monkeypatch.setenv(VERSION, "5")
    assert all(step() for step in steps)


def test_a_job_that_0_4_began_does_not_split_by_days_with_a_short_year(connected, tmp_path):
    short_years(tmp_path, "folder")
    program = f"""
        import os, drumline as dl
        del os.environ["{NONCE_VARIABLE}"]
        dl.connect()
        dl.read_csv({str(tmp_path)!r}).random_split([0.5, 0.5], by="day")[1].count()
    """
    ended = connected.cli("submit", connected.write(program), check=False)
    assert "year of two digits" in ended.stdout + ended.stderr


def open_bug(before, reason):
    return pytest.param(before, marks=pytest.mark.xfail(strict=True, reason=reason))


def dated(frame, day):
    return shuffled(frame).select(pl.lit(day).alias("first"), "id", last=pl.lit(day))


@pytest.mark.parametrize(
    "before",
    [
        lambda rows, _: rows.map_batches(lambda frame: stamped(shuffled(frame))),
        lambda rows, at: rows.map_batches(partial(dated, day=at)),
        open_bug(
            lambda rows, _: rows.map_batches(lambda frame: shuffled(frame) if frame["id"][0] else frame),
            "only the first frames are compared",
        ),
        lambda rows, _: rows.map_batches(shuffled).materialize(),
        lambda rows, _: rows.repartition(by=c("id") % 50).map_batches(shuffled).materialize(),
        open_bug(
            lambda rows, _: rows.map_batches(shuffled).materialize().map_batches(stamped),
            "the values that Python code gives stored rows may vary",
        ),
        open_bug(
            lambda rows, _: rows.map_batches(shuffled).unique("id").materialize(),
            "only the last stage of a materialize is run again",
        ),
        open_bug(
            lambda rows, _: rows.map_batches(shuffled).materialize().repartition(4),
            "stored frames are cut by their order",
        ),
    ],
    ids=[
        "stamped",
        "stamped by the day",
        "only in later blocks",
        "materialized",
        "materialized by key",
        "materialized before a function",
        "shuffled and materialized",
        "materialized and cut",
    ],
)
def test_two_programs_get_disjoint_sides_after_any_unordered_function(before):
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


@pytest.mark.xfail(strict=True, reason="a step that goes by a shuffle's order is now planned alone")
def test_a_split_of_first_rows_after_a_join_has_the_sides_of_0_4(monkeypatch):
    """A model in a file of the user's own has nothing else to go by."""
    side = joined(dl.range(2_000_000)).unique("id").select("id").random_split([0.99, 0.01])[1]
    now = side.collect()["id"].sort()
    monkeypatch.setenv(VERSION, "4")
    assert now.equals(side.collect()["id"].sort())


def with_rare_tips(frame):
    return frame.with_columns(tip=pl.Series([1.5 if n % 4000 == 7 else None for n in frame["id"]]))


def widened(frame):
    return frame.with_columns(wide=c("id").repeat_by(1200))


@pytest.mark.parametrize(
    "then",
    [
        lambda rows: rows.map_batches(lambda frame: frame),
        lambda rows: rows.map_batches(with_rare_tips).map_batches(lambda frame: frame.iter_slices(100)),
        open_bug(lambda rows: rows.map_batches(widened), "a result of over 64 MiB stays in its parts"),
        open_bug(lambda rows: rows.with_columns(wide=c("id").repeat_by(1200)), "a large result is cut"),
        open_bug(
            lambda rows: rows.map_batches(
                lambda frame: frame.with_columns(wide=c("id").repeat_by(200))
            ).materialize(),
            "a frame of over 8 MiB is stored in parts",
        ),
    ],
    ids=["another", "two more", "one that expands it", "an expression that expands it", "a store"],
)
def test_two_programs_get_disjoint_sides_after_an_unordered_function_and_another(then):
    def side(at):
        rows = then(dl.range(9000).map_batches(lambda frame: stamped(shuffled(frame))))
        return rows.random_split([0.5, 0.5])[at].select("id").collect()

    assert pl.concat([side(0), side(1)])["id"].sort().to_list() == list(range(9000))


def test_a_split_calls_a_materialized_function_again_only_once_and_keeps_its_sides(tmp_path, monkeypatch):
    def noted(frame):
        with open(tmp_path / "calls", "a") as calls:
            calls.write(".")
        return frame.reverse()

    sides = (stored := dl.range(900, 3).map_batches(noted).materialize()).random_split([0.5, 0.5])
    now, calls = sides[0].collect(), (tmp_path / "calls").read_text()
    assert sides[1].count() == 900 - now.height
    monkeypatch.setenv(VERSION, "4")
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
