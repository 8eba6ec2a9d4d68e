"""Windows, whole-dataset aggregates and as-of joins equal Polars'. WINDOW_SEEDS=2000 runs more cases."""

import os
import random
from datetime import datetime, timedelta

import polars as pl
import polars.selectors as cs
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.operators import rolling
from drumline.data.planner import sizes
from tests.data.generated_windows import (
    asof_pair,
    long_windows,
    n,
    over_time,
    t,
    table,
    time_groups,
    when,
    window_query,
    x,
)

SEEDS = int(os.environ.get("WINDOW_SEEDS", 60))
ROWS = table(random.Random(1), 300)


def cut_small(monkeypatch, block_bytes, broadcast_bytes=0):
    """The planner then cuts small tables, and their keys, as it would large ones."""
    limits = {"MIB": 200, "BLOCK_BYTES": block_bytes, "BROADCAST_BYTES": broadcast_bytes, "PARCEL_BYTES": 1}
    for name, value in limits.items():
        monkeypatch.setattr(sizes, name, value)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_generated_window_equals_polars_in_the_same_order(connected, monkeypatch, seed):
    frame, rows, query = window_query(seed)
    expected = query(frame.lazy()).collect(engine="in-memory")
    assert query(rows).schema == expected.schema
    assert_frame_equal(query(rows).collect(), expected, abs_tol=1e-6)
    cut_small(monkeypatch, [600, 2500][seed % 2], [0, 2**20][seed // 2 % 2])
    assert_frame_equal(query(rows).collect(), expected, abs_tol=1e-6)


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_a_generated_asof_join_equals_polars_in_the_left_order(connected, monkeypatch, seed):
    if seed % 3:
        cut_small(monkeypatch, [600, 4000][seed % 2], [0, 2**20][seed // 2 % 2])
    joined, expected = asof_pair(seed)
    assert_frame_equal(joined.collect(), expected)


@pytest.mark.parametrize("seed", range(SEEDS // 3))
def test_a_window_over_many_partitions_equals_polars_and_holds_none_whole(connected, monkeypatch, seed):
    frame, calls = long_windows(seed)
    cut_small(monkeypatch, [1500, 6000][seed % 2])
    monkeypatch.setattr(sizes, "KEY_BYTES", 4 * sizes.BLOCK_BYTES)
    found = dl.from_polars(frame).with_columns(**calls).collect()
    assert_frame_equal(found, frame.with_columns(**calls), abs_tol=1e-3)


@pytest.mark.parametrize("seed", range(SEEDS // 3))
def test_weighted_means_interpolation_and_offsets_equal_polars(connected, monkeypatch, seed):
    frame, calls = over_time(seed)
    if seed % 4:
        cut_small(monkeypatch, [1500, 6000][seed % 2])
    found = dl.from_polars(frame).with_columns(**calls).collect()
    assert_frame_equal(found, frame.with_columns(**calls), abs_tol=1e-3)


@pytest.mark.parametrize("seed", range(SEEDS // 3))
def test_groups_of_times_equal_polars(connected, monkeypatch, seed):
    frame, query = time_groups(seed)
    in_order, is_rolling = frame.sort("time", maintain_order=True), not seed % 5
    expected = query(in_order)
    if seed % 2:
        cut_small(monkeypatch, 20_000)
    if is_rolling:  # The rows need no sort, and keep their order.
        assert_frame_equal(query(dl.from_polars(frame)).collect(), expected, check_row_order=False)
    found = query(dl.from_polars(in_order if is_rolling else frame).repartition(5)).collect()
    if keys := [name for name in ("k", "half") if name in expected]:  # Polars leaves their order open.
        found, expected = (each.sort(keys, maintain_order=True) for each in (found, expected))
    assert_frame_equal(found, expected)


@pytest.mark.parametrize("keys", [None, "k", ["k", "j"], pl.concat_list("j"), pl.struct("j", "s")], ids=str)
def test_what_follows_windows_of_time_takes_them_in_order(connected, monkeypatch, keys):
    def query(rows):
        days = rows.group_by_dynamic("when", every="5h", group_by=keys).agg(x.sum())
        names = days.collect_schema().names()[:-2]
        steps = {"before": x.shift(), "so_far": x.cum_sum()}
        return days.with_columns(**{name: e.over(names) if names else e for name, e in steps.items()})

    cut_small(monkeypatch, 2500)
    expected = query(ROWS.sort("when").lazy()).collect()
    found = query(dl.from_polars(ROWS).repartition(7)).collect()
    assert_frame_equal(found, expected, check_row_order=keys is None)


@pytest.mark.parametrize("method", ["group_by_dynamic", "rolling"])
@pytest.mark.parametrize(
    ("key", "aggregate"),
    [
        (x > 15, x.mean().alias("mean")),
        ((pl.col("id") % 2).alias("x"), x.max().alias("most")),
        (pl.col("id", "x") // 50, x.sum().alias("sum")),
        (x > 15, pl.all().sum()),
        ((x > 15).alias("late"), pl.nth(-1).max().alias("most")),
    ],
    ids=str,
)
def test_a_computed_key_of_windows_of_time_leaves_its_column_as_it_is(connected, method, key, aggregate):
    frame = ROWS.select("hours", "id", "x").sort("hours")
    length = {"every" if method == "group_by_dynamic" else "period": "20i"}

    def query(rows):
        return getattr(rows, method)("hours", group_by=key, **length).agg(aggregate)

    assert_frame_equal(query(dl.from_polars(frame)).collect(), query(frame), check_row_order=False)


@pytest.mark.parametrize(
    ("first", "zone", "options"),
    [
        (datetime(2026, 3, 26), "Europe/Paris", {"every": "1d", "offset": "2h"}),
        (datetime(2026, 10, 22), "Europe/Paris", {"every": "1d", "offset": "2h"}),
        (datetime(2026, 3, 5), "America/New_York", {"every": "1d", "offset": "2h", "closed": "right"}),
        (datetime(2026, 1, 31), "UTC", {"every": "1mo", "start_by": "datapoint"}),
    ],
)
def test_windows_that_follow_one_another_have_each_row_once(connected, first, zone, options):
    times = pl.datetime_range(first, first + timedelta(days=70), "30m", time_zone="UTC", eager=True)
    rows = dl.from_polars(times.dt.convert_time_zone(zone).to_frame("at"))
    found = rows.group_by_dynamic("at", include_boundaries=True, **options).len().collect()
    assert found["len"].sum() == len(times)
    assert found["_upper_boundary"][:-1].equals(found["_lower_boundary"][1:])


def test_mistakes_with_windows_of_time_name_the_call():
    days = dl.from_polars(ROWS).group_by_dynamic("when", every="1d", group_by="k")
    with pytest.raises(dl.PlanError, match=r"group_by_dynamic: .*absent") as raised:
        days.agg(pl.col("absent").sum())
    assert "__drumline" not in str(raised.value)
    with pytest.raises(dl.PlanError, match=r"Use agg"):
        days.sum()
    for period in "3i", "-1d":
        with pytest.raises(dl.PlanError, match=r"rolling: .*(length|positive)"):
            days.rows.rolling("when", period=period).len()
    with pytest.raises(dl.PlanError, match="join: maintain_order"):
        days.rows.join(days.rows, on="k", maintain_order="left")


def test_a_sum_in_a_window_with_an_offset_does_not_wrap_round(connected, monkeypatch):
    rows = dl.range(600).with_columns(n=(pl.col("id") * 0 + 2**30).cast(pl.Int32))
    for _ in range(2):
        with pytest.raises(dl.PlanError, match="fit"):
            rows.select(n.sum().rolling("id", period="3i", offset="1i")).collect()
        cut_small(monkeypatch, 1500)


@pytest.mark.parametrize("last_ids", [[298, 299], [299, 0], [299, None]])
def test_rows_that_are_in_order_already_are_not_shuffled(connected, monkeypatch, last_ids):
    frame = ROWS.sort("hours").with_columns(key=pl.col("hours") // 7, id=pl.Series([*range(298), *last_ids]))
    frame = frame.with_columns(pl.when(pl.int_range(300) < 290).then("key").otherwise(10**6))
    calls = {"a": x.diff().cum_sum().over("key", order_by="id"), "b": x.rolling_sum_by("hours", "9i")}
    cut_small(monkeypatch, 2500)
    for name, call in calls.items():
        kept = dl.from_polars(frame).select(call).materialize()
        assert_frame_equal(kept.collect(), frame.select(call))
        shuffles = any("shuffle" in stage.name for stage in kept.plan.result.query.stages.values())
        assert shuffles == (name == "a" and last_ids != [298, 299])


WRITTEN_BY_HAND = [
    lambda rows: rows.select(
        pl.sql_expr(f"{call} over (partition by k order by {order}) as r{at}")
        for at, (call, order) in enumerate([("row_number()", "id"), ("sum(x)", "t"), ("count(n)", "hours")])
    ),
    lambda rows: rows.with_columns((x - x.mean()) / x.std()),
    lambda rows: rows.filter(x > x.mean().over("k"), pl.len().over("k", "j") > 3),
    lambda rows: rows.with_columns(x.clip(x.quantile(0.1), x.quantile(0.9)), n.fill_null(n.median())),
    lambda rows: rows.with_columns(trip=(t.diff() > 2).fill_null(False).cum_sum().over("k", order_by="t")),
    lambda rows: rows.select(pl.int_range(1, pl.len() + 1).over("k", order_by=when), x.sum().name.keep()),
    lambda rows: rows.select(pl.struct(x.shift(), n.max(), (t + x.min()).name.keep())),
    lambda rows: rows.select(pl.corr(x, t).over("k"), r=pl.rolling_cov(x, "hours", window_size=4)),
    lambda rows: rows.select(x.shift().map_elements(abs, pl.Float64), pl.concat_list(n).shift().list.len()),
    lambda rows: rows.select((x - x.mean()).abs().mean(), one=1, top=x.sum().over("k").max()),
    lambda rows: rows.select(x.mean().sum(), share=(x > 0).sum() / pl.len()),
    lambda rows: rows.select(when.dt.date().cum_max().over("k"), x.rolling_mean_by(when.dt.date(), "2d")),
    lambda rows: rows.select(x.cast(pl.Decimal(9, 2)).cum_sum(), (x > 0).cum_sum().over(x / x).alias("b")),
    lambda rows: rows.select((x / n).cum_max().over("j"), r=(x * 0 / n).rank().over("j")),
    lambda rows: rows.select(
        x.cum_sum().over(pl.concat_list("j")), n.shift().over(pl.struct("k")), t.diff().over(x > 0)
    ),
    lambda rows: rows.select(
        pl.when(x > 50).then(pl.concat_list(t, "hours")).forward_fill().over("k"),
        s=pl.when(x > 50).then(pl.struct("k", "s")).backward_fill(),
        k=pl.when(x > 50).then("k").forward_fill().over("j"),
    ),
]
WITH_SELECTORS = [
    lambda rows: rows.with_columns(((cs.numeric() - cs.numeric().mean()) / x.std()).name.suffix("_z")),
    lambda rows: rows.select(pl.col("n", "x").shift().over(pl.col("k", "j")), pl.nth(-1)),
    lambda rows: rows.select(pl.col("n", "x") / pl.sum_horizontal(pl.col("n", "x")).max()),
    lambda rows: rows.select(pl.all().null_count()),
    lambda rows: rows.with_columns(pl.all().forward_fill().over("k", order_by="id")),
    lambda rows: rows.filter(pl.any_horizontal(pl.col("t", "x") > pl.col("t", "x").mean())),
]


@pytest.mark.parametrize("query", WRITTEN_BY_HAND + WITH_SELECTORS)
def test_names_types_and_selectors_are_as_in_polars(connected, monkeypatch, tmp_path, query):
    cut_small(monkeypatch, 2500, 2**20)
    ROWS.write_parquet(tmp_path / "rows.parquet", row_group_size=100)
    assert_frame_equal(query(dl.read_parquet(tmp_path)).collect(), query(ROWS))
    untyped = dl.from_polars(ROWS).map_batches(lambda rows: rows)
    if query in WITH_SELECTORS:
        with pytest.raises(dl.PlanError, match="schema="):
            query(untyped)
    else:
        assert_frame_equal(query(untyped).collect(), query(ROWS))


@pytest.mark.usefixtures("unraced")
def test_an_input_runs_once_however_many_windows_read_it(connected, monkeypatch, tmp_path):
    def noted(rows):
        with open(tmp_path / "seen", "a") as log:
            log.write("." * rows.height)
        return rows

    cut_small(monkeypatch, 2500)
    rows = dl.from_polars(ROWS).map_batches(noted)
    features = rows.with_columns(a=x - x.mean(), b=x.sum().over("k"), c=x.shift().over("j", order_by="t"))
    assert features.join_asof(rows, on="t", by="k").collect().height == ROWS.height
    assert len((tmp_path / "seen").read_text()) == ROWS.height


def test_windows_with_the_same_keys_and_order_share_a_sort():
    lags = {f"lag {rows}": x.shift(rows).cum_sum().over("k", order_by="t") for rows in range(5)}
    assert dl.from_polars(ROWS).with_columns(**lags).explain().count("in order of") == 1


@pytest.mark.parametrize("wrong", [x.ewm_std(alpha=0.5) - x.mean(), pl.col("nothing").shift()])
def test_a_refusal_shows_only_what_the_user_wrote(wrong):
    with pytest.raises(dl.PlanError, match=r"^with_columns") as refusal:
        dl.from_polars(ROWS).with_columns(wrong)
    assert "__drumline" not in str(refusal.value)


def test_a_window_in_a_very_deep_expression_is_as_in_polars(connected):
    deep = sum([x] * 200).shift()
    assert_frame_equal(dl.from_polars(ROWS).select(deep).collect(), ROWS.select(deep))


def test_a_function_after_a_window_still_sees_whole_keys(connected, monkeypatch):
    cut_small(monkeypatch, 600)
    rows = dl.from_polars(ROWS).repartition(by="j").with_columns(x.shift().over("k"))
    counts = rows.map_batches(lambda frame: frame.group_by("j", maintain_order=True).len())
    assert_frame_equal(counts.collect(), ROWS.group_by("j").len(), check_row_order=False)


@pytest.mark.parametrize("window", [x.shift(250), x.rolling_median_by("when", "10y")])
def test_a_window_that_reaches_too_far_is_refused(connected, monkeypatch, window):
    cut_small(monkeypatch, 600)
    monkeypatch.setattr(sizes, "KEY_BYTES", 2000)
    with pytest.raises(dl.OutOfSpaceError, match="shorter window"):
        dl.from_polars(ROWS).select(window).collect()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({}, "either on="),
        ({"on": "t", "by_left": "k"}, "either by="),
        ({"on": t + 1}, "with_columns"),
        ({"on": "t", "by": "t"}, "twice"),
        ({"on": "t", "strategy": "closest"}, "nearest"),
        ({"on": "nothing"}, "nothing"),
        ({"left_on": "t", "right_on": "when"}, "join_asof"),
        ({"on": "t", "by_left": "j", "by_right": "s"}, "join_asof"),
        ({"on": "t", "by_left": ["j", "k"], "by_right": "j"}, "join_asof"),
        ({"on": "t", "tolerance": "1h"}, "join_asof"),
    ],
)
def test_a_wrong_asof_join_is_refused_by_its_call(options, message):
    rows = dl.from_polars(ROWS)
    with pytest.raises(dl.PlanError, match=message):
        rows.join_asof(rows, **options)


@pytest.mark.parametrize("hot_rows", [0, 1_200_000])
def test_aggregates_over_keys_that_hardly_repeat_skip_the_join(connected, monkeypatch, hot_rows):
    """The sample does not show the hot key, which is null and too large for a frame."""
    monkeypatch.setattr(sizes, "BROADCAST_BYTES", 2**20)
    monkeypatch.setattr("drumline.data.planner.windows._left_join", None)
    n = pl.col("n")
    is_hot = (n % 800_000 >= 100_000) & (n % 800_000 < 100_000 + hot_rows // 2)
    frame = pl.select(n=pl.int_range(1_600_000)).with_columns(k=pl.when(~is_hot).then(n.hash(1) % 400_000))

    def query(rows):
        return rows.with_columns(a=n.sum().over("k"), b=n.first().over("k"), c=n.median().over("k"))

    halves = dl.from_polars(frame).repartition(2).materialize()
    assert_frame_equal(query(halves).collect(), query(frame))


@pytest.mark.parametrize("dtype", [pl.Int32, pl.Boolean, pl.Decimal(9, 1), pl.Float32], ids=str)
@pytest.mark.parametrize("name", ["sum", "max", "mean"])
def test_a_weighted_window_keeps_its_fractions(connected, monkeypatch, dtype, name):
    frame = ROWS.select("id", "j", n=(pl.col("id") % 7).cast(dtype))
    weighted = getattr(n, f"rolling_{name}")(3, weights=[0.2, 0.3, 0.5])
    cut_small(monkeypatch, 600)
    for query in (
        lambda rows: rows.with_columns(a=weighted, b=weighted.over("j")).with_columns(pl.col("a") * 2),
        lambda rows: rows.group_by("j").agg(a=weighted, b=weighted.sum() * 2).sort("j"),
    ):
        expected = query(frame.cast({"n": pl.Float32 if dtype == pl.Float32 else pl.Float64}))
        found = query(dl.from_polars(frame).repartition(5)).collect()
        assert_frame_equal(found["a", "b"], expected["a", "b"], abs_tol=1e-4)


GREEDY = [
    pl.corr("x", "hours"),
    (x - x.mean()).abs().mean(),
    x.filter(n > 0).sum(),
    x.diff().max(),
    pl.col("s"),
]


@pytest.mark.parametrize("keys", [None, "k"])
@pytest.mark.parametrize(
    "window", [{"period": "40h"}, {"period": "3h", "offset": "2h", "closed": "none"}], ids=str
)
def test_windows_that_polars_would_copy_are_taken_a_few_at_a_time(connected, monkeypatch, keys, window):
    frame = (
        table(random.Random(3), 300)
        .with_columns(pl.col("k").cast(pl.String))
        .sort("when", maintain_order=True)
    )
    calls = {f"a{at}": each.rolling("when", **window) for at, each in enumerate(GREEDY)}
    assert all(rolling.copies_windows(each.alias("a")) for each in calls.values())
    assert not rolling.copies_windows(((x * n).sum() / pl.len()).rolling("when", **window).alias("a"))
    expected = frame.select(**{name: e.over(keys) if keys else e for name, e in calls.items()})
    rows = dl.from_polars(frame).select(**{name: e.over(keys) if keys else e for name, e in calls.items()})
    assert_frame_equal(rows.collect(), expected, abs_tol=1e-6)
    monkeypatch.setattr(sizes, "BLOCK_BYTES", 900)
    frame = frame.with_row_index("place").sort(keys or "place", "place")
    found = frame.select("place").hstack(
        [rolling.in_slices(frame, [keys] if keys else [], e.alias(name)) for name, e in calls.items()]
    )
    assert_frame_equal(found.sort("place").drop("place"), expected, abs_tol=1e-6)


@pytest.mark.parametrize(
    ("first", "step", "period"),
    [(datetime(2013, 11, 3, 5, 30), "1m", "1d"), (datetime(2027, 1, 28), "3h", "1mo")],
)
def test_a_window_that_looks_ahead_does_not_depend_on_the_cuts(connected, monkeypatch, first, step, period):
    times = pl.datetime_range(first, first + timedelta(days=40), step, time_zone="UTC", eager=True)
    frame = pl.concat([times[:90], times[1440:1620] if period == "1d" else times[90:]]).to_frame("at")
    frame = frame.select(pl.col("at").dt.convert_time_zone("America/New_York"))
    cut_small(monkeypatch, 100)
    found = dl.from_polars(frame).repartition(27).rolling("at", period=period, offset="0d").len()
    ends = frame["at"].dt.offset_by(period).cum_max()  # As Polars has them on one thread.
    expected = frame["at"].search_sorted(ends, "right") - pl.int_range(1, len(frame) + 1, eager=True)
    assert found.collect()["len"].to_list() == expected.to_list()


def test_no_empty_window_is_made_up(monkeypatch):
    monkeypatch.setattr(sizes, "BLOCK_BYTES", 900)
    frame, call = ROWS.select("id", "hours"), pl.col("hours").get(0).rolling("id", period="9i").alias("a")
    assert rolling.in_slices(frame, [], call).equals(frame.select(call)["a"])
