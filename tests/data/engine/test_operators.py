"""Operators on inputs large enough to be shuffled, split again and shared out."""

import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.planner import aggregates, sizes

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def same_rows(got, expected):
    assert got.schema == expected.schema
    assert got.height == expected.height
    assert np.array_equal(np.sort(got.hash_rows().to_numpy()), np.sort(expected.hash_rows().to_numpy()))


def both(rows, blocks, *columns, **named):
    eager = pl.DataFrame({"id": pl.int_range(rows, eager=True)})
    return [each.with_columns(*columns, **named) for each in (dl.range(rows, blocks), eager)]


def wide(number):
    return number.cast(pl.String).str.pad_start(200, "x")


def stage_names():
    return [stage.name for stage in dl.connect().progress.stages]


@pytest.fixture(autouse=True)
def _fresh_progress(connected):
    dl.connect().progress.stages.clear()


@pytest.mark.parametrize("how", ["inner", "left", "right", "full", "semi", "anti"])
def test_shuffle_join_with_a_hot_key_on_each_side(how):
    def keys(hot, hole):
        key = pl.when(c("id") % 2 == 0).then(hot).otherwise(c("id"))
        return pl.when(c("id") % 101 != 100).then(
            pl.when(c("id") % 7 == hole).then(-key - hole).otherwise(key)
        )

    left = both(260_000, 7, k=keys(hot=1001, hole=2).cast(pl.Int32), a=wide(c("id")))
    right = both(260_000, 5, k=keys(hot=1003, hole=3), b=wide(c("id") * 3))
    got, expected = (a.join(b, on="k", how=how) for a, b in zip(left, right, strict=True))
    same_rows(got.collect(), expected)
    assert not any("broadcast" in name for name in stage_names()) or how in ("semi", "anti")


@pytest.mark.parametrize("how", ["semi", "anti"])
def test_one_key_that_is_too_large_on_both_sides(how):
    key = pl.when(c("id") % 10 > 0).then(wide(pl.lit(0))).otherwise(wide(c("id")))
    left, right = both(200_000, 4, k=key), both(190_000, 3, k=key)
    got, expected = (a.join(b, on="k", how=how) for a, b in zip(left, right, strict=True))
    same_rows(got.collect(), expected)


@pytest.mark.parametrize("how", ["inner", "full"])
def test_many_to_many_join_comes_in_bounded_frames(how):
    left, right = dl.range(4000).with_columns(k=c("id") % 2), dl.range(4000).with_columns(k=c("id") % 2)
    sizes_seen, total = [], 0
    for frame in left.join(right, on="k", how=how).iter_batches():
        sizes_seen.append(frame.estimated_size())
        total += (frame["id"] * frame["id_right"]).sum()
    assert total == sum(range(0, 4000, 2)) ** 2 + sum(range(1, 4000, 2)) ** 2
    assert max(sizes_seen) <= 2 * sizes.FRAME_BYTES


def test_the_step_after_a_join_gets_its_pairs_a_frame_at_a_time():
    def height(column):
        return pl.repeat(len(column), len(column), dtype=pl.Int64, eager=True)

    side = dl.range(1500).with_columns(k=c("id") // 1500)
    pairs = side.join(side, on="k").select(
        seen=(c("id") + c("id_right")).map_batches(height, pl.Int64, is_elementwise=True)
    )
    count, most = pairs.select(pl.len(), c("seen").max()).collect().row(0)
    assert count == 1500**2
    assert most * 32 <= sizes.FRAME_BYTES + 1500 * 32  # Both keys count, and one row's pairs stay together.


def test_a_small_left_side_is_broadcast():
    small, large = both(100, 1, k=c("id") * 3), both(700_000, 9, k=c("id") % 1000, pad=wide(c("id")))
    got, expected = (a.join(b, on="k") for a, b in zip(small, large, strict=True))
    same_rows(got.collect(), expected)
    assert not any("shuffle" in name for name in stage_names())


SPLIT = [
    c("v").sum(),
    c("v").mean(),
    c("f").std(),
    c("f").var(ddof=0),
    c("s").min(),
    c("v").first(),
    c("v").last(),
    c("v").count(),
    c("v").null_count(),
    pl.len(),
    pl.len().cast(pl.Int64) * 2,
    (c("v") > 90).any(),
    (c("v") > 0).all(),
    c("v").filter(c("f") > 1e9).mean(),
    c("v").filter(c("id") % 2 == 0).sum() / pl.len(),
    pl.when(c("v").max() > 50).then(c("f").min()).otherwise(0),
    c("v", "f").max(),
    c("v").cast(pl.Int8).sum(),
    (c("v") > 3).mean(),
    c("v").sort_by("f").last(),
    c("s").sort_by("v", "id", descending=[True, False]).first(),
    c("s").max_by("f"),
]
WHOLE = [
    c("v").median(),
    c("v").n_unique(),
    c("v"),
    c("v").sort_by("f").head(2),
    (c("v") - c("v").mean()).abs().max(),
    c("v").filter(c("id") > 19_000).first(),
    c("v").cast(pl.Date).mean(),
    c("v").sum() + c("id"),
    c("v").fill_null(strategy="forward").sum(),
    pl.struct(c("v").min(), c("f").max()),
    (c("f") + float("inf")).min(),
]


@pytest.mark.parametrize("aggregate", SPLIT + WHOLE, ids=str)
def test_aggregate(aggregate):
    got, expected = both(
        20_000,
        9,
        k=pl.when(c("id") % 13 > 0).then(c("id").hash() % 3000),
        v=pl.when(c("id") % 5 > 0).then(c("id") * 7 % 100),
        f=c("id").sin() + 1e3,
        s=c("id").cast(pl.String),
    )
    assert_frame_equal(
        got.group_by("k").agg(aggregate).collect().sort("k"), expected.group_by("k").agg(aggregate).sort("k")
    )
    if any(aggregate is each for each in SPLIT):
        assert aggregates.split(["k"], [aggregate], expected.schema) is not None


def test_whole_group_aggregates_of_a_hot_key():
    got, expected = both(
        400_000, 8, k=pl.when(c("id") % 3 == 0).then(0).otherwise(c("id") % 50), s=wide(c("id"))
    )
    aggregate = [c("s").n_unique().alias("n"), c("s").sort().last(), c("id").median()]
    same_rows(got.group_by("k").agg(aggregate).collect(), expected.group_by("k").agg(aggregate))


def test_statistics_of_keys_too_large_for_a_frame_are_exact():
    got, expected = both(
        3_000_000,
        12,
        k=pl.when(c("id") % 20 > 8).then(0).when(c("id") % 20 > 0).then(None).otherwise(c("id") % 999),
        v=pl.when(c("id") % 7 > 0).then((c("id").hash() % 900_000).cast(pl.Int32)),
        f=pl.when(c("id") % 11 > 0).then(c("id").sin()).otherwise(float("nan")),
    )
    aggregate = {
        "median": c("v").median(),
        "spread": c("f").quantile(0.75, "linear") - c("f").quantile(0.1) + c("v").max(),
        "nan": c("f").quantile(0.99, "higher"),
        "day": c("v").filter(c("f") > 0).cast(pl.Date).median(),
        "none": c("v").filter(c("v") < 0).median(),
        "distinct": c("v").n_unique(),
        "largest": c("id").top_k(3).sort(),
    }
    got, expected = (each.group_by("k").agg(**aggregate) for each in (got, expected))
    assert_frame_equal(got.collect().sort("k"), expected.sort("k"), check_exact=True)


def test_a_hot_keys_sums_are_combined_beside_its_statistics():
    got, expected = both(
        3_000_000,
        12,
        k=pl.when(c("id") % 20 > 0).then(0).otherwise(c("id") % 999),
        v=pl.when(c("id") % 7 > 0).then(c("id").hash() % 900_000),
    )
    aggregate = {"sum": c("id").sum(), "p90": c("v").quantile(0.9), "distinct": c("v").n_unique()}
    same_rows(got.group_by("k").agg(**aggregate).collect(), expected.group_by("k").agg(**aggregate))
    assert max(stage.rows for stage in dl.connect().progress.stages) < 20_000


SELECTIONS = [
    c("v").top_k(5).sort(),
    c("f").bottom_k(3).sum() / pl.len(),
    c("s").top_k(2).min(),
    c("v").filter(c("v") < 0).top_k(2),
    c("v").filter(c("id") < 9).top_k(20).sort(),
    c("s").top_k_by(["v", "id"], 4, reverse=[True, False]).sort(),
    c("v").bottom_k_by("id", 30).null_count(),
    c("v").head(7),
    c("s").cast(pl.Categorical).tail(3),
    pl.concat_list("v", "id").head(2),
    pl.struct("v", "s").tail(2),
    c("v").sort().head(3),
    c("f").sort(descending=True, nulls_last=True).tail(3),
    c("s").sort_by(c("v") % 3).head(4),
    c("id").sort_by("v", descending=True, maintain_order=True).tail(4),
    (c("v") % 9).unique().sort(),
    (c("id") // 90_000).unique(maintain_order=True),
]


def test_a_few_rows_of_a_hot_key_are_chosen_frame_by_frame():
    got, expected = both(
        1_500_000,
        12,
        k=pl.when(c("id") % 20 > 0).then(0).otherwise(c("id") % 99),
        v=pl.when(c("id") % 7 > 0).then((c("id").hash() % 9000).cast(pl.Int32)),
        f=pl.when(c("id") % 11 > 0).then(c("id").sin()).otherwise(float("nan")),
        s=c("id").cast(pl.String),
    )
    for each in SELECTIONS:
        assert aggregates.split(["k"], [each], expected.schema, may_select=True) is not None, each
    others = [
        c("id").slice(1, 2),
        c("v").top_k(2).min() + c("id").head(pl.len()).max(),
    ]
    aggregate = [each.alias(str(at)) for at, each in enumerate(SELECTIONS + others)]
    got, expected = (each.group_by("k").agg(aggregate) for each in (got, expected))
    assert_frame_equal(got.collect().sort("k"), expected.sort("k"))


def test_rows_are_not_grouped_before_the_shuffle_if_keys_hardly_repeat():
    got, expected = both(
        120_000,
        3,
        k=c("id").hash() % 1_000_000,
        v=pl.when(c("id") % 5 > 0).then(c("id") * 7 % 100),
        f=c("id").sin() + 1e3,
        s=c("id").cast(pl.String),
    )
    aggregate = [each.name.prefix(f"{at} ") for at, each in enumerate(SPLIT)]
    got, expected = (each.group_by("k").agg(aggregate) for each in (got, expected))
    assert_frame_equal(got.collect().sort("k"), expected.sort("k"))


@pytest.mark.parametrize("blocks", [3, 2500])
def test_rows_of_a_columnar_source_are_numbered_without_being_stored(blocks):
    got = dl.range(5000, blocks).filter(c("id") % 3 > 0).with_row_index(offset=2).collect()
    assert got.rows() == list(enumerate((id for id in range(5000) if id % 3), 2))
    assert not any("store" in name for name in stage_names())


def test_unique_drops_a_key_too_large_for_a_frame():
    got, expected = both(400_000, 8, k=pl.when(c("id") % 3 == 0).then(0).otherwise("id"), s=wide(c("id")))
    same_rows(got.unique("k", keep="none").collect(), expected.unique("k", keep="none"))


@pytest.mark.parametrize(
    "between",
    [
        lambda rows: rows.sort("id", descending=True),
        lambda rows: rows.unique("id"),
        lambda rows: rows.join(dl.range(200_000), on="id"),
        lambda rows: dl.concat([rows.filter(c("id") % 2 == half) for half in (0, 1)]),
    ],
    ids=["sort", "unique", "join", "concat"],
)
def test_keys_stay_whole_until_the_next_function(between):
    got, expected = both(200_000, 5, k=c("id") % 7)
    got = between(got.repartition(by="k"))
    same_rows(
        got.map_batches(lambda frame: frame.group_by("k", maintain_order=True).len()).collect(),
        summarise(expected),
    )
    with pytest.raises(dl.PlanError, match="just before map_batches"):
        got.drop("k").map_batches(lambda frame: frame)


@pytest.mark.parametrize(
    ("by", "descending", "nulls_last"),
    [(["f"], False, False), (["f"], True, True), (["hot", "s"], [True, False], False), (["s"], True, False)],
)
def test_sort_is_stable_across_partitions(by, descending, nulls_last):
    got, expected = both(
        600_000,
        11,
        f=pl.when(c("id") % 9 > 0).then((c("id").hash() % 5000 - 0.0) / (c("id") % 17)),
        hot=pl.when(c("id") % 3 == 0).then(7).otherwise(c("id") % 100),
        s=pl.when(c("id") % 11 > 0).then((c("id").hash(1) % 999).cast(pl.String)),
    )
    got, expected = (
        each.sort(by, descending=descending, nulls_last=nulls_last, maintain_order=True)
        for each in (got, expected)
    )
    assert_frame_equal(got.collect(), expected)
    assert sum("shuffle" in name for name in stage_names()) == 1
    assert_frame_equal(got.head(7), expected.head(7))


@pytest.mark.parametrize(
    ("by", "descending"), [(["f"], False), (["f"], True), (["is_wide"], False), (["s", "f"], [True, False])]
)
def test_sort_splits_a_range_of_wide_rows_again(by, descending):
    is_wide = c("id") % 400 == 0
    got, expected = both(
        1_000_000,
        10,
        is_wide=is_wide,
        f=pl.when(~is_wide).then(c("id").sin()).when(c("id") % 3 > 0).then(2 + c("id") % 11),
        s=(c("id") % 7).cast(pl.String).str.pad_start(pl.when(is_wide).then(30_000).otherwise(1), "x"),
    )
    got, expected = (each.sort(by, descending=descending, maintain_order=True) for each in (got, expected))
    assert_frame_equal(got.collect(), expected)
    largest = got.select(
        size=c("s").str.len_bytes().map_batches(bytes_of_frame, pl.Int64, is_elementwise=True)
    )
    assert largest.collect()["size"].max() <= sizes.FRAME_BYTES


def bytes_of_frame(row_bytes):
    return pl.repeat(row_bytes.sum(), len(row_bytes), dtype=pl.Int64, eager=True)


@pytest.mark.parametrize("keep", ["first", "last", "none"])
def test_unique_follows_input_order(keep):
    got, expected = both(500_000, 6, k=c("id").hash() % 300_000)
    same_rows(got.unique("k", keep=keep).collect(), expected.unique("k", keep=keep))


def summarise(frame):
    return frame.group_by("k", maintain_order=True).len()


@pytest.mark.parametrize("n", [None, 3, 1500])
def test_repartition_keeps_keys_whole_even_if_far_more_comes_than_expected(n):
    def expand(frame):
        copies = frame.join(pl.DataFrame({"copy": range(1000)}), how="cross", maintain_order="left_right")
        key = pl.when(c("id") % 3 == 0).then(-1).otherwise(c("copy") * 4 + c("id") % 4)
        return copies.select(k=key, pad=wide(c("id")))

    got = dl.range(400).map_batches(expand).repartition(n, by="k")
    got = got.map_batches(lambda frame: frame.group_by("k", maintain_order=True).len()).collect()
    same_rows(got, summarise(expand(pl.DataFrame({"id": range(400)}))))


def test_a_key_too_large_for_one_frame_is_named():
    rows = dl.range(800_000, 16).select(
        k=pl.when(c("id") % 9 > 0).then(pl.lit("depot")).otherwise(c("id").cast(str)), pad=wide(c("id"))
    )
    with pytest.raises(dl.OutOfSpaceError, match="'k': 'depot'"):
        rows.repartition(by="k").map_batches(lambda frame: frame.head(1)).count()


def test_repartition_is_even_and_keeps_order():
    frames = list(dl.range(1000, 7).filter(c("id") % 3 > 0).repartition(10).iter_batches())
    assert {frame.height for frame in frames} == {66, 67}
    assert pl.concat(frames)["id"].to_list() == [i for i in range(1000) if i % 3]


def test_a_function_that_expands_a_thousandfold_gets_small_frames():
    def expand(frame):
        grown = frame.select(c("id").repeat_by(1000).explode())
        return grown.with_columns(made=pl.lit(grown.estimated_size()))

    [largest] = (
        dl.range(30_000).map_batches(expand).group_by(pl.lit(0)).agg(c("made").max()).collect()["made"]
    )
    assert largest <= 3 * sizes.FRAME_BYTES


@pytest.mark.usefixtures("unraced")
def test_a_shared_subplan_runs_once(tmp_path):
    def note(frame):
        with open(tmp_path / "calls", "a") as calls:
            calls.write(f"{frame.height}\n")
        return frame.with_columns(k=c("id") % 5)

    base = dl.range(1000, 4).map_batches(note)
    assert base.join(base.group_by("k").agg(c("id").mean().alias("mean")), on="k").count() == 1000
    assert sum(map(int, (tmp_path / "calls").read_text().split())) == 1000


def test_split_sides_do_not_depend_on_the_rest_of_the_query():
    base = dl.range(400_000, 5).with_columns(k=c("id") % 150_000, pad=wide(c("id")))
    groups = base.group_by("k").agg(c("pad").max(), c("id").sum())
    small, large = groups.split([0.1, 0.9], by="k", name="small")
    alone = small.select("k").collect()["k"]
    assert abs(len(alone) - 15_000) < 600
    assert sorted([*alone, *large.collect()["k"]]) == list(range(150_000))
    beside = small.join(base, on="k", how="semi").select("k").collect()["k"]
    assert beside.sort().equals(alone.sort())


def test_blocks_of_different_types_are_refused_and_null_columns_widened():
    def null_in_first(frame):
        return frame.with_columns(x=pl.lit(None) if frame["id"][0] == 0 else pl.lit("a"))

    rows = dl.range(9, 3).map_batches(null_in_first)
    assert rows.collect()["x"].to_list() == [None] * 3 + ["a"] * 6
    assert rows.repartition(by="x").collect()["x"].null_count() == 3
    mixed = dl.range(9, 3).map_batches(lambda frame: frame.with_columns(x=1 if frame["id"][0] else 1.0))
    with pytest.raises(dl.PlanError, match="'x' is"):
        mixed.collect()


@pytest.mark.parametrize(
    ("key", "other"), [({"stop": None, "line": 1}, {"stop": "a", "line": 1}), ([None], [2])], ids=str
)
def test_a_nested_key_is_one_key_though_its_null_part_has_no_type_in_some_blocks(key, other):
    def make(frame):
        return pl.DataFrame({"k": [key] if frame["id"][0] % 2 else [key, other]})

    groups = dl.range(6, 6).map_batches(make).group_by("k").len().collect()
    assert groups.sort("len").rows() == [(other, 3), (key, 6)]


def test_rows_outlive_a_drop_of_the_only_columns_that_are_named():
    rows = dl.range(9, 3).map_batches(lambda frame: frame.with_columns(x=1)).drop("id")
    assert rows.count() == 9
    assert rows.with_columns(y=2).select("y").collect().height == 9


def test_streaming_makes_little_more_than_is_taken(tmp_path):
    def note(frame):
        (tmp_path / str(frame["id"][0])).touch()
        return frame

    rows = dl.range(500, 500).map_batches(note)
    batches = rows.iter_batches()
    assert [next(batches)["id"].item() for _ in range(3)] == [0, 1, 2]
    assert rows.head(2)["id"].to_list() == [0, 1]
    assert len(list(tmp_path.iterdir())) <= 8
    batches.close()


@pytest.mark.usefixtures("unraced")
def test_a_user_error_comes_once_with_its_traceback(tmp_path):
    def broken(frame):
        with open(tmp_path / "calls", "a") as calls:
            calls.write("x")
        raise ValueError("no such depot")

    with pytest.raises(dl.TaskError, match=r'(?s)map_batches\(broken\).*raise ValueError\("no such depot"\)'):
        dl.range(10).map_batches(broken).collect()
    assert (tmp_path / "calls").read_text() == "x"


def test_slots_and_stores_are_given_back(connected):
    kept = dl.range(300_000, 6).repartition(by="id").materialize()
    assert kept.count() == kept.sort("id").count() == 300_000
    del kept
    connected.wait_for_status(
        lambda status: (
            not any(n["slots_used"] or n["store_bytes"] or n["spilled_bytes"] for n in status["nodes"])
        ),
        "an idle cluster",
    )
