"""Skew, width and long chains cost work and memory in proportion. Nothing here is timed."""

import gc
import threading

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.logical import expressions
from drumline.data.operators import hot_keys, joins
from drumline.data.planner import aggregates, planner
from drumline.data.planner.nested_aggregates import with_inner_values
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def both(rows, build):
    return build(dl.range(rows)), build(pl.LazyFrame().select(id=pl.int_range(rows)))


def assert_same(found, expected, by):
    assert_frame_equal(found.collect().sort(by), expected.collect().sort(by))


def skewed(name, hot):
    """Over 32 MiB, of which half has one key."""
    key = pl.when(c("id") % 2 == 0).then(c("id")).otherwise(hot)
    text = c("id").cast(pl.String).str.pad_start(1000)
    return both(50_000, lambda rows: rows.select(k=key, j=c("id") * 0, **{name: "id", name * 2: text}))


@pytest.mark.parametrize(
    ("how", "hot", "nulls_equal"),
    [
        *((how, None, False) for how in ("inner", "left", "right", "full", "semi", "anti")),
        *((how, hot, True) for how in ("semi", "anti") for hot in (None, -1)),
    ],
)
def test_a_key_that_is_hot_on_both_sides(how, hot, nulls_equal):
    found, expected = (
        left.join(right, on=["j", "k"], how=how, nulls_equal=nulls_equal)
        for left, right in zip(skewed("a", hot), skewed("b", hot), strict=True)
    )
    assert_same(found, expected, [name for name in "ab" if name in found.columns])


@pytest.mark.parametrize("how", ["inner", "left", "right", "full", "semi", "anti"])
def test_the_frames_of_a_null_key_are_not_compared_in_pairs(how):
    class Side:
        fits, one_key, reads = False, True, 0

        def __init__(self, name):
            self.frame = pl.DataFrame({"k": [None] * 3, name: [1, 2, 3]}, {"k": pl.Int64, name: pl.Int64})
            self.schema = self.frame.schema

        def share(self, context, wanted):
            return self

        def frames(self):
            self.reads += 1
            return iter([self.frame] * 20)

    sides = Side("a"), Side("b")
    node = dl.from_polars(sides[0].frame).join(dl.from_polars(sides[1].frame), on="k", how=how).plan
    spec = joins.JoinSpec(planner.operation(node), how, (("k",), ("k",)), False)
    found = pl.concat(joins.ShuffleJoin(spec, sides)(None, (None, None)))
    assert max(side.reads for side in sides) <= 2
    left, right = (pl.concat(side.frames()) for side in sides)
    assert_frame_equal(found, left.join(right, on="k", how=how), check_row_order=False)


def test_many_aggregates_of_a_hot_key():
    values = [
        pl.when(c("id") % 11 > at).then(c("id") * 7919 % (1000 + at)).alias(f"v{at}") for at in range(8)
    ]
    v = pl.selectors.starts_with("v")
    found, expected = (
        rows.group_by("k").agg(
            v.median().name.suffix(" median"),
            v.skew().name.suffix(" skew"),
            (v.max() - v.quantile(0.3)).name.suffix(" mixed"),
            c("v1", "name").n_unique(),
            pl.corr("v2", "v3").alias("corr"),
            c("v4").top_k(3).sort(),
            pl.len(),
            (c("v5") - c("v5").mean()).abs().median().alias("nested"),
            c("v6").filter(c("v7") == c("v7").max()).sum().alias("at the top"),
            (c("v6") - c("v6").mean()).rank().max().alias("held whole"),
        )
        for rows in both(
            400_000,
            lambda rows: rows.select(
                *values, k=c("id") % 10 == 0, name=(c("id") % 77).cast(pl.String).cast(pl.Categorical)
            ),
        )
    )
    assert_same(found, expected, "k")


NESTED = [
    (c("x") - c("x").mean()).abs().mean(),
    ((c("x") - c("x").median()).abs() > c("x").std()).sum(),
    (c("x") - c("x").median()).abs().median(),
    c("y").filter(c("x") == c("x").max()).sum(),
    (c("y") / c("y").count()).sum(),
    *(c("x").skew(bias=bias) for bias in (True, False)),
    *(c("x").kurtosis(bias=bias, fisher=fisher) for bias in (True, False) for fisher in (True, False)),
    c("y").skew() + c("y").sum(),
    pl.corr("x", "y"),
    *(pl.cov("x", "y", ddof=ddof) for ddof in (0, 1)),
]


@pytest.mark.parametrize("dtype", [pl.Float64, pl.Float32, pl.Int16])
@pytest.mark.parametrize(
    "values",
    [
        [None] * 2,
        [1, None],
        [1, 2],
        [1, 2, 4],
        [3] * 7,
        [1, 2, None, 4, 9, 9, 40],
        [1, float("nan"), 3, 4, 5],
    ],
    ids=str,
)
def test_nested_aggregates_become_ones_that_can_be_split(values, dtype):
    x = pl.Series(values, dtype=pl.Float64).cast(dtype, strict=False)
    rows = pl.DataFrame({"k": 0, "x": x, "y": [None if at == 4 else at**2 for at in range(len(x))]})
    wanted = [each.alias(str(at)) for at, each in enumerate(NESTED)]

    def split(each):
        return aggregates.split(["k"], [each], rows.schema, may_reread=True)

    assert not any(map(split, wanted))
    simpler = with_inner_values(wanted, rows.schema, lambda each: bool(split(each)), rows.group_by("k").agg)
    assert [str(each) for each, new in zip(wanted, simpler, strict=True) if not split(new)] == []
    assert_frame_equal(rows.group_by("k").agg(simpler), rows.group_by("k").agg(wanted), abs_tol=1e-6)


def test_a_hot_key_is_read_a_fixed_number_of_times(monkeypatch):
    frame = pl.DataFrame({"k": 0} | {f"v{at}": [at + 0.5, 2.0, 9.0] for at in range(30)})
    reads = []

    class Rows:
        fits, context = True, None

        def __init__(self, frame):
            self.frame, self.schema = frame, frame.schema

        def frames(self):
            reads.append(self.frame.width)
            return iter([self.frame])

        def whole(self):
            return next(self.frames())

    def copy_apart(context, frames, wanted, cleanup):
        rows = pl.concat(frames)
        return {names: Rows(rows.select(names)) for names in wanted}

    monkeypatch.setattr(hot_keys, "_copy_apart", copy_apart)
    wanted = [pl.all().median(), pl.all().skew().name.suffix(" skew")]
    assert_frame_equal(
        hot_keys.HotKey.of(Rows(frame), ("k",)).aggregate(wanted), frame.group_by("k").agg(wanted)
    )
    assert reads.count(frame.width) == 5


def test_planning_shows_polars_each_column_a_fixed_number_of_times(monkeypatch):
    shown, build = [], pl.LazyFrame.__init__

    def counting(self, *arguments, **options):
        shown.append(len(options.get("schema") or ()))
        build(self, *arguments, **options)

    def columns_shown(width):
        frame = pl.DataFrame({f"v{at}": [1.0] for at in range(width)})
        rows = dl.from_polars(frame.with_columns(k=pl.lit("a", pl.Categorical)))
        shown.clear()
        rows = rows.with_columns(c(name).abs() for name in frame.columns)
        rows.group_by("k").agg(
            pl.all().mean(), *(c(name).std().alias(name * 2) for name in frame.columns)
        ).explain()
        return sum(shown)

    monkeypatch.setattr(pl.LazyFrame, "__init__", counting)
    assert 0 < columns_shown(200) <= 11 * columns_shown(20)


def test_narrowing_keeps_all_columns_for_a_selector():
    schema = pl.Schema(dict.fromkeys("abk", pl.Int64))
    assert expressions.narrowed(schema, c("b") + 1, ["k"]).names() == ["k", "b"]
    assert expressions.narrowed(schema, pl.nth(0)) == schema


@pytest.mark.parametrize(("module", "name"), [(planner, "optimize"), (aggregates, "split")])
def test_the_session_answers_while_a_query_is_planned(module, name, monkeypatch):
    session, function, answers = dl.connect(), getattr(module, name), []

    def asking(*arguments, **options):
        session.thread.loop.call_soon_threadsafe((answered := threading.Event()).set)
        answers.append(answered.wait(30))
        return function(*arguments, **options)

    monkeypatch.setattr(module, name, asking)
    assert dl.range(10).group_by("id").len().count() == 10
    assert answers == [True]


@pytest.mark.parametrize("limit", [("STAGE_BROADCAST_BYTES", 40_000), ("STAGE_BROADCASTS", 2)])
def test_a_stage_holds_only_so_many_broadcast_sides(monkeypatch, limit):
    monkeypatch.setattr(f"drumline.data.planner.node.{limit[0]}", limit[1])
    found, expected = both(3000, lambda rows: rows)
    for at in range(5):  # Two of these sides fit.
        sides = both(1000, lambda rows, at=at: rows.select(c("id") * (at + 1), c("id").alias(f"v{at}")))
        found, expected = (
            rows.join(side, on="id", how="left") for rows, side in zip((found, expected), sides, strict=True)
        )
    kept = found.materialize()
    stages = kept.plan.result.query.stages.values()
    assert [held for stage in stages if (held := len(stage.needs[0].whole))] == [2, 2, 1]
    assert_same(kept, expected, "id")


def with_each_column(rows):
    for at in range(70):
        rows = rows.with_columns((c("id") + at).alias(f"v{at}"))
    return rows


@pytest.mark.parametrize(
    "widen",
    [
        lambda rows: rows.with_columns(text=c("id").cast(pl.String).str.pad_start(600)),
        lambda rows: rows.select("id", *((c("id") + at).alias(f"v{at}") for at in range(70))),
        with_each_column,
    ],
    ids=["text", "columns", "steps"],
)
def test_an_expression_that_widens_rows_takes_a_frame_in_parts(widen):
    def measure(frame):
        return frame.select(c("id").sum(), size=frame.estimated_size())

    found = widen(dl.range(250_000, blocks=1)).map_batches(measure).collect()
    assert found["id"].sum() == sum(range(250_000))
    assert found["size"].max() <= 2**26 < found["size"].sum() // 2


def stored_versions(results):
    async def look():
        return [any(result.stored.stage.holders) for result in results]

    gc.collect()
    return dl.connect().run(look())


def test_a_loop_of_materialize_keeps_two_versions_and_can_make_the_others_again():
    rows, results = dl.range(1000).with_columns(x=c("id")), []
    for _ in range(6):
        rows = rows.group_by("id").agg(c("x").sum() + 1).materialize()
        results.append(rows.plan.result)
    wait_for(lambda: stored_versions(results) == [False] * 4 + [True] * 2, "two stored versions")

    async def lose_all():
        engine = results[0].query.engine
        for stage in [stage for result in results for stage in result.query.stages.values()]:
            for task in range(len(stage.needs)):
                engine.scheduler.release(stage, task)
        engine.wake()

    dl.connect().run(lose_all())
    assert rows.sort("id").collect()["x"].to_list() == list(range(6, 1006))
    wait_for(lambda: stored_versions(results) == [False] * 4 + [True] * 2, "two stored versions")


def test_a_version_that_the_program_still_names_stays():
    rows = first = dl.range(10).materialize()
    later = first.filter(c("id") > 4)
    results = [first.plan.result]
    del first
    for _ in range(3):
        rows = rows.with_columns(c("id") + 1).materialize()
    assert stored_versions(results) == [True]
    assert later.count() == 5
    del later
    assert stored_versions(results) == [False]


@pytest.mark.parametrize(
    "build", [lambda: dl.range(5).repartition(10**7), lambda: dl.range(5, 10**7), lambda: dl.range(10**18)]
)
def test_an_absurd_number_of_blocks_is_refused_at_once(build):
    with pytest.raises(dl.PlanError, match="can be at most"):
        build()


@pytest.mark.parametrize("by_explode", [True, False])
def test_one_long_text_in_many_rows_is_stored_in_small_blocks(by_explode):
    text = "w" * 50_000
    if by_explode:
        rows = dl.from_polars(pl.DataFrame({"id": [list(range(2000))], "text": text})).explode("id")
    else:
        rows = dl.range(2000).with_columns(text=pl.lit(text))
    stored = rows.materialize()
    assert max(ref.part.size for ref in stored.plan.result.stored.refs) <= 16 * 2**20
    assert stored.filter(c("text") == text).select("id").collect()["id"].to_list() == list(range(2000))
