"""Seeded plans that use their datasets several times give the same rows however they are asked for."""

import random

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.planner import sizes

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col
NAMES = ["id", "id_right", "key", "note"]


@pytest.fixture(autouse=True)
def _sensitive_to_sizes(monkeypatch):
    """A few thousand rows then get buckets and join strategies that change with each column."""
    monkeypatch.setattr(sizes, "BROADCAST_BYTES", 60_000)
    monkeypatch.setattr(sizes, "bucket_count", lambda estimate, *_: 1 + estimate // 20_000 % 7)
    monkeypatch.setattr(sizes, "partition_bytes", lambda total, is_coarse=False: 40_000)


def first_of_keys(frame):
    return frame.unique("key", keep="first", maintain_order=True)


def join(one, other, draw, swaps):
    other = other.select("id", other_key="key")
    joined = other.join(one, on="id") if swaps else one.join(other, on="id")
    return joined.with_columns(key=(c("key") + c("other_key")) % 1500).select(NAMES)


def trade_names(rows, detours):
    traded = rows.rename({"id": "id_right", "id_right": "id"}) if detours else rows
    distinct = traded.unique("id_right" if detours else "id", keep="none")
    return distinct.rename({"id": "id_right", "id_right": "id"}) if detours else distinct


# Each keeps the columns, and `id` unique. With `detours`, it takes another way to the same rows.
IN_ANY_ORDER = [
    join,
    lambda one, other, draw, detours: one.join(other.filter(c("key") % 5 == 0), on="id", how="anti"),
    lambda one, other, draw, detours: one.group_by("id").agg(pl.all().max()),
    lambda one, other, draw, detours: one.filter(c("id_right") % 9 != draw % 9),
    lambda one, other, draw, detours: one.materialize() if detours else one,
    lambda one, other, draw, detours: trade_names(one, detours),
    lambda one, other, draw, detours: one.split([0.9, 0.1], by="id", name=str(draw))[0],
]
BY_ORDER = [
    lambda one, other, draw, detours: one.unique("key"),
    lambda one, other, draw, detours: one.group_by("key").agg(pl.all().last()).select(NAMES),
    lambda one, other, draw, detours: one.filter(c("id").cum_count().over("key") <= 2),
    lambda one, other, draw, detours: one.sort(c("key") % 3).limit(3000),
    lambda one, other, draw, detours: one.join(one.sample(fraction=0.1, seed=draw), on="id", how="anti"),
    lambda one, other, draw, detours: one.sample(fraction=0.8, seed=draw % 2),
    lambda one, other, draw, detours: one.with_row_index().filter(c("index") % 5 > 0).drop("index"),
    lambda one, other, draw, detours: one.repartition(by="key").map_batches(first_of_keys),
]


def datasets(seed, steps, detours=False):
    chance, number = random.Random(seed), c("id")
    columns = {
        "id_right": number.hash(1) % 100,
        "key": number.hash(2) % 1500,
        "note": pl.format("row {}", number),
    }
    made = [dl.range(6000).with_columns(**columns)]
    for _ in range(6):
        made.append(chance.choice(steps)(made[-1], chance.choice(made), chance.randrange(100), detours))
    return made


def same(one, other):
    assert_frame_equal(one, other, check_row_order=False)


@pytest.mark.parametrize("seed", range(25))
def test_a_dataset_has_the_same_rows_beside_any_other(seed):
    made = datasets(seed, IN_ANY_ORDER[:4] + IN_ANY_ORDER[2:3] * 6 + BY_ORDER)  # Many a group_by.
    together = dl.concat(rows.select("id", part=at) for at, rows in enumerate(made)).collect()
    for at in (2, 4, 6):
        same(together.filter(part=at).select("id"), made[at].collect().select("id"))
    same(made[-1].filter(c("key") < 700).materialize().collect(), made[-1].collect().filter(c("key") < 700))


@pytest.mark.parametrize("seed", range(15))
def test_swapped_sides_other_names_and_materialize_change_no_row(seed):
    same(*(datasets(seed, IN_ANY_ORDER, detours)[-1].collect() for detours in (False, True)))


def through_a_function(one, other, draw, detours):
    return one.map_batches(lambda frame: frame, schema=one.schema if draw % 2 else None)


@pytest.mark.parametrize("seed", range(15))
def test_a_function_that_several_datasets_use_changes_the_rows_of_none(seed):
    made = datasets(seed, [*IN_ANY_ORDER[:3], *BY_ORDER[:2], BY_ORDER[5], *[through_a_function] * 3])
    together = dl.concat(rows.select("id", part=at) for at, rows in enumerate(made)).collect()
    for at in (3, 5, 6):
        same(together.filter(part=at).select("id"), made[at].collect().select("id"))


@pytest.mark.parametrize("zeros", [[0.0, -0.0], [-0.0, 0.0]], ids=str)
@pytest.mark.parametrize(
    "merge",
    [lambda rows: rows.group_by("k").agg(c("v").sum()), lambda rows: rows.unique("k", keep="first")],
    ids=["group_by", "unique"],
)
def test_a_filter_keeps_or_drops_the_group_of_both_zeros_whole(merge, zeros):
    merged = merge(dl.from_polars(pl.DataFrame({"k": [*zeros, 1.0], "v": [1, 2, 4]})))
    for test in 1 / c("k") > 0, 1 / c("k") < 0:
        assert_frame_equal(
            merged.filter(test).collect(), merged.collect().filter(test), check_row_order=False
        )
