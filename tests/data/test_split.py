"""A key's part of a `split` goes by its values and the split's name, and by nothing else."""

import datetime as dt
from functools import partial

import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.training.programs import order_sensitive

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def shuffled(frame):
    return frame[np.random.default_rng().permutation(frame.height)]


def stamped(frame):
    return frame.with_columns(stamp=np.random.default_rng().integers(2**62))


DAYS = (c("id") * 86_400 * 10**6).cast(pl.Datetime("us"))
HOURS = pl.duration(hours="id", time_unit="us")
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


def dated(frame, day):
    return shuffled(frame).select(pl.lit(day).alias("first"), "id", last=pl.lit(day))


def widened(frame):
    return frame.with_columns(wide=c("id").repeat_by(1200))


def halves(rows, by="id", name="held out"):
    return rows.split([0.5, 0.5], by=by, name=name)


def ids(rows):
    return set(rows.select("id").collect()["id"])


def test_a_split_is_whole_disjoint_and_unmoved_by_later_steps():
    rows = dl.range(20_000, blocks=7).with_columns(text=c("id").cast(pl.String)).unique("text")
    train, test = map(ids, parts := rows.split([0.9, 0.1], by="text", name="test"))
    assert (train | test, train & test) == (set(range(20_000)), set())
    assert 1_800 < len(test) < 2_200
    assert ids(parts[1].filter(c("id") > 99)) == test - set(range(100))
    other = ids(rows.split([0.9, 0.1], by="text", name="another")[1])
    assert len(other & test) == pytest.approx(200, abs=60)


def test_two_programs_get_the_same_parts_though_a_file_arrives_between_them(tmp_path):
    parts = []
    for at, day in enumerate((1, 0)):
        pl.select(id=pl.int_range(day * 500, day * 500 + 500)).write_parquet(tmp_path / f"{day}.parquet")
        parts.append(ids(halves(dl.read_parquet(tmp_path))[at]))
    assert not parts[0] & parts[1] and parts[0] | parts[1] >= set(range(500, 1000))


@pytest.mark.parametrize(
    "before",
    [
        lambda rows, at: rows.map_batches(partial(dated, day=at)),
        lambda rows, _: rows.map_batches(lambda frame: shuffled(frame) if frame["id"][0] else frame),
        lambda rows, _: rows.map_batches(shuffled).materialize().map_batches(stamped),
        lambda rows, _: rows.map_batches(shuffled).unique("id").materialize(),
        lambda rows, _: rows.map_batches(shuffled).materialize().repartition(4),
        lambda rows, _: rows.map_batches(shuffled).with_row_index(),
        lambda rows, _: rows.map_batches(shuffled).map_batches(widened),
        lambda rows, at: rows.with_columns(feature=c("id") * 2) if at else rows,
    ],
    ids=["dated", "later blocks", "stamped", "shuffled", "cut", "numbered", "expanded", "with a new column"],
)
def test_no_order_and_no_other_column_moves_a_row(before):
    for at in (0, 1):  # Each is of a dataset of its own, as in two programs.
        assert ids(halves(before(dl.range(9000, 3), at))[at]) == ids(halves(dl.range(9000))[at])


@pytest.mark.usefixtures("unraced")
def test_a_split_calls_no_function_again(tmp_path):
    def noted(frame):
        with open(tmp_path / "calls", "a") as calls:
            calls.write(".")
        return frame

    assert halves(dl.range(900, 3).map_batches(noted, schema={"id": pl.Int64}))[0].count()
    assert (tmp_path / "calls").read_text() == "..."


def test_equal_rows_stay_together():
    rows = dl.range(9000).select(a=c("id") % 30, b=c("id") % 20)
    one, other = (part.collect() for part in halves(rows, pl.all()))
    assert one.height + other.height == 9000 and one.height and other.height
    assert one.join(other, on=["a", "b"]).is_empty()


TEXT = c("id").cast(pl.String)
MORE_EQUAL = {
    "categorical": (TEXT, TEXT.cast(pl.Categorical)),
    "enum": (TEXT, TEXT.cast(pl.Enum([str(n) for n in range(100)]))),
    "widths": ((c("id") - 50).cast(pl.Int8), (c("id") - 50).cast(pl.Int128)),
    "array": (pl.concat_list("id", -c("id")), pl.concat_arr("id", -c("id"))),
    "scales": tuple((c("id") / 4).cast(pl.Decimal(10, scale)) for scale in (2, 5)),
}


@pytest.mark.parametrize("kind", EQUAL | MORE_EQUAL)
def test_equal_keys_get_one_part_whatever_their_types(kind):
    one, other = (ids(halves(dl.range(100), key)[1]) for key in (EQUAL | MORE_EQUAL)[kind])
    assert one == other and 25 < len(one) < 75


def test_a_key_that_has_only_nulls_in_a_functions_frame_keeps_its_part():
    def tag(frame):
        return frame.with_columns(tag=pl.Series([str(n) if n >= 100 else None for n in frame["id"]]))

    whole = dl.from_polars(tag(pl.select(id=pl.int_range(200))))
    assert ids(halves(dl.range(200, 2).map_batches(tag), "tag")[0]) == ids(halves(whole, "tag")[0])


@pytest.mark.parametrize("between", ["nothing", "collected", "written", "renamed"])
def test_a_part_with_few_keys_can_be_split_again(tmp_path, between):
    def validation(rows, by="shop"):
        return ids(rows.split([0.8, 0.2], by=by, name="validation")[1])

    rows = dl.range(3000).with_columns(shop=c("id") % 30)
    rest = rows.split([0.8, 0.2], by="shop", name="test")[0]
    rest.collect().write_parquet(tmp_path / "a.parquet")
    found = {
        "nothing": lambda: validation(rest),
        "collected": lambda: validation(dl.from_polars(rest.collect())),
        "written": lambda: validation(dl.read_parquet(tmp_path)),
        "renamed": lambda: validation(rest.rename({"shop": "store"}), "store"),
    }[between]()
    assert found and found == validation(rows) & ids(rest)


def test_a_task_and_a_run_get_the_programs_parts():
    training, held_out = halves(dl.range(600, 3))
    assert dl.get(dl.remote(lambda: ids(held_out)).remote()) == ids(held_out)

    def fit(gang):
        return np.concatenate([batch["id"] for epoch in gang.epochs(1) for batch in epoch.batches(64)])

    assert set(np.concatenate(dl.train(fit, training, workers=2).values)) == set(range(600)) - ids(held_out)


def test_a_run_does_not_resume_on_a_split_with_another_name():
    dl.train(order_sensitive(1, 50), halves(dl.range(200))[0], workers=1, name="halves")
    with pytest.raises(dl.ResumeError, match="data was"):
        dl.train(
            order_sensitive(2, 50), halves(dl.range(200), name="b")[0], workers=1, name="halves", resume=True
        )


@pytest.mark.parametrize(
    ("split", "says"),
    [
        (lambda rows: rows.split([0.5, 0.4], by="id", name="a"), "add up to 1"),
        (lambda rows: halves(rows, "nothing"), "nothing"),
        (lambda rows: halves(rows, None), "by must be"),
        (lambda rows: halves(rows, {"id", "day"}), "order counts"),
        (lambda rows: halves(rows, name=1), "name must be a text"),
        (lambda rows: halves(rows, pl.all()), "cannot be of the type Map"),
        (lambda rows: halves(halves(rows)[0].filter(c("id") > 0)), "pass another name"),
    ],
)
def test_a_mistake_is_refused_by_the_call_that_makes_it(split, says):
    tags = pl.Series([{"a": 1}], dtype=pl.Map(pl.String, pl.Int64))
    with pytest.raises(dl.PlanError, match=says):
        split(dl.from_polars(pl.DataFrame({"id": 1, "day": dt.date(2027, 1, 1), "tags": tags})))


def test_a_sample_without_a_seed_does_not_pass_for_a_fresh_draw():
    rows = dl.range(1000)
    first = rows.filter(c("id") > 5).sample(10)
    assert ids(first) == ids(rows.filter(c("id") > 5).sample(10, seed=0))
    with pytest.raises(dl.PlanError, match="pass seed="):
        rows.filter(c("id") > 5).sample(10)
    with pytest.raises(dl.TaskError, match="pass seed="):
        dl.get(dl.remote(lambda: dl.range(1000).sample(10).collect()).remote())
    assert rows.sample(10).count() == first.sample(5).count() * 2


@pytest.mark.parametrize("kind", ["files", "frame", "range"])
def test_a_sample_without_a_seed_is_noticed_in_a_loop_that_makes_its_reader_anew(kind, tmp_path):
    def rows(size):
        frame, path = pl.select(id=pl.int_range(size)), tmp_path / f"{size}.parquet"
        if not path.exists():
            frame.write_parquet(path)
        return {"files": dl.read_parquet(path), "frame": dl.from_polars(frame), "range": dl.range(size)}[kind]

    assert rows(777).sample(10).count() == rows(778).sample(10).count() == 10
    with pytest.raises(dl.PlanError, match="pass seed="):
        rows(777).sample(10)


def test_a_part_is_not_split_again_by_the_same_name_and_computed_key():
    rest = dl.range(1000).split([0.8, 0.2], by=c("id") // 10, name="a")[0]
    assert rest.split([0.8, 0.2], by=c("id") % 10 + 5000, name="a")[0].count()
    with pytest.raises(dl.PlanError, match="pass another name"):
        rest.split([0.8, 0.2], by=c("id") // 10, name="a")


def test_a_key_that_names_a_column_twice_is_refused():
    with pytest.raises(dl.PlanError, match=r"by=\['driver', 'id'\]"):
        dl.range(9).with_columns(driver=1).split([0.5, 0.5], by=["driver", pl.all()], name="test")
