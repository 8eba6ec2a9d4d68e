"""Hot and null keys are spread over tasks, and give Polars' answers. JOIN_SEEDS=2000 tries more tables."""

import os
import random
from datetime import date

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.planner import joins, query, sizes
from tests.data.engine.test_recovery import go, start
from tests.support.waiting import wait_for

c = pl.col
KINDS = ["inner", "left", "right", "full", "semi", "anti"]
KEYS = [
    pl.Series([0, 1, -1, 7, 9, 12]),
    pl.Series([0.0, -0.0, float("nan"), 1.5, float("inf"), 2.0]),
    pl.Series(["", "a", "b", "longer than a view holds", "c", "d"]),
    pl.Series(list("abcdef"), dtype=pl.Categorical),
    pl.Series([date(2020, 1, day) for day in range(1, 7)]),
    pl.Series([[1], [], [None], [1, 2], [2, 1], [3]]),
    pl.Series([{"a": a, "b": b} for a in (1, None) for b in ("x", "y", None)]),
]


@pytest.fixture
def stages(connected, monkeypatch):
    """Every stage that the test's queries add."""
    added, add_stage = [], query.Query.add_stage

    async def recording(*arguments, **options):
        added.append(stage := await add_stage(*arguments, **options))
        return stage

    monkeypatch.setattr(query.Query, "add_stage", recording)
    return added


def largest_share(stage):
    rows = [output.rows for output in stage.outputs]
    return max(rows) / sum(rows)


def random_table(rng, keys, name):
    """Each key, and null, may be absent, rare or hot. Half of the tables have a key's rows together."""
    height, weights = rng.choice([0, 5, 150, 150, 300]), rng.choices([0, 1, 1, 30], k=7)
    picks = [rng.choices([*range(6), None], [each + 0.01 for each in weights], k=height) for _ in keys]
    columns = {f"k{at}": key.gather(pl.Series(picks[at], dtype=pl.UInt32)) for at, key in enumerate(keys)}
    table = pl.DataFrame(columns)
    if rng.random() < 0.5:
        table = table[pl.Series(picks[0], dtype=pl.UInt32).arg_sort()]
    return table.with_row_index(name)


@pytest.mark.parametrize("seed", range(int(os.environ.get("JOIN_SEEDS", 60))))
def test_random_skew_gives_polars_answer(seed, connected, monkeypatch):
    rng = random.Random(seed)
    # Only the driver's sizes shrink, so that these tables are planned as large ones are.
    tiny = {"MIB": 4000, "BLOCK_BYTES": 800, "FRAME_BYTES": 1600, "BROADCAST_BYTES": -1}
    if rng.random() < 0.3:
        tiny = {}
    for name, value in tiny.items():
        monkeypatch.setattr(sizes, name, value)
    monkeypatch.setattr(sizes, "PAIR_BYTES", 20_000)
    monkeypatch.setattr(sizes, "MAX_PAIR_TASKS", 8)
    monkeypatch.setattr(joins, "HOT_REPEATS", 2)
    factor = rng.choice([1, 3])
    monkeypatch.setattr(sizes, "split_factor", lambda *_: factor)
    keys = rng.choices(KEYS, k=rng.choice([1, 1, 2]))
    left, right = random_table(rng, keys, "a"), random_table(rng, keys, "b")
    if keys[0].dtype == pl.Int64 and rng.random() < 0.5:
        right = right.with_columns(c("k0").cast(pl.Int8))
    on = [f"k{at}" for at in range(len(keys))]
    right_on = rng.choice([on, [f"other {name}" for name in on]])
    right = right.rename(dict(zip(on, right_on, strict=True)))
    options = {"left_on": on, "right_on": right_on, "how": KINDS[seed % 6], "nulls_equal": rng.random() < 0.5}
    options["coalesce"] = rng.choice([None, True, False])

    found = dl.from_polars(left).repartition(4).join(dl.from_polars(right).repartition(3), **options)
    expected = left.join(right, **options)
    order = [name for name in "ab" if name in expected.columns]
    assert_frame_equal(found.collect().sort(order), expected.sort(order))


def sides(rows, key, pad=1):
    for numbers in dl.range(rows, 8), pl.LazyFrame().select(id=pl.int_range(rows)):
        text = c("id").cast(pl.String).str.pad_start(pad)
        yield [numbers.select(k=key, **{name: "id", name * 2: text}) for name in "ab"]


def checksum(rows):
    mixed = c("a").fill_null(-1) * (c("b").fill_null(-2) + c("aa").str.len_bytes().fill_null(5))
    return rows.group_by(c("k") % 3).agg(pl.len(), mixed.sum()).sort("k").collect()


@pytest.mark.parametrize("how", ["inner", "left", "right", "full"])
@pytest.mark.parametrize(
    ("rows", "pad"),
    [(3000, 1), (200_000, 200), (300, 130_000)],
    ids=["small enough to broadcast", "a sliver of its bucket", "too large to hold"],
)
def test_the_pairs_of_a_hot_key_are_made_by_many_tasks(how, rows, pad, stages):
    hot_rows = {3000: 2500, 200_000: 1200, 300: 135}[rows]
    key = pl.when(c("id") < hot_rows).then(-1).otherwise(c("id") * 2)
    found, expected = (left.join(right, on="k", how=how) for left, right in sides(rows, key, pad))
    found, expected = (each.with_columns(c("aa", "bb").str.tail(3)) for each in (found, expected))
    assert_frame_equal(*(checksum(each.filter(c("bb").is_not_null())) for each in (found, expected)))
    [joining] = [stage for stage in stages if stage.name.startswith("join")]
    assert sum(bool(output.rows) for output in joining.outputs) >= 4
    assert any("count pairs" in stage.name for stage in stages)


@pytest.mark.parametrize(
    ("how", "left_hot", "right_hot"),
    [("full", None, None), ("full", -1, 0), ("full", 0, -1), ("left", 0, -1), ("right", -1, 0)],
)
def test_a_large_key_of_an_outer_join_is_shared_by_tasks(how, left_hot, right_hot, stages):
    def side(hot, name):
        """A key of 0 stands for a side that has one row of the other's hot key."""
        key = pl.when(c("id") % 8 > 0).then(hot).otherwise(c("id")) if hot != 0 else c("id") - 1
        text = c("id").cast(pl.String).str.pad_start(1000)
        numbers = dl.range(60_000, 12), pl.LazyFrame().select(id=pl.int_range(60_000))
        return [each.select(k=key, **{name: "id", name * 2: text}) for each in numbers]

    pairs = zip(side(left_hot, "a"), side(right_hot, "b"), strict=True)
    found, expected = (left.join(right, on="k", how=how).collect() for left, right in pairs)
    assert_frame_equal(found.sort("a", "b"), expected.sort("a", "b"))
    assert largest_share(stages[-1]) < 0.2


@pytest.mark.parametrize("how", ["inner", "left"])
def test_hot_rows_in_one_of_many_partitions_are_cut_and_keep_their_order(how, stages, monkeypatch):
    monkeypatch.setattr(sizes, "PAIR_BYTES", 2**20)
    key = pl.when(c("id").is_between(1000, 1500)).then(-1).otherwise("id")
    left, right = (dl.range(rows, 50).select("id", k=key) for rows in (100_000, 2000))
    expected = left.collect().join(right.collect(), on="k", how=how, maintain_order="left_right")
    assert_frame_equal(left.join(right, on="k", how=how).collect(), expected)
    assert largest_share(stages[-1]) < 0.3


def test_a_small_full_join_of_many_hot_keys_is_made_by_many_tasks(stages):
    numbers = dl.range(40_000).select(k=c("id") % 100)
    assert numbers.join(numbers.with_columns(a=0), on="k", how="full").count() == 100 * 400**2
    assert largest_share(stages[-1]) < 0.4


def test_a_functions_key_of_the_wrong_type_is_refused_beside_a_hot_key(connected):
    texts = dl.range(100_000).map_batches(lambda frame: frame.select(k=c("id").cast(pl.String)))
    with pytest.raises(dl.PlanError, match="join"):
        texts.join(dl.range(5000).select(k=c("id") * 0), on="k").collect()


def test_even_keys_are_not_counted(stages):
    (left, right), _ = sides(1_000_000, c("id").hash() % 300_000)
    left.join(right, on="k", how="full").count()
    assert not any("count hot keys" in stage.name for stage in stages)


def test_a_function_after_a_hot_join_still_gets_whole_keys(connected):
    (left, right), _ = sides(2500, c("id") // 2400)
    joined = left.repartition(by="k").join(right, on="k").select("k")
    counts = joined.map_batches(lambda frame: frame.group_by("k", maintain_order=True).len())
    assert sorted(counts.collect().rows()) == [(0, 2400**2), (1, 100**2)]


def test_unique_shuffles_two_rows_of_a_hot_key_from_each_task(stages):
    (rows, _), (expected, _) = sides(100_000, pl.when(c("id") % 1000 == 0).then("id"))
    found, expected = (each.unique("k", keep="none").sort("k").collect() for each in (rows, expected))
    assert_frame_equal(found, expected)
    assert sum(output.rows for output in stages[0].outputs) == 100 + 2 * 8


def test_a_hot_join_gives_the_same_bits_when_a_node_is_lost_during_or_after_it(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    program = start(
        cluster,
        """
        from drumline.data.planner import sizes
        sizes.PAIR_BYTES = 2**18

        def joined(numbers):
            key = pl.when(c("id") % 100 == 0).then(-1).when(c("id") % 3 > 0).then("id")
            left, right = numbers.select(k=key, a="id"), numbers.select(k=key | 1, b="id")
            return left.join(right, on="k", how="full", coalesce=True)

        def held_up(frame):
            (HERE / "joining").touch()
            while not (HERE / "lost").exists():
                time.sleep(0.02)
            return frame

        plan = joined(dl.range(50_000, 8)).map_batches(held_up)
        rows = plan.materialize()
        assert any("count pairs" in stage.name for stage in session.progress.stages)
        first = rows.collect()
        expected = joined(pl.select(id=pl.int_range(50_000)))
        assert_frame_equal(first.sort("a", "b"), expected.sort("a", "b"))
        wait_for_fault()
        assert_frame_equal(rows.collect(), first)
        assert_frame_equal(plan.collect(), first)
        """,
    )
    wait_for((cluster.work / "joining").exists)
    cluster.wipe("n1")
    (cluster.work / "lost").touch()
    program.wait_for_output("ready")
    cluster.wipe("n2")
    go(cluster)
    program.wait()
